//! Splits batches of results among their clients, on a worker if there are many.
//!
//! Each part needs a proof, so every result is hashed. With 16 clients of a hot process that took
//! almost half of the lane's thread (journal/decisions/forwarders.md).

use veract_protocol::{Attested, ExecutionResult};
use veract_state_machine::{Peer, TaskKind};

use crate::{Context, window::Urgency};

/// Splitting this many results takes several times as long as waking a worker.
const MIN_WORKER_RESULT_COUNT: usize = 128;
/// With this many results behind an unfinished task, the lane's thread splits them.
const MAX_QUEUED_RESULT_COUNT: usize = 16_384;

/// A batch, and the ascending item indexes and the urgency of each client's part.
pub(super) struct Selections {
    pub results: Attested<ExecutionResult>,
    pub clients: Vec<(Peer, (Vec<usize>, Urgency))>,
}

impl Selections {
    /// Results are public, and relaying the whole batch saves hashing it.
    fn is_whole(&self) -> bool {
        matches!(&self.clients[..], [(_, (indexes, _))] if 2 * indexes.len() >= self.results.batch.items.len())
    }

    fn add_parts(self, ResultParts(parts): &mut ResultParts) {
        let selections = self.clients.iter().map(|(_, (indexes, _))| &indexes[..]);
        let batches = match self.is_whole() {
            true => vec![self.results],
            false => super::split_batch(&self.results, selections),
        };
        let clients = self.clients.iter().zip(batches);
        parts.extend(clients.map(|((client, (_, urgency)), batch)| (*client, *urgency, batch)));
    }
}

/// The results for each client, in their order of arrival.
#[derive(Default)]
pub struct ResultParts(pub(crate) Vec<(Peer, Urgency, Attested<ExecutionResult>)>);

fn split_batches(queue: Vec<Selections>) -> ResultParts {
    let mut parts = ResultParts::default();
    queue.into_iter().for_each(|selections| selections.add_parts(&mut parts));
    parts
}

/// It runs one task at a time, so the result that completes a cascade stays behind the others.
#[derive(Default)]
pub struct Splitter {
    queue: Vec<Selections>,
    /// The results in `queue`, and those of them that need hashing.
    queued_count: usize,
    hashed_count: usize,
    has_task: bool,
}

impl Splitter {
    pub(super) fn add_batch(&mut self, selections: Selections) {
        let result_count = selections.results.batch.items.len();
        self.queued_count += result_count;
        self.hashed_count += if selections.is_whole() { 0 } else { result_count };
        self.queue.push(selections);
    }

    pub fn finish_task(&mut self) {
        self.has_task = false;
    }

    /// Returns the parts of the queued batches, unless a task will.
    pub fn flush(&mut self, context: &mut Context) -> ResultParts {
        if self.has_task && self.queued_count < MAX_QUEUED_RESULT_COUNT {
            return ResultParts::default();
        }
        let (queue, hashed_count) = (std::mem::take(&mut self.queue), self.hashed_count);
        (self.queued_count, self.hashed_count) = (0, 0);
        if self.has_task || hashed_count < MIN_WORKER_RESULT_COUNT {
            return split_batches(queue);
        }
        self.has_task = true;
        context.spawn(TaskKind::Compute, move || split_batches(queue));
        ResultParts::default()
    }
}
