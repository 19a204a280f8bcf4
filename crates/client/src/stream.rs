//! The options and events of a stream: many signed messages in flight, with an event for each step of each.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::sync::{OwnedSemaphorePermit, mpsc};
use veract_protocol::{Assignment, HashedEntry, MessageId, ProposalSlice, Slot};

use crate::pruning::prune_batches;
use crate::{Cascade, ClientError};

/// The step after which the client stops following a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Completion {
    Assigned,
    Settled,
}

#[derive(Clone, Copy, Debug)]
pub struct StreamOptions {
    pub completion: Completion,
    /// The most messages between submission and the receipt of their last event. Each 4 KiB of
    /// payload counts as one more message.
    pub capacity: u32,
    /// Time from submission until a message that has not completed fails.
    pub timeout: Duration,
}

impl Default for StreamOptions {
    fn default() -> Self {
        Self {
            completion: Completion::Settled,
            capacity: 65_536,
            timeout: Duration::from_secs(120),
        }
    }
}

/// A message's entry in a verified assignment.
#[derive(Clone, Debug)]
pub struct AssignedMessage {
    assignment: Arc<Assignment>,
    index: usize,
}

impl AssignedMessage {
    /// Returns every entry of `assignment`, which the caller has verified.
    pub(crate) fn split_assignment(assignment: Arc<Assignment>) -> impl Iterator<Item = Self> {
        (0..assignment.slice.entries.items.len())
            .map(move |index| Self { assignment: assignment.clone(), index })
    }

    pub fn entry(&self) -> &HashedEntry {
        &self.assignment.slice.entries.items[self.index].1
    }

    pub fn slot(&self) -> Slot {
        self.entry().slot
    }

    /// Returns the proofs for `messages`. Those of one proposal share one, with its signatures.
    pub fn build_proofs(messages: &[Self]) -> Vec<Assignment> {
        let items = messages.iter().map(|message| (&*message.assignment, message.index));
        prune_batches(
            items,
            |assignment| &assignment.slice.entries,
            |whole, keep| {
                let entries = whole.slice.entries.filter_map(HashedEntry::log_hash, keep)?;
                Some(Assignment {
                    slice: ProposalSlice { entries, ..whole.slice },
                    proof: whole.proof.clone(),
                })
            },
        )
    }

    /// Returns the proof for this message alone.
    pub fn to_assignment(&self) -> Assignment {
        self.assignment
            .extract_message(self.entry().message_id())
            .expect("the verified assignment holds the entry")
    }
}

#[derive(Debug)]
pub struct Event {
    /// The value given to [`crate::Submitter::submit`].
    pub tag: u64,
    pub message_id: MessageId,
    /// When the client finished verifying this step.
    pub verified_at: Instant,
    pub kind: EventKind,
}

/// A message gets `Assigned`, then `Settled` under [`Completion::Settled`]. `Failed` ends it at any point.
#[derive(Clone, Debug)]
pub enum EventKind {
    Assigned(AssignedMessage),
    Settled(Cascade),
    Failed(ClientError),
}

/// A message's last event carries its share of the capacity, which bounds the event queue.
pub(crate) type QueuedEvent = (Event, Option<OwnedSemaphorePermit>);

/// Where the events of one submitted message go.
pub(crate) struct Subscriber {
    pub completion: Completion,
    pub submitted_at: Instant,
    pub timeout: Duration,
    pub message_id: MessageId,
    pub tag: u64,
    pub events: mpsc::UnboundedSender<QueuedEvent>,
    pub permit: OwnedSemaphorePermit,
}

impl Subscriber {
    pub fn is_cancelled(&self) -> bool {
        self.events.is_closed()
    }

    pub fn send_event(&self, kind: EventKind) {
        // Dropping the receiver cancels its messages.
        let _ = self.events.send((self.build_event(kind), None));
    }

    pub fn send_last_event(self, kind: EventKind) {
        let _ = self.events.send((self.build_event(kind), Some(self.permit)));
    }

    fn build_event(&self, kind: EventKind) -> Event {
        Event { tag: self.tag, message_id: self.message_id, verified_at: Instant::now(), kind }
    }
}
