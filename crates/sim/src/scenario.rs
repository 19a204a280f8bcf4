//! The run of one seed: load under random faults, then healing.

use rand::RngExt;
use veract_examples::{CHAIN, chain::encode_route};
use veract_protocol::{MILLISECOND, NodeRole, NodeStatus, Registry, SECOND};

use crate::{
    CascadeLoad, Counters, Fault, Layout, Workload, World, fault::FaultGenerator,
    layout::choose_value, ledgers::Ledgers, virtual_machines::get_virtual_machines,
};

const MIN_CLIENT_MESSAGE_COUNT: usize = 1_000;
const MIN_FAULT_COUNT: usize = 12;
const BURSTS_PER_FAULT: usize = 2;
const READS_PER_BURST: usize = 3;
/// With this many messages in one shard, a new scheduler loads their ids in pages.
const LARGE_BURST_SIZE: usize = 4_200;
/// One seed in this many has such a burst.
const LARGE_BURST_PERIOD: u64 = 50;
const LARGE_BURST_INDEX: usize = 8;
/// Messages per second of the cascades that measure the healed network's latency.
const PROBE_RATE: u64 = 50;
/// With less memory, the idle processes of the other owners keep their shares, and units keep evicting
/// those of the cascades. A load gets slower until they have checkpoints, after about `CHECKPOINT_TIME`.
const MIN_PROBE_MEMORY_BYTES: usize = 128 << 10;
const CHECKPOINT_TIME: u64 = 15 * SECOND;
const LATENCY_TIMEOUT: u64 = 60 * SECOND;
/// One seed in this many ends with a module that the units cannot compile.
const COMPILATION_FAILURE_PERIOD: u64 = 200;
const COMPILATION_FAILURE_OFFSET: u64 = 3;
/// The time after which a unit compiles such a module again (docs/vm.md).
const RECOMPILATION_DELAY: u64 = 300 * SECOND;

/// The outcome of a run that kept every promise.
#[derive(Debug, PartialEq, Eq)]
pub struct Report {
    pub fingerprint: u64,
    pub counters: Counters,
}

impl Report {
    pub(crate) fn from_world(world: &mut World) -> Self {
        world.add_count("sim_virtual_milliseconds", world.now() / MILLISECOND);
        Self {
            fingerprint: world.compute_fingerprint(),
            counters: std::mem::take(&mut world.counters),
        }
    }
}

/// Runs `seed` on `layout`.
///
/// # Panics
/// If a promise is broken, or if the healed network makes no progress or stays slow.
pub fn run_scenario(seed: u64, layout: Layout) -> Report {
    tracing::info!(seed, ?layout, "run starts");
    // About the time of one hop, so that a fault meets messages at every stage.
    let hop_time = 3 * layout.network_delay + layout.task_delay + 4 * layout.round_delay;
    let world = &mut World::new(seed, layout);
    world.client.submits_fraud_proofs = world.random.random();
    let mut workload = Workload::spawn_processes(world);
    let mut ledgers = Ledgers::spawn_processes(world);
    let mut generator = FaultGenerator::new(seed, world);
    let fault_count = world.random.random_range(MIN_FAULT_COUNT..=2 * MIN_FAULT_COUNT);
    let burst_size = MIN_CLIENT_MESSAGE_COUNT.div_ceil(fault_count * BURSTS_PER_FAULT);
    let max_gap = choose_value(&mut world.random, &[200, 1_000, 1_000, 3_000]) * MILLISECOND;
    for burst_index in 0..fault_count * BURSTS_PER_FAULT {
        workload.follow_growth(world);
        let messages: Vec<_> = (0..burst_size).map(|_| workload.draw_message(world)).collect();
        world.probe_message(&messages[0]);
        world.submit_messages(messages);
        world.send_expiring_message(workload.stress[burst_index % workload.stress.len()]);
        ledgers.submit_commands(world);
        if burst_index == LARGE_BURST_INDEX && seed % LARGE_BURST_PERIOD == LARGE_BURST_PERIOD / 2 {
            let target = workload.stress[0];
            let messages: Vec<_> =
                (0..LARGE_BURST_SIZE).map(|_| workload.sign_message(world, target, "")).collect();
            world.submit_messages(messages);
        }
        generator.inject_block_loss(world);
        run_for_random_time(world, 5 * hop_time);
        (0..READS_PER_BURST).for_each(|_| world.send_random_read());
        if burst_index % BURSTS_PER_FAULT == BURSTS_PER_FAULT - 1 {
            generator.inject_random_fault(world);
        }
        run_for_random_time(world, max_gap);
    }
    // Nothing new is sent until the old work is done, so that new traffic cannot hide a lost outbox.
    world.end_all_faults();
    world.wait_until_settled();
    let bid = workload.sign_bid(world, 0, 0, 1);
    let probes: Vec<_> = workload
        .stress
        .clone()
        .into_iter()
        .map(|process| workload.sign_message(world, process, "relay 1"))
        .collect();
    world.submit_messages(probes.into_iter().chain([bid]));
    world.heal_and_verify();
    workload.check_market(world);
    ledgers.check_funds(world);
    check_latency(seed, world);
    if seed % COMPILATION_FAILURE_PERIOD == COMPILATION_FAILURE_OFFSET {
        check_compilation_failure(world, &mut workload);
    }
    Report::from_world(world)
}

/// Requires that the healed `world` becomes about as fast as a new one, once no node lies.
fn check_latency(seed: u64, world: &mut World) {
    let mut nodes = world.oracle.registry().nodes().iter();
    if nodes.any(|node| node.can_connect() && world.nodes[&node.id].lie.is_some()) {
        world.end_all_lies();
        world.heal_and_verify();
    }
    let registry = world.oracle.registry().clone();
    let mut load = CascadeLoad::spawn_processes(world);
    let normal_p99 = measure_normal_p99(seed, world.layout.clone(), &registry);
    let delay =
        load.wait_for_normal_p99(world, PROBE_RATE, normal_p99, LATENCY_TIMEOUT, "all faults");
    world.add_count("sim_recovery_milliseconds", delay / MILLISECOND);
    world.add_count("sim_recoveries", 1);
}

/// Returns the p99 of a network of `layout` that has had no fault. `registry` is the healed one's.
fn measure_normal_p99(seed: u64, mut layout: Layout, registry: &Registry) -> u64 {
    let is_placed = registry.nodes().len() == registry.genesis().nodes.len()
        && registry.nodes().iter().all(|node| node.status == NodeStatus::Active)
        && layout.parameters.lanes().all(|lane| registry.get_lane_site(lane).is_some());
    // Otherwise the sites have changed for good, or chance decides which trips cross them.
    if !is_placed && let Some(&longest) = layout.site_round_trips.iter().flatten().max() {
        (layout.site_round_trips, layout.has_registered_sites) = (vec![vec![longest]], false);
    }
    // Known issue: each added lane takes an equal share of a unit's memory, even if it is empty.
    layout.compute_memory_bytes = layout.compute_memory_bytes
        * usize::from(layout.parameters.lane_count)
        / usize::from(registry.parameters().lane_count);
    let evicts_probes = layout.compute_memory_bytes < MIN_PROBE_MEMORY_BYTES;
    let reference = &mut World::new(seed, layout);
    if evicts_probes {
        Workload::spawn_processes(reference);
        Ledgers::spawn_processes(reference);
    }
    let mut load = CascadeLoad::spawn_processes(reference);
    if evicts_probes {
        load.run_load(reference, PROBE_RATE, CHECKPOINT_TIME);
    }
    let p99 = load.measure_p99(reference, PROBE_RATE);
    tracing::info!(p99, "measured the normal latency");
    p99
}

/// Requires that a cascade settles after the units' engine has refused its module once.
fn check_compilation_failure(world: &mut World, workload: &mut Workload) {
    // This unloads the module.
    let vm = get_virtual_machines(&world.layout.parameters).units;
    vm.inject_compilation_failure(Some(CHAIN.hash()));
    world.inject_fault(Fault::Kill(world.list_nodes(NodeRole::Compute)), MILLISECOND);
    let route = encode_route(&workload.chain[1..]);
    let message = workload.sign_message(world, workload.chain[0].process, route);
    world.submit_messages([message]);
    world.run_for(30 * SECOND);
    vm.inject_compilation_failure(None);
    assert!(world.get_count("compute_uncompilable_modules") > 0, "no compilation has failed");
    world.run_for(RECOMPILATION_DELAY);
    world.heal_and_verify();
}

/// Returns the counters in the source of the roles that are absent from `totals` or zero.
pub fn list_unreached_counters(
    totals: &std::collections::BTreeMap<&str, u64>,
) -> Vec<&'static str> {
    let names = env!("ROLE_COUNTERS").split(' ');
    names.filter(|name| totals.get(name).is_none_or(|total| *total == 0)).collect()
}

fn run_for_random_time(world: &mut World, max_duration: u64) {
    let duration = world.random.random_range(0..=max_duration);
    world.run_for(duration);
}
