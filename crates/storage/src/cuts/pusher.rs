//! A lane leader's side of the cuts: paces its blocks, sends them to the replicas in batches, and
//! reports to the cut leader.

use std::collections::VecDeque;

use veract_packets::{CutPacket, InstructionId, LeaderInstruction, LeaderReport};
use veract_protocol::{
    BatchHeader, Block, BlockMetadata, GenerationNumber, HashedBlock, Height, Identity, LaneHead,
    LaneId, MILLISECOND, NodeId, SECOND, Signed,
};
use veract_replication::{read_batch, timing::HEARTBEAT_INTERVAL};
use veract_state_machine::{Instant, LatencyHistogram, Pacer, define_histogram};

use super::batch_sender::BatchSender;
use crate::{
    Completion, Context,
    cut_packets::{MAX_UNCERTIFIED_BYTES, push_to_groups, send_packet},
    lane::Lane,
    leader::Leader,
    pacing::Pacing,
    shared_lane::SharedLane,
    state_machine::{LARGE_BLOCK_BYTES, LaneStateMachine},
};

/// A leader builds no block while its first uncertified one is this old.
const MAX_UNCERTIFIED_TIME: u64 = 2 * SECOND;
/// The least average time between blocks, and between pushes, where [`Pacing`] gives less.
const MIN_BLOCK_INTERVAL: u64 = MILLISECOND / 2;
const MIN_PUSH_INTERVAL: u64 = 3 * MILLISECOND;
/// The same while the lane is busy and its hops wait for no commit. A cascade then waits for only one
/// push, but each push takes CPU time from all of its hops (journal/decisions/proposal-gathering.md).
const MIN_BUSY_PUSH_INTERVAL: u64 = 5 * MILLISECOND;

/// From the building of a block until its push, and until its leader has its certificate.
const PUSH_WAIT: LatencyHistogram = define_histogram!("stage_block_to_push");
const BLOCK_COMMIT: LatencyHistogram = define_histogram!("stage_block_to_certificate");
/// The rate of a lane whose sealing is behind. It is not 0, so that a leader whose disk never seals
/// fills its store and is replaced.
const BACKLOGGED_BYTES_PER_SECOND: u64 = 4 << 20;

pub struct Pusher {
    lane: LaneId,
    generation: GenerationNumber,
    block_pacer: Pacer,
    /// The lane's recent entries per second.
    entry_rate: u64,
    /// When pacing admits the block that `begin_block` refused.
    next_block_at: Option<Instant>,
    /// When each uncertified block was built, oldest first.
    build_times: VecDeque<Instant>,
    pushed_height: Height,
    push_pacer: Pacer,
    has_unpushed_blocks: bool,
    /// The receivers of pushes, in groups whose first member relays to the others. Until the first
    /// instruction it is empty, and every replica gets them directly.
    groups: Vec<Vec<NodeId>>,
    next_report: Instant,
    /// The receiver of the last report.
    cut_leader: Option<NodeId>,
    /// The last instruction, and when it arrived.
    instruction: Option<(InstructionId, Instant)>,
    is_stopped: bool,
    /// Present if the generation names validators.
    batch_sender: Option<BatchSender>,
}

impl Pusher {
    /// The last block of `state_machine` is the first of its generation.
    pub fn new(
        state_machine: &LaneStateMachine,
        identity: &Identity,
        validators: Option<&[NodeId]>,
    ) -> Self {
        let BlockMetadata { lane, term, height, .. } = *state_machine.state.metadata();
        Self {
            lane,
            generation: term.to_generation(),
            block_pacer: Pacer::default(),
            entry_rate: 0,
            next_block_at: None,
            build_times: VecDeque::new(),
            pushed_height: height,
            push_pacer: Pacer::default(),
            has_unpushed_blocks: false,
            groups: Vec::new(),
            next_report: 0,
            cut_leader: None,
            instruction: None,
            is_stopped: false,
            batch_sender: validators.map(|nodes| BatchSender::new(identity.clone(), nodes)),
        }
    }

    pub fn generation(&self) -> GenerationNumber {
        self.generation
    }

    pub fn get_deadline(&self) -> Instant {
        let push = self.has_unpushed_blocks.then_some(self.push_pacer.next_batch_at());
        let resend = self.batch_sender.as_ref().and_then(BatchSender::get_deadline);
        self.next_block_at
            .into_iter()
            .chain(push)
            .chain(resend)
            .fold(self.next_report, Instant::min)
    }

    /// Forgets the blocks that `state_machine` has committed.
    pub fn record_commits(&mut self, context: &mut Context, state_machine: &LaneStateMachine) {
        let committed_count = self.build_times.len().saturating_sub(state_machine.tail().len());
        context.observe_latencies(&BLOCK_COMMIT, self.build_times.drain(..committed_count));
    }

    /// Returns the next block without records, or `None` if the leader must wait.
    pub fn begin_block(
        &mut self,
        context: &Context,
        lane: &SharedLane,
        state_machine: &LaneStateMachine,
    ) -> Option<Block> {
        let now = context.now;
        if self.is_stopped
            || state_machine.tail_bytes() >= MAX_UNCERTIFIED_BYTES
            || self
                .build_times
                .front()
                .is_some_and(|built_at| now >= built_at + MAX_UNCERTIFIED_TIME)
            || !lane.get_replica_state().can_write_blocks
        {
            return None;
        }
        if now < self.block_pacer.next_batch_at() {
            self.next_block_at = Some(self.block_pacer.next_batch_at());
            return None;
        }
        let previous = *state_machine.state.metadata();
        let time = lane.get_block_time(state_machine, now);
        let metadata = BlockMetadata { height: previous.height + 1, time, ..previous };
        Some(Block { metadata, records: Vec::new() })
    }

    pub fn record_block(
        &mut self,
        context: &Context,
        state_machine: &LaneStateMachine,
        block: &HashedBlock,
    ) {
        let mut interval = Pacing::BLOCKS
            .compute_interval(&context.registry, self.entry_rate)
            .max(MIN_BLOCK_INTERVAL);
        if state_machine.log.is_sealing_behind() {
            interval =
                interval.max(block.bytes().len() as u64 * SECOND / BACKLOGGED_BYTES_PER_SECOND);
        }
        self.block_pacer.record_batch(context.now, interval);
        self.build_times.push_back(context.now);
        self.has_unpushed_blocks = true;
    }

    /// Ignores an `instruction` that is older than the last one. A stop is confirmed at once.
    pub fn follow_instruction(&mut self, now: Instant, instruction: LeaderInstruction) {
        if instruction.generation != self.generation
            || self.instruction.is_some_and(|(id, _)| instruction.id <= id)
        {
            return;
        }
        if instruction.is_stop_requested && !self.is_stopped {
            self.next_report = now;
            self.push_pacer = Pacer::default();
        }
        self.instruction = Some((instruction.id, now));
        self.is_stopped = instruction.is_stop_requested;
        self.groups = instruction.relay_groups;
        if let Some(sender) = &mut self.batch_sender {
            sender.set_stalling_validators(&instruction.stalling_validators);
        }
    }

    pub fn handle_validation(
        &mut self,
        context: &mut Context,
        from: NodeId,
        answer: Signed<BatchHeader>,
    ) {
        if let Some(sender) = &mut self.batch_sender {
            sender.handle_answer(context, from, answer);
        }
    }

    pub fn handle_disconnect(&mut self, node: NodeId) {
        self.batch_sender.iter_mut().for_each(|sender| sender.handle_disconnect(node));
        self.groups.iter_mut().for_each(|group| group.retain(|member| *member != node));
        if self.cut_leader == Some(node) {
            self.next_report = 0;
        }
    }

    /// Sends the blocks and the report that are due.
    pub fn push_blocks(
        &mut self,
        context: &mut Context,
        lane: &Lane,
        state_machine: &LaneStateMachine,
    ) {
        let now = context.now;
        self.entry_rate = lane.leader().map_or(0, Leader::get_entry_rate);
        self.next_block_at.take_if(|deadline| now >= *deadline);
        let is_due = self.has_unpushed_blocks && now >= self.push_pacer.next_batch_at();
        let unpushed_count =
            if is_due { state_machine.last_height() - self.pushed_height } else { 0 };
        let mut blocks =
            Vec::from_iter(state_machine.tail().rev().take(unpushed_count as usize).cloned());
        blocks.reverse();
        let byte_count: usize = blocks.iter().map(|block| block.bytes().len()).sum();
        let push_bytes = if byte_count >= LARGE_BLOCK_BYTES { byte_count } else { 0 };
        self.send_report(context, lane, state_machine, push_bytes);
        if let Some(sender) = &mut self.batch_sender {
            sender.resend_batches(context, state_machine.committed().height);
        }
        if !is_due {
            return;
        }
        self.has_unpushed_blocks = false;
        let minimum = match lane.leader().is_some_and(Leader::is_busy_speculating) {
            true => MIN_BUSY_PUSH_INTERVAL,
            false => MIN_PUSH_INTERVAL,
        };
        let interval =
            Pacing::PUSHES.compute_interval(&context.registry, self.entry_rate).max(minimum);
        self.push_pacer.record_batch(now, interval);
        context.observe_latencies(
            &PUSH_WAIT,
            self.build_times.iter().rev().take(blocks.len()).copied(),
        );
        context.send_local(LaneId::CUTS, Completion::BlocksPushed(self.lane, blocks.clone()));
        let mut unsent_blocks = blocks.as_slice();
        context.select_lane(LaneId::CUTS);
        while let batch =
            read_batch(&state_machine.log, self.pushed_height + 1..=state_machine.last_height())
            && !batch.is_empty()
        {
            self.pushed_height += batch.len() as Height;
            let cut_leader = self.cut_leader.filter(|leader| *leader != lane.node_id());
            let groups = self.list_follower_groups(context, lane.node_id());
            match &mut self.batch_sender {
                Some(sender) => {
                    let blocks = unsent_blocks
                        .split_off(..batch.len())
                        .expect("unpushed blocks are in the tail");
                    sender.send_batch(context, &state_machine.log, blocks, cut_leader, groups);
                }
                None => {
                    // The cut leader gets its copy first, and without a relay.
                    let groups = cut_leader.map(|leader| vec![leader]).into_iter().chain(groups);
                    push_to_groups(context, groups, |forward_to| CutPacket::Push {
                        lane: self.lane,
                        blocks: batch.clone(),
                        forward_to,
                    });
                }
            }
        }
        context.select_lane(self.lane);
    }

    /// A report precedes a large push of `push_bytes`, which may delay the next report.
    fn send_report(
        &mut self,
        context: &mut Context,
        lane: &Lane,
        state_machine: &LaneStateMachine,
        push_bytes: usize,
    ) {
        let replica = lane.shared.get_replica_state();
        let is_leader_new =
            std::mem::replace(&mut self.cut_leader, replica.leader) != replica.leader;
        if context.now < self.next_report && !is_leader_new && push_bytes == 0 {
            return;
        }
        self.next_report = context.now + HEARTBEAT_INTERVAL;
        // A leader that cannot build blocks falls silent, and is replaced.
        let (Some(cut_leader), Ok(root)) = (
            self.cut_leader.filter(|_| replica.can_write_blocks),
            state_machine.log.get_root(self.pushed_height),
        ) else {
            return;
        };
        let report = LeaderReport {
            generation: self.generation,
            head: LaneHead { lane: self.lane, height: self.pushed_height, root },
            built_height: state_machine.last_height(),
            echo: self.instruction.map(|(id, received_at)| (id, context.now - received_at)),
            push_bytes: push_bytes.try_into().unwrap_or(u32::MAX),
            unserved_shard_count: lane.count_unserved_shards(context, state_machine),
            distrusted_units: lane
                .leader()
                .map(|leader| leader.distrusted_units.list_entries(context.now))
                .unwrap_or_default(),
        };
        send_packet(context, cut_leader, CutPacket::Report(report));
    }

    /// Returns the receivers of pushes, without the cut leader and this `node`.
    fn list_follower_groups(&self, context: &Context, node: NodeId) -> Vec<Vec<NodeId>> {
        let is_follower = |other: &NodeId| *other != node && Some(*other) != self.cut_leader;
        let list_followers = |group: &[NodeId]| group.iter().copied().filter(is_follower).collect();
        match self.groups.is_empty() {
            true => {
                context.registry.get_replicas(LaneId::CUTS).chunks(1).map(list_followers).collect()
            }
            false => self.groups.iter().map(|group| list_followers(group)).collect(),
        }
    }
}
