//! Finds the local states of many processes in one task, and reads the entries that follow them in
//! one request.

use std::{collections::VecDeque, ops::RangeInclusive, pin::pin, sync::atomic::Ordering::Relaxed};

use futures::future::{Either, select};
use veract_packets::EntryRange;
use veract_protocol::{
    Hash, HashedEntry, ProcessId, Registry, SECOND, Slot, limits::TARGET_BATCH_BYTES,
};
use veract_state_machine::TaskKind;

use crate::{
    local_states::{LocalState, LocalStates},
    replay_gate::MAX_SMALL_REPLAY_BYTES,
    storage,
    tasks::Io,
};

/// A longer log may have a checkpoint, and its round trip is a small part of its cost.
const MAX_TAIL_SLOTS: Slot = 256;
/// Storage answers only the first ranges of a request that exceeds one batch.
const MAX_SLOTS_PER_REQUEST: Slot = (TARGET_BATCH_BYTES / TYPICAL_ENTRY_BYTES) as Slot;
/// A lookup that takes longer finds nothing, and no other starts until it has ended.
const LOOKUP_TIMEOUT: u64 = 2 * SECOND;
/// Converts a budget of bytes to a number of entries to read.
pub const TYPICAL_ENTRY_BYTES: usize = 512;

/// Returns the last local state of each process in its range of slots. The certified log may not
/// continue it. Those beyond the memory of one small replay are omitted.
pub async fn find_local_states(
    io: &Io,
    queries: Vec<(ProcessId, RangeInclusive<Slot>)>,
) -> Vec<Option<LocalState>> {
    let absent = Vec::from_iter(queries.iter().map(|_| None));
    let is_usable = |store: &&LocalStates| {
        store.overdue_count.load(Relaxed) == 0 && queries.iter().any(|(_, slots)| !slots.is_empty())
    };
    let Some(store) = io.local_states.as_ref().filter(is_usable) else { return absent };
    let registry = io.registry();
    let work = move |io: &Io| {
        let (mut byte_count, mut rejected_count) = (0, 0);
        let find_state = |(process, slots): (ProcessId, RangeInclusive<Slot>)| {
            let is_needed = byte_count < MAX_SMALL_REPLAY_BYTES && !slots.is_empty();
            let store = io.local_states.as_ref().filter(|_| is_needed)?;
            let found = store.find_state(&registry, process, slots);
            let local = found.inspect_err(|_| rejected_count += 1).ok()??;
            byte_count += local.state.resident_bytes();
            Some(local)
        };
        (queries.into_iter().map(find_state).collect(), rejected_count)
    };
    let worker_io = io.clone();
    let lookup = Box::pin(async move { worker_io.run_on_worker(TaskKind::StateStore, work).await });
    match select(lookup, pin!(io.sleep(LOOKUP_TIMEOUT))).await {
        Either::Left(((states, rejected_count), _)) => {
            io.count("compute_failed_local_reads", rejected_count);
            states
        }
        Either::Right(((), lookup)) => {
            io.count("compute_failed_local_reads", 1);
            store.overdue_count.fetch_add(1, Relaxed);
            io.start_task(async move |io| {
                lookup.await;
                io.local_states
                    .iter()
                    .for_each(|store| _ = store.overdue_count.fetch_sub(1, Relaxed));
            });
            absent
        }
    }
}

/// The log of `process` after `base`, up to a slot whose log hash is known.
pub struct LogTail {
    process: ProcessId,
    last_slot: Slot,
    log_hash: Hash,
    /// Without it, the tail starts at slot 1.
    base: Option<LocalState>,
}

impl LogTail {
    /// Drops a `base` before a checkpoint. A replay would publish that again, or fail if it is tentative.
    pub fn new(
        registry: &Registry,
        process: ProcessId,
        (last_slot, log_hash): (Slot, Hash),
        base: Option<LocalState>,
    ) -> Self {
        let base = base.filter(|base| !base.precedes_checkpoint(registry, last_slot));
        Self { process, last_slot, log_hash, base }
    }

    fn get_base_slot(&self) -> Slot {
        self.base.as_ref().map_or(0, |base| base.state.slot())
    }

    pub fn count_slots(&self) -> Slot {
        self.last_slot - self.get_base_slot()
    }

    pub fn is_short(&self) -> bool {
        self.count_slots() <= MAX_TAIL_SLOTS
    }

    fn is_requested(&self) -> bool {
        self.is_short() && self.count_slots() > 0
    }
}

/// Removes and returns the first of `tails` that one request can read, or `None` if there are none.
pub fn take_request<T>(tails: &mut Vec<(LogTail, T)>) -> Option<(Vec<LogTail>, Vec<T>)> {
    let mut slot_count = 0;
    let has_capacity = |(tail, _): &&(LogTail, T)| {
        let added_count = if tail.is_requested() { tail.count_slots() } else { 0 };
        let new_count = slot_count + added_count;
        std::mem::replace(&mut slot_count, new_count) < MAX_SLOTS_PER_REQUEST
    };
    let tail_count = tails.iter().take_while(has_capacity).count();
    (tail_count > 0).then(|| tails.drain(..tail_count).unzip())
}

/// A state, or that at slot 0, and verified entries that continue it.
#[derive(Default)]
pub struct ReplayStart {
    pub base: Option<Box<LocalState>>,
    pub entries: VecDeque<HashedEntry>,
}

/// Returns the start of a replay for each of `tails`. It is the default one if the tail is long, if
/// storage has not returned it, or if it does not continue its base.
pub async fn read_log_tails(io: &Io, kind: TaskKind, tails: Vec<LogTail>) -> Vec<ReplayStart> {
    let build_range = |tail @ &LogTail { process, last_slot, log_hash, .. }: &LogTail| EntryRange {
        process,
        first_slot: tail.get_base_slot() + 1,
        last_slot,
        log_hash,
    };
    let ranges = Vec::from_iter(tails.iter().filter(|tail| tail.is_requested()).map(build_range));
    let mut logs = match ranges.is_empty() {
        true => Vec::new().into_iter(),
        false => storage::read_ranges(io, kind, ranges).await.unwrap_or_default().into_iter(),
    };
    let mut base_count = 0;
    let build_start = |tail: LogTail| {
        let entries = tail.is_requested().then(|| logs.next()).flatten().unwrap_or_default();
        let base_hash = match tail.count_slots() {
            0 => Some(tail.log_hash),
            _ => entries.first().map(|entry| entry.previous),
        };
        if tail.base.as_ref().is_some_and(|base| Some(base.state.log_hash()) != base_hash) {
            return ReplayStart::default();
        }
        base_count += u64::from(tail.base.is_some());
        ReplayStart { base: tail.base.map(Box::new), entries: entries.into() }
    };
    let starts = tails.into_iter().map(build_start).collect();
    io.count("compute_local_restores", base_count);
    starts
}
