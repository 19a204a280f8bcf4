//! The genesis file, and the optional registry file beside it.
//!
//! `network.registry` beside `network.toml` holds certified registry updates. It is verified against
//! the genesis file on every read, so it needs no trusted channel. It lets a node that joined after
//! genesis start while the storage tier is down, and lets anyone find the network after all of the
//! original storage nodes have been replaced.

use std::path::{Path, PathBuf};

use veract_protocol::{Genesis, Registry, RegistryUpdate, decode, encode};

use crate::file::{
    WriteMode, check_version, read_optional_file, read_toml, write_file, write_toml,
};
use crate::{ConfigError, Result};

const REGISTRY_FILE_VERSION: u8 = 1;

/// Reads and validates the genesis file alone.
pub fn read_genesis_registry(network_file: &Path) -> Result<Registry> {
    Registry::new(read_toml(network_file)?)
        .map_err(|error| ConfigError::invalid_file(network_file, error))
}

/// Reads the genesis file, and applies the registry file beside it if there is one.
pub fn read_registry(network_file: &Path) -> Result<Registry> {
    apply_registry_file(read_genesis_registry(network_file)?, &get_registry_path(network_file))
}

/// Verifies and applies the registry file at `path`, if it exists. It may overlap `registry`, or
/// replace it by a later history.
pub fn apply_registry_file(registry: Registry, path: &Path) -> Result<Registry> {
    apply_registry_updates(registry, &read_registry_updates(path)?, path)
}

/// Like [`apply_registry_file`], for the `updates` that were read from `path`.
pub fn apply_registry_updates(
    registry: Registry,
    updates: &[RegistryUpdate],
    path: &Path,
) -> Result<Registry> {
    let apply_update = |registry: Registry, update| registry.apply_storage_update(update);
    updates.iter().try_fold(registry, apply_update).map_err(|error| describe_damage(path, error))
}

/// Returns the unverified updates in the registry file at `path`; none if it does not exist.
pub fn read_registry_updates(path: &Path) -> Result<Vec<RegistryUpdate>> {
    let Some(bytes) = read_optional_file(path)? else { return Ok(Vec::new()) };
    let (&version, body) = bytes.split_first().unwrap_or((&0, &[]));
    check_version(path, version.into(), REGISTRY_FILE_VERSION.into())?;
    decode(body).map_err(|error| describe_damage(path, error))
}

fn describe_damage(path: &Path, error: veract_protocol::Error) -> ConfigError {
    ConfigError::invalid_file(
        path,
        format_args!(
            "{error}; replace the file with another host's copy, or rename it to go on without its removals and revocations"
        ),
    )
}

/// Replaces the registry file beside `network_file` with `updates`, which start at version 0.
pub fn write_registry_updates(network_file: &Path, updates: &[RegistryUpdate]) -> Result<PathBuf> {
    let path = get_registry_path(network_file);
    write_registry_file(&path, updates)?;
    Ok(path)
}

/// Like [`write_registry_updates`], for a registry file at any `path`.
pub fn write_registry_file(path: &Path, updates: &[RegistryUpdate]) -> Result<()> {
    write_file(path, &encode_registry_file(updates), WriteMode::ReplacePublic)
}

/// Returns the contents of a registry file with `updates`.
pub fn encode_registry_file(updates: &[RegistryUpdate]) -> Vec<u8> {
    encode(&(REGISTRY_FILE_VERSION, updates))
}

pub(crate) fn create_genesis_file(path: &Path, genesis: &Genesis) -> Result<()> {
    let comment = format!(
        "Genesis file of Veract network {}. Any edit makes it another network.",
        genesis.compute_network_id()
    );
    write_toml(path, &comment, genesis, WriteMode::Create)
}

/// Returns the path of the registry file beside `network_file`.
pub fn get_registry_path(network_file: &Path) -> PathBuf {
    network_file.with_extension("registry")
}

/// Returns the path of the registry file that a storage node keeps beside its `key_file`. It
/// outlasts the loss or rollback of the node's data directory.
pub fn get_node_registry_path(key_file: &Path) -> PathBuf {
    key_file.with_file_name("network.registry")
}
