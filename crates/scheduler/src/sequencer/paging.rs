//! Loads the ids of older client messages while the grant is already in use.
//!
//! At 3,000 messages/s they are most of a shard's state. An id covers its message's expiry time, so
//! a message waits only for the pages of that time, which are fetched first. An escalated one waits for none.

use std::{collections::BTreeSet, ops::Range};

use veract_packets::Packet;
use veract_protocol::{
    Error, MILLISECOND, Message, MessageId, Result, SECOND, ShardId, Timestamp,
    admission::{MAX_PAGE_ITEMS, MessagePage, PageKey, ShardSnapshot},
};
use veract_state_machine::{Address, Instant};

use super::{LaneView, Sequencer};
use crate::Context;

const MIN_REQUEST_TIMEOUT: u64 = 300 * MILLISECOND;
const MAX_REQUEST_TIMEOUT: u64 = 10 * SECOND;
/// Statuses and receipts queue behind a page, so its size is chosen for this duration.
const TARGET_PAGE_DURATION: u64 = 500 * MILLISECOND;
/// The size of the first request: 49 kB.
const MIN_REQUESTED_ITEMS: u32 = 1_024;

struct PageRequest {
    leader: Address,
    end: PageKey,
    first_sent_at: Instant,
    resend_at: Instant,
}

/// The message ids of one shard that are not loaded yet.
#[derive(Default)]
pub struct MissingPages {
    /// Ascending, disjoint and not empty.
    ranges: Vec<Range<PageKey>>,
    /// The messages that had no slot as of the grant, according to a leader.
    absent_ids: BTreeSet<MessageId>,
    /// The expiry time of the first refused message, until its second is loaded.
    demanded_time: Option<Timestamp>,
    request: Option<PageRequest>,
    /// The time that the last page took. Copies of a page that is on its way would delay the next.
    last_duration: u64,
    /// The number of messages in that page.
    last_item_count: u64,
}

impl MissingPages {
    pub fn new(end: Timestamp) -> Self {
        let range = Range { start: PageKey::MIN, end: PageKey::from_second(end / SECOND) };
        Self { ranges: vec![range], ..Self::default() }
    }

    fn has_message(&self, message_id: MessageId, expires_at: Timestamp) -> bool {
        let key = PageKey { expiry_second: expires_at / SECOND, message_id };
        let index = self.ranges.partition_point(|range| range.end <= key);
        self.ranges.get(index).is_some_and(|range| range.contains(&key))
            && !self.absent_ids.contains(&message_id)
    }

    /// Returns the end of the missing keys in the second of `expires_at`, if there are any.
    fn find_missing_end(&self, expires_at: Timestamp) -> Option<PageKey> {
        let [start, end] = [0, 1].map(|offset| PageKey::from_second(expires_at / SECOND + offset));
        let index = self.ranges.partition_point(|range| range.start < end).checked_sub(1)?;
        Some(self.ranges[index].end.min(end)).filter(|end| *end > start)
    }

    /// Returns the end of the next page. All messages that have expired by `time` share one demand.
    fn select_page_end(&mut self, time: Timestamp) -> PageKey {
        let demanded_time = self.demanded_time.map(|demanded| demanded.max(time));
        let demanded_end = demanded_time.and_then(|demanded| self.find_missing_end(demanded));
        self.demanded_time = demanded_end.and(demanded_time);
        demanded_end.unwrap_or_else(|| self.ranges.last().map_or(PageKey::MIN, |range| range.end))
    }

    /// Returns the time that a page of `item_count` messages may take.
    fn estimate_duration(&self, item_count: u32) -> u64 {
        let scaled = self.last_duration * u64::from(item_count) / self.last_item_count.max(1);
        scaled.min(TARGET_PAGE_DURATION).max(self.last_duration)
    }

    fn select_item_count(&self) -> u32 {
        let item_count = self.last_item_count * TARGET_PAGE_DURATION / self.last_duration.max(1);
        item_count.clamp(MIN_REQUESTED_ITEMS.into(), MAX_PAGE_ITEMS.into()) as u32
    }
}

impl Sequencer {
    /// Asks the leader for the next page of each shard, unless a request to it is in flight.
    pub fn request_pages(&mut self, context: &mut Context, view: LaneView) {
        // A page would queue behind the parts, and its request would be repeated meanwhile.
        if !self.is_active() {
            return;
        }
        let (Some(grant), leader, now) = (&mut self.grant, view.leader, context.now) else {
            return;
        };
        for (&shard, missing) in &mut grant.missing_pages {
            let (end, first_sent_at) =
                match missing.request.as_ref().filter(|request| request.leader == leader) {
                    Some(request) if now < request.resend_at => continue,
                    Some(request) => (request.end, request.first_sent_at),
                    None => (missing.select_page_end(view.time), now),
                };
            let max_count = missing.select_item_count();
            let timeout = (2 * missing.estimate_duration(max_count)).max(now - first_sent_at);
            let resend_at = now + timeout.clamp(MIN_REQUEST_TIMEOUT, MAX_REQUEST_TIMEOUT);
            missing.request = Some(PageRequest { leader, end, first_sent_at, resend_at });
            context.send(leader, Packet::RequestPage { grant: grant.hash, shard, end, max_count });
        }
    }

    /// Loads the unknown ids of `page`. Any leader has those as of the grant, because this sequencer
    /// has added none of them. Its other ids may be from proposals that were voided since.
    pub fn load_page(&mut self, now: Instant, shard: ShardId, page: MessagePage) {
        let MessagePage { start, end, mut messages } = page;
        if let (Some(grant), Some(state)) = (&mut self.grant, self.shards.get_mut(&shard))
            && let Some(missing) = grant.missing_pages.get_mut(&shard)
            && let Some(request) = missing.request.take_if(|request| request.end == end)
        {
            missing.last_duration = now - request.first_sent_at;
            missing.last_item_count = messages.len() as u64;
            messages.retain(|(id, (_, expires_at))| missing.has_message(*id, *expires_at));
            state.import_snapshot(ShardSnapshot::ClientMessages(messages));
            let split_range = |range: &Range<PageKey>| {
                [range.start..range.end.min(start), range.start.max(end)..range.end]
            };
            missing.ranges = missing
                .ranges
                .iter()
                .flat_map(split_range)
                .filter(|range| !range.is_empty())
                .collect();
            if missing.demanded_time.is_some_and(|time| missing.find_missing_end(time).is_none()) {
                missing.demanded_time = None;
            }
            if missing.ranges.is_empty() {
                grant.missing_pages.remove(&shard);
            }
        }
    }

    /// Records that the message with `message_id` had no slot in `shard` as of the grant.
    pub fn record_absence(&mut self, shard: ShardId, message_id: MessageId) {
        if let Some(missing) = self.find_missing_pages(shard) {
            missing.absent_ids.insert(message_id);
        }
    }

    /// Refuses, with a retryable error, a `message` that may repeat one in a missing page.
    pub(super) fn check_pages(&mut self, message: &Message) -> Result<()> {
        if let Message::Client(message) = message
            && let Some(missing) = self.find_missing_pages(message.target.shard())
            && missing.find_missing_end(message.expires_at).is_some()
            && missing.has_message(message.compute_id(), message.expires_at)
        {
            missing.demanded_time.get_or_insert(message.expires_at);
            return Err(Error::Unavailable(format!(
                "the scheduler is still loading the ids of messages that expire at {}",
                message.expires_at
            )));
        }
        Ok(())
    }

    fn find_missing_pages(&mut self, shard: ShardId) -> Option<&mut MissingPages> {
        self.grant.as_mut()?.missing_pages.get_mut(&shard)
    }
}
