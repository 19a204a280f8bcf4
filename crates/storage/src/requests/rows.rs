//! Answers a scheduler's request for the rows that its grant has omitted.

use veract_packets::{Response, RowQuery};
use veract_protocol::{Result, admission::RowSource, ensure};

use crate::{state_machine::LaneStateMachine, state_reader::StateReader, step::Step};

/// The answer is from one state, so it takes a single step. A worker reads the stored rows.
pub fn plan_rows(query: RowQuery, state: &mut StateReader) -> Result<Step> {
    let read_resident = |state_machine: &LaneStateMachine| {
        check_grant(state_machine, &query)?;
        let find_row = |(shard, key): &(_, _)| {
            let row = state_machine.state.get_shard(*shard)?.find_resident_row(*key);
            Ok((state_machine.state.get_shard_index(*shard) as u16, *key, row))
        };
        let rows = query.keys.iter().map(find_row).collect::<Result<Vec<_>>>()?;
        Ok((rows, state_machine.row_files().clone()))
    };
    let (rows, files) = state.read(query.keys.len(), read_resident)?;
    Ok(Step::ReadObjects(Box::new(move || {
        let rows = rows.into_iter().map(|(shard_index, key, row)| match row {
            None => files.read_row(shard_index, key),
            row => Ok(row),
        });
        Ok(Response::Rows(rows.collect::<Result<_>>()?).into())
    })))
}

/// An uncommitted copy of the grant may follow other blocks than the certified one does. Later proposals
/// than the query's change only rows that the scheduler holds.
fn check_grant(state_machine: &LaneStateMachine, query: &RowQuery) -> Result<()> {
    let active = state_machine.state.grants().get(&query.grant);
    ensure!(
        active.is_some_and(|active| active.grant.epoch <= state_machine.committed().height
            && active.next_sequence >= query.certified_count),
        Unavailable,
        "this replica lacks grant {} with {} proposals",
        query.grant,
        query.certified_count
    );
    Ok(())
}
