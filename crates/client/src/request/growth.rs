//! Waits for lanes that the administrator has added.

use std::time::Duration;

use futures::future::try_join_all;
use veract_protocol::LaneRange;

use super::Requester;
use crate::{ClientError, Result};

const POLL_INTERVAL: Duration = Duration::from_millis(50);

impl Requester {
    /// Returns once the closed lanes of `range` may be opened: each of their shards has a scheduler,
    /// and the log of every lane requires their registry version.
    pub async fn wait_for_added_lanes(&self, range: &LaneRange) -> Result<()> {
        self.enforce_registry_version(self.registry().parameters().lanes(), range.version).await?;
        let wait_for_holders = async |lane| {
            while self.get_lane_status(lane).await?.holders.iter().any(Option::is_none) {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
            Ok(())
        };
        let waits = try_join_all(Vec::from_iter(range.lanes().map(wait_for_holders)));
        let outcome = tokio::time::timeout(self.timeout, waits).await;
        let cause = "an added shard has no scheduler".to_owned();
        outcome.unwrap_or(Err(ClientError::Timeout { timeout: self.timeout, cause })).map(drop)
    }
}
