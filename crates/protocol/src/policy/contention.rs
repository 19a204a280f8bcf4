//! Tells whether other owners are busy, so that bulk traffic yields only when it would delay someone.

use foldhash::HashMap;

use crate::{PublicKey, SECOND};

/// Other owners are busy from this many messages in one second.
const MIN_BUSY_MESSAGES: u64 = 500;

#[derive(Default)]
struct Window {
    total: u64,
    counts: HashMap<PublicKey, u64>,
}

/// Counts messages by owner in this second and the previous one, on any monotonic clock.
#[derive(Default)]
pub struct ContentionMeter {
    second: u64,
    /// The current window comes first.
    windows: [Window; 2],
}

impl ContentionMeter {
    pub fn add_messages(&mut self, now: u64, owner: PublicKey, count: u64) {
        for _ in 0..(now / SECOND).saturating_sub(self.second).min(2) {
            self.windows = [Window::default(), std::mem::take(&mut self.windows[0])];
        }
        self.second = now / SECOND;
        self.windows[0].total += count;
        *self.windows[0].counts.entry(owner).or_default() += count;
    }

    /// Returns the messages of owners other than `owner` in the busier of the two seconds.
    fn count_other_messages(&self, now: u64, owner: &PublicKey) -> u64 {
        let window_count = (self.second + 2).saturating_sub(now / SECOND);
        let windows = self.windows.iter().take(window_count as usize);
        let count = |window: &Window| window.total - window.counts.get(owner).unwrap_or(&0);
        windows.map(count).max().unwrap_or(0)
    }

    /// Whether owners other than `owner` have any messages.
    pub fn is_shared(&self, now: u64, owner: &PublicKey) -> bool {
        self.count_other_messages(now, owner) > 0
    }

    /// Whether owners other than `owner` are busy.
    pub fn is_contended(&self, now: u64, owner: &PublicKey) -> bool {
        self.count_other_messages(now, owner) >= MIN_BUSY_MESSAGES
    }
}
