//! The validators of each lane, on a tier in which only some nodes validate it.

use veract_config::NodeReport;
use veract_packets::LaneReadiness;
use veract_protocol::{LaneId, NodeId, Registry};

use crate::assessment::format_list;
use crate::{Problem, ProblemKind, Severity, StatusScan};

/// A lane stops with fewer than two, so with this many it survives one more failure.
const MIN_SAFE_VALIDATOR_COUNT: usize = 3;

/// Returns the lanes that `registry` assigns to the node of `report`, and whose state or index it lacks.
pub fn list_unready_lanes(registry: &Registry, report: &NodeReport) -> Vec<LaneId> {
    let is_unready = |lane: &LaneId| {
        let readiness = report.find_replica(*lane).and_then(|replica| replica.readiness);
        registry.is_assigned_validator(*lane, report.node_id)
            && match readiness {
                Some(LaneReadiness::Opaque) => true,
                Some(LaneReadiness::Indexing) => !registry.has_shared_validators(),
                _ => false,
            }
    };
    registry.parameters().lanes().filter(is_unready).collect()
}

impl StatusScan {
    /// Returns what `node` can do for the data lane `lane`; `None` unless it is past its gate.
    pub fn find_readiness(&self, node: NodeId, lane: LaneId) -> Option<LaneReadiness> {
        let replica = self.find_answer(node)?.observation.report.find_replica(lane)?;
        replica.readiness.filter(|_| !replica.is_gated)
    }

    /// Returns the nodes that can lead and serve `lane`, with those whose successors are not ready.
    pub fn list_ready_validators(&self, lane: LaneId) -> Vec<NodeId> {
        let replicas = self.get_active_replicas(lane).iter().copied();
        replicas
            .filter(|node| self.find_readiness(*node, lane) == Some(LaneReadiness::Ready))
            .collect()
    }

    /// Returns how many validators of `lane` are ready, if it has fewer than the two that it needs.
    pub(crate) fn find_validator_shortage(&self, lane: LaneId) -> Option<usize> {
        let has_subsets = lane != LaneId::CONTROL && self.registry.has_validator_subsets();
        Some(self.list_ready_validators(lane).len()).filter(|count| has_subsets && *count < 2)
    }
}

pub(crate) fn list_problems(scan: &StatusScan) -> Vec<Problem> {
    let (registry, mut problems) = (&scan.registry, Vec::new());
    let is_weak = |lane: &LaneId| {
        let count = scan.list_ready_validators(*lane).len();
        registry.has_validator_subsets()
            && scan.lanes.contains_key(lane)
            && count < MIN_SAFE_VALIDATOR_COUNT
    };
    let weak_lanes = Vec::from_iter(registry.parameters().lanes().filter(is_weak));
    if !weak_lanes.is_empty() {
        problems.push(Problem {
            severity: Severity::Degraded,
            kind: ProblemKind::FewValidators,
            nodes: Vec::new(),
            cause: format!(
                "the failure of one more validator would stop lane {}",
                format_list(weak_lanes.iter().map(LaneId::to_string))
            ),
            remedy: "Start the storage nodes that are down, and stop no other until the validators are ready.".to_owned(),
        });
    }
    for (node, answer) in scan.list_answers() {
        let lanes = list_unready_lanes(registry, &answer.observation.report);
        problems.extend((!lanes.is_empty()).then(|| Problem {
            severity: Severity::Notice,
            kind: ProblemKind::ValidatorLoading,
            nodes: vec![node.name.clone()],
            cause: format!(
                "{} is becoming a validator of lane {}, and rebuilds its state and index",
                node.name,
                format_list(lanes.iter().map(LaneId::to_string))
            ),
            remedy: "Wait: that takes time in proportion to the lane's history.".to_owned(),
        }));
    }
    problems
}
