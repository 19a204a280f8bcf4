//! The archive's lag, its weakest file, and the nodes that repair their fragments.

use veract_config::ArchiveReport;
use veract_protocol::{LaneId, NodeRole, NodeStatus, Registry};

use crate::assessment::format_list;
use crate::{Problem, ProblemKind, Severity, StatusScan};

/// A lane that keeps up has at most four files in progress.
const MAX_PENDING_FILES_PER_LANE: u64 = 16;
/// The restart gate tolerates the loss of at least this many disks of a tier that has an archive.
const MIN_SPARE_FRAGMENT_COUNT: i64 = 2;

impl StatusScan {
    /// Returns the archive as its best-informed nodes see it, with the sums of their own fragments.
    pub fn summarize_archive(&self) -> Option<ArchiveReport> {
        let reports =
            self.list_answers().filter_map(|(_, answer)| answer.observation.report.archive);
        reports.reduce(|left, right| ArchiveReport {
            is_ready: left.is_ready && right.is_ready,
            is_refilling: left.is_refilling || right.is_refilling,
            file_count: left.file_count.max(right.file_count),
            pending_file_count: left.pending_file_count.min(right.pending_file_count),
            missing_fragment_count: left
                .missing_fragment_count
                .saturating_add(right.missing_fragment_count),
            fragment_bytes: left.fragment_bytes.saturating_add(right.fragment_bytes),
            may_be_readable: left.may_be_readable || right.may_be_readable,
            has_deleted_segments: left.has_deleted_segments || right.has_deleted_segments,
            spare_fragment_count: left.spare_fragment_count.max(right.spare_fragment_count),
        })
    }
}

/// Returns the spare fragments of the weakest file of `archive`, if a whole tier would have more.
pub fn find_spare_shortage(registry: &Registry, archive: &ArchiveReport) -> Option<i64> {
    let max_count = registry.get_replicas(LaneId::CUTS).len() as i64 - 1;
    archive.spare_fragment_count.filter(|count| *count < MIN_SPARE_FRAGMENT_COUNT.min(max_count))
}

/// Returns the cause and the remedy for a weakest file with `spare_count` spare fragments.
fn describe_weak_file(
    registry: &Registry,
    archive: &ArchiveReport,
    spare_count: i64,
) -> (String, &'static str) {
    let has_drained_node = (registry.nodes().iter())
        .any(|node| node.role == NodeRole::Storage && node.status == NodeStatus::Draining);
    let lacking_count = spare_count.unsigned_abs();
    let cause = match spare_count {
        0.. => format!("the weakest file of the archive has {spare_count} spare fragments"),
        _ if archive.may_be_readable => format!(
            "the weakest file of the archive may depend on storage nodes that are drained or not ready, for {lacking_count} of its fragments"
        ),
        _ => format!(
            "the weakest file of the archive lacks {lacking_count} of the fragments that reconstruct it"
        ),
    };
    let remedy = if archive.has_lost_file() {
        "Start the storage nodes that are down. If their disks are lost, restore the whole network from a backup. Without one, run `veract network accept-data-loss` on each storage node."
    } else if has_drained_node {
        "Keep the drained storage nodes running until `veract network drain-node` returns, and start the nodes that are down."
    } else {
        "Start the storage nodes that are down, and replace no further disk until they have their fragments."
    };
    (cause, remedy)
}

pub(crate) fn list_problems(scan: &StatusScan) -> Vec<Problem> {
    let Some(archive) = scan.summarize_archive() else { return Vec::new() };
    let mut problems = Vec::new();
    let mut add_problem = |kind, nodes, cause, remedy: &str| {
        let is_at_risk = kind == ProblemKind::ArchiveWeak && archive.has_deleted_segments;
        problems.push(Problem {
            severity: if is_at_risk { Severity::Degraded } else { Severity::Notice },
            kind,
            nodes,
            cause,
            remedy: remedy.to_owned(),
        });
    };
    if let Some(count) = find_spare_shortage(&scan.registry, &archive) {
        let (cause, remedy) = describe_weak_file(&scan.registry, &archive, count);
        add_problem(ProblemKind::ArchiveWeak, Vec::new(), cause, remedy);
    }
    if archive.pending_file_count
        > MAX_PENDING_FILES_PER_LANE * u64::from(scan.registry.parameters().lane_count)
    {
        let cause = format!("about {} files wait for the archive", archive.pending_file_count);
        let remedy = "This is normal after an upgrade. If the number does not fall, look for `archive` in the storage nodes' logs.";
        add_problem(ProblemKind::ArchiveLagging, Vec::new(), cause, remedy);
    }
    // A node that is refilling reports that itself.
    let is_repairing =
        |report: ArchiveReport| report.missing_fragment_count > 0 && !report.is_refilling;
    let repairing = scan
        .list_answers()
        .filter(|(_, answer)| answer.observation.report.archive.is_some_and(is_repairing));
    let names = Vec::from_iter(repairing.map(|(node, _)| node.name.clone()));
    if !names.is_empty() {
        let cause = format!(
            "{} fragments of the archive are missing on {}",
            archive.missing_fragment_count,
            format_list(names.iter().cloned())
        );
        add_problem(
            ProblemKind::ArchiveRepairing,
            names,
            cause,
            "Wait: the nodes reconstruct them.",
        );
    }
    problems
}
