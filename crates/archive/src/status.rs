//! What operators, rolling restarts and removals learn about the archive from one node.

use veract_protocol::{NodeId, Registry, Result, ensure};

use crate::{placement::Holders, version::Layout};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ArchiveStatus {
    /// Whether the node has its fragment of every complete version, and of each open one for which an
    /// earlier process may have signed.
    pub is_ready: bool,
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
    /// Refuses the removal of `node` if a file that some nodes have deleted would then not outlast the
    /// loss of `tolerance` disks. After a recovery, a file that is lost already does not count.
    pub fn check_removal(&self, registry: &Registry, node: NodeId, tolerance: usize) -> Result<()> {
        if !self.has_deleted_segments {
            return Ok(());
        }
        ensure!(
            self.ready_holders.is_some(),
            Unavailable,
            "the leader is still checking the archive"
        );
        for (layout, nodes) in self.ready_holders.iter().flatten() {
            let holders = Holders::from_registry(registry, *layout);
            let nodes = nodes
                .iter()
                .copied()
                .filter(|id| registry.get_node(*id).is_ok_and(|node| node.can_connect()));
            let (data_count, count) = (
                usize::from(layout.data_count),
                holders.count_fragments(nodes.clone().filter(|id| *id != node)),
            );
            let is_given_up =
                registry.recovery_epoch() > 0 && holders.count_fragments(nodes) < data_count;
            ensure!(
                count >= data_count + tolerance || is_given_up,
                Unavailable,
                "a file of the archive needs {data_count} fragments and {tolerance} spare ones, and without node {node} it would \
                 have {count}; start the other storage nodes, or wait until it is encoded again"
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
