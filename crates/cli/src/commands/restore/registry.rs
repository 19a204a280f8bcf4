//! Finds today's registry for a restored node. A restored tier continues with its keys and addresses,
//! because those in the backup may no longer exist.

use std::collections::BTreeSet;
use std::path::PathBuf;

use anyhow::anyhow;
use veract_config::{
    NetworkDirectory, NodeConfig, apply_registry_file, apply_registry_updates,
    get_node_registry_path, get_registry_path, read_genesis_registry, read_registry,
    read_registry_updates, write_registry_file, write_registry_updates,
};
use veract_protocol::{Registry, encode, hash_object};
use veract_storage::Prefix;

use super::Backup;
use crate::commands::backup::REGISTRY_CACHE_NAME;
use crate::failure::{Classify, CommandResult, Failure};

pub(super) struct LatestRegistry {
    /// Certified, unless it is the genesis.
    pub registry: Registry,
}

impl LatestRegistry {
    /// Returns the latest registry in `backups` and in the host's files, those of its other nodes included.
    pub fn find(config: &NodeConfig, backups: &[Backup], prefix: &Prefix) -> CommandResult<Self> {
        let genesis = read_genesis_registry(&config.network_file)?;
        let mut latest = match &prefix.registry_update {
            Some(update) => genesis.apply_update(update).or_check_failed()?,
            None => genesis.clone(),
        };
        let host_files =
            [get_registry_path(&config.network_file), get_node_registry_path(&config.key_file)];
        let cache_files = backups.iter().map(|backup| backup.directory.join(REGISTRY_CACHE_NAME));
        let paths: Vec<PathBuf> = cache_files.chain(host_files).collect();
        for path in &paths {
            let registry = apply_registry_file(genesis.clone(), path)?;
            if !registry.is_compatible_with(&prefix.registry)
                || !registry.is_compatible_with(&latest)
            {
                return Err(Failure::check_failed(anyhow!(
                    "{} and the backup are of different histories. To restore one node, use a later \
                     backup or none. To return the whole network to this backup, rename that file, \
                     which gives up its later removals, convictions and revocations",
                    path.display()
                )));
            }
            if registry.is_later_than(&latest) {
                latest = registry;
            }
        }
        // Another node may have missed a recovery, so a file of another history is no error.
        let others = read_other_node_registries(config, &genesis).filter(|registry| {
            registry.is_compatible_with(&prefix.registry) && registry.is_compatible_with(&latest)
        });
        // With a `replication_factor`, a data loss override waits for a recovery after the known ones. So
        // a late host must not learn of the one with which the other nodes have finished this restore.
        let others = others.filter(|registry| {
            registry.parameters().has_cuts() || registry.recovery_epoch() == latest.recovery_epoch()
        });
        let other = others.max_by_key(|registry| (registry.recovery_epoch(), registry.version()));
        Ok(Self { registry: other.filter(|other| other.is_later_than(&latest)).unwrap_or(latest) })
    }

    /// Writes the registry to the data directory, and beside the genesis file if that lacks a
    /// membership change. Returns what the operator must know about it.
    pub fn install(&self, config: &NodeConfig) -> CommandResult<String> {
        let Some(updates) = self.registry.to_update().map(|update| [update]) else {
            return Ok(String::new());
        };
        let cache_file = config.data_directory.join(REGISTRY_CACHE_NAME);
        write_registry_file(&cache_file, &updates).or_unavailable()?;
        if read_registry(&config.network_file)?.command_count() >= self.registry.command_count() {
            return Ok(String::new());
        }
        let path = write_registry_updates(&config.network_file, &updates).unwrap_or(cache_file);
        Ok(format!(
            "\nThe members have changed. Copy {} beside the genesis file of every node and client.",
            path.display()
        ))
    }
}

/// Iterates over the distinct valid registries in the node directories beside the genesis file.
fn read_other_node_registries(
    config: &NodeConfig,
    genesis: &Registry,
) -> impl Iterator<Item = Registry> {
    let directory = NetworkDirectory(config.network_file.with_file_name(""));
    let entries = std::fs::read_dir(directory.nodes_directory()).into_iter().flatten();
    let mut seen_hashes = BTreeSet::new();
    entries.filter_map(move |entry| {
        let path =
            get_node_registry_path(&directory.node_key_file(entry.ok()?.file_name().to_str()?));
        let updates = read_registry_updates(&path).ok()?;
        seen_hashes.insert(hash_object(&encode(&updates))).then_some(())?;
        apply_registry_updates(genesis.clone(), &updates, &path).ok()
    })
}
