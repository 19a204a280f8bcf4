//! Loads the ids of older client messages while the grant is already in use.
//!
//! At 3,000 messages/s they are most of a shard's state. An id covers its message's expiry time, so
//! only messages that expire as early as a missing id have to wait, and new messages usually do not.

use veract_machine::{Address, Instant};
use veract_protocol::{
    MILLISECOND, Message, Result, ShardId, Timestamp,
    admission::{MessagePage, ShardSnapshot},
    ensure,
    wire::Packet,
};

use super::Sequencer;
use crate::Context;

const REQUEST_TIMEOUT: u64 = 300 * MILLISECOND;

/// The ids of one shard's messages that expire before `end`.
pub struct MissingPages {
    end: Timestamp,
    next_request: Instant,
}

impl MissingPages {
    pub fn new(end: Timestamp) -> Self {
        Self { end, next_request: 0 }
    }
}

impl Sequencer {
    /// Asks `leader` for the next page of each shard, unless a request is in flight.
    pub fn request_pages(&mut self, context: &mut Context, leader: Address) {
        let Some(grant) = &mut self.grant else { return };
        for (&shard, missing) in &mut grant.missing_pages {
            if context.now >= missing.next_request {
                missing.next_request = context.now + REQUEST_TIMEOUT;
                context.send(
                    leader,
                    Packet::RequestPage { grant: grant.hash, shard, end: missing.end },
                );
            }
        }
    }

    /// Any leader's `page` is as of the grant, because this sequencer has added nothing to its range.
    pub fn load_page(&mut self, shard: ShardId, page: MessagePage) {
        if let (Some(grant), Some(state)) = (&mut self.grant, self.shards.get_mut(&shard))
            && grant.missing_pages.get(&shard).is_some_and(|missing| missing.end == page.end)
        {
            state.import_snapshot(ShardSnapshot::ClientMessages(page.messages));
            match page.start {
                0 => grant.missing_pages.remove(&shard),
                start => grant.missing_pages.insert(shard, MissingPages::new(start)),
            };
        }
    }

    /// Refuses, with a retryable error, a `message` that may repeat one in a missing page.
    pub(super) fn check_pages(&self, message: &Message) -> Result<()> {
        let (Some(grant), Message::Client(message)) = (&self.grant, message) else { return Ok(()) };
        let end = grant.missing_pages.get(&message.target.shard()).map_or(0, |missing| missing.end);
        ensure!(
            message.expires_at >= end,
            Unavailable,
            "the scheduler is still loading the ids of messages that expire before {end}"
        );
        Ok(())
    }
}
