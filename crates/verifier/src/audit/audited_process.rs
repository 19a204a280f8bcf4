//! A replayed process, with what an audit needs to judge its later timers and checkpoints.

use std::collections::VecDeque;

use veract_protocol::{Hash, HashedEntry, Message, PublicKey, Slot, Timer, Timestamp};
use veract_vm::Process;

use crate::process::CheckpointRoots;

/// The replaced timers that a process keeps. The entry of an older one costs a replay of its slot.
const MAX_REPLACED_TIMER_COUNT: usize = 256;

#[derive(Clone)]
pub(super) struct AuditedProcess {
    pub state: Process,
    /// The hash of the last slot's result.
    pub last_leaf: Hash,
    /// From the spawn's entry. The policy also applies to a failed spawn, whose state has no owner.
    pub owner: Option<PublicKey>,
    /// The timer that the process set last, even if it has fired, and the time at which it did so.
    pub last_timer: Option<(Timer, Timestamp)>,
    /// The source slots and wake times of the timers right before `last_timer`, which may still get slots.
    replaced_timers: VecDeque<(Slot, Timestamp)>,
    pub checkpoint_roots: CheckpointRoots,
}

impl AuditedProcess {
    pub fn new(state: Process) -> Self {
        Self {
            last_leaf: Hash::ZERO,
            owner: state.owner(),
            last_timer: state.timer().map(|timer| (timer, state.timestamp())),
            replaced_timers: VecDeque::new(),
            checkpoint_roots: CheckpointRoots::new(),
            state,
        }
    }

    /// Whether this process has set `timer`; `None` if it precedes the timers that are kept.
    pub fn has_set_timer(&self, timer: &Timer) -> Option<bool> {
        let Some((last, _)) = self.last_timer else { return Some(false) };
        let first_slot = self.replaced_timers.front().map_or(last.source_slot, |(slot, _)| *slot);
        let key = (timer.source_slot, timer.wake_time);
        (timer.source_slot >= first_slot)
            .then(|| last == *timer || self.replaced_timers.binary_search(&key).is_ok())
    }

    /// Records the timer after `entry`, which is the last slot of `state`.
    pub fn record_timer(&mut self, entry: &HashedEntry) {
        if let Some(timer) = self.state.timer().filter(|timer| timer.source_slot == entry.slot)
            && let Some((replaced, _)) = self.last_timer.replace((timer, entry.timestamp))
        {
            if self.replaced_timers.len() == MAX_REPLACED_TIMER_COUNT {
                self.replaced_timers.pop_front();
            }
            self.replaced_timers.push_back((replaced.source_slot, replaced.wake_time));
        }
        if let Message::Timer(timer) = &entry.message
            && self.has_set_timer(timer) == Some(true)
        {
            self.replaced_timers.retain(|(slot, _)| *slot > timer.source_slot);
        }
    }
}
