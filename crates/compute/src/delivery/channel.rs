//! The unconfirmed messages from one process to one shard.

use std::collections::VecDeque;

use foldhash::HashSet;
use veract_packets::ChannelRange;
use veract_protocol::{
    Backoff, Delivery, Height, MILLISECOND, Message, MessageId, Parent, ProcessId, SECOND, ShardId,
    limits::MAX_BATCH_ITEMS,
};
use veract_state_machine::Instant;

use super::{
    batches::Leaf,
    estimate_delivery_size,
    spawn_order::SpawnNumber,
    window::{Backlog, Window},
};
use crate::execution::{OwnerKey, ProcessKey};

/// Limit of what is sent and not yet confirmed.
const WINDOW_BYTES: usize = 2 << 20;
const MIN_SPECULATION_TIMEOUT: u64 = 30 * MILLISECOND;
/// The maximum is below the time for which a scheduler keeps one member's attestation, so that retries
/// meet there.
const RETRY_BACKOFF: Backoff = Backoff::new(300 * MILLISECOND, 2 * SECOND);
/// From this retry on, the first missing message also goes to the lane leader.
const FIRST_ESCALATING_RETRY: u32 = 2;

/// The source process and target shard of a channel.
pub type ChannelId = (ProcessId, ShardId);

/// Schedules the retries of a message that storage does not show.
#[derive(Clone, Copy)]
pub struct RetryTimer {
    pub retry_at: Instant,
    retry_count: u32,
    /// When the message was first sent.
    pub started_at: Instant,
}

impl RetryTimer {
    pub fn new(now: Instant) -> Self {
        Self { retry_at: now + RETRY_BACKOFF.min_delay, retry_count: 0, started_at: now }
    }

    /// Whether the message has waited much longer than others, which took `latency`. Under overload,
    /// an earlier retry would only add load.
    pub fn is_overdue(&self, now: Instant, latency: u64) -> bool {
        now >= self.started_at + RETRY_BACKOFF.max_delay.min(2 * latency)
    }

    /// Returns whether a retry is due, and if so schedules the next.
    pub fn start_retry(&mut self, now: Instant) -> bool {
        if now < self.retry_at {
            return false;
        }
        self.retry_count = self.retry_count.saturating_add(1);
        self.retry_at = now + RETRY_BACKOFF.get_delay(self.retry_count);
        true
    }

    pub fn should_escalate(&self) -> bool {
        self.retry_count >= FIRST_ESCALATING_RETRY
    }
}

pub struct PendingDelivery {
    pub message_id: MessageId,
    pub delivery: Delivery,
    pub origin: Option<Parent>,
    /// A lower bound of the height of the source slot.
    pub height: Height,
}

impl PendingDelivery {
    pub fn to_leaf(&self) -> Leaf {
        (self.message_id.into(), Message::Delivery(self.delivery.clone()), self.origin)
    }
}

pub struct Channel {
    pub source: ProcessKey,
    pub owner: OwnerKey,
    pub backoff: RetryTimer,
    /// The messages wait from the first one whose dependency is this number or a higher one.
    pub spawn_barrier: SpawnNumber,
    /// In sequence order, each with its dependency. The first `sent_count` are in flight.
    messages: VecDeque<(PendingDelivery, SpawnNumber)>,
    spawn_count: usize,
    /// The last certified sequence number that a poll has shown.
    certified_sequence: u64,
    /// The messages after this sequence number wait for the next poll.
    last_sendable_sequence: u64,
    sent_count: usize,
    sent_bytes: usize,
    /// Whether a message in flight may have been attested only with a premise.
    is_speculative: bool,
    window: Window,
}

impl Channel {
    pub fn new(source: ProcessKey, owner: OwnerKey, now: Instant) -> Self {
        // Most channels close before they get a second message.
        let messages = VecDeque::with_capacity(1);
        Self {
            source,
            owner,
            backoff: RetryTimer::new(now),
            spawn_barrier: SpawnNumber::MAX,
            messages,
            spawn_count: 0,
            certified_sequence: 0,
            last_sendable_sequence: u64::MAX,
            sent_count: 0,
            sent_bytes: 0,
            is_speculative: false,
            window: Window::default(),
        }
    }

    /// The oldest unconfirmed message.
    pub fn first(&self) -> Option<&PendingDelivery> {
        self.messages.front().map(|(message, _)| message)
    }

    pub fn get_last_dependency(&self) -> SpawnNumber {
        self.messages.back().map_or(0, |(_, dependency)| *dependency)
    }

    /// Whether the oldest unconfirmed message waits for a spawn in another channel.
    pub fn is_waiting_for_spawn(&self) -> bool {
        self.messages.front().is_some_and(|(_, dependency)| *dependency >= self.spawn_barrier)
    }

    /// Iterates over the spawns among the first messages, each with its dependency.
    pub fn iterate_spawns(&self) -> impl Iterator<Item = &(PendingDelivery, SpawnNumber)> {
        let first_messages = self.messages.iter().take(self.sent_count.max(MAX_BATCH_ITEMS));
        let spawns = first_messages.filter(|(message, _)| message.delivery.body.spawn().is_some());
        spawns.take(self.spawn_count)
    }

    /// Iterates over the spawns whose numbers other messages have taken, unless they wait for another channel.
    pub fn iterate_displaced_spawns(&self) -> impl Iterator<Item = &PendingDelivery> {
        self.iterate_spawns().map_while(|(spawn, dependency)| {
            (spawn.delivery.sequence <= self.certified_sequence && *dependency < self.spawn_barrier)
                .then_some(spawn)
        })
    }

    /// Holds the messages after `sequence` until a poll has shown whether that number is taken.
    pub fn hold_messages_after(&mut self, sequence: u64) {
        self.last_sendable_sequence = sequence.min(self.last_sendable_sequence);
    }

    pub fn is_waiting_for_poll(&self) -> bool {
        self.last_sendable_sequence != u64::MAX
    }

    /// Describes the messages in flight; `None` if there are none.
    pub fn get_window(&self) -> Option<ChannelRange> {
        let (first, last) =
            (&self.first()?.delivery, &self.messages[self.sent_count.checked_sub(1)?].0.delivery);
        Some(ChannelRange {
            source: first.source,
            target_shard: first.target.shard(),
            first_sequence: first.sequence,
            last_sequence: last.sequence,
            first_slot: first.source_slot,
            last_slot: last.source_slot,
        })
    }

    pub fn has_unsent(&self) -> bool {
        self.sent_count < self.messages.len()
    }

    /// `is_sent` tells that `message` was sent with a premise, which has turned out to be true.
    pub fn push_message(
        &mut self,
        message: PendingDelivery,
        dependency: SpawnNumber,
        is_sent: bool,
    ) {
        if is_sent && !self.has_unsent() {
            self.sent_count += 1;
            self.sent_bytes += estimate_delivery_size(&message.delivery);
            self.is_speculative = true;
        }
        self.spawn_count += usize::from(message.delivery.body.spawn().is_some());
        self.messages.push_back((message, dependency));
    }

    /// Passes the unsent messages that fit in the window to `send`.
    pub fn fill_window(&mut self, mut send: impl FnMut(&PendingDelivery)) {
        while self.sent_count < self.window.message_limit()
            && self.sent_bytes < WINDOW_BYTES
            && let Some((message, dependency)) = self.messages.get(self.sent_count)
            && *dependency < self.spawn_barrier
            && message.delivery.sequence <= self.last_sendable_sequence
        {
            self.sent_count += 1;
            self.sent_bytes += estimate_delivery_size(&message.delivery);
            send(message);
        }
    }

    /// Adapts the window after a poll. `is_lane_shared` tells whether other owners use the target lane.
    /// `window_scale` multiplies the message limit.
    pub fn resize_window(&mut self, now: Instant, is_lane_shared: bool, window_scale: usize) {
        let Some(first_sequence) = self.first().map(|first| first.delivery.sequence) else {
            return;
        };
        let backlog = Backlog {
            first_sequence,
            sent_count: self.sent_count,
            message_count: self.messages.len(),
        };
        self.window.resize(now, backlog, is_lane_shared, window_scale);
    }

    /// Treats every message as unsent.
    pub fn reset_window(&mut self) {
        (self.sent_count, self.sent_bytes, self.is_speculative) = (0, 0, false);
    }

    /// Whether a speculative message has waited longer than others, which took `latency`. The other
    /// members may have attested it without a premise, and a quorum needs equal premises.
    pub fn is_speculation_overdue(&self, now: Instant, latency: u64) -> bool {
        self.is_speculative && now >= self.backoff.started_at + latency.max(MIN_SPECULATION_TIMEOUT)
    }

    /// Drops the messages up to `sequence`, and returns their size. It stops at a spawn that is not in
    /// `scheduled_spawns`, which then holds all later messages.
    pub fn confirm_messages(
        &mut self,
        sequence: u64,
        scheduled_spawns: &HashSet<MessageId>,
    ) -> usize {
        let mut byte_count = 0;
        let is_confirmed = |(message, _): &mut (PendingDelivery, _)| {
            message.delivery.sequence <= sequence
                && (message.delivery.body.spawn().is_none()
                    || scheduled_spawns.contains(&message.message_id))
        };
        while let Some((message, _)) = self.messages.pop_front_if(is_confirmed) {
            self.spawn_count -= usize::from(message.delivery.body.spawn().is_some());
            let size = estimate_delivery_size(&message.delivery);
            byte_count += size;
            if self.sent_count > 0 {
                self.sent_count -= 1;
                self.sent_bytes -= size;
            }
        }
        debug_assert!(
            !self.messages.is_empty() || self.spawn_count == 0,
            "spawn_count is not 0 without messages"
        );
        self.certified_sequence = sequence;
        let is_displaced = |first: &PendingDelivery| first.delivery.sequence <= sequence;
        self.last_sendable_sequence =
            if self.first().is_some_and(is_displaced) { 0 } else { u64::MAX };
        byte_count
    }
}
