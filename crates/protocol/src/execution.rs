//! What compute units state about execution.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use serde::Serialize;
use smallvec::SmallVec;

use crate::{
    Attestable, Body, CascadeId, Controller, Domain, Hash, MessageId, NodeRole, Parent, ProcessId,
    PublicKey, Slot, Statement, Timestamp, hash_value,
    limits::{MAX_EVENTS_PER_SLOT, MAX_TIMERS_PER_SLOT, deserialize_list},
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
    /// The sender of an upgrade, retirement or change of controller is not the controller.
    Unauthorized,
    /// The old module exported no state, or the new one did not import it.
    NotUpgradable,
    Retired,
    /// The process was paused. The slot's last message is a copy, which has the real outcome.
    Deferred,
    /// No process has the target's id. The message is kept, and runs if a process spawns the target.
    NotSpawnedYet,
}

impl Status {
    pub fn is_not_spawned(self) -> bool {
        matches!(self, Self::NotSpawned | Self::NotSpawnedYet)
    }

    /// A deferred or early message has its outcome in a later slot.
    pub fn is_failure(self) -> bool {
        !matches!(self, Self::Success | Self::Deferred | Self::NotSpawnedYet)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Outcome {
    pub status: Status,
    pub fuel_used: u64,
    pub output: Bytes,
}

/// The transaction of a timer, which precedes that of its slot's message.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FiredTimer {
    pub wake_time: Timestamp,
    pub payload: Bytes,
    pub outcome: Outcome,
    /// Its share of the slot's outbox, which follows those of earlier timers.
    pub message_count: u16,
    /// Its share of the slot's events, likewise.
    pub event_count: u16,
}

impl FiredTimer {
    /// Returns the timer that represents `timers` in a summary: the first that failed, or else the first.
    pub fn find_principal(timers: &[Self]) -> Option<&Self> {
        timers.iter().find(|timer| timer.outcome.status != Status::Success).or(timers.first())
    }
}

/// A tagged value that a successful transaction emitted.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ProcessEvent {
    pub tag: String,
    pub data: Bytes,
}

/// The result of one slot.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ExecutionResult {
    pub process: ProcessId,
    pub slot: Slot,
    pub log_hash: Hash,
    pub message_id: MessageId,
    pub cascade: CascadeId,
    /// That of the message. For a timer entry, that of [`FiredTimer::find_principal`].
    pub outcome: Outcome,
    /// Target and id of every message that the slot sent, those of `timers` first.
    #[borsh(serialize_with = "serialize_outbox", deserialize_with = "deserialize_outbox")]
    pub outbox: SentMessages,
    /// In order of execution.
    #[borsh(deserialize_with = "deserialize_list::<MAX_TIMERS_PER_SLOT, _>")]
    pub timers: Vec<FiredTimer>,
    /// Those of `timers` first.
    #[borsh(deserialize_with = "deserialize_list::<MAX_EVENTS_PER_SLOT, _>")]
    pub events: Vec<ProcessEvent>,
}

impl ExecutionResult {
    /// Iterates over the outcomes of the timers, then that of the entry.
    pub fn outcomes(&self) -> impl Iterator<Item = &Outcome> {
        self.timers.iter().map(|timer| &timer.outcome).chain([&self.outcome])
    }

    /// Whether the message or a timer failed.
    pub fn has_failure(&self) -> bool {
        self.outcomes().any(|outcome| outcome.status.is_failure())
    }

    /// Estimates the memory of the outputs, timers and events.
    pub fn estimate_output_bytes(&self) -> usize {
        let timers = self.timers.iter().map(|timer| {
            size_of::<FiredTimer>() + timer.payload.len() + timer.outcome.output.len()
        });
        let events = (self.events.iter())
            .map(|event| size_of::<ProcessEvent>() + event.tag.len() + event.data.len());
        self.outcome.output.len() + timers.chain(events).sum::<usize>()
    }

    /// Returns the fields that version 1 had.
    pub fn to_version_1(&self) -> ExecutionResultV1 {
        let Self { process, slot, log_hash, message_id, cascade, .. } = *self;
        let (outcome, outbox) = (self.outcome.clone(), self.outbox.to_vec());
        ExecutionResultV1 { process, slot, log_hash, message_id, cascade, outcome, outbox }
    }
}

/// A result that states nothing about timers and events. Only fraud proofs accept it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ExecutionResultV1 {
    pub process: ProcessId,
    pub slot: Slot,
    pub log_hash: Hash,
    pub message_id: MessageId,
    pub cascade: CascadeId,
    pub outcome: Outcome,
    pub outbox: Vec<(ProcessId, MessageId)>,
}

impl Attestable for ExecutionResultV1 {
    fn compute_leaf(&self) -> Hash {
        hash_value(Domain::ExecutionResultV1, self)
    }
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
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum StateValue {
    Root(Hash),
    /// `query` is the object hash of the query payload.
    Query {
        query: Hash,
        outcome: Outcome,
    },
    Code(ProcessCode),
}

/// Which code a process runs, and who can change that.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ProcessCode {
    /// `None` until a spawn has succeeded. A retired process keeps its last one.
    pub module: Option<Hash>,
    pub controller: Option<Controller>,
    pub is_retired: bool,
    /// The messages that were deferred, and that the code has yet to handle.
    pub deferred_count: u64,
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
    /// The time in the request.
    pub min_timestamp: Timestamp,
    /// The time of the message: the later of `min_timestamp` and the timestamp of `slot`.
    pub timestamp: Timestamp,
    pub outcome: Outcome,
    pub outbox: Vec<(ProcessId, Body)>,
    /// The timers that are due at that timestamp, and so run before the message.
    #[borsh(deserialize_with = "deserialize_list::<MAX_TIMERS_PER_SLOT, _>")]
    pub timers: Vec<FiredTimer>,
    #[borsh(deserialize_with = "deserialize_list::<MAX_EVENTS_PER_SLOT, _>")]
    pub events: Vec<ProcessEvent>,
}

impl Statement for DryRunAnswer {
    const DOMAIN: Domain = Domain::DryRun;
    const SIGNER_ROLE: NodeRole = NodeRole::Compute;
}
