//! What guests did, for their developers: log lines, causes and backtraces of failures, and fuel by
//! function. Nothing here is part of a result. See [`crate::Vm::with_tracing`].

mod recorder;
mod symbols;

use std::collections::BTreeMap;

use serde::Serialize;
use veract_protocol::{Hash, ProcessId, Slot};

pub(crate) use recorder::{CallLimits, CallRecorder, ModuleTracer, handle_hook_event};

/// Limits of one [`Trace`], so that a guest cannot exhaust the memory of its debugger.
const MAX_CALL_COUNT: usize = 1_000;
const MAX_LOG_BYTES: usize = 1 << 20;

/// The transactions since the last [`crate::Vm::take_trace`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Trace {
    /// The transactions that logged or failed, in order.
    pub calls: Vec<CallTrace>,
    /// Whether log lines or calls were dropped at a limit.
    pub is_truncated: bool,
    /// In descending order of `own_fuel`, whose sum is the fuel of all transactions. Host calls and
    /// bulk memory instructions have rows of their own.
    pub functions: Vec<FunctionFuel>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct CallTrace {
    pub process: ProcessId,
    pub slot: Slot,
    /// `init`, `message`, `timer`, `query`, `export`, `migrate` or `reply`.
    pub handler: &'static str,
    /// They are kept even if the transaction fails.
    pub log_lines: Vec<String>,
    pub failure: Option<FailureTrace>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct FailureTrace {
    pub cause: String,
    pub hint: Option<&'static str>,
    /// Innermost first. Empty if the fuel ran out in the last instructions of a call that returned.
    pub backtrace: Vec<Frame>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Frame {
    pub function: String,
    /// The number of consecutive frames of this function.
    pub repeat_count: usize,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct FunctionFuel {
    pub function: String,
    pub call_count: u64,
    /// The fuel of the function's own instructions.
    pub own_fuel: u64,
    /// With that of its callees and bulk memory instructions, but not of host calls.
    pub total_fuel: u64,
}

/// Collects the transactions of all modules of one VM.
#[derive(Default)]
pub(crate) struct TraceBuffer {
    calls: Vec<CallTrace>,
    log_bytes: usize,
    is_truncated: bool,
    /// By module and function index. The rows that are no function have no module.
    functions: BTreeMap<(Option<Hash>, u32), FunctionFuel>,
}

impl TraceBuffer {
    fn add_call(&mut self, mut call: CallTrace) {
        let line_count = call.log_lines.len();
        call.log_lines.retain(|line| {
            self.log_bytes += line.len() + 1;
            self.log_bytes <= MAX_LOG_BYTES
        });
        self.is_truncated |= call.log_lines.len() < line_count;
        if call.failure.is_none() && call.log_lines.is_empty() {
            return;
        }
        // Calls that only log must leave room for the failure that follows them.
        let limit = if call.failure.is_some() { 2 * MAX_CALL_COUNT } else { MAX_CALL_COUNT };
        if self.calls.len() < limit {
            self.calls.push(call);
        } else {
            self.is_truncated = true;
        }
    }

    pub fn into_trace(self) -> Trace {
        let mut functions: Vec<_> = self.functions.into_values().collect();
        functions.sort_by_key(|function| std::cmp::Reverse(function.own_fuel));
        Trace { calls: self.calls, is_truncated: self.is_truncated, functions }
    }
}
