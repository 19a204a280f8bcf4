//! What operators, rolling restarts and removals learn about the archive from one node.

use veract_protocol::{NodeId, NodeStatus, Registry, Result, ensure};

use crate::{placement::Holders, version::Layout};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ArchiveStatus {
    /// Whether the node has its fragment of every complete version, and of each open one for which an
    /// earlier process may have signed.
    pub is_ready: bool,
    /// Whether the node has deleted blocks or may discard some, and since its start is not yet known to have its fragment of each
    /// of their files. Its disk then counts as lost, as that of a node which fetches its segments does.
    pub is_refilling: bool,
    /// The files with a complete version.
    pub file_count: u64,
    pub open_version_count: u64,
    /// An estimate of the files that the node's sealed blocks would fill beyond those.
    pub pending_file_count: u64,
    /// Of the complete versions, on this node.
    pub missing_fragment_count: u64,
    pub fragment_bytes: u64,
    /// A lower bound of the fragments that the weakest file has, on the nodes that report to this one,
    /// beyond those that reconstruct it. `None` without a file.
    pub spare_fragment_count: Option<i64>,
    /// Whether this node, or one that reports to it, depends on the archive for some blocks.
    pub has_deleted_segments: bool,
    /// For each layout of a complete version, the nodes that report all their fragments. `None` until
    /// this node has checked its pages.
    pub ready_holders: Option<Vec<(Layout, Vec<NodeId>)>>,
}

impl ArchiveStatus {
    /// Fails if a file that some nodes have deleted would not outlast the loss of `tolerance` disks
    /// besides those of the drained nodes, and that of `removed_node`. After a recovery, a file that
    /// is lost already does not count.
    pub fn check_spare_fragments(
        &self,
        registry: &Registry,
        removed_node: Option<NodeId>,
        tolerance: usize,
    ) -> Result<()> {
        if !self.has_deleted_segments {
            return Ok(());
        }
        ensure!(self.ready_holders.is_some(), Unavailable, "the archive is still being checked");
        let get_status = |id| registry.get_node(id).map_or(NodeStatus::Removed, |node| node.status);
        let is_staying =
            |id: &NodeId| get_status(*id) < NodeStatus::Draining && Some(*id) != removed_node;
        let leaving = registry.nodes().iter().filter(|node| node.can_connect()).map(|node| node.id);
        let leaving = Vec::from_iter(leaving.filter(|id| !is_staying(id)));
        for (layout, nodes) in self.ready_holders.iter().flatten() {
            let holders = Holders::from_registry(registry, *layout);
            let staying = nodes.iter().copied().filter(is_staying);
            let (data_count, count) =
                (usize::from(layout.data_count), holders.count_fragments(staying.clone()));
            // A leaving node that is down may still have its fragments.
            let is_given_up = registry.recovery_epoch() > 0
                && holders.count_fragments(staying.chain(leaving.iter().copied())) < data_count;
            ensure!(
                count >= data_count + tolerance || is_given_up,
                Unavailable,
                "a file of the archive needs {data_count} fragments and {tolerance} spare ones, and the storage nodes that \
                 stay have {count}; start those that are down, or wait until it is encoded again"
            );
        }
        Ok(())
    }

    /// Returns the values by metric name.
    pub fn list_gauges(&self) -> Vec<(&'static str, u64)> {
        let mut gauges = vec![
            ("archive_is_ready", self.is_ready.into()),
            ("archive_files", self.file_count),
            ("archive_open_versions", self.open_version_count),
            ("archive_pending_files", self.pending_file_count),
            ("archive_missing_fragments", self.missing_fragment_count),
            ("archive_fragment_bytes", self.fragment_bytes),
        ];
        if let Some(count) = self.spare_fragment_count {
            gauges.push(("archive_spare_fragments", count.max(0) as u64));
            gauges.push(("archive_is_unreadable", (count < 0).into()));
        }
        gauges
    }
}
