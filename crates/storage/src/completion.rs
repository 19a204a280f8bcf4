//! What a storage machine receives from its tasks and from the node's other machines.

use std::sync::Arc;

use veract_archive::Ticket;
use veract_packets::{CutPacket, LaneBase};
use veract_protocol::{
    Bytes, Conviction, GenerationNumber, HashedBlock, LaneId, NodeId, RegistryVersion, Result,
    ValidatedBatch,
};
use veract_state_machine::{Address, Effect, TaskKind};

use crate::{
    cut_packets::{BlockRequest, CheckedBlocks},
    step::{Append, Caller, DeferredStep, Step},
};

pub type Context = veract_state_machine::Context<Completion>;

pub enum Completion {
    // The results of tasks.
    Replication(veract_replication::Completion),
    Archive(Box<veract_archive::Completion>),
    Job {
        lane: LaneId,
        kind: TaskKind,
        caller: Caller,
        step: Result<Step>,
    },
    BlocksRead(NodeId, CutPacket),
    /// The read lacks bytes of the archive.
    BlocksMissed(Box<BlockRequest>),
    BlocksChecked(CheckedBlocks),
    /// With the effects of the commits.
    LanesCommitted(Vec<Effect<Completion>>),
    ConvictionChecked(Conviction, Result<()>),
    Maintenance(veract_log_store::Result<()>),
    Snapshot(veract_log_store::Result<()>),
    /// The stored snapshot of a lane, for a new validator. It is empty if there is none.
    SnapshotRead(LaneId, veract_log_store::StoredSnapshot),
    /// A part of a row file, for that node.
    SnapshotPartRead(NodeId, veract_packets::ValidatorPacket),
    SnapshotPartWritten,
    LaneReplayed(LaneId, crate::lane_replay::ReplayOutcome),

    // Messages between the machines of one node.
    /// From the machine of the cuts to a lane's.
    Leader(LeaderCommand),
    /// From a lane's leader to the machine of the cuts. The blocks are in the lane's log.
    BlocksPushed(LaneId, Vec<Arc<HashedBlock>>),
    /// From a lane's leader to the machine of the cuts. Both signatures are valid.
    BatchValidated(Arc<ValidatedBatch>),
    /// From the archive's machine to that of the cuts, which adds them to a cut if it leads.
    ArchiveRecords(Vec<Bytes>),
    /// To the archive's machine: return the ticket to this machine once the requested bytes are fetched.
    AwaitArchive(LaneId, Ticket),
    ArchiveFetched(Ticket),
    /// From a request machine to a lane's.
    Append(Caller, Box<Append>),
    /// To a request machine: the response to an append, which waits for the block's certificate.
    Appended(Box<DeferredStep>),
    /// To a waiting request machine: the lane has a later certificate, or has committed these blocks.
    Committed(LaneId, Vec<Arc<HashedBlock>>),
    /// To a request machine: send this node the registry records after its version.
    OutdatedRegistry(Address, RegistryVersion),
}

impl From<veract_replication::Completion> for Completion {
    fn from(completion: veract_replication::Completion) -> Self {
        Self::Replication(completion)
    }
}

impl From<veract_archive::Completion> for Completion {
    fn from(completion: veract_archive::Completion) -> Self {
        Self::Archive(completion.into())
    }
}

/// What the machine of the cuts tells the machine of a lane that this node leads.
pub enum LeaderCommand {
    /// Every lane of this node has the first block of the certified `generation`.
    Start {
        generation: GenerationNumber,
        bases: Vec<LaneBase>,
        /// `None` if every replica validates the lane.
        validators: Option<Vec<NodeId>>,
    },
    /// The lane has a later certificate.
    Commit,
    Stop,
}
