//! Applies registry records to the policy.

use super::{
    Bound, Bounds, OwnerLimits, OwnerPolicy, Pause, Policy, PolicyAction, PolicyCommand,
    ProcessPolicy, Scope, UNPACED_COMMAND_COUNT_PER_OWNER, UNPACED_OWNER_COMMAND_COUNT, Usage,
    describe_unadmitted_key,
};
use crate::{LostRevocations, NetworkId, ProcessId, PublicKey, RegistryVersion, Result, ensure};

impl Policy {
    /// Whether `command` is the last one of its signer.
    pub fn has_command(&self, command: &PolicyCommand) -> bool {
        self.find_owner(&command.signer).is_some_and(|policy| {
            policy.last_signature == Some(command.signature)
                && policy.command_count.checked_sub(1) == Some(command.sequence)
        })
    }

    /// Whether recording `usage` for `owner` would change no rule.
    pub fn has_usage(&self, owner: &PublicKey, usage: Usage) -> bool {
        match (usage, self.find_owner(owner)) {
            (Usage::Runaway(runaway), policy) => {
                policy.is_some_and(|policy| policy.runaways.contains(&runaway))
            }
            (Usage::Processes { .. }, None) => true,
            (Usage::Processes { process_count, shard_count }, Some(policy)) => {
                let reaches_limit =
                    policy.limits.max_processes.is_some_and(|limit| process_count >= limit);
                (policy.is_at_process_limit() || !reaches_limit)
                    && (policy.limits.bytes_per_second.is_none()
                        || shard_count <= policy.shard_count)
            }
        }
    }

    /// After an error the policy is unspecified.
    pub(crate) fn apply_command(
        &mut self,
        history_id: NetworkId,
        version: RegistryVersion,
        command: &PolicyCommand,
    ) -> Result<()> {
        let PolicyCommand { signer, sequence, action, signature } = *command;
        command.verify_signature(history_id)?;
        let expected = self.get_next_sequence(&signer);
        ensure!(
            sequence == expected,
            Malformed,
            "command sequence of key {signer} is {sequence}, expected {expected}"
        );
        if signer != self.administrator {
            self.authorize_owner(signer, action)?;
            self.owner_command_count += 1;
        } else {
            self.record_administrator_action(version, action);
        }
        self.verify_acceptance(history_id, command)?;
        self.update_owner(signer, |policy| {
            (policy.command_count, policy.last_signature) = (sequence + 1, Some(signature));
            policy.last_command_version = version;
        });
        self.version = version;
        for (signer, action) in self.expand_action(signer, action) {
            self.record_pause_period(signer, action);
            self.apply_action(signer, action)?;
        }
        Ok(())
    }

    pub(crate) fn apply_usage(&mut self, version: RegistryVersion, owner: PublicKey, usage: Usage) {
        self.version = version;
        self.update_owner(owner, |policy| match usage {
            Usage::Runaway(runaway) => _ = policy.runaways.insert(runaway),
            Usage::Processes { process_count, shard_count } => {
                policy.process_count = process_count.max(policy.process_count);
                policy.shard_count = shard_count.max(policy.shard_count);
            }
        });
    }

    pub(crate) fn apply_lost_revocations(
        &mut self,
        version: RegistryVersion,
        change: &LostRevocations,
    ) {
        self.version = version;
        change.revoked.iter().for_each(|(key, _)| self.set_admitted(*key, false));
        for &(key, is_admitted) in &change.reverted {
            self.record_permission_change(version, self.get_holder(&key));
            self.update_owner(key, |policy| {
                (policy.is_admitted, policy.is_revoked) = (is_admitted, false)
            })
        }
    }

    /// Returns whether `key` itself was admitted, and whether it was revoked.
    pub(crate) fn get_admission(&self, key: &PublicKey) -> (bool, bool) {
        let policy = self.find_owner(key);
        policy.map(|policy| (policy.is_admitted, policy.is_revoked)).unwrap_or_default()
    }

    pub(crate) fn list_revoked_keys(&self) -> impl Iterator<Item = PublicKey> {
        self.owners.keys().copied().filter(|key| self.is_revoked(key))
    }

    /// Counts a new module of `owner`, or an anonymous one, unless the policy refuses it.
    pub(crate) fn add_module(&mut self, owner: Option<PublicKey>) -> Result<()> {
        self.check_upload(owner)?;
        if let Some(owner) = owner {
            self.update_owner(owner, |policy| policy.module_count += 1);
        }
        Ok(())
    }

    /// Applies the recovery at `version`, which has lost one module of each of `module_owners`. It may
    /// have lost any process, so compute units report all process counts again.
    pub(crate) fn remove_lost_usage(
        &mut self,
        version: RegistryVersion,
        module_owners: impl Iterator<Item = PublicKey>,
    ) {
        for owner in module_owners {
            self.update_owner(owner, |policy| policy.module_count -= 1);
        }
        let counted = self.owners.iter().filter(|(_, policy)| policy.process_count > 0);
        for owner in Vec::from_iter(counted.map(|(owner, _)| *owner)) {
            self.version = version;
            self.update_owner(owner, |policy| (policy.process_count, policy.shard_count) = (0, 0));
        }
    }

    pub(super) fn set_admitted(&mut self, key: PublicKey, is_admitted: bool) {
        self.has_revocations |= !is_admitted;
        self.update_owner(key, |policy| {
            (policy.is_admitted, policy.is_revoked) = (is_admitted, !is_admitted)
        })
    }

    /// Whether `signer`, which is not admitted, may have processes that it needs to stop or protect.
    fn is_former_owner(&self, signer: &PublicKey) -> bool {
        // Stored commands of earlier releases may be of a revoked key. `check_new_command` refuses new ones.
        // Any key can claim to own a process of the open period, so those claims have a total.
        self.find_owner(signer).is_some_and(|policy| policy.is_revoked)
            || (self.has_been_open && self.owner_command_count < UNPACED_OWNER_COMMAND_COUNT)
    }

    fn authorize_owner(&self, signer: PublicKey, action: PolicyAction) -> Result<()> {
        self.check_unreplaced(signer)?;
        let is_remedy = !matches!(action, PolicyAction::Unthrottle(_));
        let may_sign =
            |owner| self.is_admitted(&owner) || (is_remedy && self.is_former_owner(&owner));
        ensure!(
            self.list_held_owners(signer).any(may_sign),
            Unauthorized,
            "{}",
            describe_unadmitted_key(signer)
        );
        // This lets the administrator stop a key that floods the registry. Its processes are stopped too.
        ensure!(
            self.find_owner(&signer).is_none_or(|policy| {
                !policy.is_paused_by_administrator
                    || policy.command_count < UNPACED_COMMAND_COUNT_PER_OWNER
            }),
            Unauthorized,
            "key {signer} has signed {UNPACED_COMMAND_COUNT_PER_OWNER} policy commands or more, \
             and signs no others while the administrator pauses its processes"
        );
        let pause = match action.get_scope() {
            Some(Scope::Process(process)) => self.find_pause(process, Some(signer)),
            Some(Scope::Owner(owner)) => {
                ensure!(
                    self.get_holder(&owner) == signer,
                    Unauthorized,
                    "key {signer} is neither owner {owner} nor the administrator"
                );
                self.find_owner_pause(owner)
            }
            None => {
                let reason = format!("key {signer} is not the administrator key");
                return Err(crate::Error::Unauthorized(reason));
            }
        };
        if let (PolicyAction::Resume(_), Some(pause @ Pause { is_by_administrator, .. })) =
            (action, pause)
        {
            ensure!(!is_by_administrator, Unauthorized, "{pause}, who alone can lift that pause");
        }
        Ok(())
    }

    fn apply_action(&mut self, signer: PublicKey, action: PolicyAction) -> Result<()> {
        let is_administrator = signer == self.administrator;
        match action {
            PolicyAction::Pause(Scope::Process(process)) => {
                self.update_process(process, signer, |policy| policy.is_paused = true)
            }
            PolicyAction::Resume(Scope::Process(process)) => {
                for other in self.list_signers(process) {
                    if is_administrator || other == signer {
                        self.update_process(process, other, |policy| policy.is_paused = false);
                    }
                }
            }
            PolicyAction::Pause(Scope::Owner(owner)) => {
                self.update_owner(owner, |policy| match is_administrator {
                    true => policy.is_paused_by_administrator = true,
                    false => policy.is_paused_by_owner = true,
                })
            }
            PolicyAction::Resume(Scope::Owner(owner)) => self.update_owner(owner, |policy| {
                policy.is_paused_by_owner = false;
                policy.is_paused_by_administrator &= !is_administrator;
            }),
            PolicyAction::SetStrangerBounds(scope, values) => {
                let bounds = values.map(|values| Bounds::new(values, Bound::Unlimited));
                self.change_bounds(signer, scope, |_| bounds.unwrap_or_default())
            }
            PolicyAction::UpdateStrangerBounds(scope, values) => {
                let changed = Bounds::new(values, Bound::Inherited);
                self.change_bounds(signer, scope, |kept| changed.inherit_from(kept))
            }
            PolicyAction::ResetStrangerBounds(scope) => self.reset_bounds(signer, scope),
            PolicyAction::Unthrottle(owner) => {
                self.update_owner(owner, |policy| policy.runaways.clear())
            }
            PolicyAction::SetLimits(owner, limits) => {
                ensure!(
                    limits.bytes_per_second != Some(0) && limits.max_cascade_bytes != Some(0),
                    Malformed,
                    "bytes_per_second and max_cascade_bytes must be positive"
                );
                self.update_owner(owner, |policy| policy.limits = limits)
            }
            PolicyAction::UpdateLimits(owner, changed) => {
                let kept = self.find_owner(&owner).map(|rules| rules.limits).unwrap_or_default();
                let limits = OwnerLimits {
                    bytes_per_second: changed.bytes_per_second.or(kept.bytes_per_second),
                    max_processes: changed.max_processes.or(kept.max_processes),
                    max_modules: changed.max_modules.or(kept.max_modules),
                    max_cascade_bytes: changed.max_cascade_bytes.or(kept.max_cascade_bytes),
                };
                self.apply_action(signer, PolicyAction::SetLimits(owner, limits))?
            }
            PolicyAction::SetAdmitted(key, is_admitted) => {
                key.validate()?;
                self.set_admitted(key, is_admitted)
            }
            PolicyAction::TransferOwner { old, new } => {
                self.apply_unaccepted_transfer(is_administrator, old, new)?
            }
            PolicyAction::TransferOwnerV2 { old, new, .. } => {
                self.apply_transfer(is_administrator, old, new)?
            }
            PolicyAction::SetClosed(is_closed) => {
                (self.is_closed, self.has_been_open) = (is_closed, self.has_been_open || !is_closed)
            }
        }
        Ok(())
    }

    pub(super) fn update_owner(&mut self, owner: PublicKey, update: impl FnOnce(&mut OwnerPolicy)) {
        let policy = self.owners.entry(owner).or_default();
        update(policy);
        let is_restricted = policy.is_paused_by_administrator
            || policy.is_paused_by_owner
            || policy.limits != OwnerLimits::default()
            || policy.stranger_bounds.is_set()
            || policy.administrator_stranger_bounds.is_set()
            || !policy.runaways.is_empty();
        match is_restricted {
            true => self.restricted_owners.insert(owner),
            false => self.restricted_owners.remove(&owner),
        };
    }

    pub(super) fn update_process(
        &mut self,
        process: ProcessId,
        signer: PublicKey,
        update: impl FnOnce(&mut ProcessPolicy),
    ) {
        let mut policy = self.processes.remove(&(process, signer)).unwrap_or_default();
        let was_paused = policy.is_paused;
        update(&mut policy);
        self.update_owner(signer, |rules| {
            rules.paused_process_count += u64::from(policy.is_paused);
            rules.paused_process_count -= u64::from(was_paused);
        });
        if policy != ProcessPolicy::default() {
            self.processes.insert((process, signer), policy);
        }
    }
}
