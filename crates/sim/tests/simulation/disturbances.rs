//! The latency that a client sees on a busy network while nodes are slow or fail, and afterwards.

use veract_protocol::{LaneId, NodeId, NodeRole, SECOND, ShardId};
use veract_sim::{CascadeLoad, Conditions, Fault, Layout, LoadShape, World, run_recovery_scenario};

use crate::support::Simulation;

const MESSAGE_RATE: u64 = 300;
const LANE_COUNT: u16 = 4;

fn build_layout() -> Layout {
    Layout::create_busy_network(9, LANE_COUNT, 2 * MESSAGE_RATE)
}

/// Returns a network under load, and its p99 in milliseconds.
fn start_network() -> (World, CascadeLoad, u64) {
    start_with_layout(build_layout())
}

fn start_with_layout(layout: Layout) -> (World, CascadeLoad, u64) {
    let mut world = World::new(1, layout);
    world.run_for(4 * SECOND);
    let shape = LoadShape { process_count: 100, hot_fraction: 0.15 };
    let mut load = CascadeLoad::spawn_traced_processes(&mut world, shape);
    load.run_load(&mut world, MESSAGE_RATE, 2 * SECOND);
    let normal_p99 = load.measure_p99(&mut world, MESSAGE_RATE);
    (world, load, normal_p99)
}

fn assert_normal_despite_slow_cores(select_node: fn(&World) -> Option<NodeId>, timeout: u64) {
    let (mut world, mut load, normal_p99) = start_network();
    let node = select_node(&world).unwrap();
    world.start_fault(Fault::SlowCores(node, 10.0));
    load.wait_for_normal_p99(&mut world, MESSAGE_RATE, normal_p99, timeout, "the slowdown began");
    world.heal_and_verify();
}

#[test]
fn follower_that_is_ten_times_slower_delays_nothing() {
    let find_follower = |world: &World| {
        let lanes = (0..LANE_COUNT).map(LaneId).chain([LaneId::CUTS, LaneId::CONTROL]);
        let leaders = Vec::from_iter(lanes.filter_map(|lane| world.find_leader(lane)));
        world.list_nodes(NodeRole::Storage).into_iter().find(|node| !leaders.contains(node))
    };
    assert_normal_despite_slow_cores(find_follower, 0);
}

#[test]
fn latency_is_normal_again_while_a_lane_leader_stays_ten_times_slower() {
    assert_normal_despite_slow_cores(|world| world.find_leader(LaneId(0)), 8 * SECOND);
}

#[test]
fn latency_is_normal_again_while_the_cut_leader_stays_ten_times_slower() {
    assert_normal_despite_slow_cores(|world| world.find_leader(LaneId::CUTS), 8 * SECOND);
}

/// The simulator also drops the packets that TCP would retransmit, so each loss costs a retry.
#[test]
fn loss_of_one_packet_in_a_thousand_costs_a_few_retries() {
    let (mut world, mut load, normal_p99) = start_network();
    world.start_fault(Fault::Network(Conditions { loss: 0.001, ..Conditions::default() }));
    let period = load.run_load(&mut world, MESSAGE_RATE, 8 * SECOND);
    load.run_load(&mut world, MESSAGE_RATE, SECOND);
    let [p50, p99] = [50, 99].map(|percent| load.get_percentile(&world, period.clone(), percent));
    assert!(p50 <= normal_p99 && p99 <= normal_p99 + 700, "{p50} and {p99} ms after {normal_p99}");
    world.heal_and_verify();
}

#[test]
fn latency_is_normal_while_the_hot_scheduler_and_a_member_of_its_committee_stay_paused() {
    let (mut world, mut load, normal_p99) = start_network();
    let scheduler = world.oracle.get_grant(ShardId(0)).unwrap().scheduler;
    let member = world.oracle.registry().get_committee(ShardId(0))[0];
    for node in [scheduler, member] {
        world.start_fault(Fault::Pause(node));
    }
    load.wait_for_normal_p99(&mut world, MESSAGE_RATE, normal_p99, 2 * SECOND, "both pauses");
    world.heal_and_verify();
}

#[test]
fn latency_is_normal_soon_after_two_members_are_killed_and_after_they_restart() {
    build_layout().list_variants().into_iter().for_each(check_restart_of_two_members);
}

fn check_restart_of_two_members(layout: Layout) {
    let (mut world, mut load, normal_p99) = start_with_layout(layout);
    let members = world.oracle.registry().get_committee(ShardId(0))[..2].to_vec();
    let fault = world.start_fault(Fault::Kill(members));
    load.wait_for_normal_p99(&mut world, MESSAGE_RATE, normal_p99, 3 * SECOND, "the kill");
    world.end_fault(fault);
    load.wait_for_normal_p99(&mut world, MESSAGE_RATE, normal_p99, 0, "the restart");
    world.heal_and_verify();
}

#[test]
fn latency_is_normal_within_ten_seconds_of_a_power_loss_on_every_node() {
    build_layout().list_variants().into_iter().for_each(check_power_loss);
}

fn check_power_loss(layout: Layout) {
    let (mut world, mut load, normal_p99) = start_with_layout(layout);
    let nodes = world.oracle.registry().nodes().iter().map(|node| node.id).collect();
    world.inject_fault(Fault::PowerLoss(nodes), 3 * SECOND);
    load.run_load(&mut world, MESSAGE_RATE, 3 * SECOND);
    load.wait_for_normal_p99(&mut world, MESSAGE_RATE, normal_p99, 10 * SECOND, "the restart");
    world.heal_and_verify();
}

#[test]
fn states_are_read_after_every_disk_has_filled_in_the_middle_of_a_write() {
    for (seed, free_bytes) in [(1, 0), (2, 3_000), (3, 20_000), (4, 70_000)] {
        let mut simulation = Simulation::new(seed);
        for node in simulation.world.list_nodes(NodeRole::Storage) {
            simulation.world.start_fault(Fault::FullDisk(node, free_bytes));
        }
        simulation.run_hot_load(SECOND);
        let Simulation { world, process, .. } = &mut simulation;
        assert!(!world.client.is_idle(), "the disks have accepted every message");
        world.read_latest_state(*process);
        world.wait_until("the read", SECOND, |world| world.client.count_unanswered_reads() == 0);
        simulation.heal_and_verify();
    }
}

#[test]
fn latency_returns_to_normal_after_random_overloads_and_faults() {
    std::thread::scope(|scope| {
        for seed in 0..3 {
            for has_local_states in [false, true] {
                scope.spawn(move || {
                    assert_eq!(
                        run_recovery_scenario(seed, has_local_states).counters["sim_recoveries"],
                        2
                    )
                });
            }
        }
    });
}
