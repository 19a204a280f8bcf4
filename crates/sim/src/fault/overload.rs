//! Traffic that exceeds a quota.

use veract_packets::{Packet, Request};
use veract_protocol::{
    Attested, Body, Bytes, CascadeId, Delivery, Message, NodeId, ProcessId,
    limits::MAX_PAYLOAD_BYTES,
    testing::{build_identity, derive_key},
};
use veract_state_machine::Address;

use crate::{World, layout::choose_value};

/// Requests of 1 MiB. A unit queues 4 MiB for each connection.
const FLOOD_READ_COUNT: usize = 24;
/// Messages of 1 MiB. A scheduler holds 64 MiB for each unit.
const FLOOD_MESSAGE_COUNT: u64 = 64;

impl World {
    /// Sends `unit` more dry runs than its read queue admits.
    pub(super) fn flood_reads(&mut self, unit: NodeId) {
        let process = choose_value(&mut self.random, &self.oracle.list_processes());
        let request = Request::DryRun {
            process,
            slot: self.oracle.get_last_slot(process),
            min_timestamp: 0,
            sender: derive_key("reader").public_key(),
            payload: vec![0; MAX_PAYLOAD_BYTES].into(),
        };
        let lane = self.oracle.registry().get_lane(process.shard());
        (0..FLOOD_READ_COUNT).for_each(|_| self.send_request(unit, lane, request.clone()));
    }

    /// Fills the quota of `unit` at the scheduler of `target` with messages that nobody sent.
    pub(super) fn flood_attestations(&mut self, unit: NodeId, target: ProcessId) {
        let Some(grant) = self.oracle.get_grant(target.shard()) else { return };
        let [from, to] = [unit, grant.scheduler].map(|node| Address::for_node(node, grant.lane));
        let payload = Bytes::from(vec![0; MAX_PAYLOAD_BYTES]);
        let build_message = |index| {
            Message::Delivery(Delivery {
                source: target,
                source_slot: 1,
                outbox_index: 0,
                target,
                sequence: u64::from(u32::MAX) + index,
                cascade: CascadeId([0; _]),
                body: Body::from_payload(payload.clone()),
            })
        };
        let messages = (0..FLOOD_MESSAGE_COUNT).map(build_message).collect();
        let attested = Attested::sign(&build_identity(self.oracle.registry(), unit), messages);
        self.send_packet(from, to, Packet::Deliver(attested));
    }
}
