//! Loads records and states into the CPU cache ahead of their use. Nothing here changes any state.
//!
//! A process is reached through four pointers, and among many processes each is a cache miss.
//! Following one pointer for a whole batch at a time overlaps them (journal/decisions/cpu-per-message.md).

use veract_protocol::{HashedEntry, prefetch_value};

use super::{Executor, ProcessKey};

/// A state is prefetched this many executions ahead.
pub(super) const STATE_PREFETCH_DISTANCE: usize = 2;
/// Entries whose records are prefetched together. More would evict each other.
pub(super) const RECORD_PREFETCH_COUNT: usize = 64;

impl Executor {
    /// Prefetches the records of the first [`RECORD_PREFETCH_COUNT`] `entries`, and returns their keys.
    pub(super) fn prefetch_records(
        &self,
        entries: &[HashedEntry],
    ) -> [Option<ProcessKey>; RECORD_PREFETCH_COUNT] {
        let entries = entries.iter().take(RECORD_PREFETCH_COUNT);
        entries.clone().for_each(|entry| self.keys.prefetch_key(&entry.process()));
        let mut keys = [None; RECORD_PREFETCH_COUNT];
        for (key, entry) in keys.iter_mut().zip(entries) {
            *key = self.keys.get(&entry.process()).copied();
        }
        keys.iter().for_each(|key| self.prefetch_record(*key));
        keys
    }

    /// Prefetches one level for each of the next processes in the run queue.
    pub(super) fn prefetch_ready_processes(&self) {
        self.prefetch_record(self.owners.peek_ready(STATE_PREFETCH_DISTANCE + 1));
        self.prefetch_snapshot(self.owners.peek_ready(STATE_PREFETCH_DISTANCE));
        self.prefetch_state(self.owners.peek_ready(STATE_PREFETCH_DISTANCE - 1));
    }

    pub(super) fn prefetch_record(&self, key: Option<ProcessKey>) {
        key.and_then(|key| self.records.get(key)).into_iter().for_each(prefetch_value);
    }

    pub(super) fn prefetch_snapshot(&self, key: Option<ProcessKey>) {
        let Some(record) = key.and_then(|key| self.records.get(key)) else { return };
        record.snapshot.as_deref().into_iter().for_each(prefetch_value);
        record.forks.front().into_iter().for_each(prefetch_value);
        record.queue.front().into_iter().for_each(prefetch_value);
    }

    /// Prefetches what the next execution of a process reads beyond its snapshot.
    pub(super) fn prefetch_state(&self, key: Option<ProcessKey>) {
        let Some(record) = key.and_then(|key| self.records.get(key)) else { return };
        record.snapshot.iter().for_each(|snapshot| snapshot.state.prefetch_state());
        if let Some(slot) = record.forks.front().and_then(|fork| fork.slots.first()) {
            slot.applied.deliveries.first().into_iter().for_each(prefetch_value);
        }
    }
}
