//! Prints the latency of a busy storage tier through one disturbance. See docs/simulator.md.

use clap::Parser;
use veract_protocol::{LaneId, NodeId, NodeRole, SECOND};
use veract_sim::{CascadeLoad, Fault, Layout, World};

#[derive(Clone, Copy, clap::ValueEnum)]
enum Disturbance {
    None,
    DoubleRate,
    TripleRate,
    /// Every tenth node is down, and then restarts.
    RestartTenth,
    KillCutLeader,
    PauseLaneLeader,
    /// One of three regions is cut off, and then returns.
    IsolateRegion,
}

#[derive(Parser)]
struct Arguments {
    disturbance: Disturbance,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[arg(long, default_value_t = 40)]
    storage_count: usize,
    #[arg(long, default_value_t = 10)]
    lane_count: u16,
    /// Messages per second, at which storage is as busy as the 1,000-node network's at 60,000
    #[arg(long, default_value_t = 2_000)]
    rate: u64,
    /// Multiplies the storage nodes' costs
    #[arg(long, default_value_t = 1.0)]
    cost_factor: f64,
    /// Seconds of the disturbance, and of the load after it
    #[arg(long, default_value_t = 8)]
    duration: u64,
    /// Print every counter that changes in a phase
    #[arg(long)]
    counters: bool,
}

fn main() {
    let arguments = Arguments::parse();
    let Arguments { disturbance, rate, duration, .. } = arguments;
    let mut layout = Layout::create_busy_tier(arguments.storage_count, arguments.lane_count, rate);
    layout.costs.iter_mut().for_each(|costs| costs.storage_scale *= arguments.cost_factor);
    let has_regions = matches!(disturbance, Disturbance::IsolateRegion);
    let layout = if has_regions { layout.with_three_regions() } else { layout };
    let world = &mut World::new(arguments.seed, layout.clone());
    world.run_for(4 * SECOND);
    let mut load = CascadeLoad::spawn_processes(world);
    let mut run_phase = |world: &mut World, name: &str, rate: u64, duration: u64| {
        let storage = world.list_nodes(NodeRole::Storage);
        let list_times =
            |world: &World| Vec::from_iter(storage.iter().map(|node| world.get_cpu_time(*node)));
        let (initial_times, initial_counters) = (list_times(world), world.counters.clone());
        load.run_load(world, rate, duration * SECOND);
        let times = list_times(world).into_iter().zip(initial_times);
        let mut cores = Vec::from_iter(
            times.map(|(time, initial)| (time - initial) as f64 / (duration * SECOND) as f64),
        );
        cores.sort_by(f64::total_cmp);
        let (median, maximum) = (cores[cores.len() / 2], cores[cores.len() - 1]);
        println!(
            "{name}: storage nodes use {median:.2} cores at the median, and {maximum:.2} at most"
        );
        for (counter, total) in &world.counters {
            let count = total - initial_counters.get(counter).unwrap_or(&0);
            if count > 0 && (arguments.counters || counter.contains("generations")) {
                println!("  {counter}: {count}");
            }
        }
    };

    let start = world.now();
    run_phase(world, "before", rate, 3);
    let find_leader = |lane| world.find_leader(lane).expect("the lane has a leader");
    let node_count = world.oracle.registry().nodes().len() as u16;
    let (factor, fault) = match disturbance {
        Disturbance::None => (1, None),
        Disturbance::DoubleRate => (2, None),
        Disturbance::TripleRate => (3, None),
        Disturbance::RestartTenth => {
            (1, Some(Fault::Kill((0..node_count).step_by(10).map(NodeId).collect())))
        }
        Disturbance::KillCutLeader => (1, Some(Fault::Kill(vec![find_leader(LaneId::CUTS)]))),
        Disturbance::PauseLaneLeader => (1, Some(Fault::Pause(find_leader(LaneId(0))))),
        Disturbance::IsolateRegion => (1, Some(world.build_isolation(&layout.list_site_nodes(2)))),
    };
    fault.into_iter().for_each(|fault| _ = world.start_fault(fault));
    run_phase(world, "during", factor * rate, duration);
    world.end_all_faults();
    run_phase(world, "after", rate, duration);
    let end = world.now();
    load.run_load(world, 0, 2 * SECOND);
    println!("p50 before: {} ms", load.get_percentile(world, start..start + 3 * SECOND, 50));
    println!("p99 by second: {:?} ms", load.list_p99_by_second(world, start..end));
    println!("unsettled cascades: {}", load.count_unsettled());
}
