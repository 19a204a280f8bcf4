//! Draws faults that stay within the assumptions in `docs/promises.md`.
//!
//! A change to these draws changes what every seed tests. New kinds belong in [`super::added_faults`].

use std::collections::BTreeSet;

use rand::{
    RngExt,
    seq::{IndexedRandom, SliceRandom},
};
use veract_protocol::{LaneId, MILLISECOND, NodeId, NodeRole, SECOND};
use veract_state_machine::Peer;

use super::added_faults::AddedFaults;
use crate::{Conditions, CutKind, DiskDamage, Fault, Lie, Random, World, layout::choose_value};

const YEAR: i64 = 365 * 86_400 * SECOND as i64;
const DURATIONS: [u64; 6] =
    [20 * MILLISECOND, 400 * MILLISECOND, SECOND, SECOND, 3 * SECOND, 9 * SECOND];
/// Long enough for the registry to replace a compute unit.
const SUSPENDING_OUTAGE: u64 = 7 * SECOND;
/// A flood of attestations costs a tenth of the CPU time of a run.
const FLOOD_PROBABILITY: f64 = 0.2;
pub(crate) const ROLES: [NodeRole; 3] = [NodeRole::Scheduler, NodeRole::Compute, NodeRole::Storage];

pub(crate) struct FaultGenerator {
    /// The one storage node whose clock jumps, which is a minority of every replica set.
    skewed_clock_node: NodeId,
    /// The storage nodes with corrupted files. The damage may stay undetected for the whole run.
    corrupted: BTreeSet<NodeId>,
    /// What this run draws from. A run with few options repeats them, and so reaches the deep
    /// interleavings that a uniform mix makes rare.
    fault_kinds: Vec<u8>,
    side_events: Vec<u8>,
    roles: Vec<NodeRole>,
    block_loss_probability: f64,
    added_faults: AddedFaults,
}

impl FaultGenerator {
    pub fn new(seed: u64, world: &mut World) -> Self {
        Self {
            skewed_clock_node: choose_target_node(world, NodeRole::Storage),
            corrupted: BTreeSet::new(),
            fault_kinds: draw_subset(&mut world.random, 0..26, 5),
            side_events: draw_subset(&mut world.random, 0..23, 6),
            roles: draw_subset(&mut world.random, ROLES, 2),
            block_loss_probability: choose_value(&mut world.random, &[0.0, 0.05, 0.3]),
            added_faults: AddedFaults::new(seed, world),
        }
    }

    /// Sometimes keeps a leader from certifying the blocks of the messages that are about to arrive.
    pub fn inject_block_loss(&self, world: &mut World) {
        let lane = LaneId(world.random.random_range(0..world.layout.parameters.lane_count));
        if !world.random.random_bool(self.block_loss_probability) {
            return;
        }
        let Some(leader) = world.find_leader(lane) else { return };
        let duration = choose_value(&mut world.random, &[100, 600, 1_500]) * MILLISECOND;
        world.inject_fault(Fault::ReplicationLoss(leader, lane), duration);
    }

    /// Injects one fault. It may first change the membership or make a node dishonest.
    pub fn inject_random_fault(&mut self, world: &mut World) {
        self.added_faults.inject_faults(world);
        let storage_node = choose_target_node(world, NodeRole::Storage);
        match choose_value(&mut world.random, &self.side_events) {
            0..=5 => world.back_up_disk(storage_node),
            6..=7 => world.change_random_membership(),
            8 => add_byzantine_node(world, NodeRole::Scheduler, &Lie::SCHEDULER_LIES),
            9 => add_byzantine_node(world, NodeRole::Compute, &Lie::COMPUTE_LIES),
            10 => {
                let units = choose_group(world, NodeRole::Compute);
                return world.inject_fault(Fault::PowerLoss(units), SUSPENDING_OUTAGE);
            }
            11 => return restart_majority_with_override(world),
            12 => add_collusion(world),
            13 if world.random.random_bool(FLOOD_PROBABILITY) => add_attestation_flood(world),
            _ => {}
        }
        let fault = self.draw_fault(world);
        let duration = draw_duration(&mut world.random);
        world.inject_fault(fault, duration);
    }

    fn draw_fault(&mut self, world: &mut World) -> Fault {
        let role = choose_value(&mut world.random, &self.roles);
        let (node, storage_node) =
            (choose_target_node(world, role), choose_target_node(world, NodeRole::Storage));
        let random = &mut world.random;
        match choose_value(random, &self.fault_kinds) {
            0..=2 => Fault::Kill(choose_group(world, role)),
            3..=5 => Fault::PowerLoss(choose_group(world, role)),
            6..=7 => Fault::Pause(node),
            8..=11 => draw_partition(world, node),
            12..=13 => {
                let [loss, duplication, reordering, delay] =
                    [(); 4].map(|()| choose_value(random, &[0.0, 0.01, 0.05, 0.3]));
                let max_delay =
                    choose_value(random, &[10 * MILLISECOND, 100 * MILLISECOND, 2 * SECOND]);
                Fault::Network(Conditions { loss, duplication, reordering, delay, max_delay })
            }
            14 => {
                let offset = choose_value(random, &[YEAR, 60 * SECOND as i64, SECOND as i64])
                    * choose_value(random, &[1, -1]);
                Fault::ClockJump(
                    if role == NodeRole::Storage { self.skewed_clock_node } else { node },
                    offset,
                )
            }
            15 => Fault::SlowTasks(
                choose_value(random, &[node, storage_node]),
                choose_value(random, &[100 * MILLISECOND, SECOND]),
            ),
            16 => Fault::FullDisk(storage_node, random.random_range(0..96 << 10)),
            17 => Fault::FailingDisk(storage_node, random.random_range(0..40)),
            18 => Fault::InvalidVotes(storage_node),
            19 => Fault::HostFailures(choose_group(world, NodeRole::Compute)),
            20 => Fault::ReadFlood(choose_target_node(world, NodeRole::Compute)),
            _ => self
                .draw_data_loss(world, storage_node)
                .unwrap_or(Fault::PowerLoss(vec![storage_node])),
        }
    }

    /// Returns `None` if the loss would exceed the restart gate's tolerance.
    fn draw_data_loss(&mut self, world: &mut World, target_node: NodeId) -> Option<Fault> {
        let mut suspects = self.corrupted.clone();
        for (id, node) in world.nodes.iter_mut().filter(|(_, node)| node.is_rolled_back) {
            let version = node.process.as_ref().map(|process| process.registry.version());
            let deletes = node.archive.as_ref().filter(|archive| archive.options.delay.is_some());
            node.is_rolled_back = node.find_unready_reason().is_some()
                || deletes.is_some_and(|archive| !archive.get_status().is_ready)
                || version != Some(world.oracle.registry().version());
            suspects.extend(node.is_rolled_back.then_some(*id));
        }
        suspects.insert(target_node);
        let registry = world.oracle.registry();
        let lanes = registry.parameters().lanes().chain([LaneId::CONTROL]);
        let member_count =
            lanes.flat_map(|lane| registry.get_replica_sets(lane)).map(Vec::len).min()?;
        let tolerance = if member_count < 5 { 1 } else { (member_count / 5).max(2) };
        if suspects.len() > tolerance {
            return None;
        }
        let fault = match world.random.random_range(0..9) {
            0..=2 => return Some(Fault::DiskDamage(target_node, DiskDamage::Empty)),
            3..=5 => return Some(Fault::DiskDamage(target_node, DiskDamage::Rollback)),
            6 => Fault::DiskDamage(target_node, DiskDamage::FlippedBits),
            7 => Fault::DiskDamage(target_node, DiskDamage::TruncatedFile),
            _ => Fault::BitRot(target_node),
        };
        self.corrupted.insert(target_node);
        Some(fault)
    }
}

pub(super) fn draw_duration(random: &mut Random) -> u64 {
    let max_duration = choose_value(random, &DURATIONS);
    random.random_range(max_duration / 4..=max_duration)
}

/// Returns all `values`, or with equal probability `count` draws from them.
fn draw_subset<T: Copy>(
    random: &mut Random,
    values: impl IntoIterator<Item = T>,
    count: usize,
) -> Vec<T> {
    let values = Vec::from_iter(values);
    if random.random() {
        values
    } else {
        (0..count).map(|_| choose_value(random, &values)).collect()
    }
}

/// Prefers the nodes with work: lane leaders, and the schedulers and committees of processes.
pub(super) fn choose_target_node(world: &mut World, role: NodeRole) -> NodeId {
    let shard = choose_value(&mut world.random, &world.oracle.list_processes()).shard();
    let registry = world.oracle.registry().clone();
    let preferred = match role {
        NodeRole::Scheduler => world.oracle.get_grant(shard).map(|grant| grant.scheduler),
        NodeRole::Compute => registry.get_committee(shard).choose(&mut world.random).copied(),
        NodeRole::Storage => world.find_leader(registry.get_lane(shard)),
    };
    let nodes = world.list_nodes(role);
    preferred
        .filter(|_| world.random.random())
        .unwrap_or_else(|| choose_value(&mut world.random, &nodes))
}

/// Returns one node of `role`, some or all of them, or every node of the network.
pub(super) fn choose_group(world: &mut World, role: NodeRole) -> Vec<NodeId> {
    let (target_node, nodes) = (choose_target_node(world, role), world.list_nodes(role));
    match world.random.random_range(0..12) {
        0 => world.nodes.keys().copied().collect(),
        1..=2 => nodes,
        3..=5 => nodes
            .into_iter()
            .filter(|node| *node == target_node || world.random.random_bool(0.3))
            .collect(),
        _ => vec![target_node],
    }
}

/// Cuts `node` off from one role or from everybody, or splits the whole network.
fn draw_partition(world: &mut World, node: NodeId) -> Fault {
    let (mut sources, mut targets) = (BTreeSet::from([Peer::Node(node)]), world.list_peers());
    match world.random.random_range(0..3) {
        0 => {
            let role = choose_value(&mut world.random, &ROLES);
            targets = world.list_nodes(role).into_iter().map(Peer::Node).collect();
        }
        1 => sources.extend(targets.iter().filter(|_| world.random.random_bool(0.4))),
        _ => {}
    }
    targets = &targets - &sources;
    if world.random.random() {
        std::mem::swap(&mut sources, &mut targets);
    }
    let kind = choose_value(&mut world.random, &[CutKind::Drop, CutKind::Reset, CutKind::Stall]);
    Fault::Partition { sources, targets, is_symmetric: world.random.random(), kind }
}

/// The storage tier loses power. One node stays down, and the operator does not wait for it.
fn restart_majority_with_override(world: &mut World) {
    let nodes = world.list_nodes(NodeRole::Storage);
    let missing_node = choose_target_node(world, NodeRole::Storage);
    let outage = 2 * SECOND + draw_duration(&mut world.random);
    world.inject_fault(Fault::PowerLoss(vec![missing_node]), outage);
    world.inject_fault(Fault::PowerLoss(nodes.clone()), 20 * MILLISECOND);
    world.inject_fault(Fault::GateOverride(nodes), outage);
}

/// Two members forge a checkpoint. The third usually restarts, and so restores that checkpoint.
fn add_collusion(world: &mut World) {
    let processes = world.oracle.list_forgeable_processes();
    if processes.is_empty() || !world.can_tolerate_collusion() {
        return;
    }
    let process = choose_value(&mut world.random, &processes);
    let mut members = world.oracle.registry().get_committee(process.shard()).to_vec();
    members.shuffle(&mut world.random);
    let duration = world.random.random_range(SECOND..8 * SECOND);
    world.inject_fault(Fault::ForgedCheckpoint(process, [members[0], members[1]]), duration);
    if world.random.random_bool(0.7) {
        world.inject_fault(Fault::Kill(vec![members[2]]), 700 * MILLISECOND);
    }
}

fn add_attestation_flood(world: &mut World) {
    let byzantine_node = world.find_byzantine_node(NodeRole::Compute);
    let unit = byzantine_node.unwrap_or_else(|| choose_target_node(world, NodeRole::Compute));
    let target = choose_value(&mut world.random, &world.oracle.list_processes());
    world.inject_fault(Fault::AttestationFlood(unit, target), 0);
}

/// Adds a dishonest node to a role that has none, so no committee attests a false message.
fn add_byzantine_node(world: &mut World, role: NodeRole, lies: &[Lie]) {
    if world.find_byzantine_node(role).is_none() {
        let (node, lie) = (choose_target_node(world, role), choose_value(&mut world.random, lies));
        world.set_lie(node, lie);
    }
}
