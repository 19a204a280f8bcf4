//! Counts the replayed messages that have no slot yet. Compute units do not execute a held process, so
//! its log can describe any number of them. Like the units, the follower waits for their delivery.
//!
//! A process runs while any of three windows has room: its owner's, its queue's or its own. So what
//! holds one process suspends no other that the units may be running.

use std::collections::hash_map::Entry;

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;
use veract_protocol::{ProcessId, PublicKey, ShardId, Slot, limits::MAX_SENDS_PER_MESSAGE};

use crate::audit::{backlog::Queue, partition::Partition};

/// The undelivered messages of one owner in one partition. Held and running processes count separately.
const MAX_OWNER_COUNT: usize = 32_768;
/// Those of its running processes in one shard. Throttled and other processes count separately.
const MAX_QUEUE_COUNT: usize = MAX_SENDS_PER_MESSAGE;
/// Those of one running process. This window admits no slot that sends more.
pub(super) const MAX_PROCESS_COUNT: usize = 64;

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct SendWindow {
    pub owner: Option<PublicKey>,
    pub message_count: usize,
    /// The slot of the latest of them.
    pub last_slot: Slot,
}

/// The messages that a process may still send before a record in the lanes must depend on its next slot.
#[derive(Clone, Copy, Default)]
pub(super) struct Allowance {
    /// In the windows that it shares with other processes.
    pub shared_count: usize,
    pub own_count: usize,
}

/// The processes that share a window, besides their owner.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Sharing {
    /// By a pause or a rule on spawns.
    Held,
    Running,
    Queue {
        shard: ShardId,
        is_throttled: bool,
    },
}

/// Returns `Held` or `Queue`.
fn classify_source(partition: &Partition, source: ProcessId, owner: Option<PublicKey>) -> Sharing {
    let policy = partition.registry.policy();
    if !policy.has_restrictions() {
        return Sharing::Queue { shard: source.shard(), is_throttled: false };
    }
    let unreleased = partition.unreleased_slots.0.get(&source);
    if policy.is_paused(source, owner)
        || unreleased.is_some_and(|slots| slots.is_held(policy, source))
    {
        return Sharing::Held;
    }
    let mut queues = partition.runaway_slots.list_queues(policy, (source, owner), Slot::MAX);
    let is_throttled = queues.any(|queue| matches!(queue, Queue::Runaways(..)));
    Sharing::Queue { shard: source.shard(), is_throttled }
}

/// Iterates over the shared windows of a process of `class`, each with its size.
fn list_shared_windows(class: Sharing) -> impl Iterator<Item = (Sharing, usize)> {
    let windows = match class {
        Sharing::Held => [Some((class, MAX_OWNER_COUNT)), None],
        _ => [Some((Sharing::Running, MAX_OWNER_COUNT)), Some((class, MAX_QUEUE_COUNT))],
    };
    windows.into_iter().flatten()
}

#[derive(Default)]
pub(super) struct SendWindows {
    windows: HashMap<ProcessId, (SendWindow, Sharing)>,
    shared_counts: HashMap<(Option<PublicKey>, Sharing), usize>,
}

impl SendWindows {
    /// Counts the messages again, under the current policy of `partition`.
    pub fn apply_policy(&mut self, partition: &Partition) {
        for (source, window) in std::mem::take(self).list_windows() {
            self.add_messages(partition, source, window);
        }
    }

    /// `partition` is that of `source`.
    pub fn add_messages(
        &mut self,
        partition: &Partition,
        source: ProcessId,
        mut added: SendWindow,
    ) {
        if added.message_count > 0 {
            if let Some((window, class)) = self.windows.remove(&source) {
                self.subtract_count(window.owner, class, window.message_count);
                added.message_count += window.message_count;
                added.last_slot = added.last_slot.max(window.last_slot);
            }
            let class = classify_source(partition, source, added.owner);
            for (sharing, _) in list_shared_windows(class) {
                *self.shared_counts.entry((added.owner, sharing)).or_default() +=
                    added.message_count;
            }
            self.windows.insert(source, (added, class));
        }
    }

    fn subtract_count(&mut self, owner: Option<PublicKey>, class: Sharing, count: usize) {
        for (sharing, _) in list_shared_windows(class) {
            if let Entry::Occupied(mut total) = self.shared_counts.entry((owner, sharing)) {
                *total.get_mut() -= count;
                if *total.get() == 0 {
                    total.remove();
                }
            }
        }
    }

    /// Units release the slots of a process in order, so a delivery from the last one empties its window.
    pub fn record_delivery(&mut self, source: ProcessId, source_slot: Slot) {
        let Entry::Occupied(mut occupied) = self.windows.entry(source) else { return };
        let (window, class) = occupied.get_mut();
        let count = if source_slot >= window.last_slot { window.message_count } else { 1 };
        window.message_count -= count;
        let (owner, class) = (window.owner, *class);
        if window.message_count == 0 {
            occupied.remove();
        }
        self.subtract_count(owner, class, count);
    }

    pub fn get_allowance(
        &self,
        partition: &Partition,
        source: ProcessId,
        owner: Option<PublicKey>,
    ) -> Allowance {
        let class = classify_source(partition, source, owner);
        let free_counts = list_shared_windows(class).map(|(sharing, max_count)| {
            max_count
                .saturating_sub(self.shared_counts.get(&(owner, sharing)).map_or(0, |count| *count))
        });
        let own_count = match (class, self.windows.get(&source)) {
            (Sharing::Held, _) => 0,
            (_, found) => MAX_PROCESS_COUNT
                .saturating_sub(found.map_or(0, |(window, _)| window.message_count)),
        };
        Allowance { shared_count: free_counts.max().unwrap_or(0), own_count }
    }

    pub fn list_windows(&self) -> impl Iterator<Item = (ProcessId, SendWindow)> {
        self.windows.iter().map(|(source, (window, _))| (*source, *window))
    }
}
