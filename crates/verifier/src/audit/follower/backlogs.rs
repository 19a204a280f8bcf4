//! The slots that wait for a replay beside the lanes, and the order in which they get it.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::sync::Weak;
use std::time::Instant;

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::{HashMap, fast::FixedState};
use veract_protocol::{CountedCheckpoint, HashedEntry, Message, ProcessId, Slot, Timestamp};

use super::{
    Follower,
    cache::CachedPartition,
    send_windows::{Allowance, SendWindow},
};
use crate::audit::slot_limits::SlotLimit;

/// What the lanes have shown of a process beyond its state.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct Backlog {
    /// The earlier slots have been audited, so their replay only rebuilds the state.
    pub first_slot: Slot,
    pub last_slot: Slot,
    /// No earlier block depends on a slot that has not been audited.
    pub timestamp: Timestamp,
    pub checkpoints: Vec<CountedCheckpoint>,
    /// The number of the last batch that replayed it.
    pub batch_number: u64,
    /// The last slot on which a delivery, a timer or a checkpoint depends. It is in [`SavedLimits`].
    #[borsh(skip)]
    pub required_slot: Slot,
    /// What the slot after its state is known to exceed.
    #[borsh(skip)]
    pub exceeded_limit: Option<SlotLimit>,
    /// The turns in a row that this host has failed, and when it gets the next.
    #[borsh(skip)]
    pub failures: Option<(u32, Instant)>,
    /// Alive while a batch has it.
    #[borsh(skip)]
    pub turn: Weak<()>,
}

impl Backlog {
    pub fn new(entry: &HashedEntry) -> Self {
        let mut backlog = Self {
            first_slot: entry.slot,
            last_slot: entry.slot,
            timestamp: entry.timestamp,
            checkpoints: Vec::new(),
            batch_number: 0,
            required_slot: 0,
            exceeded_limit: None,
            failures: None,
            turn: Weak::new(),
        };
        backlog.append_entry(entry);
        backlog
    }

    pub fn append_entry(&mut self, entry: &HashedEntry) {
        self.last_slot = entry.slot;
        if matches!(entry.message, Message::Timer(_)) {
            self.require_slot(entry.slot);
        }
    }

    /// The checkpoint of an earlier slot is compared after the next turn.
    pub fn append_checkpoint(&mut self, counted: &CountedCheckpoint) {
        self.require_slot(counted.checkpoint.slot.max(self.first_slot));
        self.checkpoints.push(counted.clone());
    }

    pub fn require_slot(&mut self, slot: Slot) {
        self.required_slot = self.required_slot.max(slot);
    }

    pub fn contains_slot(&self, slot: Slot) -> bool {
        (self.first_slot..=self.last_slot).contains(&slot)
    }

    pub fn is_required(&self) -> bool {
        self.required_slot >= self.first_slot
    }
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(super) struct SavedLimits {
    required_slots: BTreeMap<ProcessId, Slot>,
    send_windows: Vec<(ProcessId, SendWindow)>,
}

impl CachedPartition {
    /// Returns what `backlog` of `process` may send.
    pub fn get_backlog_allowance(&self, process: ProcessId, backlog: &Backlog) -> Allowance {
        let allowance = self.get_allowance(process);
        match backlog.exceeded_limit {
            Some(SlotLimit::OutboxLength) => Allowance { own_count: 0, ..allowance },
            _ => allowance,
        }
    }

    /// Whether `backlog` of `process` waits for the delivery of earlier messages.
    fn is_suspended(&self, process: ProcessId, backlog: &Backlog) -> bool {
        !backlog.is_required()
            && matches!(
                self.get_backlog_allowance(process, backlog),
                Allowance { shared_count: 0, own_count: 0 }
            )
    }

    fn list_runnable(&self) -> impl Iterator<Item = (&ProcessId, &Backlog)> {
        let now = Instant::now();
        self.backlogs.iter().filter(move |(process, backlog)| {
            backlog.turn.strong_count() == 0
                && backlog.failures.is_none_or(|(_, retry_time)| retry_time <= now)
                && !self.is_suspended(**process, backlog)
        })
    }
}

impl Follower {
    pub(super) fn has_runnable_backlog(&self) -> bool {
        self.partitions.iter().any(|cached| cached.list_runnable().next().is_some())
    }

    /// Returns the processes with a backlog that can run, in the order of their turns. The owners
    /// alternate, as do the required and the other backlogs of each. Within those, the longest wait is first.
    pub(super) fn list_turns(&self) -> Vec<ProcessId> {
        let mut queues = HashMap::<_, Vec<_>>::default();
        for cached in &self.partitions {
            for (process, backlog) in cached.list_runnable() {
                let key = (cached.partition.find_owner(*process), backlog.is_required());
                queues.entry(key).or_default().push((backlog.batch_number, *process));
            }
        }
        // The first state can fill a batch, so the order of the queues changes with each.
        let (hasher, mut turns) = (FixedState::with_seed(self.position.batch_count), Vec::new());
        for (key, mut queue) in queues {
            queue.sort_unstable();
            let (order, queue) = (hasher.hash_one(key), queue.into_iter().enumerate());
            turns.extend(queue.map(|(index, (_, process))| (index, order, process)));
        }
        turns.sort_unstable();
        turns.into_iter().map(|(.., process)| process).collect()
    }

    /// No block that has been read depends on a suspended backlog, so it does not hold `audited_time` back.
    pub(super) fn advance_suspended_backlogs(&mut self) {
        let read_time = self.get_progress().read_time;
        for cached in &mut self.partitions {
            let mut backlogs = std::mem::take(&mut cached.backlogs);
            for (process, backlog) in &mut backlogs {
                if cached.is_suspended(*process, backlog) {
                    backlog.timestamp = backlog.timestamp.max(read_time);
                }
            }
            cached.backlogs = backlogs;
        }
    }

    /// Returns `None` if there is nothing to save.
    pub(super) fn export_limits(&self) -> Option<SavedLimits> {
        let mut saved = SavedLimits::default();
        for CachedPartition { backlogs, send_windows, .. } in &self.partitions {
            let slots = backlogs.iter().map(|(process, backlog)| (*process, backlog.required_slot));
            saved.required_slots.extend(slots);
            saved.send_windows.extend(send_windows.list_windows());
        }
        (!saved.required_slots.is_empty() || !saved.send_windows.is_empty()).then_some(saved)
    }

    /// A backlog that `saved` lacks, as in the store of an earlier release, is required in full.
    pub(super) fn import_limits(&mut self, saved: Option<SavedLimits>) {
        let SavedLimits { required_slots, send_windows } = saved.unwrap_or_default();
        for (process, backlog) in self.partitions.iter_mut().flat_map(|cached| &mut cached.backlogs)
        {
            backlog.required_slot = *required_slots.get(process).unwrap_or(&backlog.last_slot);
        }
        for (source, window) in send_windows {
            let CachedPartition { send_windows, partition, .. } = self.get_partition(source);
            send_windows.add_messages(partition, source, window);
        }
    }
}
