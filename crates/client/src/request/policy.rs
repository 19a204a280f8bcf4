//! Changes the policy, and explains its effects.

use std::time::Duration;

use futures::future::try_join_all;
use veract_packets::{ProcessFilter, Request, Response};
use veract_protocol::policy::{Policy, PolicyAction, PolicyCommand, PolicyConfirmation, Scope};
use veract_protocol::{
    Assignment, ClientMessage, Error, LaneId, ProcessId, PublicKey, Registry, RegistryChange,
    RegistryVersion, Slot,
};

use super::Requester;
use crate::signer::sign_policy_command;
use crate::{ClientError, Result, Signer};

/// The longest time by which an error is delayed to name its cause.
const EXPLANATION_TIMEOUT: Duration = Duration::from_millis(500);
const EFFECT_TIMEOUT: Duration = Duration::from_millis(1_500);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// Messages may reach an id before its spawn.
const MAX_SPAWN_SEARCH_SLOT: Slot = 64;

impl Requester {
    /// Holds the outboxes and timers of `scope`, and makes it refuse client messages. `key` is the
    /// owner's or the administrator's.
    pub async fn pause(&self, key: &dyn Signer, scope: Scope) -> Result<RegistryVersion> {
        self.change_policy(key, PolicyAction::Pause(scope)).await
    }

    pub async fn resume(&self, key: &dyn Signer, scope: Scope) -> Result<RegistryVersion> {
        self.change_policy(key, PolicyAction::Resume(scope)).await
    }

    /// Signs and applies `action`, and returns a registry version that includes it.
    pub async fn change_policy(
        &self,
        key: &dyn Signer,
        action: PolicyAction,
    ) -> Result<RegistryVersion> {
        self.change_policy_with(key, |_| action).await
    }

    /// Like [`Self::change_policy`], with the action that `build_action` derives from the current
    /// policy. It is called again if another command of `key` comes first.
    pub async fn change_policy_with(
        &self,
        key: &dyn Signer,
        mut build_action: impl FnMut(&Policy) -> PolicyAction,
    ) -> Result<RegistryVersion> {
        let signer = key.public_key();
        // Under an old sequence number, an equal earlier command would pass for this one.
        let mut registry = self.get_current_registry().await?;
        loop {
            let (network_id, version) = (registry.network_id(), registry.version());
            let sequence = registry.policy().get_next_sequence(&signer);
            let action = build_action(registry.policy());
            let command = sign_policy_command(registry.history_id(), key, sequence, action).await?;
            let digest = PolicyConfirmation::compute_digest(&command, version);
            let signature = key.sign_digest(network_id, digest).await?;
            let confirmation = PolicyConfirmation { registry_version: version, signature };
            let outcome =
                self.submit_confirmed_policy_command(command.clone(), Some(confirmation)).await;
            let history_id = std::mem::replace(&mut registry, self.registry()).history_id();
            // The command may have applied in the history that a recovery has abandoned.
            if registry.history_id() != history_id {
                return outcome;
            }
            // A concurrent command may have taken the sequence number, or voided the confirmation.
            let is_overtaken = registry.policy().get_next_sequence(&signer) > sequence
                || registry.policy().check_permission_version(&command, Some(version)).is_err();
            if !(is_overtaken && matches!(outcome, Err(ClientError::Rejected(_)))) {
                return outcome;
            }
        }
    }

    /// Like [`Self::submit_confirmed_policy_command`], without a confirmation.
    pub async fn submit_policy_command(&self, command: PolicyCommand) -> Result<RegistryVersion> {
        self.submit_confirmed_policy_command(command, None).await
    }

    /// Applies `command`, and returns a registry version that includes it. Repeating the call is safe.
    /// It needs a `confirmation` if its signer's permissions have changed since its last command.
    ///
    /// A pause or transfer returns once its lanes enforce it, after about 2 s, and otherwise times out. A
    /// resumption waits up to 1.5 s until its processes have handled their deferred messages.
    pub async fn submit_confirmed_policy_command(
        &self,
        command: PolicyCommand,
        confirmation: Option<PolicyConfirmation>,
    ) -> Result<RegistryVersion> {
        let action = command.action;
        let version = self.record_policy_command(command, confirmation).await?;
        match action {
            PolicyAction::Pause(scope) => self.wait_for_enforcement(scope, version).await?,
            PolicyAction::TransferOwner { old, .. } | PolicyAction::TransferOwnerV2 { old, .. } => {
                self.wait_for_enforcement(Scope::Owner(old), version).await?
            }
            PolicyAction::Resume(scope) => {
                let effect = Box::pin(self.wait_for_resumption(scope));
                _ = tokio::time::timeout(EFFECT_TIMEOUT, effect).await;
            }
            _ => {}
        }
        Ok(version)
    }

    /// Waits until the log of each lane of `scope` requires `version`. That binds every later leader
    /// and scheduler, unlike the word of the current ones.
    pub(crate) async fn wait_for_enforcement(
        &self,
        scope: Scope,
        version: RegistryVersion,
    ) -> Result<()> {
        let lanes = match scope {
            Scope::Process(process) => vec![self.resolve_process_lane(process).await?],
            _ => self.registry().parameters().lanes().collect(),
        };
        match self.enforce_registry_version(lanes, version).await {
            Err(ClientError::Timeout { timeout, cause }) => Err(ClientError::Timeout {
                timeout,
                cause: format!(
                    "registry version {version} has the command, but a lane of its processes has not \
                     confirmed it, and may still store messages without applying it: {cause}"
                ),
            }),
            outcome => outcome,
        }
    }

    /// Returns once the log of each of `lanes` requires `version`.
    pub(super) async fn enforce_registry_version(
        &self,
        lanes: impl IntoIterator<Item = LaneId>,
        version: RegistryVersion,
    ) -> Result<()> {
        let requests = lanes.into_iter().map(|lane| {
            let request = Request::EnforceRegistryVersion(version);
            let verify = |_: &Registry, response| match response {
                Response::Done => Ok(()),
                _ => Err(Error::Malformed("response is not Done".to_owned())),
            };
            self.request_storage(lane, request, move || self.list_leader_first(lane), verify)
        });
        try_join_all(Vec::from_iter(requests)).await.map(drop)
    }

    async fn wait_for_resumption(&self, scope: Scope) -> Result<()> {
        match scope {
            Scope::Process(process) => {
                self.wait_for_deferred_messages(process, self.get_owner(process).await?).await
            }
            Scope::Owner(owner) => {
                let registry = self.registry();
                for owner in Vec::from_iter(registry.policy().list_held_owners(owner)) {
                    // One at a time, since each read may load a process.
                    for process in self.list_owned_processes(owner).await? {
                        self.wait_for_deferred_messages(process, owner).await;
                    }
                }
            }
        }
        Ok(())
    }

    async fn wait_for_deferred_messages(&self, process: ProcessId, owner: PublicKey) {
        while !self.registry().policy().is_paused(process, Some(owner))
            && self.read_code(process, None).await.is_ok_and(|code| code.value.deferred_count > 0)
        {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    async fn record_policy_command(
        &self,
        command: PolicyCommand,
        confirmation: Option<PolicyConfirmation>,
    ) -> Result<RegistryVersion> {
        self.check_process_owner(&command).await?;
        // The command is valid without the proof, whose lane may be down.
        let lookup = tokio::time::timeout(self.timeout / 2, self.find_ownership_proof(&command));
        let spawn = Box::pin(lookup).await.ok().and_then(Result::ok).flatten();
        let request = match (spawn, confirmation) {
            (Some(spawn), _) => {
                Request::ChangeOwnerPolicy(command.clone(), confirmation, spawn.into())
            }
            (None, Some(confirmation)) => {
                Request::ChangeConfirmedPolicy(command.clone(), confirmation)
            }
            (None, None) => Request::ChangePolicy(command.clone()),
        };
        let claim = match self.change_registry(request).await {
            Err(ClientError::Rejected(claim)) => claim,
            outcome => return outcome,
        };
        let registry = self.get_current_registry().await?;
        let (network_id, change) = (registry.network_id(), RegistryChange::Policy(command.clone()));
        let next_sequence = registry.policy().get_next_sequence(&command.signer);
        // An attempt whose response was lost may have applied it, and later commands may follow it.
        if command.sequence < next_sequence
            && let Some(version) = self.find_change(&change).await?
        {
            return Ok(version);
        }
        // A stored command may be of the history before a recovery, so this check follows the search.
        command.verify_signature(registry.history_id()).map_err(ClientError::Rejected)?;
        let confirmed_version = confirmation.map(|confirmation| confirmation.registry_version);
        if command.sequence > next_sequence || confirmed_version > Some(registry.version()) {
            let cause = format!(
                "the command is for a later registry than version {}, in which the sequence of its \
                 key is {next_sequence}; it can still apply later",
                registry.version()
            );
            return Err(ClientError::Timeout { timeout: self.timeout, cause });
        }
        let check_command = || {
            registry.apply_record(&registry.build_record(change))?;
            confirmation
                .map_or(Ok(()), |confirmation| confirmation.verify(network_id, &command))?;
            registry.policy().check_new_command(&command, confirmed_version)
        };
        check_command().map_err(ClientError::Rejected)?;
        let cause = format!("a storage node refused a valid command: {claim}");
        Err(ClientError::Timeout { timeout: self.timeout, cause })
    }

    /// Returns the assignment of a spawn that the signer of `command` owns, if its rate depends on one.
    async fn find_ownership_proof(&self, command: &PolicyCommand) -> Result<Option<Assignment>> {
        if !self.registry().policy().needs_ownership_proof(&command.signer) {
            return Ok(None);
        }
        let process = match find_target_process(command.action) {
            Some(process) => process,
            None => {
                let filter = ProcessFilter { owner: Some(command.signer), module: None };
                let page = self.find_processes(filter, None).await?;
                let Some((process, _)) = page.processes.first() else { return Ok(None) };
                *process
            }
        };
        let page = self.read_log(process, 1..=MAX_SPAWN_SEARCH_SLOT, false).await?;
        let Some(spawn) = page.entries.iter().find(|entry| entry.message.spawn().is_some()) else {
            return Ok(None);
        };
        Ok(Some(self.find_message(spawn.message_id(), Some(process)).await?.to_assignment()))
    }

    /// Returns why the outbox and timer of `process` may be waiting, by this client's registry.
    pub async fn describe_hold(&self, process: ProcessId) -> Result<Option<String>> {
        let registry = self.registry();
        if !registry.policy().has_restrictions() {
            return Ok(None);
        }
        let owner = self.get_head(process).await?.owner;
        Ok(owner.and_then(|owner| registry.policy().describe_hold(process, owner)))
    }

    /// Adds any hold of `process` to an `error` about a cascade that has not settled.
    pub(crate) async fn explain_hold(
        &self,
        process: ProcessId,
        mut error: ClientError,
    ) -> ClientError {
        let requester = self.with_timeout(EXPLANATION_TIMEOUT);
        if let ClientError::Unsettled { cause, .. } = &mut error
            && requester.refresh_registry().await.is_ok()
            && let Ok(Some(hold)) = requester.describe_hold(process).await
        {
            *cause = format!("{cause}; {hold}");
        }
        error
    }

    /// Returns the reason for which the policy of `registry` refuses `message`, if it does.
    pub(crate) async fn find_policy_refusal(
        &self,
        registry: &Registry,
        message: &ClientMessage,
    ) -> Result<Option<Error>> {
        let owner = match message.body.spawn() {
            Some(spawn) => spawn.owner,
            None => self.get_owner(message.target).await?,
        };
        Ok(registry.policy().check_message(message, owner, 0).err())
    }

    /// Returns the owner that a storage node reports for `process`.
    pub async fn get_owner(&self, process: ProcessId) -> Result<PublicKey> {
        let owner = self.get_head(process).await?.owner;
        owner.ok_or_else(|| ClientError::NotFound(format!("process {process}")))
    }

    /// Refuses a command about another owner's process. The registry would record it without effect.
    async fn check_process_owner(&self, command: &PolicyCommand) -> Result<()> {
        let Some(process) = find_target_process(command.action) else { return Ok(()) };
        let (signer, owner) = (command.signer, self.get_owner(process).await?);
        if signer == owner || signer == self.registry().administrator() {
            return Ok(());
        }
        // This registry may lack the record of the key, or the command may precede its replacement.
        let registry = self.get_current_registry().await?;
        let owner = registry.policy().get_holder(&owner);
        if [owner, registry.administrator()].contains(&signer)
            || command.sequence < registry.policy().get_next_sequence(&signer)
        {
            return Ok(());
        }
        Err(ClientError::Rejected(Error::Unauthorized(format!(
            "key {signer} is neither the administrator nor the owner of process {process}, {owner}"
        ))))
    }
}

fn find_target_process(action: PolicyAction) -> Option<ProcessId> {
    match action.get_scope()? {
        Scope::Process(process) => Some(process),
        Scope::Owner(_) => None,
    }
}
