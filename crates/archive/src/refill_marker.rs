//! The file that exists from an empty disk to the end of its refill, so that a restart continues to discard.

use veract_log_store::{ArchiveDisk, Format, Store};

use crate::error::Result;

const MARKER_FORMAT: Format = Format { magic: *b"VRCT-RFL", version: 1 };
const MARKER_NAME: &str = "archive/refill";

fn has_marker(disk: &ArchiveDisk) -> Result<bool> {
    Ok(disk.read_value::<()>(MARKER_NAME, MARKER_FORMAT)?.is_some())
}

/// Returns whether `store` has no block, or the refill of an earlier process has not ended. Blocking.
pub fn is_disk_new(store: &Store, disk: &ArchiveDisk) -> bool {
    store.list_lane_ids().into_iter().all(|lane| store.open_lane(lane).get_last_height() == 0)
        || has_marker(disk) == Ok(true)
}

/// Blocking.
pub fn write_marker(disk: &ArchiveDisk) -> Result<()> {
    if !has_marker(disk)? {
        disk.write_value(MARKER_NAME, MARKER_FORMAT, ())?;
    }
    Ok(())
}

/// Without a marker it writes nothing, so that no failed volume holds up a start. Blocking.
pub fn remove_marker(disk: &ArchiveDisk) -> Result<()> {
    if has_marker(disk)? {
        disk.disk().remove_file(MARKER_NAME)?;
    }
    Ok(())
}
