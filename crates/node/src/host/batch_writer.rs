//! Encodes, encrypts and writes a busy machine's deliveries and results on a second thread.
//!
//! Such packets may overtake each other and be overtaken. See journal/decisions/lane-threads.md.

use std::sync::OnceLock;
use std::sync::mpsc::{SyncSender, TrySendError, sync_channel};

use veract_packets::{Envelope, Packet};
use veract_state_machine::{Effect, Peer};

use super::spawn_thread;

/// Sending this many messages or results takes several times as long as waking a thread.
const MIN_ITEM_COUNT: usize = 128;
/// While this many rounds wait for the thread, the machine's own thread writes.
const MAX_QUEUED_ROUNDS: usize = 4;

pub(super) type Envelopes = Vec<(Peer, Envelope)>;

/// Returns the number of messages or results in `packet`; 0 for a packet of another kind.
pub(super) fn count_batch_items(packet: &Packet) -> usize {
    match packet {
        Packet::Deliver(deliveries) => deliveries.batch.items.len(),
        Packet::Results(results) => results.batch.items.len(),
        _ => 0,
    }
}

/// Whether the batches in the `effects` of one round belong on a [`BatchWriter`].
pub(super) fn has_large_batches<C>(effects: &[Effect<C>]) -> bool {
    let count_items = |effect: &Effect<C>| match effect {
        Effect::Send(_, packet) => count_batch_items(packet),
        _ => 0,
    };
    effects.iter().map(count_items).sum::<usize>() >= MIN_ITEM_COUNT
}

/// Its thread starts with the first call, so a machine that is never busy has none.
#[derive(Default)]
pub(super) struct BatchWriter(OnceLock<SyncSender<Envelopes>>);

impl BatchWriter {
    /// Passes `envelopes` to `write`: on the thread unless its queue is full, and otherwise at once.
    /// The thread keeps the `write` of the first call.
    pub fn write_envelopes(
        &self,
        envelopes: Envelopes,
        write: impl Fn(Envelopes) + Clone + Send + 'static,
    ) {
        let sender = self.0.get_or_init(|| {
            let ((sender, receiver), write) = (sync_channel(MAX_QUEUED_ROUNDS), write.clone());
            spawn_thread("batch-writer".to_owned(), move || receiver.into_iter().for_each(write));
            sender
        });
        if let Err(TrySendError::Full(envelopes) | TrySendError::Disconnected(envelopes)) =
            sender.try_send(envelopes)
        {
            write(envelopes);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{Arc, mpsc::channel};
    use std::thread;

    use parking_lot::Mutex;

    use super::*;

    #[test]
    fn caller_writes_the_rounds_that_exceed_the_queue_of_a_blocked_thread() {
        const ROUND_COUNT: usize = 3 * MAX_QUEUED_ROUNDS;
        let (writer, lock) = (BatchWriter::default(), Arc::new(Mutex::new(())));
        let (caller, (sender, receiver)) = (thread::current().id(), channel());
        let (guard, thread_lock) = (lock.lock(), lock.clone());
        let write = move |_| {
            let is_caller = thread::current().id() == caller;
            drop((!is_caller).then(|| thread_lock.lock()));
            sender.send(is_caller).unwrap();
        };
        (0..ROUND_COUNT).for_each(|_| writer.write_envelopes(Vec::new(), write.clone()));
        drop((guard, writer, write));
        let (by_caller, by_thread): (Vec<bool>, Vec<_>) = receiver.iter().partition(|item| *item);
        assert_eq!(by_caller.len() + by_thread.len(), ROUND_COUNT);
        assert!((MAX_QUEUED_ROUNDS..=MAX_QUEUED_ROUNDS + 1).contains(&by_thread.len()));
    }
}
