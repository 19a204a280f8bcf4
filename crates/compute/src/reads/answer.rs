//! Computes and signs the answers to reads.

use veract_machine::TaskKind;
use veract_protocol::{
    Attested, Bytes, DryRunAnswer, Error, PublicKey, Result, Signed, StateAnswer, StateValue,
    hash_object, wire::Response,
};
use veract_vm::{DryRun, HostError};

use crate::{
    replay::{Replay, ResultCollector, Snapshot},
    tasks::Io,
};

/// What a reader asks about one state.
pub enum Question {
    StateRoot,
    Query(Bytes),
    DryRun { sender: PublicKey, payload: Bytes },
}

pub async fn answer_question(io: &Io, snapshot: Snapshot, question: Question) -> Result<Response> {
    let answer =
        io.run_on_worker(TaskKind::Read, move |io| sign_answer(io, &snapshot, question)).await;
    answer.map_err(|error| Error::Unavailable(error.to_string()))
}

fn sign_answer(
    io: &Io,
    Snapshot { state, parent }: &Snapshot,
    question: Question,
) -> Result<Response, HostError> {
    let (process, slot, log_hash) = (state.id(), state.slot(), state.log_hash());
    let value = match question {
        Question::StateRoot => StateValue::Root(state.get_state_root()),
        Question::Query(query) => {
            StateValue::Query { query: hash_object(&query), outcome: io.vm().query(state, &query)? }
        }
        Question::DryRun { sender, payload } => {
            let DryRun { outcome, outbox } = io.vm().dry_run(state, sender, &payload)?;
            let answer = DryRunAnswer {
                process,
                slot,
                log_hash,
                sender,
                payload: hash_object(&payload),
                outcome,
                outbox,
            };
            return Ok(Response::DryRun(Signed::new(&io.identity, answer)));
        }
    };
    Ok(Response::State(Signed::new(
        &io.identity,
        StateAnswer { process, slot, log_hash, parent: *parent, value },
    )))
}

/// Adds the results that `replays` collect to `collector`, and signs them if there are any.
pub async fn answer_results(
    io: &Io,
    mut collector: ResultCollector,
    replays: &mut [Replay],
) -> Result<Response> {
    let mut failure = Error::Unavailable("the requested slots are not executed yet".to_owned());
    for replay in replays {
        let Some(&last_slot) = replay.collector.slots.last().filter(|_| !collector.is_full())
        else {
            break;
        };
        if let Err(error) = replay.advance_to(io, last_slot, last_slot).await {
            failure = error;
        }
        // Slots beyond the head do not hide the results before it.
        if let Error::SlotBeyondHead { slot, last_slot: head_slot } = failure
            && slot == last_slot
            && let Some(&last_slot) = replay.collector.slots.range(..=head_slot).next_back()
        {
            _ = replay.advance_to(io, last_slot, last_slot).await;
        }
        replay.collector.results.drain(..).for_each(|result| collector.add_result(result));
    }
    if collector.results.is_empty() {
        return Err(failure);
    }
    let sign_results = |io: &Io| Response::Results(Attested::sign(&io.identity, collector.results));
    Ok(io.run_on_worker(TaskKind::Read, sign_results).await)
}
