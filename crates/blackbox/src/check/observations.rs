//! Checks every answer to a read against the final logs. A stale answer is valid; a wrong one is not.

use rayon::prelude::*;
use veract_protocol::Slot;

use super::replay::Replay;
use super::{Promise, Violations};
use crate::history::{Answer, History, Observation, ObservedResult, Source};

/// The length at which the description of an answer is cut.
const MAX_DESCRIPTION_LENGTH: usize = 400;

pub(super) fn check_observations(history: &History, replays: &[Replay], violations: &Violations) {
    history.observations.par_iter().for_each(|Observation { source, process, answer }| {
        let is_unverified_lie =
            matches!(source, Source::Node(node) if history.dishonest_nodes.contains(node));
        let (promise, is_valid) = check_answer(&replays[*process], answer);
        if !is_valid && !is_unverified_lie {
            let log = &history.processes[*process];
            let description = format!(
                "{source} contradicts the {} final slots of process {}: {:.MAX_DESCRIPTION_LENGTH$}",
                log.entries.len(),
                log.id,
                format!("{answer:?}")
            );
            violations.add(promise, description);
        }
    });
}

/// Returns the promise that covers `answer`, and whether it holds.
fn check_answer(replay: &Replay, answer: &Answer) -> (Promise, bool) {
    let final_slot = replay.slots.len() as Slot;
    let has_log_hash =
        |slot, log_hash| replay.get_entry(slot).is_some_and(|entry| entry.log_hash == log_hash);
    let get_state = |slot, log_hash| {
        replay.states.get(&slot)?.as_ref().filter(|_| has_log_hash(slot, log_hash))
    };
    match *answer {
        Answer::Resubmission(entry) => (Promise::P1, replay.get_entry(entry.slot) == Some(entry)),
        Answer::LogPage { first_slot, ref entries, last_slot } => {
            let is_range = (first_slot..)
                .zip(entries)
                .all(|(slot, entry)| replay.get_entry(slot) == Some(*entry) && slot <= last_slot);
            let is_withheld = entries.is_empty() && first_slot <= last_slot;
            (Promise::P2, is_range && !is_withheld && last_slot <= final_slot)
        }
        Answer::Results { first_slot, ref results } => {
            let is_expected = |(slot, result): (Slot, &ObservedResult)| {
                replay
                    .get_slot(slot)
                    .is_some_and(|replayed| replayed.result_digest == result.digest)
            };
            (Promise::Feeds, (first_slot..).zip(results).all(is_expected))
        }
        Answer::Head { slot, log_hash, is_final: false } => {
            (Promise::P2, slot == 0 || has_log_hash(slot, log_hash))
        }
        Answer::Head { slot, log_hash, is_final: true } => {
            (Promise::P1, slot == final_slot && has_log_hash(slot, log_hash))
        }
        Answer::State { slot, log_hash, root } | Answer::Checkpoint { slot, log_hash, root } => {
            (Promise::P3, get_state(slot, log_hash).is_some_and(|state| state.root == root))
        }
        Answer::Query { slot, log_hash, ref output } => {
            let state = get_state(slot, log_hash);
            (Promise::P3, state.is_some_and(|state| state.query_output == *output))
        }
    }
}
