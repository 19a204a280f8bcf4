//! Runs the replays of a batch of backlogs. A slot cannot be interrupted, so each replay returns by itself,
//! and the next batch starts beside the slots that are still running.

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use veract_protocol::{Hash, HashedEntry, Message, ProcessId, PublicKey, Slot};

use super::{
    Suspect,
    limits::{MIN_CREDIT_BYTES, MemoryCredit},
    send_windows::MAX_PROCESS_COUNT,
    slot_permits::{SlotPermit, SlotPermits},
};
use crate::{
    Error, LogDetail, Result, Verifier,
    audit::{
        audited_process::AuditedProcess,
        gaps::Continuation,
        partition::{Partition, WorkItem},
        slot_limits::SlotLimit,
    },
    parallel::map_parallel,
};

/// A batch starts no slot after this time, so that the processes take turns.
const BATCH_DURATION: Duration = Duration::from_secs(2);
/// A slot with more fuel needs a [`SlotPermit`]: about 0.1 s, and 4 s if every read misses the cache.
const SHORT_SLOT_FUEL: u64 = 500_000_000;

pub(super) struct SlowReplay {
    pub process: ProcessId,
    pub owner: Option<PublicKey>,
    /// That of the state from which it starts.
    pub log_hash: Hash,
    pub first_slot: Slot,
    pub last_slot: Slot,
    pub required_slot: Slot,
    /// The messages after which it starts no slot beyond `required_slot`.
    pub send_allowance: usize,
    /// Whether `send_allowance` is that of the process's own window.
    pub has_own_allowance: bool,
    /// Whether its last turn has failed. It then runs like a large slot.
    pub is_retry: bool,
    /// It holds only this process, and what that sends.
    pub partition: Partition,
    pub false_timers: Vec<Suspect>,
    /// What its next slot exceeds, if that has ended its turn.
    pub exceeded_limit: Option<SlotLimit>,
    /// The last slot that lost blocks keep it from judging, if it has found such blocks.
    pub skipped_slot: Option<Slot>,
    /// Its backlog gets no other turn while this exists.
    pub _turn: Arc<()>,
}

impl SlowReplay {
    fn count_resident_bytes(&self) -> usize {
        let states = self.partition.list_states().map(|state| state.resident_bytes());
        states.sum::<usize>() + self.partition.count_unmatched_bytes()
    }
}

/// A handle of replays that run on one set of threads.
#[derive(Clone)]
pub struct SlowBatch(Arc<BatchState>);

struct BatchState {
    waiting: Mutex<VecDeque<SlowReplay>>,
    finished: Mutex<Vec<(SlowReplay, Result<()>)>>,
    deadline: OnceLock<Instant>,
    memory: MemoryCredit,
    /// The bytes that slots above the growth limit may still add.
    large_slot_credit: MemoryCredit,
    permits: Arc<SlotPermits>,
}

impl SlowBatch {
    pub(super) fn new(
        replays: VecDeque<SlowReplay>,
        max_growth_bytes: usize,
        permits: Arc<SlotPermits>,
    ) -> Self {
        Self(Arc::new(BatchState {
            waiting: Mutex::new(replays),
            finished: Mutex::default(),
            deadline: OnceLock::new(),
            memory: MemoryCredit::new(max_growth_bytes),
            large_slot_credit: MemoryCredit::new(max_growth_bytes),
            permits,
        }))
    }

    /// Whether it starts no further slot, so that the next batch can start.
    pub fn is_overdue(&self) -> bool {
        self.0.deadline.get().is_some_and(|deadline| Instant::now() >= *deadline)
    }

    /// Returns the replays that have ended, and frees those that will get no turn.
    pub(super) fn take_finished(&self) -> Vec<(SlowReplay, Result<()>)> {
        if self.is_overdue() {
            self.0.waiting.lock().clear();
        }
        std::mem::take(&mut self.0.finished.lock())
    }
}

impl Verifier<'_> {
    /// Returns `batch` once all its replays have ended. Its clones yield each as soon as it has.
    pub fn run_slow_batch(&self, batch: SlowBatch) -> SlowBatch {
        let BatchState { waiting, finished, deadline, memory, .. } = &*batch.0;
        deadline.get_or_init(|| Instant::now() + BATCH_DURATION);
        let replay_count = waiting.lock().len();
        map_parallel(self.thread_count, 0..replay_count, |_| {
            let replay = waiting.lock().pop_front();
            if let Some(mut replay) =
                replay.filter(|_| !batch.is_overdue() && !memory.is_exhausted())
            {
                let outcome = self.run_turn(&mut replay, &batch);
                finished.lock().push((replay, outcome));
            }
        });
        batch
    }

    fn run_turn(&self, replay: &mut SlowReplay, batch: &SlowBatch) -> Result<()> {
        let SlowReplay { process, first_slot, last_slot, ref mut partition, .. } = *replay;
        let next_slot = partition.get_last_slot(process) + 1;
        if partition.gaps.may_hide_slot(&partition.registry, process, 0) {
            replay.skipped_slot = match self.find_continuation(process, next_slot..=last_slot)? {
                Continuation::Intact => (next_slot < first_slot).then_some(first_slot - 1),
                Continuation::Checkpoint(state) => {
                    let skipped_slot = state.slot().max(first_slot - 1);
                    partition.processes.insert(process, AuditedProcess::new(*state).into());
                    Some(skipped_slot)
                }
                Continuation::Impossible => {
                    replay.skipped_slot = Some(last_slot);
                    return Ok(());
                }
            };
        }
        self.continue_replay(replay, batch)
    }

    fn continue_replay(&self, replay: &mut SlowReplay, batch: &SlowBatch) -> Result<()> {
        let SlowReplay { process, first_slot, last_slot, required_slot, .. } = *replay;
        let (initial_bytes, memory) = (replay.count_resident_bytes(), &batch.0.memory);
        let (mut charged_bytes, mut required_count) = (initial_bytes, 0);
        while let slot = replay.partition.processes[&process].state.slot()
            && slot < last_slot
        {
            let entries =
                self.read_entries(process, slot + 1..last_slot + 1, LogDetail::Entries)?;
            if entries.is_empty() {
                let cause = format!("the log of process {process} lacks slot {}", slot + 1);
                return Err(Error::Source(veract_protocol::Error::Unavailable(cause)));
            }
            for entry in entries.iter().take_while(|entry| entry.slot <= last_slot) {
                let is_optional = entry.slot >= first_slot && entry.slot > required_slot;
                replay.partition.limits.max_outbox_length =
                    (replay.has_own_allowance && is_optional).then_some(MAX_PROCESS_COUNT);
                let Some(is_false) = self.execute_slow_entry(replay, entry, batch)? else {
                    return Ok(());
                };
                let partition = &mut replay.partition;
                if entry.slot < first_slot {
                    partition.discard_output();
                } else if let (Message::Timer(timer), true) = (&entry.message, is_false) {
                    replay.false_timers.push(Suspect::from_timer(entry.message_id(), timer));
                }
                if entry.slot <= required_slot {
                    required_count = partition.unmatched.len();
                }
                let is_window_full = entry.slot >= required_slot
                    && partition.unmatched.len() >= required_count + replay.send_allowance;
                memory.charge_change(&mut charged_bytes, replay.count_resident_bytes());
                // A process that has added little keeps its turn.
                let exceeds_memory =
                    memory.is_exhausted() && charged_bytes >= initial_bytes + MIN_CREDIT_BYTES;
                if is_window_full || exceeds_memory || batch.is_overdue() {
                    return Ok(());
                }
            }
        }
        Ok(())
    }

    /// Returns whether `entry` is a false timer, or `None` if it must wait for another batch. A slot that
    /// exceeds a limit runs again without it, once it has the permit or the lock for that.
    fn execute_slow_entry(
        &self,
        replay: &mut SlowReplay,
        entry: &HashedEntry,
        batch: &SlowBatch,
    ) -> Result<Option<bool>> {
        let BatchState { permits, large_slot_credit, deadline, .. } = &*batch.0;
        let (owner, mut charged_bytes) = (replay.owner, replay.count_resident_bytes());
        let state_bytes = charged_bytes;
        let acquire_permit = || permits.try_acquire(owner, state_bytes);
        let is_probably_long = replay.exceeded_limit.take() == Some(SlotLimit::Fuel)
            || replay.partition.limits.last_cost > SHORT_SLOT_FUEL;
        let mut permit: Option<SlotPermit> = is_probably_long.then(acquire_permit).flatten();
        let mut is_large = replay.is_retry;
        loop {
            let lock_deadline = *deadline.get().expect("the batch has started");
            let lock = is_large.then(|| permits.lock_large_slot(permit.is_some(), lock_deadline));
            if lock
                .as_ref()
                .is_some_and(|guard| guard.is_none() || large_slot_credit.is_exhausted())
            {
                return Ok(None);
            }
            let limits = &mut replay.partition.limits;
            limits.fuel_credit = permit.is_none().then_some(SHORT_SLOT_FUEL);
            limits.max_growth_bytes = if is_large { usize::MAX } else { permits.max_growth_bytes };
            match replay.partition.apply_item(self, WorkItem::Execute(entry)) {
                Err(Error::Inconclusive(_)) => {}
                outcome => {
                    if is_large {
                        large_slot_credit
                            .charge_change(&mut charged_bytes, replay.count_resident_bytes());
                    }
                    return Ok(Some(outcome?.is_some()));
                }
            }
            match replay.partition.limits.exceeded_limit {
                SlotLimit::Growth if !is_large => is_large = true,
                SlotLimit::Fuel
                    if permit.is_none()
                        && let Some(found) = acquire_permit() =>
                {
                    permit = Some(found)
                }
                limit => {
                    replay.exceeded_limit = Some(limit);
                    return Ok(None);
                }
            }
        }
    }
}
