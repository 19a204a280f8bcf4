//! `veract backup`.

mod archived_blocks;
mod base;
mod checkpoints;
mod completeness;
mod former_lanes;
mod lost_heights;
mod node_files;

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, anyhow};
use veract_client::Client;
use veract_config::{
    BackupRecord, ConfigError, NodeConfig, create_directory_durably, write_registry_file,
};
use veract_log_store::{
    CopySummary, DirectoryDisk, Disk, ReadOnlyDisk, StoreError, StoreImage,
    copy_store_with_optional_lanes,
};
use veract_node::REFILL_MARKER_NAME;
use veract_protocol::{LaneId, NetworkId, PublicKey, Registry};

use self::archived_blocks::BlockFetcher;
use self::base::read_base_ends;
use self::checkpoints::{FetchedCheckpoints, fetch_checkpoints};
use self::completeness::Requirements;
use self::former_lanes::list_unreplicated_lanes;
pub(super) use self::lost_heights::LostHeights;
use self::lost_heights::check_snapshot;
pub(super) use self::node_files::read_node_registry;
use self::node_files::{find_node_key, read_cached_updates};
use crate::failure::{Classify, CommandResult, Failure};
use crate::options::GlobalOptions;

const EXAMPLES: &str = "Examples:
  veract backup --config nodes/storage-0/node.toml --out /backups/monday
  veract backup --config nodes/storage-0/node.toml --out /backups/tuesday --base /backups/monday";

pub(super) const REGISTRY_CACHE_NAME: &str = "network.registry";
/// It outlasts an election.
const NETWORK_TIMEOUT: Duration = Duration::from_secs(10);

/// Copy the data of a running or stopped storage node on this machine
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    /// The storage node's configuration
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// A new or empty directory
    #[arg(long = "out", value_name = "DIRECTORY")]
    output_directory: PathBuf,
    /// An earlier backup of this node on the same file system, whose segments are shared as hard links
    #[arg(long, value_name = "DIRECTORY")]
    base: Option<PathBuf>,
    /// Copy a node that lacks blocks of the network, such as the survivor of a loss
    #[arg(long)]
    allow_incomplete: bool,
}

pub fn run(arguments: Arguments, options: &GlobalOptions) -> CommandResult {
    let Arguments { config, output_directory, base, allow_incomplete } = arguments;
    let config = NodeConfig::read(&config)?;
    let registry = read_node_registry(&config)?;
    let (network_id, data_directory) = (registry.network_id(), &config.data_directory);
    let source = ReadOnlyDisk::open(data_directory, &config.added_volumes).or_invalid_input()?;
    if !data_directory.join("wal").try_exists().or_invalid_input()? {
        return Err(Failure::invalid_input(anyhow!(
            "{} holds no store; only storage nodes have data to back up",
            data_directory.display()
        )));
    }
    let base_ends = base.as_deref().map(|base| read_base_ends(base, &registry)).transpose()?;
    let destination = lock_empty_directories(&output_directory, &[])?;
    let created_at = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
    let source: Arc<dyn Disk> = Arc::new(source);
    let requirements = match allow_incomplete {
        true => None,
        false => Some(Requirements::wait_until_met(&config, &source, &registry)?),
    };
    let unreplicated_lanes = match &requirements {
        Some(requirements) => requirements.unreplicated_lanes.clone(),
        None => list_unreplicated_lanes(&config, &source, &registry, |_| None)?,
    };
    let registry_cache = read_cached_updates(&config, allow_incomplete)?;
    if let Some(base) = &base {
        link_segments(base, &output_directory)
            .with_context(|| format!("cannot link to the segments of {}", base.display()))
            .or_invalid_input()?;
    }

    let destination: Arc<dyn Disk> = Arc::new(destination);
    let mut fetcher = BlockFetcher::new(&registry);
    let CopySummary { mut heights, written_bytes } = copy_store_with_optional_lanes(
        source,
        destination.clone(),
        network_id,
        &unreplicated_lanes,
        &mut |lane, heights| fetcher.fetch_blocks(lane, heights),
    )
    .map_err(|error| describe_copy_error(error, data_directory, &output_directory))?;
    let image = open_image(destination.clone(), &output_directory, network_id)?;
    let check_copy = || {
        requirements.iter().try_for_each(|requirements| requirements.check_image(&image))?;
        let lanes = heights.keys().filter(|lane| !unreplicated_lanes.contains(lane));
        lanes.filter(|_| !allow_incomplete).try_for_each(|lane| check_snapshot(&image, *lane))?;
        base_ends.iter().flatten().try_for_each(|end| end.check_image(&image))
    };
    check_copy().map_err(|Failure { kind, error }| {
        let directory = output_directory.display();
        Failure {
            kind,
            error: error.context(format!("{directory} is no backup and can be deleted")),
        }
    })?;
    // A node keeps the old blocks of a lane that it has left.
    heights.retain(|lane, _| !unreplicated_lanes.contains(lane));
    let is_current = requirements.is_some_and(|requirements| requirements.is_confirmed());
    let lanes = registry.parameters().lanes().filter(|lane| heights.contains_key(lane));
    let checkpoints = match is_current {
        true => fetch_checkpoints(destination, &image, &registry, lanes)?,
        false => FetchedCheckpoints::default(),
    };
    let written_bytes = written_bytes + checkpoints.written_bytes;
    if !registry_cache.is_empty() {
        write_registry_file(&output_directory.join(REGISTRY_CACHE_NAME), &registry_cache)
            .or_unavailable()?;
    }
    if let Some(key) = find_node_key(&config)? {
        BackupRecord::write_node_key(&output_directory, &key)?;
    }
    let logs =
        heights.iter().map(|(lane, height)| (*lane, image.store().open_lane(*lane), *height));
    let lost_heights = LostHeights::from_logs(logs);
    let record = BackupRecord::new(network_id, created_at, heights);
    record.write(&output_directory)?;

    let mut result = serde_json::json!(record);
    result["directory"] = output_directory.to_string_lossy().into();
    result["written_bytes"] = written_bytes.into();
    result["is_current"] = is_current.into();
    result["has_all_checkpoints"] = checkpoints.is_complete.into();
    result["lost_heights"] = serde_json::json!(lost_heights);
    options.output.print_result(&result, || {
        let note = match is_current {
            true if checkpoints.is_complete => "",
            true => "\nA storage node did not answer, so it may lack checkpoints.",
            false => "\nIt was not compared with the network, so other nodes may hold later blocks.",
        };
        format!(
            "Wrote {written_bytes} bytes to {}: {record}.{note}{lost_heights}\nA backup holds no key; keep a copy of {}.",
            output_directory.display(),
            config.key_file.display()
        )
    });
    Ok(())
}

/// Returns a client that gives up soon, because the network may be down. It needs a runtime.
pub(super) fn create_client(registry: Registry) -> Client {
    Client::new(registry).with_timeout(NETWORK_TIMEOUT)
}

/// Returns the Raft logs and data lanes of the network of `registry`.
pub(super) fn list_all_lanes(registry: &Registry) -> Vec<LaneId> {
    let parameters = registry.parameters();
    let cuts = parameters.has_cuts().then_some(LaneId::CUTS);
    parameters.lanes().chain(cuts).chain([LaneId::CONTROL]).collect()
}

/// Returns the lanes that the storage node with `key` must hold. Those of an unlisted key are unknown.
pub(super) fn list_node_lanes(registry: &Registry, key: &PublicKey) -> Option<Vec<LaneId>> {
    let (node, mut lanes) = (registry.find_node_by_key(key)?, list_all_lanes(registry));
    lanes.retain(|lane| {
        registry.parameters().has_cuts()
            || *lane == LaneId::CONTROL
            || registry.get_replicas(*lane).contains(&node.id)
    });
    Some(lanes)
}

/// Opens the store on `disk`, whose data directory is `directory`, without changing it.
pub(super) fn open_image(
    disk: Arc<dyn Disk>,
    directory: &Path,
    network_id: NetworkId,
) -> CommandResult<StoreImage> {
    StoreImage::open(disk, network_id).map_err(|error| {
        classify_error(&error, anyhow!("cannot read {}: {error}", directory.display()))
    })
}

/// Opens the backup in `directory`, and checks that it holds what its record says.
pub(super) fn open_backup(
    directory: &Path,
    network_id: NetworkId,
) -> CommandResult<(BackupRecord, StoreImage)> {
    let (record, name) = (BackupRecord::read(directory)?, directory.display());
    if record.network_id != network_id {
        let error =
            anyhow!("the backup {name} is of network {}, not of {network_id}", record.network_id);
        return Err(Failure::invalid_input(error));
    }
    let disk = ReadOnlyDisk::open(directory, &[]).or_invalid_input()?;
    let image = open_image(Arc::new(disk), directory, network_id)?;
    let found = BackupRecord::new(network_id, record.created_at, image.list_heights());
    if record.heights.iter().any(|(lane, height)| found.heights.get(lane).unwrap_or(&0) != height) {
        return Err(Failure::check_failed(anyhow!(
            "the backup {name} is damaged: it should hold {record}, and holds {found}"
        )));
    }
    Ok((record, image))
}

pub(super) fn describe_copy_error(error: StoreError, source: &Path, destination: &Path) -> Failure {
    let (source, destination) = (source.display(), destination.display());
    let description = anyhow!(
        "cannot copy {source} to {destination}, which is incomplete and can be deleted: {error}"
    );
    classify_error(&error, description)
}

fn classify_error(error: &StoreError, description: anyhow::Error) -> Failure {
    match error {
        StoreError::DamagedSource { .. } | StoreError::Corrupt { .. } => {
            Failure::check_failed(description)
        }
        StoreError::WrongNetwork { .. } | StoreError::UnsupportedVersion { .. } => {
            Failure::invalid_input(description)
        }
        _ => Failure::unavailable(description),
    }
}

/// Creates and locks directories that hold no data yet.
pub(super) fn lock_empty_directories(
    directory: &Path,
    added_volumes: &[PathBuf],
) -> CommandResult<DirectoryDisk> {
    for path in added_volumes.iter().map(PathBuf::as_path).chain([directory]) {
        let entries: Vec<fs::DirEntry> = match fs::read_dir(path).and_then(Iterator::collect) {
            Err(error) if is_absent_directory(&error) => continue,
            result => result.map_err(ConfigError::from_io("read", path))?,
        };
        if entries.iter().any(|entry| {
            !matches!(
                entry.file_name().to_str(),
                Some("store.lock" | "lost+found" | REFILL_MARKER_NAME)
            )
        }) {
            return Err(Failure::invalid_input(anyhow!(
                "{} is not empty and is never overwritten; stop any node that uses it, and move it away",
                path.display()
            )));
        }
    }
    DirectoryDisk::open(directory, added_volumes).or_invalid_input()
}

/// Durably links each segment of `base` into `directory`.
fn link_segments(base: &Path, directory: &Path) -> std::io::Result<()> {
    for lane in fs::read_dir(base)? {
        let relative_path = Path::new(&lane?.file_name()).join("segments");
        let segments = match fs::read_dir(base.join(&relative_path)) {
            Err(error) if is_absent_directory(&error) => continue,
            result => result?,
        };
        let segment_directory = directory.join(relative_path);
        create_directory_durably(&segment_directory)?;
        for segment in segments {
            let segment = segment?;
            fs::hard_link(segment.path(), segment_directory.join(segment.file_name()))?;
        }
        fs::File::open(&segment_directory)?.sync_all()?;
    }
    Ok(())
}

fn is_absent_directory(error: &std::io::Error) -> bool {
    matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory)
}
