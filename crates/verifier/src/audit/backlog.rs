//! How long a slot's outbox may wait behind the earlier slots of its owner.
//!
//! Compute units pace an owner's slots in order of time, and record nothing about it. So a message is
//! late only from the last delivery of an earlier or simultaneous slot, and after the time that the
//! bytes since then need at the permitted rate. Later traffic extends that wait only if it precedes the
//! end of a hold, during which it may have overtaken the message.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use veract_protocol::{
    Action, CascadeId, HashedEntry, Message, ProcessId, PublicKey, Registry, SECOND, ShardId, Slot,
    Timestamp,
    limits::{MAX_OUTBOX_BYTES, MAX_PAYLOAD_BYTES, MAX_SENDS_PER_MESSAGE},
    policy::{BULK_BYTES_PER_SECOND, Policy, Runaway, THROTTLED_BYTES_PER_SECOND},
};
use veract_vm::Applied;

/// Upper bounds of what a slot or message, and a spawn, cost besides their payloads.
const ITEM_BYTES: u64 = 256;
const SPAWN_BYTES: u64 = 4_096;
/// An upper bound of [`estimate_slot_bytes`] for the call of one message.
const MAX_SLOT_BYTES: u64 = (MAX_OUTBOX_BYTES + MAX_PAYLOAD_BYTES) as u64
    + (MAX_SENDS_PER_MESSAGE as u64 + 1) * (ITEM_BYTES + SPAWN_BYTES);
/// A smaller slot delays the next one of its bulk traffic by a negligible time.
const MIN_BULK_SLOT_BYTES: u64 = 64 << 10;
/// Intervals that have been paid for this long are merged. It exceeds the delivery timeout.
const MERGE_AGE: u64 = 60 * SECOND;
/// Those of bulk traffic are then dropped after this time, since every owner can have some.
const BULK_RETENTION: u64 = 3_600 * SECOND;

/// The slots that share one rate.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(super) enum Queue {
    Bulk(PublicKey),
    Limit(PublicKey, ShardId),
    Runaways(PublicKey, ShardId),
}

impl Queue {
    pub fn get_bytes_per_second(self, policy: &Policy, shard_count: u16) -> u64 {
        let rate = match self {
            Self::Bulk(_) => Some(BULK_BYTES_PER_SECOND),
            Self::Limit(owner, _) => {
                policy.find_owner(&owner).and_then(|rules| rules.get_shard_rate())
            }
            Self::Runaways(..) => Some(THROTTLED_BYTES_PER_SECOND / u64::from(shard_count)),
        };
        rate.unwrap_or(u64::MAX).max(1)
    }

    /// Returns the microseconds for which one slot of unknown size can delay the next.
    pub fn get_max_slot_duration(self, policy: &Policy, shard_count: u16) -> u64 {
        MAX_SLOT_BYTES * SECOND / self.get_bytes_per_second(policy, shard_count)
    }
}

/// For each process, the first slot that may belong to a throttled runaway. The later ones wait behind it.
#[derive(Default)]
pub(super) struct RunawaySlots(pub BTreeMap<ProcessId, Slot>);

impl RunawaySlots {
    /// Records that `slot` of a process, which has an owner, belongs to `cascade`.
    pub fn add_slot(
        &mut self,
        policy: &Policy,
        (process, owner): (ProcessId, Option<PublicKey>),
        slot: Slot,
        cascade: CascadeId,
    ) {
        if policy.has_restrictions()
            && let Some(rules) = owner.and_then(|owner| policy.find_owner(&owner))
            && [Runaway::Cascade(cascade), Runaway::Timers]
                .iter()
                .any(|runaway| rules.runaways.contains(runaway))
        {
            self.0.entry(process).or_insert(slot);
        }
    }

    /// Iterates over the queues in which `slot` of a process, which has an owner, may wait under `policy`.
    pub fn list_queues(
        &self,
        policy: &Policy,
        (process, owner): (ProcessId, Option<PublicKey>),
        slot: Slot,
    ) -> impl Iterator<Item = Queue> + Clone + use<> {
        let queues = owner.map(|owner| {
            let rules = policy.has_restrictions().then(|| policy.find_owner(&owner)).flatten();
            let has_limit = rules.is_some_and(|rules| rules.limits.bytes_per_second.is_some());
            let is_throttled = rules.is_some_and(|rules| !rules.runaways.is_empty())
                && self.0.get(&process).is_some_and(|first_slot| slot >= *first_slot);
            [
                Some(Queue::Bulk(owner)),
                has_limit.then_some(Queue::Limit(owner, process.shard())),
                is_throttled.then_some(Queue::Runaways(owner, process.shard())),
            ]
        });
        queues.into_iter().flatten().flatten()
    }

    /// Like [`Self::list_queues`], for the queues that the slot delays. One that a rule paces more slowly than
    /// bulk traffic delays none of that.
    pub fn list_delayed_queues(
        &self,
        registry: &Registry,
        sender: (ProcessId, Option<PublicKey>),
        slot: Slot,
    ) -> impl Iterator<Item = Queue> + use<> {
        let (policy, shard_count) = (registry.policy(), registry.parameters().shard_count);
        let queues = self.list_queues(policy, sender, slot);
        let is_slow =
            |queue: Queue| queue.get_bytes_per_second(policy, shard_count) < BULK_BYTES_PER_SECOND;
        let is_paced = queues.clone().any(is_slow);
        queues.filter(move |queue| !is_paced || !matches!(queue, Queue::Bulk(_)))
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
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
struct Interval {
    byte_count: u64,
    /// When the last of their messages got a slot.
    last_delivery: Option<Timestamp>,
}

/// The traffic that was large, late or subject to a rate, by queue and second.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Traffic(BTreeMap<(Queue, u64), Interval>);

impl Traffic {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns whether the slot counts.
    pub fn add_slot(&mut self, queue: Queue, timestamp: Timestamp, byte_count: u64) -> bool {
        let is_counted = byte_count >= MIN_BULK_SLOT_BYTES || !matches!(queue, Queue::Bulk(_));
        if is_counted {
            self.0.entry((queue, timestamp / SECOND)).or_default().byte_count += byte_count;
        }
        is_counted
    }

    /// Returns the intervals of the queues in `byte_counts`, without those bytes.
    pub fn subtract_bytes(&self, byte_counts: &BTreeMap<(Queue, u64), u64>) -> Self {
        let queues = BTreeSet::from_iter(byte_counts.keys().map(|(queue, _)| *queue));
        let intervals =
            queues.into_iter().flat_map(|queue| self.0.range((queue, 0)..=(queue, u64::MAX)));
        let subtract = |(key, interval): (&(Queue, u64), &Interval)| {
            let byte_count =
                interval.byte_count.saturating_sub(*byte_counts.get(key).unwrap_or(&0));
            (*key, Interval { byte_count, ..*interval })
        };
        Self(intervals.map(subtract).collect())
    }

    /// Records that a message or timer which was due at `due_time` got its slot at `delivery_time`.
    pub fn add_delivery(&mut self, queue: Queue, due_time: Timestamp, delivery_time: Timestamp) {
        let key = (queue, due_time / SECOND);
        if is_late(due_time, delivery_time)
            || !matches!(queue, Queue::Bulk(_))
            || self.0.contains_key(&key)
        {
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

    /// Leaves at most two of the intervals of a queue that were paid for long before `now`. `backlogs`
    /// are those of this traffic.
    pub fn compact_intervals(&mut self, backlogs: &Backlogs, now: Timestamp) {
        let mut kept = Vec::<((Queue, u64), Interval)>::new();
        for (key @ (queue, _), interval) in std::mem::take(&mut self.0) {
            let age = now.saturating_sub(backlogs.waits[&key].end);
            if age > BULK_RETENTION && matches!(queue, Queue::Bulk(_)) {
                continue;
            } else if age > MERGE_AGE && interval.last_delivery.is_some() {
                while kept.pop_if(|((other, _), _)| *other == queue).is_some() {}
            } else if age > MERGE_AGE
                && let Some(((other, _), last)) = kept.last_mut()
                && *other == queue
                && last.last_delivery.is_none()
            {
                last.byte_count += interval.byte_count;
                continue;
            }
            kept.push((key, interval));
        }
        self.0 = kept.into_iter().collect();
    }

    pub fn build_backlogs(&self, policy: &Policy, shard_count: u16) -> Backlogs {
        let mut backlogs = Backlogs::default();
        let (mut current_queue, mut wait, mut observed_end) = (None, Wait::default(), 0);
        for (&(queue, second), &Interval { byte_count, last_delivery }) in &self.0 {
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
            backlogs.waits.insert((queue, second), wait);
            if byte_count > 0 {
                backlogs.first_counted_seconds.entry(queue).or_insert(second);
            }
            backlogs.last_delivered_seconds.extend(last_delivery.map(|_| (queue, second)));
        }
        backlogs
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

#[derive(Default)]
pub(super) struct Backlogs {
    waits: BTreeMap<(Queue, u64), Wait>,
    /// The first second whose slots' bytes are counted. A delivery alone counts none.
    first_counted_seconds: BTreeMap<Queue, u64>,
    last_delivered_seconds: BTreeMap<Queue, u64>,
}

impl Backlogs {
    /// Whether the interval `key` exists, and is too recent at `now` to be merged.
    pub fn is_recent(&self, key: (Queue, u64), now: Timestamp) -> bool {
        self.waits.get(&key).is_some_and(|wait| now.saturating_sub(wait.end) <= MERGE_AGE)
    }

    /// Whether `queue` has counted a slot up to `timestamp` and is not delivering uncounted ones, or has a
    /// delivery from a later second.
    pub fn has_reached(&self, queue: Queue, timestamp: Timestamp) -> bool {
        let second = timestamp / SECOND;
        let last_delivered = self.last_delivered_seconds.get(&queue);
        self.first_counted_seconds.get(&queue).is_some_and(|first| {
            *first <= second && last_delivered.is_none_or(|last| last >= first)
        }) || last_delivered.is_some_and(|last| *last > second)
    }

    /// Returns the wait of a slot at the start of `times` behind the slots up to their end. It does not
    /// start before that slot.
    pub fn get_wait(&self, queue: Queue, times: RangeInclusive<Timestamp>) -> Wait {
        let (timestamp, last_time) = times.into_inner();
        let last = self.waits.range((queue, 0)..=(queue, last_time / SECOND)).next_back();
        let Wait { start, end } = last.map(|(_, wait)| *wait).unwrap_or_default();
        Wait { start: start.max(timestamp), end: end.max(timestamp) }
    }
}
