//! The records of a block, and the keys under which storage indexes them.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::{
    CountedCheckpoint, Cursor, Domain, Generation, Grant, Hash, Height, LaneHead, LaneId,
    LaneValidators, NodeId, ProcessId, Proposal, RegistryRecord, Signed, Slot,
    encoding::define_byte_array, hash_object, hash_value,
};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Record {
    Proposal(Proposal),
    Grant(Grant),
    Cursor(Signed<Cursor>),
    Checkpoint(CountedCheckpoint),
    /// Only in the control lane.
    Registry(RegistryRecord),
    /// A module or fraud proof. Only in the control lane.
    Blob(Bytes),
    /// Only in the lane of cuts.
    Head(LaneHead),
    /// Only in the lane of cuts.
    Generation(Generation),
    /// Only in the lane of cuts, after the records of a cut. The crate `veract-archive` reads it.
    Archive(Bytes),
    /// Only in the lane of cuts, after a generation that names its validators.
    Validators(LaneValidators),
}

impl Record {
    /// Returns this record's leaf in its block.
    pub fn compute_hash(&self) -> Hash {
        match self {
            Self::Proposal(proposal) => proposal.compute_record_hash(),
            _ => hash_value(Domain::Record, self),
        }
    }

    pub fn is_allowed_in(&self, lane: LaneId) -> bool {
        match self {
            Self::Registry(_) | Self::Blob(_) => lane == LaneId::CONTROL,
            Self::Head(_) | Self::Generation(_) | Self::Validators(_) | Self::Archive(_) => {
                lane == LaneId::CUTS
            }
            _ => lane != LaneId::CONTROL && lane != LaneId::CUTS,
        }
    }

    /// Returns the index key of this record in the block at `height`.
    pub fn get_key(&self, height: Height) -> Option<RecordKey> {
        match self {
            Self::Proposal(_)
            | Self::Registry(_)
            | Self::Head(_)
            | Self::Generation(_)
            | Self::Validators(_) => None,
            Self::Grant(_) => Some(RecordKey::for_grant(self.compute_hash())),
            Self::Blob(bytes) => Some(RecordKey::for_blob(hash_object(bytes))),
            Self::Archive(_) => Some(RecordKey::for_archive(height)),
            Self::Cursor(cursor) => {
                Some(RecordKey::for_cursor(cursor.signer, cursor.statement.is_full, height))
            }
            Self::Checkpoint(CountedCheckpoint { checkpoint, .. }) => {
                Some(RecordKey::for_checkpoint(checkpoint.process, checkpoint.slot, height))
            }
        }
    }
}

define_byte_array!(
    /// An index key. Keys of one kind sort in the order of their constructor's parameters.
    RecordKey, 41, "a record key"
);

impl RecordKey {
    pub fn for_grant(hash: Hash) -> Self {
        Self::from_parts(&[&[0], &hash.0])
    }

    pub fn for_blob(hash: Hash) -> Self {
        Self::from_parts(&[&[1], &hash.0])
    }

    pub fn for_cursor(signer: NodeId, is_full: bool, height: Height) -> Self {
        Self::from_parts(&[&[2], &signer.0.to_be_bytes(), &[is_full.into()], &height.to_be_bytes()])
    }

    pub fn for_checkpoint(process: ProcessId, slot: Slot, height: Height) -> Self {
        Self::from_parts(&[&[3], &process.0, &slot.to_be_bytes(), &height.to_be_bytes()])
    }

    /// Returns the process of a key from [`Self::for_checkpoint`].
    pub fn get_checkpoint_process(&self) -> ProcessId {
        ProcessId(*self.0[1..].first_chunk().expect("a key is longer than a process id"))
    }

    pub fn for_archive(height: Height) -> Self {
        Self::from_parts(&[&[4], &height.to_be_bytes()])
    }

    fn from_parts(parts: &[&[u8]]) -> Self {
        let prefix = parts.concat();
        let mut key = [0; 41];
        key[..prefix.len()].copy_from_slice(&prefix);
        Self(key)
    }
}
