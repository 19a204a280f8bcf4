//! Moves a log past blocks that no peer can send, because their loss was accepted.
//!
//! The log takes a peer's list of segments, and the snapshot at their end. It then resembles one whose
//! volume is lost, and [`LaneLog::repair`] fills the segments that still exist.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use veract_protocol::admission::{LaneRow, RowKey};
use veract_protocol::{Hash, Height, Term};

use super::LaneLog;
use super::manifest::{Manifest, SegmentDescriptor};
use super::proofs::StoredTree;
use super::repair::SegmentDamage;
use super::row_files::RowFileWriter;
use super::tree::{NodePosition, get_peaks, list_peak_positions};
use crate::error::{Result, StoreError};

/// A committed prefix of a lane without its blocks.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct LaneOutline {
    manifest: Manifest,
    /// For each segment of `manifest`, whether its loss was accepted.
    are_lost: Vec<bool>,
    /// Merkle nodes of the lost segments.
    retained_nodes: BTreeMap<NodePosition, Hash>,
    /// The blocks of the lost segments that survive. They may exist nowhere else, so no follower is ready without them.
    salvaged_blocks: Vec<Bytes>,
    /// The roots of the archive's files that were given up.
    lost_file_roots: BTreeSet<Hash>,
    /// The state after the last block.
    snapshot: Option<Bytes>,
    /// The rows that `snapshot` omits, in ascending order.
    rows: Vec<LaneRow>,
}

impl LaneOutline {
    pub fn get_height(&self) -> Height {
        self.manifest.get_last_height()
    }

    pub fn has_snapshot(&self) -> bool {
        self.snapshot.is_some()
    }

    /// Whether its parts agree, which those of a decoded outline need not.
    pub fn is_valid(&self) -> bool {
        self.manifest.is_valid() && self.manifest.segments.len() == self.are_lost.len()
    }
}

impl LaneLog {
    /// Returns the outline up to the snapshot, or without one up to the committed height. It is `None`
    /// unless it covers every accepted loss. Blocking.
    pub fn read_outline(&self) -> Result<Option<LaneOutline>> {
        // The snapshot of an opaque lane is from an earlier time.
        let stored = if self.is_indexed() { self.read_stored_snapshot()? } else { None };
        let height = stored.as_ref().map_or(self.get_committed_height(), |stored| stored.height);
        if height < self.get_loss_horizon().max(1) {
            return Ok(None);
        }
        let manifest = self.describe_prefix(height)?;
        let are_lost = (0..manifest.get_segment_count()).map(|number| self.is_segment_lost(number));
        // The follower may already have the salvaged blocks, so no repair would bring it their nodes.
        let mut retained_nodes = BTreeMap::from_iter(self.list_salvaged_nodes());
        retained_nodes.extend(self.0.retained_nodes.lock().clone());
        let rows = stored.iter().flat_map(|stored| stored.row_files.scan_rows(0, RowKey::MIN));
        let rows = (rows.collect::<Result<_, _>>()).map_err(StoreError::from_cause)?;
        let (are_lost, snapshot) = (are_lost.collect(), stored.map(|stored| stored.bytes));
        let salvaged_blocks =
            self.list_salvaged_blocks().iter().map(|block| block.bytes.clone()).collect();
        let lost_file_roots = self.0.saved_losses.lock().file_roots.clone();
        Ok(Some(LaneOutline {
            are_lost,
            manifest,
            retained_nodes,
            salvaged_blocks,
            lost_file_roots,
            snapshot,
            rows,
        }))
    }

    /// Returns the manifest of a log with the committed blocks up to `height`, all sealed. Blocking.
    pub(super) fn describe_prefix(&self, height: Height) -> Result<Manifest> {
        let mut manifest = Manifest::clone(&self.get_manifest());
        manifest.segments.retain(|segment| segment.last_height < height);
        manifest
            .segments
            .push(SegmentDescriptor { last_height: height, root: self.get_root(height)? });
        manifest.peaks = get_peaks(&StoredTree(self), height)?;
        manifest.term_starts = self.0.state.read().get_term_starts(height).to_vec();
        Ok(manifest)
    }

    /// Returns the number of blocks that this log has in common with `outline`. A height has one
    /// block in each term, and that block determines all earlier ones.
    pub fn find_shared_height(&self, outline: &LaneOutline) -> Height {
        let mut end_height = outline.get_height();
        for &(first_height, term) in outline.manifest.term_starts.iter().rev() {
            let height =
                self.find_height_before_term(Term(term.0.saturating_add(1))).min(end_height);
            if height >= first_height && self.get_term(height) == Some(term) {
                return height;
            }
            end_height = first_height - 1;
        }
        0
    }

    /// Durably extends the log to the end of the valid `outline`, and takes its snapshot. It keeps
    /// all blocks that the two share, since it may have the only copy. No other thread may append or
    /// truncate meanwhile. Blocking.
    pub fn install_outline(&self, outline: LaneOutline) -> Result<()> {
        let _guards = (self.0.maintenance.lock(), self.0.snapshot_lock.lock());
        let (lane, files) = (self.0.id, &self.0.shared.files);
        let (shared_height, height) = (self.find_shared_height(&outline), outline.get_height());
        if shared_height == height {
            self.set_committed_height(height);
            return self.write_outline_snapshot(&outline);
        }
        if shared_height < self.get_committed_height() {
            return Err(StoreError::RepairMismatch { lane, heights: shared_height + 1..=height });
        }
        self.truncate_after(shared_height);
        self.set_committed_height(shared_height);
        while self.get_manifest().get_last_height() < shared_height {
            self.seal_segment()?;
        }

        let mut manifest = outline.manifest.clone();
        let added = manifest.segments.iter().copied().zip(outline.are_lost.iter().copied());
        let (added, are_lost): (Vec<_>, Vec<_>) =
            added.filter(|(segment, _)| segment.last_height > shared_height).unzip();
        let own_manifest = self.get_manifest();
        manifest.segments = [own_manifest.segments.clone(), added].concat();
        manifest.page_count = 0;
        let (mut damages, mut losses) = (BTreeMap::new(), self.build_loss_record());
        for (number, is_lost) in (own_manifest.get_segment_count()..).zip(are_lost) {
            damages.insert(
                number,
                SegmentDamage::for_missing_file(manifest.get_heights(number), is_lost),
            );
            losses.segments.extend(is_lost.then(|| manifest.get_source_id(number)));
        }
        losses.file_roots.extend(&outline.lost_file_roots);
        losses.nodes.extend(&outline.retained_nodes);
        losses.nodes.extend(list_peak_positions(height).zip(manifest.peaks.clone()));

        // The manifest is the commit point. Until then, a start ignores the other files.
        losses.write(files, lane)?;
        self.extend_saved_salvage(outline.salvaged_blocks.iter().cloned())?;
        self.write_outline_snapshot(&outline)?;
        self.0.shared.wal.sync()?;
        manifest.write(files, lane)?;
        *self.0.retained_nodes.lock() = losses.nodes.clone();
        *self.0.saved_losses.lock() = losses;
        self.0.state.write().extend_manifest(manifest);
        self.0.damaged_segments.lock().append(&mut damages);
        tracing::warn!(%lane, shared_height, height, "continuing after an accepted loss of blocks");
        self.add_salvaged_blocks(outline.salvaged_blocks)
    }

    /// The caller holds `snapshot_lock`.
    fn write_outline_snapshot(&self, outline: &LaneOutline) -> Result<()> {
        let LaneOutline { manifest, snapshot, rows, .. } = outline;
        let Some(bytes) = snapshot else { return Ok(()) };
        let root = manifest.segments[manifest.segments.len() - 1].root;
        let mut writer = RowFileWriter::new(self);
        rows.iter().try_for_each(|row| writer.append_row(row))?;
        self.write_snapshot_file(outline.get_height(), root, bytes, &writer.commit()?)
    }
}
