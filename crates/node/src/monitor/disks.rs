//! What a storage node reports about its disks.

use veract_health::{Disks, Volume};
use veract_store::{Store, VolumeStatus};

pub(super) fn observe_disks(store: &Store) -> Disks {
    let health = store.get_health();
    let convert_volume = |volume: VolumeStatus| Volume {
        total_bytes: volume.total_bytes,
        available_bytes: volume.available_bytes,
        seconds_until_full: (volume.available_bytes.saturating_sub(health.reserve_bytes))
            .checked_div(volume.fill_bytes_per_second),
        error: volume.error,
    };
    Disks {
        volumes: health.volumes.into_iter().map(convert_volume).collect(),
        reserve_bytes: health.reserve_bytes,
        is_sealing_stalled: health.is_sealing_stalled,
        maintenance_error: health.maintenance_error,
    }
}
