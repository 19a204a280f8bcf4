//! The state of a process after some slot.

use std::fmt;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use veract_protocol::{
    Controller, Hash, NetworkId, ProcessId, PublicKey, ShardId, Slot, Spawn, Timer, Timestamp,
    Upgrade, compute_initial_log_hash, prefetch_value,
};

use crate::HostError;
use crate::arrival_queue::ArrivalQueue;
use crate::engine::{
    CompiledModule, Globals, MAX_SMALL_CHUNK_COUNT, Residence, estimate_instance_bytes,
};
use crate::legacy::copy_scan::CopyScan;
use crate::legacy::early_messages::{EarlyMessages, MessagePage};
use crate::legacy::sender_queues::DeferredQueues;
use crate::limits::PAGE_BYTES;
use crate::memory::CHUNK_BYTES;
use crate::packed::ProcessMemory;
use crate::timers::{TimerQueue, Timers};

/// A search of more channels reads few of them.
const MAX_PREFETCHED_CHANNELS: usize = 32;

/// The part of the state that every slot advances, whatever its outcome.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct HostRecord {
    pub process: ProcessId,
    pub shard_count: u16,
    pub slot: Slot,
    pub log_hash: Hash,
    pub timestamp: Timestamp,
    /// The latest checkpoint slot, or 0.
    pub checkpoint_slot: Slot,
    pub fuel_since_checkpoint: u64,
}

/// The last sequence number of each outgoing channel, in ascending order of target shard.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Channels(pub Vec<(ShardId, u64)>);

impl Channels {
    pub fn allocate_sequence(&mut self, shard: ShardId) -> u64 {
        let index =
            self.0.binary_search_by_key(&shard, |channel| channel.0).unwrap_or_else(|index| {
                self.0.insert(index, (shard, 0));
                index
            });
        let sequence = &mut self.0[index].1;
        *sequence = sequence.saturating_add(1);
        *sequence
    }
}

/// The part of the state that exists once a spawn has succeeded.
#[derive(Clone)]
pub(crate) struct GuestState {
    /// The spawn parameters, with the current module and controller.
    pub spawn: Spawn,
    pub page_count: u32,
    pub globals: Globals,
    pub timers: Timers,
    /// The latest upgrades, oldest first.
    pub upgrades: Option<Arc<[Upgrade]>>,
    /// `None` unless a message is deferred.
    pub arrival_queue: Option<Box<ArrivalQueue>>,
    /// The same for the entries of older logs. These messages precede those of `arrival_queue`.
    pub deferred: Option<Box<DeferredQueues>>,
    /// `None` unless `deferred` is present.
    pub copy_scan: Option<Box<CopyScan>>,
    /// A retired process has no memory, globals, timers, deferred messages or controller.
    pub is_retired: bool,
    /// Holds no chunk beyond `page_count`.
    pub memory: ProcessMemory,
    /// A cache, and not part of the state.
    pub residence: Option<Arc<Residence>>,
}

impl GuestState {
    pub fn retire(&mut self) {
        let (spawn, upgrades) = (Spawn { controller: None, ..self.spawn }, self.upgrades.take());
        *self = Self { upgrades, is_retired: true, ..Self::new(spawn, 0, Globals::new()) };
    }

    /// Returns a state whose memory equals the module's image.
    pub fn new(spawn: Spawn, page_count: u32, globals: Globals) -> Self {
        let (timers, upgrades, deferred, is_retired, memory, residence) = Default::default();
        Self {
            spawn,
            page_count,
            globals,
            timers,
            upgrades,
            arrival_queue: None,
            deferred,
            copy_scan: None,
            is_retired,
            memory,
            residence,
        }
    }

    pub fn has_deferred_messages(&self) -> bool {
        self.arrival_queue.is_some() || self.deferred.is_some()
    }

    fn count_deferred_messages(&self) -> u64 {
        self.arrival_queue.as_deref().map_or(0, ArrivalQueue::count_messages)
            + self.deferred.as_deref().map_or(0, DeferredQueues::count_messages)
    }

    /// Returns the time that the guest sees while messages wait in `arrival_queue`.
    pub fn get_queue_timestamp(&self) -> Option<Timestamp> {
        self.arrival_queue.as_ref().map(|queue| queue.timestamp)
    }

    /// Returns the state in which the init transaction starts.
    pub fn from_module(spawn: Spawn, module: &CompiledModule) -> Self {
        Self::new(spawn, module.initial_page_count, module.initial_globals.clone())
    }

    /// Checks the properties of a restored state that depend on its module.
    pub fn check_against_module(&self, module: &CompiledModule) -> Result<(), HostError> {
        let page_range = module.initial_page_count..=module.get_page_limit(&self.spawn);
        let (global_count, expected_count) = (self.globals.len(), module.initial_globals.len());
        let reason = if !page_range.contains(&self.page_count) {
            format!("page_count is {}, expected {page_range:?}", self.page_count)
        } else if global_count != expected_count {
            format!("global count is {global_count}, expected {expected_count}")
        } else {
            return Ok(());
        };
        Err(HostError::InconsistentState { module: self.spawn.module, reason })
    }

    /// Makes a process that is no longer small eligible for an instance of its own.
    pub fn update_residence(&mut self) {
        if self.memory.tree.get_chunk_count() > MAX_SMALL_CHUNK_COUNT {
            self.residence.get_or_insert_default();
        }
    }
}

/// The complete state of a process after [`Process::slot`]. Cloning is [`Process::fork`].
#[derive(Clone)]
pub struct Process {
    pub(crate) record: HostRecord,
    pub(crate) guest: Option<GuestState>,
    /// A process that is not spawned also has channels, for its failure replies.
    pub(crate) channels: Channels,
    /// `None` unless messages wait for a spawn.
    pub(crate) early_messages: Option<Arc<EarlyMessages>>,
    pub(crate) has_failed_spawn: bool,
    /// Whether the last entry had `VERSION_6`, whose rules then apply to queries.
    pub(crate) is_version_6: bool,
}

impl Process {
    /// Returns the empty state at slot 0.
    pub fn new(network_id: NetworkId, shard_count: u16, id: ProcessId) -> Self {
        let record = HostRecord {
            process: id,
            shard_count,
            slot: 0,
            log_hash: compute_initial_log_hash(network_id, id),
            timestamp: 0,
            checkpoint_slot: 0,
            fuel_since_checkpoint: 0,
        };
        Self {
            record,
            guest: None,
            channels: Channels::default(),
            early_messages: None,
            has_failed_spawn: false,
            is_version_6: false,
        }
    }

    /// Returns an independent copy-on-write snapshot, at the cost of one reference count per MiB of
    /// state. Hashes that either copy computes for shared memory also serve the other.
    pub fn fork(&self) -> Self {
        self.clone()
    }

    /// Starts loading into the CPU cache what the next message of a small process reads.
    pub fn prefetch_state(&self) {
        if let Some(guest) = &self.guest {
            guest.memory.prefetch_packed();
            prefetch_value(&self.channels.0[..self.channels.0.len().min(MAX_PREFETCHED_CHANNELS)]);
        }
    }

    pub fn id(&self) -> ProcessId {
        self.record.process
    }

    /// The last applied slot.
    pub fn slot(&self) -> Slot {
        self.record.slot
    }

    /// The log hash at [`Process::slot`].
    pub fn log_hash(&self) -> Hash {
        self.record.log_hash
    }

    /// The timestamp of the last applied entry, or 0.
    pub fn timestamp(&self) -> Timestamp {
        self.record.timestamp
    }

    /// The latest checkpoint slot at or before [`Process::slot`], or 0.
    pub fn checkpoint_slot(&self) -> Slot {
        self.record.checkpoint_slot
    }

    /// The spawn parameters with the current module and controller; `None` until a spawn has succeeded.
    pub fn spawn(&self) -> Option<&Spawn> {
        self.guest.as_ref().map(|guest| &guest.spawn)
    }

    /// The current module hash; `None` until a spawn has succeeded, and after retirement.
    pub fn module(&self) -> Option<Hash> {
        self.spawn().filter(|_| !self.is_retired()).map(|spawn| spawn.module)
    }

    /// Who may upgrade the process; `None` if its code can no longer change.
    pub fn controller(&self) -> Option<Controller> {
        self.spawn()?.controller
    }

    pub fn describe_code(&self) -> veract_protocol::ProcessCode {
        veract_protocol::ProcessCode {
            module: self.spawn().map(|spawn| spawn.module),
            controller: self.controller(),
            is_retired: self.is_retired(),
            deferred_count: self.guest.as_ref().map_or(0, GuestState::count_deferred_messages),
        }
    }

    /// The last [`crate::limits::MAX_LISTED_UPGRADE_COUNT`] upgrades, oldest first.
    pub fn upgrades(&self) -> &[Upgrade] {
        self.guest.as_ref().and_then(|guest| guest.upgrades.as_deref()).unwrap_or_default()
    }

    pub fn is_retired(&self) -> bool {
        self.guest.as_ref().is_some_and(|guest| guest.is_retired)
    }

    /// Whether the process is not spawned, although an entry of version 5 or later was its spawn.
    pub fn has_failed_spawn(&self) -> bool {
        self.has_failed_spawn
    }

    pub(crate) fn timer_queue(&self) -> Option<&TimerQueue> {
        self.guest.as_ref()?.timers.queue.as_deref()
    }

    pub(crate) fn early_pages(&self) -> &[Arc<MessagePage>] {
        self.early_messages.as_deref().map_or(&[], EarlyMessages::pages)
    }

    /// The owner key; `None` until a spawn has succeeded.
    pub fn owner(&self) -> Option<PublicKey> {
        self.spawn().map(|spawn| spawn.owner)
    }

    /// The timer message that wakes the process for its earliest timer.
    pub fn timer(&self) -> Option<Timer> {
        self.guest.as_ref()?.timers.wakeup
    }

    /// Returns the sequence number of the last started timer, and the default timer's wake time.
    pub fn get_latest_timers(&self) -> (u64, Option<Timestamp>) {
        let timers = self.guest.as_ref().map(|guest| &guest.timers);
        timers.map_or((0, None), |timers| (timers.get_last_sequence(), timers.default_wake_time))
    }

    /// The size of the linear memory as the guest observes it.
    pub fn memory_bytes(&self) -> usize {
        self.guest.as_ref().map_or(0, |guest| guest.page_count as usize * PAGE_BYTES)
    }

    /// Estimates the bytes of memory that this state does not share with `other`.
    pub fn estimate_unshared_bytes(&self, other: &Self) -> usize {
        let Some((guest, other)) = self.guest.as_ref().zip(other.guest.as_ref()) else {
            return self.resident_bytes();
        };
        let leaf_count = guest.memory.tree.count_unshared_leaves(&other.memory.tree);
        let timer_bytes = match (&guest.timers.queue, &other.timers.queue) {
            (Some(queue), Some(other)) if Arc::ptr_eq(queue, other) => 0,
            (Some(queue), Some(other)) => queue.estimate_unshared_bytes(other),
            (queue, _) => queue.as_ref().map_or(0, |queue| queue.byte_count()),
        };
        self.resident_bytes()
            .min(leaf_count * crate::memory::CHUNKS_PER_LEAF * CHUNK_BYTES + timer_bytes)
    }

    /// Estimates, in constant time, the bytes that dropping this process and its forks frees.
    pub fn resident_bytes(&self) -> usize {
        const CHUNK_OVERHEAD_BYTES: usize = CHUNK_BYTES / 8;
        let guest_bytes = self.guest.as_ref().map_or(0, |guest| {
            guest.memory.tree.get_chunk_count() * (CHUNK_BYTES + CHUNK_OVERHEAD_BYTES)
                + estimate_instance_bytes(guest)
                + guest.memory.get_packed_bytes()
                + self.timer_queue().map_or(0, TimerQueue::byte_count)
                + size_of_val(self.upgrades())
                + size_of_val(guest.globals.as_slice())
        });
        let early_bytes = self.early_messages.as_deref().map_or(0, EarlyMessages::estimate_bytes);
        size_of::<Self>() + size_of_val(self.channels.0.as_slice()) + guest_bytes + early_bytes
    }
}

impl fmt::Debug for Process {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut fields = formatter.debug_struct("Process");
        fields.field("id", &self.id()).field("slot", &self.slot()).finish_non_exhaustive()
    }
}
