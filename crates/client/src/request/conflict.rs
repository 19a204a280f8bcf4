//! Conflicting signed statements.

use bytes::Bytes;
use veract_protocol::{ProposalSlice, Signed, StateAnswer};

use super::Requester;
use crate::AttestedResult;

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

#[derive(Default)]
pub(super) struct ConflictReports(std::sync::atomic::AtomicU64);

impl Requester {
    pub(crate) fn report_conflict(&self, conflict: Conflict) {
        let count =
            self.shared.conflict_reports.0.fetch_add(1, std::sync::atomic::Ordering::Relaxed);
        match conflict {
            Conflict::Results(results) => tracing::warn!(count, ?results, "conflicting results"),
            Conflict::States { answers, query } => {
                tracing::warn!(count, ?answers, ?query, "conflicting answers")
            }
            Conflict::Uncertified(slice) => {
                tracing::warn!(count, ?slice.header, "uncertified assignment")
            }
        }
    }
}
