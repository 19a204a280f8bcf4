//! The initial memory of a module. What exceeds the module's size limit is compressed, and the engine's
//! `packed_image.rs` expands it in a process's first call.

use miniz_oxide::deflate::compress_to_vec;
use veract_protocol::limits::MAX_MODULE_BYTES;
use wasm_encoder::{ConstExpr, DataSection, MemorySection, MemoryType};

/// The stack takes the first bytes of the memory, and is empty between calls.
const STACK_BYTES: usize = 256 << 10;
const PAGE_BYTES: usize = 1 << 16;
/// The initial memory is a multiple of this, so that most modules share their compiled code.
const STEP_BYTES: usize = 16 * PAGE_BYTES;
/// Zeros of this length separate data segments. It keeps a module of 8 MiB within the segment limit.
const BLOCK_BYTES: usize = 512;
const HEADER_ADDRESS: usize = 16;
const COMPRESSION_LEVEL: u8 = 9;

pub struct Image {
    /// The memory that the build has left, up to the compressed part.
    plain: Vec<u8>,
    /// The size of that whole memory.
    byte_count: usize,
    compressed: Vec<u8>,
}

impl Image {
    pub fn new(memory: Vec<u8>) -> Self {
        Self { byte_count: memory.len(), plain: memory, compressed: Vec::new() }
    }

    /// Compresses the last plain step, unless that is the first, which has the engine's variables.
    pub fn compress_step(&mut self) -> bool {
        // No further step can make the module fit.
        if self.compressed.len() > MAX_MODULE_BYTES {
            return false;
        }
        let Some(start) =
            self.plain.len().checked_sub(STEP_BYTES).filter(|start| *start >= STEP_BYTES)
        else {
            return false;
        };
        self.compressed.splice(..0, compress_to_vec(&self.plain[start..], COMPRESSION_LEVEL));
        self.plain.truncate(start);
        true
    }

    pub fn build_memory_section(&self) -> MemorySection {
        let byte_count = (self.byte_count + self.compressed.len()).next_multiple_of(STEP_BYTES);
        let mut section = MemorySection::new();
        section.memory(MemoryType {
            minimum: (byte_count / PAGE_BYTES) as u64,
            maximum: None,
            memory64: false,
            shared: false,
            page_size_log2: None,
        });
        section
    }

    pub fn build_data_section(&self) -> DataSection {
        let mut section = DataSection::new();
        let mut add_segment = |address: usize, bytes: &[u8]| {
            section.active(0, &ConstExpr::i32_const(address as i32), bytes.iter().copied());
        };
        let (blocks, mut address) =
            (self.plain[STACK_BYTES..].as_chunks::<BLOCK_BYTES>().0, STACK_BYTES);
        let is_zero = |block: &[u8; BLOCK_BYTES]| *block == [0; BLOCK_BYTES];
        for run in blocks.chunk_by(|left, right| is_zero(left) == is_zero(right)) {
            if !is_zero(&run[0]) {
                add_segment(address, run.as_flattened());
            }
            address += size_of_val(run);
        }
        if !self.compressed.is_empty() {
            let header = [self.plain.len(), self.byte_count, self.compressed.len()];
            add_segment(
                HEADER_ADDRESS,
                header.map(|field| (field as u32).to_le_bytes()).as_flattened(),
            );
            add_segment(self.byte_count, &self.compressed);
        }
        section
    }
}
