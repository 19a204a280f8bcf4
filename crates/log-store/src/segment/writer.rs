//! Builds a segment file and its index run from blocks.

use std::io;
use std::sync::Arc;

use veract_protocol::{Hash, prefetch_value};

use super::dictionary::{Dictionary, Substitution};
use super::indexed_block::IndexedEntry;
use super::process_directory::ProcessDirectory;
use super::tables::{
    MESSAGE_TABLE, PROCESS_TABLE, RECORD_TABLE, SlotRangeRow, encode_message_row,
    encode_record_row, pack_message_row,
};
use super::{
    ARCHIVE_FILE_FORMAT, FooterExtension, IndexedBlock, OPAQUE_FORMAT, POSTING_BYTES,
    SEGMENT_FORMAT, Segment, SegmentFooter, compute_frame_salt,
};
use crate::StoreOptions;
use crate::checksum::append_record;
use crate::compression::compress_into;
use crate::error::create_damage_error;
use crate::files::FileWriter;
use crate::index::RunWriter;

/// Sorted entries are scattered in memory, so each is prefetched this many entries ahead.
const PREFETCH_DISTANCE: usize = 16;

/// The layout of one segment's stream.
pub(crate) struct SegmentBuilder<'a> {
    blocks: &'a [Arc<IndexedBlock>],
    block_offsets: Vec<u32>,
    canonical_size: u32,
    postings: Vec<u8>,
    slot_ranges: Vec<SlotRangeRow>,
}

impl<'a> SegmentBuilder<'a> {
    /// `blocks` is not empty and has consecutive heights.
    pub fn new(segment_number: u32, blocks: &'a [Arc<IndexedBlock>]) -> Self {
        let (mut block_offsets, mut blocks_end, mut canonical_size) = (vec![0], 0, 0_u32);
        for block in blocks {
            blocks_end += block.bytes.len() as u32;
            block_offsets.push(blocks_end);
            canonical_size = canonical_size.wrapping_add(block.canonical_size);
        }
        let entries = sort_entries(blocks, &block_offsets);
        let mut postings = Vec::with_capacity(entries.len() * POSTING_BYTES as usize);
        let mut slot_ranges: Vec<SlotRangeRow> =
            Vec::with_capacity(entries.chunk_by(|left, right| left.0 == right.0).count());
        for (index, &(_, stream_offset, entry)) in entries.iter().enumerate() {
            if let Some(&(_, _, later_entry)) = entries.get(index + PREFETCH_DISTANCE) {
                prefetch_value(later_entry);
            }
            match slot_ranges.last_mut() {
                Some(row)
                    if row.process == entry.process
                        && row.last_slot.checked_add(1) == Some(entry.slot) =>
                {
                    row.last_slot += 1;
                    row.slot_count += 1;
                }
                _ => slot_ranges.push(SlotRangeRow {
                    process: entry.process,
                    last_slot: entry.slot,
                    slot_count: 1,
                    segment_number,
                    postings_offset: canonical_size.wrapping_add(postings.len() as u32),
                }),
            }
            postings.extend_from_slice(&stream_offset.to_le_bytes());
        }
        Self { blocks, block_offsets, canonical_size, postings, slot_ranges }
    }

    /// Whether a block is opaque, so that the segment gets no index run.
    pub fn is_opaque(&self) -> bool {
        self.blocks.iter().any(|block| block.is_opaque)
    }

    /// Commits the segment and returns its length. `nodes` and `root` are from the lane's tree.
    pub fn write_segment(
        &self,
        file: FileWriter,
        options: &StoreOptions,
        nodes: &[Hash],
        root: Hash,
    ) -> io::Result<u64> {
        let (file, footer) = self.write_stream(file, options, nodes, root, &[])?;
        file.commit_with_footer(
            if self.is_opaque() { OPAQUE_FORMAT } else { SEGMENT_FORMAT },
            footer,
        )
    }

    /// Like [`Self::write_segment`], with a process directory.
    pub fn write_archive_file(
        &self,
        file: FileWriter,
        options: &StoreOptions,
        nodes: &[Hash],
        root: Hash,
    ) -> io::Result<u64> {
        let (rows, directory) = self.build_directory(nodes);
        let (file, footer) = self.write_stream(file, options, nodes, root, &rows)?;
        file.commit_with_footer(ARCHIVE_FILE_FORMAT, (footer, directory))
    }

    /// Checks that all but the blocks of the archive file `segment` is what this builder would write.
    pub fn check_archive_file(&self, segment: &Segment, nodes: &[Hash]) -> io::Result<()> {
        let (rows, directory) = self.build_directory(nodes);
        let expected =
            [&self.postings[..], &Vec::from_iter(nodes.iter().flat_map(|node| node.0)), &rows]
                .concat();
        let blocks_end = self.block_offsets[self.blocks.len()];
        let is_equal = segment.footer.block_offsets == self.block_offsets
            && segment.footer.nodes_offset == self.get_nodes_offset()
            && segment
                .extension
                .as_ref()
                .is_some_and(|other| other.canonical_size == self.canonical_size)
            && segment.directory == Some(directory)
            && segment.create_cursor().read_bytes(blocks_end, expected.len())? == expected;
        is_equal.then_some(()).ok_or_else(|| {
            create_damage_error("an archive file has other postings, nodes or rows than its blocks")
        })
    }

    fn get_nodes_offset(&self) -> u32 {
        self.block_offsets[self.blocks.len()] + self.postings.len() as u32
    }

    fn build_directory(&self, nodes: &[Hash]) -> (Vec<u8>, ProcessDirectory) {
        let offset = self.get_nodes_offset() + size_of_val(nodes) as u32;
        let rows = self.slot_ranges.iter().flat_map(SlotRangeRow::encode).collect();
        (rows, ProcessDirectory::new(offset, &self.slot_ranges))
    }

    /// Writes the frames of a stream that ends with `suffix`, and returns the footer.
    fn write_stream(
        &self,
        file: FileWriter,
        options: &StoreOptions,
        nodes: &[Hash],
        root: Hash,
        suffix: &[u8],
    ) -> io::Result<(FileWriter, (SegmentFooter, FooterExtension))> {
        let dictionary = Dictionary::new(self.blocks);
        let mut stream = FrameWriter {
            file,
            options,
            root,
            substitution: Substitution::new(&dictionary),
            frame: Vec::new(),
            replaced_frame: Vec::new(),
            offsets: vec![0],
        };
        self.blocks.iter().try_for_each(|block| stream.append(&block.bytes))?;
        stream.append(&self.postings)?;
        nodes.iter().try_for_each(|node| stream.append(&node.0))?;
        stream.append(suffix)?;
        stream.flush_frame()?;
        let footer = SegmentFooter {
            first_height: self.blocks[0].height,
            root,
            frame_bytes: options.frame_bytes as u32,
            frame_offsets: stream.offsets,
            block_offsets: self.block_offsets.clone(),
            nodes_offset: self.get_nodes_offset(),
        };
        let file = stream.file;
        let extension = FooterExtension { canonical_size: self.canonical_size, dictionary };
        Ok((file, (footer, extension)))
    }

    /// Writes the segment's rows of the three index tables.
    pub fn write_tables(&self, writer: &mut RunWriter) -> io::Result<()> {
        let mut message_rows = Vec::with_capacity(self.postings.len() / POSTING_BYTES as usize);
        let mut record_rows = Vec::new();
        for block in self.blocks {
            let prefixes = block.entries.iter().map(|entry| entry.message_prefix);
            message_rows.extend(prefixes.map(|prefix| pack_message_row(prefix, block.height)));
            let keys = block.record_keys.iter();
            record_rows.extend(keys.map(|key| encode_record_row(key, block.height)));
        }
        message_rows.sort_unstable();
        record_rows.sort_unstable();
        record_rows.dedup();
        writer.write_table(PROCESS_TABLE, self.slot_ranges.iter().map(SlotRangeRow::encode))?;
        writer.write_table(MESSAGE_TABLE, message_rows.into_iter().map(encode_message_row))?;
        writer.write_table(RECORD_TABLE, record_rows)
    }
}

/// Returns each entry with its process id prefix and stream offset, ordered by process and offset.
fn sort_entries<'a>(
    blocks: &'a [Arc<IndexedBlock>],
    block_offsets: &[u32],
) -> Vec<(u64, u32, &'a IndexedEntry)> {
    let mut entries = Vec::with_capacity(blocks.iter().map(|block| block.entries.len()).sum());
    for (block, block_offset) in blocks.iter().zip(block_offsets) {
        entries.extend(block.entries.iter().map(|entry| {
            let prefix = u64::from_be_bytes(entry.process.0.as_chunks().0[0]);
            (prefix, block_offset + entry.offset, entry)
        }));
    }
    entries.sort_by_key(|(prefix, ..)| *prefix);
    for group in entries.chunk_by_mut(|left, right| left.0 == right.0) {
        if group.iter().any(|(_, _, entry)| entry.process != group[0].2.process) {
            group.sort_by_key(|(_, _, entry)| entry.process);
        }
    }
    entries
}

struct FrameWriter<'a> {
    file: FileWriter,
    options: &'a StoreOptions,
    root: Hash,
    substitution: Substitution<'a>,
    frame: Vec<u8>,
    replaced_frame: Vec<u8>,
    offsets: Vec<u32>,
}

impl FrameWriter<'_> {
    fn append(&mut self, mut bytes: &[u8]) -> io::Result<()> {
        while !bytes.is_empty() {
            if self.frame.len() == self.options.frame_bytes {
                self.flush_frame()?;
            }
            let length = bytes.len().min(self.options.frame_bytes - self.frame.len());
            self.frame.extend_from_slice(&bytes[..length]);
            bytes = &bytes[length..];
        }
        Ok(())
    }

    fn flush_frame(&mut self) -> io::Result<()> {
        let salt = compute_frame_salt(&self.root, self.offsets.len() - 1);
        let compression = self.options.compression;
        self.substitution.replace_values(&self.frame, &mut self.replaced_frame)?;
        self.file.append_with(|output| {
            append_record(output, salt, |output| {
                compress_into(compression, &self.replaced_frame, output)
            })
        })?;
        self.frame.clear();
        self.offsets.push(self.file.get_offset() as u32);
        Ok(())
    }
}
