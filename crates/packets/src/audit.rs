//! What an auditor tells the network about itself.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use veract_protocol::{LaneShare, Timestamp};

/// An auditor has no key, so anyone can send this. It is only displayed.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct AuditorReport {
    /// Random at each start.
    pub instance_id: u64,
    pub share: LaneShare,
    /// Every block that was certified before this time has been replayed.
    pub audited_time: Timestamp,
    /// Frauds whose proof the network has not accepted.
    pub unpublished_proof_count: u32,
    /// Messages and timers that have waited for the delivery timeout, although no rule holds them.
    pub missing_delivery_count: u32,
}
