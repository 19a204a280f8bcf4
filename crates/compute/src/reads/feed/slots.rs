//! The slots that slow or unfinished pages have executed. A retry continues after them, whatever its
//! range, size and nonce are.

use foldhash::HashMap;
use veract_packets::ProcessFilter;
use veract_protocol::{ExecutionResult, Hash, HashedEntry, ProcessId, Slot};

use super::slot_code::SlotCode;
use crate::delivery::estimate_result_size;

/// A search of fewer slots is repeated by each page.
const MIN_CACHED_EARLY_SLOTS: Slot = 16;
const MAX_CACHED_SPAWNS: usize = 4_096;

/// The log hash tells a slot from one of another history. The flag is whether the result is present,
/// so that a reader that excludes a slot does not replace the result that another needs.
type SlotKey = (ProcessId, Hash, bool);

#[derive(Clone)]
pub struct ExecutedSlot {
    key: SlotKey,
    pub code: Option<SlotCode>,
    /// `None` if `code` has excluded the slot from its page.
    pub result: Option<ExecutionResult>,
}

impl ExecutedSlot {
    pub fn new(code: Option<SlotCode>, result: ExecutionResult, filter: ProcessFilter) -> Self {
        let has_result = code.is_none_or(|code| code.is_match(filter));
        let key = (result.process, result.log_hash, has_result);
        Self { key, code, result: has_result.then_some(result) }
    }

    pub fn estimate_size(&self) -> usize {
        size_of::<(SlotKey, Self)>() + self.result.as_ref().map_or(0, estimate_result_size)
    }
}

#[derive(Default)]
struct Generation {
    slots: HashMap<SlotKey, ExecutedSlot>,
    byte_count: usize,
}

/// Each generation exceeds half the budget by at most the slots of one page.
#[derive(Default)]
pub struct SlotCache {
    /// The current generation comes first.
    generations: [Generation; 2],
    /// The number of slots before each first spawn that took a long search.
    early_slot_counts: HashMap<(ProcessId, Hash), Slot>,
    pub budget: usize,
    /// Set by each insertion and hit.
    pub is_used: bool,
}

impl SlotCache {
    pub fn count_bytes(&self) -> usize {
        self.generations.iter().map(|generation| generation.byte_count).sum()
    }

    pub fn find_slot(&mut self, entry: &HashedEntry) -> Option<&ExecutedSlot> {
        let slot = [true, false].into_iter().find_map(|has_result| {
            let key = (entry.process(), entry.log_hash(), has_result);
            self.generations.iter().find_map(|generation| generation.slots.get(&key))
        });
        self.is_used |= slot.is_some();
        slot
    }

    pub fn find_early_slot_count(&self, spawn: &HashedEntry) -> Option<Slot> {
        self.early_slot_counts.get(&(spawn.process(), spawn.log_hash())).copied()
    }

    pub fn insert_early_slot_count(&mut self, spawn: &HashedEntry, count: Slot) {
        if count < MIN_CACHED_EARLY_SLOTS {
            return;
        }
        if self.early_slot_counts.len() >= MAX_CACHED_SPAWNS {
            self.early_slot_counts.clear();
        }
        self.early_slot_counts.insert((spawn.process(), spawn.log_hash()), count);
    }

    /// Removes the executed slots, and returns them for the caller to free.
    pub fn take_slots(&mut self) -> impl Send + use<> {
        std::mem::take(&mut self.generations)
    }

    /// Returns the displaced slots, which the caller frees after it has released its lock.
    pub fn insert_slots(&mut self, slots: Vec<ExecutedSlot>) -> impl Sized + use<> {
        let is_full = self.generations[0].byte_count > self.budget / 2;
        let displaced = (is_full && !slots.is_empty()).then(|| {
            self.generations.swap(0, 1);
            std::mem::take(&mut self.generations[0])
        });
        let current = &mut self.generations[0];
        for slot in slots {
            self.is_used = true;
            current.byte_count += slot.estimate_size();
            let replaced = current.slots.insert(slot.key, slot);
            current.byte_count -= replaced.as_ref().map_or(0, ExecutedSlot::estimate_size);
        }
        displaced
    }
}
