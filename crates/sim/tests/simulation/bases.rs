//! Empty nodes that start from a base instead of height 1.

use veract_protocol::{
    LaneId, MILLISECOND, MembershipChange, NodeId, NodeRole, NodeStatus, SECOND,
};
use veract_sim::{DiskDamage, Fault, Layout, World, run_scenario};

use crate::{
    archive::{archive_files, find_follower},
    support::Simulation,
};

/// Returns seven storage nodes with three validators per lane, and `file_count` files.
fn create_simulation(seed: u64, delay: u64, file_count: usize) -> Simulation {
    let layout = Layout { storage_count: 7, ..Layout::default() };
    let mut simulation =
        Simulation::with_layout(seed, layout.with_validators(3).with_deletion(delay));
    archive_files(&mut simulation, file_count);
    simulation.heal_and_verify();
    simulation.world.run_for(2 * SECOND);
    simulation.world.counters.clear();
    simulation
}

fn count_bases(world: &World) -> u64 {
    world.get_count("replication_installed_bases")
}

fn list_other_nodes(world: &World, node: NodeId) -> Vec<NodeId> {
    Vec::from_iter(world.list_nodes(NodeRole::Storage).into_iter().filter(|other| *other != node))
}

/// Erases `nodes`, and returns once they have their bases. Until the faults end, they get no earlier cut.
fn start_from_bases(world: &mut World, nodes: &[NodeId]) {
    let base_count = count_bases(world) + nodes.len() as u64;
    for node in nodes {
        world.start_fault(Fault::RepairLoss(*node));
        world.inject_fault(Fault::DiskDamage(*node, DiskDamage::Empty), MILLISECOND);
    }
    world.wait_until("the bases", 3 * SECOND, |world| count_bases(world) == base_count);
    world.wait_until("the gates", 2 * SECOND, |world| {
        nodes.iter().all(|node| world.is_node_ready(*node))
    });
}

#[test]
fn empty_node_votes_without_the_archived_history_and_is_ready_only_with_it() {
    let mut simulation = create_simulation(1, SECOND, 12);
    let (world, lane) = (&mut simulation.world, simulation.lane);
    let node = find_follower(world);
    let mut versions = world.archive.complete_versions.values();
    let height = versions.rfind(|version| version.file.lane == lane).unwrap().file.last_height;
    start_from_bases(world, &[node]);
    assert_eq!(world.get_deleted_height(node, lane), height);
    // Every certificate now needs its vote.
    let leader = world.find_leader(lane).unwrap();
    let mut others = list_other_nodes(world, node);
    others.retain(|other| *other != leader);
    others.sort_by_key(|other| world.oracle.registry().get_validators(lane).contains(other));
    world.start_fault(Fault::Kill(others[..3].to_vec()));
    simulation.assign_command("echo", 10 * SECOND);
    simulation.world.run_for(5 * SECOND);
    assert!(
        simulation.world.get_archive_status(node).is_refilling,
        "refill: it lacks the first cuts"
    );
    simulation.heal_and_verify();
    assert!(!simulation.world.get_archive_status(node).is_refilling);
}

#[test]
fn node_with_a_base_leads_no_log_until_it_has_the_catalog() {
    let mut simulation = create_simulation(2, SECOND, 4);
    let world = &mut simulation.world;
    // It ranks first, and has no other role.
    let node = world.find_leader(LaneId::CUTS).unwrap();
    start_from_bases(world, &[node]);
    for _ in 0..4 {
        world.inject_fault(Fault::Kill(vec![world.find_leader(LaneId::CUTS).unwrap()]), SECOND);
        world.run_for(4 * SECOND);
        assert_ne!(
            world.find_leader(LaneId::CUTS),
            Some(node),
            "progress: the archive has no coordinator"
        );
    }
    simulation.heal_and_verify();
}

#[test]
fn validator_with_a_base_starts_from_snapshots_below_it() {
    let mut layout =
        Layout { storage_count: 7, ..Layout::default() }.with_validators(3).with_deletion(SECOND);
    layout.archive.as_mut().unwrap().snapshot_bytes = Some(200 << 10);
    let mut simulation = Simulation::with_layout(3, layout);
    archive_files(&mut simulation, 14);
    simulation.heal_and_verify();
    // A validator deletes up to its snapshot, which must precede the last files.
    let count_files_after_snapshot = |Simulation { world, lane, .. }: &Simulation| {
        let height = world.get_deleted_height(world.find_leader(*lane).unwrap(), *lane);
        let files = world.archive.complete_versions.values().map(|version| version.file);
        files.filter(|file| file.lane == *lane && file.first_height > height).count()
    };
    simulation.world.run_for(3 * SECOND);
    while count_files_after_snapshot(&simulation) < 5 {
        archive_files(&mut simulation, 1);
        simulation.heal_and_verify();
        simulation.world.run_for(3 * SECOND);
    }
    let (world, lane) = (&mut simulation.world, simulation.lane);
    let validators = world.oracle.registry().get_validators(lane).to_vec();
    let node = *validators.iter().find(|node| Some(**node) != world.find_leader(lane)).unwrap();
    let lanes = world.oracle.registry().parameters().lanes();
    let lanes = lanes.filter(|lane| world.oracle.registry().get_validators(*lane).contains(&node));
    let lanes = Vec::from_iter(lanes);
    world.counters.clear();
    start_from_bases(world, &[node]);
    world.run_for(SECOND / 2);
    world.end_all_faults();
    let based_count =
        lanes.iter().filter(|lane| world.get_deleted_height(node, **lane) > 0).count();
    world.wait_until("the snapshots", 3 * SECOND, |world| {
        world.get_count("storage_snapshots_loaded") >= based_count as u64
    });
    simulation.heal_and_verify();
}

#[test]
fn node_that_restarts_without_the_first_cuts_continues_its_refill() {
    let mut simulation = create_simulation(4, SECOND, 4);
    let world = &mut simulation.world;
    let node = find_follower(world);
    start_from_bases(world, &[node]);
    world.inject_fault(Fault::PowerLoss(vec![node]), MILLISECOND);
    world.run_for(2 * SECOND);
    assert!(world.get_archive_status(node).is_refilling);
    simulation.heal_and_verify();
    assert_eq!(count_bases(&simulation.world), 1);
}

#[test]
fn files_without_fragments_give_no_base() {
    let mut simulation = create_simulation(5, 3_600 * SECOND, 4);
    let world = &mut simulation.world;
    let (nodes, node) = (world.list_nodes(NodeRole::Storage), find_follower(world));
    let outage = world.start_fault(Fault::Kill(nodes.clone()));
    nodes.iter().for_each(|node| world.erase_archive(*node));
    world.end_fault(outage);
    world.wait_until("the gates", 5 * SECOND, |world| {
        nodes.iter().all(|node| world.is_node_ready(*node))
    });
    world.inject_fault(Fault::DiskDamage(node, DiskDamage::Empty), MILLISECOND);
    world.run_for(SECOND);
    assert_eq!(count_bases(world), 0, "P1: a base skips blocks that have no fragments");
    simulation.heal_and_verify();
}

#[test]
fn members_that_all_have_a_base_get_the_first_cuts_from_drained_nodes() {
    let mut simulation = create_simulation(6, 3_600 * SECOND, 4);
    let world = &mut simulation.world;
    let nodes = world.list_nodes(NodeRole::Storage);
    let (members, drained) = nodes.split_at(3);
    members.iter().for_each(|node| start_from_bases(world, &[*node]));
    for node in drained {
        world.wait_until("the previous drain", 5 * SECOND, |world| world.client.is_idle());
        world.change_membership(MembershipChange::Drain(*node));
    }
    // A leader does not leave the set by itself, and hands over to no node without the catalog.
    for _ in 0..8 {
        world.run_for(2 * SECOND);
        let leader = world.find_leader(LaneId::CUTS).filter(|leader| drained.contains(leader));
        world.inject_fault(Fault::Kill(Vec::from_iter(leader)), SECOND);
    }
    world.run_for(2 * SECOND);
    let registry = world.oracle.registry();
    assert!(
        drained.iter().all(|node| registry.get_node(*node).unwrap().status >= NodeStatus::Draining)
    );
    simulation.heal_and_verify();
}

/// About every second seed erases a disk after its first file.
#[test]
fn random_faults_with_bases_lose_nothing() {
    let has_base = |seed| {
        let layout = Layout::from_seed(seed).with_validators(3).with_deletion(SECOND);
        run_scenario(seed, layout).counters.contains_key("replication_installed_bases")
    };
    assert!((0..12).step_by(2).any(|first_seed| std::thread::scope(|scope| {
        let threads = [first_seed, first_seed + 1].map(|seed| scope.spawn(move || has_base(seed)));
        threads.map(|thread| thread.join().unwrap()).contains(&true)
    })));
}
