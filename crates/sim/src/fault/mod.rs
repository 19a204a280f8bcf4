//! Faults: each has a start and an end, and any may overlap.

mod added_faults;
mod collusion;
mod false_blocks;
mod generator;
mod growth;
mod local_states;
mod membership;
mod overload;
mod replicas;
mod stalls;

use std::{collections::BTreeSet, mem};

use rand::RngExt;
use veract_log_store::{Disk, DiskSnapshot};
use veract_protocol::{LaneId, NodeId, ProcessId};
use veract_state_machine::Peer;

pub(crate) use self::generator::{FaultGenerator, ROLES};
pub use self::local_states::StateDamage;
use crate::{
    Conditions, CutKind, Lie, World, client::CONNECTION_COUNT, network::Cut, world::Event,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct FaultId(u64);

#[derive(Clone, Debug)]
pub enum Fault {
    /// The processes end and their connections close. Unsynced writes survive.
    Kill(Vec<NodeId>),
    /// The nodes fall silent, and lose or tear their unsynced writes.
    PowerLoss(Vec<NodeId>),
    Pause(NodeId),
    /// The node alternately pauses and runs, for between half and 1.5 times these microseconds.
    Stalls {
        node: NodeId,
        stop_time: u64,
        run_time: u64,
    },
    /// Stops the packets from `sources` to `targets`, and those in return if `is_symmetric`.
    Partition {
        sources: BTreeSet<Peer>,
        targets: BTreeSet<Peer>,
        is_symmetric: bool,
        kind: CutKind,
    },
    Network(Conditions),
    /// Moves the wall clock by this many microseconds.
    ClockJump(NodeId, i64),
    /// Each worker task, fsync included, takes up to this many more microseconds.
    SlowTasks(NodeId, u64),
    /// The node's cores are this many times slower. It requires [`Layout::costs`](crate::Layout::costs).
    SlowCores(NodeId, f64),
    /// The node is down, and returns with a damaged disk.
    DiskDamage(NodeId, DiskDamage),
    /// Bits flip in the sealed files of a running node.
    BitRot(NodeId),
    /// The disk has only this many free bytes.
    FullDisk(NodeId, u64),
    /// The fsyncs and the background work of the storage node wait until the fault ends.
    HungDisk(NodeId),
    /// The disk fails after this many operations. The node has lost power when the fault ends.
    FailingDisk(NodeId, u64),
    /// One vote in each acknowledgement of the storage node has an invalid signature.
    InvalidVotes(NodeId),
    /// As a leader of a lane with validators, the node sends inadmissible blocks.
    FalseBlocks(NodeId),
    /// The node's packets to the other replicas of the lane are lost. Its other lanes make progress.
    ReplicationLoss(NodeId, LaneId),
    /// The storage node's requests for missing sealed blocks are lost.
    RepairLoss(NodeId),
    /// The updates of the registry that are sent to the nodes are lost.
    RegistryLoss(Vec<NodeId>),
    /// One bit is wrong in each part of a snapshot that the storage node sends to a new validator.
    FalseSnapshots(NodeId),
    /// An operator keeps accepting data loss on those of the storage nodes whose disks are intact.
    GateOverride(Vec<NodeId>),
    /// The execution engine of the compute units fails in a quarter of their transactions.
    HostFailures(Vec<NodeId>),
    /// Clients exceed their read quota at the compute unit, once.
    ReadFlood(NodeId),
    /// The compute unit exceeds its quota at the scheduler of the process, once.
    AttestationFlood(NodeId, ProcessId),
    /// Two members sign a false checkpoint of the process. It is refuted when the fault ends.
    ForgedCheckpoint(ProcessId, [NodeId; 2]),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskDamage {
    Empty,
    /// The contents at the last [`World::back_up_disk`].
    Rollback,
    FlippedBits,
    TruncatedFile,
    /// The oldest records of the write-ahead log are lost, so a start drops the later ones too.
    TruncatedWal,
}

impl Fault {
    fn get_counter_name(&self) -> &'static str {
        match self {
            Self::Kill(_) => "fault_kill",
            Self::PowerLoss(_) => "fault_power_loss",
            Self::Pause(_) => "fault_pause",
            Self::Stalls { .. } => "fault_stalls",
            Self::Partition { is_symmetric: true, .. } => "fault_partition",
            Self::Partition { .. } => "fault_one_way_partition",
            Self::Network(_) => "fault_loss_delay_duplication_reordering",
            Self::ClockJump(..) => "fault_clock_jump",
            Self::SlowTasks(..) => "fault_slow_tasks",
            Self::SlowCores(..) => "fault_slow_cores",
            Self::DiskDamage(_, DiskDamage::Empty) => "fault_empty_disk",
            Self::DiskDamage(_, DiskDamage::Rollback) => "fault_disk_rollback",
            Self::DiskDamage(..) | Self::BitRot(_) => "fault_disk_corruption",
            Self::FullDisk(..) => "fault_full_disk",
            Self::HungDisk(_) => "fault_hung_disk",
            Self::FailingDisk(..) => "fault_failing_disk",
            Self::InvalidVotes(_) => "fault_invalid_votes",
            Self::FalseBlocks(_) => "fault_false_blocks",
            Self::ReplicationLoss(..) => "fault_replication_loss",
            Self::RepairLoss(_) => "fault_repair_loss",
            Self::RegistryLoss(_) => "fault_registry_loss",
            Self::FalseSnapshots(_) => "fault_false_snapshots",
            Self::GateOverride(_) => "fault_gate_override",
            Self::HostFailures(_) => "fault_host_failures",
            Self::ReadFlood(_) => "fault_read_flood",
            Self::AttestationFlood(..) => Lie::FloodAttestations.get_counter_name(),
            Self::ForgedCheckpoint(..) => Lie::ForgeCheckpoint.get_counter_name(),
        }
    }
}

impl World {
    /// Returns every node and client connection.
    pub fn list_peers(&self) -> BTreeSet<Peer> {
        self.nodes
            .keys()
            .copied()
            .map(Peer::Node)
            .chain((0..CONNECTION_COUNT).map(Peer::Client))
            .collect()
    }

    /// Returns the partition that silently separates `nodes` from all other peers.
    pub fn build_isolation(&self, nodes: &[NodeId]) -> Fault {
        let sources = nodes.iter().copied().map(Peer::Node).collect();
        Fault::Partition {
            targets: &self.list_peers() - &sources,
            sources,
            is_symmetric: true,
            kind: CutKind::Drop,
        }
    }

    pub fn back_up_disk(&mut self, id: NodeId) {
        let node = self.get_node_mut(id);
        node.backup = node.disk.take_snapshot();
    }

    /// Starts `fault`, and ends it after `duration`.
    pub fn inject_fault(&mut self, fault: Fault, duration: u64) {
        let id = self.start_fault(fault);
        self.schedule_event(self.now + duration, Event::FaultEnd(id));
    }

    pub fn start_fault(&mut self, fault: Fault) -> FaultId {
        let id = FaultId(self.get_count("sim_faults"));
        tracing::info!(time = self.now, ?id, ?fault, "fault starts");
        self.add_count("sim_faults", 1);
        self.add_count(fault.get_counter_name(), 1);
        match fault {
            Fault::Kill(ref nodes) => nodes.iter().for_each(|node| self.crash_node(*node, true)),
            Fault::PowerLoss(ref nodes) => {
                for node in nodes {
                    self.crash_node(*node, false);
                    self.nodes[node].disk.simulate_power_loss();
                }
            }
            Fault::Pause(node) => self.pause_node(node),
            Fault::Stalls { .. } => self.schedule_event(self.now, Event::Stall(id)),
            Fault::Partition { ref sources, ref targets, is_symmetric, kind } => {
                let directions =
                    [Some((sources, targets)), is_symmetric.then_some((targets, sources))];
                self.network.cuts.extend(directions.into_iter().flatten().map(
                    |(sources, targets)| Cut {
                        fault: id,
                        kind,
                        sources: sources.clone(),
                        targets: targets.clone(),
                    },
                ));
            }
            Fault::Network(conditions) => _ = self.network.conditions.insert(id, conditions),
            Fault::ClockJump(node, offset) => self.get_node_mut(node).clock_offset += offset,
            Fault::SlowTasks(node, delay) => self.get_node_mut(node).extra_task_delay += delay,
            Fault::SlowCores(node, factor) => self.set_cpu_speed(node, factor.recip()),
            Fault::DiskDamage(node, damage) => self.damage_disk(node, damage),
            Fault::BitRot(node) => {
                for name_filter in ["segments/", "index/", "objects/"] {
                    self.nodes[&node].disk.flip_random_bit(name_filter);
                }
            }
            Fault::FullDisk(node, free_bytes) => {
                let disk = &self.nodes[&node].disk;
                disk.set_capacity(disk.get_used_bytes() + free_bytes);
            }
            Fault::FailingDisk(node, operation_count) => {
                self.nodes[&node].disk.fail_after_operations(operation_count)
            }
            Fault::HungDisk(_)
            | Fault::InvalidVotes(_)
            | Fault::FalseBlocks(_)
            | Fault::ReplicationLoss(..)
            | Fault::RepairLoss(_)
            | Fault::RegistryLoss(_)
            | Fault::FalseSnapshots(_)
            | Fault::GateOverride(_)
            | Fault::HostFailures(_) => {}
            Fault::ReadFlood(unit) => self.flood_reads(unit),
            Fault::AttestationFlood(unit, target) => {
                self.get_node_mut(unit).lie.get_or_insert(Lie::FloodAttestations);
                self.flood_attestations(unit, target);
            }
            Fault::ForgedCheckpoint(process, colluders) => {
                colluders.into_iter().for_each(|unit| self.set_lie(unit, Lie::ForgeCheckpoint));
                self.oracle.forge_checkpoint(process);
                // No process of the shard has this id, so its channel is unused.
                let mut source = process;
                source.0[size_of::<ProcessId>() - 1] ^= 1;
                self.attest_false_premise(&colluders, source, process);
            }
        }
        self.faults.insert(id, fault);
        id
    }

    /// Ends the fault, unless it has ended.
    pub fn end_fault(&mut self, id: FaultId) {
        let Some(fault) = self.faults.remove(&id) else { return };
        tracing::info!(time = self.now, ?id, "fault ends");
        match fault {
            Fault::Kill(nodes) | Fault::PowerLoss(nodes) => {
                nodes.into_iter().for_each(|node| self.restart_node(node))
            }
            Fault::DiskDamage(node, _) => self.restart_node(node),
            Fault::Pause(node) => self.resume_node(node),
            Fault::Partition { .. } => {
                self.network.cuts.retain(|cut| cut.fault != id);
                mem::take(&mut self.network.stalled)
                    .into_iter()
                    .for_each(|frame| self.transmit_frame(frame));
            }
            Fault::Network(_) => _ = self.network.conditions.remove(&id),
            Fault::ClockJump(node, offset) => self.get_node_mut(node).clock_offset -= offset,
            Fault::SlowTasks(node, delay) => self.get_node_mut(node).extra_task_delay -= delay,
            Fault::SlowCores(node, _) => self.set_cpu_speed(node, 1.0),
            Fault::BitRot(_)
            | Fault::Stalls { .. }
            | Fault::InvalidVotes(_)
            | Fault::FalseBlocks(_)
            | Fault::ReplicationLoss(..)
            | Fault::RepairLoss(_)
            | Fault::RegistryLoss(_)
            | Fault::FalseSnapshots(_)
            | Fault::GateOverride(_)
            | Fault::HostFailures(_)
            | Fault::ReadFlood(_)
            | Fault::AttestationFlood(..)
            | Fault::ForgedCheckpoint(..) => {}
            Fault::FullDisk(node, _) => {
                self.nodes[&node].disk.set_capacity(u64::MAX);
                self.start_node(node);
            }
            Fault::HungDisk(node) => self.resume_disk_tasks(node),
            Fault::FailingDisk(node, _) => {
                self.stop_node(node, false);
                self.nodes[&node].disk.simulate_power_loss();
                self.start_node(node);
            }
        }
    }

    pub fn end_all_faults(&mut self) {
        Vec::from_iter(self.faults.keys().copied()).into_iter().for_each(|id| self.end_fault(id));
    }

    /// Whether an active fault satisfies `predicate`.
    pub(crate) fn has_fault(&self, predicate: impl Fn(&Fault) -> bool) -> bool {
        self.faults.values().any(predicate)
    }

    pub(crate) fn is_powered_off(&self, node: NodeId) -> bool {
        self.has_fault(|fault| matches!(fault, Fault::PowerLoss(nodes) if nodes.contains(&node)))
    }

    /// Whether an active fault justifies that `node` stops. A full disk may only prevent a start.
    pub(crate) fn is_halt_expected(&self, node: NodeId) -> bool {
        self.has_fault(|fault| match *fault {
            Fault::FailingDisk(faulty, _) => faulty == node,
            Fault::FullDisk(faulty, _) => faulty == node && self.nodes[&node].process.is_none(),
            _ => false,
        })
    }

    /// Overwrites the first page of each row file of `lane` on node `id`.
    pub fn damage_rows(&mut self, id: NodeId, lane: LaneId) {
        let (node, directory) = (self.get_node_mut(id), format!("lane-{lane}/rows"));
        for name in node.disk.list_files(&directory).expect("the disk works") {
            let file = node.disk.open_file(&format!("{directory}/{name}")).expect("it is listed");
            // Another fault may have made the disk refuse writes.
            _ = file.write_at(0, b"damage");
        }
    }

    fn crash_node(&mut self, node: NodeId, closes_connections: bool) {
        self.get_node_mut(node).stop_count += 1;
        self.stop_node(node, closes_connections);
    }

    fn restart_node(&mut self, node: NodeId) {
        self.get_node_mut(node).stop_count -= 1;
        self.start_node(node);
    }

    fn damage_disk(&mut self, id: NodeId, damage: DiskDamage) {
        self.crash_node(id, true);
        let bit_count = self.random.random_range(1..=8);
        let (now, node) = (self.now, self.get_node_mut(id));
        (node.is_rolled_back, node.damaged_at) = (true, Some(now));
        node.voted_heights.clear();
        match damage {
            DiskDamage::Empty => node.disk.restore_snapshot(&DiskSnapshot::default()),
            DiskDamage::Rollback => node.disk.restore_snapshot(&node.backup),
            DiskDamage::FlippedBits => {
                (0..bit_count).for_each(|_| _ = node.disk.flip_random_bit(""))
            }
            DiskDamage::TruncatedFile => _ = node.disk.truncate_random_file(""),
            DiskDamage::TruncatedWal => {
                let mut names = node.disk.list_files("wal").expect("the disk works");
                names.sort_unstable();
                // The first file holds only the version of the data directory.
                node.disk.truncate_random_file(&format!("wal/{}", names[1]));
            }
        }
    }
}
