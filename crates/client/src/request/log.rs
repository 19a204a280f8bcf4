//! Reads of one process's log: single pages, ranges and subscriptions.

use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use veract_protocol::wire::Request;
use veract_protocol::{
    Assignment, Error, Hash, HashedEntry, LogPage, ProcessId, Provenance, Registry, Slot, ensure,
};

use super::{POLL_INTERVAL, Requester, expect_response};
use crate::{ClientError, Result};

/// The poll interval of a subscription grows to this while its process is idle.
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(200);

/// Consecutive certified entries of one process.
#[derive(Clone, Debug)]
pub struct LogEntries {
    pub entries: Vec<HashedEntry>,
    /// The last slot that the storage node knows. It may be stale.
    pub last_slot: Slot,
    anchor: Option<Assignment>,
    provenance: Vec<Provenance>,
}

impl LogEntries {
    /// Returns the page from which another client can verify these entries.
    pub fn into_page(self) -> LogPage {
        let Self { entries, last_slot, anchor, provenance } = self;
        LogPage {
            entries: entries.into_iter().map(HashedEntry::into_entry).collect(),
            anchor,
            provenance,
            last_slot,
        }
    }
}

impl Requester {
    /// Returns a prefix of `slots`, which is empty if they start beyond the head.
    /// `with_provenance` also fetches and checks every scheduler, client and committee signature.
    pub async fn read_log(
        &self,
        process: ProcessId,
        slots: RangeInclusive<Slot>,
        with_provenance: bool,
    ) -> Result<LogEntries> {
        let (first_slot, last_slot) = slots.into_inner();
        if first_slot == 0 || first_slot > last_slot {
            let reason = format!(
                "slot range {first_slot} to {last_slot} must be ascending and start at 1 or later"
            );
            return Err(ClientError::Rejected(Error::Malformed(reason)));
        }
        let verify = |registry: &Registry, response| {
            let page = *expect_response!(response, Log)?;
            let is_in_range = page.entries.last().is_none_or(|entry| entry.slot <= last_slot);
            ensure!(is_in_range, Malformed, "log page continues beyond slot {last_slot}");
            let (last_slot, anchor, provenance) =
                (page.last_slot, page.anchor.clone(), page.provenance.clone());
            let entries = page.verify(registry, process, first_slot, with_provenance)?;
            Ok(LogEntries { entries, last_slot, anchor, provenance })
        };
        let request = Request::ReadLog { process, first_slot, last_slot, with_provenance };
        self.request_any_replica(self.get_process_lane(process)?, request, verify, |page| {
            page.entries.is_empty()
        })
        .await
    }

    /// Returns a reader that pages through `slots` of `process`.
    pub fn open_log(&self, process: ProcessId, slots: RangeInclusive<Slot>) -> LogReader {
        let (next_slot, end_slot) = slots.into_inner();
        LogReader {
            requester: self.clone(),
            process,
            next_slot,
            end_slot,
            head_slot: 0,
            log_hash: None,
        }
    }
}

/// Reads consecutive pages and checks that each continues the hash chain of the previous one.
/// A failed or cancelled call leaves the position unchanged.
pub struct LogReader {
    requester: Requester,
    process: ProcessId,
    next_slot: Slot,
    end_slot: Slot,
    /// The highest `last_slot` of any page, so that a lagging replica never lowers it.
    head_slot: Slot,
    /// The log hash at `next_slot - 1`, once a page has been read.
    log_hash: Option<Hash>,
}

impl LogReader {
    /// Returns the next page, or `None` at the end of the range or of the log.
    pub async fn read_page(&mut self) -> Result<Option<LogEntries>> {
        if self.is_finished() {
            return Ok(None);
        }
        let mut page =
            self.requester.read_log(self.process, self.next_slot..=self.end_slot, false).await?;
        let Some((first, last)) = page.entries.first().zip(page.entries.last()) else {
            return Ok(None);
        };
        if self.log_hash.is_some_and(|log_hash| log_hash != first.previous) {
            let reason =
                format!("hash chain of process {} breaks before slot {}", self.process, first.slot);
            return Err(ClientError::InvalidAnswer(Error::InvalidProof(reason)));
        }
        (self.next_slot, self.log_hash) = (last.slot + 1, Some(last.log_hash()));
        self.head_slot = self.head_slot.max(page.last_slot);
        page.last_slot = self.head_slot;
        Ok(Some(page))
    }

    /// Like [`Self::read_page`], but waits at the end of the log for further entries.
    pub async fn wait_for_page(&mut self) -> Result<Option<LogEntries>> {
        let started_at = Instant::now();
        loop {
            let page = self.read_page().await?;
            if page.is_some() || self.is_finished() {
                return Ok(page);
            }
            loop {
                tokio::time::sleep(
                    (started_at.elapsed() / 10).clamp(POLL_INTERVAL, MAX_POLL_INTERVAL),
                )
                .await;
                if self
                    .requester
                    .get_heads(&[self.process])
                    .await?
                    .iter()
                    .any(|head| head.slot >= self.next_slot)
                {
                    break;
                }
            }
        }
    }

    fn is_finished(&self) -> bool {
        self.log_hash.is_some() && self.next_slot > self.end_slot
    }
}
