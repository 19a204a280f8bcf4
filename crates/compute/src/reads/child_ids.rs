//! Keeps a query or dry run from returning a child's id before the child's spawn is in the log.
//!
//! Its reader could pass the id on, and a message to the child would then fail as `NotSpawned`. Other
//! answers do not wait, so a process stays readable while the shard of its child is unavailable.

use veract_packets::Response;
use veract_protocol::{Error, ProcessId, Result, Slot, StateAnswer, StateValue};

use crate::{
    delivery::MIN_ID_BYTES,
    execution::{BacklogStatus, Executor},
};

/// Replaces the answers in `response` that may name such a child. The reader asks again.
pub fn withhold_child_ids(executor: &Executor, response: &mut Result<Response>) {
    let names_child = |process: ProcessId, slot: Slot, output: &[u8]| {
        // A read's own replay can end before the execution that lists the slot's spawns.
        if executor.get_backlog_status(process, slot) == Some(BacklogStatus::Progressing) {
            return output.len() >= MIN_ID_BYTES;
        }
        executor.outbox.has_unconfirmed_spawn(process, slot)
            && executor.outbox.names_unconfirmed_child(process, output)
    };
    let is_withheld = |answer: &StateAnswer| match &answer.value {
        StateValue::Query { outcome, .. } => {
            names_child(answer.process, answer.slot, &outcome.output)
        }
        _ => false,
    };
    let is_refused = match response {
        Ok(Response::State(signed)) => is_withheld(&signed.statement),
        Ok(Response::DryRun(signed)) => {
            let answer = &signed.statement;
            names_child(answer.process, answer.slot, &answer.outcome.output)
        }
        Ok(Response::Answers(answers)) => {
            answers
                .iter_mut()
                .for_each(|answer| _ = answer.take_if(|signed| is_withheld(&signed.statement)));
            false
        }
        _ => false,
    };
    if is_refused {
        let reason = "the answer may name a child process whose spawn has no slot yet";
        *response = Err(Error::Unavailable(reason.to_owned()));
    }
}
