//! The problems of single nodes.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use veract_config::{LaneReport, NodeReport, format_lane};
use veract_protocol::limits::MAX_TIMESTAMP_SKEW;
use veract_protocol::{LaneId, Node, NodeId, NodeRole, NodeStatus, Registry, SECOND};

use crate::ProblemKind::*;
use crate::Severity::{Degraded, Notice, Outage};
use crate::assessment::{format_list, sanitize_text};
use crate::status_scan::is_version_mismatch;
use crate::{Disks, Observation, Problem, ProblemKind, Severity, StatusScan};

const MIB: u64 = 1 << 20;
/// A disk is low when it has less than this beyond its reserve, or will be full within the time.
const LOW_DISK_BYTES: u64 = 1_024 * MIB;
const LOW_DISK_SECONDS: u64 = 6 * 3_600;
/// A dial that failed this soon after its target started says nothing about the network.
const STARTUP_MILLISECONDS: u64 = 2_000;
/// A scheduler that has just started has its shards back within this time.
const FAILBACK_MILLISECONDS: u64 = 5_000;
/// A node that loses this share of its time delays most of the cascades that pass it.
const MAX_STALLED_PERCENT: u8 = 30;

pub(crate) const STALL_REMEDY: &str =
    "Check that disk and its host's kernel log. The node resumes by itself when the disk does.";
pub(crate) const VERSION_REMEDY: &str =
    "Run the same release on all nodes and clients. docs/operations.md describes an upgrade.";
pub(crate) const FEED_REMEDY: &str =
    "Check the network between those compute units and that storage node, and the units' load.";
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
    let is_refilling = observation.is_refilling_objects();
    let is_copying = observation.object_repair.as_ref().is_some_and(|repair| repair.is_copying);
    let problems = [
        describe_exclusion(node, Degraded),
        observation.is_duplicate.then(|| describe_duplicate(node)),
        describe_full_disk(node, &observation.disks),
        describe_failed_disk(node, &observation.disks),
        describe_stalled_disk(node, &observation.disks),
        is_refilling.then(|| describe_object_repair(node, Degraded)),
        describe_slow_host(node, observation),
        observation.report.get_lane_unready_reason().map(|reason| {
            let predicate = format!("is not ready: {}", sanitize_text(&reason));
            build_problem(Degraded, NodeUnready, node, predicate, "If this lasts, read its log.")
        }),
        describe_archive_refill(node, observation),
        describe_demotion(node, observation),
        describe_low_disk(node, &observation.disks),
        describe_unsaved_registry(node, observation),
        (is_copying && !is_refilling).then(|| describe_object_repair(node, Notice)),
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

/// Returns why a drained `node` is not ready.
pub fn describe_drain(node: &Node) -> Option<Problem> {
    let remedy = "Keep it running until `veract network drain-node` returns, and then remove it.";
    (node.status == NodeStatus::Draining)
        .then(|| build_problem(Notice, NodeUnready, node, "is drained".to_owned(), remedy))
}

/// Returns why `node` is not ready if it is the latest storage node, and a lane still counts a removed
/// one as a member. An operator would otherwise restart another, which that lane's majority needs.
pub fn describe_pending_succession(
    registry: &Registry,
    node: &Node,
    report: &NodeReport,
) -> Option<Problem> {
    let is_removed = |id: &NodeId| registry.get_node(*id).is_ok_and(|node| !node.can_connect());
    let has_removed_member = |lane: &&LaneReport| {
        lane.condition.replica.is_some_and(|replica| {
            // The certified set may precede that of the last block.
            let first_index = replica.membership.saturating_sub(1) as usize;
            let mut sets = registry.get_replica_sets(lane.lane).iter().skip(first_index);
            replica.is_changing_membership && sets.any(|set| set.iter().any(is_removed))
        })
    };
    let is_successor = registry.get_replicas(LaneId::CONTROL).last() == Some(&node.id)
        && usize::from(node.id.0) >= registry.genesis().nodes.len();
    let lane = report.lanes.iter().filter(|_| is_successor).find(has_removed_member)?.lane;
    let predicate = format!("has not replaced a removed node in lane {} yet", format_lane(lane));
    let remedy = "Restart no other storage node until this ends.";
    Some(build_problem(Notice, NodeUnready, node, predicate, remedy))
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

fn describe_stalled_disk(node: &Node, disks: &Disks) -> Option<Problem> {
    let (index, volume) =
        disks.volumes.iter().enumerate().find(|(_, volume)| volume.is_stalled())?;
    let seconds = volume.pending_write_ms / 1_000;
    let predicate = format!(
        "has a stalled disk: a write or fsync on volume {index} has taken {seconds} s so far"
    );
    Some(build_problem(Degraded, DiskStalled, node, predicate, STALL_REMEDY))
}

fn describe_slow_host(
    node: &Node,
    Observation { stalled_percent, .. }: &Observation,
) -> Option<Problem> {
    (*stalled_percent > MAX_STALLED_PERCENT).then(|| {
        let predicate =
            format!("is slow: its host did not run it for {stalled_percent}% of the last seconds");
        let remedy = "Check that host for CPU limits, other load, steal time and swapping.";
        build_problem(Degraded, NodeSlow, node, predicate, remedy)
    })
}

/// Others lead in its place and it still votes, so messages are as fast as before.
fn describe_demotion(node: &Node, observation: &Observation) -> Option<Problem> {
    let mut lanes = observation.report.lanes.iter();
    lanes.any(|lane| lane.condition.replica.is_some_and(|replica| replica.is_demoted)).then(|| {
        let predicate = "was replaced as a leader, because it was slow or cut off from schedulers \
                         or compute units";
        let remedy = "It may lead again later. If this repeats, check its disk, load and links.";
        build_problem(Notice, Demoted, node, predicate.to_owned(), remedy)
    })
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

fn describe_unsaved_registry(node: &Node, observation: &Observation) -> Option<Problem> {
    let error = sanitize_text(observation.registry_file_error.as_ref()?);
    let predicate =
        format!("may not know the current storage nodes after the loss of its disk: {error}");
    let remedy = "Let it write the directory of its key, or copy the current network.registry \
                  there. Then restart it.";
    Some(build_problem(Notice, RegistryUnsaved, node, predicate, remedy))
}

/// An unready lane is the more useful cause, since the check of the fragments waits for it.
fn describe_archive_refill(
    node: &Node,
    Observation { report, .. }: &Observation,
) -> Option<Problem> {
    let archive = report.archive.filter(|archive| archive.is_refilling)?;
    let predicate = format!(
        "checks its fragments of the blocks that it has deleted, and lacks {} so far",
        archive.missing_fragment_count
    );
    let remedy = "Replace no other storage node, disk or volume until this ends.";
    let problem = build_problem(Degraded, ArchiveRepairing, node, predicate, remedy);
    report.get_lane_unready_reason().is_none().then_some(problem)
}

fn describe_object_repair(node: &Node, severity: Severity) -> Problem {
    let predicate = "is copying checkpoints from other storage nodes".to_owned();
    let remedy = "Replace no other storage node or disk until this ends. If a storage node is down, \
                  start it, or remove it to give up its checkpoints.";
    build_problem(severity, CopyingCheckpoints, node, predicate, remedy)
}

pub(crate) fn list_problems(status_scan: &StatusScan) -> Vec<Problem> {
    let mut problems = Vec::new();
    for node in status_scan.registry.nodes() {
        // A drained node has no work, so its failure costs nothing.
        let severity = if node.status == NodeStatus::Draining { Notice } else { Degraded };
        match status_scan.answers.get(&node.id) {
            Some(Ok(answer)) => {
                let mut local_problems = list_local_problems(node, &answer.observation);
                local_problems.extend(describe_suspension(node));
                if let Some(problem) = describe_displacement(status_scan, node, &answer.observation)
                {
                    local_problems.retain(|other| other.kind != NodeUnready);
                    local_problems.push(problem);
                }
                local_problems.extend(describe_feed_lag(status_scan, node));
                problems.extend(local_problems.into_iter().map(|problem| Problem {
                    severity: problem.severity.min(severity),
                    ..problem
                }));
            }
            Some(Err(reason)) if is_version_mismatch(reason) => {
                let predicate = format!("runs another release: {reason}");
                problems.push(build_problem(
                    severity,
                    VersionMismatch,
                    node,
                    predicate,
                    VERSION_REMEDY,
                ));
            }
            Some(Err(reason)) => {
                let predicate = format!("is down or unreachable: {reason}");
                problems.push(build_problem(severity, NodeDown, node, predicate, RESTART_REMEDY));
            }
            None if node.status == NodeStatus::Convicted => {
                let severity =
                    if is_role_replenished(status_scan, node.role) { Notice } else { Degraded };
                problems.extend(describe_exclusion(node, severity));
            }
            None => {}
        }
    }
    problems.extend(list_partitions(status_scan));
    problems.extend(list_duplicates(status_scan));
    problems.extend(describe_lost_registry(status_scan));
    problems.extend(list_clock_problems(status_scan));
    problems
}

/// If every node that runs has another release, this program knows nothing else about the network.
pub(crate) fn describe_foreign_release(status_scan: &StatusScan) -> Option<Problem> {
    let failures = status_scan
        .answers
        .iter()
        .filter_map(|(node, answer)| Some((*node, answer.as_ref().err()?)));
    let mismatches = Vec::from_iter(failures.filter(|(_, reason)| is_version_mismatch(reason)));
    let (_, reason) = mismatches.first().filter(|_| status_scan.list_answers().next().is_none())?;
    let nodes = Vec::from_iter(mismatches.iter().map(|(node, _)| status_scan.get_name(*node)));
    let cause = format!(
        "this program cannot use the network, because {} run another release: {reason}",
        format_list(&nodes)
    );
    Some(Problem {
        severity: Outage,
        kind: VersionMismatch,
        nodes,
        cause,
        remedy: VERSION_REMEDY.to_owned(),
    })
}

/// Lane leaders take the shards of a scheduler that serves badly, and return them after a while.
fn describe_displacement(
    status_scan: &StatusScan,
    node: &Node,
    observation: &Observation,
) -> Option<Problem> {
    let (registry, is_scheduler) = (&status_scan.registry, node.role == NodeRole::Scheduler);
    if !is_scheduler || observation.report.uptime_ms < FAILBACK_MILLISECONDS {
        return None;
    }
    let is_on_standby =
        |report: &LaneReport| report.condition.scheduler.is_some_and(|lane| lane.is_on_standby);
    let find_substitute = |report: &LaneReport| {
        let is_displaced = report.unready_reason.is_some() || is_on_standby(report);
        let status = status_scan.lanes.get(&report.lane).filter(|_| is_displaced)?;
        let mut holders = registry.parameters().get_shards(report.lane).zip(&status.holders);
        holders.find_map(|(shard, holder)| {
            let substitute = holder.as_ref()?.scheduler;
            (registry.get_home(shard) == Some(node.id) && substitute != node.id).then_some((
                status.leader?,
                shard,
                substitute,
            ))
        })
    };
    let (leader, shard, substitute) = observation.report.lanes.iter().find_map(find_substitute)?;
    let leader = status_scan.get_name(leader);
    let (severity, reason) = match observation.report.get_lane_unready_reason() {
        None => (Notice, "it was slow, or its host did not run it"),
        Some(_) => (Degraded, "it was silent, or ignored or falsified messages"),
    };
    let predicate = format!(
        "runs, but {leader} has moved its shard {shard} to {}: {reason}",
        status_scan.get_name(substitute)
    );
    let remedy = format!(
        "The shards return by themselves. If this repeats, the log of {leader} gives the reason: check {}'s host and links, or remove it.",
        node.name
    );
    Some(build_problem(severity, Displaced, node, predicate, &remedy))
}

fn describe_feed_lag(status_scan: &StatusScan, node: &Node) -> Option<Problem> {
    // A unit that is starting or suspended has a problem of its own.
    let report = &status_scan
        .find_answer(node.id)
        .filter(|_| node.status == NodeStatus::Active)?
        .observation
        .report;
    let mut lanes = report.lanes.iter().filter(|report| report.unready_reason.is_none());
    let (lane, leader) = lanes
        .find_map(|report| Some((report.lane, status_scan.find_feed_lag(node.id, report.lane)?)))?;
    let predicate =
        format!("is seconds behind lane {lane}, whose leader is {}", status_scan.get_name(leader));
    Some(build_problem(Degraded, FeedLagging, node, predicate, FEED_REMEDY))
}

fn describe_suspension(node: &Node) -> Option<Problem> {
    (node.status == NodeStatus::Suspended).then(|| {
        let predicate = "is suspended, because its heartbeats or its progress stopped, or its host stalls".to_owned();
        let remedy = "It resumes by itself once it reaches the storage nodes, has caught up and gets CPU time.";
        build_problem(Degraded, Suspended, node, predicate, remedy)
    })
}

/// A conviction is permanent. It stops degrading the network once a node has been added in its place.
fn is_role_replenished(status_scan: &StatusScan, role: NodeRole) -> bool {
    let registry = &status_scan.registry;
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

/// Names the nodes that answer the status scan and cannot connect to each other. The node with the most
/// broken links comes first, whichever side dialed, and accounts for all of its links.
fn list_partitions(status_scan: &StatusScan) -> Vec<Problem> {
    let mut peers = BTreeMap::<NodeId, BTreeSet<NodeId>>::new();
    for (node, answer) in status_scan.list_answers() {
        for &(peer, age_ms) in &answer.observation.unreachable_peers {
            let uptime_ms =
                status_scan.find_answer(peer).map_or(0, |peer| peer.observation.report.uptime_ms);
            if uptime_ms > age_ms.saturating_add(STARTUP_MILLISECONDS) {
                peers.entry(node.id).or_default().insert(peer);
                peers.entry(peer).or_default().insert(node.id);
            }
        }
    }
    let has_failed_dials = |node| {
        status_scan
            .find_answer(node)
            .is_some_and(|answer| !answer.observation.unreachable_peers.is_empty())
    };
    let mut nodes = Vec::from_iter(peers.keys().copied());
    nodes.sort_by_key(|node| Reverse((peers[node].len(), has_failed_dials(*node))));
    let is_drained = |node| {
        status_scan.registry.get_node(node).is_ok_and(|node| node.status == NodeStatus::Draining)
    };
    let describe_node = |node: NodeId| {
        let mut others = peers.remove(&node)?;
        others.retain(|other| peers.contains_key(other));
        let (name, others) = (
            status_scan.get_name(node),
            Vec::from_iter(others.into_iter().map(|other| status_scan.get_name(other))),
        );
        let predicate = match has_failed_dials(node) {
            true => "cannot connect to running nodes:",
            false => "runs, but these nodes cannot connect to it:",
        };
        (!others.is_empty()).then(|| Problem {
            severity: if is_drained(node) { Notice } else { Degraded },
            kind: Partition,
            cause: format!("{name} {predicate} {}", format_list(&others)),
            remedy: format!("Check the routes, firewalls and DNS between {name} and those hosts."),
            // Other nodes' word alone must not make a node unready, so they are named with it.
            // Either end can be the cause of a single broken link.
            nodes: match others.len() > 1 && has_failed_dials(node) {
                true => vec![name],
                false => [vec![name], others].concat(),
            },
        })
    };
    nodes.into_iter().filter_map(describe_node).collect()
}

/// Every node connects to storage nodes, which are trusted not to accuse a peer falsely.
fn list_duplicates(status_scan: &StatusScan) -> Vec<Problem> {
    let storage_answers =
        status_scan.list_answers().filter(|(node, _)| node.role == NodeRole::Storage);
    let peers = storage_answers.flat_map(|(_, answer)| &answer.observation.duplicated_peers);
    let nodes: BTreeMap<_, _> =
        peers.filter_map(|id| Some((*id, status_scan.registry.get_node(*id).ok()?))).collect();
    nodes.into_values().map(describe_duplicate).collect()
}

fn describe_lost_registry(status_scan: &StatusScan) -> Option<Problem> {
    let version = status_scan.truncated_version?;
    let answers = status_scan.list_answers();
    let ahead = answers.filter(|(_, answer)| answer.observation.report.registry_version > version);
    let nodes = Vec::from_iter(ahead.map(|(node, _)| node.name.clone()));
    let holders = if nodes.is_empty() { "this program".to_owned() } else { format_list(&nodes) };
    Some(Problem {
        severity: Degraded,
        kind: RegistryAhead,
        cause: format!(
            "the network's registry ends at version {version}, but that of {holders} has later \
             records, which a restore has lost"
        ),
        remedy: "Keep a copy of each such network.registry, which may be the only record of those \
                 changes. Then remove it from beside the genesis file, the node's key and its \
                 data, and restart the programs that have read it."
            .to_owned(),
        nodes,
    })
}

/// Compares clocks and block times with the median clock of the storage nodes.
fn list_clock_problems(status_scan: &StatusScan) -> Vec<Problem> {
    let storage_answers =
        status_scan.list_answers().filter(|(node, _)| node.role == NodeRole::Storage);
    let mut offsets = Vec::from_iter(storage_answers.map(|(_, answer)| &answer.clock_offset));
    offsets.sort_by_key(|offset| offset.start().midpoint(*offset.end()));
    let Some(reference) = offsets.get(offsets.len() / 2) else { return Vec::new() };
    let format_seconds =
        |microseconds: i64| format!("{:.1} s", microseconds as f64 / SECOND as f64);
    let mut problems = Vec::new();
    for (node, answer) in status_scan.list_answers() {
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
    let storage_time = (status_scan.time as i64).saturating_add(*reference.end());
    let leads = status_scan.lanes.iter().map(|(lane, status)| {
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
