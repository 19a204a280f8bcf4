//! Loads of many processes whose entries are spread over deleted blocks.

use veract_archive::ArchiveOptions;
use veract_examples::{PlannedSpawn, STRESS};
use veract_packets::{EntryRange, Packet, Request, Response};
use veract_protocol::{MILLISECOND, NodeRole, ProcessId, SECOND, testing::derive_key};
use veract_sim::{Fault, Layout, StateDamage, run_scenario};
use veract_state_machine::Address;

use crate::{archive::send_messages_until, support::Simulation};

const PROCESS_COUNT: u64 = 128;
const SLOT_COUNT: u64 = 8;

fn send_to_each(simulation: &mut Simulation, processes: &[ProcessId]) {
    let Simulation { world, workload, .. } = simulation;
    let messages = Vec::from_iter(processes.iter().map(|id| workload.sign_message(world, *id, "")));
    world.submit_messages(messages);
    world.wait_until_settled();
}

/// Returns a network, and processes of one shard whose entries alternate in its deleted blocks.
fn create_processes(change_options: fn(&mut ArchiveOptions)) -> (Simulation, Vec<ProcessId>) {
    let mut layout = Layout::default().with_deletion(SECOND);
    change_options(layout.archive.as_mut().unwrap());
    create_processes_in(layout)
}

pub fn create_processes_in(layout: Layout) -> (Simulation, Vec<ProcessId>) {
    let mut simulation = Simulation::with_layout(8, layout);
    let (key, shard, lane) = (derive_key("owner"), simulation.process.shard(), simulation.lane);
    let plan_spawn = |nonce| PlannedSpawn::new(&STRESS, key.public_key(), shard, nonce, Vec::new());
    let (spawns, world) =
        (Vec::from_iter((0..PROCESS_COUNT).map(plan_spawn)), &mut simulation.world);
    let (network_id, expires_at) =
        (world.oracle.registry().network_id(), world.get_time() + 60 * SECOND);
    world.submit_messages(spawns.iter().map(|spawn| spawn.sign(network_id, &key, expires_at)));
    world.wait_until_settled();
    let processes = Vec::from_iter(spawns.iter().map(|spawn| spawn.process));
    (1..SLOT_COUNT).for_each(|_| send_to_each(&mut simulation, &processes));
    let nodes = simulation.world.list_nodes(NodeRole::Storage);
    let height = simulation.world.oracle.get_lane_blocks(lane).len() as u64;
    send_messages_until(&mut simulation, |world| {
        nodes.iter().all(|node| world.get_deleted_height(*node, lane) >= height)
    });
    simulation.world.run_for(5 * SECOND);
    (simulation, processes)
}

#[test]
fn loads_after_the_loss_of_a_committee_fetch_each_file_about_once() {
    let (mut simulation, processes) = create_processes(|options| {
        (options.read_cache_bytes, options.copy_miss_count) = (24 << 10, 4);
    });
    let world = &mut simulation.world;
    let (units, nodes) = (world.list_nodes(NodeRole::Compute), world.list_nodes(NodeRole::Storage));
    let versions = world.archive.complete_versions.values();
    let versions = versions.filter(|version| version.file.lane == simulation.lane);
    let file_bytes: u64 = versions.map(|version| u64::from(version.file_bytes)).sum();
    units.iter().for_each(|unit| world.damage_local_states(*unit, StateDamage::Empty));
    let first_bytes = world.get_count("archive_fetched_bytes");
    world.inject_fault(Fault::Kill(units), MILLISECOND);
    processes.chunks(8).for_each(|processes| send_to_each(&mut simulation, processes));

    let fetched_bytes = simulation.world.get_count("archive_fetched_bytes") - first_bytes;
    let max_bytes = 2 * file_bytes * nodes.len() as u64;
    println!("{fetched_bytes} bytes fetched for files of {file_bytes}");
    assert!(fetched_bytes <= max_bytes, "progress: {fetched_bytes} bytes exceed {max_bytes}");
    simulation.heal_and_verify();
}

/// Asks one node for the logs of `processes`, and returns the number of those that it has answered.
fn read_logs(simulation: &mut Simulation, processes: &[ProcessId]) -> usize {
    let world = &mut simulation.world;
    let build_range = |&process| {
        let log_hash = world.oracle.get_entry(process, SLOT_COUNT).unwrap().log_hash();
        EntryRange { process, first_slot: 1, last_slot: SLOT_COUNT, log_hash }
    };
    let request = Request::ReadEntries(processes.iter().map(build_range).collect());
    let [from, to] = [NodeRole::Compute, NodeRole::Storage]
        .map(|role| Address::for_node(world.list_nodes(role)[0], simulation.lane));
    world.recorded_packets = Some(Vec::new());
    world.send_packet(from, to, Packet::Request { id: u64::MAX, request: request.into() });
    world.run_for(SECOND);
    let mut packets = world.recorded_packets.take().unwrap().into_iter();
    let response = packets.find_map(|(.., packet)| match packet {
        Packet::Response { id: u64::MAX, response } => Some(*response),
        _ => None,
    });
    let Some(Ok(Response::Entries(logs))) = response else {
        panic!("progress: expected entries, got {response:?}");
    };
    logs.iter().filter(|entries| entries.len() as u64 == SLOT_COUNT).count()
}

#[test]
fn one_request_reads_many_deleted_logs() {
    let (mut simulation, processes) = create_processes(|_| {});
    let log_count = read_logs(&mut simulation, &processes);
    assert_eq!(log_count, processes.len(), "progress: the request has read too few logs");
}

#[test]
fn copies_stay_within_their_limit_and_expire() {
    let (mut simulation, processes) = create_processes(|options| {
        (options.copy_miss_count, options.max_copy_bytes) = (1, 64 << 10);
        options.read_cache_bytes = 64 << 10;
    });
    let versions = simulation.world.archive.complete_versions.values();
    let min_file_bytes = versions.map(|version| u64::from(version.file_bytes)).min().unwrap();
    let mut count_new_copies = |idle_time| {
        simulation.world.run_for(idle_time);
        let first_count = simulation.world.get_count("archive_local_copies");
        processes.chunks(32).for_each(|processes| _ = read_logs(&mut simulation, processes));
        simulation.world.get_count("archive_local_copies") - first_count
    };
    assert!((1..=(64 << 10) / min_file_bytes).contains(&count_new_copies(0)));
    assert_eq!(count_new_copies(20 * SECOND), 0);
    assert!(count_new_copies(300 * SECOND) > 0);
}

#[test]
fn random_faults_change_no_read_of_a_copy() {
    let count_copies = |seed| {
        let mut layout = Layout::from_seed(seed).with_deletion(SECOND);
        layout.archive.as_mut().unwrap().copy_miss_count = 1;
        run_scenario(seed, layout).counters.get("archive_local_copies").copied().unwrap_or(0)
    };
    let counts = std::thread::scope(|scope| {
        [4, 5].map(|seed| scope.spawn(move || count_copies(seed))).map(|run| run.join().unwrap())
    });
    assert!(counts.iter().all(|count| *count > 0), "copies: {counts:?}");
}
