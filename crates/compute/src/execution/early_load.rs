//! Starts to load a process when a tentative block names it.
//!
//! A unit that has no record of the process takes the head of its log from the tentative entry. Until
//! a certified entry confirms that head, only speculation uses the record.

use veract_protocol::{Hash, HashedEntry, ProcessId, Slot, admission::Head};

use super::{Executor, ProcessKey, record::Activity};
use crate::{delivery::build_timer_hint, replay::Snapshot};

impl Executor {
    /// Returns the record of the process of the tentative `entry`, after adding it if there is none.
    pub(super) fn insert_tentative_record(&mut self, entry: &HashedEntry) -> ProcessKey {
        if let Some(key) = self.keys.get(&entry.process()) {
            return *key;
        }
        self.insert_tentative_head(entry.process(), entry.slot.saturating_sub(1), entry.previous)
    }

    /// Starts to load `process` up to the unproven `head`, unless it has a record. Returns whether it has started.
    pub fn start_tentative_load(&mut self, process: ProcessId, head: &Head) -> bool {
        if self.keys.get(&process).is_some() || head.slot >= Slot::MAX / 2 {
            return false;
        }
        let key = self.insert_tentative_head(process, head.slot, head.log_hash);
        self.records[key].activity = Activity::Waiting;
        self.io.count("compute_warm_up_loads", 1);
        self.enqueue_load(key, true);
        true
    }

    fn insert_tentative_head(
        &mut self,
        process: ProcessId,
        slot: Slot,
        log_hash: Hash,
    ) -> ProcessKey {
        let key = self.find_or_insert_record(process, slot);
        let record = &mut self.records[key];
        (record.head_hash, record.is_head_tentative) = (Some(log_hash), true);
        // The next cursor removes the record if it gets no state.
        self.cursor_candidates.insert(key);
        key
    }

    /// Loads the state of the idle process `key`.
    pub(super) fn start_early_load(&mut self, key: ProcessKey) {
        let record = &mut self.records[key];
        if record.next_slot == 1 {
            let snapshot = Snapshot::new(&self.io.registry(), record.id);
            return self.install_state(key, snapshot, None);
        }
        // A hint that became due during a failed load would not be resolved.
        if record
            .timer
            .is_some_and(|timer| timer == build_timer_hint(timer.process, timer.wake_time))
        {
            return;
        }
        record.activity = Activity::Waiting;
        self.io.count("compute_early_loads", 1);
        self.enqueue_load(key, true);
    }

    /// Returns the record that the certified `entry` continues. One whose head contradicts it is replaced.
    pub(super) fn open_record(&mut self, entry: &HashedEntry) -> ProcessKey {
        let key = self.find_or_insert_record(entry.process(), entry.slot - 1);
        let record = &mut self.records[key];
        let is_void = std::mem::take(&mut record.is_head_tentative)
            && (record.head_slot + 1, record.head_hash) != (entry.slot, Some(entry.previous));
        // A state may also have been preloaded from a member that was ahead of this unit's feed.
        if is_void || entry.slot <= record.head_slot {
            self.remove_record(key);
            return self.find_or_insert_record(entry.process(), entry.slot - 1);
        }
        key
    }
}
