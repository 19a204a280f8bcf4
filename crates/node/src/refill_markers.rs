//! Remembers across restarts whether a storage node has fetched its checkpoints for its present disks.
//!
//! Each volume gets an empty file at that point, so a volume that was replaced lacks it.

use std::fs::File;
use std::io::ErrorKind;
use std::path::PathBuf;

use veract_config::{NodeConfig, remove_file_durably};

pub const REFILL_MARKER_NAME: &str = "objects.refilled";

fn list_marker_paths(config: &NodeConfig) -> impl Iterator<Item = PathBuf> {
    let volumes = std::iter::once(&config.data_directory).chain(&config.added_volumes);
    volumes.map(|volume| volume.join(REFILL_MARKER_NAME))
}

/// A marker that cannot be read counts as missing, which only repeats the refill.
pub(crate) fn has_refill_markers(config: &NodeConfig) -> bool {
    list_marker_paths(config).all(|path| path.exists())
}

pub(crate) fn write_refill_markers(config: &NodeConfig) {
    for path in list_marker_paths(config) {
        if let Err(error) = File::create(&path) {
            tracing::warn!(?path, %error, "the next start waits for the checkpoints again");
        }
    }
}

/// Makes [`has_refill_markers`] false, because the disk has lost data.
pub(crate) fn remove_refill_marker(config: &NodeConfig) {
    let path = config.data_directory.join(REFILL_MARKER_NAME);
    if let Err(error) = remove_file_durably(&path)
        && error.kind() != ErrorKind::NotFound
    {
        tracing::warn!(?path, %error, "the next start does not wait for missing checkpoints");
    }
}
