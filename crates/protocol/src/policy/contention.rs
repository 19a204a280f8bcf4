//! Tells whether other owners are busy, so that bulk traffic yields only when it would delay someone.

use foldhash::HashMap;

use crate::{PublicKey, SECOND};

/// Other owners contend from this many messages in one second.
const MIN_CONTENDING_MESSAGES: u64 = 500;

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

    /// Whether owners other than `owner` are busy.
    pub fn is_contended(&self, now: u64, owner: &PublicKey) -> bool {
        let window_count = (self.second + 2).saturating_sub(now / SECOND);
        self.windows.iter().take(window_count as usize).any(|window| {
            window.total - window.counts.get(owner).unwrap_or(&0) >= MIN_CONTENDING_MESSAGES
        })
    }
}
