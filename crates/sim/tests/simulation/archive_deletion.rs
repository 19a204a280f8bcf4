//! Deletion of what the archive replaces, and reads that then depend on it.

use veract_protocol::{
    LaneId, MILLISECOND, MembershipChange, NodeId, NodeRole, SECOND, hash_object,
};
use veract_sim::{DiskDamage, Fault, Layout, World, run_scenario};
use veract_storage::Prefix;

use crate::{
    archive::{archive_files, find_follower, list_data_counts, send_messages_until},
    support::Simulation,
};

pub fn create_simulation(seed: u64, storage_count: usize, delay: u64) -> Simulation {
    Simulation::with_layout(
        seed,
        Layout { storage_count, ..Layout::default() }.with_deletion(delay),
    )
}

/// Returns a network in which every storage node has deleted its first files.
pub fn create_simulation_after_deletion(
    seed: u64,
    storage_count: usize,
) -> (Simulation, Vec<NodeId>) {
    delete_first_files(create_simulation(seed, storage_count, SECOND))
}

pub fn delete_first_files(mut simulation: Simulation) -> (Simulation, Vec<NodeId>) {
    let (nodes, lane) = (simulation.world.list_nodes(NodeRole::Storage), simulation.lane);
    archive_files(&mut simulation, 4);
    let mut versions = simulation.world.archive.complete_versions.values();
    let height = versions.rfind(|version| version.file.lane == lane).unwrap().file.first_height;
    send_messages_until(&mut simulation, |world| {
        nodes.iter().all(|node| world.get_deleted_height(*node, lane) >= height)
    });
    simulation.heal_and_verify();
    (simulation, nodes)
}

fn count_deleted_segments(world: &World) -> u64 {
    world.get_count("archive_deleted_segments")
}

#[test]
fn random_faults_lose_no_deleted_block() {
    std::thread::scope(|scope| {
        for seed in 4..7 {
            for layout in Layout::from_seed(seed).with_deletion(SECOND).list_variants() {
                scope.spawn(move || {
                    let counters = run_scenario(seed, layout).counters;
                    assert!(counters["sim_archived_block_reads"] > 0, "seed {seed}");
                });
            }
        }
    });
}

#[test]
fn any_majority_reads_all_deleted_blocks() {
    for storage_count in [5, 100] {
        let (mut simulation, nodes) = create_simulation_after_deletion(1, storage_count);
        let (erased, survivors) = nodes.split_at(storage_count / 2);
        let world = &mut simulation.world;
        world.inject_fault(Fault::Kill(survivors[..1].to_vec()), MILLISECOND);
        erased
            .iter()
            .for_each(|node| _ = world.start_fault(Fault::DiskDamage(*node, DiskDamage::Empty)));
        world.run_for(SECOND);
        world.read_deleted_blocks(&survivors[..1]);
        assert!(world.get_count("archive_decoded_reads") > 0);
    }
}

/// Large blocks fill segments, while their cuts stay in the write-ahead log.
#[test]
fn node_that_loses_the_cuts_of_its_deleted_blocks_catches_up() {
    for layout in [Layout::default(), Layout::default().with_validators(3)] {
        let mut layout = layout.with_deletion(SECOND);
        let options = &mut layout.store_options;
        (options.segment_bytes, options.max_wal_bytes) = (512 << 10, 16 << 20);
        let mut simulation = Simulation::with_layout(9, layout);
        let command = format!("echo {}", "x".repeat(8_000));
        for _ in 0..200 {
            simulation.send_command(&command);
            simulation.world.run_for(20 * MILLISECOND);
        }
        let (lane, world) = (simulation.lane, &mut simulation.world);
        let node = find_follower(world);
        world.wait_until("a deletion", 30 * SECOND, |world| {
            world.get_deleted_height(node, lane) > 0
        });
        world.run_for(3 * SECOND);
        world.inject_fault(Fault::DiskDamage(node, DiskDamage::TruncatedWal), MILLISECOND);
        world.wait_until("the catch-up", 10 * SECOND, |world| world.is_node_ready(node));
        simulation.heal_and_verify();
    }
}

#[test]
fn minority_of_the_disks_can_be_lost_during_a_repair() {
    let (mut simulation, nodes) = create_simulation_after_deletion(22, 11);
    let world = &mut simulation.world;
    world.inject_fault(Fault::Kill(nodes.clone()), MILLISECOND);
    nodes[..6].iter().for_each(|node| world.erase_archive(*node));
    world.run_for(2 * SECOND);
    world.read_deleted_blocks(&nodes[..1]);
}

#[test]
fn read_decodes_around_a_silent_holder() {
    let (mut simulation, nodes) = create_simulation_after_deletion(2, 5);
    let world = &mut simulation.world;
    world.inject_fault(Fault::Kill(nodes[..1].to_vec()), MILLISECOND);
    world.run_for(2 * SECOND);
    world.start_fault(Fault::Pause(nodes[1]));
    let decoded_count = world.get_count("archive_decoded_reads");
    let start_time = world.now();
    world.read_deleted_blocks(&nodes[..1]);
    assert!(
        world.get_count("archive_decoded_reads") > decoded_count
            && world.now() < start_time + 8 * SECOND
    );
}

#[test]
fn empty_node_and_cold_units_read_the_history_through_the_archive() {
    Layout::default().list_variants().into_iter().for_each(check_history_reads_after_restart);
}

fn check_history_reads_after_restart(layout: Layout) {
    let simulation = Simulation::with_layout(3, layout.with_deletion(SECOND));
    let (mut simulation, nodes) = delete_first_files(simulation);
    let world = &mut simulation.world;
    world.inject_fault(Fault::Kill(nodes), MILLISECOND);
    world.run_for(2 * SECOND);
    let (node, read_count) = (find_follower(world), world.get_count("archive_reads"));
    world.inject_fault(Fault::DiskDamage(node, DiskDamage::Empty), MILLISECOND);
    world.inject_fault(Fault::Kill(world.list_nodes(NodeRole::Compute)), MILLISECOND);
    world.wait_until("the refill", 10 * SECOND, |world| world.is_node_ready(node));
    assert!(world.get_count("archive_reads") > read_count);
    simulation.assign_command("relay 1", 5 * SECOND);
    simulation.heal_and_verify();
}

#[test]
fn page_that_exceeds_the_cache_is_read_in_smaller_parts() {
    Layout::default().list_variants().into_iter().for_each(check_page_above_cache_size);
}

fn check_page_above_cache_size(layout: Layout) {
    let mut layout = layout.with_deletion(SECOND);
    layout.archive.as_mut().unwrap().read_cache_bytes = 40 << 10;
    let mut simulation = Simulation::with_layout(8, layout);
    let (nodes, lane) = (simulation.world.list_nodes(NodeRole::Storage), simulation.lane);
    archive_files(&mut simulation, 12);
    let height = simulation.world.oracle.get_lane_blocks(lane).len() as u64;
    send_messages_until(&mut simulation, |world| {
        nodes.iter().all(|node| world.get_deleted_height(*node, lane) >= height)
    });
    let world = &mut simulation.world;
    world.inject_fault(Fault::Kill(world.list_nodes(NodeRole::Compute)), MILLISECOND);
    simulation.heal_and_verify();
}

#[test]
fn nothing_is_deleted_before_the_delay_or_without_a_holder() {
    let mut simulation = create_simulation(4, 5, 20 * SECOND);
    archive_files(&mut simulation, 4);
    simulation.world.run_for(10 * SECOND);
    assert_eq!(count_deleted_segments(&simulation.world), 0, "delay");
    // Their signatures are in the records, and they can answer no query.
    for node in &simulation.world.list_nodes(NodeRole::Storage)[..2] {
        simulation.world.start_fault(Fault::DiskDamage(*node, DiskDamage::Empty));
    }
    simulation.world.run_for(30 * SECOND);
    assert_eq!(count_deleted_segments(&simulation.world), 0);
    simulation.world.end_all_faults();
    simulation
        .world
        .wait_until("a deletion", 30 * SECOND, |world| count_deleted_segments(world) > 0);
    simulation.heal_and_verify();
}

/// The world checks each deletion against the bytes on the disks.
#[test]
fn damage_that_no_scrub_has_found_is_repaired_before_a_deletion() {
    let mut layout = Layout::default().with_deletion(20 * SECOND);
    layout.archive.as_mut().unwrap().scrub_bytes = 1;
    let mut simulation = Simulation::with_layout(4, layout);
    archive_files(&mut simulation, 4);
    let world = &mut simulation.world;
    for node in &world.list_nodes(NodeRole::Storage)[..2] {
        (0..41).for_each(|_| _ = world.flip_random_bit(*node, ".pack"));
    }
    world.wait_until("a deletion", 60 * SECOND, |world| count_deleted_segments(world) > 0);
    world.run_for(5 * SECOND);
    assert!(world.get_count("archive_repaired_fragments") >= 2);
}

#[test]
fn lost_files_are_sealed_again_from_the_only_full_copy() {
    let mut simulation = create_simulation(10, 11, SECOND);
    let (world, lane) = (&mut simulation.world, simulation.lane);
    let mut nodes = world.list_nodes(NodeRole::Storage);
    let full_node = find_follower(world);
    nodes.retain(|node| *node != full_node);
    world.set_archive_delay(None);
    world.inject_fault(Fault::Kill(vec![full_node]), MILLISECOND);
    archive_files(&mut simulation, 6);
    let height = simulation.world.oracle.get_lane_blocks(lane).len() as u64;
    send_messages_until(&mut simulation, |world| {
        nodes.iter().all(|node| world.get_deleted_height(*node, lane) >= height)
    });
    simulation.heal_and_verify();
    let world = &mut simulation.world;
    let get_spare_count = |world: &World| world.get_archive_status(full_node).spare_fragment_count;
    // A restart empties the read caches, from which any node could seal the files.
    world.inject_fault(Fault::Kill(nodes.clone()), MILLISECOND);
    world.run_for(5 * SECOND);
    nodes[..7].iter().for_each(|node| world.erase_archive(*node));
    world.wait_until("the loss", 30 * SECOND, |world| get_spare_count(world) < Some(0));
    world.wait_until("new versions", 120 * SECOND, |world| get_spare_count(world) == Some(6));
    world.read_deleted_blocks(&nodes[..1]);
}

#[test]
fn smaller_tier_encodes_deleted_blocks_again_and_frees_the_old_fragments() {
    let (mut simulation, nodes) = create_simulation_after_deletion(5, 7);
    let world = &mut simulation.world;
    world.change_membership(MembershipChange::Drain(nodes[6]));
    world.wait_until("new versions", 60 * SECOND, |world| list_data_counts(world) == [2]);
    let file_count = world.archive.replaced_versions.len() as u64;
    world.wait_until("the deletion", 60 * SECOND, |world| {
        world.get_count("archive_deleted_fragments") >= 6 * file_count
    });
    simulation.heal_and_verify();
}

#[test]
fn node_without_its_packs_is_refilling_until_their_repair() {
    let (mut simulation, nodes) = create_simulation_after_deletion(12, 5);
    let (world, node) = (&mut simulation.world, nodes[0]);
    let outage = world.start_fault(Fault::Kill(vec![node]));
    world.erase_archive(node);
    world.end_fault(outage);
    world.wait_until("the start", SECOND, |world| world.get_archive_status(node).is_refilling);
    world.wait_until("the repair", 30 * SECOND, |world| {
        !world.get_archive_status(node).is_refilling
    });
    for version in world.archive.complete_versions.values() {
        let is_deleted =
            version.file.first_height <= world.get_deleted_height(node, version.file.lane);
        assert!(
            !is_deleted || world.read_fragment(node, version).is_some(),
            "refill: it lacks {version:?}"
        );
    }
}

#[test]
fn empty_disk_that_is_smaller_than_the_history_is_refilled() {
    // The history and the margin of free space must exceed a refill's batches of 1 MiB.
    let mut layout = Layout { storage_count: 7, ..Layout::default() }.with_deletion(SECOND);
    let options = layout.archive.as_mut().unwrap();
    (options.file_bytes, options.chunk_bytes, options.read_cache_bytes) =
        (512 << 10, 16 << 10, 8 << 20);
    let mut simulation = Simulation::with_layout(13, layout);
    for index in 0..600_u64 {
        let words =
            (0..512).map(|word| hash_object(&(512 * index + word).to_le_bytes()).to_string());
        simulation.send_command(&format!("echo {}", String::from_iter(words)));
        simulation.world.run_for(20 * MILLISECOND);
    }
    simulation.heal_and_verify();
    let world = &mut simulation.world;
    world.run_for(5 * SECOND);
    let node = find_follower(world);
    let capacity = world.get_used_bytes(node) + (6 << 20);
    let outage = world.start_fault(Fault::DiskDamage(node, DiskDamage::Empty));
    world.start_fault(Fault::FullDisk(node, capacity));
    // A real disk also takes seconds to fill that margin.
    for peer in world.list_nodes(NodeRole::Storage).into_iter().filter(|peer| *peer != node) {
        world.limit_link(peer, node, 3_000_000, 0);
    }
    world.end_fault(outage);
    world.wait_until("a discard", 30 * SECOND, |world| {
        world.get_count("archive_discarded_segments") > 0
    });
    // The disk is no longer empty at this start.
    world.inject_fault(Fault::Kill(vec![node]), MILLISECOND);
    world.run_for(10 * MILLISECOND);
    assert!(world.get_archive_status(node).is_refilling);
    world.wait_until("the refill", 120 * SECOND, |world| {
        let status = world.get_archive_status(node);
        world.is_node_ready(node) && status.is_ready && !status.is_refilling
    });
    simulation.heal_and_verify();
}

/// The delay of the node's tasks decides whether it has its blocks before or after a check.
#[test]
fn empty_node_discards_nothing_once_it_is_ready() {
    for delay_ms in [300, 400, 500, 600] {
        check_ready_node(delay_ms * MILLISECOND, SECOND);
    }
    // With these delays the check ends seconds after the blocks have arrived, but a discard is slow too.
    for delay_ms in [1_000, 1_500] {
        check_ready_node(delay_ms * MILLISECOND, 5 * SECOND);
    }
}

fn check_ready_node(task_delay: u64, full_disk_duration: u64) {
    let (mut simulation, nodes) = create_simulation_after_deletion(15, 5);
    let (world, lane) = (&mut simulation.world, simulation.lane);
    let node = find_follower(world);
    world.inject_fault(Fault::DiskDamage(node, DiskDamage::Empty), MILLISECOND);
    // The check of its fragments takes several ticks.
    world.start_fault(Fault::SlowTasks(node, task_delay));
    world.run_for(10 * MILLISECOND);
    world.wait_until("the refill", 60 * SECOND, |world| {
        world.is_node_ready(node) && !world.get_archive_status(node).is_refilling
    });
    // An operator may now replace two further disks. The reports of those nodes have not expired.
    world.start_fault(Fault::FullDisk(node, 100 << 10));
    let others = Vec::from_iter(nodes.iter().copied().filter(|other| *other != node).take(2));
    others.iter().for_each(|other| _ = world.start_fault(Fault::Pause(*other)));
    world.run_for(full_disk_duration);
    assert_eq!(world.get_deleted_height(node, lane), 0, "P1: a ready node has discarded blocks");
    world.end_all_faults();
    for other in others {
        world.inject_fault(Fault::DiskDamage(other, DiskDamage::Empty), MILLISECOND);
    }
    simulation.heal_and_verify();
}

#[test]
fn refill_ends_only_with_the_fragment_of_a_files_open_version() {
    let (mut simulation, nodes) = create_simulation_after_deletion(16, 9);
    let world = &mut simulation.world;
    world.change_membership(MembershipChange::Drain(nodes[8]));
    let find_version = |world: &World| {
        let mut versions = world.archive.open_versions.values().map(|open| open.version.clone());
        versions.find(|version| world.archive.complete_versions.contains_key(&version.id()))
    };
    world.wait_until("a new version", 60 * SECOND, |world| find_version(world).is_some());
    let (version, leader) =
        (find_version(world).unwrap(), world.find_leader(LaneId::CUTS).unwrap());
    let mut others = nodes[..8].to_vec();
    others.retain(|node| ![leader, version.sealer].contains(node));
    let node = others[0];
    others[1..3].iter().for_each(|other| _ = world.start_fault(Fault::Pause(*other)));
    world.wait_until("the fragment", SECOND, |world| world.read_fragment(node, &version).is_some());
    world.run_for(50 * MILLISECOND);
    world.inject_fault(Fault::DiskDamage(node, DiskDamage::Empty), MILLISECOND);
    world.run_for(10 * MILLISECOND);
    world.wait_until("the blocks", 30 * SECOND, |world| world.is_node_ready(node));
    // The fetch takes longer than the check of its fragments, and may outlast the version.
    for peer in nodes.iter().filter(|peer| **peer != node) {
        world.limit_link(*peer, node, 20_000, 0);
    }
    world.wait_until("the refill", 30 * SECOND, |world| {
        !world.get_archive_status(node).is_refilling
    });
    let is_open = world.archive.open_versions.values().any(|open| open.version == version);
    assert!(
        !is_open || world.read_fragment(node, &version).is_some(),
        "refill: it lacks {version:?}"
    );
}

#[test]
fn node_that_is_short_of_space_discards_no_earlier_copy() {
    let mut simulation = create_simulation(14, 5, SECOND);
    let (world, lane) = (&mut simulation.world, simulation.lane);
    let (node, nodes) = (find_follower(world), world.list_nodes(NodeRole::Storage));
    world.set_archive_delay(Some(1_000 * SECOND));
    world.inject_fault(Fault::Kill(vec![node]), MILLISECOND);
    archive_files(&mut simulation, 8);
    send_messages_until(&mut simulation, |world| {
        nodes.iter().all(|other| *other == node || world.get_deleted_height(*other, lane) > 0)
    });
    simulation.heal_and_verify();
    let world = &mut simulation.world;
    world.start_fault(Fault::FullDisk(node, 100 << 10));
    world.start_fault(Fault::ReplicationLoss(node, LaneId::CUTS));
    world.inject_fault(Fault::Kill(vec![node]), MILLISECOND);
    world.run_for(5 * SECOND);
    assert_eq!(world.get_deleted_height(node, lane), 0);
}

#[test]
fn segment_that_every_node_has_lost_is_repaired_from_the_archive() {
    let mut simulation = Simulation::with_layout(7, Layout::default().with_archive());
    archive_files(&mut simulation, 3);
    simulation.heal_and_verify();
    let (world, LaneId(lane)) = (&mut simulation.world, simulation.lane);
    let nodes = world.list_nodes(NodeRole::Storage);
    world.inject_fault(Fault::Kill(nodes.clone()), MILLISECOND);
    nodes.iter().for_each(|node| {
        world.remove_file(*node, &format!("lane-{lane}/segments/0000000000.segment"))
    });
    simulation.heal_and_verify();
    assert!(simulation.world.get_count("archive_segment_repairs") > 0);
}

/// `veract backup` selects this prefix from the node's own disk, which has no archive to read from.
#[test]
fn image_with_deleted_segments_has_a_consistent_prefix() {
    let (simulation, nodes) = create_simulation_after_deletion(9, 5);
    let (world, lane) = (&simulation.world, simulation.lane);
    let (image, registry) = (world.open_image(nodes[0]), world.oracle.registry());
    let lanes = registry.parameters().lanes().chain([LaneId::CUTS, LaneId::CONTROL]);
    let copies = Vec::from_iter(lanes.map(|lane| (&image, lane, None)));
    let prefix = Prefix::select(&copies, registry).unwrap();
    assert!(prefix.get_effective_height(lane).unwrap() >= world.get_deleted_height(nodes[0], lane));
}

#[test]
fn accepted_loss_of_a_majority_of_disks_ends_after_a_deletion() {
    let is_assigned_after_loss = |mut simulation: Simulation| {
        let world = &mut simulation.world;
        let nodes = world.list_nodes(NodeRole::Storage);
        for node in &nodes[1..] {
            world.inject_fault(Fault::DiskDamage(*node, DiskDamage::Empty), SECOND);
        }
        world.inject_fault(Fault::Kill(nodes[..1].to_vec()), SECOND);
        world.start_fault(Fault::GateOverride(nodes));
        simulation.is_assigned_within(45 * SECOND)
    };
    let mut undeleted = create_simulation(1, 5, 3_600 * SECOND);
    archive_files(&mut undeleted, 4);
    undeleted.heal_and_verify();
    assert!(is_assigned_after_loss(undeleted));
    let is_assigned = is_assigned_after_loss(create_simulation_after_deletion(1, 5).0);
    assert!(is_assigned, "progress: the empty nodes wait for the lost blocks");
}
