//! Processes that are replayed from their own logs, beside the lanes: those with expensive slots, and
//! those whose saved state is lost. A scheduler never waits for execution, so one sender could
//! otherwise delay the audit of all processes by hours.

use std::time::{Duration, Instant};

use borsh::{BorshDeserialize, BorshSerialize};
use veract_protocol::{CountedCheckpoint, Hash, Message, ProcessId, Registry, Slot, Timestamp};

use super::{FollowError, Follower, StoreError, Suspect, cache::is_retryable};
use crate::{
    Error, LogDetail, Result, Verifier,
    audit::partition::{AuditedProcess, Partition, WorkItem},
    parallel::map_parallel,
};

const MAX_BATCH_LENGTH: usize = 256;
/// A batch starts no slot after this time, so that the processes take turns.
const BATCH_DURATION: Duration = Duration::from_secs(2);
/// A replay also ends once it has sent this many messages.
const MAX_SENT_COUNT: usize = 16_384;

/// What the lanes have shown of a process beyond its state.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct Backlog {
    /// The earlier slots have been audited, so their replay only rebuilds the state.
    pub first_slot: Slot,
    pub last_slot: Slot,
    /// At most that of the first slot which has not been audited.
    pub timestamp: Timestamp,
    pub checkpoints: Vec<CountedCheckpoint>,
    /// The number of the last batch that replayed it.
    pub batch_number: u64,
}

struct SlowReplay {
    process: ProcessId,
    /// That of the state from which it starts.
    log_hash: Hash,
    first_slot: Slot,
    last_slot: Slot,
    /// It holds only this process, and what that sends.
    partition: Partition,
    false_timers: Vec<Suspect>,
    /// `None` unless it has had its turn.
    outcome: Option<Result<()>>,
}

pub struct SlowBatch(Vec<SlowReplay>);

impl Follower {
    /// Returns the processes that have waited longest for a turn, if there are any.
    pub fn plan_slow_batch(
        &mut self,
        registry: &Registry,
    ) -> Result<Option<SlowBatch>, StoreError> {
        let backlogs = self.partitions.iter().flat_map(|cached| &cached.backlogs);
        let mut processes =
            Vec::from_iter(backlogs.map(|(process, backlog)| (backlog.batch_number, *process)));
        processes.sort_unstable();
        let (store, mut replays) = (self.store.clone(), Vec::new());
        let mut remaining_bytes = self.options.memory_budget / 4;
        for (_, process) in processes.into_iter().take(MAX_BATCH_LENGTH) {
            let cached = self.get_partition(process);
            let audited = cached.load_process(&*store, process)?.clone();
            let (log_hash, byte_count) = (audited.state.log_hash(), audited.state.resident_bytes());
            let Backlog { first_slot, last_slot, .. } = cached.backlogs[&process];
            let (mut partition, false_timers, outcome) =
                (Partition::new(registry.clone()), Vec::new(), None);
            partition.processes.insert(process, audited.into());
            let runaway_slot = cached.partition.runaway_slots.0.get(&process);
            partition.runaway_slots.0.extend(runaway_slot.map(|slot| (process, *slot)));
            replays.push(SlowReplay {
                process,
                log_hash,
                first_slot,
                last_slot,
                partition,
                false_timers,
                outcome,
            });
            let Some(rest) = remaining_bytes.checked_sub(byte_count) else { break };
            remaining_bytes = rest;
        }
        Ok((!replays.is_empty()).then_some(SlowBatch(replays)))
    }

    /// Adopts the states that [`Verifier::run_slow_batch`] has reached, and matches their messages.
    pub fn apply_slow_batch(
        &mut self,
        verifier: &Verifier,
        batch: SlowBatch,
    ) -> Result<(), FollowError> {
        self.position.batch_count += 1;
        let (store, batch_number) = (self.store.clone(), self.position.batch_count);
        for SlowReplay { process, log_hash, mut partition, false_timers, outcome, .. } in batch.0 {
            let cached = self.get_partition(process);
            // This follower may have returned to its last save meanwhile.
            let is_current = cached.load_process(&*store, process)?.state.log_hash() == log_hash;
            let (Some(outcome), Some(backlog), true) =
                (outcome, cached.backlogs.get_mut(&process), is_current)
            else {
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
            let AuditedProcess { state, .. } = &*audited;
            let (slot, audited_count) =
                (state.slot(), (state.slot() + 1).saturating_sub(backlog.first_slot));
            backlog.first_slot += audited_count;
            backlog.timestamp = backlog.timestamp.max(state.timestamp());
            let checkpoints = Vec::from_iter(
                backlog.checkpoints.extract_if(.., |counted| counted.checkpoint.slot <= slot),
            );
            cached.partition.report.slot_count += audited_count;
            cached.partition.processes.insert(process, audited);
            cached.suspects.extend(false_timers);
            cached.partition.traffic.merge_traffic(partition.traffic);
            cached.partition.restricted_bodies.extend(partition.restricted_bodies);
            cached.partition.runaway_slots.0.extend(partition.runaway_slots.0);
            for (message_id, sent) in partition.unmatched {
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
        Ok(())
    }
}

impl Verifier<'_> {
    pub fn run_slow_batch(&self, mut batch: SlowBatch) -> SlowBatch {
        let deadline = Instant::now() + BATCH_DURATION;
        map_parallel(self.thread_count, batch.0.iter_mut(), |replay| {
            replay.outcome =
                (Instant::now() < deadline).then(|| self.continue_replay(replay, deadline));
        });
        batch
    }

    fn continue_replay(&self, replay: &mut SlowReplay, deadline: Instant) -> Result<()> {
        let SlowReplay { process, first_slot, last_slot, ref mut partition, .. } = *replay;
        while let Some(slot) = partition.processes.get(&process).map(|audited| audited.state.slot())
            && slot < last_slot
        {
            let entries =
                self.read_entries(process, slot + 1..last_slot + 1, LogDetail::Entries)?;
            if entries.is_empty() {
                let cause = format!("the log of process {process} lacks slot {}", slot + 1);
                return Err(Error::Source(veract_protocol::Error::Unavailable(cause)));
            }
            for entry in entries.iter().take_while(|entry| entry.slot <= last_slot) {
                let is_false = partition.apply_item(self, WorkItem::Execute(entry))?.is_some();
                if entry.slot < first_slot {
                    partition.unmatched.clear();
                    (partition.traffic, partition.restricted_bodies) = Default::default();
                } else if let (Message::Timer(timer), true) = (&entry.message, is_false) {
                    replay.false_timers.push(Suspect::from_timer(entry.message_id(), timer));
                }
                if Instant::now() >= deadline || partition.unmatched.len() >= MAX_SENT_COUNT {
                    return Ok(());
                }
            }
        }
        Ok(())
    }
}
