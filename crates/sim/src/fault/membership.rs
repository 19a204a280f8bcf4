//! The administrator.

use rand::RngExt;
use veract_packets::Request;
use veract_protocol::{
    AdministratorCommand, LaneId, MembershipChange, NodeId, NodeRole, NodeStatus,
    policy::{PolicyAction, PolicyCommand},
    testing::{build_descriptor, derive_key},
};

use super::generator::ROLES;
use crate::{Lie, World, layout::choose_value};

impl World {
    /// Submits `change` until it is certified. The previous change must be certified already.
    pub fn change_membership(&mut self, change: MembershipChange) {
        let (registry, key) = (self.oracle.registry(), derive_key("administrator"));
        let command = AdministratorCommand::sign(
            registry.history_id(),
            &key,
            registry.command_count(),
            change,
        );
        self.client.queue_control_request(Request::ChangeMembership(command));
        self.add_count("sim_membership_changes", 1);
    }

    /// Submits `action` under the key named `signer` until it is certified, and returns its sequence number.
    pub fn change_policy(&mut self, signer: &str, action: PolicyAction) -> u64 {
        let (registry, key) = (self.oracle.registry(), derive_key(signer));
        let sequence = registry.policy().get_next_sequence(&key.public_key());
        let command = PolicyCommand::sign(registry.history_id(), &key, sequence, action);
        self.client.queue_control_request(Request::ChangePolicy(command));
        sequence
    }

    /// Returns a draining storage node once every lane has left it. More genesis nodes remain than
    /// may lose their disks, since a starting node asks those for the registry.
    fn find_removable_storage_node(&self) -> Option<NodeId> {
        const MIN_GENESIS_NODE_COUNT: usize = 3;
        let registry = self.oracle.registry();
        let has_moved = |lane: LaneId| {
            let membership = registry.get_replica_sets(lane).len() as u64 - 1;
            registry.get_replicas(lane).iter().all(|node| {
                self.get_gauge(*node, lane, "replication_membership") == Some(membership)
                    && self.get_gauge(*node, lane, "replication_is_changing_membership") == Some(0)
            })
        };
        let nodes = registry
            .nodes()
            .iter()
            .filter(|node| node.role == NodeRole::Storage && node.can_connect());
        let drained = nodes.clone().find(|node| node.status == NodeStatus::Draining)?.id;
        let remaining = nodes.filter(|node| {
            node.id != drained && usize::from(node.id.0) < registry.genesis().nodes.len()
        });
        let mut lanes = registry.parameters().lanes().chain([LaneId::CONTROL]);
        (remaining.count() >= MIN_GENESIS_NODE_COUNT && lanes.all(has_moved)).then_some(drained)
    }

    pub(super) fn change_random_membership(&mut self) {
        if self.client.has_control_requests() {
            return;
        }
        if let Some(node) = self.find_removable_storage_node() {
            return self.change_membership(MembershipChange::Remove(node));
        }
        let role = choose_value(&mut self.random, &ROLES);
        let mut members = self.list_nodes(role);
        let descriptor = build_descriptor(role, members.len());
        members.retain(|id| {
            self.oracle.registry().nodes()[usize::from(id.0)].status <= NodeStatus::Suspended
                && self.nodes[id].lie != Some(Lie::ForgeCheckpoint)
        });
        // One scheduler and one compute unit may still be convicted.
        let minimum_count = match role {
            NodeRole::Scheduler => 2,
            NodeRole::Compute => {
                let ranges = self.oracle.registry().parameters().ranges().iter();
                ranges.map(|range| usize::from(range.committee_size) + 1).fold(4, usize::max)
            }
            NodeRole::Storage => self.layout.parameters.replication_factor.unwrap_or(3).into(),
        };
        let node = choose_value(&mut self.random, &members);
        let change = if members.len() <= minimum_count || self.random.random_bool(0.3) {
            MembershipChange::Add(descriptor)
        } else if role == NodeRole::Storage || self.random.random() {
            MembershipChange::Drain(node)
        } else {
            MembershipChange::Remove(node)
        };
        self.change_membership(change);
    }
}
