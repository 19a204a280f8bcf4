//! A lane leader's side of the cuts: paces its blocks, sends them to the replicas in batches, and
//! reports to the cut leader.

use std::collections::{BTreeMap, VecDeque};

use veract_machine::{Instant, Pacer};
use veract_protocol::{
    Block, BlockMetadata, Bytes, Height, LaneHead, LaneId, MILLISECOND, NodeId, SECOND,
    wire::{CutPacket, InstructionId, LeaderInstruction, LeaderReport, Packet},
};
use veract_replication::{Replica, read_batch};

use super::send_packet;
use crate::{Context, lane::Lane, ledger::Ledger};

/// A block of this size takes long to reach the replicas. No other block may depend on it, and no cut
/// covers it before a majority holds it, so it delays only its own lane.
pub const HEAVY_BLOCK_BYTES: usize = 512 << 10;
/// A leader builds no block while its uncertified blocks have this size, or the first is this old.
pub const MAX_UNCERTIFIED_BYTES: usize = 32 << 20;
const MAX_UNCERTIFIED_TIME: u64 = 2 * SECOND;
/// The least average time between blocks. Each costs a packet to every unit with an entry in it.
const BLOCK_INTERVAL: u64 = MILLISECOND / 2;
const WIDE_BLOCK_INTERVAL: u64 = 7 * MILLISECOND / 2;
/// The least average time between pushes, for each replica. Packets, not bytes, limit a wide tier.
const PUSH_INTERVAL_PER_REPLICA: u64 = 200;
const MIN_PUSH_INTERVAL: u64 = 3 * MILLISECOND;
pub const REPORT_INTERVAL: u64 = 50 * MILLISECOND;

pub struct Pusher {
    lane: LaneId,
    generation: u64,
    block_pacer: Pacer,
    /// When pacing admits the block that `begin_block` refused.
    next_block_at: Option<Instant>,
    /// When each uncertified block was built, oldest first.
    build_times: VecDeque<Instant>,
    pushed_height: Height,
    push_pacer: Pacer,
    has_unpushed_blocks: bool,
    /// On a wide tier, the replicas that keep up, in groups whose first member relays to the others.
    groups: Vec<Vec<NodeId>>,
    next_report: Instant,
    /// The receiver of the last report.
    cut_leader: Option<NodeId>,
    /// The last instruction, and when it arrived.
    instruction: Option<(InstructionId, Instant)>,
    is_stopped: bool,
}

impl Pusher {
    /// The last block of `ledger` is the first of its generation.
    pub fn new(ledger: &Ledger) -> Self {
        let BlockMetadata { lane, term, height, .. } = *ledger.state.metadata();
        Self {
            lane,
            generation: term,
            block_pacer: Pacer::default(),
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
        }
    }

    pub fn generation(&self) -> u64 {
        self.generation
    }

    pub fn pushed_height(&self) -> Height {
        self.pushed_height
    }

    pub fn get_deadline(&self) -> Instant {
        let push = self.has_unpushed_blocks.then_some(self.push_pacer.next_batch_at());
        self.next_block_at.into_iter().chain(push).fold(self.next_report, Instant::min)
    }

    /// Returns the next block without records, or `None` if the leader must wait.
    pub fn begin_block(
        &mut self,
        context: &Context,
        replica: &Replica,
        ledger: &Ledger,
    ) -> Option<Block> {
        let now = context.now;
        self.build_times.drain(..self.build_times.len().saturating_sub(ledger.tail().len()));
        if self.is_stopped
            || ledger.tail_bytes() >= MAX_UNCERTIFIED_BYTES
            || self
                .build_times
                .front()
                .is_some_and(|built_at| now >= built_at + MAX_UNCERTIFIED_TIME)
            || !replica.can_write_blocks(true)
        {
            return None;
        }
        if now < self.block_pacer.next_batch_at() {
            self.next_block_at = Some(self.block_pacer.next_batch_at());
            return None;
        }
        let previous = *ledger.state.metadata();
        let time = replica.get_block_time(context).max(previous.time);
        let metadata = BlockMetadata { height: previous.height + 1, time, ..previous };
        Some(Block { metadata, records: Vec::new() })
    }

    pub fn record_block(&mut self, context: &Context, replica: &Replica) {
        let interval = if replica.is_wide() { WIDE_BLOCK_INTERVAL } else { BLOCK_INTERVAL };
        self.block_pacer.record_batch(context.now, interval);
        self.build_times.push_back(context.now);
        self.has_unpushed_blocks = true;
    }

    /// Ignores an `instruction` that is older than the last one. A stop is confirmed at once.
    pub fn follow_instruction(
        &mut self,
        now: Instant,
        replica: &Replica,
        instruction: &LeaderInstruction,
    ) {
        if instruction.generation != self.generation
            || self.instruction.is_some_and(|(id, _)| instruction.id <= id)
        {
            return;
        }
        if instruction.is_stop_requested && !self.is_stopped {
            (self.next_report, self.push_pacer) = (now, Pacer::default());
        }
        self.instruction = Some((instruction.id, now));
        self.is_stopped = instruction.is_stop_requested;
        self.set_followers(replica, &instruction.followers, instruction.relay_count.into());
    }

    /// Divides `nodes`, of which the first `relay_count` are fit to relay, into groups.
    fn set_followers(&mut self, replica: &Replica, nodes: &[NodeId], relay_count: usize) {
        let mut groups = BTreeMap::<_, (Vec<NodeId>, usize)>::new();
        for (index, node) in nodes.iter().enumerate() {
            let (members, fit_count) = groups.entry(replica.get_relay_group(*node)).or_default();
            members.push(*node);
            *fit_count += usize::from(index < relay_count);
        }
        // Consecutive lanes choose consecutive members, which spreads the relays evenly.
        let move_relay_first = |(mut members, fit_count): (Vec<NodeId>, usize)| {
            let candidate_count = if fit_count == 0 { members.len() } else { fit_count };
            members.swap(0, usize::from(self.lane.0) % candidate_count);
            members
        };
        self.groups = groups.into_values().map(move_relay_first).collect();
    }

    pub fn handle_disconnect(&mut self, node: NodeId) {
        self.groups.iter_mut().for_each(|group| group.retain(|member| *member != node));
        if self.cut_leader == Some(node) {
            self.next_report = 0;
        }
    }

    /// Sends the blocks and the report that are due. Returns a report whose receiver is this node.
    pub fn push_blocks(
        &mut self,
        context: &mut Context,
        replica: &Replica,
        lane: &Lane,
    ) -> Option<CutPacket> {
        let ledger = &lane.ledger;
        let now = context.now;
        self.next_block_at.take_if(|deadline| now >= *deadline);
        let mut batches = Vec::new();
        if self.has_unpushed_blocks && now >= self.push_pacer.next_batch_at() {
            self.has_unpushed_blocks = false;
            let interval = replica.replicas().len() as u64 * PUSH_INTERVAL_PER_REPLICA;
            self.push_pacer.record_batch(now, interval.max(MIN_PUSH_INTERVAL));
            let mut height = self.pushed_height;
            while let batch = read_batch(&ledger.log, height + 1..=ledger.last_height())
                && !batch.is_empty()
            {
                height += batch.len() as Height;
                batches.push(batch);
            }
        }
        let byte_count: usize = batches.iter().flatten().map(Bytes::len).sum();
        let push_bytes = if byte_count >= HEAVY_BLOCK_BYTES { byte_count } else { 0 };
        let report = self.send_report(context, replica, lane, push_bytes);
        batches.into_iter().for_each(|batch| self.send_batch(context, replica, batch));
        if byte_count > 0 {
            self.pushed_height = ledger.last_height();
        }
        report
    }

    /// A report precedes a heavy push of `push_bytes`, which may delay the next report.
    fn send_report(
        &mut self,
        context: &mut Context,
        replica: &Replica,
        lane: &Lane,
        push_bytes: usize,
    ) -> Option<CutPacket> {
        let is_leader_new =
            std::mem::replace(&mut self.cut_leader, replica.get_leader()) != self.cut_leader;
        if context.now < self.next_report && !is_leader_new && push_bytes == 0 {
            return None;
        }
        self.next_report = context.now + REPORT_INTERVAL;
        // A leader that cannot build blocks falls silent, and is replaced.
        let cut_leader = self.cut_leader.filter(|_| replica.can_write_blocks(true))?;
        let root = lane.ledger.log.get_root(self.pushed_height).ok()?;
        let leader = lane.leader()?;
        let report = CutPacket::Report(LeaderReport {
            generation: self.generation,
            head: LaneHead { lane: self.lane, height: self.pushed_height, root },
            built_height: lane.ledger.last_height(),
            echo: self.instruction.map(|(id, received_at)| (id, context.now - received_at)),
            push_bytes: push_bytes.try_into().unwrap_or(u32::MAX),
            unserved_shard_count: leader.count_unserved_shards(context, &lane.ledger),
            distrusted_units: leader.list_distrusted_units(),
        });
        if cut_leader == replica.get_appointment().node {
            return Some(report);
        }
        send_packet(context, cut_leader, report);
        None
    }

    fn send_batch(&self, context: &mut Context, replica: &Replica, blocks: Vec<Bytes>) {
        let (lane, node) = (self.lane, replica.get_appointment().node);
        let build_push = |forward_to| CutPacket::Push { lane, blocks: blocks.clone(), forward_to };
        if self.groups.is_empty() || !replica.is_wide() {
            let others = replica.replicas().filter(|other| *other != node).collect();
            return context.broadcast(others, Packet::Cuts(build_push(Vec::new())));
        }
        let cut_leader = self.cut_leader.filter(|leader| *leader != node);
        cut_leader
            .into_iter()
            .for_each(|leader| send_packet(context, leader, build_push(Vec::new())));
        for group in &self.groups {
            let mut members = group
                .iter()
                .copied()
                .filter(|member| *member != node && Some(*member) != cut_leader);
            if let Some(relay) = members.next() {
                send_packet(context, relay, build_push(members.collect()));
            }
        }
    }
}
