//! The queues in which loads wait. Owners take turns in each.

use std::collections::{BTreeSet, VecDeque};

use foldhash::HashMap;
use veract_protocol::{Hash, ProcessId, Slot};

use super::{OwnerKey, ProcessKey};
use crate::log_tails::ReplayStart;

/// One in this many loads goes to recovery while live traffic also waits.
const RECOVERY_LOAD_PERIOD: usize = 4;
/// An owner may run this many loads although other owners have reached the concurrency limit.
const RESERVED_LOADS_PER_OWNER: usize = 4;

/// Fetches the state before `next_slot` if `needs_state`, and a prefix of `next_slot..=gap_end`.
pub struct Load {
    pub key: ProcessKey,
    /// The owner in whose turn it runs.
    pub owner: OwnerKey,
    pub process: ProcessId,
    pub needs_state: bool,
    pub next_slot: Slot,
    pub gap_end: Slot,
    /// The certified log hash at `gap_end`, if it is known.
    pub end_hash: Option<Hash>,
    /// Whether `end_hash` comes from a tentative entry instead.
    pub is_tentative: bool,
    /// The log up to `gap_end`, if it was prefetched.
    pub start: ReplayStart,
}

impl Load {
    pub fn estimate_size(&self) -> usize {
        let base_bytes = self.start.base.as_ref().map_or(0, |base| base.state.resident_bytes());
        let entry_sizes = self.start.entries.iter().map(|entry| entry.message.estimate_size());
        base_bytes + entry_sizes.sum::<usize>()
    }
}

/// The items of one owner.
pub trait Backlog: Default {
    type Item;

    fn pop_item(&mut self) -> Option<Self::Item>;
}

impl<T> Backlog for VecDeque<T> {
    type Item = T;

    fn pop_item(&mut self) -> Option<T> {
        self.pop_front()
    }
}

/// Processes that need a load.
#[derive(Default)]
pub struct WaitingLoads {
    /// Processes with new entries, in order of arrival.
    live: VecDeque<ProcessKey>,
    /// Those whose entry starts a cascade. They come last, so that a cascade waits in a long queue
    /// once and not at each hop.
    starting: VecDeque<ProcessKey>,
    /// Processes that only recovery needs. The other members have usually done their work.
    recovery: BTreeSet<ProcessKey>,
    started_count: usize,
}

impl WaitingLoads {
    pub fn load_count(&self) -> usize {
        self.live.len() + self.starting.len() + self.recovery.len()
    }

    pub fn recovery_count(&self) -> usize {
        self.recovery.len()
    }

    pub fn push_load(&mut self, key: ProcessKey, is_live: bool) {
        match is_live {
            true => self.live.push_back(key),
            false => _ = self.recovery.insert(key),
        }
    }

    pub fn push_starting_load(&mut self, key: ProcessKey) {
        self.starting.push_back(key);
    }

    pub fn has_only_starting_loads(&self) -> bool {
        self.load_count() > 0 && self.load_count() == self.starting.len()
    }

    pub fn pop_live_load(&mut self) -> Option<ProcessKey> {
        self.live.pop_front()
    }

    /// Turns a recovery load of `key` into a live one.
    pub fn promote_load(&mut self, key: ProcessKey) {
        if self.recovery.remove(&key) {
            self.live.push_back(key);
        }
    }
}

impl Backlog for WaitingLoads {
    /// A process, and whether its load is live.
    type Item = (ProcessKey, bool);

    fn pop_item(&mut self) -> Option<Self::Item> {
        let is_recovery_turn = self.started_count.is_multiple_of(RECOVERY_LOAD_PERIOD);
        let live = if self.live.is_empty() { &mut self.starting } else { &mut self.live };
        let is_live = self.recovery.is_empty() || !(is_recovery_turn || live.is_empty());
        let key = if is_live { live.pop_front() } else { self.recovery.pop_first() }?;
        self.started_count += 1;
        Some((key, is_live))
    }
}

/// Serves the backlogs of owners round-robin.
#[derive(Default)]
pub struct TurnQueue<B> {
    backlogs: HashMap<OwnerKey, B>,
    /// The keys of `backlogs`.
    rotation: VecDeque<OwnerKey>,
}

impl<B: Backlog> TurnQueue<B> {
    pub fn open_backlog(&mut self, owner: OwnerKey) -> &mut B {
        self.backlogs.entry(owner).or_insert_with(|| {
            self.rotation.push_back(owner);
            B::default()
        })
    }

    pub fn find_backlog(&mut self, owner: OwnerKey) -> Option<&mut B> {
        self.backlogs.get_mut(&owner)
    }

    /// Whether [`Self::pop_item`] has found every backlog empty.
    pub fn is_empty(&self) -> bool {
        self.rotation.is_empty()
    }

    /// In unspecified order.
    pub fn backlogs(&self) -> impl Iterator<Item = (&OwnerKey, &B)> {
        self.backlogs.iter()
    }

    /// Returns the next item of the next owner that `is_eligible`. The others keep their turn.
    pub fn pop_item(&mut self, is_eligible: impl Fn(OwnerKey, &B) -> bool) -> Option<B::Item> {
        loop {
            let index = self
                .rotation
                .iter()
                .position(|owner| is_eligible(*owner, &self.backlogs[owner]))?;
            let owner = self.rotation.remove(index)?;
            if let Some(item) = self.backlogs.get_mut(&owner)?.pop_item() {
                self.rotation.push_back(owner);
                return Some(item);
            }
            self.backlogs.remove(&owner);
        }
    }
}

/// A number for each owner, with their sum.
#[derive(Default)]
pub struct OwnerCounts {
    counts: HashMap<OwnerKey, usize>,
    pub total: usize,
}

impl OwnerCounts {
    pub fn get_count(&self, owner: OwnerKey) -> usize {
        self.counts.get(&owner).copied().unwrap_or(0)
    }

    pub fn increment_count(&mut self, owner: OwnerKey) {
        *self.counts.entry(owner).or_default() += 1;
        self.total += 1;
    }

    pub fn decrement_count(&mut self, owner: OwnerKey) {
        match self.get_count(owner) {
            1 => self.counts.remove(&owner),
            count => self.counts.insert(owner, count - 1),
        };
        self.total -= 1;
    }
}

/// Planned loads of one kind, and the limit on how many of them run.
#[derive(Default)]
pub struct LoadPool {
    queue: TurnQueue<VecDeque<Load>>,
    pub queued_count: usize,
    pub queued_bytes: usize,
    active: OwnerCounts,
}

impl LoadPool {
    pub fn load_count(&self) -> usize {
        self.queued_count + self.active.total
    }

    pub fn push_load(&mut self, load: Load) {
        self.queued_count += 1;
        self.queued_bytes += load.estimate_size();
        self.queue.open_backlog(load.owner).push_back(load);
    }

    /// Starts a load if fewer than `limit` run. Up to `reserve` more go to owners that run few, so
    /// that one owner's slow replays do not block the others.
    pub fn start_load(&mut self, limit: usize, reserve: usize) -> Option<Load> {
        let active = &self.active;
        if active.total >= limit + reserve {
            return None;
        }
        let load = self.queue.pop_item(|owner, _| {
            active.total < limit || active.get_count(owner) < RESERVED_LOADS_PER_OWNER
        })?;
        self.queued_count -= 1;
        self.queued_bytes -= load.estimate_size();
        self.active.increment_count(load.owner);
        Some(load)
    }

    pub fn finish_load(&mut self, owner: OwnerKey) {
        self.active.decrement_count(owner);
    }
}
