//! Messages that settle, but far more slowly than usual. Schedulers measure this.

use std::collections::BTreeMap;

use veract_protocol::{LaneId, NodeId};

use crate::assessment::format_list;
use crate::{LaneLatencies, Latency, Problem, ProblemKind, Severity, StatusScan};

/// A commit is slow at this multiple of its usual time, within the bounds below. So a network that
/// spans continents is not slow, and neither is a local one at a few times its idle latency.
const SLOW_COMMIT_FACTOR: u64 = 8;
const MIN_SLOW_COMMIT_MS: u64 = 250;
const MAX_NORMAL_COMMIT_MS: u64 = 2_000;
/// Client messages are slow if they take this long beyond their commit.
const MAX_NORMAL_CLIENT_MS: u64 = 2_500;

/// A holder's latencies in one lane.
type Measurement<'a> = (NodeId, &'a LaneLatencies);

fn is_slow((_, LaneLatencies { commit, .. }): &Measurement) -> bool {
    let limit = commit.usual_ms.saturating_mul(SLOW_COMMIT_FACTOR);
    commit.recent_ms > limit.clamp(MIN_SLOW_COMMIT_MS, MAX_NORMAL_COMMIT_MS)
}

fn list_measurements(status_scan: &StatusScan, lane: LaneId) -> Vec<Measurement<'_>> {
    let holders = status_scan.list_holders(lane).into_iter();
    holders
        .filter_map(|(node, holder)| {
            Some((node, holder.latencies.iter().find(|other| other.lane == lane)?))
        })
        .collect()
}

fn get_median_commit(measurements: &[Measurement]) -> Latency {
    let mut commits = Vec::from_iter(measurements.iter().map(|(_, latencies)| latencies.commit));
    commits.sort_by_key(|commit| commit.recent_ms);
    commits[commits.len() / 2]
}

fn build_problem(
    subject: String,
    slow: &[Measurement],
    (nodes, remedy): (Vec<String>, String),
) -> Problem {
    let Latency { recent_ms, usual_ms } = get_median_commit(slow);
    let cause = format!("commits {subject} take {recent_ms} ms instead of {usual_ms} ms");
    Problem { severity: Severity::Degraded, kind: ProblemKind::SlowCommits, nodes, cause, remedy }
}

/// Returns the replicas of `lane` whose fsyncs explain `commit_ms`, if no quorum avoids them.
fn blame_disks(
    status_scan: &StatusScan,
    lane: LaneId,
    commit_ms: u64,
) -> Option<(Vec<String>, String)> {
    let replicas = status_scan.get_active_replicas(lane);
    let get_sync_ms = |node: &NodeId| {
        Some(status_scan.find_answer(*node)?.observation.disks.volumes.first()?.sync_ms)
    };
    // A commit waits for the fsync in progress, and then for its own.
    let is_slow = |node: &&NodeId| get_sync_ms(node).is_some_and(|time| time > commit_ms / 4);
    let nodes =
        Vec::from_iter(replicas.iter().filter(is_slow).map(|node| status_scan.get_name(*node)));
    let fast_count = replicas.iter().filter_map(get_sync_ms).count() - nodes.len();
    let remedy = format!(
        "Every quorum waits for the slow fsyncs of {}. Check those disks.",
        format_list(&nodes)
    );
    (!nodes.is_empty() && fast_count <= replicas.len() / 2).then_some((nodes, remedy))
}

fn blame_leader(name: String, role: &str) -> (Vec<String>, String) {
    let remedy = format!(
        "Check the links and load of {name}, which led {role} meanwhile. If they are normal, the network is overloaded."
    );
    (vec![name], remedy)
}

/// A node is blamed if all the slow paths pass it: a scheduler, a lane's leader, or that of the cuts.
pub(crate) fn list_problems(status_scan: &StatusScan) -> Vec<Problem> {
    let (mut problems, mut slow_lanes, mut measured_count) = (Vec::new(), Vec::new(), 0);
    let mut fast_measurements = Vec::new();
    for lane in status_scan.registry.parameters().lanes() {
        let (slow, fast): (Vec<_>, Vec<_>) =
            list_measurements(status_scan, lane).into_iter().partition(is_slow);
        let leader = status_scan.find_responsible_leader(lane);
        let Some(leader) = leader.filter(|_| slow.len() + fast.len() > 0) else { continue };
        measured_count += 1;
        if slow.len() > fast.len() {
            slow_lanes.push((lane, leader, slow));
        } else if !slow.is_empty() {
            let nodes = Vec::from_iter(slow.iter().map(|(node, _)| status_scan.get_name(*node)));
            let names = format_list(&nodes);
            let remedy = format!(
                "Other schedulers are fast. Check the load of {names}, and the network from there to {leader}."
            );
            problems.push(build_problem(
                format!("of {names} in lane {lane}"),
                &slow,
                (nodes, remedy),
            ));
        }
        fast_measurements.extend(fast);
    }
    let cut_leader = status_scan
        .find_responsible_leader(LaneId::CUTS)
        .filter(|_| slow_lanes.len() == measured_count);
    let find_disks =
        |lane, slow: &[_]| blame_disks(status_scan, lane, get_median_commit(slow).recent_ms);
    match (cut_leader, &slow_lanes[..]) {
        (Some(name), [(lane, ..), _, ..]) => {
            let slow = Vec::from_iter(slow_lanes.iter().flat_map(|(.., slow)| slow).copied());
            let blame = find_disks(*lane, &slow).unwrap_or_else(|| blame_leader(name, "the cuts"));
            problems.push(build_problem("in every lane with traffic".to_owned(), &slow, blame));
        }
        (cut_leader, _) => problems.extend(slow_lanes.iter().map(|(lane, leader, slow)| {
            let (mut nodes, mut remedy) = blame_leader(leader.clone(), "that lane");
            // Without traffic in another lane, nothing tells the two leaders apart.
            if let Some(name) = cut_leader.clone().filter(|name| name != leader) {
                (nodes, remedy) = blame_leader(
                    leader.clone(),
                    &format!("that lane, and of {name}, which led the cuts"),
                );
                nodes.push(name);
            }
            let blame = find_disks(*lane, slow).unwrap_or((nodes, remedy));
            build_problem(format!("in lane {lane}"), slow, blame)
        })),
    }
    problems.extend(describe_slow_clients(status_scan, &fast_measurements));
    problems
}

/// A user's own slow handlers or flood have this effect too, so it is only a notice.
fn describe_slow_clients(
    status_scan: &StatusScan,
    measurements: &[Measurement],
) -> Option<Problem> {
    let get_delay = |(node, latencies): &Measurement| {
        let times = [latencies.assignment, latencies.settlement]
            .map(|time| time.map_or(0, |time| time.recent_ms));
        (times[0].saturating_add(times[1])
            > MAX_NORMAL_CLIENT_MS.saturating_add(latencies.commit.recent_ms))
        .then_some((*node, times))
    };
    let delays = BTreeMap::from_iter(measurements.iter().filter_map(get_delay));
    let [assignment_ms, settlement_ms] = delays.values().max()?;
    let nodes = Vec::from_iter(delays.keys().map(|node| status_scan.get_name(*node)));
    Some(Problem {
        severity: Severity::Notice,
        kind: ProblemKind::SlowSettlement,
        cause: format!(
            "client messages at {} wait {assignment_ms} ms for their slots and {settlement_ms} ms for their cascades, although commits are fast",
            format_list(&nodes)
        ),
        remedy: "Other owners keep their turns. The metric owner_slots_per_second shows the owner of a flood, and owner_fuel_per_second that of slow handlers: pause or limit it if that is a mistake.".to_owned(),
        nodes,
    })
}
