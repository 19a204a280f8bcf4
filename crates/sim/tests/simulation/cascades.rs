//! Cascades that run ahead of their certificates: one commit for all hops, and rollbacks at any depth.

use std::collections::{BTreeMap, BTreeSet};

use veract_examples::chain::encode_route;
use veract_packets::Packet;
use veract_protocol::{LaneId, MILLISECOND, MessageId, NodeId, NodeRole, SECOND};
use veract_sim::{CutKind, Fault, Layout, Lie, World};
use veract_state_machine::Peer;

use crate::support::Simulation;

const HOP_COUNT: usize = 10;
/// A task takes between a quarter of its limit and its limit of 32 ms, so an fsync averages 20 ms.
const EXTRA_TASK_DELAY: u64 = 31 * MILLISECOND;

/// Returns an idle network with slow disks, whose routes one cascade has resolved.
fn start_simulation(seed: u64, storage_count: usize) -> Simulation {
    let layout = Layout { storage_count, ..Layout::default() };
    let mut simulation = Simulation::with_layout(seed, layout);
    simulation.world.wait_until_settled();
    for node in simulation.world.list_nodes(NodeRole::Storage) {
        simulation.world.start_fault(Fault::SlowTasks(node, EXTRA_TASK_DELAY));
    }
    measure_cascade(&mut simulation);
    simulation
}

/// Submits a cascade whose hops alternate between the lanes, and records the packets from then on.
fn submit_cascade(simulation: &mut Simulation) -> MessageId {
    let Simulation { world, workload, .. } = simulation;
    let route = encode_route(workload.chain.iter().cycle().skip(1).take(HOP_COUNT - 1));
    let message = workload.sign_message(world, workload.chain[0].process, route);
    let message_id = message.compute_id();
    world.recorded_packets = Some(Vec::new());
    world.submit_messages([message]);
    message_id
}

fn list_recorded_packets(world: &World) -> impl Iterator<Item = &Packet> {
    world.recorded_packets.iter().flatten().map(|(.., packet)| packet)
}

fn count_proposed_hops(world: &World) -> usize {
    let mut message_ids = BTreeSet::new();
    for packet in list_recorded_packets(world) {
        if let Packet::Propose(proposal) = packet {
            message_ids.extend(proposal.entries.iter().map(|entry| entry.message_id()));
        }
    }
    message_ids.len()
}

/// Counts the slots whose result two units have sent.
fn count_attested_hops(world: &World) -> usize {
    let mut signers = BTreeMap::<_, BTreeSet<NodeId>>::new();
    for packet in list_recorded_packets(world) {
        if let Packet::Results(results) = packet {
            for result in results.batch.values() {
                signers.entry((result.process, result.slot)).or_default().insert(results.signer);
            }
        }
    }
    signers.values().filter(|signers| signers.len() >= 2).count()
}

/// Returns the times from the submission of a cascade to its assignment and to its last result.
fn measure_cascade(simulation: &mut Simulation) -> (u64, u64) {
    let (start, message_id) = (simulation.world.now(), submit_cascade(simulation));
    let world = &mut simulation.world;
    let assignment_time = world.wait_until("assignment", SECOND, |world| {
        world.client.assignments.contains_key(&message_id)
    });
    while count_attested_hops(world) < HOP_COUNT {
        assert!(world.now() < start + 5 * SECOND, "the cascade has not settled");
        world.run_for(MILLISECOND / 2);
    }
    let settlement_time = world.now() - start;
    world.recorded_packets = None;
    world.run_for(200 * MILLISECOND);
    (assignment_time, settlement_time)
}

#[track_caller]
fn assert_cascades_need_one_commit(simulation: &mut Simulation, case: &str) {
    const CASCADE_COUNT: u64 = 10;
    let times = Vec::from_iter((0..CASCADE_COUNT).map(|_| measure_cascade(simulation)));
    let assignment_time = times.iter().map(|(time, _)| time).sum::<u64>() / CASCADE_COUNT;
    let settlement_time = times.iter().map(|(_, time)| time).sum::<u64>() / CASCADE_COUNT;
    println!("{case}: assignment {assignment_time} us, settlement {settlement_time} us");
    // A slow assignment must not satisfy the ratio. A wide tier paces its cuts.
    assert!((15 * MILLISECOND..50 * MILLISECOND).contains(&assignment_time), "{case}: {times:?}");
    assert!(2 * settlement_time <= 5 * assignment_time, "{case}: {times:?}");
}

#[test]
fn settlement_of_ten_hops_takes_at_most_two_and_a_half_assignments() {
    for storage_count in [5, 37] {
        let mut simulation = start_simulation(1, storage_count);
        assert_cascades_need_one_commit(&mut simulation, &format!("{storage_count} storage nodes"));
        simulation.heal_and_verify();
    }
}

/// Kills or isolates the leader of `lane` once `depth` hops are proposed, and requires that the
/// cascade settles exactly once while it is away. Returns the number of undone proposals.
fn fail_leader_at_depth(
    mut simulation: Simulation,
    lane: LaneId,
    depth: usize,
    is_killed: bool,
) -> u64 {
    let final_count = simulation.world.oracle.count_slots() + HOP_COUNT as u64;
    let undone_count = simulation.world.get_count("scheduler_proposals_undone");
    let leader = simulation.world.find_leader(lane).unwrap();
    let message_id = submit_cascade(&mut simulation);
    let world = &mut simulation.world;
    world.wait_until("the hop", 100 * MILLISECOND, |world| count_proposed_hops(world) >= depth);
    world.recorded_packets = None;
    let fault =
        if is_killed { Fault::Kill(vec![leader]) } else { world.build_isolation(&[leader]) };
    world.start_fault(fault);
    world.wait_until("the cascade", 3 * SECOND, |world| {
        world.oracle.count_slots() == final_count
            && world.client.assignments.contains_key(&message_id)
    });
    simulation.heal_and_verify();
    assert_eq!(simulation.world.oracle.count_slots(), final_count, "depth {depth}");
    simulation.world.get_count("scheduler_proposals_undone") - undone_count
}

fn fail_leader_at_every_depth(lane: LaneId) {
    for depth in 1..=HOP_COUNT {
        for is_killed in [true, false] {
            fail_leader_at_depth(start_simulation(depth as u64, 5), lane, depth, is_killed);
        }
    }
}

#[test]
fn cascade_settles_once_when_a_lane_leader_fails_at_any_depth() {
    [LaneId(0), LaneId(1)].into_iter().for_each(fail_leader_at_every_depth);
}

#[test]
fn cascade_settles_once_when_the_cut_leader_fails_at_any_depth() {
    fail_leader_at_every_depth(LaneId::CUTS);
}

/// Makes the blocks of the first hop's lane reach only its committees, and returns that lane.
fn withhold_first_lane(simulation: &mut Simulation) -> LaneId {
    let Simulation { world, workload, .. } = simulation;
    let lane = world.oracle.registry().get_lane(workload.chain[0].process.shard());
    world.start_fault(Fault::ReplicationLoss(world.find_leader(lane).unwrap(), lane));
    lane
}

#[test]
fn cascade_settles_once_when_all_hops_up_to_any_depth_are_void() {
    for depth in 1..=HOP_COUNT {
        let mut simulation = start_simulation(depth as u64, 5);
        let lane = withhold_first_lane(&mut simulation);
        let undone_count = fail_leader_at_depth(simulation, lane, depth, depth % 2 == 0);
        assert!(undone_count >= depth as u64, "{undone_count} of {depth} hops were undone");
    }
}

/// Only the lane's leader and the cut leader hold the block, and they are no majority.
#[test]
fn cut_gets_no_vote_from_a_replica_that_lacks_its_blocks() {
    let mut simulation = Simulation::new(1);
    simulation.world.wait_until_settled();
    let (leader, lane) = (simulation.get_leader(), simulation.lane);
    let cut_leader = simulation.world.find_leader(LaneId::CUTS).unwrap();
    let others = simulation.list_followers().into_iter().filter(|node| *node != cut_leader);
    simulation.world.start_fault(Fault::Partition {
        sources: [Peer::Node(leader)].into(),
        targets: others.map(Peer::Node).collect(),
        is_symmetric: true,
        kind: CutKind::Drop,
    });
    simulation.world.start_fault(Fault::ReplicationLoss(cut_leader, lane));
    let message_id = simulation.send_command("");
    simulation.world.run_for(100 * MILLISECOND);
    let get_height = |name| simulation.world.get_gauge(cut_leader, LaneId::CUTS, name);
    assert!(get_height("replication_last_height") > get_height("replication_certified_height"));
    assert_eq!(simulation.world.oracle.find_slot(message_id), None);
    simulation.heal_and_verify();
}

#[test]
fn unit_that_lies_about_premises_delays_no_cascade_and_causes_no_rollback() {
    for lie in [Lie::FalsePremise, Lie::VoidPremise, Lie::FuturePremise, Lie::OmitPremise] {
        let mut simulation = start_simulation(2, 5);
        let Simulation { world, workload, .. } = &mut simulation;
        let byzantine_node =
            world.oracle.registry().get_committee(workload.chain[0].process.shard())[0];
        let generation_count = world.get_count("storage_generations");
        world.set_lie(byzantine_node, lie);
        assert_cascades_need_one_commit(&mut simulation, &format!("{lie:?}"));
        let world = &simulation.world;
        assert!(world.get_count(lie.get_counter_name()) >= 10, "{lie:?}");
        assert_eq!(world.get_count("storage_generations"), generation_count, "{lie:?}");
        assert_eq!(world.get_count("storage_proposals_refused"), 0, "{lie:?}");
        // The Byzantine node's attestations of void blocks must not outlast a rollback either.
        let lane = withhold_first_lane(&mut simulation);
        fail_leader_at_depth(simulation, lane, HOP_COUNT, true);
    }
}

#[test]
fn scheduler_names_only_the_unit_that_omits_its_premises() {
    let world = &mut World::new(1, Layout::default());
    world.run_for(4 * SECOND);
    let mut load = veract_sim::CascadeLoad::spawn_processes(world);
    let registry = world.oracle.registry().clone();
    let (shard, lane) = (veract_protocol::ShardId(0), LaneId(0));
    let (unit, scheduler) = (registry.get_committee(shard)[0], registry.get_home(shard).unwrap());
    load.run_load(world, 1_000, SECOND);
    assert_eq!(world.get_gauge(scheduler, lane, "scheduler_omitted_premises"), None);
    world.set_lie(unit, Lie::OmitPremise);
    load.run_load(world, 1_000, 3 * SECOND);
    let get_gauge = |name| world.get_gauge(scheduler, lane, name).unwrap();
    assert_eq!(get_gauge("scheduler_premise_omitter"), u64::from(unit.0));
    assert!(get_gauge("scheduler_omitted_premises") >= 20);
}
