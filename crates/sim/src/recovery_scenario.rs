//! The run of one seed with CPU time: steady load through overloads and faults, after each of which
//! the latency must return to normal.

use rand::{RngExt, SeedableRng};
use veract_protocol::{LaneId, MILLISECOND, NodeId, SECOND, ShardId};

use crate::{
    CascadeLoad, Conditions, Fault, Layout, LoadShape, Random, Report, World, fault::ROLES,
    layout::choose_value,
};

const MESSAGE_RATE: u64 = 300;
/// At this multiple of the rate, storage is as busy as that of the 1,000-node network.
const BUSY_RATE_FACTOR: u64 = 3;
const LOAD_SHAPE: LoadShape = LoadShape { process_count: 100, hot_fraction: 0.15 };
const WARM_UP_TIME: u64 = 4 * SECOND;
const DISTURBANCE_COUNT: usize = 2;
const RECOVERY_TIMEOUT: u64 = 20 * SECOND;

/// Runs `seed` on a busy network. In half of the seeds, its sites are 50 to 150 ms apart.
///
/// # Panics
/// If a promise is broken, or if the latency does not return to normal.
pub fn run_recovery_scenario(seed: u64, has_local_states: bool) -> Report {
    let random = &mut Random::seed_from_u64(!seed);
    let (storage_count, lane_count) =
        (choose_value(random, &[6, 9]), choose_value(random, &[3, 4]));
    let layout =
        Layout::create_busy_network(storage_count, lane_count, BUSY_RATE_FACTOR * MESSAGE_RATE);
    let layout = if random.random() { layout.with_random_regions(random) } else { layout };
    let layout = Layout { has_local_states, ..layout };
    tracing::info!(seed, ?layout, "recovery run starts");
    let world = &mut World::new(seed, layout);
    world.run_for(WARM_UP_TIME);
    let mut load = CascadeLoad::spawn_traced_processes(world, LOAD_SHAPE);
    load.run_load(world, MESSAGE_RATE, WARM_UP_TIME);
    let normal_p99 = load.measure_p99(world, MESSAGE_RATE);
    for _ in 0..DISTURBANCE_COUNT {
        let duration = world.random.random_range(SECOND..8 * SECOND);
        let (rate_factor, fault) = draw_disturbance(world);
        let cause = format!("{duration} us of {rate_factor} times the rate with {fault:?}");
        fault.into_iter().for_each(|fault| _ = world.start_fault(fault));
        load.run_load(world, rate_factor * MESSAGE_RATE, duration);
        world.end_all_faults();
        let delay =
            load.wait_for_normal_p99(world, MESSAGE_RATE, normal_p99, RECOVERY_TIMEOUT, &cause);
        world.add_count("sim_recovery_milliseconds", delay / MILLISECOND);
        world.add_count("sim_recoveries", 1);
    }
    world.recorded_packets = None;
    world.heal_and_verify();
    Report::from_world(world)
}

/// Returns a multiple of the rate, and a fault.
fn draw_disturbance(world: &mut World) -> (u64, Option<Fault>) {
    let registry = world.oracle.registry().clone();
    let hot_scheduler = world.oracle.get_grant(ShardId(0)).map(|grant| grant.scheduler);
    let leaders = [LaneId(0), LaneId::CUTS, LaneId::CONTROL].map(|lane| world.find_leader(lane));
    let committee = registry.get_committee(ShardId(0));
    let targets =
        Vec::from_iter(leaders.into_iter().chain([hot_scheduler, Some(committee[0])]).flatten());
    let node = choose_value(&mut world.random, &targets);
    let all_nodes = Vec::from_iter(world.nodes.keys().copied());
    let fault = match world.random.random_range(0..12) {
        0..=1 => return (choose_value(&mut world.random, &[3, 6, 10]), None),
        2 => Fault::Kill(vec![node]),
        3 => Fault::Pause(node),
        4 => world.build_isolation(&[node]),
        5 => Fault::SlowCores(node, 10.0),
        6 => Fault::Kill(committee[..2].to_vec()),
        7 => Fault::Kill(all_nodes.into_iter().step_by(10).collect()),
        8 => Fault::PowerLoss(all_nodes),
        9 => {
            let role = choose_value(&mut world.random, &ROLES);
            Fault::PowerLoss(world.list_nodes(role))
        }
        10 => {
            let index = world.random.random_range(1..3);
            let is_selected = |node: &NodeId| usize::from(node.0) % 3 == index;
            world.build_isolation(&Vec::from_iter(all_nodes.into_iter().filter(is_selected)))
        }
        _ => {
            let loss = choose_value(&mut world.random, &[0.001, 0.02]);
            Fault::Network(Conditions { loss, ..Conditions::default() })
        }
    };
    (choose_value(&mut world.random, &[1, 1, 3]), Some(fault))
}
