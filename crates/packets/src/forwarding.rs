//! Deliveries and results on their way through two forwarders (journal/forwarders.md).

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use veract_protocol::{LaneId, NodeId};

/// Returns the number in the environment variable `$name`, or `$default`. Only for experiments.
#[macro_export]
macro_rules! read_switch {
    ($name:literal, $default:expr) => {{
        static VALUE: std::sync::OnceLock<Option<u64>> = std::sync::OnceLock::new();
        VALUE.get_or_init(|| std::env::var($name).ok()?.parse().ok()).unwrap_or($default)
    }};
}

/// The role of the scheduler that receives a [`crate::Packet::Forward`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum ForwardingStage {
    /// In the sender's lane. It regroups by target lane.
    Outbound,
    /// In the target lane. It regroups by holder.
    Inbound,
    Holder,
}

/// The compute unit chooses the whole route, so a forwarder needs no state and decodes nothing.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ForwardedPacket {
    pub lane: LaneId,
    pub inbound_forwarder: NodeId,
    pub holder: NodeId,
    /// An encoded `Deliver` or `Results`.
    pub payload: Bytes,
}
