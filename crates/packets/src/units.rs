//! What compute units ask storage nodes, and report to them.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Holder, LaneStatus};
use veract_protocol::{Hash, LaneId, NodeId, ProcessId, ShardId, limits::deserialize_list};

/// The longest list in [`UnitReport::Isolated`].
pub const MAX_UNANSWERED_SCHEDULERS: usize = 12;
/// The channels of all queries in one request.
pub const MAX_POLLED_CHANNELS: usize = 16_384;

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum UnitReport {
    /// The unit follows these shards, and has loaded their active states.
    Prepared(#[borsh(deserialize_with = "deserialize_list::<65_536, _>")] Vec<ShardId>),
    /// Sent with each heartbeat while no scheduler answers the unit. These are the last that it tried.
    Isolated(
        #[borsh(deserialize_with = "deserialize_list::<MAX_UNANSWERED_SCHEDULERS, _>")] Vec<NodeId>,
    ),
    /// In place of `Prepared`: the storage nodes of the suspended unit's site are catching up.
    SiteLagging,
}

/// Asks for the state of the channels into one lane, and for the holders of its shards.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ChannelQuery {
    pub lane: LaneId,
    /// The [`compute_holder_digest`] of the holders that the sender knows.
    pub holder_digest: u64,
    /// Each is a source process and a target shard.
    pub channels: Vec<(ProcessId, ShardId)>,
}

impl ChannelQuery {
    pub fn build_answer(&self, sequences: Vec<u64>, mut status: LaneStatus) -> ChannelAnswer {
        if compute_holder_digest(&status.holders) == self.holder_digest {
            status.holders = Vec::new();
        }
        ChannelAnswer { sequences, status }
    }
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ChannelAnswer {
    /// The last certified sequence number of each channel of the query.
    pub sequences: Vec<u64>,
    /// Its `holders` are empty if they have the query's digest.
    pub status: LaneStatus,
}

/// Identifies a list of holders. A collision could only misroute messages until the next grant.
pub fn compute_holder_digest(holders: &[Option<Holder>]) -> u64 {
    let Hash(bytes) = veract_protocol::hash_object(&veract_protocol::encode(&holders));
    u64::from_le_bytes(*bytes.first_chunk().expect("a hash has 32 bytes"))
}
