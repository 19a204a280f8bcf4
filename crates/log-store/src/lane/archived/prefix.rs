//! The record of a lane's deleted segments, and the few Merkle nodes that a node keeps of them.

use std::collections::BTreeMap;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use rangemap::RangeSet;
use veract_protocol::merkle::NodeSource;
use veract_protocol::{Hash, Height, LaneId};

use crate::error::{Result, StoreError};
use crate::files::{Files, Format};
use crate::index::SourceId;
use crate::lane::manifest::{Manifest, get_lane_path};
use crate::lane::tree::ResidentTree;

const PREFIX_FORMAT: Format = Format { magic: *b"VRCT-DEL", version: 1 };
/// A record with kept segments, whose ranges follow the fields of version 1.
const GAPPED_PREFIX_FORMAT: Format = Format { version: 2, ..PREFIX_FORMAT };
const UPPER_NODES_FORMAT: Format = Format { magic: *b"VRCT-UPN", version: 1 };
/// Without this record every deleted segment would be fetched again, so it is stored twice.
const COPY_NAMES: [&str; 2] = ["deleted-segments", "deleted-segments-copy"];
/// The segments whose upper nodes share a file.
pub(super) const SEGMENTS_PER_PAGE: u32 = 128;

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct ArchivedPrefix {
    /// The number after the last segment that was ever deleted.
    pub segment_count: u32,
    pub last_height: Height,
    /// That of the segment before `segment_count`. A lane that has lost its manifest seals other segments.
    pub(super) source_id: SourceId,
    /// The files of the segments from this number on may still exist.
    pub(super) removed_count: u32,
    pub(in crate::lane) deleted_bytes: u64,
    /// At `last_height`, so that no root or proof of a later block needs the archive.
    pub(super) peaks: Vec<Hash>,
    /// Those of the last blocks up to `last_height`, so that the check of a premise does not either.
    pub(super) block_hashes: Vec<Hash>,
    /// The segments below `segment_count` that are not deleted: accepted losses, and those with a
    /// block that the archive lacks.
    #[borsh(skip)]
    pub(super) kept_segments: RangeSet<u32>,
}

impl ArchivedPrefix {
    /// Returns the record of a log that has never had any segment of `manifest` but the last.
    pub fn for_base(manifest: &Manifest, peaks: Vec<Hash>, block_hashes: Vec<Hash>) -> Self {
        let segment_count = manifest.get_segment_count() - 1;
        Self {
            segment_count,
            last_height: *manifest.get_heights(segment_count - 1).end(),
            source_id: manifest.get_source_id(segment_count - 1),
            removed_count: segment_count,
            deleted_bytes: manifest.stored_bytes,
            peaks,
            block_hashes,
            kept_segments: RangeSet::new(),
        }
    }

    pub fn is_deleted(&self, number: u32) -> bool {
        number < self.segment_count && !self.kept_segments.contains(&number)
    }

    /// Returns the numbers of the deleted segments, in rising order.
    pub fn list_deleted_ranges(&self) -> Vec<Range<u32>> {
        self.kept_segments.gaps(&(0..self.segment_count)).collect()
    }

    /// Returns the number after the last deleted segment, or 0.
    pub fn find_deleted_end(&self) -> u32 {
        let kept = self.segment_count.checked_sub(1).and_then(|last| self.kept_segments.get(&last));
        kept.map_or(self.segment_count, |numbers| numbers.start)
    }

    /// It orders the copies. So a deletion counts once the first copy has it, and a loss once both do.
    pub fn count_deleted(&self) -> usize {
        self.list_deleted_ranges().iter().map(Range::len).sum()
    }

    /// Returns the first segment from `number` on that is not deleted.
    pub fn skip_deleted(&self, number: u32) -> u32 {
        let kept = self.kept_segments.iter().find(|numbers| numbers.end > number);
        kept.map_or(self.segment_count, |numbers| numbers.start).max(number)
    }

    /// Returns the latest intact copy that belongs to `manifest`, or an empty prefix.
    pub fn read(files: &Files, lane: LaneId, manifest: &Manifest) -> Result<Self> {
        let is_current = |copy: &Self| {
            (1..=manifest.get_segment_count()).contains(&copy.segment_count)
                && manifest.get_source_id(copy.segment_count - 1) == copy.source_id
        };
        let mut copies = Vec::new();
        for name in COPY_NAMES {
            copies.extend(Self::read_copy(files, &get_lane_path(lane, name))?.filter(is_current));
        }
        Ok(copies.into_iter().max_by_key(Self::count_deleted).unwrap_or_default())
    }

    /// Like [`Self::read`], for a store that may be running.
    pub fn read_latest(files: &Files, lane: LaneId) -> Result<Self> {
        Self::read(files, lane, &Manifest::read(files, lane)?)
    }

    fn read_copy(files: &Files, name: &str) -> Result<Option<Self>> {
        let bytes = files.read_bytes(name)?;
        match files.parse_envelope(name, PREFIX_FORMAT, &bytes) {
            Err(StoreError::UnsupportedVersion { .. }) => {
                let copy = files.parse_envelope(name, GAPPED_PREFIX_FORMAT, &bytes)?;
                Ok(copy.map(|(prefix, kept): (Self, Vec<Range<u32>>)| Self {
                    kept_segments: RangeSet::from_iter(kept),
                    ..prefix
                }))
            }
            result => result,
        }
    }

    pub(in crate::lane) fn write(&self, files: &Files, lane: LaneId) -> Result<()> {
        let kept = Vec::from_iter(self.kept_segments.iter().cloned());
        COPY_NAMES.map(|name| get_lane_path(lane, name)).iter().try_for_each(|name| {
            match kept.is_empty() {
                true => files.write_value(name, PREFIX_FORMAT, self),
                false => files.write_value(name, GAPPED_PREFIX_FORMAT, (self, &kept)),
            }
        })
    }

    pub(super) fn remove(files: &Files, lane: LaneId) -> Result<()> {
        Ok(COPY_NAMES
            .iter()
            .try_for_each(|name| files.disk.remove_file(&get_lane_path(lane, name)))?)
    }

    /// Rewrites the copies if one is unreadable or earlier.
    pub(super) fn scrub(&self, files: &Files, lane: LaneId) -> Result<()> {
        let is_intact = |name: &&str| {
            let copy = Self::read_copy(&files.bypass_cache(), &get_lane_path(lane, name));
            matches!(copy, Ok(Some(copy)) if copy.count_deleted() == self.count_deleted())
        };
        if self.segment_count == 0 || COPY_NAMES.iter().all(is_intact) {
            Ok(())
        } else {
            self.write(files, lane)
        }
    }

    pub(super) fn get_node(&self, level: u32, index: u64) -> Option<Hash> {
        let first_index = self.last_height - self.block_hashes.len() as u64;
        let leaf = index.checked_sub(first_index).filter(|_| level == 0);
        let leaf = leaf.and_then(|index| self.block_hashes.get(index as usize).copied());
        leaf.or_else(|| {
            ResidentTree::new(self.last_height, self.peaks.clone()).get_node(level, index).ok()
        })
    }
}

/// The nodes that cover at least an eighth of a segment. With them, the proof of an archived block
/// needs only its own file and the adjacent ones. They are a cache of what the archive has.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(super) struct UpperNodes {
    /// By node number, for each segment by its id.
    pub segments: BTreeMap<SourceId, BTreeMap<u64, Hash>>,
}

impl UpperNodes {
    pub fn get_min_level(block_count: u64) -> u32 {
        block_count.ilog2().saturating_sub(2)
    }

    /// Returns the page with the segment `number`. It is empty if its file is missing or damaged.
    pub fn read(files: &Files, lane: LaneId, number: u32) -> Result<Self> {
        Ok(files.read_value(&get_page_name(lane, number), UPPER_NODES_FORMAT)?.unwrap_or_default())
    }

    pub fn write(&self, files: &Files, lane: LaneId, number: u32) -> Result<()> {
        files.write_value(&get_page_name(lane, number), UPPER_NODES_FORMAT, self)
    }
}

fn get_page_name(lane: LaneId, segment_number: u32) -> String {
    get_lane_path(lane, &format!("upper-nodes/{:08}.nodes", segment_number / SEGMENTS_PER_PAGE))
}
