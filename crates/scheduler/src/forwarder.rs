//! Regroups the packets of compute units by lane or by holder (journal/forwarders.md).

use std::collections::BTreeMap;

use veract_packets::{ForwardedPacket, ForwardingStage, Packet, read_switch};
use veract_protocol::{
    LaneId,
    limits::{MAX_BATCH_ITEMS, TARGET_BATCH_BYTES},
};
use veract_state_machine::{Address, Instant};

use crate::Context;

#[derive(Default)]
pub struct Forwarder {
    /// By the next stage and its address: the packets, and their size.
    queues: BTreeMap<(ForwardingStage, Address), (Vec<ForwardedPacket>, usize)>,
    deadline: Option<Instant>,
}

impl Forwarder {
    pub fn add_packets(
        &mut self,
        context: &mut Context,
        (stage, own_lane): (ForwardingStage, LaneId),
        packets: Vec<ForwardedPacket>,
    ) {
        // The packets of one block reach an outbound forwarder together. An inbound one hears all lanes.
        let delay = match stage {
            ForwardingStage::Outbound => read_switch!("VERACT_OUTBOUND_DELAY", 2_000),
            _ => read_switch!("VERACT_INBOUND_DELAY", 6_000),
        };
        self.deadline = Some(self.deadline.unwrap_or(Instant::MAX).min(context.now + delay));
        for packet in packets {
            let key = match stage {
                ForwardingStage::Outbound => (
                    ForwardingStage::Inbound,
                    Address::for_node(packet.inbound_forwarder, packet.lane),
                ),
                _ => (ForwardingStage::Holder, Address::for_node(packet.holder, own_lane)),
            };
            let (queue, byte_count) = self.queues.entry(key).or_default();
            *byte_count += packet.payload.len();
            queue.push(packet);
            if *byte_count >= TARGET_BATCH_BYTES || queue.len() == MAX_BATCH_ITEMS {
                context.send(key.1, Packet::Forward(key.0, std::mem::take(queue)));
                self.queues.remove(&key);
            }
        }
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        self.deadline
    }

    pub fn flush(&mut self, context: &mut Context) {
        if self.deadline.take_if(|deadline| *deadline <= context.now).is_some() {
            for ((stage, address), (packets, _)) in std::mem::take(&mut self.queues) {
                context.count("scheduler_forwarded_packets", packets.len() as u64);
                context.send(address, Packet::Forward(stage, packets));
            }
        }
    }
}
