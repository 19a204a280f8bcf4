//! The replay of one slot or query with a trace, for the developer of its process.

use serde::Serialize;
use veract_protocol::{Hash, Outcome, ProcessId, Slot, Status};
use veract_vm::{HostError, Process, Trace, Vm};

use crate::{Level, Result, SlotEffects, Verifier};

/// Outputs and events are cut to this size.
const MAX_OUTPUT_BYTES: usize = 4_096;

/// It trusts the last checkpoint before the slot.
#[derive(Clone, Debug, Serialize)]
pub struct DebugReport {
    pub process: ProcessId,
    pub slot: Slot,
    /// The module after the slot, if the process is spawned.
    pub module: Option<Hash>,
    pub status: Status,
    pub fuel_used: u64,
    /// Invalid UTF-8 is replaced.
    pub output: String,
    #[serde(flatten)]
    pub effects: SlotEffects,
    #[serde(flatten)]
    pub trace: Trace,
}

impl Verifier<'_> {
    /// Replays `slot` of `process`, or its last slot, with a trace.
    pub fn debug_slot(&self, process: ProcessId, slot: Option<Slot>) -> Result<DebugReport> {
        let slot = self.resolve_slot(process, slot)?;
        let entry = self.read_entry(process, slot)?;
        let (mut state, _) = self.load_state(process, slot - 1, Level::Segment)?;
        let (applied, trace) = self.run_traced(|vm| vm.apply(&mut state, &entry))?;
        let effects = SlotEffects::new(&applied.result, MAX_OUTPUT_BYTES);
        Ok(build_report(&state, &applied.result.outcome, effects, trace))
    }

    /// Runs a query on the state after `slot`, or after the last slot, with a trace.
    pub fn debug_query(
        &self,
        process: ProcessId,
        slot: Option<Slot>,
        payload: &[u8],
    ) -> Result<DebugReport> {
        let slot = self.resolve_slot(process, slot)?;
        let (state, _) = self.load_state(process, slot, Level::Segment)?;
        let (outcome, trace) = self.run_traced(|vm| vm.query(&state, payload))?;
        Ok(build_report(&state, &outcome, SlotEffects::default(), trace))
    }

    fn run_traced<T>(
        &self,
        mut operation: impl FnMut(&Vm) -> Result<T, HostError>,
    ) -> Result<(T, Trace)> {
        let vm = Vm::new(self.get_registry().parameters())?;
        let vm = vm.with_memory_limit(self.vm.max_memory_bytes()).with_tracing()?;
        let value = self.run_with_modules(&vm, |vm| {
            // An upgrade may stop for its second module after its first transaction.
            vm.take_trace();
            operation(vm)
        })?;
        Ok((value, vm.take_trace()))
    }
}

fn build_report(
    state: &Process,
    outcome: &Outcome,
    effects: SlotEffects,
    trace: Trace,
) -> DebugReport {
    let output = &outcome.output[..outcome.output.len().min(MAX_OUTPUT_BYTES)];
    DebugReport {
        process: state.id(),
        slot: state.slot(),
        module: state.module(),
        status: outcome.status,
        fuel_used: outcome.fuel_used,
        output: String::from_utf8_lossy(output).into_owned(),
        effects,
        trace,
    }
}
