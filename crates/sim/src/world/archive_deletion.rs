//! What must hold when a node deletes blocks, and for its later reads of them.

use std::sync::Arc;

use veract_log_store::{HeightSet, LaneLog, StoreError, StoreImage};
use veract_protocol::{Height, LaneId, MILLISECOND, NodeId, SECOND};

use super::World;

/// A disk that was damaged this recently may have answered the query of a deletion before.
const QUERY_LIFETIME: u64 = 4 * SECOND;
pub(super) const READ_TIMEOUT: u64 = 120 * SECOND;

impl World {
    /// Returns 0 while the node is down.
    pub fn get_deleted_height(&self, node: NodeId, lane: LaneId) -> Height {
        self.open_lane_log(node, lane).map_or(0, |log| log.get_deleted_height())
    }

    /// Returns none while the node is down.
    pub fn get_deleted_heights(&self, node: NodeId, lane: LaneId) -> HeightSet {
        self.open_lane_log(node, lane).map(|log| log.get_deleted_heights()).unwrap_or_default()
    }

    /// Returns `None` while the node is down.
    pub fn open_lane_log(&self, node: NodeId, lane: LaneId) -> Option<LaneLog> {
        Some(self.nodes[&node].process.as_ref()?.store.as_ref()?.open_lane(lane))
    }

    /// Applies to the nodes that start from now on.
    pub fn set_archive_delay(&mut self, delay: Option<u64>) {
        self.layout.archive.as_mut().expect("the layout has an archive").delay = delay;
    }

    /// Applies to the nodes that start from now on.
    pub fn set_min_archive_tier_size(&mut self, node_count: usize) {
        self.layout.archive.as_mut().expect("the layout has an archive").min_tier_size = node_count;
    }

    pub fn open_image(&self, node: NodeId) -> StoreImage {
        let (disk, network_id) =
            (self.nodes[&node].disk.clone(), self.oracle.registry().network_id());
        StoreImage::open(Arc::new(disk), network_id).expect("the disk is intact")
    }

    /// Requires that the erasure of any minority would lose no block that `node` has just deleted.
    pub(super) fn check_deletion(&mut self, node: NodeId) {
        let registry = self.oracle.registry().clone();
        let last_cut =
            self.oracle.get_lane_blocks(LaneId::CUTS).last().expect("a cut has the records");
        let membership = last_cut.metadata.membership as usize;
        // The node may not have learned of the last change yet.
        let sets =
            &registry.get_replica_sets(LaneId::CUTS)[membership.saturating_sub(1)..=membership];
        for lane in registry.parameters().lanes() {
            let mut unchecked = self.get_deleted_heights(node, lane);
            self.archive.all_deleted_heights.entry(lane).or_default().extend(unchecked.clone());
            let previous = self.archive.deleted_heights.insert((node, lane), unchecked.clone());
            previous.into_iter().flatten().for_each(|heights| unchecked.remove(heights));
            while let Some(height) = unchecked.first().map(|heights| *heights.start()) {
                let versions =
                    self.archive.complete_versions.values().chain(&self.archive.replaced_versions);
                let mut versions = versions.filter(|version| {
                    version.file.lane == lane
                        && (version.file.first_height..=version.file.last_height).contains(&height)
                });
                let redundant = versions.find(|version| {
                    let is_holder = |id: &&NodeId| {
                        self.nodes[id]
                            .damaged_at
                            .is_some_and(|time| self.now < time + QUERY_LIFETIME)
                            || self.read_fragment(**id, version).is_some()
                    };
                    let data_count = usize::from(version.layout.data_count);
                    sets.iter().any(|set| {
                        set.iter().filter(is_holder).count() >= data_count + set.len() / 2
                    })
                });
                let Some(version) = redundant else {
                    panic!(
                        "P1: node {node} has deleted block {height} of lane {lane}, which some majority cannot reconstruct"
                    )
                };
                unchecked.remove(height..=version.file.last_height);
            }
        }
    }

    /// Requires that `node` has lost its disk, and that its base skips only complete files.
    pub(super) fn check_base(&mut self, node: NodeId) {
        self.check_empty_disk(node);
        for lane in self.oracle.registry().parameters().lanes() {
            let height = self.get_deleted_height(node, lane);
            self.archive.deleted_heights.insert((node, lane), self.get_deleted_heights(node, lane));
            self.archive.base_heights.insert((node, lane), height);
            let files = self.archive.complete_versions.values().map(|version| version.file);
            let files = files.filter(|file| file.lane == lane);
            let archived =
                HeightSet::from_iter(files.map(|file| file.first_height..=file.last_height));
            assert!(
                height == 0 || archived.gaps(&(1..=height)).next().is_none(),
                "P1: the base of node {node} skips block {height} of lane {lane}, which is not archived"
            );
        }
    }

    fn check_empty_disk(&self, node: NodeId) {
        let is_added = usize::from(node.0) >= self.oracle.registry().genesis().nodes.len();
        assert!(
            is_added || self.nodes[&node].damaged_at.is_some(),
            "P1: node {node} has discarded blocks of an intact disk"
        );
    }

    /// Requires that `node` has lost its disk, and that some node has deleted what it has just discarded.
    pub(super) fn check_discard(&mut self, node: NodeId) {
        self.check_empty_disk(node);
        for lane in self.oracle.registry().parameters().lanes() {
            let mut heights = self.get_deleted_heights(node, lane);
            self.archive.deleted_heights.insert((node, lane), heights.clone());
            heights.remove(0..=self.archive.base_heights.get(&(node, lane)).copied().unwrap_or(0));
            let deleted = self.archive.all_deleted_heights.get(&lane).cloned();
            deleted.into_iter().flatten().for_each(|deleted| heights.remove(deleted));
            assert!(
                heights.is_empty(),
                "P1: node {node} has discarded blocks {heights:?} of lane {lane}, which no node has deleted"
            );
        }
    }

    pub fn get_used_bytes(&self, node: NodeId) -> u64 {
        self.nodes[&node].disk.get_used_bytes()
    }

    /// Requires that each of `nodes` reads every block that it has deleted, through the archive.
    pub fn read_deleted_blocks(&mut self, nodes: &[NodeId]) {
        let lanes = self.oracle.registry().parameters().lanes();
        let mut cursors =
            Vec::from_iter(lanes.flat_map(|lane| nodes.iter().map(move |node| (*node, lane, 1))));
        let deadline = self.now + READ_TIMEOUT;
        loop {
            cursors.retain_mut(|(node, lane, height)| {
                self.read_resident_blocks(*node, *lane, height).is_err()
            });
            let Some((node, lane, height)) = cursors.first_mut() else { return };
            assert!(
                self.now < deadline,
                "P1: node {node} cannot read its deleted block {height} of lane {lane}, of {} bytes: {:?}",
                self.oracle.get_lane_blocks(*lane)[*height as usize - 1].bytes().len(),
                self.read_resident_blocks(*node, *lane, &mut height.clone())
            );
            self.run_for(20 * MILLISECOND);
        }
    }

    /// Compares the deleted blocks from `height` on with the history, and advances `height`.
    fn read_resident_blocks(
        &mut self,
        node: NodeId,
        lane: LaneId,
        height: &mut Height,
    ) -> Result<(), StoreError> {
        let deleted_heights = self.get_deleted_heights(node, lane);
        while let Some(heights) = deleted_heights.iter().find(|heights| *heights.end() >= *height) {
            let log = self.open_lane_log(node, lane).expect("a node with deleted blocks runs");
            *height = (*height).max(*heights.start());
            for bytes in log.read_block_run(*height..=Height::MAX, 16 << 10)? {
                let block = &self.oracle.get_lane_blocks(lane)[*height as usize - 1];
                assert!(
                    bytes == block.bytes(),
                    "P1: node {node} reads another block {height} of lane {lane}"
                );
                *height += 1;
                self.add_count("sim_archived_block_reads", 1);
            }
        }
        Ok(())
    }
}
