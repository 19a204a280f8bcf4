//! Ends a transaction with the text and stack of an error that no script caught.

use alloc::format;
use alloc::string::String;
use alloc::vec::Vec;
use core::ffi::c_void;
use core::ptr::null_mut;

use rquickjs_sys::*;

use crate::host::NativeFunction;
use crate::internals::abort_with_text;
use crate::value::{Global, Result, Value, get_context};

/// The rejected promises without a handler, each with its reason.
static REJECTIONS: Global<Vec<(Value, Value)>> = Global::new(Vec::new());

/// Whether this call's rejected promises keep their errors for a later `await`, instead of aborting it.
static KEEPS_REJECTIONS: Global<bool> = Global::new(false);

pub const FUNCTIONS: &[NativeFunction] = &[(c"keepRejections", 1, |arguments| {
    KEEPS_REJECTIONS.with(|keeps_rejections| *keeps_rejections = arguments[0].is_true());
    Ok(Value::UNDEFINED)
})];

pub unsafe extern "C" fn track_rejection(
    _: *mut JSContext,
    promise: JSValue,
    reason: JSValue,
    is_handled: bool,
    _: *mut c_void,
) {
    REJECTIONS.with(|rejections| {
        if !is_handled {
            rejections.push((Value::from_borrowed(promise), Value::from_borrowed(reason)));
        } else if let Some(index) =
            rejections.iter().rposition(|(other, _)| other.as_raw() == promise)
        {
            rejections.remove(index);
        }
    });
}

fn format_error(error: &Value) -> Result<String> {
    // SAFETY: the value is live.
    if !unsafe { JS_IsError(error.as_raw()) } {
        let raw =
            unsafe { JS_JSONStringify(get_context(), error.as_raw(), JS_UNDEFINED, JS_UNDEFINED) };
        return Ok(format!("uncaught {}", Value::from_raw(raw)?.to_text()?));
    }
    let (mut text, stack) = (error.to_text()?, error.get_property(c"stack")?);
    let stack = if stack.is_string() { stack.to_text()? } else { String::new() };
    for frame in
        stack.lines().filter(|frame| !frame.contains("veract:") && !frame.ends_with("(native)"))
    {
        text.push('\n');
        text.push_str(frame);
    }
    Ok(text)
}

pub fn abort_with_error(error: &Value) -> ! {
    abort_with_text(
        &format_error(error).unwrap_or_else(|_| format!("uncaught {}", error.describe())),
    )
}

/// Runs all promise jobs after the call that gave `result`, and aborts if an error is uncaught.
pub fn finish_call(result: Result) {
    let mut status = if result.is_ok() { 1 } else { -1 };
    drop(result);
    while status > 0 {
        // SAFETY: the runtime is live.
        status = unsafe { JS_ExecutePendingJob(JS_GetRuntime(get_context()), &mut null_mut()) };
    }
    if status < 0 {
        abort_with_error(&Value::take_exception());
    }
    let keeps_rejections = KEEPS_REJECTIONS.with(core::mem::take);
    if let Some((_, reason)) = REJECTIONS.with(core::mem::take).first()
        && !keeps_rejections
    {
        abort_with_error(reason);
    }
}
