//! What work costs in CPU time. docs/simulator.md describes the limits of this model.

use veract_packets::Packet;
use veract_protocol::{
    get_encoded_size,
    work::{OPERATION_COUNT, Operation},
};

/// Microseconds on one core of the virtual machines of docs/performance.md.
const ROUND_COST: f64 = 20.0;
const INPUT_COST: f64 = 2.0;
/// The sending thread's part of a packet. The kernel on each side has the other two costs.
const SEND_COST: f64 = 10.0;
const PACKET_COST: f64 = 50.0;
const BYTE_COST: f64 = 0.011;
/// Each side's part of a new connection.
pub(crate) const HANDSHAKE_COST: f64 = 500.0;
pub(crate) const TRANSACTION_COST: f64 = 15.0;
const OPERATION_COSTS: [(Operation, f64); 6] = [
    (Operation::Signing, 15.0),
    (Operation::SignatureBatch, 25.0),
    (Operation::SignatureCheck, 16.0),
    (Operation::HeaderSignatureCheck, 16.0),
    (Operation::RecordHashing, 10.0),
    (Operation::RecordAdmission, 9.0),
];

#[derive(Clone, Copy, Debug)]
pub struct Costs {
    pub core_count: usize,
    /// Multiplies the storage nodes' costs per record, signature and byte, so that they are as busy
    /// at a rate that is this many times lower. Costs per round, batch and packet stay.
    pub storage_scale: f64,
    /// Multiplies the cost of each guest transaction, replayed ones included.
    pub execution_scale: f64,
}

/// `counts` is indexed by [`Operation`].
pub(crate) fn compute_operation_cost(mut counts: [u64; OPERATION_COUNT], scale: f64) -> f64 {
    let header_count = counts[Operation::HeaderSignatureCheck as usize];
    let check_count = &mut counts[Operation::SignatureCheck as usize];
    *check_count = check_count.saturating_sub(header_count);
    let compute_cost = |(operation, cost): (Operation, f64)| {
        let is_fixed = matches!(
            operation,
            Operation::Signing | Operation::SignatureBatch | Operation::HeaderSignatureCheck
        );
        counts[operation as usize] as f64 * cost * if is_fixed { 1.0 } else { scale }
    };
    OPERATION_COSTS.into_iter().map(compute_cost).sum()
}

pub(crate) fn compute_round_cost(input_count: usize, send_count: usize) -> f64 {
    ROUND_COST + INPUT_COST * input_count as f64 + SEND_COST * send_count as f64
}

/// Returns the cost of `packet` for the kernel of its sender, or of its receiver.
pub(crate) fn compute_packet_cost(packet: &Packet, scale: f64) -> f64 {
    PACKET_COST + BYTE_COST * scale * get_encoded_size(packet) as f64
}
