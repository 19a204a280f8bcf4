//! Gives the rights of an owner to another key.
//!
//! Logs name a process's owner for ever, and its children inherit that name. So every rule, meter and
//! limit stays under that name, and the registry records which key *holds* it. A holder's command applies
//! once for each owner that it holds, and so does the administrator's command about that holder. The new
//! key or the administrator therefore signs each transfer: anyone could otherwise borrow its admission.

use std::collections::{BTreeMap, BTreeSet};

use super::{OwnerLimits, Policy, PolicyAction, PolicyCommand, Scope};
use crate::{
    Action, ClientMessage, Controller, Domain, Error, Hash, NetworkId, PublicKey, Result, ensure,
    hash_value,
};

/// The owners that one key can receive without the administrator. It bounds the work of one command.
pub const MAX_RECEIVED_OWNER_COUNT: u64 = 32;

impl PolicyAction {
    /// Returns the key whose rules it changes.
    fn get_owner_mut(&mut self) -> Option<&mut PublicKey> {
        match self {
            Self::Pause(scope)
            | Self::Resume(scope)
            | Self::SetStrangerBounds(scope, _)
            | Self::UpdateStrangerBounds(scope, _)
            | Self::ResetStrangerBounds(scope) => match scope {
                Scope::Owner(owner) => Some(owner),
                Scope::Process(_) => None,
            },
            Self::Unthrottle(owner)
            | Self::SetLimits(owner, _)
            | Self::UpdateLimits(owner, _)
            | Self::SetAdmitted(owner, _) => Some(owner),
            Self::SetClosed(_) | Self::TransferOwner { .. } | Self::TransferOwnerV2 { .. } => None,
        }
    }
}

impl Policy {
    /// Returns the key that has the rights of `owner`, which is `owner` unless it was transferred.
    pub fn get_holder(&self, owner: &PublicKey) -> PublicKey {
        self.find_successor(owner).unwrap_or(*owner)
    }

    /// Returns the holder of `key` if that is another key. `key` then has only the rights of a stranger.
    pub fn find_successor(&self, key: &PublicKey) -> Option<PublicKey> {
        self.has_revocations.then(|| self.find_owner(key)?.successor).flatten()
    }

    /// Returns `key`, followed by the owners that were transferred to it.
    pub fn list_held_owners(&self, key: PublicKey) -> impl Iterator<Item = PublicKey> {
        let held = self.find_owner(&key).into_iter().flat_map(|rules| &rules.held_owners);
        [key].into_iter().chain(held.copied())
    }

    /// Returns the owners that a transfer of `old` to `new` moves: `old` and those that it holds. If `old`
    /// was replaced, the administrator also takes back those that it held then, whoever holds them now.
    /// It omits those that `new` has held, so that a repetition undoes no later transfer.
    pub fn list_transferred_owners(
        &self,
        old: PublicKey,
        new: PublicKey,
        is_administrator: bool,
    ) -> Vec<PublicKey> {
        let rules = self.find_owner(&old).filter(|_| is_administrator);
        let former_owners = (rules.into_iter().flat_map(|rules| &rules.former_owners))
            .filter(|owner| !self.owners[*owner].linked_keys.contains(&new));
        self.list_held_owners(old).chain(former_owners.copied()).collect()
    }

    /// Maps to its holder each key that has held an owner of `holder`, or that such an owner has held,
    /// unless `holder` has it. The key of a thief, and what that thief keeps, are among them.
    pub fn list_other_holders(&self, holder: PublicKey) -> BTreeMap<PublicKey, PublicKey> {
        let held = self.list_held_owners(holder).filter_map(|owner| self.find_owner(&owner));
        let linked = held.flat_map(|rules| &rules.linked_keys);
        let holders = linked.map(|key| (*key, self.get_holder(key)));
        holders.filter(|(_, other)| *other != holder).collect()
    }

    /// Returns what `new` signs to accept the next transfer of `old`.
    pub fn compute_acceptance_digest(&self, old: PublicKey, new: PublicKey) -> Hash {
        let transfer_count = self.find_owner(&old).map_or(0, |rules| rules.transfer_count);
        hash_value(Domain::TransferAcceptance, &(old, new, transfer_count))
    }

    pub(super) fn verify_acceptance(
        &self,
        history_id: NetworkId,
        command: &PolicyCommand,
    ) -> Result<()> {
        let PolicyAction::TransferOwnerV2 { old, new, acceptance } = command.action else {
            return Ok(());
        };
        let is_valid = acceptance.map_or(command.signer == self.administrator, |signature| {
            new.verify(history_id, self.compute_acceptance_digest(old, new), &signature).is_ok()
        });
        ensure!(
            is_valid,
            Unauthorized,
            "key {new} has not signed this transfer of owner {old}; unless the administrator \
             transfers, pass the new key itself or its signer, on the command line with --new-key or \
             --new-signer-command"
        );
        Ok(())
    }

    /// Refuses a `TransferOwner`, and a transfer after which no key would have the owner's rights.
    pub(super) fn check_new_transfer(&self, action: PolicyAction) -> Result<()> {
        match action {
            PolicyAction::TransferOwner { new, .. } => Err(Error::Unauthorized(format!(
                "the action transfer_owner, which key {new} has not signed, applies only in stored \
                 records; use transfer_owner_v2"
            ))),
            PolicyAction::TransferOwnerV2 { new, .. } if self.is_revoked(&new) => {
                Err(Error::Unauthorized(self.describe_revoked_key(new)))
            }
            _ => Ok(()),
        }
    }

    /// Whether `message` only passes control from a replaced key to its holder, which a thief may do too.
    pub(super) fn is_control_hand_over(&self, message: &ClientMessage) -> bool {
        self.find_successor(&message.sender).is_some_and(|holder| {
            *message.body.action() == Action::SetController(Some(Controller::Key(holder)))
                && message.body.payload.is_empty()
        })
    }

    /// Returns the signers and actions as which the authorized `action` of `signer` applies.
    pub(super) fn expand_action(
        &self,
        signer: PublicKey,
        mut action: PolicyAction,
    ) -> Vec<(PublicKey, PolicyAction)> {
        let is_administrator = signer == self.administrator;
        let subject = match action.get_owner_mut().copied() {
            Some(owner) => owner,
            None if is_administrator || action.is_transfer() => {
                return vec![(signer, action)];
            }
            // The registry does not know the owner of a process.
            None => signer,
        };
        let owners = self.list_held_owners(subject);
        let build_step = |owner| {
            action.get_owner_mut().into_iter().for_each(|named| *named = owner);
            (if is_administrator { signer } else { owner }, action)
        };
        // A transferred key may have become the administrator's since.
        owners
            .filter(|owner| is_administrator || *owner != self.administrator)
            .map(build_step)
            .collect()
    }

    /// Applies a `TransferOwnerV2`.
    pub(super) fn apply_transfer(
        &mut self,
        is_administrator: bool,
        old: PublicKey,
        new: PublicKey,
    ) -> Result<()> {
        let moved = self.list_transferred_owners(old, new, is_administrator);
        // Owners that a stranger may have imposed on `old` must not prevent its replacement.
        let is_counted =
            |owner: &&PublicKey| **owner == old || !self.owners[*owner].has_unaccepted_transfer;
        let added_count = moved.iter().filter(is_counted).count();
        self.move_owners(is_administrator, (old, new), &moved, added_count)?;
        // The administrator's own admission is implicit, and ends with its rotation.
        if is_administrator && new == self.administrator {
            moved.iter().for_each(|owner| self.set_admitted(*owner, true));
        }
        Ok(())
    }

    /// Applies a `TransferOwner`.
    pub(super) fn apply_unaccepted_transfer(
        &mut self,
        is_administrator: bool,
        old: PublicKey,
        new: PublicKey,
    ) -> Result<()> {
        let moved = Vec::from_iter(self.list_held_owners(old));
        for owner in &moved {
            self.update_owner(*owner, |rules| rules.has_unaccepted_transfer |= !is_administrator);
        }
        self.move_owners(is_administrator, (old, new), &moved, moved.len())
    }

    /// Makes `new` the holder of `moved`, which includes `old`, and charges it `added_count` owners.
    fn move_owners(
        &mut self,
        is_administrator: bool,
        (old, new): (PublicKey, PublicKey),
        moved: &[PublicKey],
        added_count: usize,
    ) -> Result<()> {
        new.validate()?;
        ensure!(old != new, Malformed, "the old and the new key are both {old}");
        ensure!(
            old != self.administrator,
            Malformed,
            "key {old} is the administrator's; first run `veract network rotate-administrator`"
        );
        ensure!(
            self.find_successor(&new).is_none(),
            Malformed,
            "key {new} was itself replaced, and never regains a right"
        );
        let received_count = self.find_owner(&new).map_or(0, |rules| rules.received_owner_count)
            + added_count as u64;
        ensure!(
            is_administrator || received_count <= MAX_RECEIVED_OWNER_COUNT,
            Unauthorized,
            "key {new} would have received {received_count} owners; above \
             {MAX_RECEIVED_OWNER_COUNT}, only the administrator transfers"
        );
        self.has_revocations = true;
        if self.find_successor(&old).is_none() {
            self.update_owner(old, |rules| rules.former_owners = rules.held_owners.clone());
        }
        // A command of any of these keys that was refused before must not apply now.
        let holders = moved.iter().map(|owner| self.get_holder(owner)).chain([new]);
        for key in BTreeSet::from_iter(holders) {
            self.record_permission_change(self.version, key);
        }
        for owner in moved {
            self.update_owner(self.get_holder(owner), |rules| _ = rules.held_owners.remove(owner));
            self.update_owner(new, |rules| {
                rules.held_owners.insert(*owner);
                rules.linked_keys.insert(*owner);
            });
            self.update_owner(*owner, |rules| {
                rules.successor = Some(new);
                rules.linked_keys.insert(new);
                rules.transfer_count += 1;
            });
        }
        self.update_owner(new, |rules| rules.received_owner_count = received_count);
        if is_administrator {
            self.share_admission(old, new, moved);
        }
        Ok(())
    }

    /// An owner's own transfer admits no key, since each admitted key has its own limits.
    fn share_admission(&mut self, old: PublicKey, new: PublicKey, moved: &[PublicKey]) {
        let [old_rules, new_rules] = [old, new].map(|key| self.owners[&key].clone());
        if !new_rules.is_revoked && (old_rules.is_admitted || new_rules.is_admitted) {
            moved.iter().chain([&new]).for_each(|key| self.set_admitted(*key, true));
        }
        if !new_rules.is_admitted && new_rules.limits == OwnerLimits::default() {
            self.update_owner(new, |rules| rules.limits = old_rules.limits);
        }
    }
}
