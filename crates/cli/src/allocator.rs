//! The global allocator. See journal/decisions/memory.md.

use std::ffi::{CStr, CString, c_char, c_int, c_void};
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::ptr::null_mut;
use std::time::Duration;

use rustix::process::{Resource, getrlimit};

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

/// The `narenas` of [`OPTIONS`].
const ARENA_COUNT: usize = 4;

// SAFETY: this is jemalloc's declaration.
#[allow(unsafe_code)]
unsafe extern "C" {
    #[link_name = "_rjem_mallctl"]
    fn mallctl(
        name: *const c_char,
        old_value: *mut c_void,
        old_length: *mut usize,
        new_value: *mut c_void,
        new_length: usize,
    ) -> c_int;
}

/// Under a limit on the data or the address space, runs the program again with an allocator that unmaps
/// what it frees. Such a limit counts all that each arena has ever mapped, and the option applies only at
/// the start. It returns if no restart is needed or possible. No other thread may have started.
pub fn restart_under_mapping_limit() {
    const OPTIONS_VARIABLE: &str = "_RJEM_MALLOC_CONF";
    let has_limit =
        [Resource::Data, Resource::As].into_iter().any(|kind| getrlimit(kind).current.is_some());
    if has_limit
        && std::env::var_os(OPTIONS_VARIABLE).is_none()
        && let Ok(program) = std::env::current_exe()
    {
        let mut arguments = std::env::args_os();
        let mut command = Command::new(program);
        command.arg0(arguments.next().unwrap_or_default()).args(arguments);
        _ = command.env(OPTIONS_VARIABLE, "retain:false").exec();
    }
}

/// Returns unused memory to the operating system within `decay_time`.
pub fn set_decay_time(decay_time: Duration) {
    let mut milliseconds = decay_time.as_millis() as isize;
    // The first name is the default of the arenas that do not exist yet, for which the others fail.
    let arenas = (0..ARENA_COUNT).map(|index| format!("arena.{index}"));
    for arena in std::iter::once("arenas".to_owned()).chain(arenas) {
        let name = CString::new(format!("{arena}.dirty_decay_ms")).expect("the name has no NUL");
        let value = (&raw mut milliseconds).cast();
        // SAFETY: the option takes an `ssize_t`, and both pointers outlive the call.
        #[allow(unsafe_code)]
        unsafe {
            mallctl(name.as_ptr(), null_mut(), null_mut(), value, size_of::<isize>())
        };
    }
}
