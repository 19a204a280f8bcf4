//! `veract network status`. It relies on nodes' unsigned reports, so it works without a quorum.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use serde::Serialize;
use veract_client::Client;
use veract_config::{ArchiveReport, LaneReport, NodeReport, format_lane, read_registry};
use veract_health::{
    Assessment, AuditSummary, DISTURBANCE_COUNTERS, LaneReadiness, ProblemKind, Severity,
    StatusScan, is_version_mismatch,
};
use veract_protocol::{
    Height, LaneId, NetworkId, Node, NodeId, NodeRole, NodeStatus, Registry, RegistryVersion, Term,
};
use veract_state_machine::LATENCY_BUCKET_BOUNDS;
use veract_state_machine::ReplicaCondition;

use crate::commands::{audit_network::format_audited_time, block_on};
use crate::failure::{CommandResult, Failure};
use crate::options::GlobalOptions;
use crate::output::format_table;

const REGISTRY_TIMEOUT: Duration = Duration::from_secs(3);
/// While every node answers, a problem may be a handover that is about to end.
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_DELAY: Duration = Duration::from_millis(200);
/// A gauge whose name contains one of these counts work that waits.
const BACKLOG_WORDS: [&str; 5] = ["backlog", "queued", "waiting", "pending", "replication_lag"];

#[derive(Serialize)]
struct NetworkSummary {
    network_id: NetworkId,
    registry_version: RegistryVersion,
    /// Whether no node reports a later version.
    is_registry_current: bool,
    #[serde(flatten)]
    assessment: Assessment,
    /// The validators that each data lane should have.
    validator_count: usize,
    lanes: Vec<LaneSummary>,
    nodes: Vec<NodeSummary>,
    /// Of all storage nodes that answered; `None` if the tier has no archive.
    archive: Option<ArchiveReport>,
    /// Like the stages, summed over the nodes that answered, since the start of each.
    disturbances: BTreeMap<&'static str, u64>,
    /// The mean time of each stage of a hop or commit that has been measured.
    stage_mean_microseconds: BTreeMap<String, u64>,
}

#[derive(Serialize)]
struct LaneSummary {
    lane: String,
    site: Option<String>,
    leader: Option<String>,
    term: Term,
    height: Height,
    replica_count: usize,
    ready_replica_count: usize,
    max_lag_blocks: u64,
    backlog_bytes: u64,
    /// Replicas that run and do not vote yet.
    gated_members: Vec<String>,
    /// Empty if every replica validates the lane.
    validators: Vec<ValidatorSummary>,
}

#[derive(Serialize)]
struct ValidatorSummary {
    name: String,
    /// `None` if the node is down or gated.
    readiness: Option<LaneReadiness>,
}

#[derive(Serialize)]
struct NodeSummary {
    id: NodeId,
    name: String,
    role: NodeRole,
    site: Option<String>,
    status: NodeStatus,
    ready: bool,
    unready_reason: Option<String>,
    /// The nonzero backlog gauges, summed over lanes.
    backlog: BTreeMap<String, u64>,
}

pub fn run(options: &GlobalOptions) -> CommandResult {
    let registry = read_registry(&options.find_network_file()?)?;
    let (status_scan, mut assessment) =
        block_on(async { Ok(scan_network(&Client::new(registry)).await) })?;
    let registry = &status_scan.registry;
    assessment.problems.extend(veract_health::describe_idle_nodes(registry));
    let answers =
        status_scan.list_answers().map(|(node, answer)| (node, &answer.observation.report));
    let answers = Vec::from_iter(answers);
    let lanes = registry.parameters().lanes().chain([LaneId::CONTROL]);
    let nodes = registry.nodes().iter().filter(|node| node.status != NodeStatus::Removed);
    let totals = status_scan.sum_counters();
    let summary = NetworkSummary {
        network_id: registry.network_id(),
        registry_version: registry.version(),
        is_registry_current: !answers.is_empty()
            && status_scan.get_reported_version() <= registry.version(),
        validator_count: registry.get_validators(LaneId(0)).len(),
        lanes: lanes.map(|lane| summarize_lane(&status_scan, lane, &answers)).collect(),
        nodes: nodes.map(|node| summarize_node(node, &status_scan, &assessment)).collect(),
        assessment,
        archive: status_scan.summarize_archive(),
        disturbances: DISTURBANCE_COUNTERS
            .map(|(name, _)| (name, totals.get(name).copied().unwrap_or(0)))
            .into(),
        stage_mean_microseconds: compute_stage_means(&totals),
    };
    options.output.print_result(&summary, || {
        let mut parts = vec![format_nodes(&summary.nodes), format_lanes(&summary.lanes)];
        parts.extend(format_validators(&summary.lanes));
        parts.extend(summary.archive.map(format_archive));
        parts.push(format_audit(summary.assessment.audit));
        parts.extend(format_disturbances(&summary.disturbances));
        parts.push(format_health(&summary));
        parts.join("\n\n")
    });
    match summary.assessment.problems.first() {
        Some(problem) if !summary.assessment.healthy => {
            Err(Failure::check_failed(anyhow::anyhow!("{}", problem.cause)))
        }
        _ => Ok(()),
    }
}

async fn scan_network(client: &Client) -> (StatusScan, Assessment) {
    let start_time = Instant::now();
    loop {
        let status_scan = StatusScan::collect(client).await;
        let assessment = status_scan.assess();
        let is_lasting = |kind| [ProblemKind::NodeDown, ProblemKind::DiskFull].contains(&kind);
        if assessment.healthy
            || assessment.problems.iter().any(|problem| is_lasting(problem.kind))
            || start_time.elapsed() >= HANDOVER_TIMEOUT
        {
            return (status_scan, assessment);
        }
        tokio::time::sleep(RETRY_DELAY).await;
    }
}

fn compute_stage_means(totals: &BTreeMap<&str, u64>) -> BTreeMap<String, u64> {
    let compute_mean = |(name, sum): (&&str, &u64)| {
        let stage = name.strip_prefix("stage_")?.strip_suffix("_sum_microseconds")?;
        let get_count = |index| totals.get(&*format!("stage_{stage}_bucket_{index}"));
        let count = (0..=LATENCY_BUCKET_BOUNDS.len())
            .filter_map(get_count)
            .fold(0, |total: u64, count| total.saturating_add(*count));
        Some((stage.to_owned(), sum.checked_div(count)?))
    };
    totals.iter().filter_map(compute_mean).collect()
}

fn format_archive(archive: ArchiveReport) -> String {
    let ArchiveReport { file_count, pending_file_count, missing_fragment_count, .. } = archive;
    let mebibytes = archive.fragment_bytes >> 20;
    let spare = archive
        .spare_fragment_count
        .map(|count| format!(" The weakest file has {count} spare fragments."));
    format!(
        "Archive: {file_count} files in {mebibytes} MiB of fragments, about {pending_file_count} files pending, \
         {missing_fragment_count} fragments to repair.{}",
        spare.unwrap_or_default()
    )
}

fn format_audit(audit: Option<AuditSummary>) -> String {
    let Some(audit) = audit else {
        return "Audit: no auditor runs, so colluding compute units go unnoticed. Start `veract audit --follow`.".to_owned();
    };
    let mut lines =
        vec![format!("Audit: {}.", format_audited_time(audit.audited_time, audit.lag_ms))];
    let findings = [
        (audit.unaudited_lane_count, "lanes have no auditor. Start one for each --partition."),
        (
            audit.unpublished_proof_count as usize,
            "fraud proofs are not published. The auditor's log names the files for `veract dispute submit --as-administrator`.",
        ),
        (
            audit.missing_delivery_count as usize,
            "messages or timers are missing. The auditor's log names the first.",
        ),
    ];
    lines.extend(
        findings
            .iter()
            .filter(|(count, _)| *count > 0)
            .map(|(count, text)| format!("{count} {text}")),
    );
    lines.join("\n")
}

fn format_disturbances(counts: &BTreeMap<&str, u64>) -> Option<String> {
    let events = DISTURBANCE_COUNTERS.iter().filter(|(name, _)| counts[name] > 0);
    let rows = Vec::from_iter(
        events.map(|(name, meaning)| [(*meaning).to_owned(), counts[name].to_string()]),
    );
    (!rows.is_empty()).then(|| format_table(["SINCE THE NODES STARTED", "COUNT"], &rows))
}

fn format_health(
    NetworkSummary { assessment, is_registry_current, .. }: &NetworkSummary,
) -> String {
    let Assessment { healthy, can_settle, blocked_shard_count, shard_count, .. } = *assessment;
    let mut lines = vec![match (healthy, can_settle) {
        (true, _) => "healthy: every node works, and messages settle".to_owned(),
        _ if assessment
            .find_outage()
            .is_some_and(|outage| outage.kind == ProblemKind::VersionMismatch) =>
        {
            "unknown: the nodes run another release".to_owned()
        }
        (_, true)
            if assessment
                .problems
                .iter()
                .any(|problem| problem.kind == ProblemKind::BlocksLost) =>
        {
            "degraded: the messages of some processes cannot settle".to_owned()
        }
        (_, true) => "degraded: messages still settle".to_owned(),
        _ if blocked_shard_count == 0 => {
            "outage: the messages of some processes cannot settle".to_owned()
        }
        _ => format!(
            "outage: messages cannot settle in {blocked_shard_count} of {shard_count} shards"
        ),
    }];
    lines.extend(assessment.problems.iter().map(|problem| {
        format!(
            "{:<8}  {}\n          {}",
            problem.severity.to_string(),
            problem.cause,
            problem.remedy
        )
    }));
    if !is_registry_current {
        lines.push(
            "The registry could not be updated, so the nodes and their statuses may be stale."
                .to_owned(),
        );
    }
    lines.join("\n")
}

/// Returns the current registry, or that of the local files if storage does not answer.
pub fn load_latest_registry(options: &GlobalOptions) -> CommandResult<Arc<Registry>> {
    let registry = read_registry(&options.find_network_file()?)?;
    block_on(async {
        let client = Client::new(registry).with_timeout(REGISTRY_TIMEOUT);
        if let Err(error) = client.refresh_registry().await {
            options
                .output
                .print_progress(format_args!("warning: the node list may be stale: {error}"));
        }
        Ok(client.registry())
    })
}

fn summarize_lane(
    status_scan: &StatusScan,
    lane: LaneId,
    answers: &[(&Node, &NodeReport)],
) -> LaneSummary {
    let registry = &status_scan.registry;
    let replica_ids = registry.get_replicas(lane);
    let replicas: Vec<(&Node, &LaneReport)> = answers
        .iter()
        .filter(|(node, _)| node.role == NodeRole::Storage)
        .filter_map(|(node, report)| {
            Some((*node, report.lanes.iter().find(|report| report.lane == lane)?))
        })
        .collect();
    let get_maximum = |get_value: fn(ReplicaCondition) -> u64| {
        let conditions = replicas.iter().filter_map(|(_, report)| report.condition.replica);
        conditions.map(get_value).max().unwrap_or(0)
    };
    let leader =
        status_scan.lanes.get(&lane).and_then(|status| registry.get_node(status.leader?).ok());
    let members = replicas.iter().filter(|(node, _)| replica_ids.contains(&node.id));
    let (ready, gated): (Vec<&(_, _)>, Vec<_>) =
        members.partition(|(_, report)| report.unready_reason.is_none());
    let has_objects = |node: &Node| !matches!(status_scan.answers.get(&node.id), Some(Ok(answer)) if answer.observation.is_refilling_objects());
    LaneSummary {
        lane: format_lane(lane),
        site: super::set_site::get_lane_site_name(registry, lane),
        leader: leader.map(|node| node.name.clone()),
        term: Term(get_maximum(|replica| replica.term.0)),
        height: get_maximum(|replica| replica.certified_height),
        replica_count: replica_ids.len(),
        ready_replica_count: ready.iter().filter(|(node, _)| has_objects(node)).count(),
        max_lag_blocks: get_maximum(|replica| replica.max_peer_lag_blocks),
        backlog_bytes: get_maximum(|replica| replica.backlog_bytes),
        gated_members: gated.iter().map(|(node, _)| node.name.clone()).collect(),
        validators: summarize_validators(status_scan, lane),
    }
}

/// Lists the registry's validators, and the former ones that still hold the lane's state.
fn summarize_validators(status_scan: &StatusScan, lane: LaneId) -> Vec<ValidatorSummary> {
    let registry = &status_scan.registry;
    let summarize = |node: &Node| {
        let readiness = status_scan.find_readiness(node.id, lane);
        (registry.get_validators(lane).contains(&node.id)
            || readiness > Some(LaneReadiness::Opaque))
        .then(|| ValidatorSummary { name: node.name.clone(), readiness })
    };
    let has_subsets = lane != LaneId::CONTROL && registry.has_validator_subsets();
    registry.nodes().iter().filter(|_| has_subsets).filter_map(summarize).collect()
}

fn format_validators(lanes: &[LaneSummary]) -> Option<String> {
    let format_validator = |ValidatorSummary { name, readiness }: &ValidatorSummary| match readiness
    {
        Some(LaneReadiness::Ready) => name.clone(),
        Some(LaneReadiness::Indexing) => format!("{name} (indexing)"),
        Some(LaneReadiness::Lagging) => format!("{name} (lagging)"),
        Some(LaneReadiness::Opaque) => format!("{name} (loading)"),
        None => format!("{name} (down)"),
    };
    let rows = lanes.iter().filter(|lane| !lane.validators.is_empty()).map(|lane| {
        [lane.lane.clone(), Vec::from_iter(lane.validators.iter().map(format_validator)).join(", ")]
    });
    let rows = Vec::from_iter(rows);
    (!rows.is_empty()).then(|| format_table(["LANE", "VALIDATORS"], &rows))
}

fn summarize_node(node: &Node, status_scan: &StatusScan, assessment: &Assessment) -> NodeSummary {
    let answer = status_scan.answers.get(&node.id).map(Result::as_ref);
    let report = answer.and_then(Result::ok).map(|answer| &answer.observation.report);
    let mut backlog = BTreeMap::<String, u64>::new();
    for (name, &value) in
        report.iter().flat_map(|report| &report.lanes).flat_map(|lane| &lane.gauges)
    {
        if value > 0 && BACKLOG_WORDS.iter().any(|word| name.contains(word)) {
            let total = backlog.entry(name.clone()).or_default();
            *total = total.saturating_add(value);
        }
    }
    let problem = assessment.problems.iter().find(|problem| {
        problem.severity == Severity::Degraded && problem.nodes == [node.name.as_str()]
    });
    let unready_reason = match answer {
        None => Some("convicted by a fraud proof".to_owned()),
        Some(Err(reason)) if is_version_mismatch(reason) => {
            Some(format!("another release: {reason}"))
        }
        Some(Err(reason)) => Some(format!("down: {reason}")),
        Some(Ok(answer)) => (answer.observation.report.get_unready_reason())
            .or_else(|| problem.map(|problem| problem.cause.clone())),
    };
    NodeSummary {
        id: node.id,
        name: node.name.clone(),
        role: node.role,
        site: node.site.clone(),
        status: node.status,
        ready: unready_reason.is_none(),
        unready_reason,
        backlog,
    }
}

fn format_lanes(lanes: &[LaneSummary]) -> String {
    let rows = lanes.iter().map(|lane| {
        [
            super::set_site::format_with_site(&lane.lane, lane.site.as_deref()),
            lane.leader.clone().unwrap_or("none".to_owned()),
            lane.term.to_string(),
            lane.height.to_string(),
            format!("{}/{}", lane.ready_replica_count, lane.replica_count),
            format!("{} blocks", lane.max_lag_blocks),
            format!("{} bytes", lane.backlog_bytes),
            lane.gated_members.join(" "),
        ]
    });
    let header = ["LANE", "LEADER", "TERM", "HEIGHT", "READY", "MAX LAG", "BACKLOG", "GATED"];
    format_table(header, &Vec::from_iter(rows))
}

fn format_nodes(nodes: &[NodeSummary]) -> String {
    let rows = nodes.iter().map(|node| {
        let state = node.unready_reason.clone().unwrap_or("ready".to_owned());
        let backlog = node.backlog.iter().map(|(name, value)| format!("{name}={value}"));
        [
            node.id.to_string(),
            super::set_site::format_with_site(&node.name, node.site.as_deref()),
            format!("{:?}", node.status).to_lowercase(),
            Vec::from_iter([state].into_iter().chain(backlog)).join(", "),
        ]
    });
    format_table(["ID", "NODE", "STATUS", "STATE"], &Vec::from_iter(rows))
}
