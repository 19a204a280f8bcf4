//! Hands a thread the block that it freed last.
//!
//! mimalloc reuses a freed block only after all other free blocks of its page, so even a short-lived
//! allocation misses the CPU cache. See journal/cpu-per-message.md.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;

use mimalloc::MiMalloc;

/// The alignment of every cached block, and the smallest size class.
const BLOCK_ALIGNMENT: usize = 16;
const MAX_BLOCK_BYTES: usize = 64 << 10;
const CLASS_COUNT: usize = compute_size_class(MAX_BLOCK_BYTES).0 + 1;
/// Bounds a thread's cache at 3 MiB.
const BLOCKS_PER_CLASS: usize = 7;

/// Returns the index and block size of the class for `size`. Like mimalloc, it has four per doubling.
const fn compute_size_class(size: usize) -> (usize, usize) {
    let last_unit = size.saturating_sub(1) / BLOCK_ALIGNMENT;
    let shift = (last_unit | 4).ilog2() as usize - 2;
    let step = last_unit >> shift;
    (4 * shift + step, ((step + 1) << shift) * BLOCK_ALIGNMENT)
}

/// Returns the class of `layout`, if it is cached, and the layout to request from mimalloc.
#[inline]
fn classify_layout(layout: Layout) -> (Option<usize>, Layout) {
    if layout.size() > MAX_BLOCK_BYTES || layout.align() > BLOCK_ALIGNMENT {
        return (None, layout);
    }
    let (class, size) = compute_size_class(layout.size());
    // SAFETY: the alignment is a power of two, and `size` is at most `MAX_BLOCK_BYTES`.
    (Some(class), unsafe { Layout::from_size_align_unchecked(size, BLOCK_ALIGNMENT) })
}

/// Invariant: the first `count` of `blocks` are unused mimalloc blocks with the class's layout.
#[repr(align(64))]
struct BlockStack {
    count: Cell<usize>,
    blocks: [Cell<*mut u8>; BLOCKS_PER_CLASS],
}

impl BlockStack {
    #[inline]
    fn pop_block(&self) -> Option<*mut u8> {
        self.count.set(self.count.get().checked_sub(1)?);
        self.blocks.get(self.count.get()).map(Cell::get)
    }

    /// Returns false if the stack is full.
    #[inline]
    fn push_block(&self, block: *mut u8) -> bool {
        let Some(cell) = self.blocks.get(self.count.get()) else { return false };
        cell.set(block);
        self.count.set(self.count.get() + 1);
        true
    }
}

struct ThreadCache([BlockStack; CLASS_COUNT]);

impl Drop for ThreadCache {
    fn drop(&mut self) {
        for block in self.0.iter().flat_map(|stack| std::iter::from_fn(|| stack.pop_block())) {
            // SAFETY: mimalloc allocated `block`, and nothing else refers to it.
            unsafe { libmimalloc_sys::mi_free(block.cast()) };
        }
    }
}

thread_local! {
    static CACHE: ThreadCache = const {
        ThreadCache([const { BlockStack { count: Cell::new(0), blocks: [const { Cell::new(std::ptr::null_mut()) }; _] } }; _])
    };
}

/// mimalloc behind a small cache in each thread.
pub struct CachingAllocator;

// SAFETY: every block comes from mimalloc with the layout that `classify_layout` returns, which
// satisfies all layouts of its class. A block is in at most one stack, and only while it is free.
unsafe impl GlobalAlloc for CachingAllocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let (class, layout) = classify_layout(layout);
        let cached =
            class.and_then(|class| CACHE.try_with(|cache| cache.0[class].pop_block()).ok()?);
        cached.unwrap_or_else(|| unsafe { MiMalloc.alloc(layout) })
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe { MiMalloc.alloc_zeroed(classify_layout(layout).1) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let (class, layout) = classify_layout(layout);
        let push_block = |class: usize| CACHE.try_with(|cache| cache.0[class].push_block(block));
        if !class.is_some_and(|class| push_block(class) == Ok(true)) {
            unsafe { MiMalloc.dealloc(block, layout) }
        }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: the caller guarantees that `block` has `layout` and that the new layout is valid.
        unsafe {
            let new_layout = Layout::from_size_align_unchecked(new_size, layout.align());
            match (classify_layout(layout).0, classify_layout(new_layout).0) {
                (None, None) => return MiMalloc.realloc(block, layout, new_size),
                (class, new_class) if class == new_class => return block,
                _ => {}
            }
            let new_block = self.alloc(new_layout);
            if !new_block.is_null() {
                new_block.copy_from_nonoverlapping(block, layout.size().min(new_size));
                self.dealloc(block, layout);
            }
            new_block
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn all_sizes_of_a_class_share_one_block_size_that_fits_them() {
        let mut block_sizes = [None; CLASS_COUNT];
        for size in 1..=MAX_BLOCK_BYTES {
            let (class, block_size) = compute_size_class(size);
            assert!((size..size + size / 4 + BLOCK_ALIGNMENT).contains(&block_size), "size {size}");
            assert_eq!(*block_sizes[class].get_or_insert(block_size), block_size);
        }
    }

    #[test]
    fn contents_survive_resizing_through_every_class_and_a_change_of_thread() {
        let expected: Vec<u32> = (0..MAX_BLOCK_BYTES as u32 / 2).collect();
        let mut values = Vec::new();
        for value in &expected {
            values.reserve_exact(1);
            values.push(*value);
        }
        let shrink_values = move || {
            while !values.is_empty() {
                assert_eq!(values, expected[..values.len()]);
                values.truncate(values.len() * 7 / 8);
                values.shrink_to_fit();
            }
        };
        std::thread::spawn(shrink_values).join().unwrap();
    }
}
