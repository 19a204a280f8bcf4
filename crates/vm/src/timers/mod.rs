//! The timers of a process: the default one of `set_timer`, and any number of started ones.
//!
//! The network knows only the wake-up, a [`Timer`] with the earliest wake time. The slot that
//! reaches it fires the due timers and sets the next wake-up.
//!
//! A postponed timeout keeps the id that the guest knows, through an alias: an entry with the same
//! sequence number, the last possible wake time, and both other wake times as its payload.

mod queue;

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
pub use queue::{TimerId, TimerPage, TimerQueue};
use veract_protocol::limits::MAX_TIMERS_PER_SLOT;
use veract_protocol::{Timer, Timestamp, decode, encode};

use crate::host::SlotContext;
use crate::legacy::progress::TimerProgress;
use crate::limits::MAX_TIMER_COUNT;

/// The sequence number of the default timer. Those of started timers count from 1.
pub const DEFAULT_SEQUENCE: u64 = 0;

fn get_alias_id(id: TimerId) -> TimerId {
    TimerId { wake_time: Timestamp::MAX, ..id }
}

#[derive(Clone, Default)]
pub struct Timers {
    /// The earliest wake time, and the last slot that changed any timer.
    pub wakeup: Option<Timer>,
    pub default_wake_time: Option<Timestamp>,
    /// `None` until the first `start_timer`.
    pub queue: Option<Arc<TimerQueue>>,
    /// The slots in which timers have asked for past wake times, since the timers last kept up.
    pub past_slot_count: u8,
    /// `None` unless the last legacy slot that fired timers left one due, or moved one.
    pub progress: Option<Box<TimerProgress>>,
}

impl Timers {
    pub fn get_last_sequence(&self) -> u64 {
        self.queue.as_ref().map_or(0, |queue| queue.last_sequence())
    }

    pub fn has_timer_before(&self, time: Timestamp) -> bool {
        self.wakeup.is_some_and(|wakeup| wakeup.wake_time < time)
    }

    /// Whether a timer's wake time is at most `time`.
    pub fn has_due_timer(&self, time: Timestamp) -> bool {
        self.wakeup.is_some_and(|wakeup| wakeup.wake_time <= time)
    }

    /// Returns the timers that a slot at `time` may fire, in order.
    pub fn list_due_timers(&self, time: Timestamp) -> Vec<TimerId> {
        let started = self.queue.iter().flat_map(|queue| queue.ids()).take(MAX_TIMERS_PER_SLOT);
        let mut ids: Vec<_> = started.take_while(|id| id.wake_time <= time).collect();
        if let Some(wake_time) = self.default_wake_time.filter(|wake_time| *wake_time <= time) {
            let id = TimerId { wake_time, sequence: DEFAULT_SEQUENCE };
            ids.insert(ids.partition_point(|other| *other < id), id);
            ids.truncate(MAX_TIMERS_PER_SLOT);
        }
        ids
    }

    /// Removes the timer `id`, and returns its payload if it was pending.
    pub fn take_timer(&mut self, id: TimerId, context: &SlotContext) -> Option<Bytes> {
        let payload = if id.sequence == DEFAULT_SEQUENCE {
            self.default_wake_time.take_if(|wake_time| *wake_time == id.wake_time)?;
            Bytes::new()
        } else {
            let queue = Arc::make_mut(self.queue.as_mut()?);
            let payload = queue.remove_timer(id)?;
            queue.remove_timer(get_alias_id(id));
            payload
        };
        self.update_wakeup(context);
        Some(payload)
    }

    pub fn begin_changes(&self) -> TimerChanges {
        TimerChanges { base: self.queue.clone(), ..TimerChanges::default() }
    }

    pub fn commit_changes(&mut self, changes: TimerChanges, context: &SlotContext) {
        let TimerChanges { default_wake_time, base, operations, .. } = changes;
        if default_wake_time.is_none() && operations.is_empty() {
            return;
        }
        // Its reference would force a copy of the queue.
        drop(base);
        if let Some(wake_time) = default_wake_time {
            self.default_wake_time = (wake_time != 0).then_some(wake_time);
        }
        for (id, payload) in operations {
            let queue = Arc::make_mut(self.queue.get_or_insert_default());
            match payload {
                Some(payload) => queue.insert_timer(id, payload),
                None => _ = queue.remove_timer(id),
            }
        }
        self.update_wakeup(context);
    }

    pub fn find_earliest_wake_time(&self) -> Option<Timestamp> {
        self.find_first_timer().map(|id| id.wake_time)
    }

    pub fn find_first_timer(&self) -> Option<TimerId> {
        let build_id = |wake_time| TimerId { wake_time, sequence: DEFAULT_SEQUENCE };
        let started = self.queue.as_ref().and_then(|queue| queue.ids().next());
        started.into_iter().chain(self.default_wake_time.map(build_id)).min()
    }

    pub fn update_wakeup(&mut self, &SlotContext { process, slot: source_slot, .. }: &SlotContext) {
        self.wakeup = self.find_earliest_wake_time().map(|wake_time| Timer {
            process,
            source_slot,
            wake_time,
        });
    }
}

/// What one transaction does to the timers.
#[derive(Default)]
pub struct TimerChanges {
    /// The argument of the last `set_timer`.
    pub default_wake_time: Option<Timestamp>,
    base: Option<Arc<TimerQueue>>,
    /// In call order: a payload starts the timer, and `None` cancels it.
    operations: Vec<(TimerId, Option<Bytes>)>,
    /// Whether each timer of `operations` is pending.
    is_pending: BTreeMap<TimerId, bool>,
    started_count: usize,
    /// The messages that the transaction had sent at its last `start_timer`.
    pub message_count: usize,
    /// Whether a timer has got a later wake time than the guest asked for, to end a loop.
    pub has_moved_timer: bool,
    /// Whether the guest has asked for a wake time before the slot's time.
    pub has_past_wake_time: bool,
    /// The new id of each timeout that the transaction has postponed.
    postponed_ids: BTreeMap<TimerId, TimerId>,
}

impl TimerChanges {
    pub fn has_capacity(&self) -> bool {
        self.base.as_ref().map_or(0, |queue| queue.timer_count()) + self.started_count
            < MAX_TIMER_COUNT
    }

    pub fn start_timer(&mut self, wake_time: Timestamp, payload: Bytes) -> TimerId {
        self.started_count += 1;
        let last_sequence = self.base.as_ref().map_or(0, |queue| queue.last_sequence());
        let id = TimerId { wake_time, sequence: last_sequence + self.started_count as u64 };
        self.is_pending.insert(id, true);
        self.operations.push((id, Some(payload)));
        id
    }

    /// Adds `delay` to the wake time of the last operation, if that starts a timer.
    pub fn postpone_timeout(&mut self, &SlotContext { delay, version, .. }: &SlotContext) {
        if delay == 0 || !(version >= 5 || self.has_capacity()) {
            return;
        }
        let Some((id, Some(_))) = self.operations.last_mut() else { return };
        let (original, wake_time) = (*id, id.wake_time.saturating_add(delay));
        if wake_time == Timestamp::MAX {
            return;
        }
        id.wake_time = wake_time;
        let alias_id = get_alias_id(original);
        self.is_pending.extend([(original, false), (*id, true), (alias_id, true)]);
        self.postponed_ids.insert(original, *id);
        self.operations.push((alias_id, Some(encode(&(original.wake_time, wake_time)).into())));
        self.started_count += 1;
    }

    fn find_postponed_id(&self, id: TimerId) -> Option<TimerId> {
        self.postponed_ids.get(&id).copied().or_else(|| {
            let alias = self.base.as_ref()?.get_payload(get_alias_id(id))?;
            let (original, wake_time): (Timestamp, Timestamp) = decode(alias).ok()?;
            (original == id.wake_time && wake_time != Timestamp::MAX)
                .then_some(TimerId { wake_time, ..id })
        })
    }

    /// Returns whether the timer `id` was pending.
    pub fn cancel_timer(&mut self, id: TimerId) -> bool {
        if self.remove_timer(id) {
            return true;
        }
        let was_pending = self.find_postponed_id(id).is_some_and(|id| self.remove_timer(id));
        if was_pending {
            self.remove_timer(get_alias_id(id));
        }
        was_pending
    }

    fn remove_timer(&mut self, id: TimerId) -> bool {
        let is_in_base = || self.base.as_ref().is_some_and(|queue| queue.has_timer(id));
        let was_pending = self.is_pending.get(&id).copied().unwrap_or_else(is_in_base);
        if was_pending {
            self.is_pending.insert(id, false);
            self.operations.push((id, None));
        }
        was_pending
    }
}
