//! The global allocator, configured so that an allocation never takes milliseconds.
//!
//! - Transparent huge pages are off (`no_thp` in Cargo.toml). In a virtual machine whose host
//!   supplies memory on demand, the first touch of one takes up to 8 ms.
//! - A thread of its own returns free memory to the operating system, when the process is nearly
//!   idle. By default, whichever thread next frees memory does that, once a second.
//!
//! See journal/pauses.md.
#![allow(unsafe_code)]

mod thread_cache;

use std::ffi::c_long;
use std::thread;
use std::time::Duration;

use cpu_time::ProcessTime;
use libmimalloc_sys::{mi_collect, mi_option_set_default, mi_option_t};

#[global_allocator]
static ALLOCATOR: thread_cache::CachingAllocator = thread_cache::CachingAllocator;

/// `mi_option_purge_delay` of mimalloc.h, which the bindings do not name.
const PURGE_DELAY_OPTION: mi_option_t = 15;
const CHECK_INTERVAL: Duration = Duration::from_secs(10);
/// A process that used more CPU time in one interval would soon touch the purged memory again.
const MAX_IDLE_CPU_TIME: Duration = Duration::from_millis(500);
/// A process that is never idle purges after this many intervals: 30 minutes.
const MAX_BUSY_INTERVAL_COUNT: usize = 180;
/// Other threads purge only memory that has been free for this long.
const FALLBACK_PURGE_DELAY_MS: c_long = 3_600_000;

/// Starts the thread that returns free memory to the operating system.
pub fn start_purge_thread() {
    let purge_periodically = || {
        loop {
            wait_until_idle();
            // SAFETY: `mi_collect` has no preconditions and is thread-safe.
            unsafe { mi_collect(true) };
        }
    };
    // SAFETY: `main` calls this function before it starts any thread that could read the option.
    unsafe { mi_option_set_default(PURGE_DELAY_OPTION, FALLBACK_PURGE_DELAY_MS) };
    // If the thread cannot start, `FALLBACK_PURGE_DELAY_MS` applies.
    _ = thread::Builder::new().name("purge".to_owned()).spawn(purge_periodically);
}

/// Returns after an idle interval, or after [`MAX_BUSY_INTERVAL_COUNT`] busy ones.
fn wait_until_idle() {
    for _ in 0..MAX_BUSY_INTERVAL_COUNT {
        let start = ProcessTime::try_now();
        thread::sleep(CHECK_INTERVAL);
        if start.and_then(|start| start.try_elapsed()).unwrap_or_default() < MAX_IDLE_CPU_TIME {
            return;
        }
    }
}

#[cfg(test)]
mod tests {
    /// Fails if a new version of mimalloc renumbers its options.
    #[test]
    fn purge_delay_option_has_the_documented_default() {
        // SAFETY: no test sets an option.
        assert_eq!(unsafe { libmimalloc_sys::mi_option_get(super::PURGE_DELAY_OPTION) }, 1_000);
    }
}
