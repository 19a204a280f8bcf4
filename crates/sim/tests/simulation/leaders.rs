//! Which events move the leaders of lanes and of Raft logs, and what the moves cost.

use std::{collections::BTreeSet, ops::Range};

use veract_packets::Packet;
use veract_protocol::{LaneId, MILLISECOND, MembershipChange, NodeId, NodeRole, SECOND};
use veract_sim::{CascadeLoad, CutKind, Fault, Layout, Workload, World};
use veract_state_machine::{Address, Peer};

use crate::support::Simulation;

/// Messages per second.
const MESSAGE_RATE: u64 = 400;
const UNLIMITED_RATE: u64 = u64::MAX;
pub const LANE: LaneId = LaneId(0);

/// A network under a steady load of ten-hop cascades.
pub struct Tier {
    pub world: World,
    load: CascadeLoad,
    message_rate: u64,
    /// The p99 in milliseconds before any disturbance.
    normal_latency: u64,
}

impl Tier {
    /// Starts four lanes on `storage_count` nodes, and resets the counters.
    pub fn start(storage_count: usize) -> Self {
        Self::with_layout(Layout { storage_count, ..Layout::create_standard_size() })
    }

    pub fn with_layout(layout: Layout) -> Self {
        let mut world = World::new(1, layout);
        world.run_for(4 * SECOND);
        let load = CascadeLoad::spawn_processes(&mut world);
        let mut tier = Self { world, load, message_rate: MESSAGE_RATE, normal_latency: 0 };
        tier.run_load(SECOND);
        let period = tier.run_load(SECOND);
        tier.normal_latency = tier.get_worst_latency(period);
        tier.world.counters.clear();
        tier
    }

    pub fn run_load(&mut self, duration: u64) -> Range<u64> {
        self.load.run_load(&mut self.world, self.message_rate, duration)
    }

    /// Runs the load for one more second, and returns the p99 of the worst second of `period`.
    pub fn get_worst_latency(&mut self, period: Range<u64>) -> u64 {
        self.run_load(SECOND);
        let latencies = self.load.list_p99_by_second(&self.world, period);
        println!("p99 by second: {latencies:?} ms, normally {}", self.normal_latency);
        latencies.into_iter().max().unwrap()
    }

    #[track_caller]
    pub fn assert_normal(&mut self, period: Range<u64>) {
        assert!(2 * self.get_worst_latency(period) <= 3 * self.normal_latency);
    }

    #[track_caller]
    pub fn assert_normal_after(&mut self, duration: u64) {
        self.run_load(duration);
        let period = self.run_load(SECOND);
        self.assert_normal(period);
    }

    pub fn get_leader(&self, lane: LaneId) -> NodeId {
        self.world.find_leader(lane).unwrap()
    }

    pub fn list_lane_leaders(&self) -> Vec<NodeId> {
        let lanes = self.world.oracle.registry().parameters().lanes();
        lanes.map(|lane| self.get_leader(lane)).collect()
    }

    /// Returns the numbers of rollbacks and of planned generations.
    pub fn count_generations(&self) -> (u64, u64) {
        let get_count = |name| self.world.get_count(name);
        (get_count("storage_generations"), get_count("storage_planned_generations"))
    }

    /// Limits the links between `node` and the other storage nodes to these bytes per second.
    fn limit_links(&mut self, node: NodeId, (inbound, outbound): (u64, u64), delay: u64) {
        for other in self.world.list_nodes(NodeRole::Storage) {
            if other != node {
                self.world.limit_link(other, node, inbound, delay);
                self.world.limit_link(node, other, outbound, delay);
            }
        }
    }

    fn delay_links(&mut self, node: NodeId, delay: u64) {
        self.limit_links(node, (UNLIMITED_RATE, UNLIMITED_RATE), delay);
    }

    /// Lets `node` run for only 50 of every 300 ms.
    fn starve_node(&mut self, node: NodeId, duration: u64) -> Range<u64> {
        let start = self.world.now();
        while self.world.now() < start + duration {
            self.world.inject_fault(Fault::Pause(node), 250 * MILLISECOND);
            self.run_load(300 * MILLISECOND);
        }
        start..start + duration
    }

    fn separate_nodes(&mut self, node: NodeId, others: &[NodeId]) {
        self.world.start_fault(Fault::Partition {
            sources: [Peer::Node(node)].into(),
            targets: others.iter().copied().map(Peer::Node).collect(),
            is_symmetric: true,
            kind: CutKind::Drop,
        });
    }
}

#[test]
fn leaders_that_are_all_late_keep_their_lanes() {
    let mut tier = Tier::start(7);
    for delay in (1..=6).map(|step| step * 50 * MILLISECOND) {
        for node in tier.world.list_nodes(NodeRole::Storage) {
            tier.delay_links(node, delay);
        }
        tier.run_load(500 * MILLISECOND);
    }
    tier.run_load(3 * SECOND);
    tier.world.clear_link_limits();
    tier.assert_normal_after(4 * SECOND);
    assert_eq!(tier.count_generations(), (0, 0));
}

#[test]
fn cut_leader_that_hears_nobody_for_a_moment_blames_no_lane_leader() {
    let mut tier = Tier::start(7);
    let targets = BTreeSet::from([Peer::Node(tier.get_leader(LaneId::CUTS))]);
    let sources = &tier.world.list_peers() - &targets;
    let fault = Fault::Partition { sources, targets, is_symmetric: false, kind: CutKind::Stall };
    tier.world.inject_fault(fault, 600 * MILLISECOND);
    tier.assert_normal_after(3 * SECOND);
    assert_eq!(tier.count_generations(), (0, 0));
}

#[test]
fn killed_or_paused_leader_costs_at_most_800_ms() {
    let faults: [fn(NodeId) -> Fault; 2] = [|node| Fault::Kill(vec![node]), Fault::Pause];
    for (lane, expected_rollbacks) in [(LANE, 1), (LaneId::CUTS, 0)] {
        for build_fault in faults {
            let mut tier = Tier::start(7);
            tier.world.start_fault(build_fault(tier.get_leader(lane)));
            let period = tier.run_load(SECOND);
            assert!(tier.get_worst_latency(period) <= 800, "lane {lane}");
            tier.assert_normal_after(0);
            assert_eq!(tier.count_generations(), (expected_rollbacks, 0), "lane {lane}");
        }
    }
}

#[test]
fn silent_leaders_are_replaced_together_and_their_return_moves_nothing() {
    let mut tier = Tier::start(7);
    let silent = tier.list_lane_leaders()[..3].to_vec();
    tier.world.inject_fault(Fault::PowerLoss(silent), 3 * SECOND);
    tier.assert_normal_after(SECOND);
    let (leaders, period) = (tier.list_lane_leaders(), tier.run_load(12 * SECOND));
    tier.assert_normal(period);
    assert_eq!((tier.count_generations(), tier.list_lane_leaders()), ((1, 0), leaders));
}

/// The connections of the first close, but only after the others have fallen silent.
#[test]
fn leaders_that_fail_together_cause_one_rollback() {
    let mut tier = Tier::start(9);
    let leaders = tier.list_lane_leaders();
    tier.world.start_fault(Fault::PowerLoss(leaders[1..3].to_vec()));
    tier.run_load(100 * MILLISECOND);
    tier.world.start_fault(Fault::Kill(leaders[..1].to_vec()));
    tier.assert_normal_after(2 * SECOND);
    assert_eq!(tier.count_generations(), (1, 0));
}

#[test]
fn drained_leader_hands_its_lane_over_without_a_void_block() {
    let mut tier = Tier::with_layout(Layout {
        network_delay: 4 * MILLISECOND,
        storage_count: 7,
        ..Layout::create_standard_size()
    });
    for lane in (0..3).map(LaneId) {
        let leader = tier.get_leader(lane);
        tier.world.change_membership(MembershipChange::Drain(leader));
        tier.run_load(SECOND);
        assert_ne!(tier.get_leader(lane), leader);
    }
    tier.assert_normal_after(0);
    assert_eq!(tier.count_generations(), (0, 3));
    assert_eq!(tier.world.get_count("storage_voided_blocks"), 0);
}

#[test]
fn leader_with_a_long_delay_gives_up_its_role() {
    for (lane, expected_moves) in [(LANE, 1), (LaneId::CUTS, 0), (LaneId::CONTROL, 0)] {
        let mut tier = Tier::start(7);
        let leader = tier.get_leader(lane);
        tier.delay_links(leader, 200 * MILLISECOND);
        tier.assert_normal_after(7 * SECOND);
        assert_ne!(tier.get_leader(lane), leader);
        let (rollback_count, planned_count) = tier.count_generations();
        assert_eq!(rollback_count + planned_count, expected_moves, "lane {lane}");
    }
}

#[test]
fn starved_leader_gives_up_its_role_without_a_rollback() {
    for lane in [LANE, LaneId::CUTS, LaneId::CONTROL] {
        let mut tier = Tier::start(7);
        let leader = tier.get_leader(lane);
        tier.starve_node(leader, 6 * SECOND);
        let period = tier.starve_node(leader, 2 * SECOND);
        tier.assert_normal(period);
        assert_ne!(tier.get_leader(lane), leader);
        assert_eq!(tier.count_generations().0, 0, "lane {lane}");
    }
}

/// The lanes' pushes exceed the rate of the links into the cut leader.
#[test]
fn cut_leader_with_a_slow_downlink_gives_up_its_role_and_blames_no_lane_leader() {
    let mut tier = Tier::start(5);
    let leader = tier.get_leader(LaneId::CUTS);
    tier.limit_links(leader, (50_000, UNLIMITED_RATE), 0);
    tier.assert_normal_after(7 * SECOND);
    assert_ne!(tier.get_leader(LaneId::CUTS), leader);
    assert_eq!(tier.count_generations(), (0, 0));
}

/// Its uplink suffices for votes, but not for the pushes of a lane.
#[test]
fn node_with_a_slow_uplink_loses_its_lane_once() {
    let mut tier = Tier::start(3);
    let cut_leader = tier.get_leader(LaneId::CUTS);
    let node = *tier.list_lane_leaders().iter().find(|node| **node != cut_leader).unwrap();
    tier.limit_links(node, (UNLIMITED_RATE, 50_000), 0);
    tier.run_load(6 * SECOND);
    let period = tier.run_load(20 * SECOND);
    tier.assert_normal(period);
    let (rollback_count, planned_count) = tier.count_generations();
    assert_eq!(rollback_count + planned_count, 1);
}

/// It is then the only node without a role, and other storage nodes measure no fault of it.
#[test]
fn node_that_has_served_poorly_gets_no_other_role() {
    let mut tier = Tier::start(5);
    let control_leader = tier.get_leader(LaneId::CONTROL);
    let node = *tier.list_lane_leaders().iter().find(|node| **node != control_leader).unwrap();
    tier.separate_nodes(node, &tier.world.list_nodes(NodeRole::Scheduler));
    tier.world.run_for(15 * SECOND);
    let mut leaders = tier.list_lane_leaders();
    leaders.extend([LaneId::CUTS, LaneId::CONTROL].map(|lane| tier.get_leader(lane)));
    assert!(!leaders.contains(&node), "node {node} is among {leaders:?}");
    tier.assert_normal_after(SECOND);
}

#[test]
fn leader_that_its_schedulers_or_units_cannot_reach_gives_up_its_lane() {
    for (role, count) in [(NodeRole::Scheduler, 4), (NodeRole::Compute, 2)] {
        let mut tier = Tier::start(7);
        let (leader, workers) = (tier.get_leader(LANE), tier.world.list_nodes(role));
        tier.separate_nodes(leader, &workers[..count]);
        tier.assert_normal_after(7 * SECOND);
        assert_ne!(tier.get_leader(LANE), leader);
        assert_eq!(tier.count_generations(), (0, 1), "{role}");
    }
}

/// Whichever node leads the lane is slow, as under a flood of that lane.
#[test]
fn lane_that_is_slow_on_every_node_stops_moving() {
    let mut tier = Tier::start(7);
    for _ in 0..200 {
        if let Some(leader) = tier.world.find_leader(LANE) {
            tier.world.inject_fault(Fault::Pause(leader), 150 * MILLISECOND);
        }
        tier.run_load(200 * MILLISECOND);
    }
    let (rollback_count, planned_count) = tier.count_generations();
    assert!(rollback_count == 0 && (1..=4).contains(&planned_count), "{planned_count} moves");
    tier.assert_normal_after(SECOND);
}

#[test]
fn raft_leaders_move_to_nodes_without_other_roles() {
    // With six nodes, each node must have exactly one role.
    for (storage_count, round_count) in [(8, 2), (6, 3)] {
        let mut tier = Tier::start(storage_count);
        for lane in [LaneId::CUTS, LaneId::CONTROL].repeat(round_count) {
            tier.world.inject_fault(Fault::Kill(vec![tier.get_leader(lane)]), SECOND);
            tier.world.run_for(6 * SECOND);
            let mut leaders = BTreeSet::from_iter(tier.list_lane_leaders());
            leaders.extend([LaneId::CUTS, LaneId::CONTROL].map(|lane| tier.get_leader(lane)));
            assert_eq!(leaders.len(), 6, "after the failure of the leader of lane {lane}");
        }
        assert_eq!(tier.count_generations(), (0, 0));
    }
}

#[test]
fn burst_that_saturates_the_tier_starts_no_generation() {
    let mut tier = Tier::with_layout(Layout::create_busy_tier(9, 4, 2 * MESSAGE_RATE));
    tier.message_rate *= 3;
    let period = tier.run_load(3 * SECOND);
    tier.message_rate = MESSAGE_RATE;
    assert!(tier.get_worst_latency(period) > 3 * tier.normal_latency);
    tier.assert_normal_after(4 * SECOND);
    assert_eq!(tier.count_generations(), (0, 0));
}

#[test]
fn large_messages_on_uplinks_of_200_megabits_start_no_generation() {
    for storage_count in [5, 3] {
        let mut tier = Tier::start(storage_count);
        let mut workload = Workload::spawn_processes(&mut tier.world);
        for node in tier.world.list_nodes(NodeRole::Storage) {
            tier.world.limit_uplink(node, 25_000_000);
        }
        for process in workload.stress.clone().into_iter().take(2) {
            let sign_message = |_| workload.sign_message(&tier.world, process, vec![0; 1_000_000]);
            let messages = Vec::from_iter((0..12).map(sign_message));
            tier.world.submit_messages(messages);
            tier.run_load(3 * SECOND);
        }
        tier.assert_normal_after(3 * SECOND);
        assert_eq!(tier.count_generations(), (0, 0), "{storage_count} nodes");
    }
}

/// The storage nodes of the site return one after another.
#[test]
fn lanes_return_to_their_site_together_and_spread_over_its_nodes() {
    let layout = Layout { storage_count: 9, ..Layout::create_standard_size() };
    let layout = Layout { site_round_trips: vec![vec![0; 3]; 3], ..layout.with_three_regions() };
    let mut tier = Tier::with_layout(layout);
    let registry = tier.world.oracle.registry().clone();
    let list_lanes = |site| {
        let lanes = registry.parameters().lanes();
        Vec::from_iter(lanes.filter(|lane| registry.get_lane_site(*lane) == site))
    };
    let sites = registry.parameters().lanes().map(|lane| registry.get_lane_site(lane));
    let site = sites.max_by_key(|site| list_lanes(*site).len()).unwrap();
    let mut nodes = tier.world.list_nodes(NodeRole::Storage);
    nodes.retain(|node| registry.get_site(*node) == site);
    for (node, seconds) in nodes.iter().zip([2, 10, 11]) {
        tier.world.inject_fault(Fault::Kill(vec![*node]), seconds * SECOND);
    }
    tier.world.run_for(16 * SECOND);
    tier.assert_normal_after(2 * SECOND);
    let leaders =
        BTreeSet::from_iter(list_lanes(site).into_iter().map(|lane| tier.get_leader(lane)));
    assert!(
        leaders.len() == 2 && leaders.iter().all(|leader| nodes.contains(leader)),
        "{leaders:?}"
    );
    assert_eq!(tier.count_generations(), (1, 1));
}

/// It checks its pushes on workers, so no cut covers them until it has handed over.
#[test]
fn cut_leader_whose_workers_stall_is_replaced_within_five_seconds() {
    let mut tier = Tier::start(5);
    let cut_leader = tier.get_leader(LaneId::CUTS);
    tier.world.start_fault(Fault::SlowTasks(cut_leader, SECOND));
    tier.assert_normal_after(5 * SECOND);
    assert_ne!(tier.get_leader(LaneId::CUTS), cut_leader);
}

/// The other two regions are 140 ms apart, and neither has a quorum.
#[test]
fn loss_of_the_region_of_the_cut_leader_splits_no_election() {
    let layout = Layout { storage_count: 15, max_fan_out: 2, ..Layout::create_standard_size() };
    let layout = layout.with_three_regions();
    let mut world = World::new(1, layout.clone());
    world.run_for(12 * SECOND);
    let cut_leader = world.find_leader(LaneId::CUTS).unwrap();
    let mut sites = (0..3).map(|site| layout.list_site_nodes(site));
    let lost = sites.find(|nodes| nodes.contains(&cut_leader)).unwrap();
    world.start_fault(Fault::PowerLoss(lost));
    world.run_for(1_200 * MILLISECOND);
    assert!(world.find_leader(LaneId::CUTS).is_some(), "no cut leader after 1.2 s");
    world.run_for(SECOND);
    assert_eq!(world.get_count("storage_generations"), 0);
}

/// The block is from a second run of the same seed, in which a message was sent.
#[test]
fn unit_executes_a_tentative_block_only_from_the_leader_of_its_lane() {
    let [mut simulation, mut source] = [(); 2].map(|()| Simulation::new(5));
    source.world.recorded_packets = Some(Vec::new());
    source.assign_command("relay 2", SECOND);
    let mut packets = source.world.recorded_packets.unwrap();
    packets.retain(|(.., packet)| matches!(packet, Packet::TentativeBlock { .. }));
    let (leader, follower) = (simulation.get_leader(), simulation.list_followers()[0]);
    let Simulation { world, lane, .. } = &mut simulation;
    world.recorded_packets = Some(Vec::new());
    for (sender, expected) in [(follower, false), (leader, true)] {
        for (_, unit, block) in &packets {
            world.send_packet(Address::for_node(sender, *lane), *unit, block.clone());
        }
        world.run_for(10 * MILLISECOND);
        let mut sent = world.recorded_packets.iter().flatten();
        let has_delivery = sent.any(|(.., packet)| matches!(packet, Packet::Deliver(_)));
        assert_eq!(has_delivery, expected, "the block is executed");
    }
}

#[test]
fn unit_loses_its_committee_membership_only_when_both_of_its_peers_report_it() {
    let mut simulation = Simulation::with_layout(1, Layout::create_standard_size());
    let (members, shard) = (simulation.get_committee(), simulation.process.shard());
    let leader = simulation.world.find_leader(LaneId::CONTROL).unwrap();
    for (reporter, expected) in [(members[1], true), (members[2], false)] {
        let [from, to] = [reporter, leader].map(|node| Address::for_node(node, LaneId::CONTROL));
        simulation.world.send_packet(from, to, Packet::ReportPeer { shard, unit: members[0] });
        simulation.world.run_for(5 * SECOND);
        assert_eq!(
            simulation.get_committee().contains(&members[0]),
            expected,
            "the unit has a committee membership"
        );
    }
}

/// Only the successor of its grant tells the scheduler that the proposal is kept.
#[test]
fn scheduler_signs_no_kept_slot_again_although_its_receipt_is_lost() {
    let mut simulation = Simulation::new(1);
    simulation.assign_command("", SECOND);
    let (leader, holder) = (simulation.get_leader(), simulation.get_holder());
    simulation.world.start_fault(Fault::Partition {
        sources: [Peer::Node(leader)].into(),
        targets: [Peer::Node(holder)].into(),
        is_symmetric: false,
        kind: CutKind::Drop,
    });
    let message_id = simulation.send_command("");
    let world = &mut simulation.world;
    world.wait_until("a slot", SECOND, |world| world.oracle.find_slot(message_id).is_some());
    world.start_fault(Fault::Kill(vec![leader]));
    world.run_for(200 * MILLISECOND);
    simulation.assign_command("", SECOND);
    assert_eq!(simulation.world.get_count("storage_generations"), 1);
    assert_eq!(simulation.world.get_count("scheduler_proposals_undone"), 0, "undone proposals");
    simulation.heal_and_verify();
}

/// It is the only storage node of its site, and its delay is that of a burst.
#[test]
fn lane_does_not_leave_its_site_for_a_moderate_delay() {
    let layout = Layout { storage_count: 3, ..Layout::create_standard_size() };
    let mut tier = Tier::with_layout(Layout {
        site_round_trips: vec![vec![0; 3]; 3],
        ..layout.with_three_regions()
    });
    tier.run_load(4 * SECOND);
    let (leaders, cut_leader) = (tier.list_lane_leaders(), tier.get_leader(LaneId::CUTS));
    tier.starve_node(*leaders.iter().find(|node| **node != cut_leader).unwrap(), 4 * SECOND);
    assert_eq!(tier.list_lane_leaders(), leaders, "a lane has left its site");
}
