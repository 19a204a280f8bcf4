//! The results that replays for readers have passed.
//!
//! Whoever asks for one old result usually asks for its neighbours next, and would otherwise cause the
//! same replay again.

use std::collections::VecDeque;

use foldhash::HashMap;
use veract_protocol::{ExecutionResult, Parent, ProcessId, SECOND, Slot};
use veract_state_machine::Instant;

use crate::delivery::estimate_result_size;

const LIFETIME: u64 = 60 * SECOND;

/// A result, and the checkpoint from which it follows.
type ReplayedResult = (ExecutionResult, Option<Parent>);

/// The results of consecutive slots of one process: the latest that fit in `max_bytes`.
#[derive(Default)]
pub struct ResultRun {
    results: VecDeque<ReplayedResult>,
    byte_count: usize,
    /// At 0, nothing is kept.
    pub max_bytes: usize,
}

impl ResultRun {
    pub fn add_result(&mut self, result: &ExecutionResult, origin: Option<Parent>) {
        if self.max_bytes == 0 {
            return;
        }
        // A restored checkpoint skips slots.
        if self.results.back().is_some_and(|(last, _)| last.slot + 1 != result.slot) {
            (self.results, self.byte_count) = Default::default();
        }
        self.byte_count += estimate_result_size(result);
        self.results.push_back((result.clone(), origin));
        while self.byte_count > self.max_bytes
            && let Some((first, _)) = self.results.pop_front()
        {
            self.byte_count -= estimate_result_size(&first);
        }
    }

    fn get_result(&self, slot: Slot) -> Option<&ReplayedResult> {
        self.results.get(slot.checked_sub(self.results.front()?.0.slot)? as usize)
    }
}

/// A first-in, first-out cache with a byte budget.
#[derive(Default)]
pub struct ReplayedResults {
    /// Oldest first.
    runs: HashMap<ProcessId, VecDeque<ResultRun>>,
    /// The process and expiry time of each run, oldest first.
    order: VecDeque<(ProcessId, Instant)>,
    byte_count: usize,
    pub budget: usize,
}

impl ReplayedResults {
    pub fn get_result(&self, process: ProcessId, slot: Slot) -> Option<&ReplayedResult> {
        self.runs.get(&process)?.iter().rev().find_map(|run| run.get_result(slot))
    }

    pub fn insert_run(&mut self, now: Instant, run: ResultRun) {
        let Some(process) = run.results.front().map(|(result, _)| result.process) else { return };
        self.byte_count += run.byte_count;
        self.runs.entry(process).or_default().push_back(run);
        self.order.push_back((process, now + LIFETIME));
        self.remove_old_runs(now);
    }

    /// Drops the runs that have expired or exceed the budget.
    pub fn remove_old_runs(&mut self, now: Instant) {
        while let Some((process, _)) = (self.order)
            .pop_front_if(|(_, expires_at)| *expires_at < now || self.byte_count > self.budget)
        {
            let runs = self.runs.get_mut(&process).expect("`order` lists exactly the runs");
            self.byte_count -= runs.pop_front().map_or(0, |run| run.byte_count);
            if runs.is_empty() {
                self.runs.remove(&process);
            }
        }
        debug_assert_eq!(self.order.is_empty(), self.runs.is_empty(), "`order` lists the runs");
        debug_assert!(
            !self.runs.is_empty() || self.byte_count == 0,
            "byte_count is not 0 without runs"
        );
    }

    pub fn remove_process(&mut self, process: ProcessId) {
        let runs = self.runs.remove(&process).unwrap_or_default();
        self.byte_count -= runs.iter().map(|run| run.byte_count).sum::<usize>();
        self.order.retain(|(other, _)| *other != process);
    }
}
