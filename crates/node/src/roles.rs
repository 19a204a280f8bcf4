//! Constructs the role that the registry gives a node.

use std::path::Path;
use std::sync::Arc;

use veract_compute::{ComputeOptions, ComputeRole, StateStore};
use veract_config::NodeConfig;
use veract_log_store::{DirectoryDisk, Store, StoreOptions};
use veract_protocol::{LaneId, NodeId, NodeRole, PublicKey, Registry, SECOND};
use veract_scheduler::SchedulerRole;
use veract_storage::{ArchiveOptions, DiskOrigin, StorageRole, read_stored_registry};

use crate::host::CertificateQuerier;
use crate::log_positions::track_log_positions;
use crate::pid_file::retry_while_busy;
use crate::refill_markers::{has_refill_markers, remove_refill_marker};
use crate::resources::{get_disk_reserve_bytes, get_state_store_bytes};
use crate::restored_disk::read_disk_origin;
use crate::state_store::{self, DiskStateStore, StateStoreLimits};
use crate::{Node, NodeError};

/// Runs the node configured at `config_file` until it is signalled or halts.
pub fn run_node(config_file: &Path, signal_thread: crate::SignalThread) -> Result<(), NodeError> {
    let mut node = Node::open(config_file)?;
    node.signal_thread = Some(signal_thread);
    let (config, identity) = (&node.config, node.identity.clone());
    // Every role creates and locks its data directory, which also holds the cached registry.
    let disk = open_disk(config)?;
    let is_speculative = config.settings.speculation.unwrap_or(true);
    match node.descriptor.role {
        NodeRole::Scheduler => node.serve(SchedulerRole::new(identity)),
        NodeRole::Compute => {
            let memory_budget_bytes = node.resources.compute_memory_bytes;
            tracing::info!(
                memory_budget_mib = memory_budget_bytes >> 20,
                "starting a compute unit"
            );
            let options = ComputeOptions {
                memory_budget_bytes,
                is_speculative,
                state_store: open_state_store(config, node.resources.max_state_file_count)?,
                workload: node.sources.workload.clone(),
                stalls: node.sources.process_stalls.clone(),
                ..ComputeOptions::default()
            };
            node.serve(ComputeRole::new(identity, options))
        }
        NodeRole::Storage => {
            let is_replicated =
                |lane: &LaneId| node.registry.get_replicas(*lane).contains(&identity.node_id);
            let lane_count = node.registry.parameters().lanes().filter(is_replicated).count();
            let replica_count = node.registry.get_replicas(LaneId(0)).len();
            let archive_delay =
                config.settings.archive_delay_seconds.unwrap_or_default().to_seconds();
            let archive_delay = archive_delay.map(|seconds| u64::from(seconds) * SECOND);
            node.disk_origin = read_disk_origin(&config.data_directory)?;
            let disk = node.sources.disk.insert(Arc::new(disk));
            let store = Store::open(
                disk.clone(),
                identity.network_id,
                StoreOptions {
                    reserve_bytes: get_disk_reserve_bytes(&config.settings),
                    open_file_limits: node.resources.store_file_limits,
                    ..StoreOptions::for_node(identity.node_id, lane_count, replica_count)
                },
            )
            .map_err(|error| describe_disk_error(config, error))?;
            node.sources.store = Some(store.clone());
            if node.disk_origin == DiskOrigin::Live
                && let Some(stored) =
                    find_contradicting_registry(&store, &node.registry, identity.node_id)
            {
                tracing::warn!(
                    "ignoring the registry files, which contradict the node's own control lane"
                );
                node.registry = stored;
            }
            let is_rolled_back =
                track_log_positions(&store, &node.registry, identity.node_id, &config.key_file)?;
            let disk_origin = match node.disk_origin {
                DiskOrigin::Live if is_rolled_back => DiskOrigin::Damaged,
                origin => origin,
            };
            let has_lost_data = disk_origin != DiskOrigin::Live || store.has_lost_records();
            if has_lost_data {
                remove_refill_marker(config);
            }
            node.sources.object_repair.lock().is_refilling =
                has_lost_data || !has_refill_markers(config);
            let certificate_querier =
                Arc::new(CertificateQuerier::new(store.clone(), node.registry.clone()));
            let observed_certificates =
                node.certificate_querier.insert(certificate_querier).observed_certificates.clone();
            let role = StorageRole::new(identity, store)
                .with_disk_origin(disk_origin)
                .with_archive(ArchiveOptions { delay: archive_delay, ..ArchiveOptions::default() })
                .with_observed_certificates(observed_certificates);
            node.sources.archive = role.archive().cloned();
            node.serve(role.with_speculation(is_speculative))
        }
    }
}

/// Returns `registry` if it has `key`, and otherwise any later one in the node's own control lane.
/// The other storage nodes may need this node before they can answer.
pub(crate) fn apply_stored_registry(
    registry: Registry,
    config: &NodeConfig,
    key: &PublicKey,
) -> Result<Registry, NodeError> {
    let log_directory = config.data_directory.join("wal");
    if registry.find_node_by_key(key).is_some()
        || !log_directory.try_exists().map_err(|error| describe_disk_error(config, error))?
    {
        return Ok(registry);
    }
    let disk = Arc::new(open_disk(config)?);
    // The store refuses a restored directory before this call.
    read_disk_origin(&config.data_directory)?;
    let store = Store::open(disk, registry.network_id(), StoreOptions::default())
        .map_err(|error| describe_disk_error(config, error))?;
    let stored = read_stored_registry(&store, &registry)
        .map_err(|error| describe_disk_error(config, error))?;
    Ok(if stored.is_later_than(&registry) { Arc::unwrap_or_clone(stored) } else { registry })
}

/// Returns the registry of the control lane in `store`, if `registry` has other records in the same
/// epoch. A restore by a release that records no recovery leaves such a file beside the key.
fn find_contradicting_registry(
    store: &Store,
    registry: &Registry,
    node_id: NodeId,
) -> Option<Arc<Registry>> {
    let get_key = |registry: &Registry| registry.get_key(node_id, NodeRole::Storage).ok();
    let stored = (registry.version() > 0).then(|| read_stored_registry(store, registry))?.ok()?;
    (stored.recovery_epoch() == registry.recovery_epoch()
        && !stored.is_compatible_with(registry)
        && get_key(&stored) == get_key(registry))
    .then_some(stored)
}

fn open_state_store(
    config: &NodeConfig,
    max_open_file_count: usize,
) -> Result<Option<Arc<dyn StateStore>>, NodeError> {
    let directory = config.data_directory.join(state_store::DIRECTORY_NAME);
    let max_bytes = get_state_store_bytes(config);
    if max_bytes == 0 {
        _ = std::fs::remove_dir_all(directory);
        return Ok(None);
    }
    // The cache leaves before a storage node on the same disk refuses blocks.
    let min_free_bytes = 2 * get_disk_reserve_bytes(&config.settings);
    let store = DiskStateStore::open(
        directory,
        StateStoreLimits { max_bytes, min_free_bytes, max_open_file_count },
    )
    .map_err(NodeError::Runtime)?;
    store.mark_on_panic();
    Ok(Some(store))
}

fn open_disk(config: &NodeConfig) -> Result<DirectoryDisk, NodeError> {
    retry_while_busy(|| DirectoryDisk::open(&config.data_directory, &config.added_volumes))
        .map_err(|error| describe_disk_error(config, error))
}

fn describe_disk_error(config: &NodeConfig, error: impl ToString) -> NodeError {
    NodeError::DataDirectory { path: config.data_directory.clone(), reason: error.to_string() }
}
