//! The entries and results of the latest executed slots.

use std::collections::VecDeque;

use foldhash::HashMap;
use veract_protocol::{ExecutionResult, HashedEntry, ProcessId, Slot};

use crate::delivery::estimate_result_size;

type ExecutedSlot = (HashedEntry, ExecutionResult);

/// A first-in, first-out cache with a byte budget.
#[derive(Default)]
pub struct RecentSlots {
    slots: VecDeque<ExecutedSlot>,
    /// The number of each cached slot, counted over all that were ever inserted.
    numbers: HashMap<(ProcessId, Slot), usize>,
    removed_count: usize,
    byte_count: usize,
    pub budget: usize,
}

impl RecentSlots {
    pub fn get_slot(&self, process: ProcessId, slot: Slot) -> Option<&ExecutedSlot> {
        self.slots.get(self.numbers.get(&(process, slot))? - self.removed_count)
    }

    pub fn insert_slot(&mut self, executed: ExecutedSlot) {
        self.byte_count += estimate_size(&executed);
        while self.byte_count > self.budget
            && let Some(oldest) = self.slots.pop_front()
        {
            self.numbers.remove(&(oldest.1.process, oldest.1.slot));
            self.byte_count -= estimate_size(&oldest);
            self.removed_count += 1;
        }
        self.numbers
            .insert((executed.1.process, executed.1.slot), self.removed_count + self.slots.len());
        self.slots.push_back(executed);
    }

    pub fn remove_process(&mut self, process: ProcessId) {
        self.numbers.retain(|(other, _), _| *other != process);
    }
}

fn estimate_size((entry, result): &ExecutedSlot) -> usize {
    entry.message.estimate_size() + estimate_result_size(result)
}
