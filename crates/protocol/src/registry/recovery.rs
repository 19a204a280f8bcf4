//! Recoveries: each starts a history that no signature, command or certificate of an earlier one
//! belongs to (docs/replication.md).

use std::{cmp::Ordering, collections::BTreeSet, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};

use super::{Registry, RegistryChange, RegistryRecord, RegistryUpdate};
use crate::{Hash, NetworkId, RecoveryEpoch, RegistryVersion, Result, ensure};

/// Records that storage has continued from logs which may lack certified blocks.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Recovery {
    pub epoch: RecoveryEpoch,
    /// Modules whose records have survived without their blobs. Each is absent until its next upload.
    pub missing_modules: Vec<Hash>,
}

/// The part of the registry from one recovery to the next.
#[derive(Clone, Copy, Debug)]
pub(super) struct History {
    pub epoch: RecoveryEpoch,
    /// That of the recovery's record; 0 in the first history.
    pub first_version: RegistryVersion,
    pub id: NetworkId,
}

/// How one registry relates to another of the same network.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub enum RegistryRelation {
    Equal,
    /// It is an earlier version of the other.
    Earlier,
    /// It is a later version of the other.
    Later,
    /// It has a record that a later recovery in the other has lost.
    Abandoned,
    /// It has a later recovery, which has lost a record of the other.
    Recovered,
    /// They have different records without a recovery that explains it.
    Forked,
}

impl Registry {
    pub fn recovery_epoch(&self) -> RecoveryEpoch {
        self.get_history_at(self.version).epoch
    }

    /// The epoch of the last [`RegistryChange::Restore`]; 0 without one.
    pub fn restore_epoch(&self) -> RecoveryEpoch {
        self.restore_epoch
    }

    /// The version that recorded the last recovery; 0 without one.
    pub fn recovery_version(&self) -> RegistryVersion {
        self.get_history_at(self.version).first_version
    }

    /// What takes the place of the network id in the signatures of compute units and of commands:
    /// the hash of the last recovery's record, or without one the network id.
    pub fn history_id(&self) -> NetworkId {
        self.get_history_id_at(self.version)
    }

    pub fn get_history_id_at(&self, version: RegistryVersion) -> NetworkId {
        self.get_history_at(version).id
    }

    /// The ids of the current history and of those that it continues, latest first.
    pub fn history_ids(&self) -> impl Iterator<Item = NetworkId> {
        self.histories.iter().rev().map(|history| history.id)
    }

    /// Returns what this registry is to `other`. No version number can tell that: an abandoned
    /// history may have as many versions as the recovered one, or more.
    pub fn compare_with(&self, other: &Self) -> RegistryRelation {
        // Equal records have equal predecessors, so the last one that both have decides.
        let index = self.version.min(other.version).checked_sub(1).map(|index| index as usize);
        if index.is_none_or(|index| self.records[index] == other.records[index]) {
            return match self.version.cmp(&other.version) {
                Ordering::Less => RegistryRelation::Earlier,
                Ordering::Equal => RegistryRelation::Equal,
                Ordering::Greater => RegistryRelation::Later,
            };
        }
        match self.recovery_epoch().cmp(&other.recovery_epoch()) {
            Ordering::Less => RegistryRelation::Abandoned,
            Ordering::Equal => RegistryRelation::Forked,
            Ordering::Greater => RegistryRelation::Recovered,
        }
    }

    /// Whether this registry replaces `other`. Of two forks, the longer one does.
    pub fn is_later_than(&self, other: &Self) -> bool {
        match self.compare_with(other) {
            RegistryRelation::Forked => self.version > other.version,
            relation => matches!(relation, RegistryRelation::Later | RegistryRelation::Recovered),
        }
    }

    /// Whether one of the two registries is a version of the other.
    pub fn is_compatible_with(&self, other: &Self) -> bool {
        use RegistryRelation::{Earlier, Equal, Later};
        matches!(self.compare_with(other), Earlier | Equal | Later)
    }

    pub fn get_records_after(
        &self,
        version: RegistryVersion,
    ) -> impl Iterator<Item = &RegistryRecord> {
        (version..self.version).map(|index| &*self.records[index as usize])
    }

    /// Returns the update from genesis to this version, if an update has produced this version.
    pub fn to_update(&self) -> Option<RegistryUpdate> {
        self.build_update_after(0)
    }

    /// Like [`Self::to_update`], with only the records after `base_version`, if there are any.
    pub fn build_update_after(&self, base_version: RegistryVersion) -> Option<RegistryUpdate> {
        let proof = self.proof.as_deref().filter(|_| base_version < self.version)?.clone();
        let records = self.get_records_after(base_version).cloned().collect();
        Some(RegistryUpdate { base_version, records, proof })
    }

    /// Like [`Self::apply_update`], and also leaves this history for a later one that `update`
    /// holds from genesis on. A replaced administrator key can forge such an update, so it must
    /// come from a storage node that this registry admits.
    pub fn apply_storage_update(&self, update: &RegistryUpdate) -> Result<Self> {
        let is_later_recovery = |record: &RegistryRecord| {
            record
                .change
                .as_recovery()
                .is_some_and(|recovery| recovery.epoch > self.recovery_epoch())
        };
        match update.base_version == 0 && update.records.iter().any(is_later_recovery) {
            true => Self::new(self.genesis().clone())?.apply_update(update),
            false => self.apply_update(update),
        }
    }

    /// Starts the history of `recovery`, whose record is the last.
    pub(super) fn apply_recovery(mut self, recovery: &Recovery) -> Result<Self> {
        let (epoch, previous) = (recovery.epoch, self.recovery_epoch());
        ensure!(epoch > previous, Malformed, "recovery epoch {epoch} is not above {previous}");
        let id = NetworkId(self.last_record_hash.0);
        Arc::make_mut(&mut self.histories).push(History { epoch, first_version: self.version, id });
        let modules = recovery.missing_modules.iter().copied();
        let mut lost = BTreeSet::from_iter(modules.filter(|module| self.has_module(*module)));
        lost.iter().for_each(|module| self.toggle_module(*module));
        // Only the last upload of a module counts: a recovery has subtracted each earlier one.
        let owners = self.records.iter().rev().filter_map(|record| match &record.change {
            RegistryChange::OwnedModule(module, owner) => lost.remove(module).then_some(*owner),
            RegistryChange::Module(module) => {
                lost.remove(module);
                None
            }
            _ => None,
        });
        self.policy.remove_lost_usage(self.version, owners);
        Ok(self)
    }

    fn get_history_at(&self, version: RegistryVersion) -> &History {
        let count = self.histories.partition_point(|history| history.first_version <= version);
        &self.histories[count - 1]
    }
}
