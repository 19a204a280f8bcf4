//! Prints the latency of a busy network through one disturbance. See docs/simulator.md.

use clap::Parser;
use tracing::level_filters::LevelFilter;
use veract_log_store::StoreOptions;
use veract_protocol::{LaneId, NodeId, NodeRole, SECOND, ShardId};
use veract_sim::{CascadeLoad, Conditions, Fault, Layout, LoadShape, World};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const DRAIN_SECONDS: u64 = 3;

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Disturbance {
    None,
    DoubleRate,
    TripleRate,
    /// Every tenth node is down, and then restarts.
    RestartTenth,
    /// Every node loses power, and then restarts.
    RestartAll,
    KillHotScheduler,
    PauseHotScheduler,
    KillCutLeader,
    PauseCutLeader,
    KillLaneLeader,
    PauseLaneLeader,
    /// A lane leader's cores are ten times slower.
    SlowLaneLeader,
    /// The cut leader's cores are ten times slower.
    SlowCutLeader,
    /// One packet in a thousand is lost.
    LosePackets,
    /// One of three regions is cut off, and then returns with its clients' backlog.
    IsolateRegion,
}

#[derive(Parser)]
struct Arguments {
    disturbance: Disturbance,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[arg(long, default_value_t = 36)]
    storage_count: usize,
    /// Each lane adds 4 schedulers and 5 compute units
    #[arg(long, default_value_t = 10)]
    lane_count: u16,
    /// Messages per second, at which the network is as busy as 1,000 nodes at 60,000
    #[arg(long, default_value_t = 1_000)]
    rate: u64,
    #[arg(long, default_value_t = 2_000)]
    process_count: u64,
    /// The share of cascades that pass the hot process four times
    #[arg(long, default_value_t = 0.15)]
    hot_fraction: f64,
    /// Multiplies the storage nodes' costs
    #[arg(long, default_value_t = 1.0)]
    cost_factor: f64,
    /// Seconds of the load before the disturbance. Connections between regions take 5.
    #[arg(long, default_value_t = 3)]
    before: u64,
    /// Seconds of the disturbance
    #[arg(long, default_value_t = 8)]
    duration: u64,
    /// Seconds of the load after it
    #[arg(long, default_value_t = 8)]
    after: u64,
    /// Round trips of 60, 80 and 140 ms; `isolate-region` implies it
    #[arg(long)]
    three_regions: bool,
    /// The region that `isolate-region` cuts off; the client is in region 0
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u8).range(0..=2))]
    region: u8,
    /// Run the archive, with files of a few blocks
    #[arg(long)]
    archive: bool,
    /// Print every counter that changes in a phase
    #[arg(long)]
    counters: bool,
    /// Print where the slowest cascades of each second waited
    #[arg(long)]
    waits: bool,
    /// `info` logs faults, elections and grants
    #[arg(long, default_value = "off")]
    log: LevelFilter,
}

impl Arguments {
    fn build_layout(&self) -> Layout {
        let mut layout =
            Layout::create_busy_network(self.storage_count, self.lane_count, self.rate)
                .with_local_states();
        layout.costs.iter_mut().for_each(|costs| costs.storage_scale *= self.cost_factor);
        layout.store_options.archived_hash_count = StoreOptions::default().archived_hash_count;
        let layout = if self.archive { layout.with_archive() } else { layout };
        let has_regions = self.three_regions || self.disturbance == Disturbance::IsolateRegion;
        if has_regions { layout.with_three_regions() } else { layout }
    }

    /// Returns the message rate during the disturbance.
    fn start_disturbance(&self, world: &mut World) -> u64 {
        let find_leader = |lane| world.find_leader(lane).expect("the lane has a leader");
        let (cut_leader, lane_leader) = (find_leader(LaneId::CUTS), find_leader(LaneId(0)));
        let hot_scheduler = world.oracle.get_grant(ShardId(0)).expect("it has run").scheduler;
        let nodes = (0..world.oracle.registry().nodes().len() as u16).map(NodeId);
        let fault = match self.disturbance {
            Disturbance::None => return self.rate,
            Disturbance::DoubleRate => return 2 * self.rate,
            Disturbance::TripleRate => return 3 * self.rate,
            Disturbance::RestartTenth => Fault::Kill(nodes.step_by(10).collect()),
            Disturbance::RestartAll => Fault::PowerLoss(nodes.collect()),
            Disturbance::KillHotScheduler => Fault::Kill(vec![hot_scheduler]),
            Disturbance::PauseHotScheduler => Fault::Pause(hot_scheduler),
            Disturbance::KillCutLeader => Fault::Kill(vec![cut_leader]),
            Disturbance::PauseCutLeader => Fault::Pause(cut_leader),
            Disturbance::KillLaneLeader => Fault::Kill(vec![lane_leader]),
            Disturbance::PauseLaneLeader => Fault::Pause(lane_leader),
            Disturbance::SlowLaneLeader => Fault::SlowCores(lane_leader, 10.0),
            Disturbance::SlowCutLeader => Fault::SlowCores(cut_leader, 10.0),
            Disturbance::LosePackets => {
                Fault::Network(Conditions { loss: 0.001, ..Conditions::default() })
            }
            Disturbance::IsolateRegion => {
                world.build_isolation(&self.build_layout().list_site_nodes(self.region.into()))
            }
        };
        println!(
            "cut leader {cut_leader}, leader of lane 0 {lane_leader}, hot scheduler {hot_scheduler}"
        );
        world.start_fault(fault);
        if self.disturbance == Disturbance::IsolateRegion { self.rate * 2 / 3 } else { self.rate }
    }

    fn run_phase(
        &self,
        world: &mut World,
        load: &mut CascadeLoad,
        name: &str,
        rate: u64,
        seconds: u64,
    ) {
        let storage = world.list_nodes(NodeRole::Storage);
        let list_times =
            |world: &World| Vec::from_iter(storage.iter().map(|node| world.get_cpu_time(*node)));
        let (initial_times, initial_counters) = (list_times(world), world.counters.clone());
        load.run_load(world, rate, seconds * SECOND);
        let times = list_times(world).into_iter().zip(initial_times);
        let mut cores = Vec::from_iter(
            times.map(|(time, initial)| (time - initial) as f64 / (seconds * SECOND) as f64),
        );
        cores.sort_by(f64::total_cmp);
        let (median, maximum) = (cores[cores.len() / 2], cores[cores.len() - 1]);
        println!(
            "{name}: storage nodes use {median:.2} cores at the median, and {maximum:.2} at most"
        );
        for (counter, total) in &world.counters {
            let count = total - initial_counters.get(counter).unwrap_or(&0);
            if count > 0 && (self.counters || counter.contains("generations")) {
                println!("  {counter}: {count}");
            }
        }
    }
}

fn main() {
    let arguments = Arguments::parse();
    let logger =
        tracing_subscriber::fmt().with_max_level(arguments.log).with_writer(std::io::stderr);
    logger.without_time().with_target(false).with_ansi(false).init();
    let Arguments { rate, before, duration, after, process_count, hot_fraction, .. } = arguments;
    let world = &mut World::new(arguments.seed, arguments.build_layout());
    world.run_for(4 * SECOND);
    let load =
        &mut CascadeLoad::spawn_traced_processes(world, LoadShape { process_count, hot_fraction });
    load.follow_holders();

    let start = world.now();
    println!("second 0 is at time {start}");
    arguments.run_phase(world, load, "before", rate, before);
    let disturbed_rate = arguments.start_disturbance(world);
    arguments.run_phase(world, load, "during", disturbed_rate, duration);
    world.end_all_faults();
    load.send_unmeasured_burst(world, rate.saturating_sub(disturbed_rate) * duration);
    arguments.run_phase(world, load, "after", rate, after);
    let end = world.now();
    load.run_load(world, 0, DRAIN_SECONDS * SECOND);

    if let Some(tracer) = load.tracer.as_ref().filter(|_| arguments.waits) {
        print!("{}", tracer.describe_waits(world, start..end));
    }
    let (fault_start, fault_end) = (start + before * SECOND, end - after * SECOND);
    println!("p50 before: {} ms", load.get_percentile(world, start..fault_start, 50));
    for (name, period) in [
        ("before", start..fault_start),
        ("during", fault_start..fault_end),
        ("after", fault_end..end),
    ] {
        println!("p99 by second {name}: {:?} ms", load.list_p99_by_second(world, period));
    }
    println!("unsettled cascades: {}", load.count_unsettled());
}
