//! Nodes that deviate from the protocol in ways that the others tolerate, and that no proof shows.

use std::collections::{BTreeMap, BTreeSet};

use veract_protocol::{NodeId, NodeRole};

use crate::assessment::format_list;
use crate::{Misconduct, Problem, ProblemKind, Severity, StatusScan};

pub(crate) fn list_problems(status_scan: &StatusScan) -> Vec<Problem> {
    let mut reporters = BTreeMap::<(Misconduct, NodeId), BTreeSet<&str>>::new();
    for (reporter, answer) in status_scan.list_answers() {
        for &(misconduct, accused) in &answer.observation.accusations {
            let (reporter_role, accused_role) = match misconduct {
                Misconduct::InvalidProposals => (NodeRole::Storage, NodeRole::Scheduler),
                Misconduct::OmittedPremises => (NodeRole::Scheduler, NodeRole::Compute),
            };
            if reporter.role == reporter_role
                && status_scan.registry.get_key(accused, accused_role).is_ok()
            {
                reporters.entry((misconduct, accused)).or_default().insert(&reporter.name);
            }
        }
    }
    let describe_accusation = |((misconduct, accused), reporters)| {
        let (name, reporters) = (status_scan.get_name(accused), format_list(reporters));
        let (kind, cause, remedy) = match misconduct {
            Misconduct::InvalidProposals => (
                ProblemKind::InvalidProposals,
                format!("{name} has made proposals that {reporters} refused"),
                "No delay explains them. Compare that scheduler's version with the others', read \
                 the lane leader's log, and remove the scheduler if this repeats.",
            ),
            Misconduct::OmittedPremises => (
                ProblemKind::OmittedPremises,
                format!(
                    "{name} attests uncertified blocks without a premise, according to {reporters}"
                ),
                "Alone it can do no harm, but its committees tolerate no second such unit. One \
                 scheduler's word is no proof: remove the unit if several report it.",
            ),
        };
        let (nodes, remedy) = (vec![name], remedy.to_owned());
        Problem { severity: Severity::Degraded, kind, nodes, cause, remedy }
    };
    reporters.into_iter().map(describe_accusation).collect()
}
