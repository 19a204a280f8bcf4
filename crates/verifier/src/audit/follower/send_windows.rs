//! Counts the replayed messages that have no slot yet. Compute units do not execute a held process, so
//! its log can describe any number of them. Like the units, the follower waits for their delivery.

use std::collections::hash_map::Entry;

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;
use veract_protocol::{ProcessId, PublicKey, Slot};

/// With this many undelivered messages of one owner in one partition, its processes there are replayed
/// only as far as a record in the lanes depends on them.
const MAX_UNDELIVERED_COUNT: usize = 32_768;

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct SendWindow {
    pub owner: Option<PublicKey>,
    pub message_count: usize,
    /// The slot of the latest of them.
    pub last_slot: Slot,
}

#[derive(Default)]
pub(super) struct SendWindows {
    windows: HashMap<ProcessId, SendWindow>,
    owner_counts: HashMap<Option<PublicKey>, usize>,
}

impl SendWindows {
    pub fn add_messages(&mut self, source: ProcessId, added: SendWindow) {
        if added.message_count > 0 {
            let window =
                self.windows.entry(source).or_insert(SendWindow { message_count: 0, ..added });
            window.message_count += added.message_count;
            window.last_slot = window.last_slot.max(added.last_slot);
            *self.owner_counts.entry(window.owner).or_default() += added.message_count;
        }
    }

    /// Units release the slots of a process in order, so a delivery from the last one empties its window.
    pub fn record_delivery(&mut self, source: ProcessId, source_slot: Slot) {
        let Entry::Occupied(mut occupied) = self.windows.entry(source) else { return };
        let window = occupied.get_mut();
        let count = if source_slot >= window.last_slot { window.message_count } else { 1 };
        window.message_count -= count;
        if let Entry::Occupied(mut total) = self.owner_counts.entry(window.owner) {
            *total.get_mut() -= count;
            if *total.get() == 0 {
                total.remove();
            }
        }
        if window.message_count == 0 {
            occupied.remove();
        }
    }

    /// Returns the further messages that the processes of `owner` may send.
    pub fn get_allowance(&self, owner: Option<PublicKey>) -> usize {
        MAX_UNDELIVERED_COUNT.saturating_sub(self.owner_counts.get(&owner).copied().unwrap_or(0))
    }

    pub fn list_windows(&self) -> impl Iterator<Item = (ProcessId, SendWindow)> {
        self.windows.iter().map(|(source, window)| (*source, *window))
    }
}
