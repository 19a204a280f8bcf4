//! Power loss, lost disks, clocks and membership of the storage tier.

use veract_protocol::{
    LaneId, MILLISECOND, MembershipChange, NodeId, NodeRole, SECOND, testing::build_descriptor,
};
use veract_sim::{DiskDamage, Fault, Layout, World};

use crate::support::Simulation;

#[test]
fn assignment_survives_immediate_power_loss_on_every_node() {
    Layout::default().list_variants().into_iter().for_each(check_power_loss_after_assignment);
}

fn check_power_loss_after_assignment(layout: Layout) {
    let mut simulation =
        Simulation::with_layout(1, Layout { task_delay: 10 * MILLISECOND, ..layout });
    let registry = simulation.world.oracle.registry().clone();
    for _ in 0..10 {
        simulation.assign_command("relay 2", 10 * SECOND);
        simulation.world.inject_fault(
            Fault::PowerLoss(registry.nodes().iter().map(|node| node.id).collect()),
            SECOND,
        );
    }
    simulation.heal_and_verify();
    assert_eq!(simulation.world.oracle.get_last_slot(simulation.process), 31);
}

#[test]
fn retry_gets_the_original_assignment_when_the_leader_dies_before_its_reply() {
    let mut simulation = Simulation::new(2);
    let (leader, message_id) = (simulation.get_leader(), simulation.send_command(""));
    simulation
        .world
        .wait_until("commit", SECOND, |world| world.oracle.find_slot(message_id).is_some());
    // The receipt is in flight, and is lost with the scheduler's connection.
    simulation.world.start_fault(Fault::PowerLoss(vec![leader, simulation.home]));
    assert!(!simulation.world.client.is_idle());
    simulation.world.wait_until("assignment", 5 * SECOND, |world| world.client.is_idle());
    assert_eq!(simulation.world.client.assignments[&message_id], 2);
    simulation.heal_and_verify();
    assert_eq!(simulation.world.oracle.get_last_slot(simulation.process), 2);
}

#[test]
fn empty_disk_and_lagging_replica_do_not_form_a_quorum() {
    let mut simulation =
        Simulation::with_layout(3, Layout { storage_count: 3, ..Layout::default() });
    let (leader, followers) = (simulation.get_leader(), simulation.list_followers());
    let lag = simulation.world.start_fault(simulation.world.build_isolation(&followers[..1]));
    simulation.assign_command("", SECOND);
    simulation.world.start_fault(simulation.world.build_isolation(&[leader]));
    simulation.world.inject_fault(Fault::DiskDamage(followers[1], DiskDamage::Empty), MILLISECOND);
    simulation.world.end_fault(lag);
    let message_id = simulation.send_command("");
    simulation.world.run_for(10 * SECOND);
    assert_eq!(simulation.world.oracle.find_slot(message_id), None);
    simulation.heal_and_verify();
}

#[test]
fn jump_of_a_year_in_one_clock_fires_no_timer_and_freezes_no_process() {
    const YEAR: i64 = 365 * 86_400 * SECOND as i64;
    for offset in [YEAR, -YEAR] {
        let mut simulation = Simulation::new(4);
        simulation.assign_command("timer 5000000 echo", SECOND);
        for node in
            [simulation.get_leader(), simulation.home].into_iter().chain(simulation.get_committee())
        {
            simulation.world.inject_fault(Fault::ClockJump(node, offset), 2 * SECOND);
        }
        for slot in 3..7 {
            simulation.assign_command("", 100 * MILLISECOND);
            let entry = simulation.world.oracle.get_entry(simulation.process, slot).unwrap();
            assert!(entry.timestamp.abs_diff(simulation.world.get_time()) < 100 * MILLISECOND);
            simulation.world.run_for(SECOND);
        }
        assert_eq!(simulation.world.oracle.get_last_slot(simulation.process), 6);
        simulation.heal_and_verify();
        assert_eq!(simulation.world.oracle.get_last_slot(simulation.process), 7);
    }
}

/// Nodes start with the genesis registry, and connect only with the nodes that it lists.
#[test]
fn restarted_nodes_find_a_control_leader_that_genesis_does_not_list() {
    let mut simulation = Simulation::new(5);
    let world = &mut simulation.world;
    let original = world.list_nodes(NodeRole::Storage);
    let added = NodeId(world.oracle.registry().nodes().len() as u16);
    world.change_membership(MembershipChange::Add(build_descriptor(
        NodeRole::Storage,
        original.len(),
    )));
    world.run_for(3 * SECOND);
    // A leader that is short of disk space resigns, so leadership ends at the added node.
    let full_disks: Vec<_> =
        original.iter().map(|node| world.start_fault(Fault::FullDisk(*node, 60 << 10))).collect();
    world.wait_until("the transfer", 20 * SECOND, |world| {
        world.get_gauge(added, LaneId::CONTROL, "replication_is_leader") == Some(1)
    });
    world.end_fault(full_disks[4]);
    world.inject_fault(Fault::DiskDamage(original[4], DiskDamage::Empty), MILLISECOND);
    world.inject_fault(Fault::Kill(vec![simulation.home]), MILLISECOND);
    world.wait_until("the registry update", 5 * SECOND, |world| {
        [original[4], simulation.home].iter().all(|node| {
            world.get_registry_version(*node) == Some(world.oracle.registry().version())
        })
    });
    simulation.heal_and_verify();
}

/// The two lanes have few replicas in common. Only lanes with Raft logs of their own move separately.
#[test]
fn lanes_that_move_to_new_replicas_at_different_times_exchange_messages() {
    exchange_messages_after_a_move(Some(3));
}

#[test]
fn lanes_that_move_with_their_cuts_exchange_messages() {
    exchange_messages_after_a_move(None);
}

/// What the new replicas send about the target's lane is lost.
fn exchange_messages_after_a_move(replication_factor: Option<u16>) {
    let mut layout = Layout { storage_count: 3, ..Layout::default() };
    layout.parameters.replication_factor = replication_factor;
    let mut simulation = Simulation::with_layout(6, layout);
    let (source, target) = (simulation.process, simulation.find_remote_process());
    let world = &mut simulation.world;
    let registry = world.oracle.registry().clone();

    for node in (registry.nodes().len() as u16..).take(2) {
        world.start_fault(Fault::ReplicationLoss(NodeId(node), registry.get_lane(target.shard())));
    }
    replace_two_of_three_nodes(world);
    for _ in 0..5 {
        simulation.assign_command(&format!("send {target} send {source} echo"), SECOND);
        simulation.world.run_for(200 * MILLISECOND);
    }
    assert_eq!(simulation.world.oracle.get_last_slot(source), 11);
    simulation.heal_and_verify();
}

#[test]
fn uncertified_block_gets_the_votes_of_nodes_that_have_left_the_lane_of_its_premise() {
    let mut simulation =
        Simulation::with_layout(6, Layout { storage_count: 3, ..Layout::default() });
    let target = simulation.find_remote_process();
    simulation.assign_command(&format!("send {target} echo"), SECOND);
    simulation.world.wait_until_settled();
    let nodes = simulation.world.list_nodes(NodeRole::Storage);
    let target_lane = simulation.world.oracle.registry().get_lane(target.shard());
    let leader = simulation.world.find_leader(target_lane);
    for follower in nodes.iter().filter(|node| Some(**node) != leader) {
        simulation.world.start_fault(Fault::ReplicationLoss(*follower, target_lane));
    }
    nodes.iter().for_each(|node| simulation.world.back_up_disk(*node));
    simulation.assign_command(&format!("send {target} echo"), SECOND);
    let world = &mut simulation.world;
    world.run_for(100 * MILLISECOND);
    replace_two_of_three_nodes(world);
    // The drained nodes lose the premise, and the source lane no longer refills them.
    for node in &nodes[..2] {
        world.inject_fault(Fault::DiskDamage(*node, DiskDamage::Rollback), MILLISECOND);
    }
    simulation.heal_and_verify();
}

fn replace_two_of_three_nodes(world: &mut World) {
    let drained =
        world.list_nodes(NodeRole::Storage).into_iter().take(2).map(MembershipChange::Drain);
    let added =
        (3..5).map(|index| MembershipChange::Add(build_descriptor(NodeRole::Storage, index)));
    for change in added.chain(drained) {
        world.change_membership(change);
        world.run_for(3 * SECOND);
    }
}
