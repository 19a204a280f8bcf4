//! The records that change the registry.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use super::{LaneAddition, LostRevocations, Recovery, SiteAssignment};
use crate::{
    Domain, Hash, NetworkId, NodeDescriptor, NodeId, ProcessId, PublicKey, RecordProof, SecretKey,
    Signature, Slot, hash_value,
    policy::{PolicyCommand, Usage},
};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum MembershipChange {
    Add(NodeDescriptor),
    /// Moves the node's work to other nodes. It can still connect.
    Drain(NodeId),
    /// Drains the node and refuses its connections.
    Remove(NodeId),
    SetSites(Vec<SiteAssignment>),
    AddToSite {
        descriptor: NodeDescriptor,
        site: String,
    },
    /// Replaces the key that signs later commands.
    SetAdministrator(PublicKey),
    SetAddress {
        node: NodeId,
        address: String,
        http_url: String,
    },
    /// Like `SetSites`, and from this command on replicas are placed by version 2 of the rule: a
    /// site with a minority of the storage nodes is the last to get more than a minority of a lane.
    SetSitesV2(Vec<SiteAssignment>),
    /// Applies a fraud proof that the administrator has verified, and that the network does not store.
    Convict(Conviction),
    /// Sets the number of validators of each data lane.
    SetValidatorCount(u16),
    /// Appends lanes with new shards, which stay closed until `OpenLanes`.
    AddLanes(LaneAddition),
    /// Lets clients and processes place new processes in the lanes that were added last.
    OpenLanes,
    /// Like `OpenLanes`. By `nonce`, a caller that has missed the answer tells its command from another's.
    OpenLanesV2 {
        nonce: u64,
    },
}

/// A membership change signed by the administrator key.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AdministratorCommand {
    /// The number of earlier commands. It prevents replay.
    pub sequence: u64,
    pub change: MembershipChange,
    pub signature: Signature,
}

impl AdministratorCommand {
    /// `history_id` is [`super::Registry::history_id`], so the command is void after a recovery.
    pub fn sign(
        history_id: NetworkId,
        key: &SecretKey,
        sequence: u64,
        change: MembershipChange,
    ) -> Self {
        let signature = key.sign(history_id, Self::compute_digest(sequence, &change));
        Self { sequence, change, signature }
    }

    pub fn compute_digest(sequence: u64, change: &MembershipChange) -> Hash {
        hash_value(Domain::AdministratorCommand, &(sequence, change))
    }
}

/// The effect of a verified fraud proof.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Conviction {
    /// The object hash of the proof, which is a blob in the control lane unless a command applied it.
    pub proof: Hash,
    pub culprits: Vec<NodeId>,
    /// The process and slot of a refuted checkpoint.
    pub revoked_checkpoint: Option<(ProcessId, Slot)>,
    /// Whether only its certified record shows that a checkpoint follows this revocation. It is false
    /// in version 1, whose proof files have no such records.
    pub requires_records: bool,
}

/// The encoding of a conviction's last two fields.
#[derive(BorshSerialize, BorshDeserialize)]
enum Revocation {
    None,
    Version1((ProcessId, Slot)),
    Version2((ProcessId, Slot)),
}

impl BorshSerialize for Conviction {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let version =
            if self.requires_records { Revocation::Version2 } else { Revocation::Version1 };
        let revocation = self.revoked_checkpoint.map_or(Revocation::None, version);
        (self.proof, &self.culprits, revocation).serialize(writer)
    }
}

impl BorshDeserialize for Conviction {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (proof, culprits, revocation) = BorshDeserialize::deserialize_reader(reader)?;
        let (revoked_checkpoint, requires_records) = match revocation {
            Revocation::None => (None, false),
            Revocation::Version1(revoked) => (Some(revoked), false),
            Revocation::Version2(revoked) => (Some(revoked), true),
        };
        Ok(Self { proof, culprits, revoked_checkpoint, requires_records })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum RegistryChange {
    Membership(AdministratorCommand),
    /// Compute units and validators whose heartbeats stopped or resumed.
    Liveness {
        suspended: Vec<NodeId>,
        resumed: Vec<NodeId>,
    },
    /// The hash of a valid module, which is a blob in the control lane.
    Module(Hash),
    Conviction(Conviction),
    Policy(PolicyCommand),
    /// Like `Module`, with the key that signed the upload.
    OwnedModule(Hash, PublicKey),
    Usage(PublicKey, Usage),
    Recovery(Recovery),
    /// Like `Recovery`, after a whole-network restore that has shortened separate lanes to fit each other.
    Restore(Recovery),
    /// Revokes keys that certified records had revoked or replaced, which a recovery has lost.
    LostRevocations(LostRevocations),
}

impl RegistryChange {
    pub fn as_recovery(&self) -> Option<&Recovery> {
        match self {
            Self::Recovery(recovery) | Self::Restore(recovery) => Some(recovery),
            _ => None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RegistryRecord {
    /// The record hash of the previous registry record; the network id for the first.
    pub previous: Hash,
    pub change: RegistryChange,
}

/// Consecutive registry records, with the proof of the last.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RegistryUpdate {
    /// The registry version before the first record.
    pub base_version: u64,
    pub records: Vec<RegistryRecord>,
    pub proof: RecordProof,
}
