//! Finds the true end of a version 1 log. See journal/bugs/log-imitation.md.
//!
//! Version 1 has no nonce, so in a recycled file the last record can be followed by old bytes that
//! a client shaped as further records. Those bytes are a copy of a block that was logged earlier,
//! which exposes them: a true record is not a part of an older block.

use std::collections::BTreeSet;
use std::ops::Bound::{Included, Unbounded};
use std::ops::Range;

use foldhash::HashSet;

use super::file::{WalFile, WalHeader, get_file_name};
use crate::checksum::RECORD_HEADER_BYTES;
use crate::error::Result;
use crate::files::Files;

/// Release 0.1 overwrites a file within about 400 MiB of log, all of which may be of one lane.
const MAX_SCANNED_BYTES_PER_LANE: usize = 512 << 20;

/// Passes about the given number of bytes of each lane's last sealed blocks to a visitor.
pub(crate) type SealedBlockScanner<'a> = &'a dyn Fn(usize, &mut dyn FnMut(&[u8])) -> Result<()>;

/// Returns the offset from which the records of the last of `headers` are imitations, if any is.
pub(super) fn find_imitated_records(
    files: &Files,
    headers: &[WalHeader],
    scan_sealed_blocks: SealedBlockScanner,
) -> Result<Option<u64>> {
    let read_file = |header: &WalHeader| -> Result<_> {
        let file = WalFile::open(files, header.sequence)?;
        Ok(file.handle.read_all()?)
    };
    let scan_blocks = |visit: &mut dyn FnMut(&[u8])| {
        for header in headers {
            header.scan_records(&read_file(header)?).for_each(|(payload, _)| visit(payload));
        }
        scan_sealed_blocks(MAX_SCANNED_BYTES_PER_LANE, visit)
    };
    let Some(header) = headers.last() else { return Ok(None) };
    let bytes = read_file(header)?;
    let ranges: Vec<Range<usize>> = header.scan_records(&bytes).map(|(_, range)| range).collect();
    let Some(last_range) = ranges.last() else { return Ok(None) };

    // Imitations form a suffix, so a fast search for the last record usually settles it.
    let (finder, mut is_imitated) =
        (memchr::memmem::Finder::new(&bytes[last_range.clone()]), false);
    scan_blocks(&mut |block| is_imitated |= finder.find(block).is_some())?;
    if !is_imitated {
        return Ok(None);
    }
    // A client can give many records one length and checksum, so a header only selects candidates.
    let mut unmatched = BTreeSet::from_iter(ranges.iter().map(|range| &bytes[range.clone()]));
    let record_headers: HashSet<_> =
        unmatched.iter().map(|&record| &record[..RECORD_HEADER_BYTES]).collect();
    scan_blocks(&mut |block| {
        for (offset, window) in block.windows(RECORD_HEADER_BYTES).enumerate() {
            // No record is a prefix of another, so only the last one in this range can match.
            if record_headers.contains(window)
                && let suffix = &block[offset..]
                && let Some(&record) =
                    unmatched.range::<[u8], _>((Unbounded, Included(suffix))).next_back()
                && suffix.starts_with(record)
            {
                unmatched.remove(record);
            }
        }
    })?;
    let imitations =
        ranges.iter().rev().take_while(|&range| !unmatched.contains(&bytes[range.clone()]));
    Ok(imitations.last().map(|range| range.start as u64).inspect(|offset| {
        let file = get_file_name(header.sequence);
        tracing::warn!(file, offset, "ignoring payload bytes that imitate write-ahead log records");
    }))
}
