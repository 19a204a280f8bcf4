//! Failure detection and elections.

use std::{collections::BTreeSet, mem};

use raft::{
    StateRole,
    eraftpb::{Message, MessageType},
};
use veract_protocol::{Backoff, MILLISECOND, NodeId, Term};
use veract_state_machine::{Context, StallHistory};

use super::Replica;
use crate::{
    Application,
    clock::Uptime,
    compute_short_hash,
    incarnation::Incarnation,
    log::Position,
    timing::{MAX_TRANSFER_TIME, RECONNECTION_TIMEOUT},
    wire::CampaignKind,
};

/// The silence after which the first successor campaigns.
const ELECTION_TIMEOUT: u64 = 450 * MILLISECOND;
/// A replica ignores candidates for this long after a message from its leader.
const LEADER_LEASE: u64 = 350 * MILLISECOND;
const RETRY_TIMEOUT: u64 = 150 * MILLISECOND;
/// Successors campaign this far apart in ranking order, plus a round trip, which avoids split elections.
const RANK_DELAY: u64 = 30 * MILLISECOND;
/// Later ranks share one random window, so that a failure of many nodes adds a bounded delay.
const ORDERED_RANK_COUNT: u64 = 6;
const RANDOM_WINDOW: u64 = 600 * MILLISECOND;
/// Elections that fail, for example on slow disks, double the timeout.
const ELECTION_BACKOFF: Backoff = Backoff::new(ELECTION_TIMEOUT, 8 * ELECTION_TIMEOUT);

#[derive(Default)]
pub(super) struct Election {
    /// When this replica campaigns, unless a leader or a candidate postpones it.
    pub deadline: Uptime,
    /// The last message from a leader, or the end of a later poll.
    pub leaderless_since: Uptime,
    /// Silence between the leader and a follower counts only from this time on.
    pub extended_until: Uptime,
    /// The election votes of the current campaign. The library cannot retract one, so it receives them
    /// only once they are a quorum.
    pub election_votes: BTreeSet<NodeId>,
    /// Election votes that this replica has cast since it last had a leader.
    cast_count: u32,
    /// A pre-election postpones each deadline only once, so that a candidate that cannot win does
    /// not starve the others.
    is_postponed: bool,
    /// Whether this replica gave up its last contested pre-election. For the same reason, it then
    /// continues the next one.
    has_yielded: bool,
}

impl Replica {
    fn schedule_campaign(&mut self, timeout: u64) {
        let leader = self.get_leader();
        let successors = self.membership.ranking.iter().filter(|node| Some(**node) != leader);
        let rank = successors
            .take(ORDERED_RANK_COUNT as usize)
            .take_while(|node| **node != self.identity.node_id)
            .count();
        let window = if rank as u64 == ORDERED_RANK_COUNT { RANDOM_WINDOW } else { RANK_DELAY / 4 };
        let jitter = compute_short_hash(&(self.seed, self.clock.uptime)) % window;
        let rank_delay = RANK_DELAY + self.prober.median_round_trip.min(RETRY_TIMEOUT);
        self.election.deadline = self.clock.uptime + timeout + rank as u64 * rank_delay + jitter;
        self.election.is_postponed = false;
    }

    /// Gives the candidate that has this replica's election vote the time to win.
    fn await_election(&mut self) {
        self.schedule_campaign(ELECTION_BACKOFF.get_delay(self.election.cast_count));
        self.election.cast_count += 1;
        self.election.extended_until = 0;
    }

    pub(super) fn renew_lease(&mut self) {
        self.election.leaderless_since = self.clock.uptime;
        (self.election.cast_count, self.election.has_yielded) = (0, false);
        self.schedule_campaign(
            ELECTION_TIMEOUT + self.election.extended_until.saturating_sub(self.clock.uptime),
        );
    }

    pub(super) fn handle_lease_extension(&mut self, from: NodeId, term: Term, duration: u32) {
        if term == self.get_term() && self.get_leader() == Some(from) {
            let end = self.clock.uptime + u64::from(duration).min(MAX_TRANSFER_TIME);
            self.election.extended_until = self.election.extended_until.max(end);
            self.renew_lease();
        }
    }

    /// Ends a lease extension, because the large appends have arrived.
    pub(super) fn end_lease_extension(&mut self) {
        self.election.extended_until = self.election.extended_until.min(self.clock.uptime);
    }

    /// Returns the time since a message at `received_at`, not counting a lease extension.
    pub(super) fn get_silence(&self, received_at: Uptime) -> u64 {
        self.clock.uptime.saturating_sub(received_at.max(self.election.extended_until))
    }

    /// Ends the lease early. A false suspicion is harmless: the pre-election needs a majority.
    pub(super) fn suspect_leader(&mut self) {
        self.schedule_campaign(RECONNECTION_TIMEOUT);
        self.raft.leader_id = raft::INVALID_ID;
    }

    pub(super) fn step_down(&mut self, term: Term) {
        let previous_term = self.get_term();
        self.raft.become_follower(term.0, raft::INVALID_ID);
        self.forget_abandoned_announcements(previous_term);
        self.end_leadership();
    }

    pub(super) fn observe_term(&mut self, term: Term) {
        if term > self.get_term() {
            self.step_down(term);
        }
    }

    pub(super) fn can_campaign(&self) -> bool {
        self.is_member()
            && self.is_application_complete
            && self.is_recorded_term(self.get_term())
            && !self.has_missed_restore()
            && self.membership.is_voter(self.identity.node_id)
            && self.can_support(self.log().get_last())
            && self.log().get_last_metadata().is_some()
            && self.diverged_height.is_none()
            && !self.sync_queue.is_disk_full()
    }

    pub(super) fn run_election_timer<C>(
        &mut self,
        context: &mut Context<C>,
        application: &mut impl Application,
    ) {
        if self.leadership.is_some() || self.clock.uptime < self.election.deadline {
            return;
        }
        self.raft.leader_id = raft::INVALID_ID;
        self.schedule_campaign(RETRY_TIMEOUT);
        self.request_removal_notice(context);
        if self.can_campaign() {
            context.count("replication_campaigns", 1);
            self.election.election_votes.clear();
            self.raft.campaign(raft::CAMPAIGN_PRE_ELECTION);
            self.assume_leadership(context, application);
            self.drain_raft_messages(context);
        }
    }

    pub(super) fn handle_timeout_now(&mut self, from: NodeId, term: Term, move_count: u8) {
        if term == self.get_term() && self.get_leader() == Some(from) && self.can_campaign() {
            let predecessor_latency = self.get_wakeup_report(from).latency;
            self.stalls.inherited_history = StallHistory { move_count, predecessor_latency };
            self.election.election_votes.clear();
            self.raft.campaign(raft::CAMPAIGN_TRANSFER);
            self.await_election();
        }
    }

    pub(super) fn handle_election_vote_request(
        &mut self,
        from: NodeId,
        term: Term,
        kind: CampaignKind,
        last: Position,
    ) {
        let has_lease = self.leadership.is_some()
            || self.get_leader().is_some_and(|leader| leader != from)
                && self.get_silence(self.election.leaderless_since) < LEADER_LEASE;
        if has_lease && kind != CampaignKind::Transfer || !self.can_support(last) {
            return;
        }
        let is_pre_election = kind == CampaignKind::PreElection;
        let message_type = if is_pre_election {
            MessageType::MsgRequestPreVote
        } else {
            MessageType::MsgRequestVote
        };
        let request = self.build_raft_message(message_type, from, term);
        self.step_raft(Message { index: last.height, log_term: last.term.0, ..request });
        if self.raft.msgs.last().is_none_or(|response| response.reject) {
            return;
        }
        if !is_pre_election {
            return self.await_election();
        }
        // Two candidates whose requests cross would both win their pre-election, and split the election votes.
        let mut ranking = self.membership.ranking.iter();
        if self.raft.state == StateRole::PreCandidate
            && ranking.find(|node| [from, self.identity.node_id].contains(node)) == Some(&from)
        {
            self.election.has_yielded = !self.election.has_yielded;
            if self.election.has_yielded {
                self.step_down(self.get_term());
            }
        }
        if !mem::replace(&mut self.election.is_postponed, true) {
            // The candidate's next request follows after a round trip to its quorum.
            let delay = RANK_DELAY + self.prober.get_max_round_trip().min(ELECTION_TIMEOUT);
            self.election.deadline =
                (self.election.deadline + RETRY_TIMEOUT / 2).max(self.clock.uptime + delay);
        }
    }

    pub(super) fn handle_election_vote(
        &mut self,
        from: NodeId,
        term: Term,
        is_pre_election: bool,
        candidate: Incarnation,
    ) {
        let (role, expected_term, message_type) = if is_pre_election {
            (
                StateRole::PreCandidate,
                self.get_term().next(),
                MessageType::MsgRequestPreVoteResponse,
            )
        } else {
            (StateRole::Candidate, self.get_term(), MessageType::MsgRequestVoteResponse)
        };
        let node_id = self.identity.node_id;
        if self.raft.state != role
            || term != expected_term
            || candidate != self.incarnations.get(node_id)
        {
            return;
        }
        self.election.election_votes.insert(from);
        if !self
            .membership
            .has_quorum(|node| node == node_id || self.election.election_votes.contains(&node))
        {
            return;
        }
        for voter in mem::take(&mut self.election.election_votes) {
            self.step_raft(self.build_raft_message(message_type, voter, term));
        }
        if is_pre_election {
            self.await_election();
        }
    }
}
