//! Random access to a segment's stream. Every byte returned has passed its frame's checksum.

use std::io::{self, Read};
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use borsh::BorshDeserialize;
use bytes::Bytes;
use veract_protocol::{CompactEntry, Entry, Hash, Height, ProcessId};

use super::process_directory::ProcessDirectory;
use super::tables::SlotRangeRow;
use super::{
    ARCHIVE_FILE_FORMAT, FooterExtension, NODE_BYTES, OPAQUE_FORMAT, POSTING_BYTES, SEGMENT_FORMAT,
    SegmentFooter, VERSION_1_FORMAT, compute_frame_salt,
};
use crate::checksum::parse_record;
use crate::compression::decompress_into;
use crate::disk::DiskFile;
use crate::error::{create_damage_error, ignore_damage, is_damage};
use crate::files::Files;

const MAX_ARCHIVE_FRAME_BYTES: u32 = 16 << 20;

/// An open segment file.
pub(crate) struct Segment {
    file: Arc<dyn DiskFile>,
    pub(super) footer: SegmentFooter,
    /// `None` in version 1, whose blocks are canonical.
    pub(super) extension: Option<FooterExtension>,
    /// Present in a file of the archive.
    pub(super) directory: Option<ProcessDirectory>,
    /// Whether it lacks postings.
    pub is_opaque: bool,
}

impl Segment {
    /// Opens file `name`, which must hold the blocks from `first_height` to the one whose lane root
    /// is `expected_root`.
    pub fn open(
        files: &Files,
        name: &str,
        first_height: Height,
        expected_root: Hash,
    ) -> io::Result<Self> {
        let file = files.open_immutable_file(name)?;
        let (footer, extension, is_opaque): (SegmentFooter, _, _) =
            match files.read_footer(&*file, name, SEGMENT_FORMAT) {
                Ok((footer, extension)) => (footer, Some(extension), false),
                Err(error) if !is_damage(&error) => return Err(error),
                Err(error) => {
                    match ignore_damage(files.read_footer(&*file, name, OPAQUE_FORMAT))? {
                        Some((footer, extension)) => (footer, Some(extension), true),
                        None => {
                            let footer =
                                ignore_damage(files.read_footer(&*file, name, VERSION_1_FORMAT))?;
                            (footer.ok_or(error)?, None, false)
                        }
                    }
                }
            };
        if (footer.first_height, footer.root) != (first_height, expected_root) {
            return Err(create_damage_error(format!("file {name} holds other blocks")));
        }
        Ok(Self { file, footer, extension, directory: None, is_opaque })
    }

    /// Opens a file of the archive, which must hold the blocks at `heights`. Another node has written it.
    pub fn open_archive_file(
        files: &Files,
        file: Arc<dyn DiskFile>,
        heights: RangeInclusive<Height>,
        expected_root: Hash,
    ) -> io::Result<Self> {
        let (footer, extension, directory): (SegmentFooter, _, _) =
            files.read_footer(&*file, "of the archive", ARCHIVE_FILE_FORMAT)?;
        let SegmentFooter { first_height, root, frame_bytes, frame_offsets, block_offsets, .. } =
            &footer;
        let is_valid = (*first_height, *root) == (*heights.start(), expected_root)
            && block_offsets.len() == heights.count() + 1
            && (1..=MAX_ARCHIVE_FRAME_BYTES).contains(frame_bytes)
            && frame_offsets.is_sorted()
            && block_offsets.is_sorted();
        if !is_valid {
            return Err(create_damage_error("the footer of an archive file is invalid"));
        }
        Ok(Self {
            file,
            footer,
            extension: Some(extension),
            directory: Some(directory),
            is_opaque: false,
        })
    }

    /// Returns the file offsets of the frames with `stream_range`.
    pub fn locate_frames(&self, stream_range: Range<u32>) -> Range<u64> {
        let SegmentFooter { frame_bytes, frame_offsets, .. } = &self.footer;
        let get_offset = |index: u32| {
            u64::from(*frame_offsets.get(index as usize).or(frame_offsets.last()).unwrap_or(&0))
        };
        get_offset(stream_range.start / frame_bytes)
            ..get_offset(stream_range.end.div_ceil(*frame_bytes))
    }

    /// Returns the stream offsets of blocks of this segment.
    pub fn locate_blocks(&self, heights: RangeInclusive<Height>) -> Range<u32> {
        let get_offset = |height: Height| {
            self.footer.block_offsets[(height - self.footer.first_height) as usize]
        };
        get_offset(*heights.start())..get_offset(heights.end() + 1)
    }

    /// Returns the stream offsets of the postings at `indexes` in `row`.
    pub fn locate_postings(&self, row: &SlotRangeRow, indexes: Range<u32>) -> Range<u32> {
        let blocks_end = self.footer.block_offsets[self.footer.block_offsets.len() - 1];
        let canonical_size =
            self.extension.as_ref().map_or(blocks_end, |extension| extension.canonical_size);
        let offset = row.postings_offset.wrapping_sub(canonical_size).wrapping_add(blocks_end);
        offset.wrapping_add(indexes.start * POSTING_BYTES)
            ..offset.wrapping_add(indexes.end * POSTING_BYTES)
    }

    /// Returns the stream offsets of all postings.
    pub fn locate_all_postings(&self) -> Range<u32> {
        self.footer.block_offsets[self.footer.block_offsets.len() - 1]..self.footer.nodes_offset
    }

    /// Returns the stream offsets of the Merkle nodes within 64 KiB of the one at `node_index`.
    pub fn locate_nearby_nodes(&self, node_index: u64) -> Range<u32> {
        const DISTANCE_BYTES: u32 = 64 << 10;
        let offset = node_index as u32 * NODE_BYTES;
        let start = self.footer.nodes_offset;
        start + offset.saturating_sub(DISTANCE_BYTES)..start + offset + DISTANCE_BYTES
    }

    /// Returns the rows of `process` in a file of the archive, in slot order.
    pub fn find_process_rows(&self, process: ProcessId) -> io::Result<Vec<SlotRangeRow>> {
        let Some(directory) = &self.directory else { return Ok(Vec::new()) };
        let (mut cursor, mut rows) = (self.create_cursor(), Vec::new());
        for stream_offset in directory.list_candidate_offsets(process) {
            let row = SlotRangeRow::decode(&cursor.read_value(stream_offset)?);
            if row.process > process {
                break;
            }
            rows.extend((row.process == process).then_some(row));
        }
        Ok(rows)
    }

    /// Returns the length of a block of this segment.
    pub fn get_block_length(&self, height: Height) -> usize {
        self.locate_blocks(height..=height).len()
    }

    pub fn create_cursor(&self) -> SegmentCursor<'_> {
        let (record, frame) = (Vec::new(), Vec::new());
        SegmentCursor { segment: self, record, frame, frame_start: 0, position: 0 }
    }

    /// Returns the height of the block at `stream_offset`; after the blocks, the next height.
    pub fn get_height_at(&self, stream_offset: u32) -> Height {
        let block_ends = &self.footer.block_offsets[1..];
        self.footer.first_height + block_ends.partition_point(|&end| end <= stream_offset) as u64
    }

    pub fn get_frame_bytes(&self) -> u32 {
        self.footer.frame_bytes
    }

    /// Returns the bytes of its blocks per posting.
    pub fn get_mean_entry_bytes(&self) -> u32 {
        let blocks_end = self.footer.block_offsets[self.footer.block_offsets.len() - 1];
        blocks_end / (self.footer.nodes_offset.saturating_sub(blocks_end) / POSTING_BYTES).max(1)
    }

    pub fn get_frame_count(&self) -> usize {
        self.footer.frame_offsets.len() - 1
    }

    /// Returns the heights of the blocks with bytes in a frame.
    pub fn get_frame_heights(&self, frame_index: usize) -> Range<Height> {
        let start = frame_index as u32 * self.footer.frame_bytes;
        let end_height = self.get_height_at(start + self.footer.frame_bytes - 1) + 1;
        self.get_height_at(start)..end_height.min(self.get_height_at(u32::MAX))
    }

    /// Checks the checksum of every frame.
    pub fn verify_frames(&self) -> io::Result<()> {
        let mut buffer = Vec::new();
        (0..self.get_frame_count())
            .try_for_each(|index| self.read_frame(index, &mut buffer).map(drop))
    }

    /// Reads a frame into `buffer` and returns its verified, still compressed contents.
    pub fn read_frame<'a>(
        &self,
        frame_index: usize,
        buffer: &'a mut Vec<u8>,
    ) -> io::Result<&'a [u8]> {
        let Some(&[start, end]) = self.footer.frame_offsets.get(frame_index..frame_index + 2)
        else {
            return Err(create_damage_error(format!("segment has no frame {frame_index}")));
        };
        buffer.resize((end - start) as usize, 0);
        self.file.read_at(start.into(), buffer)?;
        parse_record(buffer, compute_frame_salt(&self.footer.root, frame_index))
    }
}

/// A position in a segment's stream. It keeps the last frame that it decompressed.
pub(crate) struct SegmentCursor<'a> {
    segment: &'a Segment,
    record: Vec<u8>,
    frame: Vec<u8>,
    frame_start: usize,
    position: usize,
}

impl SegmentCursor<'_> {
    /// Decodes the value at `stream_offset`.
    fn read_value<T: BorshDeserialize>(&mut self, stream_offset: u32) -> io::Result<T> {
        self.position = stream_offset as usize;
        // Decoding from a slice is faster, and fails only if the value continues in the next frame.
        T::deserialize(&mut self.fill_buffer()?).or_else(|_| T::deserialize_reader(self))
    }

    /// Returns the stream offset of the entry at `index` in `row`.
    pub fn read_posting(&mut self, row: &SlotRangeRow, index: u32) -> io::Result<u32> {
        // A backup can hold the index run of a segment that was rewritten after it was copied.
        if self.segment.is_opaque {
            return Err(create_damage_error("an index run refers to a segment without postings"));
        }
        self.read_value(self.segment.locate_postings(row, index..index + 1).start)
    }

    pub fn read_entry(&mut self, stream_offset: u32) -> io::Result<Entry> {
        match self.segment.extension {
            Some(_) => self.read_value(stream_offset).map(|CompactEntry(entry)| entry),
            None => self.read_value(stream_offset),
        }
    }

    /// Reads at most `max_bytes` of the entry at `stream_offset`. If it is longer, returns the end of
    /// the field that exceeds them, which is normally its payload.
    pub fn find_entry_end(
        &mut self,
        stream_offset: u32,
        max_bytes: u32,
    ) -> io::Result<Option<u32>> {
        self.position = stream_offset as usize;
        let max_position = self.position + max_bytes as usize;
        let mut reader = PrefixReader { cursor: self, max_position, field_end: None };
        let result = CompactEntry::deserialize_reader(&mut reader);
        reader.field_end.map_or(result.map(|_| None), |end| Ok(Some(end as u32)))
    }

    /// Reads a block of this segment.
    pub fn read_block(&mut self, height: Height) -> io::Result<Bytes> {
        let footer = &self.segment.footer;
        let offset = footer.block_offsets[(height - footer.first_height) as usize];
        self.read_bytes(offset, self.segment.get_block_length(height)).map(Bytes::from)
    }

    pub(super) fn read_bytes(&mut self, stream_offset: u32, length: usize) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; length];
        self.position = stream_offset as usize;
        self.read_exact(&mut bytes)?;
        Ok(bytes)
    }

    /// Reads the Merkle node at `node_index`, counted from this segment's first.
    pub fn read_node(&mut self, node_index: u64) -> io::Result<Hash> {
        self.read_value(self.segment.footer.nodes_offset + node_index as u32 * NODE_BYTES)
    }

    /// Returns the stream from the current position to the end of its frame.
    fn fill_buffer(&mut self) -> io::Result<&[u8]> {
        if !(self.frame_start..self.frame_start + self.frame.len()).contains(&self.position) {
            let frame_bytes = self.segment.footer.frame_bytes as usize;
            let frame_index = self.position / frame_bytes;
            let mut frame = std::mem::take(&mut self.frame);
            decompress_into(self.segment.read_frame(frame_index, &mut self.record)?, &mut frame)?;
            if let Some(FooterExtension { dictionary, .. }) = &self.segment.extension {
                self.record.reserve(frame_bytes.saturating_sub(self.record.len()));
                dictionary.restore_values(&frame, &mut self.record)?;
                std::mem::swap(&mut frame, &mut self.record);
            }
            (self.frame, self.frame_start) = (frame, frame_index * frame_bytes);
        }
        Ok(self.frame.get(self.position - self.frame_start..).unwrap_or_default())
    }
}

/// Fails the first read that would pass `max_position`, and notes where it would end.
struct PrefixReader<'a, 'b> {
    cursor: &'a mut SegmentCursor<'b>,
    max_position: usize,
    field_end: Option<usize>,
}

impl Read for PrefixReader<'_, '_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.field_end =
            Some(self.cursor.position + buffer.len()).filter(|end| *end > self.max_position);
        match self.field_end {
            Some(_) => Err(io::ErrorKind::UnexpectedEof.into()),
            None => self.cursor.read(buffer),
        }
    }
}

impl Read for SegmentCursor<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = self.fill_buffer()?.read(buffer)?;
        self.position += length;
        Ok(length)
    }
}
