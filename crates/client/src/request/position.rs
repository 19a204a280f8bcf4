//! A reader's position in a log, and the checks that keep it on one history.

use std::time::Instant;

use veract_packets::Request;
use veract_protocol::{Error, Hash, HashedEntry, ProcessId, Registry, Slot};
use veract_verifier::{Cursor, HistoryChange, LogDivergence};

use super::leader_check::LEADER_CHECK_INTERVAL;
use super::{Requester, expect_response};
use crate::timing::Backoff;
use crate::{ClientError, ErrorKind, Result};

impl Requester {
    /// Fails with [`ClientError::HistoryChanged`] unless the log of `process` contains `cursor`.
    pub async fn check_cursor(&self, process: ProcessId, cursor: Cursor) -> Result<()> {
        let divergence = match self.pin_slot(process, Some(cursor.slot)).await {
            Err(ClientError::Rejected(error)) => {
                LogDivergence::from_refusal(&error).ok_or(ClientError::Rejected(error))?
            }
            slot => match self.read_entry(process, slot?).await?.log_hash() {
                log_hash if log_hash == cursor.log_hash => return Ok(()),
                log_hash => LogDivergence::LogHash(log_hash),
            },
        };
        Err(ClientError::HistoryChanged(Box::new(HistoryChange { process, cursor, divergence })))
    }

    /// Checks the start of a reader, and returns its default last slot. That is `Slot::MAX`, the end
    /// of the log, if the reader `follows` or starts after it.
    pub async fn find_feed_end(
        &self,
        process: ProcessId,
        first_slot: Slot,
        after: Option<Cursor>,
        follows: bool,
    ) -> Result<Slot> {
        if let Some(cursor) = after {
            self.check_cursor(process, cursor).await?;
        }
        let head_slot = self.get_head(process).await?.slot;
        // A poll may start right after the last slot.
        if !follows && first_slot > head_slot + 1 {
            match self.pin_slot(process, Some(first_slot - 1)).await {
                // The error must name `first_slot`, not its predecessor.
                Err(error) if error.kind() != ErrorKind::Unavailable => {
                    self.pin_slot(process, Some(first_slot)).await?
                }
                result => result?,
            };
        }
        let next_slot = after.map_or(first_slot, |cursor| cursor.slot.saturating_add(1));
        match follows {
            true => Ok(Slot::MAX),
            // Without an item, the output would not name the end of a stale prefix.
            false if next_slot > head_slot => self.confirm_feed_end(process, next_slot).await,
            false => Ok(head_slot),
        }
    }

    /// Returns the last slot of a reader from `next_slot` on whose output may not name its end, as with
    /// a filter. A majority confirms it. It is `Slot::MAX` if the log ends before `next_slot`.
    pub async fn confirm_feed_end(&self, process: ProcessId, next_slot: Slot) -> Result<Slot> {
        let last_slot = self.confirm_last_slot(process).await?;
        Ok(if next_slot > last_slot { Slot::MAX } else { last_slot })
    }

    /// Returns the entry at `slot`, which a storage node has reported as certified.
    pub(super) async fn read_entry(&self, process: ProcessId, slot: Slot) -> Result<HashedEntry> {
        let verify = |registry: &Registry, response| {
            let page = *expect_response!(response, Log)?;
            let entry = page.verify(registry, process, slot, false)?.into_iter().next();
            entry.ok_or_else(|| Error::Unavailable(format!("replica lacks slot {slot}")))
        };
        let request =
            Request::ReadLog { process, first_slot: slot, last_slot: slot, with_provenance: false };
        self.request_leader_first(self.resolve_process_lane(process).await?, request, verify).await
    }
}

pub(super) struct LogPosition {
    pub requester: Requester,
    pub process: ProcessId,
    pub next_slot: Slot,
    /// The log hash at `next_slot - 1`. A reader that starts at a slot does not know it at first.
    log_hash: Option<Hash>,
}

impl LogPosition {
    pub fn new(requester: Requester, process: ProcessId, next_slot: Slot) -> Self {
        Self { requester, process, next_slot, log_hash: None }
    }

    pub fn cursor(&self) -> Option<Cursor> {
        self.log_hash.map(|log_hash| Cursor { slot: self.next_slot - 1, log_hash })
    }

    pub fn seek_after(&mut self, cursor: Cursor) {
        (self.next_slot, self.log_hash) = (cursor.slot.saturating_add(1), Some(cursor.log_hash));
    }

    /// Checks that the certified `entry` at `next_slot` continues the consumed history.
    pub fn check_entry(&self, entry: &HashedEntry) -> Result<()> {
        let Some(cursor) = self.cursor().filter(|cursor| cursor.log_hash != entry.previous) else {
            return Ok(());
        };
        let (process, divergence) = (self.process, LogDivergence::LogHash(entry.previous));
        Err(ClientError::HistoryChanged(Box::new(HistoryChange { process, cursor, divergence })))
    }

    /// Returns the last slot of the log. If that precedes `next_slot`, no entry can show that the
    /// history has changed, so the head is compared with the cursor.
    pub async fn read_last_slot(&self) -> Result<Slot> {
        let head = self.requester.get_heads(&[self.process]).await?[0];
        let is_doubtful = |cursor: &Cursor| {
            head.slot < cursor.slot
                || (head.slot == cursor.slot && head.log_hash != cursor.log_hash)
        };
        // A head has no proof, and may be stale. Only a proven change ends the reader.
        if let Some(cursor) = self.cursor().filter(is_doubtful)
            && let Err(error @ ClientError::HistoryChanged(_)) =
                Box::pin(self.requester.check_cursor(self.process, cursor)).await
        {
            return Err(error);
        }
        Ok(head.slot)
    }

    /// Called when one replica's log ends before `next_slot`. Returns the last slot that a majority
    /// confirms if the log has `next_slot` after all. A reader without an `end_slot` claims no
    /// completeness, and asks nobody.
    pub async fn find_omitted_slots(&self, end_slot: Slot) -> Result<Option<Slot>> {
        if end_slot == Slot::MAX {
            return Ok(None);
        }
        let last_slot = Box::pin(self.requester.confirm_last_slot(self.process)).await?;
        Ok(Some(last_slot).filter(|last_slot| *last_slot >= self.next_slot))
    }

    /// Returns once a storage node reports `next_slot`, and fails if the history changes meanwhile.
    pub async fn wait_for_slot(&mut self) -> Result<()> {
        let (process, slot) = (self.process, self.next_slot);
        let (lane, started_at) =
            (self.requester.resolve_process_lane(process).await?, Instant::now());
        let requester = self.requester.with_lookup_timeout(1);
        loop {
            if let Some(leader) = self.requester.discover_leader(lane).await {
                match requester
                    .request_node(leader, lane, Request::WaitForSlot { process, slot })
                    .await
                {
                    Ok(_) => return Ok(()),
                    Err(Error::NotFound(_)) => {}
                    Err(_) => {
                        tokio::time::sleep(Backoff::Recovery.get_delay(started_at.elapsed())).await
                    }
                }
            }
            // This replaces a failed leader, and fails if no replica answers.
            let last_slot = self.read_last_slot().await?;
            if last_slot >= slot {
                return Ok(());
            }
            // The replica that has answered may be cut off, and never learn of the slot.
            Box::pin(self.requester.confirm_leader(lane, LEADER_CHECK_INTERVAL)).await?;
            // A reader that starts at the end of the log adopts the history that it finds there.
            if self.log_hash.is_none() && last_slot > 0 && last_slot + 1 == slot {
                let entry = Box::pin(self.requester.read_entry(process, last_slot)).await?;
                self.log_hash = Some(entry.log_hash());
            }
        }
    }
}
