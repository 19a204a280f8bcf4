//! The functions of the headers in `quickjs`.

use core::ffi::c_void;

use rquickjs_sys::{JSAtom, JSContext, JSRuntime, JSValue};

/// Receives the closure, a borrowed value, and the name and flags of its property.
pub type Visitor = unsafe extern "C" fn(*mut c_void, JSValue, JSAtom, u8);

/// Calls the visitor with the closure and each value of some kind in an object.
pub type VisitFunction = unsafe extern "C" fn(*mut JSContext, JSValue, Visitor, *mut c_void);

/// A 160-bit integer in two's complement, least significant limb first.
pub type Limbs = [u32; 5];

unsafe extern "C" {
    pub fn abort_call(pointer: *const u8, length: usize) -> !;
    pub fn send_message(target: *const [u8; 24], pointer: *const u8, length: usize);
    pub fn list_properties(context: *mut JSContext, object: JSValue) -> JSValue;
    pub fn visit_items(
        context: *mut JSContext,
        value: JSValue,
        visit: Visitor,
        closure: *mut c_void,
    );
    pub fn visit_properties(
        context: *mut JSContext,
        value: JSValue,
        visit: Visitor,
        closure: *mut c_void,
    );
    pub fn visit_hidden_state(
        context: *mut JSContext,
        value: JSValue,
        visit: Visitor,
        closure: *mut c_void,
    );
    pub fn visit_inherited_state(
        context: *mut JSContext,
        value: JSValue,
        visit: Visitor,
        closure: *mut c_void,
    );
    pub fn get_function_source(value: JSValue, length: *mut usize) -> *const u8;
    pub fn retain_source_file(context: *mut JSContext, text: *const u8, length: usize)
    -> *const u8;
    pub fn get_rope_part(rope: JSValue, is_right: bool) -> JSValue;
    pub fn concatenate_strings(context: *mut JSContext, left: JSValue, right: JSValue) -> JSValue;
    pub fn list_proxy_parts(context: *mut JSContext, value: JSValue) -> JSValue;
    pub fn list_created_objects(context: *mut JSContext, function: JSValue) -> JSValue;
    pub fn list_module_metadata(context: *mut JSContext) -> JSValue;
    pub fn list_templates(context: *mut JSContext) -> JSValue;
    pub fn enqueue_object(last: JSValue, object: JSValue, number: u32);
    pub fn find_queued_number(object: JSValue) -> i64;
    pub fn get_next_queued(object: JSValue) -> JSValue;
    pub fn release_queue(context: *mut JSContext, first: JSValue, is_young: bool);
    pub fn get_string_mark(value: JSValue) -> *mut u32;
    pub fn get_hidden_bytes(
        context: *mut JSContext,
        value: JSValue,
        length: *mut usize,
    ) -> *const u8;
    pub fn defines_private_field(value: JSValue) -> bool;
    pub fn count_references(value: JSValue) -> i32;
    pub fn get_type_key(value: JSValue) -> u64;
    pub fn pin_atoms(runtime: *mut JSRuntime);
    pub fn collect_young_cycles(runtime: *mut JSRuntime);
    pub fn promote_all_objects(runtime: *mut JSRuntime);
    pub fn count_heap_bytes(runtime: *mut JSRuntime) -> usize;
    pub fn list_variables(context: *mut JSContext) -> JSValue;
    pub fn create_object_like(
        context: *mut JSContext,
        template: JSValue,
        values: *mut *mut JSValue,
    ) -> JSValue;
    pub fn read_bigint(value: JSValue, limbs: *mut Limbs) -> bool;
    pub fn create_bigint(context: *mut JSContext, limbs: *const Limbs) -> JSValue;
}

/// Ends the transaction, which rolls it back.
pub fn abort_with_text(text: &str) -> ! {
    // SAFETY: the host only reads the range.
    unsafe { abort_call(text.as_ptr(), text.len()) }
}
