//! Everything that clients sent and received in one run, and the logs at its end.

use std::fmt;
use std::ops::Range;

use veract_protocol::{
    Certificate, Entry, ExecutionResult, Genesis, Hash, MessageId, NodeId, ProcessId,
    ProposalSlice, Slot, Timestamp,
};

use crate::check::hashes::compute_result_digest;

/// An index into [`History::processes`].
pub type ProcessIndex = usize;

/// The example module that a process runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Guest {
    Chain,
    Counter,
    Stress,
}

#[derive(Clone, Debug)]
pub struct History {
    pub genesis: Genesis,
    /// A process's index is also its spawn nonce.
    pub processes: Vec<ProcessLog>,
    /// The wall-clock interval in which load was offered.
    pub load_interval: Range<Timestamp>,
    pub submissions: Vec<Submission>,
    pub observations: Vec<Observation>,
    pub refusals: Vec<Refusal>,
    pub upgrades: UpgradeHistory,
    /// A sample of the certificates in assignments.
    pub certificates: Vec<Certificate>,
    /// The signed parts of the same assignments.
    pub slices: Vec<ProposalSlice>,
    /// Intervals in which storage had no valid majority, so that it had to refuse new messages.
    pub outages: Vec<Range<Timestamp>>,
    pub dishonest_nodes: Vec<NodeId>,
    /// The nodes that signed false statements which clients saw.
    pub expected_convictions: Vec<NodeId>,
    /// The nodes that published fraud proofs name.
    pub accused_nodes: Vec<NodeId>,
    /// Failures that no documented fault explains, such as an invalid proof from a storage node.
    pub unexpected_errors: Vec<String>,
    /// Reads that timed out or were refused, which faults may cause.
    pub refused_read_count: usize,
}

/// The repeated pause, upgrade and resumption of one process, to which another relays messages.
#[derive(Clone, Debug, Default)]
pub struct UpgradeHistory {
    pub messages: Vec<RelayedMessage>,
    pub upgrades: Vec<Upgrade>,
    /// Each slot in which the guest handled a message, with that message's index.
    pub executions: Vec<(Slot, usize)>,
}

#[derive(Clone, Copy, Debug)]
pub struct RelayedMessage {
    pub index: usize,
    pub sent_at: Timestamp,
    /// Its slot at the relaying process.
    pub source_slot: Slot,
}

#[derive(Clone, Copy, Debug)]
pub struct Upgrade {
    /// When the preceding call of `pause` returned.
    pub paused_at: Timestamp,
    pub slot: Slot,
}

/// A process and its final log.
#[derive(Clone, Debug)]
pub struct ProcessLog {
    pub id: ProcessId,
    pub guest: Guest,
    pub entries: Vec<Entry>,
}

/// The kind of a client message, which decides how long the client follows it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Traffic {
    Spawn,
    Hot,
    Cascade,
    /// A fan-out, or a send followed by a trap. Some are slow.
    Stress,
    /// A cascade over processes that no client watches or reads.
    AbandonedCascade,
    /// A timer of a process that no client watches or reads.
    Timer,
}

impl Traffic {
    pub fn waits_for_settlement(self) -> bool {
        matches!(self, Self::Hot | Self::Cascade | Self::Stress)
    }
}

/// One signed message and the answers to it.
#[derive(Clone, Debug)]
pub struct Submission {
    pub traffic: Traffic,
    pub process: ProcessIndex,
    pub message_id: MessageId,
    pub sent_at: Timestamp,
    pub assignment: Option<ObservedAssignment>,
    pub settlement: Option<Settlement>,
    pub failure: Option<String>,
}

#[derive(Clone, Copy, Debug)]
pub struct ObservedAssignment {
    pub received_at: Timestamp,
    pub slot: Slot,
    pub log_hash: Hash,
}

#[derive(Clone, Debug)]
pub struct Settlement {
    pub received_at: Timestamp,
    /// The submitted message's result is first.
    pub results: Vec<ObservedResult>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ObservedResult {
    pub process: ProcessId,
    pub slot: Slot,
    /// Covers the whole result: log hash, message id, outcome and outbox.
    pub digest: Hash,
}

impl From<&ExecutionResult> for ObservedResult {
    fn from(result: &ExecutionResult) -> Self {
        Self { process: result.process, slot: result.slot, digest: compute_result_digest(result) }
    }
}

/// One answer about a process.
#[derive(Clone, Debug)]
pub struct Observation {
    pub source: Source,
    pub process: ProcessIndex,
    pub answer: Answer,
}

/// An answer of "invalid input", after which a caller does not retry.
#[derive(Clone, Debug)]
pub struct Refusal {
    pub source: Source,
    pub process: ProcessIndex,
    pub item: RefusedItem,
    pub cause: String,
}

#[derive(Clone, Copy, Debug)]
pub enum RefusedItem {
    Message(MessageId),
    /// A client held the assignment of `assigned_slot` before the read of `slot` began.
    Slot {
        slot: Slot,
        assigned_slot: Slot,
    },
}

/// Who gave an answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Source {
    /// The verifying client, which chose the nodes itself.
    Client,
    /// One node, without verification.
    Node(NodeId),
    /// One node's HTTP API, without verification.
    Gateway(NodeId),
}

impl fmt::Display for Source {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Client => write!(formatter, "the verifying client"),
            Self::Node(node) => write!(formatter, "node {node}"),
            Self::Gateway(node) => write!(formatter, "the gateway of node {node}"),
        }
    }
}

#[derive(Clone, Debug)]
pub enum Answer {
    /// The assignment of a message that was submitted again with the same bytes.
    Resubmission(ObservedEntry),
    /// The answer to a read from `first_slot`, tagged with the responder's `last_slot`.
    LogPage {
        first_slot: Slot,
        entries: Vec<ObservedEntry>,
        last_slot: Slot,
    },
    /// Results from a feed that has returned those before `first_slot`.
    Results {
        first_slot: Slot,
        results: Vec<ObservedResult>,
    },
    /// `is_final` is set after the network has become idle, when no head may be stale.
    Head {
        slot: Slot,
        log_hash: Hash,
        is_final: bool,
    },
    State {
        slot: Slot,
        log_hash: Hash,
        root: Hash,
    },
    /// A counted checkpoint. With at most one dishonest unit, none is false.
    Checkpoint {
        slot: Slot,
        log_hash: Hash,
        root: Hash,
    },
    Query {
        slot: Slot,
        log_hash: Hash,
        output: Vec<u8>,
    },
}

impl Answer {
    pub fn get_name(&self) -> &'static str {
        match self {
            Self::Resubmission(_) => "resubmission",
            Self::LogPage { .. } => "log_page",
            Self::Results { .. } => "results",
            Self::Head { is_final: false, .. } => "head",
            Self::Head { is_final: true, .. } => "final_head",
            Self::State { .. } => "state",
            Self::Checkpoint { .. } => "checkpoint",
            Self::Query { .. } => "query",
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Deserialize)]
pub struct ObservedEntry {
    pub slot: Slot,
    pub message_id: MessageId,
    pub log_hash: Hash,
}
