//! What compute units measure about owners, and what the control lane records of it.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;

use crate::{CascadeId, PublicKey, ShardId};

/// Work that continues without further client messages.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Runaway {
    Cascade(CascadeId),
    /// Each timer starts a new cascade, so all timers of an owner are metered together.
    Timers,
}

impl std::fmt::Display for Runaway {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Cascade(cascade) => write!(formatter, "cascade {cascade}"),
            Self::Timers => formatter.write_str("the traffic of its timers"),
        }
    }
}

/// A quantity that is summed over all shards for one owner.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Meter {
    SentBytes(Runaway),
    Processes,
}

/// One committee member's value of a meter in one shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MeterReading {
    pub owner: PublicKey,
    pub meter: Meter,
    pub shard: ShardId,
    pub value: u64,
}

/// A finding of the control lane's leader about one owner.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Usage {
    /// It has passed the owner's cascade limit, and is throttled.
    Runaway(Runaway),
    /// Lower bounds of the owner's processes, and of the shards that hold them.
    Processes { process_count: u64, shard_count: u16 },
}
