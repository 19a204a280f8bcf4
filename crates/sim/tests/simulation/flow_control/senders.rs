//! One sender that fills its lane's links must not delay the other lanes.

use veract_packets::{Packet, Request};
use veract_protocol::{
    Cursor, LaneId, MILLISECOND, NodeId, NodeRole, Record, SECOND, Signed, testing::build_identity,
};
use veract_sim::{CascadeLoad, Fault, Layout, Lie, World};
use veract_state_machine::Address;

use crate::support::Simulation;

const TICK_INTERVAL: u64 = 10 * MILLISECOND;
const GIGABIT_BYTES_PER_SECOND: u64 = 125_000_000;
const LANE: LaneId = LaneId(0);

fn start_simulation(layout: Layout) -> Simulation {
    let mut simulation = Simulation::with_layout(1, layout);
    simulation.world.wait_until_settled();
    simulation.world.run_for(4 * SECOND);
    simulation
}

/// Gives every storage node an uplink of `bytes_per_second`, in equal shares for the other replicas.
fn limit_uplinks(world: &mut World, bytes_per_second: u64) {
    let nodes = world.list_nodes(NodeRole::Storage);
    let rate = bytes_per_second / (nodes.len() as u64 - 1);
    for source in &nodes {
        let targets = nodes.iter().filter(|target| *target != source);
        targets.for_each(|target| world.limit_link(*source, *target, rate, 0));
    }
}

/// Calls `add_load` in each tick of `duration`, beside cascades through all lanes. Requires that no
/// generation starts, and that the other lanes' median assignment takes less than 100 ms.
fn check_other_lanes(
    mut simulation: Simulation,
    duration: u64,
    mut add_load: impl FnMut(&mut Simulation, u64),
) -> Simulation {
    let mut cascades = CascadeLoad::spawn_processes(&mut simulation.world);
    let registry = simulation.world.oracle.registry().clone();
    let mut processes = simulation.workload.stress.clone();
    processes.retain(|process| registry.get_lane(process.shard()) != LANE);
    let initial_count = simulation.world.get_count("storage_generations");
    let (mut pending, mut latencies) = (Vec::new(), Vec::new());
    for tick in 0..duration / TICK_INTERVAL {
        add_load(&mut simulation, tick);
        let Simulation { world, workload, .. } = &mut simulation;
        let probe = workload.sign_message(world, processes[tick as usize % processes.len()], "");
        pending.push((probe.compute_id(), world.now()));
        world.submit_messages([probe]);
        // Each call starts one cascade.
        cascades.run_load(world, if tick % 5 == 0 { 1_200 } else { 0 }, TICK_INTERVAL);
        let assigned = pending.extract_if(.., |(id, _)| world.client.assignments.contains_key(id));
        latencies.extend(assigned.map(|(_, sent_at)| world.now() - sent_at));
    }
    let world = &simulation.world;
    latencies.extend(pending.iter().map(|(_, sent_at)| world.now() - sent_at));
    latencies.sort_unstable();
    let [median, maximum] = [latencies.len() / 2, latencies.len() - 1].map(|at| latencies[at]);
    println!("other lanes: median {median} µs, maximum {maximum} µs");
    assert_eq!(world.get_count("storage_generations"), initial_count);
    assert!(median < 100 * MILLISECOND, "the median assignment took {median} µs");
    simulation
}

/// Makes `unit` append a cursor of `byte_count` bytes every `tick_count` ticks for 4 s, and returns
/// how many the lane has stored.
fn append_cursors(
    mut simulation: Simulation,
    unit: NodeId,
    byte_count: usize,
    tick_count: u64,
) -> usize {
    limit_uplinks(&mut simulation.world, GIGABIT_BYTES_PER_SECOND);
    simulation.world.set_lie(unit, Lie::FloodAttestations);
    let cursor = Cursor { lane: LANE, is_full: false, data: vec![0; byte_count].into() };
    let cursor = Signed::new(&build_identity(simulation.world.oracle.registry(), unit), cursor);
    let simulation = check_other_lanes(simulation, 4 * SECOND, |Simulation { world, .. }, tick| {
        if let Some(leader) = world.find_leader(LANE).filter(|_| tick % tick_count == 0) {
            let request = Box::new(Request::AppendCursor(cursor.clone()));
            let [from, to] = [unit, leader].map(|node| Address::for_node(node, LANE));
            world.send_packet(from, to, Packet::Request { id: u64::MAX, request });
        }
    });
    let blocks = simulation.world.oracle.get_lane_blocks(LANE);
    let records = blocks.iter().flat_map(|block| &block.records);
    records.filter(|record| matches!(record, Record::Cursor(stored) if *stored == cursor)).count()
}

#[test]
fn cursors_of_one_unit_are_limited_in_size_and_rate() {
    for (byte_count, tick_count, expected_counts) in
        [(12 << 20, 25, 0..=0), (480 << 10, 1, 15..=23)]
    {
        let simulation = start_simulation(Layout::create_standard_size());
        let unit = simulation.world.list_nodes(NodeRole::Compute)[0];
        let count = append_cursors(simulation, unit, byte_count, tick_count);
        assert!(expected_counts.contains(&count), "{count} cursors of {byte_count} bytes");
    }
}

#[test]
fn unit_appends_nothing_to_a_lane_in_which_it_has_no_committee_membership() {
    let simulation = start_simulation(Layout { compute_count: 16, ..Layout::default() });
    let registry = simulation.world.oracle.registry();
    let units = simulation.world.list_nodes(NodeRole::Compute);
    let unit = units.into_iter().find(|unit| !registry.get_node_lanes(*unit).contains(&LANE));
    assert_eq!(append_cursors(simulation, unit.unwrap(), 100, 10), 0);
}

/// One client offers 48 MB/s to a process of the lane, whose links carry 31 MB/s. Both are divided by `divisor`.
fn send_large_messages(mut simulation: Simulation, divisor: u64) {
    limit_uplinks(&mut simulation.world, GIGABIT_BYTES_PER_SECOND / divisor);
    let registry = simulation.world.oracle.registry().clone();
    let mut processes = simulation.workload.stress.iter().copied();
    let process = processes.find(|process| registry.get_lane(process.shard()) == LANE).unwrap();
    let initial_slot = simulation.world.oracle.get_last_slot(process);
    let simulation = check_other_lanes(simulation, 3 * SECOND, |simulation, _| {
        let Simulation { world, workload, .. } = simulation;
        let scheduler = world.oracle.get_grant(process.shard()).unwrap().scheduler;
        let message = workload.sign_message(world, process, vec![b' '; 480_000 / divisor as usize]);
        world.oracle.add_client_message(message.compute_id());
        let packet = Packet::Submit { messages: vec![message], watch: false };
        world.send_from_client(scheduler, LANE, packet);
    });
    let slot_count = simulation.world.oracle.get_last_slot(process) - initial_slot;
    assert!(slot_count > 150, "the links carry 195 messages, and the process got {slot_count}");
}

#[test]
fn large_messages_of_one_client_delay_only_their_lane() {
    send_large_messages(start_simulation(Layout::create_standard_size()), 1);
}

/// On these links even the smallest byte window takes 270 ms.
#[test]
fn blocks_whose_pushes_queue_are_not_executed_early() {
    send_large_messages(start_simulation(Layout::create_standard_size()), 8);
}

/// The restart moves the lane to the cut leader, whose cuts then share the links with its pushes.
#[test]
fn large_messages_of_one_client_delay_only_their_lane_after_a_restart_of_its_leader() {
    let mut simulation = start_simulation(Layout::create_standard_size());
    let leader = simulation.world.find_leader(LANE).unwrap();
    simulation.world.inject_fault(Fault::Kill(vec![leader]), SECOND);
    simulation.world.run_for(20 * SECOND);
    send_large_messages(simulation, 1);
}
