//! Executes entries before their block is certified, so that the next hop overlaps the commit.
//!
//! Speculation runs on forks, and its only visible effect is an attestation of each outbox message
//! with the block as its premise. Results, reads, timers, cursors and checkpoints see a fork only
//! after certified entries with the same log hashes have arrived, so a lost block needs no rollback.

use std::collections::VecDeque;

use smallvec::SmallVec;
use veract_machine::Instant;
use veract_protocol::{HashedEntry, Height, Premise};
use veract_vm::{Applied, Process};

use super::{
    Executor, ProcessKey,
    cache_hints::{RECORD_PREFETCH_COUNT, STATE_PREFETCH_DISTANCE},
    record::ProcessRecord,
    running::{FLUSH_FUEL, INLINE_ENTRY_FUEL},
    slice::{MESSAGE_OVERHEAD_FUEL, Slice, SliceEnd},
};
use crate::delivery::estimate_delivery_size;

/// Speculative sends bypass the channel windows. A process with this many bytes of unconfirmed
/// deliveries therefore waits for certificates.
const MAX_UNCONFIRMED_BYTES: usize = 4 << 20;
/// A process whose forks may hold this much memory waits for certificates.
const MAX_FORK_BYTES: usize = 128 << 20;
/// A slot's cost beyond its fuel is 1,000 for each written chunk, which may copy 16 KiB.
const COPIED_BYTES_PER_WRITE_COST: usize = 16;

/// Consecutive slots of one process and one block, executed before their certification.
pub struct SpeculativeFork {
    premise: Premise,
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
}

pub struct SpeculativeSlot {
    pub applied: Applied,
    /// Whether the deliveries were sent with the premise.
    pub is_sent: bool,
}

/// Uncertified entries whose predecessors are not executed yet, in log order.
pub type WaitingEntries = VecDeque<(Premise, HashedEntry)>;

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
    fn drop_void_forks(&mut self, generation: u64, entry: &HashedEntry) -> bool {
        let is_void = |fork: &mut SpeculativeFork| {
            fork.premise.generation < generation && fork.state.slot() >= entry.slot
        };
        std::iter::from_fn(|| self.forks.pop_back_if(is_void)).count() > 0
    }

    /// Returns the running totals before the first fork, or before `open` if there is no other.
    fn get_start_totals(&self, open: &SpeculativeFork) -> ForkTotals {
        self.forks.front().unwrap_or(open).start
    }

    /// Returns the fork that `entry` of the block `premise` extends; `None` if no state precedes it.
    fn open_fork(&mut self, premise: Premise, entry: &HashedEntry) -> Option<SpeculativeFork> {
        let certified = &self.snapshot.as_ref()?.state;

        let latest = self.forks.back().map_or(certified, |fork| &fork.state);
        let totals = self.forks.back().map(|fork| fork.end).unwrap_or_default();
        let first_bytes = self.forks.front().map_or(0, |fork| fork.start.state_bytes);
        if entry.previous != latest.log_hash() || totals.state_bytes - first_bytes >= MAX_FORK_BYTES
        {
            return None;
        }
        let is_open = |fork: &SpeculativeFork| {
            fork.premise == premise && matches!(fork.slice.end, SliceEnd::Limit)
        };
        if self.forks.back().is_some_and(is_open) {
            return self.forks.pop_back();
        }
        let slice = Slice { end: SliceEnd::Limit, cost: 0, peak_cost: 0 };
        Some(SpeculativeFork {
            premise,
            state: latest.fork(),
            slots: SmallVec::new(),
            slice,
            start: totals,
            end: totals,
        })
    }
}

impl Executor {
    /// Executes the cheap ones of `entries`, which are in the uncertified block `premise`.
    pub fn speculate_on_block(&mut self, now: Instant, premise: Premise, entries: &[HashedEntry]) {
        let is_replaced =
            |(other, _): &mut (Premise, _)| other.block.height >= premise.block.height;
        while self.waiting_entries.pop_back_if(is_replaced).is_some() {}
        let mut cost = 0;
        for entries in entries.chunks(RECORD_PREFETCH_COUNT) {
            let keys = self.prefetch_records(entries);
            keys.iter().for_each(|key| self.prefetch_snapshot(*key));
            for (index, entry) in entries.iter().enumerate() {
                self.prefetch_state(keys.get(index + STATE_PREFETCH_DISTANCE).copied().flatten());
                self.speculate_on_entry(now, premise, entry, &mut cost);
            }
        }
    }

    pub fn drop_waiting_entries(&mut self, certified_height: Height) {
        while self
            .waiting_entries
            .pop_front_if(|(premise, _)| premise.block.height <= certified_height)
            .is_some()
        {}
    }

    /// Tries the waiting entries again. Without this, a process that always has an uncertified entry
    /// would never return to speculation.
    pub fn resume_speculation(&mut self, now: Instant) {
        let mut cost = 0;
        for (premise, entry) in std::mem::take(&mut self.waiting_entries) {
            self.speculate_on_entry(now, premise, &entry, &mut cost);
        }
    }

    /// Adds the fuel that it uses to `cost`, and leaves `entry` waiting once that has reached the budget.
    fn speculate_on_entry(
        &mut self,
        now: Instant,
        premise: Premise,
        entry: &HashedEntry,
        cost: &mut u64,
    ) {
        let Some(&key) = self.keys.get(&entry.process()) else { return };
        let record = &self.records[key];
        if record.is_slow || self.is_throttled(record) || !self.is_unrestricted(now, record, entry)
        {
            return;
        }
        if *cost >= FLUSH_FUEL {
            return self.waiting_entries.push_back((premise, entry.clone()));
        }
        if self.records[key].drop_void_forks(premise.generation, entry) {
            self.io.count("compute_discarded_speculations", 1);
        }
        let Some(mut fork) = self.records[key].open_fork(premise, entry) else {
            return self.waiting_entries.push_back((premise, entry.clone()));
        };
        *cost += self.extend_fork(now, key, &mut fork, entry);
        if !fork.slots.is_empty() {
            let forks = &mut self.records[key].forks;
            // Most processes have one fork at a time.
            forks.reserve_exact(forks.is_empty().into());
            forks.push_back(fork);
        }
    }

    /// Executes `entry` on `fork`, sends its deliveries, and returns the fuel used. An entry that is
    /// slow or fails on this host is left for its certification.
    fn extend_fork(
        &mut self,
        now: Instant,
        key: ProcessKey,
        fork: &mut SpeculativeFork,
        entry: &HashedEntry,
    ) -> u64 {
        let output = self.io.vm().apply_with_budget(&mut fork.state, entry, INLINE_ENTRY_FUEL);
        let Ok((applied, cost)) = output else {
            self.records[key].is_slow = true;
            return INLINE_ENTRY_FUEL;
        };
        fork.slice.peak_cost = cost.max(fork.slice.peak_cost);
        if applied.is_checkpoint_slot {
            fork.slice.end = SliceEnd::Checkpoint;
        }
        let (record, deliveries) = (&self.records[key], &applied.deliveries);
        let write_cost = cost.saturating_sub(applied.result.outcome.fuel_used) as usize;
        // A fork copies each chunk once.
        fork.end.state_bytes = (fork.end.state_bytes + write_cost * COPIED_BYTES_PER_WRITE_COST)
            .min(fork.start.state_bytes + fork.state.resident_bytes());
        fork.end.delivery_bytes +=
            deliveries.iter().map(|(_, item)| estimate_delivery_size(item)).sum::<usize>();
        let delivery_bytes = fork.end.delivery_bytes - record.get_start_totals(fork).delivery_bytes;
        let is_sent = record.unconfirmed_bytes + delivery_bytes <= MAX_UNCONFIRMED_BYTES
            && self.outbox.send_speculative(now, fork.premise, record.get_origin(), deliveries);
        let overhead = MESSAGE_OVERHEAD_FUEL * (1 + deliveries.len() as u64);
        fork.slots.push(SpeculativeSlot { applied, is_sent });
        cost + overhead
    }
}
