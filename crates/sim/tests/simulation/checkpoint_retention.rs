//! Holders free and copy checkpoints, and every certified slot can still be replayed.

use veract_protocol::{LaneId, MILLISECOND, NodeRole, SECOND};
use veract_sim::{DiskDamage, Fault, Layout};

use crate::{archive::send_messages_until, support::Simulation};

/// Its process changes so much between two checkpoints that no older one is kept for its own sake.
fn create_simulation(seed: u64, mut layout: Layout) -> Simulation {
    layout.parameters.checkpoint_slots = 8;
    let mut simulation = Simulation::with_layout(seed, layout);
    simulation.assign_command("grow 256", 5 * SECOND);
    simulation
}

fn add_checkpoints(simulation: &mut Simulation) {
    for _ in 0..40 {
        simulation.assign_command("dirty 16", 10 * SECOND);
    }
    simulation.world.run_for(3 * SECOND);
}

#[test]
fn checkpoints_outlast_collections_and_the_replacement_of_each_disk() {
    let mut simulation = create_simulation(1, Layout::default());
    for node in simulation.world.list_nodes(NodeRole::Storage) {
        add_checkpoints(&mut simulation);
        simulation.world.maintain_checkpoints();
        let world = &mut simulation.world;
        world.inject_fault(Fault::DiskDamage(node, DiskDamage::Empty), MILLISECOND);
        // The units load their processes from what the holders have kept.
        world.inject_fault(Fault::Kill(world.list_nodes(NodeRole::Compute)), MILLISECOND);
        simulation.heal_and_verify();
        simulation.world.maintain_checkpoints();
    }
    assert!(simulation.world.get_count("sim_freed_object_bytes") > 0);
    assert!(simulation.world.get_count("sim_replayed_checkpoints") > 0);
}

/// Returns a network that goes on after every node has lost a segment of the process's lane.
fn create_simulation_after_loss(seed: u64, layout: Layout) -> Simulation {
    lose_segment(seed, layout, 0)
}

/// Like [`create_simulation_after_loss`], and the first `stale_count` nodes also lose the lane's snapshot.
fn lose_segment(seed: u64, layout: Layout, stale_count: usize) -> Simulation {
    // A lane needs a snapshot after its lost blocks, and no archive may repair them.
    let mut layout = layout.with_archive();
    layout.archive.as_mut().unwrap().min_tier_size = usize::MAX;
    let mut simulation = create_simulation(seed, layout);
    // Only the validators still decode the lane after this time.
    simulation.world.run_for(15 * SECOND);
    let (LaneId(lane), process) = (simulation.lane, simulation.process);
    send_messages_until(&mut simulation, |world| world.oracle.get_last_slot(process) > 300);
    add_checkpoints(&mut simulation);
    let world = &mut simulation.world;
    let nodes = world.list_nodes(NodeRole::Storage);
    world.inject_fault(Fault::Kill(nodes.clone()), SECOND);
    for node in &nodes {
        world.remove_file(*node, &format!("lane-{lane}/segments/0000000005.segment"));
    }
    for node in &nodes[..stale_count] {
        world.remove_file(*node, &format!("lane-{lane}/snapshot"));
    }
    world.start_fault(Fault::GateOverride(nodes));
    assert!(simulation.is_assigned_within(45 * SECOND));
    simulation.world.run_for(5 * SECOND);
    simulation
}

#[test]
fn slots_after_an_accepted_loss_can_be_replayed_after_a_collection() {
    let mut simulation = create_simulation_after_loss(2, Layout::default());
    simulation.world.maintain_checkpoints();
    assert!(simulation.world.get_count("sim_freed_object_bytes") > 0);
}

#[test]
fn lane_with_an_accepted_loss_outlasts_the_disks_of_its_validators_and_standbys() {
    let layout = Layout { storage_count: 11, ..Layout::default() }.with_validators(3);
    let mut simulation = create_simulation_after_loss(3, layout);
    let (registry, lane) = (simulation.world.oracle.registry().clone(), simulation.lane);
    for node in [registry.get_validators(lane), registry.get_standbys(lane)].concat() {
        simulation.world.start_fault(Fault::DiskDamage(node, DiskDamage::Empty));
    }
    assert!(simulation.is_assigned_within(45 * SECOND), "progress: no node has the lane's state");
}

#[test]
fn node_without_a_snapshot_after_an_accepted_loss_takes_that_of_its_leader() {
    let mut replicated = Layout::default();
    replicated.parameters.replication_factor = Some(5);
    for layout in [Layout::default(), replicated] {
        let mut simulation = lose_segment(4, layout, 2);
        let nodes = simulation.world.list_nodes(NodeRole::Storage);
        simulation.world.wait_until("the snapshots", 30 * SECOND, |world| {
            nodes.iter().all(|node| world.is_node_ready(*node))
        });
        // Every majority now has both of them.
        simulation.world.start_fault(Fault::Kill(nodes[3..].to_vec()));
        assert!(simulation.is_assigned_within(45 * SECOND), "progress: the lane has no state");
    }
}
