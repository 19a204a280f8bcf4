//! Earlier states from which reads start, so that they need no checkpoint.

use std::collections::{BTreeMap, VecDeque};

use foldhash::HashMap;
use veract_protocol::{MILLISECOND, ProcessId, SECOND, Slot};
use veract_state_machine::Instant;

use crate::replay::Snapshot;

/// A served process is forked after at least this many slots and this much time. A fork makes the
/// next write to each memory leaf copy it.
const MIN_FORK_SLOTS: u64 = 32;
const MIN_FORK_INTERVAL: u64 = 50 * MILLISECOND;
/// A new fork shares its memory with the live state, so at most this much counts against the budget.
const MAX_FORK_WEIGHT: usize = 1 << 20;
/// Larger forks are compared with their live states in turn, this many in each interval.
const FORKS_PER_COMPARISON: usize = 4;
const COMPARISON_INTERVAL: u64 = 10 * MILLISECOND;
/// Readers pin the head slot and read it at once, so only the latest fork is of use for longer.
const SUPERSEDED_FORK_LIFETIME: u64 = 2 * SECOND;
/// Makes the size of the cache follow the recent load and not the budget.
const MAX_LIFETIME: u64 = 60 * SECOND;
const MAX_EXPIRIES_PER_INSERTION: usize = 4;

/// Whether to fork a process that has run `slot_count` slots in the time `elapsed` since its last fork.
pub fn is_fork_due(slot_count: u64, elapsed: u64, is_slow: bool) -> bool {
    elapsed >= MIN_FORK_INTERVAL && slot_count >= if is_slow { 1 } else { MIN_FORK_SLOTS }
}

/// Returns the size of the largest state that a cache with `budget` takes, so that others fit beside it.
pub fn compute_max_state_bytes(budget: usize) -> usize {
    budget / 3 * 2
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

    fn get_weight(self, snapshot: &Snapshot, budget: usize) -> usize {
        match self {
            Self::Execution => snapshot
                .state
                .resident_bytes()
                .min(MAX_FORK_WEIGHT)
                .min(compute_max_state_bytes(budget)),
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

/// A first-in, first-out cache with a byte budget.
#[derive(Default)]
pub struct SnapshotCache {
    /// By insertion number.
    snapshots: BTreeMap<u64, Box<CachedSnapshot>>,
    /// The insertion numbers of each process, in ascending order.
    numbers: HashMap<(ProcessId, Origin), VecDeque<u64>>,
    /// The expiry time and insertion number of each fork that has a successor, earliest first.
    superseded: VecDeque<(Instant, u64)>,
    /// The insertion numbers of the forks above [`MAX_FORK_WEIGHT`], in the order of comparison.
    large_forks: VecDeque<u64>,
    next_comparison: Instant,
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
        if origin == Origin::Execution && snapshot.state.resident_bytes() > MAX_FORK_WEIGHT {
            self.large_forks.push_back(self.inserted_count);
        }
        let weight = origin.get_weight(&snapshot, self.budget);
        let cached = CachedSnapshot { origin, snapshot, weight, expires_at: now + MAX_LIFETIME };
        self.snapshots.insert(self.inserted_count, Box::new(cached));
        self.inserted_count += 1;
        self.byte_count += weight;
        let mut removed = Vec::from_iter(displaced.and_then(|number| self.remove_snapshot(number)));
        for _ in 0..MAX_EXPIRIES_PER_INSERTION {
            removed.extend(self.pop_expired(now).and_then(|number| self.remove_snapshot(number)));
        }
        self.enforce_budget(&mut removed);
        removed
    }

    /// Charges some forks for the memory that they no longer share, because their live state was
    /// overwritten or evicted. Returns the snapshots that this displaces.
    pub fn update_fork_weights<'a>(
        &mut self,
        now: Instant,
        get_live: impl Fn(ProcessId) -> Option<&'a Snapshot>,
    ) -> Vec<Snapshot> {
        let mut removed = Vec::new();
        if now < self.next_comparison {
            return removed;
        }
        self.next_comparison = now + COMPARISON_INTERVAL;
        self.large_forks.retain(|number| self.snapshots.contains_key(number));
        for _ in 0..self.large_forks.len().min(FORKS_PER_COMPARISON) {
            let number = self.large_forks[0];
            self.large_forks.rotate_left(1);
            let Some(cached) = self.snapshots.get_mut(&number) else { continue };
            let fork = &cached.snapshot.state;
            let unshared_bytes = get_live(fork.id())
                .map_or(fork.resident_bytes(), |live| fork.estimate_unshared_bytes(&live.state));
            let increase = unshared_bytes.saturating_sub(cached.weight);
            cached.weight += increase;
            self.byte_count += increase;
            if unshared_bytes > self.budget {
                removed.extend(self.remove_snapshot(number));
            }
        }
        self.enforce_budget(&mut removed);
        removed
    }

    pub fn remove_process(&mut self, process: ProcessId) {
        for origin in [Origin::Execution, Origin::Read] {
            for number in self.numbers.remove(&(process, origin)).unwrap_or_default() {
                self.remove_snapshot(number);
            }
        }
    }

    fn enforce_budget(&mut self, removed: &mut Vec<Snapshot>) {
        while self.byte_count > self.budget
            && let Some((&oldest, _)) = self.snapshots.first_key_value()
        {
            removed.extend(self.remove_snapshot(oldest));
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
        debug_assert!(
            !self.snapshots.is_empty() || self.byte_count == 0,
            "byte_count is not 0 without snapshots"
        );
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
