//! Moves leadership to the lane's preferred replica, and off slow, full or draining nodes.

use veract_machine::Context;
use veract_protocol::{MILLISECOND, NodeId, SECOND};

use super::Replica;
use crate::{clock::Uptime, wire::RaftBody};

/// How long a better-ranked replica must be eligible, and a term must last, before a transfer.
const STABILITY_PERIOD: u64 = 3 * SECOND;
/// The longest pause that a failed transfer causes.
const TRANSFER_TIMEOUT: u64 = 200 * MILLISECOND;
const TRANSFER_RETRY_INTERVAL: u64 = 5 * SECOND;
/// A node is slow when its sync latency exceeds `SLOW_FACTOR * reference + SLOW_MARGIN`.
const SLOW_FACTOR: u64 = 3;
const SLOW_MARGIN: u64 = 5 * MILLISECOND;
/// How long a leader must be slow before it resigns.
const SLOW_PERIOD: u64 = 2 * SECOND;
/// A wide lane's leader works much harder than its followers, so a burst alone makes it seem slow.
const WIDE_SLOW_PERIOD: u64 = 8 * SECOND;
/// How long a leader that resigned for slowness refuses transfers.
const DEMOTION_PERIOD: u64 = 120 * SECOND;

/// A transfer in progress. The leader proposes nothing meanwhile.
pub(super) struct Transfer {
    target: NodeId,
    deadline: Uptime,
    is_requested: bool,
}

#[derive(Default)]
pub(super) struct Balancer {
    /// The last sync latency of the previous leader. If this replica is no worse as leader, the
    /// cause is the load and not the machine, and another transfer would gain nothing.
    pub predecessor_latency: u32,
    /// The last time at which this replica led without being slow.
    last_fast_at: Uptime,
    demoted_until: Uptime,
    transfer_retry_at: Uptime,
}

fn is_slow(latency: u32, reference: u32) -> bool {
    u64::from(latency) > SLOW_FACTOR * u64::from(reference) + SLOW_MARGIN
}

impl Replica {
    /// Returns whether this replica would accept a transfer of leadership.
    pub(super) fn can_lead(&self) -> bool {
        self.is_ready()
            && self.can_campaign()
            && !self.is_disk_full()
            && self.clock.uptime >= self.balancer.demoted_until
    }

    fn get_median_peer_latency(&self) -> u32 {
        let peers =
            self.membership.get_voters().iter().filter_map(|node| self.get_responsive_peer(*node));
        let mut latencies: Vec<_> = peers.map(|peer| peer.header.sync_latency).collect();
        latencies.sort_unstable();
        latencies.get(latencies.len() / 2).copied().unwrap_or(u32::MAX)
    }

    pub(super) fn balance_leadership<C>(&mut self, context: &mut Context<C>) {
        let Some(started_at) = self.leadership.as_ref().map(|leadership| leadership.started_at)
        else {
            return;
        };
        let now = self.clock.uptime;
        let median_latency = self.get_median_peer_latency();
        let slow_period = if self.is_wide() { WIDE_SLOW_PERIOD } else { SLOW_PERIOD };
        if !is_slow(
            self.sync_queue.get_latency(now),
            median_latency.max(self.balancer.predecessor_latency / 2),
        ) {
            self.balancer.last_fast_at = now;
        } else if now - self.balancer.last_fast_at.max(started_at) >= slow_period && self.can_lead()
        {
            context.count("replication_slow_leader_demotions", 1);
            self.balancer.demoted_until = now + DEMOTION_PERIOD;
        }
        if now >= self.balancer.transfer_retry_at
            && self.is_past_gate()
            && let Some(target) = self.select_successor(started_at, median_latency)
            && let Some(leadership) = &mut self.leadership
        {
            tracing::info!(lane = %self.lane, successor = %target, "transferring leadership");
            let deadline = now + TRANSFER_TIMEOUT + 4 * u64::from(median_latency).min(SECOND);
            self.balancer.transfer_retry_at = now + TRANSFER_RETRY_INTERVAL;
            leadership.transfer = Some(Transfer { target, deadline, is_requested: false });
        }
    }

    /// Returns the best-ranked eligible replica, from the faster half if possible. A leader that can
    /// stay yields only to the preferred one, since the order of the others is arbitrary.
    fn select_successor(&self, started_at: Uptime, median_latency: u32) -> Option<NodeId> {
        let node_id = self.identity.node_id;
        let is_retained = |node: NodeId| {
            self.membership.get_voters().contains(&node)
                && self.membership.next_set.as_ref().is_none_or(|set| set.contains(&node))
        };
        let can_stay =
            self.can_lead() && is_retained(node_id) && self.membership.ranking.contains(&node_id);
        let period = if can_stay { STABILITY_PERIOD } else { 0 };
        let is_eligible = |node: &NodeId| {
            self.get_responsive_peer(*node).is_some_and(|peer| {
                peer.header.can_lead
                    && !is_slow(peer.header.sync_latency, median_latency)
                    && self.clock.get_elapsed(peer.eligible_since.max(started_at)) >= period
            }) && self.is_caught_up(*node)
                && is_retained(*node)
        };
        let candidate_count = if can_stay { 1 } else { usize::MAX };
        let is_above_median = |node: &NodeId| {
            self.peers.get(node).is_some_and(|peer| peer.header.sync_latency > median_latency)
        };
        let candidates = self.membership.ranking.iter().copied().take(candidate_count);
        candidates.filter(is_eligible).min_by_key(is_above_median)
    }

    /// Asks the target to campaign once it holds every block and all are certified.
    pub(super) fn advance_transfer<C>(&mut self, context: &mut Context<C>) {
        let Some(mut transfer) =
            self.leadership.as_mut().and_then(|leadership| leadership.transfer.take())
        else {
            return;
        };
        if self.clock.uptime >= transfer.deadline {
            return;
        }
        if !transfer.is_requested
            && self.get_uncertified_count() == 0
            && self.get_peer_lag(transfer.target) == 0
        {
            transfer.is_requested = true;
            context.count("replication_leader_transfers", 1);
            self.announce_certificate(context);
            self.send_raft_message(context, vec![transfer.target], RaftBody::TimeoutNow);
        }
        if let Some(leadership) = &mut self.leadership {
            leadership.transfer = Some(transfer);
        }
    }
}
