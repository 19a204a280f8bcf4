//! `veract network add-node`.

use std::num::NonZeroU16;
use std::path::PathBuf;

use serde::Deserialize;
use serde::de::value::StrDeserializer;
use serde_json::json;
use veract_cluster::reserve_port_pairs;
use veract_config::{NodeGroup, PlannedNode, Settings, read_key_file};
use veract_protocol::{MembershipChange, NodeDescriptor, NodeRole, PublicKey, Registry};

use super::administrator::{Administrator, AdministratorArguments};
use crate::failure::CommandResult;
use crate::options::GlobalOptions;

const LOCAL_HOST: &str = "127.0.0.1";

#[derive(clap::Args)]
pub struct Arguments {
    /// scheduler, compute or storage
    #[arg(long, value_parser = parse_role)]
    role: NodeRole,
    /// Host name or IP address at which others reach the node; 127.0.0.1 in a local cluster
    #[arg(long)]
    host: String,
    /// TLS port; HTTP uses the next one [default: the host's first unassigned pair]
    #[arg(long)]
    port: Option<NonZeroU16>,
    /// Unique name [default: the role and an index]
    #[arg(long)]
    name: Option<String>,
    /// Region or data centre of the host
    #[arg(long)]
    site: Option<String>,
    /// Public key of an operator who keeps the secret key [default: generate a key]
    #[arg(long, value_name = "KEY")]
    public_key: Option<PublicKey>,
    /// Parent of the node's data directory on its host [default: data beside the genesis file]
    #[arg(long, value_name = "DIRECTORY")]
    data_directory: Option<PathBuf>,
    #[command(flatten)]
    administrator: AdministratorArguments,
}

pub async fn run(arguments: Arguments, options: &GlobalOptions) -> CommandResult {
    let administrator = Administrator::connect(&arguments.administrator, options).await?;
    let node = plan_node(&arguments, &administrator)?;
    let descriptor = node.descriptor.clone();
    let command = administrator.sign_change(match node.site.clone() {
        Some(site) => MembershipChange::AddToSite { descriptor, site },
        None => MembershipChange::Add(descriptor),
    })?;
    let colocated_node_count =
        count_colocated_nodes(&administrator.client.registry(), &node.descriptor);
    let settings = Settings { colocated_node_count, ..Settings::default() };
    // The key is on disk before the network depends on it.
    let config = administrator.directory.create_node_files(
        &node,
        arguments.data_directory.as_deref(),
        settings,
    )?;
    let registry_version = administrator.apply_command(command).await?;

    let config = config.to_string_lossy();
    let mut result = json!(node.descriptor);
    result["site"] = json!(node.site);
    result["config"] = json!(config);
    result["registry_version"] = json!(registry_version);
    let NodeDescriptor { name, address, .. } = &node.descriptor;
    options.output.print_result(&result, || {
        format!(
            "Registered {name} at {address}. Start it with `veract node --config {config}`, or in a \
             local cluster with `veract cluster up`."
        )
    });
    Ok(())
}

fn plan_node(arguments: &Arguments, administrator: &Administrator) -> CommandResult<PlannedNode> {
    let Arguments { role, port, public_key, ref name, ref host, .. } = *arguments;
    let mut group =
        NodeGroup { name: name.clone(), port, public_key, ..NodeGroup::new(role, host) };
    group.site.clone_from(&arguments.site);
    if port.is_none() && host == LOCAL_HOST {
        group.port = reserve_port_pairs(&administrator.directory.0, 1)?.pop();
    }
    let registry = administrator.client.registry();
    let existing_nodes = registry.nodes().iter().map(|node| &node.descriptor);
    let node = group.plan_nodes(existing_nodes.clone())?.remove(0);
    let key_file = administrator.directory.node_key_file(&node.descriptor.name);
    if public_key.is_some() || !key_file.exists() {
        return Ok(node);
    }
    // An earlier attempt wrote the key and was not applied.
    group.public_key = Some(read_key_file(&key_file)?.public_key());
    Ok(group.plan_nodes(existing_nodes)?.remove(0))
}

fn count_colocated_nodes(registry: &Registry, new_node: &NodeDescriptor) -> Option<NonZeroU16> {
    let get_host = |address: &str| address.rsplit_once(':').map(|(host, _)| host.to_owned());
    let nodes = registry.nodes().iter().filter(|node| node.can_connect());
    let count = nodes.filter(|node| get_host(&node.address) == get_host(&new_node.address)).count();
    NonZeroU16::new(count as u16 + 1)
}

fn parse_role(text: &str) -> Result<NodeRole, serde::de::value::Error> {
    NodeRole::deserialize(StrDeserializer::new(text))
}
