//! Totals over all nodes, each since that node's start.

use std::collections::BTreeMap;

use crate::StatusScan;

/// The storage nodes' counters of the events in which the network corrects itself, with their meanings.
pub const DISTURBANCE_COUNTERS: [(&str, &str); 9] = [
    ("storage_generations", "generations that voided blocks"),
    ("storage_planned_generations", "planned generations"),
    ("storage_poor_lane_leaders", "slow lane leaders excluded"),
    ("storage_validators_suspended", "silent validators suspended"),
    ("replication_slow_leader_demotions", "slow leaders of the cuts or the control lane replaced"),
    ("storage_slow_scheduler_moves", "slow schedulers excluded"),
    ("storage_schedulers_replaced_by_escalation", "schedulers excluded for ignoring messages"),
    ("storage_distrusted_units", "compute units distrusted for false premises"),
    ("storage_client_credit_reductions", "overloads that held client messages back"),
];

impl StatusScan {
    /// Returns the sum of each counter over the nodes that answered.
    pub fn sum_counters(&self) -> BTreeMap<&str, u64> {
        let lanes = self.list_answers().flat_map(|(_, answer)| &answer.observation.report.lanes);
        let mut totals = BTreeMap::<&str, u64>::new();
        for (name, value) in lanes.flat_map(|lane| &lane.counters) {
            let total = totals.entry(name).or_default();
            *total = total.saturating_add(*value);
        }
        totals
    }
}
