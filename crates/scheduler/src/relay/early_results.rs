//! Keeps the results that reach a new holder before their clients do.
//!
//! Compute units learn of a hand-over first, and a client still has to connect. It would otherwise
//! fetch these results from the committees, one hop after another (journal/decisions/scheduler-handovers.md).

use std::collections::BTreeMap;

use foldhash::HashMap;
use smallvec::SmallVec;
use veract_protocol::{Attested, CascadeId, ExecutionResult, SECOND, get_encoded_size};
use veract_state_machine::{Instant, Peer};

/// Time after an offer during which results are kept. It covers a connection across continents.
const RETENTION: u64 = 3 * SECOND;
const MAX_BYTES: usize = 16 << 20;

#[derive(Default)]
pub struct EarlyResults {
    expires_at: Instant,
    batches: Vec<Attested<ExecutionResult>>,
    byte_count: usize,
    /// The batch and item index of each result. Only the first watcher gets them, which bounds the work.
    locations: HashMap<CascadeId, SmallVec<[(u32, u16); 4]>>,
    /// By batch index, the items that are due to each client.
    due: BTreeMap<u32, BTreeMap<Peer, Vec<usize>>>,
}

impl EarlyResults {
    pub fn begin_retention(&mut self, now: Instant) {
        self.expires_at = now + RETENTION;
    }

    /// Keeps those of `results` whose cascade `is_unwatched`.
    pub fn add_results(
        &mut self,
        now: Instant,
        results: &Attested<ExecutionResult>,
        is_unwatched: impl Fn(&CascadeId) -> bool,
    ) {
        if now >= self.expires_at || self.byte_count >= MAX_BYTES {
            return;
        }
        let (batch_index, mut is_kept) = (self.batches.len() as u32, false);
        for (item_index, result) in (0..=u16::MAX).zip(results.batch.values()) {
            if is_unwatched(&result.cascade) {
                self.locations.entry(result.cascade).or_default().push((batch_index, item_index));
                is_kept = true;
            }
        }
        if is_kept {
            self.byte_count += get_encoded_size(results);
            self.batches.push(results.clone());
        }
    }

    pub fn add_watch(&mut self, client: Peer, cascade: CascadeId) {
        for (batch_index, item_index) in self.locations.remove(&cascade).into_iter().flatten() {
            let selections = self.due.entry(batch_index).or_default();
            selections.entry(client).or_default().push(item_index.into());
        }
    }

    /// Returns the results of the cascades that got a watcher, and drops all others once they expire.
    pub fn take_due(&mut self, now: Instant) -> Vec<(Peer, Attested<ExecutionResult>)> {
        let mut parts = Vec::new();
        for (batch_index, mut selections) in std::mem::take(&mut self.due) {
            selections.values_mut().for_each(|indexes| indexes.sort_unstable());
            let results = &self.batches[batch_index as usize];
            let split = super::split_batch(results, selections.values().map(Vec::as_slice));
            parts.extend(selections.keys().copied().zip(split));
        }
        if now >= self.expires_at && !self.batches.is_empty() {
            *self = Self::default();
        }
        parts
    }
}
