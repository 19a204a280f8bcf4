//! The list of a lane's segments. Writing it is the commit point of sealing.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use veract_protocol::{Hash, Height, LaneId, Term};

use crate::error::{Result, StoreError};
use crate::files::{Files, Format};
use crate::index::SourceId;
use crate::segment::Segment;

const MANIFEST_FORMAT: Format = Format { magic: *b"VRCT-MAN", version: 1 };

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
        Ok(copies.max_by_key(|copy| copy.segments.len()).unwrap_or_default())
    }

    pub fn write(&self, files: &Files, lane: LaneId) -> Result<()> {
        get_copy_names(lane)
            .iter()
            .try_for_each(|name| files.write_value(name, MANIFEST_FORMAT, self))
    }

    /// Rewrites the copies if one is unreadable or differs from `self`.
    pub fn scrub(&self, files: &Files, lane: LaneId) -> Result<()> {
        let is_intact = self.segments.is_empty()
            || match Self::read_copies(&files.bypass_cache(), lane) {
                Err(StoreError::Io { .. }) => false,
                copies => copies?.iter().all(|copy| copy.as_ref() == Some(self)),
            };
        if is_intact { Ok(()) } else { self.write(files, lane) }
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

    fn read_copies(files: &Files, lane: LaneId) -> Result<Vec<Option<Self>>> {
        let read_copy = |name: &String| {
            let copy = files.read_value(name, MANIFEST_FORMAT)?;
            // An interrupted first seal leaves a copy missing, but never partly written.
            if copy.is_none() && files.disk.open_file(name).is_ok() {
                files.damage_counter.record_damage();
            }
            Ok(copy)
        };
        get_copy_names(lane).iter().map(read_copy).collect()
    }
}
