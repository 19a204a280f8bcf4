//! Schedulers and storage nodes keep only the active rows of the admission state in memory.

use veract_examples::chain;
use veract_packets::Packet;
use veract_protocol::{
    LaneId, MILLISECOND, MembershipChange, NodeRole, SECOND,
    admission::{CacheLimits, ShardSnapshot},
    limits::MAX_TTL,
    testing::derive_key,
};
use veract_sim::{Fault, Layout, World, run_scenario};

use crate::support::Simulation;

/// The state that a new holder receives shows what the lane's leader has in memory.
#[test]
fn channels_that_are_idle_for_longer_than_any_expiry_leave_the_memory() {
    const SOURCE_COUNT: usize = 1_000;
    let mut layout = Layout { compute_count: 3, storage_count: 1, ..Layout::default() };
    layout.parameters.lane_count = 1;
    let mut simulation = Simulation::with_layout(1, layout);
    let Simulation { world, workload, process, home, .. } = &mut simulation;
    let (key, network_id) = (derive_key("sources"), world.oracle.registry().network_id());
    for index in 0..SOURCE_COUNT as u64 {
        let source = chain::plan_process(key.public_key(), process.shard(), index);
        let spawn = source.sign(network_id, &key, world.get_time() + 60 * SECOND);
        let message = workload.sign_message(world, source.process, chain::encode_route([&source]));
        world.submit_messages([spawn, message]);
    }
    world.wait_until_settled();
    world.run_for(MAX_TTL + 10 * SECOND);
    world.recorded_packets = Some(Vec::new());
    world.start_fault(Fault::Kill(vec![*home]));
    assert!(simulation.is_assigned_within(2 * SECOND));
    let packets = simulation.world.recorded_packets.take().unwrap().into_iter();
    let channel_counts = packets.map(|(.., packet)| match packet {
        Packet::Snapshot { part: ShardSnapshot::Channels(channels), .. } => channels.len(),
        _ => 0,
    });
    let channel_count: usize = channel_counts.sum();
    assert_eq!(channel_count, 0);
}

#[test]
fn random_faults_break_no_promise_with_one_row() {
    std::thread::scope(|scope| {
        for seed in 0..3 {
            scope.spawn(move || {
                let counters = run_scenario(seed, Layout::from_seed(seed).with_one_row()).counters;
                assert!(counters["scheduler_rows_loaded"] >= 200 && counters["sim_faults"] >= 10);
            });
        }
    });
}

fn get_max_gauge(world: &World, role: NodeRole, name: &str) -> u64 {
    let nodes = world.list_nodes(role).into_iter();
    nodes.filter_map(|node| world.get_gauge(node, LaneId(0), name)).max().unwrap()
}

impl Simulation {
    /// Spawns the processes with `indexes` in the shard under test. Each sends a message to itself.
    fn spawn_sources(&mut self, indexes: std::ops::Range<u64>) {
        let (key, network_id) = (derive_key("sources"), self.world.oracle.registry().network_id());
        for index in indexes {
            let source = chain::plan_process(key.public_key(), self.process.shard(), index);
            let spawn = source.sign(network_id, &key, self.world.get_time() + 60 * SECOND);
            let route = chain::encode_route([&source]);
            let message = self.workload.sign_message(&self.world, source.process, route);
            self.world.submit_messages([spawn, message]);
        }
        self.world.wait_until_settled();
    }

    /// Makes each of those processes use its channel again.
    fn wake_sources(&mut self, indexes: std::ops::Range<u64>) {
        for index in indexes {
            let source = chain::plan_process(
                derive_key("sources").public_key(),
                self.process.shard(),
                index,
            );
            let route = chain::encode_route([&source]);
            let message = self.workload.sign_message(&self.world, source.process, route);
            self.world.submit_messages([message]);
        }
        self.world.wait_until_settled();
    }
}

#[test]
fn resident_rows_stay_level_under_a_stream_of_new_processes_and_channels() {
    let cache_limits = CacheLimits {
        min_idle_time: 200 * MILLISECOND,
        head_count: 50,
        channel_count: 50,
        latest_head_count: 10,
        ..CacheLimits::default()
    };
    let mut layout =
        Layout { compute_count: 3, storage_count: 3, cache_limits, ..Layout::default() };
    (layout.parameters.lane_count, layout.parameters.shard_count) = (1, 1);
    let mut simulation = Simulation::with_layout(1, layout);
    for round in 0..30 {
        simulation.spawn_sources(round * 20..(round + 1) * 20);
        simulation.world.run_for(200 * MILLISECOND);
        for (role, name) in [
            (NodeRole::Storage, "storage_resident_rows"),
            (NodeRole::Scheduler, "scheduler_resident_rows"),
        ] {
            let count = get_max_gauge(&simulation.world, role, name);
            assert!(count < 300, "{name} is {count} in round {round}");
        }
    }
    assert!(get_max_gauge(&simulation.world, NodeRole::Storage, "storage_processes") > 600);
    // The filters show that new rows are absent.
    assert!(simulation.world.get_count("scheduler_rows_loaded") < 30);
    simulation.world.start_fault(Fault::Kill(vec![simulation.home]));
    simulation.wake_sources(0..400);
    assert!(simulation.world.get_count("scheduler_rows_loaded") >= 800);
    simulation.heal_and_verify();
    assert_eq!(simulation.world.get_count("storage_proposals_refused"), 0);
}

/// The units restart from cursors that are a second old, so they attest deliveries again whose rows are stored.
#[test]
fn node_with_damaged_rows_rebuilds_its_state_and_admits_no_delivery_twice() {
    for (replication_factor, validator_count) in [(None, None), (Some(3), None), (None, Some(3))] {
        let mut layout = Layout::default().with_one_row();
        layout.parameters.replication_factor = replication_factor;
        let layout = validator_count.map_or(layout.clone(), |count| layout.with_validators(count));
        let mut simulation = Simulation::with_layout(1, layout);
        simulation.world.run_for(8 * SECOND);
        simulation.spawn_sources(0..40);
        for round in 1..=2 {
            simulation.world.run_for(3 * SECOND);
            let (lane, leader) = (simulation.lane, simulation.get_leader());
            let validators = simulation.world.oracle.registry().get_validators(lane).to_vec();
            let mut followers = simulation.list_followers().into_iter();
            let follower =
                followers.find(|node| replication_factor.is_some() || validators.contains(node));
            let victim = if round == 1 { leader } else { follower.unwrap() };
            simulation.world.damage_rows(victim, lane);
            let fault = simulation.world.start_fault(Fault::Kill(simulation.get_committee()));
            simulation.world.end_fault(fault);
            simulation.wake_sources(0..40);
            simulation.world.wait_until("rebuild", 5 * SECOND, |world| {
                world.get_count("storage_states_rebuilt") == round
            });
        }
        simulation.heal_and_verify();
        assert_eq!(simulation.world.get_count("storage_proposals_refused"), 0);
    }
}

#[test]
fn new_validator_copies_the_stored_rows_despite_a_false_snapshot() {
    let mut layout = Layout { storage_count: 7, ..Layout::default() }.with_one_row();
    layout.parameters.lane_count = 1;
    let mut simulation = Simulation::with_layout(1, layout.with_validators(3));
    simulation.spawn_sources(0..100);
    simulation.world.run_for(10 * SECOND);
    let original = simulation.world.oracle.registry().get_validators(LaneId(0)).to_vec();
    let loaded_count = simulation.world.get_count("storage_snapshots_loaded");
    simulation.world.start_fault(Fault::FalseSnapshots(*original.iter().max().unwrap()));
    simulation.world.change_membership(MembershipChange::SetValidatorCount(7));
    simulation.world.run_for(10 * SECOND);
    assert_eq!(simulation.world.get_count("storage_snapshots_loaded"), loaded_count + 4);
    for node in simulation.world.list_nodes(NodeRole::Storage) {
        let get_gauge = |name| simulation.world.get_gauge(node, LaneId(0), name).unwrap();
        assert!(get_gauge("storage_processes") > 100 && get_gauge("storage_resident_rows") < 10);
    }
    simulation.world.start_fault(Fault::Kill(original));
    simulation.wake_sources(0..100);
    simulation.heal_and_verify();
}

/// An opaque lane keeps a node from storing the uncertified cut, which its restart gate requires.
#[test]
fn majority_with_damaged_rows_rebuilds_its_state_before_the_restart_gate() {
    let mut simulation = Simulation::with_layout(1, Layout::default().with_one_row());
    simulation.spawn_sources(0..40);
    simulation.world.run_for(3 * SECOND);
    let leaders = [simulation.get_leader(), simulation.world.find_leader(LaneId::CUTS).unwrap()];
    let mut minority = simulation.world.list_nodes(NodeRole::Storage);
    minority.sort_by_key(|node| !leaders.contains(node));
    let majority = minority.split_off(2);
    let majority_fault = simulation.world.start_fault(Fault::Kill(majority.clone()));
    simulation.send_command("");
    simulation.world.run_for(SECOND);
    simulation.world.start_fault(Fault::Kill(minority));
    majority.iter().for_each(|node| simulation.world.damage_rows(*node, simulation.lane));
    simulation.world.end_fault(majority_fault);
    simulation.world.wait_until("detection", 10 * SECOND, |world| {
        world.get_count("storage_states_rebuilt") == 3
    });
    simulation.heal_and_verify();
    simulation.wake_sources(0..40);
}
