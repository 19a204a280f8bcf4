//! The host functions of the guest ABI, independent of any engine.

use std::ops::Range;

use bytes::Bytes;
use veract_protocol::limits::{
    MAX_OUTBOX_BYTES, MAX_OUTPUT_BYTES, MAX_PAYLOAD_BYTES, MAX_SENDS_PER_MESSAGE,
};
use veract_protocol::{
    Body, Creator, Hash, Payload, ProcessId, PublicKey, ShardId, Slot, Spawn, Status, Timestamp,
};

use crate::limits::{HOST_CALL_FUEL, MAX_ABORT_TEXT_BYTES};

const CONTEXT_BYTES: usize = 80;
/// The `shard` argument of `spawn` that selects the caller's shard.
const INHERIT_SHARD: u32 = u32::MAX;

/// The first argument of the guest's entry point.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum CallKind {
    Init = 0,
    Message = 1,
    Timer = 2,
    Query = 3,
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
    pub slot: Slot,
    pub timestamp: Timestamp,
}

/// One call of the guest's entry point.
pub struct Call {
    pub kind: CallKind,
    pub sender: Sender,
    pub payload: Payload,
}

/// Ends a transaction with `status`.
pub struct Failure {
    pub status: Status,
    pub output: Bytes,
}

impl Failure {
    /// `text` is part of the result, and so of the specification.
    pub fn from_limit(text: &'static str) -> Self {
        Self { status: Status::LimitExceeded, output: Bytes::from_static(text.as_bytes()) }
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
    /// The argument of the last `set_timer`.
    pub wake_time: Option<Timestamp>,
    pub failure: Option<Failure>,
}

impl Transaction {
    pub fn new(context: SlotContext, call: Call, spawn: Spawn, first_outbox_index: usize) -> Self {
        Self {
            context,
            call,
            spawn,
            first_outbox_index,
            host_fuel: 0,
            outbox: Vec::new(),
            outbox_bytes: 0,
            output: Vec::new(),
            wake_time: None,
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

    pub fn read_payload(&mut self, memory: &mut [u8], pointer: u32) -> HostCallResult {
        let written = write_bytes(memory, pointer, &self.call.payload)?;
        self.charge_fuel(written.len());
        Ok(written)
    }

    pub fn send_message(
        &mut self,
        memory: &[u8],
        target_pointer: u32,
        pointer: u32,
        length: u32,
    ) -> HostCallResult {
        self.check_outbox_capacity(length as usize)?;
        let target = ProcessId(read_array(memory, target_pointer)?);
        let payload = read_bytes(memory, pointer, length as usize)?;
        self.check_shard(target.shard().0.into())?;
        self.push_message(target, None, Payload::copy_from_slice(payload));
        NOTHING_WRITTEN
    }

    pub fn spawn_process(
        &mut self,
        memory: &mut [u8],
        module_pointer: u32,
        shard: u32,
        pointer: u32,
        length: u32,
        id_pointer: u32,
    ) -> HostCallResult {
        self.check_outbox_capacity(length as usize)?;
        let spawn = Spawn { module: Hash(read_array(memory, module_pointer)?), ..self.spawn };
        let payload = Payload::copy_from_slice(read_bytes(memory, pointer, length as usize)?);
        let SlotContext { process, slot, .. } = self.context;
        let shard = if shard == INHERIT_SHARD { process.shard() } else { self.check_shard(shard)? };
        let outbox_index = (self.first_outbox_index + self.outbox.len()) as u16;
        let child = spawn.derive_process_id(
            shard,
            Creator::Process { process, slot, outbox_index },
            &payload,
        );
        let written = write_bytes(memory, id_pointer, &child.0)?;
        self.push_message(child, Some(Box::new(spawn)), payload);
        Ok(written)
    }

    pub fn set_timer(&mut self, wake_time: Timestamp) -> HostCallResult {
        self.wake_time = Some(wake_time);
        self.charge_fuel(0);
        NOTHING_WRITTEN
    }

    pub fn write_output(&mut self, memory: &[u8], pointer: u32, length: u32) -> HostCallResult {
        check_limit(self.output.len() + length as usize <= MAX_OUTPUT_BYTES, "output too large")?;
        self.output.extend_from_slice(read_bytes(memory, pointer, length as usize)?);
        self.charge_fuel(length as usize);
        NOTHING_WRITTEN
    }

    pub fn abort_call(memory: &[u8], pointer: u32, length: u32) -> HostCallResult {
        let text = read_bytes(memory, pointer, MAX_ABORT_TEXT_BYTES.min(length as usize))?;
        Err(Failure { status: Status::Aborted, output: Bytes::copy_from_slice(text) })
    }

    fn check_outbox_capacity(&self, length: usize) -> Result<(), Failure> {
        check_limit(length <= MAX_PAYLOAD_BYTES, "payload too large")?;
        check_limit(self.outbox.len() < MAX_SENDS_PER_MESSAGE, "too many messages in outbox")?;
        check_limit(self.outbox_bytes + length <= MAX_OUTBOX_BYTES, "outbox too large")
    }

    fn check_shard(&self, shard: u32) -> Result<ShardId, Failure> {
        check_limit(shard < self.context.shard_count.into(), "target shard out of range")?;
        Ok(ShardId(shard as u16))
    }

    fn push_message(&mut self, target: ProcessId, spawn: Option<Box<Spawn>>, payload: Payload) {
        self.charge_fuel(payload.len());
        self.outbox_bytes += payload.len();
        self.outbox.push((target, Body { spawn, payload }));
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
