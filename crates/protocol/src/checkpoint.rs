//! Checkpoints and delivery cursors: the progress that compute units record in a lane.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::{
    Domain, Hash, LaneId, NodeId, NodeRole, ProcessId, Record, RecordProof, Registry,
    RegistryVersion, Result, Signature, Slot, Statement, signed::verify_quorum_in_history,
};

/// The checkpointed state on which a statement builds. `None` in its position is the empty state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Parent {
    pub slot: Slot,
    pub state_root: Hash,
}

/// States that replay from `parent` up to `slot` gives `state_root`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Checkpoint {
    pub process: ProcessId,
    pub slot: Slot,
    pub log_hash: Hash,
    pub state_root: Hash,
    pub parent: Option<Parent>,
}

impl Statement for Checkpoint {
    const DOMAIN: Domain = Domain::Checkpoint;
    const SIGNER_ROLE: NodeRole = NodeRole::Compute;
}

/// A checkpoint with threshold signatures of the committee at `registry_version`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CountedCheckpoint {
    pub checkpoint: Checkpoint,
    pub registry_version: RegistryVersion,
    /// In ascending signer order.
    pub signatures: Vec<(NodeId, Signature)>,
}

impl CountedCheckpoint {
    /// Checks the signatures. Revocation is a separate check: [`Registry::is_revoked`].
    pub fn verify(&self, registry: &Registry) -> Result<()> {
        let shard = self.checkpoint.process.shard();
        let members = &registry.get_committee_at(shard, self.registry_version)?.members;
        let history_id = registry.get_history_id_at(self.registry_version);
        verify_quorum_in_history(
            registry,
            history_id,
            &self.checkpoint,
            &self.signatures,
            members,
            registry.get_threshold(shard),
        )
    }
}

/// A checkpoint's record in its lane. Only this proves a `registry_version`, which units do not sign.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CertifiedCheckpoint {
    pub counted: CountedCheckpoint,
    pub proof: RecordProof,
}

impl CertifiedCheckpoint {
    /// Checks the certificate.
    pub fn verify(&self, registry: &Registry) -> Result<()> {
        let lane = registry.get_lane(self.counted.checkpoint.process.shard());
        self.proof.verify(registry, lane, Record::Checkpoint(self.counted.clone()).compute_hash())
    }
}

/// A compute unit's delivery progress in one lane. Storage does not interpret `data`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Cursor {
    pub lane: LaneId,
    /// A full cursor supersedes the signer's earlier ones; any other holds changes.
    pub is_full: bool,
    pub data: Bytes,
}

impl Statement for Cursor {
    const DOMAIN: Domain = Domain::Cursor;
    const SIGNER_ROLE: NodeRole = NodeRole::Compute;
}
