//! The network's time, from which messages take their expiry.

use std::sync::atomic::Ordering;

use rustix::time::{ClockId, clock_gettime};
use veract_protocol::limits::MAX_TIMESTAMP_SKEW;
use veract_protocol::{ReportQuery, SECOND, Timestamp};

use super::Requester;
use crate::{Result, get_wall_time};

impl Requester {
    /// Returns this machine's clock, corrected if [`Self::synchronize`] has found it to be wrong.
    /// After the first such check, a step of that clock does not change the result.
    pub fn get_network_time(&self) -> Timestamp {
        match self.shared.clock_offset.load(Ordering::Relaxed) {
            0 => get_wall_time(),
            offset => get_boot_time().wrapping_add_signed(offset),
        }
    }

    /// Like [`Self::get_network_time`], but first repeats a check of the clock that has failed.
    pub async fn fetch_network_time(&self) -> Result<Timestamp> {
        if self.shared.is_clock_unconfirmed.load(Ordering::Acquire) {
            Box::pin(self.measure_clock_offset()).await?;
        }
        Ok(self.get_network_time())
    }

    /// Compares the clock with the `reported_time` of one replica. If it is missing or differs,
    /// the median of a majority decides. Reads need neither that majority nor the time.
    pub(super) async fn check_clock(&self, reported_time: Option<Timestamp>) {
        let is_doubtful = reported_time
            .is_none_or(|time| time.abs_diff(self.get_network_time()) > MAX_TIMESTAMP_SKEW);
        self.shared.is_clock_unconfirmed.store(is_doubtful, Ordering::Release);
        if is_doubtful {
            let _ = self.with_lookup_timeout(1).measure_clock_offset().await;
        } else {
            let (offset, order) = (compute_boot_offset(get_wall_time()), Ordering::Relaxed);
            _ = self.shared.clock_offset.compare_exchange(0, offset, order, order);
        }
    }

    async fn measure_clock_offset(&self) -> Result<()> {
        let query = ReportQuery {
            nonce: veract_protocol::generate_nonce(),
            process: None,
            message_id: None,
        };
        let sent_at = get_boot_time();
        let time = self.read_reports(query).await?.get_time();
        let (elapsed, wall_time) = (get_boot_time() - sent_at, get_wall_time());
        let network_time = wall_time.clamp(time, time.saturating_add(elapsed));
        let previous =
            self.shared.clock_offset.swap(compute_boot_offset(network_time), Ordering::Relaxed);
        if previous == 0 && network_time != wall_time {
            let offset_us = network_time.wrapping_sub(wall_time) as i64;
            tracing::info!(offset_us, "this machine's clock differs from the network's");
        }
        self.shared.is_clock_unconfirmed.store(false, Ordering::Release);
        Ok(())
    }
}

/// Returns the microseconds since the machine's start. Unlike `Instant`, they include a suspension.
fn get_boot_time() -> u64 {
    #[cfg(target_os = "linux")]
    let time = clock_gettime(ClockId::Boottime);
    #[cfg(not(target_os = "linux"))]
    let time = clock_gettime(ClockId::Monotonic);
    time.tv_sec as u64 * SECOND + time.tv_nsec as u64 / 1_000
}

/// Returns the microseconds from [`get_boot_time`] to `time`, which is the present.
fn compute_boot_offset(time: Timestamp) -> i64 {
    time.wrapping_sub(get_boot_time()) as i64
}
