//! What the node's other machines ask the check of a drain, and what it answers.

use veract_protocol::NodeId;
use veract_state_machine::Instant;

/// The question whether the archive needs any disk besides those of `staying_nodes`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DrainRequest {
    pub staying_nodes: Vec<NodeId>,
    /// The fragments beyond `k` that they must have of each file.
    pub spare_count: usize,
    /// The number of replica sets of the log of cuts, up to the one without the drained nodes.
    pub set_count: usize,
}

/// The answer to a request, as of one round of the machine.
pub struct DrainVerdict {
    pub request: DrainRequest,
    pub expires_at: Instant,
    /// Why the disks may still be needed.
    pub objection: Option<String>,
}
