//! Answers reads of any process of the lane at any slot.

mod answer;
mod queue;
mod recent;
mod snapshots;

use std::collections::{BTreeMap, BTreeSet};

use answer::{Question, answer_question, answer_results};
use queue::{Read, ReadQueue};
use recent::RecentSlots;
pub use snapshots::is_fork_due;
use snapshots::{Origin, SnapshotCache};
use veract_machine::{Address, Peer, TaskKind};
use veract_protocol::{
    Error, ExecutionResult, HashedEntry, ProcessId, Registry, Result, SECOND, Slot, ensure,
    limits::{MAX_BATCH_ITEMS, MAX_PAYLOAD_BYTES, check_limit},
    wire::{Request, Response},
};

use crate::{
    Context,
    execution::Executor,
    lane::Event,
    modules::load_module,
    options::LaneBudget,
    replay::{Replay, ResultCollector, Snapshot},
    tasks::Io,
};

/// A read that replays for longer is refused with a retryable error. Its progress is kept.
const MAX_REPLAY_TIME: u64 = 5 * SECOND;
/// The processes that one `GetResults` request replays.
const MAX_REPLAYS_PER_REQUEST: usize = 16;
/// The cached entries that the lane's thread copies for one replay.
const MAX_COPIED_ENTRIES: usize = 2_048;

pub struct FinishedRead {
    to: Address,
    id: u64,
    response: Result<Response>,
    /// The states that its replays reached.
    snapshots: Vec<Snapshot>,
    /// The value of [`Reads::revocation_count`] at its start.
    revocation_count: usize,
}

pub struct Reads {
    io: Io,
    queue: ReadQueue,
    recent: RecentSlots,
    snapshots: SnapshotCache,
    /// A read that overlaps a revocation may have used the revoked checkpoint.
    revocation_count: usize,
}

impl Reads {
    pub fn new(io: Io) -> Self {
        let (queue, recent, snapshots) = Default::default();
        Self { io, queue, recent, snapshots, revocation_count: 0 }
    }

    pub fn set_budget(&mut self, budget: LaneBudget) {
        (self.recent.budget, self.snapshots.budget) = (budget.recent_slots, budget.snapshots);
    }

    pub fn list_gauges(&self) -> [(&'static str, u64); 2] {
        [
            ("compute_active_reads", self.queue.active_count as u64),
            ("compute_snapshot_bytes", self.snapshots.byte_count as u64),
        ]
    }

    pub fn cache_slot(&mut self, entry: HashedEntry, result: ExecutionResult) {
        self.recent.insert_slot((entry, result));
    }

    pub fn cache_fork(&mut self, fork: Snapshot) {
        self.snapshots.insert_snapshot(Origin::Execution, fork);
    }

    /// Forgets everything about `process`, of which a checkpoint was revoked.
    pub fn discard_process(&mut self, process: ProcessId) {
        self.recent.remove_process(process);
        self.snapshots.remove_process(process);
        self.revocation_count += 1;
    }

    pub fn handle_request(
        &mut self,
        context: &mut Context,
        from: Address,
        id: u64,
        request: Request,
    ) {
        let validation = self.validate_request(&context.registry, &request);
        if let Err(error) =
            validation.and_then(|()| self.queue.push_read(Read { from, id, request }))
        {
            context.count("compute_refused_reads", 1);
            context.send_response(from, id, Err(error));
        }
    }

    pub fn handle_disconnect(&mut self, peer: Peer) {
        self.queue.cancel_reads(peer);
    }

    pub fn can_start_read(&self) -> bool {
        self.queue.can_start_read()
    }

    pub fn start_reads(&mut self, context: &Context, executor: &Executor) {
        while let Some(Read { from, id, request }) = self.queue.pop_read() {
            let (process, slot, question) = match request {
                Request::ReadState { process, slot, query } => {
                    (process, slot, query.map_or(Question::StateRoot, Question::Query))
                }
                Request::DryRun { process, slot, sender, payload } => {
                    (process, slot, Question::DryRun { sender, payload })
                }
                Request::GetResults(slots) => {
                    let (collector, replays) = self.plan_results(context, executor, slots);
                    self.start_read(from, id, |io| read_results(io, collector, replays));
                    continue;
                }
                _ => unreachable!("validate_request refuses other requests"),
            };
            let replay = self.plan_replay(context, executor, process, slot, slot);
            self.start_read(from, id, |io| read_state(io, replay, slot, question));
        }
    }

    pub fn finish_read(&mut self, context: &mut Context, mut read: FinishedRead) {
        self.queue.finish_read(read.to.peer);
        if read.revocation_count == self.revocation_count {
            read.snapshots
                .into_iter()
                .for_each(|snapshot| self.snapshots.insert_snapshot(Origin::Read, snapshot));
        } else {
            read.response =
                Err(Error::Unavailable("a checkpoint was revoked during the read".to_owned()));
        }
        context.count("compute_reads", 1);
        context.send_response(read.to, read.id, read.response);
    }

    fn start_read<F>(&self, to: Address, id: u64, build_read: impl FnOnce(Io) -> F)
    where
        F: Future<Output = (Result<Response>, Vec<Snapshot>)> + Send + 'static,
    {
        let (read, revocation_count) = (build_read(self.io.clone()), self.revocation_count);
        self.io.start_task(async move |io| {
            let (response, snapshots) = read.await;
            io.emit_event(Event::ReadFinished(Box::new(FinishedRead {
                to,
                id,
                response,
                snapshots,
                revocation_count,
            })));
        });
    }

    fn validate_request(&self, registry: &Registry, request: &Request) -> Result<()> {
        let check_process = |process: ProcessId| {
            if process.shard().0 >= registry.parameters().shard_count {
                return Err(Error::UnknownProcess(process));
            }
            let lane = self.io.lane;
            ensure!(
                registry.get_lane(process.shard()) == lane,
                Malformed,
                "process {process} is not in lane {lane}"
            );
            Ok(())
        };
        match request {
            Request::ReadState { process, query: None, .. } => check_process(*process),
            Request::ReadState { process, query: Some(payload), .. }
            | Request::DryRun { process, payload, .. } => {
                check_limit("payload size in bytes", payload.len(), MAX_PAYLOAD_BYTES)?;
                check_process(*process)
            }
            Request::GetResults(slots) => {
                check_limit("requested result count", slots.len(), MAX_BATCH_ITEMS)?;
                ensure!(!slots.is_empty(), Malformed, "no results are requested");
                ensure!(slots.iter().all(|(_, slot)| *slot > 0), Malformed, "slot 0 has no result");
                slots.iter().try_for_each(|(process, _)| check_process(*process))
            }
            _ => Err(Error::Malformed(
                "a compute unit serves only ReadState, DryRun and GetResults".to_owned(),
            )),
        }
    }

    /// Prepares a replay up to `last_slot` from the latest state in memory at or before `base_limit`.
    fn plan_replay(
        &self,
        context: &Context,
        executor: &Executor,
        process: ProcessId,
        base_limit: Slot,
        last_slot: Slot,
    ) -> Replay {
        let live = executor.get_snapshot(process).filter(|snapshot| snapshot.slot() <= base_limit);
        let base = self
            .snapshots
            .find_snapshot(process, base_limit)
            .into_iter()
            .chain(live)
            .max_by_key(|snapshot| snapshot.slot());
        let base = base.cloned().unwrap_or_else(|| Snapshot::new(&context.registry, process));
        let cached =
            (base.slot() + 1..=last_slot).map_while(|slot| self.recent.get_slot(process, slot));
        let mut replay = Replay::new(base, TaskKind::Read);
        replay.entries.extend(cached.take(MAX_COPIED_ENTRIES).map(|(entry, _)| entry.clone()));
        replay.deadline = context.now + MAX_REPLAY_TIME;
        replay
    }

    /// Returns the cached results among `slots` or, if there are none, replays that produce some.
    fn plan_results(
        &self,
        context: &Context,
        executor: &Executor,
        mut slots: Vec<(ProcessId, Slot)>,
    ) -> (ResultCollector, Vec<Replay>) {
        let mut collector = ResultCollector::default();
        slots.sort_unstable();
        slots.dedup();
        for (_, result) in
            slots.iter().filter_map(|(process, slot)| self.recent.get_slot(*process, *slot))
        {
            collector.add_result(result.clone());
        }
        if !collector.results.is_empty() {
            return (collector, Vec::new());
        }
        let mut missing = BTreeMap::<ProcessId, BTreeSet<Slot>>::new();
        for (process, slot) in slots
            .into_iter()
            .filter(|(process, slot)| !executor.is_execution_pending(*process, *slot))
        {
            missing.entry(process).or_default().insert(slot);
        }
        let plan_replay = |(process, slots): (ProcessId, BTreeSet<Slot>)| {
            let mut replay =
                self.plan_replay(context, executor, process, slots.first()? - 1, *slots.last()?);
            replay.collector.slots = slots;
            Some(replay)
        };
        (
            collector,
            missing.into_iter().take(MAX_REPLAYS_PER_REQUEST).filter_map(plan_replay).collect(),
        )
    }
}

async fn read_state(
    io: Io,
    mut replay: Replay,
    slot: Slot,
    question: Question,
) -> (Result<Response>, Vec<Snapshot>) {
    let base_slot = replay.snapshot.slot();
    let read = async {
        replay.advance_to(&io, slot, slot).await?;
        if let Some(module) =
            replay.snapshot.state.module().filter(|_| !matches!(question, Question::StateRoot))
        {
            load_module(&io, module).await?;
        }
        answer_question(&io, replay.snapshot.clone(), question).await
    };
    let response = read.await;
    (response, Vec::from_iter(Some(replay.snapshot).filter(|snapshot| snapshot.slot() > base_slot)))
}

async fn read_results(
    io: Io,
    collector: ResultCollector,
    mut replays: Vec<Replay>,
) -> (Result<Response>, Vec<Snapshot>) {
    io.count("compute_result_replays", replays.len() as u64);
    let response = answer_results(&io, collector, &mut replays).await;
    (
        response,
        replays
            .into_iter()
            .map(|replay| replay.snapshot)
            .filter(|snapshot| snapshot.slot() > 0)
            .collect(),
    )
}
