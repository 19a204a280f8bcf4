//! Loads records and states into the CPU cache ahead of their use. Nothing here changes any state.
//!
//! A process is reached through four pointers, and among many processes each is a cache miss.
//! Following one pointer for a whole batch at a time overlaps them (journal/cpu-per-message.md).

use veract_protocol::{HashedEntry, prefetch_value};

use super::{Executor, ProcessKey};

/// A state is prefetched this many executions ahead.
pub(super) const STATE_PREFETCH_DISTANCE: usize = 2;

impl Executor {
    /// Prefetches the record of each entry's process, and returns its key if it has one.
    pub(super) fn prefetch_records(&self, entries: &[HashedEntry]) -> Vec<Option<ProcessKey>> {
        entries.iter().for_each(|entry| self.keys.prefetch_key(&entry.process()));
        let keys: Vec<_> =
            entries.iter().map(|entry| self.keys.get(&entry.process()).copied()).collect();
        let records = || keys.iter().filter_map(|key| self.records.get((*key)?));
        records().for_each(prefetch_value);
        for record in records() {
            record.snapshot.as_deref().into_iter().for_each(prefetch_value);
            record.forks.front().into_iter().for_each(prefetch_value);
        }
        keys
    }

    /// Prefetches what the next execution of a process reads beyond its record.
    pub(super) fn prefetch_state(&self, key: Option<ProcessKey>) {
        let Some(record) = key.and_then(|key| self.records.get(key)) else { return };
        record.snapshot.iter().for_each(|snapshot| snapshot.state.prefetch_state());
        if let Some(slot) = record.forks.front().and_then(|fork| fork.slots.first()) {
            slot.applied.deliveries.first().into_iter().for_each(prefetch_value);
        }
    }
}
