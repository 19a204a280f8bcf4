//! Finds the schedulers that are far slower than their peers (journal/decisions/slow-schedulers.md).
//!
//! A cascade passes many schedulers, so a few slow ones set the tail latency of all. This leader's own
//! measurements count, and a high wakeup latency that a scheduler reports of itself. A flood slows any holder
//! of a shard, so each move is a trial: if the successor is no faster, the shards return and stay.

use std::collections::{BTreeMap, BTreeSet};

use veract_packets::SCHEDULER_HEARTBEAT_INTERVAL;
use veract_protocol::{HashedBlock, MILLISECOND, NodeId, SECOND, ShardId};
use veract_state_machine::{Instant, is_stalling};

use super::{credits::measure_round_trip, wakeup_reports::WakeupReports};
use crate::{Context, penalties::Penalties};

const PERIOD: u64 = SECOND;
/// A delay is excessive from twice the upper quartile of the peers' on, plus this margin.
const WAKEUP_MARGIN: u64 = 3 * MILLISECOND;
const ROUND_TRIP_MARGIN: u64 = 10 * MILLISECOND;
/// The microseconds by which each ordered entry may delay its scheduler's next heartbeat.
const ENTRY_ALLOWANCE: u64 = 10;
/// A scheduler that orders this many entries in a period, and twice those of any peer, is delayed by
/// its load. A successor would be too.
const MIN_HOT_ENTRY_COUNT: u64 = 4_500;
/// A period's round trips count from this many proposals on, and up to a volume that no link delays.
const MIN_PROPOSAL_COUNT: usize = 5;
const MAX_PERIOD_BYTES: usize = 2 << 20;
/// A scheduler is slow from this score on, until it is back at zero. An excessive period adds one, or two
/// at ten times the threshold, and another period subtracts one.
const SLOW_SCORE: u8 = 3;
const TRIAL_PERIOD_COUNT: u64 = 4;
/// After a move that gained nothing, its schedulers keep their shards for this long. After an exclusion,
/// one excessive period suffices for this long.
const IMMUNITY: u64 = 60 * SECOND;
/// A busy shard returns this long after its home was slow or timed out (journal/decisions/takeover-under-load.md).
const BUSY_EXCLUSION: u64 = 300 * SECOND;
/// One scheduler in this many may be excluded for being slow, and always one.
const EXCLUSION_DIVISOR: usize = 4;

/// The measurements of one period.
#[derive(Default)]
struct Samples {
    /// The times between heartbeats.
    gap_sum: u64,
    gap_count: u64,
    entry_count: u64,
    byte_count: usize,
    /// One for each proposal; ascending once the period has ended.
    round_trips: Vec<u64>,
}

impl Samples {
    /// A scheduler counts each heartbeat's interval from the last one, so the mean gap exceeds the
    /// interval by the time that its timers wait for a thread. Transit times cancel out.
    fn get_wakeup_delay(&self) -> Option<u64> {
        let sum = self.gap_sum.saturating_sub(self.entry_count * ENTRY_ALLOWANCE);
        Some(sum.checked_div(self.gap_count)?.saturating_sub(SCHEDULER_HEARTBEAT_INTERVAL))
    }

    /// Returns the median, because a few late proposals of its peers must not hide a slow scheduler.
    fn get_round_trip(&self) -> Option<u64> {
        (self.round_trips.len() >= MIN_PROPOSAL_COUNT && self.byte_count <= MAX_PERIOD_BYTES)
            .then(|| self.round_trips[(self.round_trips.len() - 1) / 2])
    }
}

#[derive(Default)]
struct SchedulerService {
    last_heartbeat: Option<Instant>,
    samples: Samples,
    /// The entries that it has ordered in the last period.
    last_entry_count: u64,
    score: u8,
    is_slow: bool,
    /// Whether its reports have raised the score since that was last zero.
    had_stalls: bool,
    immune_until: Instant,
    /// The end of its trial, or of the exclusion that has followed.
    excluded_until: Instant,
    /// When its last trial began, or a grant of it last timed out.
    failed_at: Option<Instant>,
    /// Whether it was slow or reported stalls then.
    was_slow_at_failure: bool,
}

struct Trial {
    scheduler: NodeId,
    shards: Vec<ShardId>,
    remaining_period_count: u64,
}

#[derive(Default)]
pub struct ServiceMonitor {
    schedulers: BTreeMap<NodeId, SchedulerService>,
    /// The sum and the number of this leader's own timer delays in the period.
    own_delays: (u64, u64),
    period_end: Instant,
    /// The ticks of the period at which the commit has lagged.
    lagging_tick_count: u64,
    pub wakeups: WakeupReports,
    trials: Vec<Trial>,
    /// The homes that have reported a former leader's exclusion since the last tick.
    inherited_failures: Vec<NodeId>,
}

/// Returns by how much `delay` raises a score, among peers with `peer_delays`.
fn rate_delay(delay: Option<u64>, peer_delays: impl Iterator<Item = u64>, margin: u64) -> u8 {
    let mut peer_delays = Vec::from_iter(peer_delays);
    peer_delays.sort_unstable();
    let threshold = peer_delays.get(peer_delays.len() * 3 / 4).map(|delay| 2 * delay + margin);
    delay.zip(threshold).map_or(0, |(delay, threshold)| {
        u8::from(delay > threshold) + u8::from(delay > 10 * threshold)
    })
}

impl ServiceMonitor {
    pub fn record_heartbeat(&mut self, now: Instant, scheduler: NodeId) {
        let service = self.schedulers.entry(scheduler).or_default();
        // A longer gap is an outage, which the timeouts of grants handle.
        if let Some(last) = service.last_heartbeat.replace(now).filter(|last| now < last + PERIOD) {
            service.samples.gap_sum += now - last;
            service.samples.gap_count += 1;
        }
    }

    pub fn record_block(&mut self, block: &HashedBlock) {
        for (_, proposal) in block.proposals() {
            let samples =
                &mut self.schedulers.entry(proposal.header.scheduler).or_default().samples;
            let sizes = proposal.entries.iter().map(|entry| entry.message.estimate_size());
            samples.byte_count += sizes.sum::<usize>();
            samples.round_trips.push(measure_round_trip(block, proposal));
            samples.entry_count += proposal.entries.len() as u64;
        }
    }

    /// Counts this leader as a peer, for a lane with one scheduler and for nodes that share a machine.
    pub fn record_own_delay(&mut self, delay: u64) {
        self.own_delays = (self.own_delays.0 + delay, self.own_delays.1 + 1);
    }

    /// Discards this leader's measurements of the period, in which storage has been slow.
    pub fn record_lagging_tick(&mut self) {
        self.lagging_tick_count += 1;
    }

    /// Whether `scheduler` must hand its shards over.
    pub fn is_on_trial(&self, scheduler: NodeId) -> bool {
        self.trials.iter().any(|trial| trial.scheduler == scheduler)
    }

    pub fn record_failure(&mut self, now: Instant, scheduler: NodeId) {
        let service = self.schedulers.entry(scheduler).or_default();
        service.failed_at = Some(now);
        service.was_slow_at_failure = service.is_slow || service.had_stalls;
    }

    /// Records the word of `home` that a former leader has kept its shards with a faster substitute.
    pub fn inherit_failure(&mut self, now: Instant, home: NodeId) {
        let service = self.schedulers.entry(home).or_default();
        if service.failed_at.is_none() {
            (service.failed_at, service.was_slow_at_failure) = (Some(now), true);
            self.inherited_failures.push(home);
        }
    }

    /// Whether `home` has recently lost its shards by a trial or a timeout, and they are busy under their
    /// `holder`. If `home` failed again, the next successor would have to load them under a backlog.
    /// A slow host often relapses, so after that any traffic counts: each move delays it.
    pub fn is_return_risky(&self, now: Instant, home: NodeId, holder: NodeId) -> bool {
        let services = [home, holder].map(|id| self.schedulers.get(&id));
        let count_entries =
            |service: &SchedulerService| service.last_entry_count + service.samples.entry_count;
        let entry_count: u64 = services.into_iter().flatten().map(count_entries).sum();
        services[0].is_some_and(|home| {
            home.failed_at.is_some_and(|time| now < time + BUSY_EXCLUSION)
                && entry_count >= if home.was_slow_at_failure { 1 } else { MIN_HOT_ENTRY_COUNT }
        })
    }

    /// Whether `scheduler` should get no further shards.
    pub fn is_unfit(&self, now: Instant, scheduler: NodeId) -> bool {
        let is_slow = |service: &SchedulerService| service.is_slow && now >= service.immune_until;
        self.schedulers.get(&scheduler).is_some_and(is_slow) || self.is_on_trial(scheduler)
    }

    /// Whether `scheduler` has lost its shards for being slow, and does not get them back yet.
    pub fn is_excluded(&self, now: Instant, scheduler: NodeId) -> bool {
        self.is_unfit(now, scheduler)
            || self.schedulers.get(&scheduler).is_some_and(|service| now < service.excluded_until)
    }

    /// Returns the possible successors beside which `scheduler` is stalling.
    pub fn list_faster_successors(&self, now: Instant, scheduler: NodeId) -> BTreeSet<NodeId> {
        let latency = self.wakeups.get_latency(now, scheduler);
        let successors = self.wakeups.list_successors(now, scheduler);
        successors.filter(|(_, other)| is_stalling(latency, *other)).map(|(id, _)| id).collect()
    }

    /// At the end of each period, rates the schedulers, and ends and starts trials.
    pub fn run_timers(
        &mut self,
        context: &mut Context,
        holders: &BTreeMap<ShardId, NodeId>,
        penalties: &mut Penalties,
    ) {
        let now = context.now;
        // The former leader's exclusion ended with the penalty.
        for home in self.inherited_failures.drain(..) {
            if let remaining_time @ 1.. = penalties.get_remaining_exclusion(now, home) {
                self.schedulers.entry(home).or_default().excluded_until = now + remaining_time;
            }
        }
        self.wakeups.send_probes(context, holders, |scheduler| {
            penalties.get_remaining_exclusion(now, scheduler) == 0
        });
        if now < self.period_end {
            return;
        }
        self.period_end = context.now + PERIOD;
        let active_count = self.update_scores(context.now);
        self.trials.iter_mut().for_each(|trial| trial.remaining_period_count -= 1);
        let has_ended = |trial: &mut Trial| trial.remaining_period_count == 0;
        for trial in Vec::from_iter(self.trials.extract_if(.., has_ended)) {
            self.end_trial(context, trial, holders, penalties);
        }
        for scheduler in BTreeSet::from_iter(holders.values().copied()) {
            let shards = holders.iter().filter(|(_, holder)| **holder == scheduler);
            let shards = Vec::from_iter(shards.map(|(shard, _)| *shard));
            let is_successor =
                |trial: &Trial| trial.shards.iter().any(|shard| shards.contains(shard));
            let services = self.schedulers.values();
            let excluded_count = services.filter(|service| now < service.excluded_until).count();
            if self.is_unfit(now, scheduler)
                && !self.trials.iter().any(is_successor)
                && excluded_count < (active_count / EXCLUSION_DIVISOR).max(1)
            {
                tracing::warn!(%scheduler, ?shards, "moving the shards of a slow scheduler");
                context.count("storage_slow_scheduler_moves", 1);
                self.schedulers.entry(scheduler).or_default().excluded_until = Instant::MAX;
                self.record_failure(now, scheduler);
                let remaining_period_count = TRIAL_PERIOD_COUNT;
                self.trials.push(Trial { scheduler, shards, remaining_period_count });
            }
        }
    }

    /// Returns the number of schedulers that have sent heartbeats in the period.
    fn update_scores(&mut self, now: Instant) -> usize {
        let take_samples = |service: &mut SchedulerService| {
            service.last_entry_count = service.samples.entry_count;
            std::mem::take(&mut service.samples)
        };
        let mut samples = Vec::from_iter(self.schedulers.values_mut().map(take_samples));
        samples.iter_mut().for_each(|samples| samples.round_trips.sort_unstable());
        let (sum, count) = std::mem::take(&mut self.own_delays);
        let lagging_tick_count = std::mem::take(&mut self.lagging_tick_count);
        // A move waits for a commit, so it would only add to the delays of a lane whose commits are mostly late.
        let is_rated = 2 * lagging_tick_count <= count;
        for (index, (id, service)) in self.schedulers.iter_mut().enumerate().filter(|_| is_rated) {
            let peers = || samples[..index].iter().chain(&samples[index + 1..]);
            let peer_entry_count = peers().map(|samples| samples.entry_count).max();
            let entry_count = samples[index].entry_count;
            let is_hot = entry_count >= MIN_HOT_ENTRY_COUNT
                && peer_entry_count.is_some_and(|count| entry_count >= 2 * count);
            let wakeup_delays =
                peers().filter_map(Samples::get_wakeup_delay).chain(sum.checked_div(count));
            let round_trips = peers().filter_map(Samples::get_round_trip);
            let increase =
                rate_delay(samples[index].get_wakeup_delay(), wakeup_delays, WAKEUP_MARGIN).max(
                    rate_delay(samples[index].get_round_trip(), round_trips, ROUND_TRIP_MARGIN),
                );
            let latency = match self.wakeups.get_latency(now, *id) {
                // Its own threads compete for its cores.
                latency if is_hot => latency / 2,
                // A scheduler near the threshold must not alternate.
                latency if service.is_slow => latency.saturating_add(latency / 2),
                latency => latency,
            };
            let has_stalls = self
                .wakeups
                .list_successors(now, *id)
                .any(|(_, other)| is_stalling(latency, other));
            // A lag discards only this leader's measurements. A score that reports have raised still falls.
            if lagging_tick_count > 0 && !has_stalls && !service.had_stalls {
                continue;
            }
            service.had_stalls = has_stalls || service.had_stalls && service.score > 1;
            let increase = if is_hot || lagging_tick_count > 0 { 0 } else { increase };
            let increase = increase.max(has_stalls.into());
            // A starved machine may seem healthy while it has no shards, so their return is a trial too.
            let is_on_probation = service.excluded_until > 0
                && (service.excluded_until..service.excluded_until.saturating_add(IMMUNITY))
                    .contains(&now);
            service.score = match increase {
                0 => service.score.saturating_sub(1),
                _ if is_on_probation => SLOW_SCORE,
                _ => SLOW_SCORE.min(service.score + increase),
            };
            service.is_slow = service.score >= if service.is_slow { 1 } else { SLOW_SCORE };
        }
        samples.iter().filter(|samples| samples.gap_count > 0).count()
    }

    fn end_trial(
        &mut self,
        context: &mut Context,
        Trial { scheduler, shards, .. }: Trial,
        holders: &BTreeMap<ShardId, NodeId>,
        penalties: &mut Penalties,
    ) {
        let now = context.now;
        let faster_successors = self.list_faster_successors(now, scheduler);
        let is_no_faster = |holder: &NodeId| {
            *holder == scheduler
                || self.schedulers.get(holder).is_some_and(|other| other.score > 1)
                    && !faster_successors.contains(holder)
        };
        let successors = shards.iter().filter_map(|shard| holders.get(shard).copied());
        let slow_successors = Vec::from_iter(successors.filter(is_no_faster));
        let mut excluded_until = now;
        if slow_successors.is_empty() {
            penalties.add_fault(now, scheduler);
            excluded_until += penalties.get_remaining_exclusion(now, scheduler);
        } else {
            tracing::warn!(%scheduler, ?shards, "returning shards whose successor is no faster");
            for id in slow_successors.into_iter().chain([scheduler]) {
                self.schedulers.entry(id).or_default().immune_until = now + IMMUNITY;
            }
        }
        self.schedulers.entry(scheduler).or_default().excluded_until = excluded_until;
    }
}
