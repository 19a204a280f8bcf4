//! The compressed part of a proof file.

use std::io::{Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use flate2::{Compression, bufread::ZlibDecoder, write::ZlibEncoder};
use veract_protocol::{Error, Result, decode, encode, ensure, limits::check_limit};

use super::Segment;

/// The largest encoded [`Segment`].
pub const MAX_EXPANDED_BYTES: u64 = 1_900_000_000;
/// Data may expand to this size plus [`MAX_RATIO`] times its own, so a small file costs little memory.
const BASE_EXPANDED_BYTES: u64 = 64 << 20;
const MAX_RATIO: u64 = 64;

/// An encoded [`Segment`] in the zlib format, which browsers decompress without a library.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Compressed {
    pub expanded_size: u64,
    pub data: Vec<u8>,
}

impl Compressed {
    pub fn new(segment: &Segment) -> Result<Self> {
        let bytes = encode(segment);
        let expanded_size = bytes.len() as u64;
        check_limit("expanded segment size in bytes", expanded_size, MAX_EXPANDED_BYTES)?;
        let compress = |level| {
            let mut encoder = ZlibEncoder::new(Vec::new(), level);
            let data = encoder.write_all(&bytes).and_then(|()| encoder.finish());
            Self { expanded_size, data: data.expect("writing to a vector cannot fail") }
        };
        let compressed = compress(Compression::new(3));
        Ok(if expanded_size <= compressed.get_ratio_limit() {
            compressed
        } else {
            compress(Compression::none())
        })
    }

    /// Decompresses at most the declared size, which is checked against the limits first.
    pub fn expand(&self, max_expanded_bytes: u64) -> Result<Segment> {
        let size = self.expanded_size;
        check_limit(
            "expanded segment size in bytes",
            size,
            max_expanded_bytes.min(self.get_ratio_limit()),
        )?;
        let (mut input, mut bytes) = (self.data.as_slice(), Vec::new());
        (ZlibDecoder::new(&mut input).take(size + 1).read_to_end(&mut bytes))
            .map_err(|error| Error::Malformed(format!("compressed segment is damaged: {error}")))?;
        ensure!(
            bytes.len() as u64 == size && input.is_empty(),
            Malformed,
            "compressed segment does not expand to exactly its declared {size} bytes"
        );
        decode(&bytes)
    }

    fn get_ratio_limit(&self) -> u64 {
        BASE_EXPANDED_BYTES + MAX_RATIO * self.data.len() as u64
    }
}
