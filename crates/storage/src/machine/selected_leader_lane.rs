//! A data lane under cuts. While this node is its leader, it builds, pushes and announces blocks.
//!
//! It gets its certificates from the cut leader, so it goes on while its node lags as a follower.

use std::sync::Arc;

use veract_packets::{CutPacket, LaneBase};
use veract_protocol::{HashedBlock, LaneId, NodeId};
use veract_state_machine::{Address, Instant, MachineStatus, Peer};

use super::job::StorageJob;
use crate::{
    Completion, Context, Input,
    completion::LeaderCommand,
    cuts::{Pusher, has_head},
    lane::{Lane, StateMachineGuard},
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
    /// Those of the generation of `pusher`, until the successors of its grants are certified.
    pending_bases: Option<Vec<LaneBase>>,
}

impl SelectedLeaderLaneMachine {
    pub fn new(id: LaneId, node: Arc<SharedNode>, is_speculative: bool) -> Self {
        Self { id, node, is_speculative, state: None }
    }

    fn get_lane(&mut self) -> Option<(&mut SelectedLeaderLane, Arc<SharedLane>)> {
        if self.state.is_none() {
            let shared = self.node.get_lane(self.id).ok()?;
            let lane = Lane::new(self.node.clone(), shared, self.is_speculative);
            self.state = Some(SelectedLeaderLane { lane, pusher: None, pending_bases: None });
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

    /// Appends the successors of the grants if the generation's first block lacks them.
    fn append_successors(&mut self, context: &mut Context, state_machine: &mut StateMachineGuard) {
        let time = self.lane.shared.get_block_time(state_machine, context.now);
        let (Some(pusher), Some(block)) =
            (&mut self.pusher, state_machine.state.build_due_successors(time))
        else {
            return;
        };
        let block = Arc::new(HashedBlock::new(block));
        match state_machine.with_upgraded(|state_machine| state_machine.append_block(block.clone()))
        {
            Ok(()) => pusher.record_block(context, state_machine, &block),
            Err(error) => {
                context.halt(format!("the successors of the grants are inadmissible: {error}"))
            }
        }
    }

    /// Starts the leader's duties once the successors, which are the lane's last block, are certified.
    fn begin_generation(&mut self, context: &mut Context, state_machine: &mut StateMachineGuard) {
        let is_certified =
            |_: &mut _| self.lane.shared.get_certified_height() >= state_machine.last_height();
        if let Some(pusher) = &self.pusher
            && let Some(bases) = self.pending_bases.take_if(is_certified)
        {
            self.lane.begin_generation(context, state_machine, pusher.generation(), &bases);
            // A leader whose replica cannot answer falls silent, and is replaced.
            self.pusher.take_if(|_| self.lane.leader().is_none());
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
            CutPacket::Validated(answer) => pusher.handle_validation(context, from, answer),
            CutPacket::Instruction(instruction) => {
                self.lane.distrust_units(context.now, &instruction.distrusted_units);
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
        let node = self.node.clone();
        let Some((state, shared)) = self.get_lane() else { return };
        match completion {
            Completion::Append(caller, append) => state.lane.queue_append(context, caller, *append),
            Completion::Leader(LeaderCommand::Start { generation, bases, validators }) => {
                let mut state_machine = shared.state_machine.upgradable_read();
                state.check_fence(&state_machine);
                if state_machine.leader_generation == Some(generation) {
                    state.pusher =
                        Some(Pusher::new(&state_machine, &node.identity, validators.as_deref()));
                    state.pending_bases = Some(bases);
                    state.append_successors(context, &mut state_machine);
                    state.begin_generation(context, &mut state_machine);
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
        if let (Peer::Node(node), Some(SelectedLeaderLane { lane, pusher, .. })) =
            (peer, &mut self.state)
        {
            lane.handle_disconnect(node);
            pusher.iter_mut().for_each(|pusher| pusher.handle_disconnect(node));
        }
    }

    fn flush(&mut self, context: &mut Context) {
        let is_active = |state: &&mut SelectedLeaderLane| {
            state.lane.leader().is_some() || state.pusher.is_some()
        };
        let Some(state) = self.state.as_mut().filter(is_active) else {
            return;
        };
        let shared = state.lane.shared.clone();
        let mut state_machine = shared.state_machine.upgradable_read();
        state.check_fence(&state_machine);
        state.begin_generation(context, &mut state_machine);
        let SelectedLeaderLane { lane, pusher, pending_bases } = state;
        if lane.leader().is_some() {
            lane.announce_commits(context, &mut state_machine);
        }
        let Some(pusher) = pusher else { return };
        if pending_bases.is_some() {
            return pusher.push_blocks(context, lane, &state_machine);
        }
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
        let SelectedLeaderLane { lane, pusher, .. } = self.state.as_ref()?;
        lane.get_deadline().into_iter().chain(pusher.as_ref().map(Pusher::get_deadline)).min()
    }

    /// The machine of the cuts reports the lane's state, once it has replayed the lane.
    fn get_status(&self) -> MachineStatus {
        let unready_reason = self.node.get_lane(self.id).err().map(|_| "starting".to_owned());
        let leader = self.state.as_ref().and_then(|state| state.lane.leader());
        let mut status = MachineStatus { unready_reason, ..MachineStatus::default() };
        status.add_violations(leader.into_iter().flat_map(Leader::list_violations));
        status.condition.has_all_workers =
            self.state.as_ref().is_some_and(|state| state.lane.has_all_workers());
        status
    }
}
