//! Ranges of one process's log, and subscriptions.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use tokio::task::JoinHandle;
use veract_protocol::{ProcessId, Slot};
use veract_verifier::Cursor;

use super::position::LogPosition;
use super::{LogEntries, Requester};
use crate::Result;
use crate::timing::Backoff;

/// Pages that are fetched and verified while the caller works on an earlier one.
const MAX_PREFETCHED_PAGES: usize = 4;
/// Prefetched pages share the link and one timeout, so each must take less than this fraction of it.
const PAGE_TIMEOUT_DIVISOR: u32 = 4 * MAX_PREFETCHED_PAGES as u32;

impl Requester {
    /// Returns a reader that pages through `slots` of `process`.
    pub fn open_log(&self, process: ProcessId, slots: RangeInclusive<Slot>) -> LogReader {
        let (next_slot, end_slot) = slots.into_inner();
        let position = LogPosition::new(self.clone(), process, next_slot);
        LogReader {
            position,
            end_slot,
            head_slot: 0,
            prefetched_pages: VecDeque::new(),
            longest_wait: Duration::ZERO,
            has_marks: true,
        }
    }
}

/// Reads consecutive pages and checks that each continues the hash chain of the previous one.
/// A failed or cancelled call leaves the position unchanged.
pub struct LogReader {
    position: LogPosition,
    end_slot: Slot,
    /// The highest `last_slot` of any page, so that a lagging replica never lowers it.
    head_slot: Slot,
    /// Requests for disjoint ranges in ascending order, each with its first slot.
    prefetched_pages: VecDeque<(Slot, JoinHandle<Result<LogEntries>>)>,
    /// The longest wait for a page since the last decision to prefetch or not.
    longest_wait: Duration,
    has_marks: bool,
}

impl LogReader {
    /// Continues after `cursor`. Reads then fail unless the log contains it.
    pub fn seek_after(&mut self, cursor: Cursor) {
        self.position.seek_after(cursor);
        self.prefetched_pages.clear();
    }

    /// Leaves out the search for refuted messages, for a caller that only passes proofs on.
    pub fn skip_marks(&mut self) {
        self.has_marks = false;
    }

    /// The position to store with the pages that have been returned.
    pub fn cursor(&self) -> Option<Cursor> {
        self.position.cursor()
    }

    /// Returns the next page, or `None` at the end of the range or of the log. A range with a last
    /// slot ends early only if a majority confirms that the log does.
    pub async fn read_page(&mut self) -> Result<Option<LogEntries>> {
        let started_at = Instant::now();
        let mut page = self.advance_page(false).await?;
        if page.is_none()
            && !self.is_finished()
            && let Some(last_slot) = self.position.find_omitted_slots(self.end_slot).await?
        {
            self.head_slot = self.head_slot.max(last_slot);
            page = Box::pin(self.advance_page(true)).await?;
        }
        self.longest_wait = self.longest_wait.max(started_at.elapsed());
        Ok(page.inspect(|page| self.prefetch_pages(page.entries.len() as u64)))
    }

    /// Like [`Self::read_page`], but waits at the end of the log for further entries. It fetches
    /// nothing ahead, so a slow subscriber holds no further pages.
    pub async fn wait_for_page(&mut self) -> Result<Option<LogEntries>> {
        let mut is_at_head = self.position.next_slot > self.head_slot;
        while !self.is_finished() {
            // An empty range goes straight to the read that refuses it.
            if is_at_head && self.position.next_slot <= self.end_slot {
                self.position.wait_for_slot().await?;
            }
            if let Some(page) = self.advance_page(is_at_head).await? {
                return Ok(Some(page));
            }
            is_at_head = true;
            // The replica that answered is about to learn of the slot.
            tokio::time::sleep(Backoff::Recovery.get_delay(Duration::ZERO)).await;
        }
        Ok(None)
    }

    async fn advance_page(&mut self, prefers_leader: bool) -> Result<Option<LogEntries>> {
        if self.is_finished() {
            return Ok(None);
        }
        let mut page = self.fetch_page(prefers_leader).await?;
        let Some((first, last)) = page.entries.first().zip(page.entries.last()) else {
            if self.position.cursor().is_some() {
                self.position.read_last_slot().await?;
            }
            return Ok(None);
        };
        self.position.check_entry(first)?;
        if self.has_marks {
            page.marks = Box::pin(self.position.requester.find_entry_marks(&page.entries)).await;
        }
        self.position.seek_after(last.into());
        self.head_slot = self.head_slot.max(page.last_slot);
        page.last_slot = self.head_slot;
        Ok(Some(page))
    }

    /// A prefetched page can be shorter than its range, which leaves a gap before the next.
    async fn fetch_page(&mut self, prefers_leader: bool) -> Result<LogEntries> {
        if let Some((_, task)) =
            self.prefetched_pages.front_mut().filter(|(slot, _)| *slot == self.position.next_slot)
        {
            let page = task.await;
            self.prefetched_pages.pop_front();
            // Its timeout may have passed while the caller kept the runtime from running it.
            if let Ok(Ok(page)) = page {
                return Ok(page);
            }
        }
        let last_slot = self.prefetched_pages.front().map_or(self.end_slot, |(slot, _)| slot - 1);
        let LogPosition { requester, process, next_slot, .. } = &self.position;
        let slots = *next_slot..=last_slot;
        requester.request_log_page(*process, slots, false, prefers_leader, self.head_slot).await
    }

    /// Requests the next ranges of `slot_count` slots, once the earlier requests are used up.
    fn prefetch_pages(&mut self, slot_count: u64) {
        let max_wait = self.position.requester.timeout / PAGE_TIMEOUT_DIVISOR;
        if !self.prefetched_pages.is_empty() || std::mem::take(&mut self.longest_wait) > max_wait {
            return;
        }
        let (process, end_slot) = (self.position.process, self.end_slot.min(self.head_slot));
        for first_slot in (self.position.next_slot..=end_slot)
            .step_by(slot_count as usize)
            .take(MAX_PREFETCHED_PAGES)
        {
            let (requester, slots) = (
                self.position.requester.clone(),
                first_slot..=end_slot.min(first_slot + slot_count - 1),
            );
            let task = tokio::spawn(async move { requester.read_log(process, slots, false).await });
            self.prefetched_pages.push_back((first_slot, task));
        }
    }

    fn is_finished(&self) -> bool {
        self.cursor().is_some() && self.position.next_slot > self.end_slot
    }
}
