//! Answers reads of any process of the lane at any slot.

mod active;
mod answer;
mod answers;
mod cheap_replay;
mod child_ids;
mod feed;
mod oversized;
mod plan;
mod query_batch;
mod recent;
mod repair;
mod replayed;
mod snapshots;
mod unfinished;

use std::collections::VecDeque;

use active::{ActiveReads, ReplaySpan};
use answer::{MAX_REPLAY_TIME, ReadOutcome, ReadOutput, execute_plan};
use answers::AnswerCache;
use child_ids::withhold_child_ids;
use feed::FeedReads;
pub use oversized::OversizedStates;
use oversized::Purpose;
use plan::{Question, ReadPlan, ReadRequest, ReadSources};
use recent::RecentSlots;
use replayed::ReplayedResults;
pub use replayed::ResultRun;
pub use snapshots::is_fork_due;
use snapshots::{Origin, SnapshotCache, compute_max_state_bytes};
use unfinished::{MAX_LIFETIME, UnfinishedReplays};
use veract_packets::{ChannelRange, Request, Response};
use veract_protocol::{
    Error, ExecutionResult, HashedEntry, MILLISECOND, Message, Parent, ProcessId, SECOND, Slot,
};
use veract_state_machine::{Address, FairQueue, Instant, Peer, TaskKind};

use crate::{
    Context,
    execution::Executor,
    options::LaneBudget,
    replay::{ReplayProgress, Snapshot},
    subscription::Subscription,
    tasks::Io,
};

/// Reads of one class that run concurrently in a lane.
const MAX_ACTIVE_READS: usize = 8;
const MAX_WAITING_BYTES_PER_PEER: usize = 4 << 20;
/// The fuel budget of a cheap read's query: a few milliseconds.
const CHEAP_QUERY_FUEL: u64 = 20_000_000;
/// A larger state is freed on a worker, because that takes time in proportion to its size.
const MAX_INLINE_DROP_BYTES: usize = 4 << 20;
/// A read of a slot that this unit has not executed yet waits this long for it. Reading such slots
/// from storage would add load whenever the unit is behind.
const MAX_EXECUTION_WAIT: u64 = 50 * MILLISECOND;
/// An expensive read that has not started after this is refused. Its caller has asked another unit or
/// has gone, which a gateway's connection does not show.
const MAX_QUEUE_DELAY: u64 = 2 * SECOND;
/// The replays of feeds may use this part of the budget for states, besides it.
const FEED_STATE_DIVISOR: usize = 8;
const MAX_POSTPONED_READS: usize = 256;
const MAX_POSTPONED_READ_BYTES: usize = 16 << 10;

/// Each class has its own queue and worker pool, so that expensive reads do not delay cheap ones.
#[derive(Clone, Copy, PartialEq, Eq)]
enum ReadClass {
    /// Answered from memory within a fuel budget. A read that is not moves to `Expensive`.
    Cheap,
    Expensive,
}

struct Read {
    from: Address,
    id: u64,
    request: ReadRequest,
    received_at: Instant,
}

impl Read {
    fn get_initial_class(&self) -> ReadClass {
        match self.request {
            // The VM has no fuel budget for dry runs.
            ReadRequest::State { question: Question::DryRun { .. }, .. } => ReadClass::Expensive,
            ReadRequest::Repairs(_) => ReadClass::Expensive,
            _ => ReadClass::Cheap,
        }
    }

    fn is_ahead_of_execution(&self, executor: &Executor) -> bool {
        let is_ahead = |process, slot| {
            executor.get_snapshot(process).is_some_and(|snapshot| snapshot.slot() < slot)
        };
        match &self.request {
            ReadRequest::State { process, slot, .. } => is_ahead(*process, *slot),
            ReadRequest::Queries(queries) => queries.iter().any(|query| is_ahead(query.0, query.1)),
            _ => false,
        }
    }
}

struct ReadQueue {
    waiting: FairQueue<Read>,
    active_count: usize,
}

impl ReadQueue {
    fn can_start_read(&self) -> bool {
        self.active_count < MAX_ACTIVE_READS && !self.waiting.is_empty()
    }
}

pub struct FinishedRead {
    /// Its number in [`ActiveReads`].
    number: u64,
    read: Read,
    class: ReadClass,
    output: ReadOutput,
    /// The value of [`Reads::revocation_count`] at its start.
    revocation_count: usize,
}

pub struct Reads {
    io: Io,
    /// Indexed by [`ReadClass`].
    queues: [ReadQueue; 2],
    /// Reads that wait for the execution of their slot, with their deadlines in ascending order.
    postponed: VecDeque<(Instant, Read)>,
    /// Reads of large states that wait for that execution instead of repeating it.
    awaiting: Vec<Read>,
    active: ActiveReads,
    answers: AnswerCache,
    feed: FeedReads,
    recent: RecentSlots,
    replayed: ReplayedResults,
    snapshots: SnapshotCache,
    unfinished: UnfinishedReplays,
    oversized: OversizedStates,
    /// When the first of those expires, if this lane has added any.
    oversized_expire_at: Option<Instant>,
    /// A read that overlaps a revocation may have used the revoked checkpoint, and runs again.
    revocation_count: usize,
}

impl Reads {
    pub fn new(io: Io, oversized: OversizedStates) -> Self {
        let create_queue =
            |_| ReadQueue { waiting: FairQueue::new(MAX_WAITING_BYTES_PER_PEER), active_count: 0 };
        let (active, answers, recent, replayed, snapshots) = Default::default();
        Self {
            feed: FeedReads::new(io.clone()),
            oversized,
            oversized_expire_at: None,
            awaiting: Vec::new(),
            io,
            queues: std::array::from_fn(create_queue),
            postponed: VecDeque::new(),
            active,
            answers,
            recent,
            replayed,
            snapshots,
            unfinished: UnfinishedReplays::default(),
            revocation_count: 0,
        }
    }

    pub fn set_budget(&mut self, budget: LaneBudget) {
        (self.recent.budget, self.snapshots.budget) = (budget.recent_slots, budget.snapshots);
        self.unfinished.budget = budget.snapshots;
        self.replayed.budget = budget.replayed_results;
        self.feed.state_budget = budget.states / FEED_STATE_DIVISOR;
    }

    pub fn list_gauges(&self) -> [(&'static str, u64); 4] {
        let active_count = self.queues.iter().map(|queue| queue.active_count as u64).sum();
        [
            ("compute_active_reads", active_count),
            ("compute_feed_state_bytes", self.feed.count_state_bytes() as u64),
            ("compute_oversized_state_bytes", self.oversized.count_bytes(self.io.lane) as u64),
            ("compute_snapshot_bytes", self.snapshots.byte_count as u64),
        ]
    }

    pub fn cache_slot(
        &mut self,
        entry: &HashedEntry,
        result: &ExecutionResult,
        origin: Option<Parent>,
    ) {
        self.recent.insert_slot(entry, result, origin, || self.io.now());
    }

    pub fn cache_fork(&mut self, fork: Snapshot) {
        self.cache_snapshot(Origin::Execution, fork);
    }

    /// Forgets everything about `process`, of which a checkpoint was revoked.
    pub fn discard_process(&mut self, process: ProcessId) {
        self.answers.remove_process(process);
        self.recent.remove_process(process);
        self.replayed.remove_process(process);
        self.snapshots.remove_process(process);
        self.unfinished.remove_process(process);
        self.free_snapshots(self.oversized.remove_process(process));
        self.feed.discard_states();
        self.revocation_count += 1;
    }

    pub fn handle_request(
        &mut self,
        context: &mut Context,
        from: Address,
        id: u64,
        request: Request,
    ) {
        if let Request::ReadFeedPage(query) = request {
            let outcome = self.feed.enqueue_page(context, from, id, query);
            return outcome.unwrap_or_else(|error| refuse_read(context, from, id, error));
        }
        match ReadRequest::from_request(&context.registry, self.io.lane, request) {
            Ok(request) => {
                let read = Read { from, id, request, received_at: context.now };
                if !self.send_cached_answer(context, &read) {
                    self.enqueue_read(context, read.get_initial_class(), read)
                }
            }
            Err(error) => refuse_read(context, from, id, error),
        }
    }

    /// Attests the messages in `range` from a replay, which needs no delivery buffer. Without this,
    /// members whose buffers are full of different messages would wait for each other forever.
    pub fn handle_attestation_request(&mut self, now: Instant, from: Address, range: ChannelRange) {
        let request = ReadRequest::Deliveries(range);
        let queue = &mut self.queues[ReadClass::Expensive as usize].waiting;
        _ = queue.push(
            from.peer,
            request.estimate_size(),
            Read { from, id: 0, request, received_at: now },
        );
    }

    pub fn handle_disconnect(&mut self, peer: Peer) {
        self.queues.iter_mut().for_each(|queue| queue.waiting.remove_peer(peer));
        self.postponed.retain(|(_, read)| read.from.peer != peer);
        self.awaiting.retain(|read| read.from.peer != peer);
        self.active.cancel_reads(peer);
        self.feed.handle_disconnect(peer);
    }

    pub fn can_start_read(&self) -> bool {
        self.queues.iter().any(ReadQueue::can_start_read) || self.feed.has_work()
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        let postponed = self.postponed.front().map(|(deadline, _)| *deadline);
        postponed
            .into_iter()
            .chain(self.feed.get_deadline())
            .chain(self.awaiting.iter().map(|read| read.received_at + MAX_REPLAY_TIME))
            .chain(self.oversized_expire_at)
            .min()
    }

    pub fn start_reads(
        &mut self,
        context: &mut Context,
        executor: &Executor,
        subscription: &Subscription,
    ) {
        self.resume_postponed_reads(context, executor);
        self.replayed.remove_old_runs(context.now);
        let mut removed = self
            .snapshots
            .update_fork_weights(context.now, |process| executor.get_snapshot(process));
        if self.oversized_expire_at.is_some_and(|expires_at| expires_at <= context.now) {
            let expired;
            (expired, self.oversized_expire_at) = self.oversized.remove_expired(context.now);
            removed.extend(expired);
        }
        removed.extend(self.unfinished.remove_expired(context.now));
        self.free_snapshots(removed);
        for snapshot in self.feed.take_oversized_states() {
            self.cache_oversized(snapshot, Purpose::Finished);
        }
        let Self { feed, answers, recent, replayed, snapshots, oversized, .. } = self;
        let registry = &context.registry.clone();
        let sources = ReadSources {
            registry,
            wall_time: context.wall_time,
            executor,
            subscription,
            answers,
            recent,
            replayed,
            snapshots,
            oversized,
        };
        for snapshot in feed.flush(context, &sources) {
            self.cache_read_state(snapshot, Purpose::Page);
        }
        for class in [ReadClass::Cheap, ReadClass::Expensive] {
            for _ in self.queues[class as usize].active_count..MAX_ACTIVE_READS {
                let Some(read) = self.queues[class as usize].waiting.pop() else { break };
                if self.send_cached_answer(context, &read) {
                    continue;
                }
                if class == ReadClass::Cheap
                    && self.can_postpone(&read)
                    && read.is_ahead_of_execution(executor)
                {
                    context.count("compute_postponed_reads", 1);
                    self.postponed.push_back((context.now + MAX_EXECUTION_WAIT, read));
                    continue;
                }
                let sources = ReadSources {
                    registry: &context.registry,
                    wall_time: context.wall_time,
                    executor,
                    subscription,
                    answers: &self.answers,
                    recent: &self.recent,
                    replayed: &self.replayed,
                    snapshots: &self.snapshots,
                    oversized: &self.oversized,
                };
                let plan = sources.plan_read(&read.request);
                match class {
                    ReadClass::Cheap if plan.needs_storage() => {
                        self.enqueue_read(context, ReadClass::Expensive, read)
                    }
                    ReadClass::Cheap => self.start_read(class, read, plan, Vec::new()),
                    ReadClass::Expensive => self.start_expensive_read(context, read, plan),
                }
            }
        }
    }

    pub fn finish_read(
        &mut self,
        context: &mut Context,
        executor: &mut Executor,
        finished: FinishedRead,
    ) {
        let FinishedRead { number, read, class, output, revocation_count } = finished;
        self.queues[class as usize].active_count -= 1;
        let (is_cancelled, followers) = self.active.finish_read(number);
        for follower in followers {
            self.enqueue_read(context, follower.get_initial_class(), follower);
        }
        let is_valid = revocation_count == self.revocation_count;
        if is_valid {
            output.runs.into_iter().for_each(|run| self.replayed.insert_run(context.now, run));
            for (slot, progress) in output.progress {
                if self.is_oversized(&progress.snapshot) {
                    self.record_oversized_progress(slot, &progress);
                }
                let removed = self.unfinished.record_progress(context.now, slot, progress);
                self.free_snapshots(removed);
            }
            for snapshot in output.snapshots {
                self.cache_read_state(snapshot, Purpose::Finished);
            }
        }
        if is_cancelled {
            return context.count("compute_cancelled_reads", 1);
        }
        if !is_valid {
            return self.enqueue_read(context, ReadClass::Expensive, read);
        }
        match output.outcome {
            ReadOutcome::Answered(mut response) => {
                withhold_child_ids(executor, &mut response);
                match &*response {
                    Ok(Response::State(signed)) => self.answers.insert_answer(signed),
                    Ok(Response::Answers(answers)) => answers
                        .iter()
                        .flatten()
                        .for_each(|signed| self.answers.insert_answer(signed)),
                    _ => {}
                }
                context.send_response(read.from, read.id, *response)
            }
            ReadOutcome::BudgetExceeded => self.enqueue_read(context, ReadClass::Expensive, read),
            ReadOutcome::AwaitsExecution if self.can_postpone(&read) => self.awaiting.push(read),
            ReadOutcome::AwaitsExecution => refuse_unexecuted_read(context, read),
            ReadOutcome::Deliveries(deliveries, origin) => {
                context.count("compute_assisted_deliveries", deliveries.len() as u64);
                for (message_id, delivery) in deliveries {
                    executor.outbox.send_once(
                        context.now,
                        (message_id.into(), Message::Delivery(delivery), origin),
                    );
                }
            }
        }
    }

    /// Answers `read` if an equal one has been answered, and returns whether it did.
    fn send_cached_answer(&self, context: &mut Context, read: &Read) -> bool {
        let ReadRequest::State { process, slot, question: Question::Query(query) } = &read.request
        else {
            return false;
        };
        let Some(signed) = self.answers.find_answer(*process, *slot, query) else { return false };
        context.count("compute_cached_answers", 1);
        context.send_response(read.from, read.id, Ok(Response::State(signed.clone())));
        true
    }

    fn can_postpone(&self, read: &Read) -> bool {
        self.postponed.len() + self.awaiting.len() < MAX_POSTPONED_READS
            && read.request.estimate_size() <= MAX_POSTPONED_READ_BYTES
    }

    fn resume_postponed_reads(&mut self, context: &mut Context, executor: &Executor) {
        for (deadline, read) in std::mem::take(&mut self.postponed) {
            if !read.is_ahead_of_execution(executor) {
                self.enqueue_read(context, ReadClass::Cheap, read);
            } else if deadline <= context.now {
                self.enqueue_read(context, ReadClass::Expensive, read);
            } else {
                self.postponed.push_back((deadline, read));
            }
        }
        for read in std::mem::take(&mut self.awaiting) {
            if !read.request.awaits_execution(executor) {
                let read = Read { received_at: context.now, ..read };
                self.enqueue_read(context, read.get_initial_class(), read);
            } else if read.received_at + MAX_REPLAY_TIME <= context.now {
                refuse_unexecuted_read(context, read);
            } else {
                self.awaiting.push(read);
            }
        }
    }

    fn is_oversized(&self, snapshot: &Snapshot) -> bool {
        snapshot.state.resident_bytes() > compute_max_state_bytes(self.snapshots.budget)
    }

    fn cache_read_state(&mut self, snapshot: Snapshot, purpose: Purpose) {
        match self.is_oversized(&snapshot) {
            true => self.cache_oversized(snapshot, purpose),
            false => self.cache_snapshot(Origin::Read, snapshot),
        }
    }

    fn record_oversized_progress(&mut self, slot: Slot, progress: &ReplayProgress) {
        let snapshot = progress.snapshot.clone();
        match progress.is_worth_keeping(slot) {
            true => self.cache_oversized(snapshot, Purpose::Replay(slot, progress.clone().into())),
            false => self.free_snapshots(self.oversized.remove_replay(snapshot.state.id(), slot)),
        }
    }

    fn cache_oversized(&mut self, snapshot: Snapshot, purpose: Purpose) {
        let now = self.io.now();
        self.oversized_expire_at.get_or_insert(now + MAX_LIFETIME);
        self.free_snapshots(self.oversized.insert_state(now, self.io.lane, snapshot, purpose));
    }

    fn cache_snapshot(&mut self, origin: Origin, snapshot: Snapshot) {
        let removed = self.snapshots.insert_snapshot(self.io.now(), origin, snapshot);
        self.free_snapshots(removed);
    }

    fn free_snapshots(&self, mut removed: Vec<Snapshot>) {
        removed.retain(|snapshot| snapshot.state.resident_bytes() > MAX_INLINE_DROP_BYTES);
        if !removed.is_empty() {
            self.io.start_task(async move |io| {
                io.run_on_worker(TaskKind::Background, |_| drop(removed)).await
            });
        }
    }

    fn enqueue_read(&mut self, context: &mut Context, class: ReadClass, read: Read) {
        let (from, id, size) = (read.from, read.id, read.request.estimate_size());
        if let Err(error) = self.queues[class as usize].waiting.push(from.peer, size, read) {
            refuse_read(context, from, id, error);
        }
    }

    /// Starts `read`, unless it has waited too long or can use the replay of another.
    fn start_expensive_read(&mut self, context: &mut Context, read: Read, plan: ReadPlan) {
        if context.now > read.received_at + MAX_QUEUE_DELAY {
            // A member that requests attestations expects no response, and asks again.
            if !matches!(read.request, ReadRequest::Deliveries(_)) {
                let reason =
                    format!("the read did not start within {MAX_QUEUE_DELAY} microseconds");
                refuse_read(context, read.from, read.id, Error::Overloaded(reason));
            }
            return;
        }
        let (spans, parameters) = (plan.list_spans(), context.registry.parameters());
        match self.active.follow_replay(read, &spans, parameters.checkpoint_slots) {
            Some(read) => self.start_read(ReadClass::Expensive, read, plan, spans),
            None => context.count("compute_shared_replays", 1),
        }
    }

    fn start_read(
        &mut self,
        class: ReadClass,
        read: Read,
        mut plan: ReadPlan,
        spans: Vec<ReplaySpan>,
    ) {
        let (number, is_cancelled) = self.active.start_read(read.from.peer, spans);
        for (slot, replay) in plan.list_target_slots().into_iter().zip(plan.replays_mut()) {
            self.unfinished.resume_replay(self.io.now(), replay, slot);
            if replay.snapshot.slot() < slot
                && let Some(progress) =
                    self.oversized.find_progress(self.io.now(), replay.snapshot.state.id(), slot)
            {
                replay.resume_from(progress);
            }
            replay.is_cancelled = Some(is_cancelled.clone());
        }
        // A batch answers only what is cheap, also after it has waited for the execution in vain.
        let is_batch = matches!(plan, ReadPlan::Queries(_));
        let (counter, kind, query_fuel) = match class {
            _ if is_batch => ("compute_cheap_reads", TaskKind::Read, CHEAP_QUERY_FUEL),
            ReadClass::Cheap => ("compute_cheap_reads", TaskKind::Read, CHEAP_QUERY_FUEL),
            ReadClass::Expensive => ("compute_expensive_reads", TaskKind::ExpensiveRead, u64::MAX),
        };
        let revocation_count = self.revocation_count;
        self.queues[class as usize].active_count += 1;
        self.io.count(counter, 1);
        self.io.start_task(async move |io| {
            let output = execute_plan(&io, plan, kind, query_fuel).await;
            io.emit_event(FinishedRead { number, read, class, output, revocation_count });
        });
    }
}

fn refuse_read(context: &mut Context, to: Address, id: u64, error: Error) {
    context.count("compute_refused_reads", 1);
    context.send_response(to, id, Err(error));
}

fn refuse_unexecuted_read(context: &mut Context, read: Read) {
    let reason = "the unit has yet to execute that slot of a large process; retry the read";
    refuse_read(context, read.from, read.id, Error::Overloaded(reason.to_owned()));
}
