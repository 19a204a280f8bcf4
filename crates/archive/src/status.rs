//! What operators and rolling restarts learn about the archive from one node.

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
    /// Whether this node has checked its pages.
    pub has_inventory: bool,
    /// Whether each file may have `k` fragments on the nodes that report to this one. That includes drained
    /// and unready nodes, which `spare_fragment_count` leaves out.
    pub may_be_readable: bool,
}

impl ArchiveStatus {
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
            gauges.push(("archive_is_unreadable", (count < 0 && !self.may_be_readable).into()));
        }
        gauges
    }
}
