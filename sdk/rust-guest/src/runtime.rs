//! The body of the exported entry point. Only `export_process!` calls it.

use std::mem::MaybeUninit;

use crate::{Context, Process, Result, abi, bail, replies, timers, upgrade};

/// Payloads up to this size are read onto the stack. The top of the stack is written by every
/// call anyway, whereas an allocation would dirty two more memory chunks.
const STACK_PAYLOAD_BYTES: usize = 160;
/// The stack buffer for a larger timer or reply, which must run even if the memory is full. It holds
/// every timer's payload, and every reply's attachment with about 1 KiB of its output.
const STACK_REPLY_BYTES: usize = 2 * abi::MAX_ATTACHMENT_BYTES;

/// Runs the handler for `kind`, and traps with the error text if it fails.
pub fn dispatch_call<P: Process>(state: &mut Option<P>, kind: u32, payload_length: usize) {
    let mut stack_buffer = [MaybeUninit::<u8>::uninit(); STACK_PAYLOAD_BYTES];
    let mut heap_buffer;
    let buffer = match (kind, &mut *state) {
        _ if payload_length <= STACK_PAYLOAD_BYTES => &mut stack_buffer[..payload_length],
        // Only the migration uses the payload of an upgrade.
        (abi::KIND_EXPORT, _) => &mut [],
        (abi::KIND_TIMER | abi::KIND_REPLY, Some(process)) => {
            return abort_on_error(run_requested_handler(process, kind, payload_length));
        }
        _ => {
            heap_buffer = Box::<[u8]>::new_uninit_slice(payload_length);
            &mut heap_buffer[..]
        }
    };
    let payload = read_payload(buffer);
    abort_on_error(run_handler(state, kind, &Context::read_from_host(), payload));
}

/// Fills `buffer` with the start of the payload. The call traps if the payload is shorter.
fn read_payload(buffer: &mut [MaybeUninit<u8>]) -> &[u8] {
    // SAFETY: the host initializes all of `buffer`, or does not return.
    unsafe {
        abi::read_payload_prefix(buffer.as_mut_ptr().cast(), buffer.len());
        std::slice::from_raw_parts(buffer.as_ptr().cast(), buffer.len())
    }
}

/// Runs the handler of a timer or reply without an allocation that could trap.
// Not inlined, so that its buffer stays out of every other call's stack frame.
#[inline(never)]
fn run_requested_handler(process: &mut impl Process, kind: u32, payload_length: usize) -> Result {
    let mut stack_buffer = [MaybeUninit::<u8>::uninit(); STACK_REPLY_BYTES];
    let mut heap_buffer = Vec::new();
    let buffer = if payload_length > STACK_REPLY_BYTES
        && heap_buffer.try_reserve_exact(payload_length).is_ok()
    {
        &mut heap_buffer.spare_capacity_mut()[..payload_length]
    } else {
        &mut stack_buffer[..payload_length.min(STACK_REPLY_BYTES)]
    };
    let (payload, context) = (read_payload(buffer), Context::read_from_host());
    match kind {
        abi::KIND_TIMER => timers::dispatch_timer(process, &context, payload),
        _ => replies::dispatch_reply(process, &context, payload, payload.len() < payload_length),
    }
}

fn abort_on_error(result: Result) {
    if let Err(error) = result {
        abort_with_text(error.as_str());
    }
}

/// Passes the concatenation of `parts` to `call_host`. It allocates only for a length that the host refuses.
pub(crate) fn pass_concatenation(parts: &[&[u8]], call_host: impl FnOnce(&[u8])) {
    let (mut buffer, mut length) = ([0; abi::MAX_ATTACHMENT_BYTES], 0);
    for part in parts {
        let Some(target) = buffer[length..].get_mut(..part.len()) else {
            return call_host(&parts.concat());
        };
        target.copy_from_slice(part);
        length += part.len();
    }
    call_host(&buffer[..length])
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
        (abi::KIND_REPLY, Some(process)) => {
            replies::dispatch_reply(process, context, payload, false)
        }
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
