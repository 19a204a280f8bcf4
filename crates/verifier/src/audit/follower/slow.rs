//! Processes that are replayed from their own logs, beside the lanes: those that exceed a limit of a
//! round, and those whose saved state is lost. A scheduler never waits for execution, so one sender could
//! otherwise delay the audit of all processes by hours.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

use foldhash::HashMap;
use veract_protocol::{
    Backoff, MILLISECOND, MessageId, NodeId, ProcessId, Registry, SECOND, Slot,
    limits::MAX_SENDS_PER_MESSAGE,
};

use super::{
    FollowError, Follower, PARTITION_COUNT, StoreError, Suspect,
    cache::is_retryable,
    limits::MIN_CREDIT_BYTES,
    send_windows::{Allowance, SendWindow},
    slow_replay::{SlowBatch, SlowReplay},
    store::{build_delivery_key, decode_value},
};
use crate::{
    Error, Verifier,
    audit::audited_process::AuditedProcess,
    audit::partition::{Partition, Unmatched, get_partition_index},
    audit::slot_limits::SlotLimit,
};

const MAX_BATCH_LENGTH: usize = 256;
/// The bytes of states and messages that a batch may add. The polling thread matches and saves them.
const MAX_BATCH_GROWTH_BYTES: usize = 128 << 20;
/// The wait after a turn that this host has failed.
const RETRY_BACKOFF: Backoff = Backoff::new(100 * MILLISECOND, 60 * SECOND);

impl Follower {
    /// Returns the processes whose turn it is, if there are any. Those of unfinished batches have none.
    pub fn plan_slow_batch(
        &mut self,
        registry: &Registry,
    ) -> Result<Option<SlowBatch>, StoreError> {
        let (store, permits) = (self.store.clone(), self.slot_permits.clone());
        let max_growth_bytes =
            (self.options.memory_budget / 4).clamp(MIN_CREDIT_BYTES, MAX_BATCH_GROWTH_BYTES);
        let (mut replays, mut remaining_bytes) = (VecDeque::new(), max_growth_bytes);
        let mut reserved_counts = HashMap::<_, usize>::default();
        for process in self.list_turns() {
            if remaining_bytes == 0 || replays.len() == MAX_BATCH_LENGTH {
                break;
            }
            let cached = self.get_partition(process);
            let needs_permit = cached.backlogs[&process].exceeded_limit == Some(SlotLimit::Fuel);
            let lacks_permit =
                |owner, bytes| needs_permit && permits.try_acquire(owner, bytes).is_none();
            if lacks_permit(cached.partition.find_owner(process), 0) {
                continue;
            }
            // Its owner may not be known before its state is loaded.
            let was_resident = cached.residents.contains_key(&process);
            let audited = cached.load_process(&*store, process)?.clone();
            let (owner, state_bytes) = (audited.owner, audited.state.resident_bytes());
            let backlog = &cached.backlogs[&process];
            let Allowance { shared_count, own_count } =
                cached.get_backlog_allowance(process, backlog);
            let reserved_count =
                reserved_counts.entry((get_partition_index(process, PARTITION_COUNT), owner));
            let reserved_count = reserved_count.or_default();
            let shared_count =
                shared_count.saturating_sub(*reserved_count).min(MAX_SENDS_PER_MESSAGE);
            let is_skipped = shared_count + own_count == 0 && !backlog.is_required()
                || lacks_permit(owner, state_bytes);
            if !is_skipped || !was_resident {
                remaining_bytes = remaining_bytes.saturating_sub(state_bytes);
            }
            if is_skipped {
                continue;
            }
            *reserved_count += shared_count;
            let (backlog, turn) =
                (cached.backlogs.get_mut(&process).expect("it has a turn"), Arc::new(()));
            backlog.turn = Arc::downgrade(&turn);
            let mut replay = SlowReplay {
                process,
                owner,
                log_hash: audited.state.log_hash(),
                first_slot: backlog.first_slot,
                last_slot: backlog.last_slot,
                required_slot: backlog.required_slot,
                send_allowance: if shared_count > 0 { shared_count } else { own_count },
                has_own_allowance: shared_count == 0,
                is_retry: backlog.failures.is_some(),
                partition: Partition::new(registry.clone()),
                false_timers: Vec::new(),
                exceeded_limit: backlog.exceeded_limit,
                skipped_slot: None,
                _turn: turn,
            };
            replay.partition.gaps = cached.partition.gaps.clone();
            replay.partition.processes.insert(process, audited.into());
            let runaway_slot = cached.partition.runaway_slots.0.get(&process);
            replay.partition.runaway_slots.0.extend(runaway_slot.map(|slot| (process, *slot)));
            replays.push_back(replay);
        }
        self.position.batch_count += u64::from(!replays.is_empty());
        Ok((!replays.is_empty()).then(|| SlowBatch::new(replays, max_growth_bytes, permits)))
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

    /// Adopts the states of the replays of `batch` that have ended since the last call, and matches their messages.
    pub fn apply_slow_batch(
        &mut self,
        verifier: &Verifier,
        batch: SlowBatch,
    ) -> Result<(), FollowError> {
        let finished = batch.take_finished();
        // Each delivery must be either in the memory or in the store.
        if !finished.is_empty()
            && self.pending_save.as_ref().is_some_and(|save| save.has_deliveries)
        {
            self.finish_background_save()?;
        }
        let (store, batch_number) = (self.store.clone(), self.position.batch_count);
        let mut lacks_memory = false;
        for (replay, outcome) in finished {
            let SlowReplay {
                process,
                log_hash,
                mut partition,
                false_timers,
                exceeded_limit,
                skipped_slot,
                ..
            } = replay;
            let cached = self.get_partition(process);
            // This follower may have returned to its last save meanwhile.
            let is_current = cached.load_process(&*store, process)?.state.log_hash() == log_hash;
            let previous_slot = cached.partition.get_last_slot(process);
            let (Some(backlog), true) = (cached.backlogs.get_mut(&process), is_current) else {
                continue;
            };
            let audited = partition.processes.remove(&process).expect("a replay keeps its state");
            (backlog.batch_number, backlog.exceeded_limit) = (batch_number, exceeded_limit);
            let has_progress = audited.state.log_hash() != log_hash;
            backlog.failures.take_if(|_| has_progress);
            if let Some(error) = outcome.err().filter(|error| !is_retryable(error)) {
                let failure_count = backlog.failures.map_or(0, |(count, _)| count);
                let retry_time = Instant::now() + RETRY_BACKOFF.get_duration(failure_count);
                backlog.failures = Some((failure_count + 1, retry_time));
                lacks_memory |= matches!(error, Error::Host(_));
                let slot = audited.state.slot() + 1;
                cached
                    .warnings
                    .push(format!("process {process} slot {slot} is not replayed yet: {error}"));
            }
            let AuditedProcess { ref state, owner, .. } = *audited;
            let (first_slot, mut skipped_count) = (backlog.first_slot, 0);
            if let Some(skipped_slot) = skipped_slot {
                let last_skipped = cached.partition.skipped_slots.entry(process).or_default();
                skipped_count = skipped_slot.saturating_sub(previous_slot.max(*last_skipped));
                *last_skipped = skipped_slot.max(*last_skipped);
                backlog.first_slot = first_slot.max(skipped_slot + 1);
            }
            let audited_count = (state.slot() + 1).saturating_sub(backlog.first_slot);
            backlog.first_slot += audited_count;
            let slot = state.slot().max(skipped_slot.unwrap_or(0));
            let next_slot = backlog.first_slot;
            backlog.timestamp = backlog.timestamp.max(state.timestamp());
            let checkpoints = Vec::from_iter(
                backlog.checkpoints.extract_if(.., |counted| counted.checkpoint.slot <= slot),
            );
            cached.partition.processes.insert(process, audited);
            cached.suspects.extend(false_timers);
            cached.partition.traffic.merge_traffic(partition.traffic);
            cached.partition.restricted_bodies.extend(partition.restricted_bodies);
            cached.partition.runaway_slots.0.extend(partition.runaway_slots.0);
            cached.partition.unreleased_slots.merge_slots(partition.unreleased_slots);
            self.position.slot_count += audited_count;
            self.position.skipped_slot_count += skipped_count;
            self.load_deliveries(process, first_slot..next_slot)?;
            let cached = self.get_partition(process);
            for (message_id, sent) in partition.unmatched {
                let message_count =
                    usize::from(!cached.partition.unmatched.contains_key(&message_id));
                let window = SendWindow { owner, message_count, last_slot: sent.source_slot };
                cached.send_windows.add_messages(&cached.partition, process, window);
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
        self.collect_late_checkpoints()?;
        if lacks_memory {
            self.release_all_memory(verifier.vm)?;
        }
        Ok(())
    }
}
