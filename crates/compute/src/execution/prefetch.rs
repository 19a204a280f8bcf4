//! Reads the short logs of many processes with one request.
//!
//! After a restart a unit loads every active process, and most have few slots. With a round trip for
//! each, loads fall behind the arrival of messages for other processes (journal/recovery.md).

use veract_machine::TaskKind;
use veract_protocol::{Slot, wire::EntryRange};

use super::{ExecutionEvent, load_queue::Load};
use crate::{storage, tasks::Io};

/// A longer log may have a checkpoint, and its round trip is a small part of its cost.
const MAX_PREFETCHED_SLOTS: Slot = 256;
const MAX_LOADS_PER_REQUEST: usize = 128;
const MAX_CONCURRENT_REQUESTS: usize = 8;

#[derive(Default)]
pub struct Prefetcher {
    /// The contents of the next request.
    unsent: Vec<(Load, EntryRange)>,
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
        self.unsent.push((load, range));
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

    pub fn finish_request(&mut self) {
        self.request_count -= 1;
    }
}
