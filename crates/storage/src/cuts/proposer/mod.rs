//! The cut leader's duties: proposes the largest closed cut, and starts the generations. They last
//! for one term, and a new term continues the generation in its log.

mod false_premises;
mod leader_instances;
mod leader_monitor;
mod placement;
mod recent_premises;
mod stalling_leaders;
mod supervisor;
mod validator_selection;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use veract_packets::{CutPacket, LaneReadiness};
use veract_protocol::{
    Block, Bytes, Cut, Generation, HashedBlock, Height, LaneHead, LaneValidators, NodeId, Record,
    Result, SECOND, Term, extend_closed_heights,
};
use veract_replication::Replica;
use veract_state_machine::Instant;

use self::{
    false_premises::find_false_signers,
    leader_monitor::LeaderMonitor,
    recent_premises::RecentPremises,
    supervisor::{NextGeneration, Supervisor},
};
use super::{adoption::Adoption, fetcher::Target, followed_lane::FollowedLane, log::CutLog};
use crate::{Context, reader::convert_store_error};

/// A large block is cut after this long even if no majority has reported it.
const HOLDING_TIMEOUT: u64 = SECOND;

/// The archive repeats those that a cut has no space for.
const MAX_ARCHIVE_RECORDS: usize = 32;

/// What keeps the blocks of one lane out of the cuts.
#[derive(Clone, Default)]
struct LaneBacklog {
    /// Since when this node has had the block above the closed height.
    blocked_since: Option<Instant>,
    /// The last large block that each replica has reported.
    holdings: BTreeMap<NodeId, Height>,
    /// Every block up to it is cut, or has two signatures.
    validated_height: Height,
    /// [`FollowedLane::replacement_count`] when the heights were last computed.
    replacement_count: u64,
}

pub struct Proposer {
    term: Term,
    supervisor: Supervisor,
    /// Indexed by lane; empty before the first cut.
    backlogs: Vec<LaneBacklog>,
    /// The largest closed cut that is known.
    closed_heights: Vec<Height>,
    pub adoption: Adoption,
    /// See [`RecentPremises`].
    pub max_premise_age: Option<Height>,
    /// Whether the last call of `propose_cut` ran the supervisor's timers.
    has_ticked: bool,
    /// They follow the records of the next cut, which repeats the last if no lane has new blocks.
    archive_records: Vec<Bytes>,
}

impl Proposer {
    pub fn new(
        context: &Context,
        term: Term,
        log: &CutLog,
        disconnected: &BTreeSet<NodeId>,
    ) -> Self {
        let lane_count = context.registry.parameters().lane_count.into();
        let closed_heights = log.last().map(Cut::list_heights).unwrap_or_default();
        let mut supervisor = Supervisor::new(context.now, term, lane_count, log.last());
        disconnected.iter().for_each(|node| supervisor.handle_disconnect(*node));
        let backlogs = vec![LaneBacklog::default(); closed_heights.len()];
        Self {
            term,
            supervisor,
            backlogs,
            closed_heights,
            adoption: Adoption::default(),
            max_premise_age: None,
            has_ticked: false,
            archive_records: Vec::new(),
        }
    }

    pub fn term(&self) -> Term {
        self.term
    }

    pub fn set_lane_count(&mut self, lane_count: usize) {
        self.supervisor.set_lane_count(lane_count);
        // Its answers lack the added lanes.
        self.adoption = Adoption::default();
    }

    pub fn get_deadline(&self) -> Instant {
        self.supervisor.get_next_tick()
    }

    pub fn handle_packet(
        &mut self,
        context: &mut Context,
        replica: &Replica,
        from: NodeId,
        packet: CutPacket,
    ) {
        match packet {
            CutPacket::Report(report) => {
                self.supervisor.handle_report(context, replica, from, &report)
            }
            CutPacket::Holding { lane, generation, height }
                if generation == self.supervisor.generation =>
            {
                if let Some(backlog) = self.backlogs.get_mut(usize::from(lane.0)) {
                    backlog.holdings.insert(from, height);
                }
            }
            CutPacket::Tails(tails) if self.backlogs.is_empty() => {
                self.adoption.add_answer(from, tails)
            }
            _ => {}
        }
    }

    pub fn handle_validator_status(&mut self, node: NodeId, lanes: Vec<LaneReadiness>) {
        self.supervisor.handle_validator_status(node, lanes);
    }

    pub fn queue_archive_records(&mut self, records: Vec<Bytes>) {
        for record in records {
            if self.archive_records.len() < MAX_ARCHIVE_RECORDS
                && !self.archive_records.contains(&record)
            {
                self.archive_records.push(record);
            }
        }
    }

    pub fn handle_disconnect(&mut self, node: NodeId) {
        self.supervisor.handle_disconnect(node);
    }

    /// Returns the blocks that this node lacks for its next cut, if their pushes were lost.
    pub fn list_targets(&self, lanes: &[FollowedLane]) -> Vec<Target> {
        let build_target = |monitor: &LeaderMonitor| {
            // A comparison of roots costs a dozen hashes per lane, so it waits for a tick.
            let is_behind = |head: &LaneHead| monitor.received_height < head.height;
            let head = monitor.reported_head.filter(|head| self.has_ticked || is_behind(head))?;
            let lane = &lanes[usize::from(head.lane.0)];
            Some(Target {
                head,
                lacks_signatures: monitor.received_height < lane.last_height().min(head.height)
                    && !lane.has_active_leader(),
                required_height: head.height,
                committed_height: 0,
                source: Some(monitor.leader.node),
            })
        };
        let reported = self.supervisor.monitors.iter().filter_map(build_target);
        reported.chain(self.adoption.targets().iter().copied()).collect()
    }

    /// Proposes a cut if pacing allows one.
    pub fn propose_cut(
        &mut self,
        context: &mut Context,
        replica: &mut Replica,
        log: &mut CutLog,
        lanes: &mut [FollowedLane],
    ) {
        if let Some(cut) = log.last() {
            self.extend_closed_cut(context.now, replica, cut, lanes);
        }
        self.has_ticked = context.now >= self.supervisor.get_next_tick();
        if self.has_ticked {
            self.supervisor.run_tick(context, replica, log);
            if let Some(cut) = log.last() {
                self.check_premises(context, replica, cut, lanes);
            }
        }
        let base_heights = match log.last() {
            Some(cut) => cut.list_heights(),
            None => match self.adoption.advance(context, replica, lanes) {
                Some(heights) => heights,
                None => return,
            },
        };
        let has_new_blocks = log.last().is_some_and(|cut| {
            cut.validators.is_named() || !lanes.iter().any(FollowedLane::is_opaque)
        }) && (base_heights != self.closed_heights
            || !self.archive_records.is_empty());
        let next = self.supervisor.find_next_generation(context, replica, log.last());
        // Only a node that knows every grant can derive first blocks with successors.
        let next = next.filter(|next| {
            next.validators.is_named() || !lanes.iter().any(FollowedLane::is_opaque)
        });
        if !has_new_blocks && next.is_none() {
            return;
        }
        let Some(mut block) = replica.begin_block(context) else { return };
        let cut = match (next, log.last()) {
            (Some(next), _) => {
                // All lanes wait until these have the certificate, and no later cut would carry it.
                replica.set_priority_peers(next.leaders.iter().map(|leader| leader.node));
                replica.expedite_next_certificate();
                self.start_generation(context, log, lanes, &mut block, &base_heights, next)
            }
            (None, last) => {
                let Cut { generation, validators, .. } = last.expect("new blocks follow a cut");
                build_cut(lanes, &self.closed_heights, generation.clone(), validators.clone())
            }
        };
        match cut {
            Ok(cut) => {
                block.records = cut.to_records();
                block.records.extend(self.archive_records.drain(..).map(Record::Archive));
                if log.record_own_cut(lanes, cut) {
                    replica.propose(Arc::new(HashedBlock::new(block)));
                } else {
                    self.backlogs.fill(LaneBacklog::default());
                    self.closed_heights = base_heights;
                }
            }
            Err(error) => context.halt(format!("cannot build a cut: {error}")),
        }
    }

    /// Replaces the blocks above `base_heights`, and returns the cut for `block` that starts `next`.
    fn start_generation(
        &mut self,
        context: &mut Context,
        log: &mut CutLog,
        lanes: &mut [FollowedLane],
        block: &mut Block,
        base_heights: &[Height],
        NextGeneration { leaders, validators, is_rollback }: NextGeneration,
    ) -> Result<Cut> {
        let number = self.supervisor.generation.compute_next(self.term);
        let mut base_heights = base_heights.to_vec();
        base_heights.resize(lanes.len(), 0);
        let nodes = Vec::from_iter(leaders.iter().map(|leader| leader.node.0));
        let has_uncut_blocks =
            |(lane, height): (&FollowedLane, &Height)| lane.last_height() > *height;
        if is_rollback || lanes.iter().zip(&base_heights).any(has_uncut_blocks) {
            tracing::info!(generation = number.0, leaders = ?nodes, "starting a generation");
            context.count("storage_generations", 1);
        } else {
            tracing::info!(generation = number.0, leaders = ?nodes, "appointing lane leaders");
            context.count("storage_planned_generations", 1);
        }
        let times = lanes.iter().map(|lane| lane.committed().time);
        block.metadata.time = times.fold(block.metadata.time, u64::max);
        for (lane, height) in lanes.iter_mut().zip(&base_heights) {
            log.start_generation(lane, *height, number, &validators, block.metadata.time)?;
        }
        self.closed_heights = base_heights.iter().map(|height| height + 1).collect();
        self.backlogs = vec![LaneBacklog::default(); lanes.len()];
        self.adoption = Adoption::default();
        let cut =
            build_cut(lanes, &self.closed_heights, Generation { number, leaders }, validators)?;
        self.supervisor.begin_generation(context.now, &cut, block.metadata.height);
        Ok(cut)
    }

    /// Finds the blocks above the `last` cut that may be cut if they are closed.
    fn update_validated_heights(&mut self, last: &Cut, lanes: &[FollowedLane]) {
        for ((backlog, lane), head) in self.backlogs.iter_mut().zip(lanes).zip(&last.heads) {
            // A lying leader can build two blocks for one height, and a fetch then replaces the first.
            if std::mem::replace(&mut backlog.replacement_count, lane.replacement_count)
                != lane.replacement_count
            {
                (backlog.validated_height, self.closed_heights) = (0, last.list_heights());
            }
            let height = backlog.validated_height.max(head.height);
            backlog.validated_height = match last.validators.get_lane(head.lane) {
                Some(validators) => {
                    lane.find_validated_height(last.generation.number, validators, height)
                }

                None => lane.last_height(),
            };
        }
    }

    fn extend_closed_cut(
        &mut self,
        now: Instant,
        replica: &Replica,
        last: &Cut,
        lanes: &[FollowedLane],
    ) {
        self.update_validated_heights(last, lanes);
        let mut limits =
            Vec::from_iter(self.backlogs.iter().map(|backlog| backlog.validated_height));
        for (index, backlog) in self.backlogs.iter().enumerate() {
            let (lane, closed_height) = (&lanes[index], self.closed_heights[index]);
            let is_held = |height: Height| {
                // The lane's leader and this node hold it too.
                let holder_count =
                    backlog.holdings.values().filter(|held| **held >= height).count();
                2 * (holder_count + 2) > replica.replicas().len()
                    || backlog.blocked_since.is_some_and(|since| now >= since + HOLDING_TIMEOUT)
            };
            if lane.metadata().term != self.supervisor.generation.to_term() {
                limits[index] = closed_height;
            } else if let Some(height) = lane
                .large_block_heights()
                .find(|height| *height > closed_height && !is_held(*height))
            {
                limits[index] = limits[index].min(height - 1);
            }
        }
        let previous_heights = self.closed_heights.clone();
        let graph = RecentPremises { lanes, last, max_age: self.max_premise_age };
        extend_closed_heights(&graph, &mut self.closed_heights, &limits);
        for (index, backlog) in self.backlogs.iter_mut().enumerate() {
            let (closed_height, last_height) =
                (self.closed_heights[index], backlog.validated_height);
            let since = backlog.blocked_since.filter(|_| closed_height == previous_heights[index]);
            backlog.blocked_since = (closed_height < last_height).then_some(since.unwrap_or(now));
            self.supervisor.set_received_height(index, last_height);
        }
    }

    /// Ends the generation if the next block of a lane has a false or expired premise, and so can never be cut.
    fn check_premises(
        &mut self,
        context: &mut Context,
        replica: &Replica,
        last: &Cut,
        lanes: &[FollowedLane],
    ) {
        let graph = RecentPremises { lanes, last, max_age: self.max_premise_age };
        let mut backlogs = self.backlogs.iter().zip(lanes).zip(&self.closed_heights);
        let has_expired_premise = backlogs.any(|((backlog, lane), height)| {
            let premises = backlog.blocked_since.and_then(|_| lane.get_premises(height + 1));
            premises
                .is_some_and(|premises| premises.iter().any(|premise| graph.is_expired(premise)))
        });
        // This node may lack its hash, so it blames no unit.
        if has_expired_premise {
            return self.supervisor.require_rollback("a premise has expired");
        }
        let find_signers = |(index, backlog): (usize, &LaneBacklog)| {
            let block = (&lanes[index], self.closed_heights[index] + 1);
            Some(find_false_signers(
                lanes,
                &self.supervisor.monitors,
                block,
                backlog.blocked_since?,
            ))
        };
        let units = self.backlogs.iter().enumerate().filter_map(find_signers).flatten().collect();
        self.supervisor.distrust_units(context, replica, units);
    }
}

fn build_cut(
    lanes: &[FollowedLane],
    heights: &[Height],
    generation: Generation,
    validators: LaneValidators,
) -> Result<Cut> {
    let read_head = |(lane, &height): (&FollowedLane, &Height)| {
        let root = lane.log.get_root(height).map_err(convert_store_error)?;
        Ok(LaneHead { lane: lane.id(), height, root })
    };
    Ok(Cut {
        heads: lanes.iter().zip(heights).map(read_head).collect::<Result<_>>()?,
        generation,
        validators,
    })
}
