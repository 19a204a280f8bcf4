//! The entries and results of the latest executed slots.
//!
//! Every slot is inserted and few are read, so they are kept encoded, in generations that are
//! evicted whole and reused. An insertion then allocates nothing and updates a small table.

use std::{collections::VecDeque, hash::BuildHasher};

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::{HashMap, quality::RandomState};
use veract_protocol::{Entry, ExecutionResult, HashedEntry, Parent, ProcessId, SECOND, Slot};
use veract_state_machine::Instant;

/// A generation takes at most this part of the budget.
const MIN_GENERATION_COUNT: usize = 16;
const MAX_GENERATION_BYTES: usize = 8 << 20;
/// The capacity of a table of 256 KiB. It is reserved in advance, so no insertion rehashes.
const MAX_GENERATION_SLOTS: usize = 14_336;
/// The size charged for a slot's row in [`Generation::offsets`].
const ROW_BYTES: usize = 32;
/// A generation this old is evicted even within the budget. Clients ask for late results sooner.
const RETENTION_PERIOD: u64 = 5 * SECOND;

#[derive(Default)]
struct Generation {
    /// The encoded result, origin and entry of each slot.
    bytes: Vec<u8>,
    /// By the hash of the process and slot.
    offsets: HashMap<u64, usize>,
    closed_at: Instant,
}

impl Generation {
    fn get_size(&self) -> usize {
        self.bytes.len() + ROW_BYTES * self.offsets.len()
    }
}

/// A first-in, first-out cache with a byte budget.
#[derive(Default)]
pub struct RecentSlots {
    hasher: RandomState,
    current: Generation,
    /// Newest first.
    older: VecDeque<Generation>,
    pub budget: usize,
}

impl RecentSlots {
    /// Returns the result of a slot and its origin.
    pub fn get_result(
        &self,
        process: ProcessId,
        slot: Slot,
    ) -> Option<(ExecutionResult, Option<Parent>)> {
        self.find_slot(process, slot).map(|(result, mut bytes)| (result, decode_prefix(&mut bytes)))
    }

    pub fn get_entry(&self, process: ProcessId, slot: Slot) -> Option<HashedEntry> {
        let (result, mut bytes) = self.find_slot(process, slot)?;
        let (_, entry): (Option<Parent>, Entry) = decode_prefix(&mut bytes);
        Some(HashedEntry::with_message_id(entry, result.message_id))
    }

    pub fn insert_slot(
        &mut self,
        entry: &HashedEntry,
        result: &ExecutionResult,
        origin: Option<Parent>,
        read_clock: impl FnOnce() -> Instant,
    ) {
        if self.current.get_size() >= self.get_generation_bytes()
            || self.current.offsets.len() >= MAX_GENERATION_SLOTS
        {
            self.start_generation(read_clock());
        }
        let Generation { bytes, offsets, .. } = &mut self.current;
        offsets.insert(self.hasher.hash_one((result.process, result.slot)), bytes.len());
        (result, origin, entry).serialize(bytes).expect("writing to a vector cannot fail");
    }

    pub fn remove_process(&mut self, process: ProcessId) {
        for Generation { bytes, offsets, .. } in self.older.iter_mut().chain([&mut self.current]) {
            offsets.retain(|_, offset| {
                decode_prefix::<ExecutionResult>(&mut &bytes[*offset..]).process != process
            });
        }
    }

    fn get_generation_bytes(&self) -> usize {
        MAX_GENERATION_BYTES.min(self.budget / MIN_GENERATION_COUNT)
    }

    /// Evicts the generations that are too old or exceed the budget, and reuses the last of them.
    fn start_generation(&mut self, now: Instant) {
        let (generation_bytes, slot_count) =
            (self.get_generation_bytes(), self.current.offsets.len());
        self.older.push_front(Generation { closed_at: now, ..std::mem::take(&mut self.current) });
        let mut byte_count: usize = self.older.iter().map(Generation::get_size).sum();
        while let Some(oldest) = self.older.pop_back_if(|oldest| {
            byte_count + generation_bytes > self.budget || oldest.closed_at + RETENTION_PERIOD < now
        }) {
            byte_count -= oldest.get_size();
            self.current = oldest;
        }
        self.current.offsets.clear();
        self.current.offsets.reserve(slot_count);
        self.current.bytes.clear();
        // The margin holds the slot that crosses the limit, which would otherwise double the buffer.
        let capacity = generation_bytes + generation_bytes / 16;
        self.current.bytes.shrink_to(capacity);
        self.current.bytes.reserve_exact(capacity);
    }

    /// Returns the result of a slot, and bytes that start with its origin and entry.
    fn find_slot(&self, process: ProcessId, slot: Slot) -> Option<(ExecutionResult, &[u8])> {
        let hash = self.hasher.hash_one((process, slot));
        [&self.current].into_iter().chain(&self.older).find_map(|generation| {
            let mut bytes = &generation.bytes[*generation.offsets.get(&hash)?..];
            let result: ExecutionResult = decode_prefix(&mut bytes);
            ((result.process, result.slot) == (process, slot)).then_some((result, bytes))
        })
    }
}

fn decode_prefix<T: BorshDeserialize>(bytes: &mut &[u8]) -> T {
    T::deserialize(bytes).expect("insert_slot encoded these bytes")
}
