//! Saves a follower in the background, and keeps its states within the memory budget.

use std::collections::{BTreeMap, BTreeSet};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use veract_protocol::{MessageId, ProcessId, encode};
use veract_vm::Vm;

use super::{
    Follower, SAVE_FORMAT_VERSION, SavedFollower,
    cache::CachedPartition,
    store::{
        GAPS_KEY, HOLDS_KEY, LIMITS_KEY, POSITION_KEY, StoreError, build_delivery_key,
        build_state_key, build_timer_key,
    },
};
use crate::audit::partition::{Side, Unmatched};
use crate::audit::{audited_process::AuditedProcess, state_encoding::encode_process};

/// A restart repeats the blocks of one interval. Within these bounds, saves take a tenth of the time.
const MIN_SAVE_INTERVAL: Duration = Duration::from_secs(1);
const MAX_SAVE_INTERVAL: Duration = Duration::from_secs(20);
const SAVE_INTERVAL_FACTOR: u32 = 10;

pub(super) struct PendingSave {
    task: JoinHandle<Result<Duration, StoreError>>,
    /// The unmatched messages that it writes, with their sources and keys. They leave the memory once it has ended.
    spilled: Vec<(MessageId, ProcessId, Vec<u8>)>,
    pub has_deliveries: bool,
    /// The keys of the late checkpoints that it writes.
    checkpoint_keys: Vec<Vec<u8>>,
    removed_keys: BTreeSet<Vec<u8>>,
}

impl Follower {
    /// Ends or starts a save if one is due, and evicts states above the memory budget.
    pub(super) fn maintain_store(&mut self, vm: &Vm) -> Result<(), StoreError> {
        if self.count_resident_bytes() > self.options.memory_budget {
            self.release_memory(vm)?;
        } else if self.pending_save.as_ref().is_some_and(|save| save.task.is_finished()) {
            self.finish_background_save()?;
            self.unload_modules(vm);
        } else if self.pending_save.is_none() && self.is_dirty && Instant::now() >= self.next_save {
            self.start_save();
        }
        Ok(())
    }

    pub(super) fn release_memory(&mut self, vm: &Vm) -> Result<(), StoreError> {
        self.save()?;
        self.evict_states(vm, self.options.memory_budget / 2);
        Ok(())
    }

    /// Frees all states, modules and idle instances, after this host has lacked the memory for a slot.
    pub(super) fn release_all_memory(&mut self, vm: &Vm) -> Result<(), StoreError> {
        self.finish_background_save()?;
        self.start_save();
        self.finish_background_save()?;
        // A failed save leaves the states dirty.
        if !self.is_dirty {
            self.evict_states(vm, 0);
        }
        std::mem::take(&mut self.loaded_modules)
            .into_iter()
            .for_each(|hash| vm.unload_module(hash));
        Ok(())
    }

    /// Waits for the pending save. If the store is unavailable, the audit continues in memory.
    pub(super) fn finish_background_save(&mut self) -> Result<(), StoreError> {
        match self.finish_save() {
            Err(error @ StoreError::Unavailable(_)) => self.warnings.push(error.to_string()),
            outcome => outcome?,
        }
        Ok(())
    }

    /// Writes the position and the changed states, and waits for that.
    pub fn save(&mut self) -> Result<(), StoreError> {
        self.finish_save()?;
        self.start_save();
        self.finish_save()
    }

    pub(super) fn count_resident_bytes(&self) -> usize {
        self.partitions.iter().map(|cached| cached.count_resident_bytes()).sum::<usize>()
            + self.late_checkpoints.count_resident_bytes()
    }

    /// Whether the pending or the next save removes the row with `key`.
    pub(super) fn is_row_removed(&self, key: &[u8]) -> bool {
        self.delivered_keys.contains(key)
            || self.pending_save.as_ref().is_some_and(|save| save.removed_keys.contains(key))
    }

    fn start_save(&mut self) {
        let (mut states, mut unmatched, mut spilled) = (Vec::new(), Vec::new(), Vec::new());
        let (mut removed_keys, mut changes) =
            (std::mem::take(&mut self.delivered_keys), BTreeMap::new());
        let mut has_deliveries = false;
        for cached in &mut self.partitions {
            for (process, residency) in
                cached.residents.iter_mut().filter(|(_, found)| found.is_dirty)
            {
                let (audited, timer) =
                    (&cached.partition.processes[process], cached.timers.get(process));
                let due_time = timer.map(|timer| timer.due_time);
                let replaced = residency.saved_due_time.filter(|saved| Some(*saved) != due_time);
                removed_keys.extend(replaced.map(|saved| build_timer_key(saved, *process)));
                changes.extend(timer.map(|timer| (timer.build_key(), Some(encode(timer)))));
                (residency.is_dirty, residency.saved_due_time) = (false, due_time);
                self.used_modules.extend(audited.state.module());
                states.push((**audited).clone());
            }
            for (message_id, message) in &cached.partition.unmatched {
                let Unmatched { source, source_slot, timestamp, side, .. } = *message;
                // The target's lane may be unavailable, so the age is that in the source's.
                let is_overdue =
                    self.position.is_overdue(&cached.partition.registry, source, timestamp);
                let (key, value) = if is_overdue && side == Side::Sent {
                    let undelivered = cached.describe_message(*message_id, message);
                    (undelivered.build_key(), encode(&undelivered))
                } else if is_overdue
                    && !cached.deferred_processes.contains(&source)
                    && cached.backlogs.get(&source).is_some_and(|found| {
                        found.contains_slot(source_slot) && source_slot <= found.required_slot
                    })
                {
                    has_deliveries = true;
                    let signers = self.signers.get(message_id).cloned().unwrap_or_default();
                    let key = build_delivery_key(source, source_slot, *message_id);
                    (key, encode(&(message_id, message, signers)))
                } else {
                    unmatched.push((*message_id, *message));
                    continue;
                };
                spilled.push((*message_id, source, key.clone()));
                changes.insert(key, Some(value));
            }
        }
        let checkpoints = &self.late_checkpoints.unsaved;
        let checkpoint_keys = checkpoints.keys().cloned().collect();
        changes.extend(checkpoints.iter().map(|(key, found)| (key.clone(), Some(encode(found)))));
        removed_keys.retain(|key| !checkpoints.contains_key(key));
        removed_keys.iter().for_each(|key| _ = changes.entry(key.clone()).or_insert(None));
        changes.insert(HOLDS_KEY.to_vec(), Some(encode(&self.export_holds())));
        changes.insert(LIMITS_KEY.to_vec(), self.export_limits().as_ref().map(encode));
        changes.extend(self.export_gaps().map(|gaps| (GAPS_KEY.to_vec(), Some(encode(&gaps)))));
        let (position, suspects) = (self.position.clone(), self.suspects.list_all());
        let backlogs = self.partitions.iter().flat_map(|cached| cached.backlogs.clone()).collect();
        let late_checkpoints = Vec::new();
        let saved = (
            SAVE_FORMAT_VERSION,
            SavedFollower { position, unmatched, suspects, backlogs, late_checkpoints },
        );
        let (store, start_time) = (self.store.clone(), Instant::now());
        let task = thread::spawn(move || {
            let position = (POSITION_KEY.to_vec(), Some(encode(&saved)));
            states.sort_by_cached_key(|audited: &AuditedProcess| audited.state.id());
            let states = states.into_iter().map(|audited| {
                (build_state_key(audited.state.id()), Some(encode_process(audited)))
            });
            store
                .write_changes(&mut std::iter::once(position).chain(states).chain(changes))
                .map(|()| start_time.elapsed())
        });
        (self.pending_save, self.is_dirty) = (
            Some(PendingSave { task, spilled, has_deliveries, checkpoint_keys, removed_keys }),
            false,
        );
    }

    pub(super) fn finish_save(&mut self) -> Result<(), StoreError> {
        let Some(PendingSave { task, spilled, checkpoint_keys, removed_keys, .. }) =
            self.pending_save.take()
        else {
            return Ok(());
        };
        let duration = task.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic));
        let duration = duration.inspect_err(|_| {
            let residents =
                self.partitions.iter_mut().flat_map(|cached| cached.residents.values_mut());
            residents.for_each(|residency| residency.is_dirty = true);
            self.delivered_keys.extend(removed_keys);
            (self.is_dirty, self.next_save) = (true, Instant::now() + MAX_SAVE_INTERVAL);
        })?;
        let interval =
            (duration * SAVE_INTERVAL_FACTOR).clamp(MIN_SAVE_INTERVAL, MAX_SAVE_INTERVAL);
        self.next_save = Instant::now() + interval.saturating_sub(duration);
        checkpoint_keys.iter().for_each(|key| _ = self.late_checkpoints.unsaved.remove(key));
        for (message_id, source, key) in spilled {
            if self.get_partition(source).partition.unmatched.remove(&message_id).is_none() {
                self.delivered_keys.insert(key);
            }
        }
        self.partitions.iter_mut().for_each(|cached| cached.partition.unmatched.shrink_to(1 << 10));
        Ok(())
    }

    /// Drops the least recently used states down to `max_bytes`. All of them must be saved.
    fn evict_states(&mut self, vm: &Vm, max_bytes: usize) {
        let states = self.partitions.iter().flat_map(|cached| cached.partition.list_states());
        let mut ages = Vec::from_iter(states.map(|state| (state.timestamp(), state.id())));
        ages.sort_unstable();
        let mut excess = self.count_resident_bytes().saturating_sub(max_bytes);
        for (_, process) in ages {
            if excess == 0 {
                break;
            }
            let cached = self.get_partition(process);
            let initial_bytes = cached.resident_bytes;
            cached.evict_process(process);
            excess = excess.saturating_sub(initial_bytes - cached.resident_bytes);
        }
        for CachedPartition { partition, backlogs, .. } in &mut self.partitions {
            let sources = BTreeSet::from_iter(partition.unmatched.values().map(|sent| sent.source));
            partition
                .evicted_owners
                .retain(|process, _| sources.contains(process) || backlogs.contains_key(process));
        }
        self.unload_modules(vm);
    }

    /// Unloads the modules that no state of the last save has used, if the compiled ones exceed a
    /// quarter of the budget.
    fn unload_modules(&mut self, vm: &Vm) {
        let used_modules = std::mem::take(&mut self.used_modules);
        self.loaded_modules.extend(&used_modules);
        let byte_count: usize =
            self.loaded_modules.iter().map(|hash| vm.get_module_bytes(*hash)).sum();
        if byte_count > self.options.memory_budget / 4 {
            self.loaded_modules.difference(&used_modules).for_each(|hash| vm.unload_module(*hash));
            self.loaded_modules = used_modules;
        }
    }
}

impl Drop for Follower {
    /// The next follower of the store must not start while this one writes.
    fn drop(&mut self) {
        _ = self.finish_save();
    }
}
