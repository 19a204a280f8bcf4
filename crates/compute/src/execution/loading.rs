//! Fetches what a process needs before it can run: its state, its backlog or its module.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use veract_machine::TaskKind;
use veract_protocol::{Hash, HashedEntry, ProcessId, Result, Slot};

use super::{ExecutionEvent, Executor, ProcessKey, prefetch::Prefetcher, record::CheckpointQueue};
use crate::{
    checkpoint::ChainLink,
    modules::load_module,
    replay::{Replay, Snapshot},
    storage::{self, RETRY_DELAY},
    tasks::Io,
};

/// One in this many loads goes to recovery while live traffic also waits.
const RECOVERY_LOAD_PERIOD: usize = 4;

/// Concurrent loads divide the free queue budget by this size to choose how many entries to read.
const TYPICAL_ENTRY_BYTES: usize = 512;
const MIN_BACKLOG_READ_SLOTS: usize = 64;
/// Short loads overtake at most this many long ones.
const MAX_UNFETCHED_LOADS: usize = 256;

/// Fetches the state before `next_slot` if `needs_state`, and a prefix of `next_slot..=gap_end`.
pub struct Load {
    key: ProcessKey,
    pub process: ProcessId,
    pub needs_state: bool,
    next_slot: Slot,
    pub gap_end: Slot,
    /// The certified log hash at `gap_end`, if it is known.
    pub end_hash: Option<Hash>,
    /// The log up to `gap_end`, if it was prefetched.
    pub entries: Vec<HashedEntry>,
}

pub struct Loaded {
    /// The state before the backlog, if it was requested.
    state: Option<(Snapshot, Option<ChainLink>)>,
    /// The first entries of the backlog.
    entries: VecDeque<HashedEntry>,
}

#[derive(Default)]
pub struct Loader {
    /// Processes with new entries, in order of arrival.
    live: VecDeque<ProcessKey>,
    /// Processes that only recovery needs. The other members have usually done their work.
    recovery: BTreeSet<ProcessKey>,
    pub prefetcher: Prefetcher,
    /// Processes that are next, and that the prefetcher does not read.
    unfetched: VecDeque<ProcessKey>,
    /// The two kinds of load have separate limits, so that long replays do not block short ones.
    active_unfetched: BTreeSet<ProcessKey>,
    active_fetched_count: usize,
    started_count: usize,
    module_waiters: BTreeMap<Hash, Vec<ProcessKey>>,
}

impl Loader {
    pub fn count_loads(&self) -> usize {
        self.live.len()
            + self.recovery.len()
            + self.prefetcher.load_count()
            + self.unfetched.len()
            + self.active_unfetched.len()
            + self.active_fetched_count
    }

    pub fn enqueue_live_load(&mut self, key: ProcessKey) {
        self.live.push_back(key);
    }

    pub fn enqueue_recovery_load(&mut self, key: ProcessKey) {
        self.recovery.insert(key);
    }

    /// Turns a waiting recovery load of `key` into a live one.
    pub fn promote_load(&mut self, key: ProcessKey) {
        if self.recovery.remove(&key) {
            self.enqueue_live_load(key);
        }
    }

    fn pop_load(&mut self) -> Option<ProcessKey> {
        let key = match self.started_count.is_multiple_of(RECOVERY_LOAD_PERIOD) {
            true => self.recovery.pop_first().or_else(|| self.live.pop_front()),
            false => self.live.pop_front().or_else(|| self.recovery.pop_first()),
        };
        key.inspect(|_| self.started_count += 1)
    }
}

impl Executor {
    /// Returns the number of processes that recovery has not started to load.
    pub fn count_recovery_loads(&self) -> usize {
        self.loader.recovery.len()
    }

    /// Starts waiting loads up to the concurrency limit.
    pub fn start_loads(&mut self) {
        let limit = self.options.max_concurrent_loads.max(1);
        let free_bytes = (self.budget.queued_entries / 2).saturating_sub(self.owners.queued_bytes);
        let slot_count =
            (free_bytes / limit / TYPICAL_ENTRY_BYTES).max(MIN_BACKLOG_READ_SLOTS) as u64;
        let is_queue_full = self.owners.queued_bytes > self.budget.queued_entries;
        let limit = if is_queue_full { 1 } else { limit };
        while self.loader.prefetcher.has_capacity()
            && self.loader.unfetched.len() < MAX_UNFETCHED_LOADS
            && let Some(key) = self.loader.pop_load()
        {
            let Some(load) = self.plan_load(key, slot_count) else { continue };
            let unfetched = self.loader.prefetcher.add_load(&self.io, load);
            self.loader.unfetched.extend(unfetched.map(|load| load.key));
        }
        self.loader.prefetcher.send_request(&self.io);
        while self.loader.active_unfetched.len() < limit
            && let Some(key) = self.loader.unfetched.pop_front()
        {
            let Some(load) = self.plan_load(key, slot_count) else { continue };
            self.loader.active_unfetched.insert(key);
            self.start_load(load);
        }
        while self.loader.active_fetched_count < limit
            && let Some(load) = self.loader.prefetcher.pop_fetched()
        {
            self.loader.active_fetched_count += 1;
            self.start_load(load);
        }
    }

    /// Describes the load of `key` with up to `slot_count` slots of its backlog; `None` if it was removed.
    fn plan_load(&self, key: ProcessKey, slot_count: u64) -> Option<Load> {
        let record = self.records.get(key)?;
        let gap_end = record.get_gap_end().min(record.next_slot + slot_count - 1);
        Some(Load {
            key,
            process: record.id,
            needs_state: record.snapshot.is_none(),
            next_slot: record.next_slot,
            gap_end,
            end_hash: record.get_gap_end_hash().filter(|_| gap_end == record.get_gap_end()),
            entries: Vec::new(),
        })
    }

    fn start_load(&self, load: Load) {
        self.io.start_task(async move |io| {
            let (key, process) = (load.key, load.process);
            let loaded = load_process(&io, load).await;
            if let Err(error) = &loaded {
                tracing::debug!(%process, %error, "load failed");
                io.count("compute_load_failures", 1);
                io.sleep(RETRY_DELAY).await;
            }
            io.emit_event(ExecutionEvent::Loaded(key, loaded.ok().map(Box::new)));
        });
    }

    /// Ends a load; `loaded` is `None` if it failed.
    pub(super) fn finish_load(&mut self, key: ProcessKey, loaded: Option<Box<Loaded>>) {
        if !self.loader.active_unfetched.remove(&key) {
            self.loader.active_fetched_count -= 1;
        }
        if let Some((record, loaded)) = self.records.get_mut(key).zip(loaded) {
            for entry in loaded.entries.into_iter().rev() {
                self.owners
                    .set_queued_bytes(record, record.queued_bytes + entry.message.estimate_size());
                record.queue.push_front(entry);
            }
            if let Some((snapshot, link)) = loaded.state {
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
    }

    pub(super) fn wait_for_module(&mut self, key: ProcessKey, module: Hash) {
        let waiters = self.loader.module_waiters.entry(module).or_default();
        waiters.push(key);
        if waiters.len() == 1 {
            self.io.start_task(async move |io| {
                if let Err(error) = load_module(&io, module).await {
                    tracing::debug!(%module, %error, "module load failed");
                    io.sleep(RETRY_DELAY).await;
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

async fn load_process(io: &Io, load: Load) -> Result<Loaded> {
    let Load { process, needs_state, next_slot, gap_end, end_hash, entries, .. } = load;
    if !needs_state {
        io.count("compute_backlog_reads", 1);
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
    let mut replay = Replay::new(Snapshot::new(&io.registry(), process), TaskKind::Compute);
    replay.rebuilds_checkpoints = true;
    replay.prefetch_hash = end_hash;
    replay.entries = entries.into();
    let mut reached_slot = 0;
    // A long replay keeps its progress across the failure of a storage node.
    while let Err(error) = replay.advance_to(io, next_slot - 1, gap_end).await {
        if std::mem::replace(&mut reached_slot, replay.snapshot.slot()) == reached_slot {
            return Err(error);
        }
        io.sleep(RETRY_DELAY).await;
    }
    io.count("compute_process_loads", 1);
    Ok(Loaded { state: Some((replay.snapshot, replay.link)), entries: replay.entries })
}
