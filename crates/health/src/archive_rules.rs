//! The archive's lag, its weakest file, and the nodes that repair their fragments.

use veract_config::ArchiveReport;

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
            drained_version: left.drained_version.min(right.drained_version),
            file_count: left.file_count.max(right.file_count),
            pending_file_count: left.pending_file_count.min(right.pending_file_count),
            missing_fragment_count: left
                .missing_fragment_count
                .saturating_add(right.missing_fragment_count),
            fragment_bytes: left.fragment_bytes.saturating_add(right.fragment_bytes),
            has_deleted_segments: left.has_deleted_segments || right.has_deleted_segments,
            spare_fragment_count: left.spare_fragment_count.max(right.spare_fragment_count),
        })
    }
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
    if let Some(count) =
        archive.spare_fragment_count.filter(|count| *count < MIN_SPARE_FRAGMENT_COUNT)
    {
        let cause = match count {
            0.. => format!("the weakest file of the archive has {count} spare fragments"),
            _ => format!(
                "the weakest file of the archive lacks {} of the fragments that reconstruct it",
                count.unsigned_abs()
            ),
        };
        let remedy = match count < 0 && archive.has_deleted_segments {
            true => {
                "Start the storage nodes that are down. If their disks are lost, restore the whole network from a backup."
            }
            false => {
                "Start the storage nodes that are down, and replace no further disk until they have their fragments."
            }
        };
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
