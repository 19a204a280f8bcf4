//! The global allocator, configured so that an allocation never takes milliseconds.
//!
//! - Transparent huge pages are off (`no_thp` in Cargo.toml). In a virtual machine whose host
//!   supplies memory on demand, the first touch of one takes up to 8 ms.
//! - A thread of its own returns free memory to the operating system. By default, whichever thread
//!   next frees memory does that, once a second.
//! - While the process is busy, that thread also maps free memory ahead of its use, as huge pages.
//!   Other threads then get fewer page faults and TLB misses.
//!
//! See journal/pauses.md and journal/cpu-per-message.md.
#![allow(unsafe_code)]

use std::ffi::c_long;
use std::thread;
use std::time::{Duration, Instant};

use libmimalloc_sys::{mi_collect, mi_option_set_default, mi_option_t};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// `mi_option_purge_delay` of mimalloc.h, which the bindings do not name.
const PURGE_DELAY_OPTION: mi_option_t = 15;
const PURGE_INTERVAL: Duration = Duration::from_secs(20);
/// Other threads purge only memory that has been free for this long.
const FALLBACK_PURGE_DELAY_MS: c_long = 3_600_000;

/// Starts the thread that returns free memory to the operating system.
pub fn start_purge_thread() {
    let purge_periodically = || {
        loop {
            let purge_time = Instant::now() + PURGE_INTERVAL;
            while Instant::now() < purge_time {
                maintain_headroom();
            }
            // SAFETY: `mi_collect` has no preconditions and is thread-safe.
            unsafe { mi_collect(true) };
        }
    };
    // SAFETY: `main` calls this function before it starts any thread that could read the option.
    unsafe { mi_option_set_default(PURGE_DELAY_OPTION, FALLBACK_PURGE_DELAY_MS) };
    // If the thread cannot start, `FALLBACK_PURGE_DELAY_MS` applies.
    _ = thread::Builder::new().name("purge".to_owned()).spawn(purge_periodically);
}

/// Waits briefly. If the process was busy meanwhile, maps the free memory that the heap uses next.
#[cfg(target_os = "linux")]
fn maintain_headroom() {
    use rustix::mm::{Advice, madvise};
    use rustix::time::{ClockId, clock_gettime};

    const INTERVAL: Duration = Duration::from_millis(100);
    const BUSY_CPU_TIME: Duration = Duration::from_millis(50);
    const HEADROOM_BYTES: usize = 96 << 20;
    const HUGE_PAGE_BYTES: usize = 2 << 20;

    let start = clock_gettime(ClockId::ProcessCPUTime);
    thread::sleep(INTERVAL);
    let cpu_time = Duration::try_from(clock_gettime(ClockId::ProcessCPUTime) - start);
    let mut block = Vec::<u8>::new();
    if cpu_time.unwrap_or_default() < BUSY_CPU_TIME || block.try_reserve(HEADROOM_BYTES).is_err() {
        return;
    }
    let offset = block.as_ptr().align_offset(HUGE_PAGE_BYTES);
    let pages = block.spare_capacity_mut()[offset..].as_chunks_mut::<HUGE_PAGE_BYTES>().0;
    // SAFETY: this thread owns the range, and neither advice changes its contents.
    let advise = |pages: &mut [[_; HUGE_PAGE_BYTES]], advice| {
        _ = unsafe { madvise(pages.as_mut_ptr().cast(), size_of_val(pages), advice) }
    };
    advise(pages, Advice::LinuxHugepage);
    pages.iter_mut().for_each(|page| _ = std::hint::black_box(page[0].write(0)));
    // Mapped pages stay huge. After a purge, another thread must fault only a small one.
    advise(pages, Advice::LinuxNoHugepage);
}

#[cfg(not(target_os = "linux"))]
fn maintain_headroom() {
    thread::sleep(PURGE_INTERVAL);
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
