//! Relays attested results to the clients that watch their cascades.

use std::collections::BTreeMap;

use foldhash::{HashMap, HashSet};
use smallvec::SmallVec;
use veract_machine::Peer;
use veract_protocol::{Attestable, Attested, CascadeId, ExecutionResult};

use crate::window::Urgency;

/// Watches past these limits are ignored, and the client fetches the results itself.
const MAX_WATCHES_PER_CLIENT: usize = 200_000;
const MAX_WATCHES: usize = 2_000_000;
const MAX_WATCHERS_PER_CASCADE: usize = 8;

#[derive(Default)]
pub struct Relay {
    watchers: HashMap<CascadeId, SmallVec<[Peer; 1]>>,
    cascades: BTreeMap<Peer, HashSet<CascadeId>>,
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

    /// Returns each watching client's part of `results`, with the highest of that part's `urgencies`.
    pub fn split_results(
        &self,
        results: Attested<ExecutionResult>,
        urgencies: &[Urgency],
    ) -> Vec<(Peer, Urgency, Attested<ExecutionResult>)> {
        let get_watchers = |result: &ExecutionResult| {
            self.watchers.get(&result.cascade).map_or(&[][..], SmallVec::as_slice)
        };
        let mut result_counts = BTreeMap::<Peer, (usize, Urgency)>::new();
        for (result, &urgency) in results.batch.values().zip(urgencies) {
            for client in get_watchers(result) {
                let (count, highest_urgency) = result_counts.entry(*client).or_default();
                (*count, *highest_urgency) = (*count + 1, urgency.max(*highest_urgency));
            }
        }

        match result_counts.first_key_value() {
            None => return Vec::new(),
            // Results are public, and forwarding the whole batch saves hashing it.
            Some((client, (count, urgency)))
                if result_counts.len() == 1 && 2 * count >= results.batch.items.len() =>
            {
                return vec![(*client, *urgency, results)];
            }
            Some(_) => {}
        }
        let leaves = ExecutionResult::compute_leaves(results.batch.values());
        let indexed = results.to_item_indexes();
        let select_results = |(client, (_, urgency))| {
            let select = |index: &usize| {
                let (_, result) = &results.batch.items[*index];
                get_watchers(result).contains(&client).then(|| result.clone())
            };
            Some((client, urgency, indexed.filter_map(|index| leaves[*index], select)?))
        };
        result_counts.into_iter().filter_map(select_results).collect()
    }
}
