//! Applies all rules to a status scan.

use crate::ProblemKind::{Demoted, NoCommittee, NoScheduler, NodeDown};
use crate::{
    Assessment, StatusScan, archive_rules, audit_summary, conduct_rules, latency_rules, node_rules,
    policy_rules, settlement_rules, site_rules, validator_rules,
};

impl StatusScan {
    pub fn assess(&self) -> Assessment {
        let shard_count = self.registry.parameters().shard_count.into();
        if let Some(problem) = node_rules::describe_foreign_release(self) {
            return Assessment::new(vec![problem], shard_count, shard_count, 0);
        }
        let (mut problems, blocked_shard_count) = settlement_rules::list_problems(self);
        problems.extend(node_rules::list_problems(self));
        // No leader can serve a shard whose workers are down, so a demotion then blames nobody.
        let has_kind = |kinds: &[_]| problems.iter().any(|problem| kinds.contains(&problem.kind));
        if has_kind(&[NodeDown]) && has_kind(&[NoScheduler, NoCommittee]) {
            problems.retain(|problem| problem.kind != Demoted);
        }
        problems.extend(conduct_rules::list_problems(self));
        problems.extend(latency_rules::list_problems(self));
        problems.extend(policy_rules::list_problems(&self.registry));
        problems.extend(validator_rules::list_problems(self));
        problems.extend(archive_rules::list_problems(self));
        problems.extend(site_rules::describe_outdated_placement(&self.registry));
        problems.extend(crate::growth_rules::describe_closed_lanes(&self.registry));
        let answer_count = self.list_answers().count();
        let assessment = Assessment::new(problems, shard_count, blocked_shard_count, answer_count);
        Assessment { audit: audit_summary::summarize_audit(self), ..assessment }
    }
}
