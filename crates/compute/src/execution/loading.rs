//! Fetches what a process needs before it can run: its state, its backlog or its module.

use std::collections::{BTreeMap, VecDeque};

use veract_protocol::{Hash, HashedEntry, Result};
use veract_state_machine::TaskKind;

use super::{
    ExecutionEvent, Executor, OwnerKey, ProcessKey,
    load_queue::{Backlog, Load, LoadPool, OwnerCounts, TurnQueue, WaitingLoads},
    owner_lookup::OwnerLookups,
    prefetch::{MAX_LOADS_PER_REQUEST, PrefetchedLoad, Prefetcher},
    record::{CheckpointQueue, Hold},
};
use crate::{
    checkpoint::ChainLink,
    log_tails::{ReplayStart, TYPICAL_ENTRY_BYTES},
    modules::{get_module_retry_delay, load_module},
    replay::{LoadedState, Replay, Snapshot},
    replay_gate::OwnerGate,
    storage::{self, RETRY_DELAY},
    tasks::Io,
};

const MIN_BACKLOG_READ_SLOTS: usize = 64;
/// Short loads overtake at most this many long ones.
const MAX_UNFETCHED_LOADS: usize = 256;
/// No prefetch starts while this many loads, or entries of this size, wait for their replay.
const MAX_FETCHED_LOADS: usize = 1_024;
const MAX_FETCHED_BYTES: usize = 8 << 20;
/// An owner with fewer planned loads than this may exceed those three limits by `RESERVE_FACTOR`.
const RESERVED_PLANNED_LOADS: usize = 128;
const RESERVE_FACTOR: usize = 8;

/// Identifies a load that has started.
#[derive(Clone, Copy)]
pub struct LoadTicket {
    key: ProcessKey,
    owner: OwnerKey,
    is_fetched: bool,
}

pub struct Loaded {
    /// The state before the backlog, if it was requested.
    state: Option<LoadedState>,
    /// The first entries of the backlog.
    entries: VecDeque<HashedEntry>,
}

#[derive(Default)]
pub struct Loader {
    pub lookups: OwnerLookups,
    waiting: TurnQueue<WaitingLoads>,
    /// The loads that have left `waiting` and have not ended.
    planned: OwnerCounts,
    pub prefetcher: Prefetcher,
    /// The two kinds of load have separate limits, so that long replays do not block short ones.
    fetched: LoadPool,
    unfetched: LoadPool,
    module_waiters: BTreeMap<Hash, Vec<ProcessKey>>,
}

impl Loader {
    pub fn count_loads(&self) -> usize {
        let waiting_count: usize =
            self.waiting.backlogs().map(|(_, loads)| loads.load_count()).sum();
        self.lookups.load_count() + waiting_count + self.planned.total
    }

    /// Turns a waiting recovery load of `key`, a process of `owner`, into a live one.
    pub fn promote_load(&mut self, owner: OwnerKey, key: ProcessKey) {
        self.lookups.waiting.promote_load(key);
        if let Some(loads) = self.waiting.find_backlog(owner) {
            loads.promote_load(key);
        }
    }

    /// Whether the pools hold less than `factor` times their limits.
    fn has_capacity(&self, factor: usize) -> bool {
        self.unfetched.queued_count < factor * MAX_UNFETCHED_LOADS
            && self.fetched.queued_count < factor * MAX_FETCHED_LOADS
            && self.fetched.queued_bytes < factor * MAX_FETCHED_BYTES
    }

    /// Whether a live load gets its turn without a lookup of its owner: fewer than `limit` loads need
    /// a task of their own, and the next prefetch can take all that wait.
    fn has_immediate_turn(&self, limit: usize) -> bool {
        self.fetched.load_count() + self.unfetched.load_count() < limit
            && self.lookups.waiting.load_count() <= MAX_LOADS_PER_REQUEST
            && self.lookups.recovery_count() == 0
            && self.waiting.is_empty()
    }

    /// Returns the next process to plan. Its owner is looked up first unless fewer than `limit` loads
    /// are planned, or it has an immediate turn.
    fn pop_load(&mut self, limit: usize) -> Option<ProcessKey> {
        if !self.prefetcher.has_capacity() || !self.has_capacity(RESERVE_FACTOR) {
            return None;
        }
        let has_capacity = self.has_capacity(1);
        // Each planned load of a new cascade delays the next hop of all others.
        let is_eligible = |owner, loads: &WaitingLoads| {
            (has_capacity && !loads.has_only_starting_loads())
                || self.planned.get_count(owner) < RESERVED_PLANNED_LOADS
        };
        let load = self.waiting.pop_item(is_eligible);
        let load = load.or_else(|| {
            (self.planned.total < limit).then(|| self.lookups.waiting.pop_item()).flatten()
        });
        load.map(|(key, _)| key).or_else(|| {
            self.has_immediate_turn(limit).then(|| self.lookups.waiting.pop_live_load()).flatten()
        })
    }
}

impl Executor {
    pub fn count_loads(&self) -> usize {
        self.loader.count_loads()
    }

    /// Whether one prefetch can take all loads, so that optional ones would delay no message much.
    pub fn has_few_loads(&self) -> bool {
        self.loader.count_loads() <= MAX_LOADS_PER_REQUEST
    }

    pub fn has_pending_loads(&self) -> bool {
        self.loader.count_loads() > 0
    }

    /// Returns the number of processes that recovery has not started to load. The backlog of an owner
    /// with a runaway is omitted, because it never ends.
    pub fn count_recovery_loads(&self) -> usize {
        let has_runaway = |owner: &OwnerKey| {
            let public_key = self.owners.get_public_key(*owner);
            let rules = public_key.and_then(|key| self.policy.find_owner(&key));
            rules.is_some_and(|rules| !rules.runaways.is_empty())
        };
        let backlogs = self.loader.waiting.backlogs().filter(|(owner, _)| !has_runaway(owner));
        let waiting_count: usize = backlogs.map(|(_, loads)| loads.recovery_count()).sum();
        self.loader.lookups.recovery_count() + waiting_count
    }

    /// Queues a load of `key`. It `is_live` unless only recovery needs it.
    pub(super) fn enqueue_load(&mut self, key: ProcessKey, is_live: bool) {
        match self.records[key].owner == self.owners.unknown {
            true => self.loader.lookups.waiting.push_load(key, is_live),
            false => self.enqueue_owned_load(key, is_live),
        }
    }

    /// Like [`Self::enqueue_load`], without a lookup of the owner.
    pub(super) fn enqueue_owned_load(&mut self, key: ProcessKey, is_live: bool) {
        let record = &self.records[key];
        if self.is_paused(record) {
            return self.hold_process(key, Hold::Pause);
        }
        let entry = record.queue.front().or(record.tentative.front().map(|(_, entry)| entry));
        let loads = self.loader.waiting.open_backlog(record.owner);
        match is_live && entry.is_some_and(|entry| entry.message.source().is_none()) {
            true => loads.push_starting_load(key),
            false => loads.push_load(key, is_live),
        }
    }

    /// Starts waiting loads up to the concurrency limit.
    pub fn start_loads(&mut self) {
        let max_count = self.options.max_concurrent_loads.max(1);
        let free_bytes = (self.budget.queued_entries / 2).saturating_sub(self.owners.queued_bytes);
        let slot_count =
            (free_bytes / max_count / TYPICAL_ENTRY_BYTES).max(MIN_BACKLOG_READ_SLOTS) as u64;
        let is_queue_full = self.owners.queued_bytes > self.budget.queued_entries;
        let limit = if is_queue_full { 1 } else { max_count };
        while let Some(key) = self.loader.pop_load(limit) {
            if self.records.get(key).is_some_and(|record| self.is_paused(record)) {
                self.hold_process(key, Hold::Pause);
            } else if let Some(load) = self.plan_load(key, slot_count) {
                self.loader.planned.increment_count(load.owner);
                if let Some(load) = self.loader.prefetcher.add_load(&self.io, load) {
                    self.loader.unfetched.push_load(load);
                }
            }
        }
        self.loader.prefetcher.send_request(&self.io);
        if !self.loader.has_immediate_turn(limit) {
            self.start_owner_lookups();
        }
        while let Some(load) = self.loader.unfetched.start_load(limit, max_count) {
            // The backlog may have grown, and the budget shrunk, while the load waited.
            let owner = load.owner;
            let load = self.plan_load(load.key, slot_count).unwrap_or(load);
            self.start_load(Load { owner, ..load }, false);
        }
        while let Some(load) = self.loader.fetched.start_load(limit, max_count) {
            self.start_load(load, true);
        }
    }

    /// Describes the load of `key` with up to `slot_count` slots of its backlog; `None` if it was removed.
    fn plan_load(&self, key: ProcessKey, slot_count: u64) -> Option<Load> {
        let record = self.records.get(key)?;
        let gap_end = record.get_gap_end().min(record.next_slot + slot_count - 1);
        Some(Load {
            key,
            owner: record.owner,
            process: record.id,
            needs_state: record.snapshot.is_none(),
            next_slot: record.next_slot,
            gap_end,
            end_hash: record.get_gap_end_hash().filter(|_| gap_end == record.get_gap_end()),
            is_tentative: record.is_head_tentative,
            start: ReplayStart::default(),
        })
    }

    fn start_load(&self, load: Load, is_fetched: bool) {
        let ticket = LoadTicket { key: load.key, owner: load.owner, is_fetched };
        let owner = self.records.get(load.key).map(|record| record.owner);
        let access = owner.map(|owner| self.owners.get_worker_access(owner));
        self.io.start_task(async move |io| {
            // Without an owner, the record was removed.
            let Some((kind, gate)) = access else {
                return io.emit_event(ExecutionEvent::Loaded(ticket, None));
            };
            let (process, is_tentative) = (load.process, load.is_tentative);
            let loaded = load_process(&io, load, kind, gate).await;
            // A tentative load is repeated only for a certified entry.
            if let Some(error) = loaded.as_ref().err().filter(|_| !is_tentative) {
                tracing::debug!(%process, %error, "load failed");
                io.count(veract_state_machine::LOAD_FAILURE_COUNTER, 1);
                io.sleep(RETRY_DELAY).await;
            }
            io.emit_event(ExecutionEvent::Loaded(ticket, loaded.ok().map(Box::new)));
        });
    }

    /// Ends those of `loads` that have their state, and queues the others.
    pub(super) fn apply_prefetched_loads(&mut self, loads: Vec<PrefetchedLoad>) {
        let (mut load_count, mut slot_count) = (0, 0);
        for prefetched in loads {
            match prefetched {
                PrefetchedLoad::Long(load) => self.loader.unfetched.push_load(load),
                PrefetchedLoad::Fetched(load) => self.loader.fetched.push_load(load),
                PrefetchedLoad::Replayed(load, state) => {
                    load_count += 1;
                    slot_count += state.snapshot.slot() - state.local_slot;
                    let loaded = Loaded { state: Some(*state), entries: load.start.entries };
                    self.apply_load(load.key, load.owner, Some(loaded));
                }
            }
        }
        self.io.count("compute_process_loads", load_count);
        self.io.count("compute_replayed_slots", slot_count);
    }

    /// Ends a load that had a task of its own; `loaded` is `None` if it failed.
    pub(super) fn finish_load(&mut self, ticket: LoadTicket, loaded: Option<Box<Loaded>>) {
        let LoadTicket { key, owner, is_fetched } = ticket;
        let Loader { fetched, unfetched, .. } = &mut self.loader;
        if is_fetched { fetched } else { unfetched }.finish_load(owner);
        // An immediate turn would skip the lookup again, so no pause by the owner could end the attempts.
        let needs_lookup = loaded.is_none()
            && self.policy.has_restrictions()
            && self.records.get(key).is_some_and(|record| {
                record.owner == self.owners.unknown
                    && record.has_backlog()
                    && !record.is_head_tentative
            });
        if needs_lookup {
            self.loader.planned.decrement_count(owner);
            self.enqueue_load(key, true);
            return self.start_owner_lookups();
        }
        self.apply_load(key, owner, loaded.map(|loaded| *loaded));
    }

    /// Ends the load of `key`, which was planned in the turn of `owner`.
    fn apply_load(&mut self, key: ProcessKey, owner: OwnerKey, loaded: Option<Loaded>) {
        self.loader.planned.decrement_count(owner);
        if let Some((record, loaded)) = self.records.get_mut(key).zip(loaded) {
            for entry in loaded.entries.into_iter().rev() {
                self.owners.assign_spawn_owner(record, &entry);
                self.owners
                    .set_queued_bytes(record, record.queued_bytes + entry.message.estimate_size());
                record.queue.push_front(entry);
            }
            if let Some(LoadedState { snapshot, link, local_slot }) = loaded.state {
                record.write_position.slot = local_slot;
                self.install_state(key, snapshot, link);
            }
        }
        self.schedule_process(key);
    }

    pub(super) fn install_state(
        &mut self,
        key: ProcessKey,
        snapshot: Snapshot,
        link: Option<ChainLink>,
    ) {
        let record = &mut self.records[key];
        record.origin_slot =
            snapshot.parent.map_or(0, |parent| parent.slot).max(record.origin_slot);
        record.checkpoints =
            link.filter(|link| link.checkpoint.is_some()).map(CheckpointQueue::new);
        record.snapshot = Some(Box::new(snapshot));
        self.residents.push_back(key);
        self.record_state_use(key);
        self.schedule_speculation(key);
    }

    pub(super) fn wait_for_module(&mut self, key: ProcessKey, module: Hash) {
        let waiters = self.loader.module_waiters.entry(module).or_default();
        waiters.push(key);
        if waiters.len() == 1 {
            self.io.start_task(async move |io| {
                if let Err(error) = load_module(&io, module).await {
                    tracing::debug!(%module, %error, "module load failed");
                    io.sleep(get_module_retry_delay(&io, module)).await;
                }
                io.emit_event(ExecutionEvent::ModuleLoaded(module));
            });
        }
    }

    pub(super) fn finish_module_load(&mut self, module: Hash) {
        for key in self.loader.module_waiters.remove(&module).unwrap_or_default() {
            self.schedule_process(key);
        }
    }
}

async fn load_process(
    io: &Io,
    load: Load,
    kind: TaskKind,
    owner_gate: OwnerGate,
) -> Result<Loaded> {
    let Load { process, needs_state, next_slot, gap_end, end_hash, is_tentative, start, .. } = load;
    if !needs_state {
        io.count("compute_backlog_reads", 1);
        if !start.entries.is_empty() {
            return Ok(Loaded { state: None, entries: start.entries });
        }
        let entries = storage::read_entries_to_hash(
            io,
            TaskKind::Compute,
            process,
            next_slot..=gap_end,
            end_hash,
        )
        .await?;
        return Ok(Loaded { state: None, entries: entries.into() });
    }
    let mut replay = Replay::for_load(&io.registry(), process, start, kind);
    replay.is_tentative = is_tentative;
    replay.owner_gate = Some(owner_gate);
    replay.prefetch_hash = end_hash;
    let mut reached_slot = 0;
    // A long replay keeps its progress across the failure of a storage node.
    while let Err(error) = replay.advance_to(io, next_slot - 1, gap_end).await {
        if std::mem::replace(&mut reached_slot, replay.snapshot.slot()) == reached_slot
            || is_tentative
        {
            return Err(error);
        }
        io.sleep(RETRY_DELAY).await;
    }
    io.count("compute_process_loads", 1);
    let (state, entries) = replay.finish_load();
    Ok(Loaded { state: Some(state), entries })
}
