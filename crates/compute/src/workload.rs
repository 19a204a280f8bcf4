//! Which processes and owners a unit executes most slots for, and which owners use most fuel.

use std::hash::Hash;
use std::sync::Mutex;

use foldhash::HashMap;
use veract_protocol::{ProcessId, PublicKey};

/// A table that reaches this size keeps only its busiest quarter.
const MAX_TRACKED_KEYS: usize = 8_192;

/// Totals since the last [`WorkloadTracker::take_busiest`], shared by a unit's lanes.
#[derive(Debug, Default)]
pub struct WorkloadTracker(Mutex<Totals>);

#[derive(Debug, Default)]
struct Totals {
    process_slots: Counts<ProcessId>,
    owner_slots: Counts<PublicKey>,
    owner_fuel: Counts<PublicKey>,
}

/// The keys with the highest totals, in descending order.
#[derive(Clone, Debug, Default)]
pub struct Busiest {
    pub processes: Vec<(ProcessId, u64)>,
    pub owners: Vec<(PublicKey, u64)>,
    pub owner_fuel: Vec<(PublicKey, u64)>,
}

impl WorkloadTracker {
    /// Counts one slot for each process, and the slot and its fuel for its owner if that is known.
    pub(crate) fn add_slots(
        &self,
        slots: impl Iterator<Item = (ProcessId, Option<PublicKey>, u64)>,
    ) {
        let totals = &mut *self.0.lock().expect("counting does not panic");
        for (process, owner, fuel) in slots {
            totals.process_slots.add_amount(process, 1);
            if let Some(owner) = owner {
                totals.owner_slots.add_amount(owner, 1);
                totals.owner_fuel.add_amount(owner, fuel);
            }
        }
    }

    /// Returns up to `count` processes and owners, and starts a new period.
    pub fn take_busiest(&self, count: usize) -> Busiest {
        let mut totals = std::mem::take(&mut *self.0.lock().expect("counting does not panic"));
        Busiest {
            processes: totals.process_slots.take_highest(count),
            owners: totals.owner_slots.take_highest(count),
            owner_fuel: totals.owner_fuel.take_highest(count),
        }
    }
}

#[derive(Debug)]
struct Counts<K>(HashMap<K, u64>);

impl<K> Default for Counts<K> {
    fn default() -> Self {
        Self(HashMap::default())
    }
}

impl<K: Eq + Hash> Counts<K> {
    fn add_amount(&mut self, key: K, amount: u64) {
        *self.0.entry(key).or_default() += amount;
        if self.0.len() >= MAX_TRACKED_KEYS {
            let highest = self.take_highest(MAX_TRACKED_KEYS / 4);
            self.0.extend(highest);
        }
    }

    fn take_highest(&mut self, count: usize) -> Vec<(K, u64)> {
        let mut items = Vec::from_iter(self.0.drain());
        items.sort_unstable_by_key(|(_, total)| std::cmp::Reverse(*total));
        items.truncate(count);
        items
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn busy_key_keeps_its_count_among_many_rare_ones() {
        let mut counts = Counts::default();
        for key in 1..=100_000_u32 {
            counts.add_amount(key, 1);
            if key % 100 == 0 {
                counts.add_amount(0, 1);
            }
            assert!(counts.0.len() < MAX_TRACKED_KEYS);
        }
        assert_eq!(counts.take_highest(1), [(0, 1_000)]);
    }
}
