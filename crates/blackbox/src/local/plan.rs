//! The faults of a local run, and their seeded order.

use std::time::Duration;

use clap::ValueEnum;
use rand::seq::{IteratorRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use veract_protocol::NodeRole::{self, Compute, Scheduler, Storage};

use super::disk_faults::DiskFault;
use super::growth::ADDITION;
use crate::Random;
use crate::dishonest::Behavior;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// Kills one node of the role, or two storage nodes.
    Kill(NodeRole),
    /// Pauses one node of the role, or two storage nodes.
    Pause(NodeRole),
    /// Restarts a storage node without its data.
    EmptyDisk,
    /// Restarts a storage node on an earlier copy of its data.
    OldDisk,
    /// Kills every node at once.
    KillAll,
    /// Kills every node at once, and restarts them with one empty and one old disk: the most that
    /// the restart gate tolerates.
    KillAllAndLoseDisks,
    /// Kills the leader of a lane.
    KillLeader,
    /// Pauses the leader of a lane.
    PauseLeader,
    /// Pauses the followers of a leader, so that compute units execute blocks that only the leader
    /// has. Then kills the storage tier, and restarts the leader without its data.
    LoseUncertifiedBlocks,
    /// The same, and kills that lane's scheduler too. The lost slots are then bound to other entries,
    /// while the other schedulers still propose the messages that the lost entries sent.
    LoseUncertifiedProposals,
    /// Makes a node of the behavior's role dishonest for the rest of the run.
    Dishonest(Behavior),
    /// The leader of a lane cannot write, until it has lost the lane.
    LeaderDisk(DiskFault),
    /// Two of a lane's three validators cannot write, until substitutes have taken over.
    ValidatorDisks(DiskFault),
    /// Starts to add lanes, which the following faults disturb.
    AddLanes,
    /// Beyond the assumptions: three of five storage nodes are down.
    MajorityDown,
    /// Beyond the assumptions: the storage tier restarts without one member.
    IncompleteRestart,
    /// Beyond the assumptions: three storage nodes start on empty disks while the others are down.
    EmptyMajority,
}

impl Fault {
    /// The faults that a plan can repeat.
    pub const REPEATABLE: [Self; 13] = [
        Self::Kill(Scheduler),
        Self::Kill(Compute),
        Self::Kill(Storage),
        Self::Pause(Scheduler),
        Self::Pause(Compute),
        Self::Pause(Storage),
        Self::EmptyDisk,
        Self::OldDisk,
        Self::KillAll,
        Self::KillAllAndLoseDisks,
        Self::MajorityDown,
        Self::IncompleteRestart,
        Self::EmptyMajority,
    ];
}

#[derive(Clone, Debug)]
pub struct FaultPlan {
    pub faults: Vec<Fault>,
    /// The time for each fault: half with the fault, and half without.
    pub interval: Duration,
}

impl FaultPlan {
    /// The length of a plan that has each repeatable fault and two dishonest nodes.
    pub const FULL_LENGTH: usize = Fault::REPEATABLE.len() + 2;

    /// Returns `fault_count` faults from consecutive shuffles of all kinds. Only the first shuffle
    /// has a dishonest scheduler and compute unit, since a committee tolerates one.
    pub fn generate(seed: u64, fault_count: usize, interval: Duration) -> Self {
        let mut random = Random::seed_from_u64(seed);
        let mut faults = Vec::from_iter([Scheduler, Compute].into_iter().filter_map(|role| {
            let behaviors = Behavior::value_variants().iter().copied();
            // The others need a colluder, or failing leaders, to have any effect.
            let behaviors = behaviors.filter(|&behavior| {
                behavior.get_role() == role && (role == Scheduler || behavior.is_provable())
            });
            behaviors.choose(&mut random).map(Fault::Dishonest)
        }));
        let mut shuffled_count = 0;
        while shuffled_count < fault_count {
            faults.extend(Fault::REPEATABLE);
            faults[shuffled_count..].shuffle(&mut random);
            shuffled_count = faults.len();
        }
        faults.truncate(fault_count);
        Self { faults, interval }
    }

    /// Returns this plan with an addition of lanes, at an index in its first half that `seed` selects.
    pub fn with_growth(mut self, seed: u64) -> Self {
        let index = Random::seed_from_u64(!seed).random_range(0..=self.faults.len() / 2);
        self.faults.insert(index, Fault::AddLanes);
        self
    }

    /// Returns this plan with full and hung disks of leaders and validators, at indexes that `seed`
    /// selects. The other faults keep their order.
    pub fn with_disk_faults(mut self, seed: u64) -> Self {
        let mut random = Random::seed_from_u64(seed.rotate_left(32) ^ 1);
        for kind in [DiskFault::Full, DiskFault::Hung] {
            for fault in [Fault::LeaderDisk(kind), Fault::ValidatorDisks(kind)] {
                self.faults.insert(random.random_range(0..=self.faults.len()), fault);
            }
        }
        self
    }

    /// The number of shards that the plan adds.
    pub fn count_added_shards(&self) -> u16 {
        u16::from(self.faults.contains(&Fault::AddLanes))
            * ADDITION.lane_count
            * ADDITION.shards_per_lane
    }

    /// Returns `fault_count` faults that make speculation fail: a compute unit omits its premises,
    /// and then lane leaders fail again and again.
    pub fn generate_leader_faults(fault_count: usize, interval: Duration) -> Self {
        let cycle = [
            Fault::LoseUncertifiedProposals,
            Fault::KillLeader,
            Fault::LoseUncertifiedBlocks,
            Fault::PauseLeader,
        ];
        let faults = [Fault::Dishonest(Behavior::OmitPremises)].into_iter();
        Self {
            faults: faults.chain(cycle.into_iter().cycle()).take(fault_count).collect(),
            interval,
        }
    }
}
