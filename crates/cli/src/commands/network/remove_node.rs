//! `veract network drain-node` and `remove-node`.

use std::time::Duration;

use anyhow::anyhow;
use serde_json::json;
use veract_client::Client;
use veract_protocol::{LaneId, MembershipChange, Node, NodeRole, NodeStatus, Registry};

use super::administrator::{Administrator, AdministratorArguments};
use crate::failure::{Classify, CommandResult};
use crate::options::GlobalOptions;

const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct Arguments {
    /// Name of the node
    name: String,
    /// How long to wait for other nodes to take over; the command can be repeated
    #[arg(long, value_name = "SECONDS", default_value_t = 600)]
    timeout: u32,
    /// Do not wait for other nodes to take over, for example when the node's key is compromised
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
        let command = administrator.sign_change(MembershipChange::Remove(node.id))?;
        administrator.apply_command(command).await?;
    }
    print_node(&administrator.client.registry(), &arguments.name, options)
}

pub fn find_node(registry: &Registry, name: &str) -> CommandResult<Node> {
    let node = registry.find_node_by_name(name).cloned();
    node.ok_or_else(|| anyhow!("no node is named {name:?}")).or_invalid_input()
}

async fn drain_node(administrator: &Administrator, arguments: &Arguments) -> CommandResult<Node> {
    let node = find_node(&administrator.client.registry(), &arguments.name)?;
    if node.status < NodeStatus::Draining {
        let command = administrator.sign_change(MembershipChange::Drain(node.id))?;
        administrator.apply_command(command).await?;
    }
    if !arguments.no_wait {
        let timeout = Duration::from_secs(arguments.timeout.into());
        tokio::time::timeout(timeout, wait_until_drained(&administrator.client, &node))
            .await
            .map_err(|_| anyhow!("{} is draining and still has work after {timeout:?}", node.name))
            .or_unavailable()??;
    }
    Ok(node)
}

async fn wait_until_drained(client: &Client, node: &Node) -> CommandResult {
    let registry = client.registry();
    for lane in registry.parameters().lanes().chain([LaneId::CONTROL]) {
        while !has_left_lane(client, &registry, node, lane).await? {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
    Ok(())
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
