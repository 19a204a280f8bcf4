//! A **standby** keeps an opaque lane's index and a checked snapshot, so that it can replace the lane's
//! validators in a time that does not grow with the history (journal/decisions/standbys.md).

use veract_log_store::LaneLog;
use veract_protocol::Height;

use crate::shared_lane::SharedNode;

/// A snapshot is replaced after blocks of this many times its size, which bounds both the traffic and
/// the replay that follows it.
const REFRESH_FACTOR: u64 = 4;
/// A smaller snapshot counts as this large.
const MIN_SNAPSHOT_BYTES: usize = 16 << 20;

/// The last attempt of this process to get a snapshot of one lane.
#[derive(Clone, Copy, Default)]
pub struct StandbyRefresh {
    pub sealed_height: Height,
    pub snapshot_bytes: u64,
}

impl StandbyRefresh {
    pub fn is_outdated(&self, node: &SharedNode, log: &LaneLog) -> bool {
        let min_bytes = node.archive.as_ref().and_then(|archive| archive.options.snapshot_bytes);
        let snapshot_bytes =
            self.snapshot_bytes.max(min_bytes.unwrap_or(MIN_SNAPSHOT_BYTES) as u64);
        log.estimate_sealed_bytes(self.sealed_height) >= REFRESH_FACTOR * snapshot_bytes
            || log.list_lost_ranges().pop().is_some_and(|lost| self.sealed_height < *lost.end())
    }
}
