//! The error type that nodes return to their peers.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Hash, NodeId, ProcessId, ShardId, Slot, Timestamp};

pub type Result<T, E = Error> = std::result::Result<T, E>;

/// A refusal or a failed check. Text in an error received from a peer is untrusted.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, BorshSerialize, BorshDeserialize)]
pub enum Error {
    #[error("malformed input: {0}")]
    Malformed(String),
    #[error("invalid proof: {0}")]
    InvalidProof(String),
    #[error("invalid signature: {0}")]
    InvalidSignature(String),
    #[error("invalid module: {0}")]
    InvalidModule(String),
    #[error("not authorized: {0}")]
    Unauthorized(String),
    #[error("inadmissible entry: {0}")]
    Inadmissible(String),
    #[error("{name} is {value}, above the limit of {limit}")]
    LimitExceeded { name: String, value: u64, limit: u64 },
    #[error(
        "message expired: expires_at is {expires_at} and must be at least {minimum} by the network's clock"
    )]
    Expired { expires_at: Timestamp, minimum: Timestamp },
    #[error("message already has slot {slot}")]
    DuplicateMessage { slot: Slot },
    #[error("unknown process {0}")]
    UnknownProcess(ProcessId),
    #[error("process {0} is already spawned")]
    ProcessExists(ProcessId),
    #[error("unknown module {0}")]
    UnknownModule(Hash),
    #[error("slot {slot} is beyond the last slot, {last_slot}")]
    SlotBeyondHead { slot: Slot, last_slot: Slot },
    /// The responder does not have the item. This never proves that the item does not exist.
    #[error("not found: {0}")]
    NotFound(String),
    /// The data refers to a node, replica set or version that a later registry may define.
    #[error("registry is out of date: {0}")]
    StaleRegistry(String),
    #[error("node does not lead the lane")]
    NotLeader { leader: Option<NodeId> },
    #[error("scheduler does not hold shard {0}")]
    NotHolder(ShardId),
    #[error("overloaded: {0}")]
    Overloaded(String),
    #[error("unavailable: {0}")]
    Unavailable(String),
    /// The policy refuses the message until an owner or the administrator changes it.
    #[error("{0}")]
    Refused(String),
    #[error("rate limit: {0}")]
    RateLimited(String),
}

impl Error {
    /// Whether the same request may succeed later or at another node.
    pub fn is_retryable(&self) -> bool {
        matches!(
            self,
            Self::StaleRegistry(_)
                | Self::NotLeader { .. }
                | Self::NotHolder(_)
                | Self::Overloaded(_)
                | Self::Unavailable(_)
                | Self::RateLimited(_)
        )
    }
}

/// Returns `Error::$variant` with a formatted text unless `$condition` holds.
#[macro_export]
macro_rules! ensure {
    ($condition:expr, $variant:ident, $($text:tt)+) => {
        if !$condition {
            return Err($crate::Error::$variant(format!($($text)+)).into());
        }
    };
}
