//! QuickJS as a Veract guest.
//!
//! `crates/javascript` calls `veract_build` once, with the runtime's and the program's files, and
//! stores the resulting memory in the module. Each transaction then calls the function that
//! `runtime/main.js` registered.

#![no_std]

extern crate alloc;

mod codec;
mod errors;
mod graph;
mod host;
mod internals;
mod loader;
mod memory;
mod packed_image;
mod queue;
mod reflection;
mod stream;
mod value;
mod variables;

use alloc::vec;
use core::ffi::c_void;
use core::ptr::null_mut;

use rquickjs_sys::*;

use crate::host::{NativeFunction, RawContext};
use crate::internals::abort_with_text;
use crate::value::{CONTEXT, Global, Result, Value, get_context, throw_type_error};

/// Stack that QuickJS leaves for the frames between two of its checks.
const STACK_RESERVE_BYTES: usize = 16 << 10;

const INIT_KIND: u32 = 0;
const QUERY_KIND: u32 = 3;
const EXPORT_KIND: u32 = 4;
const MIGRATE_KIND: u32 = 5;

/// Undefined during the build.
static DISPATCH: Global<Value> = Global::new(Value::UNDEFINED);

const FUNCTION_GROUPS: [&[NativeFunction]; 8] = [
    errors::FUNCTIONS,
    host::FUNCTIONS,
    stream::FUNCTIONS,
    graph::FUNCTIONS,
    reflection::FUNCTIONS,
    variables::FUNCTIONS,
    codec::FUNCTIONS,
    &[(c"register", 1, |arguments| {
        DISPATCH.with(|dispatch| *dispatch = arguments[0].clone());
        Ok(Value::UNDEFINED)
    })],
];

#[panic_handler]
fn handle_panic(_: &core::panic::PanicInfo) -> ! {
    abort_with_text("the JavaScript engine panicked")
}

/// The clock of `Date`.
#[unsafe(no_mangle)]
extern "C" fn __rquickjs_host_now_us() -> f64 {
    if DISPATCH.with(|dispatch| dispatch.is_nullish()) {
        throw_type_error("top-level code and field initializers have no time: read it in init");
        errors::abort_with_error(&Value::take_exception());
    }
    RawContext::read().timestamp_us as f64
}

/// Seeds the hash tables, whose order no script can observe.
unsafe extern "C" fn fill_seed(_: *mut c_void, pointer: *mut u8, length: size_t) -> i32 {
    // SAFETY: QuickJS passes a buffer of that length.
    unsafe { pointer.write_bytes(0x5b, length as usize) };
    0
}

/// `index` has the position in [`FUNCTION_GROUPS`] in its high byte.
unsafe extern "C" fn call_native(
    _: *mut JSContext,
    _: JSValue,
    _: i32,
    arguments: *mut JSValue,
    index: i32,
) -> JSValue {
    let (_, count, function) = FUNCTION_GROUPS[index as usize >> 8][index as usize & 0xff];
    let arguments = match count {
        0 => &[],
        // SAFETY: QuickJS pads the arguments to the parameter count, and keeps them alive.
        _ => unsafe { core::slice::from_raw_parts(arguments.cast(), count as usize) },
    };
    function(arguments).map_or(JS_EXCEPTION, Value::into_raw)
}

/// Creates a context without `WeakRef`, `FinalizationRegistry` and `performance`, and with the native
/// functions in the global `veractHost`.
fn create_context() -> Result<()> {
    let options = JSRuntimeOptions {
        version: JS_RUNTIME_OPTIONS_VERSION as i32,
        malloc_functions: &memory::ALLOCATION_FUNCTIONS,
        malloc_opaque: null_mut(),
        random_bytes: Some(fill_seed),
        random_opaque: null_mut(),
    };
    // SAFETY: no step fails, because a failed allocation aborts. `call_native` has the signature that
    // `JS_CFUNC_generic_magic` selects.
    unsafe {
        let runtime = JS_NewRuntime3(&options);
        JS_SetMaxStackSize(runtime, (memory::STACK_BYTES - STACK_RESERVE_BYTES) as size_t);
        JS_SetHostPromiseRejectionTracker(runtime, Some(errors::track_rejection), null_mut());
        let context = JS_NewContextRaw(runtime);
        CONTEXT.with(|current| *current = context);
        for add_intrinsic in [
            JS_AddIntrinsicBaseObjects,
            JS_AddIntrinsicDate,
            JS_AddIntrinsicEval,
            JS_AddIntrinsicRegExp,
            JS_AddIntrinsicJSON,
            JS_AddIntrinsicProxy,
            JS_AddIntrinsicMapSet,
            JS_AddIntrinsicTypedArrays,
            JS_AddIntrinsicPromise,
            JS_AddIntrinsicAToB,
        ] {
            add_intrinsic(context);
        }
        let host = Value::create_object()?;
        let callee = JSCFunctionType { generic_magic: Some(call_native) }.generic;
        for (group_index, functions) in (0..).zip(FUNCTION_GROUPS) {
            for (index, (name, count, _)) in (group_index << 8..).zip(functions) {
                let kind = JSCFunctionEnum_JS_CFUNC_generic_magic;
                let function =
                    JS_NewCFunction2(context, callee, name.as_ptr(), *count, kind, index);
                JS_SetPropertyStr(context, host.as_raw(), name.as_ptr(), function);
            }
        }
        let globals = Value::from_raw(JS_GetGlobalObject(context))?;
        JS_SetPropertyStr(context, globals.as_raw(), c"veractHost".as_ptr(), host.into_raw());
    }
    Ok(())
}

/// Evaluates the files in the payload. The output is a report, which `runtime/main.js` defines.
#[unsafe(no_mangle)]
extern "C" fn veract_build(payload_length: usize) {
    unsafe extern "C" {
        safe fn __wasm_call_ctors();
    }
    // Without this call, the linker would run the C library's constructors in every export.
    __wasm_call_ctors();
    let mut files_json = vec![0; payload_length];
    // SAFETY: the host writes `payload_length` bytes.
    unsafe { host::read_payload(files_json.as_mut_ptr()) };
    errors::finish_call(create_context().and_then(|()| loader::evaluate_files(files_json)));
    if DISPATCH.with(|dispatch| dispatch.is_nullish()) {
        abort_with_text("a top-level await never finished");
    }
    // SAFETY: the runtime is live. The objects of the image become old, so no collection writes to them.
    unsafe {
        let runtime = JS_GetRuntime(get_context());
        internals::collect_young_cycles(runtime);
        internals::promote_all_objects(runtime);
        internals::pin_atoms(runtime);
        memory::finish_image(internals::count_heap_bytes(runtime));
    }
}

#[inline(never)]
fn dispatch_call(kind: u32, payload_length: usize) {
    let call = || {
        let context = RawContext::read();
        let sender_length = [0, 32, 24][usize::from(context.sender_kind)];
        DISPATCH.with(|dispatch| dispatch.clone()).call(&[
            Value::from_number(kind.into()),
            // SAFETY: the host writes `payload_length` bytes.
            Value::build_bytes(payload_length, |pointer| unsafe { host::read_payload(pointer) })?,
            Value::from_number(context.sender_kind.into()),
            Value::from_hex_of(&context.sender[..sender_length])?,
        ])
    };
    if kind == EXPORT_KIND {
        memory::free_reserve();
    }
    errors::finish_call(call());
    if kind != QUERY_KIND && kind != EXPORT_KIND {
        errors::report_rejections();
        // SAFETY: the runtime is live.
        memory::ensure_reserve(unsafe {
            internals::count_heap_bytes(JS_GetRuntime(get_context()))
        });
    }
}

#[unsafe(no_mangle)]
extern "C" fn veract_handle(kind: u32, payload_length: usize) {
    if kind == INIT_KIND || kind == MIGRATE_KIND {
        packed_image::expand_image();
    }
    dispatch_call(kind, payload_length);
    memory::clear_stack();
}

/// Declares that an upgrade keeps every value or fails.
#[unsafe(no_mangle)]
extern "C" fn veract_lossless() {}
