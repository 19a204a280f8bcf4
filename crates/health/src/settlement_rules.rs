//! What a message needs in order to settle: a storage quorum with a leader, a scheduler that holds
//! its shard, and the threshold of that shard's committee.

use std::collections::{BTreeMap, BTreeSet};

use veract_config::format_lane;
use veract_packets::LaneReadiness;
use veract_protocol::{LaneId, NodeId, NodeRole, NodeStatus, ShardId};

use crate::ProblemKind::*;
use crate::assessment::{format_list, sanitize_text};
use crate::node_rules::{DISK_REMEDY, FEED_REMEDY, REPAIR_REMEDY, STALL_REMEDY, VERSION_REMEDY};
use crate::status_scan::is_version_mismatch;
use crate::{Problem, ProblemKind, Severity, StatusScan, Volume};

/// Why a node does no work in a lane.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Inability {
    FullDisk,
    FailedDisk,
    StalledDisk,
    Down,
    OtherRelease,
    Convicted,
    Unready(String),
    /// Behind the lane leader with this name.
    Lagging(String),
    /// Without a connection to the scheduler with this name.
    Disconnected(String),
}

type Inabilities = BTreeMap<NodeId, Inability>;

fn find_inability(status_scan: &StatusScan, node: NodeId, lane: LaneId) -> Option<Inability> {
    let Some(answer) = status_scan.find_answer(node) else {
        if status_scan
            .answers
            .get(&node)
            .is_some_and(|answer| answer.as_ref().is_err_and(|reason| is_version_mismatch(reason)))
        {
            return Some(Inability::OtherRelease);
        }
        let node = status_scan.registry.get_node(node).ok()?;
        let is_convicted = node.status == NodeStatus::Convicted;
        let is_worker = node.role != NodeRole::Storage;
        if is_worker && !is_convicted && status_scan.served_lanes.contains(&lane) {
            return None;
        }
        return Some(if is_convicted { Inability::Convicted } else { Inability::Down });
    };
    if answer.observation.disks.is_full() {
        return Some(Inability::FullDisk);
    }
    if answer.observation.disks.is_sealing_stalled {
        return Some(Inability::FailedDisk);
    }
    // The write-ahead log is in the data directory, so only that volume stops the node's votes.
    if answer.observation.disks.volumes.first().is_some_and(Volume::is_stalled) {
        return Some(Inability::StalledDisk);
    }
    // A machine that belongs to no single lane works for all data lanes.
    let is_shared = |id: LaneId| {
        ![id, lane].contains(&LaneId::CONTROL)
            && id.0 >= status_scan.registry.parameters().lane_count
    };
    let reports = answer.observation.report.lanes.iter();
    let reports = reports.filter(|report| report.lane == lane || is_shared(report.lane));
    reports
        // A replica that is behind still votes, and is not the cause if its lane has no leader.
        .filter(|report| report.condition.replica.is_none_or(|replica| !replica.is_behind))
        .find_map(|report| Some(Inability::Unready(sanitize_text(report.unready_reason.as_ref()?))))
        .or_else(|| {
            Some(Inability::Lagging(status_scan.get_name(status_scan.find_feed_lag(node, lane)?)))
        })
}

fn list_inabilities(status_scan: &StatusScan, nodes: &[NodeId], lane: LaneId) -> Inabilities {
    nodes
        .iter()
        .filter_map(|node| Some((*node, find_inability(status_scan, *node, lane)?)))
        .collect()
}

/// Whether a node leads `lane` in the latest term, and can have its blocks signed.
fn has_working_leader(status_scan: &StatusScan, lane: LaneId) -> bool {
    let Some(leader) = status_scan.lanes.get(&lane).and_then(|status| status.leader) else {
        return false;
    };
    let find_replica =
        |node: &NodeId| status_scan.find_answer(*node)?.observation.report.find_replica(lane);
    let can_sign = |node: &NodeId| {
        *node != leader && status_scan.find_readiness(*node, lane) >= Some(LaneReadiness::Indexing)
    };
    let replicas = status_scan.get_active_replicas(lane);
    // The answers are of different moments, so an earlier term alone shows nothing.
    let is_replaced = find_replica(&leader).is_some_and(|own| {
        own.is_behind && replicas.iter().filter_map(find_replica).any(|other| other.term > own.term)
    });
    !is_replaced
        && (status_scan.find_validator_shortage(lane).is_none() || replicas.iter().any(can_sign))
}

/// Collects the problems, and the shards that they block.
struct Findings<'a> {
    status_scan: &'a StatusScan,
    problems: Vec<Problem>,
    blocked_shards: BTreeSet<ShardId>,
    /// The working members of the committees in the lanes that work.
    committees: BTreeMap<ShardId, Vec<NodeId>>,
}

/// Returns the problems, and the number of shards that they block.
pub(crate) fn list_problems(status_scan: &StatusScan) -> (Vec<Problem>, usize) {
    let mut findings = Findings {
        status_scan,
        problems: Vec::new(),
        blocked_shards: BTreeSet::new(),
        committees: BTreeMap::new(),
    };
    let working_lanes = findings.check_lanes();
    findings.check_schedulers(&working_lanes);
    findings.check_committees(&working_lanes);
    let describe_loss = |lane: &LaneId| Some((*lane, describe_lost_blocks(status_scan, *lane)?));
    let lost_blocks = BTreeMap::from_iter(working_lanes.iter().filter_map(describe_loss));
    let Findings { mut problems, blocked_shards, mut committees, .. } = findings;
    committees.retain(|shard, _| !blocked_shards.contains(shard));
    problems.extend(crate::process_rules::list_problems(
        status_scan,
        &committees,
        !blocked_shards.is_empty(),
        &lost_blocks,
    ));
    problems.extend(lost_blocks.into_values());
    (problems, blocked_shards.len())
}

/// Reports units that cannot load processes of `lane` while all its replicas lack blocks. The other
/// processes still settle, so it blocks no shard and takes no node out of service.
fn describe_lost_blocks(status_scan: &StatusScan, lane: LaneId) -> Option<Problem> {
    let find_report = |node: NodeId| {
        status_scan
            .find_answer(node)?
            .observation
            .report
            .lanes
            .iter()
            .find(|report| report.lane == lane)
    };
    let mut replicas =
        status_scan.get_active_replicas(lane).iter().filter_map(|node| find_report(*node));
    if replicas
        .any(|report| report.condition.replica.is_none_or(|replica| !replica.has_damaged_blocks))
    {
        return None;
    }
    let units = status_scan.list_answers().filter(|(node, _)| {
        node.role == NodeRole::Compute
            && find_report(node.id).is_some_and(|report| {
                report.condition.compute.is_some_and(|compute| compute.has_pending_loads)
                    && report.counters.get(veract_state_machine::LOAD_FAILURE_COUNTER) > Some(&0)
            })
    });
    let names = Vec::from_iter(units.map(|(node, _)| &node.name));
    (!names.is_empty()).then(|| Problem {
        severity: Severity::Degraded,
        kind: BlocksLost,
        nodes: Vec::new(),
        cause: format!(
            "every running replica of lane {lane} lacks blocks, and {} cannot load some of its \
             processes, whose messages do not settle",
            format_list(names)
        ),
        remedy:
            "Mount the volume or start the node that has those segments, or restore a backup with \
                 them. Without any copy, `veract pause` those processes, and spawn new ones."
                .to_owned(),
    })
}

impl Findings<'_> {
    /// Returns the data lanes that can certify blocks.
    fn check_lanes(&mut self) -> Vec<LaneId> {
        let (status_scan, registry) = (self.status_scan, &self.status_scan.registry);
        let mut failures = BTreeMap::<(ProblemKind, String, Inabilities), Vec<LaneId>>::new();
        let (mut working_lanes, mut stalled_lanes) = (Vec::new(), Vec::new());
        for lane in registry.parameters().lanes().chain([LaneId::CONTROL]) {
            let replicas = status_scan.get_active_replicas(lane);
            let mut inabilities = list_inabilities(status_scan, replicas, lane);
            let (working_count, quorum) =
                (replicas.len() - inabilities.len(), replicas.len() / 2 + 1);
            let (kind, condition) = if working_count < quorum {
                let count = replicas.len();
                let counts =
                    format!("{working_count} of {count} storage nodes work, and {quorum} must");
                (NoQuorum, format!("no quorum ({counts})"))
            } else if !has_working_leader(status_scan, lane) {
                match status_scan.find_validator_shortage(lane) {
                    Some(count) => {
                        let validators = registry.get_validators(lane);
                        let loading = Inability::Unready("it is becoming a validator".to_owned());
                        for node in validators {
                            if status_scan.find_readiness(*node, lane) != Some(LaneReadiness::Ready)
                            {
                                inabilities.entry(*node).or_insert(loading.clone());
                            }
                        }
                        inabilities.retain(|node, _| registry.is_assigned_validator(lane, *node));
                        (
                            NoLeader,
                            format!("no leader ({count} validators are ready, and 2 must be)"),
                        )
                    }
                    None => (NoLeader, "no leader".to_owned()),
                }
            } else if self.is_stalled(lane) {
                stalled_lanes.push(lane);
                continue;
            } else {
                working_lanes.extend((lane != LaneId::CONTROL).then_some(lane));
                continue;
            };
            failures.entry((kind, condition, inabilities)).or_default().push(lane);
        }
        for ((kind, condition, inabilities), lanes) in failures {
            let names = format_list(lanes.iter().copied().map(format_lane));
            let subject = if lanes.len() == 1 {
                format!("lane {names} has")
            } else {
                format!("lanes {names} have")
            };
            let shards = lanes.iter().filter(|lane| **lane != LaneId::CONTROL);
            let shards = shards.flat_map(|lane| registry.parameters().get_shards(*lane)).collect();
            let remedy = "Check the storage nodes' logs, their disks and the network between them.";
            self.add_problem(kind, format!("{subject} {condition}"), &inabilities, remedy, shards);
        }
        let is_total = working_lanes.is_empty() && stalled_lanes.len() > 1;
        stalled_lanes.into_iter().for_each(|lane| self.add_stall(lane, is_total));
        working_lanes
    }

    /// Whether a scheduler that holds a shard of `lane` gets no receipts.
    fn is_stalled(&self, lane: LaneId) -> bool {
        self.status_scan
            .list_holders(lane)
            .values()
            .any(|holder| holder.stalled_lanes.contains(&lane))
    }

    /// Blames the stalled schedulers if others get receipts, and else the lane's leader. If no lane
    /// works, the stall `is_total`, and the leader of the cuts is the likelier cause.
    fn add_stall(&mut self, lane: LaneId, is_total: bool) {
        let (status_scan, registry) = (self.status_scan, &self.status_scan.registry);
        let (stalled, others): (BTreeMap<_, _>, BTreeMap<_, _>) = status_scan
            .list_holders(lane)
            .into_iter()
            .partition(|(_, holder)| holder.stalled_lanes.contains(&lane));
        let has_commits =
            others.values().any(|holder| holder.latencies.iter().any(|other| other.lane == lane));
        let is_blocked = |shard: &ShardId| {
            let holder =
                status_scan.lanes[&lane].holders.get(registry.parameters().get_shard_index(*shard));
            !has_commits
                || holder
                    .copied()
                    .flatten()
                    .is_some_and(|holder| stalled.contains_key(&holder.scheduler))
        };
        let shards = registry.parameters().get_shards(lane).filter(is_blocked).collect();
        let schedulers = Vec::from_iter(stalled.keys().map(|node| status_scan.get_name(*node)));
        let names = format_list(&schedulers);
        let leader = status_scan.find_responsible_leader(lane).unwrap_or_default();
        let cause = format!(
            "the proposals of {names} get no receipts in lane {lane}, whose leader was {leader} meanwhile"
        );
        let (suspects, remedy) = match status_scan
            .find_responsible_leader(LaneId::CUTS)
            .filter(|_| is_total)
        {
            _ if has_commits => (
                schedulers,
                format!(
                    "Other schedulers get receipts. Check the network between {names} and {leader}."
                ),
            ),
            Some(name) => (
                vec![name.clone()],
                format!(
                    "No lane makes progress. Check the log, load and links of {name}, which led the cuts."
                ),
            ),
            None => (
                vec![leader.clone()],
                format!(
                    "Check the log and load of {leader}, and its links to the schedulers and the other storage nodes."
                ),
            ),
        };
        self.add_problem(LaneStalled, cause, &Inabilities::new(), &remedy, shards);
        self.problems.last_mut().expect("it was just added").nodes = suspects;
    }

    fn check_schedulers(&mut self, lanes: &[LaneId]) {
        let (status_scan, registry) = (self.status_scan, &self.status_scan.registry);
        let is_unheld = |lane: LaneId, shard: &ShardId| {
            status_scan.find_holder(*shard).is_none_or(|holder| {
                status_scan.find_answer(holder).is_none()
                    && !status_scan.served_lanes.contains(&lane)
            })
        };
        let list_unheld = |&lane: &LaneId| {
            registry.parameters().get_shards(lane).filter(move |shard| is_unheld(lane, shard))
        };
        let shards = Vec::from_iter(lanes.iter().flat_map(list_unheld));
        self.check_loading_shards(lanes);
        let Some(shard) = shards.first() else { return };
        let schedulers = self.list_nodes(NodeRole::Scheduler);
        let inabilities = list_inabilities(status_scan, &schedulers, registry.get_lane(*shard));
        let cause = format!("no running scheduler holds {}", self.format_shard_count(&shards));
        let remedy = "Check that the schedulers reach the storage nodes.";
        self.add_problem(NoScheduler, cause, &inabilities, remedy, shards);
    }

    /// A lane names a holder from its grant on, and a large shard then takes seconds to arrive.
    fn check_loading_shards(&mut self, lanes: &[LaneId]) {
        let (status_scan, parameters) = (self.status_scan, self.status_scan.registry.parameters());
        let find_loading_holder = |lane: LaneId, shard: ShardId| {
            let holder =
                (*status_scan.lanes[&lane].holders.get(parameters.get_shard_index(shard))?)?;
            let mut reports =
                status_scan.find_answer(holder.scheduler)?.observation.report.lanes.iter();
            let report = reports.find(|report| report.lane == lane)?;
            report.condition.loading_shards.contains(&shard).then_some((shard, holder.scheduler))
        };
        let list_loading = |&lane: &LaneId| {
            parameters.get_shards(lane).filter_map(move |shard| find_loading_holder(lane, shard))
        };
        let (shards, holders): (Vec<_>, Vec<_>) = lanes.iter().flat_map(list_loading).unzip();
        if !shards.is_empty() {
            let build_inability = |holder| (holder, Inability::Unready("loading".to_owned()));
            let cause = format!(
                "the schedulers of {} have yet to receive their state",
                self.format_shard_count(&shards)
            );
            let remedy =
                "If this lasts, check the network between those schedulers and the storage nodes.";
            self.add_problem(
                NoScheduler,
                cause,
                &holders.into_iter().map(build_inability).collect(),
                remedy,
                shards,
            );
        }
    }

    /// Units of a lane without a leader are unready for that reason, so `lanes` leaves them out.
    fn check_committees(&mut self, lanes: &[LaneId]) {
        let (status_scan, registry) = (self.status_scan, &self.status_scan.registry);
        let (mut shards, mut inabilities) = (Vec::new(), Inabilities::new());
        for &lane in lanes {
            for shard in registry.parameters().get_shards(lane) {
                let committee = registry.get_committee(shard);
                let mut failed_members = list_inabilities(status_scan, committee, lane);
                if let Some(holder) = status_scan.find_holder(shard) {
                    let is_disconnected =
                        |unit: &&NodeId| status_scan.has_failed_dial(**unit, holder);
                    for unit in committee.iter().filter(is_disconnected) {
                        let inability = Inability::Disconnected(status_scan.get_name(holder));
                        failed_members.entry(*unit).or_insert(inability);
                    }
                }
                let working =
                    committee.iter().filter(|member| !failed_members.contains_key(member));
                self.committees.insert(shard, working.copied().collect());
                if committee.len() - failed_members.len() < registry.get_threshold(shard) {
                    shards.push(shard);
                    inabilities.extend(failed_members);
                }
                // A conviction leaves a committee membership empty if there is no unit to take it.
                if committee.len()
                    < registry.parameters().get_shard_range(shard).committee_size.into()
                {
                    let units = self.list_nodes(NodeRole::Compute);
                    let excluded = list_inabilities(status_scan, &units, lane).into_iter();
                    inabilities
                        .extend(excluded.filter(|(_, cause)| *cause == Inability::Convicted));
                }
            }
        }
        if !shards.is_empty() {
            let cause = format!(
                "{} have fewer than the {} working compute units that a result needs",
                self.format_shard_count(&shards),
                registry.get_threshold(shards[0])
            );
            self.add_problem(NoCommittee, cause, &inabilities, "Add compute units.", shards);
        }
    }

    /// Returns the nodes of `role` that the administrator has not drained or removed.
    fn list_nodes(&self, role: NodeRole) -> Vec<NodeId> {
        let nodes = self.status_scan.registry.nodes().iter().filter(|node| {
            node.role == role && ![NodeStatus::Draining, NodeStatus::Removed].contains(&node.status)
        });
        nodes.map(|node| node.id).collect()
    }

    fn format_shard_count(&self, shards: &[ShardId]) -> String {
        format!("{} of {} shards", shards.len(), self.status_scan.registry.parameters().shard_count)
    }

    /// Appends the failed nodes to `cause`, and prefers their remedies to `default_remedy`.
    fn add_problem(
        &mut self,
        kind: ProblemKind,
        cause: String,
        inabilities: &Inabilities,
        default_remedy: &str,
        shards: Vec<ShardId>,
    ) {
        let mut groups = BTreeMap::<&Inability, Vec<String>>::new();
        for (id, inability) in inabilities {
            let name = self.status_scan.registry.get_node(*id).map(|node| node.name.clone());
            groups.entry(inability).or_default().extend(name);
        }
        let (mut details, mut remedies) = (Vec::new(), Vec::new());
        for (inability, names) in &groups {
            let (state, remedy) = match inability {
                Inability::FullDisk => ("full disk".to_owned(), DISK_REMEDY),
                Inability::FailedDisk => ("failed disk".to_owned(), REPAIR_REMEDY),
                Inability::StalledDisk => ("stalled disk".to_owned(), STALL_REMEDY),
                Inability::OtherRelease => ("another release".to_owned(), VERSION_REMEDY),
                Inability::Lagging(leader) => {
                    (format!("seconds behind the lane leader {leader}"), FEED_REMEDY)
                }
                Inability::Disconnected(scheduler) => (
                    format!("no connection to {scheduler}"),
                    "Check the routes, firewalls and DNS between compute units and schedulers.",
                ),
                Inability::Down => (
                    "down".to_owned(),
                    "Start the nodes that are down, or restore their connectivity.",
                ),
                Inability::Convicted => (
                    "convicted".to_owned(),
                    "Replace convicted nodes with `veract network add-node`.",
                ),
                Inability::Unready(reason) => (reason.clone(), default_remedy),
            };
            details.push(format!("{} ({state})", format_list(names)));
            remedies.push(remedy);
        }
        remedies.dedup();
        self.problems.push(Problem {
            severity: if shards.is_empty() { Severity::Degraded } else { Severity::Outage },
            kind,
            nodes: groups.into_values().flatten().collect(),
            cause: if details.is_empty() {
                cause
            } else {
                format!("{cause}: {}", format_list(details))
            },
            remedy: if remedies.is_empty() {
                default_remedy.to_owned()
            } else {
                remedies.join(" ")
            },
        });
        self.blocked_shards.extend(shards);
    }
}
