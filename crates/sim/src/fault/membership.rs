//! The administrator.

use rand::RngExt;
use veract_protocol::{
    AdministratorCommand, MembershipChange, NodeRole, NodeStatus,
    testing::{build_descriptor, derive_key},
    wire::Request,
};

use super::generator::ROLES;
use crate::{World, layout::choose_value};

impl World {
    /// Submits `change` until it is certified. The previous change must be certified already.
    pub fn change_membership(&mut self, change: MembershipChange) {
        let (registry, key) = (self.oracle.registry(), derive_key("administrator"));
        let command = AdministratorCommand::sign(
            registry.network_id(),
            &key,
            registry.command_count(),
            change,
        );
        self.client.queue_control_request(Request::ChangeMembership(command));
        self.add_count("sim_membership_changes", 1);
    }

    pub(super) fn change_random_membership(&mut self) {
        if self.client.has_control_requests() {
            return;
        }
        let role = choose_value(&mut self.random, &ROLES);
        let mut members = self.list_nodes(role);
        let descriptor = build_descriptor(role, members.len());
        members.retain(|id| {
            self.oracle.registry().nodes()[usize::from(id.0)].status <= NodeStatus::Suspended
        });
        // One scheduler and one compute unit may still be convicted.
        let minimum_count = match role {
            NodeRole::Scheduler => 2,
            NodeRole::Compute => 4,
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
