//! A data lane under cuts. While this node is its leader, it builds, pushes and announces blocks.
//!
//! It gets its certificates from the cut leader, so it goes on while its node lags as a follower.

use std::sync::Arc;

use veract_machine::{Address, Instant, MachineStatus, Peer};
use veract_protocol::{LaneId, NodeId, wire::CutPacket};

use super::job::StorageJob;
use crate::{
    Completion, Context, Input,
    completion::LeaderCommand,
    cuts::{Pusher, has_head},
    lane::Lane,
    leader::Leader,
    ledger::Ledger,
    shared_lane::{SharedLane, SharedNode},
};

pub struct AppointedLaneMachine {
    id: LaneId,
    node: Arc<SharedNode>,
    is_speculative: bool,
    /// Absent until the machine of the cuts has replayed the lane.
    state: Option<AppointedLane>,
}

struct AppointedLane {
    lane: Lane,
    /// Present while the leader may append.
    pusher: Option<Pusher>,
}

impl AppointedLaneMachine {
    pub fn new(id: LaneId, node: Arc<SharedNode>, is_speculative: bool) -> Self {
        Self { id, node, is_speculative, state: None }
    }

    fn get_lane(&mut self) -> Option<(&mut AppointedLane, Arc<SharedLane>)> {
        if self.state.is_none() {
            let shared = self.node.get_lane(self.id).ok()?;
            let lane = Lane::new(self.node.clone(), shared, self.is_speculative);
            self.state = Some(AppointedLane { lane, pusher: None });
        }
        let state = self.state.as_mut()?;
        let shared = state.lane.shared.clone();
        Some((state, shared))
    }
}

impl AppointedLane {
    /// Suspends the leader if the machine of the cuts has taken `ledger` back. It follows each lock.
    fn check_fence(&mut self, ledger: &Ledger) {
        let is_fenced = |pusher: &mut Pusher| ledger.leader_generation != Some(pusher.generation());
        if self.pusher.take_if(is_fenced).is_some() {
            self.lane.suspend_leader();
        }
    }

    /// The caller holds the ledger's lock, so no block is removed between a check and a commit.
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

impl StorageJob for AppointedLaneMachine {
    fn handle_input(&mut self, context: &mut Context, from: Address, input: Input) {
        let Some((state, shared)) = self.get_lane() else { return };
        let ledger = shared.ledger.read();
        state.check_fence(&ledger);
        match input {
            Input::Lane(input) => state.lane.handle_input(context, &ledger, from, input),
            Input::Cuts(node, packet) => state.handle_cut_packet(context, node, packet),
            _ => {}
        }
    }

    fn handle_completion(&mut self, context: &mut Context, completion: Completion) {
        let Some((state, shared)) = self.get_lane() else { return };
        match completion {
            Completion::Append(caller, append) => state.lane.queue_append(context, caller, *append),
            Completion::Leader(LeaderCommand::Start { generation, bases }) => {
                let mut ledger = shared.ledger.upgradable_read();
                state.check_fence(&ledger);
                if ledger.leader_generation == Some(generation) {
                    state.pusher = Some(Pusher::new(&ledger));
                    state.lane.begin_generation(context, &mut ledger, generation, &bases);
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
        if let (Peer::Node(node), Some(AppointedLane { lane, pusher })) = (peer, &mut self.state) {
            lane.handle_disconnect(node);
            pusher.iter_mut().for_each(|pusher| pusher.handle_disconnect(node));
        }
    }

    fn flush(&mut self, context: &mut Context) {
        let Some(state) = self.state.as_mut().filter(|state| state.lane.leader().is_some()) else {
            return;
        };
        let shared = state.lane.shared.clone();
        let mut ledger = shared.ledger.upgradable_read();
        state.check_fence(&ledger);
        let AppointedLane { lane, pusher } = state;
        lane.announce_commits(context, &mut ledger);
        let Some(pusher) = pusher else { return };
        pusher.record_commits(context, &ledger);
        lane.run_leader(context, &ledger);
        while lane.has_queued_records(&ledger)
            && let Some(block) = pusher.begin_block(context, &shared, &ledger)
            && let Some(block) = lane.build_block(context, &mut ledger, block)
        {
            pusher.record_block(context, &ledger, &block);
            shared.log.append(block);
        }
        lane.announce_status(context, &ledger);
        pusher.push_blocks(context, lane, &ledger);
    }

    fn get_deadline(&self) -> Option<Instant> {
        let AppointedLane { lane, pusher } = self.state.as_ref()?;
        lane.get_deadline().into_iter().chain(pusher.as_ref().map(Pusher::get_deadline)).min()
    }

    /// The machine of the cuts reports the lane's state, once it has replayed the lane.
    fn get_status(&self) -> MachineStatus {
        let unready_reason = self.node.get_lane(self.id).err().map(|_| "starting".to_owned());
        let leader = self.state.as_ref().and_then(|state| state.lane.leader());
        MachineStatus {
            unready_reason,
            gauges: leader.map(Leader::list_gauges).unwrap_or_default(),
        }
    }
}
