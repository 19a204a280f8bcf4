//! Executes the slow entries of a tentative block on a worker.

use std::collections::VecDeque;

use veract_state_machine::Instant;

use super::{
    ExecutionEvent, Executor, ProcessKey,
    record::{SpeculativeWorker, TentativeSource},
    worker::{MAX_WORKER_ENTRIES, WorkerSlice, run_worker_slice},
};

pub struct SpeculativeOutput {
    key: ProcessKey,
    source: TentativeSource,
    output: WorkerSlice,
}

impl Executor {
    /// Runs the first waiting entries of the process `key`, which continue its latest state. They keep
    /// waiting, so that whatever makes them void meanwhile also makes the output void.
    pub(super) fn start_speculative_worker(&mut self, key: ProcessKey) {
        let record = &mut self.records[key];
        let (source, first) = &record.tentative[0];
        let (source, base) = (*source, record.find_fork_base(first));
        let state = base.expect("the entry continues a state").fork();
        let in_block = record.tentative.iter().take_while(|(other, _)| *other == source);
        let entries = in_block.take(MAX_WORKER_ENTRIES).map(|(_, entry)| entry.clone()).collect();
        record.worker = SpeculativeWorker::Running;
        let access = self.owners.get_worker_access(record.owner);
        self.io.count("compute_speculative_worker_slices", 1);
        self.io.start_task(async move |io| {
            let output = run_worker_slice(&io, access, state, entries).await;
            let output = SpeculativeOutput { key, source, output };
            io.emit_event(ExecutionEvent::SpeculationFinished(output.into()));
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
        let SpeculativeOutput { key, source, output } = output;
        let WorkerSlice { state, executed, slice, .. } = output;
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
        record.is_slow = slice.is_slow();
        record.push_fork(fork);
        record.drop_tentative_entries(last_slot);
    }
}
