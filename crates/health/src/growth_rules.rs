//! An addition of lanes that is unfinished, and nodes for which the network has no shard.

use veract_config::{plan_lane_addition, size_current_members};
use veract_protocol::Registry;

use crate::assessment::format_list;
use crate::{Problem, ProblemKind, Severity};

pub(crate) fn describe_closed_lanes(registry: &Registry) -> Option<Problem> {
    let range = registry.parameters().get_closed_range()?;
    Some(Problem {
        severity: Severity::Notice,
        kind: ProblemKind::LanesClosed,
        nodes: Vec::new(),
        cause: format!(
            "lanes {} were added, and take no new processes yet",
            format_list(range.lanes().map(|lane| lane.to_string()))
        ),
        remedy: format!(
            "Run `veract network add-lanes --count {}`, which finishes that addition.",
            range.lane_count
        ),
    })
}

/// Returns advice for the administrator. It is no part of an assessment, because spare nodes are no fault.
pub fn describe_idle_nodes(registry: &Registry) -> Option<Problem> {
    let idle_nodes = registry.list_idle_nodes().into_iter();
    let names = idle_nodes.filter_map(|id| Some(registry.get_node(id).ok()?.name.clone()));
    let nodes = Vec::from_iter(names);
    // Otherwise they stand by as they would in a new network, for example in a site without lanes.
    let lacks_shards = registry.parameters().get_closed_range().is_none()
        && registry.parameters().shard_count < size_current_members(registry).shard_count;
    (lacks_shards && !nodes.is_empty()).then(|| Problem {
        severity: Severity::Notice,
        kind: ProblemKind::IdleNodes,
        cause: format!(
            "the network's {} shards leave no work for {}, except as substitutes",
            registry.parameters().shard_count,
            format_list(nodes.iter().cloned())
        ),
        remedy: format!(
            "Run `veract network add-lanes --count {}`, which adds shards for new processes.",
            plan_lane_addition(registry, None).lane_count
        ),
        nodes,
    })
}
