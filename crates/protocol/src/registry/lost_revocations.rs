//! The revocations of a history that a recovery has abandoned (journal/decisions/restore-limits.md).

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};

use super::{AdministratorCommand, MembershipChange, Registry, RegistryChange};
use crate::policy::PolicyAction;
use crate::{LaneId, NodeId, PublicKey, RegistryVersion};

/// The effect of the longest known part of an abandoned history. It gives no key a right that it
/// lacked at the recovery, since that part may end before a correction.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LostRevocations {
    /// The version of the recovery's record, at which the two histories first differ.
    pub recovery_version: RegistryVersion,
    /// The last known version of the abandoned history.
    pub abandoned_version: RegistryVersion,
    /// Keys to revoke, each with whether it is admitted until then.
    pub revoked: Vec<(PublicKey, bool)>,
    /// The entries of `revoked` in earlier records whose keys the abandoned history has accepted again.
    pub reverted: Vec<(PublicKey, bool)>,
}

impl Registry {
    /// Returns the change that repeats the revocations of `abandoned`, unless this registry has them,
    /// or those of a longer part of that history.
    pub fn plan_lost_revocations(&self, abandoned: &Self) -> Option<LostRevocations> {
        let pairs = self.records.iter().zip(&abandoned.records);
        let shared_version = pairs.take_while(|(own, other)| own == other).count() as u64;
        let mut changes = self.get_records_after(shared_version).map(|record| &record.change);
        // A replaced administrator key can forge a branch at any version before its replacement.
        changes.next()?.as_recovery()?;
        let recovery_version = shared_version + 1;
        let mut keys = BTreeSet::from_iter(abandoned.policy.list_revoked_keys());
        let mut reverted = BTreeMap::new();
        for change in changes {
            match change {
                RegistryChange::Membership(AdministratorCommand {
                    change: MembershipChange::SetAdministrator(_),
                    ..
                }) if !self.has_known_signers(abandoned) => return None,
                RegistryChange::Policy(command) => {
                    let PolicyAction::SetAdmitted(key, is_admitted) = command.action else {
                        continue;
                    };
                    for owner in self.policy.list_held_owners(key) {
                        reverted.remove(&owner);
                        if is_admitted {
                            keys.remove(&owner);
                        }
                    }
                }
                RegistryChange::LostRevocations(earlier)
                    if earlier.recovery_version == recovery_version =>
                {
                    earlier.reverted.iter().for_each(|(key, _)| _ = reverted.remove(key));
                    reverted.extend(earlier.revoked.iter().copied());
                }
                _ => {}
            }
        }
        reverted.retain(|key, _| !abandoned.policy.is_revoked(key));
        keys.retain(|key| *key != self.administrator() && !self.policy.is_revoked(key));
        let revoked = keys.into_iter().map(|key| (key, self.policy.get_admission(&key).0));
        let change = LostRevocations {
            recovery_version,
            abandoned_version: abandoned.version,
            revoked: revoked.collect(),
            reverted: reverted.into_iter().collect(),
        };
        // A record without keys still outranks the shorter parts of a history with policy commands.
        let mut lost_records = abandoned.get_records_after(shared_version);
        let is_relevant = !change.revoked.is_empty()
            || lost_records.any(|record| matches!(record.change, RegistryChange::Policy(_)));
        (is_relevant && !self.has_lost_revocations(&change)).then_some(change)
    }

    /// Whether this registry has the effect of `change`, or of a longer part of its history.
    pub fn has_lost_revocations(&self, change: &LostRevocations) -> bool {
        let records = self.get_records_after(change.recovery_version);
        let versions = records.filter_map(|record| match &record.change {
            RegistryChange::LostRevocations(earlier) => (earlier.recovery_version
                == change.recovery_version)
                .then_some(earlier.abandoned_version),
            _ => None,
        });
        let known_version = versions.max().unwrap_or(0);
        known_version > change.abandoned_version
            || known_version == change.abandoned_version
                && change.revoked.iter().all(|(key, _)| self.policy.is_revoked(key))
                && change.reverted.iter().all(|(key, _)| !self.policy.get_admission(key).1)
    }

    /// Whether a majority of one of this registry's replica sets, with keys that are not removed, has
    /// certified `other`. A forger of `other` can add storage nodes, but lacks those keys.
    fn has_known_signers(&self, other: &Self) -> bool {
        let Some(proof) = &other.proof else { return false };
        let signatures = &proof.lane_proof.certificate.certificate.signatures;
        let signers = signatures.iter().filter_map(|(signer, _)| other.get_node(*signer).ok());
        let keys = BTreeSet::from_iter(signers.map(|node| node.public_key));
        let has_signed = |id: &&NodeId| {
            self.get_node(**id)
                .is_ok_and(|node| node.can_connect() && keys.contains(&node.public_key))
        };
        let mut sets = self.get_replica_sets(LaneId::CONTROL).iter();
        sets.any(|set| 2 * set.iter().filter(has_signed).count() > set.len())
    }
}
