//! Moves leadership off slow, stalling, full or draining nodes, and spreads the leaders over the nodes.
//!
//! The voters' measurements decide what is slow: a leader compares itself with their median.

use veract_protocol::{LaneId, MILLISECOND, NodeId, SECOND, Term};
use veract_state_machine::Context;

use super::Replica;
use crate::{
    clock::Uptime,
    timing::{HEARTBEAT_INTERVAL, STABILITY_PERIOD},
    wire::{Header, RaftBody},
};

/// The longest pause that each step of a failed transfer causes, apart from round trips.
const TRANSFER_TIMEOUT: u64 = 200 * MILLISECOND;
const TRANSFER_RETRY_INTERVAL: u64 = 5 * SECOND;
/// A node is slow when its latency exceeds `SLOW_FACTOR * reference + SLOW_MARGIN`.
const SLOW_FACTOR: u64 = 3;
const SLOW_MARGIN: u64 = 10 * MILLISECOND;
/// With longer commits, an election costs more than another role on the leader's node does.
const MAX_ESCAPE_COMMIT_LATENCY: u64 = 50 * MILLISECOND;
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
    /// The last latency of the previous leader. If this replica is no worse as leader, the cause is
    /// the load and not the machine, and another transfer would gain nothing.
    pub predecessor_latency: u64,
    /// The time for which this replica has been slow as leader. At `n` times the limit, that of its
    /// threads and links counts `n`-fold. A stall of its disk does not, because no quorum needs it.
    slow_time: u64,
    /// The last time at which it was slower than its peers.
    last_slow_at: Uptime,
    demoted_until: Uptime,
    excluded_until: Uptime,
    transfer_retry_at: Uptime,
    /// The term that this replica has resigned from, and until when it tries to transfer it.
    resignation: Option<(Term, Uptime)>,
}

fn compute_limit(reference: u64) -> u64 {
    reference.saturating_mul(SLOW_FACTOR).saturating_add(SLOW_MARGIN)
}

fn is_slow(latency: u64, reference: u64) -> bool {
    latency > compute_limit(reference)
}

impl Replica {
    /// Returns whether this replica would accept a transfer of leadership.
    pub(super) fn can_lead(&self) -> bool {
        self.is_operational() && self.clock.uptime >= self.balancer.demoted_until
    }

    pub(super) fn is_operational(&self) -> bool {
        self.is_ready()
            && self.can_campaign()
            && !self.is_backfilling
            && !self.is_disk_full()
            && !self.is_disk_hung()
    }

    /// Returns whether a follower's fsync has taken seconds, and far longer than its leader's do. Disks
    /// that are all slow thus keep their duties. A leader with such a disk is slow, and so is demoted.
    pub(super) fn is_disk_hung(&self) -> bool {
        let pending_time = self.sync_queue.get_pending_time(self.clock.uptime);
        pending_time >= STABILITY_PERIOD
            && (self.get_leader().and_then(|leader| self.peers.get(&leader)))
                .is_some_and(|leader| is_slow(pending_time, leader.header.get_latency()))
    }

    pub(super) fn is_demoted(&self) -> bool {
        self.clock.uptime < self.balancer.demoted_until.max(self.balancer.excluded_until)
    }

    /// Makes `node` count as excluded for `duration`. It remembers that for the next leaders.
    pub fn exclude_node<C>(&mut self, context: &mut Context<C>, node: NodeId, duration: u64) {
        match node == self.identity.node_id {
            true => self.set_exclusion(duration),
            false => self.send_raft_message(context, vec![node], RaftBody::Exclusion { duration }),
        }
    }

    /// Transfers leadership to the next replica of the ranking. For `duration`, it returns only
    /// from a leader that cannot stay.
    pub fn resign_leadership(&mut self, duration: u64) {
        let deadline = self.clock.uptime + TRANSFER_RETRY_INTERVAL;
        self.balancer.resignation = self.get_leading_term().map(|term| (term, deadline));
        self.set_exclusion(duration);
    }

    pub(super) fn set_exclusion(&mut self, duration: u64) {
        self.balancer.excluded_until = self.clock.uptime.saturating_add(duration);
    }

    /// Returns whether `node` counts as excluded. Only a leader knows that of other nodes.
    pub fn is_excluded(&self, node: NodeId) -> bool {
        match self.peers.get(&node) {
            Some(peer) => peer.header.other_roles.is_excluded,
            None => {
                node == self.identity.node_id && self.clock.uptime < self.balancer.excluded_until
            }
        }
    }

    fn get_median_peer_latency(&self) -> u64 {
        let peers =
            self.membership.get_voters().iter().filter_map(|node| self.get_responsive_peer(*node));
        let mut latencies: Vec<_> = peers.map(|peer| peer.header.get_latency()).collect();
        latencies.sort_unstable();
        latencies.get(latencies.len() / 2).copied().unwrap_or(u64::MAX)
    }

    pub(super) fn balance_leadership<C>(&mut self, context: &mut Context<C>) {
        let Some(started_at) = self.leadership.as_ref().map(|leadership| leadership.started_at)
        else {
            return;
        };
        let now = self.clock.uptime;
        let median_latency = self.get_median_peer_latency();
        let latency = self.get_sync_latency() + u64::from(self.prober.get_delay());
        if is_slow(latency, median_latency) {
            self.balancer.last_slow_at = now;
        } else if now - self.balancer.last_slow_at.max(started_at) >= STABILITY_PERIOD {
            self.balancer.predecessor_latency = 0;
        }
        let limit = compute_limit(median_latency.max(self.balancer.predecessor_latency / 2));
        let weight = (u64::from(self.prober.get_delay()) / limit).max(1);
        let slow_time = self.balancer.slow_time + weight * HEARTBEAT_INTERVAL;
        self.balancer.slow_time = if latency > limit && now > started_at { slow_time } else { 0 };
        if self.balancer.slow_time >= STABILITY_PERIOD && self.can_lead() {
            context.count("replication_slow_leader_demotions", 1);
            self.balancer.demoted_until = now + DEMOTION_PERIOD;
        }
        if now >= self.balancer.transfer_retry_at
            && self.is_past_gate()
            && let Some(target) = self.select_successor(started_at, median_latency)
        {
            tracing::info!(
                lane = %self.lane,
                successor = %target,
                is_stalling = self.is_stall_transfer_due(),
                wakeup_latency = self.stalls.detector.latency,
                reference = self.stalls.detector.reference,
                successor_peak = self.get_wakeup_report(target).peak,
                "transferring leadership"
            );
            if self.is_stall_transfer_due() {
                context.count("replication_stalling_leader_transfers", 1);
                self.stalls.hold_peak(now);
            }
            let deadline = now + TRANSFER_TIMEOUT + 4 * median_latency.min(SECOND);
            self.balancer.transfer_retry_at = now + TRANSFER_RETRY_INTERVAL;
            if let Some(leadership) = &mut self.leadership {
                leadership.transfer = Some(Transfer { target, deadline, is_requested: false });
            }
        }
    }

    /// Returns the best-ranked eligible replica, if possible one without other roles from the faster
    /// half. A leader that can stay yields only to its lane's preferred leader, or in a shared log
    /// to escape another role of its node, or to a replica that stalls far less.
    fn select_successor(&self, started_at: Uptime, median_latency: u64) -> Option<NodeId> {
        let node_id = self.identity.node_id;
        let is_retained = |node: NodeId| {
            self.membership.get_voters().contains(&node)
                && self.membership.next_set.as_ref().is_none_or(|set| set.contains(&node))
        };
        let is_resigning = self.balancer.resignation.is_some_and(|(term, deadline)| {
            Some(term) == self.get_leading_term() && self.clock.uptime < deadline
        });
        let can_stay = !is_resigning
            && self.can_lead()
            && is_retained(node_id)
            && self.membership.ranking.contains(&node_id);
        let has_preferred_leader = !self.membership.is_shared_log;
        let is_stalling = self.is_stall_transfer_due();
        let period = if can_stay && !is_stalling { STABILITY_PERIOD } else { 0 };
        // A role in another region may cost more than the stalls do.
        let max_delay = u64::from(self.prober.get_delay()) + SLOW_MARGIN;
        let is_improvement = |node: NodeId, header: &Header| match is_stalling {
            true => self.has_fewer_stalls(node, node_id) && u64::from(header.delay) <= max_delay,
            false => {
                header.other_roles.is_empty()
                    && !self.has_more_stalls(node, node_id)
                    && !self.stalls.detector.is_on_hold()
            }
        };
        let is_preferred =
            |header: &Header| header.can_lead && !is_slow(header.get_latency(), median_latency);
        // A slow successor is better than a leader that builds no block.
        let is_blocked = !can_stay && !self.can_write_blocks(true);
        let is_eligible = |node: &NodeId| {
            self.get_responsive_peer(*node).is_some_and(|peer| {
                (is_preferred(&peer.header) || is_blocked && peer.header.is_operational)
                    && (!can_stay || is_improvement(*node, &peer.header))
                    && self.clock.get_elapsed(peer.eligible_since.max(started_at)) >= period
            }) && self.is_caught_up(*node)
                && is_retained(*node)
        };
        // If one node leads both shared logs, only the log of cuts moves.
        let is_crowded = self.other_roles.leads_lane
            || self.other_roles.leads_shared_log && self.lane == LaneId::CUTS;
        let is_escaping = is_crowded && self.get_commit_latency() < MAX_ESCAPE_COMMIT_LATENCY;
        let candidate_count = if !can_stay || is_escaping || is_stalling {
            usize::MAX
        } else {
            has_preferred_leader.into()
        };
        let compute_cost = |node: &NodeId| {
            let header = &self.peers[node].header;
            let roles = header.other_roles;
            (
                !is_preferred(header),
                roles.is_excluded,
                !is_resigning && self.has_stalled(*node),
                !roles.is_empty(),
                !is_resigning && header.get_latency() > median_latency,
            )
        };
        // Resignations pass round the ranking, so that each replica gets a turn.
        let ranking = &self.membership.ranking;
        let own_index = ranking.iter().position(|node| is_resigning && *node == node_id);
        let (earlier, later) = ranking.split_at(own_index.unwrap_or(0));
        let candidates = later.iter().chain(earlier).copied().take(candidate_count);
        candidates.filter(is_eligible).min_by_key(compute_cost)
    }

    /// Asks the target to campaign once it holds every block and all are certified. A leader that is
    /// too slow to learn that in time asks at the deadline, behind its last append.
    pub(super) fn advance_transfer<C>(&mut self, context: &mut Context<C>) {
        let Some(mut transfer) =
            self.leadership.as_mut().and_then(|leadership| leadership.transfer.take())
        else {
            return;
        };
        let now = self.clock.uptime;
        let is_overdue = now >= transfer.deadline;
        let is_slow = now < self.balancer.demoted_until || self.is_stall_transfer_due();
        if is_overdue && (transfer.is_requested || !is_slow) {
            return;
        }
        let is_ready = self.get_uncertified_count() == 0 && self.get_peer_lag(transfer.target) == 0;
        if !transfer.is_requested && (is_ready || is_overdue) {
            transfer.is_requested = true;
            // A further block would put this log ahead of the target's, which would lose the election.
            let round_trip = self.get_round_trip(transfer.target).unwrap_or(0);
            transfer.deadline = now + TRANSFER_TIMEOUT + round_trip.min(SECOND);
            context.count("replication_leader_transfers", 1);
            self.announce_certificate(context);
            let stall_move_count = self.stalls.detector.build_history().move_count;
            let body = RaftBody::TimeoutNow { stall_move_count };
            self.send_raft_message(context, vec![transfer.target], body);
        }
        if let Some(leadership) = &mut self.leadership {
            leadership.transfer = Some(transfer);
        }
    }
}
