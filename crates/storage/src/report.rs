//! Answers [`veract_protocol::wire::Request::GetReport`].

use std::sync::Arc;

use veract_protocol::{
    LaneReport, Registry, ReportQuery, Result, Signed, ensure,
    wire::{LaneStatus, Response},
};

use crate::{ledger::Ledger, shared_lane::SharedNode, step::Step};

/// Describes the whole log, and answers once all of it is certified. A report that omitted a block
/// for which this replica has voted would let a client refuse a stored message.
pub fn plan_report(
    query: ReportQuery,
    registry: &Registry,
    node: Arc<SharedNode>,
    ledger: &Ledger,
    membership: u32,
    status: LaneStatus,
) -> Result<Step> {
    let block = ledger.state.metadata();
    ensure!(
        query.get_lane(registry) == block.lane,
        Malformed,
        "query is not for lane {}",
        block.lane
    );
    let get_head = |process: veract_protocol::ProcessId| {
        ledger.state.get_shard(process.shard()).map(|shard| shard.get_head(process))
    };
    let head = query.process.map(get_head).transpose()?;
    let report = LaneReport {
        query,
        membership,
        term: block.term,
        block_time: block.time,
        clock_time: status.time,
        leader: status.leader,
        registry_version: if head.is_none() { ledger.get_registry_version() } else { 0 },
        last_slot: head.map_or(0, |head| head.slot),
        is_spawned: head.is_some_and(|head| head.is_spawned),
        message_slot: None,
    };
    let sign_report = Step::Read(Box::new(move |reader| {
        let message_slot = match query.process.zip(query.message_id) {
            Some(message) => reader.find_slots(&[message])?.pop().flatten(),
            None => None,
        };
        let report = Signed::new(&node.identity, LaneReport { message_slot, ..report });
        Ok(Response::Report(Box::new(report)).into())
    }));
    Ok(Step::AfterCertification(*block, Box::new(sign_report)))
}
