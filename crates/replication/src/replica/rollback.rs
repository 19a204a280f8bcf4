//! Compares the log with the certificates of [`Witnesses`], and keeps the gate closed after a loss.

use std::sync::Arc;

use veract_machine::Context;
use veract_protocol::{Height, NodeId, Registry, Vote, get_term_epoch};

use super::Replica;
use crate::{WitnessMessage, Witnesses, gate::Gate, log::Position, witnesses::Certificates};

#[derive(Default)]
pub(super) struct RollbackCheck {
    witnesses: Option<Arc<Witnesses>>,
    /// The number of the survey on which the poll relies.
    survey: Option<u64>,
    /// Those whose blocks are not among the committed ones of this log.
    certificates: Certificates,
    /// The sender and the vote of a certificate without whose block the lane has gone on.
    contradiction: Option<(NodeId, Vote)>,
    /// The last one that was sent to a leader, with that leader's term.
    forwarded: Option<(u64, Vote)>,
    /// The sender and the height of the certificate that keeps the gate closed.
    pub lost_block: Option<(NodeId, Height)>,
}

impl RollbackCheck {
    /// Makes the poll wait for a new survey.
    pub fn discard_survey(&mut self) {
        self.survey = None;
    }

    /// Like [`Self::discard_survey`], unless the survey is still running.
    pub fn expire_survey(&mut self, registry: &Registry) {
        if let Some(witnesses) = &self.witnesses {
            self.survey.take_if(|number| witnesses.has_survey_ended(*number, registry));
        }
    }

    /// Requests a survey unless the poll has one, and returns whether that has ended.
    pub fn poll_survey(&mut self, registry: &Registry) -> bool {
        self.witnesses.as_ref().is_none_or(|witnesses| {
            let number = self.survey.get_or_insert_with(|| witnesses.request_survey());
            witnesses.has_survey_ended(*number, registry)
        })
    }
}

impl Replica {
    /// Makes the restart gate also depend on what nodes outside the replica set know.
    pub fn with_witnesses(mut self, witnesses: Option<Arc<Witnesses>>) -> Self {
        self.rollback.witnesses = witnesses;
        self
    }

    /// Returns whether [`Self::flush`] is due before its deadline, because the host has collected a
    /// certificate or may have ended a survey.
    pub fn has_witness_input(&self) -> bool {
        let RollbackCheck { witnesses, survey, .. } = &self.rollback;
        self.poll.is_some() && survey.is_some()
            || witnesses.as_ref().is_some_and(|witnesses| witnesses.has_certificates(self.lane))
    }

    /// Closes the gate if the lane has gone on without a certified block.
    pub(super) fn check_witnessed_certificates<C>(&mut self, context: &mut Context<C>) {
        let Some(witnesses) = &self.rollback.witnesses else { return };
        let mut certificates = std::mem::take(&mut self.rollback.certificates);
        certificates.extend(witnesses.take_certificates(self.lane));
        // A data log's term follows the registry's epoch, also before its own loss is accepted.
        let is_polling = self.gate == Gate::Polling;
        let epoch =
            get_term_epoch(if is_polling { self.log().get_last().term } else { self.raft.term });
        certificates.retain(|_, certificate| {
            let vote = &certificate.vote;
            get_term_epoch(vote.term) >= epoch
                && (vote.height > self.get_committed_height() || self.lacks_block(vote))
        });
        if self.leadership.is_some() {
            let terms = certificates.values().map(|certificate| certificate.vote.term);
            self.observe_term(
                terms.filter(|term| get_term_epoch(*term) == epoch).max().unwrap_or(0),
            );
        }
        // A leader that had only missed a recovery gets the block from its successor.
        self.rollback.contradiction = self
            .rollback
            .contradiction
            .filter(|(_, vote)| get_term_epoch(vote.term) >= epoch && self.lacks_block(vote));
        if self.rollback.contradiction.is_none()
            && let Some((sender, lost)) =
                certificates.iter().find(|(_, held)| self.is_block_lost(&held.vote))
        {
            tracing::error!(lane = %self.lane, %sender, height = lost.vote.height, "the lane has lost a certified block");
            self.rollback.contradiction = Some((*sender, lost.vote));
            let packet = WitnessMessage::Certificates(vec![lost.clone()]).to_packet();
            context.broadcast(self.list_other_replicas().collect(), packet);
            if !is_polling {
                self.start_incarnation(context.wall_time);
            }
        }
        if self.rollback.contradiction.is_some() || certificates.is_empty() {
            self.rollback.lost_block =
                self.rollback.contradiction.map(|(sender, vote)| (sender, vote.height));
        }
        self.rollback.certificates = certificates;
        self.forward_certificate(context);
    }

    /// Only the leader can tell a lost block from one that has not arrived here yet.
    fn forward_certificate<C>(&mut self, context: &mut Context<C>) {
        let certificates = self.rollback.certificates.values();
        if let Some(leader) = self.get_leader().filter(|_| self.leadership.is_none())
            && let Some(latest) = certificates
                .filter(|held| self.lacks_block(&held.vote))
                .max_by_key(|held| held.vote.height)
            && self.rollback.forwarded != Some((self.raft.term, latest.vote))
        {
            self.rollback.forwarded = Some((self.raft.term, latest.vote));
            context.broadcast(
                vec![leader],
                WitnessMessage::Certificates(vec![latest.clone()]).to_packet(),
            );
        }
    }

    /// Returns whether no node shows that a log which ends at `floor` lacks a certified block.
    /// Members that are past their gates have made the survey already.
    pub(super) fn confirm_floor<C>(
        &mut self,
        context: &mut Context<C>,
        floor: Position,
        has_ready_members: bool,
    ) -> bool {
        if !has_ready_members && !self.rollback.poll_survey(&context.registry) {
            return false;
        }
        self.check_witnessed_certificates(context);
        let check = &mut self.rollback;
        if check.contradiction.is_none() {
            // A lane with ready members may have grown since they answered.
            let votes = check.certificates.iter().filter(|_| !has_ready_members);
            check.lost_block = votes
                .map(|(sender, certificate)| (*sender, certificate.vote))
                .find(|(_, vote)| Position { term: vote.term, height: vote.height } > floor)
                .map(|(sender, vote)| (sender, vote.height));
        }
        check.lost_block.is_none()
    }

    fn lacks_block(&self, vote: &Vote) -> bool {
        self.log().get_term(vote.height) != Some(vote.term)
            || self.log().lane_log.get_root(vote.height).is_ok_and(|root| root != vote.root)
    }

    /// Within an epoch, a certified block is in the log of every leader from its term on, and
    /// precedes every certified block of a later term or height. A leader of an earlier epoch must stop too.
    fn is_block_lost(&self, vote: &Vote) -> bool {
        let is_same_epoch = |term| get_term_epoch(term) == get_term_epoch(vote.term);
        let is_later = |own: Vote| {
            is_same_epoch(own.term) && (own.term > vote.term || own.height >= vote.height)
        };
        (self.get_leading_term().is_some_and(|term| {
            if is_same_epoch(term) { term >= vote.term } else { term < vote.term }
        }) || self.get_certificate().is_some_and(|own| is_later(own.vote)))
            && self.lacks_block(vote)
    }
}
