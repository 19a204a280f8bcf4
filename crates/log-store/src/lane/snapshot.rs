//! One snapshot per lane of state that was derived from its blocks: opaque bytes, and files of rows.

use std::sync::atomic::Ordering;

use borsh::BorshSerialize;
use bytes::Bytes;
use veract_protocol::{Hash, Height, LaneId, get_encoded_size};

use super::manifest::get_lane_path;
use super::row_files::RowFileWriter;
use super::{LaneLog, SharedResources};
use crate::error::{Result, StoreError, ignore_unreadable};
use crate::files::{Files, Format};
use crate::rows::RowFiles;

const SNAPSHOT_FORMAT: Format = Format { magic: *b"VRCT-SNP", version: 1 };
/// That of a snapshot with row files, whose ids follow its bytes.
const ROW_SNAPSHOT_FORMAT: Format = Format { version: 2, ..SNAPSHOT_FORMAT };

/// The height, root, bytes and ids of the row files.
type SnapshotBody = (Height, Hash, Vec<u8>, Vec<u64>);

/// The state after the block at `height`.
#[derive(Clone, Default)]
pub struct StoredSnapshot {
    pub height: Height,
    pub bytes: Bytes,
    pub row_files: RowFiles,
}

pub(crate) fn get_snapshot_name(lane: LaneId) -> String {
    get_lane_path(lane, "snapshot")
}

/// Returns `None` if `bytes`, the contents of the snapshot file of `lane`, are damaged.
fn parse_snapshot(files: &Files, lane: LaneId, bytes: &[u8]) -> Result<Option<SnapshotBody>> {
    let name = get_snapshot_name(lane);
    match files.parse_envelope(&name, ROW_SNAPSHOT_FORMAT, bytes) {
        Err(StoreError::UnsupportedVersion { found, .. }) if found == SNAPSHOT_FORMAT.version => {
            let body = files.parse_envelope(&name, SNAPSHOT_FORMAT, bytes)?;
            Ok(body.map(|(height, root, bytes)| (height, root, bytes, Vec::new())))
        }
        result => result,
    }
}

/// Returns the ids of the row files that the snapshot file with `bytes` needs, unless it is damaged.
pub(crate) fn list_snapshot_rows(files: &Files, lane: LaneId, bytes: &[u8]) -> Option<Vec<u64>> {
    parse_snapshot(files, lane, bytes).ok().flatten().map(|body| body.3)
}

impl LaneLog {
    /// Durably replaces the snapshot with `bytes`, the state after the block at `height`. Blocking.
    pub fn write_snapshot(&self, height: Height, bytes: &[u8]) -> Result<()> {
        let _snapshot_guard = self.0.snapshot_lock.lock();
        self.replace_snapshot(height, bytes, &RowFiles::default())
    }

    /// Like [`Self::write_snapshot`] with the encoding of the value that `build_value` returns, which is
    /// never whole in memory, and with the rows that it writes. Returns their files.
    pub fn write_snapshot_value<T: BorshSerialize, E>(
        &self,
        height: Height,
        build_value: impl FnOnce(&mut RowFileWriter) -> Result<T, E>,
        convert_error: impl Fn(StoreError) -> E,
    ) -> Result<RowFiles, E> {
        let _snapshot_guard = self.0.snapshot_lock.lock();
        let mut writer = RowFileWriter::new(self);
        let value = build_value(&mut writer)?;
        let write_files = || {
            let length = u32::try_from(get_encoded_size(&value)).map_err(std::io::Error::other)?;
            let row_files = writer.commit()?;
            self.replace_snapshot(height, (length, &value), &row_files).map(|()| row_files)
        };
        write_files().map_err(convert_error)
    }

    /// The caller holds `snapshot_lock`. `bytes` must encode like a byte vector.
    fn replace_snapshot(
        &self,
        height: Height,
        bytes: impl BorshSerialize,
        row_files: &RowFiles,
    ) -> Result<()> {
        // No replay could continue it. It was due before an outline replaced the end of the log.
        if self.list_lost_ranges().last().is_some_and(|heights| height < *heights.end()) {
            return Ok(());
        }
        self.write_snapshot_file(height, self.get_root(height)?, bytes, row_files)
    }

    /// The caller holds `snapshot_lock`. `bytes` must encode like a byte vector.
    pub(super) fn write_snapshot_file(
        &self,
        height: Height,
        root: Hash,
        bytes: impl BorshSerialize,
        row_files: &RowFiles,
    ) -> Result<()> {
        let body = (height, root, bytes);
        // A crash must not leave a snapshot of blocks that were lost in place of a usable one.
        let SharedResources { files, wal, .. } = &*self.0.shared;
        wal.wait_until_durable(files, wal.get_next_position())?;
        let name = get_snapshot_name(self.0.id);
        let previous_file = files.disk.open_file(&name);
        match Vec::from_iter(row_files.0.iter().map(|file| file.id)) {
            ids if ids.is_empty() => files.write_value(&name, SNAPSHOT_FORMAT, body)?,
            ids => files.write_value(&name, ROW_SNAPSHOT_FORMAT, (body, ids))?,
        }
        self.0.archived.snapshot_height.store(height, Ordering::Relaxed);
        previous_file.into_iter().for_each(|file| files.add_removed_file(file));
        self.remove_other_row_files(row_files)
    }

    /// Returns the height and the bytes of [`Self::read_stored_snapshot`].
    pub fn read_snapshot(&self) -> Result<Option<(Height, Bytes)>> {
        Ok(self.read_stored_snapshot()?.map(|snapshot| (snapshot.height, snapshot.bytes)))
    }

    /// Returns the snapshot, or `None` if it is absent, unreadable, or of blocks that this log does not
    /// hold. Blocking.
    pub fn read_stored_snapshot(&self) -> Result<Option<StoredSnapshot>> {
        let _snapshot_guard = self.0.snapshot_lock.lock();
        let (name, files) = (get_snapshot_name(self.0.id), &self.0.shared.files);
        let bytes = match files.disk.open_file(&name).and_then(|file| file.read_all()) {
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => return Ok(None),
            result => ignore_unreadable(result)?,
        };
        let Some((height, root, bytes, ids)) =
            parse_snapshot(files, self.0.id, &bytes.unwrap_or_default())?
        else {
            files.damage_counter.record_damage();
            return Ok(None);
        };
        let row_files = ignore_unreadable(ids.iter().map(|id| self.open_row_file(*id)).collect())?;
        if row_files.is_none() {
            files.damage_counter.record_damage();
        }
        let is_current = height <= self.get_last_height()
            && match self.get_root(height) {
                // No replay could continue it. A lane that has become opaque keeps such a snapshot.
                Err(error) if self.is_accepted_loss(&error) => false,
                own_root => own_root? == root,
            };
        let snapshot = (row_files.filter(|_| is_current)).map(|files| StoredSnapshot {
            height,
            bytes: bytes.into(),
            row_files: RowFiles(files),
        });
        let height = snapshot.as_ref().map_or(0, |snapshot| snapshot.height);
        self.0.archived.snapshot_height.store(height, Ordering::Relaxed);
        Ok(snapshot)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use veract_protocol::{LaneId, NetworkId, encode};

    use crate::{MemoryDisk, Store, StoreOptions};

    #[test]
    fn value_written_in_parts_reads_as_its_encoding() {
        let store =
            Store::open(Arc::new(MemoryDisk::new(0)), NetworkId([0; 32]), StoreOptions::default())
                .unwrap();
        let (log, value) = (store.open_lane(LaneId(0)), Vec::from_iter(0..100_000_u64));
        log.write_snapshot_value(0, |_| Ok(&value), |error| error).unwrap();
        assert_eq!(log.read_snapshot().unwrap(), Some((0, encode(&value).into())));
    }
}
