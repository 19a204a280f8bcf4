//! The audit that never ends: it replays the lanes as they grow, and finds what compute units have
//! signed falsely. It trusts the certificates, so it checks no other signature and no admission rule.
//!
//! The caller repeats [`Follower::poll`]. Beside that it runs the follower's probes, slow batches and checkpoint
//! batches, and investigates its [`Suspects`], which stay in the store until they are resolved.

mod backlogs;
mod cache;
mod holds;
mod late_checkpoints;
mod limits;
mod losses;
mod outages;
mod position;
mod probe;
mod round;
mod saving;
mod send_windows;
mod slot_permits;
mod slow;
mod slow_replay;
mod store;
mod suspects;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;
use serde::Serialize;
use veract_protocol::{
    CountedCheckpoint, Hash, HashedBlock, Height, LaneId, LaneShare, MessageId, NetworkId, NodeId,
    ProcessId, Registry, Timestamp,
};

use self::{
    backlogs::Backlog,
    cache::CachedPartition,
    holds::Holds,
    late_checkpoints::LateCheckpoints,
    outages::Outages,
    position::Position,
    saving::PendingSave,
    slot_permits::SlotPermits,
    store::{
        GAPS_KEY, HOLDS_KEY, LIMITS_KEY, MESSAGE_TAG, POSITION_KEY, TIMER_TAG, build_message_key,
        decode_value,
    },
};
pub use self::{
    late_checkpoints::CheckpointBatch,
    probe::{Probe, ProbeOutcome},
    slow_replay::SlowBatch,
    store::{AuditStore, StoreChange, StoreError, Undelivered},
    suspects::{Resolution, Suspect, Suspects},
};
use super::{
    lane::{BlockChecks, BlockMerger},
    partition::{Side, Unmatched, get_partition_index},
    policy_history::PolicyHistory,
};
use crate::{Error, Verifier, error::build_invalid_proof, parallel::map_parallel};

const PARTITION_COUNT: usize = 32;
/// A poll returns after this many rounds of blocks, so that the caller can act on its findings.
const MAX_ROUNDS_PER_POLL: usize = 8;
/// It starts no round after this time if a backlog waits for its turn.
const MAX_POLL_TIME_WITH_BACKLOG: Duration = Duration::from_secs(1);
/// The first byte of the saved position.
const SAVE_FORMAT_VERSION: u8 = 1;

#[derive(Clone, Copy, Debug)]
pub struct FollowerOptions {
    /// The lanes whose processes it replays. It reads every lane, for the messages that they send.
    pub share: LaneShare,
    /// The bytes of states and unmatched messages above which it saves and evicts them.
    pub memory_budget: usize,
}

#[derive(Debug, thiserror::Error)]
pub enum FollowError {
    /// The next poll continues, if necessary with a new verifier.
    #[error(transparent)]
    Network(#[from] Error),
    /// The follower must be opened again.
    #[error(transparent)]
    Store(#[from] StoreError),
    /// The store describes blocks that the network no longer has.
    #[error("the network has lost audited blocks: {0}")]
    HistoryLost(String),
    #[error("it holds the audit of partition {share} of network {network_id}")]
    ForeignStore { network_id: NetworkId, share: LaneShare },
}

#[derive(BorshSerialize, BorshDeserialize)]
struct SavedFollower {
    position: Position,
    unmatched: Vec<(MessageId, Unmatched)>,
    suspects: Vec<Suspect>,
    backlogs: Vec<(ProcessId, Backlog)>,
    /// Only an earlier release has saved any here.
    late_checkpoints: Vec<CountedCheckpoint>,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct FollowerProgress {
    /// Every block that was certified before this time has been replayed, except for slots that wait
    /// behind undelivered messages and on which none of those blocks depends. 0 before the first.
    pub audited_time: Timestamp,
    /// The same for all but the slow processes.
    pub read_time: Timestamp,
    /// The processes that are replayed apart, because they exceed a limit of a round or their state was lost.
    pub slow_process_count: usize,
    /// The checkpoints of earlier slots that wait for a replay of their own.
    pub late_checkpoint_count: usize,
    /// The last replayed block of each lane.
    pub heights: BTreeMap<LaneId, Height>,
    pub slot_count: u64,
    /// The slots that lost blocks have kept it from replaying, as far as it has learned of them.
    pub skipped_slot_count: u64,
    pub resident_bytes: usize,
}

pub struct Follower {
    pub suspects: Suspects,
    store: Arc<dyn AuditStore>,
    options: FollowerOptions,
    position: Position,
    partitions: Vec<CachedPartition>,
    holds: Holds,
    outages: Outages,
    late_checkpoints: LateCheckpoints,
    slot_permits: Arc<SlotPermits>,
    /// `None` before the first poll or probe.
    history: Option<PolicyHistory>,
    /// The signers of the unmatched deliveries that this follower has read.
    signers: HashMap<MessageId, Vec<NodeId>>,
    /// The rows of delivered messages, replaced timers and compared checkpoints. The next save removes them.
    delivered_keys: BTreeSet<Vec<u8>>,
    /// Messages that had a slot at some time, which the replay may not have reached.
    confirmations: Vec<(Timestamp, Undelivered)>,
    /// Where the next probe continues its scans of the store.
    next_message_key: Vec<u8>,
    next_timer_key: Vec<u8>,
    pending_save: Option<PendingSave>,
    next_save: Instant,
    /// Whether it has read a block since the last save started.
    is_dirty: bool,
    loaded_modules: BTreeSet<Hash>,
    /// The modules of the states in the last save.
    used_modules: BTreeSet<Hash>,
    warnings: Vec<String>,
}

impl Follower {
    /// Resumes from `store`, or starts at the first blocks if that is empty. It loads no state.
    pub fn open(
        store: Arc<dyn AuditStore>,
        registry: &Registry,
        options: FollowerOptions,
    ) -> Result<Self, FollowError> {
        let (network_id, share) = (registry.network_id(), options.share);
        let SavedFollower { position, unmatched, suspects, backlogs, late_checkpoints } =
            match store.get_value(POSITION_KEY)?.as_deref() {
                Some([SAVE_FORMAT_VERSION, bytes @ ..]) => decode_value(bytes)?,
                Some(_) => return Err(StoreError::Damaged("unknown format version".into()).into()),
                None => {
                    let (lanes, slot_count, skipped_slot_count, unmatched, suspects, backlogs) =
                        Default::default();
                    let position = Position {
                        network_id,
                        share,
                        lanes,
                        slot_count,
                        skipped_slot_count,
                        batch_count: 0,
                    };
                    SavedFollower {
                        position,
                        unmatched,
                        suspects,
                        backlogs,
                        late_checkpoints: Vec::new(),
                    }
                }
            };
        if (position.network_id, position.share) != (network_id, share) {
            let Position { network_id, share, .. } = position;
            return Err(FollowError::ForeignStore { network_id, share });
        }
        let mut follower = Self {
            suspects: Suspects::default(),
            store,
            options,
            position,
            partitions: (0..PARTITION_COUNT)
                .map(|_| CachedPartition::new(registry.clone()))
                .collect(),
            holds: Holds::default(),
            outages: Outages::default(),
            late_checkpoints: LateCheckpoints::default(),
            slot_permits: Arc::new(SlotPermits::new(options.memory_budget)),
            history: None,
            signers: HashMap::default(),
            delivered_keys: BTreeSet::new(),
            confirmations: Vec::new(),
            next_message_key: vec![MESSAGE_TAG],
            next_timer_key: vec![TIMER_TAG],
            pending_save: None,
            next_save: Instant::now(),
            is_dirty: false,
            loaded_modules: BTreeSet::new(),
            used_modules: BTreeSet::new(),
            warnings: Vec::new(),
        };
        for (message_id, message) in unmatched {
            follower.get_partition(message.source).partition.unmatched.insert(message_id, message);
        }
        if let Some(bytes) = follower.store.get_value(HOLDS_KEY)? {
            follower.import_holds(decode_value(&bytes)?);
        }
        if let Some(bytes) = follower.store.get_value(GAPS_KEY)? {
            follower.import_gaps(decode_value(&bytes)?);
        }
        for (process, backlog) in backlogs {
            follower.get_partition(process).backlogs.insert(process, backlog);
        }
        let limits = follower.store.get_value(LIMITS_KEY)?;
        follower.import_limits(limits.map(|bytes| decode_value(&bytes)).transpose()?);
        for counted in late_checkpoints {
            follower.get_partition(counted.checkpoint.process).late_checkpoints.push(counted);
        }
        follower.late_checkpoints.count = follower.count_saved_checkpoints()?;
        follower.collect_late_checkpoints()?;
        suspects.into_iter().for_each(|suspect| follower.suspects.insert_suspect(suspect));
        Ok(follower)
    }

    pub fn get_progress(&self) -> FollowerProgress {
        let Position { lanes, slot_count, skipped_slot_count, .. } = &self.position;
        let read_time = lanes.values().map(|lane| lane.audited_time).min().unwrap_or(0);
        let backlogs = self.partitions.iter().flat_map(|cached| cached.backlogs.values());
        FollowerProgress {
            audited_time: backlogs
                .clone()
                .map(|backlog| backlog.timestamp)
                .fold(read_time, u64::min),
            read_time,
            slow_process_count: backlogs.count(),
            late_checkpoint_count: self.late_checkpoints.count,
            heights: lanes.iter().map(|(lane, position)| (*lane, position.height)).collect(),
            slot_count: *slot_count,
            skipped_slot_count: *skipped_slot_count,
            resident_bytes: self.count_resident_bytes(),
        }
    }

    pub fn take_warnings(&mut self) -> Vec<String> {
        if let count @ 1.. = std::mem::take(&mut self.suspects.dropped_count) {
            self.warnings
                .push(format!("{count} false messages exceed the queue, and are not investigated"));
        }
        let warnings = self.partitions.iter_mut().flat_map(|cached| cached.warnings.drain(..));
        warnings.chain(self.warnings.drain(..)).collect()
    }

    /// Replays new blocks, and returns whether it has reached the heights that the lanes had at
    /// `now`, the network's time before this call. A lane that fails does not delay the others.
    pub fn poll(&mut self, verifier: &Verifier, now: Timestamp) -> Result<bool, FollowError> {
        let registry = verifier.refresh_registry().inspect_err(|_| {
            self.position.lanes.keys().for_each(|lane| self.outages.record_poll(*lane, now, false))
        })?;
        self.observe_policy(&registry, now);
        for lane in registry.parameters().lanes() {
            self.position.lanes.entry(lane).or_default();
        }
        let plans =
            map_parallel(verifier.thread_count, self.position.lanes.iter(), |(lane, position)| {
                let end = verifier.source.confirm_height(*lane).map_err(Error::Source)?;
                Ok(((*lane, position.plan_read(verifier, *lane, end)?), end.registry_version()))
            });
        let (mut ranges, mut failure, mut version) = (Vec::new(), None, 0);
        for (lane, plan) in self.position.lanes.keys().zip(plans) {
            self.outages.record_poll(*lane, now, plan.is_ok());
            match plan {
                Ok((range, required_version)) => {
                    ranges.push(range);
                    version = version.max(required_version);
                }
                Err(error @ FollowError::Network(_)) => failure = Some(error),
                Err(error) => return Err(error),
            }
        }
        // The registry of one replica may lack lanes, which this poll would then count as read.
        if version > registry.version()
            && verifier.refresh_registry_to(version)?.parameters().lane_count
                > registry.parameters().lane_count
        {
            return self.poll(verifier, now);
        }
        let is_complete = self.replay_ranges(verifier, &ranges, now)?;
        failure.map_or(Ok(is_complete), Err)
    }

    fn replay_ranges(
        &mut self,
        verifier: &Verifier,
        ranges: &[(LaneId, Range<Height>)],
        now: Timestamp,
    ) -> Result<bool, FollowError> {
        let epoch = verifier.get_registry().recovery_epoch();
        let (start_time, suspect_count) = (Instant::now(), self.suspects.count());
        std::thread::scope(|scope| {
            let mut merger = BlockMerger::start(
                scope,
                verifier,
                ranges.iter().cloned(),
                BlockChecks::Certificate,
            );
            for _ in 0..MAX_ROUNDS_PER_POLL {
                let round = merger.read_round()?;
                let round =
                    round.map_err(|violation| build_invalid_proof(violation.to_string()))?;
                merger.lost_blocks.drain(..).for_each(|lost| self.pass_lost_blocks(&lost));
                let (mut lanes, mut blocks, mut is_complete) =
                    (self.position.lanes.clone(), Vec::new(), true);
                for ((lane, range), checked_blocks) in ranges.iter().zip(round) {
                    let position = lanes.get_mut(lane).expect("every lane has a position");
                    for checked in checked_blocks {
                        let is_new = position.append_block(&checked.block, epoch)?;
                        blocks.extend(is_new.then_some(checked.block));
                    }
                    if position.height + 1 >= range.end {
                        position.audited_time = now;
                    } else {
                        is_complete = false;
                    }
                }
                self.replay_round(verifier, &blocks, lanes, now)?;
                if is_complete
                    || self.suspects.count() > suspect_count
                    || start_time.elapsed() >= MAX_POLL_TIME_WITH_BACKLOG
                        && self.has_runnable_backlog()
                {
                    return Ok(is_complete);
                }
            }
            Ok(false)
        })
    }

    /// A delivery is a suspect once its source has passed its slot, or has had the time to reach it.
    fn collect_suspects(
        &mut self,
        registry: &Registry,
        blocks: &[HashedBlock],
    ) -> Result<(), StoreError> {
        let (mut suspects, mut signers) = (Vec::new(), HashMap::default());
        for CachedPartition { partition, suspects: found, backlogs, .. } in &mut self.partitions {
            suspects.append(found);
            let is_decided = |message_id: &MessageId, message: &mut Unmatched| {
                let Unmatched { source, source_slot, timestamp, side, .. } = *message;
                side != Side::Sent && {
                    signers
                        .insert(*message_id, self.signers.remove(message_id).unwrap_or_default());
                    let backlog = backlogs.get_mut(&source);
                    let backlog = backlog.filter(|backlog| backlog.contains_slot(source_slot));
                    let is_in_backlog =
                        backlog.map(|backlog| backlog.require_slot(source_slot)).is_some();
                    partition
                        .processes
                        .get(&source)
                        .is_some_and(|found| found.state.slot() >= source_slot)
                        || !is_in_backlog
                            && (self.position.is_overdue(registry, source, timestamp)
                                || partition.gaps.may_hide_slot(registry, source, timestamp))
                }
            };
            for (message_id, message) in Vec::from_iter(partition.unmatched.extract_if(is_decided))
            {
                let Unmatched { source, source_slot, target, timestamp, .. } = message;
                let key = build_message_key(source, source_slot, message_id);
                if let Some(bytes) = self.store.get_value(&key)? {
                    let Undelivered { owner, due_time, .. } = decode_value(&bytes)?;
                    partition.add_delivery((source, owner), source_slot, (due_time, timestamp));
                    self.delivered_keys.insert(key);
                } else if !partition.is_skipped(source, source_slot)
                    && (source_slot <= partition.get_last_slot(source)
                        || !partition.gaps.may_hide_slot(registry, source, timestamp))
                {
                    suspects.push(Suspect::from_message(message_id, source, source_slot, target));
                }
            }
        }
        for suspect in &suspects {
            if let Suspect::Message { message_id, .. } = suspect {
                signers.entry(*message_id).or_default();
            }
        }
        find_signers(blocks, &mut signers);
        for mut suspect in suspects {
            if let Suspect::Message { message_id, signers: found, .. } = &mut suspect {
                *found = signers.remove(message_id).unwrap_or_default();
                found.sort_unstable();
            }
            self.suspects.insert_suspect(suspect);
        }
        self.signers = signers;
        self.suspects.remove_replayed(registry, &mut self.partitions);
        self.suspects.remove_settled(registry);
        self.apply_confirmations(registry);
        Ok(())
    }

    fn get_partition(&mut self, process: ProcessId) -> &mut CachedPartition {
        &mut self.partitions[get_partition_index(process, PARTITION_COUNT)]
    }
}

/// Adds to each message in `signers` the units whose attestations of it are in `blocks`.
fn find_signers(blocks: &[HashedBlock], signers: &mut HashMap<MessageId, Vec<NodeId>>) {
    let blocks = if signers.is_empty() { &[] } else { blocks };
    for (_, proposal) in blocks.iter().flat_map(|block| block.proposals()) {
        for evidence in &proposal.evidence {
            let entries = evidence
                .batch
                .values()
                .filter_map(|index| proposal.entries.get(usize::from(*index)));
            for entry in entries {
                signers
                    .get_mut(&entry.message_id())
                    .into_iter()
                    .for_each(|found| found.push(evidence.signer));
            }
        }
    }
}
