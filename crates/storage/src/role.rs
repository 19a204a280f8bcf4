//! Creates the machines of a storage node, and selects the one for each packet.

use std::sync::Arc;

use veract_archive::{Archive, ArchiveOptions};
use veract_log_store::Store;
use veract_packets::{Packet, Request};
use veract_protocol::{Identity, LaneId, Registry, Result, admission::CacheLimits};
use veract_replication::{DiskOrigin, ObservedCertificates};
use veract_state_machine::{Peer, Role};

use crate::{
    StorageMachine, shared_lane::SharedNode, step::get_request_machine,
    validators::get_query_machine,
};

pub struct StorageRole {
    node: Arc<SharedNode>,
    is_speculative: bool,
}

impl StorageRole {
    pub fn new(identity: Identity, store: Arc<Store>) -> Self {
        Self { node: Arc::new(SharedNode::new(identity, store)), is_speculative: true }
    }

    /// Sets whether this node, as a lane's leader, sends blocks to compute units before they are
    /// certified. That is the default (journal/decisions/speculation.md).
    pub fn with_speculation(self, is_speculative: bool) -> Self {
        Self { is_speculative, ..self }
    }

    /// Uses relays for more than `max_fan_out` replicas. Tests lower it, so that a few nodes run
    /// the code of a hundred.
    pub fn with_max_fan_out(mut self, max_fan_out: usize) -> Self {
        self.get_unshared_node().max_fan_out = max_fan_out;
        self
    }

    /// Sets which rows of the admission state stay in memory. Tests lower the limits.
    pub fn with_cache_limits(mut self, limits: CacheLimits) -> Self {
        self.get_unshared_node().cache_limits = limits;
        self
    }

    /// Tells the restart gates whether a backup has filled the store.
    pub fn with_disk_origin(mut self, disk_origin: DiskOrigin) -> Self {
        self.get_unshared_node().disk_origin = disk_origin;
        self
    }

    /// Makes the restart gates wait for the certificate queries of `observed_certificates`, and check their certificates.
    pub fn with_observed_certificates(
        mut self,
        observed_certificates: Arc<ObservedCertificates>,
    ) -> Self {
        self.get_unshared_node().observed_certificates = Some(observed_certificates);
        self
    }

    /// Makes this node take part in the archive, on a tier that is large enough for `options`.
    pub fn with_archive(mut self, options: ArchiveOptions) -> Self {
        let node = self.get_unshared_node();
        node.archive = Some(Archive::new(node.identity.clone(), node.store.clone(), options));
        self
    }

    pub fn archive(&self) -> Option<&Arc<Archive>> {
        self.node.archive.as_ref()
    }

    fn get_unshared_node(&mut self) -> &mut SharedNode {
        Arc::get_mut(&mut self.node).expect("options are set before the first machine starts")
    }
}

impl Role for StorageRole {
    type Machine = StorageMachine;

    /// Returns the Raft logs and the archive. The other machines start with their first event.
    fn list_lanes(&self, registry: &Registry) -> Vec<LaneId> {
        let (parameters, node_id) = (registry.parameters(), self.node.identity.node_id);
        let lanes = [LaneId::CONTROL].into_iter().chain(parameters.lanes());
        // Only storage nodes send packets to the log of cuts, and all that run may be draining.
        let is_active_in_cuts = || {
            let certificate = self.node.store.open_lane(LaneId::CUTS).get_certificate();
            let sets = registry.get_replica_sets(LaneId::CUTS);
            let set = certificate.and_then(|last| sets.get(last.vote.membership as usize));
            set.is_some_and(|set| set.contains(&node_id))
        };
        // A drained node serves its checkpoints' objects through the control lane.
        let lanes = lanes.filter(|lane| {
            *lane == LaneId::CONTROL
                || registry.get_replicas(*lane).contains(&node_id)
                || parameters.has_cuts() && is_active_in_cuts()
        });
        let mut logs = Vec::from_iter(lanes.map(|lane| parameters.get_committing_lane(lane)));
        logs.dedup();
        logs.extend(self.node.get_archive(registry).map(|_| LaneId::ARCHIVE));
        logs
    }

    fn route_packet(
        &self,
        registry: &Registry,
        peer: Peer,
        lane: LaneId,
        packet: &Packet,
    ) -> Option<LaneId> {
        if let (Packet::Archive(_), _) | (Packet::AcceptDataLoss, LaneId::ARCHIVE) = (packet, lane)
        {
            return self.node.get_archive(registry).map(|_| LaneId::ARCHIVE);
        }
        let parameters = registry.parameters();
        let exists = lane == LaneId::CONTROL
            || lane.0 < parameters.lane_count
            || (lane == LaneId::CUTS && parameters.has_cuts());
        exists.then(|| match packet {
            // A cursor needs no work but the leader's, in whose inbox its bytes count.
            Packet::Request { request, .. } if matches!(**request, Request::AppendCursor(_)) => {
                lane
            }
            Packet::Request { .. } => get_request_machine(peer),
            Packet::ValidatorRequest { id, .. } | Packet::Response { id, .. }
                if lane.0 < parameters.lane_count =>
            {
                get_query_machine(*id)
            }
            Packet::AcceptDataLoss => parameters.get_committing_lane(lane),
            _ => lane,
        })
    }

    fn create_machine(
        &self,
        lane: LaneId,
        registry: &Registry,
        seed: u64,
    ) -> Result<StorageMachine> {
        StorageMachine::new(self.node.clone(), registry, lane, seed, self.is_speculative)
    }
}
