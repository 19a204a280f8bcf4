//! The blocks that a copy lacks, because an operator has accepted the loss of their segments.

use std::collections::BTreeMap;
use std::fmt;

use veract_config::format_lane;
use veract_log_store::LaneLog;
use veract_protocol::{Height, LaneId};

/// The first and last height of each lost range, by the name of its lane.
#[derive(serde::Serialize)]
pub struct LostHeights(BTreeMap<String, Vec<[Height; 2]>>);

impl LostHeights {
    /// Takes each log with the height up to which it is copied.
    pub fn from_logs(logs: impl Iterator<Item = (LaneId, LaneLog, Height)>) -> Self {
        let list_ranges = |(lane, log, height): (LaneId, LaneLog, Height)| {
            let ranges =
                log.get_damaged_ranges().into_iter().filter(|lost| *lost.start() <= height);
            let ranges =
                Vec::from_iter(ranges.map(|lost| [*lost.start(), height.min(*lost.end())]));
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
