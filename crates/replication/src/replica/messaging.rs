//! Message headers, and the translation between wire messages and those of the `raft` crate.

use std::{collections::BTreeMap, mem, sync::Arc};

use bytes::Bytes;
use raft::{
    StateRole,
    eraftpb::{Message, MessageType},
};
use veract_packets::Packet;
use veract_protocol::{HashedBlock, MILLISECOND, NodeId, Term};
use veract_state_machine::Context;

use super::{Completion, Replica, to_node_id, to_raft_id};
use crate::{
    Application,
    clock::Uptime,
    log::Position,
    wire::{Body, CampaignKind, Header, RaftBody, encode_message},
};

/// A peer that is silent for this long is neither promoted nor given leadership.
pub(super) const RESPONSE_TIMEOUT: u64 = 300 * MILLISECOND;

/// What the current incarnation of another replica last reported.
#[derive(Default)]
pub(super) struct Peer {
    pub header: Header,
    pub received_at: Uptime,
    /// The same on the local monotonic clock, which includes stalls.
    pub received_instant: veract_state_machine::Instant,
    /// Since when the peer has been responsive and able to lead, with the same other roles.
    pub eligible_since: Uptime,
    /// Whether its connection has closed since.
    pub is_disconnected: bool,
}

impl Replica {
    /// Records the sender's state, and returns whether its incarnation is the current one.
    pub(super) fn accept_header<C>(
        &mut self,
        context: &mut Context<C>,
        from: NodeId,
        mut header: Header,
    ) -> bool {
        let reported =
            mem::take(&mut header.incarnations).into_iter().chain([(from, header.incarnation)]);
        for node in self.incarnations.merge(reported) {
            if node == self.identity.node_id {
                context.count("replication_superseded_incarnations", 1);
                self.start_incarnation(context.wall_time);
            } else {
                self.retract_responses(context, node);
            }
        }
        if header.incarnation < self.incarnations.get(from) {
            return false;
        }
        let received_at = self.clock.uptime;
        let eligible = self
            .get_responsive_peer(from)
            .filter(|peer| peer.header.can_lead && peer.header.other_roles == header.other_roles);
        let eligible_since = eligible.map_or(received_at, |peer| peer.eligible_since);
        self.peers.insert(
            from,
            Peer {
                header,
                received_at,
                received_instant: context.now,
                eligible_since,
                is_disconnected: false,
            },
        );
        true
    }

    /// Discards everything that an earlier incarnation of `node` said, since its disk may be lost.
    fn retract_responses<C>(&mut self, context: &mut Context<C>, node: NodeId) {
        self.peers.remove(&node);
        let mut has_retracted = self.election.election_votes.remove(&node);
        if let Some(poll) = &mut self.poll {
            has_retracted |= poll.answers.remove(&node).is_some();
        }
        if let Some(leadership) = &mut self.leadership {
            has_retracted |= leadership.tally.retract_votes(node);
            self.reset_progress(node);
        }
        if has_retracted {
            context.count("replication_retractions", 1);
        }
    }

    pub(super) fn get_responsive_peer(&self, node: NodeId) -> Option<&Peer> {
        self.peers
            .get(&node)
            .filter(|peer| self.clock.get_elapsed(peer.received_at) < RESPONSE_TIMEOUT)
    }

    /// Encodes one message for all `recipients`.
    pub(super) fn send<C>(
        &self,
        context: &mut Context<C>,
        recipients: Vec<NodeId>,
        body: Body,
        blocks: &[Bytes],
    ) {
        if recipients.is_empty() {
            return;
        }
        let message = self.encode_for(context, &recipients, &body, blocks);
        if matches!(body, Body::Raft { body: RaftBody::Append { .. }, .. }) && !blocks.is_empty() {
            self.distribute_append(context, recipients, message);
        } else {
            context.broadcast(recipients, Packet::Replication(message));
        }
    }

    /// Encodes a message with the header that `recipients` need.
    pub(super) fn encode_for<C>(
        &self,
        context: &Context<C>,
        recipients: &[NodeId],
        body: &Body,
        blocks: &[Bytes],
    ) -> Bytes {
        let digest = self.incarnations.digest();
        let needs_incarnations = match body {
            Body::Raft { body: RaftBody::Append { .. }, .. } | Body::Poll { .. } => false,
            Body::Superseded => true,
            _ => (recipients.iter()).any(|node| {
                self.peers.get(node).is_none_or(|peer| peer.header.incarnations_digest != digest)
            }),
        };
        let header = Header {
            incarnation: self.incarnations.get(self.identity.node_id),
            incarnations_digest: digest,
            incarnations: if needs_incarnations {
                self.incarnations.as_map().clone()
            } else {
                BTreeMap::new()
            },
            wall_time: context.wall_time,
            block_time: self
                .block_clock
                .read_time(context.now)
                .map_or(0, |_| self.get_block_time(context)),
            certified_height: self.log().get_certified_height(),
            certified_generation: self.certified_generation,
            is_ready: self.is_ready(),
            can_lead: self.can_lead(),
            is_operational: self.is_operational(),
            sync_latency: self.sync_queue.get_latency(self.clock.uptime),
            delay: self.prober.get_delay(),
            wakeups: self.stalls.build_report(self.clock.uptime),
            other_roles: self.other_roles,
        };
        encode_message(&header, body, blocks)
    }

    /// Sends a message of the current term.
    pub(super) fn send_raft_message<C>(
        &self,
        context: &mut Context<C>,
        recipients: Vec<NodeId>,
        body: RaftBody,
    ) {
        self.send(context, recipients, Body::Raft { term: self.get_term(), body }, &[]);
    }

    pub(super) fn handle_raft_message<C: From<Completion>>(
        &mut self,
        context: &mut Context<C>,
        application: &mut impl Application,
        from: NodeId,
        term: Term,
        body: RaftBody,
        blocks: &[Arc<HashedBlock>],
    ) {
        let body = match body {
            RaftBody::Append { certificate, .. } if self.postpones_append(certificate.as_ref()) => {
                RaftBody::Heartbeat { certificate, needs_response: true }
            }
            body => body,
        };
        match body {
            RaftBody::Append { previous, certificate } => {
                let matched_height =
                    self.handle_append(context, application, from, term, previous, blocks);
                self.follow_leader(context, from, term, certificate, matched_height);
            }
            RaftBody::Heartbeat { certificate, needs_response } => {
                self.step_raft(self.build_raft_message(MessageType::MsgHeartbeat, from, term));
                self.end_lease_extension();
                if !needs_response {
                    self.raft.msgs.clear();
                }
                self.follow_leader(context, from, term, certificate, 0);
            }
            RaftBody::Acknowledgement { height, votes } => {
                self.handle_acknowledgement(context, from, term, height, votes)
            }
            RaftBody::Rejection { height, hint } => self.handle_rejection(from, term, height, hint),
            // Sending the blocks again would only load the leader.
            RaftBody::HeartbeatResponse { is_waiting: true } => self.observe_term(term),
            RaftBody::HeartbeatResponse { .. } => self.handle_heartbeat_response(from, term),
            RaftBody::ElectionVoteRequest { kind, last } => {
                match self.is_member() {
                    true => self.notify_removed_node(context, from),
                    // Only this node may hold the certificate that makes its election vote unnecessary.
                    false => self.send_certified_membership(context, from),
                }
                self.handle_election_vote_request(from, term, kind, last);
            }
            RaftBody::ElectionVote { is_granted: false, .. } => self.observe_term(term),
            RaftBody::ElectionVote { is_pre_election, candidate, .. } => {
                self.handle_election_vote(from, term, is_pre_election, candidate)
            }
            RaftBody::LeaseExtension { duration } => {
                self.handle_lease_extension(from, term, duration)
            }
            RaftBody::Exclusion { duration } => self.set_exclusion(duration),
            RaftBody::TimeoutNow { stall_move_count } => {
                self.handle_timeout_now(from, term, stall_move_count)
            }
        }
        self.assume_leadership(context, application);
        self.drain_raft_messages(context);
    }

    pub(super) fn build_raft_message(
        &self,
        msg_type: MessageType,
        from: NodeId,
        term: Term,
    ) -> Message {
        Message {
            msg_type,
            from: to_raft_id(from),
            to: self.raft.id,
            term: term.0,
            ..Message::default()
        }
    }

    pub(super) fn step_raft(&mut self, message: Message) {
        let previous_term = self.get_term();
        self.raft.step(message).expect("only proposals fail, and none is stepped");
        self.forget_abandoned_announcements(previous_term);
        // The library counts unsigned and retracted acknowledgements, so its commit index is invalid.
        self.raft.raft_log.committed = 0;
        if self.raft.state != StateRole::Leader {
            self.end_leadership();
        }
    }

    /// Sends the library's messages, with one encoding for each group that differs only in recipient.
    pub(super) fn drain_raft_messages<C>(&mut self, context: &mut Context<C>) {
        let mut groups = BTreeMap::<_, (Message, Vec<NodeId>)>::new();
        for message in mem::take(&mut self.raft.msgs) {
            let recipient = to_node_id(message.to);
            let key = (message.msg_type as u8, message.index, message.entries.len());
            groups.entry(key).or_insert_with(|| (message, Vec::new())).1.push(recipient);
        }
        for (message, mut recipients) in groups.into_values() {
            // The library asks only the last replica set, and a change needs election votes of both.
            if matches!(
                message.msg_type,
                MessageType::MsgRequestPreVote | MessageType::MsgRequestVote
            ) {
                let replicas = self.list_other_replicas();
                recipients = replicas.filter(|node| self.membership.is_voter(*node)).collect();
            }
            recipients.sort_unstable();
            self.dispatch_raft_message(context, message, recipients);
        }
    }

    fn dispatch_raft_message<C>(
        &mut self,
        context: &mut Context<C>,
        message: Message,
        recipients: Vec<NodeId>,
    ) {
        use MessageType::*;
        let position = Position { term: Term(message.log_term), height: message.index };
        let body = match message.msg_type {
            MsgAppend => {
                let byte_count = message.entries.iter().map(|entry| entry.data.len()).sum();
                self.record_append(context, &recipients, byte_count);
                RaftBody::Append {
                    previous: position,
                    certificate: self.get_certificate().cloned(),
                }
            }
            // `handle_append` takes the acknowledgements. What remains tells of a conflict or a new term.
            MsgAppendResponse => RaftBody::Rejection {
                height: message.index,
                hint: Position { height: message.reject_hint, ..position },
            },
            MsgHeartbeatResponse => {
                let is_waiting =
                    self.deferred_blocks().next().is_some() || self.has_requested_base();
                RaftBody::HeartbeatResponse { is_waiting }
            }
            MsgRequestPreVote => {
                RaftBody::ElectionVoteRequest { kind: CampaignKind::PreElection, last: position }
            }
            MsgRequestVote if message.context == raft::CAMPAIGN_TRANSFER => {
                RaftBody::ElectionVoteRequest { kind: CampaignKind::Transfer, last: position }
            }
            MsgRequestVote => {
                RaftBody::ElectionVoteRequest { kind: CampaignKind::Election, last: position }
            }
            MsgRequestPreVoteResponse | MsgRequestVoteResponse => RaftBody::ElectionVote {
                is_pre_election: message.msg_type == MsgRequestPreVoteResponse,
                is_granted: !message.reject,
                candidate: self.incarnations.get(to_node_id(message.to)),
            },
            other => unreachable!("no input makes the library send {other:?}"),
        };
        let body = Body::Raft { term: Term(message.term), body };
        if matches!(message.msg_type, MsgRequestVote | MsgRequestVoteResponse) {
            self.send_after_sync(recipients, body);
        } else if message.term > 0 {
            let blocks: Vec<_> = message.entries.into_iter().map(|entry| entry.data).collect();
            self.send(context, recipients, body, &blocks);
        }
    }
}
