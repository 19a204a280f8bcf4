//! Keeps a child's id from reaching a client before the child's spawn is in the log.
//!
//! The result of the spawning slot has the id, and any later result may. A client could pass it to
//! another process, whose message to the child would then fail as `NotSpawned`.

use std::collections::{BTreeMap, VecDeque};

use veract_protocol::{ExecutionResult, Parent, ProcessId};

use super::{estimate_result_size, spawn_order::SpawnOrder};

/// Further results are dropped. A client asks for those that it misses.
const MAX_WITHHELD_BYTES: usize = 4 << 20;

/// A result with its origin.
pub type PendingResult = (ExecutionResult, Option<Parent>);

#[derive(Default)]
pub struct WithheldResults {
    /// In slot order. No queue is empty.
    waiting: BTreeMap<ProcessId, VecDeque<PendingResult>>,
    waiting_bytes: usize,
    /// The results whose spawns storage has confirmed.
    pub released: Vec<PendingResult>,
}

impl WithheldResults {
    pub fn insert_result(&mut self, pending: PendingResult) {
        if self.waiting_bytes < MAX_WITHHELD_BYTES {
            self.waiting_bytes += estimate_result_size(&pending.0);
            self.waiting.entry(pending.0.process).or_default().push_back(pending);
        }
    }

    pub(super) fn release_results(&mut self, source: ProcessId, spawns: &SpawnOrder) {
        let Some(queue) = self.waiting.get_mut(&source) else { return };
        while let Some(pending) =
            queue.pop_front_if(|(result, _)| !spawns.has_unconfirmed_spawn(source, result.slot))
        {
            self.waiting_bytes -= estimate_result_size(&pending.0);
            self.released.push(pending);
        }
        if queue.is_empty() {
            self.waiting.remove(&source);
        }
        debug_assert!(
            !self.waiting.is_empty() || self.waiting_bytes == 0,
            "waiting_bytes is not 0 without results"
        );
    }

    pub(super) fn remove_sources(&mut self, is_source: impl Fn(ProcessId) -> bool) {
        let queues = self.waiting.extract_if(.., |source, _| is_source(*source));
        let sizes =
            queues.flat_map(|(_, queue)| queue).map(|(result, _)| estimate_result_size(&result));
        self.waiting_bytes -= sizes.sum::<usize>();
    }
}
