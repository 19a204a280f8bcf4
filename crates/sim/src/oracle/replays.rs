//! Replays from the checkpoints that storage has.

use veract_protocol::{CountedCheckpoint, ProcessId};
use veract_vm::Process;

use super::Oracle;

impl Oracle {
    /// In order of certification, revoked ones included.
    pub(crate) fn list_checkpoints(&self, process: ProcessId) -> &[CountedCheckpoint] {
        &self.processes[&process].checkpoints
    }

    /// Requires that the certified slots of `process` after `state` lead to its true state.
    pub(crate) fn check_replay(&self, process: ProcessId, mut state: Process) {
        let first_slot = state.slot() + 1;
        for slot in first_slot..=self.get_last_slot(process) {
            let entry = self.get_entry(process, slot).expect("the slot is certified");
            self.vm.apply(&mut state, entry).expect("the oracle has applied the entry");
        }
        assert_eq!(
            state.get_state_root(),
            self.processes[&process].state.fork().get_state_root(),
            "P3: the replay of {process} from slot {first_slot} differs"
        );
    }
}
