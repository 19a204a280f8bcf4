//! Limits what each sender adds to the lane, so that queues form before the schedulers and not in
//! storage, where they look like failures (journal/credits.md).
//!
//! The signal is the **lag**: the time that a proposal waits on its way to a block, plus the age of the
//! oldest uncertified block. As it grows, the leader first shrinks bulk
//! traffic, then asks for fewer and larger proposals, and at last admits fewer client messages.

use std::collections::{BTreeMap, VecDeque};

use veract_machine::{Address, BaseLatency, Instant};
use veract_protocol::{
    Hash, HashedBlock, Height, LaneId, MILLISECOND, NodeId, Proposal, Record, Registry, Result,
    SECOND, ensure, get_encoded_size,
    limits::check_limit,
    policy::TokenBucket,
    wire::{Credit, Packet},
};

use crate::{Context, clock::CommitLag};

/// The proposals per second that a lane leader handles, and that a replica of all lanes does.
const MAX_LANE_PROPOSAL_RATE: u64 = 3_000;
const MAX_NETWORK_PROPOSAL_RATE: u64 = 60_000;
const MAX_GRANT_PROPOSAL_RATE: u64 = SECOND / Credit::FULL.proposal_interval;
/// Proposals are also spaced by this fraction of the lag beyond its target, up to the period.
const LAG_DIVISOR: u64 = 4;
/// The time over which proposals are counted.
const RATE_PERIOD: u64 = 100 * MILLISECOND;
/// The lags beyond the nominal latency at which the proposal rate and the client window shrink.
const PROPOSAL_LAG: u64 = 40 * MILLISECOND;
const CLIENT_LAG: u64 = 150 * MILLISECOND;
/// Under a lasting overload the nominal latency follows the lag. The client window does not follow
/// it beyond this, which is half of the age at which a leader stops building blocks.
const MAX_CLIENT_TARGET: u64 = SECOND;
/// More than one process's ordinary traffic, so only bulk traffic is ever held.
const MIN_WINDOW_BYTES: u64 = 1 << 20;
/// One message.
const MIN_CLIENT_WINDOW_BYTES: u64 = 256;
/// The lag may rise for this many commits after a reduction, and for this many waits of a proposal, while
/// the admitted cascades finish.
const DRAIN_COMMIT_COUNT: u64 = 4;
const DRAIN_HOP_COUNT: u64 = 16;
/// The leader holds the proposals of a grant at this many windows. An honest one uses one for
/// deliveries, one for client messages, and some for evidence and for owners below their share.
const ENFORCED_WINDOW_COUNT: u64 = 4;
/// A record is bulk traffic from this many bytes per entry on.
const MIN_BULK_ENTRY_BYTES: u64 = 4 << 10;
/// With this much uncertified bulk traffic, a lag is put down to the lane's own pushes.
const MAX_TENTATIVE_BULK_BYTES: u64 = 512 << 10;
/// What one compute unit may append to a lane. Units split their cursors at 512 KiB.
const UNIT_BYTES_PER_SECOND: u64 = 2 << 20;
const MAX_UNIT_RECORD_BYTES: usize = 576 << 10;

/// Returns the time from the leader's last status to the scheduler, and of `proposal` from there into
/// `block`. A scheduler takes its timestamps from that status.
pub fn measure_round_trip(block: &HashedBlock, proposal: &Proposal) -> u64 {
    let timestamp = proposal.entries.first().map_or(0, |entry| entry.timestamp);
    block.metadata.time.saturating_sub(timestamp)
}

/// Returns the highest limit, at most `limit`, under which `usages` sum up to at most `total`.
fn find_fair_limit(usages: impl Iterator<Item = u64>, limit: u64, mut total: u64) -> u64 {
    let mut usages = Vec::from_iter(usages);
    usages.sort_unstable_by(|left, right| right.cmp(left));
    while let Some(smallest) = usages.pop() {
        let share = total / (usages.len() as u64 + 1);
        if smallest > share {
            return share.min(limit);
        }
        total -= smallest;
    }
    limit
}

/// The limit of each grant's uncertified bytes that keeps the lag near a target.
struct Window {
    limit: u64,
    changed_at: Instant,
    /// The highest lag since `changed_at`.
    peak_lag: u64,
}

impl Default for Window {
    fn default() -> Self {
        Self { limit: Credit::FULL.delivery_bytes, changed_at: 0, peak_lag: 0 }
    }
}

impl Window {
    /// Changes the limit at most once per commit. Returns whether it shrank, and `None` if it is not due.
    fn update_limit(
        &mut self,
        now: Instant,
        (lag, target): (u64, u64),
        minimum: u64,
        usages: impl Iterator<Item = u64> + Clone,
    ) -> Option<bool> {
        self.peak_lag = self.peak_lag.max(lag);
        // Only a block that was built under the current limit shows its effect.
        if now < self.changed_at + lag || (lag <= target && now < self.changed_at + RATE_PERIOD / 2)
        {
            return None;
        }
        let highest = usages.clone().max().unwrap_or(0);
        let limit = if lag > target {
            let total: u64 = usages.clone().map(|usage| usage.min(self.limit)).sum();
            let reduced = (total * target / lag).clamp(total / 2, total - total / 8);
            find_fair_limit(usages, self.limit.min(highest), reduced)
        } else {
            // What a client message causes shows only later, so a limit that binds grows slowly.
            let min_lag = if 2 * highest >= self.limit { target * 3 / 4 } else { target / 4 };
            self.limit * target / self.peak_lag.clamp(min_lag, target)
        };
        self.limit = limit.clamp(minimum, Credit::FULL.delivery_bytes);
        (self.changed_at, self.peak_lag) = (now, 0);
        Some(lag > target)
    }
}

/// Uncertified bytes.
#[derive(Clone, Copy, Default)]
struct Usage {
    total: u64,
    client: u64,
    bulk: u64,
}

#[derive(Default)]
pub struct Credits {
    /// By grant; `None` stands for the records of all compute units. No total is zero.
    usages: BTreeMap<Option<Hash>, Usage>,
    /// What each record of the uncertified blocks has added to `usages`.
    charges: VecDeque<(Height, Option<Hash>, Usage)>,
    commit: CommitLag,
    /// The time for which proposals queue before they reach a block, and their round trip without it.
    inbound_delay: u64,
    base_round_trip: BaseLatency,
    window: Window,
    client_window: Window,
    /// The start of the consecutive reductions of `client_window` after which the lag has not fallen, and
    /// the lag at the last one.
    futile_reductions: Option<(Instant, u64)>,
    /// A lag that fewer client messages did not reduce, such as that of a disk that has become slow.
    residual_lag: u64,
    /// For each grant; `None` is the maximum.
    proposal_rate: Option<u64>,
    /// The number and the least round trip of each grant's proposals since `period_start`.
    proposal_samples: BTreeMap<Hash, (u64, u64)>,
    period_start: Instant,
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
        let interval = SECOND / self.proposal_rate.unwrap_or(MAX_GRANT_PROPOSAL_RATE).max(1);
        let excess_lag = self.get_lag().saturating_sub(self.commit.nominal_latency + PROPOSAL_LAG);
        Credit {
            proposal_interval: interval.max(excess_lag / LAG_DIVISOR).min(RATE_PERIOD),
            delivery_bytes: self.window.limit,
            client_bytes: self.window.limit.min(self.client_window.limit),
            commit_latency: self.commit.base_latency,
        }
    }

    fn get_lag(&self) -> u64 {
        self.inbound_delay + self.commit.age
    }

    /// Whether the next proposal of `grant` may enter a block.
    pub fn has_capacity(&self, grant: Hash) -> bool {
        let usage = self.usages.get(&Some(grant));
        usage.is_none_or(|usage| usage.total < ENFORCED_WINDOW_COUNT * self.window.limit)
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
                let samples = self.proposal_samples.entry(proposal.header.grant);
                let (count, round_trip) = samples.or_insert((0, u64::MAX));
                (*count, *round_trip) =
                    (*count + 1, measure_round_trip(block, proposal).min(*round_trip));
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

    pub fn update_credit(&mut self, context: &mut Context, commit: CommitLag) {
        self.commit = commit;
        if context.now >= self.period_start + RATE_PERIOD {
            self.end_period(context.now, context.registry.parameters().lane_count);
            let credit = self.get_credit();
            let is_paced = credit.proposal_interval > Credit::FULL.proposal_interval;
            context.count("storage_paced_periods", is_paced.into());
        }
        let lags = (self.get_lag(), commit.nominal_latency);
        let usages = self.usages.iter().filter_map(|(grant, usage)| grant.map(|_| usage.total));
        self.window.update_limit(context.now, lags, MIN_WINDOW_BYTES, usages);
        self.update_client_window(context);
    }

    fn update_client_window(&mut self, context: &mut Context) {
        let (now, lag) = (context.now, self.get_lag());
        self.residual_lag = self.residual_lag.min(self.commit.last_latency.max(lag));
        let target = (self.commit.nominal_latency + CLIENT_LAG).min(MAX_CLIENT_TARGET);
        let lags = (lag, target.max(2 * self.residual_lag));
        let usages = self.usages.values().map(|usage| usage.client);
        match self.client_window.update_limit(now, lags, MIN_CLIENT_WINDOW_BYTES, usages) {
            None => {}
            Some(false) => self.futile_reductions = None,
            Some(true) => {
                context.count("storage_client_credit_reductions", 1);
                let futile = self.futile_reductions.filter(|(_, last)| lag >= last - last / 8);
                let start = futile.map_or(now, |(start, _)| start);
                let drain_time =
                    DRAIN_COMMIT_COUNT * self.commit.age + DRAIN_HOP_COUNT * self.inbound_delay;
                self.futile_reductions = (now < start + drain_time).then_some((start, lag));
                if self.futile_reductions.is_none() {
                    self.residual_lag = lag;
                }
            }
        }
    }

    /// Measures the inbound queue, and divides the lane's proposal rate between its grants. Those below
    /// an equal share never wait.
    fn end_period(&mut self, now: Instant, lane_count: u16) {
        let elapsed = now - std::mem::replace(&mut self.period_start, now);
        let (counts, mut round_trips): (Vec<_>, Vec<_>) =
            std::mem::take(&mut self.proposal_samples).into_values().unzip();
        // No scheduler can raise the lower median alone, unless it is the only one that proposes.
        round_trips.sort_unstable();
        let median = round_trips.get(round_trips.len().saturating_sub(1) / 2);
        self.inbound_delay = median.map_or(self.inbound_delay / 2, |round_trip| {
            self.base_round_trip.add_sample(now, *round_trip);
            round_trip - self.base_round_trip.get().unwrap_or(0)
        });

        let budget = MAX_LANE_PROPOSAL_RATE.min(MAX_NETWORK_PROPOSAL_RATE / u64::from(lane_count));
        let limit = self.proposal_rate.unwrap_or(MAX_GRANT_PROPOSAL_RATE);
        // A scheduler that ignores its credit does not reduce that of the others.
        let rates = counts.iter().map(|count| (count * SECOND / elapsed).min(limit));
        let rate = match rates.clone().sum::<u64>() {
            total if total > budget => find_fair_limit(rates, limit, budget),
            total => limit * budget / total.max(1),
        };
        self.proposal_rate = (rate < MAX_GRANT_PROPOSAL_RATE).then_some(rate.max(1));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fair_limit_cuts_only_the_largest_usages() {
        for (total, expected) in [(200, 500), (110, 80), (50, 20), (15, 5)] {
            assert_eq!(find_fair_limit([100, 10, 20].into_iter(), 500, total), expected);
        }
    }
}
