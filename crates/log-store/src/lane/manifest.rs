//! The list of a lane's segments. Writing it is the commit point of sealing.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::{Range, RangeInclusive};

use borsh::{BorshDeserialize, BorshSerialize};
use veract_protocol::{Hash, Height, LaneId, Term};

use super::manifest_pages::{DESCRIPTORS_PER_PAGE, read_pages, scrub_page, write_page};
use crate::error::{Result, StoreError};
use crate::files::{Files, Format};
use crate::index::SourceId;
use crate::segment::Segment;

const MANIFEST_FORMAT: Format = Format { magic: *b"VRCT-MAN", version: 1 };
/// A number of pages, and a manifest without the descriptors that those hold.
const PAGED_MANIFEST_FORMAT: Format = Format { version: 2, ..MANIFEST_FORMAT };

/// Without a manifest the whole lane has to be fetched again, so it is stored twice.
const COPY_SUFFIXES: [&str; 2] = [".manifest", ".manifest-copy"];
const MANIFEST_DIRECTORY: &str = "manifests";

#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Manifest {
    /// Indexed by segment number.
    pub segments: Vec<SegmentDescriptor>,
    /// The Merkle peaks at the last sealed block.
    pub peaks: Vec<Hash>,
    /// The first height and the term of each run of sealed blocks with one term.
    pub term_starts: Vec<(Height, Term)>,
    /// The total length of the segment files when they were sealed.
    pub stored_bytes: u64,
    pub entry_count: u64,
    /// The pages of `segments` that are durable on the disk from which it was read, or to which it is sealed.
    #[borsh(skip)]
    pub(super) page_count: usize,
}

#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct SegmentDescriptor {
    pub last_height: Height,
    /// The lane's root at `last_height`. It authenticates a repair even if the file is lost.
    pub root: Hash,
}

pub(super) fn get_lane_path(lane: LaneId, name: &str) -> String {
    format!("lane-{lane}/{name}")
}

pub(crate) fn get_segment_name(lane: LaneId, segment_number: u32) -> String {
    get_lane_path(lane, &format!("segments/{segment_number:010}.segment"))
}

/// Returns the lanes that have a manifest file.
pub(crate) fn list_sealed_lanes(files: &Files) -> Result<BTreeSet<LaneId>> {
    let mut lanes = BTreeSet::new();
    for suffix in COPY_SUFFIXES {
        let stems = files.recover_directory(MANIFEST_DIRECTORY, suffix)?;
        lanes.extend(stems.iter().filter_map(|stem| stem.parse().ok()).map(LaneId));
    }
    Ok(lanes)
}

/// Reads all manifests of a store that may be running.
pub(crate) fn read_manifests(files: &Files) -> Result<BTreeMap<LaneId, Manifest>> {
    let names = files.disk.list_files(MANIFEST_DIRECTORY)?;
    let stems = COPY_SUFFIXES
        .iter()
        .flat_map(|suffix| names.iter().filter_map(move |name| name.strip_suffix(suffix)));
    let lanes = BTreeSet::from_iter(stems.filter_map(|stem| stem.parse().ok()).map(LaneId));
    let read_manifest = |lane| match Manifest::read(files, lane)? {
        manifest if manifest.segments.is_empty() => {
            Err(StoreError::DamagedSource { file_name: format!("the manifest of lane {lane}") })
        }
        manifest => Ok((lane, manifest)),
    };
    lanes.into_iter().map(read_manifest).collect()
}

fn get_copy_names(lane: LaneId) -> [String; 2] {
    COPY_SUFFIXES.map(|suffix| format!("{MANIFEST_DIRECTORY}/{lane}{suffix}"))
}

impl Manifest {
    /// Returns the newest intact copy, or an empty manifest.
    pub fn read(files: &Files, lane: LaneId) -> Result<Self> {
        let copies = Self::read_copies(files, lane)?.into_iter().flatten();
        let count_segments =
            |copy: &Self| copy.page_count * DESCRIPTORS_PER_PAGE + copy.segments.len();
        let mut manifest = copies.max_by_key(count_segments).unwrap_or_default();
        let Some(paged) = read_pages(files, lane, manifest.page_count)? else {
            return Ok(Self::default());
        };
        manifest.segments.splice(..0, paged);
        Ok(manifest)
    }

    /// Writes it without pages, so `files` may be of another disk. Every release reads that format.
    pub fn write(&self, files: &Files, lane: LaneId) -> Result<()> {
        get_copy_names(lane)
            .iter()
            .try_for_each(|name| files.write_value(name, MANIFEST_FORMAT, self))
    }

    /// Durably writes the full pages that the lane's own disk lacks. All segments must be committed.
    pub fn write_pages(&mut self, files: &Files, lane: LaneId) -> Result<()> {
        for page in self.segments.chunks_exact(DESCRIPTORS_PER_PAGE).skip(self.page_count) {
            write_page(files, lane, self.page_count, page)?;
            self.page_count += 1;
        }
        Ok(())
    }

    /// Writes all that its pages lack to the lane's own disk.
    pub fn write_tail(&self, files: &Files, lane: LaneId) -> Result<()> {
        if self.page_count == 0 {
            return self.write(files, lane);
        }
        let body = (self.page_count as u64, self.clone_tail());
        get_copy_names(lane)
            .iter()
            .try_for_each(|name| files.write_value(name, PAGED_MANIFEST_FORMAT, &body))
    }

    /// Rewrites the copies if one is unreadable or differs from `self`. Does likewise for one page,
    /// which `cycle` selects.
    pub fn scrub(&self, files: &Files, lane: LaneId, cycle: usize) -> Result<()> {
        let tail = self.clone_tail();
        let is_intact = self.segments.is_empty()
            || match Self::read_copies(&files.bypass_cache(), lane) {
                Err(StoreError::Io { .. }) => false,
                copies => copies?.iter().all(|copy| copy.as_ref() == Some(&tail)),
            };
        if !is_intact {
            self.write_tail(files, lane)?;
        }
        let Some(number) = cycle.checked_rem(self.page_count) else { return Ok(()) };
        scrub_page(
            files,
            lane,
            number,
            &self.segments[number * DESCRIPTORS_PER_PAGE..][..DESCRIPTORS_PER_PAGE],
        )
    }

    /// Whether its parts agree, which those of a peer's manifest need not.
    pub fn is_valid(&self) -> bool {
        let (Self { segments, peaks, term_starts, .. }, last_height) =
            (self, self.get_last_height());
        let heights = [0].into_iter().chain(segments.iter().map(|segment| segment.last_height));
        heights.is_sorted_by(|left, right| left < right)
            && last_height < Height::MAX / 4
            && peaks.len() == last_height.count_ones() as usize
            && term_starts.first().is_some_and(|(height, _)| *height == 1)
            && term_starts.last().is_some_and(|(height, _)| *height <= last_height)
            && term_starts.is_sorted_by(|left, right| left.0 < right.0 && left.1 < right.1)
    }

    /// Returns the lane's root at the last block of a segment.
    pub fn get_root(&self, segment_number: u32) -> Hash {
        self.segments[segment_number as usize].root
    }

    pub fn get_segment_count(&self) -> u32 {
        self.segments.len() as u32
    }

    pub fn get_last_height(&self) -> Height {
        self.segments.last().map_or(0, |segment| segment.last_height)
    }

    /// Returns the number of the segment that holds the sealed block at `height`.
    pub fn find_segment(&self, height: Height) -> u32 {
        self.segments.partition_point(|segment| segment.last_height < height) as u32
    }

    pub fn get_heights(&self, segment_number: u32) -> RangeInclusive<Height> {
        let (earlier, later) = self.segments.split_at(segment_number as usize);
        earlier.last().map_or(0, |segment| segment.last_height) + 1..=later[0].last_height
    }

    /// Returns the heights of the segments `numbers`, of which there is at least one.
    pub fn get_range_heights(&self, numbers: Range<u32>) -> RangeInclusive<Height> {
        *self.get_heights(numbers.start).start()..=*self.get_heights(numbers.end - 1).end()
    }

    /// Identifies the blocks of a segment: the root covers all up to its last, and the first height
    /// selects those that it holds.
    pub fn get_source_id(&self, segment_number: u32) -> SourceId {
        let root = self.segments[segment_number as usize].root;
        u64::from_le_bytes(root.0.as_chunks().0[0]) ^ self.get_heights(segment_number).start()
    }

    pub fn open_segment(&self, files: &Files, lane: LaneId, number: u32) -> io::Result<Segment> {
        let (name, root) = (get_segment_name(lane, number), self.segments[number as usize].root);
        Segment::open(files, &name, *self.get_heights(number).start(), root)
    }

    /// Returns it without the descriptors of its pages.
    fn clone_tail(&self) -> Self {
        Self {
            segments: self.segments[self.page_count * DESCRIPTORS_PER_PAGE..].to_vec(),
            peaks: self.peaks.clone(),
            term_starts: self.term_starts.clone(),
            ..*self
        }
    }

    /// Each copy lacks the descriptors of its pages.
    fn read_copies(files: &Files, lane: LaneId) -> Result<Vec<Option<Self>>> {
        let read_copy = |name: &String| {
            let copy = match files.read_value(name, MANIFEST_FORMAT) {
                Err(StoreError::UnsupportedVersion { .. }) => files
                    .read_value::<(u64, Self)>(name, PAGED_MANIFEST_FORMAT)?
                    .map(|(page_count, tail)| Self { page_count: page_count as usize, ..tail }),
                copy => copy?,
            };
            // An interrupted first seal leaves a copy missing, but never partly written.
            if copy.is_none() && files.disk.open_file(name).is_ok() {
                files.damage_counter.record_damage();
            }
            Ok(copy)
        };
        get_copy_names(lane).iter().map(read_copy).collect()
    }
}
