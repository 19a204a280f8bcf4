//! Seeded logs with malformed host call arguments and forged states. Their results are recorded in
//! `tests/generated*.json.gz`, which the TypeScript VM replays. `VERACT_UPDATE_GOLDEN=1` rewrites a
//! test's file, with `VERACT_SEED_COUNT` logs.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io::{Read, Write};
use std::path::Path;

use flate2::{Compression, read::GzDecoder, write::GzEncoder};
use rand::prelude::*;
use serde_json::{Value, json};
use veract_protocol::{
    Action, Attestable, Body, CascadeId, Controller, Deferral, Delivery, Entry, EntryFlags, Hash,
    HashedEntry, Message, ReplyRequest, Spawn, Status, Timer, decode, encode, hash_object,
};
use veract_vm::{Process, restore_process};

use super::script::{OUT_OF_BOUNDS, Operation, SCRATCH, Script};
use super::{CALLS_TEXT, LOSSLESS_EXPORT, PEER, create_process};
use crate::generated::get_seed_count;
use crate::harness::{NETWORK_ID, OWNER, PARAMETERS, SHARED_VM, TestProcess};

const STEP_COUNT: usize = 24;
const CHUNK_BYTES: usize = 1 << 10;
/// In a root object, `shard_count` follows the process id, and `timestamp` the slot and log hash.
const SHARD_COUNT_OFFSET: usize = 26;
const TIMESTAMP_OFFSET: usize = 68;
/// The bits of `MODULE_MISSING`, `PAUSED` and `SCALED_LIMITS`, with the probability of each.
const FLAG_PROBABILITIES: [(u8, f64); 3] = [(1, 0.05), (2, 0.1), (4, 0.5)];
/// The same with `ARRIVAL_ORDER`, for the seeds from [`FIRST_ORDERED_SEED`] on.
const ORDERED_FLAG_PROBABILITIES: [(u8, f64); 4] = [(1, 0.05), (2, 0.25), (4, 0.5), (16, 0.85)];
const FIRST_ORDERED_SEED: u64 = 100;
/// With `VERSION_5` too, for the seeds from [`FIRST_VERSION_5_SEED`] on.
const VERSION_5_FLAG_PROBABILITIES: [(u8, f64); 5] =
    [(1, 0.05), (2, 0.25), (4, 0.5), (16, 0.7), (32, 0.9)];
const FIRST_VERSION_5_SEED: u64 = 200;
/// In the logs with version 6, the probability that an entry has it. The others leave legacy states.
const VERSION_6_PROBABILITY: f64 = 0.75;

/// Returns the calls module with `extra_field` and a mutable global of each type: with 1, 2 and 5 pages of memory.
fn build_modules(extra_field: &str) -> [Vec<u8>; 3] {
    let globals =
        ["i32", "i64", "f32", "f64"].map(|kind| format!("(global (mut {kind}) ({kind}.const 1))"));
    [1, 2, 5].map(|page_count| {
        let fields = format!("\"memory\") {page_count}) {} {extra_field}", globals.concat());
        wat::parse_str(CALLS_TEXT.replace("\"memory\") 1)", &fields)).unwrap()
    })
}

struct Generator {
    random: StdRng,
    modules: [Hash; 3],
    has_version_6: bool,
    process: TestProcess,
    /// The messages that the process has sent itself.
    outbox: VecDeque<Delivery>,
    /// The objects that earlier steps have listed.
    listed_hashes: BTreeSet<Hash>,
}

impl Generator {
    fn choose_value<T: Copy>(&mut self, values: &[T]) -> T {
        *values.choose(&mut self.random).unwrap()
    }

    fn generate_module(&mut self) -> Hash {
        let index = self.choose_value(&[0, 0, 1, 1, 2]);
        self.modules[index]
    }

    fn generate_controller(&mut self) -> Controller {
        self.choose_value(&[Controller::Key(OWNER), Controller::Process(PEER)])
    }

    fn generate_spawn(&mut self) -> Spawn {
        let controller = self.random.random_bool(0.9).then(|| self.generate_controller());
        Spawn { module: self.generate_module(), controller, ..self.process.spawn }
    }

    fn generate_control_action(&mut self) -> Action {
        match self.random.random_range(0..12) {
            0 => Action::Retire,
            1 => Action::SetController(None),
            2..5 => Action::SetController(Some(self.generate_controller())),
            _ => Action::Upgrade(self.generate_module()),
        }
    }

    /// Returns a body of any form, whether or not an honest sender can send it.
    fn generate_body(&mut self, control_probability: f64, payload: Vec<u8>) -> Body {
        let action = match self.random.random_range(0..20) {
            _ if self.random.random_bool(control_probability) => self.generate_control_action(),
            0 => Action::Spawn(self.generate_spawn()),
            1 => Action::Reply { status: Status::Aborted, attachment: "reply".into() },
            _ => Action::Message,
        };
        let mut body = Body::new(action, payload);
        if self.random.random_bool(0.2) {
            let is_failure_only = self.random.random();
            body.set_reply_request(ReplyRequest { is_failure_only, attachment: "request".into() });
        }
        if self.random.random_bool(control_probability / 3.0) {
            let (sender, sequence) = (self.generate_controller(), self.random.random_range(0..2));
            body.set_deferral(Deferral { sender, sequence, timestamp: self.process.timestamp });
        }
        body
    }

    /// Returns calls whose data is a target and an encoded body. Some arguments are boundary values.
    fn generate_script(&mut self) -> Vec<u8> {
        let mut body = encode(&self.generate_body(0.8, vec![1]));
        match self.random.random_range(0..8) {
            0 => *body.choose_mut(&mut self.random).unwrap() = self.choose_value(&[0, 2, 128, 129]),
            1 => body.resize(self.random.random_range(0..body.len() + 2), 0),
            _ => {}
        }
        let target =
            self.choose_value(&[self.process.process.id(), self.process.process.id(), PEER]);
        let (data, length) = (Script::DATA, body.len() as u32);
        let mut script = Script::with_data([&target.0[..], b"tag", &body].concat());
        let wake_time = self.process.timestamp as u32 + self.random.random_range(0..6);
        let calls: [(Operation, &[u32]); 15] = [
            (Operation::Output, &[data, 30]),
            (Operation::Output, &[SCRATCH, 32]),
            (Operation::Send, &[data, data, 0]),
            (Operation::Spawn, &[data, u32::MAX, data, 4, SCRATCH + 1_020]),
            (Operation::SpawnControlled, &[data, 1, data, 4, SCRATCH + 20_000]),
            (Operation::SetTimer, &[wake_time]),
            (Operation::Control, &[data, data + 27, length]),
            (Operation::Control, &[data, data + 27, length]),
            (Operation::RequestReply, &[1, data, 3]),
            (Operation::EmitEvent, &[data + 24, 3, data, 5]),
            (Operation::StartTimer, &[0, data, 4, SCRATCH, wake_time]),
            (Operation::StartTimer, &[1, 1_024, 36, SCRATCH, wake_time]),
            (Operation::CancelTimer, &[SCRATCH, SCRATCH + 16]),
            (Operation::ReadState, &[0, SCRATCH, 4]),
            (Operation::Abort, &[data, 9]),
        ];
        for _ in 0..self.random.random_range(1..=3) {
            let (operation, arguments) = self.choose_value(&calls);
            let mut arguments = arguments.to_vec();
            if self.random.random_bool(0.2) {
                let boundaries = [
                    0,
                    1,
                    19,
                    20,
                    64,
                    65,
                    1_024,
                    1_025,
                    65_535,
                    65_536,
                    OUT_OF_BOUNDS + 1,
                    u32::MAX,
                ];
                *arguments.choose_mut(&mut self.random).unwrap() = self.choose_value(&boundaries);
            }
            let repeat_count =
                if self.random.random_bool(0.02) { 140 } else { self.choose_value(&[1, 1, 1, 3]) };
            script = script.add_call(operation, &arguments).repeat_call(repeat_count, 0);
        }
        let script = script.add_call(Operation::WriteState, &[0, 8]).restrict_kinds(1 << 4);
        script.add_call(Operation::ReadStateSize, &[SCRATCH]).restrict_kinds(1 << 5).encode()
    }

    fn generate_message(&mut self) -> Message {
        let (state, kind) = (&self.process.process, self.random.random_range(0..10));
        let (process, slot) = (state.id(), state.slot());
        if kind < 2 && !self.outbox.is_empty() {
            return Message::Delivery(self.outbox.pop_front().unwrap());
        }
        if kind == 2 {
            let unset = Timer { process, source_slot: slot, wake_time: 1 };
            return Message::Timer(state.timer().unwrap_or(unset));
        }
        let body = if state.spawn().is_none() && kind > 3 {
            Body::from_spawn(self.generate_spawn(), Vec::new())
        } else {
            let payload = self.generate_script();
            self.generate_body(0.15, payload)
        };
        if self.random.random() {
            return self.process.build_message(body);
        }
        Message::Delivery(Delivery {
            source: PEER,
            source_slot: 1,
            outbox_index: 0,
            target: process,
            sequence: slot,
            cascade: CascadeId([1; 16]),
            body,
        })
    }

    fn apply_generated_entry(&mut self, flag_probabilities: &[(u8, f64)]) -> Value {
        let message = self.generate_message();
        let flags = flag_probabilities
            .iter()
            .map(|&(bit, probability)| bit * u8::from(self.random.random_bool(probability)));
        let mut flags: EntryFlags = decode(&[flags.sum()]).unwrap();
        if self.has_version_6 && self.random.random_bool(VERSION_6_PROBABILITY) {
            let shard_count = PARAMETERS.shard_count + self.choose_value(&[0, 0, 0, 45]);
            let is_paused = flags.contains(EntryFlags::PAUSED);
            flags = EntryFlags::new(shard_count, flags.is_module_missing(), is_paused);
        }
        let entry = Entry { flags, ..self.process.build_entry(message).into_entry() };
        let encoded = hex::encode(encode(&entry));
        let applied = self.process.apply_entry(HashedEntry::new(entry));
        let deliveries = applied.deliveries.into_iter().map(|(_, delivery)| delivery);
        // The upgrades in a guest's messages may name any module.
        self.outbox.extend(deliveries.filter(|delivery| {
            delivery.target == delivery.source
                && !delivery.body.is_upgrade()
                && delivery.body.spawn().is_none()
        }));
        json!({
            "entry": encoded,
            "status": applied.result.outcome.status,
            "result_hash": abbreviate_hash(applied.result.compute_leaf()),
            "state_root": abbreviate_hash(self.process.process.get_state_root()),
        })
    }

    /// Changes one object of the state. It keeps the process id, slot and log hash, which restorers check.
    fn alter_object(&mut self, object: &mut Vec<u8>) {
        let kind = self.random.random_range(0..10);
        if object[0] == b'L' && kind < 7 {
            // The image is zero.
            object[3..].chunks_mut(CHUNK_BYTES).choose(&mut self.random).unwrap().fill(0);
        } else if object[0] == b'R' && kind < 2 {
            object[SHARD_COUNT_OFFSET] = self.choose_value(&[0, 1, 4, 255]);
        } else if kind == 9 {
            object.resize(object.len() + 1 - self.random.random_range(0..3), 0);
        } else {
            let first_offset = if object[0] == b'R' { TIMESTAMP_OFFSET } else { 0 };
            let start = self.random.random_range(first_offset..object.len());
            let end = object.len().min(start + self.choose_value(&[1, 1, 8, 8]));
            object[start..end].fill(self.choose_value(&[0, 1, 2, 255, 255, 255]));
        }
    }

    /// Forges a state from the current one. The log continues from it if it is valid.
    fn restore_forged_state(&mut self) -> Value {
        let objects = self.process.process.export_objects(None);
        // Children precede their parents, and the root is last.
        let mut objects = Vec::from_iter(objects.map(|(hash, bytes)| (hash, bytes.to_vec())));
        let index = match self.random.random_bool(0.6) {
            true => objects.len() - 1,
            false => self.random.random_range(0..objects.len()),
        };
        self.alter_object(&mut objects[index].1);
        for index in index..objects.len() {
            let (old_hash, new_hash) = (objects[index].0, hash_object(&objects[index].1));
            objects[index].0 = new_hash;
            for (_, parent) in &mut objects[index + 1..] {
                if let Some(offset) = parent.windows(32).position(|window| window == old_hash.0) {
                    parent[offset..][..32].copy_from_slice(&new_hash.0);
                }
            }
        }
        let (state_root, objects) = (objects.last().unwrap().0, BTreeMap::from_iter(objects));
        let restored = restore_process(state_root, |hash| objects.get(&hash)).ok();
        let restored: Option<Process> =
            restored.filter(|state| SHARED_VM.check_state(state).is_ok());
        let is_valid = restored.map(|state| self.process.process = state).is_some();
        assert!(!is_valid || self.process.process.get_state_root() == state_root);
        let objects = objects.iter().filter(|(hash, _)| self.listed_hashes.insert(**hash));
        let objects = Vec::from_iter(objects.map(|(_, bytes)| hex::encode(bytes)));
        json!({ "objects": objects, "state_root": state_root, "is_valid": is_valid })
    }
}

fn abbreviate_hash(hash: Hash) -> String {
    hex::encode(&hash.0[..4])
}

fn generate_log(seed: u64, modules: [Hash; 3], has_version_6: bool) -> Value {
    let (random, process) = (StdRng::seed_from_u64(seed), create_process(0, None));
    let mut generator = Generator {
        random,
        modules,
        has_version_6,
        process,
        outbox: VecDeque::new(),
        listed_hashes: BTreeSet::new(),
    };
    let generate_step = |index| match index > 3 && index % 3 == 0 {
        true => generator.restore_forged_state(),
        false => generator.apply_generated_entry(match seed {
            ..FIRST_ORDERED_SEED => &FLAG_PROBABILITIES,
            FIRST_ORDERED_SEED..FIRST_VERSION_5_SEED => &ORDERED_FLAG_PROBABILITIES,
            _ => &VERSION_5_FLAG_PROBABILITIES,
        }),
    };
    Value::from_iter((0..STEP_COUNT).map(generate_step))
}

#[test]
fn generated_logs_and_forged_states_keep_their_recorded_results() {
    check_generated_logs("generated.json.gz", &build_modules(""), false);
}

#[test]
fn generated_logs_of_version_6_keep_their_recorded_results() {
    check_generated_logs("generated-v6.json.gz", &build_modules(LOSSLESS_EXPORT), true);
}

fn check_generated_logs(file_name: &str, modules: &[Vec<u8>; 3], has_version_6: bool) {
    let hashes = modules.each_ref().map(|module| SHARED_VM.load_module(module).unwrap());
    let generate_log = |seed| generate_log(seed, hashes, has_version_6);
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests").join(file_name);
    if std::env::var_os("VERACT_UPDATE_GOLDEN").is_some() {
        let file = json!({
            "network_id": NETWORK_ID,
            "shard_count": PARAMETERS.shard_count,
            "checkpoint_slots": PARAMETERS.checkpoint_slots,
            "checkpoint_fuel": PARAMETERS.checkpoint_fuel,
            "process": create_process(0, None).process.id(),
            "modules": Value::from_iter(modules.iter().map(hex::encode)),
            "logs": Value::from_iter((0..get_seed_count(300)).map(generate_log)),
        });
        let mut encoder = GzEncoder::new(Vec::new(), Compression::best());
        encoder.write_all(file.to_string().as_bytes()).unwrap();
        std::fs::write(&path, encoder.finish().unwrap()).unwrap();
    }
    let mut text = String::new();
    GzDecoder::new(&std::fs::read(&path).unwrap()[..]).read_to_string(&mut text).unwrap();
    let file: Value = serde_json::from_str(&text).unwrap();
    for (seed, expected) in (0..).zip(file["logs"].as_array().unwrap()) {
        assert!(generate_log(seed) == *expected, "the log of seed {seed} differs from {path:?}");
    }
}
