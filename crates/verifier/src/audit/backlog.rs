//! How long a slot's outbox may wait behind the earlier slots of its owner.
//!
//! Compute units pace an owner's slots in order of time, and record nothing about it. So a message is
//! late only from the last delivery of an earlier or simultaneous slot, and after the time that the
//! bytes since then need at the permitted rate. Later traffic never extends that wait.

use std::collections::BTreeMap;

use veract_protocol::{
    Action, HashedEntry, Message, PublicKey, SECOND, ShardId, Timestamp,
    policy::{BULK_BYTES_PER_SECOND, Policy, THROTTLED_BYTES_PER_SECOND},
};
use veract_vm::Applied;

/// Upper bounds of what a slot or message, and a spawn, cost besides their payloads.
const ITEM_BYTES: u64 = 256;
const SPAWN_BYTES: u64 = 4_096;
/// A smaller slot delays the next one of its bulk traffic by a negligible time.
const MIN_BULK_SLOT_BYTES: u64 = 64 << 10;

/// The slots that share one rate.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Queue {
    Bulk(PublicKey),
    Limit(PublicKey, ShardId),
    Runaways(PublicKey, ShardId),
}

impl Queue {
    fn get_bytes_per_second(self, policy: &Policy, shard_count: u16) -> u64 {
        let rate = match self {
            Self::Bulk(_) => Some(BULK_BYTES_PER_SECOND),
            Self::Limit(owner, _) => {
                policy.find_owner(&owner).and_then(|rules| rules.get_shard_rate())
            }
            Self::Runaways(..) => Some(THROTTLED_BYTES_PER_SECOND / u64::from(shard_count)),
        };
        rate.unwrap_or(u64::MAX).max(1)
    }
}

/// Returns an upper bound of the bytes that the quotas charge for the slot of `entry`.
pub(super) fn estimate_slot_bytes(entry: &HashedEntry, applied: &Applied) -> u64 {
    let sent_bytes = applied.deliveries.iter().map(|(_, delivery)| {
        let spawn_bytes = SPAWN_BYTES * u64::from(delivery.body.spawn().is_some());
        ITEM_BYTES + spawn_bytes + delivery.body.count_variable_bytes() as u64
    });
    let reply_bytes = match &entry.message {
        Message::Delivery(delivery) if matches!(delivery.body.action(), Action::Reply { .. }) => {
            delivery.body.count_variable_bytes() as u64
        }
        _ => 0,
    };
    ITEM_BYTES + reply_bytes + sent_bytes.sum::<u64>()
}

/// The slots of one queue whose timestamps are in one second.
#[derive(Clone, Copy, Default)]
struct Interval {
    byte_count: u64,
    /// When the last of their messages got a slot.
    last_delivery: Option<Timestamp>,
}

/// The traffic that was large, late or subject to a rate, by queue and second.
#[derive(Default)]
pub(super) struct Traffic(BTreeMap<(Queue, u64), Interval>);

impl Traffic {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn add_slot(&mut self, queue: Queue, timestamp: Timestamp, byte_count: u64) {
        if byte_count >= MIN_BULK_SLOT_BYTES || !matches!(queue, Queue::Bulk(_)) {
            self.0.entry((queue, timestamp / SECOND)).or_default().byte_count += byte_count;
        }
    }

    /// Records that a message or timer which was due at `due_time` got its slot at `delivery_time`.
    pub fn add_delivery(&mut self, queue: Queue, due_time: Timestamp, delivery_time: Timestamp) {
        let key = (queue, due_time / SECOND);
        if is_late(due_time, delivery_time) || self.0.contains_key(&key) {
            let interval = self.0.entry(key).or_default();
            interval.last_delivery = interval.last_delivery.max(Some(delivery_time));
        }
    }

    pub fn merge_traffic(&mut self, other: Self) {
        for (key, Interval { byte_count, last_delivery }) in other.0 {
            let interval = self.0.entry(key).or_default();
            interval.byte_count += byte_count;
            interval.last_delivery = interval.last_delivery.max(last_delivery);
        }
    }

    pub fn into_backlogs(self, policy: &Policy, shard_count: u16) -> Backlogs {
        let mut waits = BTreeMap::new();
        let (mut current_queue, mut wait, mut observed_end) = (None, Wait::default(), 0);
        for (key @ (queue, second), Interval { byte_count, last_delivery }) in self.0 {
            if current_queue.replace(queue) != Some(queue) {
                (wait, observed_end) = Default::default();
            }
            let duration =
                byte_count.saturating_mul(SECOND) / queue.get_bytes_per_second(policy, shard_count);
            wait = match last_delivery {
                // The queue had reached this second by then, however much preceded it.
                Some(time) => {
                    observed_end = time.saturating_add(duration).max(observed_end);
                    Wait { start: wait.start.max(time), end: observed_end }
                }
                None => {
                    Wait { end: wait.end.max(second * SECOND).saturating_add(duration), ..wait }
                }
            };
            waits.insert(key, wait);
        }
        Backlogs(waits)
    }
}

/// Whether a delivery is late enough to show that a queue has made progress.
pub(super) fn is_late(due_time: Timestamp, delivery_time: Timestamp) -> bool {
    delivery_time.saturating_sub(due_time) >= SECOND
}

/// The time from a queue's last progress until it has paid for the slots up to some second.
#[derive(Clone, Copy, Default)]
pub(super) struct Wait {
    pub start: Timestamp,
    pub end: Timestamp,
}

pub(super) struct Backlogs(BTreeMap<(Queue, u64), Wait>);

impl Backlogs {
    /// Returns the wait of a slot with `timestamp`. It does not start before that.
    pub fn get_wait(&self, queue: Queue, timestamp: Timestamp) -> Wait {
        let last = self.0.range((queue, 0)..=(queue, timestamp / SECOND)).next_back();
        let Wait { start, end } = last.map(|(_, wait)| *wait).unwrap_or_default();
        Wait { start: start.max(timestamp), end: end.max(timestamp) }
    }
}
