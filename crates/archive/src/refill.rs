//! The time from a start until the node counts as a holder of the blocks that it has deleted.
//!
//! An empty node fetches all blocks, of which its disk may hold only a part. While it is short of space,
//! it **discards** the segments that a majority has deleted. That needs no query: it has fetched them
//! since its disk was lost, and the disk counts as lost until it can discard no more, and has its
//! fragments of what it has discarded.

use std::ops::RangeInclusive;

use veract_log_store::StoreError;
use veract_protocol::{Height, LaneId};
use veract_state_machine::{Instant, TaskKind};

use crate::{
    archive::Archive,
    error::Result,
    peers::Peers,
    refill_marker,
    round::{RETRY_INTERVAL, Round},
    task::TaskResult,
};

/// A node is short of space if this many files would take from its reserve.
const MIN_FREE_FILE_COUNT: u64 = 8;

#[derive(Default)]
pub struct Refill {
    is_complete: bool,
    /// `Instant::MAX` while a task runs.
    due_at: Instant,
}

/// Discards the segments within `ranges` if that is needed, and returns their number. Blocking.
fn discard_segments(archive: &Archive, ranges: &[(LaneId, RangeInclusive<Height>)]) -> Result<u32> {
    archive.begin_refill()?;
    let min_free_bytes = MIN_FREE_FILE_COUNT * archive.options.file_bytes as u64;
    let mut total_count = 0;
    if archive.disk.check_space(min_free_bytes) == Err(StoreError::Full) {
        for (lane, heights) in ranges {
            while let count @ 1.. =
                archive.store.open_lane(*lane).delete_segments(heights.clone())?
            {
                total_count += count;
            }
        }
    }
    Ok(total_count)
}

impl Refill {
    pub fn is_complete(&self) -> bool {
        self.is_complete
    }

    /// `is_refilled` says whether the node has its fragment of each file with blocks that it has deleted.
    pub fn advance(&mut self, round: &mut Round, peers: &Peers, is_refilled: bool) {
        if self.is_complete || round.now < self.due_at {
            return;
        }
        if is_refilled {
            self.due_at = Instant::MAX;
            return round.spawn(TaskKind::Background, |archive| {
                TaskResult::RefillEnded(refill_marker::remove_marker(&archive.disk))
            });
        }
        let heights = peers.list_deleted_heights(&round.registry);
        if round.archive.may_discard && !heights.is_empty() {
            self.due_at = Instant::MAX;
            round.spawn(TaskKind::Coding, move |archive| {
                TaskResult::Discarded(discard_segments(archive, &heights))
            });
        }
    }

    /// Returns whether the deleted heights may have changed.
    pub fn finish_discard(&mut self, round: &mut Round, result: Result<u32>) -> bool {
        self.due_at = round.now + if result.is_ok() { 0 } else { RETRY_INTERVAL };
        match &result {
            Ok(count) => round.count("archive_discarded_segments", u64::from(*count)),
            Err(error) => tracing::warn!(%error, "refilled segments cannot be discarded"),
        }
        result != Ok(0)
    }

    pub fn finish_refill(&mut self, round: &Round, result: Result<()>) {
        (self.is_complete, self.due_at) = (result.is_ok(), round.now + RETRY_INTERVAL);
    }
}
