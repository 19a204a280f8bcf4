//! Gives the rights of an owner to another key.
//!
//! Logs name a process's owner for ever, and its children inherit that name. So every rule, meter and
//! limit stays under that name, and the registry records which key *holds* it. A holder's command applies
//! once for each owner that it holds. Owners are never merged, because the new key does not consent:
//! anyone could otherwise impose a pause or a limit on another owner, or borrow its admission.

use super::{OwnerLimits, Policy, PolicyAction, Scope};
use crate::{Action, ClientMessage, Controller, PublicKey, RegistryVersion, Result, ensure};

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
            Self::SetClosed(_) | Self::TransferOwner { .. } => None,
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
            None if is_administrator || matches!(action, PolicyAction::TransferOwner { .. }) => {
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

    /// Applies a transfer that the holder of `old` or the administrator has signed.
    pub(super) fn transfer_owner(
        &mut self,
        version: RegistryVersion,
        is_administrator: bool,
        old: PublicKey,
        new: PublicKey,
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
        let (previous_holder, moved) =
            (self.get_holder(&old), Vec::from_iter(self.list_held_owners(old)));
        let received_count = self.find_owner(&new).map_or(0, |rules| rules.received_owner_count)
            + moved.len() as u64;
        ensure!(
            is_administrator || received_count <= MAX_RECEIVED_OWNER_COUNT,
            Unauthorized,
            "key {new} would have received {received_count} owners; above \
             {MAX_RECEIVED_OWNER_COUNT}, only the administrator transfers"
        );
        self.has_revocations = true;
        for owner in &moved {
            self.update_owner(previous_holder, |rules| _ = rules.held_owners.remove(owner));
            self.update_owner(new, |rules| _ = rules.held_owners.insert(*owner));
            self.update_owner(*owner, |rules| rules.successor = Some(new));
        }
        self.update_owner(new, |rules| rules.received_owner_count = received_count);
        // A command of either key that was refused before must not apply now.
        [previous_holder, new]
            .into_iter()
            .for_each(|key| self.record_permission_change(version, key));
        if is_administrator {
            self.share_admission(old, new, &moved);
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
