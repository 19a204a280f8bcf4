//! Executes the entries of the served shards and hands their effects to the outbox.

mod cache_hints;
mod checkpointing;
mod early_load;
mod eviction;
mod forks;
mod held_output;
mod holding;
mod keys;
mod load_queue;
mod loading;
mod metering;
mod owner_lookup;
mod owners;
mod pending_work_items;
mod prefetch;
mod preloading;
mod presumed_timers;
mod progress;
mod record;
mod remote_timers;
mod running;
mod slice;
mod slot_usage;
mod speculation;
mod speculative_worker;
mod state_writes;
mod statistics;
mod worker;

use std::collections::VecDeque;

use cache_hints::RECORD_PREFETCH_COUNT;
use foldhash::HashSet;
use holding::QuotaQueues;
pub use keys::{OwnerKey, ProcessKey};
use loading::{LoadTicket, Loaded, Loader};
use metering::Meters;
use owner_lookup::OwnerLookup;
use owners::Owners;
use prefetch::PrefetchedLoad;
use record::{Activity, Hold, ProcessRecord, Quota};
pub use slice::{SliceEnd, SliceLimits, run_slice};
use slotmap::SlotMap;
use speculation::WaitingProcesses;
use speculative_worker::SpeculativeOutput;
use state_writes::StateWriter;
use veract_protocol::{
    ExecutionResult, Hash, HashedEntry, Height, Parent, ProcessId, ShardId, Slot,
    admission::PartitionedMap, policy::Policy,
};
use veract_state_machine::Instant;
use worker::WorkerSlice;

use crate::{
    ComputeOptions, Context, checkpoint::ChainLink, delivery::Outbox, options::LaneBudget,
    replay::Snapshot, tasks::Io, workload::SlotRun,
};

/// Entries beyond this size wait in the log and not in a process's queue.
const MAX_QUEUED_BYTES: usize = 8 << 20;
/// Once a lane uses half of its queue budget, an owner gets one of this many parts of the budget.
const QUEUE_SHARE_COUNT: usize = 64;
const MAX_SPARE_QUEUE_COUNT: usize = 4_096;

/// What tasks report to the executor.
pub enum ExecutionEvent {
    Prefetched(Vec<PrefetchedLoad>),
    PrefetchEnded,
    OwnersFound(OwnerLookup),
    Loaded(LoadTicket, Option<Box<Loaded>>),
    /// An attempt to load the module has ended.
    ModuleLoaded(Hash),
    WorkerFinished(ProcessKey, Box<WorkerSlice>),
    SpeculationFinished(Box<SpeculativeOutput>),
    /// The delay after a host failure has passed.
    RetryDue(ProcessKey),
    CheckpointPublished(ProcessKey, ChainLink),
    /// A message of this slot, which an output rule holds, is in its target's log.
    OutputScheduled(ProcessKey, Slot),
    UsageReported,
    StatesWritten,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum BacklogStatus {
    Progressing,
    /// Execution waits until deliveries are confirmed, checkpoints are hashed or a quota has tokens.
    Throttled,
    /// The policy forbids its deliveries.
    Held,
}

/// What execution leaves for work that is off the path of deliveries.
#[derive(Default)]
pub struct ExecutionLog {
    pub slots: Vec<(HashedEntry, ExecutionResult, Option<Parent>)>,
    /// The totals of each slice in `slots`.
    runs: Vec<SlotRun>,
    /// Forks of busy processes, from which reads of recent slots start.
    pub forks: Vec<Snapshot>,
    /// How many of `slots` were executed before their certification.
    pub speculated_slot_count: u64,
    /// When the tentative block arrived, for each outbox that is about to be sent with it as its premise.
    pub outbox_start_times: Vec<Instant>,
    /// When the backlog began, for each slice in `slots`.
    pub result_start_times: Vec<Instant>,
}

pub struct Executor {
    io: Io,
    options: ComputeOptions,
    budget: LaneBudget,
    records: SlotMap<ProcessKey, ProcessRecord>,
    keys: PartitionedMap<ProcessId, ProcessKey>,
    /// Includes every record that is not [`ProcessRecord::is_quiescent`], so that writing a cursor
    /// takes time in proportion to the unfinished work and not to the number of processes.
    cursor_candidates: HashSet<ProcessKey>,
    owners: Owners,
    loader: Loader,
    policy: Policy,
    shard_count: u16,
    meters: Meters,
    quotas: QuotaQueues,
    /// The number of records that are [`Activity::Held`].
    held_count: usize,
    /// Empty queues. The last one released is more likely in the CPU cache than a new allocation.
    spare_queues: Vec<VecDeque<HashedEntry>>,
    /// The processes with a state in memory, in the order in which eviction examines them.
    residents: VecDeque<ProcessKey>,
    next_eviction: Instant,
    /// The largest state that was used since the states have exceeded their budget.
    largest_state_bytes: usize,
    /// The states that eviction has examined since it last aged those of every owner.
    eviction_step_count: usize,
    waiting: WaitingProcesses,
    progress: progress::ProgressScan,
    pub writer: StateWriter,
    pub outbox: Outbox,
    pub log: ExecutionLog,
}

impl Executor {
    pub fn new(io: Io, options: ComputeOptions) -> Self {
        let registry = io.registry();
        let mut meters = Meters::default();
        meters.apply_policy(registry.policy());
        Self {
            outbox: Outbox::new(io.clone()),
            io,
            options,
            budget: LaneBudget::default(),
            records: SlotMap::with_key(),
            keys: PartitionedMap::default(),
            cursor_candidates: HashSet::default(),
            owners: Owners::new(),
            loader: Loader::default(),
            policy: registry.policy().clone(),
            shard_count: registry.parameters().shard_count,
            meters,
            quotas: QuotaQueues::default(),
            held_count: 0,
            spare_queues: Vec::new(),
            residents: VecDeque::new(),
            next_eviction: 0,
            largest_state_bytes: 0,
            eviction_step_count: 0,
            waiting: WaitingProcesses::default(),
            progress: progress::ProgressScan::default(),
            writer: StateWriter::default(),
            log: ExecutionLog::default(),
        }
    }

    pub fn set_budget(&mut self, budget: LaneBudget) {
        self.budget = budget;
        self.owners.unconfirmed_budget = budget.unconfirmed_deliveries;
    }

    /// Returns the latest state of `process`, if it is in memory.
    pub fn get_snapshot(&self, process: ProcessId) -> Option<&Snapshot> {
        self.records[*self.keys.get(&process)?].get_certified_snapshot()
    }

    /// Returns `None` unless `slot` of `process` is certified and not yet executed.
    pub fn get_backlog_status(&self, process: ProcessId, slot: Slot) -> Option<BacklogStatus> {
        let record = &self.records[*self.keys.get(&process)?];
        let status = if self.is_paused(record) || record.activity == Activity::Held(Hold::Output) {
            BacklogStatus::Held
        } else if self.is_throttled(record) {
            BacklogStatus::Throttled
        } else {
            BacklogStatus::Progressing
        };
        (record.next_slot..=record.head_slot).contains(&slot).then_some(status)
    }

    /// Returns the module of `process` at `slot` of its backlog, if no entry up to there can replace it.
    pub fn find_backlog_module(&self, process: ProcessId, slot: Slot) -> Option<Hash> {
        let record = &self.records[*self.keys.get(&process)?];
        let state = &record.get_certified_snapshot()?.state;
        let is_known = record.code_slot <= state.slot() && state.slot() < slot;
        state.module().filter(|_| is_known && slot <= record.head_slot)
    }

    /// Whether this unit follows `process`, and has yet to execute `slot`.
    pub fn is_slot_pending(&self, process: ProcessId, slot: Slot) -> bool {
        self.keys.get(&process).is_some_and(|key| slot >= self.records[*key].next_slot)
    }

    /// Returns when a held process is released or usage is reported.
    pub fn get_policy_deadline(&self) -> Option<Instant> {
        let meters = [self.meters.get_deadline(), self.meters.remote_timers.get_deadline()];
        meters.into_iter().flatten().chain(self.quotas.get_deadline()).min()
    }

    pub fn list_gauges(&self) -> Vec<(&'static str, u64)> {
        let gauges = [
            ("compute_processes", self.records.len()),
            ("compute_state_bytes", self.owners.state_bytes),
            ("compute_backlog_bytes", self.owners.queued_bytes),
            ("compute_unconfirmed_bytes", self.owners.unconfirmed_bytes),
            ("compute_open_channels", self.outbox.count_channels()),
            ("compute_pending_timers", self.outbox.timers.count_timers()),
            ("compute_pending_loads", self.loader.count_loads()),
            ("compute_held_processes", self.held_count),
        ];
        gauges.map(|(name, value)| (name, value as u64)).into()
    }

    /// Accepts the next `entries` of their processes, which are in the block at `height`.
    pub fn add_entries(&mut self, now: Instant, height: Height, entries: Vec<HashedEntry>) {
        let mut entries = entries.into_iter();
        while entries.len() > 0 {
            self.prefetch_records(entries.as_slice());
            entries
                .by_ref()
                .take(RECORD_PREFETCH_COUNT)
                .for_each(|entry| self.add_entry(now, height, entry));
        }
    }

    fn add_entry(&mut self, now: Instant, height: Height, entry: HashedEntry) {
        let key = self.open_record(&entry);
        self.owners.assign_spawn_owner(&mut self.records[key], &entry);
        self.expedite_backlog(key, &entry);
        let has_room = self.has_queue_capacity(&self.records[key]);
        let record = &mut self.records[key];
        if !record.has_backlog() {
            (record.backlog_height, record.backlog_time) = (height, now);
            self.cursor_candidates.insert(key);
        }
        if entry.slot > record.head_slot + 1
            || entry.message.body().is_some_and(|body| body.module().is_some())
        {
            record.code_slot = entry.slot;
        }
        (record.head_slot, record.head_hash) = (entry.slot, Some(entry.log_hash()));
        if has_room {
            self.owners
                .set_queued_bytes(record, record.queued_bytes + entry.message.estimate_size());
            if record.queue.capacity() == 0 {
                // Most queues are released before they get a second entry.
                record.queue =
                    self.spare_queues.pop().unwrap_or_else(|| VecDeque::with_capacity(1));
            }
            record.queue.push_back(entry);
        } else {
            record.tentative = VecDeque::new();
        }
        if record.activity == Activity::Idle {
            self.schedule_process(key);
        } else if record.activity == Activity::Held(Hold::Quota(Quota::Bulk))
            && record.expedited_slot == record.head_slot
        {
            self.release_process(key);
        } else if record.snapshot.is_none() {
            self.loader.promote_load(record.owner, key);
        }
    }

    pub fn handle_event(&mut self, context: &mut Context, event: ExecutionEvent) {
        match event {
            ExecutionEvent::Prefetched(loads) => self.apply_prefetched_loads(loads),
            ExecutionEvent::PrefetchEnded => self.loader.prefetcher.finish_request(),
            ExecutionEvent::StatesWritten => self.writer.finish_batch(),
            ExecutionEvent::OwnersFound(lookup) => self.finish_owner_lookup(lookup),
            ExecutionEvent::Loaded(ticket, loaded) => self.finish_load(ticket, loaded),
            ExecutionEvent::UsageReported => self.meters.finish_report(),
            ExecutionEvent::ModuleLoaded(module) => self.finish_module_load(module),
            ExecutionEvent::WorkerFinished(key, output) => {
                self.finish_worker(context.now, key, *output)
            }
            ExecutionEvent::SpeculationFinished(output) => {
                self.finish_speculative_worker(context.now, *output)
            }
            ExecutionEvent::OutputScheduled(key, slot) => self.release_scheduled_output(key, slot),
            ExecutionEvent::RetryDue(key) => self.schedule_process(key),
            ExecutionEvent::CheckpointPublished(key, link) => {
                self.account_checkpoint(context.now, key, link.changed_bytes);
                self.continue_checkpoints(key, link)
            }
        }
    }

    /// Whether unconfirmed deliveries or a quota keep a process from running.
    pub fn has_throttled(&self) -> bool {
        self.owners.has_throttled() || self.quotas.has_waiting()
    }

    /// Starts the due polls. They are urgent while only their confirmations let any process run.
    pub fn start_polls(&mut self, now: Instant) {
        if self.owners.is_over_budget() {
            self.outbox.request_urgent_polls(now);
        }
        self.outbox.start_polls(now);
    }

    /// Accounts for the deliveries that storage has confirmed: their sources, each with their size.
    pub fn confirm_deliveries(&mut self, confirmed: Vec<(ProcessKey, usize)>) {
        confirmed.iter().for_each(|(key, _)| self.prefetch_record(Some(*key)));
        for (key, byte_count) in confirmed {
            let record = &mut self.records[key];
            record.unconfirmed_bytes -= byte_count;
            self.owners.remove_unconfirmed(record.owner, byte_count);
            if record.activity == Activity::Throttled {
                self.schedule_process(key);
            }
        }
    }

    /// Drops everything about the processes of `shard`.
    pub fn remove_shard(&mut self, shard: ShardId) {
        self.outbox.remove_channels(|source| source.shard() == shard);
        self.remove_records(|record| record.id.shard() == shard);
        self.residents.retain(|key| self.records.contains_key(*key));
    }

    fn is_throttled(&self, record: &ProcessRecord) -> bool {
        record.is_throttled() || record.is_held() || self.owners.is_throttled(record.owner)
    }

    fn has_queue_capacity(&self, record: &ProcessRecord) -> bool {
        let (total, budget) = (self.owners.queued_bytes, self.budget.queued_entries);
        record.queued_bytes < MAX_QUEUED_BYTES
            && !record.is_held()
            && total <= if self.is_within_queue_share(record) { budget } else { budget / 2 }
    }

    fn is_within_queue_share(&self, record: &ProcessRecord) -> bool {
        self.owners.get_queued_bytes(record.owner) <= self.budget.queued_entries / QUEUE_SHARE_COUNT
    }

    fn find_or_insert_record(&mut self, process: ProcessId, head_slot: Slot) -> ProcessKey {
        self.keys.get(&process).copied().unwrap_or_else(|| {
            let key =
                self.records.insert(ProcessRecord::new(process, self.owners.unknown, head_slot));
            self.keys.insert(process, key);
            key
        })
    }

    /// The caller has removed the channels of the matching processes.
    fn remove_records(&mut self, is_match: impl Fn(&ProcessRecord) -> bool) {
        let matches = self.records.iter().filter(|(_, record)| is_match(record));
        for key in Vec::from_iter(matches.map(|(key, _)| key)) {
            self.remove_record(key);
        }
    }

    fn remove_record(&mut self, key: ProcessKey) {
        let Some(mut record) = self.records.remove(key) else { return };
        self.keys.remove(&record.id);
        self.cursor_candidates.remove(&key);
        self.owners.remove_process(&record);
        self.outbox.timers.replace_timer(&mut record.timer, None);
        self.held_count -= usize::from(record.is_held());
    }

    /// Decides the next step of a process that is in no queue and has no task.
    fn schedule_process(&mut self, key: ProcessKey) {
        let Some(record) = self.records.get_mut(key) else { return };
        if record.snapshot.is_none() && record.next_slot == 1 {
            let snapshot = Snapshot::new(&self.io.registry(), record.id);
            self.install_state(key, snapshot, None);
        }
        let record = &mut self.records[key];
        if record.owner == self.owners.unknown
            && let Some(owner) = record.find_owner()
        {
            self.owners.assign_process(record, owner);
        }
        let is_paused = self.is_paused(&self.records[key]);
        let record = &mut self.records[key];
        record.activity = if !record.has_backlog() {
            if let Some(snapshot) = record.snapshot.as_ref().filter(|_| !record.is_head_tentative) {
                self.outbox.timers.update_timer(&mut record.timer, snapshot);
            }
            if is_paused {
                // The record keeps its timer during a pause, for the cursor.
                self.outbox.timers.suspend_timer(record.timer);
            }
            let queue = std::mem::take(&mut record.queue);
            if queue.is_empty()
                && queue.capacity() == 1
                && self.spare_queues.len() < MAX_SPARE_QUEUE_COUNT
            {
                self.spare_queues.push(queue);
            }
            if record.is_quiescent() {
                self.cursor_candidates.remove(&key);
            } else {
                self.cursor_candidates.insert(key);
            }
            Activity::Idle
        } else if record.is_throttled() {
            Activity::Throttled
        } else {
            self.owners.push_ready(record.owner, key);
            Activity::Ready
        };
    }
}
