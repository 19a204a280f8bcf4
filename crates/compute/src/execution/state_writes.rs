//! Decides when a state goes to the local store, and writes the states in batches on a worker.
//!
//! A write costs about as much as the replay of one slot after a restart, which is rare. So a state is
//! written once several slots would have to be replayed, or once it has waited long (journal/decisions/local-states.md).

use std::collections::VecDeque;

use veract_protocol::{MILLISECOND, SECOND, Slot};
use veract_state_machine::{Instant, TaskKind};

use super::{ExecutionEvent, Executor, keys::ProcessKey};
use crate::{
    cursor::PendingWork,
    local_states::{Ancestry, LocalState, count_revocations},
    tasks::Io,
};

/// A larger state is loaded from its checkpoint, which stores only what has changed.
const MAX_STATE_BYTES: usize = 4 << 20;
/// The slots between two writes are multiplied by the size of the state in this unit, rounded up to a power of two.
const SIZE_UNIT_BYTES: usize = 8 << 10;
/// A state with this many unwritten slots is written, at most once in each `WRITE_DELAY`.
const BUSY_SLOT_COUNT: Slot = 16;
/// The store retains one state in each such range of slots, for reads of old slots.
const RETENTION_INTERVAL_SLOTS: Slot = 512;
/// A state with any unwritten slot is written after this.
const MAX_UNWRITTEN_TIME: u64 = 30 * SECOND;
/// A fork is written once the cursors have normally passed it. A recovery can use no later state,
/// and the store keeps no earlier one.
const WRITE_DELAY: u64 = 2_500 * MILLISECOND;
const BATCH_INTERVAL: u64 = 100 * MILLISECOND;
/// Limits the time that one flush spends on forks.
const MAX_FORKS_PER_BATCH: usize = 1_024;
/// No state is forked while those that wait for their write have this size, or that of the lane's
/// budget for forks. It limits the write rate too.
const MAX_WAITING_BYTES: usize = 64 << 20;

/// What the local store has of one process.
#[derive(Clone, Copy, Default)]
pub struct WritePosition {
    /// The slot of the last state that was read from the store or forked for it.
    pub slot: Slot,
    forked_at: Instant,
    /// Whether the process is in [`StateWriter::changed`].
    is_queued: bool,
}

impl WritePosition {
    fn is_retention_due(&self, slot: Slot, byte_count: usize) -> bool {
        // Like the writes of a busy process, this stores at most 512 bytes of state per slot.
        let interval = RETENTION_INTERVAL_SLOTS.max(compute_scale(byte_count) * BUSY_SLOT_COUNT);
        let shift = interval.ilog2();
        slot >> shift > self.slot >> shift
    }
}

fn compute_scale(byte_count: usize) -> Slot {
    byte_count.div_ceil(SIZE_UNIT_BYTES).next_power_of_two() as Slot
}

#[derive(Default)]
pub struct StateWriter {
    /// The processes with unwritten slots, and when each is due.
    changed: VecDeque<(Instant, ProcessKey)>,
    /// Each fork, when it is due, and whether it is retained.
    forks: VecDeque<(Instant, LocalState, bool)>,
    /// The size of `forks` and of the running batch.
    waiting_bytes: usize,
    /// The size of the running batch.
    batch_bytes: Option<usize>,
    next_batch: Instant,
}

impl StateWriter {
    pub fn get_deadline(&self) -> Option<Instant> {
        let due_times =
            [self.changed.front().map(|item| item.0), self.forks.front().map(|fork| fork.0)];
        let due_time = due_times.into_iter().flatten().min().filter(|_| self.batch_bytes.is_none());
        due_time.map(|time| time.max(self.next_batch))
    }

    pub fn finish_batch(&mut self) {
        self.waiting_bytes -= self.batch_bytes.take().expect("one batch runs at a time");
    }
}

impl Executor {
    /// Plans the write of the state of `key`, which has `byte_count` bytes and may have changed.
    pub(super) fn plan_state_write(&mut self, key: ProcessKey, byte_count: usize) {
        let record = &self.records[key];
        let (slot, position) = (record.next_slot - 1, record.write_position);
        let scale = compute_scale(byte_count);
        if self.io.local_states.is_none()
            || byte_count > MAX_STATE_BYTES
            || slot < position.slot + scale
        {
            return;
        }
        let is_retained = position.is_retention_due(slot, byte_count);
        let is_busy = slot >= position.slot + scale * BUSY_SLOT_COUNT
            && self.io.now() >= position.forked_at + WRITE_DELAY;
        if !((is_retained || is_busy) && self.fork_state(key)) && !position.is_queued {
            self.queue_changed_state(key);
        }
    }

    fn queue_changed_state(&mut self, key: ProcessKey) {
        self.records[key].write_position.is_queued = true;
        self.writer.changed.push_back((self.io.now() + MAX_UNWRITTEN_TIME, key));
    }

    /// Forks the state of `key` for the store, and returns false if that has to wait.
    fn fork_state(&mut self, key: ProcessKey) -> bool {
        let record = &mut self.records[key];
        let Some(snapshot) = record.get_certified_snapshot() else { return false };
        let (state, parent) = (&snapshot.state, snapshot.parent);
        let link = record.checkpoints.as_ref().map(|queue| queue.link.as_ref());
        // A unit that started from this state would not submit its last checkpoint again.
        let is_counted = parent.map_or(0, |parent| parent.slot) == state.checkpoint_slot()
            && link.is_none_or(|link| link.is_some_and(|link| link.checkpoint == parent));
        let (slot, byte_count, position) =
            (state.slot(), state.resident_bytes(), record.write_position);
        let is_retained = position.is_retention_due(slot, byte_count);
        // This state would replace the only one that a recovery can use.
        let is_needed = matches!(record.logged_pending_work, Some(PendingWork::Replay(_)));
        if !is_counted
            || self.writer.waiting_bytes >= MAX_WAITING_BYTES.min(self.budget.snapshots)
            || (is_needed && !is_retained)
            // A reader's replay waits only for the spawns that it passes.
            || self.outbox.has_unconfirmed_spawn(record.id, slot)
        {
            return false;
        }
        let now = self.io.now();
        let ancestry = Ancestry {
            parent,
            origin: link.flatten().and_then(|link| link.get_origin()),
            revocation_count: count_revocations(&self.io.registry(), record.id),
        };
        let local = LocalState { state: state.fork(), ancestry };
        self.writer.forks.push_back((now + WRITE_DELAY, local, is_retained));
        self.writer.waiting_bytes += byte_count;
        (record.write_position.slot, record.write_position.forked_at) = (slot, now);
        true
    }

    /// Forks the states that have waited long, and starts the write of the forks that are due.
    pub fn write_states(&mut self, now: Instant) {
        if self.writer.get_deadline().is_none_or(|deadline| deadline > now) {
            return;
        }
        self.writer.next_batch = now + BATCH_INTERVAL;
        for _ in 0..MAX_FORKS_PER_BATCH {
            let Some((_, key)) = self.writer.changed.pop_front_if(|item| item.0 <= now) else {
                break;
            };
            let Some(record) = self.records.get_mut(key) else { continue };
            record.write_position.is_queued = false;
            let is_changed = record.snapshot.is_some()
                && record.state_bytes <= MAX_STATE_BYTES
                && record.next_slot - 1 > record.write_position.slot;
            if is_changed && !self.fork_state(key) {
                self.queue_changed_state(key);
            }
        }
        let due = std::iter::from_fn(|| self.writer.forks.pop_front_if(|fork| fork.0 <= now));
        let states = Vec::from_iter(due.map(|(_, local, is_retained)| (local, is_retained)));
        if states.is_empty() {
            return;
        }
        self.writer.batch_bytes =
            Some(states.iter().map(|(local, _)| local.state.resident_bytes()).sum());
        self.io.start_task(async move |io| {
            let state_count = states.len() as u64;
            let write = |io: &Io| {
                io.local_states
                    .as_ref()
                    .expect("states are forked for a store")
                    .write_states(states)
            };
            match io.run_on_worker(TaskKind::StateStore, write).await {
                Ok(byte_count) => {
                    io.count("compute_local_writes", state_count);
                    io.count("compute_local_write_bytes", byte_count as u64);
                }
                Err(_) => io.count("compute_failed_local_writes", state_count),
            }
            io.emit_event(ExecutionEvent::StatesWritten);
        });
    }
}
