//! The body of the exported entry point. Only `export_process!` calls it.

use std::mem::MaybeUninit;

use crate::{Context, Process, Result, abi, bail, replies, timers, upgrade};

/// Payloads up to this size are read onto the stack. The top of the stack is written by every
/// call anyway, whereas an allocation would dirty two more memory chunks.
const STACK_PAYLOAD_BYTES: usize = 160;

/// Runs the handler for `kind`, and traps with the error text if it fails.
pub fn dispatch_call<P: Process>(state: &mut Option<P>, kind: u32, payload_length: usize) {
    let mut stack_buffer = [MaybeUninit::<u8>::uninit(); STACK_PAYLOAD_BYTES];
    let mut heap_buffer;
    let buffer = if payload_length <= STACK_PAYLOAD_BYTES {
        &mut stack_buffer[..payload_length]
    } else {
        heap_buffer = Box::<[u8]>::new_uninit_slice(payload_length);
        &mut heap_buffer[..]
    };
    // SAFETY: the host initializes exactly `payload_length` bytes, which is the length of `buffer`.
    let payload = unsafe {
        abi::read_payload(buffer.as_mut_ptr().cast());
        std::slice::from_raw_parts(buffer.as_ptr().cast::<u8>(), payload_length)
    };
    if let Err(error) = run_handler(state, kind, &Context::read_from_host(), payload) {
        abort_with_text(error.as_str());
    }
}

fn run_handler<P: Process>(
    state: &mut Option<P>,
    kind: u32,
    context: &Context,
    payload: &[u8],
) -> Result {
    match (kind, state) {
        (abi::KIND_INIT | abi::KIND_MIGRATE, state) => {
            initialize_state(state, kind, context, payload)
        }
        (_, None) => bail!("the process has no state because its init handler failed"),
        (abi::KIND_MESSAGE, Some(process)) => process.handle_message(context, payload),
        (abi::KIND_TIMER, Some(process)) => timers::dispatch_timer(process, context, payload),
        (abi::KIND_QUERY, Some(process)) => process.handle_query(context, payload),
        (abi::KIND_EXPORT, Some(process)) => upgrade::export_state(process),
        (abi::KIND_REPLY, Some(process)) => replies::dispatch_reply(process, context, payload),
        _ => bail!("unknown call kind {kind}"),
    }
}

// Not inlined, so that the temporary copy of the state stays out of every other call's stack frame.
#[inline(never)]
fn initialize_state<P: Process>(
    state: &mut Option<P>,
    kind: u32,
    context: &Context,
    payload: &[u8],
) -> Result {
    // The hook is part of the linear memory, so it persists for all later calls.
    std::panic::set_hook(Box::new(|panic| abort_with_text(&panic.to_string())));
    *state = Some(match kind {
        abi::KIND_INIT => P::init(context, payload)?,
        _ => upgrade::migrate_state(context, payload)?,
    });
    Ok(())
}

fn abort_with_text(text: &str) -> ! {
    // SAFETY: the host only reads the range, and does not return.
    unsafe { abi::abort_call(text.as_ptr(), text.len()) }
}
