//! `veract restore`, and the condition on which a restored node may start.
//!
//! A restored node lacks later blocks. A few such nodes are what the restart gate tolerates, but
//! a restored tier would pass it and bind slots again. So a restored node stays down until its
//! peers can refill it, or its operator accepts the loss.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::anyhow;
use serde_json::json;
use veract_client::Client;
use veract_cluster::fetch_reports;
use veract_config::{
    BackupRecord, ConfigError, NodeConfig, format_lane, read_key_file, read_registry,
    remove_file_durably,
};
use veract_protocol::{LaneId, NodeRole, Registry};
use veract_store::{RESTORE_MARKER_NAME, ReadOnlyDisk};

use super::backup::{copy_node_data, lock_empty_directories};
use super::block_on;
use crate::failure::{Classify, CommandResult, Failure};
use crate::options::GlobalOptions;

const REGISTRY_TIMEOUT: Duration = Duration::from_secs(2);

const LOSS_DESCRIPTION: &str = "Later messages that no other storage node holds are lost, although \
    their senders hold assignments, and their slots are bound to other messages.";

/// Fill the empty data directory of a stopped storage node from a backup
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  veract restore /backups/monday --config nodes/storage-0/node.toml"
)]
pub struct Arguments {
    /// A directory that `veract backup` wrote, for any storage node of the network
    backup: PathBuf,
    /// The storage node's configuration
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

pub fn run(
    Arguments { backup, config: config_file }: Arguments,
    options: &GlobalOptions,
) -> CommandResult {
    let (config, original) = (NodeConfig::read(&config_file)?, BackupRecord::read(&backup)?);
    let registry = read_registry(&config.network_file)?;
    let network_id = registry.network_id();
    if original.network_id != network_id {
        let error =
            anyhow!("the backup is of network {}, not of {network_id}", original.network_id);
        return Err(Failure::invalid_input(error));
    }
    let node = registry.find_node_by_key(&read_key_file(&config.key_file)?.public_key());
    if let Some(node) = node.filter(|node| node.role != NodeRole::Storage) {
        return Err(Failure::invalid_input(anyhow!("{} is not a storage node", node.name)));
    }
    let source = ReadOnlyDisk::open(&backup, &[]).or_invalid_input()?;
    let directory = &config.data_directory;
    let destination = lock_empty_directories(directory, &config.added_volumes)?;
    let (record, _) = copy_node_data(
        (source, &backup),
        (destination, directory),
        network_id,
        original.created_at,
    )?;
    if record != original {
        BackupRecord::remove(directory)?;
        return Err(Failure::check_failed(anyhow!(
            "the backup is damaged: it should hold {original}, and holds {record}"
        )));
    }
    options.output.print_result(&record, || {
        format!(
            "Restored {record}.\nStart the node. It loses nothing if enough other storage nodes are \
             ready to refill it, and otherwise refuses to start.\n{}",
            describe_consent(&config_file)
        )
    });
    Ok(())
}

/// Lets a restored node start if its peers hold every certified block, and fails otherwise.
pub(super) fn admit_restored_node(config_file: &Path) -> CommandResult {
    let config = NodeConfig::read(config_file)?;
    let Some(record) = find_pending_restore(&config)? else { return Ok(()) };
    let client = Client::new(read_registry(&config.network_file)?).with_timeout(REGISTRY_TIMEOUT);
    let registry = block_on(async {
        Ok(client.refresh_registry().await.unwrap_or_else(|_| client.registry()))
    })?;
    match find_refill_obstacle(&config, &registry)? {
        None => remove_marker(&config),
        Some(obstacle) => Err(Failure::unavailable(anyhow!(
            "this node was restored from a backup with {record}, and {obstacle}. Start them if at \
             all possible. {}",
            describe_consent(config_file)
        ))),
    }
}

/// Records the operator's consent if the node of `config` awaits it. Returns whether it did.
pub(super) fn accept_restore(
    config: &NodeConfig,
    is_confirmed: bool,
    options: &GlobalOptions,
) -> CommandResult<bool> {
    let Some(record) = find_pending_restore(config)? else { return Ok(false) };
    if !is_confirmed {
        return Err(Failure::invalid_input(anyhow!(
            "this node was restored from a backup with {record}. {LOSS_DESCRIPTION} To accept that, \
             repeat this command with --yes."
        )));
    }
    remove_marker(config)?;
    options.output.print_result(&json!({ "backup": record }), || {
        format!("The node will start from {record}. {LOSS_DESCRIPTION}")
    });
    Ok(true)
}

fn describe_consent(config_file: &Path) -> String {
    format!(
        "To start without them, run `veract network accept-data-loss --config {} --yes`. {LOSS_DESCRIPTION}",
        config_file.display()
    )
}

fn find_pending_restore(config: &NodeConfig) -> CommandResult<Option<BackupRecord>> {
    let is_restored = config.data_directory.join(RESTORE_MARKER_NAME).exists();
    Ok(is_restored.then(|| BackupRecord::read(&config.data_directory)).transpose()?)
}

fn remove_marker(config: &NodeConfig) -> CommandResult {
    let marker = config.data_directory.join(RESTORE_MARKER_NAME);
    remove_file_durably(&marker).map_err(ConfigError::from_io("remove", &marker))?;
    Ok(BackupRecord::remove(&config.data_directory)?)
}

/// Describes a lane whose other ready replicas do not intersect every majority.
fn find_refill_obstacle(config: &NodeConfig, registry: &Registry) -> CommandResult<Option<String>> {
    let Some(node) = registry.find_node_by_key(&read_key_file(&config.key_file)?.public_key())
    else {
        return Ok(Some("no storage node that knows its key answers".to_owned()));
    };
    let is_peer = |peer: &&veract_protocol::Node| {
        peer.role == NodeRole::Storage && peer.id != node.id && peer.can_connect()
    };
    let peers = Vec::from_iter(registry.nodes().iter().filter(is_peer));
    let urls = Vec::from_iter(peers.iter().map(|peer| peer.http_url.as_str()));
    let reports = fetch_reports(&urls, registry.network_id());
    let ready_peers = Vec::from_iter(peers.iter().zip(reports).filter_map(|(peer, report)| {
        let report = report.ok().filter(|report| report.node_id == peer.id)?;
        report.get_lane_unready_reason().is_none().then_some(peer.id)
    }));
    let mut lanes = registry.parameters().lanes().chain([LaneId::CONTROL]);
    Ok(lanes.find_map(|lane| {
        let replicas = registry.get_replicas(lane);
        let ready_count = replicas.iter().filter(|replica| ready_peers.contains(replica)).count();
        let required_count = replicas.len().div_ceil(2);
        (replicas.contains(&node.id) && ready_count < required_count).then(|| {
            format!(
                "lane {} has {ready_count} of the {required_count} other ready replicas that can refill it",
                format_lane(lane)
            )
        })
    }))
}
