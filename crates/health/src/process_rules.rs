//! Single processes that cannot settle a message, although their shards can.

use std::collections::{BTreeMap, BTreeSet};

use veract_protocol::{LaneId, NodeId, ProcessId, ShardId};

use crate::assessment::format_list;
use crate::{
    MAX_STALLS_PER_SHARD, Problem, ProblemKind, ProcessStall, Severity, StallCause, StatusScan,
};

/// The members that have reported a stall of one process, and their reports.
type Reports<'a> = Vec<(NodeId, &'a ProcessStall)>;

/// Returns the processes of `shard` that fewer than the threshold of its working `members` advance.
fn list_stalled_processes<'a>(
    status_scan: &'a StatusScan,
    shard: ShardId,
    members: &[NodeId],
) -> Vec<Reports<'a>> {
    let list_stalls = |member: &NodeId| {
        let answer = status_scan.find_answer(*member).into_iter();
        let stalls = answer.flat_map(|answer| &answer.observation.stalled_processes);
        let stalls =
            stalls.filter(|stall| stall.process.shard() == shard).take(MAX_STALLS_PER_SHARD);
        (*member, BTreeMap::from_iter(stalls.map(|stall| (stall.process, stall))))
    };
    let lists = Vec::from_iter(members.iter().map(list_stalls));
    let processes =
        BTreeSet::from_iter(lists.iter().flat_map(|(_, stalls)| stalls.keys().copied()));
    let is_stalled = |process: &ProcessId| {
        // A full list says nothing about higher ids.
        let advancing = lists.iter().filter(|(_, stalls)| {
            !stalls.contains_key(process)
                && (stalls.len() < MAX_STALLS_PER_SHARD || stalls.range(process..).next().is_some())
        });
        advancing.count() < status_scan.registry.get_threshold(shard)
    };
    let list_reports = |process| {
        lists
            .iter()
            .filter_map(|(member, stalls)| Some((*member, *stalls.get(&process)?)))
            .collect()
    };
    processes.into_iter().filter(is_stalled).map(list_reports).collect()
}

/// Returns one problem for each cause. `committees` has the working members of each shard that can
/// settle. If `has_blocked_shards`, those explain the messages that get no slot. `lost_blocks`
/// explain the loads in their lanes.
pub(crate) fn list_problems(
    status_scan: &StatusScan,
    committees: &BTreeMap<ShardId, Vec<NodeId>>,
    has_blocked_shards: bool,
    lost_blocks: &BTreeMap<LaneId, Problem>,
) -> Vec<Problem> {
    let mut causes = BTreeMap::<StallCause, Vec<Reports>>::new();
    for (shard, members) in committees {
        for mut reports in list_stalled_processes(status_scan, *shard, members) {
            let Some(cause) = reports.iter().map(|(_, stall)| stall.cause).min() else { continue };
            reports.retain(|(_, stall)| stall.cause == cause);
            causes.entry(cause).or_default().push(reports);
        }
    }
    causes.retain(|cause, _| !has_blocked_shards || *cause != StallCause::Delivery);
    let describe = |(cause, processes): (_, Vec<_>)| {
        describe_stalls(status_scan, cause, &processes, lost_blocks)
    };
    causes.into_iter().filter_map(describe).collect()
}

fn describe_stalls(
    status_scan: &StatusScan,
    cause: StallCause,
    processes: &[Reports],
    lost_blocks: &BTreeMap<LaneId, Problem>,
) -> Option<Problem> {
    let stalls = processes.iter().filter_map(|reports| {
        reports.iter().map(|(_, stall)| stall).min_by_key(|stall| stall.duration_ms)
    });
    let ProcessStall { process, duration_ms, .. } = stalls.max_by_key(|stall| stall.duration_ms)?;
    let members = BTreeSet::from_iter(processes.iter().flatten().map(|(member, _)| *member));
    let names = Vec::from_iter(members.into_iter().map(|member| status_scan.get_name(member)));
    let (severity, subject, remedy) = match cause {
        StallCause::Load => (
            Severity::Outage,
            "its state, log or module to load",
            "A large state or a long log takes time, and nothing is lost meanwhile. If this lasts, start \
             the storage nodes that are down, and read those units' logs with \
             VERACT_LOG=info,veract_compute=debug. `veract pause` gives up a load that cannot succeed.",
        ),
        // A user's own slow handlers or flood have this effect.
        StallCause::Execution => (
            Severity::Notice,
            "its own or its owner's earlier work",
            "Other owners keep their turns. Pause or limit that owner if its load is a mistake.",
        ),
        StallCause::Delivery => (
            Severity::Outage,
            "a scheduler to take its next message or timer",
            "Check the load of the schedulers, and their links to those compute units.",
        ),
    };
    let others = match processes.len() - 1 {
        0 => String::new(),
        count => format!(", as have at least {count} more"),
    };
    let text = format!(
        "process {process} has waited {} s for {subject} on {}{others}",
        duration_ms / 1_000,
        format_list(&names)
    );
    let loss = lost_blocks.get(&status_scan.registry.get_lane(process.shard()));
    let (text, remedy) = match loss.filter(|_| cause == StallCause::Load) {
        Some(loss) => (format!("{text}; {}", loss.cause), loss.remedy.as_str()),
        None => (text, remedy),
    };
    let nodes = if cause == StallCause::Load { names } else { Vec::new() };
    Some(Problem {
        severity,
        kind: ProblemKind::ProcessStalled,
        nodes,
        cause: text,
        remedy: remedy.to_owned(),
    })
}
