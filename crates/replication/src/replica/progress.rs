//! The leader's record of each follower: responses, probes and heartbeats.

use raft::eraftpb::{Message, MessageType};
use veract_protocol::{Height, MILLISECOND, NodeId, Signature, Term};
use veract_state_machine::Context;

use super::{Completion, Replica, to_raft_id};
use crate::{log::Position, timing::HEARTBEAT_INTERVAL, wire::RaftBody};

/// Unacknowledged appends count as lost after this long.
const APPEND_TIMEOUT: u64 = 500 * MILLISECOND;
/// An append whose copies have fewer bytes in all fits in the election timeout.
pub(super) const MIN_LARGE_APPEND_BYTES: usize = 2 << 20;

impl Replica {
    /// Discards what the leader knows about the log of `node`, and probes it from the end.
    pub(super) fn reset_progress(&mut self, node: NodeId) {
        let next_height = self.log().get_last().height + 1;
        if let Some(progress) = self.raft.mut_prs().get_mut(to_raft_id(node)) {
            progress.matched = 0;
            progress.become_probe();
            progress.next_idx = next_height;
        }
    }

    pub(super) fn get_peer_lag(&self, node: NodeId) -> u64 {
        let matched_height =
            self.raft.prs().get(to_raft_id(node)).map_or(0, |progress| progress.matched);
        self.log().get_last().height.saturating_sub(matched_height)
    }

    /// Returns whether this replica leads `term`, after stepping down if `term` is later.
    fn check_response_term(&mut self, term: Term) -> bool {
        self.observe_term(term);
        self.get_leading_term() == Some(term)
    }

    pub(super) fn handle_acknowledgement<C: From<Completion>>(
        &mut self,
        context: &mut Context<C>,
        from: NodeId,
        term: Term,
        height: Height,
        votes: Vec<(Height, Signature)>,
    ) {
        if self.check_response_term(term) && height <= self.log().get_last().height {
            let response = self.build_raft_message(MessageType::MsgAppendResponse, from, term);
            self.step_raft(Message { index: height, ..response });
            self.count_votes(context, from, votes);
        }
    }

    pub(super) fn handle_rejection(
        &mut self,
        from: NodeId,
        term: Term,
        height: Height,
        hint: Position,
    ) {
        if self.check_response_term(term) && height <= self.log().get_last().height {
            let response = self.build_raft_message(MessageType::MsgAppendResponse, from, term);
            self.step_raft(Message {
                index: height,
                reject: true,
                reject_hint: hint.height,
                log_term: hint.term.0,
                ..response
            });
        }
    }

    pub(super) fn handle_heartbeat_response(&mut self, from: NodeId, term: Term) {
        // Responses that queued behind a large append arrive together. Each would repeat a probe.
        if !self.check_response_term(term) || self.has_append_within(from, HEARTBEAT_INTERVAL / 2) {
            return;
        }
        // The library detects lost appends by sending another, which it cannot do with old blocks.
        let is_overdue = !self.has_append_within(from, APPEND_TIMEOUT)
            && self.clock.uptime >= self.election.extended_until + APPEND_TIMEOUT;
        if is_overdue && self.get_peer_lag(from) > 0 {
            self.step_raft(self.build_raft_message(MessageType::MsgUnreachable, from, Term(0)));
        }
        self.step_raft(self.build_raft_message(MessageType::MsgHeartbeatResponse, from, term));
        // A follower that acknowledged from behind its gate signs when it receives an empty append.
        let last_height = self.log().get_last().height;
        let has_voted = self
            .leadership
            .as_ref()
            .is_some_and(|leadership| leadership.tally.has_vote(last_height, from));
        if self.get_uncertified_count() > 0 && self.get_peer_lag(from) == 0 && !has_voted {
            self.raft.send_append(to_raft_id(from));
        }
    }

    /// Heartbeats queue behind an append. Without a lease extension, a large block on a wide lane
    /// would depose each leader that tried to send it.
    pub(super) fn record_append<C>(
        &mut self,
        context: &mut Context<C>,
        recipients: &[NodeId],
        byte_count: usize,
    ) {
        if byte_count * recipients.len() >= MIN_LARGE_APPEND_BYTES
            && let Some(leadership) = &mut self.leadership
        {
            let duration = leadership.transfer_rate.get_timeout(byte_count);
            let duration = duration.try_into().unwrap_or(u32::MAX);
            self.handle_lease_extension(self.identity.node_id, self.get_term(), duration);
            self.send_raft_message(
                context,
                recipients.to_vec(),
                RaftBody::LeaseExtension { duration },
            );
        }
        if let Some(leadership) = &mut self.leadership {
            leadership
                .last_append_at
                .extend(recipients.iter().map(|node| (*node, self.clock.uptime)));
        }
    }

    fn has_append_within(&self, node: NodeId, duration: u64) -> bool {
        let sent_at =
            self.leadership.as_ref().and_then(|leadership| leadership.last_append_at.get(&node));
        sent_at.is_some_and(|sent_at| self.clock.get_elapsed(*sent_at) < duration)
    }

    /// Sends a heartbeat to each replica that has no recent append or lacks an incarnation.
    pub(super) fn send_heartbeats<C>(&self, context: &mut Context<C>) {
        let get_header = |node: &NodeId| self.peers.get(node).map(|peer| &peer.header);
        let needs_heartbeat = |node: &NodeId| {
            !self.has_append_within(*node, HEARTBEAT_INTERVAL / 2)
                || get_header(node)
                    .is_some_and(|header| header.incarnations_digest != self.incarnations.digest())
        };
        let certified_height = self.log().get_certified_height();
        let (outdated, current) =
            (self.list_other_replicas().filter(needs_heartbeat)).partition(|node| {
                get_header(node).is_some_and(|header| header.certified_height < certified_height)
            });
        for (recipients, certificate) in
            [(outdated, self.get_certificate().cloned()), (current, None)]
        {
            self.send_raft_message(
                context,
                recipients,
                RaftBody::Heartbeat { certificate, needs_response: true },
            );
        }
    }
}
