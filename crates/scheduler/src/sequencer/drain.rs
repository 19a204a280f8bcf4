//! Lets a busy process empty its queue of deferred messages.
//!
//! The VM defers every message that arrives while another is deferred, so the queue lasts until the
//! traffic has a gap. The scheduler makes one. No result depends on it.

use std::collections::BTreeMap;

use veract_protocol::{Body, Entry, EntryFlags, MILLISECOND, Message, ProcessId, SECOND};
use veract_state_machine::Instant;

/// A queue that lasts this long gets its first hold. It has ended once no copy arrives for as long.
const FIRST_HOLD_DELAY: u64 = SECOND;
/// A hold also delays later messages on the same channel or connection, so holds are short and rare.
const MAX_HOLD_DURATION: u64 = 500 * MILLISECOND;
const HOLD_INTERVAL: u64 = 3 * SECOND;

struct Drain {
    last_copy_at: Instant,
    next_hold_at: Instant,
    held_until: Option<Instant>,
}

/// The processes whose copies were scheduled recently.
#[derive(Default)]
pub struct Drains(BTreeMap<ProcessId, Drain>);

impl Drains {
    pub fn record_entry(&mut self, now: Instant, entry: &Entry) {
        let deferral = entry.message.body().and_then(Body::deferral);
        let Some(deferral) = deferral.filter(|_| !entry.flags.contains(EntryFlags::PAUSED)) else {
            return;
        };
        let initial =
            Drain { last_copy_at: now, next_hold_at: now + FIRST_HOLD_DELAY, held_until: None };
        let drain = self.0.entry(entry.process()).or_insert(initial);
        drain.last_copy_at = now;
        // The rest of the queue takes about as long as this copy has waited.
        let wait = entry.timestamp.saturating_sub(deferral.timestamp);
        if now >= drain.next_hold_at && wait < MAX_HOLD_DURATION {
            drain.held_until = Some(now + MAX_HOLD_DURATION.min(2 * wait));
            drain.next_hold_at = now + HOLD_INTERVAL;
        }
    }

    /// Whether `message` would join a queue that is being emptied.
    pub fn is_held(&self, message: &Message) -> bool {
        self.0.get(&message.target()).is_some_and(|drain| drain.held_until.is_some())
            && message.body().is_some_and(|body| body.deferral().is_none())
            // The copies share a channel with the process's other messages to itself.
            && message.source() != Some(message.target())
    }

    pub fn release_holds(&mut self, now: Instant) {
        self.0.retain(|_, drain| {
            drain.held_until.take_if(|end| now >= *end);
            now < drain.last_copy_at + FIRST_HOLD_DELAY
        });
    }
}
