//! `veract network restart`: a rolling restart through the operator's own remote command.

use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::anyhow;
use serde_json::json;
use veract_cluster::{fetch_report, fetch_reports};
use veract_protocol::{Node, NodeStatus, Registry};

use super::remove_node::find_node;
use super::status::load_latest_registry;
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
    let registry = load_latest_registry(options)?;
    let nodes: Vec<Node> = match arguments.names.as_slice() {
        [] => list_members(&registry).cloned().collect(),
        names => names.iter().map(|name| find_node(&registry, name)).collect::<Result<_, _>>()?,
    };
    let timeout = Duration::from_secs(arguments.timeout);
    for node in &nodes {
        wait_until_ok(timeout, || check_peers_ready(&registry, node))?;
        options.output.print_progress(format_args!("Restarting {}", node.name));
        let restart_time = Instant::now();
        run_restart_command(&arguments.command, node)?;
        wait_until_ok(timeout, || check_restarted(&registry, node, restart_time))?;
    }
    let names: Vec<_> = nodes.iter().map(|node| &node.name).collect();
    let result = json!({ "restarted": names });
    options.output.print_result(&result, || format!("Restarted {} nodes.", names.len()));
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
fn check_peers_ready(registry: &Registry, node: &Node) -> Result<(), String> {
    let is_peer = |peer: &&Node| peer.role == node.role && peer.id != node.id;
    let peers: Vec<_> = list_members(registry).filter(is_peer).collect();
    let urls: Vec<_> = peers.iter().map(|peer| peer.http_url.as_str()).collect();
    for (peer, report) in peers.iter().zip(fetch_reports(&urls, registry.network_id())) {
        if let Some(reason) = report.map_or_else(Some, |report| report.get_unready_reason()) {
            return Err(format!("{} is not ready: {reason}", peer.name));
        }
    }
    Ok(())
}

fn check_restarted(registry: &Registry, node: &Node, restart_time: Instant) -> Result<(), String> {
    let reason = match fetch_report(&node.http_url, registry.network_id()) {
        Ok(report) if Duration::from_millis(report.uptime_ms) > restart_time.elapsed() => {
            Some("the old process still runs".to_owned())
        }
        Ok(report) => report.get_unready_reason(),
        Err(reason) => Some(reason),
    };
    reason.map_or(Ok(()), |reason| Err(format!("{} is not ready: {reason}", node.name)))
}

fn wait_until_ok(timeout: Duration, check: impl Fn() -> Result<(), String>) -> CommandResult {
    let start_time = Instant::now();
    while let Err(reason) = check() {
        if start_time.elapsed() >= timeout {
            return Err(Failure::unavailable(anyhow!("stopped after {timeout:?}: {reason}")));
        }
        std::thread::sleep(POLL_INTERVAL);
    }
    Ok(())
}
