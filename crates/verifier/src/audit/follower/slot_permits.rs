//! Bounds the threads and the memory of the long and the large slots of all batches.

use std::time::Instant;

use parking_lot::{Mutex, MutexGuard};
use veract_protocol::PublicKey;

use super::limits::compute_max_slot_growth;

const MAX_LONG_SLOT_COUNT: usize = 16;

/// The owner of a process, and the bytes of its state.
type LongSlot = (Option<PublicKey>, usize);

pub(super) struct SlotPermits {
    /// A slot that adds more is large.
    pub max_growth_bytes: usize,
    /// The bytes of the states in long slots, above which only small states get a permit.
    max_state_bytes: usize,
    long_slots: Mutex<Vec<LongSlot>>,
    /// One for the short slots, and one for the long ones.
    large_slot_locks: [Mutex<()>; 2],
}

/// Lets one slot run with any fuel, until it is dropped.
pub(super) struct SlotPermit<'a>(&'a SlotPermits, LongSlot);

impl SlotPermits {
    pub fn new(memory_budget: usize) -> Self {
        Self {
            max_growth_bytes: compute_max_slot_growth(memory_budget),
            max_state_bytes: memory_budget / 2,
            long_slots: Mutex::default(),
            large_slot_locks: Default::default(),
        }
    }

    /// An owner takes at most half of the permits and bytes that the others have left.
    pub fn try_acquire(
        &self,
        owner: Option<PublicKey>,
        state_bytes: usize,
    ) -> Option<SlotPermit<'_>> {
        let mut slots = self.long_slots.lock();
        let own_slots = slots.iter().filter(|(other, _)| *other == owner);
        let (own_count, own_bytes) =
            (own_slots.clone().count(), own_slots.map(|slot| slot.1).sum::<usize>());
        let total_bytes: usize = slots.iter().map(|slot| slot.1).sum();
        let has_memory = slots.is_empty()
            || state_bytes <= self.max_growth_bytes
            || total_bytes + own_bytes + state_bytes <= self.max_state_bytes;
        (slots.len() + own_count < MAX_LONG_SLOT_COUNT && has_memory).then(|| {
            slots.push((owner, state_bytes));
            SlotPermit(self, (owner, state_bytes))
        })
    }

    /// Waits until `deadline` for the right to add any amount of memory. A short slot waits for no long one.
    pub fn lock_large_slot(&self, is_long: bool, deadline: Instant) -> Option<MutexGuard<'_, ()>> {
        self.large_slot_locks[usize::from(is_long)].try_lock_until(deadline)
    }
}

impl Drop for SlotPermit<'_> {
    fn drop(&mut self) {
        let mut slots = self.0.long_slots.lock();
        let index = slots.iter().position(|slot| *slot == self.1).expect("a permit has its slot");
        slots.swap_remove(index);
    }
}

#[cfg(test)]
mod tests {
    use veract_protocol::testing::derive_key;

    use super::*;

    #[test]
    fn owner_leaves_permits_and_bytes_to_the_others() {
        let permits = SlotPermits::new(2 << 30);
        let acquire_all = |name: &str, state_bytes| {
            let owner = Some(derive_key(name).public_key());
            Vec::from_iter(std::iter::from_fn(|| permits.try_acquire(owner, state_bytes)))
        };
        let held = ["first", "second", "third"].map(|name| acquire_all(name, 1 << 20));
        assert_eq!(held.each_ref().map(Vec::len), [8, 4, 2]);
        drop(held);
        let held = ["first", "second", "third"].map(|name| acquire_all(name, 256 << 20));
        assert_eq!(held.each_ref().map(Vec::len), [2, 1, 1]);
        assert!(acquire_all("fourth", 256 << 20).is_empty());
        assert!(!acquire_all("fourth", 1 << 20).is_empty());
    }
}
