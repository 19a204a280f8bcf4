//! What version 2 adds. The TypeScript VM is the second implementation: it replays the golden logs.

mod arrival_order;
mod control;
mod generated;
mod interfaces;
mod marks;
mod pauses;
mod payload_prefix;
mod replies;
mod retirement;
mod script;
mod script_exports;
mod timers;

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::LazyLock;

use serde_json::{Value, json};
use veract_protocol::{
    Action, Attestable, Body, CascadeId, Controller, Creator, Delivery, EntryFlags,
    ExecutionResult, Hash, Message, Outcome, ProcessId, ProcessLimits, ShardId, Spawn, Status,
    decode, encode, hash_object,
};
use veract_vm::{Applied, Process, restore_process};

use self::script::Script;
use crate::harness::{NETWORK_ID, OWNER, PARAMETERS, SHARED_VM, TestProcess};
use crate::script::SCRIPT_MODULE;

const CALLS_TEXT: &str = include_str!("../../guests/calls.wat");
/// A module that emits the result of `read_delay`.
const DELAY_TEXT: &str = r#"(module
  (import "veract" "read_delay" (func $read_delay (param i32)))
  (import "veract" "emit_event" (func $emit_event (param i32 i32 i32 i32)))
  (memory (export "memory") 1)
  (data (i32.const 100) "t")
  (func (export "veract_handle") (param i32 i32)
    (call $read_delay (i32.const 0))
    (call $emit_event (i32.const 100) (i32.const 1) (i32.const 0) (i32.const 4))))"#;
/// The mark of a module whose upgrades keep every value.
const LOSSLESS_EXPORT: &str = r#"(func (export "veract_lossless"))"#;
const LOSSLESS_MODULE_INDEX: usize = 9;
const PEER: ProcessId =
    ProcessId([0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 0, 1, 2, 3]);
const LIMITS: ProcessLimits = ProcessLimits { memory_pages: 4, fuel_per_message: 10_000_000 };

/// The calls module with 1, 2 and 5 pages of memory, a module of version 1, one that
/// reads a prefix of its payload, three with interface descriptions, [`DELAY_TEXT`], and the calls
/// module with [`LOSSLESS_EXPORT`].
static MODULES: LazyLock<[Vec<u8>; 10]> = LazyLock::new(|| {
    let build_module = |page_count| {
        wat::parse_str(CALLS_TEXT.replace("\"memory\") 1", &format!("\"memory\") {page_count}")))
            .unwrap()
    };
    let prefix_module = wat::parse_str(payload_prefix::MODULE_TEXT).unwrap();
    let [original, swapped, extended] = interfaces::VARIANTS.map(interfaces::build_module);
    [
        build_module(1),
        build_module(2),
        build_module(5),
        SCRIPT_MODULE.clone(),
        prefix_module,
        original,
        swapped,
        extended,
        wat::parse_str(DELAY_TEXT).unwrap(),
        wat::parse_str(
            CALLS_TEXT.replace("\"memory\") 1)", &format!("\"memory\") 1) {LOSSLESS_EXPORT}")),
        )
        .unwrap(),
    ]
});

fn load_module(index: usize) -> Hash {
    SHARED_VM.load_module(&MODULES[index]).unwrap()
}

/// Returns an unspawned process of module `index`.
fn create_process(index: usize, controller: Option<Controller>) -> TestProcess {
    let spawn = Spawn { limits: LIMITS, controller, ..Spawn::new(load_module(index), OWNER) };
    let id = spawn.derive_process_id(ShardId(3), Creator::Key { key: OWNER, nonce: 0 }, &[]);
    let process = Process::new(NETWORK_ID, PARAMETERS.shard_count, id);
    TestProcess { process, spawn, timestamp: 1_000, entries: Vec::new(), reference: None }
}

/// Spawns the calls module with [`OWNER`] as its controller.
fn spawn_controlled() -> TestProcess {
    let mut process = create_process(0, Some(Controller::Key(OWNER)));
    assert_eq!(process.send_spawn(&[]).result.outcome.status, Status::Success);
    process
}

fn remove_version_5(flags: EntryFlags) -> EntryFlags {
    decode(&[encode(&flags)[0] & !encode(&EntryFlags::VERSION_5)[0]]).unwrap()
}

#[track_caller]
fn assert_outcome(outcome: &Outcome, status: Status, output: impl AsRef<[u8]>) {
    assert_eq!((outcome.status, &outcome.output[..]), (status, output.as_ref()), "{outcome:?}");
}

impl TestProcess {
    fn run_calls(&mut self, script: &Script) -> ExecutionResult {
        self.send_action(Action::Message, script)
    }

    fn send_action(&mut self, action: Action, script: &Script) -> ExecutionResult {
        self.apply_message(self.build_message(Body::new(action, script.encode()))).result
    }

    /// Applies a delivery from [`PEER`].
    fn deliver_body(&mut self, body: Body) -> Applied {
        self.apply_message(Message::Delivery(Delivery {
            source: PEER,
            source_slot: 1,
            outbox_index: 0,
            target: self.process.id(),
            sequence: self.process.slot() + 1,
            cascade: CascadeId([1; 16]),
            body,
        }))
    }

    /// Replays the log, with a restore after each slot, and compares it with the golden log `name`.
    /// The file also holds the objects of the state at `restored_slot`.
    fn check_golden_log_v2(&self, name: &str, restored_slot: u64) {
        self.check_golden_log_with_modules(name, restored_slot, &*MODULES);
    }

    /// Like [`Self::check_golden_log_v2`], for a log whose modules are among `modules`.
    fn check_golden_log_with_modules(&self, name: &str, restored_slot: u64, modules: &[Vec<u8>]) {
        let mut process = Process::new(NETWORK_ID, PARAMETERS.shard_count, self.process.id());
        let (mut objects, mut manifest) = (BTreeMap::new(), None);
        let (mut slots, mut restored_objects) = (Vec::new(), Vec::new());
        for entry in &self.entries {
            let result = SHARED_VM.apply(&mut process, entry).unwrap().result;
            let state_root = process.get_state_root();
            objects.extend(process.export_objects(manifest.as_ref()));
            manifest = Some(process.get_manifest());
            process = restore_process(state_root, |hash| objects.get(&hash)).unwrap();
            assert_eq!(process.get_state_root(), state_root);
            if entry.slot == restored_slot {
                restored_objects
                    .extend(process.export_objects(None).map(|(_, bytes)| hex::encode(bytes)));
            }
            slots.push(json!({
                "entry": hex::encode(encode(entry)),
                "status": result.outcome.status,
                "result_hash": result.compute_leaf(),
                "state_root": state_root,
            }));
        }
        assert_eq!(process.get_state_root(), self.process.get_state_root());
        let is_used = |module: &&Vec<u8>| {
            self.entries.iter().any(|entry| entry.message.module() == Some(hash_object(module)))
        };
        let actual = json!({
            "network_id": NETWORK_ID,
            "shard_count": PARAMETERS.shard_count,
            "checkpoint_slots": PARAMETERS.checkpoint_slots,
            "checkpoint_fuel": PARAMETERS.checkpoint_fuel,
            "process": process.id(),
            "modules": modules.iter().filter(is_used).map(hex::encode).collect::<Value>(),
            "slots": slots,
            "restored_slot": restored_slot,
            "restored_objects": restored_objects,
        });
        let path =
            Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/golden-v2/{name}.json"));
        if std::env::var_os("VERACT_UPDATE_GOLDEN").is_some() {
            std::fs::write(&path, format!("{actual:#}\n")).unwrap();
        }
        let expected: Value = serde_json::from_slice(&std::fs::read(&path).unwrap()).unwrap();
        assert!(actual == expected, "the log differs from {path:?}");
    }
}
