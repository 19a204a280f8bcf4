//! Compares the results that compute units sign with replay. A true state root does not show that
//! a unit has emitted the true outbox, output or events.

use std::collections::BTreeMap;

use veract_protocol::{
    Attestable, ExecutionResult, Hash, NodeId, ProcessId, Slot, limits::MAX_BATCH_ITEMS,
};
use veract_vm::Process;

use crate::{
    Cosigned, Error, LogDetail, Result, Verifier, error::build_invalid_proof,
    parallel::map_parallel,
};

/// A unit may time out on many slots of a slow guest, so a retry asks for this fraction of them.
const RETRY_DIVISOR: usize = 64;

/// The first false result of a unit, if it has one. An error means that it gave no valid answer.
pub(crate) type UnitFinding = Result<Option<Cosigned<ExecutionResult>>>;

impl Verifier<'_> {
    /// Advances `state` by one page towards `last_slot`, and returns the finding for each of `units`.
    pub(crate) fn compare_result_page(
        &self,
        state: &mut Process,
        last_slot: Slot,
        units: &[NodeId],
    ) -> Result<Vec<UnitFinding>> {
        let (process, mut leaves) = (state.id(), BTreeMap::new());
        let last_slot = last_slot.min(state.slot() + MAX_BATCH_ITEMS as Slot);
        self.read_until(state, last_slot, LogDetail::Entries, self.thread_count, |state, page| {
            for entry in page {
                leaves.insert(entry.slot, self.apply_entry(state, entry)?.result.compute_leaf());
            }
            Ok(())
        })?;
        Ok(map_parallel(self.thread_count, units.iter(), |unit| {
            self.find_false_result(*unit, process, leaves.clone())
        }))
    }

    /// Asks `unit` for the result of each slot in `leaves`, which holds the hashes that replay gives.
    pub(crate) fn find_false_result(
        &self,
        unit: NodeId,
        process: ProcessId,
        mut leaves: BTreeMap<Slot, Hash>,
    ) -> UnitFinding {
        let (mut first_false, mut slot_count) = (None, leaves.len());
        while !leaves.is_empty() {
            let slots = Vec::from_iter(leaves.keys().copied().take(slot_count));
            match self.check_signed_results(unit, process, &slots, &mut leaves) {
                Ok(finding) => first_false = finding.or(first_false),
                Err(Error::Source(_)) if slots.len() > 1 => {
                    slot_count = slots.len().div_ceil(RETRY_DIVISOR)
                }
                Err(error) => return first_false.map(Some).ok_or(error),
            }
        }
        Ok(first_false)
    }

    /// Makes one request. Removes from `leaves` the answered slots, and all that follow a false one.
    fn check_signed_results(
        &self,
        unit: NodeId,
        process: ProcessId,
        slots: &[Slot],
        leaves: &mut BTreeMap<Slot, Hash>,
    ) -> UnitFinding {
        let batch = self.source.read_results(unit, process, slots).map_err(Error::Source)?;
        batch.verify(&self.get_registry())?;
        let (initial_count, mut first_false) = (leaves.len(), None);
        let is_requested =
            |result: &&ExecutionResult| (batch.signer, result.process) == (unit, process);
        for result in batch.batch.values().filter(is_requested) {
            if leaves.remove(&result.slot).is_some_and(|leaf| leaf != result.compute_leaf()) {
                leaves.split_off(&result.slot);
                first_false = Some(result);
            }
        }
        if leaves.len() == initial_count {
            return Err(build_invalid_proof(format!(
                "compute unit {unit} answered another request"
            )));
        }
        Ok(first_false
            .and_then(|found| Cosigned::from_batch(&batch, |item| std::ptr::eq(item, found))))
    }
}
