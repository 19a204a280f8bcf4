//! The states that follow from entries which are not certified yet.

use std::collections::VecDeque;

use smallvec::SmallVec;
use veract_protocol::{GenerationNumber, HashedEntry, Premise};
use veract_vm::{Applied, Process};

use super::{
    record::ProcessRecord,
    slice::{Slice, SliceEnd},
};
use crate::delivery::estimate_delivery_size;

/// A process whose forks may hold this much memory waits for certificates.
const MAX_FORK_BYTES: usize = 128 << 20;
/// A slot's cost beyond its fuel is 1,000 for each written chunk, which may copy 16 KiB.
const COPIED_BYTES_PER_WRITE_COST: usize = 16;

/// Consecutive slots of one process and one block, executed before their certification.
pub struct SpeculativeFork {
    pub premise: Premise,
    /// The state after the last of `slots`.
    pub state: Process,
    pub slots: SmallVec<[SpeculativeSlot; 1]>,
    pub slice: Slice,
    /// The running totals of the process's forks before and after this one.
    start: ForkTotals,
    end: ForkTotals,
}

#[derive(Clone, Copy, Default)]
struct ForkTotals {
    delivery_bytes: usize,
    state_bytes: usize,
    spawning_slot_count: usize,
}

pub struct SpeculativeSlot {
    pub applied: Applied,
    /// Whether the deliveries were sent with the premise.
    pub is_sent: bool,
}

impl SpeculativeFork {
    /// Accounts for the execution of one slot on `state`, whose cost on this host was `cost`.
    pub fn add_usage(&mut self, applied: &Applied, cost: u64) {
        self.slice.peak_cost = cost.max(self.slice.peak_cost);
        if applied.is_checkpoint_slot {
            self.slice.end = SliceEnd::Checkpoint;
        }
        let write_cost = cost.saturating_sub(applied.result.outcome.fuel_used) as usize;
        // A fork copies each chunk once.
        self.end.state_bytes = (self.end.state_bytes + write_cost * COPIED_BYTES_PER_WRITE_COST)
            .min(self.start.state_bytes + self.state.resident_bytes());
        let sizes = applied.deliveries.iter().map(|(_, item)| estimate_delivery_size(item));
        self.end.delivery_bytes += sizes.sum::<usize>();
        let has_spawn = applied.deliveries.iter().any(|(_, item)| item.body.spawn().is_some());
        self.end.spawning_slot_count += usize::from(has_spawn);
    }
}

impl ProcessRecord {
    /// Removes the oldest fork, and returns it if it holds exactly the next certified entries.
    pub fn take_confirmed_fork(&mut self) -> Option<SpeculativeFork> {
        let fork = self.forks.pop_front()?;
        // A log hash covers its slot and every earlier entry.
        let last_entry = self.queue.get(fork.slots.len() - 1);
        let is_confirmed = last_entry
            .is_some_and(|entry| entry.log_hash() == fork.state.log_hash())
            && self.next_slot + fork.slots.len() as u64 == fork.state.slot() + 1;
        if !is_confirmed || self.forks.is_empty() {
            self.forks = VecDeque::new();
        }
        is_confirmed.then_some(fork)
    }

    /// Drops the forks of earlier generations from the slot of `entry` on, whose blocks are void.
    /// Returns whether there were any.
    pub fn drop_void_forks(&mut self, generation: GenerationNumber, entry: &HashedEntry) -> bool {
        let is_void = |fork: &mut SpeculativeFork| {
            fork.premise.generation < generation && fork.state.slot() >= entry.slot
        };
        std::iter::from_fn(|| self.forks.pop_back_if(is_void)).count() > 0
    }

    /// Returns the size of the deliveries in the forks, and in `open`, which continues them.
    pub fn count_fork_delivery_bytes(&self, open: &SpeculativeFork) -> usize {
        open.end.delivery_bytes - self.forks.front().unwrap_or(open).start.delivery_bytes
    }

    /// Whether a slot of the forks, or of `open`, which continues them, has sent a spawn.
    pub fn has_fork_spawn(&self, open: &SpeculativeFork) -> bool {
        open.end.spawning_slot_count > self.forks.front().unwrap_or(open).start.spawning_slot_count
    }

    /// Returns the latest state, if `entry` continues it and the forks may grow.
    pub fn find_fork_base(&self, entry: &HashedEntry) -> Option<&Process> {
        let certified = &self.snapshot.as_ref()?.state;
        let ends = self.forks.front().zip(self.forks.back());
        let (latest, byte_count) = ends.map_or((certified, 0), |(first, last)| {
            (&last.state, last.end.state_bytes - first.start.state_bytes)
        });
        (entry.previous == latest.log_hash() && byte_count < MAX_FORK_BYTES).then_some(latest)
    }

    /// Returns the fork that `entry` of the block `premise` extends; `None` if no state precedes it.
    pub fn open_fork(&mut self, premise: Premise, entry: &HashedEntry) -> Option<SpeculativeFork> {
        let base = self.find_fork_base(entry)?;
        let is_open = |fork: &SpeculativeFork| {
            fork.premise == premise && matches!(fork.slice.end, SliceEnd::Limit)
        };
        match self.forks.back().is_some_and(is_open) {
            true => self.forks.pop_back(),
            false => Some(self.create_fork(premise, base.fork())),
        }
    }

    /// Returns a fork without slots that follows the last one.
    pub fn create_fork(&self, premise: Premise, state: Process) -> SpeculativeFork {
        let totals = self.forks.back().map(|fork| fork.end).unwrap_or_default();
        let slice = Slice { end: SliceEnd::Limit, cost: 0, peak_cost: 0 };
        let slots = SmallVec::new();
        SpeculativeFork { premise, state, slots, slice, start: totals, end: totals }
    }

    pub fn push_fork(&mut self, fork: SpeculativeFork) {
        if !fork.slots.is_empty() {
            // Most processes have one fork at a time.
            self.forks.reserve_exact(self.forks.is_empty().into());
            self.forks.push_back(fork);
        }
    }
}
