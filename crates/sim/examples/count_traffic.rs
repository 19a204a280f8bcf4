//! Prints the packets, signatures and CPU time per message of a steady load. See docs/simulator.md.

use clap::Parser;
use veract_log_store::StoreOptions;
use veract_protocol::{MILLISECOND, NodeRole, Parameters, SECOND, work::Operation};
use veract_sim::{CascadeLoad, Costs, Layout, LoadShape, Traffic, World};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const ROLES: [NodeRole; 3] = [NodeRole::Scheduler, NodeRole::Compute, NodeRole::Storage];
/// Of a cascade's ten messages, four go to the hot process.
const HOT_MESSAGE_SHARE: f64 = 0.4;
/// A kind is printed from this many packets or bytes per message on.
const MIN_PRINTED_RATIO: f64 = 0.005;
const MIN_PRINTED_BYTES: f64 = 10.0;

#[derive(Parser)]
struct Arguments {
    /// Messages per second
    #[arg(long, default_value_t = 60_000)]
    rate: u64,
    /// Those to the hot process
    #[arg(long, default_value_t = 3_000)]
    hot_rate: u64,
    /// Each lane adds 20 schedulers and 25 compute units
    #[arg(long, default_value_t = 20)]
    lane_count: u16,
    #[arg(long, default_value_t = 2)]
    shards_per_lane: u16,
    #[arg(long, default_value_t = 100)]
    storage_count: usize,
    /// Multiplies the storage nodes' costs
    #[arg(long, default_value_t = 1.0)]
    cost_factor: f64,
    #[arg(long, default_value_t = 20_000)]
    process_count: u64,
    /// Milliseconds of load before the count, and of the count
    #[arg(long, default_value_t = 500)]
    duration: u64,
    /// Print every counter that changes
    #[arg(long)]
    counters: bool,
}

impl Arguments {
    fn build_layout(&self) -> Layout {
        let lane_count = self.lane_count;
        Layout {
            scheduler_count: 20 * usize::from(lane_count),
            compute_count: 25 * usize::from(lane_count),
            parameters: Parameters {
                lane_count,
                shard_count: lane_count * self.shards_per_lane,
                ..Parameters::default()
            },
            compute_memory_bytes: 1 << 30,
            store_options: StoreOptions { wal_file_bytes: 1 << 20, ..StoreOptions::default() },
            costs: Some(Costs {
                core_count: 4,
                storage_scale: self.cost_factor,
                execution_scale: 1.0,
            }),
            ..Layout::create_busy_tier(self.storage_count, lane_count, self.rate)
        }
    }
}

fn list_cpu_times(world: &World, role: NodeRole) -> Vec<u64> {
    world.list_nodes(role).into_iter().map(|node| world.get_cpu_time(node)).collect()
}

fn print_packets(traffic: &Traffic, message_count: f64) {
    let describe_role = |role: &Option<_>| role.map_or("client".into(), |role| format!("{role}"));
    let mut worker_total = 0.0;
    for ((from, to, kind), (packet_count, byte_count)) in &traffic.packets {
        let [packets, bytes] = [packet_count, byte_count].map(|sum| *sum as f64 / message_count);
        if [from, to].into_iter().flatten().any(|role: &NodeRole| *role != NodeRole::Storage) {
            worker_total += packets;
        }
        if packets >= MIN_PRINTED_RATIO || bytes >= MIN_PRINTED_BYTES {
            let (from, to) = (describe_role(from), describe_role(to));
            println!("{from:>9} to {to:<9} {kind:<20} {packets:6.3} packets {bytes:7.0} bytes");
        }
    }
    println!("from or to a scheduler or compute unit: {worker_total:.2} packets");
}

fn main() {
    let arguments = Arguments::parse();
    let Arguments { rate, hot_rate, process_count, .. } = arguments;
    let duration = arguments.duration * MILLISECOND;
    let world = &mut World::new(1, arguments.build_layout());
    world.run_for(2 * SECOND);
    let hot_fraction = hot_rate as f64 / rate as f64 / HOT_MESSAGE_SHARE;
    let load =
        &mut CascadeLoad::spawn_traced_processes(world, LoadShape { process_count, hot_fraction });
    load.run_load(world, rate, duration);

    let initial_times = ROLES.map(|role| list_cpu_times(world, role));
    let initial_counters = world.counters.clone();
    world.traffic = Some(Traffic::default());
    let period = load.run_load(world, rate, duration);
    let traffic = world.traffic.take().expect("it was just set");
    let get_increase = |name| world.get_count(name) - initial_counters.get(name).unwrap_or(&0);
    let message_count = get_increase(veract_state_machine::ASSIGNED_MESSAGE_COUNTER) as f64;
    let message_rate = message_count * SECOND as f64 / duration as f64;
    println!("{message_rate:.0} messages/s were assigned. Per message:");
    print_packets(&traffic, message_count);
    for (role, initial_times) in ROLES.into_iter().zip(initial_times) {
        let times = list_cpu_times(world, role).into_iter().zip(initial_times);
        let times = Vec::from_iter(times.map(|(time, initial)| (time - initial) as f64));
        let [signings, checks] = [Operation::Signing, Operation::SignatureCheck]
            .map(|operation| traffic.operations[&role][operation as usize] as f64 / message_count);
        println!(
            "{role}: {signings:.2} signatures, {checks:.2} checks, {:.0} us; the busiest node uses {:.2} cores",
            times.iter().sum::<f64>() / message_count,
            times.iter().copied().fold(0.0, f64::max) / duration as f64
        );
    }
    for name in world.counters.keys().filter(|name| arguments.counters && get_increase(name) > 0) {
        println!("  {name}: {}", get_increase(name));
    }
    // The cascades of the first quarter have run under the full load for longest.
    let period = period.start..period.start + duration / 4;
    let [p50, p99] = [50, 99].map(|percent| load.get_percentile(world, period.clone(), percent));
    println!("p50 {p50} ms, p99 {p99} ms; an unsettled cascade counts with its age");
}
