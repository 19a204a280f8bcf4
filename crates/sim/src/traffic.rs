//! Counts the packets and costly operations of each role.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt::{self, Debug, Write},
};

use veract_packets::Packet;
use veract_protocol::{NodeRole, get_encoded_size, work::OPERATION_COUNT};
use veract_state_machine::{Instant, Peer};

/// The roles of a packet's sender and receiver, where `None` is a client, and the packet's kind.
pub type PacketClass = (Option<NodeRole>, Option<NodeRole>, String);

#[derive(Default)]
pub struct Traffic {
    /// The number of packets and of their bytes. Like a real node, it counts one packet for all that
    /// a round sends to one peer.
    pub packets: BTreeMap<PacketClass, (u64, u64)>,
    /// Indexed by [`veract_protocol::work::Operation`]. It requires [`crate::Layout::costs`].
    pub operations: BTreeMap<NodeRole, [u64; OPERATION_COUNT]>,
    /// The time of the last packet, and the senders and receivers of all at that time.
    last_time: Instant,
    last_links: BTreeSet<[Peer; 2]>,
}

impl Traffic {
    pub(crate) fn add_packet(
        &mut self,
        now: Instant,
        link: [Peer; 2],
        [from, to]: [Option<NodeRole>; 2],
        packet: &Packet,
    ) {
        if std::mem::replace(&mut self.last_time, now) != now {
            self.last_links.clear();
        }
        let kind = match packet {
            Packet::Request { request, .. } => get_variant_name(request),
            Packet::Response { response, .. } if let Ok(response) = &**response => {
                get_variant_name(response)
            }
            packet => get_variant_name(packet),
        };
        let (packet_count, byte_count) = self.packets.entry((from, to, kind)).or_default();
        *packet_count += u64::from(self.last_links.insert(link));
        *byte_count += get_encoded_size(packet) as u64;
    }

    pub(crate) fn add_operations(&mut self, role: NodeRole, counts: [u64; OPERATION_COUNT]) {
        let totals = self.operations.entry(role).or_default();
        totals.iter_mut().zip(counts).for_each(|(total, count)| *total += count);
    }
}

/// Keeps the first write, and ends the formatting with an error.
struct FirstWrite(String);

impl Write for FirstWrite {
    fn write_str(&mut self, text: &str) -> fmt::Result {
        self.0.push_str(text);
        Err(fmt::Error)
    }
}

fn get_variant_name(value: &impl Debug) -> String {
    let mut name = FirstWrite(String::new());
    _ = write!(name, "{value:?}");
    name.0
}
