//! What a machine reports about itself.

use serde::{Deserialize, Serialize};
use veract_protocol::{Height, NodeId, RegistryVersion, ShardId, Term};

/// The counters from which health rules decide. One that a report lacks has never risen.
pub const LOAD_FAILURE_COUNTER: &str = "compute_load_failures";
pub const ASSIGNED_MESSAGE_COUNTER: &str = "scheduler_assigned_messages";

/// What a machine reports to health checks and metrics.
#[derive(Clone, Debug, Default)]
pub struct MachineStatus {
    /// Why the machine cannot serve yet; `None` when it is ready.
    pub unready_reason: Option<String>,
    /// Current values by metric name, for display only. Decisions use `condition`.
    pub gauges: Vec<(&'static str, u64)>,
    pub condition: LaneCondition,
}

/// The facts about one lane of a node from which commands and health rules decide. A part is `None`
/// if the node has another role, or its machine is starting or unresponsive.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LaneCondition {
    pub replica: Option<ReplicaCondition>,
    pub scheduler: Option<SchedulerCondition>,
    pub compute: Option<ComputeCondition>,
    pub violations: Vec<ViolationCount>,
    /// The shards whose grant this scheduler has, but not yet their state. It assigns no slot in them.
    pub loading_shards: Vec<ShardId>,
    /// Whether this node leads the lane, and hears a scheduler and a threshold of units of each shard.
    #[serde(default)]
    pub has_all_workers: bool,
}

/// A storage node's copy of a lane. Under cuts, its gate and replica set are those of the cuts.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ReplicaCondition {
    pub term: Term,
    pub is_leader: bool,
    /// Whether it gets no role for now, because it was slow in its last one.
    pub is_demoted: bool,
    /// Whether it is a member that has not passed its restart gate.
    pub is_gated: bool,
    /// Whether it has passed its gate, and for seconds has not kept up with a leader.
    pub is_behind: bool,
    /// Whether its disk was restored or has lost records, and it has not passed its gate since.
    pub has_old_disk: bool,
    /// Whether this process has passed its gate on a restored disk.
    pub was_restored: bool,
    pub certified_height: Height,
    pub max_peer_lag_blocks: u64,
    /// The index of the last block's replica set.
    pub membership: u32,
    pub is_changing_membership: bool,
    pub has_damaged_blocks: bool,
    /// The version that the control lane holds, or that a data lane's blocks need.
    pub registry_version: RegistryVersion,
    /// The size of the records that wait for a block.
    pub backlog_bytes: u64,
    /// `None` except in a data lane under cuts.
    pub readiness: Option<veract_packets::LaneReadiness>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SchedulerCondition {
    pub has_proposals_in_flight: bool,
    /// Whether a substitute keeps one of its shards only because that is faster.
    #[serde(default)]
    pub is_on_standby: bool,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ComputeCondition {
    /// The lowest height of its shards' feeds; `None` without a shard.
    pub feed_height: Option<Height>,
    pub has_pending_loads: bool,
}

/// How often the last peer with a `kind` of violation has repeated it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ViolationCount {
    pub kind: Violation,
    pub node: NodeId,
    pub count: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Violation {
    /// A scheduler's grant ended for an inadmissible proposal.
    RefusedGrant,
    /// A scheduler proposed what no honest one does.
    FalseProposal,
    /// A compute unit's attestation lacked a premise.
    OmittedPremise,
}

impl ViolationCount {
    pub fn to_gauges(self) -> [(&'static str, u64); 2] {
        let (node_name, count_name) = match self.kind {
            Violation::RefusedGrant => ("storage_refused_scheduler", "storage_refused_grants"),
            Violation::FalseProposal => ("storage_false_proposer", "storage_false_proposals"),
            Violation::OmittedPremise => {
                ("scheduler_premise_omitter", "scheduler_omitted_premises")
            }
        };
        [(node_name, self.node.0.into()), (count_name, self.count)]
    }
}

impl MachineStatus {
    pub fn add_violations(&mut self, violations: impl IntoIterator<Item = ViolationCount>) {
        for violation in violations {
            self.gauges.extend(violation.to_gauges());
            self.condition.violations.push(violation);
        }
    }
}

impl LaneCondition {
    /// Adds the parts that another machine reports about the same lane.
    pub fn merge_parts(&mut self, other: Self) {
        self.replica = self.replica.or(other.replica);
        self.scheduler = self.scheduler.or(other.scheduler);
        self.compute = self.compute.or(other.compute);
        self.violations.extend(other.violations);
        self.has_all_workers |= other.has_all_workers;
    }
}
