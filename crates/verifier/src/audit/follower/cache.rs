//! A partition whose states are loaded from the store on demand.

use std::collections::btree_map::Entry;
use std::hash::BuildHasher;

use foldhash::{HashMap, HashSet};
use veract_protocol::{
    Checkpoint, CountedCheckpoint, Hash, HashedEntry, Message, ProcessId, PublicKey, Registry,
    Slot, Timestamp,
};

use super::{
    FollowError,
    backlogs::Backlog,
    limits::{MemoryCredit, RoundFuel},
    send_windows::{Allowance, MAX_PROCESS_COUNT, SendWindow, SendWindows},
    store::{AuditStore, StoreError, Undelivered, build_state_key},
    suspects::Suspect,
};
use crate::{
    Error, Verifier,
    audit::audited_process::AuditedProcess,
    audit::partition::{Partition, WorkItem},
    audit::slot_limits::SlotLimit,
    audit::state_encoding::{decode_owner, decode_process},
    execution::create_empty_state,
};

/// What the maps hold for a resident process besides its state.
const PROCESS_OVERHEAD_BYTES: usize = 256;
/// A slot waits for a [`Backlog`] if it needs more fuel than its partition has saved up: about 0.4 ms
/// for each slot, up to 20 ms.
const FUEL_PER_SLOT: u64 = 2_000_000;
const MAX_FUEL_CREDIT: u64 = 100_000_000;
/// The bytes of the modules that one partition compiles in a pass.
const MODULE_CREDIT_BYTES: usize = 8 << 20;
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
    /// Zero if the state was restored, and has executed no slot since.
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
    pub backlogs: HashMap<ProcessId, Backlog>,
    /// The backlogs that the next pass of the current round continues.
    pub deferred_processes: HashSet<ProcessId>,
    pub round_fuel: RoundFuel,
    pub send_windows: SendWindows,
    /// The checkpoints whose roots were not kept, until the follower queues them.
    pub late_checkpoints: Vec<CountedCheckpoint>,
    pub suspects: Vec<Suspect>,
    pub warnings: Vec<String>,
}

impl CachedPartition {
    pub fn new(registry: Registry) -> Self {
        let (residents, resident_bytes, timers, samples, sampled_count) = Default::default();
        let (backlogs, suspects, warnings) = Default::default();
        Self {
            partition: Partition::new(registry),
            residents,
            resident_bytes,
            timers,
            samples,
            sampled_count,
            backlogs,
            deferred_processes: HashSet::default(),
            round_fuel: RoundFuel::default(),
            send_windows: SendWindows::default(),
            late_checkpoints: Vec::new(),
            suspects,
            warnings,
        }
    }

    pub fn count_resident_bytes(&self) -> usize {
        self.resident_bytes + self.partition.count_unmatched_bytes()
    }

    /// Leaves in `items` those that `memory` has not sufficed for, which the next call may continue. After
    /// an error, only some of `items` are applied.
    pub fn apply_work(
        &mut self,
        verifier: &Verifier,
        store: &dyn AuditStore,
        items: &mut Vec<WorkItem>,
        memory: &MemoryCredit,
    ) -> Result<(), FollowError> {
        let limits = &mut self.partition.limits;
        (limits.fuel_credit, limits.module_credit) = (Some(MAX_FUEL_CREDIT), MODULE_CREDIT_BYTES);
        self.deferred_processes.drain().for_each(|process| _ = self.backlogs.remove(&process));
        let mut charged_bytes = self.count_resident_bytes();
        // The blocks are ordered by lane. A message whose delivery is among them must not fill a window.
        let is_delivery = |item: &&WorkItem| matches!(item, WorkItem::MatchDelivery(..));
        let all_items = std::mem::take(items);
        let others = all_items.iter().filter(|item| !is_delivery(item));
        for &item in all_items.iter().filter(is_delivery).chain(others) {
            let process = item.process();
            self.apply_item(verifier, store, item, !memory.is_exhausted())?;
            memory.charge_change(&mut charged_bytes, self.count_resident_bytes());
            if !is_delivery(&&item) && self.deferred_processes.contains(&process) {
                items.push(item);
            }
        }
        Ok(())
    }

    pub fn get_allowance(&self, process: ProcessId) -> Allowance {
        self.send_windows.get_allowance(
            &self.partition,
            process,
            self.partition.find_owner(process),
        )
    }

    fn apply_item(
        &mut self,
        verifier: &Verifier,
        store: &dyn AuditStore,
        item: WorkItem,
        has_memory: bool,
    ) -> Result<(), FollowError> {
        let process = item.process();
        match (item, self.backlogs.get_mut(&process)) {
            (WorkItem::MatchDelivery(_, delivery), _) => {
                self.send_windows.record_delivery(process, delivery.source_slot);
                self.partition.apply_item(verifier, item)?;
            }
            (WorkItem::Execute(entry), Some(backlog)) => backlog.append_entry(entry),
            (WorkItem::Execute(entry), None) if has_memory => {
                self.execute_entry(verifier, store, entry)?
            }
            (WorkItem::Execute(entry), None) => {
                self.deferred_processes.insert(process);
                self.start_backlog(entry);
            }
            (WorkItem::Compare(counted), Some(backlog)) => backlog.append_checkpoint(counted),
            (WorkItem::Compare(counted), None)
                if !has_memory && !self.residents.contains_key(&process) =>
            {
                self.late_checkpoints.push(counted.clone())
            }
            (WorkItem::Compare(counted), None) => {
                self.load_process(store, process)?;
                self.compare_checkpoint(verifier, counted)?
            }
        }
        Ok(())
    }

    /// Starts a backlog if `entry` exceeds a limit, fails on this host, or does not continue the saved state.
    fn execute_entry(
        &mut self,
        verifier: &Verifier,
        store: &dyn AuditStore,
        entry: &HashedEntry,
    ) -> Result<(), FollowError> {
        let process = entry.process();
        let audited = self.load_process(store, process)?;
        let owner = audited.owner.or(entry.message.spawn().map(|spawn| spawn.owner));
        let is_continued = audited.state.log_hash() == entry.previous;
        if !is_continued && !self.partition.gaps.may_hide_slot(&self.partition.registry, process, 0)
        {
            self.warnings.push(format!("process {process} is replayed again from slot 1"));
            let state = create_empty_state(&self.partition.registry, process);
            self.partition.processes.insert(process, AuditedProcess::new(state).into());
            self.record_slot(process);
        } else if is_continued && !self.round_fuel.is_exhausted(process) {
            self.execute_within_limits(verifier, entry, owner);
            return Ok(());
        }
        self.start_backlog(entry);
        Ok(())
    }

    fn execute_within_limits(
        &mut self,
        verifier: &Verifier,
        entry: &HashedEntry,
        owner: Option<PublicKey>,
    ) {
        let (process, partition) = (entry.process(), &mut self.partition);
        let policy = partition.registry.policy();
        if policy.has_restrictions() {
            let cascade = entry.message.get_cascade(entry.message_id());
            partition.runaway_slots.add_slot(policy, (process, owner), entry.slot, cascade);
        }
        let Allowance { shared_count, own_count } =
            self.send_windows.get_allowance(partition, process, owner);
        if shared_count + own_count == 0 {
            self.start_backlog(entry);
            return;
        }
        let (initial_count, limits) = (partition.unmatched.len(), &mut partition.limits);
        let credit = (limits.fuel_credit.unwrap_or(0) + FUEL_PER_SLOT).min(MAX_FUEL_CREDIT);
        let slot_credit = credit.min(self.round_fuel.get_max_slot_fuel(owner));
        limits.fuel_credit = Some(slot_credit);
        limits.max_outbox_length = (shared_count == 0).then_some(MAX_PROCESS_COUNT);
        let outcome = partition.apply_item(verifier, WorkItem::Execute(entry));
        let limits = &mut partition.limits;
        limits.fuel_credit = limits.fuel_credit.map(|rest| rest + credit - slot_credit);
        self.round_fuel.charge_slot(entry, owner, std::mem::take(&mut limits.last_cost));
        match outcome {
            Ok(violation) => {
                if let (Some(_), Message::Timer(timer)) = (violation, &entry.message) {
                    self.suspects.push(Suspect::from_timer(entry.message_id(), timer));
                }
                let message_count = partition.unmatched.len().saturating_sub(initial_count);
                let window = SendWindow { owner, message_count, last_slot: entry.slot };
                self.send_windows.add_messages(partition, process, window);
                self.record_slot(process);
            }
            Err(error) => {
                // Each further module could take a timeout too.
                if is_retryable(&error) {
                    limits.module_credit = 0;
                }
                let limit =
                    matches!(error, Error::Inconclusive(_)).then_some(limits.exceeded_limit);
                // Its turn has more fuel and memory.
                self.start_backlog(entry).exceeded_limit =
                    limit.filter(|limit| *limit == SlotLimit::OutboxLength);
            }
        }
    }

    fn start_backlog(&mut self, entry: &HashedEntry) -> &mut Backlog {
        let process = entry.process();
        // The owner decides the backlog's turn, and whether it is suspended.
        if let Some(spawn) = entry.message.spawn().filter(|_| entry.slot == 1) {
            match self.partition.processes.get_mut(&process) {
                Some(audited) => audited.owner = Some(spawn.owner),
                None => _ = self.partition.evicted_owners.insert(process, Some(spawn.owner)),
            }
        }
        self.backlogs.entry(process).insert_entry(Backlog::new(entry)).into_mut()
    }

    /// The process of `counted` must be resident.
    pub fn compare_checkpoint(
        &mut self,
        verifier: &Verifier,
        counted: &CountedCheckpoint,
    ) -> Result<(), Error> {
        let Checkpoint { process, slot, .. } = counted.checkpoint;
        let is_late = self.partition.processes.get(&process).is_some_and(|audited| {
            slot <= audited.state.slot() && !audited.checkpoint_roots.contains_key(&slot)
        });
        if self.partition.is_checkpoint_skipped(counted) {
            return Ok(());
        } else if is_late {
            self.late_checkpoints.push(counted.clone());
        } else if self.partition.apply_item(verifier, WorkItem::Compare(counted))?.is_some() {
            self.suspects.push(Suspect::Checkpoint(counted.clone()));
        } else if let Some(audited) = self.partition.processes.get_mut(&process)
            && !self.partition.registry.is_revoked(counted)
        {
            audited.checkpoint_roots.retain(|other, _| *other >= slot);
        }
        Ok(())
    }

    /// Makes `process` resident, with the empty state if the store has no intact one.
    pub fn load_process(
        &mut self,
        store: &dyn AuditStore,
        process: ProcessId,
    ) -> Result<&AuditedProcess, StoreError> {
        let vacant = match self.partition.processes.entry(process) {
            Entry::Occupied(occupied) => return Ok(occupied.into_mut()),
            Entry::Vacant(vacant) => vacant,
        };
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
        Ok(vacant.insert(audited.into()))
    }

    /// Reads the owner of `process` from its saved state, unless it is known.
    pub fn load_owner(
        &mut self,
        store: &dyn AuditStore,
        process: ProcessId,
    ) -> Result<Option<PublicKey>, StoreError> {
        let Partition { processes, evicted_owners, .. } = &mut self.partition;
        if !processes.contains_key(&process) && !evicted_owners.contains_key(&process) {
            let saved = store.get_value(&build_state_key(process))?;
            evicted_owners.insert(process, saved.and_then(|bytes| decode_owner(&bytes)));
        }
        Ok(self.partition.find_owner(process))
    }

    pub fn record_slot(&mut self, process: ProcessId) {
        let Some(audited) = self.partition.processes.get_mut(&process) else { return };
        while audited.checkpoint_roots.len() > MAX_ROOT_COUNT {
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
        if let Some(audited) = self.partition.processes.remove(&process) {
            self.partition.evicted_owners.insert(process, audited.owner);
        }
        self.timers.remove(&process);
    }
}

pub(super) fn is_retryable(error: &Error) -> bool {
    matches!(error, Error::Source(error) if error.is_retryable())
}
