//! Turns the counters, hook calls and trap of one transaction into a part of a trace.

use std::sync::Arc;

use parking_lot::Mutex;
use veract_protocol::{Hash, Status};
use wasmtime::{Trap, WasmBacktrace};

use super::symbols::Symbols;
use super::{CallTrace, FailureTrace, Frame, FunctionFuel, MAX_LOG_BYTES, TraceBuffer};
use crate::host::{CallKind, Transaction};
use crate::limits::{PAGE_BYTES, STACK_UNIT_LIMIT};
use crate::rewrite::ModuleInfo;
use crate::rewrite::hook::HookEvent;
use crate::rewrite::tracing::{COUNTER_COUNT, COUNTERS_OFFSET};

const MAX_FRAME_COUNT: usize = 64;
const HOST_CALLS_ROW: (u32, &str) = (0, "(host calls)");
const BULK_MEMORY_ROW: (u32, &str) = (1, "(memory.copy, memory.fill and memory.grow)");
const INTERPRETER_ROW: (u32, &str) = (2, "(JavaScript)");

const STRIPPED_HINT: &str = "the module has no function names, so `println!` is not shown either; in \
    Cargo.toml, set strip = \"debuginfo\"";
const CLOCK_HINT: &str = "a process has no system clock; use `Context::timestamp_us`";
const MEMORY_HINT: &str = "keep less data, or spawn the process with a larger --memory-pages";
const FUEL_HINT: &str =
    "split the work over several messages, or spawn with a larger --fuel-per-message";
const BOUNDS_HINT: &str = "in safe Rust this is an overflow of the stack in linear memory; raise \
    -zstack-size in .cargo/config.toml";

/// What the hook and the engine report during one transaction.
#[derive(Default)]
pub struct CallRecorder {
    log: Vec<u8>,
    /// The requested and the current page count of the last `memory.grow` that was refused.
    refused_growth: Option<(u32, u32)>,
    /// Absent if the guest returned or a host function ended the call.
    trap: Option<Trap>,
    /// Function indexes, innermost first.
    frames: Vec<u32>,
}

impl CallRecorder {
    pub fn record_trap(&mut self, error: &wasmtime::Error, transaction: &Transaction) {
        self.trap = error.downcast_ref().copied().filter(|_| transaction.failure.is_none());
        let frames = error.downcast_ref().map_or(&[][..], WasmBacktrace::frames);
        self.frames = frames.iter().map(|frame| frame.func_index()).collect();
    }
}

/// Implements the hook. It ignores invalid arguments, which the untraced module would never use.
pub fn handle_hook_event(
    recorder: &mut CallRecorder,
    memory: &[u8],
    event: u32,
    arguments: [u32; 2],
) {
    let [first, second] = arguments;
    if event == HookEvent::RefusedGrowth as u32 {
        recorder.refused_growth = Some((first, second));
        return;
    }
    // One byte beyond the limit shows that the log was cut.
    let free_bytes = (MAX_LOG_BYTES + 1).saturating_sub(recorder.log.len());
    let mut buffer = [0; 4];
    let text = if event == HookEvent::PrintCharacter as u32 {
        char::from_u32(second).unwrap_or_default().encode_utf8(&mut buffer).as_bytes()
    } else {
        memory.get(first as usize..first as usize + second as usize).unwrap_or_default()
    };
    recorder.log.extend(&text[..text.len().min(free_bytes)]);
    if event == HookEvent::LogLine as u32 && free_bytes > 0 {
        recorder.log.push(b'\n');
    }
}

/// The symbols of one traced module, and the buffer of its VM.
pub struct ModuleTracer {
    hash: Hash,
    symbols: Symbols,
    function_count: u32,
    buffer: Arc<Mutex<TraceBuffer>>,
}

impl ModuleTracer {
    /// Also makes the rewrite of `info` add the instrumentation.
    pub fn attach(
        hash: Hash,
        module: &[u8],
        info: &mut ModuleInfo,
        buffer: Arc<Mutex<TraceBuffer>>,
    ) -> Self {
        let symbols = Symbols::read(module);
        info.log_functions = Some(symbols.find_log_functions(info));
        Self { hash, symbols, function_count: info.function_types.len() as u32, buffer }
    }

    /// Adds a finished transaction to the buffer, and resets the counters in `control_memory`.
    pub fn finish_call(
        &self,
        recorder: CallRecorder,
        transaction: &Transaction,
        control_memory: &mut [u8],
        limits: CallLimits,
        remaining_fuel: i64,
    ) {
        let mut buffer = self.buffer.lock();
        let guest_fuel = limits.fuel.abs_diff(remaining_fuel);
        let own_fuel = self.drain_counters(&mut buffer, control_memory, remaining_fuel);
        let interpreter_fuel = if self.symbols.is_interpreter { own_fuel } else { 0 };
        for ((index, name), fuel) in [
            (HOST_CALLS_ROW, transaction.host_fuel),
            (BULK_MEMORY_ROW, guest_fuel - own_fuel),
            (INTERPRETER_ROW, interpreter_fuel),
        ] {
            if fuel > 0 {
                let row = buffer
                    .functions
                    .entry((None, index))
                    .or_insert_with(|| create_row(name.to_owned()));
                (row.own_fuel, row.total_fuel) = (row.own_fuel + fuel, row.total_fuel + fuel);
            }
        }
        let is_out_of_fuel = guest_fuel + transaction.host_fuel > limits.fuel as u64;
        buffer.add_call(CallTrace {
            process: transaction.context.process,
            slot: transaction.context.slot,
            handler: get_handler_name(transaction.call.kind),
            log_lines: String::from_utf8_lossy(&recorder.log).lines().map(str::to_owned).collect(),
            failure: self.describe_failure(&recorder, transaction, limits, is_out_of_fuel),
        });
    }

    /// Returns the sum of the functions' own fuel.
    fn drain_counters(
        &self,
        buffer: &mut TraceBuffer,
        control_memory: &mut [u8],
        remaining_fuel: i64,
    ) -> u64 {
        let words = control_memory[COUNTERS_OFFSET..].as_chunks_mut::<8>().0;
        let mut own_fuel_sum = 0;
        for (index, counters) in
            (0..self.function_count).zip(words.as_chunks_mut::<COUNTER_COUNT>().0)
        {
            let [own_fuel, total_fuel, call_count, depth] = counters.map(u64::from_le_bytes);
            if call_count == 0 {
                continue;
            }
            *counters = Default::default();
            own_fuel_sum += own_fuel;
            if self.symbols.is_interpreter {
                continue;
            }
            let row = buffer.functions.entry((Some(self.hash), index));
            let row = row.or_insert_with(|| create_row(self.symbols.get_name(index)));
            // A trap skips the exit of each function on the stack.
            row.total_fuel +=
                total_fuel.wrapping_sub(if depth > 0 { remaining_fuel as u64 } else { 0 });
            row.call_count += call_count;
            row.own_fuel += own_fuel;
        }
        own_fuel_sum
    }

    fn describe_failure(
        &self,
        recorder: &CallRecorder,
        transaction: &Transaction,
        limits: CallLimits,
        is_out_of_fuel: bool,
    ) -> Option<FailureTrace> {
        let (mut cause, mut hint) = if is_out_of_fuel {
            (format!("out of fuel: the limit is {}", limits.fuel), Some(FUEL_HINT))
        } else {
            let failure = transaction.failure.as_ref()?;
            let text = String::from_utf8_lossy(&failure.output).into_owned();
            let is_in_helper =
                recorder.frames.first().is_some_and(|index| *index >= self.function_count);
            match (failure.status, recorder.trap) {
                (Status::StackOverflow, _) => {
                    (format!("stack overflow: the limit is {STACK_UNIT_LIMIT} stack units"), None)
                }
                (_, Some(_)) if is_in_helper => {
                    ("out of bounds memory.copy or memory.fill".to_owned(), Some(BOUNDS_HINT))
                }
                (_, Some(trap)) => {
                    (trap.to_string(), (trap == Trap::MemoryOutOfBounds).then_some(BOUNDS_HINT))
                }
                (Status::Trapped, None) => (
                    "a host call has an invalid argument, such as a range outside the memory"
                        .to_owned(),
                    None,
                ),
                _ if text.contains("time not implemented") => (text, Some(CLOCK_HINT)),
                _ => (text, None),
            }
        };
        if let Some((requested, current)) = recorder.refused_growth.filter(|_| !is_out_of_fuel) {
            let count_kib = |page_count: u32| u64::from(page_count) * PAGE_BYTES as u64 / 1024;
            let [requested, current, limit] =
                [requested, current, limits.page_count].map(count_kib);
            cause = format!(
                "out of memory: {requested} KiB more were refused at {current} KiB, with a limit of {limit} KiB; then: {cause}"
            );
            hint = Some(MEMORY_HINT);
        }
        if self.symbols.is_interpreter {
            return Some(FailureTrace { cause, hint, backtrace: Vec::new() });
        }
        let hint = hint.or((!self.symbols.has_name_section).then_some(STRIPPED_HINT));
        Some(FailureTrace { cause, hint, backtrace: self.build_backtrace(&recorder.frames) })
    }

    fn build_backtrace(&self, frames: &[u32]) -> Vec<Frame> {
        let runs = frames.chunk_by(|left, right| left == right);
        let guest_runs = runs.filter(|run| run[0] < self.function_count).take(MAX_FRAME_COUNT);
        guest_runs
            .map(|run| Frame { function: self.symbols.get_name(run[0]), repeat_count: run.len() })
            .collect()
    }
}

/// The limits that a transaction ran with.
#[derive(Clone, Copy)]
pub struct CallLimits {
    pub fuel: i64,
    pub page_count: u32,
}

fn create_row(function: String) -> FunctionFuel {
    FunctionFuel { function, ..FunctionFuel::default() }
}

fn get_handler_name(kind: CallKind) -> &'static str {
    match kind {
        CallKind::Init => "init",
        CallKind::Message => "message",
        CallKind::Timer => "timer",
        CallKind::Query => "query",
        CallKind::Export => "export",
        CallKind::Migrate => "migrate",
        CallKind::Reply => "reply",
    }
}
