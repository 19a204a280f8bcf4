//! The handshakes and timeouts of connections between nodes, if the layout has them.

use veract_protocol::{MILLISECOND, NodeId, SECOND};
use veract_state_machine::Peer;

use super::{Event, World, jobs::Job};
use crate::{costs::HANDSHAKE_COST, network::CONNECTION_ROUND_TRIPS};

/// The transport's timeouts for unacknowledged data, and for a dial.
const STALL_TIMEOUT: u64 = 3 * SECOND;
const CONNECT_TIMEOUT: u64 = 1_500 * MILLISECOND;

impl World {
    /// Connects the ends of `link` if necessary, and returns the time until the handshake ends.
    pub(super) fn open_connection(&mut self, link: (Peer, Peer)) -> u64 {
        let Some((source, target)) = self.select_node_link(link) else { return 0 };
        let key = sort_pair(source, target);
        if !self.network.connections.contains_key(&key) && self.nodes[&target].process.is_some() {
            let trip_time =
                self.layout.network_delay / 2 + self.layout.get_site_delay(link.0, link.1);
            self.network.connections.insert(key, self.now + 2 * CONNECTION_ROUND_TRIPS * trip_time);
            for (node, peer) in [(source, link.1), (target, link.0)] {
                let thread = self.get_connection_thread(peer);
                self.add_job(node, thread, HANDSHAKE_COST, Job::Transmission);
            }
        }
        self.network.connections.get(&key).map_or(0, |ready_at| ready_at.saturating_sub(self.now))
    }

    /// Records that `link` has lost a packet silently.
    pub(super) fn start_stall_timeout(&mut self, link: (Peer, Peer)) {
        if let Some((source, target)) = self.select_node_link(link)
            && self.network.stalled_links.insert((source, target))
        {
            let is_connected = self.network.connections.contains_key(&sort_pair(source, target));
            let timeout = if is_connected { STALL_TIMEOUT } else { CONNECT_TIMEOUT };
            self.schedule_event(self.now + timeout, Event::StallTimeout(source, target));
        }
    }

    pub(super) fn close_stalled_connection(&mut self, node: NodeId, peer: NodeId) {
        self.network.stalled_links.remove(&(node, peer));
        self.network.connections.remove(&sort_pair(node, peer));
        self.report_disconnect(node, Peer::Node(peer));
    }

    fn select_node_link(&self, link: (Peer, Peer)) -> Option<(NodeId, NodeId)> {
        let (Peer::Node(source), Peer::Node(target)) = link else { return None };
        self.layout.has_connections.then_some((source, target))
    }
}

fn sort_pair(first: NodeId, second: NodeId) -> (NodeId, NodeId) {
    (first.min(second), first.max(second))
}
