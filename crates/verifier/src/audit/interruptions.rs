//! How a finite audit passes the lost slots of a process.

use veract_protocol::{ProcessId, Slot};

use super::{audited_process::AuditedProcess, gaps::Continuation, partition::Partition};
use crate::{Result, Verifier, execution::create_empty_state};

impl Partition {
    pub fn get_last_slot(&self, process: ProcessId) -> Slot {
        self.processes.get(&process).map_or(0, |audited| audited.state.slot())
    }

    /// Whether lost blocks have kept the replay from judging `slot` of `process`.
    pub fn is_skipped(&self, process: ProcessId, slot: Slot) -> bool {
        self.skipped_slots.get(&process).is_some_and(|last_slot| slot <= *last_slot)
    }

    /// Takes `process` to `slot` or beyond, if the slots before may have been in lost blocks.
    pub fn pass_lost_slots(
        &mut self,
        verifier: &Verifier,
        process: ProcessId,
        slot: Slot,
    ) -> Result<()> {
        let last_slot = self.get_last_slot(process);
        if slot <= last_slot
            || self.is_skipped(process, slot)
            || !self.gaps.may_hide_slot(&self.registry, process, 0)
        {
            return Ok(());
        }
        let (head_slot, _) = Self::read_head(verifier, process, slot)?;
        if slot > head_slot {
            return Ok(());
        }
        let mut state = match verifier.find_continuation(process, last_slot + 1..=head_slot)? {
            Continuation::Intact => self.processes.get(&process).map_or_else(
                || create_empty_state(&self.registry, process),
                |audited| audited.state.fork(),
            ),
            Continuation::Checkpoint(state) => *state,
            Continuation::Impossible => {
                self.skip_process(verifier, process)?;
                return Ok(());
            }
        };
        verifier.advance_state(&mut state, slot)?;
        self.report.skipped_slot_count += state.slot() - last_slot;
        self.skipped_slots.insert(process, state.slot());
        self.processes.insert(process, AuditedProcess::new(state).into());
        Ok(())
    }

    /// Judges no further slot of `process`. Its state stays, for what it has sent so far.
    pub fn skip_process(&mut self, verifier: &Verifier, process: ProcessId) -> Result<()> {
        let head_slot = verifier.get_last_slot(process)?;
        self.report.skipped_slot_count += head_slot.saturating_sub(self.get_last_slot(process));
        self.skipped_slots.insert(process, Slot::MAX);
        let create_process =
            || AuditedProcess::new(create_empty_state(&self.registry, process)).into();
        self.processes.entry(process).or_insert_with(create_process);
        Ok(())
    }
}
