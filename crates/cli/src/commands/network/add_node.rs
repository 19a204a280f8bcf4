//! `veract network add-node`.

use std::fs;
use std::num::NonZeroU16;
use std::path::PathBuf;

use serde::Deserialize;
use serde::de::value::StrDeserializer;
use serde_json::json;
use veract_cluster::reserve_port_pairs;
use veract_config::{
    ConfigError, NetworkDirectory, NodeConfig, NodeDefaults, NodeGroup, PlannedNode, Settings,
    create_directory_durably, read_key_file, remove_file_durably, write_file_durably,
};
use veract_protocol::{
    MembershipChange, NodeDescriptor, NodeRole, NodeStatus, PublicKey, Registry, RegistryVersion,
};

use super::administrator::{Administrator, AdministratorArguments, lock_path};
use crate::failure::{Classify, CommandResult, Failure, FailureKind};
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
    /// Parent of the node's data directory on its host [default: that of most nodes]
    #[arg(long, value_name = "DIRECTORY")]
    data_directory: Option<PathBuf>,
    #[command(flatten)]
    administrator: AdministratorArguments,
}

pub async fn run(arguments: Arguments, options: &GlobalOptions) -> CommandResult {
    // Concurrent commands would choose the same name, and write each other's files.
    let network_file = std::path::absolute(options.find_network_file()?).or_invalid_input()?;
    let _lock = network_file.parent().map(lock_path).transpose()?;
    let administrator = Administrator::connect(&arguments.administrator, options).await?;
    let (directory, registry) = (&administrator.directory, administrator.client.registry());
    let group = build_group(&arguments, directory, &registry)?;
    let (descriptor, registry_version) = match find_registered_node(&group, &registry)? {
        Some(descriptor) => {
            administrator.save_registry(registry.version()).await;
            (descriptor, registry.version())
        }
        None => register_node(&arguments, group, &administrator, options).await?,
    };
    if descriptor.role == NodeRole::Storage {
        administrator.save_node_registry(&descriptor.name).await?;
    }

    let config = directory.node_config_file(&descriptor.name);
    let config = config.to_string_lossy();
    let mut result = json!(descriptor);
    let registry = administrator.client.registry();
    result["site"] = json!(registry.find_node_by_name(&descriptor.name).map(|node| &node.site));
    result["config"] = json!(config);
    result["registry_version"] = json!(registry_version);
    let NodeDescriptor { name, address, .. } = &descriptor;
    options.output.print_result(&result, || {
        format!(
            "Registered {name} at {address}. Start it with `veract node --config {config}`, or in a \
             local cluster with `veract cluster up`."
        )
    });
    super::add_lanes::print_idle_nodes(&registry, options);
    // After the output, whose failure the caller answers with a repetition. Best effort: a leftover
    // marker makes one later command report this node again.
    let _ = remove_file_durably(&get_pending_marker(directory, name));
    Ok(())
}

/// The file that marks a node whose registration has an unknown outcome. It holds the request.
pub(super) fn get_pending_marker(directory: &NetworkDirectory, name: &str) -> PathBuf {
    directory.node_config_file(name).with_file_name("add-node.pending")
}

fn format_request(arguments: &Arguments) -> String {
    let Arguments { role, host, port, name, public_key, .. } = arguments;
    json!({ "role": role, "host": host, "port": port, "name": name, "public_key": public_key })
        .to_string()
}

/// Returns the requested node, with the name and port of an earlier attempt that may still apply.
fn build_group(
    arguments: &Arguments,
    directory: &NetworkDirectory,
    registry: &Registry,
) -> CommandResult<NodeGroup> {
    let Arguments { role, port, public_key, ref name, ref host, .. } = *arguments;
    let mut group =
        NodeGroup { name: name.clone(), port, public_key, ..NodeGroup::new(role, host) };
    group.site.clone_from(&arguments.site);
    let entries = fs::read_dir(directory.nodes_directory()).into_iter().flatten().flatten();
    let pending_name =
        entries.filter_map(|entry| entry.file_name().into_string().ok()).find(|name| {
            let request = fs::read_to_string(get_pending_marker(directory, name));
            request.is_ok_and(|request| request == format_request(arguments))
                && registry
                    .find_node_by_name(name)
                    .is_none_or(|node| node.status < NodeStatus::Draining)
        });
    let Some(name) = pending_name else { return Ok(group) };
    let port = NodeConfig::read(&directory.node_config_file(&name))?.listen_address.port();
    Ok(NodeGroup { name: Some(name), port: NonZeroU16::new(port), ..group })
}

/// Returns the member that `group` identifies, if it agrees with every value in `group`.
fn find_registered_node(
    group: &NodeGroup,
    registry: &Registry,
) -> CommandResult<Option<NodeDescriptor>> {
    if group.name.is_none() && group.port.is_none() && group.public_key.is_none() {
        return Ok(None);
    }
    let requested = group.plan_nodes([])?.remove(0).descriptor;
    let members = registry.nodes().iter().filter(|node| node.status < NodeStatus::Draining);
    Ok(members.map(|node| node.descriptor.clone()).find(|node| {
        (node.role, get_host(node)) == (requested.role, get_host(&requested))
            && (group.name.is_none() || node.name == requested.name)
            && (group.port.is_none() || node.address == requested.address)
            && (group.public_key.is_none() || node.public_key == requested.public_key)
    }))
}

async fn register_node(
    arguments: &Arguments,
    group: NodeGroup,
    administrator: &Administrator,
    options: &GlobalOptions,
) -> CommandResult<(NodeDescriptor, RegistryVersion)> {
    let node = plan_node(group, administrator)?;
    let descriptor = node.descriptor.clone();
    let registry = administrator.client.registry();
    if node.site.is_some() && registry.has_outdated_site_placement() {
        let command = administrator.sign_change(registry.build_site_change(Vec::new()))?;
        administrator.apply_command(command).await?;
    }
    let command = administrator.sign_change(match node.site.clone() {
        Some(site) => MembershipChange::AddToSite { descriptor, site },
        None => MembershipChange::Add(descriptor),
    })?;
    let colocated_node_count =
        count_colocated_nodes(&administrator.client.registry(), &node.descriptor);
    let directory = &administrator.directory;
    let members = registry.nodes().iter().filter(|node| node.can_connect());
    let NodeDefaults { data_root, settings } =
        directory.read_node_defaults(members.map(|node| node.name.as_str()));
    let settings = Settings { colocated_node_count, ..settings };
    let data_root = arguments.data_directory.clone().or(data_root);
    if data_root.is_none() {
        options.output.print_progress(format_args!(
            "warning: without --data-directory or the other nodes' configurations, the node keeps its \
             data beside the genesis file, where the systemd unit cannot write"
        ));
    }
    // The key is on disk before the network depends on it.
    let marker = get_pending_marker(directory, &node.descriptor.name);
    if !directory.node_key_file(&node.descriptor.name).exists() {
        // A repetition refuses a key without a marker. The request follows the configuration.
        create_directory_durably(&directory.nodes_directory().join(&node.descriptor.name))
            .and_then(|()| write_file_durably(&marker, b""))
            .map_err(ConfigError::from_io("write", &marker))?;
    }
    directory.create_node_files(&node, data_root.as_deref(), settings)?;
    write_file_durably(&marker, format_request(arguments).as_bytes())
        .map_err(ConfigError::from_io("write", &marker))?;
    let version = administrator.apply_command(command).await.map_err(|failure| Failure {
        error: match failure.kind {
            FailureKind::Unavailable => failure.error.context(format!(
                "{} may still be added; repeating this command adds it only once",
                node.descriptor.name
            )),
            _ => failure.error,
        },
        ..failure
    })?;
    Ok((node.descriptor, version))
}

fn plan_node(mut group: NodeGroup, administrator: &Administrator) -> CommandResult<PlannedNode> {
    if group.port.is_none() && group.hosts == [LOCAL_HOST] {
        group.port = reserve_port_pairs(&administrator.directory.0, 1)?.pop();
    }
    let registry = administrator.client.registry();
    let existing_nodes = registry.nodes().iter().map(|node| &node.descriptor);
    let node = group.plan_nodes(existing_nodes.clone())?.remove(0);
    let key_file = administrator.directory.node_key_file(&node.descriptor.name);
    if group.public_key.is_some() || !key_file.exists() {
        return Ok(node);
    }
    if !get_pending_marker(&administrator.directory, &node.descriptor.name).exists() {
        return Err(Failure::invalid_input(anyhow::anyhow!(
            "{} is a key that the registry does not list. It may be that of a node which was removed \
             before a restore, so it is not reused. Pass another --name to get a new key, or \
             --public-key to add this one",
            key_file.display()
        )));
    }
    // An earlier attempt wrote the key and was not applied.
    group.public_key = Some(read_key_file(&key_file)?.public_key());
    Ok(group.plan_nodes(existing_nodes)?.remove(0))
}

fn count_colocated_nodes(registry: &Registry, new_node: &NodeDescriptor) -> Option<NonZeroU16> {
    let nodes = registry.nodes().iter().filter(|node| node.can_connect());
    let count = nodes.filter(|node| get_host(node) == get_host(new_node)).count();
    NonZeroU16::new(count as u16 + 1)
}

fn get_host(node: &NodeDescriptor) -> Option<&str> {
    node.address.rsplit_once(':').map(|(host, _)| host)
}

fn parse_role(text: &str) -> Result<NodeRole, serde::de::value::Error> {
    NodeRole::deserialize(StrDeserializer::new(text))
}
