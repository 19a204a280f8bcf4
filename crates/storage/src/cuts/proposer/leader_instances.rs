//! Chooses the lane leaders of a generation. Workers must find a new leader, so working ones stay.

use std::collections::BTreeMap;

use veract_protocol::{LaneId, LeaderInstance, NodeId};

/// Returns a leader from the non-empty `candidates` for each lane, with the lowest `rank_node`. A
/// lane keeps its `current` leader if that is a candidate, unless another has at least two lanes
/// fewer. `cut_leader` is chosen last, and counts as leading one lane.
pub fn select_leaders<Rank: Ord>(
    current: &[Option<NodeId>],
    candidates: &[LeaderInstance],
    cut_leader: NodeId,
    rank_node: impl Fn(LaneId, NodeId) -> Rank,
) -> Vec<LeaderInstance> {
    let mut loads: BTreeMap<NodeId, usize> = candidates
        .iter()
        .map(|candidate| (candidate.node, usize::from(candidate.node == cut_leader)))
        .collect();
    for node in current.iter().flatten() {
        loads.entry(*node).and_modify(|load| *load += 1);
    }
    let mut select_leader = |lane: LaneId, current: Option<NodeId>| {
        if let Some(node) = current {
            loads.entry(node).and_modify(|load| *load -= 1);
        }
        let compute_cost = |candidate: &&LeaderInstance| {
            let node = candidate.node;
            (rank_node(lane, node), loads[&node], Some(node) != current, node == cut_leader)
        };
        let leader = *candidates.iter().min_by_key(compute_cost).expect("there is a candidate");
        loads.entry(leader.node).and_modify(|load| *load += 1);
        leader
    };
    (0..).zip(current).map(|(lane, current)| select_leader(LaneId(lane), *current)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn select_leader_nodes(
        current: &[Option<u16>],
        candidates: &[u16],
        cut_leader: u16,
    ) -> Vec<u16> {
        let current = Vec::from_iter(current.iter().map(|node| node.map(NodeId)));
        let candidates =
            candidates.iter().map(|node| LeaderInstance { node: NodeId(*node), incarnation: 0 });
        // Lane 3 and the nodes from 10 on are in a second site.
        let is_outside_site = |lane: LaneId, node: NodeId| (lane.0 == 3) != (node.0 >= 10);
        let leaders = select_leaders(
            &current,
            &Vec::from_iter(candidates),
            NodeId(cut_leader),
            is_outside_site,
        );
        leaders.iter().map(|leader| leader.node.0).collect()
    }

    #[test]
    fn lanes_spread_out_and_move_only_for_a_failure_or_an_imbalance() {
        assert_eq!(select_leader_nodes(&[None; 3], &[0, 1, 2, 3], 0), [1, 2, 3]);
        assert_eq!(select_leader_nodes(&[Some(3), Some(2)], &[0, 1, 2, 3], 0), [3, 2]);
        assert_eq!(select_leader_nodes(&[Some(3), Some(2)], &[0, 1, 2], 0), [1, 2]);
        assert_eq!(select_leader_nodes(&[Some(2), Some(2)], &[0, 1, 2], 0), [1, 2]);
        assert_eq!(select_leader_nodes(&[Some(0), Some(2)], &[0, 1, 2], 0), [1, 2]);
    }

    #[test]
    fn lane_leaves_its_site_only_while_the_site_has_no_candidate() {
        assert_eq!(select_leader_nodes(&[None; 4], &[0, 1, 10, 11], 0), [1, 1, 0, 10]);
        let current = [1, 1, 0, 10].map(Some);
        assert_eq!(select_leader_nodes(&current, &[0, 1, 2], 0)[3], 1);
        assert_eq!(select_leader_nodes(&[1, 1, 0, 2].map(Some), &[0, 1, 2, 10], 0)[3], 10);
    }
}
