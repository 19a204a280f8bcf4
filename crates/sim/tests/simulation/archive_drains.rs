//! The check that lets the disk of a drained or removed node go.

use veract_archive::DrainRequest;
use veract_protocol::{
    LaneId, MILLISECOND, MembershipChange, NodeId, NodeRole, NodeStatus, SECOND,
};
use veract_sim::{Fault, Layout, World};

use crate::{
    archive::{archive_files, list_data_counts, send_messages_until},
    archive_deletion::{create_simulation, create_simulation_after_deletion, delete_first_files},
    support::Simulation,
};

fn is_removed(world: &World, node: NodeId) -> bool {
    world.oracle.registry().get_node(node).unwrap().status == NodeStatus::Removed
}

pub fn drain_nodes(world: &mut World, nodes: &[NodeId]) {
    for node in nodes {
        world.change_membership(MembershipChange::Drain(*node));
        world.wait_until("the drain", 5 * SECOND, |world| world.client.is_idle());
    }
}

/// Whether `checker` lets the drained nodes go, with one spare fragment.
pub fn allows_drain(world: &World, checker: NodeId) -> bool {
    let sets = world.oracle.registry().get_replica_sets(LaneId::CUTS);
    let staying_nodes = sets.last().unwrap().clone();
    let request = DrainRequest { staying_nodes, spare_count: 1, set_count: sets.len() };
    world.check_drain(checker, request).is_ok()
}

/// Requires that `nodes` have `spare_count` intact fragments beyond `k` of every file.
fn assert_spare_fragments(world: &World, nodes: &[NodeId], spare_count: usize) {
    for version in world.archive.complete_versions.values() {
        let count = nodes.iter().filter_map(|node| world.read_fragment(*node, version)).count();
        assert!(
            count >= usize::from(version.layout.data_count) + spare_count,
            "drain: {version:?} has {count} fragments"
        );
    }
}

#[test]
fn removal_waits_until_each_file_has_spare_fragments() {
    let (mut simulation, nodes) = create_simulation_after_deletion(6, 7);
    let world = &mut simulation.world;
    world.change_membership(MembershipChange::Drain(nodes[6]));
    let outage = world.start_fault(Fault::Kill(nodes[4..6].to_vec()));
    world.wait_until("the drain", 5 * SECOND, |world| world.client.is_idle());
    world.change_membership(MembershipChange::Remove(nodes[6]));
    world.run_for(8 * SECOND);
    assert!(
        !is_removed(world, nodes[6]),
        "removal: four of the remaining nodes would hold one spare fragment of a file"
    );
    world.end_fault(outage);
    world.wait_until("the removal", 60 * SECOND, |world| is_removed(world, nodes[6]));
    simulation.heal_and_verify();
}

#[test]
fn drained_nodes_are_needed_until_the_files_are_encoded_again() {
    let (mut simulation, nodes) = create_simulation_after_deletion(11, 9);
    let (world, (members, drained)) = (&mut simulation.world, nodes.split_at(5));
    // This delays the new versions by 10 s.
    world.start_fault(Fault::Kill(vec![members[4]]));
    drain_nodes(world, drained);
    world.wait_until("the check", 30 * SECOND, |world| allows_drain(world, members[0]));
    assert_spare_fragments(world, &members[..4], 1);
}

#[test]
fn removal_waits_for_the_repair_of_damage_that_no_scrub_has_found() {
    let mut layout = Layout { storage_count: 8, ..Layout::default() }.with_deletion(SECOND);
    layout.archive.as_mut().unwrap().scrub_bytes = 1;
    let (mut simulation, nodes) = delete_first_files(Simulation::with_layout(16, layout));
    let world = &mut simulation.world;
    world.run_for(5 * SECOND);
    for node in &nodes[..4] {
        (0..41).for_each(|_| _ = world.flip_random_bit(*node, ".pack"));
    }
    drain_nodes(world, &nodes[7..]);
    world.change_membership(MembershipChange::Remove(nodes[7]));
    world.wait_until("the removal", 60 * SECOND, |world| is_removed(world, nodes[7]));
    assert_spare_fragments(world, &nodes[..7], 2);
}

#[test]
fn finished_check_stops_counting_a_holder_that_loses_its_fragments() {
    let (mut simulation, nodes) = create_simulation_after_deletion(17, 8);
    let world = &mut simulation.world;
    drain_nodes(world, &nodes[7..]);
    world.wait_until("the check", 30 * SECOND, |world| allows_drain(world, nodes[0]));
    let outage = world.start_fault(Fault::Kill(nodes[3..7].to_vec()));
    nodes[3..7].iter().for_each(|node| world.erase_archive(*node));
    world.run_for(200 * MILLISECOND);
    assert!(!allows_drain(world, nodes[0]), "drain: three holders respond");
    world.end_fault(outage);
    world.wait_until("the next check", 60 * SECOND, |world| allows_drain(world, nodes[0]));
    assert_spare_fragments(world, &nodes[..7], 1);
}

#[test]
fn lost_file_blocks_a_drain() {
    let (mut simulation, nodes) = create_simulation_after_deletion(18, 7);
    let world = &mut simulation.world;
    world.inject_fault(Fault::Kill(nodes.clone()), MILLISECOND);
    world.run_for(5 * SECOND);
    nodes[..5].iter().for_each(|node| world.erase_archive(*node));
    world.run_for(5 * SECOND);
    drain_nodes(world, &nodes[6..]);
    for _ in 0..200 {
        assert!(!allows_drain(world, nodes[5]), "drain: a file has two of three fragments");
        world.run_for(100 * MILLISECOND);
    }
}

#[test]
fn drain_reads_no_fragment_while_a_majority_has_all_blocks() {
    let mut simulation = create_simulation(19, 7, 3_600 * SECOND);
    archive_files(&mut simulation, 3);
    let nodes = simulation.world.oracle.registry().get_replicas(LaneId::CUTS).to_vec();
    let world = &mut simulation.world;
    drain_nodes(world, &nodes[6..]);
    world.wait_until("the check", 5 * SECOND, |world| allows_drain(world, nodes[0]));
    world.run_for(5 * SECOND);
    let file_count = world.get_count("archive_drain_checked_files");
    for _ in 0..50 {
        allows_drain(world, nodes[0]);
        world.run_for(100 * MILLISECOND);
    }
    assert!(allows_drain(world, nodes[0]));
    assert_eq!(world.get_count("archive_drain_checked_files"), file_count);
    // The nodes that it cannot hear may have deleted their blocks.
    world.start_fault(Fault::Kill(nodes[1..4].to_vec()));
    world.run_for(5 * SECOND);
    assert!(!allows_drain(world, nodes[0]), "drain: three of six nodes confirm their blocks");
}

#[test]
fn tier_can_shrink_to_one_node() {
    let (mut simulation, nodes) = create_simulation_after_deletion(20, 3);
    for node in [nodes[2], nodes[1]] {
        let world = &mut simulation.world;
        drain_nodes(world, &[node]);
        world.run_for(5 * SECOND);
        world.change_membership(MembershipChange::Remove(node));
        world.wait_until("the removal", 60 * SECOND, |world| is_removed(world, node));
    }
    assert_eq!(list_data_counts(&simulation.world), [1]);
    simulation.world.read_deleted_blocks(&nodes[..1]);
}

#[test]
fn drained_nodes_that_run_keep_a_file_from_counting_as_lost() {
    let (mut simulation, nodes) = create_simulation_after_deletion(21, 11);
    let world = &mut simulation.world;
    // This delays the new versions by 10 s.
    world.start_fault(Fault::Kill(vec![nodes[4]]));
    drain_nodes(world, &nodes[5..]);
    let get_status = |world: &World| world.get_archive_status(nodes[0]);
    world.wait_until("the reports", 8 * SECOND, |world| {
        get_status(world).spare_fragment_count < Some(0)
    });
    assert!(get_status(world).may_be_readable);
    world.start_fault(Fault::Kill(nodes[5..].to_vec()));
    world.wait_until("the loss", 5 * SECOND, |world| !get_status(world).may_be_readable);
}

#[test]
fn accepted_loss_of_one_file_leaves_the_others_checked_and_readable() {
    let mut simulation = create_simulation(23, 7, SECOND);
    let (nodes, lane) = (simulation.world.list_nodes(NodeRole::Storage), simulation.lane);
    let pack_name = format!("archive/lane-{}/00000000-0.pack", lane.0);
    archive_files(&mut simulation, 12);
    let height = simulation.world.oracle.get_lane_blocks(lane).len() as u64;
    send_messages_until(&mut simulation, |world| {
        nodes.iter().all(|node| world.get_deleted_height(*node, lane) >= height)
    });
    simulation.heal_and_verify();
    let world = &mut simulation.world;
    // A restart empties the read caches. Each pack starts with the lane's first file.
    world.inject_fault(Fault::Kill(nodes.clone()), MILLISECOND);
    for node in &nodes {
        world.damage_first_byte(*node, &pack_name);
    }
    world.run_for(5 * SECOND);
    nodes.iter().for_each(|node| world.get_archive(*node).unwrap().accept_loss());
    world.wait_until("the loss", 60 * SECOND, |world| {
        nodes.iter().all(|node| !world.get_deleted_heights(*node, lane).contains(&1))
    });
    drain_nodes(world, &nodes[6..]);
    world.run_for(5 * SECOND);
    world.wait_until("the check", 120 * SECOND, |world| allows_drain(world, nodes[0]));
    assert!(world.get_count("archive_drain_checked_files") > 0, "drain: no file was checked");
    world.read_deleted_blocks(&nodes[..6]);
}
