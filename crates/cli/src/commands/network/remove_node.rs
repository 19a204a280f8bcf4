//! `veract network drain-node` and `remove-node`.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::anyhow;
use futures::future::{join_all, select_ok};
use serde_json::json;
use veract_client::Client;
use veract_config::{ConfigError, format_lane, remove_file_durably};
use veract_health::{Observation, fetch_answer, fetch_archive_objection, find_drain_objection};
use veract_protocol::{
    AdministratorCommand, LaneId, MembershipChange, Node, NodeId, NodeRole, NodeStatus, Registry,
};

use super::add_node::get_pending_marker;
use super::administrator::{Administrator, AdministratorArguments};
use super::full_copies::verify_full_copies;
use crate::failure::{Classify, CommandResult};
use crate::options::GlobalOptions;

pub const POLL_INTERVAL: Duration = Duration::from_millis(100);
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
const SUCCESSOR_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a removal with `--no-wait` lets the lanes leave the sets of a storage node. Until they
/// have, a restart of another member may need that node.
const DRAIN_GRACE_PERIOD: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
pub struct Arguments {
    /// Name of the node
    name: String,
    /// How long to wait for other nodes to take over, not counting their reads of segments; the command can be repeated
    #[arg(long, value_name = "SECONDS", default_value_t = 600)]
    timeout: u32,
    /// Do not wait for the drain; remove-node still waits until every lane has a quorum and intact copies without the node
    #[arg(long)]
    no_wait: bool,
    #[command(flatten)]
    administrator: AdministratorArguments,
}

pub async fn run_drain(arguments: Arguments, options: &GlobalOptions) -> CommandResult {
    let administrator = Administrator::connect(&arguments.administrator, options).await?;
    drain_node(&administrator, &arguments).await?;
    print_node(&administrator.client.registry(), &arguments.name, options)
}

pub async fn run_remove(arguments: Arguments, options: &GlobalOptions) -> CommandResult {
    let administrator = Administrator::connect(&arguments.administrator, options).await?;
    let node = drain_node(&administrator, &arguments).await?;
    if node.can_connect() {
        if arguments.no_wait && node.role == NodeRole::Storage {
            let drain = wait_until_drained(&administrator.client, &node, drop);
            let _ = tokio::time::timeout(DRAIN_GRACE_PERIOD, drain).await;
            // Without a quorum no replica confirms its copy, and this names the cause.
            sign_safe_removal(&administrator, &node, arguments.timeout).await?;
            check_full_copies(&administrator.client, &node, arguments.timeout).await?;
        }
        let command = sign_safe_removal(&administrator, &node, arguments.timeout).await?;
        administrator.apply_command(command).await?;
    }
    print_node(&administrator.client.registry(), &arguments.name, options)
}

/// Signs the removal of `node` once neither the archive nor a lane's quorum needs it. A removal cannot
/// be undone, and a replica set without a quorum can neither serve its lane nor move on to the next set.
async fn sign_safe_removal(
    administrator: &Administrator,
    node: &Node,
    timeout_seconds: u32,
) -> CommandResult<AdministratorCommand> {
    let deadline = Instant::now() + Duration::from_secs(timeout_seconds.into());
    loop {
        // Its sequence voids the command if another change follows the registry that is checked.
        let command = administrator.sign_change(MembershipChange::Remove(node.id))?;
        let mut reason = find_lost_quorum(&administrator.client, node).await?;
        if reason.is_none() && node.role == NodeRole::Storage {
            let prober = administrator.client.with_timeout(PROBE_TIMEOUT);
            reason = fetch_archive_objection(&prober, node.id).await;
        }
        let Some(reason) = reason else { return Ok(command) };
        if Instant::now() >= deadline {
            let error = anyhow!(
                "{} is draining and was not removed: {reason}. Start the other replicas, and repeat \
                 this command",
                node.name
            );
            return Err(error).or_unavailable();
        }
        tokio::time::sleep(POLL_INTERVAL).await;
        administrator.client.refresh_registry().await?;
    }
}

/// Describes a lane that has, or is about to have, a replica set without a quorum besides `node`.
async fn find_lost_quorum(client: &Client, node: &Node) -> CommandResult<Option<String>> {
    let (registry, prober) = (client.registry(), client.with_timeout(PROBE_TIMEOUT));
    let lanes = registry.parameters().lanes().chain([LaneId::CONTROL]);
    let has_node =
        |lane: &LaneId| registry.get_replica_sets(*lane).iter().any(|set| set.contains(&node.id));
    let lanes = Vec::from_iter(lanes.filter(has_node));
    if lanes.is_empty() {
        return Ok(None);
    }
    // A leader with an earlier registry may choose another next set, so these are read first.
    let statuses = join_all(lanes.iter().map(|lane| prober.get_lane_status(*lane))).await;
    let fetch_report = async |other: &Node| {
        Some((other.id, fetch_answer(&prober, other.id).await.ok()?.observation.report))
    };
    let others = registry.nodes().iter().filter(|other| {
        other.id != node.id && other.role == NodeRole::Storage && other.can_connect()
    });
    let reports =
        BTreeMap::from_iter(join_all(others.map(fetch_report)).await.into_iter().flatten());
    for (lane, status) in lanes.into_iter().zip(statuses) {
        // A replica behind its restart gate does not vote, and may need `node` to pass it.
        let find_ready_membership = |id: &NodeId| {
            let report = reports.get(id)?.lanes.iter().find(|report| report.lane == lane)?;
            let membership = report.condition.replica?.membership as usize;
            report.unready_reason.is_none().then_some(membership)
        };
        let certified = client.get_certified_membership(lane).await?.unwrap_or(0) as usize;
        let last = reports.keys().filter_map(find_ready_membership).fold(certified, usize::max);
        for index in (certified..=last).chain(registry.find_next_membership(lane, last)) {
            // A later set follows from a later command, which voids the removal.
            let Some(set) = registry.get_replica_sets(lane).get(index) else { break };
            let is_available = |id: &&NodeId| match index > last {
                true => reports.contains_key(id),
                false => find_ready_membership(id) >= Some(index),
            };
            let available_count = set.iter().filter(is_available).count();
            if set.contains(&node.id) && 2 * available_count <= set.len() {
                let nodes = registry.nodes().iter().filter(|member| set.contains(&member.id));
                let names = Vec::from_iter(nodes.map(|member| member.name.as_str())).join(", ");
                return Ok(Some(format!(
                    "lane {} needs a majority of {names}, and without it {available_count} of them work",
                    format_lane(lane)
                )));
            }
        }
        if !status.is_ok_and(|status| status.registry_version >= registry.version()) {
            let lane = format_lane(lane);
            return Ok(Some(format!("lane {lane} has no leader with the current registry")));
        }
    }
    Ok(None)
}

pub fn find_node(registry: &Registry, name: &str) -> CommandResult<Node> {
    let node = registry.find_node_by_name(name).cloned();
    node.ok_or_else(|| anyhow!("no node is named {name:?}")).or_invalid_input()
}

async fn drain_node(administrator: &Administrator, arguments: &Arguments) -> CommandResult<Node> {
    let node = find_node(&administrator.client.registry(), &arguments.name)?;
    if node.status < NodeStatus::Draining {
        let command = administrator.sign_change(MembershipChange::Drain(node.id))?;
        check_successor(&administrator.client, &node).await?;
        administrator.apply_command(command).await?;
    }
    if node.status >= NodeStatus::Draining {
        // An earlier attempt may have ended before it wrote the file.
        administrator.save_registry(administrator.client.registry().version()).await;
    }
    // After a restore, a leftover marker would let `add-node` reuse the key.
    let marker = get_pending_marker(&administrator.directory, &node.name);
    if marker.exists() {
        remove_file_durably(&marker).map_err(ConfigError::from_io("remove", &marker))?;
    }
    if !arguments.no_wait {
        let timeout = Duration::from_secs(arguments.timeout.into());
        let mut reason = "some lane has not left it".to_owned();
        let drain = wait_until_drained(&administrator.client, &node, |latest| reason = latest);
        tokio::time::timeout(timeout, drain)
            .await
            .map_err(|_| anyhow!("{} is draining and still has work, or data that the others need, after {timeout:?}; keep its disk, and repeat this command: {reason}", node.name))
            .or_unavailable()??;
        if node.role == NodeRole::Storage {
            check_full_copies(&administrator.client, &node, arguments.timeout).await?;
        }
    }
    Ok(node)
}

async fn check_full_copies(client: &Client, node: &Node, timeout_seconds: u32) -> CommandResult {
    let result = verify_full_copies(client, node.id, Duration::from_secs(timeout_seconds.into()));
    let describe = |reason| {
        anyhow!(
            "{} is draining, and may have data that the others need; keep it running, and repeat this command: {reason}",
            node.name
        )
    };
    result.await.map_err(describe).or_unavailable()
}

/// Refuses to drain the storage node `node` if none that would remain answers. A drain cannot be undone.
async fn check_successor(client: &Client, node: &Node) -> CommandResult {
    let (registry, prober) = (client.registry(), client.with_timeout(SUCCESSOR_TIMEOUT));
    let has_any_answer = async |nodes: &[NodeId]| {
        let others = nodes.iter().filter(|other| **other != node.id);
        let probes = Vec::from_iter(others.map(|other| Box::pin(fetch_answer(&prober, *other))));
        !probes.is_empty() && select_ok(probes).await.is_ok()
    };
    let members = registry.get_replicas(LaneId::CONTROL);
    if node.role != NodeRole::Storage || members == [node.id] || has_any_answer(members).await {
        return Ok(());
    }
    // A node that is down serves nothing, so the drain of one that never started is always allowed.
    // Its silence shows that only while another storage node answers.
    let all = (registry.nodes().iter())
        .filter(|other| other.role == NodeRole::Storage && other.can_connect());
    let all = Vec::from_iter(all.map(|other| other.id));
    if has_any_answer(&all).await
        && fetch_answer(&prober, node.id).await.is_err()
        && has_any_answer(&all).await
    {
        return Ok(());
    }
    let error = anyhow!(
        "{} was not drained, because no storage node that would remain answers. Start them, and \
         repeat this command",
        node.name
    );
    Err(error).or_unavailable()
}

/// Passes each reason for which it waits to `record_objection`.
async fn wait_until_drained(
    client: &Client,
    node: &Node,
    mut record_objection: impl FnMut(String),
) -> CommandResult {
    let (registry, prober) = (client.registry(), client.with_timeout(PROBE_TIMEOUT));
    let is_running =
        async || node.role == NodeRole::Storage && fetch_answer(&prober, node.id).await.is_ok();
    let mut was_running = is_running().await;
    for lane in registry.parameters().lanes().chain([LaneId::CONTROL]) {
        while !has_left_lane(client, &registry, node, lane).await? {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
    if node.role != NodeRole::Storage {
        return Ok(());
    }
    loop {
        let observations = fetch_active_observations(&prober, &registry).await;
        let find_objection = |has_source: bool| {
            find_drain_objection(&registry, &observations, has_source.then_some(node.id))
        };
        // A node that has been silent throughout, and still is after others have answered, may be gone for good.
        if !was_running && find_objection(false).is_none() {
            was_running = is_running().await;
        }
        // Each request continues the archive's check, so it runs beside the other waits.
        let objection = fetch_archive_objection(&prober, node.id).await;
        let Some(objection) = objection.or(find_objection(was_running)) else { return Ok(()) };
        record_objection(objection);
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Returns the observations of the storage nodes that run and are not drained.
async fn fetch_active_observations(
    prober: &Client,
    registry: &Registry,
) -> BTreeMap<NodeId, Observation> {
    let holders = (registry.nodes().iter())
        .filter(|node| node.role == NodeRole::Storage && node.status <= NodeStatus::Suspended);
    let fetch_observation =
        async |node: &Node| Some((node.id, fetch_answer(prober, node.id).await.ok()?.observation));
    join_all(holders.map(fetch_observation)).await.into_iter().flatten().collect()
}

/// Whether `lane` has applied `registry`, in which `node` is drained.
async fn has_left_lane(
    client: &Client,
    registry: &Registry,
    node: &Node,
    lane: LaneId,
) -> CommandResult<bool> {
    let status = client.get_lane_status(lane).await?;
    if status.registry_version < registry.version() {
        return Ok(false);
    }
    Ok(match node.role {
        NodeRole::Compute => true,
        NodeRole::Scheduler => {
            status.holders.iter().flatten().all(|holder| holder.scheduler != node.id)
        }
        NodeRole::Storage => {
            let last_set =
                registry.get_replica_sets(lane).iter().rposition(|set| set.contains(&node.id));
            let membership = client.get_certified_membership(lane).await?;
            membership.map(|membership| membership as usize) > last_set
        }
    })
}

fn print_node(registry: &Registry, name: &str, options: &GlobalOptions) -> CommandResult {
    let node = find_node(registry, name)?;
    let mut result = json!(node);
    result["registry_version"] = json!(registry.version());
    options.output.print_result(&result, || {
        let status = result["status"].as_str().unwrap_or_default();
        format!("{} has status {status} at registry version {}.", node.name, registry.version())
    });
    Ok(())
}
