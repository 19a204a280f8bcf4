//! Whether the archive, the checkpoints and the validators can do without a drained storage node. Only
//! a node that answers and is ready confirms anything.

use std::collections::BTreeMap;

use veract_client::Client;
use veract_packets::{LaneReadiness, Request, Response};
use veract_protocol::{Error, Hash, LaneId, NodeId, ProcessId, Registry, ShardId};

use crate::{Observation, list_unready_lanes};

/// A lane stops with fewer.
const MIN_READY_VALIDATOR_COUNT: usize = 2;

/// Returns `None` only if the control lane's leader has confirmed that the archive needs neither `node`
/// nor another drained node. Each call continues that check.
pub async fn fetch_archive_objection(client: &Client, node: NodeId) -> Option<String> {
    let leader = match client.get_lane_status(LaneId::CONTROL).await {
        Ok(status) => status.leader.unwrap_or(node),
        Err(error) => return Some(error.to_string()),
    };
    match client.request_node(leader, LaneId::CONTROL, Request::CheckDrain(node)).await {
        Ok(Response::Done) => None,
        Ok(_) => Some(format!("node {leader} has given an invalid answer")),
        Err(Error::Unavailable(reason)) => Some(reason),
        Err(error) => Some(error.to_string()),
    }
}

/// Returns why the nodes that stay in `registry` may still need a drained one for checkpoints or
/// as a validator. `observations` are those
/// of the staying nodes that have answered. `source` is the drained node, unless it is down.
pub fn find_drain_objection(
    registry: &Registry,
    observations: &BTreeMap<NodeId, Observation>,
    source: Option<NodeId>,
) -> Option<String> {
    for observation in observations.values() {
        let name = &registry.get_node(observation.report.node_id).map_or("", |node| &node.name);
        if is_copying_checkpoints(observation, registry, source) {
            return Some(format!("{name} is copying checkpoints"));
        }
        // A further drain could otherwise take a lane's last validators before their successors are ready.
        if let Some(lane) = list_unready_lanes(registry, &observation.report).first() {
            return Some(format!("{name} is becoming a validator of lane {lane}"));
        }
    }
    let has_majority = |nodes: &[NodeId], confirms: &dyn Fn(&Observation) -> bool| {
        let answers = nodes.iter().filter_map(|node| observations.get(node));
        2 * answers.filter(|observation| confirms(observation)).count() > nodes.len()
    };
    let knows_drain =
        |observation: &Observation| observation.report.registry_version >= registry.version();
    if !has_majority(registry.get_replicas(LaneId::CONTROL), &knows_drain) {
        return Some("no majority of the storage nodes that stay confirms the drain".to_owned());
    }
    let has_checkpoints = |observation: &Observation| {
        observation.report.get_lane_unready_reason().is_none()
            && observation.object_repair.as_ref().is_some_and(|repair| {
                repair.checked_version >= Some(registry.version()) && !repair.has_failed
            })
    };
    let shards = (0..registry.parameters().shard_count).map(ShardId);
    for shard in shards.filter(|_| source.is_some()) {
        let holders = registry.get_object_holders(ProcessId::new(shard, Hash::ZERO));
        if !has_majority(&holders, &has_checkpoints) {
            return Some(format!(
                "no majority of the holders of shard {shard} confirms its checkpoints; start or drain those that are down"
            ));
        }
    }
    let lacks_validators = |lane: &LaneId| {
        let replicas = observations.values().filter_map(|answer| answer.report.find_replica(*lane));
        let ready = replicas
            .filter(|replica| !replica.is_gated && replica.readiness == Some(LaneReadiness::Ready));
        registry.has_validator_subsets() && ready.count() < MIN_READY_VALIDATOR_COUNT
    };
    let lane = registry.parameters().lanes().find(lacks_validators)?;
    Some(format!("lane {lane} has fewer than two ready validators among the nodes that stay"))
}

/// Whether the sender of `observation` has yet to fetch the checkpoints that `registry` moves to it.
/// Of the nodes that have not answered it, only `source` counts.
fn is_copying_checkpoints(
    observation: &Observation,
    registry: &Registry,
    source: Option<NodeId>,
) -> bool {
    // A node that is not ready may never get that registry.
    observation.object_repair.as_ref().is_some_and(|repair| {
        source.is_some_and(|source| repair.unavailable_sources.contains(&source))
            || repair.checked_version < Some(registry.version())
                && (repair.is_copying
                    || observation.is_refilling_objects()
                    || observation.report.ready)
    })
}
