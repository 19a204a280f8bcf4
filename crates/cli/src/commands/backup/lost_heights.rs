//! The blocks that a copy lacks, because an operator has accepted the loss of their segments.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::RangeInclusive;

use anyhow::anyhow;
use veract_config::format_lane;
use veract_log_store::{HeightSet, LaneLog, StoreImage};
use veract_protocol::{Height, LaneId};

use crate::failure::{Classify, CommandResult, Failure};

/// Fails if `lane` could not start from `image`, because no snapshot follows its lost blocks.
pub fn check_snapshot(image: &StoreImage, lane: LaneId) -> CommandResult {
    let log = image.store().open_lane(lane);
    if log.can_replay_to(log.get_last_height()).or_unavailable()? {
        return Ok(());
    }
    Err(Failure::check_failed(anyhow!(
        "lane {} has lost segments, and this node has no snapshot after them. Back up one of the \
         lane's validators. If no node validates all such lanes, stop the network and back up every \
         node with --allow-incomplete",
        format_lane(lane)
    )))
}

/// The first and last height of each lost range, by the name of its lane.
#[derive(serde::Serialize)]
pub struct LostHeights(BTreeMap<String, Vec<[Height; 2]>>);

/// Returns the bounds of `ranges` up to `last_height`. Nodes seal at different heights, so only merged
/// ranges are equal on all of them.
fn merge_ranges(ranges: Vec<RangeInclusive<Height>>, last_height: Height) -> Vec<[Height; 2]> {
    let ranges =
        HeightSet::from_iter(ranges).into_iter().filter(|lost| *lost.start() <= last_height);
    ranges.map(|lost| [*lost.start(), last_height.min(*lost.end())]).collect()
}

impl LostHeights {
    /// Takes each log with the height up to which it is copied.
    pub fn from_logs(logs: impl Iterator<Item = (LaneId, LaneLog, Height)>) -> Self {
        let list_ranges = |(lane, log, height): (LaneId, LaneLog, Height)| {
            let ranges = merge_ranges(log.get_damaged_ranges(), height);
            (!ranges.is_empty()).then(|| (format_lane(lane), ranges))
        };
        Self(logs.filter_map(list_ranges).collect())
    }
}

/// Writes a warning on a new line, if any height is lost.
impl fmt::Display for LostHeights {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let ranges = Vec::from_iter(self.0.iter().flat_map(|(lane, ranges)| {
            ranges
                .iter()
                .map(move |[first, last]| format!("lane {lane}, heights {first} to {last}"))
        }));
        if ranges.is_empty() {
            return Ok(());
        }
        write!(
            formatter,
            "\nThis copy lacks segments whose loss was accepted: {}. Keep any earlier backup that \
             holds them: `veract backup --base` with it writes a backup that includes them.",
            ranges.join("; ")
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn adjacent_lost_ranges_are_merged() {
        let ranges = vec![163..=167, 168..=181, 183..=190, 200..=210];
        assert_eq!(merge_ranges(ranges, 185), [[163, 181], [183, 185]]);
    }
}
