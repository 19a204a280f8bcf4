//! Reads the files of a storage node that are not part of its store. Under full replication, the user
//! of `backup` needs no access to the key's directory.

use anyhow::anyhow;
use veract_config::{
    ConfigError, NodeConfig, apply_registry_file, apply_registry_updates, get_node_registry_path,
    read_genesis_registry, read_key_file, read_registry, read_registry_updates,
};
use veract_protocol::{PublicKey, Registry, RegistryUpdate};

use super::REGISTRY_CACHE_NAME;
use crate::failure::{CommandResult, Failure};

/// Maps a file that is absent, damaged or not permitted to `None`, and keeps an I/O error.
pub(super) fn ignore_permanent_error<T>(
    result: Result<T, ConfigError>,
) -> CommandResult<Option<T>> {
    match result {
        Err(error) if error.is_transient() => Err(error.into()),
        result => Ok(result.ok()),
    }
}

pub(super) fn find_node_key(config: &NodeConfig) -> CommandResult<Option<PublicKey>> {
    Ok(ignore_permanent_error(read_key_file(&config.key_file))?.map(|key| key.public_key()))
}

/// Returns the latest registry in the files of the storage node of `config`. As at a start, a copy
/// that is damaged or of another history is ignored.
pub fn read_node_registry(config: &NodeConfig) -> CommandResult<Registry> {
    let copies =
        [config.data_directory.join(REGISTRY_CACHE_NAME), get_node_registry_path(&config.key_file)];
    copies.iter().try_fold(read_registry(&config.network_file)?, |registry, path| {
        Ok(ignore_permanent_error(apply_registry_file(registry.clone(), path))?.unwrap_or(registry))
    })
}

/// Returns the updates of the registry file in the data directory, which `restore` verifies likewise.
/// With `allow_incomplete`, a damaged file counts as empty.
pub(super) fn read_cached_updates(
    config: &NodeConfig,
    allow_incomplete: bool,
) -> CommandResult<Vec<RegistryUpdate>> {
    let path = config.data_directory.join(REGISTRY_CACHE_NAME);
    let genesis = read_genesis_registry(&config.network_file)?;
    let verified = read_registry_updates(&path)
        .and_then(|updates| apply_registry_updates(genesis, &updates, &path).map(|_| updates));
    match verified {
        Err(ConfigError::InvalidFile { .. }) if allow_incomplete => Ok(Vec::new()),
        Err(ConfigError::InvalidFile { .. }) => Err(Failure::check_failed(anyhow!(
            "{} is damaged; delete it and restart the node, or pass --allow-incomplete to \
             leave it out",
            path.display()
        ))),
        result => Ok(result?),
    }
}
