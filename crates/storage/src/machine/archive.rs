//! Hosts the node's [`ArchiveMachine`], and connects it with the replica of the log of cuts.

use std::sync::Arc;

use veract_archive::{Archive, ArchiveMachine, Output, ReplicaView};
use veract_protocol::LaneId;
use veract_state_machine::{Address, Instant, MachineStatus, Peer};

use super::job::StorageJob;
use crate::{Completion, Context, Input, shared_lane::SharedNode};

pub struct ArchiveJob {
    node: Arc<SharedNode>,
    archive: Arc<Archive>,
    machine: ArchiveMachine,
}

impl ArchiveJob {
    pub fn new(node: Arc<SharedNode>, archive: Arc<Archive>, seed: u64) -> Self {
        Self { node, machine: ArchiveMachine::new(archive.clone(), seed), archive }
    }

    /// The data lanes publish the state of the replica that commits them, once they are replayed.
    fn get_replica_view(&self) -> ReplicaView {
        let state =
            self.node.get_lane(LaneId(0)).map(|lane| lane.get_replica_state()).unwrap_or_default();
        ReplicaView {
            is_current: state.is_ready && !state.is_far_behind,
            leader: state.leader,
            block_time: state.block_time.0,
            membership: state.certified_membership,
        }
    }
}

impl StorageJob for ArchiveJob {
    fn handle_input(&mut self, _: &mut Context, _: Address, input: Input) {
        match input {
            Input::Archive(node, message) => self.machine.handle_message(node, *message),
            Input::AcceptDataLoss => self.archive.accept_loss(),
            _ => {}
        }
    }

    fn handle_completion(&mut self, _: &mut Context, completion: Completion) {
        match completion {
            Completion::Archive(completion) => self.machine.handle_completion(*completion),
            Completion::AwaitArchive(machine, ticket) => {
                self.machine.await_fetches(machine, ticket)
            }
            _ => {}
        }
    }

    fn handle_disconnect(&mut self, _: &mut Context, peer: Peer) {
        if let Peer::Node(node) = peer {
            self.machine.handle_disconnect(node);
        }
    }

    fn flush(&mut self, context: &mut Context) {
        let Output { records, fetched } = self.machine.flush(context, self.get_replica_view());
        for (machine, ticket) in fetched {
            context.send_local(machine, Completion::ArchiveFetched(ticket));
        }
        if !records.is_empty() {
            context.send_local(LaneId::CUTS, Completion::ArchiveRecords(records));
        }
    }

    fn get_deadline(&self) -> Option<Instant> {
        Some(self.machine.get_deadline())
    }

    fn get_status(&self) -> MachineStatus {
        MachineStatus {
            gauges: self.archive.get_status().list_gauges(),
            ..MachineStatus::default()
        }
    }
}
