//! The packets that carry the blocks of a cut between storage nodes, apart from the cut itself.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::{Hash, Height, LaneCertificate, LaneHead, LaneId, NodeId};

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum CutPacket {
    /// Lane leader to replicas: new blocks. The receiver passes them on to `forward_to`.
    Push { lane: LaneId, blocks: Vec<Bytes>, forward_to: Vec<NodeId> },
    /// Lane leader to cut leader, periodically. The reply is `Followers` on a wide tier.
    Report(LeaderReport),
    /// The replicas that keep up with the cuts, those that are fit to relay first.
    Followers { nodes: Vec<NodeId>, relay_count: u16 },
    /// Replica to cut leader: it holds the large blocks of `lane` up to `height`.
    Holding { lane: LaneId, generation: u64, height: Height },
    /// Asks any replica for the blocks under `head` from `first_height` on. The reply is `Fetched`.
    Fetch { head: LaneHead, first_height: Height },
    /// A prefix of the requested blocks, and their proof. There are none if the sender lacks `head`.
    Fetched { head: LaneHead, first_height: Height, blocks: Vec<Bytes>, path: Vec<Hash> },
    /// From a cut leader whose log has no cut yet. The reply is `Tails`.
    RequestTails,
    /// Indexed by lane.
    Tails(Vec<LaneTail>),
    /// Cut leader to a lane's leader, which thus need not wait for the blocks of other lanes.
    Certified(LaneCertificate),
}

/// The progress of a lane's leader.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct LeaderReport {
    pub generation: u64,
    /// The last block that it has pushed.
    pub head: LaneHead,
    /// The height of its last certificate in the lane of cuts.
    pub certified_cut: Height,
    /// Microseconds by which the push that follows may delay the next report.
    pub delay: u32,
}

/// The end of the log that a replica stored for a lane before the first cut.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct LaneTail {
    pub term: u64,
    pub head: LaneHead,
    pub committed_height: Height,
    /// The replica sets of the last certificate and of the last block.
    pub certified_membership: u32,
    pub last_membership: u32,
}

/// The last block that a generation keeps of its predecessors in one lane.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LaneBase {
    pub generation: u64,
    pub height: Height,
}
