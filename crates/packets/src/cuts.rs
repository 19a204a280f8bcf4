//! The packets that carry the blocks of a cut between storage nodes, apart from the cut itself.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use veract_protocol::{
    BatchContent, BatchHeader, GenerationNumber, Hash, Height, LaneCertificate, LaneHead, LaneId,
    NodeId, Signed, Term, ValidatedBatch,
};

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum CutPacket {
    /// Lane leader to replicas: new blocks. The receiver passes them on to `forward_to`.
    Push {
        lane: LaneId,
        blocks: Vec<Bytes>,
        forward_to: Vec<NodeId>,
    },
    /// Lane leader to cut leader, periodically.
    Report(LeaderReport),
    /// Cut leader to lane leader: the reply to a report, or a request to stop or to resume.
    Instruction(LeaderInstruction),
    /// Replica to cut leader: it holds the large blocks of `lane` up to `height`.
    Holding {
        lane: LaneId,
        generation: GenerationNumber,
        height: Height,
    },
    /// Asks any replica for the blocks under `head` from `first_height` on. The reply is `Fetched`.
    /// The request `is_urgent` if a cut that has no certificate yet waits for them.
    Fetch {
        head: LaneHead,
        first_height: Height,
        is_urgent: bool,
    },
    /// A prefix of the requested blocks, and their proof. There are none if the sender lacks `head`.
    /// `batches` has the signatures that the sender holds for uncertified blocks up to `head`.
    Fetched {
        head: LaneHead,
        first_height: Height,
        blocks: Vec<Bytes>,
        path: Vec<Hash>,
        batches: Vec<Arc<ValidatedBatch>>,
    },
    /// From a cut leader whose log has no cut yet. The reply is `Tails`.
    RequestTails,
    /// Indexed by lane.
    Tails(Vec<LaneTail>),
    /// Cut leader to a lane's leader, which thus need not wait for the blocks of other lanes.
    Certified(LaneCertificate),
    /// Lane leader to the other validators: new blocks. A receiver that admits them replies
    /// `Validated`, and pushes them to `relay_groups`.
    Validate {
        header: Signed<BatchHeader>,
        blocks: Vec<Bytes>,
        relay_groups: Vec<Vec<NodeId>>,
    },
    Validated(Signed<BatchHeader>),
    /// Validator to replicas: new blocks that need no check. The receiver passes them on to `forward_to`.
    PushValidated {
        batch: Arc<ValidatedBatch>,
        content: Arc<BatchContent>,
        forward_to: Vec<NodeId>,
    },
}

/// The progress of a lane's leader.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct LeaderReport {
    pub generation: GenerationNumber,
    /// The last block that it has pushed.
    pub head: LaneHead,
    /// The last block that it has built.
    pub built_height: Height,
    /// The last instruction that it has obeyed, and the microseconds since that arrived.
    pub echo: Option<(InstructionId, u64)>,
    /// The size of a large push that follows, and may delay the next report; otherwise 0.
    pub push_bytes: u32,
    /// The shards without a working scheduler, or without a threshold of subscribed units.
    pub unserved_shard_count: u32,
    /// Those of all instructions so far, so that a new cut leader learns them.
    pub distrusted_units: Vec<crate::Distrust>,
}

/// Orders the instructions of all cut leaders.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct InstructionId {
    pub term: Term,
    /// Microseconds on the cut leader's monotonic clock. Each instruction to a lane has a later time.
    pub sent_at: u64,
}

/// What the cut leader tells the leader of `lane` in `generation`. It holds until the next one.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct LeaderInstruction {
    pub id: InstructionId,
    pub lane: LaneId,
    pub generation: GenerationNumber,
    /// Whether to build no more blocks, so that the next generation voids none.
    pub is_stop_requested: bool,
    /// The replicas that get its pushes. The first of each group passes them on to the others.
    pub relay_groups: Vec<Vec<NodeId>>,
    /// The lane's validators that have recently stalled. They are the last to supply replicas.
    pub stalling_validators: Vec<NodeId>,
    /// The compute units that have attested a premise which does not exist.
    pub distrusted_units: Vec<crate::Distrust>,
}

/// The end of the log that a replica stored for a lane before the first cut.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct LaneTail {
    pub term: Term,
    pub head: LaneHead,
    pub committed_height: Height,
    /// The replica sets of the last certificate and of the last block.
    pub certified_membership: u32,
    pub last_membership: u32,
}

/// The last block that a generation keeps of its predecessors in one lane.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LaneBase {
    pub generation: GenerationNumber,
    pub height: Height,
}
