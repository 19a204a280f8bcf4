//! Roles leave the storage nodes whose hosts withhold CPU time, and stay where a move would not help.

use std::collections::BTreeSet;

use veract_packets::{CutPacket, Packet};
use veract_protocol::{LaneId, MILLISECOND, NodeId, NodeRole, SECOND};
use veract_sim::{Fault, Layout};
use veract_state_machine::Peer;

use crate::leaders::{LANE, Tier};

/// The milliseconds of a stall, and between two.
const SHORT_STALLS: (u64, u64) = (15, 15);
const LONG_STALLS: (u64, u64) = (60, 40);

fn build_stalls(node: NodeId, (stop_ms, run_ms): (u64, u64)) -> Fault {
    Fault::Stalls { node, stop_time: stop_ms * MILLISECOND, run_time: run_ms * MILLISECOND }
}

fn start_stalls(tier: &mut Tier, nodes: impl IntoIterator<Item = NodeId>) {
    for node in nodes {
        tier.world.start_fault(build_stalls(node, SHORT_STALLS));
    }
}

/// Returns the leaders of the lanes and of the cuts.
fn list_leaders(tier: &Tier) -> Vec<NodeId> {
    [tier.list_lane_leaders(), vec![tier.get_leader(LaneId::CUTS)]].concat()
}

/// Returns the number of planned generations and of transfers, and requires that nothing was voided.
fn count_moves(tier: &Tier) -> (u64, u64) {
    let (rollback_count, planned_count) = tier.count_generations();
    assert_eq!(rollback_count, 0, "rollbacks");
    (planned_count, tier.world.get_count("replication_leader_transfers"))
}

#[test]
fn any_stalling_storage_node_costs_nothing_after_five_seconds() {
    for (storage_count, pattern) in [(5, SHORT_STALLS), (5, LONG_STALLS), (11, SHORT_STALLS)] {
        for lane in [LANE, LaneId::CUTS] {
            let mut tier = Tier::start(storage_count);
            let node = tier.get_leader(lane);
            tier.world.start_fault(build_stalls(node, pattern));
            tier.run_load(5 * SECOND);
            let period = tier.run_load(5 * SECOND);
            tier.assert_normal(period);
            let case = format!("lane {lane}, {storage_count} nodes, {pattern:?}");
            assert!(!list_leaders(&tier).contains(&node), "{case}");
            assert_eq!(count_moves(&tier).0, u64::from(lane == LANE), "{case}");
        }
    }
}

#[test]
fn cut_leader_that_also_leads_a_lane_gives_up_both_within_five_seconds() {
    let mut tier = Tier::start(5);
    tier.world.start_fault(Fault::Kill(vec![tier.get_leader(LaneId::CUTS)]));
    tier.run_load(SECOND);
    let node = tier.get_leader(LaneId::CUTS);
    assert!(tier.list_lane_leaders().contains(&node));
    start_stalls(&mut tier, [node]);
    tier.assert_normal_after(5 * SECOND);
    assert!(!list_leaders(&tier).contains(&node));
    assert_eq!(count_moves(&tier).0, 1);
}

#[test]
fn several_lanes_move_together_to_nodes_that_do_not_stall() {
    let mut tier = Tier::start(11);
    let leaders = list_leaders(&tier);
    let mut followers = tier.world.list_nodes(NodeRole::Storage);
    followers.retain(|node| !leaders.contains(node));
    let stalling = [&leaders[..4], &followers[..1]].concat();
    start_stalls(&mut tier, stalling.clone());
    tier.assert_normal_after(5 * SECOND);
    assert!(list_leaders(&tier).iter().all(|node| !stalling.contains(node)));
    assert_eq!(count_moves(&tier).0, 1);
}

#[test]
fn successor_of_a_failed_leader_does_not_stall() {
    for skipped_index in 0..2 {
        let mut tier = Tier::start(8);
        let leaders = list_leaders(&tier);
        let mut followers = tier.world.list_nodes(NodeRole::Storage);
        followers.retain(|node| !leaders.contains(node));
        let expected = followers.remove(skipped_index);
        start_stalls(&mut tier, followers);
        tier.world.run_for(2 * SECOND);
        tier.world.start_fault(Fault::Kill(vec![leaders[0]]));
        tier.world.run_for(SECOND);
        assert_eq!(tier.get_leader(LANE), expected);
    }
}

#[test]
fn nothing_moves_when_all_nodes_or_all_leaders_stall() {
    for is_everywhere in [true, false] {
        let mut tier = Tier::start(9);
        let nodes = match is_everywhere {
            true => tier.world.list_nodes(NodeRole::Storage),
            false => list_leaders(&tier),
        };
        start_stalls(&mut tier, nodes);
        tier.world.run_for(30 * SECOND);
        assert_eq!(count_moves(&tier), (0, 0), "is_everywhere: {is_everywhere}");
    }
}

/// The median then stalls too, so it does not show that a node is worse than a role's holder.
#[test]
fn no_role_moves_to_a_stalling_node_when_most_nodes_stall() {
    for replication_factor in [None, Some(3)] {
        let mut layout = Layout { storage_count: 3, ..Layout::create_standard_size() };
        layout.parameters.replication_factor = replication_factor;
        let mut tier = Tier::with_layout(layout);
        let mut stalling = tier.world.list_nodes(NodeRole::Storage);
        let expected = stalling.pop().unwrap();
        start_stalls(&mut tier, stalling);
        tier.world.run_for(10 * SECOND);
        let moves = count_moves(&tier);
        tier.world.run_for(20 * SECOND);
        assert_eq!(count_moves(&tier), moves, "replication_factor {replication_factor:?}");
        assert_eq!(tier.list_lane_leaders(), [expected; 4]);
    }
}

#[test]
fn short_bursts_of_stalls_move_nothing() {
    let mut tier = Tier::start(7);
    for node in tier.world.list_nodes(NodeRole::Storage).repeat(4) {
        tier.world.inject_fault(build_stalls(node, LONG_STALLS), SECOND);
        tier.world.run_for(SECOND);
    }
    assert_eq!(count_moves(&tier), (0, 0));
}

/// As if the role's own work used up the cores of its node.
#[test]
fn stalls_that_follow_a_role_stop_moving_it() {
    for lane in [LANE, LaneId::CUTS] {
        let mut tier = Tier::start(9);
        for _ in 0..60 * 4 {
            if let Some(leader) = tier.world.find_leader(lane) {
                tier.world.inject_fault(build_stalls(leader, SHORT_STALLS), SECOND / 4);
            }
            tier.world.run_for(SECOND / 4);
        }
        let expected = if lane == LANE { (2, 0) } else { (0, 2) };
        assert_eq!(count_moves(&tier), expected, "lane {lane}");
    }
}

#[test]
fn stalls_that_wander_cause_few_moves() {
    let mut tier = Tier::start(9);
    let nodes = tier.world.list_nodes(NodeRole::Storage);
    for step in 0..16 {
        for node in nodes.iter().cycle().skip(2 * step).take(2) {
            tier.world.inject_fault(build_stalls(*node, SHORT_STALLS), 4 * SECOND);
        }
        tier.world.run_for(4 * SECOND);
    }
    let (planned_count, transfer_count) = count_moves(&tier);
    println!("{planned_count} generations and {transfer_count} transfers");
    assert!(planned_count <= 5, "{planned_count} generations");
    tier.assert_normal_after(SECOND);
}

#[test]
fn stalling_lane_leader_is_replaced_only_inside_its_site() {
    for (storage_count, expected_count) in [(9, 1), (3, 0)] {
        let layout = Layout { storage_count, ..Layout::create_standard_size() };
        let mut tier = Tier::with_layout(layout.with_three_regions());
        tier.world.run_for(10 * SECOND);
        tier.world.counters.clear();
        let (registry, node) = (tier.world.oracle.registry().clone(), tier.get_leader(LANE));
        start_stalls(&mut tier, [node]);
        tier.world.run_for(30 * SECOND);
        assert_eq!(registry.get_site(tier.get_leader(LANE)), registry.get_site(node));
        assert_eq!(count_moves(&tier).0, expected_count, "{storage_count} nodes");
    }
}

/// The stalls are too short for the lane leaders' own measurements.
#[test]
fn stalling_nodes_neither_relay_nor_supply_pushes() {
    let layout = Layout { storage_count: 16, max_fan_out: 2, ..Layout::create_standard_size() };
    let mut tier = Tier::with_layout(layout);
    let list_forwarders = |tier: &mut Tier| {
        tier.world.recorded_packets = Some(Vec::new());
        tier.run_load(SECOND);
        let (packets, leaders) = (tier.world.recorded_packets.take().unwrap(), list_leaders(tier));
        BTreeSet::from_iter(packets.into_iter().filter_map(|(from, _, packet)| {
            match (from.peer, packet) {
                (Peer::Node(node), Packet::Cuts(CutPacket::PushValidated { .. })) => {
                    (!leaders.contains(&node)).then_some(node)
                }
                _ => None,
            }
        }))
    };
    let stalling = BTreeSet::from_iter(list_forwarders(&mut tier).into_iter().step_by(4));
    assert!(!stalling.is_empty());
    for node in &stalling {
        tier.world.start_fault(build_stalls(*node, (8, 32)));
    }
    tier.run_load(4 * SECOND);
    assert_eq!(&list_forwarders(&mut tier) & &stalling, BTreeSet::new());
}
