//! Binds the host functions to Wasmtime.

use wasmtime::{AsContextMut, Caller, Linker, Memory, Result, Trap};

use super::cards;
use super::guest_memory::GuestMemory;
use crate::host::{HostCallResult, Transaction};

const IMPORT_MODULE: &str = "veract";

/// What host functions can reach through an instance's store.
#[derive(Default)]
pub struct StoreData {
    pub memory: GuestMemory,
    pub control_memory: Option<Memory>,
    /// Present while guest code runs.
    pub transaction: Option<Transaction>,
    pub fuel_limit: u64,
}

type HostCaller<'a> = Caller<'a, StoreData>;

pub fn define_imports(linker: &mut Linker<StoreData>) -> Result<()> {
    linker.func_wrap(IMPORT_MODULE, "read_context", |caller: HostCaller, pointer| {
        run_host_call(caller, |transaction, memory| transaction.read_context(memory, pointer))
    })?;
    linker.func_wrap(IMPORT_MODULE, "read_payload", |caller: HostCaller, pointer| {
        run_host_call(caller, |transaction, memory| transaction.read_payload(memory, pointer))
    })?;
    linker.func_wrap(IMPORT_MODULE, "send", |caller: HostCaller, target, pointer, length| {
        run_host_call(caller, |transaction, memory| {
            transaction.send_message(memory, target, pointer, length)
        })
    })?;
    linker.func_wrap(
        IMPORT_MODULE,
        "spawn",
        |caller: HostCaller, module, shard, pointer, length, id_pointer| {
            run_host_call(caller, |transaction, memory| {
                transaction.spawn_process(memory, module, shard, pointer, length, id_pointer)
            })
        },
    )?;
    linker.func_wrap(IMPORT_MODULE, "set_timer", |caller: HostCaller, wake_time| {
        run_host_call(caller, |transaction, _| transaction.set_timer(wake_time))
    })?;
    linker.func_wrap(IMPORT_MODULE, "write_output", |caller: HostCaller, pointer, length| {
        run_host_call(caller, |transaction, memory| {
            transaction.write_output(memory, pointer, length)
        })
    })?;
    linker.func_wrap(IMPORT_MODULE, "abort", |caller: HostCaller, pointer, length| {
        run_host_call(caller, |_, memory| Transaction::abort_call(memory, pointer, length))
    })?;
    Ok(())
}

/// Implements the node-local `memory.grow`. Its error is a host failure, never a trap.
pub fn resize_guest_memory(mut caller: HostCaller, page_count: u32) -> Result<u32> {
    GuestMemory::resize(caller.as_context_mut(), page_count)?;
    Ok(page_count)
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
