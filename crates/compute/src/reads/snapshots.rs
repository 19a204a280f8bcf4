//! Earlier states from which reads start, so that they need no checkpoint.

use std::collections::{BTreeMap, VecDeque};

use foldhash::HashMap;
use veract_machine::Instant;
use veract_protocol::{MILLISECOND, ProcessId, SECOND, Slot};

use crate::replay::Snapshot;

/// A served process is forked after at least this many slots and this much time. A fork makes the
/// next write to each memory leaf copy it.
const MIN_FORK_SLOTS: u64 = 32;
const MIN_FORK_INTERVAL: u64 = 50 * MILLISECOND;
/// A fork shares most memory with the live state, so at most this much of it counts against the budget.
const MAX_FORK_WEIGHT: usize = 1 << 20;
/// Readers pin the head slot and read it at once, so only the latest fork is of use for longer.
const SUPERSEDED_FORK_LIFETIME: u64 = 2 * SECOND;
/// Makes the size of the cache follow the recent load and not the budget.
const MAX_LIFETIME: u64 = 60 * SECOND;
const MAX_EXPIRIES_PER_INSERTION: usize = 4;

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

struct CachedSnapshot {
    origin: Origin,
    snapshot: Snapshot,
    weight: usize,
    expires_at: Instant,
}

/// A first-in, first-out cache with a byte budget. The latest read stays even if it exceeds the budget.
#[derive(Default)]
pub struct SnapshotCache {
    /// By insertion number.
    snapshots: BTreeMap<u64, Box<CachedSnapshot>>,
    /// The insertion numbers of each process, in ascending order.
    numbers: HashMap<(ProcessId, Origin), VecDeque<u64>>,
    /// The expiry time and insertion number of each fork that has a successor, earliest first.
    superseded: VecDeque<(Instant, u64)>,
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
            numbers.into_iter().flatten().flatten().map(|number| &self.snapshots[number].snapshot);
        snapshots.filter(|snapshot| snapshot.slot() <= slot).max_by_key(|snapshot| snapshot.slot())
    }

    /// Adds `snapshot`, and returns those that it displaces or that have expired.
    pub fn insert_snapshot(
        &mut self,
        now: Instant,
        origin: Origin,
        snapshot: Snapshot,
    ) -> Vec<Snapshot> {
        let numbers = self.numbers.entry((snapshot.state.id(), origin)).or_default();
        let predecessor = numbers.back().filter(|_| origin == Origin::Execution);
        self.superseded.extend(predecessor.map(|number| (now + SUPERSEDED_FORK_LIFETIME, *number)));
        numbers.push_back(self.inserted_count);
        let displaced = numbers.front().copied().filter(|_| numbers.len() > origin.get_capacity());
        // One oversized state fits beside some others, and two do not.
        let weight = origin.get_weight(&snapshot).min(self.budget / 3 * 2);
        let cached = CachedSnapshot { origin, snapshot, weight, expires_at: now + MAX_LIFETIME };
        self.snapshots.insert(self.inserted_count, Box::new(cached));
        self.inserted_count += 1;
        self.byte_count += weight;
        let mut removed = Vec::from_iter(displaced.and_then(|number| self.remove_snapshot(number)));
        for _ in 0..MAX_EXPIRIES_PER_INSERTION {
            removed.extend(self.pop_expired(now).and_then(|number| self.remove_snapshot(number)));
        }
        while self.byte_count > self.budget
            && let Some((&oldest, _)) = self.snapshots.first_key_value()
        {
            removed.extend(self.remove_snapshot(oldest));
        }
        removed
    }

    pub fn remove_process(&mut self, process: ProcessId) {
        for origin in [Origin::Execution, Origin::Read] {
            for number in self.numbers.remove(&(process, origin)).unwrap_or_default() {
                self.remove_snapshot(number);
            }
        }
    }

    /// Returns the insertion number of an expired snapshot, which the caller removes.
    fn pop_expired(&mut self, now: Instant) -> Option<u64> {
        let superseded = self.superseded.pop_front_if(|(expires_at, _)| *expires_at < now);
        superseded.map(|(_, number)| number).or_else(|| {
            let (number, oldest) = self.snapshots.first_key_value()?;
            (oldest.expires_at < now).then_some(*number)
        })
    }

    fn remove_snapshot(&mut self, number: u64) -> Option<Snapshot> {
        let CachedSnapshot { origin, snapshot, weight, .. } = *self.snapshots.remove(&number)?;
        self.byte_count -= weight;
        let key = (snapshot.state.id(), origin);
        if let Some(numbers) = self.numbers.get_mut(&key) {
            numbers.retain(|other| *other != number);
            if numbers.is_empty() {
                self.numbers.remove(&key);
            }
        }
        Some(snapshot)
    }
}

#[cfg(test)]
mod tests {
    use veract_protocol::NetworkId;
    use veract_vm::Process;

    use super::*;

    #[test]
    fn superseded_fork_expires_long_before_the_latest() {
        let mut cache = SnapshotCache { budget: 1 << 20, ..SnapshotCache::default() };
        let mut count_removed = |now, process_byte| {
            let state = Process::new(NetworkId([0; 32]), 1, ProcessId([process_byte; 24]));
            cache.insert_snapshot(now, Origin::Execution, Snapshot { state, parent: None }).len()
        };
        assert_eq!([count_removed(0, 1), count_removed(0, 1)], [0, 0]);
        assert_eq!(count_removed(SUPERSEDED_FORK_LIFETIME, 2), 0);
        assert_eq!(count_removed(SUPERSEDED_FORK_LIFETIME + 1, 3), 1);
        assert_eq!(count_removed(MAX_LIFETIME, 4), 0);
        assert_eq!(count_removed(MAX_LIFETIME + 1, 5), 1);
    }
}
