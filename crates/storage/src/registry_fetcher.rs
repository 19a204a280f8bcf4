//! Fetches the registry from other storage nodes while the control lane's log cannot supply it.
//!
//! A node connects only with the nodes in its registry. After the loss of its disk or a long
//! partition it may not know the leader, or the members whose answers its restart gate needs.

use veract_packets::Request;
use veract_protocol::{LaneId, NodeId};
use veract_state_machine::{Address, CONTROL_HEARTBEAT_INTERVAL, Instant};

use crate::Context;

pub struct RegistryFetcher {
    node_id: NodeId,
    next_request: Instant,
    next_index: usize,
}

impl RegistryFetcher {
    pub fn new(node_id: NodeId) -> Self {
        Self { node_id, next_request: 0, next_index: node_id.0.into() }
    }

    /// Asks the next replica in rotation for later registry records, if a request is due.
    pub fn request_update(&mut self, context: &mut Context) {
        if context.now < self.next_request {
            return;
        }
        self.next_request = context.now + CONTROL_HEARTBEAT_INTERVAL;
        self.next_index += 1;
        let replicas = context.registry.get_replicas(LaneId::CONTROL);
        let replica = replicas[self.next_index % replicas.len()];
        if replica != self.node_id {
            let request = Request::GetRegistry { after_version: context.registry.version() };
            context.send_request(Address::for_node(replica, LaneId::CONTROL), 0, request);
        }
    }
}
