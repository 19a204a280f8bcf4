//! The write-ahead log records of a lane: the lane id, an [`Operation`], and its body.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use veract_protocol::{Height, LaneId, Term, encode};

use crate::wal::{Wal, WalPosition};

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) enum Operation {
    /// The body is the encoded block. Replay applies it only directly after a block of
    /// `previous_term`: Raft's log matching rule, which keeps a block that was later replaced from
    /// following the sealed block that replaced its parent.
    AppendBlock { height: Height, previous_term: Term },
    /// The body is empty.
    TruncateAfter { height: Height },
    /// The body is the metadata.
    SetMetadata,
    /// The body is the encoded certificate.
    SetCertificate,
}

impl Operation {
    pub(super) fn append_to(self, wal: &Wal, lane: LaneId, body: Bytes) -> WalPosition {
        wal.append(encode(&(lane, self)), body)
    }

    /// Splits a record into its lane, operation and body.
    pub fn parse_record(mut payload: &[u8]) -> std::io::Result<(LaneId, Self, &[u8])> {
        let (lane, operation) = BorshDeserialize::deserialize(&mut payload)?;
        Ok((lane, operation, payload))
    }
}
