//! Processes that are replayed from their own logs, beside the lanes: those that exceed a limit of a
//! round, and those whose saved state is lost. A scheduler never waits for execution, so one sender could
//! otherwise delay the audit of all processes by hours.

use std::ops::Range;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use parking_lot::Mutex;
use veract_protocol::{
    Hash, HashedEntry, Message, MessageId, NodeId, ProcessId, Registry, Slot,
    limits::MAX_SENDS_PER_MESSAGE,
};

use super::{
    FollowError, Follower, PARTITION_COUNT, StoreError, Suspect,
    backlogs::Backlog,
    cache::is_retryable,
    limits::{MIN_CREDIT_BYTES, MemoryCredit, compute_max_slot_growth},
    send_windows::SendWindow,
    store::{build_delivery_key, decode_value},
};
use crate::{
    Error, LogDetail, Result, Verifier,
    audit::partition::{AuditedProcess, Partition, Unmatched, WorkItem, get_partition_index},
    parallel::map_parallel,
};

const MAX_BATCH_LENGTH: usize = 256;
/// A batch starts no slot after this time, so that the processes take turns.
const BATCH_DURATION: Duration = Duration::from_secs(2);
/// The bytes of states and messages that a batch may add. The polling thread matches and saves them.
const MAX_BATCH_GROWTH_BYTES: usize = 128 << 20;

struct SlowReplay {
    process: ProcessId,
    /// That of the state from which it starts.
    log_hash: Hash,
    first_slot: Slot,
    last_slot: Slot,
    required_slot: Slot,
    /// The messages after which it starts no slot beyond `required_slot`.
    send_allowance: usize,
    /// It holds only this process, and what that sends.
    partition: Partition,
    false_timers: Vec<Suspect>,
    /// `None` unless it has had its turn.
    outcome: Option<Result<()>>,
}

impl SlowReplay {
    fn count_resident_bytes(&self) -> usize {
        let states = self.partition.list_states().map(|state| state.resident_bytes());
        states.sum::<usize>() + self.partition.count_unmatched_bytes()
    }
}

pub struct SlowBatch {
    replays: Vec<SlowReplay>,
    max_growth_bytes: usize,
}

/// What the replays of one batch share.
struct BatchLimits {
    deadline: Instant,
    memory: MemoryCredit,
    /// Held during a slot that may add any amount of memory. It has the bytes that such slots may still add.
    large_slot_credit: Mutex<usize>,
}

impl Follower {
    /// Returns the processes whose turn it is, if there are any.
    pub fn plan_slow_batch(
        &mut self,
        registry: &Registry,
    ) -> Result<Option<SlowBatch>, StoreError> {
        let (store, memory_budget) = (self.store.clone(), self.options.memory_budget);
        let max_growth_bytes = (memory_budget / 4).clamp(MIN_CREDIT_BYTES, MAX_BATCH_GROWTH_BYTES);
        let (mut replays, mut remaining_bytes) = (Vec::new(), max_growth_bytes);
        let mut reserved_counts = HashMap::<_, usize>::default();
        for process in self.list_turns() {
            let cached = self.get_partition(process);
            let (backlog, owner) =
                (&cached.backlogs[&process], cached.partition.find_owner(process));
            let Backlog { first_slot, last_slot, required_slot, .. } = *backlog;
            let reserved_count =
                reserved_counts.entry((get_partition_index(process, PARTITION_COUNT), owner));
            let reserved_count = reserved_count.or_default();
            let send_allowance = (cached.send_windows.get_allowance(process, owner))
                .saturating_sub(*reserved_count)
                .min(MAX_SENDS_PER_MESSAGE);
            *reserved_count += send_allowance;
            if send_allowance == 0 && !backlog.is_required() {
                continue;
            }
            let audited = cached.load_process(&*store, process)?.clone();
            let (log_hash, byte_count) = (audited.state.log_hash(), audited.state.resident_bytes());
            let (mut partition, false_timers, outcome) =
                (Partition::new(registry.clone()), Vec::new(), None);
            // Its owner was not known, and has no allowance.
            if cached.send_windows.get_allowance(process, audited.owner) == 0
                && required_slot < first_slot
            {
                remaining_bytes = remaining_bytes.saturating_sub(byte_count);
                match remaining_bytes {
                    0 => break,
                    _ => continue,
                }
            }
            partition.limits.max_growth_bytes = compute_max_slot_growth(memory_budget);
            partition.processes.insert(process, audited.into());
            let runaway_slot = cached.partition.runaway_slots.0.get(&process);
            partition.runaway_slots.0.extend(runaway_slot.map(|slot| (process, *slot)));
            replays.push(SlowReplay {
                process,
                log_hash,
                first_slot,
                last_slot,
                required_slot,
                send_allowance,
                partition,
                false_timers,
                outcome,
            });
            remaining_bytes = remaining_bytes.saturating_sub(byte_count);
            if remaining_bytes == 0 || replays.len() == MAX_BATCH_LENGTH {
                break;
            }
        }
        Ok((!replays.is_empty()).then_some(SlowBatch { replays, max_growth_bytes }))
    }

    /// Returns to the memory the saved deliveries from `slots` of `source`.
    fn load_deliveries(&mut self, source: ProcessId, slots: Range<Slot>) -> Result<(), StoreError> {
        let [first_key, end_key] = [slots.start, slots.end]
            .map(|slot| build_delivery_key(source, slot, MessageId([0; 32])));
        let mut rows = Vec::new();
        self.store.scan_rows(&first_key, &mut |key, value| {
            let is_in_range = *key < *end_key;
            rows.extend(is_in_range.then(|| (key.to_vec(), decode_value(value))));
            is_in_range
        })?;
        for (key, row) in rows {
            let (message_id, delivery, signers): (MessageId, Unmatched, Vec<NodeId>) = row?;
            self.get_partition(source).partition.unmatched.insert(message_id, delivery);
            self.signers.insert(message_id, signers);
            self.delivered_keys.insert(key);
        }
        Ok(())
    }

    /// Adopts the states that [`Verifier::run_slow_batch`] has reached, and matches their messages.
    pub fn apply_slow_batch(
        &mut self,
        verifier: &Verifier,
        batch: SlowBatch,
    ) -> Result<(), FollowError> {
        // Each delivery must be either in the memory or in the store.
        if self.pending_save.as_ref().is_some_and(|save| save.has_deliveries) {
            self.finish_background_save()?;
        }
        self.position.batch_count += 1;
        let (store, batch_number) = (self.store.clone(), self.position.batch_count);
        for SlowReplay { process, log_hash, mut partition, false_timers, outcome, .. } in
            batch.replays
        {
            let Some(outcome) = outcome else { continue };
            let cached = self.get_partition(process);
            // This follower may have returned to its last save meanwhile.
            let is_current = cached.load_process(&*store, process)?.state.log_hash() == log_hash;
            let (Some(backlog), true) = (cached.backlogs.get_mut(&process), is_current) else {
                continue;
            };
            backlog.batch_number = batch_number;
            let audited = match (partition.processes.remove(&process), outcome) {
                (_, Err(error)) if !is_retryable(&error) => Err(error),
                (None, _) => Err(Error::Compilation("it needs such a module".into())),
                (Some(audited), _) => Ok(audited),
            };
            let audited = match audited {
                Ok(audited) => audited,
                Err(error) => {
                    cached.skip_process(process, &error);
                    continue;
                }
            };
            let AuditedProcess { ref state, owner, .. } = *audited;
            let (slot, audited_count) =
                (state.slot(), (state.slot() + 1).saturating_sub(backlog.first_slot));
            backlog.first_slot += audited_count;
            backlog.timestamp = backlog.timestamp.max(state.timestamp());
            let checkpoints = Vec::from_iter(
                backlog.checkpoints.extract_if(.., |counted| counted.checkpoint.slot <= slot),
            );
            cached.partition.processes.insert(process, audited);
            cached.suspects.extend(false_timers);
            cached.partition.traffic.merge_traffic(partition.traffic);
            cached.partition.restricted_bodies.extend(partition.restricted_bodies);
            cached.partition.runaway_slots.0.extend(partition.runaway_slots.0);
            self.position.slot_count += audited_count;
            self.load_deliveries(process, slot + 1 - audited_count..slot + 1)?;
            let cached = self.get_partition(process);
            for (message_id, sent) in partition.unmatched {
                let message_count =
                    usize::from(!cached.partition.unmatched.contains_key(&message_id));
                let window = SendWindow { owner, message_count, last_slot: sent.source_slot };
                cached.send_windows.add_messages(process, window);
                cached.partition.match_message(message_id, sent);
            }
            for counted in checkpoints {
                if cached.compare_checkpoint(verifier, &counted).is_err() {
                    cached.suspects.push(Suspect::Checkpoint(counted));
                }
            }
            if cached.backlogs[&process].last_slot <= slot {
                cached.backlogs.remove(&process);
            }
            cached.record_slot(process);
            self.is_dirty = true;
        }
        Ok(self.collect_late_checkpoints()?)
    }
}

impl Verifier<'_> {
    pub fn run_slow_batch(&self, mut batch: SlowBatch) -> SlowBatch {
        let limits = BatchLimits {
            deadline: Instant::now() + BATCH_DURATION,
            memory: MemoryCredit::new(batch.max_growth_bytes),
            large_slot_credit: Mutex::new(batch.max_growth_bytes),
        };
        map_parallel(self.thread_count, batch.replays.iter_mut(), |replay| {
            let has_turn = Instant::now() < limits.deadline && !limits.memory.is_exhausted();
            replay.outcome = has_turn.then(|| self.continue_replay(replay, &limits));
        });
        batch
    }

    fn continue_replay(&self, replay: &mut SlowReplay, limits: &BatchLimits) -> Result<()> {
        let SlowReplay { process, first_slot, last_slot, required_slot, .. } = *replay;
        let initial_bytes = replay.count_resident_bytes();
        let (mut charged_bytes, mut required_count) = (initial_bytes, 0);
        while let Some(audited) = replay.partition.processes.get(&process)
            && let slot = audited.state.slot()
            && slot < last_slot
        {
            let entries =
                self.read_entries(process, slot + 1..last_slot + 1, LogDetail::Entries)?;
            if entries.is_empty() {
                let cause = format!("the log of process {process} lacks slot {}", slot + 1);
                return Err(Error::Source(veract_protocol::Error::Unavailable(cause)));
            }
            for entry in entries.iter().take_while(|entry| entry.slot <= last_slot) {
                let Some(is_false) = self.execute_slow_entry(replay, entry, limits)? else {
                    return Ok(());
                };
                let partition = &mut replay.partition;
                if entry.slot < first_slot {
                    partition.unmatched.clear();
                    (partition.traffic, partition.restricted_bodies) = Default::default();
                } else if let (Message::Timer(timer), true) = (&entry.message, is_false) {
                    replay.false_timers.push(Suspect::from_timer(entry.message_id(), timer));
                }
                if entry.slot <= required_slot {
                    required_count = partition.unmatched.len();
                }
                let is_window_full = entry.slot >= required_slot
                    && partition.unmatched.len() >= required_count + replay.send_allowance;
                limits.memory.charge_change(&mut charged_bytes, replay.count_resident_bytes());
                // A process that has added little keeps its turn.
                let exceeds_memory = limits.memory.is_exhausted()
                    && charged_bytes >= initial_bytes + MIN_CREDIT_BYTES;
                if is_window_full || exceeds_memory || Instant::now() >= limits.deadline {
                    return Ok(());
                }
            }
        }
        Ok(())
    }

    /// Returns whether `entry` is a false timer, or `None` if it must wait for another batch. Of the slots
    /// that exceed the growth limit, one runs at a time.
    fn execute_slow_entry(
        &self,
        replay: &mut SlowReplay,
        entry: &HashedEntry,
        limits: &BatchLimits,
    ) -> Result<Option<bool>> {
        let item = WorkItem::Execute(entry);
        match replay.partition.apply_item(self, item) {
            Err(Error::Inconclusive(_)) => {}
            outcome => return Ok(Some(outcome?.is_some())),
        }
        let mut credit = limits.large_slot_credit.lock();
        if *credit == 0 {
            return Ok(None);
        }
        let initial_bytes = replay.count_resident_bytes();
        let max_growth_bytes =
            std::mem::replace(&mut replay.partition.limits.max_growth_bytes, usize::MAX);
        let outcome = replay.partition.apply_item(self, item);
        replay.partition.limits.max_growth_bytes = max_growth_bytes;
        *credit = match Instant::now() < limits.deadline {
            true => {
                credit.saturating_sub(replay.count_resident_bytes().saturating_sub(initial_bytes))
            }
            false => 0,
        };
        Ok(Some(outcome?.is_some()))
    }
}
