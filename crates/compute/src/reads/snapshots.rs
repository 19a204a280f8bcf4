//! Earlier states from which reads start, so that they need no checkpoint.

use std::collections::{BTreeMap, VecDeque};

use foldhash::HashMap;
use veract_protocol::{MILLISECOND, ProcessId, Slot};

use crate::replay::Snapshot;

/// A served process is forked after at least this many slots and this much time. A fork makes the
/// next write to each memory leaf copy it.
const MIN_FORK_SLOTS: u64 = 32;
const MIN_FORK_INTERVAL: u64 = 50 * MILLISECOND;
/// A fork shares most memory with the live state, so at most this much of it counts against the budget.
const MAX_FORK_WEIGHT: usize = 1 << 20;

/// Whether to fork a process that has run `slot_count` slots in the time `elapsed` since its last fork.
pub fn is_fork_due(slot_count: u64, elapsed: u64, is_slow: bool) -> bool {
    elapsed >= MIN_FORK_INTERVAL && slot_count >= if is_slow { 1 } else { MIN_FORK_SLOTS }
}

/// Each origin has its own capacity, so that frequent reads do not displace the periodic forks.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Origin {
    /// A fork of a state that this unit advances as a committee member.
    Execution,
    /// The state at which a read ended.
    Read,
}

impl Origin {
    fn get_capacity(self) -> usize {
        match self {
            Self::Execution => 6,
            Self::Read => 2,
        }
    }

    fn get_weight(self, snapshot: &Snapshot) -> usize {
        match self {
            Self::Execution => snapshot.state.resident_bytes().min(MAX_FORK_WEIGHT),
            Self::Read => snapshot.state.resident_bytes(),
        }
    }
}

/// A first-in, first-out cache with a byte budget. The latest read stays even if it exceeds the budget.
#[derive(Default)]
pub struct SnapshotCache {
    /// By insertion number, with the weight of each.
    snapshots: BTreeMap<u64, (Origin, Snapshot, usize)>,
    /// The insertion numbers of each process, in ascending order.
    numbers: HashMap<(ProcessId, Origin), VecDeque<u64>>,
    inserted_count: u64,
    pub byte_count: usize,
    pub budget: usize,
}

impl SnapshotCache {
    /// Returns the latest state of `process` at or before `slot`.
    pub fn find_snapshot(&self, process: ProcessId, slot: Slot) -> Option<&Snapshot> {
        let numbers =
            [Origin::Execution, Origin::Read].map(|origin| self.numbers.get(&(process, origin)));
        let snapshots =
            numbers.into_iter().flatten().flatten().map(|number| &self.snapshots[number].1);
        snapshots.filter(|snapshot| snapshot.slot() <= slot).max_by_key(|snapshot| snapshot.slot())
    }

    pub fn insert_snapshot(&mut self, origin: Origin, snapshot: Snapshot) {
        let numbers = self.numbers.entry((snapshot.state.id(), origin)).or_default();
        numbers.push_back(self.inserted_count);
        let displaced = numbers.front().copied().filter(|_| numbers.len() > origin.get_capacity());
        // One oversized state fits beside some others, and two do not.
        let weight = origin.get_weight(&snapshot).min(self.budget / 3 * 2);
        self.snapshots.insert(self.inserted_count, (origin, snapshot, weight));
        self.inserted_count += 1;
        self.byte_count += weight;
        if let Some(number) = displaced {
            self.remove_snapshot(number);
        }
        while self.byte_count > self.budget
            && let Some((&oldest, _)) = self.snapshots.first_key_value()
        {
            self.remove_snapshot(oldest);
        }
    }

    pub fn remove_process(&mut self, process: ProcessId) {
        for origin in [Origin::Execution, Origin::Read] {
            for number in self.numbers.remove(&(process, origin)).unwrap_or_default() {
                self.remove_snapshot(number);
            }
        }
    }

    fn remove_snapshot(&mut self, number: u64) {
        let Some((origin, snapshot, weight)) = self.snapshots.remove(&number) else { return };
        self.byte_count -= weight;
        let key = (snapshot.state.id(), origin);
        if let Some(numbers) = self.numbers.get_mut(&key) {
            numbers.retain(|other| *other != number);
            if numbers.is_empty() {
                self.numbers.remove(&key);
            }
        }
    }
}
