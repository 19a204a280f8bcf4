//! Converts between process records and the obligations that delivery cursors list.

use std::collections::BTreeMap;

use veract_protocol::{Hash, Height, ProcessId, ShardId, Slot};

use super::{
    Executor,
    record::{Activity, ProcessRecord},
};
use crate::{cursor::Obligation, delivery::build_timer_hint};

impl ProcessRecord {
    /// Whether a cursor needs no change for this record, unless a delivery of it stays unconfirmed.
    /// A record without a state or a timer is never quiescent, because it awaits removal.
    pub fn is_quiescent(&self) -> bool {
        !self.has_backlog()
            && self.logged_obligation == self.get_wake_obligation()
            && (self.snapshot.is_some() || self.timer.is_some())
    }

    fn get_wake_obligation(&self) -> Option<Obligation> {
        self.timer.map(|timer| Obligation::Wake(timer.wake_time))
    }
}

impl Executor {
    /// Takes over the recovered `obligation` of a process that has no record, at its `head_slot`.
    pub fn add_obligation(
        &mut self,
        process: ProcessId,
        obligation: Obligation,
        (head_slot, head_hash): (Slot, Option<Hash>),
    ) {
        if head_slot == 0 {
            return;
        }
        match obligation {
            Obligation::Replay(first_slot) => {
                // At least the last slot is executed, which reveals a pending timer.
                let key = self.find_or_insert_record(process, first_slot.clamp(1, head_slot) - 1);
                let record = &mut self.records[key];
                (record.head_slot, record.activity) = (head_slot, Activity::Waiting);
                record.head_hash = head_hash;
                self.loader.enqueue_recovery_load(key);
                self.cursor_candidates.insert(key);
            }
            Obligation::Wake(wake_time) => {
                let key = self.find_or_insert_record(process, head_slot);
                let hint = build_timer_hint(process, wake_time);
                self.outbox.timers.replace_timer(&mut self.records[key].timer, Some(hint));
                self.cursor_candidates.insert(key);
            }
        }
    }

    /// Executes the last slot of `process` again, to learn the timer that a cursor announced.
    pub fn resolve_timer_hint(&mut self, process: ProcessId) {
        let Some(&key) = self.keys.get(&process) else { return };
        let record = &mut self.records[key];
        if record.activity == Activity::Idle && record.snapshot.is_none() {
            (record.next_slot, record.backlog_height, record.last_fork) =
                (record.head_slot, 0, (0, 0));
            self.cursor_candidates.insert(key);
            self.io.count("compute_recovered_timers", 1);
            self.schedule_process(key);
        }
    }

    /// Returns the obligations that changed since the last call, for a cursor at `heights`.
    ///
    /// A process whose unfinished slots are all above its shard's height needs no `Replay`, because
    /// recovery finds those slots in the feed.
    pub fn update_obligations(
        &mut self,
        heights: &BTreeMap<ShardId, Height>,
    ) -> Vec<(ProcessId, Option<Obligation>)> {
        let first_unconfirmed = self.outbox.find_first_unconfirmed();
        let mut changes = Vec::new();
        debug_assert!(
self.records.iter().all(|(key, record)| record.is_quiescent() || self.cursor_candidates.contains(&key)), "cursor_candidates lacks a record that is not quiescent");
        let mut keys =
            Vec::from_iter(self.cursor_candidates.iter().chain(first_unconfirmed.keys()).copied());
        keys.sort_unstable();
        keys.dedup();
        for &key in &keys {
            let record = &mut self.records[key];
            let Some(cursor_height) = heights.get(&record.id.shard()) else { continue };
            let first_unfinished = match record.unconfirmed_bytes {
                0 => record.has_backlog().then_some((record.next_slot, record.backlog_height)),
                _ => first_unconfirmed.get(&key).copied(),
            };
            let obligation = match first_unfinished {
                Some((slot, height)) if height <= *cursor_height => Some(Obligation::Replay(slot)),
                _ => record.get_wake_obligation(),
            };
            if record.logged_obligation != obligation {
                record.logged_obligation = obligation;
                changes.push((record.id, obligation));
            }
            if record.is_redundant() {
                self.remove_record(key);
            }
        }
        keys.retain(|key| self.records.get(*key).is_some_and(|record| !record.is_quiescent()));
        self.cursor_candidates = keys.into_iter().collect();
        changes
    }

    /// The obligations as of the last [`Executor::update_obligations`].
    pub fn logged_obligations(&self) -> impl Iterator<Item = (ProcessId, Obligation)> {
        self.records.values().filter_map(|record| Some((record.id, record.logged_obligation?)))
    }
}
