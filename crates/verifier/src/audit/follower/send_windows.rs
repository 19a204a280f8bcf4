//! Counts the replayed messages that have no slot yet. Compute units do not execute a held process, so
//! its log can describe any number of them. Like the units, the follower waits for their delivery.

use std::collections::hash_map::Entry;

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;
use veract_protocol::{ProcessId, PublicKey, Registry, Slot};

/// With this many undelivered messages of one owner in one partition, its processes there are replayed
/// only as far as a record in the lanes depends on them. Paused and running processes count separately.
const MAX_UNDELIVERED_COUNT: usize = 32_768;

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct SendWindow {
    pub owner: Option<PublicKey>,
    pub message_count: usize,
    /// The slot of the latest of them.
    pub last_slot: Slot,
}

/// An owner, and whether the process is paused.
type CountKey = (Option<PublicKey>, bool);

fn build_count_key(registry: &Registry, source: ProcessId, owner: Option<PublicKey>) -> CountKey {
    (owner, registry.policy().is_paused(source, owner))
}

pub(super) struct SendWindows {
    /// Its policy decides the keys of `owner_counts`.
    registry: Registry,
    windows: HashMap<ProcessId, SendWindow>,
    owner_counts: HashMap<CountKey, usize>,
}

impl SendWindows {
    pub fn new(registry: Registry) -> Self {
        Self { registry, windows: HashMap::default(), owner_counts: HashMap::default() }
    }

    /// Counts the messages again if `registry` has another version of the policy.
    pub fn apply_policy(&mut self, registry: &Registry) {
        if registry.policy().version() != self.registry.policy().version() {
            let previous = std::mem::replace(self, Self::new(registry.clone()));
            previous.list_windows().for_each(|(source, window)| self.add_messages(source, window));
        }
    }

    pub fn add_messages(&mut self, source: ProcessId, added: SendWindow) {
        if added.message_count > 0 {
            let window =
                self.windows.entry(source).or_insert(SendWindow { message_count: 0, ..added });
            window.message_count += added.message_count;
            window.last_slot = window.last_slot.max(added.last_slot);
            let key = build_count_key(&self.registry, source, window.owner);
            *self.owner_counts.entry(key).or_default() += added.message_count;
        }
    }

    /// Units release the slots of a process in order, so a delivery from the last one empties its window.
    pub fn record_delivery(&mut self, source: ProcessId, source_slot: Slot) {
        let Entry::Occupied(mut occupied) = self.windows.entry(source) else { return };
        let window = occupied.get_mut();
        let count = if source_slot >= window.last_slot { window.message_count } else { 1 };
        window.message_count -= count;
        let key = build_count_key(&self.registry, source, window.owner);
        if let Entry::Occupied(mut total) = self.owner_counts.entry(key) {
            *total.get_mut() -= count;
            if *total.get() == 0 {
                total.remove();
            }
        }
        if window.message_count == 0 {
            occupied.remove();
        }
    }

    /// Returns the further messages that `source` and the processes which count with it may send.
    pub fn get_allowance(&self, source: ProcessId, owner: Option<PublicKey>) -> usize {
        let key = build_count_key(&self.registry, source, owner);
        MAX_UNDELIVERED_COUNT.saturating_sub(self.owner_counts.get(&key).copied().unwrap_or(0))
    }

    pub fn list_windows(&self) -> impl Iterator<Item = (ProcessId, SendWindow)> {
        self.windows.iter().map(|(source, window)| (*source, *window))
    }
}
