//! The clock behind a replica's timeouts.

use veract_protocol::MILLISECOND;
use veract_state_machine::Instant;

/// Microseconds during which the replica was running.
pub(crate) type Uptime = u64;

/// A member asks to be called at least this often.
const MAX_SLEEP: u64 = 100 * MILLISECOND;
/// A longer gap between two calls is a local stall, and only this much of it counts.
const MAX_STEP: u64 = 150 * MILLISECOND;

/// A clock that excludes local stalls. A node that was paused or starved of CPU has not read its
/// sockets, so that interval is no evidence of a peer's failure.
#[derive(Default)]
pub(crate) struct Clock {
    pub uptime: Uptime,
    last_instant: Instant,
}

impl Clock {
    pub fn advance_to(&mut self, instant: Instant) {
        self.uptime += instant.saturating_sub(self.last_instant).min(MAX_STEP);
        self.last_instant = self.last_instant.max(instant);
    }

    pub fn get_elapsed(&self, since: Uptime) -> u64 {
        self.uptime - since
    }

    /// Returns when the host must call the replica in order to meet `deadline`.
    pub fn get_wake_instant(&self, deadline: Uptime) -> Instant {
        self.last_instant + deadline.saturating_sub(self.uptime).min(MAX_SLEEP)
    }
}
