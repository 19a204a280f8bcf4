//! Reads the local states and short logs of many processes together, and replays the cheap ones in one task.
//!
//! After a restart a unit loads every active process, and most have few slots. With a round trip to
//! storage or to a worker for each, loads fall behind the arrival of messages (journal/decisions/cold-loads.md).

use std::collections::VecDeque;

use veract_protocol::Registry;
use veract_state_machine::TaskKind;
use veract_vm::Vm;

use super::{
    ExecutionEvent,
    load_queue::Load,
    slice::{INLINE_ENTRY_FUEL, SliceEnd, SliceLimits, run_slice},
};
use crate::{
    log_tails::{LogTail, ReplayStart, find_local_states, read_log_tails, take_request},
    replay::{LoadedState, Replay},
    replay_gate::{MAX_SMALL_ENTRY_FUEL, MAX_SMALL_REPLAY_BYTES},
    tasks::Io,
};

pub const MAX_LOADS_PER_REQUEST: usize = 128;
const MAX_CONCURRENT_REQUESTS: usize = 8;
/// A replay that needs more than this is left to a task of its own, in its owner's turn.
const CHEAP_REPLAY: SliceLimits = SliceLimits {
    first_entry_fuel: INLINE_ENTRY_FUEL,
    entry_fuel: INLINE_ENTRY_FUEL,
    total_fuel: MAX_SMALL_ENTRY_FUEL,
    output_bytes: usize::MAX,
    growth_bytes: MAX_SMALL_REPLAY_BYTES,
};
/// A request with at most this many entries is first tried on the lane's thread.
const MAX_INLINE_SLOTS: usize = 32;
const INLINE_REPLAY: SliceLimits = SliceLimits { total_fuel: INLINE_ENTRY_FUEL, ..CHEAP_REPLAY };
/// The loads of one request get tasks of their own after this much fuel. It bounds their wait and their memory.
const MAX_REQUEST_FUEL: u64 = 16 * MAX_SMALL_ENTRY_FUEL;

pub enum PrefetchedLoad {
    /// It reads its log by itself.
    Long(Load),
    /// It has what storage has returned.
    Fetched(Load),
    /// It has only the entries that follow the state.
    Replayed(Load, Box<LoadedState>),
}

#[derive(Default)]
pub struct Prefetcher {
    /// The contents of the next request. Each has an `end_hash`.
    unsent: Vec<Load>,
    request_count: usize,
}

impl Prefetcher {
    pub fn has_capacity(&self) -> bool {
        self.request_count < MAX_CONCURRENT_REQUESTS
    }

    /// Adds `load` to the next request, or returns it if it does not need a state with a known hash.
    pub fn add_load(&mut self, io: &Io, load: Load) -> Option<Load> {
        if load.end_hash.is_none() || !(load.needs_state || load.next_slot == 1) {
            return Some(load);
        }
        self.unsent.push(load);
        if self.unsent.len() == MAX_LOADS_PER_REQUEST {
            self.send_request(io);
        }
        None
    }

    pub fn send_request(&mut self, io: &Io) {
        if !self.unsent.is_empty() {
            self.request_count += 1;
            io.start_task(|io| prefetch_loads(io, std::mem::take(&mut self.unsent)));
        }
    }

    pub fn finish_request(&mut self) {
        self.request_count -= 1;
    }
}

async fn prefetch_loads(io: Io, loads: Vec<Load>) {
    // The slots from `next_slot` on may have unscheduled messages, so they are executed again.
    let queries = loads.iter().map(|load| (load.process, 1..=load.next_slot - 1)).collect();
    let bases = find_local_states(&io, queries).await;
    let registry = io.registry();
    let add_tail = |(load, base): (Load, _)| {
        let log_hash = load.end_hash.expect("`add_load` has checked it");
        (LogTail::new(&registry, load.process, (load.gap_end, log_hash), base), load)
    };
    let (short, long): (Vec<_>, Vec<_>) =
        loads.into_iter().zip(bases).map(add_tail).partition(|(tail, _)| tail.is_short());
    let long = long.into_iter().map(|(_, load)| PrefetchedLoad::Long(load));
    io.emit_event(ExecutionEvent::Prefetched(long.collect()));
    // The loads that need no entries do not wait for storage.
    let (current, behind) = short.into_iter().partition(|(tail, _)| tail.count_slots() == 0);
    for mut tails in <[Vec<_>; 2]>::from((current, behind)) {
        while let Some((tails, loads)) = take_request(&mut tails) {
            let loads = replay_tails(&io, tails, loads).await;
            io.emit_event(ExecutionEvent::Prefetched(loads));
        }
    }
    io.emit_event(ExecutionEvent::PrefetchEnded);
}

async fn replay_tails(io: &Io, tails: Vec<LogTail>, loads: Vec<Load>) -> Vec<PrefetchedLoad> {
    let (starts, registry) = (read_log_tails(io, TaskKind::Compute, tails).await, io.registry());
    // A short replay takes less time than the wake-up of a worker.
    let slot_count: usize = starts.iter().map(|start| start.entries.len()).sum();
    let mut loads = Vec::from_iter(
        loads
            .into_iter()
            .zip(starts)
            .map(|(load, start)| PrefetchedLoad::Fetched(Load { start, ..load })),
    );
    if slot_count <= MAX_INLINE_SLOTS {
        loads = replay_cheap_logs(io.vm(), &registry, loads, &INLINE_REPLAY, INLINE_ENTRY_FUEL);
    }
    let has_entries = |prefetched: &PrefetchedLoad| matches!(prefetched, PrefetchedLoad::Fetched(load) if load.needs_state && !load.start.entries.is_empty());
    if !loads.iter().any(has_entries) {
        return loads;
    }
    let work = move |io: &Io| {
        replay_cheap_logs(io.vm(), &registry, loads, &CHEAP_REPLAY, MAX_REQUEST_FUEL)
    };
    io.run_on_worker(TaskKind::Compute, work).await
}

/// Replays each of `loads` within `limits`, until they have used `max_fuel` together.
fn replay_cheap_logs(
    vm: &Vm,
    registry: &Registry,
    loads: Vec<PrefetchedLoad>,
    limits: &SliceLimits,
    max_fuel: u64,
) -> Vec<PrefetchedLoad> {
    let mut cost = 0;
    let replay_load = |prefetched| match prefetched {
        PrefetchedLoad::Fetched(load) if load.needs_state && cost < max_fuel => {
            replay_cheap_log(vm, registry, load, limits, &mut cost)
        }
        other => other,
    };
    loads.into_iter().map(replay_load).collect()
}

/// Adds the state that `load` needs if its replay stays within `limits`, and adds the fuel to `cost`.
fn replay_cheap_log(
    vm: &Vm,
    registry: &Registry,
    mut load: Load,
    limits: &SliceLimits,
    cost: &mut u64,
) -> PrefetchedLoad {
    let start = std::mem::take(&mut load.start);
    let (base, last_slot) = (start.base.clone(), load.next_slot - 1);
    let (mut state, mut entries) =
        Replay::for_load(registry, load.process, start, TaskKind::Compute).finish_load();
    let mut executed = VecDeque::with_capacity(entries.len());
    let sink = |entry, _, _| executed.push_back(entry);
    let slice = run_slice(vm, &mut state.snapshot.state, &mut entries, last_slot, limits, sink);
    *cost += slice.cost;
    // Only a `Replay` stores the checkpoint that it crosses.
    if state.snapshot.slot() == last_slot && matches!(slice.end, SliceEnd::Limit) {
        let start = ReplayStart { base: None, entries };
        return PrefetchedLoad::Replayed(Load { start, ..load }, state.into());
    }
    executed.append(&mut entries);
    PrefetchedLoad::Fetched(Load { start: ReplayStart { base, entries: executed }, ..load })
}
