//! Reconstructs the state of a process at a slot, from a checkpoint and the log.

use std::{
    collections::{BTreeSet, VecDeque},
    mem,
    ops::RangeInclusive,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use veract_packets::ChannelRange;
use veract_protocol::{
    Delivery, Error, ExecutionResult, Hash, HashedEntry, MessageId, Parent, ProcessId, Registry,
    Result, SECOND, Slot, ensure, limits::TARGET_BATCH_BYTES,
};
use veract_state_machine::{Instant, TaskKind};
use veract_vm::{Applied, HostError, Process};

use crate::{
    channel_positions::ReplayedSpawns,
    checkpoint::{self, ChainLink},
    delivery::{estimate_delivery_size, estimate_result_size},
    execution::{SliceEnd, SliceLimits, run_slice},
    local_states::{Ancestry, LocalState},
    log_tails::{ReplayStart, find_local_states},
    modules::load_module,
    reads::ResultRun,
    replay_gate::{MAX_SMALL_ENTRY_FUEL, MAX_SMALL_REPLAY_BYTES, OwnerGate},
    replay_permit::ReplayPermit,
    storage,
    tasks::Io,
};

/// A replay of at most this many slots looks for a checkpoint only after it has crossed one.
const MAX_DIRECT_REPLAY_SLOTS: u64 = 256;
/// Time after which a replay that crosses checkpoint slots looks again for a usable checkpoint.
const CHECKPOINT_SEARCH_INTERVAL: u64 = 5 * SECOND;
const REPLAY_SLICE: SliceLimits = SliceLimits {
    first_entry_fuel: u64::MAX,
    entry_fuel: u64::MAX,
    total_fuel: 100_000_000,
    output_bytes: usize::MAX,
    growth_bytes: MAX_SMALL_REPLAY_BYTES,
};
/// The slice of a replay that has no [`ReplayPermit`].
const SMALL_REPLAY_SLICE: SliceLimits = SliceLimits {
    first_entry_fuel: MAX_SMALL_ENTRY_FUEL,
    entry_fuel: MAX_SMALL_ENTRY_FUEL,
    total_fuel: MAX_SMALL_ENTRY_FUEL,
    ..REPLAY_SLICE
};

/// A state, with the counted checkpoint from which it follows.
#[derive(Clone, Debug)]
pub struct Snapshot {
    pub state: Process,
    pub parent: Option<Parent>,
}

impl Snapshot {
    /// Returns the state of `process` at slot 0.
    pub fn new(registry: &Registry, process: ProcessId) -> Self {
        let state =
            Process::new(registry.network_id(), registry.genesis().parameters.shard_count, process);
        Self { state, parent: None }
    }

    pub fn slot(&self) -> Slot {
        self.state.slot()
    }
}

/// The results of chosen slots, up to the size of one batch.
#[derive(Default)]
pub struct ResultCollector {
    pub slots: BTreeSet<Slot>,
    /// Each with its origin.
    pub results: Vec<(ExecutionResult, Option<Parent>)>,
    /// If set, the slots' messages in this range are collected in `deliveries` instead.
    pub channel: Option<ChannelRange>,
    /// If set, the slots' whole outboxes are collected in `deliveries` instead.
    pub collects_outboxes: bool,
    pub deliveries: Vec<(MessageId, Delivery)>,
    /// The last slot whose outbox is in `deliveries`, with `collects_outboxes`.
    pub last_outbox_slot: Slot,
    /// The results of all slots, chosen or not.
    pub passed: ResultRun,
    /// The spawns of all slots, if the results wait for them.
    pub spawns: Option<ReplayedSpawns>,
    byte_count: usize,
}

impl ResultCollector {
    pub fn is_full(&self) -> bool {
        self.byte_count >= TARGET_BATCH_BYTES
    }

    fn add_slot(&mut self, applied: Applied, origin: Option<Parent>) {
        if self.collects_outboxes {
            return self.add_outbox(applied);
        }
        let Some(range) = self.channel else { return self.add_result(applied.result, origin) };
        for (message_id, delivery) in applied.deliveries {
            if delivery.target.shard() == range.target_shard
                && (range.first_sequence..=range.last_sequence).contains(&delivery.sequence)
                && !self.is_full()
            {
                self.byte_count += estimate_delivery_size(&delivery);
                self.deliveries.push((message_id, delivery));
            }
        }
    }

    fn add_outbox(&mut self, applied: Applied) {
        if !self.is_full() {
            let sizes = applied.deliveries.iter().map(|(_, sent)| estimate_delivery_size(sent));
            self.byte_count += sizes.sum::<usize>();
            self.last_outbox_slot = applied.result.slot;
            self.deliveries.extend(applied.deliveries);
        }
    }

    pub fn add_result(&mut self, result: ExecutionResult, origin: Option<Parent>) {
        if !self.is_full() {
            self.byte_count += estimate_result_size(&result);
            self.results.push((result, origin));
        }
    }
}

/// What a later [`Replay`] towards the same slot needs in order to repeat no work of an earlier one.
#[derive(Clone)]
pub struct ReplayProgress {
    pub snapshot: Snapshot,
    link: Option<ChainLink>,
    rebuilds_checkpoints: bool,
    next_search: Instant,
    has_executed: bool,
}

impl ReplayProgress {
    /// Whether the replay has yet to reach `slot`, and has executed a slot or searched for a checkpoint.
    pub fn is_worth_keeping(&self, slot: Slot) -> bool {
        self.snapshot.slot() < slot && (self.has_executed || self.next_search > 0)
    }
}

/// The outcome of [`Replay::for_load`], with the fields of the replay.
pub struct LoadedState {
    pub snapshot: Snapshot,
    pub link: Option<ChainLink>,
    pub local_slot: Slot,
}

/// A replay in progress. After an error, `snapshot` is still a valid state.
pub struct Replay {
    pub snapshot: Snapshot,
    /// Verified entries that continue `snapshot`.
    pub entries: VecDeque<HashedEntry>,
    /// The last checkpoint at or before `snapshot`; `None` if the replay started after it.
    pub link: Option<ChainLink>,
    /// Whether to store the checkpoints that the replay crosses. Finding a damaged one sets it.
    pub rebuilds_checkpoints: bool,
    /// Whether the replay may skip to a state of the local store. It looks for one only once.
    pub uses_local_states: bool,
    /// The slot of the local state to which it has skipped, or 0.
    local_slot: Slot,
    pub collector: ResultCollector,
    pub deadline: Instant,
    /// Set once nobody waits for this replay.
    pub is_cancelled: Option<Arc<AtomicBool>>,
    /// The certified log hash at the `prefetch_slot` of [`Self::advance_to`], if it is known.
    pub prefetch_hash: Option<Hash>,
    /// Whether `prefetch_hash` comes from a tentative entry. The replay then signs no checkpoint.
    pub is_tentative: bool,
    pub kind: TaskKind,
    pub owner_gate: Option<OwnerGate>,
    next_search: Instant,
    has_executed: bool,
}

impl Replay {
    /// Starts a replay from `snapshot` that runs in the worker pool for `kind`.
    pub fn new(snapshot: Snapshot, kind: TaskKind) -> Self {
        Self {
            link: (snapshot.state.checkpoint_slot() == 0).then(ChainLink::default),
            snapshot,
            entries: VecDeque::new(),
            rebuilds_checkpoints: false,
            uses_local_states: false,
            local_slot: 0,
            collector: ResultCollector::default(),
            deadline: Instant::MAX,
            is_cancelled: None,
            prefetch_hash: None,
            is_tentative: false,
            kind,
            owner_gate: None,
            next_search: 0,
            has_executed: false,
        }
    }

    /// Starts the load of the state of `process`, which publishes the checkpoints that it crosses.
    pub fn for_load(
        registry: &Registry,
        process: ProcessId,
        start: ReplayStart,
        kind: TaskKind,
    ) -> Self {
        let mut replay = Self::new(Snapshot::new(registry, process), kind);
        (replay.rebuilds_checkpoints, replay.entries) = (true, start.entries);
        match start.base {
            Some(base) => replay.skip_to_local_state(*base),
            None => replay.uses_local_states = true,
        }
        replay
    }

    /// Returns the state, and the entries that follow it.
    pub fn finish_load(self) -> (LoadedState, VecDeque<HashedEntry>) {
        let Self { snapshot, link, local_slot, entries, .. } = self;
        (LoadedState { snapshot, link, local_slot }, entries)
    }

    pub fn get_progress(&self) -> ReplayProgress {
        ReplayProgress {
            snapshot: self.snapshot.clone(),
            link: self.link.clone(),
            rebuilds_checkpoints: self.rebuilds_checkpoints,
            next_search: self.next_search,
            has_executed: self.has_executed,
        }
    }

    /// Continues from `progress`, unless `snapshot` is already beyond it. Its search counts in any case.
    pub fn resume_from(&mut self, progress: ReplayProgress) {
        let ReplayProgress { snapshot, link, rebuilds_checkpoints, next_search, has_executed } =
            progress;
        if snapshot.slot() >= self.snapshot.slot() {
            self.entries.retain(|entry| entry.slot > snapshot.slot());
            (self.snapshot, self.link, self.has_executed) = (snapshot, link, has_executed);
        }
        (self.rebuilds_checkpoints, self.next_search) = (rebuilds_checkpoints, next_search);
    }

    /// Returns the last slot that the replay reaches without storage.
    pub fn get_buffered_slot(&self) -> Slot {
        self.snapshot.slot() + self.entries.len() as u64
    }

    /// Advances `snapshot` to `slot`. Later entries up to `prefetch_slot` may remain in `entries`.
    pub async fn advance_to(&mut self, io: &Io, slot: Slot, prefetch_slot: Slot) -> Result<()> {
        let mut permit = ReplayPermit::new(self.owner_gate.clone());
        self.advance_with_permit(io, slot, prefetch_slot, &mut permit).await
    }

    /// Like [`Self::advance_to`], for a caller that keeps `permit` while it uses the state.
    pub async fn advance_with_permit(
        &mut self,
        io: &Io,
        slot: Slot,
        prefetch_slot: Slot,
        permit: &mut ReplayPermit,
    ) -> Result<()> {
        let process = self.snapshot.state.id();
        let restore_limit = self.collector.slots.first().map_or(slot, |first| first - 1);
        if mem::take(&mut self.uses_local_states) {
            let result = self.restore_local_state(io, restore_limit, prefetch_slot, permit).await;
            self.skip_loss_after_error(io, result, restore_limit, prefetch_slot, permit).await?;
        }
        let mut should_search = restore_limit > self.get_buffered_slot() + MAX_DIRECT_REPLAY_SLOTS;
        let initial_bytes = self.snapshot.state.resident_bytes();
        while self.snapshot.slot() < slot && !self.collector.is_full() {
            // The instance and the state each hold the guest's memory.
            let grown_bytes =
                self.snapshot.state.resident_bytes().saturating_sub(initial_bytes) / 2;
            permit.reserve_memory(io, self.kind, grown_bytes).await?;
            let next_slot = self.snapshot.slot() + 1;
            ensure!(
                io.now() < self.deadline,
                Overloaded,
                "replay of process {process} is at slot {next_slot} of {slot}; a retry continues it"
            );
            let is_cancelled = self.is_cancelled.as_ref().is_some_and(|flag| flag.load(Relaxed));
            ensure!(!is_cancelled, Unavailable, "the reader of process {process} has disconnected");
            let result = if mem::take(&mut should_search)
                && next_slot <= restore_limit
                && self.next_search <= io.now()
            {
                self.restore_checkpoint(io, next_slot..=restore_limit, prefetch_slot, permit).await
            } else if self.entries.is_empty() {
                let (slots, last_hash) = (next_slot..=prefetch_slot, self.prefetch_hash);
                let entries =
                    storage::read_entries_to_hash(io, self.kind, process, slots, last_hash);
                entries.await.map(|entries| self.entries = entries.into())
            } else {
                should_search = self.apply_entries(io, slot, permit).await?;
                continue;
            };
            self.skip_loss_after_error(io, result, restore_limit, prefetch_slot, permit).await?;
        }
        Ok(())
    }

    /// Executes some of `entries` up to `last_slot`, and returns whether it stopped at a checkpoint slot.
    async fn apply_entries(
        &mut self,
        io: &Io,
        last_slot: Slot,
        permit: &mut ReplayPermit,
    ) -> Result<bool> {
        let (first_slot, mut state) = (self.snapshot.slot(), self.snapshot.state.fork());
        let (mut entries, mut collector) =
            (mem::take(&mut self.entries), mem::take(&mut self.collector));
        let limits = if permit.is_acquired() { REPLAY_SLICE } else { SMALL_REPLAY_SLICE };
        let limits = SliceLimits { growth_bytes: permit.get_growth_limit(), ..limits };
        let origin = self.snapshot.parent;
        let work = move |io: &Io| {
            let slice = run_slice(
                io.vm(),
                &mut state,
                &mut entries,
                last_slot,
                &limits,
                |entry, applied, _| {
                    collector.passed.add_result(&applied.result, origin);
                    collector.spawns.iter_mut().for_each(|spawns| spawns.add_slot(&applied));
                    if collector.slots.contains(&entry.slot) {
                        collector.add_slot(applied, origin);
                    }
                },
            );
            (state, entries, collector, slice.end)
        };
        let end;
        (self.snapshot.state, self.entries, self.collector, end) =
            io.run_on_worker(self.kind, work).await;
        io.count("compute_replayed_slots", self.snapshot.slot() - first_slot);
        self.has_executed |= self.snapshot.slot() > first_slot;
        match end {
            SliceEnd::Limit => Ok(false),
            SliceEnd::Checkpoint if self.is_tentative => Err(Error::Unavailable(
                "a tentative replay has reached a checkpoint slot".to_owned(),
            )),
            SliceEnd::Checkpoint => {
                if let Some(link) = self.link.take().filter(|_| self.rebuilds_checkpoints) {
                    io.count("compute_checkpoint_rebuilds", 1);
                    let (state, memory) = (self.snapshot.state.fork(), permit.share_read_memory());
                    self.link = Some(
                        checkpoint::publish_checkpoint(io, self.kind, state, memory, link).await,
                    );
                }
                Ok(true)
            }
            SliceEnd::Error(HostError::ModuleNotLoaded(module)) => {
                load_module(io, module).await.map(|()| false)
            }
            SliceEnd::Error(HostError::GrowthExceeded) => {
                permit.raise_limit(io, self.kind).await.map(|()| false)
            }
            SliceEnd::Error(HostError::BudgetExceeded) => {
                permit.acquire(&io.replay_gate, self.kind).await;
                Ok(false)
            }
            SliceEnd::Error(error) => {
                io.record_host_error(&error);
                Err(Error::Unavailable(error.to_string()))
            }
        }
    }

    /// Moves `snapshot` forward to a local state at or before `last_slot` that the certified log
    /// continues, or to a checkpoint after that state.
    async fn restore_local_state(
        &mut self,
        io: &Io,
        last_slot: Slot,
        prefetch_slot: Slot,
        permit: &mut ReplayPermit,
    ) -> Result<()> {
        let process = self.snapshot.state.id();
        let query = (process, self.get_buffered_slot() + 1..=last_slot);
        let Some(local) = find_local_states(io, vec![query]).await.remove(0) else {
            return Ok(());
        };
        let (slot, next_search) = (local.state.slot(), self.next_search);
        let is_far = last_slot > slot + MAX_DIRECT_REPLAY_SLOTS
            || local.precedes_checkpoint(&io.registry(), last_slot);
        if is_far && next_search <= io.now() {
            self.restore_checkpoint(io, slot + 1..=last_slot, prefetch_slot, permit).await?;
            if self.snapshot.slot() > slot {
                return Ok(());
            }
        }
        let (mut entries, mut log_hash) = (VecDeque::new(), self.prefetch_hash);
        if slot < prefetch_slot || log_hash.is_none() {
            let slots = slot..=prefetch_slot;
            entries = storage::read_entries_to_hash(io, self.kind, process, slots, log_hash)
                .await?
                .into();
            log_hash = entries.pop_front().map(|entry| entry.log_hash());
        }
        if log_hash == Some(local.state.log_hash()) {
            io.count("compute_local_restores", 1);
            self.entries = entries;
            self.skip_to_local_state(local);
        } else {
            io.count("compute_failed_local_reads", 1);
            self.next_search = next_search;
        }
        Ok(())
    }

    /// Returns `result`, unless that is an error and `snapshot` can move past lost slots, to a
    /// checkpoint at or before `last_slot`.
    async fn skip_loss_after_error(
        &mut self,
        io: &Io,
        result: Result<()>,
        last_slot: Slot,
        prefetch_slot: Slot,
        permit: &mut ReplayPermit,
    ) -> Result<()> {
        let (process, slot) = (self.snapshot.state.id(), self.snapshot.slot());
        if result.is_err()
            && !permit.is_refused
            && slot < last_slot
            && let Ok(Some(start)) =
                checkpoint::find_start_after_loss(io, process, slot + 1..=last_slot).await
        {
            self.restore_checkpoint(io, slot + 1..=start, prefetch_slot, permit).await?;
        }
        if self.snapshot.slot() > slot { Ok(()) } else { result }
    }

    fn skip_to_local_state(&mut self, LocalState { state, ancestry }: LocalState) {
        let Ancestry { parent, origin, .. } = ancestry;
        self.local_slot = state.slot();
        (self.snapshot, self.link) =
            (Snapshot { state, parent }, Some(ChainLink::from_counted(parent, origin)));
    }

    /// Moves `snapshot` forward to the last usable checkpoint in `slots`, if there is one.
    async fn restore_checkpoint(
        &mut self,
        io: &Io,
        slots: RangeInclusive<Slot>,
        prefetch_slot: Slot,
        permit: &mut ReplayPermit,
    ) -> Result<()> {
        let started_at = io.now();
        let later_head = self.prefetch_hash.map(|hash| (prefetch_slot, hash));
        let process = self.snapshot.state.id();
        let search =
            checkpoint::restore_latest(io, self.kind, process, slots, later_head, permit).await?;
        // Searches that wait for unreachable holders take at most half of the time.
        self.next_search = io.now() + CHECKPOINT_SEARCH_INTERVAL.max(io.now() - started_at);
        self.rebuilds_checkpoints |= search.has_found_damage;
        if let Some((state, link)) = search.restored {
            if search.entries.last().is_some_and(|entry| entry.slot > self.get_buffered_slot()) {
                self.entries = search.entries.into();
            }
            self.entries.retain(|entry| entry.slot > state.slot());
            self.snapshot = Snapshot { state, parent: link.checkpoint };
            self.link = Some(link);
        }
        Ok(())
    }
}
