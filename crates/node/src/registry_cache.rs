//! Keeps the last membership change or conviction in the data directory.
//!
//! Without it, a restarted node would accept removed and convicted keys until it reached a storage
//! node, and could not start once every storage node of the genesis file had been replaced.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use veract_client::Client;
use veract_config::{apply_registry_file, write_registry_file};
use veract_protocol::{PublicKey, Registry, RegistryVersion};

pub(crate) const FILE_NAME: &str = "network.registry";
const RETRY_DELAY: Duration = Duration::from_secs(5);

/// Returns `registry` with the cached records applied. They are verified, and damage is ignored.
pub(crate) fn apply_cached_registry(
    registry: Registry,
    data_directory: &Path,
    key: &PublicKey,
) -> Registry {
    let cached = apply_registry_file(registry.clone(), &data_directory.join(FILE_NAME));
    let cached = cached.inspect_err(|error| tracing::warn!(%error, "ignoring the cached registry"));
    // A cache never prevents a start. Peers enforce the exclusion of this node's own `key`.
    let admits_key =
        |cached: &Registry| cached.find_node_by_key(key).is_some_and(|node| node.can_connect());
    cached.ok().filter(admits_key).unwrap_or(registry)
}

/// Rewrites the cache after each change to the set of admitted keys since `initial`.
pub(crate) async fn maintain_registry_cache(
    initial: Arc<Registry>,
    mut registries: watch::Receiver<Arc<Registry>>,
    data_directory: PathBuf,
) {
    let count_changes =
        |registry: &Registry| (registry.command_count(), registry.convictions().len());
    let mut saved_counts = count_changes(&initial);
    loop {
        let changed = registries.wait_for(|registry| count_changes(registry) != saved_counts);
        let Ok(registry) = changed.await.map(|registry| registry.clone()) else { return };
        let client = Client::new(registry.clone());
        match save_registry(&client, registry.version(), data_directory.join(FILE_NAME)).await {
            Ok(()) => saved_counts = count_changes(&registry),
            Err(error) => {
                tracing::warn!(%error, "cannot cache the registry");
                tokio::time::sleep(RETRY_DELAY).await;
            }
        }
    }
}

async fn save_registry(
    client: &Client,
    version: RegistryVersion,
    path: PathBuf,
) -> Result<(), Box<dyn std::error::Error + Send + Sync>> {
    let updates = client.get_registry_history(version).await?;
    Ok(tokio::task::spawn_blocking(move || write_registry_file(&path, &updates)).await??)
}
