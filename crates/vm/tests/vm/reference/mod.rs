//! A second host, which follows `docs/spec/vm.md` literally: the portable module on wasmi, a new
//! instance and a full memory copy for each call, and a state root computed from scratch.

mod call;

use std::collections::BTreeMap;

use veract_protocol::{
    Body, Bytes, Delivery, ExecutionResult, FiredTimer, Hash, HashedEntry, Message, Outcome,
    ProcessId, Spawn, Status, Timer, compute_initial_log_hash, encode, hash_object,
};
use veract_vm::Applied;

use self::call::{CallData, MachineState, PortableModule};
use crate::harness::{NETWORK_ID, PARAMETERS};

pub struct ReferenceProcess {
    module: PortableModule,
    id: ProcessId,
    slot: u64,
    log_hash: Hash,
    timestamp: u64,
    checkpoint_slot: u64,
    fuel_since_checkpoint: u64,
    guest: Option<(Spawn, MachineState)>,
    timer: Option<Timer>,
    channels: BTreeMap<u16, u64>,
    outbox: Vec<(ProcessId, Body)>,
}

/// The sender kind and the sender's bytes.
type Sender<'a> = (u8, &'a [u8]);

fn build_outcome(status: Status, output: &'static str) -> Outcome {
    Outcome { status, fuel_used: 0, output: Bytes::from(output) }
}

impl ReferenceProcess {
    pub fn new(module: &[u8], id: ProcessId) -> Self {
        Self {
            module: PortableModule::new(module),
            id,
            slot: 0,
            log_hash: compute_initial_log_hash(NETWORK_ID, id),
            timestamp: 0,
            checkpoint_slot: 0,
            fuel_since_checkpoint: 0,
            guest: None,
            timer: None,
            channels: BTreeMap::new(),
            outbox: Vec::new(),
        }
    }

    pub fn apply_entry(&mut self, entry: &HashedEntry) -> Applied {
        (self.slot, self.log_hash, self.timestamp) =
            (entry.slot, entry.log_hash(), entry.timestamp);
        let previous_fuel = self.fuel_since_checkpoint;
        let mut outcome = build_outcome(Status::Success, "");
        let mut timers = Vec::new();
        if let Some(Timer { wake_time, .. }) =
            self.timer.take_if(|timer| timer.wake_time <= entry.timestamp)
        {
            outcome = self.run_transaction(self.guest.clone().unwrap(), 2, (0, &[]), &[]);
            timers.push(FiredTimer {
                wake_time,
                payload: Bytes::new(),
                outcome: outcome.clone(),
                message_count: self.outbox.len() as u16,
                event_count: 0,
            });
        }
        match &entry.message {
            Message::Client(message) => {
                outcome = self.handle_message(entry, (1, &message.sender.0))
            }
            Message::Delivery(delivery) => {
                outcome = self.handle_message(entry, (2, &delivery.source.0))
            }
            Message::Timer(_) => {}
        }
        let total_fuel = self.fuel_since_checkpoint - previous_fuel;
        let is_checkpoint_slot = self.slot - self.checkpoint_slot >= PARAMETERS.checkpoint_slots
            || self.fuel_since_checkpoint >= PARAMETERS.checkpoint_fuel;
        if is_checkpoint_slot {
            (self.checkpoint_slot, self.fuel_since_checkpoint) = (self.slot, 0);
        }
        let (process, slot, log_hash, message_id) =
            (self.id, self.slot, self.log_hash, entry.message_id());
        let cascade = entry.message.get_cascade(message_id);
        let mut deliveries = Vec::new();
        for (outbox_index, (target, body)) in (0..).zip(self.outbox.drain(..)) {
            let sequence = self.channels.entry(target.shard().0).or_default();
            *sequence += 1;
            let delivery = Delivery {
                source: process,
                source_slot: slot,
                outbox_index,
                target,
                sequence: *sequence,
                cascade,
                body,
            };
            deliveries.push((Message::Delivery(delivery.clone()).compute_id(), delivery));
        }
        let outbox = deliveries.iter().map(|(id, delivery)| (delivery.target, *id)).collect();
        let result = ExecutionResult {
            process,
            slot,
            log_hash,
            message_id,
            cascade,
            outcome,
            outbox,
            timers,
            events: Vec::new(),
        };
        Applied { result, deliveries, total_fuel, is_checkpoint_slot }
    }

    pub fn run_query(&self, payload: &[u8]) -> Outcome {
        let Some((spawn, mut state)) = self.guest.clone() else {
            return build_outcome(Status::NotSpawned, "");
        };
        self.module.run_call(&mut state, 3, self.build_call_data(spawn, (0, &[]), payload)).0
    }

    fn handle_message(&mut self, entry: &HashedEntry, sender: Sender) -> Outcome {
        let payload = entry.message.payload();
        match (self.guest.clone(), entry.message.spawn()) {
            (Some(guest), None) => self.run_transaction(guest, 1, sender, payload),
            (Some(_), Some(_)) => build_outcome(Status::AlreadySpawned, ""),
            (None, None) => build_outcome(Status::NotSpawned, ""),
            (None, Some(_)) if entry.flags.is_module_missing() => {
                build_outcome(Status::ModuleMissing, "")
            }
            (None, Some(spawn)) => {
                let state = self.module.initial_state.clone();
                if state.memory.len() >> 16 > spawn.limits.memory_pages as usize {
                    return build_outcome(Status::LimitExceeded, "initial memory too large");
                }
                self.run_transaction((spawn.clone(), state), 0, sender, payload)
            }
        }
    }

    fn run_transaction(
        &mut self,
        (spawn, mut state): (Spawn, MachineState),
        kind: u32,
        sender: Sender,
        payload: &[u8],
    ) -> Outcome {
        let data = self.build_call_data(spawn.clone(), sender, payload);
        let (outcome, data) = self.module.run_call(&mut state, kind, data);
        self.fuel_since_checkpoint += outcome.fuel_used;
        if outcome.status == Status::Success {
            self.guest = Some((spawn, state));
            self.timer = data.timer;
            self.outbox.extend(data.outbox);
        }
        outcome
    }

    fn build_call_data(
        &self,
        spawn: Spawn,
        (sender_kind, sender): Sender,
        payload: &[u8],
    ) -> CallData {
        let mut context = encode(&(self.slot, self.timestamp, self.id, u64::from(sender_kind)));
        context.extend_from_slice(sender);
        context.resize(80, 0);
        CallData {
            origin: Some((self.id, self.slot, spawn)),
            context,
            payload: payload.to_vec(),
            first_outbox_index: self.outbox.len(),
            timer: self.timer,
            ..CallData::default()
        }
    }

    pub fn compute_state_root(&self) -> Hash {
        let guest = self.guest.as_ref().map(|(spawn, state)| {
            let mut image = self.module.initial_state.memory.clone();
            image.resize(state.memory.len(), 0);
            let groups = state.memory.chunks(1 << 20).zip(image.chunks(1 << 20));
            let groups: Vec<(u16, Hash)> = (0..)
                .zip(groups)
                .filter_map(|(index, (memory, image))| Some((index, hash_group(memory, image)?)))
                .collect();
            (
                spawn,
                (state.memory.len() >> 16) as u32,
                &state.globals,
                self.timer,
                &self.channels,
                groups,
            )
        });
        let position = (self.id, PARAMETERS.shard_count, self.slot, self.log_hash, self.timestamp);
        hash_object(&encode(&(
            *b"R\x01",
            position,
            self.checkpoint_slot,
            self.fuel_since_checkpoint,
            guest,
        )))
    }
}

fn hash_group(memory: &[u8], image: &[u8]) -> Option<Hash> {
    let (mut mask, mut body) = (0u64, Vec::new());
    for (index, (memory, image)) in memory.chunks(16_384).zip(image.chunks(16_384)).enumerate() {
        if let Some(hash) = hash_leaf(memory, image) {
            mask |= 1 << index;
            body.extend(hash.0);
        }
    }
    (mask != 0).then(|| hash_object(&[b"G", &mask.to_le_bytes()[..], &body].concat()))
}

fn hash_leaf(memory: &[u8], image: &[u8]) -> Option<Hash> {
    let (mut mask, mut body) = (0u16, Vec::new());
    for (index, (memory, image)) in memory.chunks(1_024).zip(image.chunks(1_024)).enumerate() {
        if memory != image {
            mask |= 1 << index;
            body.extend_from_slice(memory);
        }
    }
    (mask != 0).then(|| hash_object(&[b"L", &mask.to_le_bytes()[..], &body].concat()))
}
