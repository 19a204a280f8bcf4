//! Finds today's registry for a restored node. A restored tier continues with its keys and addresses,
//! because those in the backup may no longer exist.

use std::path::PathBuf;

use anyhow::anyhow;
use veract_config::{
    NodeConfig, apply_registry_file, get_node_registry_path, get_registry_path,
    read_genesis_registry, read_registry, write_registry_file, write_registry_updates,
};
use veract_protocol::Registry;
use veract_storage::Prefix;

use super::Backup;
use crate::commands::backup::REGISTRY_CACHE_NAME;
use crate::failure::{Classify, CommandResult, Failure};

pub(super) struct LatestRegistry {
    /// Certified, unless it is the genesis.
    pub registry: Registry,
}

impl LatestRegistry {
    /// Returns the latest registry in the host's files and in `backups`.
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
        Ok(Self { registry: latest })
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
