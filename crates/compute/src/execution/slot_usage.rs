//! The bytes for which the owner of a process pays in each slot.

use smallvec::SmallVec;
use veract_protocol::{
    Action, CascadeId, Delivery, EntryFlags, HashedEntry, Message, MessageId, ProcessId, Slot,
    policy::Onset,
};
use veract_vm::Applied;

use crate::delivery::estimate_delivery_size;

/// A smaller message is counted as this size with a probability in proportion to its own. Most small
/// cascades thus never get a meter, and all members choose the same messages, by their ids.
pub const SAMPLE_BYTES: u64 = 4_096;
/// A slot with this many outbox messages is a fan-out; see [`Onset`].
const MIN_FAN_OUT_MESSAGES: usize = 16;
/// The requester of a reply pays for this much of its output. The replier, which chooses the size, pays
/// for the rest.
const MAX_REQUESTED_OUTPUT_BYTES: usize = 4_096;
/// What a spawn adds to a meter besides its message. It takes about four times as long to run.
const SPAWN_BYTES: usize = 1_024;

/// What one slot adds to the meters.
pub struct SlotUsage {
    pub slot: Slot,
    pub cascade: CascadeId,
    /// The sender of a delivery.
    pub source: Option<ProcessId>,
    pub is_timer: bool,
    pub is_spawn: bool,
    pub onset: Onset,
    /// The size of the outbox, and of an entry for which no sender has paid: a timer or a reply.
    pub byte_count: u64,
    pub sampled_bytes: u64,
    pub spawn_count: u64,
}

#[derive(Default)]
pub struct SliceUsage {
    pub slot_count: u64,
    /// The slots that send, spawn or are timers.
    pub slots: SmallVec<[SlotUsage; 2]>,
}

/// Returns the sender of `entry`, if that is a delivery.
fn find_source(entry: &HashedEntry) -> Option<ProcessId> {
    match &entry.message {
        Message::Delivery(delivery) => Some(delivery.source),
        _ => None,
    }
}

/// Returns the bytes of `delivery` for which its target pays, because it has requested that reply.
fn get_requested_bytes(delivery: &Delivery) -> usize {
    let excess = delivery.body.payload.len().saturating_sub(MAX_REQUESTED_OUTPUT_BYTES);
    match delivery.body.action() {
        _ if delivery.body.deferral().is_some() => 0,
        Action::Reply { .. } => estimate_delivery_size(delivery) - excess,
        _ => 0,
    }
}

impl SlotUsage {
    fn add_message(&mut self, message_id: MessageId, size: usize) {
        let size = size as u64;
        let sample = u64::from(u16::from_le_bytes([message_id.0[0], message_id.0[1]]));
        self.byte_count += size;
        self.sampled_bytes += size.max(SAMPLE_BYTES) * u64::from(sample % SAMPLE_BYTES < size);
    }
}

impl SliceUsage {
    pub fn add_slot(&mut self, entry: &HashedEntry, applied: &Applied) {
        let is_fan_out = applied.deliveries.len() >= MIN_FAN_OUT_MESSAGES;
        let mut usage = SlotUsage {
            slot: entry.slot,
            cascade: applied.result.cascade,
            source: find_source(entry),
            is_timer: matches!(entry.message, Message::Timer(_)),
            is_spawn: entry.message.spawn().is_some(),
            onset: if is_fan_out { Onset::FanOut } else { Onset::Sample }(entry.timestamp),
            byte_count: 0,
            sampled_bytes: 0,
            spawn_count: 0,
        };
        let entry_bytes = match &entry.message {
            Message::Client(_) => 0,
            Message::Delivery(delivery) => get_requested_bytes(delivery),
            Message::Timer(_) => entry.message.estimate_size(),
        };
        usage.add_message(entry.message_id(), entry_bytes);
        // A sender has paid for its message's first copy. Further ones outside a pause follow from the
        // process's timers.
        let is_repeated = entry.message.body().is_some_and(|body| body.deferral().is_some())
            && !entry.flags.contains(EntryFlags::PAUSED);
        let sent = (applied.deliveries.iter())
            .filter(|(_, sent)| is_repeated || sent.body.deferral().is_none());
        for (message_id, delivery) in sent {
            let size = estimate_delivery_size(delivery) - get_requested_bytes(delivery);
            let is_spawn = delivery.body.spawn().is_some();
            usage.add_message(*message_id, size + SPAWN_BYTES * usize::from(is_spawn));
            usage.spawn_count += u64::from(is_spawn);
        }
        if is_fan_out {
            usage.sampled_bytes = usage.byte_count;
        }
        self.slot_count += 1;
        if usage.byte_count > 0 || usage.is_spawn {
            self.slots.push(usage);
        }
    }
}
