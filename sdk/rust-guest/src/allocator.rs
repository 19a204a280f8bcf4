//! dlmalloc with a small granularity.
//!
//! The standard allocator requests 64 KiB at a time, so a process's first allocation always grows
//! its memory. This one first uses the rest of the initial page.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::RefCell;

use dlmalloc::Dlmalloc;

const GRANULARITY_BYTES: usize = 1024;

struct Allocator(RefCell<Dlmalloc>);

// SAFETY: a process has one thread; modules that use threads are refused at upload.
unsafe impl Sync for Allocator {}

#[global_allocator]
static ALLOCATOR: Allocator = {
    let mut heap = Dlmalloc::new();
    assert!(heap.set_granularity(GRANULARITY_BYTES));
    Allocator(RefCell::new(heap))
};

// SAFETY: each method forwards to the dlmalloc method with the same contract.
unsafe impl GlobalAlloc for Allocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        unsafe { self.0.borrow_mut().malloc(layout.size(), layout.align()) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        unsafe { self.0.borrow_mut().free(pointer, layout.size(), layout.align()) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe { self.0.borrow_mut().calloc(layout.size(), layout.align()) }
    }

    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        unsafe { self.0.borrow_mut().realloc(pointer, layout.size(), layout.align(), new_size) }
    }
}
