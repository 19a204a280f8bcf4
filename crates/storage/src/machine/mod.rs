//! The machines of a storage node. Each job has its own, and so its own thread (docs/replication.md).

mod appointed_lane;
mod cut_log;
mod maintenance;
mod raft_lane;
mod requests;

use std::sync::Arc;

use veract_machine::{Address, Instant, Machine, MachineStatus, Peer, TaskKind};
use veract_protocol::{
    Conviction, HashedBlock, LaneId, NodeId, Registry, RegistryVersion, Result,
    wire::{CutPacket, Packet},
};

use self::{
    appointed_lane::AppointedLaneMachine, cut_log::CutMachine,
    maintenance::report_background_error, raft_lane::RaftLaneMachine, requests::RequestMachine,
};
use crate::{
    Context, Input,
    cuts::{CheckedBlocks, LeaderCommand},
    deferred_steps::DeferredStep,
    jobs::{Caller, Step},
    leader::Append,
    shared_lane::SharedNode,
};

pub enum Completion {
    // The results of tasks.
    Replication(veract_replication::Completion),
    Job {
        lane: LaneId,
        kind: TaskKind,
        caller: Caller,
        step: Result<Step>,
    },
    BlocksRead(NodeId, CutPacket),
    BlocksChecked(CheckedBlocks),
    ConvictionChecked(Conviction, Result<()>),
    Maintenance(veract_store::Result<()>),
    Snapshot(veract_store::Result<()>),

    // Messages between the machines of one node.
    /// From the machine of the cuts to a lane's.
    Leader(LeaderCommand),
    /// From a lane's leader to the machine of the cuts. The blocks are in the lane's log.
    BlocksPushed(LaneId, Vec<Arc<HashedBlock>>),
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

/// The part of [`Machine`] in which the jobs differ. Each ignores the events of the others.
trait StorageJob: Send {
    fn handle_input(&mut self, context: &mut Context, from: Address, input: Input);
    fn handle_completion(&mut self, context: &mut Context, completion: Completion);
    fn handle_disconnect(&mut self, context: &mut Context, peer: Peer);
    fn flush(&mut self, context: &mut Context);
    fn get_deadline(&self) -> Option<Instant>;
    fn get_status(&self) -> MachineStatus;

    fn list_lane_statuses(&self) -> Vec<(LaneId, MachineStatus)> {
        Vec::new()
    }
}

pub struct StorageMachine(Box<dyn StorageJob>);

impl StorageMachine {
    pub(crate) fn new(
        node: Arc<SharedNode>,
        registry: &Registry,
        id: LaneId,
        seed: u64,
        is_speculative: bool,
    ) -> Result<Self> {
        Ok(Self(match id {
            LaneId::CUTS => Box::new(CutMachine::open(&node, registry, seed)?),
            LaneId::NODE_REQUESTS | LaneId::CLIENT_REQUESTS => {
                Box::new(RequestMachine::new(id, node))
            }
            _ if registry.parameters().get_committing_lane(id) == id => {
                Box::new(RaftLaneMachine::open(node, registry, id, seed)?)
            }
            _ => Box::new(AppointedLaneMachine::new(id, node, is_speculative)),
        }))
    }
}

impl Machine for StorageMachine {
    type Input = Input;
    type Completion = Completion;

    fn prepare(registry: &Registry, lane: LaneId, from: Address, packet: Packet) -> Result<Input> {
        Input::from_packet(registry, lane, from, packet)
    }

    fn handle_input(&mut self, context: &mut Context, from: Address, input: Input) {
        self.0.handle_input(context, from, input);
    }

    fn handle_completion(&mut self, context: &mut Context, completion: Completion) {
        match completion {
            Completion::Snapshot(result) => report_background_error(context, result),
            completion => self.0.handle_completion(context, completion),
        }
    }

    fn handle_disconnect(&mut self, context: &mut Context, peer: Peer) {
        self.0.handle_disconnect(context, peer);
    }

    fn flush(&mut self, context: &mut Context) {
        self.0.flush(context);
    }

    fn get_deadline(&self) -> Option<Instant> {
        self.0.get_deadline()
    }

    fn get_status(&self) -> MachineStatus {
        self.0.get_status()
    }

    fn list_lane_statuses(&self) -> Vec<(LaneId, MachineStatus)> {
        self.0.list_lane_statuses()
    }
}
