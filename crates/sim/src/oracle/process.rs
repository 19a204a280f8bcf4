//! The reference execution of one process: a sequential replay that trusts no checkpoint.

use veract_protocol::{
    CountedCheckpoint, Delivery, ExecutionResult, HashedEntry, Height, MessageId, ProcessId,
    Registry, Slot,
};
use veract_vm::{Process, Vm};

const FORK_INTERVAL: Slot = 8;

pub struct SlotRecord {
    pub height: Height,
    pub entry: HashedEntry,
    pub result: ExecutionResult,
}

pub struct ProcessHistory {
    pub state: Process,
    /// In order of certification, revoked ones included.
    pub checkpoints: Vec<CountedCheckpoint>,
    slots: Vec<SlotRecord>,
    /// The state at each multiple of `FORK_INTERVAL`.
    forks: Vec<Process>,
}

impl ProcessHistory {
    pub fn new(registry: &Registry, process: ProcessId) -> Self {
        let state =
            Process::new(registry.network_id(), registry.genesis().parameters.shard_count, process);
        Self { forks: vec![state.fork()], state, checkpoints: Vec::new(), slots: Vec::new() }
    }

    pub fn get_slot(&self, slot: Slot) -> Option<&SlotRecord> {
        self.slots.get(slot.checked_sub(1)? as usize)
    }

    /// Executes the `entry` that block `height` certified, and returns its outbox.
    pub fn append_entry(
        &mut self,
        vm: &Vm,
        height: Height,
        entry: &HashedEntry,
    ) -> Vec<(MessageId, Delivery)> {
        let state = &mut self.state;
        assert!(
            entry.slot == state.slot() + 1
                && entry.previous == state.log_hash()
                && entry.timestamp >= state.timestamp(),
            "P2: slot {} is followed by {entry:?}",
            state.slot()
        );
        let applied = vm.apply(state, entry).expect("the host does not fail");
        if entry.slot.is_multiple_of(FORK_INTERVAL) {
            self.forks.push(state.fork());
        }
        self.slots.push(SlotRecord { height, entry: entry.clone(), result: applied.result });
        applied.deliveries
    }

    /// Returns the state after the certified `slot`.
    pub fn replay_state(&self, vm: &Vm, slot: Slot) -> Process {
        self.replay_from(vm, &self.forks[(slot / FORK_INTERVAL) as usize], slot)
    }

    /// Applies the certified entries after `origin`, up to `slot`, to a fork of it.
    pub fn replay_from(&self, vm: &Vm, origin: &Process, slot: Slot) -> Process {
        let mut state = origin.fork();
        for record in &self.slots[state.slot() as usize..slot as usize] {
            vm.apply(&mut state, &record.entry).expect("the host does not fail");
        }
        state
    }
}
