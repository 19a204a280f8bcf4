//! What a replica tells its owner about the other replicas, for work that the log does not order.

use veract_protocol::{GenerationNumber, Height, LeaderInstance, NodeId};

use super::Replica;
use crate::{OtherRoles, timing::HEARTBEAT_INTERVAL};

impl Replica {
    /// Identifies this process. It changes if another process with the same key supersedes it.
    pub fn get_leader_instance(&self) -> LeaderInstance {
        self.build_leader_instance(self.identity.node_id)
    }

    /// On the leader, returns the processes of the latest replica set that could lead. The fastest
    /// come first, and the leader of the other shared log last. Demoted ones count if there is no other.
    pub fn list_candidates(&self) -> Vec<LeaderInstance> {
        let can_lead = |node: &NodeId| match *node == self.identity.node_id {
            true => self.can_lead(),
            false => self.is_caught_up(*node) && self.peers[node].header.can_lead,
        };
        let mut nodes = Vec::from_iter(self.membership.ranking.iter().copied().filter(can_lead));
        if nodes.is_empty() {
            let is_operational = |node: &NodeId| match *node == self.identity.node_id {
                true => self.is_operational(),
                false => self.is_caught_up(*node) && self.peers[node].header.is_operational,
            };
            nodes.extend(self.membership.ranking.iter().copied().filter(is_operational));
        }
        let plan = self.leadership.as_ref().map(|leadership| &leadership.relay_plan);
        nodes.sort_by_cached_key(|node| {
            let roles =
                self.peers.get(node).map(|peer| peer.header.other_roles).unwrap_or_default();
            (roles.leads_shared_log, plan.map(|plan| plan.get_latency(*node)), *node)
        });
        nodes.into_iter().map(|node| self.build_leader_instance(node)).collect()
    }

    /// On the leader, returns whether `node` has answered within the last two heartbeats.
    pub fn has_answered_recently(&self, node: NodeId) -> bool {
        node == self.identity.node_id
            || self.peers.get(&node).is_some_and(|peer| {
                !peer.is_disconnected
                    && self.clock.get_elapsed(peer.received_at) < 2 * HEARTBEAT_INTERVAL
            })
    }

    /// On the leader, returns the microseconds since `process` last said that it could lead.
    pub fn get_candidate_silence(&self, process: LeaderInstance) -> u64 {
        if process == self.get_leader_instance() && self.can_lead() {
            return 0;
        }
        let peer = self.peers.get(&process.node).filter(|peer| peer.header.can_lead);
        peer.filter(|_| self.build_leader_instance(process.node) == process)
            .map_or(u64::MAX, |peer| self.clock.get_elapsed(peer.received_at))
    }

    pub fn has_recent_quorum(&self) -> bool {
        self.membership.has_quorum(|node| self.has_answered_recently(node))
    }

    /// On the leader, returns whether `process` answers, but has no certificate for `height` yet.
    pub fn is_catching_up(&self, process: LeaderInstance, height: Height) -> bool {
        let header = self.peers.get(&process.node).map(|peer| &peer.header);
        self.build_leader_instance(process.node) == process
            && self.has_answered_recently(process.node)
            && header.is_some_and(|header| header.certified_height < height)
    }

    /// The nodes of the active replica sets and of the next one.
    pub fn replicas(&self) -> impl ExactSizeIterator<Item = NodeId> {
        self.membership.replicas.iter().copied()
    }

    /// The nodes of the last certified replica set and of all later ones.
    pub fn members(&self) -> impl Iterator<Item = NodeId> {
        self.membership.members.iter().copied()
    }

    /// Names the peers for which others wait. They are not deferred, and are last to relay.
    pub fn set_priority_peers(&mut self, nodes: impl IntoIterator<Item = NodeId>) {
        self.priority_peers = nodes.into_iter().collect();
    }

    /// On the leader, sends the priority peers the certificate of the next block as soon as it exists.
    pub fn expedite_next_certificate(&mut self) {
        let height = self.log().get_last().height + 1;
        self.leadership.iter_mut().for_each(|leadership| leadership.awaited_height = Some(height));
    }

    /// Sets what else this node leads. The leaders of shared logs avoid nodes with other roles.
    pub fn set_other_roles(&mut self, roles: OtherRoles) {
        self.other_roles = roles;
    }

    /// Sets the generation of the last certified cut, which every message tells the other replicas.
    pub fn set_certified_generation(&mut self, generation: GenerationNumber) {
        self.certified_generation = generation;
    }

    /// On a follower, returns the generation of its leader's last certified cut. The log may lack it.
    pub fn get_leader_generation(&self) -> Option<GenerationNumber> {
        Some(self.peers.get(&self.get_leader()?)?.header.certified_generation)
    }

    /// Sets whether the owner holds everything that the log refers to. Until it does, this replica
    /// neither campaigns nor answers clients.
    pub fn set_application_complete(&mut self, is_complete: bool) {
        self.is_application_complete = is_complete;
    }

    fn build_leader_instance(&self, node: NodeId) -> LeaderInstance {
        LeaderInstance { node, incarnation: self.incarnations.get(node).nonce }
    }
}
