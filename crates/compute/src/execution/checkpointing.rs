//! Hands the states at checkpoint slots to background tasks, one at a time for each process.

use veract_protocol::{ProcessId, Slot};
use veract_state_machine::{Instant, TaskKind};

use super::{
    ExecutionEvent, Executor, ProcessKey,
    record::{Activity, CheckpointQueue},
};
use crate::checkpoint::{ChainLink, CheckpointCounted, publish_checkpoint};

impl Executor {
    /// Queues the current state of a process, which is at a checkpoint slot.
    pub(super) fn enqueue_checkpoint(&mut self, key: ProcessKey) {
        let (_, result, _) = self.log.slots.last().expect("the checkpoint's slot was just logged");
        let cause = (self.meters.get_runaway(result.cascade), result.cascade);
        let record = &mut self.records[key];
        let queue =
            record.checkpoints.get_or_insert_with(|| CheckpointQueue::new(ChainLink::default()));
        queue.waiting.extend(record.snapshot.as_ref().map(|snapshot| snapshot.state.fork()));
        queue.causes.push_back(cause);
        if let Some(link) = queue.link.take() {
            self.continue_checkpoints(key, link);
        }
    }

    /// Charges the `byte_count` of a published checkpoint to its cascade, or to the owner's timers, if
    /// those have also reached the previous one. Otherwise others have made most of its changes.
    pub(super) fn account_checkpoint(&mut self, now: Instant, key: ProcessKey, byte_count: u64) {
        if let Some(record) = self.records.get_mut(key)
            && let Some(queue) = &mut record.checkpoints
            && let Some((runaway, cascade)) = queue.causes.pop_front()
            && queue.last_runaway.replace(runaway) == Some(runaway)
            && let Some(owner) = self.owners.get_public_key(record.owner)
        {
            let meter_key = (owner, runaway, record.id.shard());
            self.account_bytes(now, meter_key, cascade, byte_count);
        }
    }

    /// Publishes the waiting checkpoint that follows `link`, if there is one.
    pub(super) fn continue_checkpoints(&mut self, key: ProcessKey, link: ChainLink) {
        let Some(record) = self.records.get_mut(key) else { return };
        let queue = record.checkpoints.as_mut().expect("a process that publishes is not evicted");
        let Some(state) = queue.waiting.pop_front() else {
            queue.link = Some(link);
            return;
        };
        self.io.start_task(async move |io| {
            let link = publish_checkpoint(&io, TaskKind::Background, state, None, link).await;
            io.emit_event(ExecutionEvent::CheckpointPublished(key, link));
        });
        if record.activity == Activity::Throttled {
            self.schedule_process(key);
        }
    }

    /// Makes a counted checkpoint the parent of later statements about its process. The state follows
    /// from it only if both chains start at the same checkpoint.
    pub fn set_counted_parent(&mut self, counted: CheckpointCounted) {
        let CheckpointCounted { process, parent, restored } = counted;
        if let Some(record) = self.keys.get(&process).map(|key| &mut self.records[*key])
            && record.checkpoints.as_ref().is_some_and(|queue| queue.restored == restored)
            && let Some(snapshot) = &mut record.snapshot
            && parent.slot <= snapshot.slot()
            && snapshot.parent.is_none_or(|current| current.slot < parent.slot)
        {
            snapshot.parent = Some(parent);
        }
    }

    /// Discards what this unit derived from checkpoints of `process` at or after `revoked_slot`.
    pub fn discard_revoked_state(&mut self, process: ProcessId, revoked_slot: Slot) {
        let Some(&key) = self.keys.get(&process) else { return };
        let record = &self.records[key];
        if record.snapshot.is_some() && record.origin_slot < revoked_slot {
            return;
        }
        self.restart_processes(&[key]);
        self.log.slots.retain(|(entry, ..)| entry.process() != process);
        self.log.forks.retain(|fork| fork.state.id() != process);
        self.io.count("compute_revoked_states", 1);
    }
}
