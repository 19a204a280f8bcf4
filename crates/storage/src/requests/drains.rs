//! Whether the archive and the full copies can do without the disks of storage nodes that leave.

use veract_archive::{Archive, DrainRequest, get_failure_tolerance};
use veract_packets::Response;
use veract_protocol::{Height, LaneId, NodeId, NodeStatus, Registry, Result, ensure};
use veract_replication::get_rollback_tolerance;
use veract_state_machine::Instant;

use crate::{reader::convert_store_error, shared_lane::SharedNode, step::Step};

/// Answers [`veract_packets::Request::VerifySegment`], which was addressed to `lane`.
pub fn plan_segment_check(
    lane: LaneId,
    log: LaneId,
    height: Height,
    registry: &Registry,
    node: &SharedNode,
) -> Result<Step> {
    let is_served = log == lane || log == registry.parameters().get_committing_lane(lane);
    ensure!(is_served, Malformed, "a replica of lane {lane} does not verify log {log}");
    let log = node.store.open_lane(log);
    Ok(Step::ReadObjects(Box::new(move || {
        let height = log.verify_segment(height).map_err(convert_store_error)?;
        Ok(Response::VerifiedHeight { height, committed_height: log.get_committed_height() }.into())
    })))
}

pub fn check_drain(
    id: NodeId,
    registry: &Registry,
    node: &SharedNode,
    now: Instant,
) -> Result<Response> {
    let is_drained = registry.get_node(id).is_ok_and(|node| node.status >= NodeStatus::Draining);
    ensure!(is_drained, Unavailable, "node {id} is not drained in this registry");
    if let Some(archive) = node.get_archive(registry) {
        check_archive(archive, registry, id, now)?;
    }
    Ok(Response::Done)
}

/// Fails while the archive may need the disk of `leaving_node`, or that of a drained node.
pub fn check_archive(
    archive: &Archive,
    registry: &Registry,
    leaving_node: NodeId,
    now: Instant,
) -> Result<()> {
    let mut staying_nodes = registry.get_replicas(LaneId::CUTS).to_vec();
    staying_nodes.retain(|node| *node != leaving_node);
    let member_count = staying_nodes.len();
    let spare_count = get_rollback_tolerance(member_count).min(get_failure_tolerance(member_count));
    let set_count = registry.get_replica_sets(LaneId::CUTS).len();
    archive.check_drain(DrainRequest { staying_nodes, spare_count, set_count }, now)
}
