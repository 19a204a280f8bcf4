//! Holds the owners whose client messages have surged, while commits are late for other owners too.
//!
//! Hops run ahead of their commits, so even the smallest window can put seconds of work into all lanes
//! before a lane leader reduces its credit (journal/bugs/flood-delays-other-owners.md).

use foldhash::HashMap;
use veract_protocol::{MILLISECOND, PublicKey, SECOND};
use veract_state_machine::Instant;

/// The open cascades that owners share beyond their usual rates, while commits are late.
pub const SURGE_LIMIT: usize = 128;
/// A receipt is late this long after twice the time of an unhindered commit.
const MAX_QUEUE_DELAY: u64 = 100 * MILLISECOND;
/// A congestion lasts this long after the last late receipt, or the held messages would renew it at once.
const CONGESTION_RETENTION: u64 = SECOND;
/// The time constant of an owner's usual rate, in periods.
const USUAL_PERIOD_COUNT: u64 = 64;

#[derive(Default)]
struct Rate {
    /// The cascades that the owner has opened in this period.
    count: u64,
    /// Their moving average outside congestions, times [`USUAL_PERIOD_COUNT`].
    usual_count_sum: u64,
}

#[derive(Default)]
pub struct Surges {
    rates: HashMap<PublicKey, Rate>,
    /// Whether several owners have awaited receipts since the last [`Self::update_congestion`].
    pub is_contended: bool,
    congested_until: Option<Instant>,
}

impl Surges {
    pub fn add_cascade(&mut self, owner: PublicKey) {
        self.rates.entry(owner).or_default().count += 1;
    }

    /// Whether commits are late, and `owner` has used one and a half times its usual rate in this period.
    pub fn is_held(&self, owner: &PublicKey) -> bool {
        let is_surging =
            |rate: &Rate| 2 * rate.count * USUAL_PERIOD_COUNT >= 3 * rate.usual_count_sum;
        self.congested_until.is_some() && self.rates.get(owner).is_none_or(is_surging)
    }

    /// `commit_latency` is 0 until the lane leader has measured it.
    pub fn update_congestion(&mut self, now: Instant, storage_delay: u64, commit_latency: u64) {
        let is_late = commit_latency > 0 && storage_delay > 2 * commit_latency + MAX_QUEUE_DELAY;
        if std::mem::take(&mut self.is_contended) && is_late {
            self.congested_until = Some(now + CONGESTION_RETENTION);
        }
        self.congested_until.take_if(|end| now >= *end);
    }

    pub fn end_period(&mut self) {
        self.rates.retain(|_, Rate { count, usual_count_sum: sum }| {
            let count = std::mem::take(count);
            if self.congested_until.is_none() {
                *sum = *sum - sum.div_ceil(USUAL_PERIOD_COUNT) + count;
            }
            *sum > 0
        });
        self.rates.shrink_to(4 * self.rates.len().max(256));
    }
}
