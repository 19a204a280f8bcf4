//! Prints the latency of a network in which some machines stall as often as overcommitted virtual
//! machines do (journal/decisions/forwarders.md).

use clap::Parser;
use rand::{RngExt, SeedableRng};
use veract_log_store::StoreOptions;
use veract_protocol::{LaneId, MILLISECOND, NodeId, NodeRole, Parameters, SECOND};
use veract_sim::{CascadeLoad, Fault, Layout, LoadShape, Random, World};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const LANE_COUNT: u16 = 8;
/// Each step of this length starts one cascade.
const STEP: u64 = 3 * MILLISECOND;
/// One node of each group in this many stalls.
const STALLING_PERIOD: usize = 9;
/// The mean milliseconds of a stall and between two. One stall in `LONG_STALL_PERIOD` is six times as long.
const MEAN_STALL_TIME: f64 = 9.0;
const MEAN_RUN_TIME: f64 = 10.0;
const LONG_STALL_PERIOD: u32 = 40;

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Group {
    Schedulers,
    Units,
    LaneLeaders,
    Followers,
}

#[derive(Parser)]
struct Arguments {
    /// The groups in which nodes stall
    groups: Vec<Group>,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Seconds of stalls before the measurement, and of the measurement
    #[arg(long, default_value_t = 1)]
    warm_up: u64,
    #[arg(long, default_value_t = 5)]
    duration: u64,
}

fn list_members(world: &World, group: Group) -> Vec<NodeId> {
    let registry = world.oracle.registry();
    let shards = || (0..registry.parameters().shard_count).map(veract_protocol::ShardId);
    let leaders =
        Vec::from_iter(registry.parameters().lanes().filter_map(|lane| world.find_leader(lane)));
    match group {
        Group::Schedulers => shards().filter_map(|shard| registry.get_home(shard)).collect(),
        Group::Units => shards().flat_map(|shard| registry.get_committee(shard)).copied().collect(),
        Group::LaneLeaders => leaders,
        Group::Followers => {
            let (mut nodes, cut_leader) =
                (world.list_nodes(NodeRole::Storage), world.find_leader(LaneId::CUTS));
            nodes.retain(|node| !leaders.contains(node) && Some(*node) != cut_leader);
            nodes
        }
    }
}

fn draw_duration(random: &mut Random, mean: f64) -> u64 {
    (-(1.0 - random.random::<f64>()).ln() * mean * MILLISECOND as f64) as u64
}

fn main() {
    let Arguments { groups, seed, warm_up, duration } = Arguments::parse();
    let layout = Layout {
        scheduler_count: 6 * usize::from(LANE_COUNT),
        compute_count: 8 * usize::from(LANE_COUNT),
        storage_count: 5 * usize::from(LANE_COUNT),
        parameters: Parameters {
            lane_count: LANE_COUNT,
            shard_count: 2 * LANE_COUNT,
            ..Parameters::default()
        },
        network_delay: 2 * MILLISECOND,
        store_options: StoreOptions { wal_file_bytes: 1 << 20, ..StoreOptions::default() },
        ..Layout::default()
    };
    let world = &mut World::new(seed, layout);
    world.run_for(4 * SECOND);
    let shape = LoadShape { process_count: 1_000, hot_fraction: 0.0 };
    let load = &mut CascadeLoad::spawn_traced_processes(world, shape);
    let members = groups
        .iter()
        .flat_map(|group| list_members(world, *group).into_iter().step_by(STALLING_PERIOD));
    let mut next_stalls = Vec::from_iter(members.map(|node| (node, 0)));
    let (random, start) = (&mut Random::seed_from_u64(seed), world.now() + warm_up * SECOND);
    let period = start..start + duration * SECOND;
    while world.now() < period.end + SECOND / 2 {
        for (node, next_stall) in &mut next_stalls {
            if *next_stall <= world.now() {
                let factor = if random.random_ratio(1, LONG_STALL_PERIOD) { 6 } else { 1 };
                let stall_time = factor * draw_duration(random, MEAN_STALL_TIME);
                world.inject_fault(Fault::Pause(*node), stall_time);
                *next_stall = world.now() + stall_time + draw_duration(random, MEAN_RUN_TIME);
            }
        }
        load.run_load(world, 10 * SECOND / (STEP - MILLISECOND), STEP);
    }
    let [p50, p90, p99] =
        [50, 90, 99].map(|percent| load.get_percentile(world, period.clone(), percent));
    println!("p50 {p50} ms, p90 {p90} ms, p99 {p99} ms");
    println!("p99 by second: {:?} ms", load.list_p99_by_second(world, period));
    for name in [
        "sim_client_messages",
        "storage_slow_scheduler_moves",
        "storage_poor_lane_leaders",
        "storage_stalling_leader_moves",
        "storage_block_fetches",
    ] {
        println!("  {name}: {}", world.get_count(name));
    }
}
