//! What a replica reports to operators.

use std::fmt;

use veract_protocol::{Height, NodeId, Term};
use veract_state_machine::{LaneCondition, MachineStatus, ReplicaCondition};

/// A replica's progress through the restart gate.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum GateStatus {
    /// The node is in no current or future replica set of the lane.
    NotMember,
    /// The poll needs answers from some or all of `waiting_for`.
    Polling {
        waiting_for: Vec<NodeId>,
    },
    /// Like `Polling`, and the answers of `restored` do not count, because backups filled their disks.
    AwaitingDataLossOverride {
        restored: Vec<NodeId>,
        waiting_for: Vec<NodeId>,
    },
    /// Like `Polling`, and the answers of `damaged` do not count, because their disks have lost records.
    LostRecords {
        damaged: Vec<NodeId>,
        waiting_for: Vec<NodeId>,
    },
    /// Like `Polling`, and `observer` holds the certificate of a block that the answering logs lack.
    RolledBack {
        observer: NodeId,
        height: Height,
        waiting_for: Vec<NodeId>,
    },
    /// The node lacks sealed blocks, as after the loss of a volume, and fetches them from its peers.
    Repairing {
        segment_count: usize,
    },
    /// The poll is complete, and the replica has not caught up with a leader.
    CatchingUp,
    /// The log continues once the registry has recorded a recovery, and a block of its epoch is certified.
    AwaitingRecovery,
    /// The log precedes a whole-network restore, is not from a backup, and follows no leader.
    MissedRestore,
    /// Like `Diverged`, and the leader's log is of a later recovery epoch.
    Abandoned {
        height: Height,
    },
    /// The leader's log contradicts a block that this replica holds as committed. It takes more
    /// lost disks than the gate tolerates.
    Diverged {
        height: Height,
    },
    Ready,
}

fn format_nodes(nodes: &[NodeId]) -> String {
    Vec::from_iter(nodes.iter().map(NodeId::to_string)).join(", ")
}

fn write_awaited_nodes(formatter: &mut fmt::Formatter<'_>, waiting_for: &[NodeId]) -> fmt::Result {
    write!(formatter, "restart gate is waiting ")?;
    if !waiting_for.is_empty() {
        write!(formatter, "for nodes {}, or ", format_nodes(waiting_for))?;
    }
    Ok(())
}

impl fmt::Display for GateStatus {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::NotMember => write!(formatter, "not a replica of this lane"),
            Self::Polling { waiting_for } if waiting_for.is_empty() => {
                write!(formatter, "restart gate is waiting for the current replica set")
            }
            Self::Polling { waiting_for } => write!(
                formatter,
                "restart gate is waiting for nodes {}, or for an operator to accept data loss",
                format_nodes(waiting_for)
            ),
            Self::AwaitingDataLossOverride { restored, waiting_for } => {
                write_awaited_nodes(formatter, waiting_for)?;
                write!(
                    formatter,
                    "for an operator to accept data loss with `veract network accept-data-loss`, \
                     because nodes {} were restored from a backup",
                    format_nodes(restored)
                )
            }
            Self::LostRecords { damaged, waiting_for } => {
                write_awaited_nodes(formatter, waiting_for)?;
                write!(
                    formatter,
                    "for an operator to accept data loss, because the disks of nodes {} have lost \
                     records; see \"Damaged disks\" in docs/operations.md",
                    format_nodes(damaged)
                )
            }
            Self::RolledBack { observer, height, waiting_for } => {
                write_awaited_nodes(formatter, waiting_for)?;
                write!(
                    formatter,
                    "for an operator to accept data loss, because node {observer} holds the \
                     certificate of block {height}, which the replicas have lost. If these \
                     disks have replaced their own snapshots, set aside each `latest.certificates` \
                     instead; see \"Disk snapshots\" in docs/operations.md"
                )
            }
            Self::Repairing { segment_count } => write!(
                formatter,
                "{segment_count} segments are missing or unreadable, and are being fetched from \
                 peers; check that every volume is mounted"
            ),
            Self::CatchingUp => {
                write!(formatter, "restart gate is waiting to catch up with a leader")
            }
            Self::AwaitingRecovery => {
                write!(formatter, "waiting for the control lane and a leader to certify a recovery")
            }
            Self::MissedRestore => write!(
                formatter,
                "this log has missed a restore of the whole network, and may hold messages from lost \
                 slots; keep this data directory, and see \"After a recovery\" in docs/operations.md"
            ),
            Self::Abandoned { height } => write!(
                formatter,
                "a recovery has abandoned this log from height {height}, and it may be the only copy \
                 of those blocks; keep this data directory, and see \"After a recovery\" in \
                 docs/operations.md"
            ),
            Self::Diverged { height } => write!(
                formatter,
                "log contradicts the leader's at committed height {height}, and either may hold the \
                 only copy of assigned slots; keep every data directory, and see \"Two histories\" in \
                 docs/operations.md"
            ),
            Self::Ready => write!(formatter, "ready"),
        }
    }
}

/// A snapshot of one replica.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Status {
    pub gate: GateStatus,
    pub term: Term,
    pub leader: Option<NodeId>,
    pub is_leader: bool,
    pub last_height: Height,
    pub certified_height: Height,
    /// Certified blocks that this replica knows of but does not hold.
    pub lag: u64,
    /// Whether for seconds it has followed no leader, or has not reached what one had certified.
    pub is_behind: bool,
    /// Whether its disk was restored or has lost records, and it has not passed its gate since.
    pub has_old_disk: bool,
    /// Whether it has passed its gate on a restored disk.
    pub was_restored: bool,
    /// On the leader: for each other replica, the blocks that it has not acknowledged.
    pub peer_lags: Vec<(NodeId, u64)>,
    /// Index of the last block's replica set.
    pub membership: u32,
    /// Whether the lane has yet to reach and certify the registry's latest replica set.
    pub is_changing_membership: bool,
    pub damaged_range_count: usize,
    pub is_disk_full: bool,
    /// Whether it gets no role for now, because it was slow in its last one.
    pub is_demoted: bool,
    /// The recent time from the start of an fsync until the lane handles its result, in microseconds.
    pub sync_latency: u32,
}

impl From<Status> for MachineStatus {
    /// A lane that the node does not replicate never makes the node unready.
    fn from(status: Status) -> Self {
        let is_gated = !matches!(status.gate, GateStatus::Ready | GateStatus::NotMember);
        let is_behind = status.gate == GateStatus::Ready && status.is_behind;
        let max_peer_lag_blocks = status.peer_lags.iter().map(|(_, lag)| *lag).max().unwrap_or(0);
        let replica = Some(ReplicaCondition {
            readiness: None,
            term: status.term,
            is_leader: status.is_leader,
            is_demoted: status.is_demoted,
            is_gated,
            is_behind,
            has_old_disk: status.has_old_disk,
            was_restored: status.was_restored,
            certified_height: status.certified_height,
            max_peer_lag_blocks,
            membership: status.membership,
            is_changing_membership: status.is_changing_membership,
            has_damaged_blocks: status.damaged_range_count > 0,
            // The replica's owner knows these.
            registry_version: 0,
            backlog_bytes: 0,
        });
        let gauges = vec![
            ("replication_term", status.term.0),
            ("replication_is_leader", status.is_leader.into()),
            ("replication_is_demoted", status.is_demoted.into()),
            ("replication_is_gated", is_gated.into()),
            ("replication_is_behind", is_behind.into()),
            ("replication_has_old_disk", status.has_old_disk.into()),
            ("replication_last_height", status.last_height),
            ("replication_certified_height", status.certified_height),
            ("replication_lag_blocks", status.lag),
            ("replication_max_peer_lag_blocks", max_peer_lag_blocks),
            ("replication_membership", status.membership.into()),
            ("replication_is_changing_membership", status.is_changing_membership.into()),
            ("replication_sync_microseconds", status.sync_latency.into()),
            ("replication_damaged_ranges", status.damaged_range_count as u64),
        ];
        let disk_note = if status.is_disk_full { "; the disk is full" } else { "" };
        let reason = match status.leader {
            _ if is_gated => Some(status.gate.to_string()),
            None if is_behind => Some("hears no leader, so its log may be behind".to_owned()),
            Some(leader) if is_behind => {
                Some(format!("log is seconds behind that of its leader, node {leader}"))
            }
            _ => None,
        };
        let condition = LaneCondition { replica, ..LaneCondition::default() };
        Self { unready_reason: reason.map(|reason| reason + disk_note), gauges, condition }
    }
}
