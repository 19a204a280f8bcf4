//! A storage node that returns, on a tier with relays.

use std::collections::BTreeMap;

use veract_packets::{CutPacket, Packet, Request};
use veract_protocol::{LaneId, MILLISECOND, NodeId, NodeRole, SECOND};
use veract_sim::{CutKind, Fault, Layout};
use veract_state_machine::{Address, Peer};

use crate::leaders::{LANE, Tier};

const STORAGE_COUNT: usize = 12;

fn is_among(address: &Address, nodes: &[NodeId]) -> bool {
    matches!(address.peer, Peer::Node(node) if nodes.contains(&node))
}

/// A node prefers the sources that it has probed, which at first are those with the next ids.
#[test]
fn returning_nodes_fetch_from_no_leader_and_relay_nothing() {
    [0, 2].into_iter().for_each(check_returning_nodes);
}

/// The returning nodes are the first two followers after a rotation by `rotation` to the right.
fn check_returning_nodes(rotation: usize) {
    let layout = Layout::create_standard_size();
    let mut tier =
        Tier::with_layout(Layout { storage_count: STORAGE_COUNT, max_fan_out: 2, ..layout });
    let mut leaders = tier.list_lane_leaders();
    leaders.push(tier.get_leader(LaneId::CUTS));
    let mut followers = tier.world.list_nodes(NodeRole::Storage);
    followers.retain(|node| !leaders.contains(node) && *node != tier.get_leader(LaneId::CONTROL));
    followers.rotate_right(rotation);
    followers.truncate(2);
    tier.world.inject_fault(Fault::Kill(followers.clone()), 3 * SECOND);
    tier.run_load(3 * SECOND);
    tier.world.recorded_packets = Some(Vec::new());
    let period = tier.run_load(2 * SECOND);
    let packets = tier.world.recorded_packets.take().unwrap();
    for node in &followers {
        // A deferred follower can hear of a certificate before its batch of cuts arrives.
        let sample_lag = |_| {
            tier.run_load(10 * MILLISECOND);
            tier.world.get_gauge(*node, LaneId::CUTS, "replication_lag_blocks").unwrap()
        };
        let lags = Vec::from_iter((0..5).map(sample_lag));
        assert!(lags.contains(&0), "node {node} lags by {lags:?} cuts");
    }
    tier.assert_normal(period);
    assert_eq!(tier.count_generations(), (0, 0));

    let count_fetches = |from_leaders| {
        let fetches = packets.iter().filter(|(from, to, packet)| {
            matches!(packet, Packet::Cuts(CutPacket::Fetch { .. }))
                && is_among(from, &followers)
                && is_among(to, &leaders) == from_leaders
        });
        fetches.count()
    };
    assert_eq!(count_fetches(true), 0);
    assert!(count_fetches(false) >= 8);
    let count_pushes = |is_relayed: bool| {
        let pushes = packets.iter().filter(|(_, to, packet)| {
            matches!(packet, Packet::Cuts(CutPacket::Push { forward_to, .. } | CutPacket::PushValidated { forward_to, .. }) if forward_to.is_empty() != is_relayed)
                && is_among(to, &followers)
        });
        pushes.count()
    };
    assert_eq!(count_pushes(true), 0);
    assert!(count_pushes(false) > 0);
}

/// Each fsync takes at least 5 ms.
#[test]
fn busy_sources_rest_between_their_answers() {
    let mut tier = Tier::start(STORAGE_COUNT);
    tier.world.extra_sync_delay = 20 * MILLISECOND;
    let leaders = tier.list_lane_leaders();
    let mut followers = tier.world.list_nodes(NodeRole::Storage);
    followers.retain(|node| !leaders.contains(node) && *node != tier.get_leader(LaneId::CUTS));
    followers.truncate(3);
    tier.world.inject_fault(Fault::Kill(followers.clone()), SECOND);
    tier.run_load(SECOND);
    let (mut answer_times, mut rests) = (BTreeMap::new(), Vec::new());
    for _ in 0..500 {
        tier.world.recorded_packets = Some(Vec::new());
        tier.world.run_for(MILLISECOND);
        for (from, to, packet) in tier.world.recorded_packets.take().unwrap() {
            if matches!(packet, Packet::Cuts(CutPacket::Fetched { blocks, .. }) if !blocks.is_empty())
                && is_among(&to, &followers)
                && !is_among(&from, &followers)
            {
                let now = tier.world.now();
                rests.extend(answer_times.insert(from.peer, now).map(|previous| now - previous));
            }
        }
    }
    assert!(rests.iter().min().is_some_and(|rest| *rest >= 10 * MILLISECOND), "{rests:?} us");
}

/// The replica gets the cuts, but no blocks.
#[test]
fn replica_that_is_far_behind_refuses_reads_until_it_has_caught_up() {
    let mut tier = Tier::start(STORAGE_COUNT);
    let (leaders, mut nodes) = (tier.list_lane_leaders(), tier.world.list_nodes(NodeRole::Storage));
    nodes.retain(|node| *node != tier.get_leader(LaneId::CUTS));
    let node = *nodes.iter().rfind(|node| !leaders.contains(node)).unwrap();
    let fault = tier.world.start_fault(Fault::Partition {
        sources: nodes.into_iter().filter(|other| *other != node).map(Peer::Node).collect(),
        targets: [Peer::Node(node)].into(),
        is_symmetric: false,
        kind: CutKind::Drop,
    });
    let is_read_served = |tier: &mut Tier| {
        tier.world.recorded_packets = Some(Vec::new());
        let request = Packet::Request { id: u64::MAX, request: Request::GetStatus.into() };
        tier.world.send_from_client(node, LANE, request);
        tier.run_load(10 * MILLISECOND);
        let mut packets = tier.world.recorded_packets.take().unwrap().into_iter();
        packets.find_map(|(.., packet)| match packet {
            Packet::Response { id: u64::MAX, response } => Some(response.is_ok()),
            _ => None,
        })
    };
    tier.run_load(2 * SECOND);
    assert_eq!(is_read_served(&mut tier), Some(false));
    tier.world.end_fault(fault);
    tier.run_load(3 * SECOND);
    assert_eq!(is_read_served(&mut tier), Some(true));
}

/// The nodes that are down have consecutive ids, as those of a site do.
#[test]
fn returning_nodes_catch_up_quickly_while_their_neighbors_are_down() {
    let mut tier = Tier::start(24);
    let mut leaders = tier.list_lane_leaders();
    leaders.extend([LaneId::CUTS, LaneId::CONTROL].map(|lane| tier.get_leader(lane)));
    let mut followers = tier.world.list_nodes(NodeRole::Storage);
    followers.retain(|node| !leaders.contains(node));
    let returning = [followers[8], followers[9], followers[17]];
    let down = [&followers[..4], &followers[10..14]].concat();
    tier.world.start_fault(Fault::PowerLoss(down));
    tier.world.inject_fault(Fault::Kill(returning.to_vec()), SECOND);
    tier.run_load(SECOND + 500 * MILLISECOND);
    let get_height = |node| tier.world.get_gauge(node, LaneId::CUTS, "replication_last_height");
    let heights = returning.map(|node| get_height(node).unwrap());
    let expected = get_height(tier.get_leader(LaneId::CUTS)).unwrap();
    assert!(heights.iter().all(|height| height + 24 >= expected), "{heights:?} of {expected}");
}

/// Only the cut leader reaches the replica, so its lag grows.
#[test]
fn replica_that_lags_remains_a_receiver_of_pushes() {
    let layout = Layout::create_standard_size();
    let mut tier =
        Tier::with_layout(Layout { storage_count: STORAGE_COUNT, max_fan_out: 2, ..layout });
    let (cut_leader, mut nodes) =
        (tier.get_leader(LaneId::CUTS), tier.world.list_nodes(NodeRole::Storage));
    let leaders = tier.list_lane_leaders();
    nodes.retain(|node| *node != cut_leader);
    let node = *nodes.iter().rfind(|node| !leaders.contains(node)).unwrap();
    let get_height = |tier: &Tier, node| {
        tier.world.get_gauge(node, LaneId::CUTS, "replication_last_height").unwrap()
    };
    let fault = tier.world.start_fault(Fault::Partition {
        sources: nodes.into_iter().filter(|other| *other != node).map(Peer::Node).collect(),
        targets: [Peer::Node(node)].into(),
        is_symmetric: false,
        kind: CutKind::Drop,
    });
    tier.world.recorded_packets = Some(Vec::new());
    let mut lag = 0;
    while lag < 100 {
        tier.run_load(50 * MILLISECOND);
        lag = get_height(&tier, cut_leader) - get_height(&tier, node);
    }
    let packets = tier.world.recorded_packets.take().unwrap();
    let groups = packets.into_iter().rev().find_map(|(.., packet)| match packet {
        Packet::Cuts(CutPacket::Instruction(instruction)) => Some(instruction.relay_groups),
        _ => None,
    });
    let is_receiver = |group: &Vec<NodeId>| group[1..].contains(&node);
    assert!(
        groups.unwrap().iter().any(is_receiver),
        "node {node} lags by {lag} cuts, and gets no pushes"
    );
    tier.world.end_fault(fault);
    tier.run_load(500 * MILLISECOND);
    assert!(get_height(&tier, cut_leader) - get_height(&tier, node) <= 24);
}

#[test]
fn leaders_of_the_shared_logs_leave_the_reads_of_units_to_other_replicas() {
    let layout = Layout::create_standard_size();
    let mut tier =
        Tier::with_layout(Layout { storage_count: STORAGE_COUNT, max_fan_out: 2, ..layout });
    let unit = Address::for_node(tier.world.list_nodes(NodeRole::Compute)[0], LANE);
    let nodes = tier.world.list_nodes(NodeRole::Storage);
    for (request, is_served_by_leaders) in
        [(Request::ReadEntries(Vec::new()), false), (Request::GetStatus, true)]
    {
        tier.world.recorded_packets = Some(Vec::new());
        for node in &nodes {
            let request = Packet::Request { id: u64::MAX, request: request.clone().into() };
            tier.world.send_packet(unit, Address::for_node(*node, LANE), request);
        }
        tier.run_load(50 * MILLISECOND);
        let packets = tier.world.recorded_packets.take().unwrap().into_iter();
        let responses = packets.filter_map(|(from, _, packet)| match packet {
            Packet::Response { id: u64::MAX, response } => Some((from.peer, response.is_ok())),
            _ => None,
        });
        let leaders = [LaneId::CUTS, LaneId::CONTROL].map(|lane| tier.get_leader(lane));
        let expected = nodes
            .iter()
            .map(|node| (Peer::Node(*node), is_served_by_leaders || !leaders.contains(node)));
        assert_eq!(BTreeMap::from_iter(responses), BTreeMap::from_iter(expected));
    }
}
