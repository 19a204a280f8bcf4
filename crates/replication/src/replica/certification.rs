//! Signing votes, and turning a quorum of them into a certificate.

use std::{collections::BTreeMap, sync::Arc};

use veract_packets::Packet;
use veract_protocol::{
    Certificate, Height, NodeId, Registry, Signature, SignatureBatch, Signed, Statement,
};
use veract_state_machine::{Context, TaskKind};

use super::{
    Completion, Replica, TaskResult, durability::Acknowledgement, leader::MAX_UNCERTIFIED_CUTS,
};
use crate::{
    gate::Gate,
    wire::{Body, RaftBody},
};

/// Up to this many signatures verify faster on the lane's thread than through a worker.
const MAX_INLINE_SIGNATURES: usize = 5;
/// The pipeline, plus the blocks that start a term or change the membership.
const MAX_VOTES_PER_ACKNOWLEDGEMENT: usize = MAX_UNCERTIFIED_CUTS as usize + 2;

/// The unverified votes for the leader's uncertified blocks.
#[derive(Default)]
pub(super) struct Tally {
    votes: BTreeMap<Height, BTreeMap<NodeId, Signature>>,
    /// The highest height whose quorum is verified or being verified.
    selected_height: Height,
}

impl Tally {
    pub fn has_vote(&self, height: Height, node: NodeId) -> bool {
        self.votes.get(&height).is_some_and(|votes| votes.contains_key(&node))
    }

    /// Returns whether `node` had a vote.
    pub fn retract_votes(&mut self, node: NodeId) -> bool {
        self.votes.values_mut().filter_map(|votes| votes.remove(&node)).count() > 0
    }
}

/// Verifies in one batch every signature except that of `leader`, and returns the invalid signers.
fn find_invalid_signers(
    registry: &Registry,
    certificate: &Certificate,
    leader: NodeId,
) -> Vec<NodeId> {
    let signatures = certificate.signatures.iter().filter(|(signer, _)| *signer != leader);
    let digest = certificate.vote.compute_digest();
    let mut batch = SignatureBatch::new(registry.network_id());
    let queued = signatures.clone().try_for_each(|(signer, signature)| {
        registry.get_node(*signer).map(|node| batch.push(node.public_key, digest, *signature))
    });
    if queued.and_then(|()| batch.verify()).is_ok() {
        return Vec::new();
    }
    let votes = signatures.map(|&(signer, signature)| Signed {
        statement: certificate.vote,
        signer,
        signature,
    });
    votes.filter(|vote| vote.verify(registry).is_err()).map(|vote| vote.signer).collect()
}

impl Replica {
    /// Signs the acknowledged blocks of the current term that have no certificate yet.
    pub(super) fn cast_votes<C: From<Completion>>(
        &mut self,
        context: &mut Context<C>,
        acknowledgement: Acknowledgement,
    ) {
        let Acknowledgement { leader, term, first_height, last_height } = acknowledgement;
        let vote_count = if self.gate == Gate::Polling { 0 } else { MAX_VOTES_PER_ACKNOWLEDGEMENT };
        let first_height = first_height.max(self.announced_height + 1);
        let votes = (first_height..=last_height)
            .rev()
            .take(vote_count)
            .filter_map(|height| self.log().build_vote(height).filter(|vote| vote.term == term))
            .map(|vote| (vote.height, self.identity.sign(vote.compute_digest())))
            .collect();
        if leader == self.identity.node_id {
            self.count_votes(context, leader, votes);
        } else {
            let body = RaftBody::Acknowledgement { height: last_height, votes };
            let message = self.encode_for(context, &[leader], &Body::Raft { term, body }, &[]);
            // Without relays the reply shares the append's connection, and its TCP acknowledgement.
            let packet = match self.membership.replicas.len() > self.max_fan_out {
                true => Packet::UnorderedReplication(message),
                false => Packet::Replication(message),
            };
            context.broadcast(vec![leader], packet);
        }
    }

    pub(super) fn count_votes<C: From<Completion>>(
        &mut self,
        context: &mut Context<C>,
        from: NodeId,
        votes: Vec<(Height, Signature)>,
    ) {
        let uncertified = self.log().get_certified_height() + 1..=self.log().get_last().height;
        let Some(leadership) = &mut self.leadership else { return };
        leadership.tally.votes.retain(|height, _| uncertified.contains(height));
        for (height, signature) in votes.into_iter().take(MAX_VOTES_PER_ACKNOWLEDGEMENT) {
            if uncertified.contains(&height) {
                leadership.tally.votes.entry(height).or_default().insert(from, signature);
            }
        }
        self.verify_quorum(context);
    }

    /// Returns an unverified certificate of the smallest size for the highest block with a quorum.
    fn select_quorum(&self) -> Option<Certificate> {
        let tally = &self.leadership.as_ref()?.tally;
        let voters = self.membership.get_voters();
        let quorum = raft::majority(voters.len());
        let (height, votes) =
            (tally.votes.range(tally.selected_height + 1..)).rfind(|(_, votes)| {
                votes.len() >= quorum
                    && self.membership.has_quorum(|node| votes.contains_key(&node))
            })?;
        let signatures = voters
            .iter()
            .filter_map(|voter| Some((*voter, *votes.get(voter)?)))
            .take(quorum)
            .collect();
        Some(Certificate { vote: self.log().build_vote(*height)?, signatures })
    }

    fn verify_quorum<C: From<Completion>>(&mut self, context: &mut Context<C>) {
        let Some(certificate) = self.select_quorum().map(Arc::new) else { return };
        let Some(leadership) = &mut self.leadership else { return };
        leadership.tally.selected_height = certificate.vote.height;
        let leader = self.identity.node_id;
        if certificate.signatures.len() <= MAX_INLINE_SIGNATURES {
            let invalid_signers = find_invalid_signers(&context.registry, &certificate, leader);
            return self.handle_verification(context, certificate, &invalid_signers);
        }
        let registry = context.registry.clone();
        context.spawn(TaskKind::Compute, move || {
            let invalid_signers = find_invalid_signers(&registry, &certificate, leader);
            Completion(TaskResult::Verification { certificate, invalid_signers }).into()
        });
    }

    /// A retraction during the verification does not matter: the block was committed when its
    /// quorum was selected.
    pub(super) fn handle_verification<C: From<Completion>>(
        &mut self,
        context: &mut Context<C>,
        certificate: Arc<Certificate>,
        invalid_signers: &[NodeId],
    ) {
        if self.get_leading_term() != Some(certificate.vote.term) {
            return;
        }
        if invalid_signers.is_empty() {
            self.adopt_certificate(&certificate);
            let (height, mut is_awaited) = (certificate.vote.height, false);
            if let Some(leadership) = &mut self.leadership {
                leadership.record_commit(context, self.clock.uptime, height);
                is_awaited =
                    leadership.awaited_height.take_if(|awaited| *awaited <= height).is_some();
            }
            if self.get_uncertified_count() == 0 {
                self.end_lease_extension();
            }
            if self.membership.is_changing() {
                // The last message to a removed replica tells it that its removal is committed.
                self.announce_certificate(context);
            } else if is_awaited {
                let peers =
                    self.list_other_replicas().filter(|node| self.priority_peers.contains(node));
                self.send_certificate(context, peers.collect());
            }
            self.schedule_announcement();
            return self.advance_gate(context);
        }
        tracing::warn!(lane = %self.lane, ?invalid_signers, "discarded invalid votes");
        context.count("replication_invalid_votes", invalid_signers.len() as u64);
        let certified_height = self.log().get_certified_height();
        if let Some(leadership) = &mut self.leadership {
            leadership.tally.selected_height = certified_height;
            for signer in invalid_signers {
                leadership.tally.retract_votes(*signer);
            }
        }
        self.verify_quorum(context);
    }
}
