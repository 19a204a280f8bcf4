//! The administrator's steps of `veract network add-lanes`.

use rand::RngExt;
use veract_packets::{Packet, Request};
use veract_protocol::{LaneAddition, LaneId, MembershipChange, NodeId, NodeRole, NodeStatus};

use super::generator::{choose_group, draw_duration};
use crate::{Fault, World, layout::choose_value};

/// A run has few processes, so further lanes would only make it slower.
const MAX_RANDOM_LANE_COUNT: u16 = 6;

impl World {
    /// Adds lanes, and opens them once every lane requires their registry version.
    pub fn add_lanes(&mut self, addition: LaneAddition) {
        self.change_membership(MembershipChange::AddLanes(addition));
        self.add_count("sim_added_lanes", addition.lane_count.into());
    }

    pub(crate) fn is_registry_lost(&self, receiver: NodeId, packet: &Packet) -> bool {
        matches!(packet, Packet::Registry(_))
            && self.has_fault(
                |fault| matches!(fault, Fault::RegistryLoss(nodes) if nodes.contains(&receiver)),
            )
    }

    pub(crate) fn describe_closed_lanes(&self) -> Option<String> {
        let range = self.oracle.registry().parameters().get_closed_range()?;
        Some(format!("the lanes from {} on are not open", range.first_lane))
    }

    pub(crate) fn advance_growth(&mut self) {
        let registry = self.oracle.registry().clone();
        let Some(range) = registry.parameters().get_closed_range() else { return };
        let lacks_version = |lane: &LaneId| {
            let last = self.oracle.get_lane_blocks(*lane).last();
            last.is_none_or(|block| block.metadata.registry_version < range.version)
        };
        let lanes = Vec::from_iter(registry.parameters().lanes().filter(lacks_version));
        if lanes.is_empty() && !self.client.has_control_requests() {
            self.change_membership(MembershipChange::OpenLanes);
        }
        for lane in lanes {
            if let Some(leader) = self.find_leader(lane) {
                self.send_request(leader, lane, Request::EnforceRegistryVersion(range.version));
            }
        }
    }
}

pub(super) fn add_random_lanes(world: &mut World) {
    let registry = world.oracle.registry().clone();
    let parameters = registry.parameters();
    if world.client.has_control_requests()
        || parameters.get_closed_range().is_some()
        || parameters.lane_count >= MAX_RANDOM_LANE_COUNT
    {
        return;
    }
    let members = registry.nodes().iter().filter(|node| node.status <= NodeStatus::Suspended);
    let unit_count = members.filter(|node| node.role == NodeRole::Compute).count();
    // One unit may be convicted before the command is applied, which needs enough for every range.
    if parameters.ranges().iter().any(|range| unit_count <= range.committee_size.into()) {
        return;
    }
    let (committee_size, committee_threshold) = match unit_count {
        6.. if world.random.random() => (5, 3),
        _ => (parameters.committee_size, parameters.committee_threshold),
    };
    let [lane_count, shards_per_lane] = [2, 3].map(|limit| world.random.random_range(1..=limit));
    if world.random.random() {
        let role = choose_value(&mut world.random, &[NodeRole::Scheduler, NodeRole::Compute]);
        let (nodes, duration) = (choose_group(world, role), draw_duration(&mut world.random));
        world.inject_fault(Fault::RegistryLoss(nodes), duration);
    }
    world.add_lanes(LaneAddition {
        lane_count,
        shards_per_lane,
        committee_size,
        committee_threshold,
    });
}
