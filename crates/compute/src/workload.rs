//! Which processes and owners a unit executes most slots for, and which owners use most fuel.

use std::cmp::Reverse;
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

/// Consecutive slots of one process.
pub(crate) struct SlotRun {
    pub process: ProcessId,
    pub owner: Option<PublicKey>,
    pub slot_count: u64,
    pub fuel: u64,
}

/// The keys with the highest totals, in descending order.
#[derive(Clone, Debug, Default)]
pub struct Busiest {
    pub processes: Vec<(ProcessId, u64)>,
    pub owners: Vec<(PublicKey, u64)>,
    pub owner_fuel: Vec<(PublicKey, u64)>,
}

impl WorkloadTracker {
    /// Counts each run of slots for its process, and the slots and their fuel for its owner if that is known.
    pub(crate) fn add_slots(&self, runs: impl Iterator<Item = SlotRun>) {
        let totals = &mut *self.0.lock().expect("counting does not panic");
        for SlotRun { process, owner, slot_count, fuel } in runs {
            totals.process_slots.add_amount(process, slot_count);
            if let Some(owner) = owner {
                totals.owner_slots.add_amount(owner, slot_count);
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
            let highest = self.select_highest(MAX_TRACKED_KEYS / 4);
            self.0.extend(highest);
        }
    }

    fn take_highest(&mut self, count: usize) -> Vec<(K, u64)> {
        let mut items = self.select_highest(count);
        items.sort_unstable_by_key(|(_, total)| Reverse(*total));
        items
    }

    /// Like [`Self::take_highest`], in unspecified order.
    fn select_highest(&mut self, count: usize) -> Vec<(K, u64)> {
        let mut items = Vec::from_iter(self.0.drain());
        if count < items.len() {
            items.select_nth_unstable_by_key(count, |(_, total)| Reverse(*total));
            items.truncate(count);
        }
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
