//! The signed commands that change the policy.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;

use crate::{
    Domain, Hash, NetworkId, ProcessId, PublicKey, RegistryVersion, Result, SecretKey, Signature,
    hash_value,
};

/// The processes to which a pause or a bound applies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Scope {
    Process(ProcessId),
    /// Every present and future process of this owner.
    Owner(PublicKey),
}

impl std::fmt::Display for Scope {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Process(process) => write!(formatter, "process {process}"),
            Self::Owner(owner) => write!(formatter, "owner {owner}"),
        }
    }
}

/// What all keys but its owner may together send to one process. The action says what `None` means.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize,
)]
pub struct StrangerBounds {
    pub max_payload_bytes: Option<u32>,
    pub messages_per_second: Option<u32>,
}

/// The administrator's limits for one owner. `None` is unlimited unless stated otherwise.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize,
)]
pub struct OwnerLimits {
    /// In the unit of [`crate::Message::estimate_size`].
    pub bytes_per_second: Option<u64>,
    pub max_processes: Option<u64>,
    pub max_modules: Option<u64>,
    /// Replaces [`super::DEFAULT_MAX_CASCADE_BYTES`].
    pub max_cascade_bytes: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum PolicyAction {
    Pause(Scope),
    /// The administrator's command also lifts the owner's pause of the same scope.
    Resume(Scope),
    /// Replaces both bounds of the signer, of which `None` is unlimited. Without any, it inherits both.
    SetStrangerBounds(Scope, Option<StrangerBounds>),
    /// Lifts the throttles of an owner's runaways, which are then metered from zero.
    Unthrottle(PublicKey),
    // Only the administrator signs the following.
    SetLimits(PublicKey, OwnerLimits),
    SetAdmitted(PublicKey, bool),
    /// In a closed network only admitted keys and their processes add code and processes.
    SetClosed(bool),
    /// Like `SetLimits`, and keeps the limits that are `None`.
    UpdateLimits(PublicKey, OwnerLimits),
    // An owner or the administrator signs the following.
    /// Changes the signer's bounds, and keeps those that are `None`.
    UpdateStrangerBounds(Scope, StrangerBounds),
    /// Removes the signer's bounds. The administrator's command also removes the owner's of the same scope.
    ResetStrangerBounds(Scope),
    /// The transfer in stored records of earlier releases, which `new` has not signed. Its effect is
    /// that of `TransferOwnerV2`, except that it moves only the owners that `old` still holds.
    TransferOwner {
        old: PublicKey,
        new: PublicKey,
    },
    /// Gives `new` the rights of `old` and of [`super::Policy::list_transferred_owners`], and leaves the
    /// key `old` none.
    TransferOwnerV2 {
        old: PublicKey,
        new: PublicKey,
        /// The signature of `new` over [`super::Policy::compute_acceptance_digest`] and the history id.
        /// Only the administrator may omit it.
        acceptance: Option<Signature>,
    },
}

impl PolicyAction {
    pub fn is_transfer(&self) -> bool {
        matches!(self, Self::TransferOwner { .. } | Self::TransferOwnerV2 { .. })
    }

    /// Returns the processes that it concerns; `None` if only the administrator signs it.
    pub fn get_scope(&self) -> Option<Scope> {
        match *self {
            Self::Pause(scope)
            | Self::Resume(scope)
            | Self::SetStrangerBounds(scope, _)
            | Self::UpdateStrangerBounds(scope, _)
            | Self::ResetStrangerBounds(scope) => Some(scope),
            Self::Unthrottle(owner)
            | Self::TransferOwner { old: owner, .. }
            | Self::TransferOwnerV2 { old: owner, .. } => Some(Scope::Owner(owner)),
            Self::SetLimits(..)
            | Self::UpdateLimits(..)
            | Self::SetAdmitted(..)
            | Self::SetClosed(_) => None,
        }
    }
}

/// An action signed by an owner or by the administrator.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PolicyCommand {
    pub signer: PublicKey,
    /// The number of earlier policy commands of `signer`. It prevents replay.
    pub sequence: u64,
    pub action: PolicyAction,
    pub signature: Signature,
}

impl PolicyCommand {
    /// `history_id` is [`crate::Registry::history_id`], so the command is void after a recovery.
    pub fn sign(
        history_id: NetworkId,
        key: &SecretKey,
        sequence: u64,
        action: PolicyAction,
    ) -> Self {
        let (signer, signature) = (key.public_key(), Signature([0; 64]));
        let mut command = Self { signer, sequence, action, signature };
        command.signature = key.sign(history_id, command.compute_digest());
        command
    }

    pub fn verify_signature(&self, history_id: NetworkId) -> Result<()> {
        self.signer.verify(history_id, self.compute_digest(), &self.signature)
    }

    pub fn compute_digest(&self) -> Hash {
        hash_value(Domain::PolicyCommand, &(self.signer, self.sequence, self.action))
    }
}

/// The signer's statement that it wants a command applied under the permissions of `registry_version`.
/// It is sent with the command, and not stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PolicyConfirmation {
    pub registry_version: RegistryVersion,
    pub signature: Signature,
}

impl PolicyConfirmation {
    pub fn sign(
        network_id: NetworkId,
        key: &SecretKey,
        command: &PolicyCommand,
        registry_version: RegistryVersion,
    ) -> Self {
        let signature = key.sign(network_id, Self::compute_digest(command, registry_version));
        Self { registry_version, signature }
    }

    pub fn verify(&self, network_id: NetworkId, command: &PolicyCommand) -> Result<()> {
        let digest = Self::compute_digest(command, self.registry_version);
        command.signer.verify(network_id, digest, &self.signature)
    }

    pub fn compute_digest(command: &PolicyCommand, registry_version: RegistryVersion) -> Hash {
        hash_value(Domain::PolicyConfirmation, &(command.signature, registry_version))
    }
}

/// The authorization of `owner` to have one module counted as its upload.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct UploadSignature {
    pub owner: PublicKey,
    pub signature: Signature,
}

impl UploadSignature {
    pub fn sign(network_id: NetworkId, key: &SecretKey, module: Hash) -> Self {
        let signature = key.sign(network_id, Self::compute_digest(module));
        Self { owner: key.public_key(), signature }
    }

    pub fn verify(&self, network_id: NetworkId, module: Hash) -> Result<()> {
        self.owner.verify(network_id, Self::compute_digest(module), &self.signature)
    }

    pub fn compute_digest(module: Hash) -> Hash {
        hash_value(Domain::ModuleUpload, &module)
    }
}
