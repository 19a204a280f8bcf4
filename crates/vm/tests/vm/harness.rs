//! A process under test, with the log that built it.

use std::sync::LazyLock;

use veract_protocol::{
    Body, Bytes, ClientMessage, Creator, Entry, HashedEntry, Message, NetworkId, Outcome,
    Parameters, ProcessLimits, PublicKey, ShardId, Signature, Spawn, Status, Timestamp,
};
use veract_vm::{Applied, Process, Vm};

use crate::reference::ReferenceProcess;
use crate::script::{Command, SCRIPT_MODULE, encode_script};

pub const NETWORK_ID: NetworkId = NetworkId([7; 32]);
pub const OWNER: PublicKey = PublicKey([9; 32]);
pub const TEST_LIMITS: ProcessLimits =
    ProcessLimits { memory_pages: 40, fuel_per_message: 2_000_000 };

pub static PARAMETERS: LazyLock<Parameters> = LazyLock::new(|| Parameters {
    shard_count: 20,
    checkpoint_slots: 10,
    checkpoint_fuel: 3_000_000,
    ..Parameters::default()
});

/// Shared by all tests, so that instances move between their processes.
pub static SHARED_VM: LazyLock<Vm> = LazyLock::new(|| Vm::new(&PARAMETERS).unwrap());

pub struct TestProcess {
    pub process: Process,
    pub spawn: Spawn,
    /// The timestamp of the next entry.
    pub timestamp: Timestamp,
    pub entries: Vec<HashedEntry>,
    /// If present, it must agree on every result and state root.
    pub reference: Option<ReferenceProcess>,
}

impl TestProcess {
    /// Returns the empty process whose id matches a spawn with `init_payload`.
    pub fn new(module: &[u8], limits: ProcessLimits, init_payload: &[u8]) -> Self {
        let spawn = Spawn { limits, ..Spawn::new(SHARED_VM.load_module(module).unwrap(), OWNER) };
        let id = spawn.derive_process_id(
            ShardId(3),
            Creator::Key { key: OWNER, nonce: 0 },
            init_payload,
        );
        let process = Process::new(NETWORK_ID, PARAMETERS.shard_count, id);
        let reference = Some(ReferenceProcess::new(module, id));
        Self { process, spawn, timestamp: 1_000, entries: Vec::new(), reference }
    }

    pub fn spawn_module(module: &[u8], limits: ProcessLimits) -> Self {
        let mut process = Self::new(module, limits, &[]);
        assert_eq!(process.send_spawn(&[]).result.outcome.status, Status::Success);
        process
    }

    pub fn spawn_script() -> Self {
        Self::spawn_module(&SCRIPT_MODULE, TEST_LIMITS)
    }

    /// Spawns the script module with the default limits and without the reference host, which
    /// copies the whole memory for each call.
    pub fn spawn_large_script() -> Self {
        Self { reference: None, ..Self::spawn_module(&SCRIPT_MODULE, ProcessLimits::default()) }
    }

    /// The VM checks no signature, so messages have none.
    pub fn build_message(&self, body: Body) -> Message {
        let (target, nonce) = (self.process.id(), self.process.slot());
        ClientMessage {
            sender: OWNER,
            target,
            nonce,
            expires_at: 0,
            body,
            signature: Signature([0; 64]),
        }
        .into()
    }

    pub fn build_spawn_message(&self, payload: &[u8]) -> Message {
        self.build_message(Body::from_spawn(self.spawn.clone(), payload.to_vec()))
    }

    pub fn build_entry(&self, message: Message) -> HashedEntry {
        let (previous, slot) = (self.process.log_hash(), self.process.slot() + 1);
        HashedEntry::new(Entry {
            previous,
            slot,
            timestamp: self.timestamp,
            flags: Default::default(),
            message,
        })
    }

    pub fn build_script_entry(&self, commands: &[Command]) -> HashedEntry {
        self.build_entry(self.build_message(Body::from_payload(encode_script(commands))))
    }

    pub fn apply_entry(&mut self, entry: HashedEntry) -> Applied {
        let applied = SHARED_VM.apply(&mut self.process, &entry).unwrap();
        if let Some(reference) = &mut self.reference {
            assert_eq!(applied, reference.apply_entry(&entry));
            assert_eq!(
                self.process.get_state_root(),
                reference.compute_state_root(),
                "slot {}",
                entry.slot
            );
        }
        self.entries.push(entry);
        self.timestamp += 1;
        applied
    }

    pub fn apply_message(&mut self, message: Message) -> Applied {
        self.apply_entry(self.build_entry(message))
    }

    pub fn send_spawn(&mut self, payload: &[u8]) -> Applied {
        self.apply_message(self.build_spawn_message(payload))
    }

    pub fn send_payload(&mut self, payload: impl Into<Bytes>) -> Applied {
        self.apply_message(self.build_message(Body::from_payload(payload)))
    }

    pub fn run_script(&mut self, commands: &[Command]) -> Outcome {
        self.send_payload(encode_script(commands)).result.outcome
    }

    pub fn run_query(&self, payload: &[u8]) -> Outcome {
        let outcome = SHARED_VM.query(&self.process, payload).unwrap();
        if let Some(reference) = &self.reference {
            assert_eq!(outcome, reference.run_query(payload));
        }
        outcome
    }

    /// Reads memory through a query, and so from an instance.
    pub fn read_memory(&self, address: u32, length: u32) -> Bytes {
        let outcome = self.run_query(&encode_script(&[Command::Output { address, length }]));
        assert_eq!(outcome.status, Status::Success);
        outcome.output
    }
}
