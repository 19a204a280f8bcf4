//! Recomputes the usage of owners from the network's logs.

use std::time::Duration;

use veract_protocol::limits::MAX_TIMESTAMP_SKEW;
use veract_protocol::{Error, PublicKey, Timestamp, admission::EXPIRY_MARGIN};
use veract_verifier::{Error::Source, OwnerUsage, Result, UsageOptions};

use super::Requester;

impl Requester {
    /// Runs [`veract_verifier::Verifier::compute_usage`] once no further slot can have a timestamp up to
    /// `until`, so that every caller gets the same totals. It refuses an `until` in the future.
    pub async fn compute_usage(
        &self,
        owner: Option<PublicKey>,
        until: Option<Timestamp>,
        on_progress: impl Fn(u64, u64) + Send + Sync + 'static,
    ) -> Result<Vec<OwnerUsage>> {
        if let Some(until) = until {
            let now = self
                .fetch_network_time()
                .await
                .map_err(|error| Source(Error::Unavailable(error.to_string())))?;
            if until > now + MAX_TIMESTAMP_SKEW {
                return Err(Source(Error::Malformed(format!(
                    "the time {until} is in the future; the network's time is {now} microseconds"
                ))));
            }
            // A block may hold entries whose timestamps precede its own by up to the skew.
            let delay = Duration::from_micros((until + EXPIRY_MARGIN).saturating_sub(now));
            tokio::time::sleep(delay).await;
            self.wait_for_final_blocks(until + MAX_TIMESTAMP_SKEW)
                .await
                .map_err(|error| Source(Error::Unavailable(error.to_string())))?;
        }
        self.run_verifier(move |verifier| {
            verifier.compute_usage(&UsageOptions { owner, until, on_progress: Some(&on_progress) })
        })
        .await
    }
}
