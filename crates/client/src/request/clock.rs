//! The network's time, from which messages take their expiry.

use std::sync::atomic::Ordering;

use veract_protocol::limits::MAX_TIMESTAMP_SKEW;
use veract_protocol::{ReportQuery, Timestamp};

use super::Requester;
use crate::get_wall_time;

impl Requester {
    /// Returns this machine's clock, corrected if [`Self::synchronize`] has found it to be wrong.
    pub fn get_network_time(&self) -> Timestamp {
        get_wall_time().saturating_add_signed(self.shared.clock_offset.load(Ordering::Relaxed))
    }

    /// Compares the clock with the `reported_time` of one replica. If they differ, either may be
    /// wrong, so the median of a majority decides.
    pub(super) async fn check_clock(&self, reported_time: Timestamp) {
        if reported_time.abs_diff(self.get_network_time()) <= MAX_TIMESTAMP_SKEW {
            return;
        }
        let query = ReportQuery { nonce: rand::random(), process: None, message_id: None };
        let sent_at = get_wall_time();
        let Ok(quorum) = self.with_lookup_timeout(1).read_reports(query).await else { return };
        let (time, received_at) = (quorum.get_time(), get_wall_time().max(sent_at));
        let offset = time.wrapping_sub(time.clamp(sent_at, received_at)) as i64;
        if self.shared.clock_offset.swap(offset, Ordering::Relaxed) == 0 && offset != 0 {
            tracing::info!(offset_us = offset, "this machine's clock differs from the network's");
        }
    }
}
