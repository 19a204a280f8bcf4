//! Self-describing compressed buffers: a codec byte, the original length and the data.

use std::cell::RefCell;
use std::io;

use zstd::bulk::{Compressor, Decompressor};

use crate::error::create_damage_error;

const UNCOMPRESSED_CODEC: u8 = 0;
const LZ4_CODEC: u8 = 1;
const ZSTD_CODEC: u8 = 2;
const HEADER_BYTES: usize = 5;
const ZSTD_LEVEL: i32 = 1;

/// A compression codec.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Compression {
    /// LZ4 blocks: the default for segments.
    Lz4,
    /// Zstandard at level 1, which objects always use. It makes segments about 11% smaller, but is
    /// off for them because compression takes 2.5 times and reads twice the CPU time. Turn it on
    /// where disk space is scarcer than CPU. See journal/decisions/storage-layout.md.
    Zstd,
}

thread_local! {
    static ZSTD_COMPRESSOR: RefCell<Compressor<'static>> = RefCell::default();
    static ZSTD_DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

/// Appends the compressed form of `input` to `output`. Incompressible input is stored as it is.
pub(crate) fn compress_into(
    compression: Compression,
    input: &[u8],
    output: &mut Vec<u8>,
) -> io::Result<()> {
    let input_length = u32::try_from(input.len()).map_err(io::Error::other)?;
    let start = output.len();
    let max_length = lz4_flex::block::get_maximum_output_size(input.len())
        .max(zstd::zstd_safe::compress_bound(input.len()));
    output.resize(start + HEADER_BYTES + max_length, 0);
    let (header, data) = output[start..].split_at_mut(HEADER_BYTES);
    let (mut codec, mut length) = match compression {
        Compression::Lz4 => {
            (LZ4_CODEC, lz4_flex::block::compress_into(input, data).map_err(io::Error::other)?)
        }
        Compression::Zstd => ZSTD_COMPRESSOR.with_borrow_mut(|compressor| {
            compressor.set_compression_level(ZSTD_LEVEL)?;
            io::Result::Ok((ZSTD_CODEC, compressor.compress_to_buffer(input, data)?))
        })?,
    };
    if length >= input.len() {
        (codec, length) = (UNCOMPRESSED_CODEC, input.len());
        data[..length].copy_from_slice(input);
    }
    header[0] = codec;
    header[1..].copy_from_slice(&input_length.to_le_bytes());
    output.truncate(start + HEADER_BYTES + length);
    Ok(())
}

/// Returns the original length in the header of `input`, unless [`compress_into`] cannot have written that header.
pub(crate) fn get_original_length(input: &[u8]) -> Option<usize> {
    let ([codec, length @ ..], data) = input.split_first_chunk::<HEADER_BYTES>()?;
    let length = u32::from_le_bytes(*length) as usize;
    (*codec <= ZSTD_CODEC && data.len() <= length).then_some(length)
}

/// Replaces `output` with the original of `input`, whose checksum the caller has verified.
pub(crate) fn decompress_into(input: &[u8], output: &mut Vec<u8>) -> io::Result<()> {
    let Some(([codec, length @ ..], data)) = input.split_first_chunk::<HEADER_BYTES>() else {
        return Err(create_damage_error("compressed buffer has no header"));
    };
    output.resize(u32::from_le_bytes(*length) as usize, 0);
    let length = match *codec {
        UNCOMPRESSED_CODEC => io::Write::write(&mut output.as_mut_slice(), data)?,
        LZ4_CODEC => lz4_flex::block::decompress_into(data, output).map_err(create_damage_error)?,
        ZSTD_CODEC => ZSTD_DECOMPRESSOR
            .with_borrow_mut(|decompressor| {
                decompressor.decompress_to_buffer(data, &mut output[..])
            })
            .map_err(create_damage_error)?,
        codec => return Err(create_damage_error(format!("unknown compression codec {codec}"))),
    };
    if length != output.len() {
        let expected = output.len();
        return Err(create_damage_error(format!("decompressed {length} of {expected} bytes")));
    }
    Ok(())
}
