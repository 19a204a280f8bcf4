//! Work that is shared under load, and never delayed without it.

use veract_log_store::StoreOptions;
use veract_protocol::{MILLISECOND, NodeRole, ProcessId};
use veract_sim::{CascadeLoad, Layout, LoadShape, Traffic, World};

use crate::support::Simulation;

const BLOCK_WAIT_COUNTER: &str = "stage_proposal_to_block_sum_microseconds";

/// Returns a simulation, and two processes of one lane that have different schedulers.
fn start_simulation(is_speculative: bool) -> (Simulation, [ProcessId; 2]) {
    let layout = Layout { network_delay: 50, round_delay: 20, is_speculative, ..Layout::default() };
    let simulation = Simulation::with_layout(1, layout);
    let (processes, registry) =
        ([0, 2].map(|index| simulation.workload.stress[index]), simulation.world.oracle.registry());
    let [first, second] = processes.map(|process| process.shard());
    assert_eq!(registry.get_lane(first), registry.get_lane(second));
    assert_ne!(registry.get_home(first), registry.get_home(second));
    (simulation, processes)
}

/// Sends to `processes` in turn, one message per `interval`. Returns how much each of `counters` has
/// grown during the last 100 of 400 ms.
fn measure_load<const N: usize>(
    Simulation { world, workload, .. }: &mut Simulation,
    (processes, interval): (&[ProcessId], u64),
    counters: [&str; N],
) -> [u64; N] {
    let (mut targets, mut counts) = (processes.iter().cycle(), [0; N]);
    for _ in 0..4 {
        let initial_counts = counters.map(|name| world.get_count(name));
        for target in targets.by_ref().take((100 * MILLISECOND / interval) as usize) {
            let message = workload.sign_message(world, *target, "");
            world.submit_messages([message]);
            world.run_for(interval);
        }
        counts =
            std::array::from_fn(|index| world.get_count(counters[index]) - initial_counts[index]);
    }
    counts
}

#[test]
fn busy_schedulers_share_blocks_and_a_silent_one_is_not_awaited() {
    let (mut simulation, processes) = start_simulation(true);
    // The first scheduler's proposals get a phase of their own.
    let counters = ["scheduler_proposals", BLOCK_WAIT_COUNTER];
    let [_, wait_time] = measure_load(&mut simulation, (&processes[..1], 250), counters);
    assert!(wait_time < MILLISECOND, "one scheduler's proposals waited {wait_time} µs");

    let counters = ["scheduler_proposals", "storage_certified_blocks"];
    let [proposal_count, block_count] = measure_load(&mut simulation, (&processes, 125), counters);
    assert!(
        3 * block_count < 2 * proposal_count,
        "{block_count} blocks, {proposal_count} proposals"
    );

    let [wait_time] = measure_load(&mut simulation, (&processes[1..], 250), [BLOCK_WAIT_COUNTER]);
    assert!(wait_time < MILLISECOND, "proposals waited {wait_time} µs for a silent scheduler");
    assert_eq!(simulation.world.get_count("storage_slow_scheduler_moves"), 0);
    simulation.heal_and_verify();
}

#[test]
fn busy_lane_pushes_less_often_unless_its_hops_wait_for_that() {
    let [speculative_wait, other_wait] = [true, false].map(|is_speculative| {
        let (mut simulation, processes) = start_simulation(is_speculative);
        let counters = ["stage_block_to_push_sum_microseconds", "storage_certified_blocks"];
        let [wait_time, block_count] = measure_load(&mut simulation, (&processes, 125), counters);
        wait_time / block_count
    });
    assert!(speculative_wait > other_wait + 500, "{speculative_wait} µs and {other_wait} µs");
}

#[test]
fn frequent_proposals_of_single_messages_wait_for_no_other() {
    let (mut simulation, processes) = start_simulation(true);
    let [wait_time] = measure_load(&mut simulation, (&processes, 700), [BLOCK_WAIT_COUNTER]);
    assert!(wait_time < MILLISECOND, "proposals waited {wait_time} µs");
}

/// One committee sends to 16 schedulers, and 32 replicas space a quiet lane's blocks by 1.1 ms.
#[test]
fn busy_lane_of_a_large_network_sends_one_packet_per_block_unit_and_scheduler() {
    const RATE: u64 = 22_000;
    const DURATION: u64 = 200 * MILLISECOND;
    let mut layout = Layout {
        scheduler_count: 16,
        compute_count: 3,
        storage_count: 32,
        store_options: StoreOptions { wal_file_bytes: 1 << 20, ..StoreOptions::default() },
        ..Layout::default()
    };
    (layout.parameters.lane_count, layout.parameters.shard_count) = (1, 16);
    let world = &mut World::new(1, layout);
    let shape = LoadShape { process_count: 320, hot_fraction: 0.0 };
    let mut load = CascadeLoad::spawn_traced_processes(world, shape);
    load.run_load(world, RATE, 3 * DURATION);
    world.traffic = Some(Traffic::default());
    let period = load.run_load(world, RATE, DURATION);
    let packets = world.traffic.take().unwrap().packets;
    let [delivery_count, result_count] = ["Deliver", "Results"].map(|kind| {
        packets[&(Some(NodeRole::Compute), Some(NodeRole::Scheduler), kind.to_owned())].0
    });
    assert!(delivery_count <= 3 * 16 * DURATION / (2 * MILLISECOND), "{delivery_count} packets");
    assert!(result_count <= delivery_count / 8, "{result_count} packets have only results");
    // No deliveries follow the last results. A client would fetch those after 300 ms.
    load.run_load(world, 0, DURATION);
    assert_eq!(load.count_unsettled(), 0);
    assert!(load.get_percentile(world, period, 100) <= 100);
}

/// On 30 replicas at the full load, each scheduler's interval approaches 4.5 ms.
#[test]
fn busy_lane_of_a_large_tier_spaces_its_proposals() {
    let mut layout = Layout { storage_count: 30, ..Layout::default() };
    layout.store_options = StoreOptions { wal_file_bytes: 1 << 20, ..StoreOptions::default() };
    (layout.parameters.lane_count, layout.parameters.shard_count) = (1, 2);
    let world = &mut World::new(1, layout);
    let mut load = CascadeLoad::spawn_processes(world);
    load.run_load(world, 22_000, 600 * MILLISECOND);
    world.counters.clear();
    load.run_load(world, 22_000, 100 * MILLISECOND);
    let proposal_count = world.get_count("scheduler_proposals");
    assert!((40..=60).contains(&proposal_count), "{proposal_count} proposals");
}
