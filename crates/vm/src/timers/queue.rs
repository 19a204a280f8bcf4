//! Started timers, as an ordered list of copy-on-write pages. Each page is one object of the state.

use std::sync::{Arc, OnceLock};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use veract_protocol::limits::MAX_ATTACHMENT_BYTES;
use veract_protocol::{Hash, Timestamp, decode, encode, hash_object};

use crate::limits::MAX_TIMER_COUNT;

const PAGE_TAG: u8 = b'T';
/// A larger page is split. Neighbours that fit in half of it are merged, which bounds the page count.
const MAX_TIMERS_PER_PAGE: usize = 128;
/// No log reaches this sequence number, and a state below it cannot overflow.
const SEQUENCE_BOUND: u64 = 1 << 63;

/// Timers fire in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct TimerId {
    pub wake_time: Timestamp,
    pub sequence: u64,
}

/// Timers with their payloads, in ascending order. A page in a queue is never empty.
#[derive(Clone, Default)]
pub struct TimerPage {
    timers: Vec<(TimerId, Bytes)>,
    hash: OnceLock<Hash>,
}

impl TimerPage {
    /// Decodes the untrusted object `bytes`, whose hash is `hash`.
    pub fn from_bytes(hash: Hash, bytes: &[u8]) -> Option<Self> {
        let timers: Vec<(TimerId, Bytes)> = decode(bytes.strip_prefix(&[PAGE_TAG])?).ok()?;
        let is_valid = (1..=MAX_TIMERS_PER_PAGE).contains(&timers.len())
            && timers.iter().all(|(_, payload)| payload.len() <= MAX_ATTACHMENT_BYTES);
        is_valid.then(|| Self { timers, hash: hash.into() })
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        encode(&(PAGE_TAG, &self.timers))
    }

    pub fn get_hash(&self) -> Hash {
        *self.hash.get_or_init(|| hash_object(&self.to_bytes()))
    }

    fn locate_timer(&self, id: TimerId) -> Result<usize, usize> {
        self.timers.binary_search_by_key(&id, |timer| timer.0)
    }

    fn estimate_bytes(&self) -> usize {
        self.timers.iter().map(|(_, payload)| estimate_timer_bytes(payload)).sum()
    }
}

fn estimate_timer_bytes(payload: &Bytes) -> usize {
    2 * size_of::<(TimerId, Bytes)>() + payload.len()
}

#[derive(Clone, Default)]
pub struct TimerQueue {
    pages: Vec<Arc<TimerPage>>,
    last_sequence: u64,
    timer_count: usize,
    byte_count: usize,
}

impl TimerQueue {
    /// Returns `None` unless the untrusted `pages` are in order and within the limits.
    pub fn from_pages(pages: Vec<Arc<TimerPage>>, last_sequence: u64) -> Option<Self> {
        let mut queue = Self { pages, last_sequence, ..Self::default() };
        queue.timer_count = queue.pages.iter().map(|page| page.timers.len()).sum();
        // The last timer may have an alias.
        let is_valid = queue.timer_count <= MAX_TIMER_COUNT + 1
            && (1..SEQUENCE_BOUND).contains(&last_sequence)
            && queue.ids().is_sorted_by(|left, right| left < right)
            && queue.ids().all(|id| (1..=last_sequence).contains(&id.sequence));
        queue.byte_count = queue.pages.iter().map(|page| page.estimate_bytes()).sum();
        is_valid.then_some(queue)
    }

    pub fn pages(&self) -> &[Arc<TimerPage>] {
        &self.pages
    }

    /// The sequence number of the last timer that was started.
    pub fn last_sequence(&self) -> u64 {
        self.last_sequence
    }

    pub fn timer_count(&self) -> usize {
        self.timer_count
    }

    pub fn byte_count(&self) -> usize {
        self.byte_count
    }

    pub fn ids(&self) -> impl Iterator<Item = TimerId> {
        self.pages.iter().flat_map(|page| &page.timers).map(|timer| timer.0)
    }

    pub fn has_timer(&self, id: TimerId) -> bool {
        self.get_payload(id).is_some()
    }

    pub fn get_payload(&self, id: TimerId) -> Option<&Bytes> {
        let page = self.pages.get(self.find_page(id))?;
        Some(&page.timers[page.locate_timer(id).ok()?].1)
    }

    /// Estimates the bytes of the pages that `other` does not share.
    pub fn estimate_unshared_bytes(&self, other: &Self) -> usize {
        let is_unshared = |page: &&Arc<TimerPage>| {
            let counterpart = other.pages.get(other.find_page(page.timers[0].0));
            counterpart.is_none_or(|counterpart| !Arc::ptr_eq(page, counterpart))
        };
        self.pages.iter().filter(is_unshared).count() * self.byte_count / self.pages.len().max(1)
    }

    /// Adds a timer whose sequence number exceeds every earlier one.
    pub fn insert_timer(&mut self, id: TimerId, payload: Bytes) {
        self.last_sequence = id.sequence;
        self.timer_count += 1;
        self.byte_count += estimate_timer_bytes(&payload);
        let page_index = self.find_page(id);
        if self.pages.is_empty() {
            self.pages.push(Arc::default());
        }
        let timers = self.modify_page(page_index);
        timers.insert(timers.partition_point(|timer| timer.0 < id), (id, payload));
        if timers.len() > MAX_TIMERS_PER_PAGE {
            let upper_half = timers.split_off(MAX_TIMERS_PER_PAGE / 2);
            timers.shrink_to(MAX_TIMERS_PER_PAGE / 2);
            let page = TimerPage { timers: upper_half, hash: OnceLock::new() };
            self.pages.insert(page_index + 1, page.into());
        }
    }

    /// Returns the payload of the timer `id`, if it was pending.
    pub fn remove_timer(&mut self, id: TimerId) -> Option<Bytes> {
        let page_index = self.find_page(id);
        let timer_index = self.pages.get(page_index)?.locate_timer(id).ok()?;
        let (_, payload) = self.modify_page(page_index).remove(timer_index);
        self.timer_count -= 1;
        self.byte_count -= estimate_timer_bytes(&payload);
        if self.pages[page_index].timers.is_empty() {
            self.pages.remove(page_index);
        } else if !self.merge_with_next(page_index) && page_index > 0 {
            self.merge_with_next(page_index - 1);
        }
        Some(payload)
    }

    /// Returns the index of the last page that starts at or before `id`, or 0.
    fn find_page(&self, id: TimerId) -> usize {
        self.pages.partition_point(|page| page.timers[0].0 <= id).saturating_sub(1)
    }

    fn modify_page(&mut self, page_index: usize) -> &mut Vec<(TimerId, Bytes)> {
        let page = Arc::make_mut(&mut self.pages[page_index]);
        page.hash.take();
        &mut page.timers
    }

    /// Returns whether the two pages were small enough.
    fn merge_with_next(&mut self, page_index: usize) -> bool {
        let Some([page, next]) = self.pages.get(page_index..page_index + 2) else { return false };
        let is_small = page.timers.len() + next.timers.len() <= MAX_TIMERS_PER_PAGE / 2;
        if is_small {
            let next = self.pages.remove(page_index + 1);
            self.modify_page(page_index).extend_from_slice(&next.timers);
        }
        is_small
    }
}
