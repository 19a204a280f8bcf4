//! Shares execution time, memory and delivery buffers fairly among owners.

use std::collections::VecDeque;

use foldhash::HashMap;
use slotmap::SlotMap;
use veract_protocol::{HashedEntry, PublicKey};
use veract_state_machine::TaskKind;

use super::{OwnerKey, ProcessKey, record::ProcessRecord};
use crate::replay_gate::OwnerGate;

/// The processes of an owner with more unconfirmed deliveries than this are not executed.
const MAX_UNCONFIRMED_BYTES: usize = 8 << 20;
/// The same limit while the lane uses more than half of its delivery budget.
const MAX_UNCONFIRMED_BYTES_UNDER_PRESSURE: usize = 64 << 10;
/// A process with a backlog gets one more slice in a row for each this many other ready processes of its
/// owner, about the slots of a slice. With one slice per rotation, a busy process would bear all of an overload.
const READY_PROCESSES_PER_EXTRA_SLICE: usize = 32;

#[derive(Default)]
struct Owner {
    public_key: Option<PublicKey>,
    process_count: usize,
    state_bytes: usize,
    queued_bytes: usize,
    unconfirmed_bytes: usize,
    /// The owner is in `rotation` or `throttled` exactly while this is not empty.
    ready: VecDeque<ProcessKey>,
    /// The process that left `ready` last, and how often it may still return to the front.
    current: (ProcessKey, usize),
    replay_gate: OwnerGate,
}

pub struct Owners {
    owners: SlotMap<OwnerKey, Owner>,
    keys: HashMap<PublicKey, OwnerKey>,
    /// Owns the processes that are not spawned or not yet loaded.
    pub unknown: OwnerKey,
    /// The owners with ready processes, in round-robin order.
    rotation: VecDeque<OwnerKey>,
    throttled: Vec<OwnerKey>,
    pub state_bytes: usize,
    pub queued_bytes: usize,
    pub unconfirmed_bytes: usize,
    pub unconfirmed_budget: usize,
}

impl Owners {
    pub fn new() -> Self {
        let mut owners = SlotMap::with_key();
        let unknown = owners.insert(Owner::default());
        let (keys, rotation, throttled) = Default::default();
        Self {
            owners,
            keys,
            unknown,
            rotation,
            throttled,
            state_bytes: 0,
            queued_bytes: 0,
            unconfirmed_bytes: 0,
            unconfirmed_budget: 0,
        }
    }

    /// Moves the process of `record` from the unknown owner to `public_key`.
    pub fn assign_process(&mut self, record: &mut ProcessRecord, public_key: PublicKey) {
        self.remove_process(record);
        let create_owner =
            || self.owners.insert(Owner { public_key: Some(public_key), ..Owner::default() });
        let key = *self.keys.entry(public_key).or_insert_with(create_owner);
        record.owner = key;
        self.owners[key].process_count += 1;
        self.owners[key].queued_bytes += record.queued_bytes;
        self.queued_bytes += record.queued_bytes;
        self.owners[key].state_bytes += record.state_bytes;
        self.state_bytes += record.state_bytes;
        self.add_unconfirmed(key, record.unconfirmed_bytes);
    }

    /// Moves the process of `record` from the unknown owner to the one that `entry` names, if that is
    /// its spawn. The process id commits to that owner. A spawn need not be the first entry, so every
    /// entry passes here before it can be executed.
    pub fn assign_spawn_owner(&mut self, record: &mut ProcessRecord, entry: &HashedEntry) {
        if let Some(spawn) = entry.message.spawn().filter(|_| record.owner == self.unknown) {
            self.assign_process(record, spawn.owner);
        }
    }

    pub fn remove_process(&mut self, record: &ProcessRecord) {
        let key = record.owner;
        self.remove_unconfirmed(key, record.unconfirmed_bytes);
        self.owners[key].queued_bytes -= record.queued_bytes;
        self.queued_bytes -= record.queued_bytes;
        self.owners[key].state_bytes -= record.state_bytes;
        self.state_bytes -= record.state_bytes;
        let owner = &mut self.owners[key];
        let Some(public_key) = owner.public_key else { return };
        owner.process_count -= 1;
        if owner.process_count == 0 {
            self.owners.remove(key);
            self.keys.remove(&public_key);
        }
    }

    /// Returns `None` for the unknown owner, and for one that has no processes left.
    pub fn get_public_key(&self, key: OwnerKey) -> Option<PublicKey> {
        self.owners.get(key)?.public_key
    }

    /// In unspecified order.
    pub fn list_owners(&self) -> impl Iterator<Item = (PublicKey, OwnerKey)> {
        self.keys.iter().map(|(public_key, key)| (*public_key, *key))
    }

    /// Returns the kind of the tasks that run the owner's guests, and its queue for their permits.
    pub fn get_worker_access(&self, key: OwnerKey) -> (TaskKind, OwnerGate) {
        let Owner { public_key, replay_gate, .. } = &self.owners[key];
        let tag = public_key.and_then(|key| key.0.first_chunk().copied());
        (TaskKind::Execution(u64::from_le_bytes(tag.unwrap_or_default())), replay_gate.clone())
    }

    /// Whether the owner's states fit in an equal share of `budget`.
    pub fn is_within_state_share(&self, key: OwnerKey, budget: usize) -> bool {
        key != self.unknown && self.owners[key].state_bytes <= budget / self.keys.len()
    }

    /// Sets `record.state_bytes`, and adjusts the totals that include it.
    pub fn set_state_bytes(&mut self, record: &mut ProcessRecord, byte_count: usize) {
        let previous = std::mem::replace(&mut record.state_bytes, byte_count);
        for total in [&mut self.owners[record.owner].state_bytes, &mut self.state_bytes] {
            *total = *total - previous + byte_count;
        }
    }

    pub fn get_unconfirmed_bytes(&self, public_key: &PublicKey) -> usize {
        self.keys.get(public_key).map_or(0, |key| self.owners[*key].unconfirmed_bytes)
    }

    pub fn get_queued_bytes(&self, key: OwnerKey) -> usize {
        self.owners[key].queued_bytes
    }

    /// Sets `record.queued_bytes`, and adjusts the totals that include it.
    pub fn set_queued_bytes(&mut self, record: &mut ProcessRecord, byte_count: usize) {
        let previous = std::mem::replace(&mut record.queued_bytes, byte_count);
        for total in [&mut self.owners[record.owner].queued_bytes, &mut self.queued_bytes] {
            *total = *total - previous + byte_count;
        }
    }

    pub fn add_unconfirmed(&mut self, key: OwnerKey, byte_count: usize) {
        self.owners[key].unconfirmed_bytes += byte_count;
        self.unconfirmed_bytes += byte_count;
    }

    pub fn remove_unconfirmed(&mut self, key: OwnerKey, byte_count: usize) {
        self.owners[key].unconfirmed_bytes -= byte_count;
        self.unconfirmed_bytes -= byte_count;
        self.rotation.extend(self.throttled.drain(..));
    }

    pub fn is_throttled(&self, key: OwnerKey) -> bool {
        let limit = match self.unconfirmed_bytes > self.unconfirmed_budget / 2 {
            true => MAX_UNCONFIRMED_BYTES_UNDER_PRESSURE,
            false => MAX_UNCONFIRMED_BYTES,
        };
        self.owners[key].unconfirmed_bytes > limit || self.is_over_budget()
    }

    /// Whether a ready process waits for its owner's or the lane's deliveries to be confirmed.
    pub fn has_throttled(&self) -> bool {
        !self.throttled.is_empty() || self.is_over_budget()
    }

    pub fn push_ready(&mut self, key: OwnerKey, process: ProcessKey) {
        let Owner { ready, current, .. } = &mut self.owners[key];
        if ready.is_empty() {
            self.rotation.push_back(key);
        }
        if current.0 == process && current.1 > 0 && !ready.is_empty() {
            current.1 -= 1;
            ready.push_front(process);
        } else {
            ready.push_back(process);
        }
    }

    /// Whether [`Owners::pop_ready`] has anything to examine.
    pub fn has_ready(&self) -> bool {
        !self.rotation.is_empty() && !self.is_over_budget()
    }

    /// Estimates which process [`Owners::pop_ready`] returns after `distance` others.
    pub fn peek_ready(&self, distance: usize) -> Option<ProcessKey> {
        let key = self.rotation[distance.checked_rem(self.rotation.len())?];
        self.owners.get(key)?.ready.get(distance / self.rotation.len()).copied()
    }

    /// Returns the next ready process of the next owner that is within its limits.
    pub fn pop_ready(&mut self) -> Option<ProcessKey> {
        while self.has_ready() {
            let Some(key) = self.rotation.pop_front().filter(|key| self.owners.contains_key(*key))
            else {
                continue;
            };
            if self.is_throttled(key) {
                self.throttled.push(key);
                continue;
            }
            let Owner { ready, current, .. } = &mut self.owners[key];
            if ready.len() > 1 {
                self.rotation.push_back(key);
            }
            let process = ready.pop_front()?;
            if current.0 != process {
                *current = (process, ready.len() / READY_PROCESSES_PER_EXTRA_SLICE);
            }
            return Some(process);
        }
        None
    }

    /// Whether no process of the lane runs until deliveries are confirmed.
    pub fn is_over_budget(&self) -> bool {
        self.unconfirmed_bytes > self.unconfirmed_budget
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the slices in a row of a process whose backlog never ends, before `other_count` others.
    fn count_consecutive_slices(other_count: usize) -> usize {
        let (mut owners, mut keys) = (Owners::new(), SlotMap::<ProcessKey, ()>::with_key());
        owners.unconfirmed_budget = usize::MAX;
        let busy = keys.insert(());
        owners.push_ready(owners.unknown, busy);
        (0..other_count).for_each(|_| owners.push_ready(owners.unknown, keys.insert(())));
        let mut slice_count = 0;
        while owners.pop_ready() == Some(busy) {
            owners.push_ready(owners.unknown, busy);
            slice_count += 1;
        }
        slice_count
    }

    #[test]
    fn turn_of_a_busy_process_grows_with_the_ready_processes_of_its_owner() {
        assert_eq!([1, 31, 3_200].map(count_consecutive_slices), [1, 1, 101]);
    }
}
