//! Divides a full window between owners, then between the flows of each, then between the keys of each.

use std::{collections::hash_map::Entry, hash::Hash};

use foldhash::HashMap;
use veract_protocol::PublicKey;

use super::Flow;

/// The weight of a full window, whatever its limit.
const WINDOW_WEIGHT: usize = 1 << 24;
/// The keys of a flow that has used its share divide a reserve of one part in this many of it.
const SENDER_RESERVE_DIVISOR: usize = 8;

/// Who has opened a cascade.
pub struct Origin {
    flow: Flow,
    sender: PublicKey,
    /// Its part of the window at that time, in units of [`WINDOW_WEIGHT`].
    weight: usize,
}

impl Origin {
    pub fn new(flow: Flow, sender: PublicKey, limit: usize) -> Self {
        Self { flow, sender, weight: WINDOW_WEIGHT.div_ceil(limit) }
    }
}

/// The open cascades of all owners, or of one owner, flow or key.
#[derive(Clone, Copy, Default)]
struct Usage {
    count: usize,
    weight: usize,
    /// The number of owners, flows or keys on the next level that have any of them.
    member_count: usize,
}

impl Usage {
    /// Returns whether the cascade is the first.
    fn add_cascade(&mut self, weight: usize, is_new_member: bool) -> bool {
        (self.count, self.weight) = (self.count + 1, self.weight + weight);
        self.member_count += usize::from(is_new_member);
        self.count == 1
    }

    /// Returns whether the cascade was the last.
    fn remove_cascade(&mut self, weight: usize, is_last_of_member: bool) -> bool {
        (self.count, self.weight) = (self.count - 1, self.weight - weight);
        self.member_count -= usize::from(is_last_of_member);
        self.count == 0
    }

    /// Whether `factor` times this usage is below `window_count` windows of `limit`. Slow cascades reduce
    /// the limit, so those that were opened under a higher one count as their part of that.
    fn is_below(&self, factor: usize, window_count: usize, limit: usize) -> bool {
        self.count * factor < window_count * limit
            || self.weight * factor < window_count * WINDOW_WEIGHT
    }
}

/// Returns whether the cascade was the last of `key`, which is then removed.
fn reduce_usage<K: Eq + Hash>(
    usages: &mut HashMap<K, Usage>,
    key: K,
    weight: usize,
    is_last_of_member: bool,
) -> bool {
    let Entry::Occupied(mut entry) = usages.entry(key) else { return false };
    let is_last = entry.get_mut().remove_cascade(weight, is_last_of_member);
    if is_last {
        entry.remove();
    }
    is_last
}

/// The maps have only those that have an open cascade.
#[derive(Default)]
pub struct OpenCounts {
    all: Usage,
    owners: HashMap<PublicKey, Usage>,
    flows: HashMap<Flow, Usage>,
    senders: HashMap<(Flow, PublicKey), Usage>,
}

impl OpenCounts {
    pub fn total(&self) -> usize {
        self.all.count
    }

    pub fn add_cascade(&mut self, &Origin { flow, sender, weight }: &Origin) {
        let is_new = self.senders.entry((flow, sender)).or_default().add_cascade(weight, false);
        let is_new = self.flows.entry(flow).or_default().add_cascade(weight, is_new);
        let is_new = self.owners.entry(flow.owner).or_default().add_cascade(weight, is_new);
        self.all.add_cascade(weight, is_new);
    }

    pub fn remove_cascade(&mut self, &Origin { flow, sender, weight }: &Origin) {
        let is_last = reduce_usage(&mut self.senders, (flow, sender), weight, false);
        let is_last = reduce_usage(&mut self.flows, flow, weight, is_last);
        let is_last = reduce_usage(&mut self.owners, flow.owner, weight, is_last);
        self.all.remove_cascade(weight, is_last);
    }

    /// Owners share `limit` equally, and so do the flows of each. New flows and keys can take an owner
    /// to twice its share, which leaves a third `limit` for new owners.
    pub fn is_below_share(&self, flow: Flow, sender: PublicKey, limit: usize) -> bool {
        let owner_usage = self.owners.get(&flow.owner).copied().unwrap_or_default();
        let flow_usage = self.flows.get(&flow).copied().unwrap_or_default();
        let flow_divisor = owner_usage.member_count * self.all.member_count;
        let is_within_reserve = || {
            let sender_divisor = SENDER_RESERVE_DIVISOR * flow_usage.member_count * flow_divisor;
            let get_count = || self.senders.get(&(flow, sender)).map_or(0, |usage| usage.count);
            sender_divisor < limit && get_count() * sender_divisor < limit
        };
        self.all.is_below(1, 3, limit)
            && owner_usage.is_below(self.all.member_count, 2, limit)
            && (flow_usage.count * flow_divisor < limit || is_within_reserve())
    }
}
