//! The verdict on a network.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::AuditSummary;

/// Further names in one text, and further problems of one kind, are only counted.
const MAX_LISTED_ITEMS: usize = 6;

/// In ascending order of urgency.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Severity {
    /// Every node works. The network stays healthy.
    Notice,
    /// A node is down or unable to work, and messages still settle.
    Degraded,
    /// Some messages cannot settle.
    Outage,
}

/// Problems of one severity are listed in this order, which puts root causes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ProblemKind {
    Isolated,
    VersionMismatch,
    NoQuorum,
    NoLeader,
    LaneStalled,
    NoScheduler,
    NoCommittee,
    ProcessStalled,
    BlocksLost,
    DiskFull,
    DiskFailed,
    DiskStalled,
    Removed,
    Convicted,
    DuplicateKey,
    RegistryAhead,
    InvalidProposals,
    OmittedPremises,
    NodeDown,
    FewValidators,
    NodeSlow,
    Partition,
    FeedLagging,
    SlowCommits,
    ClockSkew,
    BlockTimeAhead,
    Suspended,
    Displaced,
    NodeUnready,
    Demoted,
    SlowSettlement,
    DiskLow,
    RegistryUnsaved,
    CopyingCheckpoints,
    ValidatorLoading,
    ArchiveWeak,
    ArchiveLagging,
    ArchiveRepairing,
    PlacementOutdated,
    LanesClosed,
    IdleNodes,
    Throttled,
    Paused,
}

macro_rules! display_as_serialized {
    ($($name:ty),*) => {$(
        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.serialize(formatter)
            }
        }
    )*};
}
display_as_serialized!(Severity, ProblemKind);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Problem {
    pub severity: Severity,
    pub kind: ProblemKind,
    /// The names of the nodes that have the problem or cause it.
    pub nodes: Vec<String>,
    pub cause: String,
    pub remedy: String,
}

impl fmt::Display for Problem {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}. {}", self.cause, self.remedy)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Assessment {
    /// Whether no problem is more than a notice.
    pub healthy: bool,
    /// Whether a message to any process can settle, unless the policy holds it.
    pub can_settle: bool,
    pub shard_count: usize,
    /// Shards in which a message cannot get its slot or its attested result.
    pub blocked_shard_count: usize,
    pub answering_node_count: usize,
    /// The most severe first.
    pub problems: Vec<Problem>,
    /// `None` if no auditor runs.
    #[serde(default)]
    pub audit: Option<AuditSummary>,
}

impl Assessment {
    pub(crate) fn new(
        mut problems: Vec<Problem>,
        shard_count: usize,
        blocked_shard_count: usize,
        answering_node_count: usize,
    ) -> Self {
        problems.sort_by_key(|problem| (std::cmp::Reverse(problem.severity), problem.kind));
        let groups = problems.chunk_by(|first, second| {
            (first.severity, first.kind) == (second.severity, second.kind)
        });
        Self {
            healthy: problems.iter().all(|problem| problem.severity == Severity::Notice),
            can_settle: problems.iter().all(|problem| problem.severity != Severity::Outage),
            shard_count,
            blocked_shard_count,
            answering_node_count,
            problems: groups.flat_map(shorten_group).collect(),
            audit: None,
        }
    }

    /// Returns the first problem that keeps messages from settling.
    pub fn find_outage(&self) -> Option<&Problem> {
        self.problems.first().filter(|problem| problem.severity == Severity::Outage)
    }
}

/// Merges the problems of one kind beyond the first few. The result keeps every node's name.
fn shorten_group(problems: &[Problem]) -> Vec<Problem> {
    let Some((listed, omitted @ [example, _, ..])) = problems.split_at_checked(MAX_LISTED_ITEMS)
    else {
        return problems.to_vec();
    };
    let merged = Problem {
        nodes: omitted.iter().flat_map(|problem| problem.nodes.clone()).collect(),
        cause: format!("{}, and there are {} more such problems", example.cause, omitted.len() - 1),
        ..example.clone()
    };
    [listed, &[merged]].concat()
}

/// Joins the first few of `items` with commas.
pub(crate) fn format_list(items: impl IntoIterator<Item = impl ToString>) -> String {
    let mut items = items.into_iter();
    let listed = Vec::from_iter(items.by_ref().take(MAX_LISTED_ITEMS).map(|item| item.to_string()));
    match items.count() {
        0 => listed.join(", "),
        omitted_count => format!("{} and {omitted_count} more", listed.join(", ")),
    }
}

/// Returns the start of a node's text, without the characters that a terminal or log would act on.
pub(crate) fn sanitize_text(text: &str) -> String {
    const MAX_CHARACTERS: usize = 300;
    let is_printable = |character: char| character == ' ' || character.is_ascii_graphic();
    let characters = text.chars().take(MAX_CHARACTERS);
    characters.map(|character| if is_printable(character) { character } else { '?' }).collect()
}
