//! Relays attested results to the clients that watch their cascades.

mod early_results;
mod splitter;

use std::collections::BTreeMap;

use early_results::EarlyResults;
use foldhash::{HashMap, HashSet};
use smallvec::SmallVec;
pub use splitter::ResultParts;
use splitter::{Selections, Splitter};
use veract_protocol::{Attestable, Attested, CascadeId, ExecutionResult};
use veract_state_machine::{Instant, Peer};

use crate::window::Urgency;

/// Watches past these limits are ignored, and the client fetches the results itself.
const MAX_WATCHES_PER_CLIENT: usize = 200_000;
const MAX_WATCHES: usize = 2_000_000;
const MAX_WATCHERS_PER_CASCADE: usize = 8;

#[derive(Default)]
pub struct Relay {
    watchers: HashMap<CascadeId, SmallVec<[Peer; 1]>>,
    cascades: BTreeMap<Peer, HashSet<CascadeId>>,
    pub early_results: EarlyResults,
    pub splitter: Splitter,
}

impl Relay {
    pub fn cascade_count(&self) -> usize {
        self.watchers.len()
    }

    pub fn add_watch(&mut self, client: Peer, cascade: CascadeId) {
        let cascades = self.cascades.entry(client).or_default();
        if cascades.len() < MAX_WATCHES_PER_CLIENT && self.watchers.len() < MAX_WATCHES {
            let watchers = &mut self.watchers.entry(cascade).or_default();
            if watchers.len() < MAX_WATCHERS_PER_CASCADE && cascades.insert(cascade) {
                watchers.push(client);
                self.early_results.add_watch(client, cascade);
            }
        }
    }

    pub fn remove_watch(&mut self, client: Peer, cascade: CascadeId) {
        if let Some(cascades) = self.cascades.get_mut(&client) {
            cascades.remove(&cascade);
        }
        if let Some(watchers) = self.watchers.get_mut(&cascade) {
            watchers.retain(|watcher| *watcher != client);
            if watchers.is_empty() {
                self.watchers.remove(&cascade);
            }
        }
    }

    pub fn remove_client(&mut self, client: Peer) {
        for cascade in self.cascades.remove(&client).unwrap_or_default() {
            self.remove_watch(client, cascade);
        }
    }

    /// Queues each watching client's part of `results`, with the highest of that part's `urgencies`.
    /// `cascades` are those of the results.
    pub fn add_results(
        &mut self,
        now: Instant,
        results: Attested<ExecutionResult>,
        cascades: &[CascadeId],
        urgencies: &[Urgency],
    ) {
        self.early_results.add_results(now, &results, |id| !self.watchers.contains_key(id));
        let mut selections = BTreeMap::<Peer, (Vec<usize>, Urgency)>::new();
        // The cache misses of this short loop overlap.
        let watchers = Vec::from_iter(cascades.iter().map(|id| self.watchers.get(id)));
        let mut indexes = 0..0;
        for run in watchers.chunk_by(|left, right| left == right) {
            indexes = indexes.end..indexes.end + run.len();
            let urgency = urgencies[indexes.clone()].iter().copied().max().unwrap_or_default();
            for client in run[0].into_iter().flatten() {
                let (selection, highest_urgency) = selections.entry(*client).or_default();
                selection.extend(indexes.clone());
                *highest_urgency = urgency.max(*highest_urgency);
            }
        }
        if !selections.is_empty() {
            self.splitter.add_batch(Selections { results, clients: Vec::from_iter(selections) });
        }
    }
}

/// Returns one part of `results` for each list of ascending item indexes; none if the batch is malformed.
fn split_batch<'a>(
    results: &Attested<ExecutionResult>,
    selections: impl Iterator<Item = &'a [usize]>,
) -> Vec<Attested<ExecutionResult>> {
    let leaves = ExecutionResult::compute_leaves(results.batch.values());
    results.split(&leaves, selections).unwrap_or_default()
}
