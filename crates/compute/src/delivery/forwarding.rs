//! Sends a busy unit's speculative deliveries and its results through forwarders (journal/forwarders.md).
//!
//! Each member of a committee uses other forwarders, so the two others make up for one that fails.
//! A resend has no premise, and goes directly.

use std::collections::BTreeMap;

use veract_packets::{ForwardedPacket, ForwardingStage, Packet};
use veract_protocol::{
    Attestable, Attested, LaneId, MILLISECOND, NodeId, ProcessId, SECOND, encode,
};
use veract_state_machine::{Address, Effect, Instant, Peer};

use super::Outbox;
use crate::Context;

const RATE_PERIOD: u64 = 200 * MILLISECOND;

pub struct Forwarding {
    /// The slots per second from which this unit uses forwarders. It stops at half of that.
    min_slot_rate: u64,
    period_start: Instant,
    slot_count: u64,
    pub is_enabled: bool,
}

impl Forwarding {
    pub fn new(min_slot_rate: u64) -> Self {
        Self { min_slot_rate, period_start: 0, slot_count: 0, is_enabled: false }
    }

    pub fn count_slots(&mut self, now: Instant, slot_count: usize) {
        self.slot_count += slot_count as u64;
        let elapsed = now - self.period_start;
        if elapsed >= RATE_PERIOD {
            let rate = std::mem::take(&mut self.slot_count) * SECOND / elapsed;
            self.is_enabled = rate >= self.min_slot_rate >> u8::from(self.is_enabled);
            self.period_start = now;
        }
    }

    /// Replaces the packets in the effects of `unit` by one for each outbound forwarder of `lane`.
    pub fn regroup_packets(
        &self,
        context: &mut Context,
        outbox: &Outbox,
        (unit, lane): (NodeId, LaneId),
    ) {
        if !self.is_enabled {
            return;
        }
        let mut groups = BTreeMap::<NodeId, Vec<ForwardedPacket>>::new();
        let registry = &*context.registry;
        let size = usize::from(registry.parameters().committee_size);
        let find_index = |source: ProcessId| {
            registry.get_committee(source.shard()).iter().position(|member| *member == unit)
        };
        context.effects.retain(|effect| {
            let Effect::Send(Address { peer: Peer::Node(holder), lane: target_lane }, packet) =
                effect
            else {
                return true;
            };
            if !matches!(packet, Packet::Deliver(_) | Packet::Results(_)) {
                return true;
            }
            let (Some(outbound), Some(inbound)) = (
                outbox.get_forwarders(lane).get(size..2 * size),
                outbox.get_forwarders(*target_lane).get(..size),
            ) else {
                return true;
            };
            let parts = match packet {
                Packet::Deliver(batch) if batch.premise.is_some() => {
                    split_batch(batch, |message| find_index(message.source()?), Packet::Deliver)
                }
                Packet::Results(batch) => {
                    split_batch(batch, |result| find_index(result.process), Packet::Results)
                }
                _ => None,
            };
            let Some(parts) = parts else { return true };
            for (index, part) in parts {
                groups.entry(outbound[index]).or_default().push(ForwardedPacket {
                    lane: *target_lane,
                    inbound_forwarder: inbound[index],
                    holder: *holder,
                    payload: encode(&part).into(),
                });
            }
            false
        });
        for (forwarder, packets) in groups {
            for batch in super::split_batches(&packets, |packet| packet.payload.len()) {
                let packet = Packet::Forward(ForwardingStage::Outbound, batch.to_vec());
                context.send(Address::for_node(forwarder, lane), packet);
            }
        }
    }
}

/// Returns one packet for each index that the unit has in the committees of the items of `batch`.
fn split_batch<T: Attestable + Clone>(
    batch: &Attested<T>,
    find_member_index: impl Fn(&T) -> Option<usize>,
    build_packet: fn(Attested<T>) -> Packet,
) -> Option<Vec<(usize, Packet)>> {
    let mut selections = BTreeMap::<usize, Vec<usize>>::new();
    for (item_index, item) in batch.batch.values().enumerate() {
        selections.entry(find_member_index(item)?).or_default().push(item_index);
    }
    let parts = match selections.len() {
        1 => vec![batch.clone()],
        _ => batch.split(
            &T::compute_leaves(batch.batch.values()),
            selections.values().map(Vec::as_slice),
        )?,
    };
    Some(selections.into_keys().zip(parts.into_iter().map(build_packet)).collect())
}
