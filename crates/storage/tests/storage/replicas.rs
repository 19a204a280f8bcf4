//! Runs the replicas of one Raft log on a network without delay or loss.

use std::{mem, rc::Rc, sync::Arc};

use veract_log_store::Store;
use veract_protocol::{LaneId, MILLISECOND, NodeId, Registry, SECOND};
use veract_state_machine::Peer;

use crate::node::{Node, SentPacket};

/// Runs the machines that commit `lane` for two seconds, each on its replica's entry in `stores`.
pub fn run_replicas(registry: &Registry, lane: LaneId, stores: &[Arc<Store>]) {
    run_nodes(registry, lane, registry.get_replicas(lane), stores);
}

/// Runs them on `node_ids`, which need not be in the latest replica set.
pub fn run_nodes(registry: &Registry, lane: LaneId, node_ids: &[NodeId], stores: &[Arc<Store>]) {
    run_network(&mut start_nodes(registry, lane, node_ids, stores), 2 * SECOND, |_| true);
}

pub fn start_nodes(
    registry: &Registry,
    lane: LaneId,
    node_ids: &[NodeId],
    stores: &[Arc<Store>],
) -> Vec<Node> {
    let start_node = |(seed, (id, store)): (u64, (&NodeId, &Arc<Store>))| {
        Node::start(store.clone(), registry, *id, lane, seed)
    };
    (0..).zip(node_ids.iter().zip(stores)).map(start_node).collect()
}

/// Runs each of `nodes` once per millisecond of `duration`, and drops each packet unless it `is_delivered`.
pub fn run_network(
    nodes: &mut [Node],
    duration: u64,
    mut is_delivered: impl FnMut(&SentPacket) -> bool,
) {
    for index in (0..nodes.len()).cycle().take((duration / MILLISECOND) as usize * nodes.len()) {
        let node = &mut nodes[index];
        node.context.now += MILLISECOND;
        node.run_rounds();
        node.run_tasks();
        for sent in mem::take(&mut node.outbox) {
            if is_delivered(&sent)
                && let Some(receiver) =
                    nodes.iter_mut().find(|node| Peer::Node(node.id) == sent.to.peer)
            {
                _ = receiver.receive_packet(
                    sent.from,
                    sent.to.lane,
                    Rc::unwrap_or_clone(sent.packet),
                );
            }
        }
    }
}
