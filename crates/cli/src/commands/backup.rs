//! `veract backup`.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::UNIX_EPOCH;

use anyhow::{Context, anyhow};
use veract_config::{
    BackupRecord, NodeConfig, create_directory_durably, read_registry, write_file_durably,
};
use veract_protocol::NetworkId;
use veract_store::{DirectoryDisk, ReadOnlyDisk, StoreError, copy_store};

use crate::failure::{Classify, CommandResult, Failure};
use crate::options::GlobalOptions;

const EXAMPLES: &str = "Examples:
  veract backup --config nodes/storage-0/node.toml --out /backups/monday
  veract backup --config nodes/storage-0/node.toml --out /backups/tuesday --base /backups/monday";

const REGISTRY_CACHE_NAME: &str = "network.registry";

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
}

pub fn run(arguments: Arguments, options: &GlobalOptions) -> CommandResult {
    let Arguments { config, output_directory, base } = arguments;
    let config = NodeConfig::read(&config)?;
    let network_id = read_registry(&config.network_file)?.network_id();
    let data_directory = &config.data_directory;
    let source = ReadOnlyDisk::open(data_directory, &config.added_volumes).or_invalid_input()?;
    if !data_directory.join("wal").try_exists().or_invalid_input()? {
        return Err(Failure::invalid_input(anyhow!(
            "{} holds no store; only storage nodes have data to back up",
            data_directory.display()
        )));
    }
    base.as_deref().map(BackupRecord::read).transpose()?;
    let destination = lock_empty_directories(&output_directory, &[])?;
    if let Some(base) = &base {
        link_segments(base, &output_directory)
            .with_context(|| format!("cannot link to the segments of {}", base.display()))
            .or_invalid_input()?;
    }
    let created_at = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
    let (record, written_bytes) = copy_node_data(
        (source, data_directory),
        (destination, &output_directory),
        network_id,
        created_at,
    )?;
    let mut result = serde_json::json!(record);
    result["directory"] = output_directory.to_string_lossy().into();
    result["written_bytes"] = written_bytes.into();
    options.output.print_result(&result, || {
        format!(
            "Wrote {written_bytes} bytes to {}: {record}.\nA backup holds no key; keep a copy of {}.",
            output_directory.display(),
            config.key_file.display()
        )
    });
    Ok(())
}

/// Creates and locks directories that hold no data yet.
pub(super) fn lock_empty_directories(
    directory: &Path,
    added_volumes: &[PathBuf],
) -> CommandResult<DirectoryDisk> {
    for path in added_volumes.iter().map(PathBuf::as_path).chain([directory]) {
        let mut entries = fs::read_dir(path).into_iter().flatten().flatten();
        if entries
            .any(|entry| !matches!(entry.file_name().to_str(), Some("store.lock" | "lost+found")))
        {
            return Err(Failure::invalid_input(anyhow!(
                "{} is not empty and is never overwritten; stop any node that uses it, and move it away",
                path.display()
            )));
        }
    }
    DirectoryDisk::open(directory, added_volumes).or_invalid_input()
}

/// Copies a store and its cached registry, then writes the record that marks the copy complete.
/// Each disk comes with its data directory. Returns the record and the number of bytes written.
pub(super) fn copy_node_data(
    (source, source_directory): (ReadOnlyDisk, &Path),
    (destination, directory): (DirectoryDisk, &Path),
    network_id: NetworkId,
    created_at: u64,
) -> CommandResult<(BackupRecord, u64)> {
    // Read first, so that it holds no change that the copied control lane lacks.
    let registry_cache = fs::read(source_directory.join(REGISTRY_CACHE_NAME)).ok();
    let destination = Arc::new(destination);
    let summary =
        copy_store(Arc::new(source), destination.clone(), network_id).map_err(|error| {
            let classify = match error {
                StoreError::DamagedSource { .. } => Failure::check_failed,
                StoreError::WrongNetwork { .. } | StoreError::UnsupportedVersion { .. } => {
                    Failure::invalid_input
                }
                _ => Failure::unavailable,
            };
            classify(anyhow!(
                "cannot copy {} to {}, which is incomplete and can be deleted: {error}",
                source_directory.display(),
                directory.display()
            ))
        })?;
    if let Some(bytes) = registry_cache {
        write_file_durably(&directory.join(REGISTRY_CACHE_NAME), &bytes).or_unavailable()?;
    }
    let record = BackupRecord::new(network_id, created_at, summary.heights);
    record.write(directory)?;
    Ok((record, summary.written_bytes))
}

/// Durably links each segment of `base` into `directory`.
fn link_segments(base: &Path, directory: &Path) -> std::io::Result<()> {
    for lane in fs::read_dir(base)? {
        let relative_path = Path::new(&lane?.file_name()).join("segments");
        let Ok(segments) = fs::read_dir(base.join(&relative_path)) else { continue };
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
