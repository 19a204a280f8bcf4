//! What compute units state about execution.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use serde::Serialize;
use smallvec::SmallVec;

use crate::{
    Attestable, Body, CascadeId, Domain, Hash, MessageId, NodeRole, Parent, ProcessId, PublicKey,
    Slot, Statement, hash_value, hash_values,
};

/// How the execution of a message ended. Every status but `Success` leaves no effect of the message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Status {
    Success,
    /// The guest called `abort`; the output holds its text.
    Aborted,
    /// Any WebAssembly trap. Engines name traps differently, so the kind is not part of a result.
    Trapped,
    OutOfFuel,
    StackOverflow,
    /// A host call or the module's initial memory broke a limit.
    LimitExceeded,
    NotSpawned,
    AlreadySpawned,
    ModuleMissing,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Outcome {
    pub status: Status,
    pub fuel_used: u64,
    pub output: Bytes,
}

/// The result of one slot.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ExecutionResult {
    pub process: ProcessId,
    pub slot: Slot,
    pub log_hash: Hash,
    pub message_id: MessageId,
    pub cascade: CascadeId,
    pub outcome: Outcome,
    /// Target and id of every message that the slot sent, including those of a timer that fired first.
    #[borsh(serialize_with = "serialize_outbox", deserialize_with = "deserialize_outbox")]
    pub outbox: SentMessages,
}

/// Targets and ids of messages. A single one needs no allocation.
pub type SentMessages = SmallVec<[(ProcessId, MessageId); 1]>;

fn serialize_outbox<W: io::Write>(outbox: &SentMessages, writer: &mut W) -> io::Result<()> {
    BorshSerialize::serialize(outbox.as_slice(), writer)
}

fn deserialize_outbox<R: io::Read>(reader: &mut R) -> io::Result<SentMessages> {
    let mut outbox = SentMessages::new();
    for _ in 0..u32::deserialize_reader(reader)? {
        outbox.push(BorshDeserialize::deserialize_reader(reader)?);
    }
    Ok(outbox)
}

impl Attestable for ExecutionResult {
    fn compute_leaf(&self) -> Hash {
        hash_value(Domain::ExecutionResult, self)
    }

    fn compute_leaves<'a>(values: impl ExactSizeIterator<Item = &'a Self>) -> Vec<Hash> {
        hash_values(values.map(|result| (Domain::ExecutionResult, result)))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum StateValue {
    Root(Hash),
    /// `query` is the object hash of the query payload.
    Query {
        query: Hash,
        outcome: Outcome,
    },
}

/// A compute unit's answer about the state of `process` after `slot`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StateAnswer {
    pub process: ProcessId,
    pub slot: Slot,
    pub log_hash: Hash,
    /// The state from which the unit replayed. Matching answers may differ in it.
    pub parent: Option<Parent>,
    pub value: StateValue,
}

impl Statement for StateAnswer {
    const DOMAIN: Domain = Domain::StateAnswer;
    const SIGNER_ROLE: NodeRole = NodeRole::Compute;
}

/// What a message from `sender` would do directly after `slot`, at that slot's timestamp.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DryRunAnswer {
    pub process: ProcessId,
    pub slot: Slot,
    pub log_hash: Hash,
    pub sender: PublicKey,
    /// The object hash of the payload.
    pub payload: Hash,
    pub outcome: Outcome,
    pub outbox: Vec<(ProcessId, Body)>,
}

impl Statement for DryRunAnswer {
    const DOMAIN: Domain = Domain::DryRun;
    const SIGNER_ROLE: NodeRole = NodeRole::Compute;
}
