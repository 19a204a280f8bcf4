//! Suspends the validators that are silent, so that the registry gives their lanes substitutes, and
//! resumes them once they can take those lanes back.

use std::collections::BTreeMap;

use veract_packets::{LaneReadiness, VALIDATOR_STATUS_INTERVAL};
use veract_protocol::{LaneId, NodeId, NodeStatus, Registry, SECOND};
use veract_replication::timing::STABILITY_PERIOD;

use super::committee_memberships::LivenessChange;
use crate::clock::Uptime;

/// A substitute reads its lane's whole history, so a restart should not cause one.
const SUSPENSION_TIMEOUT: u64 = 60 * SECOND;
/// The silence after which a node does not count among the two that its lanes need.
const URGENT_TIMEOUT: u64 = 5 * VALIDATOR_STATUS_INTERVAL;
/// Nodes that fail together sent their last statuses at different times, and are suspended together.
const JOINT_FAILURE_TIMEOUT: u64 = 3 * VALIDATOR_STATUS_INTERVAL;

#[derive(Clone, Copy, Default)]
struct NodeState {
    heard_at: Uptime,
    /// Since when it has been ready in all its lanes, without a gap.
    ready_since: Option<Uptime>,
}

#[derive(Default)]
pub struct ValidatorLiveness {
    nodes: BTreeMap<NodeId, NodeState>,
    /// The last time at which no status was expected.
    idle_at: Uptime,
}

impl ValidatorLiveness {
    pub fn handle_status(
        &mut self,
        registry: &Registry,
        now: Uptime,
        node: NodeId,
        lanes: &[LaneReadiness],
    ) {
        let is_ready = registry.parameters().lanes().zip(lanes).all(|(lane, readiness)| {
            *readiness == LaneReadiness::Ready || !registry.is_assigned_validator(lane, node)
        });
        let state = self.nodes.entry(node).or_default();
        let since = state.ready_since.filter(|_| now < state.heard_at + URGENT_TIMEOUT);
        *state = NodeState { heard_at: now, ready_since: is_ready.then_some(since.unwrap_or(now)) };
    }

    pub fn find_change(&mut self, registry: &Registry, now: Uptime) -> Option<LivenessChange> {
        if !registry.has_validator_subsets() {
            self.idle_at = now;
        }
        let get_state = |node: &NodeId| self.nodes.get(node).copied().unwrap_or_default();
        let get_silence = |node: &NodeId| now - get_state(node).heard_at.max(self.idle_at);
        let is_heard = |node: &&NodeId| get_silence(node) < URGENT_TIMEOUT;
        let members = registry.get_replicas(LaneId::CONTROL);
        // Otherwise this node may be the one that is cut off, or the tier is starting.
        if 2 * members.iter().filter(is_heard).count() <= members.len() {
            return None;
        }
        let lanes = || registry.parameters().lanes().map(|lane| registry.get_validators(lane));
        let has_status = |node: &NodeId, status| {
            registry.get_node(*node).is_ok_and(|node| node.status == status)
        };
        let is_urgent = lanes().any(|validators| validators.iter().filter(is_heard).count() < 2);
        // After such a failure every silent node is suspended, so that none becomes a substitute.
        let is_due = |node: &&NodeId| match is_urgent {
            true => {
                get_silence(node) >= JOINT_FAILURE_TIMEOUT && has_status(node, NodeStatus::Active)
            }
            false => {
                get_silence(node) >= SUSPENSION_TIMEOUT
                    && lanes().any(|validators| validators.contains(node))
            }
        };
        let suspended = members.iter().filter(is_due).copied().collect();
        let has_returned = |node: &&NodeId| {
            let NodeState { heard_at, ready_since } = get_state(node);
            let delay = if is_urgent { 0 } else { STABILITY_PERIOD };
            has_status(node, NodeStatus::Suspended)
                && now < heard_at + URGENT_TIMEOUT
                && ready_since.is_some_and(|since| heard_at >= since + delay)
        };
        let resumed = members.iter().filter(has_returned).copied().collect();
        Some(LivenessChange { suspended, resumed })
            .filter(|change| *change != LivenessChange::default())
    }
}
