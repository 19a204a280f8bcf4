//! Converts between process records and the pending work items that delivery cursors list.

use std::collections::{BTreeMap, BTreeSet};

use veract_protocol::{Hash, Height, ProcessId, ShardId, Slot};

use super::{
    Executor, ProcessKey,
    record::{Activity, ProcessRecord},
};
use crate::{cursor::PendingWork, delivery::build_timer_hint};

/// Debug builds check an invariant of all records up to this many.
const MAX_CHECKED_RECORDS: usize = 10_000;

impl ProcessRecord {
    /// Whether a cursor needs no change for this record, unless a delivery of it stays unconfirmed.
    /// A record without a state or a timer is never quiescent, because it awaits removal.
    pub fn is_quiescent(&self) -> bool {
        match self.is_held() {
            true => self.logged_pending_work == Some(PendingWork::Replay(self.next_slot)),
            false => {
                !self.has_backlog()
                    && self.logged_pending_work == self.get_wake_pending_work()
                    && (self.snapshot.is_some() || self.timer.is_some())
            }
        }
    }

    fn get_wake_pending_work(&self) -> Option<PendingWork> {
        self.timer.map(|timer| PendingWork::Wake(timer.wake_time))
    }
}

impl Executor {
    /// Takes over the recovered `pending_work` of a process that has no record, at its `head_slot`.
    pub fn add_pending_work(
        &mut self,
        process: ProcessId,
        pending_work: PendingWork,
        (head_slot, head_hash): (Slot, Option<Hash>),
    ) {
        if head_slot == 0 {
            return;
        }
        match pending_work {
            PendingWork::Replay(first_slot) => {
                let key = self.insert_replay(process, first_slot, (head_slot, head_hash));
                self.records[key].recovered_slot = head_slot;
                self.enqueue_load(key, false);
            }
            PendingWork::Wake(wake_time) => {
                let key = self.find_or_insert_record(process, head_slot);
                let hint = build_timer_hint(process, wake_time);
                self.outbox.timers.replace_timer(&mut self.records[key].timer, Some(hint));
                self.cursor_candidates.insert(key);
            }
        }
    }

    /// Drops the states, tasks and unconfirmed deliveries of the processes `keys`, and recovers them
    /// from their first unfinished slots, as after a restart.
    pub(super) fn restart_processes(&mut self, keys: &[ProcessKey]) {
        if keys.is_empty() {
            return;
        }
        let first_unconfirmed = self.outbox.find_first_unconfirmed();
        let processes: BTreeSet<_> = keys.iter().map(|key| self.records[*key].id).collect();
        self.outbox.remove_channels(|source| processes.contains(&source));
        for &key in keys {
            let ProcessRecord {
                id,
                owner,
                next_slot,
                head_slot,
                head_hash,
                logged_pending_work,
                ..
            } = self.records[key];
            if self.records[key].is_head_tentative {
                self.remove_record(key);
                continue;
            }
            let first_slot = first_unconfirmed.get(&key).map_or(next_slot, |(slot, _)| *slot);
            let owner = self.owners.get_public_key(owner);
            self.remove_record(key);
            let key = self.insert_replay(id, first_slot, (head_slot, head_hash));
            self.records[key].logged_pending_work = logged_pending_work;
            if let Some(owner) = owner {
                self.owners.assign_process(&mut self.records[key], owner);
            }
            self.enqueue_load(key, false);
        }
    }

    /// Adds the record of a process that is to be executed again from `first_slot`.
    fn insert_replay(
        &mut self,
        process: ProcessId,
        first_slot: Slot,
        (head_slot, head_hash): (Slot, Option<Hash>),
    ) -> ProcessKey {
        // At least the last slot is executed, which reveals a pending timer.
        let key = self.find_or_insert_record(process, first_slot.clamp(1, head_slot.max(1)) - 1);
        let record = &mut self.records[key];
        (record.head_slot, record.head_hash, record.code_slot) = (head_slot, head_hash, head_slot);
        record.activity = Activity::Waiting;
        self.cursor_candidates.insert(key);
        key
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

    /// Returns the pending work items that changed since the last call, for a cursor at `heights`.
    ///
    /// A process whose unfinished slots are all above its shard's height needs no `Replay`, because
    /// recovery finds those slots in the feed.
    pub fn update_pending_work_items(
        &mut self,
        heights: &BTreeMap<ShardId, Height>,
    ) -> Vec<(ProcessId, Option<PendingWork>)> {
        let first_unconfirmed = self.outbox.find_first_unconfirmed();
        let mut changes = Vec::new();
        debug_assert!(
            // The check would stall the lane beside a fork bomb.
            self.records.len() > MAX_CHECKED_RECORDS
                || self.records.iter().all(|(key, record)| {
                    record.is_quiescent() || self.cursor_candidates.contains(&key)
                }),
            "cursor_candidates lacks a record that is not quiescent"
        );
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
            let pending_work = match first_unfinished {
                Some((slot, height)) if height <= *cursor_height => Some(PendingWork::Replay(slot)),
                _ => record.get_wake_pending_work(),
            };
            if record.logged_pending_work != pending_work {
                record.logged_pending_work = pending_work;
                changes.push((record.id, pending_work));
            }
            if record.is_redundant() {
                self.remove_record(key);
            }
        }
        keys.retain(|key| self.records.get(*key).is_some_and(|record| !record.is_quiescent()));
        self.cursor_candidates = keys.into_iter().collect();
        changes
    }

    /// The pending work items as of the last [`Executor::update_pending_work_items`].
    pub fn logged_pending_work_items(&self) -> impl Iterator<Item = (ProcessId, PendingWork)> {
        self.records.values().filter_map(|record| Some((record.id, record.logged_pending_work?)))
    }
}
