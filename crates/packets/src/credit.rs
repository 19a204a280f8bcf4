//! What a lane leader lets each of its grants propose (docs/architecture.md, "Overload").

use borsh::{BorshDeserialize, BorshSerialize};

use veract_protocol::{MILLISECOND, limits::TARGET_BATCH_BYTES};

/// Times are microseconds, and sizes are those of [`veract_protocol::Message::estimate_size`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Credit {
    /// The least average time between proposals while one is uncertified.
    pub proposal_interval: u64,
    /// The size of the uncertified deliveries and timers at which others wait.
    pub delivery_bytes: u64,
    /// The same for client messages.
    pub client_bytes: u64,
    /// The time of a commit that meets no queue; 0 if it is not known.
    pub commit_latency: u64,
}

impl Credit {
    /// The credit in a lane that has spare capacity.
    pub const FULL: Self = Self {
        // Each proposal costs the network dozens of packets and signatures (journal/decisions/batch-overhead.md).
        proposal_interval: 6 * MILLISECOND / 5,
        delivery_bytes: 3 * TARGET_BATCH_BYTES as u64,
        client_bytes: 3 * TARGET_BATCH_BYTES as u64,
        commit_latency: 0,
    };
}

impl Default for Credit {
    fn default() -> Self {
        Self::FULL
    }
}
