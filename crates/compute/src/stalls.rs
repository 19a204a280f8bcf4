//! The processes of a unit that have made no progress for seconds, which decide the network's health.

use std::collections::BTreeMap;
use std::sync::Mutex;

use veract_protocol::{LaneId, ProcessId};

/// What a process waits for, root causes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum StallCause {
    /// Its state, its next entry or its module.
    Load,
    /// A worker, or the end of its own or its owner's earlier work.
    Execution,
    /// A slot for its next outbox message or timer.
    Delivery,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stall {
    pub cause: StallCause,
    /// Microseconds since its last progress.
    pub duration: u64,
}

/// The latest stalls of each of a unit's lanes.
#[derive(Debug, Default)]
pub struct StallTracker(Mutex<BTreeMap<LaneId, BTreeMap<ProcessId, Stall>>>);

impl StallTracker {
    pub(crate) fn set_stalls(&self, lane: LaneId, stalls: BTreeMap<ProcessId, Stall>) {
        self.0.lock().expect("an insertion does not panic").insert(lane, stalls);
    }

    /// Returns the stalls of each shard's `count_per_shard` lowest process ids. So the members of a
    /// committee name the same processes.
    pub fn list_stalls(&self, count_per_shard: usize) -> Vec<(ProcessId, Stall)> {
        let lanes = self.0.lock().expect("an insertion does not panic");
        let mut counts = BTreeMap::<_, usize>::new();
        let stalls = lanes.values().flatten().filter(|(process, _)| {
            *counts.entry(process.shard()).and_modify(|count| *count += 1).or_insert(1)
                <= count_per_shard
        });
        stalls.map(|(process, stall)| (*process, *stall)).collect()
    }
}
