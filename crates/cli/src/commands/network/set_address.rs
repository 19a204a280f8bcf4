//! `veract network set-address`.

use std::num::NonZeroU16;

use serde_json::json;
use veract_config::NodeGroup;
use veract_protocol::{MembershipChange, NodeDescriptor};

use super::administrator::{Administrator, AdministratorArguments};
use super::remove_node::find_node;
use crate::failure::CommandResult;
use crate::options::GlobalOptions;

#[derive(clap::Args)]
#[command(after_help = "Example:\n  veract network set-address storage-0 --host s7.example")]
pub struct Arguments {
    /// Name of the node
    name: String,
    /// Host name or IP address at which others reach the node from now on
    #[arg(long)]
    host: String,
    /// TLS port; HTTP uses the next one [default: the current port]
    #[arg(long)]
    port: Option<NonZeroU16>,
    #[command(flatten)]
    administrator: AdministratorArguments,
}

pub async fn run(arguments: Arguments, options: &GlobalOptions) -> CommandResult {
    let administrator = Administrator::connect(&arguments.administrator, options).await?;
    let registry = administrator.client.registry();
    let node = find_node(&registry, &arguments.name)?;
    let port = arguments.port.or_else(|| node.address.rsplit_once(':')?.1.parse().ok());
    let group = NodeGroup { port, ..NodeGroup::new(node.role, &arguments.host) };
    let others = registry.nodes().iter().filter(|other| other.id != node.id && other.can_connect());
    let planned = group.plan_nodes(others.map(|other| &other.descriptor))?.remove(0);
    let NodeDescriptor { address, http_url, .. } = &planned.descriptor;

    let registry_version = if (address, http_url) == (&node.address, &node.http_url) {
        administrator.save_registry(registry.version()).await;
        registry.version()
    } else {
        let (node, address, http_url) = (node.id, address.clone(), http_url.clone());
        let command =
            administrator.sign_change(MembershipChange::SetAddress { node, address, http_url })?;
        administrator.apply_command(command).await?
    };
    let config = administrator.directory.update_listen_addresses(&node.name, &planned)?;
    let config = config.as_ref().map(|path| path.to_string_lossy());
    let result = json!({
        "name": node.name,
        "address": address,
        "http_url": http_url,
        "config": config,
        "registry_version": registry_version,
    });
    options.output.print_result(&result, || {
        let next_step = match &config {
            Some(config) => format!("Restart it there with {config}."),
            None => "Make its node.toml listen on that port and the next, and restart it there."
                .to_owned(),
        };
        format!(
            "{} is at {address} as of registry version {registry_version}. {next_step}",
            node.name
        )
    });
    Ok(())
}
