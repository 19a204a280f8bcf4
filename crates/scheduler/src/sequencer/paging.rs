//! Loads the ids of older client messages while the grant is already in use.
//!
//! At 3,000 messages/s they are most of a shard's state. An id covers its message's expiry time, so
//! a message waits only for the page of that time, which is fetched first. An escalated one waits for none.

use std::{collections::BTreeSet, ops::Range};

use veract_machine::{Address, Instant};
use veract_protocol::{
    Error, MILLISECOND, Message, MessageId, Result, SECOND, ShardId, Timestamp,
    admission::{MessagePage, ShardSnapshot},
    wire::Packet,
};

use super::{LaneView, Sequencer};
use crate::Context;

const MIN_REQUEST_TIMEOUT: u64 = 300 * MILLISECOND;
const MAX_REQUEST_TIMEOUT: u64 = 10 * SECOND;

struct PageRequest {
    leader: Address,
    end: Timestamp,
    first_sent_at: Instant,
    resend_at: Instant,
}

/// The message ids of one shard that are not loaded yet.
#[derive(Default)]
pub struct MissingPages {
    /// Of expiry times; ascending, disjoint and not empty.
    ranges: Vec<Range<Timestamp>>,
    /// The messages that had no slot as of the grant, according to a leader.
    absent_ids: BTreeSet<MessageId>,
    /// The expiry time of the first message that was refused since the last request.
    demanded_time: Option<Timestamp>,
    request: Option<PageRequest>,
    /// The time that the last page took. Copies of a page that is on its way would delay the next.
    last_duration: u64,
}

impl MissingPages {
    pub fn new(end: Timestamp) -> Self {
        Self { ranges: vec![Range { start: 0, end }], ..Self::default() }
    }

    fn has_time(&self, expires_at: Timestamp) -> bool {
        let index = self.ranges.partition_point(|range| range.end <= expires_at);
        self.ranges.get(index).is_some_and(|range| range.contains(&expires_at))
    }

    /// Returns the end of the next page. All messages that have expired by `time` share one demand.
    fn select_page_end(&mut self, time: Timestamp) -> Timestamp {
        let demanded_time = self.demanded_time.take().map(|demanded| demanded.max(time));
        match demanded_time.filter(|demanded| self.has_time(*demanded)) {
            Some(demanded) => (demanded / SECOND + 1) * SECOND,
            None => self.ranges.last().map_or(0, |range| range.end),
        }
    }
}

impl Sequencer {
    /// Asks the leader for the next page of each shard, unless a request to it is in flight.
    pub fn request_pages(&mut self, context: &mut Context, view: LaneView) {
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
            let timeout = (2 * missing.last_duration).max(now - first_sent_at);
            let resend_at = now + timeout.clamp(MIN_REQUEST_TIMEOUT, MAX_REQUEST_TIMEOUT);
            missing.request = Some(PageRequest { leader, end, first_sent_at, resend_at });
            context.send(leader, Packet::RequestPage { grant: grant.hash, shard, end });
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
            messages.retain(|(id, (_, expires_at))| {
                missing.has_time(*expires_at) && !missing.absent_ids.contains(id)
            });
            state.import_snapshot(ShardSnapshot::ClientMessages(messages));
            let split_range = |range: &Range<Timestamp>| {
                [range.start..range.end.min(start), range.start.max(end)..range.end]
            };
            missing.ranges = missing
                .ranges
                .iter()
                .flat_map(split_range)
                .filter(|range| !range.is_empty())
                .collect();
            if missing.demanded_time.is_some_and(|time| !missing.has_time(time)) {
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
            && missing.has_time(message.expires_at)
            && !missing.absent_ids.contains(&message.compute_id())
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
