//! Invalid votes, false snapshots, lost blocks, and the operator who overrides the restart gate.

use rand::RngExt;
use veract_packets::{CutPacket, Packet, ValidatorPacket};
use veract_protocol::{Bytes, Height, LaneId, NodeId, Signature, decode};
use veract_replication::Replica;
use veract_state_machine::{Address, Peer};

use crate::{Fault, World};

/// Above the number of votes in any acknowledgement.
const MAX_VOTE_COUNT: usize = 32;
const LIST_PREFIX_BYTES: usize = size_of::<u32>();

impl World {
    pub(crate) fn is_replication_lost(
        &self,
        sender: NodeId,
        lane: LaneId,
        packet: &Packet,
    ) -> bool {
        if let Packet::Replication(bytes) = packet
            && self.has_fault(|fault| matches!(fault, Fault::RepairLoss(node) if *node == sender))
            && Replica::prepare(self.oracle.registry(), lane, bytes.clone())
                .is_ok_and(|message| message.is_repair_request())
        {
            return true;
        }
        let lane = match packet {
            Packet::Replication(_) => lane,
            Packet::Cuts(CutPacket::Push { lane, .. }) => *lane,
            Packet::Cuts(CutPacket::Fetched { head, .. }) => head.lane,
            Packet::Cuts(CutPacket::Validate { header, .. }) => header.statement.lane,
            Packet::Cuts(CutPacket::PushValidated { batch, .. }) => batch.header.lane,
            _ => return false,
        };
        self.has_fault(|fault| {
            matches!(*fault, Fault::ReplicationLoss(node, faulty) if (node, faulty) == (sender, lane))
        })
    }

    /// Corrupts a vote in the outgoing `packet` if a fault of `sender` requires it.
    pub(crate) fn apply_vote_fault(&self, sender: NodeId, packet: &mut Packet) {
        if let Packet::Replication(message) | Packet::UnorderedReplication(message) = packet
            && self.has_fault(|fault| matches!(fault, Fault::InvalidVotes(node) if *node == sender))
            && ends_with_vote(message)
        {
            let mut bytes = message.to_vec();
            bytes[message.len() - LIST_PREFIX_BYTES - size_of::<Signature>()] ^= 1;
            *message = bytes.into();
        }
    }

    /// Changes the outgoing `packet` if it is part of a snapshot, and a fault of `sender` requires it.
    pub(crate) fn apply_snapshot_fault(&mut self, sender: NodeId, packet: &mut Packet) {
        if let Packet::Validators(ValidatorPacket::SnapshotPart { bytes, .. }) = packet
            && !bytes.is_empty()
            && self
                .has_fault(|fault| matches!(fault, Fault::FalseSnapshots(node) if *node == sender))
        {
            let mut changed = bytes.to_vec();
            changed[self.random.random_range(0..bytes.len())] ^= 1;
            *bytes = changed.into();
        }
    }

    /// Sends the operator's command to each lane of the nodes of every [`Fault::GateOverride`].
    /// The operator skips a node that has lost data, so the promises still hold.
    pub(crate) fn send_gate_overrides(&mut self) {
        let mut targets = Vec::new();
        for (id, node) in self.nodes.iter().filter(|(_, node)| !node.is_rolled_back) {
            if let Some(process) = &node.process
                && self.has_fault(
                    |fault| matches!(fault, Fault::GateOverride(nodes) if nodes.contains(id)),
                )
            {
                targets.extend(process.lanes.keys().map(|lane| Address::for_node(*id, *lane)));
            }
        }
        for to in targets {
            self.send_packet(Address { peer: Peer::Operator, ..to }, to, Packet::AcceptDataLoss);
        }
    }
}

/// An acknowledgement ends with its height, its votes from that height down, and no block lengths.
fn ends_with_vote(message: &Bytes) -> bool {
    type Suffix = (Height, Vec<(Height, Signature)>, Vec<u32>);
    (1..=MAX_VOTE_COUNT).any(|vote_count| {
        let length = size_of::<Height>()
            + 2 * LIST_PREFIX_BYTES
            + vote_count * size_of::<(Height, Signature)>();
        let Some(offset) = message.len().checked_sub(length) else { return false };
        decode::<Suffix>(&message[offset..])
            .is_ok_and(|(height, votes, _)| votes.len() == vote_count && votes[0].0 == height)
    })
}
