//! More load than the links between the storage nodes carry.

use veract_examples::chain;
use veract_packets::Packet;
use veract_protocol::{MILLISECOND, NodeRole, SECOND};
use veract_sim::{CascadeLoad, CutKind, Fault, Layout, Workload, World};
use veract_state_machine::{Address, Peer};

const RATE: u64 = 500;
/// About twice what each lane needs at that rate.
const LINK_BYTES_PER_SECOND: u64 = 250_000;

fn limit_links(world: &mut World, bytes_per_second: u64, delay: u64) {
    let nodes = world.list_nodes(NodeRole::Storage);
    for source in &nodes {
        nodes.iter().for_each(|target| world.limit_link(*source, *target, bytes_per_second, delay));
    }
}

/// Offers `factor` times the ordinary rate for 4 s. Requires that no proposal waits a second for its
/// receipt, that nothing is voided, and that the latency is normal `recovery_time` after the burst.
/// Returns the p99 of each second of the burst, in milliseconds.
fn run_burst(factor: u64, recovery_time: u64) -> Vec<u64> {
    let mut layout = Layout { storage_count: 3, ..Layout::default() };
    layout.parameters.checkpoint_slots = 10_000;
    let world = &mut World::new(1, layout);
    world.run_for(4 * SECOND);
    let mut load = CascadeLoad::spawn_processes(world);
    limit_links(world, LINK_BYTES_PER_SECOND, 0);
    let generation_count = world.get_count("storage_generations");
    let [before, burst, _, after, _] =
        [(1, 2 * SECOND), (factor, 4 * SECOND), (1, recovery_time), (1, SECOND), (0, SECOND)]
            .map(|(factor, duration)| load.run_load(world, factor * RATE, duration));
    println!("p99 by second: {:?} ms", load.list_p99_by_second(world, before.start..after.end));
    let late_counts = (10..=13).map(|index| world.get_count(&format!("commit_bucket_{index}")));
    assert_eq!(late_counts.sum::<u64>(), 0, "proposals waited a second or more");
    assert_eq!(world.get_count("storage_generations"), generation_count);
    assert_eq!(load.count_unsettled(), 0);
    let [before, after] = [before, after].map(|period| load.get_percentile(world, period, 99));
    assert!(after <= before * 3 / 2, "p99 went from {before} to {after} ms");
    load.list_p99_by_second(world, burst)
}

/// The burst fits only in proposals with several messages.
#[test]
fn larger_proposals_absorb_a_burst() {
    let latencies = run_burst(4, 2 * SECOND);
    assert!(
        latencies.iter().all(|latency| *latency < 250),
        "p99 by second of the burst: {latencies:?} ms"
    );
}

#[test]
fn overload_waits_at_the_schedulers_and_not_in_storage() {
    run_burst(10, 6 * SECOND);
}

#[test]
fn lag_that_no_load_causes_holds_no_client_message() {
    let world = &mut World::new(1, Layout { storage_count: 3, ..Layout::default() });
    world.run_for(4 * SECOND);
    let mut load = CascadeLoad::spawn_processes(world);
    load.run_load(world, RATE, 3 * SECOND);
    for delay in (1..=8).map(|step| step.min(5) * 50 * MILLISECOND) {
        limit_links(world, u64::MAX, delay);
        load.run_load(world, RATE, SECOND / 2);
    }
    assert!(world.get_count("commit_bucket_9") > 0, "no commit took half a second");
    assert_eq!(world.get_count("storage_client_credit_reductions"), 0);
}

/// The links carry about 2,000 messages/s in large proposals.
/// Returns another owner's p99 in milliseconds before a flood, during it, and 2 s after it.
pub fn run_flood() -> [u64; 3] {
    const FLOODER: Peer = Peer::Client(9);
    const STEP: u64 = 100 * MILLISECOND;
    let mut layout = Layout { storage_count: 3, ..Layout::default() };
    layout.parameters.checkpoint_slots = 10_000;
    let world = &mut World::new(1, layout);
    world.run_for(4 * SECOND);
    let (mut workload, mut load) =
        (Workload::spawn_processes(world), CascadeLoad::spawn_processes(world));
    limit_links(world, LINK_BYTES_PER_SECOND, 0);
    let before = load.run_load(world, RATE, 2 * SECOND);
    let route = chain::encode_route(workload.chain.iter().cycle().skip(1).take(9));
    let target = workload.chain[0].process;
    let (lane, holder) = (
        world.oracle.registry().get_lane(target.shard()),
        world.oracle.get_grant(target.shard()).unwrap().scheduler,
    );
    for _ in 0..4 * SECOND / STEP {
        let sign_message = |_| workload.sign_message(world, target, route.clone());
        let messages = Vec::from_iter((0..100).map(sign_message));
        messages.iter().for_each(|message| world.oracle.add_client_message(message.compute_id()));
        let (from, to) = (Address { peer: FLOODER, lane }, Address::for_node(holder, lane));
        world.send_packet(from, to, Packet::Submit { messages, watch: false });
        load.run_load(world, RATE, STEP);
    }
    // The scheduler notices the closed connection when it next sends on it.
    let (sources, targets) = ([FLOODER].into(), world.list_peers());
    world.start_fault(Fault::Partition {
        sources,
        targets,
        is_symmetric: true,
        kind: CutKind::Reset,
    });
    let [recovery, after, _] = [(RATE, 2 * SECOND), (RATE, SECOND), (0, SECOND)]
        .map(|(rate, duration)| load.run_load(world, rate, duration));
    println!("p99 by second: {:?} ms", load.list_p99_by_second(world, before.start..after.end));
    let during = before.end..recovery.start;
    [before, during, after].map(|period| load.get_percentile(world, period, 99))
}

#[test]
fn latency_is_normal_soon_after_a_flooding_client_has_exited() {
    let [before, _, after] = run_flood();
    assert!(after <= before * 3 / 2, "p99 went from {before} to {after} ms");
}
