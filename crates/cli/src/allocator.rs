//! The global allocator. See journal/decisions/memory.md.

use std::ffi::{CStr, c_char};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// - A background thread returns memory to the operating system once it has been unused for up to
///   10 s. In a virtual machine whose host supplies memory on demand, touching it again is slow.
/// - For the same reason, large blocks are not returned as soon as they are freed.
/// - A node's threads free what others allocate, and each arena keeps its own unused memory.
/// - Without `cache_oblivious`, a 16 KiB leaf of a process's memory takes four pages instead of five.
const OPTIONS: &CStr = match cfg!(target_os = "linux") {
    true => {
        c"background_thread:true,max_background_threads:1,oversize_threshold:0,narenas:4,cache_oblivious:false"
    }
    false => c"oversize_threshold:0,narenas:4,cache_oblivious:false",
};

// SAFETY: jemalloc declares this symbol as a weak pointer to a C string, for the program to define.
#[allow(unsafe_code)]
#[unsafe(export_name = "_rjem_malloc_conf")]
static MALLOC_CONF: &c_char = unsafe { &*OPTIONS.as_ptr() };
