//! Reads the short logs of many processes with one request, and replays the cheap ones in one task.
//!
//! After a restart a unit loads every active process, and most have few slots. With a round trip to
//! storage or to a worker for each, loads fall behind the arrival of messages (journal/cold-loads.md).

use std::collections::VecDeque;

use veract_packets::EntryRange;
use veract_protocol::{Registry, Slot, limits::TARGET_BATCH_BYTES};
use veract_state_machine::TaskKind;
use veract_vm::Vm;

use super::{
    ExecutionEvent,
    load_queue::{Load, TYPICAL_ENTRY_BYTES},
    slice::{INLINE_ENTRY_FUEL, SliceEnd, SliceLimits, run_slice},
};
use crate::{
    replay::Snapshot,
    replay_gate::{MAX_SMALL_ENTRY_FUEL, MAX_SMALL_REPLAY_BYTES},
    storage,
    tasks::Io,
};

/// A longer log may have a checkpoint, and its round trip is a small part of its cost.
const MAX_PREFETCHED_SLOTS: Slot = 256;
pub const MAX_LOADS_PER_REQUEST: usize = 128;
/// Storage answers only the first ranges of a request that exceeds one batch.
const MAX_SLOTS_PER_REQUEST: Slot = (TARGET_BATCH_BYTES / TYPICAL_ENTRY_BYTES) as Slot;
const MAX_CONCURRENT_REQUESTS: usize = 8;
/// A replay that needs more than this is left to a task of its own, in its owner's turn.
const CHEAP_REPLAY: SliceLimits = SliceLimits {
    first_entry_fuel: INLINE_ENTRY_FUEL,
    entry_fuel: INLINE_ENTRY_FUEL,
    total_fuel: MAX_SMALL_ENTRY_FUEL,
    output_bytes: usize::MAX,
    growth_bytes: MAX_SMALL_REPLAY_BYTES,
};
/// So are those after this much for one request. It bounds their wait and their memory.
const MAX_REQUEST_FUEL: u64 = 16 * MAX_SMALL_ENTRY_FUEL;

/// A load with the entries that storage has returned. With a state, it has only those that follow it.
pub type PrefetchedLoad = (Load, Option<Snapshot>);

#[derive(Default)]
pub struct Prefetcher {
    /// The contents of the next request.
    unsent: Vec<(Load, EntryRange)>,
    unsent_slot_count: Slot,
    request_count: usize,
}

impl Prefetcher {
    pub fn has_capacity(&self) -> bool {
        self.request_count < MAX_CONCURRENT_REQUESTS
    }

    /// Adds `load` to the next request, or returns it if it does not need a short log with a known hash.
    pub fn add_load(&mut self, io: &Io, load: Load) -> Option<Load> {
        let is_short =
            (load.needs_state || load.next_slot == 1) && load.gap_end <= MAX_PREFETCHED_SLOTS;
        let Some(log_hash) = load.end_hash.filter(|_| is_short) else { return Some(load) };
        let range =
            EntryRange { process: load.process, first_slot: 1, last_slot: load.gap_end, log_hash };
        self.unsent_slot_count += load.gap_end;
        self.unsent.push((load, range));
        if self.unsent.len() == MAX_LOADS_PER_REQUEST
            || self.unsent_slot_count >= MAX_SLOTS_PER_REQUEST
        {
            self.send_request(io);
        }
        None
    }

    pub fn send_request(&mut self, io: &Io) {
        if self.unsent.is_empty() {
            return;
        }
        let (mut loads, ranges): (Vec<_>, _) = self.unsent.drain(..).unzip();
        (self.unsent_slot_count, self.request_count) = (0, self.request_count + 1);
        io.start_task(async move |io| {
            // A load that gets no entries reads them by itself.
            let logs =
                storage::read_ranges(&io, TaskKind::Compute, ranges).await.unwrap_or_default();
            loads.iter_mut().zip(logs).for_each(|(load, entries)| load.entries = entries.into());
            let registry = io.registry();
            let work = move |io: &Io| {
                let mut cost = 0;
                let replay_load = |mut load| {
                    let snapshot = replay_cheap_log(io.vm(), &registry, &mut load, &mut cost);
                    (load, snapshot)
                };
                loads.into_iter().map(replay_load).collect()
            };
            let loads = io.run_on_worker(TaskKind::Compute, work).await;
            io.emit_event(ExecutionEvent::Prefetched(loads));
        });
    }

    pub fn finish_request(&mut self) {
        self.request_count -= 1;
    }
}

/// Returns the state that `load` needs if its replay is cheap, and otherwise leaves `load` unchanged.
/// `cost` is the fuel that the loads of its request have used.
fn replay_cheap_log(
    vm: &Vm,
    registry: &Registry,
    load: &mut Load,
    cost: &mut u64,
) -> Option<Snapshot> {
    if !load.needs_state || *cost >= MAX_REQUEST_FUEL {
        return None;
    }
    let (mut snapshot, last_slot) = (Snapshot::new(registry, load.process), load.next_slot - 1);
    let mut executed = VecDeque::with_capacity(load.entries.len());
    let sink = |entry, _, _| executed.push_back(entry);
    let slice =
        run_slice(vm, &mut snapshot.state, &mut load.entries, last_slot, &CHEAP_REPLAY, sink);
    *cost += slice.cost;
    // Only a `Replay` stores the checkpoint that it crosses.
    if snapshot.slot() == last_slot && matches!(slice.end, SliceEnd::Limit) {
        return Some(snapshot);
    }
    executed.append(&mut load.entries);
    load.entries = executed;
    None
}
