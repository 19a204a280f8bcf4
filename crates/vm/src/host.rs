//! The host functions of the guest ABI, independent of any engine.

mod outbox;
mod state_transfer;
mod timers;

use std::ops::Range;

use bytes::Bytes;
pub use state_transfer::{PreviousMemory, StateTransfer, TransferLimits};
use veract_protocol::limits::{MAX_EVENTS_PER_CALL, MAX_OUTPUT_BYTES};
use veract_protocol::{
    Body, Payload, ProcessEvent, ProcessId, PublicKey, Slot, Spawn, Status, Timestamp,
};

use crate::limits::{HOST_CALL_FUEL, MAX_ABORT_TEXT_BYTES, MAX_EVENT_BYTES, MAX_EVENT_TAG_BYTES};
use crate::timers::TimerChanges;

const CONTEXT_BYTES: usize = 80;

/// The first argument of the guest's entry point.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum CallKind {
    Init = 0,
    Message = 1,
    Timer = 2,
    Query = 3,
    /// The old module's half of an upgrade.
    Export = 4,
    /// The new module's half.
    Migrate = 5,
    Reply = 6,
}

#[derive(Clone, Copy)]
pub enum Sender {
    None,
    Key(PublicKey),
    Process(ProcessId),
}

/// Where in a log a transaction runs.
#[derive(Clone, Copy)]
pub struct SlotContext {
    pub process: ProcessId,
    pub shard_count: u16,
    /// The shards among which a spawn that names none is placed; `None` for the process's own.
    pub spread_shard_count: Option<u16>,
    pub slot: Slot,
    pub timestamp: Timestamp,
    /// The microseconds by which the entry's timestamp exceeds `timestamp`.
    pub delay: u64,
    /// The entry's [`veract_protocol::EntryFlags::version`]. In a query it is 6 after an entry of that
    /// version, and otherwise 3.
    pub version: u8,
    /// False in a query, and in a slot that follows the legacy rules.
    pub allows_retirement: bool,
}

/// One call of the guest's entry point.
pub struct Call {
    pub kind: CallKind,
    pub sender: Sender,
    pub payload: Payload,
    /// Present in both calls of an upgrade.
    pub transfer: Option<Box<StateTransfer>>,
    /// For a timer in a loop: a new wake time up to this one becomes at least the slot's time, and exceeds this one.
    pub wake_time: Option<Timestamp>,
}

impl From<veract_protocol::Controller> for Sender {
    fn from(sender: veract_protocol::Controller) -> Self {
        match sender {
            veract_protocol::Controller::Key(key) => Self::Key(key),
            veract_protocol::Controller::Process(process) => Self::Process(process),
        }
    }
}

impl Call {
    pub fn new(kind: CallKind, sender: Sender, payload: Payload) -> Self {
        Self { kind, sender, payload, transfer: None, wake_time: None }
    }
}

/// Ends a transaction with `status`.
pub struct Failure {
    pub status: Status,
    pub output: Bytes,
}

impl Failure {
    /// `text` is part of the result, and so of the specification.
    pub fn new(status: Status, text: &'static str) -> Self {
        Self { status, output: Bytes::from_static(text.as_bytes()) }
    }

    pub fn from_limit(text: &'static str) -> Self {
        Self::new(Status::LimitExceeded, text)
    }
}

impl From<Status> for Failure {
    fn from(status: Status) -> Self {
        Self { status, output: Bytes::new() }
    }
}

/// The bytes of guest memory that a host function wrote, which the write barrier does not see.
/// A function that fails has written nothing.
pub type HostCallResult = Result<Range<usize>, Failure>;

const NOTHING_WRITTEN: HostCallResult = Ok(0..0);

/// The inputs of one call, and the effects that it has if it succeeds.
pub struct Transaction {
    pub context: SlotContext,
    pub call: Call,
    /// The parameters that a child inherits.
    spawn: Spawn,
    /// The outbox index of this transaction's first message.
    first_outbox_index: usize,
    /// Fuel for host calls. A guest cannot observe fuel, so it is added only when the call ends.
    pub host_fuel: u64,
    pub outbox: Vec<(ProcessId, Body)>,
    outbox_bytes: usize,
    pub output: Vec<u8>,
    pub events: Vec<ProcessEvent>,
    event_bytes: usize,
    pub timers: TimerChanges,
    /// Whether the process retires after this transaction.
    pub is_retiring: bool,
    pub failure: Option<Failure>,
}

impl Transaction {
    pub fn new(
        context: SlotContext,
        call: Call,
        spawn: Spawn,
        timers: TimerChanges,
        first_outbox_index: usize,
    ) -> Self {
        Self {
            context,
            call,
            spawn,
            first_outbox_index,
            host_fuel: 0,
            outbox: Vec::new(),
            outbox_bytes: 0,
            output: Vec::new(),
            events: Vec::new(),
            event_bytes: 0,
            timers,
            is_retiring: false,
            failure: None,
        }
    }

    pub fn read_context(&mut self, memory: &mut [u8], pointer: u32) -> HostCallResult {
        let (sender_kind, sender): (u8, &[u8]) = match &self.call.sender {
            Sender::None => (0, &[]),
            Sender::Key(key) => (1, &key.0),
            Sender::Process(process) => (2, &process.0),
        };
        let mut bytes = [0; CONTEXT_BYTES];
        bytes[..8].copy_from_slice(&self.context.slot.to_le_bytes());
        bytes[8..16].copy_from_slice(&self.context.timestamp.to_le_bytes());
        bytes[16..40].copy_from_slice(&self.context.process.0);
        bytes[40] = sender_kind;
        bytes[48..][..sender.len()].copy_from_slice(sender);
        let written = write_bytes(memory, pointer, &bytes)?;
        self.charge_fuel(0);
        Ok(written)
    }

    pub fn read_limits(&mut self, memory: &mut [u8], pointer: u32) -> HostCallResult {
        let limits = self.spawn.limits;
        let bytes = [limits.fuel_per_message, limits.memory_pages.into()].map(u64::to_le_bytes);
        let written = write_bytes(memory, pointer, bytes.as_flattened())?;
        self.charge_fuel(0);
        Ok(written)
    }

    pub fn read_payload(&mut self, memory: &mut [u8], pointer: u32) -> HostCallResult {
        let written = write_bytes(memory, pointer, &self.call.payload)?;
        self.charge_fuel(written.len());
        Ok(written)
    }

    pub fn read_payload_prefix(
        &mut self,
        memory: &mut [u8],
        pointer: u32,
        length: u32,
    ) -> HostCallResult {
        let prefix = self.call.payload.get(..length as usize);
        let prefix = prefix.ok_or(Failure::from_limit("read beyond the payload"))?;
        let written = write_bytes(memory, pointer, prefix)?;
        self.charge_fuel(written.len());
        Ok(written)
    }

    pub fn write_output(&mut self, memory: &[u8], pointer: u32, length: u32) -> HostCallResult {
        check_limit(self.output.len() + length as usize <= MAX_OUTPUT_BYTES, "output too large")?;
        self.output.extend_from_slice(read_bytes(memory, pointer, length as usize)?);
        self.charge_fuel(length as usize);
        NOTHING_WRITTEN
    }

    pub fn emit_event(
        &mut self,
        memory: &[u8],
        tag_pointer: u32,
        tag_length: u32,
        pointer: u32,
        length: u32,
    ) -> HostCallResult {
        let (tag_length, length) = (tag_length as usize, length as usize);
        check_limit(self.events.len() < MAX_EVENTS_PER_CALL, "too many events")?;
        self.event_bytes += tag_length + length;
        check_limit(self.event_bytes <= MAX_EVENT_BYTES, "events too large")?;
        let tag = read_bytes(memory, tag_pointer, tag_length)?;
        check_limit(
            (1..=MAX_EVENT_TAG_BYTES).contains(&tag_length) && tag.iter().all(u8::is_ascii_graphic),
            "event tag must be 1 to 64 visible ASCII characters",
        )?;
        let data = Bytes::copy_from_slice(read_bytes(memory, pointer, length)?);
        self.events.push(ProcessEvent { tag: tag.iter().copied().map(char::from).collect(), data });
        self.charge_fuel(tag_length + length);
        NOTHING_WRITTEN
    }

    pub fn retire_process(&mut self) -> HostCallResult {
        let is_allowed = self.context.allows_retirement && self.call.transfer.is_none();
        check_limit(is_allowed, "no retirement in this call")?;
        self.is_retiring = true;
        self.charge_fuel(0);
        NOTHING_WRITTEN
    }

    /// Returns the size of the messages and events.
    pub fn count_sent_bytes(&self) -> usize {
        self.outbox_bytes + self.event_bytes
    }

    pub fn abort_call(memory: &[u8], pointer: u32, length: u32) -> HostCallResult {
        let text = read_bytes(memory, pointer, MAX_ABORT_TEXT_BYTES.min(length as usize))?;
        Err(Failure { status: Status::Aborted, output: Bytes::copy_from_slice(text) })
    }

    fn charge_fuel(&mut self, byte_count: usize) {
        self.host_fuel += HOST_CALL_FUEL + byte_count as u64;
    }
}

fn check_limit(is_within_limit: bool, text: &'static str) -> Result<(), Failure> {
    if is_within_limit { Ok(()) } else { Err(Failure::from_limit(text)) }
}

fn check_bounds(memory: &[u8], pointer: u32, length: usize) -> Result<Range<usize>, Failure> {
    let range = pointer as usize..pointer as usize + length;
    if range.end <= memory.len() { Ok(range) } else { Err(Status::Trapped.into()) }
}

fn read_bytes(memory: &[u8], pointer: u32, length: usize) -> Result<&[u8], Failure> {
    Ok(&memory[check_bounds(memory, pointer, length)?])
}

fn read_array<const LENGTH: usize>(memory: &[u8], pointer: u32) -> Result<[u8; LENGTH], Failure> {
    let bytes = read_bytes(memory, pointer, LENGTH)?;
    Ok(std::array::from_fn(|index| bytes[index]))
}

fn write_bytes(memory: &mut [u8], pointer: u32, bytes: &[u8]) -> HostCallResult {
    let range = check_bounds(memory, pointer, bytes.len())?;
    memory[range.clone()].copy_from_slice(bytes);
    Ok(range)
}
