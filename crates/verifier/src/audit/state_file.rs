//! Keeps the states of a finite replay within a memory budget. The others wait in a temporary file.
//!
//! A round replays all slots of a process together, so it reads and writes each state at most once.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};

use veract_protocol::{Hash, ProcessId};

use super::{
    audited_process::AuditedProcess,
    partition::Partition,
    state_encoding::{decode_process, encode_process},
};
use crate::{Error, Result};

/// The bytes of states that a replay of the whole network keeps in memory by default.
pub(super) const MEMORY_BUDGET: usize = 2 << 30;

/// A state in the file. A later one of its process takes its place if it fits.
#[derive(Clone, Copy)]
pub(super) struct StoredState {
    offset: u64,
    capacity: usize,
    length: usize,
    pub slot: u64,
    pub last_leaf: Hash,
    pub has_timer: bool,
}

pub(super) struct StateFile {
    memory_budget: usize,
    resident_bytes: AtomicUsize,
    /// It is created for the first state, and has no name.
    file: OnceLock<io::Result<File>>,
    end_offset: AtomicU64,
}

fn describe_error(error: &io::Error) -> Error {
    let directory = std::env::temp_dir();
    Error::Host(format!(
        "cannot keep states in a temporary file in {} (TMPDIR): {error}",
        directory.display()
    ))
}

impl StateFile {
    pub fn new(memory_budget: usize) -> Self {
        let (resident_bytes, file, end_offset) = Default::default();
        Self { memory_budget, resident_bytes, file, end_offset }
    }

    /// Returns whether a state that has had `previous_bytes` in memory may stay there with `byte_count`.
    pub fn reserve_bytes(&self, previous_bytes: usize, byte_count: usize) -> bool {
        let resize = |total: usize| {
            Some(total + byte_count - previous_bytes).filter(|total| *total <= self.memory_budget)
        };
        let fits = previous_bytes == byte_count
            || self.resident_bytes.fetch_update(Relaxed, Relaxed, resize).is_ok();
        if !fits {
            self.resident_bytes.fetch_sub(previous_bytes, Relaxed);
        }
        fits
    }

    fn get_file(&self) -> Result<&File> {
        self.file.get_or_init(tempfile::tempfile).as_ref().map_err(describe_error)
    }

    /// `previous` is the state of the same process that this one replaces.
    pub fn write_state(
        &self,
        audited: AuditedProcess,
        previous: Option<StoredState>,
    ) -> Result<StoredState> {
        let (slot, last_leaf, has_timer) =
            (audited.state.slot(), audited.last_leaf, audited.state.timer().is_some());
        let bytes = encode_process(audited);
        let length = bytes.len();
        let (offset, capacity) = match previous.filter(|stored| length <= stored.capacity) {
            Some(stored) => (stored.offset, stored.capacity),
            // The unused part is a hole, and bounds the copies that a growing state leaves.
            None => (self.end_offset.fetch_add(2 * length as u64, Relaxed), 2 * length),
        };
        self.get_file()?.write_all_at(&bytes, offset).map_err(|error| describe_error(&error))?;
        Ok(StoredState { offset, capacity, length, slot, last_leaf, has_timer })
    }

    pub fn read_state(&self, process: ProcessId, stored: &StoredState) -> Result<AuditedProcess> {
        let mut bytes = vec![0; stored.length];
        self.get_file()?
            .read_exact_at(&mut bytes, stored.offset)
            .map_err(|error| describe_error(&error))?;
        let mut audited = decode_process(process, &bytes)
            .ok_or_else(|| describe_error(&io::ErrorKind::InvalidData.into()))?;
        audited.last_leaf = stored.last_leaf;
        Ok(audited)
    }
}

impl Partition {
    /// Runs `operation` while `process` is in `processes`, if it has a state.
    pub fn with_state<T>(
        &mut self,
        file: &StateFile,
        process: ProcessId,
        operation: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        let count_bytes = |partition: &Self| {
            partition.processes.get(&process).map_or(0, |audited| audited.state.resident_bytes())
        };
        let (previous_bytes, stored) = (count_bytes(self), self.stored_states.remove(&process));
        if let Some(stored) = &stored {
            self.processes.insert(process, file.read_state(process, stored)?.into());
        }
        let output = operation(self)?;
        if !file.reserve_bytes(previous_bytes, count_bytes(self))
            && let Some(audited) = self.processes.remove(&process)
        {
            self.evicted_owners.insert(process, audited.owner);
            let unchanged = stored.filter(|stored| stored.slot == audited.state.slot());
            let stored = unchanged.map_or_else(|| file.write_state(*audited, stored), Ok)?;
            self.stored_states.insert(process, stored);
        }
        Ok(output)
    }

    /// Returns the state of `process` from the memory or from `file`.
    pub fn read_state(&self, file: &StateFile, process: ProcessId) -> Result<AuditedProcess> {
        match self.processes.get(&process) {
            Some(audited) => Ok((**audited).clone()),
            None => file.read_state(process, &self.stored_states[&process]),
        }
    }
}
