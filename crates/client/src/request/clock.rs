//! The network's time, from which messages take their expiry.

use std::sync::atomic::Ordering;

use veract_protocol::limits::MAX_TIMESTAMP_SKEW;
use veract_protocol::{ReportQuery, Timestamp};

use super::Requester;
use crate::{Result, get_wall_time};

impl Requester {
    /// Returns this machine's clock, corrected if [`Self::synchronize`] has found it to be wrong.
    pub fn get_network_time(&self) -> Timestamp {
        get_wall_time().saturating_add_signed(self.shared.clock_offset.load(Ordering::Relaxed))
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
        }
    }

    async fn measure_clock_offset(&self) -> Result<()> {
        let query = ReportQuery {
            nonce: veract_protocol::generate_nonce(),
            process: None,
            message_id: None,
        };
        let sent_at = get_wall_time();
        let quorum = self.read_reports(query).await?;
        let (time, received_at) = (quorum.get_time(), get_wall_time().max(sent_at));
        let offset = time.wrapping_sub(time.clamp(sent_at, received_at)) as i64;
        if self.shared.clock_offset.swap(offset, Ordering::Relaxed) == 0 && offset != 0 {
            tracing::info!(offset_us = offset, "this machine's clock differs from the network's");
        }
        self.shared.is_clock_unconfirmed.store(false, Ordering::Release);
        Ok(())
    }
}
