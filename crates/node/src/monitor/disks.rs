//! What a storage node reports about its disks.

use veract_health::{Disks, Volume};
use veract_log_store::{DirectoryDisk, Store, VolumeStatus, WriteTimes};

pub(super) fn observe_disks(store: &Store, disk: &DirectoryDisk) -> Disks {
    let health = store.get_health();
    let convert_volume = |(volume, times): (VolumeStatus, WriteTimes)| Volume {
        total_bytes: volume.total_bytes,
        available_bytes: volume.available_bytes,
        seconds_until_full: (volume.available_bytes.saturating_sub(health.reserve_bytes))
            .checked_div(volume.fill_bytes_per_second),
        error: volume.error,
        pending_write_ms: times.pending.as_millis() as u64,
        sync_ms: times.sync.as_millis() as u64,
    };
    Disks {
        volumes: health
            .volumes
            .into_iter()
            .zip(disk.list_write_times())
            .map(convert_volume)
            .collect(),
        reserve_bytes: health.reserve_bytes,
        is_sealing_stalled: health.is_sealing_stalled,
        maintenance_error: health.maintenance_error,
    }
}
