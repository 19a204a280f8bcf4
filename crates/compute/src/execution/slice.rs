//! Executes a bounded run of one process's entries.

use std::collections::VecDeque;

use veract_protocol::{HashedEntry, Slot};
use veract_vm::{Applied, HostError, Process, Vm};

use crate::delivery::{estimate_delivery_size, estimate_result_size};

/// A message that needs more fuel than this, about 0.1 ms, is executed again on a worker.
pub(super) const INLINE_ENTRY_FUEL: u64 = 500_000;
/// The host's cost of one entry or outbox message, in fuel.
pub(super) const MESSAGE_OVERHEAD_FUEL: u64 = 5_000;

/// A slice ends after the entry with which it reaches `total_fuel`, `output_bytes` or `growth_bytes`.
pub struct SliceLimits {
    /// The node-local budget of the first entry, and that of each later one.
    pub first_entry_fuel: u64,
    pub entry_fuel: u64,
    pub total_fuel: u64,
    pub output_bytes: usize,
    /// The memory that one slot may add; see [`Vm::apply_with_limits`].
    pub growth_bytes: usize,
}

pub enum SliceEnd {
    /// A limit was reached, or the next entry is not in the queue.
    Limit,
    /// The last executed slot is a checkpoint slot.
    Checkpoint,
    /// The next entry was not executed.
    Error(HostError),
}

pub struct Slice {
    pub end: SliceEnd,
    /// The fuel used, with the host's overhead.
    pub cost: u64,
    /// The highest cost of one slot: its fuel and its written chunks.
    pub peak_cost: u64,
}

impl Slice {
    /// Whether the process's next entries belong on a worker.
    pub fn is_slow(&self) -> bool {
        use HostError::{BudgetExceeded, GrowthExceeded};
        self.peak_cost > INLINE_ENTRY_FUEL
            || matches!(self.end, SliceEnd::Error(BudgetExceeded | GrowthExceeded))
    }
}

/// Applies entries from the front of `entries` to `state`, up to `last_slot`, and passes each to `sink`
/// with its cost on this host.
pub fn run_slice(
    vm: &Vm,
    state: &mut Process,
    entries: &mut VecDeque<HashedEntry>,
    last_slot: Slot,
    limits: &SliceLimits,
    mut sink: impl FnMut(HashedEntry, Applied, u64),
) -> Slice {
    let (mut cost, mut peak_cost, mut output_bytes) = (0, 0, 0);
    let max_state_bytes = state.resident_bytes().saturating_add(limits.growth_bytes);
    let end = loop {
        if cost >= limits.total_fuel
            || output_bytes >= limits.output_bytes
            || state.resident_bytes() > max_state_bytes
            || state.slot() >= last_slot
        {
            break SliceEnd::Limit;
        }
        let Some(entry) = entries.pop_front_if(|entry| entry.slot == state.slot() + 1) else {
            break SliceEnd::Limit;
        };
        let budget = if cost == 0 { limits.first_entry_fuel } else { limits.entry_fuel };
        let (applied, entry_cost) =
            match vm.apply_with_limits(state, &entry, budget, limits.growth_bytes) {
                Ok(output) => output,
                Err(error) => {
                    if error == HostError::BudgetExceeded {
                        cost += budget;
                    }
                    entries.push_front(entry);
                    break SliceEnd::Error(error);
                }
            };
        let is_checkpoint_slot = applied.is_checkpoint_slot;
        cost += entry_cost + MESSAGE_OVERHEAD_FUEL * (1 + applied.deliveries.len() as u64);
        peak_cost = entry_cost.max(peak_cost);
        output_bytes += estimate_result_size(&applied.result);
        output_bytes += applied
            .deliveries
            .iter()
            .map(|(_, delivery)| estimate_delivery_size(delivery))
            .sum::<usize>();
        sink(entry, applied, entry_cost);
        if is_checkpoint_slot {
            break SliceEnd::Checkpoint;
        }
    };
    Slice { end, cost, peak_cost }
}
