//! Tells the restart gates that a backup has filled the data directory, until they are all open.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use veract_config::{BackupRecord, ConfigError, remove_file_durably};
use veract_log_store::RESTORE_MARKER_NAME;
use veract_state_machine::Role;
use veract_storage::DiskOrigin;

use crate::Host;

const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Returns the origin of the locked `data_directory`, and lets the store open a complete copy.
pub(crate) fn read_disk_origin(data_directory: &Path) -> Result<DiskOrigin, ConfigError> {
    let marker = data_directory.join(RESTORE_MARKER_NAME);
    if marker.try_exists().map_err(ConfigError::from_io("read", &marker))? {
        BackupRecord::read(data_directory)?;
        remove_file_durably(&marker).map_err(ConfigError::from_io("remove", &marker))?;
    }
    Ok(match BackupRecord::find(data_directory)? {
        None => DiskOrigin::Live,
        Some(_) => match BackupRecord::read_data_loss_override(data_directory)? {
            Some(known_epoch) => DiskOrigin::RestoredWithDataLossOverride { known_epoch },
            None => DiskOrigin::Restored,
        },
    })
}

/// Removes the backup's record from `data_directory` once every log of `host` has caught up. Blocking.
pub(crate) fn remove_record_when_ready<R: Role>(host: Arc<Host<R>>, data_directory: PathBuf) {
    while host.list_lane_reports().iter().any(|report| report.unready_reason.is_some()) {
        std::thread::sleep(POLL_INTERVAL);
    }
    host.set_accepts_offers(true);
    if let Err(error) = BackupRecord::remove(&data_directory) {
        tracing::warn!(%error, "the next start counts this disk as restored again");
    }
}
