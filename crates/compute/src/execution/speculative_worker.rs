//! Executes the slow entries of a tentative block on a worker.

use std::collections::VecDeque;

use veract_machine::Instant;
use veract_protocol::HashedEntry;
use veract_vm::{Applied, HostError, Process};

use super::{
    ExecutionEvent, Executor, ProcessKey,
    record::{SpeculativeWorker, TentativeSource},
    running::{MAX_WORKER_ENTRIES, WORKER_SLICE},
    slice::{INLINE_ENTRY_FUEL, SliceEnd, run_slice},
};
use crate::tasks::Io;

pub struct SpeculativeOutput {
    key: ProcessKey,
    source: TentativeSource,
    state: Process,
    /// Each with its cost on this host.
    executed: Vec<(HashedEntry, Applied, u64)>,
    end: SliceEnd,
}

impl Executor {
    /// Runs the first waiting entries of the process `key`, which continue its latest state. They keep
    /// waiting, so that whatever makes them void meanwhile also makes the output void.
    pub(super) fn start_speculative_worker(&mut self, key: ProcessKey) {
        let record = &mut self.records[key];
        let (source, first) = &record.tentative[0];
        let (source, base) = (*source, record.find_fork_base(first));
        let mut state = base.expect("the entry continues a state").fork();
        let in_block = record.tentative.iter().take_while(|(other, _)| *other == source);
        let mut entries: VecDeque<_> =
            in_block.take(MAX_WORKER_ENTRIES).map(|(_, entry)| entry.clone()).collect();
        record.worker = SpeculativeWorker::Running;
        let work = move |io: &Io| {
            let mut executed = Vec::new();
            let sink = |entry, applied, cost| executed.push((entry, applied, cost));
            let end =
                run_slice(io.vm(), &mut state, &mut entries, u64::MAX, &WORKER_SLICE, sink).end;
            Box::new(SpeculativeOutput { key, source, state, executed, end })
        };
        let kind = self.owners.get_task_kind(record.owner);
        self.io.count("compute_speculative_worker_slices", 1);
        self.io.start_task(async move |io| {
            let output = io.run_on_worker(kind, work).await;
            io.emit_event(ExecutionEvent::SpeculationFinished(output));
        });
    }

    pub(super) fn finish_speculative_worker(&mut self, now: Instant, output: SpeculativeOutput) {
        let key = output.key;
        let Some(record) = self.records.get_mut(key) else { return };
        let worker = std::mem::replace(&mut record.worker, SpeculativeWorker::None);
        self.add_worker_fork(now, output);
        self.schedule_speculation(key);
        if worker == SpeculativeWorker::Awaited {
            self.schedule_process(key);
        }
    }

    /// Makes `output` the latest fork of its process, unless it is void or no longer allowed.
    fn add_worker_fork(&mut self, now: Instant, output: SpeculativeOutput) {
        let SpeculativeOutput { key, source, state, executed, end } = output;
        let record = &self.records[key];
        let Some((first, ..)) = executed.first() else {
            // The certified entry loads the missing module, or retries after the host's failure.
            self.records[key].tentative = VecDeque::new();
            return;
        };
        let is_waiting = record.tentative.get(executed.len() - 1).is_some_and(|(other, entry)| {
            other.premise == source.premise && entry.log_hash() == state.log_hash()
        });
        if !is_waiting
            || record.find_fork_base(first).is_none()
            || !self.may_speculate(now, record, first)
        {
            return self.io.count("compute_discarded_speculations", 1);
        }
        let (last_slot, mut fork) = (state.slot(), record.create_fork(source.premise, state));
        for (_, applied, cost) in executed {
            self.add_speculative_slot(now, key, source, &mut fork, (applied, cost));
        }
        let record = &mut self.records[key];
        record.is_slow = fork.slice.peak_cost > INLINE_ENTRY_FUEL
            || matches!(end, SliceEnd::Error(HostError::BudgetExceeded));
        record.push_fork(fork);
        record.drop_tentative_entries(last_slot);
    }
}
