//! Limits what each sender adds to the lane, so that queues form before the schedulers and not in
//! storage, where they look like failures (journal/decisions/credits.md).
//!
//! The signal is the **lag**: the time that a proposal waits on its way to a block, plus the age of the
//! oldest uncertified block. As it grows, the leader first shrinks bulk
//! traffic, then asks for fewer and larger proposals, and at last admits fewer client messages.

mod controllers;
mod proposal_limiter;

use std::collections::{BTreeMap, VecDeque};

use controllers::{Lag, ProposalRate, RATE_PERIOD, Window, compute_max_budget};
use proposal_limiter::ProposalLimiter;
use veract_packets::{Credit, Packet};
use veract_protocol::{
    Hash, HashedBlock, Height, LaneId, MILLISECOND, NodeId, Proposal, ProposalHeader, Record,
    Registry, Result, SECOND, admission::ActiveGrant, ensure, get_encoded_size,
    limits::check_limit, policy::TokenBucket,
};
use veract_state_machine::{Address, BaseLatency, Instant};

use crate::{Context, clock::CommitLag, pacing::Pacing};

/// The lags beyond the nominal latency at which the proposal rate and the client window shrink.
const PROPOSAL_LAG: u64 = 100 * MILLISECOND;
const CLIENT_LAG: u64 = 350 * MILLISECOND;
/// The latter in a load spike, whose queue grows fast.
const LOAD_SPIKE_CLIENT_LAG: u64 = 220 * MILLISECOND;
/// Under a lasting load no commit is unhindered, so the nominal latency would follow the lag. In a busy
/// lane it therefore rises by only one part in this many per period.
const NOMINAL_GROWTH_DIVISOR: u64 = 2_000;
/// The client window never follows it beyond half of the age at which a leader stops building blocks.
const MAX_CLIENT_TARGET: u64 = SECOND;
/// More than one process's ordinary traffic, so only bulk traffic is ever held.
const MIN_WINDOW_BYTES: u64 = 1 << 20;
/// In a busy lane of a large tier, one grant's ordinary traffic exceeds that. It gets as much for each
/// such part of its paced interval.
const INTERVAL_PER_MIN_WINDOW: u64 = 5 * MILLISECOND;
/// On more than 100 replicas, longer intervals would add more to a hop than they save.
const MAX_PACED_INTERVAL: u64 = 20 * MILLISECOND;
/// One message.
const MIN_CLIENT_WINDOW_BYTES: u64 = 256;
/// The lag may rise for this many commits after a reduction, and at most 2 s, while the admitted cascades finish.
const DRAIN_COMMIT_COUNT: u64 = 4;
/// The leader holds the proposals of a grant at this many windows. An honest one uses one for
/// deliveries, one for client messages, and some for evidence and for owners below their share.
const ENFORCED_WINDOW_COUNT: u64 = 4;
/// A record is bulk traffic from this many bytes per entry on.
const MIN_BULK_ENTRY_BYTES: u64 = 4 << 10;
/// With this much uncertified bulk traffic, a lag is put down to the lane's own pushes.
const MAX_TENTATIVE_BULK_BYTES: u64 = 512 << 10;
/// The entries per proposal of a busy scheduler. Those of a few serial cascades depend on the previous
/// block, so they cannot arrive while it waits.
const MIN_BUSY_BATCH_SIZE: u64 = 4;
/// What one compute unit may append to a lane. Units split their cursors at 512 KiB.
const UNIT_BYTES_PER_SECOND: u64 = 2 << 20;
const MAX_UNIT_RECORD_BYTES: usize = 576 << 10;

/// Returns the time from the leader's last status to the scheduler, and of `proposal` from there into
/// `block`. A scheduler takes its timestamps from that status.
pub fn measure_round_trip(block: &HashedBlock, proposal: &Proposal) -> u64 {
    let timestamp = proposal.entries.first().map_or(0, |entry| entry.timestamp);
    block.metadata.time.saturating_sub(timestamp)
}

/// Uncertified bytes.
#[derive(Clone, Copy, Default)]
struct Usage {
    total: u64,
    client: u64,
    bulk: u64,
}

struct Samples {
    scheduler: NodeId,
    proposal_count: u64,
    entry_count: u64,
    min_round_trip: u64,
}

/// Returns the lower median, which one of two values cannot raise.
fn find_median(values: impl Iterator<Item = u64>) -> Option<u64> {
    let mut values = Vec::from_iter(values);
    values.sort_unstable();
    values.get(values.len().saturating_sub(1) / 2).copied()
}

/// Counts a grant for at most three median ones: a hot process says nothing about the other lanes' load.
fn count_entries(samples: &BTreeMap<Hash, Samples>) -> u64 {
    let entry_counts = samples.values().map(|samples| samples.entry_count);
    let max_count = 3 * find_median(entry_counts.clone()).unwrap_or(0);
    entry_counts.map(|count| count.min(max_count)).sum()
}

#[derive(Default)]
pub struct Credits {
    /// By grant; `None` stands for the records of all compute units. No total is zero.
    usages: BTreeMap<Option<Hash>, Usage>,
    /// What each record of the uncertified blocks has added to `usages`.
    charges: VecDeque<(Height, Option<Hash>, Usage)>,
    commit: CommitLag,
    /// In a busy lane, the highest value that `commit.nominal_latency` may take.
    nominal_latency_limit: Option<u64>,
    /// The time for which proposals queue before they reach a block, and their round trip without it.
    inbound_delay: u64,
    base_round_trip: BaseLatency,
    window: Window,
    client_window: Window,
    /// The start of the consecutive reductions of `client_window` after which the lag has not fallen, and
    /// the lag at the last one.
    ineffective_reductions: Option<(Instant, u64)>,
    /// A lag that fewer client messages did not reduce, such as that of a disk that has become slow.
    residual_lag: u64,
    proposal_rate: ProposalRate,
    /// The proposal interval that the lane's load calls for, without any lag.
    paced_interval: u64,
    proposal_limiter: ProposalLimiter,
    /// Each grant's proposals since `period_start`.
    proposal_samples: BTreeMap<Hash, Samples>,
    period_start: Instant,
    busy_schedulers: Vec<NodeId>,
    unit_buckets: BTreeMap<NodeId, TokenBucket>,
}

impl Credits {
    /// Sends nothing until this leader has measured a commit. A grant starts with the full credit.
    pub fn send_credit(&self, context: &mut Context, scheduler: Address) {
        let credit = self.get_credit();
        if credit != Credit::FULL {
            context.send(scheduler, Packet::Credit(credit));
        }
    }

    fn get_credit(&self) -> Credit {
        let interval = self.proposal_rate.get_interval(self.get_proposal_lag());
        // Small proposals would use up the capacity for which client messages wait.
        let min_interval = if self.is_overloaded() { RATE_PERIOD / 2 } else { 0 };
        Credit {
            proposal_interval: interval.max(min_interval).max(self.paced_interval),
            delivery_bytes: self.window.limit,
            client_bytes: self.window.limit.min(self.client_window.limit),
            commit_latency: self.commit.base_latency,
        }
    }

    pub fn inbound_delay(&self) -> u64 {
        self.inbound_delay
    }

    /// Returns the schedulers that have recently proposed batches at nearly every interval.
    pub fn busy_schedulers(&self) -> &[NodeId] {
        &self.busy_schedulers
    }

    /// Returns the lane's entries per second in the last few periods.
    pub fn get_entry_rate(&self) -> u64 {
        self.proposal_rate.recent_entry_rate
    }

    fn get_lag(&self) -> u64 {
        self.inbound_delay + self.commit.age
    }

    fn get_proposal_lag(&self) -> Lag {
        // Across continents the latency varies by more than that margin.
        let nominal_latency = self.commit.nominal_latency;
        Lag {
            actual: self.get_lag(),
            target: nominal_latency + PROPOSAL_LAG.max(nominal_latency / 2),
        }
    }

    pub fn is_commit_lagging(&self) -> bool {
        self.commit.age > self.get_proposal_lag().target
    }

    /// Whether the next proposal of `grant` may enter a block.
    pub fn has_capacity(&self, grant: Hash) -> bool {
        let usage = self.usages.get(&Some(grant));
        usage.is_none_or(|usage| usage.total < ENFORCED_WINDOW_COUNT * self.window.limit)
    }

    /// Returns whether the proposal with `header` keeps to the interval, as that into an empty pipeline always does.
    pub fn admit_proposal(
        &mut self,
        now: Instant,
        active: &ActiveGrant,
        header: &ProposalHeader,
    ) -> bool {
        header.sequence == active.next_sequence && !self.usages.contains_key(&Some(header.grant))
            || active.grant.shards.first().is_none_or(|shard| {
                self.proposal_limiter.admit_proposal(now, *shard, header, active.next_sequence)
            })
    }

    /// Whether the window for client messages is reduced, and a grant has used much of it.
    pub fn is_overloaded(&self) -> bool {
        let limit = self.client_window.limit;
        limit < Credit::FULL.client_bytes
            && self.usages.values().any(|usage| 2 * usage.client >= limit)
    }

    /// Whether the lane's pushes queue. Other lanes' blocks must then not depend on its new ones.
    pub fn is_congested(&self) -> bool {
        self.commit.age > self.commit.nominal_latency
            && self.usages.values().map(|usage| usage.bulk).sum::<u64>() >= MAX_TENTATIVE_BULK_BYTES
    }

    /// Charges a cursor or checkpoint of `byte_count` bytes from `unit`, or refuses it.
    pub fn charge_unit(
        &mut self,
        registry: &Registry,
        now: Instant,
        (unit, lane): (NodeId, LaneId),
        byte_count: usize,
    ) -> Result<()> {
        let mut shards = registry.parameters().get_shards(lane);
        ensure!(
            shards.any(|shard| registry.get_committee(shard).contains(&unit)),
            StaleRegistry,
            "node {unit} is in no committee of lane {lane}"
        );
        check_limit("record size in bytes", byte_count, MAX_UNIT_RECORD_BYTES)?;
        let bucket = self.unit_buckets.entry(unit).or_default().set_rate(UNIT_BYTES_PER_SECOND);
        ensure!(
            bucket.has_tokens(now),
            RateLimited,
            "node {unit} may append {UNIT_BYTES_PER_SECOND} bytes per second to lane {lane}"
        );
        bucket.take_tokens(now, byte_count as u64);
        Ok(())
    }

    pub fn add_block(&mut self, block: &HashedBlock) {
        for record in &block.records {
            let (grant, entries) = match record {
                Record::Proposal(proposal) => (Some(proposal.header.grant), &proposal.entries[..]),
                Record::Cursor(_) | Record::Checkpoint(_) => (None, &[][..]),
                _ => continue,
            };
            let total = get_encoded_size(record) as u64;
            let messages = entries.iter().map(|entry| &entry.message);
            let clients = messages.filter(|message| message.source().is_none());
            let client = clients.map(|message| message.estimate_size() as u64).sum();
            let is_bulk = total / entries.len().max(1) as u64 >= MIN_BULK_ENTRY_BYTES;
            let charge = Usage { total, client, bulk: if is_bulk { total } else { 0 } };
            let usage = self.usages.entry(grant).or_default();
            usage.total += charge.total;
            usage.client += charge.client;
            usage.bulk += charge.bulk;
            self.charges.push_back((block.height(), grant, charge));
            if let Record::Proposal(proposal) = record {
                let empty = Samples {
                    scheduler: proposal.header.scheduler,
                    proposal_count: 0,
                    entry_count: 0,
                    min_round_trip: u64::MAX,
                };
                let samples = self.proposal_samples.entry(proposal.header.grant).or_insert(empty);
                samples.proposal_count += 1;
                samples.entry_count += entries.len() as u64;
                samples.min_round_trip =
                    samples.min_round_trip.min(measure_round_trip(block, proposal));
            }
        }
    }

    /// Returns the charges of the blocks up to `height`.
    pub fn release_blocks(&mut self, height: Height) {
        while let Some((_, grant, charge)) = self.charges.pop_front_if(|item| item.0 <= height) {
            let usage = self.usages.entry(grant).or_default();
            usage.total -= charge.total;
            usage.client -= charge.client;
            usage.bulk -= charge.bulk;
        }
        self.usages.retain(|_, usage| usage.total > 0);
    }

    /// Returns the credit if it should not wait for the next heartbeats, because a queue is growing fast.
    pub fn update_credit(&mut self, context: &mut Context, commit: CommitLag) -> Option<Credit> {
        let previous_interval = self.get_credit().proposal_interval;
        self.proposal_limiter.record_interval(context.now, previous_interval);
        let nominal_latency =
            commit.nominal_latency.min(self.nominal_latency_limit.unwrap_or(u64::MAX));
        self.commit = CommitLag { nominal_latency, ..commit };
        if context.now >= self.period_start + RATE_PERIOD {
            self.end_period(context.now, context.registry.parameters().lane_count);
            // Under a replication factor each hop waits for its commit, which batches by itself.
            if context.registry.parameters().replication_factor.is_none() {
                let interval =
                    Pacing::PROPOSALS.compute_interval(&context.registry, self.get_entry_rate());
                self.paced_interval = interval.min(MAX_PACED_INTERVAL);
            }
            let credit = self.get_credit();
            let is_paced = credit.proposal_interval > Credit::FULL.proposal_interval;
            context.count("storage_paced_periods", is_paced.into());
        }
        let entry_rate = count_entries(&self.proposal_samples) * SECOND / RATE_PERIOD;
        self.proposal_rate
            .record_queue_delay(self.get_lag().saturating_sub(nominal_latency), entry_rate);
        let lag = Lag { actual: self.get_lag(), target: nominal_latency };
        let usages = self.usages.iter().filter_map(|(grant, usage)| grant.map(|_| usage.total));
        let min_bytes =
            MIN_WINDOW_BYTES.max(MIN_WINDOW_BYTES * self.paced_interval / INTERVAL_PER_MIN_WINDOW);
        self.window.update_limit(context.now, lag, min_bytes, usages);
        self.update_client_window(context);
        let credit = self.get_credit();
        (self.proposal_rate.is_load_spike() && 2 * credit.proposal_interval > 3 * previous_interval)
            .then_some(credit)
    }

    fn update_client_window(&mut self, context: &mut Context) {
        // The inbound queue is this leader's alone, and other lanes' clients cause most of its deliveries.
        let add_usage =
            |(client, total), usage: &Usage| (client + usage.client, total + usage.total);
        let (client_bytes, total_bytes) = self.usages.values().fold((0, 1), add_usage);
        let lag =
            self.commit.age + self.inbound_delay * client_bytes.min(total_bytes) / total_bytes;
        let now = context.now;
        self.residual_lag = self.residual_lag.min(self.commit.last_latency.max(lag));
        let margin =
            if self.proposal_rate.is_load_spike() { LOAD_SPIKE_CLIENT_LAG } else { CLIENT_LAG };
        let target = (self.commit.nominal_latency + margin).min(MAX_CLIENT_TARGET);
        // In a quiet lane whose load has not risen, a fault causes the lag.
        let is_loaded = self.nominal_latency_limit.is_some() || self.proposal_rate.is_burst();
        let target = target.max(if is_loaded { 2 * self.residual_lag } else { lag });
        if lag <= self.commit.nominal_latency {
            self.client_window.record_usual_usage(client_bytes);
        }
        let client_lag = Lag { actual: lag, target };
        let usages = self.usages.values().map(|usage| usage.client);
        match self.client_window.update_limit(now, client_lag, MIN_CLIENT_WINDOW_BYTES, usages) {
            None => {}
            Some(false) => self.ineffective_reductions = None,
            Some(true) => {
                context.count("storage_client_credit_reductions", 1);
                let ineffective =
                    self.ineffective_reductions.filter(|(_, last)| lag >= last - last / 8);
                let start = ineffective.map_or(now, |(start, _)| start);
                let drain_time = DRAIN_COMMIT_COUNT * self.get_lag().min(MAX_CLIENT_TARGET / 2);
                self.ineffective_reductions = (now < start + drain_time).then_some((start, lag));
                if self.ineffective_reductions.is_none() {
                    (self.residual_lag, self.client_window) = (lag, Window::default());
                }
            }
        }
    }

    /// Measures the inbound queue, and adapts the proposal rate.
    fn end_period(&mut self, now: Instant, lane_count: u16) {
        let elapsed = now - std::mem::replace(&mut self.period_start, now);
        let samples = std::mem::take(&mut self.proposal_samples);
        let busy = samples.values().filter(|samples| {
            2 * samples.proposal_count * Credit::FULL.proposal_interval >= elapsed
                && samples.entry_count >= MIN_BUSY_BATCH_SIZE * samples.proposal_count
        });
        self.busy_schedulers = busy.map(|samples| samples.scheduler).collect();
        let round_trip = find_median(samples.values().map(|samples| samples.min_round_trip));
        self.inbound_delay = round_trip.map_or(self.inbound_delay / 2, |round_trip| {
            self.base_round_trip.add_sample(now, round_trip);
            round_trip - self.base_round_trip.get().unwrap_or(0)
        });

        let entry_rate = count_entries(&samples) * SECOND / elapsed;
        let max_budget = compute_max_budget(lane_count, entry_rate);
        let CommitLag { nominal_latency, base_latency, .. } = self.commit;
        self.nominal_latency_limit = (entry_rate > max_budget && base_latency > 0)
            .then_some(nominal_latency + nominal_latency / NOMINAL_GROWTH_DIVISOR);
        let rates = samples.values().map(|samples| samples.proposal_count * SECOND / elapsed);
        self.proposal_rate.update_rate(
            (entry_rate, max_budget),
            self.get_proposal_lag(),
            rates.collect(),
        );
    }
}
