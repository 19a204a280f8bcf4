//! What storage nodes exchange because only some of them validate each lane (docs/validators.md).

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use veract_protocol::{Height, LaneId};

/// Time between a storage node's `ValidatorPacket::Status` packets.
pub const VALIDATOR_STATUS_INTERVAL: u64 = 200 * veract_protocol::MILLISECOND;

/// What a storage node can do for one data lane. Each variant adds to the previous one.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    serde::Serialize,
    serde::Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum LaneReadiness {
    /// It stores blocks without decoding them.
    Opaque,
    /// It holds the admission state, which is behind the lane.
    Lagging,
    /// It signs batches, and rebuilds its index.
    Indexing,
    /// It serves reads, and may lead.
    Ready,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum ValidatorPacket {
    /// To the leaders of the cuts and of the control lane, indexed by lane.
    Status(Vec<LaneReadiness>),
    /// From a new validator to another: send a part of the stored snapshot of `lane`.
    FetchSnapshot { lane: LaneId, offset: u64 },
    /// The part at `offset` of the snapshot at `height`, which has `size` bytes; 0 if there is none.
    /// Its row files follow those bytes, and no part spans two of them.
    SnapshotPart {
        lane: LaneId,
        height: Height,
        size: u64,
        row_file_sizes: Vec<u64>,
        offset: u64,
        bytes: Bytes,
    },
}
