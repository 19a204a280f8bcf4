//! A two-level relay tree for the appends of a lane with many replicas (journal/decisions/relay-tree.md).
//!
//! With `n` followers, the leader sends each block `sqrt(n)` times instead of `n`. Relays pass it on
//! at once to somewhat more followers than a quorum needs, and in batches to the others, which are
//! called deferred. Appends stay unchanged, so to Raft a failed relay is packet loss or reordering.
//! Acknowledgements, heartbeats, probes and refills are direct, and repair whatever a relay loses.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use raft::ProgressState;
use veract_packets::Packet;
use veract_protocol::{LaneId, MILLISECOND, NodeId, compute_moving_average};
use veract_state_machine::Context;

use super::{Completion, Replica, leader::Leadership, messaging::RESPONSE_TIMEOUT, to_raft_id};
use crate::{
    Application, Prepared,
    clock::Uptime,
    membership::RelayGroup,
    wire::{Body, Header, RelayBody, encode_message},
};

/// A lane with more replicas has relays.
pub const DEFAULT_MAX_FAN_OUT: usize = 32;
/// A follower with more unacknowledged blocks may be cut off from its relay.
const MAX_RELAYED_LAG: u64 = 24;
/// A follower that lacks more cuts gets no pushes, because its buffer could not keep them until it
/// needs them. Any other must fetch only a gap, and not keep pace with the load by fetching.
const MAX_PUSHED_LAG: u64 = 256;
/// The followers that are not deferred, as a percentage of a quorum.
const IMMEDIATE_QUORUM_PERCENT: usize = 135;
/// Limits of a batch for deferred followers.
const MAX_DEFERRAL: u64 = 45 * MILLISECOND;
const MAX_DEFERRED_APPENDS: usize = 8;
const MAX_DEFERRED_BYTES: usize = 256 << 10;
/// A follower whose latency exceeds this multiple of the median is avoided as a relay.
const SLOW_RELAY_FACTOR: u64 = 2;
/// The threads that a follower wakes in turn for one vote. Each adds its wakeup latency.
const WAKEUPS_PER_VOTE: u64 = 4;
/// The weight of the previous average in a follower's latency, per heartbeat interval.
const LATENCY_AVERAGE_WEIGHT: u64 = 15;
/// The average of a follower that has just caught up. For some seconds it is thus no relay, is
/// deferred, and comes last as a leader.
const INITIAL_LATENCY: u64 = 1_000 * MILLISECOND;

/// The leader's classification of its followers.
#[derive(Default)]
pub(super) struct RelayPlan {
    average_latencies: BTreeMap<NodeId, u64>,
    slow: BTreeSet<NodeId>,
    deferred: BTreeSet<NodeId>,
}

impl RelayPlan {
    /// Returns the average latency of `node`; the maximum unless it keeps up.
    pub fn get_latency(&self, node: NodeId) -> u64 {
        self.average_latencies.get(&node).copied().unwrap_or(u64::MAX)
    }
}

/// The appends of `leader` that a relay has not yet sent to `recipients`.
pub(super) struct DeferredAppends {
    leader: NodeId,
    recipients: Vec<NodeId>,
    appends: Vec<Bytes>,
    pub deadline: Uptime,
}

fn send_enclosed<C>(
    context: &mut Context<C>,
    recipients: Vec<NodeId>,
    body: RelayBody,
    appends: &[Bytes],
) {
    let bytes = encode_message(&Header::default(), &Body::Relay(body), appends);
    context.broadcast(recipients, Packet::Replication(bytes));
}

impl Replica {
    /// On the leader, divides the replicas that can use pushes into groups, whose first members relay the
    /// pushes of `lane` to the others.
    pub fn list_relay_groups(&self, lane: LaneId) -> Vec<Vec<NodeId>> {
        let Some(Leadership { relay_plan: plan, .. }) = &self.leadership else {
            return Vec::new();
        };
        // Otherwise all replicas would fetch from the lanes' leaders until they have answered.
        let is_term_new = self.is_term_new();
        let mut groups = BTreeMap::<RelayGroup, Vec<NodeId>>::new();
        for (node, group) in &self.membership.relay_groups {
            if is_term_new || self.can_use_pushes(*node) {
                groups.entry(*group).or_default().push(*node);
            }
        }
        // Consecutive lanes choose consecutive members, which spreads the relays evenly.
        let move_relay_first = |mut members: Vec<NodeId>| {
            let compute_cost = |node: &NodeId| {
                let is_fit = plan.average_latencies.contains_key(node) && !plan.slow.contains(node);
                let is_leader = self.priority_peers.contains(node);
                (
                    !self.has_answered_recently(*node),
                    !self.is_relay_eligible(*node),
                    !is_fit,
                    is_leader,
                )
            };
            members.sort_by_cached_key(compute_cost);
            let lowest_cost = compute_cost(&members[0]);
            let candidate_count = members.partition_point(|node| compute_cost(node) == lowest_cost);
            members.swap(0, usize::from(lane.0) % candidate_count);
            members
        };
        groups.into_values().map(move_relay_first).collect()
    }

    /// Defers first the other logs' leaders, whose cores limit the network, and then the slowest.
    /// Priority peers are never deferred.
    pub(super) fn update_relay_plan(&mut self) {
        let Some(plan) = self.leadership.as_ref().map(|leadership| &leadership.relay_plan) else {
            return;
        };
        // At the start of a term, all followers are new.
        let initial_latency = if self.is_term_new() { 0 } else { INITIAL_LATENCY };
        let compute_average = |node: NodeId| {
            let sample = self.peers.get(&node).map_or(0, |peer| peer.header.get_latency())
                + WAKEUPS_PER_VOTE * u64::from(self.get_wakeup_report(node).peak);
            let previous =
                plan.average_latencies.get(&node).copied().unwrap_or(initial_latency.max(sample));
            (node, compute_moving_average(previous, sample, LATENCY_AVERAGE_WEIGHT))
        };
        let eligible = self.list_other_replicas().filter(|node| self.is_relay_eligible(*node));
        let mut followers: Vec<_> = eligible.map(compute_average).collect();
        followers.sort_by_key(|(_, latency)| *latency);
        let median = followers.get(followers.len() / 2).map_or(0, |(_, latency)| *latency);
        let slow = followers.iter().filter(|(node, latency)| {
            *latency > SLOW_RELAY_FACTOR * median || self.has_stalled(*node)
        });
        let slow = slow.map(|(node, _)| *node).collect();
        followers
            .sort_by_key(|(node, _)| self.membership.relay_candidates.binary_search(node).is_err());
        let quorum = raft::majority(self.membership.get_voters().len());
        // Across sites, distance and not sync latency decides which followers make the first quorum.
        let sites =
            BTreeSet::from_iter(self.membership.relay_groups.values().map(|(site, _)| site));
        let immediate_count =
            if sites.len() > 1 { usize::MAX } else { quorum * IMMEDIATE_QUORUM_PERCENT / 100 };
        let deferred = followers.iter().skip(immediate_count);
        let deferred = deferred.map(|(node, _)| *node);
        let deferred = deferred.filter(|node| !self.priority_peers.contains(node)).collect();
        if let Some(leadership) = &mut self.leadership {
            leadership.relay_plan =
                RelayPlan { average_latencies: followers.into_iter().collect(), slow, deferred };
        }
    }

    /// Sends the encoded `append`, through a relay to each group with several healthy `recipients`.
    pub(super) fn distribute_append<C>(
        &self,
        context: &mut Context<C>,
        mut recipients: Vec<NodeId>,
        append: Bytes,
    ) {
        let mut groups = BTreeMap::<RelayGroup, Vec<NodeId>>::new();
        for node in recipients.extract_if(.., |node| self.is_relay_eligible(*node)) {
            groups.entry(self.membership.relay_groups[&node]).or_default().push(node);
        }
        let (group_count, leadership) = (groups.len(), self.leadership.as_ref());
        for group in groups.into_values() {
            let Some(Leadership { relay_plan: plan, .. }) = leadership.filter(|_| group.len() > 1)
            else {
                recipients.extend(group);
                continue;
            };
            context.count("replication_relayed_appends", group.len() as u64);
            let relay = self.select_relay(plan, &group, group_count);
            let others = group.into_iter().filter(|node| *node != relay);
            let (deferred, immediate): (Vec<_>, _) =
                others.partition(|node| plan.deferred.contains(node));
            context.count("replication_deferred_appends", deferred.len() as u64);
            let body = RelayBody::Forward { immediate, deferred };
            send_enclosed(context, vec![relay], body, std::slice::from_ref(&append));
        }
        if !recipients.is_empty() {
            context.count("replication_direct_appends", recipients.len() as u64);
            context.broadcast(recipients, Packet::Replication(append));
        }
    }

    /// Returns whether the followers have not had the time to answer this leader.
    fn is_term_new(&self) -> bool {
        let started_at = self.leadership.as_ref().map_or(0, |leadership| leadership.started_at);
        self.clock.get_elapsed(started_at) < RESPONSE_TIMEOUT
    }

    fn can_use_pushes(&self, node: NodeId) -> bool {
        self.get_responsive_peer(node).is_some_and(|peer| {
            // A follower that waits for blocks has acknowledged nothing in a new term.
            let uncertified_count =
                self.log().get_last().height.saturating_sub(peer.header.certified_height);
            self.get_peer_lag(node).min(uncertified_count) <= MAX_PUSHED_LAG
        })
    }

    /// Returns whether `node` responds and needs only the newest blocks.
    fn is_relay_eligible(&self, node: NodeId) -> bool {
        let progress = self.raft.prs().get(to_raft_id(node));
        progress.is_some_and(|progress| progress.state == ProgressState::Replicate)
            && self.get_peer_lag(node) <= MAX_RELAYED_LAG
            && self.get_responsive_peer(node).is_some()
            && self.membership.relay_groups.contains_key(&node)
    }

    /// Avoids slow nodes and other lanes' leaders. Consecutive lanes choose consecutive members
    /// of the non-empty `group`, which spreads the relays evenly.
    fn select_relay(&self, plan: &RelayPlan, group: &[NodeId], group_count: usize) -> NodeId {
        let candidates = &self.membership.relay_candidates;
        let compute_rank = |node: &NodeId| {
            let offset = usize::from(self.lane.0) * group_count;
            let index = candidates.binary_search(node);
            let distance = index.map_or(usize::MAX, |index| (index + offset) % candidates.len());
            (self.priority_peers.contains(node), plan.slow.contains(node), distance)
        };
        group.iter().copied().min_by_key(compute_rank).expect("a group has a member")
    }

    pub(super) fn handle_relay_message<C: From<Completion>>(
        &mut self,
        context: &mut Context<C>,
        application: &mut impl Application,
        from: NodeId,
        body: RelayBody,
        enclosed: Vec<(Bytes, Prepared)>,
    ) {
        let leader = match body {
            RelayBody::Forward { immediate, deferred } => {
                let [(append, _)] = enclosed.as_slice() else { return };
                let [immediate, deferred] = [immediate, deferred].map(|mut nodes| {
                    nodes.sort_unstable();
                    nodes.dedup();
                    nodes.retain(|node| self.membership.replicas.contains(node));
                    nodes
                });
                self.forward_append(context, from, immediate, deferred, append);
                from
            }
            RelayBody::Forwarded { leader } => leader,
        };
        for (_, append) in enclosed {
            self.handle_message(context, application, leader, append);
        }
    }

    fn forward_append<C>(
        &mut self,
        context: &mut Context<C>,
        leader: NodeId,
        immediate: Vec<NodeId>,
        deferred: Vec<NodeId>,
        append: &Bytes,
    ) {
        // A follower that is no longer deferred needs the earlier appends first.
        if self.deferred_appends.as_ref().is_some_and(|batch| {
            let byte_count: usize = batch.appends.iter().chain([append]).map(Bytes::len).sum();
            batch.leader != leader
                || batch.recipients != deferred
                || batch.appends.len() >= MAX_DEFERRED_APPENDS
                || byte_count > MAX_DEFERRED_BYTES
        }) {
            self.send_deferred_appends(context);
        }
        let body = RelayBody::Forwarded { leader };
        send_enclosed(context, immediate, body, std::slice::from_ref(append));
        if !deferred.is_empty() {
            let deadline = self.clock.uptime + MAX_DEFERRAL;
            let empty =
                DeferredAppends { leader, recipients: deferred, appends: Vec::new(), deadline };
            self.deferred_appends.get_or_insert(empty).appends.push(append.clone());
        }
    }

    pub(super) fn send_deferred_appends<C>(&mut self, context: &mut Context<C>) {
        if let Some(DeferredAppends { leader, recipients, appends, .. }) =
            self.deferred_appends.take()
        {
            send_enclosed(context, recipients, RelayBody::Forwarded { leader }, &appends);
        }
    }
}
