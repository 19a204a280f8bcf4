//! The native stack that guest code runs on.
//!
//! The injected depth limit must fire before the engine's, on any thread. So guests run on a
//! per-thread stack of known size, of which only the touched pages take physical memory.

use std::cell::Cell;

use corosensei::stack::DefaultStack;

use crate::error::HostError;
use crate::limits::STACK_UNIT_LIMIT;

/// A stack unit stands for at most 16 instructions, and each may need a 16-byte spill slot.
const MAX_BYTES_PER_STACK_UNIT: usize = 256;
/// Twice the largest native stack that the injected limit allows.
pub const MAX_GUEST_STACK_BYTES: usize = 2 * MAX_BYTES_PER_STACK_UNIT * STACK_UNIT_LIMIT as usize;
/// Space for the engine's own frames and for host functions.
const HOST_STACK_BYTES: usize = 1 << 20;

/// Runs `function` on this thread's guest stack.
pub fn run_on_guest_stack<T>(function: impl FnOnce() -> T) -> Result<T, HostError> {
    thread_local!(static GUEST_STACK: Cell<Option<DefaultStack>> = const { Cell::new(None) });
    let mut stack = match GUEST_STACK.take() {
        Some(stack) => stack,
        None => DefaultStack::new(MAX_GUEST_STACK_BYTES + HOST_STACK_BYTES).map_err(|error| {
            HostError::Engine(format!("cannot allocate a guest stack: {error}"))
        })?,
    };
    let result = corosensei::on_stack(&mut stack, function);
    GUEST_STACK.set(Some(stack));
    Ok(result)
}
