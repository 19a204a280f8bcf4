//! The interface of a unit's store for states, and an implementation in memory.

use std::{collections::BTreeMap, fmt::Debug, io};

use parking_lot::Mutex;
use veract_protocol::{ProcessId, Slot};

/// One encoded state.
pub struct StateRecord {
    pub process: ProcessId,
    pub slot: Slot,
    /// Whether the store keeps it beside the later states of `process`.
    pub is_retained: bool,
    pub bytes: Vec<u8>,
}

/// A cache of encoded states. Nothing is durable, and a read may return any bytes or none.
/// Only workers call it, so a call may block.
pub trait StateStore: Debug + Send + Sync {
    /// Makes each of `records`, in order, the latest one of its process.
    fn write_records(&self, records: Vec<StateRecord>) -> io::Result<()>;

    fn read_latest(&self, process: ProcessId) -> io::Result<Option<Vec<u8>>>;

    /// Returns the last retained record of `process` at or before `max_slot`.
    fn read_retained(&self, process: ProcessId, max_slot: Slot) -> io::Result<Option<Vec<u8>>>;

    /// Returns up to `max_count` processes with a recent latest record, in ascending order from `first`.
    fn list_processes(&self, first: ProcessId, max_count: usize) -> io::Result<Vec<ProcessId>>;
}

/// The contents of a [`MemoryStateStore`], by process and slot. A latest record has no slot.
pub type StateRecords = BTreeMap<(ProcessId, Option<Slot>), Vec<u8>>;

/// The store of simulated units. Its owner injects faults through the fields.
#[derive(Debug, Default)]
pub struct MemoryStateStore {
    pub records: Mutex<StateRecords>,
    /// The error of each write, if any.
    pub write_error: Mutex<Option<io::ErrorKind>>,
}

impl StateStore for MemoryStateStore {
    fn write_records(&self, records: Vec<StateRecord>) -> io::Result<()> {
        self.write_error.lock().map_or(Ok(()), Err)?;
        let mut stored = self.records.lock();
        for StateRecord { process, slot, is_retained, bytes } in records {
            stored.extend(is_retained.then(|| ((process, Some(slot)), bytes.clone())));
            stored.insert((process, None), bytes);
        }
        Ok(())
    }

    fn read_latest(&self, process: ProcessId) -> io::Result<Option<Vec<u8>>> {
        Ok(self.records.lock().get(&(process, None)).cloned())
    }

    fn read_retained(&self, process: ProcessId, max_slot: Slot) -> io::Result<Option<Vec<u8>>> {
        let keys = (process, Some(0))..=(process, Some(max_slot));
        Ok(self.records.lock().range(keys).next_back().map(|(_, bytes)| bytes.clone()))
    }

    fn list_processes(&self, first: ProcessId, max_count: usize) -> io::Result<Vec<ProcessId>> {
        let records = self.records.lock();
        let keys = records.range((first, None)..).filter(|((_, slot), _)| slot.is_none());
        Ok(keys.map(|((process, _), _)| *process).take(max_count).collect())
    }
}
