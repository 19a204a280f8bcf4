//! The entries and results of the latest executed slots.
//!
//! Every slot is inserted and few are read, so they are kept encoded, in generations that are
//! evicted whole. An insertion then allocates nothing and updates a table that is in the CPU cache.

use std::collections::VecDeque;

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;
use veract_protocol::{Entry, ExecutionResult, HashedEntry, ProcessId, Slot};

/// A generation takes this part of the budget. A lookup searches up to this many tables.
const GENERATION_COUNT: usize = 16;
/// The size charged for a slot's row in [`Generation::offsets`].
const ROW_BYTES: usize = 64;

#[derive(Default)]
struct Generation {
    /// The encoded result and entry of each slot.
    bytes: Vec<u8>,
    offsets: HashMap<(ProcessId, Slot), usize>,
}

impl Generation {
    fn get_size(&self) -> usize {
        self.bytes.len() + ROW_BYTES * self.offsets.len()
    }
}

/// A first-in, first-out cache with a byte budget.
#[derive(Default)]
pub struct RecentSlots {
    current: Generation,
    /// Newest first.
    older: VecDeque<Generation>,
    pub budget: usize,
}

impl RecentSlots {
    pub fn get_result(&self, process: ProcessId, slot: Slot) -> Option<ExecutionResult> {
        self.decode_slot(process, slot)
    }

    pub fn get_entry(&self, process: ProcessId, slot: Slot) -> Option<HashedEntry> {
        let (result, entry): (ExecutionResult, Entry) = self.decode_slot(process, slot)?;
        Some(HashedEntry::with_message_id(entry, result.message_id))
    }

    pub fn insert_slot(&mut self, entry: &HashedEntry, result: &ExecutionResult) {
        if self.current.get_size() >= self.budget / GENERATION_COUNT {
            self.start_generation();
        }
        let Generation { bytes, offsets } = &mut self.current;
        offsets.insert((result.process, result.slot), bytes.len());
        (result, entry).serialize(bytes).expect("writing to a vector cannot fail");
    }

    pub fn remove_process(&mut self, process: ProcessId) {
        for generation in self.older.iter_mut().chain([&mut self.current]) {
            generation.offsets.retain(|(other, _), _| *other != process);
        }
    }

    /// Evicts generations until a new one fits the budget, and reuses the memory of the last.
    fn start_generation(&mut self) {
        let generation_bytes = self.budget / GENERATION_COUNT;
        self.older.push_front(std::mem::take(&mut self.current));
        let mut byte_count: usize = self.older.iter().map(Generation::get_size).sum();
        while byte_count + generation_bytes > self.budget
            && let Some(oldest) = self.older.pop_back()
        {
            byte_count -= oldest.get_size();
            self.current = oldest;
        }
        self.current.offsets.clear();
        self.current.bytes.clear();
        // The margin holds the slot that crosses the limit, which would otherwise double the buffer.
        let capacity = generation_bytes + generation_bytes / 16;
        self.current.bytes.shrink_to(capacity);
        self.current.bytes.reserve_exact(capacity);
    }

    /// Decodes a prefix of the slot's encoding.
    fn decode_slot<T: BorshDeserialize>(&self, process: ProcessId, slot: Slot) -> Option<T> {
        let mut generations = [&self.current].into_iter().chain(&self.older);
        let mut bytes = generations.find_map(|generation| {
            Some(&generation.bytes[*generation.offsets.get(&(process, slot))?..])
        })?;
        Some(T::deserialize(&mut bytes).expect("insert_slot encoded these bytes"))
    }
}
