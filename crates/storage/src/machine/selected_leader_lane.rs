//! A data lane under cuts. While this node is its leader, it builds, pushes and announces blocks.
//!
//! It gets its certificates from the cut leader, so it goes on while its node lags as a follower.

use std::sync::Arc;

use veract_packets::CutPacket;
use veract_protocol::{LaneId, NodeId};
use veract_state_machine::{Address, Instant, MachineStatus, Peer};

use super::job::StorageJob;
use crate::{
    Completion, Context, Input,
    completion::LeaderCommand,
    cuts::{Pusher, has_head},
    lane::Lane,
    leader::Leader,
    shared_lane::{SharedLane, SharedNode},
    state_machine::LaneStateMachine,
};

pub struct SelectedLeaderLaneMachine {
    id: LaneId,
    node: Arc<SharedNode>,
    is_speculative: bool,
    /// Absent until the machine of the cuts has replayed the lane.
    state: Option<SelectedLeaderLane>,
}

struct SelectedLeaderLane {
    lane: Lane,
    /// Present while the leader may append.
    pusher: Option<Pusher>,
}

impl SelectedLeaderLaneMachine {
    pub fn new(id: LaneId, node: Arc<SharedNode>, is_speculative: bool) -> Self {
        Self { id, node, is_speculative, state: None }
    }

    fn get_lane(&mut self) -> Option<(&mut SelectedLeaderLane, Arc<SharedLane>)> {
        if self.state.is_none() {
            let shared = self.node.get_lane(self.id).ok()?;
            let lane = Lane::new(self.node.clone(), shared, self.is_speculative);
            self.state = Some(SelectedLeaderLane { lane, pusher: None });
        }
        let state = self.state.as_mut()?;
        let shared = state.lane.shared.clone();
        Some((state, shared))
    }
}

impl SelectedLeaderLane {
    /// Suspends the leader if the machine of the cuts has taken `state_machine` back. It follows each lock.
    fn check_fence(&mut self, state_machine: &LaneStateMachine) {
        let is_fenced =
            |pusher: &mut Pusher| state_machine.leader_generation != Some(pusher.generation());
        if self.pusher.take_if(is_fenced).is_some() {
            self.lane.suspend_leader();
        }
    }

    /// The caller holds the state machine's lock, so no block is removed between a check and a commit.
    fn handle_cut_packet(&mut self, context: &mut Context, from: NodeId, packet: CutPacket) {
        let (Some(pusher), shared) = (&mut self.pusher, &self.lane.shared) else { return };
        match packet {
            // A follower trusts its leader's certificates too. Every reader verifies them.
            CutPacket::Certified(certificate) => {
                let head = certificate.head();
                if shared.get_replica_state().leader == Some(from) && has_head(&shared.log, &head) {
                    shared.log.set_committed_height(head.height);
                    shared.set_certificate(certificate);
                }
            }
            CutPacket::Instruction(instruction) => {
                self.lane.distrust_units(&instruction.distrusted_units);
                pusher.follow_instruction(context.now, instruction);
            }
            _ => {}
        }
    }
}

impl StorageJob for SelectedLeaderLaneMachine {
    fn handle_input(&mut self, context: &mut Context, from: Address, input: Input) {
        let Some((state, shared)) = self.get_lane() else { return };
        let state_machine = shared.state_machine.read();
        state.check_fence(&state_machine);
        match input {
            Input::Lane(input) => state.lane.handle_input(context, &state_machine, from, input),
            Input::Cuts(node, packet) => state.handle_cut_packet(context, node, packet),
            _ => {}
        }
    }

    fn handle_completion(&mut self, context: &mut Context, completion: Completion) {
        let Some((state, shared)) = self.get_lane() else { return };
        match completion {
            Completion::Append(caller, append) => state.lane.queue_append(context, caller, *append),
            Completion::Leader(LeaderCommand::Start { generation, bases }) => {
                let mut state_machine = shared.state_machine.upgradable_read();
                state.check_fence(&state_machine);
                if state_machine.leader_generation == Some(generation) {
                    state.pusher = Some(Pusher::new(&state_machine));
                    state.lane.begin_generation(context, &mut state_machine, generation, &bases);
                }
            }
            Completion::Leader(LeaderCommand::Stop) => {
                state.pusher = None;
                state.lane.end_leader(context);
            }
            _ => {}
        }
    }

    fn handle_disconnect(&mut self, _: &mut Context, peer: Peer) {
        if let (Peer::Node(node), Some(SelectedLeaderLane { lane, pusher })) =
            (peer, &mut self.state)
        {
            lane.handle_disconnect(node);
            pusher.iter_mut().for_each(|pusher| pusher.handle_disconnect(node));
        }
    }

    fn flush(&mut self, context: &mut Context) {
        let Some(state) = self.state.as_mut().filter(|state| state.lane.leader().is_some()) else {
            return;
        };
        let shared = state.lane.shared.clone();
        let mut state_machine = shared.state_machine.upgradable_read();
        state.check_fence(&state_machine);
        let SelectedLeaderLane { lane, pusher } = state;
        lane.announce_commits(context, &mut state_machine);
        let Some(pusher) = pusher else { return };
        pusher.record_commits(context, &state_machine);
        lane.run_leader(context, &state_machine);
        while lane.has_queued_records(&state_machine)
            && let Some(block) = pusher.begin_block(context, &shared, &state_machine)
            && let Some(block) = lane.build_block(context, &mut state_machine, block)
        {
            pusher.record_block(context, &state_machine, &block);
            shared.log.append(block);
        }
        lane.announce_status(context, &state_machine);
        pusher.push_blocks(context, lane, &state_machine);
    }

    fn get_deadline(&self) -> Option<Instant> {
        let SelectedLeaderLane { lane, pusher } = self.state.as_ref()?;
        lane.get_deadline().into_iter().chain(pusher.as_ref().map(Pusher::get_deadline)).min()
    }

    /// The machine of the cuts reports the lane's state, once it has replayed the lane.
    fn get_status(&self) -> MachineStatus {
        let unready_reason = self.node.get_lane(self.id).err().map(|_| "starting".to_owned());
        let leader = self.state.as_ref().and_then(|state| state.lane.leader());
        let mut status = MachineStatus { unready_reason, ..MachineStatus::default() };
        status.add_violations(leader.into_iter().flat_map(Leader::list_violations));
        status
    }
}
