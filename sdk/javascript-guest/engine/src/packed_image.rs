//! Expands the end of an image that exceeded the size of a module. `crates/javascript` has compressed it.

use miniz_oxide::inflate::TINFLStatus;
use miniz_oxide::inflate::core::inflate_flags::TINFL_FLAG_USING_NON_WRAPPING_OUTPUT_BUF;
use miniz_oxide::inflate::core::{DecompressorOxide, decompress};

use crate::internals::abort_with_text;
use crate::memory::exclude_appended_memory;

/// The range `start..end` of the image, and the `length` of its DEFLATE streams, which begin at `end`.
/// It is all zeros in other modules.
const HEADER_ADDRESS: usize = 16;

/// It must precede the first use of the heap.
#[inline(never)]
pub fn expand_image() {
    // SAFETY: the header is at the unused end of the stack, and names two distinct ranges of the memory.
    let (mut output, mut input) = unsafe {
        let [start, end, length] = (HEADER_ADDRESS as *const [usize; 3]).read_volatile();
        if length == 0 {
            return;
        }
        (
            core::slice::from_raw_parts_mut(start as *mut u8, end - start),
            core::slice::from_raw_parts(end as *const u8, length),
        )
    };
    while !input.is_empty() {
        let flags = TINFL_FLAG_USING_NON_WRAPPING_OUTPUT_BUF;
        let (status, read_count, written_count) =
            decompress(&mut DecompressorOxide::new(), input, output, 0, flags);
        if status != TINFLStatus::Done {
            abort_with_text("the module's compressed memory is invalid");
        }
        (input, output) = (&input[read_count..], &mut output[written_count..]);
    }
    exclude_appended_memory();
}
