//! A two-level relay tree for the appends and acknowledgements of a wide lane.
//!
//! With `n` followers, the leader exchanges about `2 * sqrt(n)` packets per block instead of
//! `2 * n`, and a commit takes one more round trip (journal/relay-tree.md). Relays pass messages on
//! unchanged, so to Raft a failed relay is packet loss or reordering. Heartbeats, probes and refills
//! are always direct, and repair whatever a relay loses.

use std::collections::BTreeMap;

use bytes::Bytes;
use raft::ProgressState;
use veract_machine::Context;
use veract_protocol::{Height, MILLISECOND, NodeId, wire::Packet};

use super::{Completion, Replica, balancing::is_slow, to_raft_id};
use crate::{
    Application, Prepared,
    clock::Uptime,
    wire::{Body, Header, RaftBody, RelayBody, encode_message},
};

/// An append to fewer followers is sent directly.
const MIN_RELAYED_RECIPIENTS: usize = 32;
/// A follower with more unacknowledged blocks may be cut off from its relay.
const MAX_RELAYED_LAG: u64 = 16;
/// Relays together wait for this percentage of a quorum, so that slow groups are not needed.
const COLLECTED_QUORUM_PERCENT: usize = 130;
/// The longest time for which a relay buffers an acknowledgement.
const COLLECTION_TIMEOUT: u64 = 12 * MILLISECOND;

/// A follower's part in the tree.
#[derive(Default)]
pub(super) struct Relay {
    /// The relay of the last append, possibly this replica; `None` if that append was direct.
    pub collector: Option<NodeId>,
    /// The buffer is sent when this many followers acknowledge a block above `reported_height`.
    required_count: usize,
    reported_height: Height,
    buffer: Option<Buffer>,
}

/// Acknowledgements on their way to `leader`.
struct Buffer {
    leader: NodeId,
    deadline: Uptime,
    messages: Vec<(NodeId, Bytes)>,
    heights: BTreeMap<NodeId, Height>,
}

impl Relay {
    pub fn get_deadline(&self) -> Uptime {
        self.buffer.as_ref().map_or(Uptime::MAX, |buffer| buffer.deadline)
    }

    pub fn send_buffer<C>(&mut self, context: &mut Context<C>) {
        if let Some(Buffer { leader, messages, .. }) = self.buffer.take() {
            let (senders, messages): (_, Vec<_>) = messages.into_iter().unzip();
            send_enclosed(context, vec![leader], RelayBody::Forwarded { senders }, &messages);
        }
    }
}

fn send_enclosed<C>(
    context: &mut Context<C>,
    recipients: Vec<NodeId>,
    body: RelayBody,
    messages: &[Bytes],
) {
    let bytes = encode_message(&Header::default(), &Body::Relay(body), messages);
    context.broadcast(recipients, Packet::Replication(bytes));
}

impl Replica {
    /// Sends the encoded `append`, through relays if it has enough healthy `recipients`.
    pub(super) fn distribute_append<C>(
        &self,
        context: &mut Context<C>,
        mut recipients: Vec<NodeId>,
        append: Bytes,
    ) {
        let healthy_count = recipients.iter().filter(|node| self.is_relay_eligible(**node)).count();
        if healthy_count >= MIN_RELAYED_RECIPIENTS {
            let quorum = raft::majority(self.membership.get_voters().len());
            let median_latency = self.get_median_peer_latency();
            // A group depends only on node ids, since a change of path can reorder appends.
            let group_count = self.membership.replicas.len().isqrt();
            let mut groups = BTreeMap::<usize, Vec<NodeId>>::new();
            for (index, node) in self.membership.replicas.iter().enumerate() {
                if let Ok(position) = recipients.binary_search(node)
                    && self.is_relay_eligible(*node)
                {
                    groups
                        .entry(index % group_count)
                        .or_default()
                        .push(recipients.remove(position));
                }
            }
            for mut group in groups.into_values() {
                let share =
                    (group.len() * quorum * COLLECTED_QUORUM_PERCENT).div_ceil(100 * healthy_count);
                let required_count = share.min(group.len()) as u16;
                let relay = self.select_relay(&group, group_count, median_latency);
                group.retain(|node| *node != relay);
                let body = RelayBody::Forward { recipients: group, required_count };
                send_enclosed(context, vec![relay], body, std::slice::from_ref(&append));
            }
            context.count("replication_relayed_appends", healthy_count as u64);
        }
        if !recipients.is_empty() {
            context.count("replication_direct_appends", recipients.len() as u64);
            context.broadcast(recipients, Packet::Replication(append));
        }
    }

    /// Returns whether `node` responds and needs only the newest blocks.
    fn is_relay_eligible(&self, node: NodeId) -> bool {
        let progress = self.raft.prs().get(to_raft_id(node));
        progress.is_some_and(|progress| progress.state == ProgressState::Replicate)
            && self.get_peer_lag(node) <= MAX_RELAYED_LAG
            && self.get_responsive_peer(node).is_some()
    }

    /// Avoids slow nodes and other lanes' leaders. Consecutive lanes choose consecutive members
    /// of the non-empty `group`, which spreads the relays evenly.
    fn select_relay(&self, group: &[NodeId], group_count: usize, median_latency: u32) -> NodeId {
        let candidates = &self.membership.relay_candidates;
        let compute_rank = |node: &NodeId| {
            let latency = self.peers.get(node).map_or(0, |peer| peer.header.sync_latency);
            let offset = usize::from(self.lane.0) * group_count;
            let index = candidates.binary_search(node);
            let distance = index.map_or(usize::MAX, |index| (index + offset) % candidates.len());
            (is_slow(latency, median_latency), distance)
        };
        group.iter().copied().min_by_key(compute_rank).expect("a group has a member")
    }

    pub(super) fn handle_relay_message<C: From<Completion>>(
        &mut self,
        context: &mut Context<C>,
        application: &mut impl Application,
        from: NodeId,
        body: RelayBody,
        mut enclosed: Vec<(Bytes, Prepared)>,
    ) {
        match body {
            RelayBody::Forward { mut recipients, required_count } => {
                let Some((bytes, append)) = enclosed.pop() else { return };
                recipients.sort_unstable();
                recipients.dedup();
                recipients.retain(|node| self.membership.replicas.contains(node));
                let body = RelayBody::Forwarded { senders: vec![from] };
                send_enclosed(context, recipients, body, &[bytes]);
                self.relay.required_count = required_count.into();
                let collector = Some(self.identity.node_id);
                self.handle_message_via(context, application, from, collector, append);
            }
            RelayBody::Forwarded { senders } => {
                for (sender, (_, message)) in senders.into_iter().zip(enclosed) {
                    self.handle_message_via(context, application, sender, Some(from), message);
                }
            }
            RelayBody::Collect { leader } => {
                if let Some((bytes, message)) = enclosed.pop()
                    && let Body::Raft { body: RaftBody::Acknowledgement { height, .. }, .. } =
                        message.body
                    && self.membership.replicas.contains(&leader)
                {
                    self.buffer_acknowledgement(context, from, leader, height, bytes);
                }
            }
        }
    }

    /// Sends the encoded acknowledgement of `height` back along the path of the last append.
    pub(super) fn route_acknowledgement<C>(
        &mut self,
        context: &mut Context<C>,
        leader: NodeId,
        height: Height,
        message: Bytes,
    ) {
        match self.relay.collector {
            None => context.broadcast(vec![leader], Packet::Replication(message)),
            Some(collector) if collector == self.identity.node_id => {
                self.buffer_acknowledgement(context, collector, leader, height, message)
            }
            Some(collector) => {
                send_enclosed(context, vec![collector], RelayBody::Collect { leader }, &[message])
            }
        }
    }

    fn buffer_acknowledgement<C>(
        &mut self,
        context: &mut Context<C>,
        sender: NodeId,
        leader: NodeId,
        height: Height,
        message: Bytes,
    ) {
        let relay = &mut self.relay;
        if relay.buffer.as_ref().is_some_and(|buffer| buffer.leader != leader) {
            relay.send_buffer(context);
        }
        let buffer = relay.buffer.get_or_insert_with(|| Buffer {
            leader,
            deadline: self.clock.uptime + COLLECTION_TIMEOUT,
            messages: Vec::new(),
            heights: BTreeMap::new(),
        });
        buffer.messages.push((sender, message));
        buffer.heights.insert(sender, height);
        let mut heights: Vec<_> = buffer.heights.values().copied().collect();
        heights.sort_unstable();
        let collected = heights.into_iter().nth_back(relay.required_count.saturating_sub(1));
        if let Some(height) = collected.filter(|height| *height > relay.reported_height) {
            relay.reported_height = height;
            relay.send_buffer(context);
        } else if buffer.messages.len() >= RelayBody::MAX_ENCLOSED_MESSAGES {
            relay.send_buffer(context);
        }
    }
}
