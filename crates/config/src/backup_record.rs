//! `backup.toml`, which describes a backup or a restored data directory and marks it complete.
//!
//! A restored node keeps it until it has passed its restart gates.

use std::collections::BTreeMap;
use std::fmt;
use std::path::Path;

use serde::{Deserialize, Serialize};
use veract_protocol::{Height, LaneId, NetworkId, PublicKey, RecoveryEpoch};

use crate::file::{WriteMode, check_version, read_toml, write_file, write_toml};
use crate::{ConfigError, Result, format_lane};

const BACKUP_RECORD_VERSION: u32 = 1;
const FILE_NAME: &str = "backup.toml";
const DATA_LOSS_OVERRIDE_VERSION: u32 = 1;
/// Present once an operator has accepted the loss of the blocks after the backup.
const DATA_LOSS_OVERRIDE_FILE_NAME: &str = "backup.accepted";
/// The public key of the node that was copied. Backups of earlier releases lack it.
const NODE_FILE_NAME: &str = "backup.node";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BackupRecord {
    version: u32,
    pub network_id: NetworkId,
    /// Seconds since the Unix epoch. The backup holds everything that the node had stored by then.
    pub created_at: u64,
    /// The height of the last block of each lane that the backup covers. In a restored directory,
    /// these are the lanes of all backups from which it was filled.
    pub heights: BTreeMap<String, Height>,
}

/// Earlier releases wrote an empty file, which reads as the default.
#[derive(Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct DataLossOverride {
    version: u32,
    known_epoch: RecoveryEpoch,
}

impl Default for DataLossOverride {
    fn default() -> Self {
        Self { version: DATA_LOSS_OVERRIDE_VERSION, known_epoch: 0 }
    }
}

impl BackupRecord {
    pub fn new(network_id: NetworkId, created_at: u64, heights: BTreeMap<LaneId, Height>) -> Self {
        let heights =
            heights.into_iter().map(|(lane, height)| (format_lane(lane), height)).collect();
        Self { version: BACKUP_RECORD_VERSION, network_id, created_at, heights }
    }

    pub fn get_height(&self, lane: LaneId) -> Option<Height> {
        self.heights.get(&format_lane(lane)).copied()
    }

    pub fn read(directory: &Path) -> Result<Self> {
        let path = directory.join(FILE_NAME);
        if path.try_exists().is_ok_and(|exists| !exists) {
            return Err(ConfigError::IncompleteBackup(directory.to_owned()));
        }
        let record: Self = read_toml(&path)?;
        check_version(&path, record.version, BACKUP_RECORD_VERSION)?;
        Ok(record)
    }

    /// Like [`Self::read`], and returns `None` if `directory` has no record.
    pub fn find(directory: &Path) -> Result<Option<Self>> {
        match Self::read(directory) {
            Err(ConfigError::IncompleteBackup(_)) => Ok(None),
            result => result.map(Some),
        }
    }

    pub fn write_node_key(directory: &Path, key: &PublicKey) -> Result<()> {
        write_file(
            &directory.join(NODE_FILE_NAME),
            format!("{key}\n").as_bytes(),
            WriteMode::Create,
        )
    }

    pub fn read_node_key(directory: &Path) -> Result<Option<PublicKey>> {
        let path = directory.join(NODE_FILE_NAME);
        let text = match std::fs::read_to_string(&path) {
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => return Ok(None),
            result => result.map_err(ConfigError::from_io("read", &path))?,
        };
        text.trim().parse().map(Some).map_err(|error| ConfigError::invalid_file(&path, error))
    }

    /// Records in the restored `directory` that the blocks after the backup may be lost.
    /// `known_epoch` is that of the last recovery so far. An earlier data loss override is kept.
    pub fn write_data_loss_override(directory: &Path, known_epoch: RecoveryEpoch) -> Result<()> {
        if let Ok(Some(_)) = Self::read_data_loss_override(directory) {
            return Ok(());
        }
        let comment = "Written by `veract network accept-data-loss`.";
        let data_loss_override =
            DataLossOverride { version: DATA_LOSS_OVERRIDE_VERSION, known_epoch };
        write_toml(
            &directory.join(DATA_LOSS_OVERRIDE_FILE_NAME),
            comment,
            &data_loss_override,
            WriteMode::Replace,
        )
    }

    /// Returns the `known_epoch` of [`Self::write_data_loss_override`], or `None` without a data loss override.
    pub fn read_data_loss_override(directory: &Path) -> Result<Option<RecoveryEpoch>> {
        let path = directory.join(DATA_LOSS_OVERRIDE_FILE_NAME);
        if !path.try_exists().map_err(ConfigError::from_io("read", &path))? {
            return Ok(None);
        }
        let data_loss_override: DataLossOverride = read_toml(&path)?;
        check_version(&path, data_loss_override.version, DATA_LOSS_OVERRIDE_VERSION)?;
        Ok(Some(data_loss_override.known_epoch))
    }

    pub fn write(&self, directory: &Path) -> Result<()> {
        let comment = "Backup of a Veract storage node. See `veract restore --help`.";
        write_toml(&directory.join(FILE_NAME), comment, self, WriteMode::Create)
    }

    /// Removes the record and its data loss override.
    pub fn remove(directory: &Path) -> Result<()> {
        for path in [FILE_NAME, DATA_LOSS_OVERRIDE_FILE_NAME].map(|name| directory.join(name)) {
            match crate::remove_file_durably(&path) {
                Err(error) if error.kind() == std::io::ErrorKind::NotFound => {}
                result => result.map_err(ConfigError::from_io("remove", &path))?,
            }
        }
        Ok(())
    }
}

impl fmt::Display for BackupRecord {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let time = std::time::UNIX_EPOCH
            + std::time::Duration::from_secs(self.created_at.min(u32::MAX.into()));
        let block_count = self.heights.values().fold(0, |sum, height| height.saturating_add(sum));
        write!(
            formatter,
            "{block_count} blocks of {} lanes as of {}",
            self.heights.len(),
            humantime::format_rfc3339_seconds(time)
        )
    }
}
