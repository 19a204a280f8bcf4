//! Replaces an owner's key: in the policy, and as the controller of its processes.

use futures::stream::{self, StreamExt};
use veract_protocol::policy::{PolicyAction, Scope};
use veract_protocol::{Controller, ProcessId, PublicKey, RegistryVersion, Status};

use crate::{Client, Result, Signer};

const MAX_CONCURRENT_PROCESSES: usize = 32;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OwnerTransfer {
    /// A version that includes the transfer.
    pub registry_version: RegistryVersion,
    /// The processes whose control this call has passed to the new key.
    pub passed: Vec<ProcessId>,
    /// The processes with a controller at their spawn that the new key does not control, each with the
    /// cause. A key that the new one has replaced can only pass them on, for which it repeats the call.
    pub remaining: Vec<(ProcessId, String)>,
    /// Those of `remaining` whose controller is not a key that the new one has replaced, each with that
    /// controller. Repeating the call does not pass them on. The owner or a thief may have set it.
    pub other_controllers: Vec<(ProcessId, Option<Controller>)>,
    /// The keys that have held an owner of the new key, or that such an owner has held, and whose rights
    /// a third key has, each with that holder. A thief's key is one, and so is each owner that it keeps.
    pub other_holders: Vec<(PublicKey, PublicKey)>,
}

enum Control {
    Unaffected,
    Passed,
    Remaining(String),
    OtherController(Option<Controller>),
}

impl Client {
    /// Gives `new_key` all rights of the owner `old`, and leaves the key `old` none. `key` has those
    /// rights, or is the administrator's. It then passes `new_key` the control that a replaced `key` has
    /// over these processes. Repeating the call is safe.
    pub async fn transfer_owner_to_signer(
        &self,
        key: &dyn Signer,
        old: PublicKey,
        new_key: &dyn Signer,
    ) -> Result<OwnerTransfer> {
        let new = new_key.public_key();
        let version = self.record_transfer(key, old, new, Some(new_key)).await?;
        self.complete_transfer(key, new, version).await
    }

    /// Like [`Self::transfer_owner_to_signer`], without the signature of `new`. It is refused unless
    /// `key` is the administrator's, or `new` already holds `old`.
    pub async fn transfer_owner(
        &self,
        key: &dyn Signer,
        old: PublicKey,
        new: PublicKey,
    ) -> Result<OwnerTransfer> {
        let version = self.record_transfer(key, old, new, None).await?;
        self.complete_transfer(key, new, version).await
    }

    /// Returns a registry version that has the transfer, once every lane enforces it.
    async fn record_transfer(
        &self,
        key: &dyn Signer,
        old: PublicKey,
        new: PublicKey,
        new_key: Option<&dyn Signer>,
    ) -> Result<RegistryVersion> {
        let registry = self.get_current_registry().await?;
        let policy = registry.policy();
        let owners =
            policy.list_transferred_owners(old, new, key.public_key() == registry.administrator());
        if owners.iter().all(|owner| policy.find_successor(owner) == Some(new)) {
            self.wait_for_enforcement(Scope::Owner(old), registry.version()).await?;
            return Ok(registry.version());
        }
        let digest = policy.compute_acceptance_digest(old, new);
        let acceptance = match new_key {
            Some(new_key) => Some(new_key.sign_digest(registry.history_id(), digest).await?),
            None => None,
        };
        self.change_policy(key, PolicyAction::TransferOwnerV2 { old, new, acceptance }).await
    }

    /// Passes on the control of the processes that `new` holds, and lists what it lacks.
    async fn complete_transfer(
        &self,
        key: &dyn Signer,
        new: PublicKey,
        registry_version: RegistryVersion,
    ) -> Result<OwnerTransfer> {
        let mut other_holders = self.registry().policy().list_other_holders(new);
        other_holders.retain(|_, holder| *holder != key.public_key());
        let mut transfer = OwnerTransfer {
            registry_version,
            passed: Vec::new(),
            remaining: Vec::new(),
            other_controllers: Vec::new(),
            other_holders: other_holders.into_iter().collect(),
        };
        let owners = Vec::from_iter(self.registry().policy().list_held_owners(new));
        for owner in owners {
            let mut processes = self.list_owned_processes(owner).await?;
            processes.retain(|process| !process.is_immutable());
            let mut outcomes = stream::iter(processes)
                .map(|process| async move { (process, self.pass_control(key, process, new).await) })
                .buffered(MAX_CONCURRENT_PROCESSES);
            while let Some((process, outcome)) = outcomes.next().await {
                match outcome.unwrap_or_else(|error| Control::Remaining(error.to_string())) {
                    Control::Unaffected => {}
                    Control::Passed => transfer.passed.push(process),
                    Control::Remaining(cause) => transfer.remaining.push((process, cause)),
                    Control::OtherController(controller) => {
                        transfer.remaining.push((process, self.describe_controller(controller)));
                        transfer.other_controllers.push((process, controller));
                    }
                }
            }
        }
        Ok(transfer)
    }

    fn describe_controller(&self, controller: Option<Controller>) -> String {
        match controller {
            Some(Controller::Key(key)) => {
                // A thief may have transferred the controlling key's rights too.
                let holder = self.registry().policy().get_holder(&key);
                format!(
                    "key {key} controls it; if that is a thief's key, the administrator stops it \
                     with `veract policy revoke {holder}`"
                )
            }
            Some(Controller::Process(process)) => format!(
                "process {process} controls it; if that is a thief's process, the administrator \
                 stops it with `veract pause {process}`"
            ),
            None => "it has no controller any more; if a thief has replaced its module, pause it"
                .to_owned(),
        }
    }

    async fn pass_control(
        &self,
        key: &dyn Signer,
        process: ProcessId,
        new: PublicKey,
    ) -> Result<Control> {
        let code = self.read_code(process, None).await?.value;
        let has_failed_spawn = code.module.is_none() && code.controller.is_none();
        if code.is_retired || has_failed_spawn || code.controller == Some(Controller::Key(new)) {
            return Ok(Control::Unaffected);
        }
        let Some(Controller::Key(controller)) = code.controller else {
            return Ok(Control::OtherController(code.controller));
        };
        if self.registry().policy().find_successor(&controller) != Some(new) {
            return Ok(Control::OtherController(code.controller));
        } else if controller != key.public_key() {
            return Ok(Control::Remaining(format!(
                "only key {controller} can pass on its control"
            )));
        }
        let result =
            self.set_controller_unchecked(key, process, Some(Controller::Key(new))).await?;
        Ok(match result.outcome.status {
            Status::Success => Control::Passed,
            status => {
                Control::Remaining(format!("the change of controller has the status {status:?}"))
            }
        })
    }
}
