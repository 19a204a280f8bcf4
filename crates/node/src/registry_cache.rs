//! Keeps the last membership change, conviction or recovery in the data directory.
//!
//! Without it, a restarted node would accept removed and convicted keys until it reached a storage
//! node, and could not start once every storage node of the genesis file had been replaced.
//!
//! Every node also keeps it beside its key. After the loss or rollback of its data directory, a
//! storage node would otherwise take an earlier replica set for the current one, and start another
//! history. That file also follows the policy, and so does a storage node's cache: a recovery applies
//! their records, and must not undo a revocation or a transfer while any host has it.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::watch;
use veract_client::Client;
use veract_config::{
    ConfigError, apply_registry_file, apply_registry_updates, get_node_registry_path,
    read_registry_updates, write_registry_file,
};
use veract_protocol::{Genesis, NodeRole, PublicKey, RecoveryEpoch, Registry, RegistryUpdate};

use crate::error::ignore_invalid_file;

pub(crate) const FILE_NAME: &str = "network.registry";
/// After the restart that follows a recovery, the path of a memory file that replaces the cache.
pub(crate) const INHERITED_REGISTRY_VARIABLE: &str = "VERACT_INHERITED_REGISTRY";
/// The name of a copy of an abandoned registry continues with its epoch and version.
const ABANDONED_FILE_PREFIX: &str = "network.registry.abandoned-";
const RETRY_DELAY: Duration = Duration::from_secs(5);
/// A change of the policy alone waits for this multiple of the last write's duration. Any owner can
/// cause such a change, and each write takes time in proportion to the whole registry.
const POLICY_WRITE_DELAY_FACTOR: u32 = 10;
/// After these errors, only the next change causes another attempt.
const READ_ONLY_ERRORS: [ErrorKind; 2] =
    [ErrorKind::PermissionDenied, ErrorKind::ReadOnlyFilesystem];

/// Why the last write of a registry file failed.
pub(crate) type WriteError = Arc<Mutex<Option<String>>>;

/// Returns `registry` with the cached records applied. They are verified, and damage is ignored.
pub(crate) fn apply_cached_registry(
    registry: Registry,
    data_directory: &Path,
    key: &PublicKey,
) -> Result<Registry, ConfigError> {
    let path = std::env::var_os(INHERITED_REGISTRY_VARIABLE)
        .map_or_else(|| data_directory.join(FILE_NAME), PathBuf::from);
    let cached = ignore_invalid_file(apply_registry_file(registry.clone(), &path))?;
    // Its records never prevent a start. Peers enforce the exclusion of this node's own `key`.
    Ok(cached.filter(|cached| can_connect(cached, key)).unwrap_or(registry))
}

fn can_connect(registry: &Registry, key: &PublicKey) -> bool {
    registry.find_node_by_key(key).is_some_and(|node| node.can_connect())
}

/// Returns `registry` with the records of the file beside `key_file` applied. As with the cache,
/// they never prevent the start of a scheduler or compute unit.
pub(crate) fn apply_node_registry(
    registry: Registry,
    key_file: &Path,
    key: &PublicKey,
) -> Result<Registry, ConfigError> {
    let saved = apply_registry_file(registry.clone(), &get_node_registry_path(key_file));
    let is_excluded_worker = |saved: &Registry| {
        saved.find_node_by_key(key).is_some_and(|node| node.role != NodeRole::Storage)
            && !can_connect(saved, key)
    };
    Ok(ignore_invalid_file(saved)?.filter(|saved| !is_excluded_worker(saved)).unwrap_or(registry))
}

fn count_changes(registry: &Registry) -> (u64, usize, RecoveryEpoch) {
    (registry.command_count(), registry.convictions().len(), registry.recovery_epoch())
}

/// Rewrites the registry file at `path` whenever it lacks a change to the set of admitted keys, or with
/// `tracks_policy` a change of the policy.
pub(crate) async fn maintain_registry_cache(
    mut registries: watch::Receiver<Arc<Registry>>,
    path: PathBuf,
    tracks_policy: bool,
    write_error: WriteError,
) {
    let count_tracked_changes = |registry: &Registry| {
        (count_changes(registry), if tracks_policy { registry.policy().version() } else { 0 })
    };
    let (genesis, saved_path) = (registries.borrow().genesis().clone(), path.clone());
    let read_saved = move || apply_registry_file(Registry::new(genesis).ok()?, &saved_path).ok();
    let mut saved = tokio::task::spawn_blocking(read_saved).await.ok().flatten();
    let mut saved_counts = saved.as_ref().map(count_tracked_changes).unwrap_or_default();
    let repeat_revocations = {
        let (registries, path) = (registries.clone(), path.clone());
        move || tokio::spawn(repeat_lost_revocations(registries.clone(), path.clone()))
    };
    repeat_revocations();
    loop {
        let changed =
            registries.wait_for(|registry| count_tracked_changes(registry) != saved_counts);
        let Ok(registry) = changed.await.map(|registry| registry.clone()) else { return };
        if let Some(abandoned) = saved.take_if(|saved| !saved.is_compatible_with(&registry)) {
            keep_abandoned_registry(abandoned, &path).await;
            repeat_revocations();
        }
        let started_at = Instant::now();
        let result = save_registry(&registry, path.clone()).await;
        let file_error = result.as_ref().err().filter(|error| error.is::<ConfigError>());
        *write_error.lock() = file_error.map(ToString::to_string);
        match result {
            Ok(()) => {
                saved_counts = count_tracked_changes(&registry);
                saved = Some(Registry::clone(&registry));
                let delay = (started_at.elapsed() * POLICY_WRITE_DELAY_FACTOR).min(RETRY_DELAY);
                let changed = registries.wait_for(|next| count_changes(next) != saved_counts.0);
                _ = tokio::time::timeout(delay, changed).await;
            }
            Err(error) => {
                tracing::warn!(%error, "cannot cache the registry");
                let is_read_only = matches!(
                    error.downcast_ref(),
                    Some(ConfigError::Io { error, .. }) if READ_ONLY_ERRORS.contains(&error.kind())
                );
                match is_read_only {
                    true => saved_counts = count_tracked_changes(&registry),
                    false => tokio::time::sleep(RETRY_DELAY).await,
                }
            }
        }
    }
}

/// Copies the file at `path`, which may be the only one with the records of `abandoned`.
async fn keep_abandoned_registry(abandoned: Registry, path: &Path) {
    let (epoch, version) = (abandoned.recovery_epoch(), abandoned.version());
    let (path, copy_path) =
        (path.to_owned(), path.with_file_name(format!("{ABANDONED_FILE_PREFIX}{epoch}-{version}")));
    tracing::warn!(
        file = %copy_path.display(),
        "a recovery has lost registry records that this node has; it revokes their keys again, \
         but the administrator must repeat the transfers and other commands"
    );
    let copy_file = move || write_registry_file(&copy_path, &read_registry_updates(&path)?);
    if let Ok(Err(error)) = tokio::task::spawn_blocking(copy_file).await {
        tracing::warn!(%error, "cannot keep the abandoned registry");
    }
}

/// Returns each valid copy of an abandoned registry beside `path`, with its updates.
fn read_abandoned_registries(
    genesis: &Genesis,
    path: &Path,
) -> Vec<(Registry, Vec<RegistryUpdate>)> {
    let read_copy = |file: std::fs::DirEntry| {
        file.file_name().to_str().filter(|name| name.starts_with(ABANDONED_FILE_PREFIX))?;
        let updates = read_registry_updates(&file.path()).ok()?;
        let registry = Registry::new(genesis.clone()).ok()?;
        Some((apply_registry_updates(registry, &updates, &file.path()).ok()?, updates))
    };
    let files = std::fs::read_dir(path.with_file_name(".")).into_iter().flatten().flatten();
    files.filter_map(read_copy).collect()
}

/// Sends each abandoned registry beside `path` to the control lane, until that has its revocations.
async fn repeat_lost_revocations(registries: watch::Receiver<Arc<Registry>>, path: PathBuf) {
    let get_registry = || registries.borrow().clone();
    let genesis = get_registry().genesis().clone();
    let copies = tokio::task::spawn_blocking(move || read_abandoned_registries(&genesis, &path));
    for (abandoned, updates) in copies.await.unwrap_or_default() {
        // A shorter part of the same history may be recorded while storage checks this one.
        while get_registry().plan_lost_revocations(&abandoned).is_some() {
            if let Err(error) = Client::new(get_registry()).repeat_revocations(&updates).await {
                tracing::warn!(%error, "cannot repeat the revocations that a recovery has lost");
            }
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }
}

async fn save_registry(
    registry: &Arc<Registry>,
    path: PathBuf,
) -> Result<(), Box<dyn std::error::Error + Send + Sync>> {
    // A registry from a storage node's own log has no proof.
    let updates = match registry.to_update() {
        Some(update) => vec![update],
        None => Client::new(registry.clone()).get_registry_history(registry.version()).await?,
    };
    Ok(tokio::task::spawn_blocking(move || write_registry_file(&path, &updates)).await??)
}
