//! A hint that lets a batch overlap the cache misses of its items.

/// Starts loading `value` into the CPU cache, without waiting for it.
#[inline]
#[allow(unsafe_code)]
pub fn prefetch_value<T: ?Sized>(value: &T) {
    #[cfg(target_arch = "x86_64")]
    {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        const CACHE_LINE_BYTES: usize = 64;
        let start = std::ptr::from_ref(value).cast::<i8>();
        let byte_count = start.addr() % CACHE_LINE_BYTES + size_of_val(value);
        for offset in (0..byte_count).step_by(CACHE_LINE_BYTES) {
            // SAFETY: every x86-64 processor has this instruction, and it never faults.
            unsafe { _mm_prefetch::<_MM_HINT_T0>(start.wrapping_add(offset)) };
        }
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = value;
}
