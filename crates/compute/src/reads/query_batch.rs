//! Answers many cheap queries in one task. The caller asks for the others one at a time.

use veract_protocol::{
    Bytes, Signed, Slot, StateAnswer, StateValue, hash_object, limits::TARGET_BATCH_BYTES,
};

use super::cheap_replay::apply_cheap_entries;
use crate::{
    replay::{Replay, Snapshot},
    replay_gate::{MAX_SMALL_ENTRY_FUEL, MAX_SMALL_REPLAY_BYTES},
    tasks::Io,
};

pub enum BatchedQuery {
    /// `None` if the query needs storage.
    Known(Option<Box<Signed<StateAnswer>>>),
    /// The replay has the entries up to `slot`.
    Pending { replay: Box<Replay>, slot: Slot, query: Bytes },
}

/// Runs `queries` with `total_fuel` in all, and returns the states that their replays reached too.
pub fn answer_queries(
    io: &Io,
    queries: Vec<BatchedQuery>,
    mut total_fuel: u64,
) -> (Vec<Option<Signed<StateAnswer>>>, Vec<Snapshot>) {
    let (mut answers, mut snapshots, mut byte_count) = (Vec::new(), Vec::new(), 0);
    for query in queries {
        let answer = match query {
            _ if byte_count >= TARGET_BATCH_BYTES => None,
            BatchedQuery::Known(answer) => answer.map(|answer| *answer),
            BatchedQuery::Pending { mut replay, slot, query } => {
                let (base_slot, budget) =
                    (replay.snapshot.slot(), total_fuel.min(MAX_SMALL_ENTRY_FUEL));
                let mut fuel = budget;
                let answer = answer_query(io, &mut replay, slot, &query, &mut fuel);
                total_fuel -= if answer.is_some() { budget - fuel } else { budget };
                snapshots.extend(Some(replay.snapshot).filter(|state| state.slot() > base_slot));
                answer
            }
        };
        if let Some(StateValue::Query { outcome, .. }) =
            answer.as_ref().map(|signed| &signed.statement.value)
        {
            byte_count += outcome.output.len();
        }
        answers.push(answer);
    }
    (answers, snapshots)
}

fn answer_query(
    io: &Io,
    replay: &mut Replay,
    slot: Slot,
    query: &[u8],
    fuel: &mut u64,
) -> Option<Signed<StateAnswer>> {
    apply_cheap_entries(io.vm(), replay, slot, fuel).ok()?;
    let Snapshot { state, parent } = &replay.snapshot;
    assert_eq!(state.slot(), slot, "the plan has every entry up to the slot");
    let outcome = io.vm().query_with_limits(state, query, *fuel, MAX_SMALL_REPLAY_BYTES).ok()?;
    *fuel = fuel.saturating_sub(outcome.fuel_used);
    let value = StateValue::Query { query: hash_object(query), outcome };
    let (process, log_hash, parent) = (state.id(), state.log_hash(), *parent);
    Some(Signed::new(&io.identity, StateAnswer { process, slot, log_hash, parent, value }))
}
