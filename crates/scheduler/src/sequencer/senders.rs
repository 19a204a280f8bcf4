//! The waiting messages of one flow. Their signing keys take turns, because a gateway's users share its
//! connection. Keys are free, so they only divide the turns of their flow.

use veract_protocol::{Message, PublicKey};
use veract_state_machine::{FairQueue, FlowItems, Instant};

use super::Submission;

/// The keys of a flow that are examined for its turn. Those that the window holds are skipped.
const MAX_EXAMINED_SENDERS: usize = 8;

impl Submission {
    pub fn get_sender(&self) -> PublicKey {
        match &self.message {
            Message::Client(message) => message.sender,
            _ => PublicKey([0; 32]),
        }
    }
}

#[derive(Default)]
pub struct SenderQueues(FairQueue<Submission, PublicKey>);

impl SenderQueues {
    /// Returns the arrival time of a waiting message that shows how long one of `sender` would wait:
    /// its own first one or, if it has none and many keys wait, the newest of those that are next.
    pub fn find_reference_arrival(&self, sender: &PublicKey) -> Option<Instant> {
        match self.0.get_head(sender) {
            Some(first) => Some(first.received_at),
            None if self.0.flow_count() < MAX_EXAMINED_SENDERS => None,
            None => self.list_heads().map(|first| first.received_at).max(),
        }
    }
}

impl FlowItems<Submission> for SenderQueues {
    fn push_item(&mut self, size: usize, item: Submission) {
        self.0.push_unlimited(item.get_sender(), size, item);
    }

    fn list_heads<'a>(&'a self) -> impl Iterator<Item = &'a Submission>
    where
        Submission: 'a,
    {
        self.0.list_heads_in_turn().take(MAX_EXAMINED_SENDERS)
    }

    fn pop_head(&mut self, index: usize) -> Option<(Submission, usize)> {
        self.0.pop_at(index, 0)
    }

    fn list_items<'a>(&'a self) -> impl Iterator<Item = &'a Submission>
    where
        Submission: 'a,
    {
        self.0.items()
    }

    fn is_below_share(&self, item: &Submission, byte_limit: usize) -> bool {
        self.0.get_flow_bytes(&item.get_sender()) * (self.0.flow_count() + 1) < byte_limit
    }
}
