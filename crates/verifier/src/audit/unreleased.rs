//! The slots of each process from its first undelivered message on. A pause or a rule on spawns holds
//! one process, whose slots then delay no other process of its owner.

use std::collections::{BTreeMap, VecDeque, hash_map};

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;
use veract_protocol::{
    Body, Delivery, HashedEntry, MessageId, ProcessId, PublicKey, SECOND, Slot, policy::Policy,
};

use super::{
    backlog::Queue,
    delivery_rule::{build_rule_key, is_restricted},
};

/// What some slots of one process have added to the interval of one queue.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Charge {
    pub byte_count: u64,
    /// The part of `byte_count` whose release no delivery shows.
    pub silent_bytes: u64,
    pub max_slot_bytes: u64,
}

/// The slots of one process whose timestamps are in one second.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct SlotRun {
    second: u64,
    last_slot: Slot,
    charges: BTreeMap<Queue, Charge>,
    /// By [`build_rule_key`], an undelivered spawn or control message and the last slot that sends one.
    restricted: BTreeMap<Vec<u8>, (Body, Slot)>,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct ProcessSlots {
    pub owner: PublicKey,
    last_sending_slot: Slot,
    runs: VecDeque<SlotRun>,
}

impl ProcessSlots {
    /// Returns the index of the first run with a message that `policy` holds.
    fn find_held_run(&self, policy: &Policy) -> Option<usize> {
        let is_held = |(body, _): &(Body, Slot)| policy.is_output_held(&self.owner, body);
        let mut runs = policy.has_output_rules(&self.owner).then_some(self.runs.iter())?;
        runs.position(|run| run.restricted.values().any(is_held))
    }

    pub fn is_held(&self, policy: &Policy, process: ProcessId) -> bool {
        policy.is_paused(process, Some(self.owner)) || self.find_held_run(policy).is_some()
    }

    /// Returns, by queue and second, the charges of the slots that `policy` holds.
    pub fn list_held_charges(
        &self,
        policy: &Policy,
        process: ProcessId,
    ) -> Vec<((Queue, u64), Charge)> {
        let is_paused = policy.is_paused(process, Some(self.owner));
        let first_index = if is_paused { Some(0) } else { self.find_held_run(policy) };
        let mut charges = Vec::new();
        for (index, run) in self.runs.range(first_index.unwrap_or(self.runs.len())..).enumerate() {
            for (queue, mut charge) in run.charges.iter().map(|(queue, charge)| (*queue, *charge)) {
                // The silent slots may precede the held one.
                if index == 0 && !is_paused {
                    charge.byte_count -= charge.silent_bytes;
                }
                charges.push(((queue, run.second), charge));
            }
        }
        charges
    }
}

#[derive(Default)]
pub(super) struct UnreleasedSlots(pub HashMap<ProcessId, ProcessSlots>);

impl UnreleasedSlots {
    /// Records the slot of `entry`, which has sent `outbox` and added `charges` to the traffic.
    pub fn add_slot(
        &mut self,
        policy: &Policy,
        (entry, owner): (&HashedEntry, PublicKey),
        outbox: &[(MessageId, Delivery)],
        charges: &[(Queue, u64)],
    ) {
        let (process, slot, second) = (entry.process(), entry.slot, entry.timestamp / SECOND);
        let bodies = outbox.iter().map(|(_, delivery)| &delivery.body);
        let mut restricted = bodies.filter(|body| is_restricted(body)).peekable();
        if charges.is_empty() && restricted.peek().is_none() {
            return;
        }
        let slots = match self.0.entry(process) {
            hash_map::Entry::Occupied(occupied) => occupied.into_mut(),
            _ if outbox.is_empty() && !policy.is_paused(process, Some(owner)) => return,
            hash_map::Entry::Vacant(vacant) => {
                vacant.insert(ProcessSlots { owner, last_sending_slot: 0, runs: VecDeque::new() })
            }
        };
        if !outbox.is_empty() {
            slots.last_sending_slot = slot;
        }
        if slots.runs.back().is_none_or(|run| run.second != second) {
            let (charges, restricted) = Default::default();
            slots.runs.push_back(SlotRun { second, last_slot: slot, charges, restricted });
        }
        let run = slots.runs.back_mut().expect("the second has a run");
        run.last_slot = slot;
        for &(queue, byte_count) in charges {
            let charge = run.charges.entry(queue).or_default();
            charge.byte_count += byte_count;
            charge.silent_bytes += byte_count * u64::from(outbox.is_empty());
            charge.max_slot_bytes = charge.max_slot_bytes.max(byte_count);
        }
        for body in restricted {
            let build_item = || (Body::new(body.action().clone(), ""), slot);
            run.restricted.entry(build_rule_key(body)).or_insert_with(build_item).1 = slot;
        }
    }

    /// Units release the slots of a process in order, so a delivery from `slot` covers the earlier ones.
    pub fn release_slots(&mut self, policy: &Policy, process: ProcessId, slot: Slot) {
        let Some(slots) = self.0.get_mut(&process) else { return };
        while slots.runs.pop_front_if(|run| run.last_slot <= slot).is_some() {}
        if let Some(run) = slots.runs.front_mut() {
            run.restricted.retain(|_, (_, last_slot)| *last_slot > slot);
        }
        if slots.runs.is_empty()
            || slot >= slots.last_sending_slot && !policy.is_paused(process, Some(slots.owner))
        {
            self.0.remove(&process);
        }
    }

    /// Appends the later slots in `other`.
    pub fn merge_slots(&mut self, other: Self) {
        for (process, later) in other.0 {
            match self.0.entry(process) {
                hash_map::Entry::Vacant(vacant) => _ = vacant.insert(later),
                hash_map::Entry::Occupied(occupied) => {
                    let slots = occupied.into_mut();
                    slots.last_sending_slot = slots.last_sending_slot.max(later.last_sending_slot);
                    slots.runs.extend(later.runs);
                }
            }
        }
    }

    /// Forgets the charges to the intervals that `is_relevant` rejects.
    pub fn retain_charges(&mut self, is_relevant: impl Fn((Queue, u64)) -> bool) {
        self.0.retain(|_, slots| {
            slots.runs.retain_mut(|SlotRun { second, charges, restricted, .. }| {
                charges.retain(|queue, _| is_relevant((*queue, *second)));
                !(charges.is_empty() && restricted.is_empty())
            });
            !slots.runs.is_empty()
        });
    }
}
