//! The compute units that have attested a premise which does not exist.
//!
//! No fraud proof shows that, so the distrust ends by itself. Its doubling is never reset, which keeps
//! the number of rollbacks that a unit causes logarithmic in time.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use veract_protocol::{Backoff, NodeId, SECOND};

/// The maximum is about a year.
const DURATION: Backoff = Backoff::new(30 * SECOND, (30 * SECOND) << 20);

/// One unit's entry of a [`DistrustList`], as a packet holds it.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Distrust {
    pub unit: NodeId,
    pub fault_count: u32,
    /// The microseconds for which its premises still do not count.
    pub remaining_time: u64,
}

/// Each `now` is a reading of the owner's monotonic clock, in microseconds.
#[derive(Default)]
pub struct DistrustList {
    /// The fault count of each unit, and the end of its distrust.
    units: BTreeMap<NodeId, (u32, u64)>,
}

impl DistrustList {
    pub fn is_distrusted(&self, now: u64, unit: NodeId) -> bool {
        self.units.get(&unit).is_some_and(|(_, ends_at)| now < *ends_at)
    }

    pub fn add_fault(&mut self, now: u64, unit: NodeId) {
        let (fault_count, ends_at) = self.units.entry(unit).or_default();
        *fault_count = fault_count.saturating_add(1);
        *ends_at = now + get_duration(*fault_count);
    }

    /// Adopts only higher fault counts. An entry that returns from another node would otherwise
    /// last longer by each round trip.
    pub fn merge_entries(&mut self, now: u64, entries: &[Distrust]) {
        for &Distrust { unit, fault_count, remaining_time } in entries {
            let known = self.units.entry(unit).or_default();
            if fault_count > known.0 {
                *known = (fault_count, now + remaining_time.min(get_duration(fault_count)));
            }
        }
    }

    pub fn list_entries(&self, now: u64) -> Vec<Distrust> {
        let build_entry = |(&unit, &(fault_count, ends_at)): (&NodeId, &(u32, u64))| Distrust {
            unit,
            fault_count,
            remaining_time: ends_at.saturating_sub(now),
        };
        self.units.iter().map(build_entry).collect()
    }
}

fn get_duration(fault_count: u32) -> u64 {
    DURATION.get_delay(fault_count.saturating_sub(1))
}
