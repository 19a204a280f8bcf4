//! Watches the lane leaders of a generation, and decides when the next one starts.
//!
//! Silence ends a generation at once, with a rollback. Every other change is planned: the leaders
//! stop, all their blocks are cut, and the next generation voids nothing.

use std::collections::BTreeSet;

use veract_packets::{
    CutPacket, DistrustList, InstructionId, LaneReadiness, LeaderInstruction, LeaderReport, Packet,
};
use veract_protocol::{
    Cut, GenerationNumber, Height, LaneHead, LaneId, LaneValidators, LeaderInstance, NodeId, Term,
};
use veract_replication::{Replica, timing::HEARTBEAT_INTERVAL};
use veract_state_machine::{Address, Instant};

use super::{
    leader_monitor::LeaderMonitor,
    placement::{LEADER_TIMEOUT, MoveReason, Placement, STOP_TIMEOUT},
};
use crate::{
    Context,
    clock::{TICK_INTERVAL, Uptime},
    cuts::log::CutLog,
    outage_timer::OutageTimer,
};

/// The leaders have this long, and two commits, to answer a new term.
const TERM_TIMEOUT: u64 = 2 * HEARTBEAT_INTERVAL;
/// The silence after which the leaders of a site that has not answered this term have failed.
const SITE_TIMEOUT: u64 = 2 * LEADER_TIMEOUT;

/// A generation that is due.
pub struct NextGeneration {
    pub leaders: Vec<LeaderInstance>,
    /// Each list has the leader of its lane, and at least one other node.
    pub validators: LaneValidators,
    /// Whether it may void blocks.
    pub is_rollback: bool,
}

/// A planned move. In a required one the leaders that lose their lanes stop first, so that a slow one
/// stalls no other. In an optional one all stop at once, which saves a commit.
struct PlannedMove {
    reason: MoveReason,
    deadline: Uptime,
}

pub struct Supervisor {
    term: Term,
    /// 0 before the first cut.
    pub generation: GenerationNumber,
    /// The height of the generation's first cut, if that is of this term.
    start_height: Height,
    /// Advances only while a majority answers, so that no lane leader is blamed for this node's links.
    uptime: Uptime,
    last_tick: Instant,
    /// Indexed by lane; empty before the first cut.
    pub monitors: Vec<LeaderMonitor>,
    placement: Placement,
    /// Runs while a lane has no leader, and its validators are silent.
    vacancy: OutageTimer,
    planned_move: Option<PlannedMove>,
    /// Set from a failure or a false premise until the next generation.
    is_rollback_due: bool,
    distrusted_units: DistrustList,
}

impl Supervisor {
    /// Continues the generation of the `last` cut.
    pub fn new(now: Instant, term: Term, lane_count: usize, last: Option<&Cut>) -> Self {
        let mut supervisor = Self {
            term,
            generation: GenerationNumber(0),
            start_height: 0,
            uptime: 0,
            last_tick: now,
            monitors: Vec::new(),
            placement: Placement::new(lane_count),
            vacancy: OutageTimer::default(),
            planned_move: None,
            is_rollback_due: false,
            distrusted_units: DistrustList::default(),
        };
        if let Some(cut) = last {
            supervisor.begin_generation(now, cut, 0);
            supervisor.await_first_reports(now, TERM_TIMEOUT);
            supervisor.is_rollback_due = cut.generation.number.precedes_recovery(term);
        }
        supervisor
    }

    pub fn set_lane_count(&mut self, lane_count: usize) {
        self.placement.set_lane_count(lane_count);
    }

    pub fn get_next_tick(&self) -> Instant {
        self.last_tick + TICK_INTERVAL
    }

    /// Follows the generation of `cut`, which starts at `start_height` in the log of cuts.
    pub fn begin_generation(&mut self, now: Instant, cut: &Cut, start_height: Height) {
        let previous_leaders = self.list_leaders();
        self.monitors.clear();
        self.placement.validators.begin_generation(self.uptime, &cut.validators);
        for (index, leader) in cut.generation.leaders.iter().enumerate() {
            if previous_leaders.get(index) != Some(&leader.node) {
                self.placement.record_leader_instance(self.uptime, index);
            }
            let timeout = self.placement.get_leader_timeout(index);
            self.monitors.push(LeaderMonitor::new(*leader, timeout));
        }
        (self.generation, self.start_height) = (cut.generation.number, start_height);
        (self.planned_move, self.is_rollback_due) = (None, false);
        self.await_first_reports(now, LEADER_TIMEOUT);
    }

    pub fn handle_disconnect(&mut self, node: NodeId) {
        let monitors = self.monitors.iter_mut().filter(|monitor| monitor.leader.node == node);
        monitors.for_each(|monitor| monitor.handle_disconnect(self.uptime));
        self.placement.validators.handle_disconnect(node);
    }

    pub fn handle_validator_status(&mut self, node: NodeId, lanes: Vec<LaneReadiness>) {
        self.placement.validators.handle_status(self.uptime, node, lanes);
    }

    pub fn handle_report(
        &mut self,
        context: &mut Context,
        replica: &Replica,
        from: NodeId,
        report: &LeaderReport,
    ) {
        let index = usize::from(report.head.lane.0);
        if let Some(monitor) = self.monitors.get_mut(index)
            && (monitor.leader.node, self.generation) == (from, report.generation)
        {
            let allowance = monitor.add_report(context.now, self.uptime, self.term, report);
            // The lanes of one node share its links.
            for monitor in &mut self.monitors {
                if allowance > 0 && monitor.leader.node == from {
                    monitor.extend_deadline(context.now, self.uptime, allowance);
                }
            }
            self.distrusted_units.merge_entries(context.now, &report.distrusted_units);
            self.send_instruction(context, replica, index);
        }
    }

    pub fn set_received_height(&mut self, index: usize, height: Height) {
        self.monitors[index].set_received_height(self.uptime, height);
    }

    /// Voids the uncut blocks, and blames no node.
    pub fn require_rollback(&mut self, reason: &str) {
        if !std::mem::replace(&mut self.is_rollback_due, true) {
            tracing::warn!(reason, "the uncut blocks must be voided");
        }
    }

    /// Voids the blocks that depend on the false premises of `units`, whose premises do not count for a time.
    pub fn distrust_units(
        &mut self,
        context: &mut Context,
        replica: &Replica,
        units: BTreeSet<NodeId>,
    ) {
        if !units.is_empty() && !std::mem::replace(&mut self.is_rollback_due, true) {
            tracing::warn!(?units, "compute units have attested a premise that does not exist");
            context.count("storage_distrusted_units", units.len() as u64);
            units.into_iter().for_each(|unit| self.distrusted_units.add_fault(context.now, unit));
            (0..self.monitors.len())
                .for_each(|index| self.send_instruction(context, replica, index));
        }
    }

    /// Judges the leaders. Call it at [`Self::get_next_tick`].
    pub fn run_tick(&mut self, context: &mut Context, replica: &mut Replica, log: &CutLog) {
        let now = context.now;
        // A pause of this node counts as two ticks.
        let elapsed = (now - std::mem::replace(&mut self.last_tick, now)).min(2 * TICK_INTERVAL);
        let elapsed = if replica.has_recent_quorum() { elapsed } else { 0 };
        self.uptime += elapsed;
        self.placement.update_candidates(self.uptime, replica);
        if log.certified_generation() != self.generation {
            // No leader starts before its selection is certified.
            return self.await_first_reports(now, LEADER_TIMEOUT);
        }
        self.detect_failures(context, replica);
        if self.is_rollback_due || self.monitors.is_empty() {
            return;
        }
        let uptime = self.uptime;
        self.check_vacancies(context, replica);
        self.placement.stalls.is_postponed = log.recent_generations.is_active(now);
        self.placement.stalls.add_samples(uptime, replica, &self.monitors);
        self.placement.judge_service(context, (uptime, elapsed), replica, &self.monitors);
        match &self.planned_move {
            None => self.begin_move(context, replica),
            Some(planned) if uptime < planned.deadline => {}
            Some(PlannedMove { reason: MoveReason::Required, .. }) => self.is_rollback_due = true,
            Some(_) => {
                self.placement.record_abandoned_move(uptime);
                self.planned_move = None;
                self.request_stops(context, replica, |_| false);
            }
        }
    }

    /// Returns the generation that should follow the `last` cut now, if there is one.
    pub fn find_next_generation(
        &mut self,
        context: &mut Context,
        replica: &Replica,
        last: Option<&Cut>,
    ) -> Option<NextGeneration> {
        if let Some(cut) = last.filter(|_| !self.is_rollback_due) {
            let planned = self.planned_move.as_mut()?;
            let is_finished = |(monitor, head): (&LeaderMonitor, &LaneHead)| {
                !monitor.is_stop_requested()
                    || monitor.is_stopped() && monitor.built_height <= head.height
            };
            if !self.monitors.iter().zip(&cut.heads).all(is_finished) {
                return None;
            }
            if !self.monitors.iter().all(LeaderMonitor::is_stop_requested) {
                planned.deadline = self.uptime + STOP_TIMEOUT + 2 * replica.get_commit_latency();
                self.request_stops(context, replica, |_| true);
                return None;
            }
        }
        let (leaders, validators) = self.choose_roles(context, replica, true)?;
        Some(NextGeneration { leaders, validators, is_rollback: self.is_rollback_due })
    }

    fn list_leaders(&self) -> Vec<NodeId> {
        self.monitors.iter().map(|monitor| monitor.leader.node).collect()
    }

    fn choose_roles(
        &self,
        context: &Context,
        replica: &Replica,
        is_urgent: bool,
    ) -> Option<(Vec<LeaderInstance>, LaneValidators)> {
        let (now, registry, current) = (self.uptime, &context.registry, self.list_leaders());
        let validators = self.placement.validators.choose_validators(now, registry);
        let leaders = self.placement.choose_leaders(
            now,
            registry,
            replica,
            (&current, &validators),
            is_urgent,
        )?;
        Some((leaders, validators))
    }

    fn await_first_reports(&mut self, now: Instant, timeout: u64) {
        let monitors = self.monitors.iter_mut();
        monitors.for_each(|monitor| monitor.await_first_report(now, self.uptime, timeout));
    }

    fn detect_failures(&mut self, context: &Context, replica: &Replica) {
        let (now, silent_sites) = (context.now, replica.list_silent_sites(context));
        let round_trips = 2 * replica.get_commit_latency();
        let own_delay =
            if replica.can_write_blocks(true) { 2 * replica.get_local_delay() } else { u64::MAX };
        for (index, monitor) in self.monitors.iter_mut().enumerate() {
            monitor.sample_age(now);
            // A leader reports once its node has caught up with its selection, and with the term.
            let height = if self.uptime < TERM_TIMEOUT { Height::MAX } else { self.start_height };
            if replica.is_catching_up(monitor.leader, height) {
                monitor.record_answer(self.uptime);
            }
            // Its blocks can never be cut, and those of other lanes may depend on them.
            let (lane, leader) = (LaneId(index as u16), monitor.leader);
            if !leader.is_vacant()
                && self.placement.validators.lacks_second_signer(self.uptime, lane, leader.node)
                && !std::mem::replace(&mut self.is_rollback_due, true)
            {
                tracing::info!(%lane, leader = %leader.node, "a lane has lost its other validators");
            }
            let node_silence = replica.get_candidate_silence(monitor.leader);
            // Otherwise the election of this node and the leader's timeout would add up.
            let site = context.registry.get_site(leader.node).filter(|_| !leader.is_vacant());
            let is_site_lost = site.and_then(|site| silent_sites.get(&site)) >= Some(&SITE_TIMEOUT);
            if let Some(reason) = monitor
                .find_failure(self.uptime, round_trips, own_delay, node_silence)
                .or(is_site_lost.then_some("its site is silent"))
            {
                if !std::mem::replace(&mut self.is_rollback_due, true) {
                    tracing::info!(lane = index, leader = %monitor.leader.node, reason, "a lane leader has failed");
                }
                // One that has resigned during the election, for lack of a cut leader, is not at fault.
                let has_resigned = self.start_height == 0
                    && monitor.reported_head.is_none()
                    && (monitor.leader == replica.get_leader_instance()
                        || replica.is_catching_up(monitor.leader, Height::MAX));
                if !has_resigned {
                    self.placement.record_failure(self.uptime, index, monitor.leader.node);
                }
            }
        }
    }

    /// Hands the log of cuts on if this node does not hear a lane's validators. The control lane's leader
    /// does, or it would have given them substitutes.
    fn check_vacancies(&mut self, context: &Context, replica: &mut Replica) {
        let is_unreachable = |(lane, monitor): (LaneId, &LeaderMonitor)| {
            monitor.leader.is_vacant()
                && self.placement.validators.lacks_statuses(self.uptime, &context.registry, lane)
        };
        let is_served =
            !context.registry.parameters().lanes().zip(&self.monitors).any(is_unreachable);
        if let Some(duration) = self.vacancy.check_service(self.uptime, is_served) {
            tracing::info!(
                "resigning as the cut leader, which reaches too few validators of a lane"
            );
            replica.resign_leadership(duration);
        }
    }

    fn begin_move(&mut self, context: &mut Context, replica: &Replica) {
        let current = Vec::from_iter(self.monitors.iter().map(|monitor| monitor.leader));
        if let Some((leaders, validators)) = self.choose_roles(context, replica, false)
            && let Some(reason) = self.placement.find_move_reason(
                self.uptime,
                &context.registry,
                &current,
                (&leaders, &validators),
            )
        {
            tracing::info!(?reason, "stopping the lane leaders for a planned move");
            self.placement.record_stall_moves(context, replica, (&current, &leaders));
            let timeout = STOP_TIMEOUT + 2 * replica.get_commit_latency();
            // The stop would wait behind the same queue as the last instruction, and all lanes with it.
            let moved = self.monitors.iter().zip(&leaders).filter(|(old, new)| old.leader != **new);
            let delay = moved.map(|(monitor, _)| monitor.report_delay).max().unwrap_or(0);
            let deadline = self.uptime + if delay < timeout { timeout } else { 0 };
            self.planned_move = Some(PlannedMove { reason, deadline });
            let is_stopping = |index: usize| {
                reason == MoveReason::Optional || current[index].node != leaders[index].node
            };
            self.request_stops(context, replica, is_stopping);
        }
    }

    /// Stops the leaders of the lanes whose index `is_stopping`, and resumes the others.
    fn request_stops(
        &mut self,
        context: &mut Context,
        replica: &Replica,
        is_stopping: impl Fn(usize) -> bool,
    ) {
        for index in 0..self.monitors.len() {
            if self.monitors[index].set_stop_requested(context.now, is_stopping(index)) {
                self.send_instruction(context, replica, index);
            }
        }
    }

    fn send_instruction(&mut self, context: &mut Context, replica: &Replica, index: usize) {
        let (monitor, lane) = (&mut self.monitors[index], LaneId(index as u16));
        let validators = self.placement.validators.named().get_lane(lane).unwrap_or_default();
        let stalling_validators = validators.iter().filter(|node| replica.has_stalled(**node));
        let instruction = LeaderInstruction {
            id: InstructionId { term: self.term, sent_at: monitor.record_instruction(context.now) },
            lane,
            generation: self.generation,
            is_stop_requested: monitor.is_stop_requested(),
            relay_groups: replica.list_relay_groups(lane),
            stalling_validators: stalling_validators.copied().collect(),
            distrusted_units: self.distrusted_units.list_entries(context.now),
        };
        let leader = Address::for_node(monitor.leader.node, lane);
        context.send(leader, Packet::Cuts(CutPacket::Instruction(instruction)));
    }
}
