//! The cut leader's duties: proposes the largest closed cut, and starts a generation when a lane's
//! leader fails. They last for one term, and a new term continues the generation in its log.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use veract_machine::Instant;
use veract_protocol::{
    Appointment, Block, Cut, Generation, HashedBlock, Height, LaneHead, LaneId, MILLISECOND,
    NodeId, Result, SECOND, extend_closed_heights,
    wire::{CutPacket, LeaderReport},
};
use veract_replication::Replica;

use super::{
    CutLog, adoption::Adoption, appointments::appoint_leaders, fetcher::Target, log::LedgerGraph,
    pusher::REPORT_INTERVAL, send_packet,
};
use crate::{
    Context,
    clock::{Clock, Uptime},
    lane::Lane,
    reader::convert_store_error,
};

/// A lane's leader has this long, and two commits, to report a certificate. It doubles, up to
/// `MAX_DOUBLING_COUNT` times, for each generation that ends within `SHORT_GENERATION`.
const LEADER_TIMEOUT: u64 = 7 * REPORT_INTERVAL;
const MAX_DOUBLING_COUNT: u32 = 4;
const SHORT_GENERATION: u64 = 2 * SECOND;
/// It has this long to answer a new term, or to connect again.
const TERM_TIMEOUT: u64 = 2 * REPORT_INTERVAL;
const RECONNECTION_TIMEOUT: u64 = 20 * MILLISECOND;
/// A lane whose next block has waited this long for its premises depends on one that does not exist.
const CLOSURE_TIMEOUT: u64 = 3 * SECOND;
/// A heavy block is cut after this long even if no majority has reported it.
const HOLDING_TIMEOUT: u64 = SECOND;
/// The first appointments of a term wait this long for the replicas that are passing their gate.
const CANDIDATE_DELAY: u64 = 200 * MILLISECOND;
/// A node that has failed as a leader gets no lane for this long, unless no other can.
const EXCLUSION_PERIOD: u64 = 5 * SECOND;
/// Leaders that still report move only after a better choice has existed for this long.
const STABILITY_PERIOD: u64 = 3 * SECOND;

/// What the cut leader knows about one lane in the current generation.
struct LaneProgress {
    leader: NodeId,
    /// By `deadline` the leader must report a certificate of `awaited_cut`, and its block at
    /// `awaited_height` must have arrived.
    awaited_cut: Height,
    awaited_height: Height,
    received_height: Height,
    deadline: Uptime,
    reported_head: Option<LaneHead>,
    /// Since when the lane has had a block above its closed height.
    blocked_since: Option<Uptime>,
    /// The last heavy block that each replica has reported.
    holdings: BTreeMap<NodeId, Height>,
}

pub struct Proposer {
    term: u64,
    clock: Clock,
    /// Indexed by lane; empty before the first cut.
    lanes: Vec<LaneProgress>,
    /// The largest closed cut that is known.
    closed_heights: Vec<Height>,
    generation: u64,
    started_at: Uptime,
    short_generation_count: u32,
    adoption: Adoption,
    /// Since when each lane has had a better leader than its own.
    outranked_since: BTreeMap<usize, Uptime>,
    excluded_until: BTreeMap<NodeId, Uptime>,
    /// The leaders of a generation that is due.
    next_leaders: Option<Vec<Appointment>>,
}

impl Proposer {
    pub fn new(now: Instant, term: u64, log: &CutLog, disconnected: &BTreeSet<NodeId>) -> Self {
        let mut proposer = Self {
            term,
            clock: Clock::new(now),
            lanes: Vec::new(),
            closed_heights: Vec::new(),
            generation: 0,
            started_at: 0,
            short_generation_count: 0,
            adoption: Adoption::default(),
            outranked_since: BTreeMap::new(),
            excluded_until: BTreeMap::new(),
            next_leaders: None,
        };
        if let Some(cut) = log.last() {
            proposer.track_generation(cut, TERM_TIMEOUT);
        }
        disconnected.iter().for_each(|node| proposer.handle_disconnect(*node));
        proposer
    }

    pub fn term(&self) -> u64 {
        self.term
    }

    pub fn get_deadline(&self) -> Instant {
        self.clock.get_next_tick()
    }

    pub fn handle_packet(
        &mut self,
        context: &mut Context,
        replica: &Replica,
        from: NodeId,
        packet: CutPacket,
    ) {
        match packet {
            CutPacket::Report(report) => self.handle_report(context, replica, from, report),
            CutPacket::Holding { lane, generation, height } if generation == self.generation => {
                if let Some(progress) = self.lanes.get_mut(usize::from(lane.0)) {
                    progress.holdings.insert(from, height);
                }
            }
            CutPacket::Tails(tails) if self.lanes.is_empty() => {
                self.adoption.add_answer(from, tails)
            }
            _ => {}
        }
    }

    pub fn handle_disconnect(&mut self, node: NodeId) {
        let deadline = self.clock.uptime() + RECONNECTION_TIMEOUT;
        for lane in self.lanes.iter_mut().filter(|lane| lane.leader == node) {
            lane.deadline = lane.deadline.min(deadline);
        }
    }

    /// Returns the blocks that this node lacks for its next cut, if their pushes were lost.
    pub fn list_targets(&self) -> Vec<Target> {
        let build_target = |lane: &LaneProgress| {
            let head = lane.reported_head?;
            Some(Target {
                head,
                required_height: head.height,
                committed_height: 0,
                source: Some(lane.leader),
            })
        };
        self.lanes
            .iter()
            .filter_map(build_target)
            .chain(self.adoption.targets().iter().copied())
            .collect()
    }

    /// Proposes a cut if pacing allows one. It covers no block above `limits`.
    pub fn propose_cut(
        &mut self,
        context: &mut Context,
        replica: &mut Replica,
        log: &mut CutLog,
        lanes: &mut [Lane],
        limits: Vec<Height>,
    ) {
        self.clock.record_certified(context.now, replica.get_committed_height());
        self.extend_closed_cut(replica, lanes, limits);
        if context.now >= self.clock.get_next_tick() {
            self.clock.advance_to(context.now);
            self.check_leaders(context, replica, log);
        }
        let base_heights = match log.last() {
            Some(cut) => cut.list_heights(),
            None => match self.adoption.advance(context, replica, lanes) {
                Some(heights) => heights,
                None => return,
            },
        };
        let has_new_blocks = log.last().is_some() && base_heights != self.closed_heights;
        if (has_new_blocks || self.next_leaders.is_some())
            && let Some(block) = replica.begin_block(context)
            && let Err(error) = self.append_cut(context, replica, log, lanes, block, base_heights)
        {
            context.halt(format!("cannot build a cut: {error}"));
        }
    }

    fn append_cut(
        &mut self,
        context: &mut Context,
        replica: &mut Replica,
        log: &mut CutLog,
        lanes: &mut [Lane],
        mut block: Block,
        base_heights: Vec<Height>,
    ) -> Result<()> {
        let next_leaders = self.next_leaders.take();
        let is_start = next_leaders.is_some();
        let (generation, heights) = match (next_leaders, log.last()) {
            (None, Some(cut)) => (cut.generation.clone(), self.closed_heights.clone()),
            (leaders, _) => {
                let number = Generation::compute_next_number(self.generation, self.term);
                let times = lanes.iter().map(|lane| lane.ledger.committed().time);
                block.metadata.time = times.fold(block.metadata.time, u64::max);
                for (Lane { ledger, .. }, height) in lanes.iter_mut().zip(&base_heights) {
                    log.start_generation(ledger, *height, number, block.metadata.time)?;
                }
                let heights = base_heights.iter().map(|height| height + 1).collect();
                (Generation { number, leaders: leaders.unwrap_or_default() }, heights)
            }
        };
        let read_head = |(lane, height): (&Lane, Height)| {
            let root = lane.ledger.log.get_root(height).map_err(convert_store_error)?;
            Ok(LaneHead { lane: lane.id(), height, root })
        };
        let heads = lanes.iter().zip(heights).map(read_head).collect::<Result<_>>()?;
        let cut = Cut { heads, generation };
        if is_start {
            let leaders = Vec::from_iter(cut.generation.leaders.iter().map(|leader| leader.node.0));
            tracing::info!(generation = cut.generation.number, ?leaders, "starting a generation");
            context.count("storage_generations", 1);
            let is_short =
                !self.lanes.is_empty() && self.clock.uptime() < self.started_at + SHORT_GENERATION;
            self.short_generation_count =
                if is_short { self.short_generation_count + 1 } else { 0 };
            self.track_generation(&cut, self.get_leader_timeout());
        }
        block.records = cut.to_records();
        self.clock.add_block(context.now, block.metadata.height);
        log.record_own_cut(cut);
        replica.propose(Arc::new(HashedBlock::new(block)));
        Ok(())
    }

    /// Gives the leaders of the generation of `cut` the `timeout` for their first reports.
    fn track_generation(&mut self, cut: &Cut, timeout: u64) {
        let now = self.clock.uptime();
        let track_lane = |leader: &Appointment| LaneProgress {
            leader: leader.node,
            awaited_cut: 0,
            awaited_height: 0,
            received_height: 0,
            deadline: now + timeout,
            reported_head: None,
            blocked_since: None,
            holdings: BTreeMap::new(),
        };
        self.lanes = cut.generation.leaders.iter().map(track_lane).collect();
        self.outranked_since.clear();
        (self.generation, self.started_at) = (cut.generation.number, now);
        (self.closed_heights, self.adoption) = (cut.list_heights(), Adoption::default());
    }

    fn get_leader_timeout(&self) -> u64 {
        LEADER_TIMEOUT << self.short_generation_count.saturating_sub(1).min(MAX_DOUBLING_COUNT)
    }

    fn handle_report(
        &mut self,
        context: &mut Context,
        replica: &Replica,
        from: NodeId,
        report: LeaderReport,
    ) {
        let deadline = self.clock.uptime() + self.get_leader_timeout() + u64::from(report.delay);
        let lane = self.lanes.get_mut(usize::from(report.head.lane.0));
        let is_current =
            |lane: &&mut LaneProgress| lane.leader == from && report.generation == self.generation;
        let Some(lane) = lane.filter(is_current) else { return };
        if lane.reported_head.is_none_or(|head| head.height < report.head.height) {
            lane.reported_head = Some(report.head);
        }
        if report.certified_cut >= lane.awaited_cut && lane.received_height >= lane.awaited_height {
            lane.awaited_height = report.head.height;
            lane.awaited_cut =
                replica.get_certificate().map_or(0, |certificate| certificate.vote.height);
            lane.deadline = lane.deadline.max(deadline);
        } else if u64::from(report.delay) >= REPORT_INTERVAL {
            lane.deadline = lane.deadline.max(deadline);
        }
        if replica.is_wide() {
            let (nodes, relay_count) = replica.list_healthy_followers();
            send_packet(
                context,
                from,
                CutPacket::Followers { nodes, relay_count: relay_count as u16 },
            );
        }
    }

    fn extend_closed_cut(&mut self, replica: &Replica, lanes: &[Lane], mut limits: Vec<Height>) {
        let now = self.clock.uptime();
        for (index, progress) in self.lanes.iter().enumerate() {
            let (ledger, closed_height) = (&lanes[index].ledger, self.closed_heights[index]);
            let is_held = |height: Height| {
                // The lane's leader and this node hold it too.
                let holder_count =
                    progress.holdings.values().filter(|held| **held >= height).count();
                2 * (holder_count + 2) > replica.replicas().len()
                    || progress.blocked_since.is_some_and(|since| now >= since + HOLDING_TIMEOUT)
            };
            if ledger.state.metadata().term != self.generation {
                limits[index] = closed_height;
            } else if let Some(height) =
                ledger.heavy_heights().find(|height| *height > closed_height && !is_held(*height))
            {
                limits[index] = limits[index].min(height - 1);
            }
        }
        let previous_heights = self.closed_heights.clone();
        extend_closed_heights(&LedgerGraph(lanes), &mut self.closed_heights, &limits);
        for (index, progress) in self.lanes.iter_mut().enumerate() {
            let closed_height = self.closed_heights[index];
            let since = progress.blocked_since.filter(|_| closed_height == previous_heights[index]);
            progress.received_height = lanes[index].ledger.last_height();
            let has_open_block = closed_height < progress.received_height;
            progress.blocked_since = has_open_block.then_some(since.unwrap_or(now));
        }
    }

    /// Decides whether a generation is due, and chooses its leaders.
    fn check_leaders(&mut self, context: &mut Context, replica: &Replica, log: &CutLog) {
        let now = self.clock.uptime();
        if log.last().is_some() && log.certified_generation() != self.generation {
            // No leader starts before its appointment is certified.
            let deadline = now + self.get_leader_timeout();
            return self.lanes.iter_mut().for_each(|lane| lane.deadline = deadline);
        }
        let round_trips = 2 * replica.get_commit_latency();
        let mut is_due = log.last().is_none();
        for lane in self.lanes.iter().filter(|lane| now >= lane.deadline + round_trips) {
            self.excluded_until.insert(lane.leader, now + EXCLUSION_PERIOD);
            is_due = true;
        }
        let is_blocked = |lane: &LaneProgress| {
            lane.blocked_since.is_some_and(|since| now >= since + CLOSURE_TIMEOUT)
        };
        is_due |= self.lanes.iter().any(is_blocked);

        self.excluded_until.retain(|_, until| now < *until);
        let all_candidates = replica.list_candidates();
        let is_trusted =
            |candidate: &Appointment| !self.excluded_until.contains_key(&candidate.node);
        let mut candidates = Vec::from_iter(all_candidates.iter().copied().filter(is_trusted));
        if candidates.is_empty() && is_due {
            candidates = all_candidates;
        }
        let latest = context.registry.get_replicas(LaneId::CUTS);
        let is_draining = self.lanes.iter().any(|lane| !latest.contains(&lane.leader));
        // After a restart of the whole tier, the first replica past its gate would get every lane.
        let is_gate_opening = now < CANDIDATE_DELAY && 2 * candidates.len() <= latest.len()
            || log.last().is_none() && now < CANDIDATE_DELAY && candidates.len() < latest.len();
        if candidates.is_empty() || is_gate_opening {
            self.next_leaders = None;
            return;
        }
        let lane_count = context.registry.parameters().lane_count.into();
        let current =
            Vec::from_iter((0..lane_count).map(|index| Some(self.lanes.get(index)?.leader)));
        let registry = &context.registry;
        let is_in_site = |lane, node| {
            registry.get_lane_site(lane).is_none_or(|site| registry.get_site(node) == Some(site))
        };
        // Only on a wide tier is the cut leader's work worth a rollback.
        let cut_leader = (replica.get_appointment().node, replica.is_wide().into());
        let leaders = appoint_leaders(&current, &candidates, cut_leader, is_in_site);
        let moved = (0..lane_count).filter(|index| current[*index] != Some(leaders[*index].node));
        let get_since = |index| (index, self.outranked_since.get(&index).copied().unwrap_or(now));
        self.outranked_since = moved.map(get_since).collect();
        let is_move_due = |since: &Uptime| is_draining || now >= since + STABILITY_PERIOD;
        self.next_leaders =
            (is_due || self.outranked_since.values().any(is_move_due)).then_some(leaders);
    }
}
