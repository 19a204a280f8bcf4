//! Answers [`veract_packets::Request::GetReport`] and [`veract_packets::Request::GetTip`].

use std::sync::Arc;

use veract_packets::{LaneStatus, Response};
use veract_protocol::{
    BlockMetadata, Error, LaneId, LanePrefix, LaneReport, LaneTip, MILLISECOND, Registry,
    RegistryVersion, ReportQuery, Result, Signed, Timestamp, admission::Head, ensure,
    limits::MAX_TIMESTAMP_SKEW,
};

use crate::{
    shared_lane::{SharedLane, SharedNode},
    state_machine::LaneStateMachine,
    step::Step,
};

/// Describes the whole log, and answers once all of it is certified. A report that omitted a block
/// for which this replica has voted would let a client refuse a stored message.
pub fn plan_report(
    query: ReportQuery,
    registry: &Registry,
    node: Arc<SharedNode>,
    state_machine: &LaneStateMachine,
    membership: Option<u32>,
    status: LaneStatus,
) -> Result<Step> {
    let block = state_machine.state.metadata();
    let report = begin_report(query, registry, block, require_membership(membership)?, &status)?;
    let get_head = |process: veract_protocol::ProcessId| {
        state_machine.state.get_shard(process.shard())?.get_head(process)
    };
    let head = query.process.map(get_head).transpose()?;
    let report = LaneReport {
        registry_version: if head.is_none() {
            state_machine.get_registry_version()
        } else {
            block.registry_version
        },
        last_slot: head.map_or(0, |head| head.slot),
        is_spawned: head.is_some_and(|head| head.is_spawned),
        ..report
    };
    let sign_report = Step::Read(Box::new(move |reader| {
        let message_slot = match query.process.zip(query.message_id) {
            Some((process, id)) => reader.find_message_slot(process, report.last_slot, id)?,
            None => None,
        };
        let report = Signed::new(&node.identity, LaneReport { message_slot, ..report });
        Ok(Response::Report(Box::new(report)).into())
    }));
    Ok(Step::AfterCertification(*block, Box::new(sign_report)))
}

/// Like [`plan_report`], for the committed blocks of a data lane, in which the query's process has `head`.
pub fn sign_committed_report(
    query: ReportQuery,
    (registry, node): (&Registry, &SharedNode),
    (block, head): (&BlockMetadata, Head),
    membership: Option<u32>,
    status: LaneStatus,
) -> Result<Step> {
    let report = begin_report(query, registry, block, require_membership(membership)?, &status)?;
    let report = LaneReport { last_slot: head.slot, is_spawned: head.is_spawned, ..report };
    Ok(Response::Report(Box::new(Signed::new(&node.identity, report))).into())
}

/// Like [`plan_report`], for the height alone. That needs neither the lane's state nor a signature.
pub fn plan_tip(
    registry: &Registry,
    lane: &SharedLane,
    state_machine: &LaneStateMachine,
) -> Result<Step> {
    let (block, membership) =
        (lane.get_voted_block(state_machine), lane.get_replica_state().membership);
    let tip = LaneTip {
        prefix: LanePrefix { recovery_epoch: registry.recovery_epoch(), height: block.height },
        membership: require_membership(membership)?,
        registry_version: match block.lane {
            LaneId::CONTROL => state_machine.get_registry_version(),
            _ => block.registry_version,
        },
    };
    Ok(Step::AfterCertification(block, Box::new(Response::Tip(tip).into())))
}

/// Refuses a read unless the committed blocks include `minimum`.
pub fn require_prefix(
    registry: &Registry,
    state_machine: &LaneStateMachine,
    minimum: LanePrefix,
) -> Result<()> {
    let height = state_machine.committed().height;
    ensure!(
        LanePrefix { recovery_epoch: registry.recovery_epoch(), height }.covers(minimum),
        Unavailable,
        "replica lacks block {} of recovery epoch {}",
        minimum.height,
        minimum.recovery_epoch
    );
    Ok(())
}

/// Returns the fields of a report that follow from the lane's last `block` and from the clock.
pub fn begin_report(
    query: ReportQuery,
    registry: &Registry,
    block: &BlockMetadata,
    membership: u32,
    status: &LaneStatus,
) -> Result<LaneReport> {
    ensure!(
        query.get_lane(registry) == block.lane,
        Malformed,
        "query is not for lane {}",
        block.lane
    );
    Ok(LaneReport {
        query,
        membership,
        term: block.term,
        block_time: block.time,
        clock_time: status.time,
        leader: status.leader,
        registry_version: block.registry_version,
        last_slot: 0,
        is_spawned: false,
        message_slot: None,
    })
}

/// A restart forgets the clock's time, so a message is expired for good only by a block. A leader
/// whose last block is old therefore appends one. Until then it does not name itself in `status`,
/// without which no report's `clock_time` proves an expiry.
pub fn require_recent_block(
    lane: &SharedLane,
    node: &SharedNode,
    state_machine: &LaneStateMachine,
    status: &mut LaneStatus,
) {
    let required_time = status.time.saturating_sub(MAX_TIMESTAMP_SKEW);
    if lane.id != LaneId::CONTROL
        && state_machine.state.metadata().time < required_time
        && status.leader.take_if(|leader| *leader == node.identity.node_id).is_some()
    {
        lane.view.lock().required_block_time = required_time;
    }
}

/// Fails unless a committed block requires `version`. Only blocks raise that requirement, once the
/// schedulers have had their notice, so the leader appends one if its last is not recent.
pub fn enforce_registry_version(
    lane: &SharedLane,
    state_machine: &LaneStateMachine,
    status: &LaneStatus,
    version: RegistryVersion,
) -> Result<()> {
    const EMPTY_BLOCK_INTERVAL: Timestamp = 100 * MILLISECOND;
    let required_version = state_machine.committed().registry_version;
    if required_version >= version {
        return Ok(());
    }
    if lane.id != LaneId::CONTROL && version <= status.registry_version {
        lane.view.lock().required_block_time = status.time.saturating_sub(EMPTY_BLOCK_INTERVAL);
    }
    Err(Error::Unavailable(format!(
        "lane {} still accepts proposals of registry version {required_version}",
        lane.id
    )))
}

/// Refuses a statement about absence while the replica has no `membership` to name in it.
pub fn require_membership(membership: Option<u32>) -> Result<u32> {
    membership.ok_or_else(|| Error::Unavailable("the replica set is changing".to_owned()))
}
