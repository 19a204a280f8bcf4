//! A storage node that returns, on a tier with relays.

use veract_machine::{Address, Peer};
use veract_protocol::{
    LaneId, NodeId, NodeRole, SECOND,
    wire::{CutPacket, Packet},
};
use veract_sim::{Fault, Layout};

use crate::leaders::Tier;

const STORAGE_COUNT: usize = 12;

fn is_among(address: &Address, nodes: &[NodeId]) -> bool {
    matches!(address.peer, Peer::Node(node) if nodes.contains(&node))
}

#[test]
fn returning_nodes_fetch_from_no_leader_and_relay_nothing() {
    let layout = Layout::create_standard_size();
    let mut tier =
        Tier::with_layout(Layout { storage_count: STORAGE_COUNT, max_fan_out: 2, ..layout });
    let mut leaders = tier.list_lane_leaders();
    leaders.push(tier.get_leader(LaneId::CUTS));
    let mut followers = tier.world.list_nodes(NodeRole::Storage);
    followers.retain(|node| !leaders.contains(node) && *node != tier.get_leader(LaneId::CONTROL));
    followers.truncate(2);
    tier.world.inject_fault(Fault::Kill(followers.clone()), 3 * SECOND);
    tier.run_load(3 * SECOND);
    tier.world.recorded_packets = Some(Vec::new());
    let period = tier.run_load(2 * SECOND);
    let packets = tier.world.recorded_packets.take().unwrap();
    for node in &followers {
        let lag = tier.world.get_gauge(*node, LaneId::CUTS, "replication_lag_blocks");
        assert!(lag.is_some_and(|lag| lag < 8), "node {node} lags by {lag:?} cuts");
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
            matches!(packet, Packet::Cuts(CutPacket::Push { forward_to, .. }) if forward_to.is_empty() != is_relayed)
                && is_among(to, &followers)
        });
        pushes.count()
    };
    assert_eq!(count_pushes(true), 0);
    assert!(count_pushes(false) > 0);
}
