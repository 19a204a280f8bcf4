//! The checksummed record that every file is made of: length, CRC-32, payload.

use std::io::{self, BufWriter, Write};

use borsh::BorshSerialize;

use crate::error::create_damage_error;

/// The bytes that a record adds to its payload.
pub(crate) const RECORD_HEADER_BYTES: usize = 8;

/// Appends a record whose non-empty payload `write_payload` appends to `output`.
///
/// The checksum also covers `salt`, which ties a record to its file or position, so that valid
/// bytes at the wrong location are rejected.
pub(crate) fn append_record<T>(
    output: &mut Vec<u8>,
    salt: u64,
    write_payload: impl FnOnce(&mut Vec<u8>) -> T,
) -> T {
    let start = output.len();
    output.extend_from_slice(&[0; RECORD_HEADER_BYTES]);
    let result = write_payload(output);
    let (header, payload) = output[start..].split_at_mut(RECORD_HEADER_BYTES);
    let length = u32::try_from(payload.len()).expect("a record payload is below 4 GiB");
    header[..4].copy_from_slice(&length.to_le_bytes());
    header[4..].copy_from_slice(&compute_checksum(salt, payload).to_le_bytes());
    result
}

/// Returns the verified payload of the record at the start of `bytes`.
pub(crate) fn parse_record(bytes: &[u8], salt: u64) -> io::Result<&[u8]> {
    let parse_payload = || {
        let (length, rest) = bytes.split_first_chunk()?;
        let (checksum, rest) = rest.split_first_chunk()?;
        let payload = rest.get(..u32::from_le_bytes(*length) as usize)?;
        let is_valid = compute_checksum(salt, payload) == u32::from_le_bytes(*checksum);
        (is_valid && !payload.is_empty()).then_some(payload)
    };
    parse_payload().ok_or_else(|| create_damage_error("record checksum mismatch"))
}

/// Iterates over the records from `offset` up to the first invalid one. Yields each payload and
/// the offset at which its record ends.
pub(crate) fn scan_records(
    bytes: &[u8],
    mut offset: usize,
    salt: u64,
) -> impl Iterator<Item = (&[u8], usize)> {
    std::iter::from_fn(move || {
        let payload = parse_record(bytes.get(offset..)?, salt).ok()?;
        offset += RECORD_HEADER_BYTES + payload.len();
        Some((payload, offset))
    })
}

/// Returns the header of the record that holds `payload`, without keeping its encoding in memory.
pub(crate) fn compute_record_header(
    salt: u64,
    payload: &impl BorshSerialize,
) -> io::Result<Vec<u8>> {
    let mut writer = BufWriter::new(ChecksumWriter { hasher: create_hasher(salt), length: 0 });
    payload.serialize(&mut writer)?;
    let ChecksumWriter { hasher, length } = writer.into_inner()?;
    borsh::to_vec(&(u32::try_from(length).map_err(io::Error::other)?, hasher.finalize()))
}

struct ChecksumWriter {
    hasher: crc32fast::Hasher,
    length: usize,
}

impl Write for ChecksumWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.hasher.update(bytes);
        self.length += bytes.len();
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn create_hasher(salt: u64) -> crc32fast::Hasher {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&salt.to_le_bytes());
    hasher
}

fn compute_checksum(salt: u64, payload: &[u8]) -> u32 {
    let mut hasher = create_hasher(salt);
    hasher.update(payload);
    hasher.finalize()
}
