//! The heap and the stack. Every 1 KiB chunk that differs from the module's image is process state,
//! so both stay compact.

use core::alloc::{GlobalAlloc, Layout};
use core::ffi::c_void;

use rquickjs_sys::{JSMallocFunctions, size_t};

use crate::internals::abort_with_text;

/// The stack occupies the first bytes of the memory, and grows downwards.
pub const STACK_BYTES: usize = 256 << 10;

unsafe extern "C" {
    fn malloc(size: usize) -> *mut c_void;
    fn calloc(count: usize, size: usize) -> *mut c_void;
    fn realloc(pointer: *mut c_void, size: usize) -> *mut c_void;
    fn free(pointer: *mut c_void);
    fn malloc_usable_size(pointer: *const c_void) -> size_t;
}

/// A script must not catch a failed allocation, because it would commit a half-applied change.
fn check_allocation(pointer: *mut c_void) -> *mut c_void {
    if pointer.is_null() {
        abort_with_text("out of memory");
    }
    pointer
}

unsafe extern "C" fn allocate(_: *mut c_void, size: size_t) -> *mut c_void {
    check_allocation(unsafe { malloc(size as usize) })
}

unsafe extern "C" fn allocate_zeroed(_: *mut c_void, count: size_t, size: size_t) -> *mut c_void {
    check_allocation(unsafe { calloc(count as usize, size as usize) })
}

unsafe extern "C" fn reallocate(_: *mut c_void, pointer: *mut c_void, size: size_t) -> *mut c_void {
    check_allocation(unsafe { realloc(pointer, size as usize) })
}

unsafe extern "C" fn deallocate(_: *mut c_void, pointer: *mut c_void) {
    unsafe { free(pointer) }
}

pub const ALLOCATION_FUNCTIONS: JSMallocFunctions = JSMallocFunctions {
    js_calloc: Some(allocate_zeroed),
    js_malloc: Some(allocate),
    js_free: Some(deallocate),
    js_realloc: Some(reallocate),
    js_malloc_usable_size: Some(malloc_usable_size),
};

struct Allocator;

#[global_allocator]
static ALLOCATOR: Allocator = Allocator;

// SAFETY: `malloc` aligns to 16 bytes, which no type of this crate exceeds.
unsafe impl GlobalAlloc for Allocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        check_allocation(unsafe { malloc(layout.size()) }).cast()
    }

    unsafe fn dealloc(&self, pointer: *mut u8, _: Layout) {
        unsafe { free(pointer.cast()) }
    }

    unsafe fn realloc(&self, pointer: *mut u8, _: Layout, size: usize) -> *mut u8 {
        check_allocation(unsafe { realloc(pointer.cast(), size) }).cast()
    }
}

/// Allocates and zeroes every free block below the end of the heap, so that the objects of a process
/// are adjacent instead of scattered over the image.
pub fn fill_free_blocks() {
    const PROBE_BYTES: usize = 64 << 10;
    // SAFETY: each block is only written within its size, and freed at most once.
    unsafe {
        // This is the end of the heap, or a free block that is large enough to serve as well.
        let heap_end = core::hint::black_box(malloc(PROBE_BYTES));
        free(heap_end);
        let mut size = PROBE_BYTES;
        while size >= 8 {
            let block = core::hint::black_box(calloc(1, size));
            if block >= heap_end {
                free(block);
                size /= 2;
            }
        }
        let block = core::hint::black_box(calloc(1, PROBE_BYTES));
        free(block);
    }
}

/// Zeroes what the last call left below the stack pointer, which would otherwise be process state.
#[inline(always)]
pub fn clear_stack() {
    const STEP_BYTES: usize = 1 << 10;
    let mut end = STACK_BYTES;
    // SAFETY: the caller is the entry point, and keeps nothing on the stack.
    unsafe {
        // A frame can have a gap, so this samples a step rather than stop at the first zero.
        let is_used = |end: usize| {
            let read_word = |index| ((end - 8 - 32 * index) as *const u64).read_volatile();
            (0..STEP_BYTES / 32).any(|index| read_word(index) != 0)
        };
        while end > 2 * STEP_BYTES && is_used(end) {
            end -= STEP_BYTES;
        }
        (end as *mut u8).write_bytes(0, STACK_BYTES - end);
    }
}
