//! One opaque snapshot per lane of state that was derived from its blocks.

use std::sync::atomic::Ordering;

use borsh::BorshSerialize;
use bytes::Bytes;
use veract_protocol::{Hash, Height, get_encoded_size};

use super::manifest::get_lane_path;
use super::{LaneLog, SharedResources};
use crate::error::{Result, ignore_unreadable};
use crate::files::Format;

const SNAPSHOT_FORMAT: Format = Format { magic: *b"VRCT-SNP", version: 1 };
pub(super) const SNAPSHOT_NAME: &str = "snapshot";

impl LaneLog {
    /// Durably replaces the snapshot with `bytes`, the state after the block at `height`. Blocking.
    pub fn write_snapshot(&self, height: Height, bytes: &[u8]) -> Result<()> {
        self.replace_snapshot(height, bytes)
    }

    /// Like [`Self::write_snapshot`] with the encoding of `value`, which is never whole in memory.
    pub fn write_snapshot_value(&self, height: Height, value: &impl BorshSerialize) -> Result<()> {
        let length = u32::try_from(get_encoded_size(value)).map_err(std::io::Error::other)?;
        self.replace_snapshot(height, (length, value))
    }

    /// `bytes` must encode like a byte vector.
    fn replace_snapshot(&self, height: Height, bytes: impl BorshSerialize) -> Result<()> {
        let _snapshot_guard = self.0.snapshot_lock.lock();
        // No replay could continue it. It was due before an outline replaced the end of the log.
        if self.list_lost_ranges().last().is_some_and(|heights| height < *heights.end()) {
            return Ok(());
        }
        self.write_snapshot_file(height, self.get_root(height)?, bytes)
    }

    /// The caller holds `snapshot_lock`. `bytes` must encode like a byte vector.
    pub(super) fn write_snapshot_file(
        &self,
        height: Height,
        root: Hash,
        bytes: impl BorshSerialize,
    ) -> Result<()> {
        let body = (height, root, bytes);
        // A crash must not leave a snapshot of blocks that were lost in place of a usable one.
        let SharedResources { files, wal, .. } = &*self.0.shared;
        wal.wait_until_durable(files, wal.get_next_position())?;
        let name = get_lane_path(self.0.id, SNAPSHOT_NAME);
        let previous_file = files.disk.open_file(&name);
        files.write_value(&name, SNAPSHOT_FORMAT, body)?;
        self.0.archived.snapshot_height.store(height, Ordering::Relaxed);
        previous_file.into_iter().for_each(|file| files.removed.add_file(file));
        Ok(())
    }

    /// Returns the snapshot and its height, or `None` if it is absent, unreadable, or of blocks that
    /// this log does not hold. Blocking.
    pub fn read_snapshot(&self) -> Result<Option<(Height, Bytes)>> {
        let _snapshot_guard = self.0.snapshot_lock.lock();
        let name = get_lane_path(self.0.id, SNAPSHOT_NAME);
        let files = &self.0.shared.files;
        let bytes = match files.disk.open_file(&name).and_then(|file| file.read_all()) {
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => return Ok(None),
            result => ignore_unreadable(result)?,
        };
        let snapshot: Option<(Height, Hash, Vec<u8>)> =
            files.parse_envelope(&name, SNAPSHOT_FORMAT, &bytes.unwrap_or_default())?;
        let Some((height, root, bytes)) = snapshot else {
            files.damage_counter.record_damage();
            return Ok(None);
        };
        let is_current = height <= self.get_last_height()
            && match self.get_root(height) {
                // No replay could continue it. A lane that has become opaque keeps such a snapshot.
                Err(error) if self.is_accepted_loss(&error) => false,
                own_root => own_root? == root,
            };
        self.0
            .archived
            .snapshot_height
            .store(if is_current { height } else { 0 }, Ordering::Relaxed);
        Ok(is_current.then(|| (height, bytes.into())))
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
        log.write_snapshot_value(0, &value).unwrap();
        assert_eq!(log.read_snapshot().unwrap(), Some((0, encode(&value).into())));
    }
}
