//! Suspends the validators that are silent, so that the registry gives their lanes substitutes, and
//! resumes them once they can take those lanes back.

use std::collections::{BTreeMap, BTreeSet};

use veract_packets::{LaneReadiness, VALIDATOR_STATUS_INTERVAL};
use veract_protocol::{LaneId, NodeId, NodeStatus, Registry, SECOND};
use veract_replication::timing::STABILITY_PERIOD;

use super::committee_memberships::LivenessChange;
use crate::clock::Uptime;

/// A substitute reads its lane's whole history, so a restart should not cause one.
const SUSPENSION_TIMEOUT: u64 = 60 * SECOND;
/// The silence after which a node does not count among the two that its lanes need.
const URGENT_TIMEOUT: u64 = 5 * VALIDATOR_STATUS_INTERVAL;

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
        let (mut suspended, mut is_urgent) = (BTreeSet::new(), false);
        for lane in registry.parameters().lanes().filter(|_| registry.has_validator_subsets()) {
            let validators = registry.get_validators(lane);
            let lacks_two = validators.iter().filter(is_heard).count() < 2;
            let timeout = if lacks_two { URGENT_TIMEOUT } else { SUSPENSION_TIMEOUT };
            suspended.extend(validators.iter().filter(|node| get_silence(node) >= timeout));
            is_urgent |= lacks_two;
        }
        let has_returned = |node: &&NodeId| {
            let NodeState { heard_at, ready_since } = get_state(node);
            let delay = if is_urgent { 0 } else { STABILITY_PERIOD };
            registry.get_node(**node).is_ok_and(|node| node.status == NodeStatus::Suspended)
                && now < heard_at + URGENT_TIMEOUT
                && ready_since.is_some_and(|since| heard_at >= since + delay)
        };
        let resumed = members.iter().filter(has_returned).copied().collect();
        Some(LivenessChange { suspended, resumed })
            .filter(|change| *change != LivenessChange::default())
    }
}
