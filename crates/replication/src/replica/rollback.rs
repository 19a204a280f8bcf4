//! Compares the log with the certificates of [`ObservedCertificates`], and keeps the gate closed after a loss.

use std::sync::Arc;

use veract_protocol::{Height, NodeId, RecoveryEpoch, Registry, Term, Vote, get_term_epoch};
use veract_state_machine::Context;

use super::Replica;
use crate::{
    CertificateQueryMessage, ObservedCertificates, gate::Gate, log::Position,
    observed_certificates::Certificates,
};

#[derive(Default)]
pub(super) struct RollbackCheck {
    observed_certificates: Option<Arc<ObservedCertificates>>,
    /// The number of the certificate query on which the poll relies.
    certificate_query: Option<u64>,
    /// Those whose blocks are not among the committed ones of this log.
    certificates: Certificates,
    /// The sender and the vote of a certificate without whose block the lane has gone on.
    contradiction: Option<(NodeId, Vote)>,
    /// The last one that was sent to a leader, with that leader's term.
    forwarded: Option<(Term, Vote)>,
    /// The sender and the height of the certificate that keeps the gate closed.
    pub lost_block: Option<(NodeId, Height)>,
    /// The highest epoch of any observed certificate.
    pub observed_epoch: RecoveryEpoch,
}

impl RollbackCheck {
    /// Makes the poll wait for a new certificate query.
    pub fn discard_certificate_query(&mut self) {
        self.certificate_query = None;
    }

    /// Like [`Self::discard_certificate_query`], unless the certificate query is still running.
    pub fn expire_certificate_query(&mut self, registry: &Registry) {
        if let Some(observed_certificates) = &self.observed_certificates {
            self.certificate_query.take_if(|number| {
                observed_certificates.has_certificate_query_ended(*number, registry)
            });
        }
    }

    /// Requests a certificate query unless the poll has one, and returns whether that has ended.
    pub fn poll_certificate_query(&mut self, registry: &Registry) -> bool {
        self.observed_certificates.as_ref().is_none_or(|observed_certificates| {
            let number = self
                .certificate_query
                .get_or_insert_with(|| observed_certificates.request_certificate_query());
            observed_certificates.has_certificate_query_ended(*number, registry)
        })
    }
}

impl Replica {
    /// Makes the restart gate also depend on what nodes outside the replica set know.
    pub fn with_observed_certificates(
        mut self,
        observed_certificates: Option<Arc<ObservedCertificates>>,
    ) -> Self {
        self.rollback.observed_certificates = observed_certificates;
        self
    }

    /// Returns whether [`Self::flush`] is due before its deadline, because the host has collected a
    /// certificate or may have ended a certificate query.
    pub fn has_certificate_query_input(&self) -> bool {
        let RollbackCheck { observed_certificates, certificate_query, .. } = &self.rollback;
        self.poll.is_some() && certificate_query.is_some()
            || observed_certificates.as_ref().is_some_and(|observed_certificates| {
                observed_certificates.has_certificates(self.lane)
            })
    }

    /// Closes the gate if the lane has gone on without a certified block.
    pub(super) fn check_observed_certificates<C>(&mut self, context: &mut Context<C>) {
        let Some(observed_certificates) = &self.rollback.observed_certificates else { return };
        let mut certificates = std::mem::take(&mut self.rollback.certificates);
        certificates.extend(observed_certificates.take_certificates(self.lane));
        let epochs = certificates.values().map(|certificate| get_term_epoch(certificate.vote.term));
        self.rollback.observed_epoch = epochs.fold(self.rollback.observed_epoch, u64::max);
        // A data log's term follows the registry's epoch, also before its own loss is accepted.
        let is_polling = self.gate == Gate::Polling;
        let epoch =
            get_term_epoch(if is_polling { self.log().get_last().term } else { self.get_term() });
        certificates.retain(|_, certificate| {
            let vote = &certificate.vote;
            get_term_epoch(vote.term) >= epoch
                && (vote.height > self.get_committed_height() || self.lacks_block(vote))
        });
        if self.leadership.is_some() {
            let terms = certificates.values().map(|certificate| certificate.vote.term);
            self.observe_term(
                terms.filter(|term| get_term_epoch(*term) == epoch).max().unwrap_or(Term(0)),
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
            let packet = CertificateQueryMessage::Certificates(vec![lost.clone()]).to_packet();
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
            && self.rollback.forwarded != Some((self.get_term(), latest.vote))
        {
            self.rollback.forwarded = Some((self.get_term(), latest.vote));
            context.broadcast(
                vec![leader],
                CertificateQueryMessage::Certificates(vec![latest.clone()]).to_packet(),
            );
        }
    }

    /// Returns whether no node shows that a log which ends at `min_log_position` lacks a certified block.
    /// Members that are past their gates have made the certificate query already.
    pub(super) fn confirm_min_log_position<C>(
        &mut self,
        context: &mut Context<C>,
        min_log_position: Position,
        has_ready_members: bool,
    ) -> bool {
        if !has_ready_members && !self.rollback.poll_certificate_query(&context.registry) {
            return false;
        }
        self.check_observed_certificates(context);
        let check = &mut self.rollback;
        if check.contradiction.is_none() {
            // A lane with ready members may have grown since they answered.
            let votes = check.certificates.iter().filter(|_| !has_ready_members);
            check.lost_block = votes
                .map(|(sender, certificate)| (*sender, certificate.vote))
                .find(|(_, vote)| {
                    Position { term: vote.term, height: vote.height } > min_log_position
                })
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
