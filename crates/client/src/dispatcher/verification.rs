//! Verifies what schedulers push: inline at low load, on several tasks at high load.

use std::sync::Arc;
use std::time::Instant;

use veract_protocol::{Assignment, Attested, CascadeId, Error, ExecutionResult};

use super::Dispatcher;
use crate::attestation::ResultBatch;
use crate::budget::Reservation;
use crate::request::Conflict;
use crate::{AssignedMessage, Requester};

// Costs are in bytes of results, of which one core hashes about 250 per microsecond.
/// A signature that is verified in a batch.
const RESULT_SIGNATURE_COST: usize = 4_000;
/// The scheduler's signature and a certificate.
const ASSIGNMENT_SIGNATURE_COST: usize = 40_000;
/// About a millisecond of work.
const TASK_COST: usize = 250_000;

#[allow(clippy::large_enum_variant, reason = "a box would cost an allocation per packet")]
pub(super) enum Content {
    Assignment(Box<Assignment>),
    Results(Attested<ExecutionResult>),
}

pub(super) struct Unverified {
    pub content: Content,
    /// One permit of the push budget per encoded byte.
    pub reservation: Reservation,
}

impl Unverified {
    fn estimate_cost(&self) -> usize {
        self.reservation.num_permits()
            + match self.content {
                Content::Assignment(_) => ASSIGNMENT_SIGNATURE_COST,
                Content::Results(_) => RESULT_SIGNATURE_COST,
            }
    }
}

pub(super) enum Verified {
    Assignment(Arc<Assignment>),
    Results(Arc<ResultBatch>),
}

impl Dispatcher {
    /// Gives each full chunk of the useful packets to a task, and verifies the remainder inline.
    pub(super) fn verify_pushed(&mut self) {
        let (mut chunk, mut cost) = (Vec::new(), 0);
        for packet in std::mem::take(&mut self.unverified) {
            if !self.is_useful(&packet.content) {
                continue;
            }
            cost += packet.estimate_cost();
            chunk.push(packet);
            if cost >= TASK_COST {
                let (requester, packets) = (self.requester.clone(), std::mem::take(&mut chunk));
                self.verifications.spawn_blocking(move || verify_packets(&requester, packets));
                cost = 0;
            }
        }
        if !chunk.is_empty() {
            self.apply_verified(verify_packets(&self.requester, chunk));
        }
    }

    pub(super) fn apply_verified(&mut self, packets: Vec<Verified>) {
        let now = Instant::now();
        for packet in packets {
            match packet {
                Verified::Assignment(assignment) => {
                    AssignedMessage::split_assignment(assignment)
                        .for_each(|assigned| self.apply_assignment(assigned, now));
                }
                Verified::Results(batch) => self.apply_results(&batch, now),
            }
        }
    }

    /// Whether `content` says anything new. The slowest committee member's results usually do not.
    fn is_useful(&self, content: &Content) -> bool {
        match content {
            Content::Assignment(assignment) => assignment.entries().any(|entry| {
                let submission =
                    self.submissions.get(&CascadeId::new(entry.process(), entry.message_id()));
                submission.is_some_and(|submission| submission.assigned.is_none())
            }),
            Content::Results(results) => results.batch.values().any(|result| {
                let tracker = self
                    .submissions
                    .get(&result.cascade)
                    .and_then(|submission| submission.tracker.as_ref());
                tracker.is_some_and(|tracker| !tracker.has_result(result))
            }),
        }
    }
}

/// Returns the valid ones of `packets`. What an invalid one should have held is pulled later.
fn verify_packets(requester: &Requester, packets: Vec<Unverified>) -> Vec<Verified> {
    let registry = requester.registry();
    let (mut verified, mut batches) = (Vec::with_capacity(packets.len()), Vec::new());
    for Unverified { content, reservation } in packets {
        match content {
            Content::Results(results) => batches.push((results, reservation)),
            Content::Assignment(assignment) => match assignment.verify(&registry) {
                Ok(()) => verified.push(Verified::Assignment(assignment.into())),
                Err(Error::StaleRegistry(_)) => requester.start_registry_refresh(),
                Err(_) => {
                    requester.report_conflict(Conflict::Uncertified(Box::new(assignment.slice)))
                }
            },
        }
    }
    let verdicts = requester
        .result_verifier()
        .verify_batches(&registry, batches.iter().map(|(results, _)| results));
    for ((results, reservation), verdict) in batches.into_iter().zip(verdicts) {
        match verdict {
            Ok(leaves) => {
                verified.push(Verified::Results(ResultBatch::new(results, leaves, reservation)))
            }
            Err(Error::StaleRegistry(_)) => requester.start_registry_refresh(),
            Err(error) => tracing::debug!(%error, "scheduler relayed invalid results"),
        }
    }
    verified
}
