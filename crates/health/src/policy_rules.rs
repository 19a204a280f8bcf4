//! Owners and processes whose messages the registry holds back. The network itself works.

use veract_protocol::Registry;

use crate::{Problem, ProblemKind, Severity};

fn build_notice(kind: ProblemKind, cause: String, remedy: &str) -> Problem {
    Problem {
        severity: Severity::Notice,
        kind,
        nodes: Vec::new(),
        cause,
        remedy: remedy.to_owned(),
    }
}

pub(crate) fn list_problems(registry: &Registry) -> Vec<Problem> {
    const RESUME_REMEDY: &str = "`veract resume` lifts the pause, and nothing is lost meanwhile.";
    let policy = registry.policy();
    if !policy.has_restrictions() {
        return Vec::new();
    }
    let mut problems = Vec::new();
    for (owner, rules) in policy.owners() {
        if let Some(pause) = policy.find_owner_pause(*owner) {
            problems.push(build_notice(ProblemKind::Paused, pause.to_string(), RESUME_REMEDY));
        } else if !rules.runaways.is_empty() {
            let cause = policy.describe_owner_hold(*owner).unwrap_or_default();
            let remedy = "Pause that owner's processes if the load is a mistake.";
            problems.push(build_notice(ProblemKind::Throttled, cause, remedy));
        }
    }
    // Only the administrator's pause of a process is known to apply: the registry holds no owners.
    for (process, signer, rules) in policy.processes() {
        if rules.is_paused && signer == registry.administrator() {
            let causes = policy.find_pause(process, None).map(|pause| pause.to_string());
            problems.extend(
                causes.map(|cause| build_notice(ProblemKind::Paused, cause, RESUME_REMEDY)),
            );
        }
    }
    problems
}
