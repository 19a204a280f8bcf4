//! Execution on data from a source: modules, restored states and streamed entries.

use veract_protocol::{
    CountedCheckpoint, Hash, HashedEntry, Outcome, Parent, ProcessId, Registry, Slot, ensure,
    limits::check_limit,
};
use veract_vm::{Applied, HostError, Process, StateRestore, Vm};

use crate::{
    Error, LogDetail, Result, Verifier, are_all_convicted, list_checkpoint_signers,
    parallel::{map_parallel, stream_pages},
};

/// Objects in one request: about 1 MiB of memory leaves.
const OBJECTS_PER_REQUEST: usize = 64;
/// Concurrent requests for the objects of one state.
const OBJECT_REQUEST_COUNT: usize = 8;

pub(crate) fn create_empty_state(registry: &Registry, process: ProcessId) -> Process {
    Process::new(registry.network_id(), registry.genesis().parameters.shard_count, process)
}

/// Checks that a restored `state` belongs to the process and slot for which it was requested.
pub(crate) fn check_position(state: Process, process: ProcessId, slot: Slot) -> Result<Process> {
    ensure!(
        (state.id(), state.slot()) == (process, slot),
        InvalidProof,
        "the state is of process {} at slot {}, expected process {process} at slot {slot}",
        state.id(),
        state.slot()
    );
    Ok(state)
}

pub(crate) fn get_checkpoint_state(counted: &CountedCheckpoint) -> Parent {
    Parent { slot: counted.checkpoint.slot, state_root: counted.checkpoint.state_root }
}

impl Verifier<'_> {
    /// Returns the linear memory of `state`.
    pub fn export_memory(&self, state: &Process) -> Result<Vec<u8>> {
        self.with_modules(|vm| vm.export_memory(state))
    }

    /// Runs the guest's query handler on `state`.
    pub fn run_query(&self, state: &Process, payload: &[u8]) -> Result<Outcome> {
        self.with_modules(|vm| vm.query(state, payload))
    }

    pub(crate) fn apply_entry(&self, state: &mut Process, entry: &HashedEntry) -> Result<Applied> {
        if self.replay_deadline.get().is_some_and(|deadline| *deadline <= std::time::Instant::now())
        {
            let (process, slot) = (entry.process(), entry.slot);
            let cause = format!("the replay of process {process} timed out at slot {slot}");
            return Err(crate::Error::Source(veract_protocol::Error::Unavailable(cause)));
        }
        self.with_modules(|vm| vm.apply(state, entry))
    }

    /// Runs `operation`, and fetches the modules that it turns out to need.
    pub(crate) fn with_modules<T>(
        &self,
        operation: impl FnMut(&Vm) -> Result<T, HostError>,
    ) -> Result<T> {
        self.run_with_modules(self.vm, operation)
    }

    /// Like [`Self::with_modules`], on any `vm`.
    pub(crate) fn run_with_modules<T>(
        &self,
        vm: &Vm,
        mut operation: impl FnMut(&Vm) -> Result<T, HostError>,
    ) -> Result<T> {
        loop {
            match operation(vm) {
                Err(HostError::ModuleNotLoaded(hash)) => vm.load_module(&self.fetch_blob(hash)?)?,
                result => return Ok(result?),
            };
        }
    }

    /// Passes the checked entries after `state`, up to `last_slot`, to `apply`, which executes them.
    pub(crate) fn read_until(
        &self,
        state: &mut Process,
        last_slot: Slot,
        detail: LogDetail,
        thread_count: usize,
        mut apply: impl FnMut(&mut Process, &[HashedEntry]) -> Result<()>,
    ) -> Result<()> {
        let (process, slots) = (state.id(), state.slot() + 1..last_slot + 1);
        std::thread::scope(|scope| {
            let read_page = move |slots| self.read_entries(process, slots, detail);
            stream_pages(scope, thread_count, slots, read_page)
                .try_for_each(|page| apply(state, &page?))
        })
    }

    pub(crate) fn advance_state(&self, state: &mut Process, last_slot: Slot) -> Result<()> {
        self.read_until(
            state,
            last_slot,
            LogDetail::Entries,
            self.thread_count,
            |state, entries| {
                entries.iter().try_for_each(|entry| self.apply_entry(state, entry).map(drop))
            },
        )
    }

    /// Restores the last of `checkpoints` whose objects are intact and whose signers are not all
    /// convicted, or else the empty state.
    pub(crate) fn restore_latest<'c>(
        &self,
        process: ProcessId,
        checkpoints: &'c [CountedCheckpoint],
    ) -> Result<(Process, Option<&'c CountedCheckpoint>)> {
        let registry = self.get_registry();
        let is_credible =
            |counted: &&_| !are_all_convicted(&registry, &list_checkpoint_signers(counted));
        for counted in checkpoints.iter().rev().filter(is_credible) {
            self.verify_checkpoint(counted)?;
            match self.restore_state(process, get_checkpoint_state(counted)) {
                Ok(state) => return Ok((state, Some(counted))),
                Err(error @ (Error::Host(_) | Error::Compilation(_))) => return Err(error),
                Err(_) => {}
            }
        }
        Ok((create_empty_state(&registry, process), None))
    }

    /// Fetches a stored state. A failure costs only time, since replay can recompute any state.
    pub(crate) fn restore_state(
        &self,
        process: ProcessId,
        Parent { slot, state_root }: Parent,
    ) -> Result<Process> {
        let fetch_objects =
            |hashes: &[Hash]| self.source.get_objects(process, hashes).map_err(Error::Source);
        let mut restore = StateRestore::new(state_root);
        let (mut has_progress, mut state_bytes) = (true, 0);
        while std::mem::take(&mut has_progress) {
            for hashes in
                restore.list_missing_hashes().chunks(OBJECTS_PER_REQUEST * OBJECT_REQUEST_COUNT)
            {
                for objects in map_parallel(
                    self.thread_count,
                    hashes.chunks(OBJECTS_PER_REQUEST),
                    fetch_objects,
                ) {
                    for object in objects? {
                        if restore.insert_object(&object)? {
                            has_progress = true;
                            state_bytes += object.len();
                        }
                    }
                }
                check_limit("state size in bytes", state_bytes, self.vm.max_memory_bytes())
                    .map_err(|error| Error::Host(error.to_string()))?;
            }
        }
        check_position(restore.finish()?, process, slot)
    }
}
