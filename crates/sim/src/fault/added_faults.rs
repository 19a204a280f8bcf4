//! The kinds of fault that [`Layout::has_added_faults`](crate::Layout::has_added_faults) puts on top
//! of the generator's. Each draws from a stream of its own, so a new kind displaces no other.

use std::mem;

use rand::{RngExt, SeedableRng, seq::SliceRandom};
use veract_protocol::{LaneId, MILLISECOND, NodeRole, SECOND};

use super::generator::{choose_group, choose_target_node, draw_duration};
use super::growth::add_random_lanes;
use crate::{Fault, Random, StateDamage, World, layout::choose_value};

/// The index of a kind selects its stream, so new kinds go last.
const KINDS: &[fn(&mut World)] =
    &[damage_local_states, send_false_blocks, add_random_lanes, damage_row_files, block_disks];
/// A run uses one of these for each kind, as its probability beside each of the generator's faults.
const PROBABILITIES: [f64; 3] = [0.05, 0.1, 0.35];

pub(super) struct AddedFaults {
    /// The stream and the probability of each of `KINDS`. It is empty if the layout has no added faults.
    streams: Vec<(Random, f64)>,
}

impl AddedFaults {
    pub fn new(seed: u64, world: &mut World) -> Self {
        if !world.layout.has_added_faults {
            return Self { streams: Vec::new() };
        }
        let create_stream = |index: usize| Random::seed_from_u64(seed ^ ((index as u64 + 1) << 48));
        inject_with_stream(world, &mut create_stream(0), serve_false_snapshots);
        let streams = (1..=KINDS.len()).map(create_stream).map(|mut random| {
            let probability = choose_value(&mut random, &PROBABILITIES);
            (random, probability)
        });
        Self { streams: streams.collect() }
    }

    pub fn inject_faults(&mut self, world: &mut World) {
        for ((random, probability), inject_fault) in self.streams.iter_mut().zip(KINDS) {
            if random.random_bool(*probability) {
                inject_with_stream(world, random, *inject_fault);
            }
        }
    }
}

fn inject_with_stream(world: &mut World, random: &mut Random, inject_fault: fn(&mut World)) {
    mem::swap(&mut world.random, random);
    inject_fault(world);
    mem::swap(&mut world.random, random);
}

fn damage_local_states(world: &mut World) {
    let damage = choose_value(&mut world.random, &StateDamage::ALL);
    let units = choose_group(world, NodeRole::Compute);
    units.iter().for_each(|unit| world.damage_local_states(*unit, damage));
    world.inject_fault(Fault::Kill(units), MILLISECOND);
}

/// It has no effect unless the layout's cache limits have put rows on the disk.
fn damage_row_files(world: &mut World) {
    let storage_nodes = world.list_nodes(NodeRole::Storage);
    let node = choose_value(&mut world.random, &storage_nodes);
    let lanes = Vec::from_iter(world.oracle.registry().parameters().lanes());
    let lane = choose_value(&mut world.random, &lanes);
    world.damage_rows(node, lane);
}

/// Fills or hangs the disk of a leader, or those of some validators of a lane, until they lose their duties.
fn block_disks(world: &mut World) {
    if !world.layout.has_disk_faults {
        return;
    }
    let registry = world.oracle.registry().clone();
    let lane = choose_value(&mut world.random, &Vec::from_iter(registry.parameters().lanes()));
    let nodes = if world.random.random() {
        let log = choose_value(&mut world.random, &[lane, lane, LaneId::CUTS, LaneId::CONTROL]);
        Vec::from_iter(world.find_leader(log))
    } else {
        let mut validators = registry.get_validators(lane).to_vec();
        validators.shuffle(&mut world.random);
        validators.truncate(world.random.random_range(1..=4));
        validators
    };
    let duration = world.random.random_range(2 * SECOND..12 * SECOND);
    for node in nodes {
        let below_reserve = world.layout.store_options.reserve_bytes * 2 / 3;
        let fault = match choose_value(&mut world.random, &[None, Some(0), Some(below_reserve)]) {
            Some(free_bytes) => Fault::FullDisk(node, free_bytes),
            None => Fault::HungDisk(node),
        };
        world.inject_fault(fault, duration);
    }
}

/// One storage node at a time lies about blocks.
fn send_false_blocks(world: &mut World) {
    if world.oracle.registry().has_validator_subsets()
        && !world.has_fault(|fault| matches!(fault, Fault::FalseBlocks(_)))
    {
        let node = choose_target_node(world, NodeRole::Storage);
        let duration = draw_duration(&mut world.random);
        world.inject_fault(Fault::FalseBlocks(node), duration);
    }
}

/// One storage node lies about snapshots until all faults end.
fn serve_false_snapshots(world: &mut World) {
    if world.oracle.registry().has_validator_subsets() {
        let storage_nodes = world.list_nodes(NodeRole::Storage);
        let node = choose_value(&mut world.random, &storage_nodes);
        world.start_fault(Fault::FalseSnapshots(node));
    }
}
