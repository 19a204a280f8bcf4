//! Evidence of how far a lane extends.
//!
//! One replica's height may be any age, and so may the highest certified height among a majority,
//! whose members can all lack the last certificate. Every certified block is in the log of one of
//! them, however. So each reports the end of its log, once that is certified.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Height, LaneId, NodeId, RecoveryEpoch, Registry, RegistryVersion, Result, ensure};

/// A prefix of a lane in one history of the network. The default is the empty prefix.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LanePrefix {
    pub recovery_epoch: RecoveryEpoch,
    pub height: Height,
}

impl LanePrefix {
    /// Whether a replica that holds this prefix may answer a read that needs `minimum`.
    pub fn covers(self, minimum: Self) -> bool {
        self.recovery_epoch >= minimum.recovery_epoch && self.height >= minimum.height
    }
}

/// A certified prefix with every block for which a replica had voted when the request arrived.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LaneTip {
    pub prefix: LanePrefix,
    /// As in [`crate::LaneReport`].
    pub membership: u32,
    /// As in [`crate::LaneReport`].
    pub registry_version: RegistryVersion,
}

/// A prefix of a lane with every block that was certified before a [`TipCollector`] sent its first
/// request. Whatever claims to be complete or current takes this type.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ConfirmedHeight {
    prefix: LanePrefix,
    registry_version: RegistryVersion,
}

impl ConfirmedHeight {
    pub fn height(self) -> Height {
        self.prefix.height
    }

    pub fn prefix(self) -> LanePrefix {
        self.prefix
    }

    /// A version that has every lane with a process. Every lane requires the version of an addition
    /// before the added lanes open.
    pub fn registry_version(self) -> RegistryVersion {
        self.registry_version
    }

    /// For a data source that is the only copy of its lanes.
    #[cfg(feature = "testing")]
    pub fn assume_height(height: Height) -> Self {
        Self { prefix: LanePrefix { recovery_epoch: 0, height }, registry_version: 0 }
    }
}

/// Collects the tips of one lane until they give a [`ConfirmedHeight`].
#[derive(Clone, Debug)]
pub struct TipCollector {
    lane: LaneId,
    tips: BTreeMap<NodeId, LaneTip>,
}

impl TipCollector {
    pub fn new(lane: LaneId) -> Self {
        Self { lane, tips: BTreeMap::new() }
    }

    /// Adds the `tip` that `replica` has sent on an authenticated connection. It fails retryably for
    /// a tip of another history than that of `registry`.
    pub fn add_tip(&mut self, registry: &Registry, replica: NodeId, tip: LaneTip) -> Result<()> {
        let (epoch, known_epoch) = (tip.prefix.recovery_epoch, registry.recovery_epoch());
        ensure!(
            epoch >= known_epoch,
            Unavailable,
            "replica has missed the recovery of epoch {known_epoch}"
        );
        ensure!(epoch == known_epoch, StaleRegistry, "the recovery of epoch {epoch} is unknown");
        ensure!(
            (tip.membership as usize) < registry.get_replica_sets(self.lane).len(),
            StaleRegistry,
            "lane {} has no replica set {}",
            self.lane,
            tip.membership
        );
        self.tips.insert(replica, tip);
        Ok(())
    }

    /// Returns the highest tip, if the tips in the history of `registry` include a majority of the
    /// latest replica set that any of them names.
    pub fn find_confirmation(&self, registry: &Registry) -> Option<ConfirmedHeight> {
        let tips = (self.tips.iter())
            .filter(|(_, tip)| tip.prefix.recovery_epoch == registry.recovery_epoch());
        let membership = tips.clone().map(|(_, tip)| tip.membership).max()?;
        let replicas = registry.get_replica_sets(self.lane).get(membership as usize)?;
        let count = tips.clone().filter(|(replica, _)| replicas.contains(replica)).count();
        let (_, &LaneTip { prefix, registry_version, .. }) =
            tips.max_by_key(|(_, tip)| tip.prefix.height)?;
        (count > replicas.len() / 2).then_some(ConfirmedHeight { prefix, registry_version })
    }
}
