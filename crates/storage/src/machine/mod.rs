//! The machines of a storage node. Each job has its own, and so its own thread (docs/replication.md).

mod archive;
mod cut_log;
mod job;
mod maintenance;
mod raft_lane;
mod requests;
mod selected_leader_lane;

use std::sync::Arc;

use veract_packets::Packet;
use veract_protocol::{LaneId, Registry, Result};
use veract_state_machine::{Address, Instant, Machine, MachineStatus, Peer};

use self::{
    archive::ArchiveJob, cut_log::CutMachine, job::StorageJob,
    maintenance::report_background_error, raft_lane::RaftLaneMachine, requests::RequestMachine,
    selected_leader_lane::SelectedLeaderLaneMachine,
};
use crate::{Completion, Context, Input, shared_lane::SharedNode};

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
            LaneId::ARCHIVE => {
                let archive = node.archive.clone().expect("only a role with an archive lists it");
                Box::new(ArchiveJob::new(node, archive, seed))
            }
            LaneId::NODE_REQUESTS | LaneId::CLIENT_REQUESTS => {
                Box::new(RequestMachine::new(id, node, seed))
            }
            _ if registry.parameters().get_committing_lane(id) == id => {
                Box::new(RaftLaneMachine::open(node, registry, id, seed)?)
            }
            _ => Box::new(SelectedLeaderLaneMachine::new(id, node, is_speculative)),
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
