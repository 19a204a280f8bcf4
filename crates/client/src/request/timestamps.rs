//! The time of each hop of a cascade. A result has no timestamp, but its log hash covers that of its entry.

use futures::stream::{self, StreamExt, TryStreamExt};
use veract_protocol::{ExecutionResult, Timestamp};

use super::Requester;
use super::results::check_log_hash;
use crate::{Cascade, Result};

const MAX_CONCURRENT_READS: usize = 32;
/// Hops of one process that are at most this many slots apart are read together.
const MAX_SLOT_GAP: u64 = 16;

impl Requester {
    /// Sets the certified timestamp of each message of `cascade` that has a result.
    pub async fn add_timestamps(&self, cascade: &mut Cascade) -> Result<()> {
        let messages = cascade.messages().iter().enumerate();
        let mut hops =
            Vec::from_iter(messages.filter_map(|(index, hop)| Some((index, hop.result()?))));
        hops.sort_unstable_by_key(|(_, result)| (result.process, result.slot));
        let runs = hops.chunk_by(|(_, left), (_, right)| {
            left.process == right.process && right.slot - left.slot <= MAX_SLOT_GAP
        });
        let reads = Vec::from_iter(runs.map(|run| self.read_run_timestamps(run)));
        let reads = stream::iter(reads).buffer_unordered(MAX_CONCURRENT_READS);
        for (index, timestamp) in reads.try_concat().await? {
            cascade.set_timestamp(index, timestamp);
        }
        Ok(())
    }

    /// `hops` are of one process, in slot order, and each has its index in the cascade.
    async fn read_run_timestamps(
        &self,
        hops: &[(usize, &ExecutionResult)],
    ) -> Result<Vec<(usize, Timestamp)>> {
        let (first, last) = (hops[0].1, hops[hops.len() - 1].1);
        let mut reader = self.open_log(first.process, first.slot..=last.slot);
        let mut timestamps = Vec::with_capacity(hops.len());
        while timestamps.len() < hops.len() {
            let page = reader.read_page().await?.ok_or_else(|| {
                crate::ClientError::NotFound(format!(
                    "slot {} of process {}",
                    last.slot, last.process
                ))
            })?;
            for entry in &page.entries {
                let next_hop = hops.get(timestamps.len());
                if let Some((index, result)) = next_hop.filter(|(_, hop)| hop.slot == entry.slot) {
                    check_log_hash(result, entry)?;
                    timestamps.push((*index, entry.timestamp));
                }
            }
        }
        Ok(timestamps)
    }
}
