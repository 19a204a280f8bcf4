//! The archive, deletions, refills and drains go on after an accepted loss.

use veract_archive::FileId;
use veract_log_store::HeightSet;
use veract_protocol::{Height, LaneId, MILLISECOND, MembershipChange, NodeId, NodeRole, SECOND};
use veract_sim::{DiskDamage, Fault, Layout, World};

use crate::{
    archive::{archive_files, send_messages_until},
    archive_deletion::{create_simulation, create_simulation_after_deletion},
    archive_drains::{allows_drain, drain_nodes},
    support::Simulation,
};

/// Returns a network that goes on after it has lost all disks but one, and with them its archive.
fn lose_archive(seed: u64, storage_count: usize) -> (Simulation, Vec<NodeId>) {
    let (mut simulation, nodes) = create_simulation_after_deletion(seed, storage_count);
    let world = &mut simulation.world;
    for node in &nodes[1..] {
        world.inject_fault(Fault::DiskDamage(*node, DiskDamage::Empty), SECOND);
    }
    world.inject_fault(Fault::Kill(nodes[..1].to_vec()), SECOND);
    let consent = world.start_fault(Fault::GateOverride(nodes.clone()));
    assert!(simulation.is_assigned_within(45 * SECOND));
    simulation.world.end_fault(consent);
    (simulation, nodes)
}

/// Returns a network whose archive has just been enabled, with about ten segments in the process's lane.
fn enable_archive_late(seed: u64) -> (Simulation, Vec<NodeId>) {
    let mut layout = Layout::default().with_deletion(SECOND);
    layout.archive.as_mut().unwrap().min_tier_size = usize::MAX;
    let mut simulation = Simulation::with_layout(seed, layout);
    let process = simulation.process;
    send_messages_until(&mut simulation, |world| world.oracle.get_last_slot(process) > 300);
    simulation.world.run_for(5 * SECOND);
    simulation.world.set_min_archive_tier_size(3);
    let nodes = simulation.world.list_nodes(NodeRole::Storage);
    (simulation, nodes)
}

fn lose_segment(simulation: &mut Simulation, nodes: &[NodeId], number: u32) {
    lose_segments(simulation, nodes, number..number + 1);
}

fn lose_segments(simulation: &mut Simulation, nodes: &[NodeId], numbers: std::ops::Range<u32>) {
    let (world, LaneId(lane)) = (&mut simulation.world, simulation.lane);
    world.inject_fault(Fault::Kill(nodes.to_vec()), SECOND);
    for node in nodes {
        for number in numbers.clone() {
            world.remove_file(*node, &format!("lane-{lane}/segments/{number:010}.segment"));
        }
    }
    let consent = world.start_fault(Fault::GateOverride(nodes.to_vec()));
    assert!(simulation.is_assigned_within(45 * SECOND));
    simulation.world.end_fault(consent);
}

/// Returns once each of `nodes` has deleted a block that the lane does not have yet.
fn delete_new_blocks(simulation: &mut Simulation, nodes: &[NodeId]) {
    let lane = simulation.lane;
    archive_files(simulation, 2);
    let height = simulation.world.oracle.get_lane_blocks(lane).len() as Height + 1;
    send_messages_until(simulation, |world| {
        nodes.iter().all(|node| world.get_deleted_heights(*node, lane).contains(&height))
    });
}

/// Replaces each disk in turn, and requires that its node then has every block that was readable.
fn assert_refills_lose_nothing(simulation: &mut Simulation, nodes: &[NodeId]) {
    let (world, lane) = (&mut simulation.world, simulation.lane);
    let list_lost =
        |world: &World, node| world.open_lane_log(node, lane).unwrap().get_damaged_ranges();
    world.run_for(5 * SECOND);
    let expected = Vec::from_iter(list_lost(world, nodes[0]).into_iter().flatten());
    assert!(!expected.is_empty(), "the scenario has no loss");
    for node in nodes {
        world.inject_fault(Fault::DiskDamage(*node, DiskDamage::Empty), MILLISECOND);
        world.run_for(10 * MILLISECOND);
        world.wait_until("the refill", 120 * SECOND, |world| {
            let status = world.get_archive_status(*node);
            world.is_node_ready(*node) && status.is_ready && !status.is_refilling
        });
    }
    delete_new_blocks(simulation, nodes);
    let world = &mut simulation.world;
    world.read_deleted_blocks(nodes);
    for node in nodes {
        let (log, deleted) =
            (world.open_lane_log(*node, lane).unwrap(), world.get_deleted_heights(*node, lane));
        for height in deleted.gaps(&(1..=log.get_committed_height())).flatten() {
            let block = &world.oracle.get_lane_blocks(lane)[height as usize - 1];
            assert!(
                expected.contains(&height)
                    || log.read_block_bytes(height).as_ref() == Ok(block.bytes()),
                "P1: node {node} has lost block {height}"
            );
        }
    }
}

#[test]
fn deletion_continues_after_an_accepted_loss() {
    let (mut simulation, nodes) = lose_archive(1, 5);
    delete_new_blocks(&mut simulation, &nodes);
    assert_refills_lose_nothing(&mut simulation, &nodes);
}

#[test]
fn archive_continues_after_a_segment_that_was_lost_before_it_was_archived() {
    let (mut simulation, nodes) = enable_archive_late(2);
    lose_segment(&mut simulation, &nodes, 3);
    delete_new_blocks(&mut simulation, &nodes);
    let deleted = simulation.world.get_deleted_heights(nodes[0], simulation.lane);
    assert!(deleted.contains(&1) && deleted.len() == 2, "{deleted:?}");
    assert_refills_lose_nothing(&mut simulation, &nodes);
}

#[test]
fn file_whose_blocks_are_lost_before_its_completion_holds_up_no_later_one() {
    let (mut simulation, nodes) = enable_archive_late(3);
    let (world, lane) = (&mut simulation.world, simulation.lane);
    world.inject_fault(Fault::Kill(nodes.clone()), MILLISECOND);
    world.wait_until("a start", 60 * SECOND, |world| {
        world.archive.open_versions.keys().any(|id| id.lane == lane)
    });
    lose_segment(&mut simulation, &nodes, 0);
    delete_new_blocks(&mut simulation, &nodes);
    assert!(simulation.world.get_count("sim_abandonments") > 0);
    assert_refills_lose_nothing(&mut simulation, &nodes);
}

#[test]
fn lost_files_keep_no_later_one_from_being_encoded_again_for_a_drain() {
    let (mut simulation, nodes) = lose_archive(4, 7);
    delete_new_blocks(&mut simulation, &nodes);
    let world = &mut simulation.world;
    drain_nodes(world, &nodes[3..]);
    world.wait_until("the check", 120 * SECOND, |world| allows_drain(world, nodes[0]));
    nodes[3..]
        .iter()
        .for_each(|node| _ = world.start_fault(Fault::DiskDamage(*node, DiskDamage::Empty)));
    world.read_deleted_blocks(&nodes[..3]);
}

fn list_missing_heights(world: &World, node: NodeId, lane: LaneId) -> HeightSet {
    HeightSet::from_iter(world.open_lane_log(node, lane).unwrap().get_damaged_ranges())
}

/// Returns a network of seven nodes that has accepted the loss of its lane's first file. The second one,
/// which it also returns, is intact, but shares a segment with the first.
fn lose_first_file() -> (Simulation, Vec<NodeId>, FileId) {
    let mut simulation = create_simulation(23, 7, SECOND);
    let (nodes, lane) = (simulation.world.list_nodes(NodeRole::Storage), simulation.lane);
    delete_new_blocks(&mut simulation, &nodes);
    simulation.heal_and_verify();
    let world = &mut simulation.world;
    // A restart empties the read caches. Each pack starts with the lane's first file.
    world.inject_fault(Fault::Kill(nodes.clone()), MILLISECOND);
    for node in &nodes {
        world.damage_first_byte(*node, &format!("archive/lane-{}/00000000-0.pack", lane.0));
    }
    world.run_for(5 * SECOND);
    // That byte belongs to a stored hash, which a read of the whole fragment could do without.
    let first = world.archive.complete_versions[&FileId { lane, number: 0 }].clone();
    assert!(nodes.iter().all(|node| world.read_fragment(*node, &first).is_none()));
    nodes.iter().for_each(|node| world.get_archive(*node).unwrap().accept_loss());
    let lost_heights = HeightSet::from_iter([first.file.first_height..=first.file.last_height]);
    for _ in 0..600 {
        world.run_for(100 * MILLISECOND);
        for node in &nodes {
            let missing = list_missing_heights(world, *node, lane);
            assert!(missing.is_empty() || missing == lost_heights, "P1: {missing:?} is given up");
        }
    }
    let second = world
        .archive
        .complete_versions
        .values()
        .find(|version| version.id().lane == lane && version.number == 1);
    let (file, id) = second.map(|version| (version.file, version.id())).unwrap();
    for node in &nodes {
        assert!(world.open_lane_log(*node, lane).unwrap().is_block_lost(file.first_height));
        assert!(
            world.get_deleted_height(*node, lane) > file.last_height,
            "no later block stays deleted"
        );
    }
    (simulation, nodes, id)
}

#[test]
fn drain_exempts_no_file_whose_holders_are_down() {
    // The operator has given up segments, and no file.
    let (mut simulation, nodes) = lose_first_file_without_deletion();
    let world = &mut simulation.world;
    drain_nodes(world, &nodes[2..]);
    world.run_for(5 * SECOND);
    world.start_fault(Fault::Kill(nodes[2..].to_vec()));
    world.run_for(10 * SECOND);
    for _ in 0..100 {
        assert!(!allows_drain(world, nodes[0]));
        world.run_for(200 * MILLISECOND);
    }
    assert_eq!(world.get_count("archive_drain_checked_files"), 0);
}

#[test]
fn intact_deleted_files_keep_a_drain_waiting_for_their_holders_after_an_accepted_loss() {
    let (mut simulation, nodes, _) = lose_first_file();
    let world = &mut simulation.world;
    // The two nodes that keep their fragments cannot reconstruct a file, so none is encoded again.
    let outage = world.start_fault(Fault::Kill(nodes[4..].to_vec()));
    nodes[2..4].iter().for_each(|node| world.erase_archive(*node));
    world.run_for(10 * SECOND);
    drain_nodes(world, &nodes[6..]);
    for _ in 0..150 {
        assert!(!allows_drain(world, nodes[0]));
        world.run_for(200 * MILLISECOND);
    }
    assert!(world.get_count("archive_drain_checked_files") > 0, "the lost file is not exempt");
    world.end_fault(outage);
    world.wait_until("the check", 120 * SECOND, |world| allows_drain(world, nodes[0]));
    world.read_deleted_blocks(&nodes[..6]);
}

#[test]
fn file_with_damage_behind_its_first_chunks_is_given_up() {
    let (mut simulation, nodes) = create_simulation_after_deletion(6, 7);
    let (world, lane) = (&mut simulation.world, simulation.lane);
    let first = world.archive.complete_versions[&FileId { lane, number: 0 }].clone();
    assert!(first.chunk_count() > 2);
    world.inject_fault(Fault::Kill(nodes.clone()), MILLISECOND);
    for node in &nodes {
        let offset = first.fragment_bytes() as u64 - 1;
        world.damage_byte(*node, &format!("archive/lane-{}/00000000-0.pack", lane.0), offset);
    }
    world.run_for(5 * SECOND);
    assert!(nodes.iter().all(|node| world.read_fragment(*node, &first).is_none()));
    nodes.iter().for_each(|node| world.get_archive(*node).unwrap().accept_loss());
    world.wait_until("the loss", 60 * SECOND, |world| {
        nodes.iter().all(|node| {
            world.open_lane_log(*node, lane).unwrap().is_file_given_up(&first.file)
                && world.get_archive_status(*node).is_ready
        })
    });
}

#[test]
fn dead_nodes_keep_no_drain_waiting_for_a_file_that_was_given_up() {
    let (mut simulation, nodes, _) = lose_first_file();
    let (world, lane) = (&mut simulation.world, simulation.lane);
    let data_count = world.archive.complete_versions[&FileId { lane, number: 0 }].layout.data_count;
    let dead_nodes = &nodes[nodes.len() - usize::from(data_count)..];
    world.start_fault(Fault::Kill(dead_nodes.to_vec()));
    world.run_for(10 * SECOND);
    drain_nodes(world, dead_nodes);
    world.wait_until("the check", 120 * SECOND, |world| allows_drain(world, nodes[0]));
}

#[test]
fn emptied_node_is_ready_only_with_every_surviving_fragment_and_block() {
    let (mut simulation, nodes, _) = lose_first_file();
    let (world, lane) = (&mut simulation.world, simulation.lane);
    let lost_heights = list_missing_heights(world, nodes[0], lane);
    for node in &nodes {
        world.inject_fault(Fault::DiskDamage(*node, DiskDamage::Empty), MILLISECOND);
        world.run_for(10 * MILLISECOND);
        world.wait_until("the refill", 120 * SECOND, |world| {
            let status = world.get_archive_status(*node);
            world.is_node_ready(*node) && status.is_ready && !status.is_refilling
        });
        let missing = list_missing_heights(world, *node, lane);
        assert!(
            missing.iter().all(|heights| lost_heights.gaps(heights).next().is_none()),
            "P1: node {node} lacks {missing:?}"
        );
        for (id, version) in &world.archive.complete_versions {
            let is_lost = *id == FileId { lane, number: 0 };
            assert!(is_lost || world.read_fragment(*node, version).is_some(), "P1: {id:?}");
        }
    }
}

/// Returns a network of seven nodes that deletes nothing, and has lost the first two segments of its lane and the
/// fragments of its first file.
fn lose_first_file_without_deletion() -> (Simulation, Vec<NodeId>) {
    let mut simulation = create_simulation(23, 7, 3600 * SECOND);
    let (nodes, lane) = (simulation.world.list_nodes(NodeRole::Storage), simulation.lane);
    archive_files(&mut simulation, 8);
    simulation.heal_and_verify();
    for node in &nodes {
        simulation
            .world
            .damage_first_byte(*node, &format!("archive/lane-{}/00000000-0.pack", lane.0));
    }
    lose_segments(&mut simulation, &nodes, 0..2);
    (simulation, nodes)
}

#[test]
fn nodes_with_an_accepted_loss_are_no_full_copies_for_a_drain() {
    let (mut simulation, nodes) = lose_first_file_without_deletion();
    let world = &mut simulation.world;
    drain_nodes(world, &nodes[6..]);
    world.wait_until("the check", 120 * SECOND, |world| allows_drain(world, nodes[0]));
    assert_eq!(world.get_count("archive_deleted_segments"), 0);
    assert!(world.get_count("archive_drain_checked_files") > 0, "drain: no file was checked");
}

#[test]
fn lost_segment_gets_the_blocks_of_an_intact_file_behind_a_lost_one() {
    let (mut simulation, nodes) = lose_first_file_without_deletion();
    let (world, lane) = (&mut simulation.world, simulation.lane);
    let file = world.archive.complete_versions[&FileId { lane, number: 0 }].file;
    assert!(world.open_lane_log(nodes[0], lane).unwrap().is_block_lost(file.last_height + 1));
    world.wait_until("the repair of later files", 60 * SECOND, |world| {
        nodes.iter().all(|node| {
            list_missing_heights(world, *node, lane) == HeightSet::from_iter([1..=file.last_height])
                && world.get_archive_status(*node).is_ready
        })
    });
}

#[test]
fn open_version_of_a_file_that_is_then_lost_is_abandoned() {
    let (mut simulation, nodes) = create_simulation_after_deletion(5, 7);
    let (world, lane) = (&mut simulation.world, simulation.lane);
    let id = FileId { lane, number: 0 };
    nodes[3..].iter().for_each(|node| world.change_membership(MembershipChange::Drain(*node)));
    world.wait_until("a new version", 120 * SECOND, |world| {
        world.archive.open_versions.contains_key(&id)
    });
    world.inject_fault(Fault::Kill(nodes.clone()), SECOND);
    nodes.iter().for_each(|node| world.erase_archive(*node));
    world.run_for(10 * SECOND);
    assert!(world.archive.open_versions.contains_key(&id));
    nodes.iter().for_each(|node| world.get_archive(*node).unwrap().accept_loss());
    world.wait_until("the abandonment", 120 * SECOND, |world| {
        !world.archive.open_versions.contains_key(&id)
    });
    delete_new_blocks(&mut simulation, &nodes[..3]);
}

#[test]
fn intact_file_that_shares_a_segment_with_a_lost_one_is_encoded_again_for_a_drain() {
    let (mut simulation, nodes, id) = lose_first_file();
    let world = &mut simulation.world;
    drain_nodes(world, &nodes[3..]);
    world.wait_until("the check", 120 * SECOND, |world| allows_drain(world, nodes[0]));
    let version = &world.archive.complete_versions[&id];
    let fragments = nodes[..3].iter().filter_map(|node| world.read_fragment(*node, version));
    assert!(fragments.count() > version.layout.data_count.into(), "no spare: {version:?}");
    // The check can pass with the layout of a set between two drains.
    world.wait_until("the last layout", 30 * SECOND, |world| {
        world.archive.complete_versions[&id].layout.data_count == 1
    });
}
