//! How many messages of one channel may be in flight.
//!
//! Other owners' messages share blocks with a flooding channel's batches, so its queue adds to their
//! latency. Such a channel gets the largest window that does not lengthen its own round trip. A fixed
//! small one would cap its rate, and a burst would leave a backlog that never drains.

use veract_state_machine::Instant;

const MAX_MESSAGES: usize = 4_096;
const MIN_MESSAGES: usize = 192;
/// A channel floods once this many consecutive polls have left messages outside its window.
const FLOOD_POLL_COUNT: u32 = 8;

/// A channel's unconfirmed messages, of which the first `sent_count` are in flight.
#[derive(Clone, Copy)]
pub struct Backlog {
    pub first_sequence: u64,
    pub sent_count: usize,
    pub message_count: usize,
}

pub struct Window {
    message_limit: usize,
    backlogged_poll_count: u32,
    /// Present while the channel floods a shared lane.
    flood: Option<Box<Flood>>,
}

struct Flood {
    /// The limit before scaling.
    message_limit: usize,
    /// The round trip of the last window of [`MIN_MESSAGES`].
    base_round_trip: u64,
    /// The last sequence number of the window that is being timed, and when it was sent.
    sample: Option<(u64, Instant)>,
}

impl Default for Window {
    fn default() -> Self {
        Self { message_limit: MAX_MESSAGES, backlogged_poll_count: 0, flood: None }
    }
}

impl Window {
    pub fn message_limit(&self) -> usize {
        self.message_limit
    }

    /// Adapts the limit after a poll. The caller then fills the window.
    pub fn resize(&mut self, now: Instant, backlog: Backlog, is_lane_shared: bool, scale: usize) {
        let Backlog { first_sequence, sent_count, message_count } = backlog;
        self.backlogged_poll_count = if sent_count < message_count {
            self.backlogged_poll_count.saturating_add(1)
        } else {
            0
        };
        if self.backlogged_poll_count < FLOOD_POLL_COUNT || !is_lane_shared {
            (self.message_limit, self.flood) = (scale * MAX_MESSAGES, None);
            return;
        }
        let flood = self.flood.get_or_insert_with(|| {
            Box::new(Flood { message_limit: MIN_MESSAGES, base_round_trip: 0, sample: None })
        });
        if let Some((_, sent_at)) = flood.sample.take_if(|(last, _)| *last < first_sequence) {
            flood.add_round_trip(now - sent_at);
        }
        self.message_limit = scale * flood.message_limit;
        if sent_count < self.message_limit {
            let last_index = self.message_limit.min(message_count) - 1;
            flood.sample.get_or_insert((first_sequence + last_index as u64, now));
        }
    }
}

impl Flood {
    fn add_round_trip(&mut self, round_trip: u64) {
        if self.message_limit == MIN_MESSAGES {
            self.base_round_trip = round_trip;
        }
        self.message_limit = match 2 * round_trip <= 3 * self.base_round_trip {
            true => MAX_MESSAGES.min(2 * self.message_limit),
            false => MIN_MESSAGES.max(self.message_limit / 2),
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the limits of successive windows, each confirmed after 10 ms plus `message_time` apiece.
    fn list_limits(message_time: u64) -> Vec<usize> {
        let (mut window, mut now, mut first_sequence) = (Window::default(), 0, 1);
        let send_window = |_| {
            let backlog = Backlog { first_sequence, sent_count: 0, message_count: 1 << 20 };
            window.resize(now, backlog, true, 1);
            first_sequence += window.message_limit() as u64;
            now += 10_000 + message_time * window.message_limit() as u64;
            window.message_limit()
        };
        (0..30).map(send_window).collect::<Vec<_>>().split_off(20)
    }

    #[test]
    fn flood_gets_a_large_window_only_if_that_builds_no_queue() {
        assert_eq!(list_limits(0), [MAX_MESSAGES; 10]);
        assert_eq!(list_limits(25).into_iter().max(), Some(768));
    }
}
