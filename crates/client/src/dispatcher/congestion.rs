//! Keeps a client's retries and look-ups from adding to an overload (journal/decisions/recovery.md).

use std::time::{Duration, Instant};

/// Further messages wait in the client, so that its queue at a scheduler stays within the limit.
const MAX_WINDOW: usize = 8_192;
const MIN_WINDOW: usize = 32;
/// Without a refusal, the window grows by an eighth after this many steps, besides one for each completion.
const GROWTH_STEP_COUNT: u32 = 5;
/// Sending pauses for this many steps after a refusal.
const PAUSE_STEP_COUNT: u32 = 2;

/// Look-ups that find nothing go in few requests, because each costs storage a scan of its recent entries.
const REFILL_INTERVAL: Duration = Duration::from_millis(500);
const PULLS_PER_REFILL: u32 = 64;
const MAX_PULL_BURST: u32 = 1_024;
const PULLS_PER_SUCCESS: u32 = 8;

/// The number of incomplete messages that one scheduler may have.
pub(super) struct SendWindow {
    size: usize,
    paused_until: Instant,
    next_growth: Instant,
}

impl SendWindow {
    pub fn new(now: Instant) -> Self {
        Self { size: MAX_WINDOW, paused_until: now, next_growth: now }
    }

    pub fn size(&self) -> usize {
        self.size
    }

    /// Lets the window grow, and returns its size at `now`.
    pub fn update_size(&mut self, now: Instant, step_time: Duration) -> usize {
        if now >= self.next_growth {
            self.size = MAX_WINDOW.min(self.size + self.size / 8);
            self.next_growth = now + step_time * GROWTH_STEP_COUNT;
        }
        if now < self.paused_until { 0 } else { self.size }
    }

    pub fn record_completion(&mut self) {
        self.size = MAX_WINDOW.min(self.size + 1);
    }

    /// Shrinks the window to those of the `sent_count` incomplete messages that the scheduler has kept.
    pub fn record_refusal(&mut self, now: Instant, step_time: Duration, sent_count: usize) {
        self.size = self.size.min(sent_count).saturating_sub(1).max(MIN_WINDOW);
        (self.paused_until, self.next_growth) =
            (now + step_time * PAUSE_STEP_COUNT, now + step_time * GROWTH_STEP_COUNT);
    }
}

/// A token bucket for the look-ups of overdue messages. During a backlog all are overdue and few
/// have lost a packet, so look-ups are frequent only while they find something.
pub(super) struct PullBudget {
    token_count: u32,
    refilled_at: Instant,
}

impl PullBudget {
    pub fn new(now: Instant) -> Self {
        Self { token_count: MAX_PULL_BURST, refilled_at: now }
    }

    /// Returns how many look-ups may start at `now`.
    pub fn count_tokens(&mut self, now: Instant) -> u32 {
        if now >= self.refilled_at + REFILL_INTERVAL {
            self.refilled_at = now;
            self.add_tokens(PULLS_PER_REFILL);
        }
        self.token_count
    }

    pub fn take_token(&mut self) {
        self.token_count -= 1;
    }

    pub fn record_success(&mut self) {
        self.add_tokens(PULLS_PER_SUCCESS);
    }

    fn add_tokens(&mut self, count: u32) {
        self.token_count = self.token_count.saturating_add(count).min(MAX_PULL_BURST);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refusals_pause_and_shrink_the_window_until_they_end() {
        let start = Instant::now();
        let (mut window, step_time) = (SendWindow::new(start), Duration::from_millis(20));
        (0..200).for_each(|_| window.record_refusal(start, step_time, 1_000));
        let times = [0, PAUSE_STEP_COUNT, GROWTH_STEP_COUNT].map(|count| start + step_time * count);
        assert_eq!(times.map(|time| window.update_size(time, step_time)), [0, 800, 900]);
        (0..900).for_each(|_| window.record_completion());
        assert_eq!(window.update_size(times[2], step_time), 1_800);
    }

    #[test]
    fn pulls_beyond_the_base_rate_need_successes() {
        let start = Instant::now();
        let (mut budget, later) = (PullBudget::new(start), start + REFILL_INTERVAL);
        let take_tokens = |budget: &mut PullBudget, now| {
            std::iter::from_fn(|| (budget.count_tokens(now) > 0).then(|| budget.take_token()))
                .count()
        };
        assert_eq!(take_tokens(&mut budget, start), 1_024);
        assert_eq!(take_tokens(&mut budget, later), 64);
        budget.record_success();
        assert_eq!(take_tokens(&mut budget, later), 8);
    }
}
