//! A partition whose states are loaded from the store on demand.

use std::hash::BuildHasher;

use foldhash::HashMap;
use veract_protocol::{Hash, HashedEntry, Message, ProcessId, Registry, Slot, Timestamp};

use super::{
    FollowError,
    store::{AuditStore, Undelivered, build_state_key, decode_process},
    suspects::Suspect,
};
use crate::{
    Error, Level, Verifier,
    audit::partition::{AuditedProcess, Partition, WorkItem},
    execution::create_empty_state,
};

/// What the maps hold for a resident process besides its state.
const PROCESS_OVERHEAD_BYTES: usize = 256;
/// The roots that a process keeps for checkpoints which have not counted yet. Units keep 32 waiting.
const MAX_ROOT_COUNT: usize = 64;
/// The slots of one partition whose results one probe compares.
const SAMPLE_COUNT: usize = 16;

/// A result that replay has given.
#[derive(Clone, Copy, Debug)]
pub(super) struct Sample {
    pub process: ProcessId,
    pub slot: Slot,
    pub timestamp: Timestamp,
    pub leaf: Hash,
}

#[derive(Default)]
pub(super) struct Residency {
    /// Whether the state has changed since the last save started.
    pub is_dirty: bool,
    /// That of the process's timer row in the store.
    pub saved_due_time: Option<Timestamp>,
    byte_count: usize,
}

pub(super) struct CachedPartition {
    pub partition: Partition,
    /// It has the keys of `partition.processes`.
    pub residents: HashMap<ProcessId, Residency>,
    pub resident_bytes: usize,
    /// The timers of the resident processes.
    pub timers: HashMap<ProcessId, Undelivered>,
    /// A uniform sample of the `sampled_count` latest slots, which no unit can predict.
    samples: Vec<Sample>,
    sampled_count: u64,
    pub suspects: Vec<Suspect>,
    pub skipped_slot_count: u64,
    pub warnings: Vec<String>,
}

impl CachedPartition {
    pub fn new(registry: Registry) -> Self {
        let (residents, resident_bytes, timers, samples, sampled_count) = Default::default();
        let (suspects, skipped_slot_count, warnings) = Default::default();
        Self {
            partition: Partition::new(registry),
            residents,
            resident_bytes,
            timers,
            samples,
            sampled_count,
            suspects,
            skipped_slot_count,
            warnings,
        }
    }

    /// After an error, only some of `items` are applied.
    pub fn apply_work(
        &mut self,
        verifier: &Verifier,
        store: &dyn AuditStore,
        items: Vec<WorkItem>,
    ) -> Result<(), FollowError> {
        for item in items {
            let process = item.process();
            let outcome = match self.partition.unreplayed.contains(&process) {
                true => Ok(()),
                false => self.apply_item(verifier, store, item),
            };
            match outcome {
                Err(FollowError::Network(error)) if !is_retryable(&error) => {
                    self.warnings.push(format!("process {process} is not replayed: {error}"));
                    self.partition.unreplayed.insert(process);
                }
                outcome => outcome?,
            }
            if self.partition.unreplayed.contains(&process) {
                self.evict_process(process);
                self.skipped_slot_count += u64::from(matches!(item, WorkItem::Execute(_)));
            }
        }
        // Only the deadlines of a finite audit need these.
        (self.partition.traffic, self.partition.restricted_bodies) = Default::default();
        Ok(())
    }

    fn apply_item(
        &mut self,
        verifier: &Verifier,
        store: &dyn AuditStore,
        item: WorkItem,
    ) -> Result<(), FollowError> {
        let process = item.process();
        if !matches!(item, WorkItem::MatchDelivery(..)) && !self.residents.contains_key(&process) {
            self.load_process(store, process)?;
        }
        if let WorkItem::Execute(entry) = item {
            self.rebuild_unless_continued(verifier, entry)?;
        }
        let is_false = self.partition.apply_item(verifier, item)?.is_some();
        match item {
            WorkItem::Execute(entry) => {
                if let Message::Timer(timer) = &entry.message
                    && is_false
                {
                    let (message_id, slot) = (entry.message_id(), timer.source_slot);
                    self.suspects.push(Suspect::from_message(message_id, process, slot, process));
                }
                self.record_slot(process);
            }
            WorkItem::Compare(counted) if is_false => {
                self.suspects.push(Suspect::Checkpoint(counted.clone()))
            }
            WorkItem::Compare(counted) => {
                if let Some(audited) = self.partition.processes.get_mut(&process)
                    && !self.partition.registry.is_revoked(counted)
                {
                    audited.checkpoint_roots.retain(|slot, _| *slot >= counted.checkpoint.slot);
                }
            }
            WorkItem::MatchDelivery(..) => {}
        }
        Ok(())
    }

    fn load_process(
        &mut self,
        store: &dyn AuditStore,
        process: ProcessId,
    ) -> Result<(), FollowError> {
        let saved = store.get_value(&build_state_key(process))?;
        let audited =
            saved.and_then(|bytes| decode_process(process, &bytes)).unwrap_or_else(|| {
                AuditedProcess::new(create_empty_state(&self.partition.registry, process))
            });
        let timer = Undelivered::from_timer(&audited);
        let byte_count = audited.state.resident_bytes() + PROCESS_OVERHEAD_BYTES;
        let saved_due_time = timer.map(|timer| timer.due_time);
        self.residents.insert(process, Residency { is_dirty: false, saved_due_time, byte_count });
        self.resident_bytes += byte_count;
        self.timers.extend(timer.map(|timer| (process, timer)));
        self.partition.processes.insert(process, audited.into());
        Ok(())
    }

    /// Replays the process of `entry` from slot 1 if its state was lost, or its slots were skipped.
    fn rebuild_unless_continued(
        &mut self,
        verifier: &Verifier,
        entry: &HashedEntry,
    ) -> Result<(), Error> {
        let process = entry.process();
        let audited = self.partition.processes.get_mut(&process).expect("the process is resident");
        if audited.state.log_hash() != entry.previous {
            let state = match entry.slot {
                0 | 1 => create_empty_state(&self.partition.registry, process),
                slot => verifier.load_state(process, slot - 1, Level::Full)?.0,
            };
            self.warnings.push(format!("process {process} was replayed again from slot 1"));
            **audited = AuditedProcess::new(state);
        }
        Ok(())
    }

    fn record_slot(&mut self, process: ProcessId) {
        let Some(audited) = self.partition.processes.get_mut(&process) else { return };
        if audited.checkpoint_roots.len() > MAX_ROOT_COUNT {
            audited.checkpoint_roots.pop_first();
        }
        let residency = self.residents.get_mut(&process).expect("the process is resident");
        let byte_count = audited.state.resident_bytes() + PROCESS_OVERHEAD_BYTES;
        self.resident_bytes = self.resident_bytes + byte_count - residency.byte_count;
        (residency.is_dirty, residency.byte_count) = (true, byte_count);
        match Undelivered::from_timer(audited) {
            Some(timer) => self.timers.insert(process, timer),
            None => self.timers.remove(&process),
        };
        let (slot, timestamp) = (audited.state.slot(), audited.state.timestamp());
        let sample = Sample { process, slot, timestamp, leaf: audited.last_leaf };
        self.sampled_count += 1;
        if self.samples.len() < SAMPLE_COUNT {
            self.samples.push(sample);
        } else {
            let index = self.residents.hasher().hash_one(sample.leaf) % self.sampled_count;
            self.samples.get_mut(index as usize).into_iter().for_each(|kept| *kept = sample);
        }
    }

    pub fn take_samples(&mut self) -> Vec<Sample> {
        self.sampled_count = 0;
        std::mem::take(&mut self.samples)
    }

    pub fn evict_process(&mut self, process: ProcessId) {
        self.resident_bytes -= self.residents.remove(&process).map_or(0, |found| found.byte_count);
        self.partition.processes.remove(&process);
        self.timers.remove(&process);
    }
}

pub(super) fn is_retryable(error: &Error) -> bool {
    matches!(error, Error::Source(error) if error.is_retryable())
}
