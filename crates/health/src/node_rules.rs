//! The problems of single nodes.

use std::collections::BTreeMap;

use veract_config::format_lane;
use veract_protocol::limits::MAX_TIMESTAMP_SKEW;
use veract_protocol::{Node, NodeId, NodeRole, NodeStatus, SECOND};

use crate::ProblemKind::*;
use crate::Severity::{Degraded, Notice};
use crate::assessment::{format_list, sanitize_text};
use crate::{Disks, Observation, Problem, ProblemKind, Severity, Survey};

const MIB: u64 = 1 << 20;
/// A disk is low when it has less than this beyond its reserve, or will be full within the time.
const LOW_DISK_BYTES: u64 = 1_024 * MIB;
const LOW_DISK_SECONDS: u64 = 6 * 3_600;
/// A dial that failed this soon after its target started says nothing about the network.
const STARTUP_MILLISECONDS: u64 = 2_000;

pub(crate) const DISK_REMEDY: &str =
    "Free space on that disk or enlarge it. Writes resume without a restart.";
pub(crate) const REPAIR_REMEDY: &str = "Make its volumes writable. It recovers without a restart.";
const REPLACEMENT_REMEDY: &str =
    "Stop it, and add a node with a new key through `veract network add-node`.";
const RESTART_REMEDY: &str =
    "Start it, or restore its connectivity. If it is gone for good, replace it.";

fn build_problem(
    severity: Severity,
    kind: ProblemKind,
    node: &Node,
    predicate: String,
    remedy: &str,
) -> Problem {
    let (cause, remedy) = (format!("{} {predicate}", node.name), remedy.to_owned());
    Problem { severity, kind, nodes: vec![node.name.clone()], cause, remedy }
}

/// Returns the problems that `node` finds by itself, the most severe first.
pub fn list_local_problems(node: &Node, observation: &Observation) -> Vec<Problem> {
    let problems = [
        describe_exclusion(node, Degraded),
        observation.is_duplicate.then(|| describe_duplicate(node)),
        describe_full_disk(node, &observation.disks),
        describe_failed_disk(node, &observation.disks),
        observation.report.get_lane_unready_reason().map(|reason| {
            let predicate = format!("is not ready: {}", sanitize_text(&reason));
            build_problem(Degraded, NodeUnready, node, predicate, "If this lasts, read its log.")
        }),
        describe_low_disk(node, &observation.disks),
    ];
    problems.into_iter().flatten().collect()
}

fn describe_exclusion(node: &Node, severity: Severity) -> Option<Problem> {
    let (kind, event) = match node.status {
        NodeStatus::Removed => (Removed, "was removed"),
        NodeStatus::Convicted => (Convicted, "was convicted by a fraud proof"),
        _ => return None,
    };
    let predicate = format!("{event}, so the network refuses its key {}", node.public_key);
    Some(build_problem(severity, kind, node, predicate, REPLACEMENT_REMEDY))
}

fn describe_duplicate(node: &Node) -> Problem {
    let predicate =
        format!("runs more than once: several processes use its key {}", node.public_key);
    let remedy = "Stop all but one. If you did not start the others, the key has leaked: run \
                  `veract network remove-node --no-wait`.";
    build_problem(Degraded, DuplicateKey, node, predicate, remedy)
}

fn describe_full_disk(node: &Node, disks: &Disks) -> Option<Problem> {
    let disk = disks.volumes.first().filter(|_| disks.is_full())?;
    let predicate = format!(
        "has a full disk: its data directory has {} MiB free and needs {} MiB",
        disk.available_bytes / MIB,
        disks.reserve_bytes / MIB
    );
    Some(build_problem(Degraded, DiskFull, node, predicate, DISK_REMEDY))
}

fn describe_failed_disk(node: &Node, disks: &Disks) -> Option<Problem> {
    let mut volumes = disks.volumes.iter().enumerate();
    let failure = volumes.find_map(|(index, volume)| Some((index, volume.error.as_deref()?)));
    let predicate = match failure {
        _ if disks.is_sealing_stalled => {
            let error = disks.maintenance_error.as_deref().unwrap_or("unknown error");
            format!("accepts no blocks, because it cannot seal: {}", sanitize_text(error))
        }
        Some((index, error)) => format!("cannot write to volume {index}: {}", sanitize_text(error)),
        None => return None,
    };
    Some(build_problem(Degraded, DiskFailed, node, predicate, REPAIR_REMEDY))
}

/// Sealed segments go to the emptiest volume, so a full added volume matters only with the first.
fn describe_low_disk(node: &Node, disks: &Disks) -> Option<Problem> {
    let disk = disks.volumes.first().filter(|_| !disks.is_full())?;
    let seconds = disk.seconds_until_full.filter(|seconds| *seconds < LOW_DISK_SECONDS);
    if seconds.is_none() && disk.available_bytes - disks.reserve_bytes >= LOW_DISK_BYTES {
        return None;
    }
    let forecast = seconds.map(|seconds| format!(", and will be full in {} minutes", seconds / 60));
    let predicate = format!(
        "has {} MiB free on the disk of its data directory{}",
        disk.available_bytes / MIB,
        forecast.unwrap_or_default()
    );
    let remedy = "Enlarge the disk, add a volume, or pause the busiest owners.";
    Some(build_problem(Notice, DiskLow, node, predicate, remedy))
}

pub(crate) fn list_problems(survey: &Survey) -> Vec<Problem> {
    let mut problems = Vec::new();
    for node in survey.registry.nodes() {
        // A drained node has no work, so its failure costs nothing.
        let severity = if node.status == NodeStatus::Draining { Notice } else { Degraded };
        match survey.answers.get(&node.id) {
            Some(Ok(answer)) => {
                let mut local_problems = list_local_problems(node, &answer.observation);
                local_problems.extend(describe_suspension(node));
                local_problems.extend(describe_partition(survey, node, &answer.observation));
                problems.extend(local_problems.into_iter().map(|problem| Problem {
                    severity: problem.severity.min(severity),
                    ..problem
                }));
            }
            Some(Err(reason)) => {
                let predicate = format!("is down or unreachable: {reason}");
                problems.push(build_problem(severity, NodeDown, node, predicate, RESTART_REMEDY));
            }
            None if node.status == NodeStatus::Convicted => {
                let severity =
                    if is_role_replenished(survey, node.role) { Notice } else { Degraded };
                problems.extend(describe_exclusion(node, severity));
            }
            None => {}
        }
    }
    problems.extend(list_duplicates(survey));
    problems.extend(list_clock_problems(survey));
    problems
}

fn describe_suspension(node: &Node) -> Option<Problem> {
    (node.status == NodeStatus::Suspended).then(|| {
        let predicate = "is suspended, because its heartbeats or its progress stopped".to_owned();
        let remedy = "It resumes by itself once it reaches the storage nodes and has caught up.";
        build_problem(Degraded, Suspended, node, predicate, remedy)
    })
}

/// A conviction is permanent. It stops degrading the network once a node has been added in its place.
fn is_role_replenished(survey: &Survey, role: NodeRole) -> bool {
    let registry = &survey.registry;
    let nodes = || registry.nodes().iter().filter(|node| node.role == role);
    let added_count =
        nodes().filter(|node| usize::from(node.id.0) >= registry.genesis().nodes.len());
    let minimum_count = match role {
        NodeRole::Compute => registry.parameters().committee_size.into(),
        _ => 1,
    };
    added_count.count() >= nodes().filter(|node| node.status == NodeStatus::Convicted).count()
        && nodes().filter(|node| node.status < NodeStatus::Draining).count() >= minimum_count
}

/// Names the peers that answer the survey and that `node` cannot connect to.
fn describe_partition(survey: &Survey, node: &Node, observation: &Observation) -> Option<Problem> {
    let find_running_peer = |&(peer, age_ms): &(NodeId, u64)| {
        let uptime_ms = survey.find_answer(peer)?.observation.report.uptime_ms;
        let peer = survey.registry.get_node(peer).ok()?;
        (uptime_ms > age_ms.saturating_add(STARTUP_MILLISECONDS)).then_some(&peer.name)
    };
    let peers = Vec::from_iter(observation.unreachable_peers.iter().filter_map(find_running_peer));
    (!peers.is_empty()).then(|| {
        let predicate = format!("cannot connect to running nodes: {}", format_list(peers));
        let remedy = "Check the routes, firewalls and DNS between those hosts.";
        build_problem(Degraded, Partition, node, predicate, remedy)
    })
}

/// Every node connects to storage nodes, which are trusted not to accuse a peer falsely.
fn list_duplicates(survey: &Survey) -> Vec<Problem> {
    let storage_answers = survey.list_answers().filter(|(node, _)| node.role == NodeRole::Storage);
    let peers = storage_answers.flat_map(|(_, answer)| &answer.observation.duplicated_peers);
    let nodes: BTreeMap<_, _> =
        peers.filter_map(|id| Some((*id, survey.registry.get_node(*id).ok()?))).collect();
    nodes.into_values().map(describe_duplicate).collect()
}

/// Compares clocks and block times with the median clock of the storage nodes.
fn list_clock_problems(survey: &Survey) -> Vec<Problem> {
    let storage_answers = survey.list_answers().filter(|(node, _)| node.role == NodeRole::Storage);
    let mut offsets = Vec::from_iter(storage_answers.map(|(_, answer)| &answer.clock_offset));
    offsets.sort_by_key(|offset| offset.start().midpoint(*offset.end()));
    let Some(reference) = offsets.get(offsets.len() / 2) else { return Vec::new() };
    let format_seconds =
        |microseconds: i64| format!("{:.1} s", microseconds as f64 / SECOND as f64);
    let mut problems = Vec::new();
    for (node, answer) in survey.list_answers() {
        let lead = answer.clock_offset.start().saturating_sub(*reference.end());
        let lag = reference.start().saturating_sub(*answer.clock_offset.end());
        let (skew, direction) = if lead > lag { (lead, "ahead of") } else { (lag, "behind") };
        if skew > SECOND as i64 {
            let severity = if skew > MAX_TIMESTAMP_SKEW as i64 { Degraded } else { Notice };
            let predicate =
                format!("has a clock {} {direction} the storage nodes'", format_seconds(skew));
            let remedy = "Synchronize its clock, for example with NTP.";
            problems.push(build_problem(severity, ClockSkew, node, predicate, remedy));
        }
    }
    let storage_time = (survey.time as i64).saturating_add(*reference.end());
    let leads = survey.lanes.iter().map(|(lane, status)| {
        (format_lane(*lane), (status.certified_time as i64).saturating_sub(storage_time))
    });
    let (lanes, leads): (Vec<_>, Vec<_>) =
        leads.filter(|(_, lead)| *lead > MAX_TIMESTAMP_SKEW as i64).unzip();
    problems.extend(leads.into_iter().max().map(|lead| {
        Problem {
            severity: Degraded,
            kind: BlockTimeAhead,
            nodes: Vec::new(),
            cause: format!(
                "block time is {} ahead of the storage nodes' clocks in lane {}",
                format_seconds(lead),
                format_list(lanes)
            ),
            remedy:
                "A clock was set too far ahead, or has been set back. Block time never decreases, \
                 so timestamps and timers are wrong until the clocks pass it."
                    .to_owned(),
        }
    }));
    problems
}
