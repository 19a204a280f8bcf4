//! Whether a store can take more blocks, and if not, why.

use crate::disk::VolumeStatus;

/// The state of a store's disks at its last maintenance call.
#[derive(Clone, Debug, Default, PartialEq, Eq, serde::Serialize)]
pub struct StoreHealth {
    /// The data directory, then the added volumes.
    pub volumes: Vec<VolumeStatus>,
    /// Blocks with records are refused while the data directory has less free space than this.
    pub reserve_bytes: u64,
    /// Why the last maintenance call failed, if it did.
    pub maintenance_error: Option<String>,
    /// Whether blocks with records are refused because sealing fails or is too far behind.
    pub is_sealing_stalled: bool,
}

impl StoreHealth {
    /// Returns the cause and the remedy if the store refuses blocks or has a failed volume.
    pub fn describe_problem(&self) -> Option<String> {
        let VolumeStatus { path, available_bytes, .. } = self.volumes.first()?;
        if *available_bytes < self.reserve_bytes {
            return Some(format!(
                "the disk of {path} is full: {} MiB are free, below the reserve of {} MiB; free \
                 space, or move segments to an added volume",
                available_bytes >> 20,
                self.reserve_bytes >> 20
            ));
        }
        if self.is_sealing_stalled {
            let cause =
                self.maintenance_error.as_deref().unwrap_or("the disk is slower than the load");
            return Some(format!("new blocks are refused until sealing in {path} works: {cause}"));
        }
        self.volumes.iter().find_map(|VolumeStatus { path, error, .. }| {
            Some(format!(
                "volume {path} takes no writes: {}; repair or replace it",
                error.as_ref()?
            ))
        })
    }

    /// Estimates the time until the volumes that take writes reach the reserve, if they are filling.
    pub fn estimate_seconds_until_full(&self) -> Option<u64> {
        let volumes = self.volumes.iter().filter(|volume| volume.error.is_none());
        let usable_bytes: u64 = (volumes.clone())
            .map(|volume| volume.available_bytes.saturating_sub(self.reserve_bytes))
            .fold(0, u64::saturating_add);
        usable_bytes.checked_div(volumes.map(|volume| volume.fill_bytes_per_second).sum())
    }
}
