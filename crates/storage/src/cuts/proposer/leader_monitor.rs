//! What the cut leader knows about one lane's leader in the current generation.

use veract_packets::{InstructionId, LeaderReport};
use veract_protocol::{Height, LaneHead, LeaderInstance, SECOND, Term, compute_moving_average};
use veract_replication::{
    TransferRate,
    timing::{HEARTBEAT_INTERVAL, RECONNECTION_TIMEOUT},
};
use veract_state_machine::Instant;

use crate::clock::Uptime;

/// A leader whose node answers has this long to start, and this much longer to report.
const START_TIMEOUT: u64 = SECOND;
/// The weight of the previous average in a moving average, per tick.
pub const AVERAGE_WEIGHT: u64 = 24;

pub struct LeaderMonitor {
    pub leader: LeaderInstance,
    /// The silence after which the leader has failed.
    timeout: u64,
    /// When it has failed, unless a report or a block arrives.
    deadline: Uptime,
    /// Whether its connection has closed since its last report.
    is_disconnected: bool,
    /// When it was selected, last supplied a block, or had none to supply.
    progressed_at: Uptime,
    pub received_height: Height,
    /// The highest of all reports.
    pub reported_head: Option<LaneHead>,
    pub built_height: Height,
    pub unserved_shard_count: u32,
    /// When the latest instruction that it has obeyed was sent, and when the last one was.
    obeyed_at: Instant,
    instructed_at: Instant,
    /// When the first of the instructions that now stop it was sent.
    stop_requested_at: Option<Instant>,
    /// The latest report is known to have been current at this time, less one round trip.
    known_at: Instant,
    average_age: u64,
    /// The age of the latest report on its arrival; 0 if a large push explains it.
    pub report_delay: u64,
    /// The size of a large push that no report has followed yet.
    large_push_bytes: Option<usize>,
    /// Until then, large pushes explain its delay.
    extended_deadline: Instant,
    transfer_rate: TransferRate,
}

impl LeaderMonitor {
    pub fn new(leader: LeaderInstance, timeout: u64) -> Self {
        Self {
            leader,
            timeout,
            deadline: 0,
            is_disconnected: false,
            progressed_at: 0,
            received_height: 0,
            reported_head: None,
            built_height: 0,
            unserved_shard_count: 0,
            obeyed_at: 0,
            instructed_at: 0,
            stop_requested_at: None,
            known_at: 0,
            average_age: 0,
            report_delay: 0,
            large_push_bytes: None,
            extended_deadline: 0,
            transfer_rate: TransferRate::default(),
        }
    }

    /// Starts the timeouts again, and gives the leader `timeout` for its first report.
    pub fn await_first_report(&mut self, now: Instant, uptime: Uptime, timeout: u64) {
        let timeout = if self.is_disconnected { RECONNECTION_TIMEOUT } else { timeout };
        (self.deadline, self.progressed_at, self.known_at) = (uptime + timeout, uptime, now);
    }

    /// Postpones the deadline, because the leader's node has answered.
    pub fn record_answer(&mut self, uptime: Uptime) {
        if !self.is_disconnected {
            self.deadline = self.deadline.max(uptime + self.timeout);
        }
    }

    pub fn handle_disconnect(&mut self, uptime: Uptime) {
        self.is_disconnected = true;
        self.deadline = self.deadline.min(uptime + RECONNECTION_TIMEOUT);
    }

    /// Records a `report`, and returns the time that the push which it announces may take.
    /// Only the instructions of `term` have times on this node's clock.
    pub fn add_report(
        &mut self,
        now: Instant,
        uptime: Uptime,
        term: Term,
        report: &LeaderReport,
    ) -> u64 {
        self.is_disconnected = false;
        self.record_answer(uptime);
        if self.reported_head.is_none() {
            self.progressed_at = uptime;
        }
        if self.reported_head.is_none_or(|head| head.height < report.head.height) {
            self.reported_head = Some(report.head);
        }
        self.built_height = self.built_height.max(report.built_height);
        self.unserved_shard_count = report.unserved_shard_count;
        match report.echo.filter(|(id, _)| id.term == term) {
            Some((InstructionId { sent_at, .. }, age)) => {
                self.obeyed_at = self.obeyed_at.max(sent_at);
                self.known_at = self.known_at.max(sent_at.saturating_add(age).min(now));
            }
            None => self.known_at = now,
        }
        self.report_delay = if now < self.extended_deadline { 0 } else { now - self.known_at };
        if let Some(byte_count) = self.large_push_bytes.take() {
            // The report was sent within an interval after the push, and has waited behind it.
            self.transfer_rate
                .record_transfer(byte_count, now - self.known_at + HEARTBEAT_INTERVAL);
        }
        let byte_count = report.push_bytes as usize;
        self.large_push_bytes = (byte_count > 0).then_some(byte_count);
        self.transfer_rate.get_timeout(byte_count)
    }

    /// Extends the timeouts by `allowance`, for which a large push occupies the leader's links.
    pub fn extend_deadline(&mut self, now: Instant, uptime: Uptime, allowance: u64) {
        self.extended_deadline = self.extended_deadline.max(now + allowance);
        self.record_answer(uptime + allowance);
        self.progressed_at = self.progressed_at.max(uptime + allowance);
    }

    /// Records the height of the lane on this node.
    pub fn set_received_height(&mut self, uptime: Uptime, height: Height) {
        let previous = std::mem::replace(&mut self.received_height, height);
        let has_advanced = previous < height && self.reported_head.is_some();
        if has_advanced || self.reported_head.is_some_and(|head| head.height <= height) {
            self.progressed_at = self.progressed_at.max(uptime);
        }
    }

    /// Returns why the leader has failed, if it has. It may need `round_trip` more than its timeouts,
    /// and this node `own_delay` to store a block. Its node last answered `node_silence` ago.
    pub fn find_failure(
        &self,
        uptime: Uptime,
        round_trip: u64,
        own_delay: u64,
        node_silence: u64,
    ) -> Option<&'static str> {
        if self.leader.is_vacant() {
            return None;
        }
        let is_past = |deadline: Uptime| uptime >= deadline.saturating_add(round_trip);
        let (timeout, stall) = match self.reported_head {
            Some(_) => (self.timeout, "the blocks that it has reported do not arrive"),
            None => (START_TIMEOUT, "it has not started"),
        };
        // Its node's other threads run, so it is late and not gone. A rollback would add to its load.
        let is_late = self.reported_head.is_some()
            && !self.is_disconnected
            && node_silence < self.timeout - HEARTBEAT_INTERVAL;
        match is_past(self.deadline + if is_late { START_TIMEOUT } else { 0 }) {
            true if self.is_disconnected => Some("its connection has closed"),
            true => Some("it sends no reports"),
            false => {
                is_past((self.progressed_at + timeout).saturating_add(own_delay)).then_some(stall)
            }
        }
    }

    /// Adds the age of the latest report to its average. Call it in every tick.
    pub fn sample_age(&mut self, now: Instant) {
        if now >= self.extended_deadline && !self.leader.is_vacant() {
            self.average_age =
                compute_moving_average(self.average_age, now - self.known_at, AVERAGE_WEIGHT);
        }
    }

    /// Returns the average time for which a request to the leader waits: a round trip and its stalls.
    pub fn get_delay(&self) -> u64 {
        self.average_age.saturating_sub(HEARTBEAT_INTERVAL / 2)
    }

    /// Returns the time of a new instruction.
    pub fn record_instruction(&mut self, now: Instant) -> Instant {
        self.instructed_at = now.max(self.instructed_at + 1);
        self.instructed_at
    }

    /// Returns whether that changes the request, so that an instruction is due.
    pub fn set_stop_requested(&mut self, now: Instant, is_requested: bool) -> bool {
        let has_changed = self.is_stop_requested() != is_requested;
        if has_changed {
            self.stop_requested_at = is_requested.then_some(now.max(self.instructed_at + 1));
        }
        has_changed
    }

    pub fn is_stop_requested(&self) -> bool {
        self.stop_requested_at.is_some()
    }

    /// Whether `built_height` is final.
    pub fn is_stopped(&self) -> bool {
        self.stop_requested_at.is_some_and(|requested_at| self.has_reported_since(requested_at))
    }

    /// Whether a report has arrived that the leader sent after `time`. A lane without a leader builds nothing.
    pub fn has_reported_since(&self, time: Instant) -> bool {
        self.obeyed_at >= time || self.leader.is_vacant()
    }
}
