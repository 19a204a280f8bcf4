//! The heap and the stack. Every 1 KiB chunk that differs from the module's image is process state,
//! so both stay compact.

use core::alloc::{GlobalAlloc, Layout};
use core::ffi::c_void;
use core::ptr::null_mut;

use rquickjs_sys::{JSMallocFunctions, size_t};

use crate::internals::abort_with_text;
use crate::value::Global;

/// The stack occupies the first bytes of the memory, and grows downwards.
pub const STACK_BYTES: usize = 256 << 10;

const PAGE_BYTES: usize = 1 << 16;
/// `crates/javascript` rounds the initial memory up to a multiple of this.
const IMAGE_STEP_BYTES: usize = 16 * PAGE_BYTES;
/// About what an export needs for the names and attributes of the built-in objects.
const MIN_RESERVE_BYTES: usize = 64 << 10;
const MAX_RESERVE_BYTES: usize = 512 << 10;
/// Small blocks also fit into the gaps that a migration leaves.
const RESERVE_BLOCK_BYTES: usize = 8 << 10;

/// It is `None` during the build.
static IMAGE: Global<Option<Image>> = Global::new(None);
/// A list of unused blocks that an export frees, so that a process with a full memory can be upgraded.
static RESERVE: Global<*mut c_void> = Global::new(null_mut());

#[derive(Clone, Copy, Default)]
struct Image {
    memory_bytes: usize,
    /// What QuickJS has allocated.
    heap_bytes: usize,
    /// The part that the heap of QuickJS neither has nor can get.
    unavailable_bytes: usize,
}

#[derive(Default)]
#[repr(C)]
struct Limits {
    fuel_per_message: u64,
    memory_pages: u64,
}

#[link(wasm_import_module = "veract")]
unsafe extern "C" {
    fn read_limits(limits: *mut Limits);
}

impl Limits {
    fn read() -> Self {
        let mut limits = Self::default();
        // SAFETY: the host writes that type.
        unsafe { read_limits(&mut limits) };
        limits
    }
}

#[unsafe(no_mangle)]
pub extern "C" fn is_building() -> bool {
    IMAGE.with(|image| image.is_none())
}

#[unsafe(no_mangle)]
extern "C" fn get_fuel_limit() -> u64 {
    Limits::read().fuel_per_message
}

fn get_memory_bytes() -> usize {
    core::arch::wasm32::memory_size(0).saturating_mul(PAGE_BYTES)
}

/// Records that `malloc` cannot use the pages that follow the build's memory.
pub fn exclude_appended_memory() {
    IMAGE.with(|image| {
        if let Some(image) = image {
            image.unavailable_bytes += get_memory_bytes() - image.memory_bytes;
            image.memory_bytes = get_memory_bytes();
        }
    });
}

/// Returns the most bytes that the heap may have, and the size of the reserve beside it.
fn divide_memory() -> (usize, usize) {
    let limit_bytes = (Limits::read().memory_pages as usize).saturating_mul(PAGE_BYTES);
    let image = IMAGE.with(|image| image.unwrap_or_default());
    let free_bytes = (limit_bytes - image.unavailable_bytes).saturating_sub(image.heap_bytes);
    let min_bytes = MIN_RESERVE_BYTES.min(free_bytes / 2);
    let reserve_bytes =
        ((limit_bytes - image.memory_bytes) / 8).clamp(min_bytes, MAX_RESERVE_BYTES);
    (limit_bytes - image.unavailable_bytes - reserve_bytes, reserve_bytes)
}

#[unsafe(no_mangle)]
extern "C" fn get_heap_limit() -> usize {
    divide_memory().0
}

/// Allocates the reserve once the memory has grown to half of its limit, or QuickJS's `heap_bytes` to half
/// of what they can gain. The call fails if not even half of the reserve fits.
pub fn ensure_reserve(heap_bytes: usize) {
    let (memory_bytes, image) = (get_memory_bytes(), IMAGE.with(|image| image.unwrap_or_default()));
    let has_grown = memory_bytes > image.memory_bytes;
    let added_bytes = heap_bytes.saturating_sub(image.heap_bytes);
    if !(has_grown || added_bytes > RESERVE_BLOCK_BYTES) || !RESERVE.with(|first| first.is_null()) {
        return;
    }
    let (heap_limit, reserve_bytes) = divide_memory();
    let is_needed = (has_grown && memory_bytes > heap_limit / 2)
        || added_bytes > heap_limit.saturating_sub(image.heap_bytes) / 2;
    let block_count = if is_needed { reserve_bytes / RESERVE_BLOCK_BYTES } else { 0 };
    for index in 0..block_count {
        let block = unsafe { malloc(RESERVE_BLOCK_BYTES) };
        if block.is_null() && index >= block_count / 2 {
            break;
        }
        // SAFETY: the block holds a pointer.
        RESERVE.with(|first| unsafe {
            *check_allocation(block).cast() = core::mem::replace(first, block);
        });
    }
}

pub fn free_reserve() {
    RESERVE.with(|first| {
        while !first.is_null() {
            // SAFETY: `ensure_reserve` has allocated and linked the block.
            unsafe { free(core::mem::replace(first, *first.cast())) }
        }
    });
}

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

/// Zeroes what the build has freed, because a module omits runs of zeros. Returns the free bytes.
fn zero_free_memory() -> usize {
    const MAX_BLOCK_BYTES: usize = 16 << 10;
    let (mut first, mut free_bytes) = (null_mut::<c_void>(), 0);
    // SAFETY: each block holds the pointer to the previous one, and is freed once.
    unsafe {
        for size in [MAX_BLOCK_BYTES, 2 << 10] {
            // `malloc` takes the end of the heap last, and the memory must not grow.
            loop {
                let block = core::hint::black_box(check_allocation(calloc(1, size)));
                *block.cast() = core::mem::replace(&mut first, block);
                free_bytes += size;
                if get_memory_bytes() - (block as usize) < 3 * MAX_BLOCK_BYTES {
                    break;
                }
            }
        }
        while !first.is_null() {
            let previous = core::ptr::replace(first.cast(), null_mut());
            free(core::mem::replace(&mut first, previous));
        }
    }
    free_bytes
}

/// Allocates and zeroes every free block below the end of the heap, so that the objects of a process
/// are adjacent instead of scattered over the image. QuickJS has allocated `heap_bytes`.
pub fn finish_image(heap_bytes: usize) {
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
        let used_bytes = get_memory_bytes() - zero_free_memory();
        // `malloc` would not use the pages that the rounding adds.
        while !get_memory_bytes().is_multiple_of(IMAGE_STEP_BYTES) {
            size += PAGE_BYTES / 2;
            free(core::hint::black_box(malloc(size)));
        }
        let unavailable_bytes = used_bytes.saturating_sub(heap_bytes);
        IMAGE.with(|image| {
            *image = Some(Image { memory_bytes: get_memory_bytes(), heap_bytes, unavailable_bytes })
        });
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
