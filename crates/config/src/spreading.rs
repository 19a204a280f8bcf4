//! Orders the nodes of a new network so that those with shards are spread over the hosts.
//!
//! Placement is a function of the ids, roles and sites, and an id is an index in the genesis file.

use std::collections::{BTreeMap, BTreeSet};

use veract_protocol::{NodeId, NodeRole, Registry, ShardId};

use crate::PlannedNode;

/// A scheduler takes about as much CPU time as this many units (journal/decisions/forwarders.md).
const SCHEDULER_WEIGHT: usize = 2;

/// Returns `nodes`, which are those of `registry`, in a new order if some schedulers stand by. Each
/// index keeps its role and site.
pub(crate) fn spread_workers(registry: &Registry, nodes: &[PlannedNode]) -> Vec<PlannedNode> {
    let shards = || (0..registry.parameters().shard_count).map(ShardId);
    let homes = BTreeSet::from_iter(shards().filter_map(|shard| registry.get_home(shard)));
    if homes.len()
        == nodes.iter().filter(|node| node.descriptor.role == NodeRole::Scheduler).count()
    {
        return nodes.to_vec();
    }
    let mut unused = BTreeMap::<_, Vec<&PlannedNode>>::new();
    let get_class = |node: &PlannedNode| (node.descriptor.role, node.site.clone());
    nodes.iter().for_each(|node| unused.entry(get_class(node)).or_default().push(node));
    let mut selected = BTreeMap::<NodeId, &PlannedNode>::new();
    let mut host_loads = BTreeMap::<&str, usize>::new();
    let schedulers = homes.iter().map(|id| (std::slice::from_ref(id), SCHEDULER_WEIGHT));
    for (group, weight) in schedulers.chain(shards().map(|id| (registry.get_committee(id), 1))) {
        for id in group {
            if selected.contains_key(id) {
                continue;
            }
            let group_hosts =
                Vec::from_iter(group.iter().filter_map(|id| Some(&selected.get(id)?.host)));
            let original = &nodes[usize::from(id.0)];
            let candidates = unused.entry(get_class(original)).or_default();
            let get_rank = |index: &usize| {
                let PlannedNode { host, descriptor, .. } = candidates[*index];
                let is_moved = descriptor.name != original.descriptor.name;
                (group_hosts.contains(&host), host_loads.get(host.as_str()).copied(), is_moved)
            };
            let index = (0..candidates.len()).min_by_key(get_rank).expect("each id has a node");
            let node = candidates.remove(index);
            *host_loads.entry(&node.host).or_default() += weight;
            selected.insert(*id, node);
        }
    }
    let take_node = |(index, node)| match selected.remove(&NodeId(index)) {
        Some(node) => node.clone(),
        None => unused.entry(get_class(node)).or_default().remove(0).clone(),
    };
    (0..).zip(nodes).map(take_node).collect()
}
