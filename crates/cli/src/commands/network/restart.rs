//! `veract network restart`: a rolling restart through the operator's own remote command.

use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::anyhow;
use serde_json::json;
use veract_cluster::{fetch_report, fetch_reports};
use veract_config::{LaneReport, NodeReport, format_lane};
use veract_protocol::{Node, NodeStatus, Registry, RegistryVersion};

use super::remove_node::find_node;
use super::status::load_latest_registry;
use crate::display::format_count;
use crate::failure::{Classify, CommandResult, Failure};
use crate::options::GlobalOptions;

const POLL_INTERVAL: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub struct Arguments {
    /// Nodes to restart [default: all that are not drained]
    names: Vec<String>,
    /// Shell command that restarts the node $VERACT_NODE on $VERACT_HOST and returns, such as
    /// 'ssh "$VERACT_HOST" systemctl restart "veract@$VERACT_NODE"'
    #[arg(long)]
    command: String,
    /// How long to wait for each node to catch up
    #[arg(long, value_name = "SECONDS", default_value_t = 600)]
    timeout: u64,
}

pub fn run(arguments: Arguments, options: &GlobalOptions) -> CommandResult {
    let mut registry = load_latest_registry(options)?;
    let named_nodes = arguments.names.iter().map(|name| find_node(&registry, name));
    let mut named_nodes = named_nodes.collect::<Result<Vec<_>, _>>()?.into_iter();
    let (timeout, mut names) = (Duration::from_secs(arguments.timeout), Vec::new());
    // The list of members may grow when the registry is updated.
    while let Some(node) = match arguments.names.is_empty() {
        true => list_members(&registry).find(|node| !names.contains(&node.name)).cloned(),
        false => named_nodes.next(),
    } {
        wait_until_ok(timeout, || {
            let reported_version = check_peers_ready(&registry, &node)?;
            update_registry(&mut registry, reported_version, options)
        })?;
        let node = &find_node(&registry, &node.name)?;
        options.output.print_progress(format_args!("Restarting {}", node.name));
        let restart_time = Instant::now();
        run_restart_command(&arguments.command, node)?;
        wait_until_ok(timeout, || check_restarted(&registry, node, restart_time))?;
        names.push(node.name.clone());
    }
    let result = json!({ "restarted": names });
    options
        .output
        .print_result(&result, || format!("Restarted {}.", format_count(names.len(), "node")));
    Ok(())
}

fn list_members(registry: &Registry) -> impl Iterator<Item = &Node> {
    registry.nodes().iter().filter(|node| node.status < NodeStatus::Draining)
}

/// The registry's values reach the shell as variables, never as part of the command text.
fn run_restart_command(command: &str, node: &Node) -> CommandResult {
    let host = node.address.rsplit_once(':').map_or("", |(host, _)| host.trim_matches(['[', ']']));
    let status = Command::new("/bin/sh")
        .args(["-c", command])
        .envs([("VERACT_NODE", node.name.as_str()), ("VERACT_HOST", host)])
        .stdout(std::io::stderr())
        .status()
        .or_unavailable()?;
    if status.success() {
        return Ok(());
    }
    Err(Failure::unavailable(anyhow!("the restart command for {} ended with {status}", node.name)))
}

/// Checks that every other node of `node`'s role is ready, so that stopping it is the only outage.
/// Returns the latest registry version that any of them, or `node`, reports.
fn check_peers_ready(registry: &Registry, node: &Node) -> Result<RegistryVersion, String> {
    let peers: Vec<_> = list_members(registry).filter(|peer| peer.role == node.role).collect();
    let urls: Vec<_> = peers.iter().map(|peer| peer.http_url.as_str()).collect();
    let mut version = 0;
    let reports = fetch_reports(&urls, registry.network_id());
    // The restart of a node that is down takes nothing away, and may be what its peers wait for.
    let is_running = reports.iter().flatten().any(|report| report.node_id == node.id);
    for (peer, report) in peers.iter().zip(reports) {
        let needs_peer = is_running && peer.id != node.id;
        let risk = report
            .as_ref()
            .ok()
            .filter(|_| needs_peer)
            .and_then(|report| find_restart_risk(registry, report));
        version = version.max(report.as_ref().map_or(0, |report| report.registry_version));
        if let Some(reason) =
            find_unready_reason(registry, peer, report).filter(|_| peer.id != node.id).or(risk)
        {
            return Err(format!("{} is not ready: {reason}", peer.name));
        }
    }
    Ok(version)
}

/// Returns why the ready node of `report` cannot spare a peer.
fn find_restart_risk(registry: &Registry, report: &NodeReport) -> Option<String> {
    // An earlier replica set may have no majority without that peer.
    let is_changing = |lane: &&LaneReport| {
        lane.condition.replica.is_some_and(|replica| replica.is_changing_membership)
    };
    if let Some(lane) = report.lanes.iter().find(is_changing) {
        let lane = format_lane(lane.lane);
        return Some(format!("lane {lane} has not certified its latest replica set"));
    }
    let archive = report.archive.filter(|archive| archive.has_deleted_segments)?;
    let count = veract_health::find_spare_shortage(registry, &archive)?;
    Some(format!("it knows of {} spare fragments of a file of the archive", count.max(0)))
}

fn find_unready_reason(
    registry: &Registry,
    node: &Node,
    report: Result<NodeReport, String>,
) -> Option<String> {
    report.map_or_else(Some, |report| match report.node_id == node.id {
        true => report
            .get_unready_reason()
            .or_else(|| {
                let lane = veract_health::list_unready_lanes(registry, &report).pop()?;
                Some(format!("it is becoming a validator of lane {lane}"))
            })
            .or_else(|| {
                let count =
                    report.archive.filter(|archive| !archive.is_ready)?.missing_fragment_count;
                Some(format!("it checks its fragments of the archive, and lacks {count} so far"))
            }),
        false => Some(format!("{} answers at its address", report.name)),
    })
}

/// Advances `registry` to `version`, and fails if the members that were checked may not be the current ones.
fn update_registry(
    registry: &mut Arc<Registry>,
    version: RegistryVersion,
    options: &GlobalOptions,
) -> Result<(), String> {
    let command_count = registry.command_count();
    if registry.version() < version {
        *registry =
            load_latest_registry(options).map_err(|failure| format!("{:#}", failure.error))?;
    }
    let is_current = registry.version() >= version && registry.command_count() == command_count;
    is_current
        .then_some(())
        .ok_or_else(|| format!("the node list is older than registry version {version}"))
}

fn check_restarted(registry: &Registry, node: &Node, restart_time: Instant) -> Result<(), String> {
    let reason = match fetch_report(&node.http_url, registry.network_id()) {
        Ok(report) if Duration::from_millis(report.uptime_ms) > restart_time.elapsed() => {
            Some("the old process still runs".to_owned())
        }
        report => find_unready_reason(registry, node, report),
    };
    reason.map_or(Ok(()), |reason| Err(format!("{} is not ready: {reason}", node.name)))
}

fn wait_until_ok(
    timeout: Duration,
    mut check: impl FnMut() -> Result<(), String>,
) -> CommandResult {
    let start_time = Instant::now();
    while let Err(reason) = check() {
        if start_time.elapsed() >= timeout {
            return Err(Failure::unavailable(anyhow!("stopped after {timeout:?}: {reason}")));
        }
        std::thread::sleep(POLL_INTERVAL);
    }
    Ok(())
}
