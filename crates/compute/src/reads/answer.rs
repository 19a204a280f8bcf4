//! Carries out the plan of a read and signs the answer.

use veract_packets::Response;
use veract_protocol::{
    Attestable, Attested, Delivery, DryRunAnswer, Error, MessageId, Parent, Result, SECOND, Signed,
    Slot, StateAnswer, StateValue, get_encoded_size, hash_object,
    limits::{MAX_ANSWER_BYTES, check_limit},
};
use veract_state_machine::TaskKind;
use veract_vm::{DryRun, HostError};

use super::{
    ResultRun,
    plan::{Question, ReadPlan},
    query_batch::answer_queries,
};
use crate::{
    modules::load_module,
    replay::{Replay, ReplayProgress, ResultCollector, Snapshot},
    replay_permit::ReplayPermit,
    tasks::Io,
};

/// A read that replays for longer is refused with a retryable error. Its progress is kept.
pub const MAX_REPLAY_TIME: u64 = 5 * SECOND;

pub enum ReadOutcome {
    Answered(Box<Result<Response>>),
    /// A query needs more than its fuel budget.
    BudgetExceeded,
    /// The replay would build a second copy of a large state that the unit is about to reach.
    AwaitsExecution,
    /// Messages and their origin.
    Deliveries(Vec<(MessageId, Delivery)>, Option<Parent>),
}

pub struct ReadOutput {
    pub outcome: ReadOutcome,
    /// The states that the replays reached.
    pub snapshots: Vec<Snapshot>,
    /// The results that they passed.
    pub runs: Vec<ResultRun>,
    /// The target slot of each replay, and where it has ended.
    pub progress: Vec<(Slot, ReplayProgress)>,
}

pub async fn execute_plan(
    io: &Io,
    mut plan: ReadPlan,
    kind: TaskKind,
    query_fuel: u64,
) -> ReadOutput {
    let deadline = io.now() + MAX_REPLAY_TIME;
    plan.replays_mut()
        .iter_mut()
        .for_each(|replay| (replay.deadline, replay.kind) = (deadline, kind));
    let (mut snapshots, mut runs) = (Vec::new(), Vec::new());
    let (target_slots, mut progress) = (plan.list_target_slots(), Vec::new());
    let outcome = match plan {
        ReadPlan::State { mut replay, slot, question, is_pending } => {
            let base_slot = replay.snapshot.slot();
            let mut permit =
                if is_pending { ReplayPermit::for_small_replay() } else { ReplayPermit::new(None) };
            let response =
                answer_question(io, &mut replay, &mut permit, slot, question, query_fuel)
                    .await
                    .transpose();
            progress.push(replay.get_progress());
            snapshots.extend(Some(replay.snapshot).filter(|snapshot| snapshot.slot() > base_slot));
            match response {
                Some(Err(_)) if is_pending && permit.is_refused => ReadOutcome::AwaitsExecution,
                Some(response) => ReadOutcome::Answered(response.into()),
                None => ReadOutcome::BudgetExceeded,
            }
        }
        ReadPlan::Queries(queries) => {
            let answers;
            (answers, snapshots) =
                io.run_on_worker(kind, move |io| answer_queries(io, queries, query_fuel)).await;
            ReadOutcome::Answered(Ok(Response::Answers(answers)).into())
        }
        ReadPlan::Deliveries(None) => ReadOutcome::Deliveries(Vec::new(), None),
        ReadPlan::Deliveries(Some(mut replay)) => {
            let last_slot = replay.collector.slots.last().copied().unwrap_or(0);
            // The requester repeats its request, so a failed replay only yields fewer messages.
            _ = replay.advance_to(io, last_slot, last_slot).await;
            let origin = replay.snapshot.parent;
            progress.push(replay.get_progress());
            snapshots.push(replay.snapshot);
            ReadOutcome::Deliveries(replay.collector.deliveries, origin)
        }
        ReadPlan::Repairs(plan) => {
            ReadOutcome::Answered(plan.execute(io, &mut progress).await.into())
        }
        ReadPlan::Results { cached, mut replays } => {
            let response = answer_results(io, kind, cached, &mut replays).await;
            progress.extend(replays.iter().map(Replay::get_progress));
            for replay in replays.into_iter().filter(|replay| replay.snapshot.slot() > 0) {
                runs.push(replay.collector.passed);
                snapshots.push(replay.snapshot);
            }
            ReadOutcome::Answered(response.into())
        }
    };
    ReadOutput {
        outcome,
        snapshots,
        runs,
        progress: target_slots.into_iter().zip(progress).collect(),
    }
}

async fn answer_question(
    io: &Io,
    replay: &mut Replay,
    permit: &mut ReplayPermit,
    slot: Slot,
    question: Question,
    query_fuel: u64,
) -> Result<Option<Response>> {
    replay.advance_with_permit(io, slot, slot, permit).await?;
    let snapshot = replay.snapshot.clone();
    if let Some(module) = snapshot
        .state
        .module()
        .filter(|_| !matches!(question, Question::StateRoot | Question::Code))
    {
        load_module(io, module).await?;
    }
    loop {
        let (snapshot, question) = (snapshot.clone(), question.clone());
        let max_growth_bytes = permit.get_growth_limit();
        let work = move |io: &Io| sign_answer(io, snapshot, question, query_fuel, max_growth_bytes);
        match io.run_on_worker(replay.kind, work).await {
            Ok(response) => {
                // In a dry run, the timers and the message each have their own limits.
                check_limit("answer size in bytes", get_encoded_size(&response), MAX_ANSWER_BYTES)?;
                return Ok(Some(response));
            }
            Err(HostError::GrowthExceeded) => permit.raise_limit(io, replay.kind).await?,
            Err(HostError::BudgetExceeded) => return Ok(None),
            Err(error) => return Err(Error::Unavailable(error.to_string())),
        }
    }
}

fn sign_answer(
    io: &Io,
    Snapshot { state, parent }: Snapshot,
    question: Question,
    query_fuel: u64,
    max_growth_bytes: usize,
) -> Result<Response, HostError> {
    let (process, slot, log_hash) = (state.id(), state.slot(), state.log_hash());
    let value = match question {
        Question::StateRoot => StateValue::Root(state.get_state_root()),
        Question::Code => StateValue::Code(state.describe_code()),
        Question::Query(query) => {
            let outcome =
                io.vm().query_with_limits(&state, &query, query_fuel, max_growth_bytes)?;
            StateValue::Query { query: hash_object(&query), outcome }
        }
        Question::DryRun { min_timestamp, sender, payload } => {
            let registry = io.registry();
            let start =
                (registry.get_entry_flags(process.shard(), registry.version()), min_timestamp);
            let DryRun { timestamp, outcome, outbox, timers, events } =
                io.vm().dry_run_with_limit(&state, start, sender, &payload, max_growth_bytes)?;
            let answer = DryRunAnswer {
                process,
                slot,
                log_hash,
                sender,
                payload: hash_object(&payload),
                min_timestamp,
                timestamp,
                outcome,
                outbox,
                timers,
                events,
            };
            return Ok(Response::DryRun(Signed::new(&io.identity, answer)));
        }
    };
    Ok(Response::State(Signed::new(
        &io.identity,
        StateAnswer { process, slot, log_hash, parent, value },
    )))
}

/// Adds the results that `replays` collect to `collector`, and signs them if there are any.
async fn answer_results(
    io: &Io,
    kind: TaskKind,
    mut collector: ResultCollector,
    replays: &mut [Replay],
) -> Result<Response> {
    let mut failure = Error::Unavailable(
        "the requested slots are not executed yet, or their spawns have no slots".to_owned(),
    );
    for replay in replays {
        let Some(&last_slot) = replay.collector.slots.last().filter(|_| !collector.is_full())
        else {
            break;
        };
        io.count("compute_result_replays", 1);
        let mut permit = ReplayPermit::new(None);
        if let Err(error) = replay.advance_with_permit(io, last_slot, last_slot, &mut permit).await
        {
            failure = error;
        }
        if let Some(spawns) = &replay.collector.spawns
            && spawns.has_unscheduled_spawn(io).await
        {
            replay.collector.results.retain(|(result, _)| Some(result.slot) < spawns.first_slot);
            replay.collector.passed = ResultRun::default();
        }
        replay
            .collector
            .results
            .drain(..)
            .for_each(|(result, origin)| collector.add_result(result, origin));
        // The read holds each state until it ends.
        if permit.has_memory() {
            break;
        }
    }
    if collector.results.is_empty() {
        return Err(failure);
    }
    let sign_results = |io: &Io| {
        let hashes = Attestable::compute_leaves(collector.results.iter().map(|(result, _)| result));
        let items = hashes
            .into_iter()
            .zip(collector.results)
            .map(|(hash, (result, origin))| (hash, result, origin));
        Response::Results(Attested::sign_with_origins(&io.identity, None, items))
    };
    Ok(io.run_on_worker(kind, sign_results).await)
}
