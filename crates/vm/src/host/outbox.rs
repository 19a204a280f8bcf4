//! The host functions that send messages.

use bytes::Bytes;
use veract_protocol::limits::{
    MAX_ATTACHMENT_BYTES, MAX_OUTBOX_BYTES, MAX_PAYLOAD_BYTES, MAX_SENDS_PER_MESSAGE,
};
use veract_protocol::{
    Body, Controller, Creator, Hash, Payload, ProcessId, ReplyRequest, ShardId, Spawn, decode,
};

use super::{
    Failure, HostCallResult, NOTHING_WRITTEN, SlotContext, Transaction, check_limit, read_array,
    read_bytes, write_bytes,
};

/// The `shard` argument of `spawn` that selects the caller's shard.
const INHERIT_SHARD: u32 = u32::MAX;

impl Transaction {
    pub fn send_message(
        &mut self,
        memory: &[u8],
        target_pointer: u32,
        pointer: u32,
        length: u32,
    ) -> HostCallResult {
        let (target, payload) = self.read_message(memory, target_pointer, pointer, length)?;
        self.push_message(target, Body::from_payload(Payload::copy_from_slice(payload)), length);
        NOTHING_WRITTEN
    }

    /// Sends an encoded [`Body`] that only a controller may send.
    pub fn send_control_message(
        &mut self,
        memory: &[u8],
        target_pointer: u32,
        pointer: u32,
        length: u32,
    ) -> HostCallResult {
        let (target, bytes) = self.read_message(memory, target_pointer, pointer, length)?;
        let is_control = |body: &Body| {
            body.is_control() && body.reply_request().is_none() && body.deferral().is_none()
        };
        let body = decode(bytes).ok().filter(is_control);
        self.push_message(
            target,
            body.ok_or(Failure::from_limit("invalid control message"))?,
            length,
        );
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
        self.spawn_child(memory, None, [module_pointer, shard, pointer, length, id_pointer])
    }

    pub fn spawn_controlled_process(
        &mut self,
        memory: &mut [u8],
        module_pointer: u32,
        shard: u32,
        pointer: u32,
        length: u32,
        id_pointer: u32,
    ) -> HostCallResult {
        let controller = Some(Controller::Process(self.context.process));
        self.spawn_child(memory, controller, [module_pointer, shard, pointer, length, id_pointer])
    }

    /// Adds a [`ReplyRequest`] to the last message of this transaction.
    pub fn request_reply(
        &mut self,
        memory: &[u8],
        is_failure_only: u32,
        pointer: u32,
        length: u32,
    ) -> HostCallResult {
        let length = length as usize;
        check_limit(length <= MAX_ATTACHMENT_BYTES, "attachment too large")?;
        check_limit(self.outbox_bytes + length <= MAX_OUTBOX_BYTES, "outbox too large")?;
        let last = self.outbox.last_mut().filter(|(_, body)| body.reply_request().is_none());
        let (_, body) = last.ok_or(Failure::from_limit("no message to request a reply to"))?;
        let attachment = Bytes::copy_from_slice(read_bytes(memory, pointer, length)?);
        body.set_reply_request(ReplyRequest { is_failure_only: is_failure_only != 0, attachment });
        // The request leaves only now, however long ago the guest's time is.
        if is_failure_only == 0 && self.timers.message_count == self.outbox.len() {
            self.timers.postpone_timeout(&self.context);
        }
        self.outbox_bytes += length;
        self.charge_fuel(length);
        NOTHING_WRITTEN
    }

    fn spawn_child(
        &mut self,
        memory: &mut [u8],
        controller: Option<Controller>,
        [module_pointer, shard, pointer, length, id_pointer]: [u32; 5],
    ) -> HostCallResult {
        self.check_outbox_capacity(length as usize)?;
        let module = Hash(read_array(memory, module_pointer)?);
        let spawn = Spawn { module, controller, ..self.spawn };
        let payload = Payload::copy_from_slice(read_bytes(memory, pointer, length as usize)?);
        let SlotContext { process, slot, .. } = self.context;
        let (shard, spread_shard_count) = match shard {
            INHERIT_SHARD => (process.shard(), self.context.spread_shard_count),
            _ => (self.check_shard(shard)?, None),
        };
        let outbox_index = (self.first_outbox_index + self.outbox.len()) as u16;
        let creator = Creator::Process { process, slot, outbox_index };
        let mut child = spawn.derive_process_id(shard, creator, &payload);
        if let Some(shard_count) = spread_shard_count {
            let [.., a, b, c, d] = child.0;
            let shard = (u32::from_le_bytes([a, b, c, d]) % u32::from(shard_count)) as u16;
            child.0[..2].copy_from_slice(&shard.to_be_bytes());
        }
        let written = write_bytes(memory, id_pointer, &child.0)?;
        self.push_message(child, Body::from_spawn(spawn, payload), length);
        Ok(written)
    }

    fn read_message<'a>(
        &self,
        memory: &'a [u8],
        target_pointer: u32,
        pointer: u32,
        length: u32,
    ) -> Result<(ProcessId, &'a [u8]), Failure> {
        self.check_outbox_capacity(length as usize)?;
        let target = ProcessId(read_array(memory, target_pointer)?);
        let bytes = read_bytes(memory, pointer, length as usize)?;
        self.check_shard(target.shard().0.into())?;
        Ok((target, bytes))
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

    fn push_message(&mut self, target: ProcessId, body: Body, length: u32) {
        self.charge_fuel(length as usize);
        self.outbox_bytes += length as usize;
        self.outbox.push((target, body));
    }
}
