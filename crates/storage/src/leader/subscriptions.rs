//! Pushes entries to the compute units that subscribe to their shards: each block when it is built,
//! if speculation is on, and the certified ones afterwards.

use std::{collections::BTreeMap, sync::Arc};

use veract_packets::{Packet, SUBSCRIPTION_LEASE};
use veract_protocol::{FeedBlock, HashedBlock, Height, MILLISECOND, NodeId, SECOND, ShardId};
use veract_state_machine::{Address, Instant, Pacer};

use crate::{Context, reader::Reader};

/// The most blocks that a new subscriber is sent, or that are held back for lack of relevant entries.
const MAX_BLOCK_LAG: Height = 256;
/// The average time between the feeds that only certify tentative blocks. A cascade waits for one of
/// them, after its last hop.
const MAX_CERTIFICATE_INTERVAL: u64 = 5 * MILLISECOND / 2;
/// Microseconds of that interval for each certified entry, so that a quiet lane does not wait.
const CERTIFICATE_INTERVAL_PER_ENTRY: u64 = 250;

/// Entries per second in one lane above which speculation pauses. It costs the compute units CPU
/// time, which at such rates delays a cascade more than a commit does (journal/decisions/cpu-per-message.md).
const MAX_SPECULATIVE_ENTRY_RATE: u64 = 80_000;
/// The same while a unit is saturated. It then limits the rate, which would otherwise never rise to the
/// pause that frees it (journal/decisions/committee-loss.md). One unit cannot pause a less busy lane.
const MAX_SATURATED_ENTRY_RATE: u64 = MAX_SPECULATIVE_ENTRY_RATE / 2;
/// The time for which a unit's report of saturation counts.
const SATURATION_VALIDITY: u64 = 2 * SECOND;
const ENTRY_RATE_PERIOD: u64 = 100 * MILLISECOND;

/// Decides from the lane's entry rate whether speculation pauses.
#[derive(Default)]
struct EntryRateMeter {
    period_start: Instant,
    entry_count: u64,
    is_above_limit: bool,
    saturated_until: Instant,
}

impl EntryRateMeter {
    /// Counts a block's entries. The limit is a quarter lower while the rate is above it.
    fn record_entries(&mut self, now: Instant, entry_count: usize) {
        let elapsed = now - self.period_start;
        if elapsed >= ENTRY_RATE_PERIOD {
            let max_rate = match now < self.saturated_until {
                true => MAX_SATURATED_ENTRY_RATE,
                false => MAX_SPECULATIVE_ENTRY_RATE,
            };
            let limit = max_rate / 4 * if self.is_above_limit { 3 } else { 4 };
            let is_above_limit = self.entry_count * SECOND / elapsed > limit;
            *self = Self { period_start: now, entry_count: 0, is_above_limit, ..*self };
        }
        self.entry_count += entry_count as u64;
    }
}

struct Subscription {
    shards: Vec<ShardId>,
    sent_height: Height,
    /// The subscriber was sent the entries of this block and all later ones as tentative blocks.
    first_tentative_height: Option<Height>,
    /// Whether a certified block above `sent_height` has entries of `shards`.
    has_unsent_entries: bool,
    expires_at: Instant,
}

#[derive(Default)]
pub struct Subscriptions {
    subscriptions: BTreeMap<NodeId, Subscription>,
    certificate_pacer: Pacer,
    /// The entries that were certified since the last paced feeds.
    unsent_entry_count: u64,
    entry_rate: EntryRateMeter,
}

impl Subscriptions {
    pub fn units(&self) -> impl Iterator<Item = NodeId> {
        self.subscriptions.keys().copied()
    }

    pub fn is_subscribed(&self, now: Instant, unit: NodeId) -> bool {
        self.subscriptions.get(&unit).is_some_and(|subscription| now < subscription.expires_at)
    }

    pub fn renew_subscription(
        &mut self,
        context: &mut Context,
        reader: &Reader,
        unit: NodeId,
        shards: Vec<ShardId>,
        after_height: Height,
    ) {
        let (sent_height, first_tentative_height) = match self.subscriptions.remove(&unit) {
            _ if shards.is_empty() => return,
            Some(previous) if previous.shards == shards => {
                (previous.sent_height, previous.first_tentative_height)
            }
            _ if after_height.abs_diff(reader.height()) <= MAX_BLOCK_LAG => (after_height, None),
            _ => (reader.height(), None),
        };
        let expires_at = context.now + SUBSCRIPTION_LEASE;
        let mut subscription = Subscription {
            shards,
            sent_height,
            first_tentative_height,
            has_unsent_entries: false,
            expires_at,
        };
        subscription.send_feed(context, reader, unit);
        self.subscriptions.insert(unit, subscription);
    }

    pub fn record_saturation(&mut self, now: Instant, is_saturated: bool) {
        if is_saturated {
            self.entry_rate.saturated_until = now + SATURATION_VALIDITY;
        }
    }

    pub fn remove_subscription(&mut self, unit: NodeId) {
        self.subscriptions.remove(&unit);
    }

    pub fn is_speculating(&self) -> bool {
        self.subscriptions.values().any(|item| item.first_tentative_height.is_some())
    }

    /// Makes later feeds carry their entries, because subscribers lack a tentative block or hold void ones.
    pub fn interrupt_tentative_blocks(&mut self) {
        self.subscriptions.values_mut().for_each(|item| item.first_tentative_height = None);
    }

    /// Sends the uncertified `block` to each subscriber with entries in it, unless the lane is too busy.
    pub fn send_tentative_block(&mut self, context: &mut Context, block: &HashedBlock) {
        self.entry_rate.record_entries(context.now, block.entries().count());
        if self.entry_rate.is_above_limit {
            return self.interrupt_tentative_blocks();
        }
        for (unit, Subscription { shards, first_tentative_height, .. }) in &mut self.subscriptions {
            first_tentative_height.get_or_insert(block.height());
            if block.header().has_entries_of(shards) {
                let packet = Packet::TentativeBlock {
                    block: FeedBlock::new(block, shards).into(),
                    shards: shards.clone(),
                };
                context.send(Address::for_node(*unit, block.metadata.lane), packet);
            }
        }
    }

    /// Makes a feed due for each subscriber with entries in the newly certified `blocks`.
    pub fn record_certified(&mut self, now: Instant, blocks: &[Arc<HashedBlock>]) {
        self.subscriptions.retain(|_, subscription| now < subscription.expires_at);
        self.unsent_entry_count += blocks.iter().flat_map(|block| block.entries()).count() as u64;
        for Subscription { shards, has_unsent_entries, .. } in self.subscriptions.values_mut() {
            *has_unsent_entries |= blocks.iter().any(|block| block.header().has_entries_of(shards));
        }
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        let is_due =
            self.subscriptions.values().any(|subscription| subscription.has_unsent_entries);
        is_due.then_some(self.certificate_pacer.next_batch_at())
    }

    pub fn send_due_feeds(&mut self, context: &mut Context, reader: &Reader) {
        let is_certificate_due =
            self.get_deadline().is_some_and(|deadline| deadline <= context.now);
        if is_certificate_due {
            let interval =
                std::mem::take(&mut self.unsent_entry_count) * CERTIFICATE_INTERVAL_PER_ENTRY;
            self.certificate_pacer
                .record_batch(context.now, interval.min(MAX_CERTIFICATE_INTERVAL));
        }
        for (unit, subscription) in &mut self.subscriptions {
            if (subscription.has_unsent_entries
                && (is_certificate_due || subscription.needs_entries()))
                || subscription.sent_height + MAX_BLOCK_LAG <= reader.height()
            {
                subscription.send_feed(context, reader, *unit);
            }
        }
    }
}

impl Subscription {
    /// Whether the subscriber lacks the entries of the block after `sent_height`.
    fn needs_entries(&self) -> bool {
        self.first_tentative_height.is_none_or(|height| self.sent_height + 1 < height)
    }

    /// Sends the unsent blocks that are still in memory. The subscriber requests any others.
    fn send_feed(&mut self, context: &mut Context, reader: &Reader, unit: NodeId) {
        self.has_unsent_entries = false;
        while self.sent_height < reader.height() {
            let shards = if self.needs_entries() { self.shards.clone() } else { Vec::new() };
            self.sent_height += 1;
            if reader.log.get_cached_block(self.sent_height).is_some()
                && let Ok(Some(feed)) = reader.read_feed(shards, self.sent_height..=reader.height())
            {
                self.sent_height = feed.last_height();
                context.send(
                    Address::for_node(unit, reader.certificate.head().lane),
                    Packet::Feed(Box::new(feed)),
                );
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn speculation_pauses_above_the_rate_limit_and_resumes_well_below_it() {
        let (mut meter, mut now) = (EntryRateMeter::default(), 0);
        for (percent, expected) in [(90, false), (110, true), (90, true), (70, false)] {
            for _ in 0..3 * ENTRY_RATE_PERIOD / MILLISECOND {
                now += MILLISECOND;
                meter
                    .record_entries(now, (MAX_SPECULATIVE_ENTRY_RATE * percent / 100_000) as usize);
            }
            assert_eq!(meter.is_above_limit, expected, "at {percent}% of the limit");
        }
    }

    #[test]
    fn saturated_unit_pauses_the_speculation_of_a_busy_lane_only() {
        let (mut subscriptions, mut now) = (Subscriptions::default(), 0);
        let phases = [(70, false, false), (70, true, true), (70, false, false), (45, true, false)];
        for (percent, is_saturated, expected) in phases {
            for _ in 0..2 * SATURATION_VALIDITY / MILLISECOND {
                now += MILLISECOND;
                subscriptions.record_saturation(now, is_saturated);
                let entry_count = MAX_SPECULATIVE_ENTRY_RATE * percent / 100_000;
                subscriptions.entry_rate.record_entries(now, entry_count as usize);
            }
            assert_eq!(subscriptions.entry_rate.is_above_limit, expected, "at {percent}%");
        }
    }
}
