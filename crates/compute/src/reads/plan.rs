//! Checks a read request, and finds what the unit's memory contributes to its answer.

use std::collections::{BTreeMap, BTreeSet};

use veract_packets::{ChannelRange, MAX_BATCHED_QUERY_BYTES, Request};
use veract_protocol::{
    Bytes, Error, LaneId, ProcessId, PublicKey, Registry, Result, Slot, Timestamp, ensure,
    limits::{MAX_BATCH_ITEMS, MAX_PAYLOAD_BYTES, check_limit},
};
use veract_state_machine::TaskKind;

use super::{
    active::ReplaySpan, answers::AnswerCache, oversized::OversizedStates,
    query_batch::BatchedQuery, recent::RecentSlots, repair::RepairPlan, replayed::ReplayedResults,
    snapshots::SnapshotCache,
};
use crate::{
    execution::{BacklogStatus, Executor},
    replay::{Replay, ResultCollector, Snapshot},
    subscription::Subscription,
};

/// The processes that one `GetResults` request replays.
const MAX_REPLAYS_PER_REQUEST: usize = 16;
/// The results that those replays together keep for later requests.
const MAX_RUN_BYTES: usize = 16 << 20;
/// The cached entries that the lane's thread copies for one replay.
const MAX_COPIED_ENTRIES: usize = 2_048;
const MAX_COPIED_PAYLOAD_BYTES: usize = 4 << 20;
/// The slots that one request for attestations covers after its first.
const MAX_ATTESTED_SLOTS: u64 = 1_024;
pub const REQUEST_OVERHEAD_BYTES: usize = 1_024;

/// What a reader asks about one state.
#[derive(Clone)]
pub enum Question {
    StateRoot,
    Code,
    Query(Bytes),
    DryRun { min_timestamp: Timestamp, sender: PublicKey, payload: Bytes },
}

/// A well-formed read of processes of this lane.
pub enum ReadRequest {
    State {
        process: ProcessId,
        slot: Slot,
        question: Question,
    },
    Queries(Vec<(ProcessId, Slot, Bytes)>),
    Results(BTreeSet<(ProcessId, Slot)>),
    /// Messages for which another member lacks a second attestation.
    Deliveries(ChannelRange),
    /// Slots of which the log may lack messages.
    Repairs(BTreeSet<(ProcessId, Slot)>),
}

impl ReadRequest {
    pub fn from_request(registry: &Registry, lane: LaneId, request: Request) -> Result<Self> {
        let check_process = |process: ProcessId| {
            if process.shard().0 >= registry.parameters().shard_count {
                return Err(Error::UnknownProcess(process));
            }
            ensure!(
                registry.get_lane(process.shard()) == lane,
                Malformed,
                "process {process} is not in lane {lane}"
            );
            Ok(())
        };
        let check_slots = |slots: Vec<(ProcessId, Slot)>| {
            check_limit("requested result count", slots.len(), MAX_BATCH_ITEMS)?;
            ensure!(!slots.is_empty(), Malformed, "no results are requested");
            ensure!(slots.iter().all(|(_, slot)| *slot > 0), Malformed, "slot 0 has no result");
            slots.iter().try_for_each(|(process, _)| check_process(*process))?;
            Ok(BTreeSet::from_iter(slots))
        };
        let (process, slot, question) = match request {
            Request::ReadState { process, slot, query } => {
                (process, slot, query.map_or(Question::StateRoot, Question::Query))
            }
            Request::ReadCode { process, slot } => (process, slot, Question::Code),
            Request::DryRun { process, slot, min_timestamp, sender, payload } => {
                (process, slot, Question::DryRun { min_timestamp, sender, payload })
            }
            Request::RunQueries(queries) => {
                for (process, _, query) in &queries {
                    check_process(*process)?;
                    check_limit(
                        "batched query size in bytes",
                        query.len(),
                        MAX_BATCHED_QUERY_BYTES,
                    )?;
                }
                return Ok(Self::Queries(queries));
            }
            Request::GetResults(slots) => return check_slots(slots).map(Self::Results),
            Request::RepairOutboxes(slots) => return check_slots(slots).map(Self::Repairs),
            _ => {
                return Err(Error::Malformed(
                    "a compute unit serves only states, dry runs and results".to_owned(),
                ));
            }
        };
        check_process(process)?;
        if let Question::Query(payload) | Question::DryRun { payload, .. } = &question {
            check_limit("payload size in bytes", payload.len(), MAX_PAYLOAD_BYTES)?;
        }
        Ok(Self::State { process, slot, question })
    }

    /// Whether it asks about a state that `executor` is about to reach.
    pub fn awaits_execution(&self, executor: &Executor) -> bool {
        matches!(self, Self::State { process, slot, .. }
            if executor.get_backlog_status(*process, *slot) == Some(BacklogStatus::Progressing))
    }

    pub fn estimate_size(&self) -> usize {
        let content_bytes = match self {
            Self::State { question: Question::StateRoot | Question::Code, .. }
            | Self::Deliveries(_) => 0,
            Self::State {
                question: Question::Query(payload) | Question::DryRun { payload, .. },
                ..
            } => payload.len(),
            Self::Queries(queries) => {
                queries.iter().map(|item| size_of_val(item) + item.2.len()).sum()
            }
            Self::Results(slots) | Self::Repairs(slots) => {
                slots.len() * size_of::<(ProcessId, Slot)>()
            }
        };
        REQUEST_OVERHEAD_BYTES + content_bytes
    }
}

/// The work that remains for one read.
pub enum ReadPlan {
    State {
        replay: Box<Replay>,
        slot: Slot,
        question: Question,
        /// Whether this unit is about to execute `slot` itself.
        is_pending: bool,
    },
    Queries(Vec<BatchedQuery>),
    Results {
        cached: ResultCollector,
        replays: Vec<Replay>,
    },
    /// `None` if this unit has executed the slots, or is about to.
    Deliveries(Option<Box<Replay>>),
    Repairs(RepairPlan),
}

impl ReadPlan {
    /// Describes the replays that need storage, and whose outcome other reads can use.
    pub fn list_spans(&self) -> Vec<ReplaySpan> {
        let describe_replay = |replay: &Replay, last_slot, has_results| ReplaySpan {
            process: replay.snapshot.state.id(),
            base_slot: replay.snapshot.slot(),
            last_slot,
            has_results,
        };
        match self {
            Self::State { replay, slot, .. } if self.needs_storage() => {
                vec![describe_replay(replay, *slot, false)]
            }
            Self::Results { replays, .. } => (replays.iter())
                .filter_map(|replay| {
                    Some(describe_replay(replay, *replay.collector.slots.last()?, true))
                })
                .collect(),
            _ => Vec::new(),
        }
    }

    /// Returns, for each of [`Self::replays_mut`], the slot that it must reach before it yields anything.
    pub fn list_target_slots(&self) -> Vec<Slot> {
        let get_slot =
            |replay: &Replay| replay.collector.slots.first().map_or(0, |first| first - 1);
        match self {
            Self::State { slot, .. } => vec![*slot],
            Self::Deliveries(Some(replay)) => vec![get_slot(replay)],
            Self::Results { replays, .. } | Self::Repairs(RepairPlan { replays, .. }) => {
                replays.iter().map(get_slot).collect()
            }
            Self::Queries(_) | Self::Deliveries(None) => Vec::new(),
        }
    }

    pub fn replays_mut(&mut self) -> &mut [Replay] {
        match self {
            Self::State { replay, .. } | Self::Deliveries(Some(replay)) => {
                std::slice::from_mut(replay)
            }
            Self::Results { replays, .. } | Self::Repairs(RepairPlan { replays, .. }) => replays,
            Self::Queries(_) | Self::Deliveries(None) => &mut [],
        }
    }

    pub fn needs_storage(&self) -> bool {
        match self {
            Self::State { replay, slot, .. } => replay.get_buffered_slot() < *slot,
            Self::Queries(_) => false,
            Self::Results { replays, .. } => !replays.is_empty(),
            Self::Deliveries(replay) => replay.is_some(),
            Self::Repairs(_) => true,
        }
    }
}

/// What a unit has in memory.
pub struct ReadSources<'a> {
    pub registry: &'a Registry,
    pub wall_time: Timestamp,
    pub executor: &'a Executor,
    pub subscription: &'a Subscription,
    pub answers: &'a AnswerCache,
    pub recent: &'a RecentSlots,
    pub replayed: &'a ReplayedResults,
    pub snapshots: &'a SnapshotCache,
    pub oversized: &'a OversizedStates,
}

impl ReadSources<'_> {
    pub fn plan_read(&self, request: &ReadRequest) -> ReadPlan {
        match request {
            ReadRequest::State { process, slot, question } => {
                let replay = Box::new(self.plan_replay(*process, *slot, *slot));
                let is_pending = request.awaits_execution(self.executor);
                ReadPlan::State { replay, slot: *slot, question: question.clone(), is_pending }
            }
            ReadRequest::Queries(queries) => ReadPlan::Queries(self.plan_queries(queries)),
            ReadRequest::Results(slots) => self.plan_results(slots),
            ReadRequest::Repairs(slots) => {
                let plan_replay = |process, base, last| self.plan_replay(process, base, last);
                ReadPlan::Repairs(RepairPlan::new(
                    slots,
                    self.executor,
                    self.subscription,
                    self.wall_time,
                    plan_replay,
                ))
            }
            ReadRequest::Deliveries(range) => {
                ReadPlan::Deliveries(self.plan_deliveries(*range).map(Box::new))
            }
        }
    }

    fn plan_queries(&self, queries: &[(ProcessId, Slot, Bytes)]) -> Vec<BatchedQuery> {
        let mut copied_count = 0;
        let plan_query = |&(process, slot, ref query): &(ProcessId, Slot, Bytes)| {
            if let Some(answer) = self.answers.find_answer(process, slot, query) {
                return BatchedQuery::Known(Some(answer.clone().into()));
            } else if copied_count >= MAX_COPIED_ENTRIES {
                return BatchedQuery::Known(None);
            }
            let replay = Box::new(self.plan_replay(process, slot, slot));
            // An entry counts in proportion to its size, so that the limit bounds the bytes too.
            let sizes = replay.entries.iter().map(|entry| entry.message.payload().len());
            let entry_bytes = MAX_COPIED_PAYLOAD_BYTES / MAX_COPIED_ENTRIES;
            copied_count += sizes.map(|size| 1 + size / entry_bytes).sum::<usize>();
            match replay.get_buffered_slot() == slot {
                true => BatchedQuery::Pending { replay, slot, query: query.clone() },
                false => BatchedQuery::Known(None),
            }
        };
        queries.iter().map(plan_query).collect()
    }

    fn plan_deliveries(&self, range: ChannelRange) -> Option<Replay> {
        if self.executor.get_backlog_status(range.source, range.first_slot)?
            != BacklogStatus::Throttled
        {
            return None;
        }
        let last_slot =
            range.last_slot.clamp(range.first_slot, range.first_slot + MAX_ATTESTED_SLOTS);
        let mut replay = self.plan_replay(range.source, range.first_slot - 1, last_slot);
        (replay.collector.slots, replay.collector.channel) =
            ((range.first_slot..=last_slot).collect(), Some(range));
        Some(replay)
    }

    /// Prepares a replay up to `last_slot` from the latest state in memory at or before `base_limit`.
    pub fn plan_replay(&self, process: ProcessId, base_limit: Slot, last_slot: Slot) -> Replay {
        let live =
            self.executor.get_snapshot(process).filter(|snapshot| snapshot.slot() <= base_limit);
        let candidates = self.snapshots.find_snapshot(process, base_limit).into_iter().chain(live);
        let base = candidates.max_by_key(|snapshot| snapshot.slot());
        let later =
            self.oversized.find_snapshot(process, base.map_or(0, Snapshot::slot), base_limit);
        let base = later
            .or_else(|| base.cloned())
            .unwrap_or_else(|| Snapshot::new(self.registry, process));
        let cached =
            (base.slot() + 1..=last_slot).map_while(|slot| self.recent.get_entry(process, slot));
        let mut replay = Replay::new(base, TaskKind::Read);
        replay.uses_local_states = true;
        let mut byte_count = 0;
        replay.entries.extend(cached.take(MAX_COPIED_ENTRIES).take_while(|entry| {
            byte_count += entry.message.payload().len();
            byte_count <= MAX_COPIED_PAYLOAD_BYTES
        }));
        replay
    }

    /// Uses the cached results among `slots` or, if there are none, replays that produce some.
    fn plan_results(&self, slots: &BTreeSet<(ProcessId, Slot)>) -> ReadPlan {
        let mut cached = ResultCollector::default();
        let mut missing = BTreeMap::<ProcessId, BTreeSet<Slot>>::new();
        for &(process, slot) in slots {
            if self.executor.outbox.has_unconfirmed_spawn(process, slot) {
                continue;
            }
            let replayed = || self.replayed.get_result(process, slot).cloned();
            if let Some((result, origin)) = self.recent.get_result(process, slot).or_else(replayed)
            {
                cached.add_result(result, origin);
                if cached.is_full() {
                    break;
                }
            } else if cached.results.is_empty()
                && self.executor.get_backlog_status(process, slot)
                    != Some(BacklogStatus::Progressing)
            {
                missing.entry(process).or_default().insert(slot);
            }
        }
        let run_bytes = MAX_RUN_BYTES.min(self.replayed.budget / 2)
            / missing.len().clamp(1, MAX_REPLAYS_PER_REQUEST);
        let plan_replay = |(process, slots): (ProcessId, BTreeSet<Slot>)| {
            let mut replay = self.plan_replay(process, slots.first()? - 1, *slots.last()?);
            // The policy may hold a spawn for ever, and an upgrade in a pause needs its result.
            let is_held = |slot: &Slot| {
                self.executor.get_backlog_status(process, *slot) == Some(BacklogStatus::Held)
            };
            replay.collector.spawns = (!slots.iter().any(is_held)).then(Default::default);
            (replay.collector.slots, replay.collector.passed.max_bytes) = (slots, run_bytes);
            Some(replay)
        };
        let replay_count = if cached.results.is_empty() { MAX_REPLAYS_PER_REQUEST } else { 0 };
        ReadPlan::Results {
            cached,
            replays: missing.into_iter().take(replay_count).filter_map(plan_replay).collect(),
        }
    }
}
