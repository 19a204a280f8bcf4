//! Slow handlers, spawns and processes that no unit has loaded run ahead of their certificates too.

use veract_examples::{PlannedSpawn, STRESS};
use veract_packets::{EntryRange, Packet, Request, Response};
use veract_protocol::{MILLISECOND, NodeRole, ProcessId, SECOND, ShardId, testing::derive_key};
use veract_sim::{Fault, Layout};

use crate::support::Simulation;

const HOP_COUNT: usize = 10;
const CASCADE_COUNT: usize = 8;
/// An fsync then averages 20 ms.
const EXTRA_SYNC_DELAY: u64 = 31 * MILLISECOND;
/// The stress module's checksum of this much payload exceeds the fuel of the lane's thread.
const SLOW_PADDING_BYTES: usize = 128 << 10;

struct Routes {
    simulation: Simulation,
    /// The processes of each cascade. Consecutive ones are in different shards.
    routes: Vec<Vec<ProcessId>>,
}

impl Routes {
    /// Returns an idle network with slow disks and `2 * CASCADE_COUNT` disjoint routes.
    fn start(seed: u64, layout: Layout) -> Self {
        let (key, shard_count) = (derive_key("routes"), layout.parameters.shard_count);
        let mut simulation = Simulation::with_layout(seed, layout);
        let world = &mut simulation.world;
        let plan_process = |index: usize| {
            let shard = ShardId(index as u16 % shard_count);
            PlannedSpawn::new(&STRESS, key.public_key(), shard, index as u64, Vec::new())
        };
        let spawns = Vec::from_iter((0..2 * CASCADE_COUNT * HOP_COUNT).map(plan_process));
        let (network_id, expires_at) =
            (world.oracle.registry().network_id(), world.get_time() + 60 * SECOND);
        world.submit_messages(spawns.iter().map(|spawn| spawn.sign(network_id, &key, expires_at)));
        world.wait_until_settled();
        world.run_for(3 * SECOND);
        world.extra_sync_delay = EXTRA_SYNC_DELAY;
        let list_processes =
            |route: &[PlannedSpawn]| route.iter().map(|spawn| spawn.process).collect();
        Self { simulation, routes: spawns.chunks(HOP_COUNT).map(list_processes).collect() }
    }

    /// Restarts all units, so that none holds a state, and resolves their routes and modules.
    fn drop_states(&mut self) {
        let world = &mut self.simulation.world;
        // The cursors must cover every slot, or recovery loads its process.
        world.run_for(3 * SECOND);
        world.inject_fault(Fault::Kill(world.list_nodes(NodeRole::Compute)), 100 * MILLISECOND);
        world.run_for(3 * SECOND);
        (0..2).for_each(|_| _ = self.measure_route(2 * CASCADE_COUNT - 1, 0));
    }

    /// Returns the time until `command`, sent to `process`, has led to `slot_count` certified slots.
    fn measure_command(&mut self, process: ProcessId, command: String, slot_count: usize) -> u64 {
        let Simulation { world, workload, .. } = &mut self.simulation;
        let final_count = world.oracle.count_slots() + slot_count as u64;
        let message = workload.sign_message(world, process, command);
        world.submit_messages([message]);
        let time = world.wait_until("the cascade", 5 * SECOND, |world| {
            world.oracle.count_slots() >= final_count
        });
        world.run_for(200 * MILLISECOND);
        time
    }

    fn measure_route(&mut self, index: usize, padding_bytes: usize) -> u64 {
        let route = &self.routes[index];
        let targets = Vec::from_iter(route[1..].iter().map(ProcessId::to_string)).join(" ");
        let command = format!("relay {} {targets} {}", HOP_COUNT - 1, "x".repeat(padding_bytes));
        self.measure_command(route[0], command, HOP_COUNT)
    }

    /// Returns the mean time of one cascade on each of the first routes.
    fn measure_routes(&mut self, padding_bytes: usize) -> u64 {
        let times = (0..CASCADE_COUNT).map(|index| self.measure_route(index, padding_bytes));
        times.sum::<u64>() / CASCADE_COUNT as u64
    }
}

#[track_caller]
fn assert_ratio(time: u64, cheap_time: u64, max_percent: u64) {
    println!("{time} us, against {cheap_time} us for a cheap cascade");
    assert!(100 * time <= max_percent * cheap_time, "{time} us against {cheap_time} us");
}

#[test]
fn cascade_of_slow_handlers_needs_one_commit() {
    let mut routes = Routes::start(1, Layout::default());
    let cheap_time = routes.measure_routes(0);
    routes.simulation.world.counters.clear();
    assert_ratio(routes.measure_routes(SLOW_PADDING_BYTES), cheap_time, 150);
    let world = &routes.simulation.world;
    let slice_count = world.get_count("compute_speculative_worker_slices");
    assert_eq!(slice_count, (3 * HOP_COUNT * CASCADE_COUNT) as u64);
    assert_eq!(world.get_count("compute_worker_slices"), 0, "no entry is executed twice");
    routes.simulation.heal_and_verify();
}

#[test]
fn cascade_of_unloaded_processes_needs_no_commit_per_hop() {
    let mut routes = Routes::start(2, Layout::default());
    let cheap_time = routes.measure_routes(0);
    routes.drop_states();
    let load_count = routes.simulation.world.get_count("compute_process_loads");
    assert_ratio(routes.measure_routes(0), cheap_time, 200);
    let new_count = routes.simulation.world.get_count("compute_process_loads") - load_count;
    assert_eq!(new_count, (3 * HOP_COUNT * CASCADE_COUNT) as u64);
    routes.simulation.heal_and_verify();
}

#[test]
fn chain_of_spawns_needs_one_commit() {
    let mut routes = Routes::start(3, Layout::default());
    let cheap_time = routes.measure_routes(0);
    let spawns = (1..HOP_COUNT).map(|index| format!("spawn {} {} ", STRESS.hash(), index % 4));
    let (process, command) = (routes.routes[0][0], String::from_iter(spawns));
    let times =
        (0..CASCADE_COUNT).map(|_| routes.measure_command(process, command.clone(), HOP_COUNT));
    assert_ratio(times.sum::<u64>() / CASCADE_COUNT as u64, cheap_time, 150);
    routes.simulation.heal_and_verify();
}

/// One member is down, so the other two must name the same premise.
#[test]
fn member_that_executes_after_the_certificate_completes_a_quorum_without_a_retry() {
    let mut routes = Routes::start(4, Layout { compute_count: 3, ..Layout::default() });
    routes.drop_states();
    let world = &mut routes.simulation.world;
    let units = world.list_nodes(NodeRole::Compute);
    world.start_fault(Fault::Pause(units[0]));
    // Its loads outlast a commit.
    world.start_fault(Fault::SlowTasks(units[1], 10 * MILLISECOND));
    world.extra_sync_delay = 0;
    world.recorded_packets = Some(Vec::new());
    routes.measure_routes(0);
    let world = &mut routes.simulation.world;
    let packets = world.recorded_packets.take().unwrap();
    let proposals = packets.iter().filter_map(|(.., packet)| match packet {
        Packet::Propose(proposal) => Some(proposal),
        _ => None,
    });
    let evidence = Vec::from_iter(proposals.flat_map(|proposal| &proposal.evidence));
    let first_count = evidence.iter().filter(|evidence| evidence.premise.is_some()).count();
    assert!(evidence.len() >= 2 * (HOP_COUNT - 1) * CASCADE_COUNT);
    assert!(10 * first_count >= 9 * evidence.len(), "{first_count} of {}", evidence.len());
    routes.simulation.heal_and_verify();
}

/// A unit that has missed a tentative block asks for a log that ends in it.
#[test]
fn storage_serves_entries_only_once_they_are_certified() {
    let mut simulation = Simulation::new(5);
    simulation.world.wait_until_settled();
    let (leader, lane) = (simulation.get_leader(), simulation.lane);
    simulation.world.extra_sync_delay = 4 * EXTRA_SYNC_DELAY;
    simulation.world.recorded_packets = Some(Vec::new());
    simulation.send_command("");
    let world = &mut simulation.world;
    world.run_for(10 * MILLISECOND);
    let find_entry = |(.., packet): &(_, _, Packet)| match packet {
        Packet::TentativeBlock { block, .. } => block.entries.first().cloned(),
        _ => None,
    };
    let entry = world.recorded_packets.iter().flatten().find_map(find_entry).unwrap();
    let (process, last_slot, log_hash) = (entry.process(), entry.slot, entry.log_hash());
    assert!(world.oracle.get_entry(process, last_slot).is_none());
    let unit = world.list_nodes(NodeRole::Compute)[0];
    let request =
        Request::ReadEntries(vec![EntryRange { process, first_slot: 1, last_slot, log_hash }]);
    let [from, to] = [unit, leader].map(|node| veract_state_machine::Address::for_node(node, lane));
    world.send_packet(from, to, Packet::Request { id: 0, request: request.into() });
    // The oracle refuses a response with an uncertified entry.
    world.wait_until("the entries", SECOND, |world| {
        world.recorded_packets.iter().flatten().any(|(.., packet)| {
            matches!(packet, Packet::Response { id: 0, response }
                if matches!(&**response, Ok(Response::Entries(logs)) if logs[0].len() as u64 == last_slot))
        })
    });
}
