//! Reads the short logs of many processes with one request.
//!
//! After a restart a unit loads every active process, and most have few slots. With a round trip for
//! each, loads fall behind the arrival of messages for other processes (journal/recovery.md).

use std::collections::VecDeque;

use veract_machine::TaskKind;
use veract_protocol::{Slot, wire::EntryRange};

use super::{ExecutionEvent, loading::Load};
use crate::{storage, tasks::Io};

/// A longer log may have a checkpoint, and its round trip is a small part of its cost.
const MAX_PREFETCHED_SLOTS: Slot = 256;
const MAX_LOADS_PER_REQUEST: usize = 128;
const MAX_CONCURRENT_REQUESTS: usize = 8;
/// No request starts while this many loads, or entries of this size, wait for their replay.
const MAX_FETCHED_LOADS: usize = 1_024;
const MAX_FETCHED_BYTES: usize = 8 << 20;

#[derive(Default)]
pub struct Prefetcher {
    /// The contents of the next request.
    unsent: Vec<(Load, EntryRange)>,
    request_count: usize,
    fetched: VecDeque<Load>,
    fetched_bytes: usize,
    /// The loads that are unsent, requested or fetched.
    load_count: usize,
}

impl Prefetcher {
    pub fn load_count(&self) -> usize {
        self.load_count
    }

    pub fn has_capacity(&self) -> bool {
        self.request_count < MAX_CONCURRENT_REQUESTS
            && self.fetched.len() < MAX_FETCHED_LOADS
            && self.fetched_bytes < MAX_FETCHED_BYTES
    }

    /// Adds `load` to the next request, or returns it if it does not need a short log with a known hash.
    pub fn add_load(&mut self, io: &Io, load: Load) -> Option<Load> {
        let is_short = load.needs_state && load.gap_end <= MAX_PREFETCHED_SLOTS;
        let Some(log_hash) = load.end_hash.filter(|_| is_short) else { return Some(load) };
        let range =
            EntryRange { process: load.process, first_slot: 1, last_slot: load.gap_end, log_hash };
        self.unsent.push((load, range));
        self.load_count += 1;
        if self.unsent.len() == MAX_LOADS_PER_REQUEST {
            self.send_request(io);
        }
        None
    }

    pub fn send_request(&mut self, io: &Io) {
        if self.unsent.is_empty() {
            return;
        }
        let (mut loads, ranges): (Vec<_>, _) = self.unsent.drain(..).unzip();
        self.request_count += 1;
        io.start_task(async move |io| {
            // A load that gets no entries reads them by itself.
            let logs =
                storage::read_ranges(&io, TaskKind::Compute, ranges).await.unwrap_or_default();
            loads.iter_mut().zip(logs).for_each(|(load, entries)| load.entries = entries);
            io.emit_event(ExecutionEvent::Prefetched(loads));
        });
    }

    pub fn finish_request(&mut self, loads: Vec<Load>) {
        self.request_count -= 1;
        self.fetched_bytes += loads.iter().map(estimate_size).sum::<usize>();
        self.fetched.extend(loads);
    }

    pub fn pop_fetched(&mut self) -> Option<Load> {
        let load = self.fetched.pop_front()?;
        self.fetched_bytes -= estimate_size(&load);
        self.load_count -= 1;
        Some(load)
    }
}

fn estimate_size(load: &Load) -> usize {
    load.entries.iter().map(|entry| entry.message.estimate_size()).sum()
}
