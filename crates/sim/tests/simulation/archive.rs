//! The archive under failures of its sealers, holders and disks, and under membership changes.

use veract_archive::Version;
use veract_protocol::{
    LaneId, MILLISECOND, MembershipChange, NodeId, NodeRole, SECOND, testing::build_descriptor,
};
use veract_sim::{CutKind, DiskDamage, Fault, Layout, World, run_scenario};
use veract_state_machine::Peer;

use crate::support::Simulation;

fn create_simulation(seed: u64, storage_count: usize) -> Simulation {
    Simulation::with_layout(seed, Layout { storage_count, ..Layout::default() }.with_archive())
}

/// Sends messages of about 1 KiB that do not compress well, until `is_done`.
pub fn send_messages_until(simulation: &mut Simulation, is_done: impl Fn(&World) -> bool) {
    for _ in 0..3_000 {
        if is_done(&simulation.world) {
            return;
        }
        let words = (0..16).map(|index| {
            veract_protocol::hash_object(&(simulation.world.now() + index).to_le_bytes())
                .to_string()
        });
        simulation.send_command(&format!("echo {}", String::from_iter(words)));
        simulation.world.run_for(20 * MILLISECOND);
    }
    panic!("progress: the archive has not reached the expected state");
}

/// Returns once `file_count` further files are complete.
pub fn archive_files(simulation: &mut Simulation, file_count: usize) {
    let total_count = simulation.world.archive.complete_versions.len() + file_count;
    send_messages_until(simulation, |world| world.archive.complete_versions.len() >= total_count);
}

pub fn list_data_counts(world: &World) -> Vec<u16> {
    let mut counts = Vec::from_iter(
        world.archive.complete_versions.values().map(|version| version.layout.data_count),
    );
    counts.sort_unstable();
    counts.dedup();
    counts
}

pub fn find_follower(world: &World) -> NodeId {
    let leaders =
        [LaneId(0), LaneId(1), LaneId::CUTS, LaneId::CONTROL].map(|lane| world.find_leader(lane));
    world
        .list_nodes(NodeRole::Storage)
        .into_iter()
        .find(|node| !leaders.contains(&Some(*node)))
        .unwrap()
}

/// Stops directly after the commit of a new file's `Start`.
fn wait_for_start(simulation: &mut Simulation) -> Version {
    simulation.heal_and_verify();
    let sealed_count = simulation.world.get_count("archive_sealed_files");
    while simulation.world.archive.open_versions.is_empty() {
        if simulation.world.get_count("archive_sealed_files") == sealed_count {
            simulation.send_command(&format!("echo {}", "x".repeat(100)));
        }
        let deadline = simulation.world.now() + 10 * MILLISECOND;
        simulation.world.wait_until("a start", SECOND, |world| {
            !world.archive.open_versions.is_empty() || world.now() >= deadline
        });
    }
    simulation.world.archive.open_versions.values().next().unwrap().version.clone()
}

#[test]
fn any_majority_reconstructs_each_file() {
    for (storage_count, data_count) in [(5, 2), (11, 5), (100, 48)] {
        let mut simulation = create_simulation(1, storage_count);
        archive_files(&mut simulation, 3);
        simulation.heal_and_verify();
        let world = &simulation.world;
        assert_eq!(list_data_counts(world), [data_count]);
        assert!(world.get_count("sim_reconstructed_files") >= 3);
        assert_eq!(world.get_count("archive_version_timeouts"), 0);
    }
}

#[test]
fn random_faults_leave_a_complete_archive() {
    std::thread::scope(|scope| {
        for seed in 0..4 {
            for layout in Layout::from_seed(seed).with_archive().list_variants() {
                scope.spawn(move || {
                    let counters = run_scenario(seed, layout).counters;
                    assert!(counters["sim_reconstructed_files"] >= 10, "seed {seed}");
                });
            }
        }
    });
}

#[test]
fn node_with_an_empty_disk_is_not_ready_until_it_has_every_fragment() {
    let mut simulation = create_simulation(2, 5);
    archive_files(&mut simulation, 6);
    simulation.heal_and_verify();
    let world = &mut simulation.world;
    let node = find_follower(world);
    world.inject_fault(Fault::DiskDamage(node, DiskDamage::Empty), MILLISECOND);
    world.wait_until("readiness", 30 * SECOND, |world| world.get_archive_status(node).is_ready);
    for version in world.archive.complete_versions.values() {
        assert!(
            world.read_fragment(node, version).is_some(),
            "readiness: node {node} is ready without {version:?}"
        );
    }
    assert_eq!(world.get_count("archive_replaced_versions"), 0);
}

/// Two holders are paused, so the version stays open with the signature of the earlier process.
#[test]
fn signer_with_an_empty_disk_is_not_ready_without_the_fragment_of_an_open_version() {
    let mut simulation = create_simulation(3, 7);
    let version = wait_for_start(&mut simulation);
    let world = &mut simulation.world;
    let leader = world.find_leader(LaneId::CUTS).unwrap();
    let mut others = world.list_nodes(NodeRole::Storage);
    others.retain(|node| ![leader, version.sealer].contains(node));
    let node = others[0];
    others[1..3].iter().for_each(|other| _ = world.start_fault(Fault::Pause(*other)));
    world.wait_until("the fragment", SECOND, |world| world.read_fragment(node, &version).is_some());
    world.run_for(50 * MILLISECOND);
    world.inject_fault(Fault::DiskDamage(node, DiskDamage::Empty), MILLISECOND);
    // The fetch takes longer than a tick.
    world.start_fault(Fault::SlowTasks(node, 150 * MILLISECOND));
    world.wait_until("readiness", 30 * SECOND, |world| world.get_archive_status(node).is_ready);
    let open = world.archive.open_versions.get(&version.id()).unwrap();
    assert_eq!(open.version, version);
    assert!(
        world.read_fragment(node, &version).is_some(),
        "readiness: node {node} is ready without {version:?}"
    );
}

#[test]
fn file_whose_sealer_loses_its_disk_is_sealed_again() {
    let mut simulation = create_simulation(4, 5);
    let version = wait_for_start(&mut simulation);
    simulation
        .world
        .inject_fault(Fault::DiskDamage(version.sealer, DiskDamage::Empty), MILLISECOND);
    simulation.heal_and_verify();
    assert_ne!(simulation.world.archive.complete_versions[&version.id()].sealer, version.sealer);
}

#[test]
fn node_that_is_available_and_never_signs_lowers_the_data_count() {
    let mut simulation = create_simulation(5, 7);
    simulation.heal_and_verify();
    let world = &mut simulation.world;
    let (node, leader) = (find_follower(world), world.find_leader(LaneId::CUTS).unwrap());
    // A version can do without one signer, so another node is down.
    let mut others = world.list_nodes(NodeRole::Storage).into_iter();
    let down_node = others.rfind(|other| ![node, leader].contains(other)).unwrap();
    world.start_fault(Fault::Kill(vec![down_node]));
    world.run_for(11 * SECOND);
    // Only the cut leader hears it, so it gets no fragment from any other node.
    let mut targets = std::collections::BTreeSet::from_iter(
        world.list_nodes(NodeRole::Storage).into_iter().map(Peer::Node),
    );
    targets.remove(&Peer::Node(leader));
    world.start_fault(Fault::Partition {
        sources: [Peer::Node(node)].into(),
        targets,
        is_symmetric: false,
        kind: CutKind::Drop,
    });
    archive_files(&mut simulation, 2);
    assert!(list_data_counts(&simulation.world).contains(&2));
    simulation.heal_and_verify();
}

#[test]
fn node_whose_log_lags_counts_as_no_holder() {
    let mut simulation = create_simulation(11, 7);
    archive_files(&mut simulation, 1);
    simulation.heal_and_verify();
    let world = &mut simulation.world;
    let (node, leader) = (find_follower(world), world.find_leader(LaneId::CUTS).unwrap());
    let get_spare_count = |world: &World| world.get_archive_status(leader).spare_fragment_count;
    world.wait_until("the reports", 5 * SECOND, |world| get_spare_count(world) == Some(4));
    // It hears nobody, and keeps reporting.
    world.start_fault(Fault::Partition {
        sources: world.list_nodes(NodeRole::Storage).into_iter().map(Peer::Node).collect(),
        targets: [Peer::Node(node)].into(),
        is_symmetric: false,
        kind: CutKind::Drop,
    });
    simulation.assign_command("echo 1", 5 * SECOND);
    let world = &mut simulation.world;
    world.run_for(6 * SECOND);
    assert_eq!(get_spare_count(world), Some(3), "spare: node {node} knows no recent version");
}

#[test]
fn files_of_an_outage_are_encoded_again_once_the_data_count_can_double() {
    let mut simulation = create_simulation(6, 9);
    let nodes = simulation.world.list_nodes(NodeRole::Storage);
    simulation.world.start_fault(Fault::Kill(nodes[6..].to_vec()));
    archive_files(&mut simulation, 2);
    assert!(list_data_counts(&simulation.world).contains(&2));
    simulation.world.end_all_faults();
    simulation
        .world
        .wait_until("new versions", 60 * SECOND, |world| !list_data_counts(world).contains(&2));
    simulation.heal_and_verify();
}

#[test]
fn replacement_takes_a_free_index_and_a_smaller_tier_encodes_again() {
    let mut simulation = create_simulation(7, 7);
    archive_files(&mut simulation, 3);
    let nodes = simulation.world.list_nodes(NodeRole::Storage);
    for change in [
        MembershipChange::Add(build_descriptor(NodeRole::Storage, 7)),
        MembershipChange::Drain(nodes[6]),
    ] {
        simulation.world.change_membership(change);
        simulation.world.run_for(5 * SECOND);
        simulation.heal_and_verify();
    }
    assert_eq!(simulation.world.get_count("archive_replaced_versions"), 0);
    simulation.world.change_membership(MembershipChange::Drain(nodes[5]));
    simulation.world.run_for(5 * SECOND);
    simulation.heal_and_verify();
    assert_eq!(list_data_counts(&simulation.world), [2]);
}

#[test]
fn files_whose_fragments_are_lost_everywhere_are_sealed_again() {
    let mut simulation = create_simulation(8, 5);
    archive_files(&mut simulation, 3);
    simulation.heal_and_verify();
    let nodes = simulation.world.list_nodes(NodeRole::Storage);
    simulation.world.inject_fault(Fault::Kill(nodes.clone()), MILLISECOND);
    nodes[1..].iter().for_each(|node| simulation.world.erase_archive(*node));
    simulation.heal_and_verify();
    assert!(simulation.world.get_count("archive_replaced_versions") >= 3);
}

#[test]
fn scrub_repairs_damaged_packs_directories_and_pages() {
    let mut simulation = create_simulation(9, 5);
    archive_files(&mut simulation, 3);
    simulation.heal_and_verify();
    let node = find_follower(&simulation.world);
    for (name_filter, counter) in [
        ("-0.pack", "archive_repaired_fragments"),
        (".fragments", "archive_repaired_fragments"),
        (".catalog", "archive_catalog_rebuilds"),
    ] {
        let world = &mut simulation.world;
        let count = world.get_count(counter);
        let name = world.flip_random_bit(node, name_filter);
        world.wait_until(&name, 30 * SECOND, |world| world.get_count(counter) > count);
        simulation.heal_and_verify();
    }
}

#[test]
fn loss_of_a_site_with_a_majority_leaves_enough_fragments() {
    let layout = Layout { storage_count: 7, ..Layout::default() }.with_archive();
    let mut simulation = Simulation::with_layout(10, layout);
    let nodes = simulation.world.list_nodes(NodeRole::Storage);
    let sites = [("large", &nodes[..5]), ("small", &nodes[5..])].map(|(site, nodes)| {
        veract_protocol::SiteAssignment { site: Some(site.to_owned()), nodes: nodes.to_vec() }
    });
    archive_files(&mut simulation, 1);
    simulation.world.change_membership(MembershipChange::SetSites(sites.into()));
    simulation
        .world
        .wait_until("new versions", 30 * SECOND, |world| list_data_counts(world) == [2]);
}

#[test]
fn one_node_in_a_second_site_does_not_stop_the_archive() {
    let mut simulation = create_simulation(12, 11);
    let nodes = simulation.world.list_nodes(NodeRole::Storage);
    let sites = [("large", &nodes[..10]), ("small", &nodes[10..])].map(|(site, nodes)| {
        veract_protocol::SiteAssignment { site: Some(site.to_owned()), nodes: nodes.to_vec() }
    });
    simulation.world.change_membership(MembershipChange::SetSites(sites.into()));
    simulation.world.run_for(SECOND);
    archive_files(&mut simulation, 3);
    assert_eq!(list_data_counts(&simulation.world), [5]);
    simulation.world.change_membership(MembershipChange::Drain(nodes[0]));
    simulation
        .world
        .wait_until("new versions", 30 * SECOND, |world| list_data_counts(world) == [4]);
}

/// Six nodes have `k + f` fragments of those files, as all tiers below 50 had in earlier releases.
#[test]
fn redundant_file_without_a_spare_fragment_is_encoded_again() {
    let mut simulation = create_simulation(13, 7);
    archive_files(&mut simulation, 3);
    assert_eq!(list_data_counts(&simulation.world), [3]);
    let node = find_follower(&simulation.world);
    simulation.world.change_membership(MembershipChange::Drain(node));
    simulation
        .world
        .wait_until("new versions", 30 * SECOND, |world| list_data_counts(world) == [2]);
}
