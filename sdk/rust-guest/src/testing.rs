//! The host functions of an upgrade, for native tests.

use std::cell::RefCell;

thread_local! {
    pub(crate) static EXPORTED_STATE: RefCell<Vec<u8>> = RefCell::default();
}

pub(crate) unsafe fn write_state(pointer: *const u8, length: usize) {
    // SAFETY: the caller passes a live range.
    let bytes = unsafe { std::slice::from_raw_parts(pointer, length) };
    EXPORTED_STATE.with_borrow_mut(|state| state.extend(bytes));
}

pub(crate) unsafe fn read_state(offset: usize, pointer: *mut u8, length: usize) {
    EXPORTED_STATE.with_borrow(|state| {
        // SAFETY: the caller passes a writable range.
        unsafe { pointer.copy_from(state[offset..offset + length].as_ptr(), length) }
    });
}
