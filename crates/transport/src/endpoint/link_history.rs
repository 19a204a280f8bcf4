//! What monitoring needs to know about a link's past connections.

use std::time::Instant;

use veract_protocol::NodeId;

use super::Endpoint;

#[derive(Clone, Copy, Debug, Default)]
pub struct LinkHistory {
    /// When a dial last failed, if there has been no connection since.
    pub dial_failure_time: Option<Instant>,
    /// How often a new inbound connection replaced one that was still open.
    pub replacement_count: u64,
}

impl Endpoint {
    pub fn list_link_histories(&self) -> Vec<(NodeId, LinkHistory)> {
        self.links.read().iter().map(|(node, link)| (*node, *link.history.lock())).collect()
    }
}
