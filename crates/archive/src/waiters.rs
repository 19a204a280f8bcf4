//! Work that has failed for lack of the archive's bytes, and is repeated once those are fetched.

use std::collections::VecDeque;

/// Identifies the chunks that were requested when some work began to wait. Later tickets are greater.
pub type Ticket = u64;

/// The owner passes each ticket to [`ArchiveMachine::await_fetches`](crate::ArchiveMachine::await_fetches).
pub struct Waiters<T> {
    queue: VecDeque<(Ticket, T)>,
    last_ticket: Ticket,
}

impl<T> Default for Waiters<T> {
    fn default() -> Self {
        Self { queue: VecDeque::new(), last_ticket: 0 }
    }
}

impl<T> Waiters<T> {
    pub fn count_items(&self) -> usize {
        self.queue.len()
    }

    pub fn add_item(&mut self, item: T) -> Ticket {
        self.last_ticket += 1;
        self.queue.push_back((self.last_ticket, item));
        self.last_ticket
    }

    /// Returns the items up to that of `ticket`.
    pub fn take_items(&mut self, ticket: Ticket) -> Vec<T> {
        let count = self.queue.partition_point(|(other, _)| *other <= ticket);
        self.queue.drain(..count).map(|(_, item)| item).collect()
    }
}
