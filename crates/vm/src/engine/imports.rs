//! Binds the host functions to Wasmtime.

use wasmtime::{AsContextMut, Caller, Linker, Memory, Result, Trap};

use super::cards;
use super::guest_memory::GuestMemory;
use crate::error::HostError;
use crate::host::{HostCallResult, Transaction};
use crate::trace::{CallRecorder, handle_hook_event};

const IMPORT_MODULE: &str = "veract";

/// What host functions can reach through an instance's store.
#[derive(Default)]
pub struct StoreData {
    pub memory: GuestMemory,
    pub control_memory: Option<Memory>,
    /// Present while guest code runs.
    pub transaction: Option<Box<Transaction>>,
    pub fuel_limit: u64,
    /// The node-local bound on the page count in this transaction.
    pub max_page_count: usize,
    /// Stays empty unless the module is traced.
    pub recorder: CallRecorder,
}

type HostCaller<'a> = Caller<'a, StoreData>;

/// Binds each import name to the [`Transaction`] method that takes the memory and its arguments.
macro_rules! bind_methods {
    ($linker:ident, $($name:literal => $method:ident($($argument:ident),*),)*) => {$(
        $linker.func_wrap(IMPORT_MODULE, $name, |caller: HostCaller, $($argument),*| {
            run_host_call(caller, |transaction, memory| transaction.$method(memory, $($argument),*))
        })?;
    )*};
}

pub fn define_imports(linker: &mut Linker<StoreData>) -> Result<()> {
    bind_methods! {
        linker,
        "read_context" => read_context(pointer),
        "read_delay" => read_delay(pointer),
        "read_limits" => read_limits(pointer),
        "read_payload" => read_payload(pointer),
        "read_payload_prefix" => read_payload_prefix(pointer, length),
        "send" => send_message(target, pointer, length),
        "spawn" => spawn_process(module, shard, pointer, length, id_pointer),
        "write_output" => write_output(pointer, length),
        "spawn_controlled" => spawn_controlled_process(module, shard, pointer, length, id_pointer),
        "control" => send_control_message(target, pointer, length),
        "request_reply" => request_reply(is_failure_only, pointer, length),
        "emit_event" => emit_event(tag_pointer, tag_length, pointer, length),
        "start_timer" => start_timer(wake_time, pointer, length, id_pointer),
        "cancel_timer" => cancel_timer(id_pointer, result_pointer),
        "write_state" => write_state(pointer, length),
        "read_state_size" => read_state_size(pointer),
        "read_state" => read_state(offset, pointer, length),
        "read_previous_memory" => read_previous_memory(is_initial, address, pointer, length),
    }
    linker.func_wrap(IMPORT_MODULE, "set_timer", |caller: HostCaller, wake_time| {
        run_host_call(caller, |transaction, _| transaction.set_timer(wake_time))
    })?;
    linker.func_wrap(IMPORT_MODULE, "accept_unmarked_export", |caller: HostCaller| {
        run_host_call(caller, |transaction, _| transaction.accept_unmarked_export())
    })?;
    linker.func_wrap(IMPORT_MODULE, "retire", |caller: HostCaller| {
        run_host_call(caller, |transaction, _| transaction.retire_process())
    })?;
    linker.func_wrap(IMPORT_MODULE, "abort", |caller: HostCaller, pointer, length| {
        run_host_call(caller, |_, memory| Transaction::abort_call(memory, pointer, length))
    })?;
    Ok(())
}

/// Implements the node-local `memory.grow`. Its error is a host failure, never a trap.
pub fn resize_guest_memory(mut caller: HostCaller, page_count: u32) -> Result<u32> {
    if page_count as usize > caller.data().max_page_count {
        return Err(HostError::GrowthExceeded.into());
    }
    GuestMemory::resize(caller.as_context_mut(), page_count)?;
    Ok(page_count)
}

/// Implements the hook of a traced module.
pub fn record_hook_event(mut caller: HostCaller, event: u32, first: u32, second: u32) {
    let (memory, data) = GuestMemory::access(caller.as_context_mut());
    handle_hook_event(&mut data.recorder, memory, event, [first, second]);
}

/// Runs `function`, marks the memory that it wrote, and traps if the transaction must end.
fn run_host_call(
    mut caller: HostCaller,
    function: impl FnOnce(&mut Transaction, &mut [u8]) -> HostCallResult,
) -> Result<()> {
    let (memory, data) = GuestMemory::access(caller.as_context_mut());
    let transaction = data.transaction.as_mut().expect("guest code runs only in a transaction");
    let written = function(transaction, memory).unwrap_or_else(|failure| {
        transaction.failure = Some(failure);
        0..0
    });
    let must_trap = transaction.failure.is_some() || transaction.host_fuel > data.fuel_limit;
    // A call that exhausts the fuel has already written, and the rollback must see that write.
    if let Some(control_memory) = data.control_memory.filter(|_| !written.is_empty()) {
        cards::mark_range(control_memory.data_mut(&mut caller), written);
    }
    if must_trap { Err(Trap::UnreachableCodeReached.into()) } else { Ok(()) }
}
