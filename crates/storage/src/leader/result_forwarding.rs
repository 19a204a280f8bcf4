//! Merges the results of a lane's compute units into one packet per scheduler.
//!
//! In a large network each of a committee's members would otherwise send a packet per result
//! (journal/scale.md). Results stay unverified and best effort.

use std::collections::{BTreeMap, VecDeque};

use veract_machine::{Address, Instant};
use veract_protocol::{
    Attested, ExecutionResult, MILLISECOND, NodeId, get_encoded_size, wire::Packet,
};

use crate::Context;

/// Time for the other members' copies of a result to arrive. It is rounded up to a millisecond.
const FORWARDING_DELAY: u64 = 2 * MILLISECOND;
/// A packet of this size is sent at once, which bounds the memory per scheduler and lane.
const TARGET_PACKET_BYTES: usize = 8 << 10;

#[derive(Default)]
struct PendingPacket {
    batches: Vec<Attested<ExecutionResult>>,
    byte_count: usize,
}

#[derive(Default)]
pub struct ResultForwarder {
    packets: BTreeMap<Address, PendingPacket>,
    /// When each of `packets` is due, in ascending order.
    deadlines: VecDeque<(Instant, Address)>,
}

impl ResultForwarder {
    pub fn push_results(
        &mut self,
        context: &mut Context,
        parts: Vec<(NodeId, Attested<ExecutionResult>)>,
    ) {
        for (scheduler, results) in parts {
            let Some(first) = results.batch.values().next() else { continue };
            let address =
                Address::for_node(scheduler, context.registry.get_lane(first.cascade.shard()));
            let packet = self.packets.entry(address).or_insert_with(|| {
                let deadline = (context.now + FORWARDING_DELAY).next_multiple_of(MILLISECOND);
                self.deadlines.push_back((deadline, address));
                PendingPacket::default()
            });
            packet.byte_count += get_encoded_size(&results);
            packet.batches.push(results);
            if packet.byte_count >= TARGET_PACKET_BYTES {
                context.send(address, Packet::ForwardedResults(std::mem::take(packet).batches));
            }
        }
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        self.deadlines.front().map(|(deadline, _)| *deadline)
    }

    pub fn send_due_packets(&mut self, context: &mut Context) {
        while let Some((_, address)) = self.deadlines.pop_front_if(|(due, _)| *due <= context.now) {
            let PendingPacket { batches, .. } = self.packets.remove(&address).unwrap_or_default();
            if !batches.is_empty() {
                context.send(address, Packet::ForwardedResults(batches));
            }
        }
    }
}
