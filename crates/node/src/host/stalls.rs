//! Measures how much of the time this process cannot run, as on a starved or throttled host.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, AtomicU32, Ordering};
use std::time::{Duration, Instant};

use veract_state_machine::{WAKEUP_INTERVAL, WakeupMeter};

const PROBE_INTERVAL: Duration = Duration::from_micros(WAKEUP_INTERVAL);
/// A busy machine also wakes a thread late, but by less than this.
const MIN_STALL: Duration = Duration::from_millis(50);
/// A longer stall counts as this much, so that one pause which has ended is no lasting problem.
const MAX_COUNTED_STALL: Duration = Duration::from_millis(700);
const WINDOW: Duration = Duration::from_secs(5);

#[derive(Default)]
struct Readings {
    stalled_percent: AtomicU8,
    wakeup_latency: AtomicU32,
}

#[derive(Default)]
pub(super) struct StallMeter(Arc<Readings>);

impl StallMeter {
    /// Starts a thread that only sleeps, so that the node's own work does not delay it.
    pub fn start() -> Self {
        let meter = Self::default();
        let readings = Arc::downgrade(&meter.0);
        let measure_stalls = move || {
            let (mut stalls, mut wake_time) = (VecDeque::new(), Instant::now());
            let (mut wakeups, start_time) = (WakeupMeter::default(), wake_time);
            while let Some(readings) = readings.upgrade() {
                std::thread::sleep(PROBE_INTERVAL);
                let previous_time = std::mem::replace(&mut wake_time, Instant::now());
                let delay = (wake_time - previous_time).saturating_sub(PROBE_INTERVAL);
                let now = (wake_time - start_time).as_micros() as u64;
                wakeups.record_wakeup(now, delay.as_micros() as u64);
                readings.wakeup_latency.store(wakeups.get_latency(now), Ordering::Relaxed);
                stalls.extend(
                    (delay >= MIN_STALL).then(|| (wake_time, delay.min(MAX_COUNTED_STALL))),
                );
                stalls.retain(|(time, _)| wake_time - *time < WINDOW);
                let total: Duration = stalls.iter().map(|(_, delay)| *delay).sum();
                readings.stalled_percent.store(
                    (100 * total.as_millis() / WINDOW.as_millis()).min(100) as u8,
                    Ordering::Relaxed,
                );
            }
        };
        let thread = std::thread::Builder::new().name("stall-meter".to_owned());
        if let Err(error) = thread.spawn(measure_stalls) {
            tracing::warn!(%error, "cannot start the thread that measures stalls");
        }
        meter
    }

    /// The share of the last few seconds.
    pub fn get_stalled_percent(&self) -> u8 {
        self.0.stalled_percent.load(Ordering::Relaxed)
    }

    /// See [`WakeupMeter::get_latency`].
    pub fn get_wakeup_latency(&self) -> u32 {
        self.0.wakeup_latency.load(Ordering::Relaxed)
    }
}
