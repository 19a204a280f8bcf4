//! Turns conflicting signed statements into published fraud proofs, in the background.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use tokio::sync::Mutex;
use veract_protocol::{NodeId, NodeStatus, ProposalSlice, Signed, StateAnswer};
use veract_verifier::{ComputeStatement, Cosigned};

use super::Requester;
use crate::AttestedResult;

/// Pause after an investigation, so that a dishonest node cannot keep a client replaying.
const INVESTIGATION_INTERVAL: Duration = Duration::from_secs(5);
/// Time in which the slots of an uncertified proposal are expected to be bound in the log.
const CERTIFICATION_DELAY: Duration = Duration::from_secs(1);

/// The wait before each attempt to refute a statement. A replica may not have its slot yet.
const REFUTATION_DELAYS: [Duration; 3] =
    [Duration::ZERO, Duration::from_millis(200), Duration::from_secs(1)];

/// Signed statements of which at least one may be false.
pub(crate) enum Conflict {
    Results([AttestedResult; 2]),
    States {
        answers: Box<[Signed<StateAnswer>; 2]>,
        query: Option<Bytes>,
    },
    /// Entries that a scheduler presented as an assignment without a valid certificate.
    Uncertified(Box<ProposalSlice>),
}

impl Conflict {
    fn list_signers(&self) -> [NodeId; 2] {
        match self {
            Self::Results(results) => results.each_ref().map(AttestedResult::signer),
            Self::States { answers, .. } => answers.each_ref().map(|answer| answer.signer),
            Self::Uncertified(slice) => [slice.header.scheduler; 2],
        }
    }
}

/// When the last investigation ended. The lock is held while one runs.
#[derive(Default)]
pub(super) struct ConflictReports(Arc<Mutex<Option<Instant>>>);

impl Requester {
    /// Waits, at most for the timeout, until a fraud proof that is being built has been submitted.
    /// A short-lived program calls this before it exits.
    pub async fn wait_for_fraud_reports(&self) {
        drop(tokio::time::timeout(self.timeout, self.shared.conflict_reports.0.lock()).await);
    }

    /// Starts to investigate `conflict`, unless a signer is convicted or an investigation was recent.
    pub(crate) fn report_conflict(&self, conflict: Conflict) {
        let Ok(mut finished_at) = self.shared.conflict_reports.0.clone().try_lock_owned() else {
            return;
        };
        let registry = self.registry();
        let is_convicted = |signer| {
            registry.get_node(signer).is_ok_and(|node| node.status == NodeStatus::Convicted)
        };
        if finished_at.is_some_and(|time| time.elapsed() < INVESTIGATION_INTERVAL)
            || conflict.list_signers().into_iter().any(is_convicted)
        {
            return;
        }
        let requester = self.clone();
        tokio::spawn(async move {
            let signers = conflict.list_signers();
            match requester.build_fraud_proof(conflict).await {
                Some(file) => {
                    let outcome = requester.submit_fraud_proof(file).await;
                    tracing::warn!(?signers, ?outcome, "submitted a fraud proof");
                }
                None => tracing::warn!(?signers, "conflicting statements yielded no fraud proof"),
            }
            *finished_at = Some(Instant::now());
        });
    }

    async fn build_fraud_proof(&self, conflict: Conflict) -> Option<Vec<u8>> {
        let statements: Vec<_> = match conflict {
            Conflict::Uncertified(slice) => return self.refute_slice(*slice).await,
            Conflict::States { answers, query } => answers
                .map(|answer| ComputeStatement::State {
                    answer,
                    query: query.clone().unwrap_or_default(),
                })
                .into(),
            Conflict::Results(results) => {
                let batches =
                    results.iter().flat_map(|result| AttestedResult::build_proofs([result]));
                batches
                    .filter_map(|batch| Cosigned::from_batch(&batch, |_| true))
                    .map(ComputeStatement::Result)
                    .collect()
            }
        };
        for delay in REFUTATION_DELAYS {
            tokio::time::sleep(delay).await;
            let mut statements = statements.clone().into_iter();
            let refutation = self.run_verifier(move |verifier| {
                Ok(statements.find_map(|statement| verifier.refute_statement(statement).ok()))
            });
            if let Ok(Some(refutation)) = refutation.await {
                return Some(refutation.file);
            }
        }
        None
    }

    async fn refute_slice(&self, slice: ProposalSlice) -> Option<Vec<u8>> {
        slice.verify(&self.registry()).ok()?;
        tokio::time::sleep(CERTIFICATION_DELAY).await;
        Some(self.run_verifier(move |verifier| verifier.refute_slice(&slice)).await.ok()?.file)
    }
}
