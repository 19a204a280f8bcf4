//! The functions of `quickjs/internals.h`.

use rquickjs_sys::{JSContext, JSValue};

/// A 160-bit integer in two's complement, least significant limb first.
pub type Limbs = [u32; 5];

unsafe extern "C" {
    pub fn abort_call(pointer: *const u8, length: usize) -> !;
    pub fn send_message(target: *const [u8; 24], pointer: *const u8, length: usize);
    pub fn list_properties(context: *mut JSContext, object: JSValue) -> JSValue;
    pub fn count_dense_elements(object: JSValue) -> u32;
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
