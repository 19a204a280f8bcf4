//! Blocks on their way through the validators, on tiers of 5, 11 and 100 storage nodes.

use veract_examples::chain::encode_route;
use veract_packets::{CutPacket, LaneReadiness, Packet};
use veract_protocol::{LaneId, MILLISECOND, NodeId, SECOND};
use veract_sim::{DiskDamage, Fault, Layout};
use veract_state_machine::Peer;

use crate::{
    archive::{archive_files, send_messages_until},
    support::Simulation,
};

/// Returns once the nodes that do not validate a lane have made it opaque.
fn start_simulation(storage_count: usize, validator_count: u16) -> Simulation {
    start_layout(Layout { storage_count, ..Layout::default() }, validator_count)
}

fn start_layout(layout: Layout, validator_count: u16) -> Simulation {
    let (storage_count, layout) = (layout.storage_count, layout.with_validators(validator_count));
    let mut simulation = Simulation::with_layout(1, layout);
    let lane = simulation.lane;
    simulation.world.wait_until("opaque lanes", 20 * SECOND, |world| {
        let is_opaque = |node: &&NodeId| {
            world.get_gauge(**node, lane, "storage_validator_readiness")
                == Some(LaneReadiness::Opaque as u64)
        };
        world.oracle.registry().get_replicas(lane).iter().filter(is_opaque).count()
            == storage_count - usize::from(validator_count)
    });
    simulation.world.counters.clear();
    simulation
}

fn list_other_validators(simulation: &Simulation) -> Vec<NodeId> {
    let validators = simulation.world.oracle.registry().get_validators(simulation.lane).iter();
    validators.copied().filter(|node| *node != simulation.get_leader()).collect()
}

/// The oracle replays each certified block, so it would notice the repeated proposal.
#[test]
fn lone_lying_leader_gets_no_certificate_and_loses_its_lane() {
    for (storage_count, validator_count) in [(5, 3), (11, 5), (100, 5)] {
        let mut simulation = start_simulation(storage_count, validator_count);
        let liar = simulation.get_leader();
        simulation.world.start_fault(Fault::FalseBlocks(liar));
        simulation.assign_command("echo", SECOND);
        assert!(simulation.world.get_count("sim_false_blocks") > 0);
        assert_ne!(simulation.get_leader(), liar);
        assert_eq!(simulation.world.get_count("storage_generations"), 1);
        simulation.heal_and_verify();
    }
}

/// The units have executed the true block, and the cut leader holds the false one.
#[test]
fn false_block_gets_no_honest_unit_distrusted() {
    let mut simulation = start_simulation(11, 5);
    for lane in [LaneId(0), LaneId(1)] {
        let Simulation { world, workload, .. } = &mut simulation;
        let fault = world.start_fault(Fault::FalseBlocks(world.find_leader(lane).unwrap()));
        let route = encode_route(workload.chain.iter().cycle().skip(1).take(8));
        let message = workload.sign_message(world, workload.chain[0].process, route);
        world.submit_messages([message]);
        world.wait_until_settled();
        world.end_fault(fault);
    }
    assert!(simulation.world.get_count("sim_false_blocks") > 0);
    assert_eq!(
        simulation.world.get_count("storage_distrusted_units"),
        0,
        "honest units are distrusted"
    );
}

#[test]
fn leader_of_a_hundred_replicas_sends_five_copies_and_outlasts_three_validators() {
    let mut simulation = start_simulation(100, 5);
    let (leader, validators) =
        (Peer::Node(simulation.get_leader()), list_other_validators(&simulation));
    simulation.world.recorded_packets = Some(Vec::new());
    simulation.run_hot_load(100 * MILLISECOND);
    let packets = simulation.world.recorded_packets.take().unwrap();
    let count_copies = |is_request: bool| {
        let sent = packets.iter().filter(|(from, ..)| from.peer == leader);
        sent.filter(|(.., packet)| match packet {
            Packet::Cuts(CutPacket::Validate { header, .. }) => {
                is_request && header.statement.lane == simulation.lane
            }
            Packet::Cuts(CutPacket::PushValidated { batch, .. }) => {
                !is_request && batch.header.lane == simulation.lane
            }
            _ => false,
        })
        .count()
    };
    assert!(count_copies(true) > 0 && 4 * count_copies(false) <= count_copies(true) + 4);
    assert_eq!(simulation.world.get_count("storage_block_fetches"), 0);
    let cut_leader = simulation.world.find_leader(LaneId::CUTS);
    for node in validators.into_iter().filter(|node| Some(*node) != cut_leader).take(3) {
        simulation.world.start_fault(Fault::Pause(node));
        let gap = simulation.run_hot_load(200 * MILLISECOND);
        assert!(gap < 120 * MILLISECOND, "no slot for {gap} µs");
    }
    assert_eq!(simulation.world.get_count("storage_generations"), 0);
    simulation.heal_and_verify();
}

/// Its lanes are decoded again at first, and its cuts have long lost their signatures.
#[test]
fn empty_and_restarted_nodes_catch_up_through_several_generations() {
    let mut simulation = start_simulation(11, 5);
    let registry = simulation.world.oracle.registry().clone();
    let is_validator = |node: &NodeId| registry.get_validators(simulation.lane).contains(node);
    let others = Vec::from_iter(
        registry.get_replicas(LaneId::CUTS).iter().copied().filter(|node| !is_validator(node)),
    );
    simulation.world.start_fault(Fault::DiskDamage(others[0], DiskDamage::Empty));
    simulation.world.start_fault(Fault::PowerLoss(vec![others[1]]));
    for _ in 0..2 {
        simulation.world.run_for(SECOND);
        simulation.run_hot_load(100 * MILLISECOND);
        simulation
            .world
            .inject_fault(Fault::Kill(vec![simulation.get_leader()]), 200 * MILLISECOND);
        simulation.assign_command("echo", SECOND);
    }
    assert!(simulation.world.get_count("storage_generations") >= 2);
    simulation.heal_and_verify();
}

#[test]
fn tier_of_five_sends_no_signature() {
    let mut simulation = Simulation::new(1);
    simulation.world.recorded_packets = Some(Vec::new());
    simulation.world.inject_fault(Fault::Kill(vec![simulation.get_leader()]), 200 * MILLISECOND);
    simulation.run_hot_load(300 * MILLISECOND);
    let packets = simulation.world.recorded_packets.take().unwrap();
    let mut cut_packets = packets.iter().filter_map(|(.., packet)| match packet {
        Packet::Cuts(packet) => Some(packet),
        _ => None,
    });
    assert!(cut_packets.clone().any(|packet| matches!(packet, CutPacket::Push { .. })));
    assert!(!cut_packets.any(|packet| matches!(
        packet,
        CutPacket::Validate { .. } | CutPacket::PushValidated { .. }
    )));
}

/// No replay crosses the lost blocks, and the outline of an opaque cut leader has no snapshot.
#[test]
fn accepted_loss_of_deleted_blocks_ends_while_one_validator_survives() {
    let mut layout = Layout { storage_count: 7, ..Layout::default() }.with_deletion(SECOND);
    layout.parameters.lane_count = 1;
    let mut simulation = start_layout(layout, 3);
    let (registry, lane) = (simulation.world.oracle.registry().clone(), simulation.lane);
    let (validators, nodes) = (registry.get_validators(lane), registry.get_replicas(lane));
    archive_files(&mut simulation, 4);
    let height =
        simulation.world.archive.complete_versions.values().last().unwrap().file.first_height;
    send_messages_until(&mut simulation, |world| {
        nodes.iter().all(|node| world.get_deleted_height(*node, lane) >= height)
    });
    simulation.heal_and_verify();
    let others = Vec::from_iter(nodes.iter().copied().filter(|node| !validators.contains(node)));
    let world = &mut simulation.world;
    for node in validators[1..].iter().chain(&others[1..]) {
        world.inject_fault(Fault::DiskDamage(*node, DiskDamage::Empty), SECOND);
    }
    world.inject_fault(Fault::Kill(others[..1].to_vec()), SECOND);
    // It returns once another node leads the cuts.
    world.inject_fault(Fault::Kill(validators[..1].to_vec()), 3 * SECOND);
    world.start_fault(Fault::GateOverride(nodes.to_vec()));
    assert!(simulation.is_assigned_within(35 * SECOND), "progress: the lane has no leader");
}

#[test]
fn validator_that_answers_slowly_supplies_no_replica() {
    let mut simulation = start_simulation(11, 5);
    let (leader, validators) = (simulation.get_leader(), list_other_validators(&simulation));
    simulation.world.limit_link(validators[0], leader, 1 << 30, 10 * MILLISECOND);
    for _ in 0..60 {
        simulation.world.recorded_packets = Some(Vec::new());
        simulation.assign_command("echo", SECOND);
    }
    let packets = simulation.world.recorded_packets.take().unwrap().into_iter();
    let suppliers = Vec::from_iter(packets.filter_map(|(from, to, packet)| match packet {
        Packet::Cuts(CutPacket::Validate { relay_groups, .. })
            if from.peer == Peer::Node(leader) && !relay_groups.is_empty() =>
        {
            Some(to.peer)
        }
        _ => None,
    }));
    let is_supplier = |node: &NodeId| suppliers.contains(&Peer::Node(*node));
    assert_eq!(Vec::from_iter(validators.iter().map(is_supplier)), [false, true, true, true]);
}
