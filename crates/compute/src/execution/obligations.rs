//! Converts between process records and the obligations that delivery cursors list.

use std::collections::BTreeMap;

use veract_protocol::{Hash, Height, ProcessId, ShardId, Slot};

use super::{Executor, record::Activity};
use crate::{cursor::Obligation, delivery::build_timer_hint};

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
            }
            Obligation::Wake(wake_time) => {
                let key = self.find_or_insert_record(process, head_slot);
                let hint = build_timer_hint(process, wake_time);
                self.outbox.timers.replace_timer(&mut self.records[key].timer, Some(hint));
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
        let mut has_redundant_records = false;
        for (key, record) in &mut self.records {
            let Some(cursor_height) = heights.get(&record.id.shard()) else { continue };
            let first_unfinished = match record.unconfirmed_bytes {
                0 => record.has_backlog().then_some((record.next_slot, record.backlog_height)),
                _ => first_unconfirmed.get(&key).copied(),
            };
            let obligation = match first_unfinished {
                Some((slot, height)) if height <= *cursor_height => Some(Obligation::Replay(slot)),
                _ => record.timer.map(|timer| Obligation::Wake(timer.wake_time)),
            };
            if record.logged_obligation != obligation {
                record.logged_obligation = obligation;
                changes.push((record.id, obligation));
            }
            has_redundant_records |= record.is_redundant();
        }
        if has_redundant_records {
            self.remove_records(|record| record.is_redundant());
        }
        changes
    }

    /// The obligations as of the last [`Executor::update_obligations`].
    pub fn logged_obligations(&self) -> impl Iterator<Item = (ProcessId, Obligation)> {
        self.records.values().filter_map(|record| Some((record.id, record.logged_obligation?)))
    }
}
