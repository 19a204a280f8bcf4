//! Reading blocks by height, and access to sealed segments.

use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use veract_protocol::{HashedBlock, Height, LaneId};

use super::LaneLog;
use super::manifest::Manifest;
use super::recent_blocks::get_cache_weight;
use crate::error::{Result, StoreError, create_damage_error, ignore_damage, is_unreadable};
use crate::files::Files;
use crate::segment::Segment;

impl LaneLog {
    /// Returns the encoded block at `height`. Blocking.
    pub fn read_block_bytes(&self, height: Height) -> Result<Bytes> {
        Ok(self.read_block_run(height..=height, 0)?.remove(0))
    }

    /// Returns the encoded blocks at `heights`, until they have `max_bytes`, or their segment or the
    /// log ends. An unreadable block is an error only if it is the first. Blocking.
    pub fn read_block_run(
        &self,
        heights: RangeInclusive<Height>,
        max_bytes: usize,
    ) -> Result<Vec<Bytes>> {
        let (first_height, last_height) = heights.into_inner();
        let (mut blocks, mut byte_count) = (Vec::new(), 0);
        let mut add_block = |bytes: Bytes| {
            byte_count += bytes.len();
            blocks.push(bytes);
            byte_count < max_bytes && first_height + (blocks.len() as Height) <= last_height
        };
        let state = self.0.state.read();
        state.check_height(first_height)?;
        if let Some(index) = first_height.checked_sub(state.manifest.get_last_height() + 1) {
            let mut indexes = index as usize..state.tail.get_block_count();
            indexes.all(|index| add_block(state.tail.get_block(index).bytes.clone()));
            return Ok(blocks);
        }
        let segment_number = state.manifest.find_segment(first_height);
        let mut heights = first_height..=*state.manifest.get_heights(segment_number).end();
        drop(state);
        if self.is_segment_deleted(segment_number) {
            return self
                .read_archived_blocks(first_height..=last_height.min(*heights.end()), max_bytes);
        }
        if let Some(block) = self.find_salvaged_block(first_height) {
            return Ok(vec![block.bytes.clone()]);
        }
        let result = self.read_segment(segment_number, |segment| {
            let mut cursor = segment.create_cursor();
            while let Some(height) = heights.next()
                && add_block(cursor.read_block(height)?)
            {}
            Ok(())
        });
        if blocks.is_empty() { result.map(|()| blocks) } else { Ok(blocks) }
    }

    /// Returns the block at `height`. Blocking.
    pub fn read_block(&self, height: Height) -> Result<Arc<HashedBlock>> {
        if let Some(block) = self.get_cached_block(height) {
            return Ok(block);
        }
        let load_block = || -> Result<_> {
            let block = HashedBlock::decode(self.read_block_bytes(height)?);
            let block = block.map_err(create_damage_error)?;
            let weight = get_cache_weight(&block);
            Ok((Arc::new(block), weight))
        };
        if height > self.get_committed_height() {
            return Ok(load_block()?.0);
        }
        self.0.shared.decoded_blocks.get_or_load((self.0.id, height), load_block)
    }

    /// Runs `read` on a sealed segment. Damage is recorded and becomes [`StoreError::Corrupt`].
    pub(super) fn read_segment<T>(
        &self,
        segment_number: u32,
        read: impl FnOnce(&Segment) -> io::Result<T>,
    ) -> Result<T> {
        // The scrub notices if such a file returns.
        if self.is_segment_lost(segment_number) {
            let heights = self.get_manifest().get_heights(segment_number);
            return Err(StoreError::Corrupt { lane: self.0.id, heights });
        }
        match self.get_segment(segment_number).and_then(|segment| read(&segment)) {
            Err(error) if is_unreadable(&error) => Err(self.report_damage(segment_number, &error)),
            result => Ok(result?),
        }
    }

    pub(super) fn get_segment(&self, segment_number: u32) -> io::Result<Arc<Segment>> {
        let key = (self.0.id, segment_number, self.0.segment_generation.load(Ordering::Acquire));
        let open_segment = || Ok((Arc::new(self.open_segment(segment_number)?), 1));
        self.0.shared.open_segments.get_or_load(key, open_segment)
    }

    /// Closes the files of deleted and replaced segments, which would keep their disk space.
    pub(super) fn close_stale_segments(&self) {
        let prefix = self.get_archived_prefix();
        let current_generation = self.0.segment_generation.load(Ordering::Acquire);
        self.0.shared.open_segments.retain(|&(lane, number, generation)| {
            lane != self.0.id || (!prefix.is_deleted(number) && generation == current_generation)
        });
    }

    /// Opens a segment's file anew, so that a deleted or replaced file is noticed.
    pub(super) fn open_segment(&self, segment_number: u32) -> io::Result<Segment> {
        self.get_manifest().open_segment(&self.0.shared.files, self.0.id, segment_number)
    }
}

/// Passes to `visit` the readable blocks of the last segments of `lane`, about `max_bytes` in all.
pub(crate) fn scan_recent_segments(
    files: &Files,
    lane: LaneId,
    max_bytes: usize,
    visit: &mut dyn FnMut(&[u8]),
) -> Result<()> {
    let (manifest, mut scanned_bytes) = (Manifest::read(files, lane)?, 0);
    for number in (0..manifest.get_segment_count()).rev() {
        if scanned_bytes >= max_bytes {
            break;
        }
        let Some(segment) = ignore_damage(manifest.open_segment(files, lane, number))? else {
            continue;
        };
        let mut cursor = segment.create_cursor();
        for height in manifest.get_heights(number) {
            let block = ignore_damage(cursor.read_block(height))?.unwrap_or_default();
            scanned_bytes += block.len();
            visit(&block);
        }
    }
    Ok(())
}
