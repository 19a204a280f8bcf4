//! Ends a transaction with the text and stack of an error that no script caught, or reports it.

use alloc::collections::BTreeMap;
use alloc::format;
use alloc::string::String;
use alloc::vec::Vec;
use core::ffi::c_void;
use core::ptr::null_mut;

use rquickjs_sys::*;

use crate::host::{NativeFunction, emit_event};
use crate::internals::{abort_with_text, count_references};
use crate::value::{Global, Result, Value, get_context};

const REPORT_TAG: &str = "unhandled_rejection";
const MAX_REPORT_BYTES: usize = 1 << 10;
/// Bounds the work and the events that kept promises add to one call.
const MAX_CHECKED_PROMISE_COUNT: usize = 16;

/// This call's rejected promises without a handler, each with its reason.
static REJECTIONS: Global<Vec<(Value, Value)>> = Global::new(Vec::new());
/// Such promises whose call has committed, by address, until they are handled or reported.
static KEPT_REJECTIONS: Global<BTreeMap<JSValue, (Value, Value)>> = Global::new(BTreeMap::new());
/// The key of [`KEPT_REJECTIONS`] from which the next call checks them.
static NEXT_CHECKED_KEY: Global<JSValue> = Global::new(0);

/// What the current call does for a request that the script awaited.
#[derive(Clone, Copy, Default, PartialEq)]
enum Settlement {
    #[default]
    None,
    Success,
    Failure,
}

static SETTLEMENT: Global<Settlement> = Global::new(Settlement::None);
static HAS_UNFINISHED_HANDLER: Global<bool> = Global::new(false);

pub const FUNCTIONS: &[NativeFunction] = &[
    (c"recordSettlement", 1, |arguments| {
        let settlement =
            if arguments[0].is_true() { Settlement::Success } else { Settlement::Failure };
        SETTLEMENT.with(|current| *current = settlement);
        Ok(Value::UNDEFINED)
    }),
    (c"setHasUnfinishedHandler", 1, |arguments| {
        HAS_UNFINISHED_HANDLER.with(|current| *current = arguments[0].is_true());
        Ok(Value::UNDEFINED)
    }),
    (c"abortCall", 1, |arguments| abort_with_error(&arguments[0])),
    (c"reportError", 1, |arguments| {
        report_error(&arguments[0]);
        Ok(Value::UNDEFINED)
    }),
];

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
        } else {
            KEPT_REJECTIONS.with(|kept| kept.remove(&promise));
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

fn describe_error(error: &Value) -> String {
    format_error(error).unwrap_or_else(|_| {
        drop(Value::take_exception());
        format!("uncaught {}", error.describe())
    })
}

pub fn abort_with_error(error: &Value) -> ! {
    abort_with_text(&describe_error(error))
}

/// Emits an event with the text of `error`, in a call that commits nevertheless.
fn report_error(error: &Value) {
    let text = describe_error(error);
    let length = text.floor_char_boundary(MAX_REPORT_BYTES);
    // SAFETY: the host only reads both ranges.
    unsafe { emit_event(REPORT_TAG.as_ptr(), REPORT_TAG.len(), text.as_ptr(), length) }
}

/// Whether an unfinished handler may still await `promise`. The caller holds one reference to it.
fn can_be_awaited(promise: &Value) -> bool {
    // SAFETY: the promise is live.
    HAS_UNFINISHED_HANDLER.with(|flag| *flag) && unsafe { count_references(promise.as_raw()) } > 1
}

/// Whether `error` is of a class that the language throws for a bug, possibly in the middle of a change.
fn is_language_error(error: &Value) -> bool {
    const NAMES: [&str; 5] =
        ["TypeError", "ReferenceError", "RangeError", "SyntaxError", "URIError"];
    let has_name = |name: String| NAMES.contains(&name.as_str());
    // SAFETY: the value is live.
    let is_error = unsafe { JS_IsError(error.as_raw()) };
    is_error && error.get_property(c"name").and_then(|name| name.to_text()).map_or(true, has_name)
}

/// Reports the kept rejections that no handler can await any more.
pub fn report_rejections() {
    let unread = KEPT_REJECTIONS.with(|kept| {
        if kept.is_empty() {
            return Vec::new();
        }
        let start = NEXT_CHECKED_KEY.with(|key| *key);
        let entries = kept.range(start..).chain(kept.range(..start));
        let keys = Vec::from_iter(entries.map(|(key, _)| *key).take(MAX_CHECKED_PROMISE_COUNT));
        NEXT_CHECKED_KEY.with(|key| *key = keys[keys.len() - 1] + 1);
        let take_unread = |key| (!can_be_awaited(&kept[&key].0)).then(|| kept.remove(&key))?;
        Vec::from_iter(keys.into_iter().filter_map(take_unread))
    });
    unread.iter().for_each(|(_, reason)| report_error(reason));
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
    let settlement = SETTLEMENT.with(core::mem::take);
    for (promise, reason) in REJECTIONS.with(core::mem::take) {
        // A rollback would discard the reply, and with it a refund or the rest of a handler.
        match settlement {
            Settlement::Failure if !is_language_error(&reason) => {}
            Settlement::Failure | Settlement::Success if can_be_awaited(&promise) => {}
            _ => abort_with_error(&reason),
        }
        KEPT_REJECTIONS.with(|kept| kept.insert(promise.as_raw(), (promise, reason)));
    }
}
