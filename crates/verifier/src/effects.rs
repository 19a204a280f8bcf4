//! What a report says about the timers and events of a replayed slot.

use std::fmt;

use serde::Serialize;
use veract_protocol::{Bytes, ExecutionResult, FiredTimer, Status, Timestamp};

/// The start of some bytes. Its text replaces invalid UTF-8, and says if it is only the start.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Excerpt {
    pub bytes: Bytes,
    /// The length of the whole.
    pub size: usize,
}

impl Excerpt {
    pub(crate) fn new(bytes: &[u8], max_bytes: usize) -> Self {
        Self {
            bytes: Bytes::copy_from_slice(&bytes[..bytes.len().min(max_bytes)]),
            size: bytes.len(),
        }
    }

    /// Returns the bytes if none were left out.
    pub fn get_whole(&self) -> Option<&[u8]> {
        (self.bytes.len() == self.size).then_some(&self.bytes)
    }

    /// Returns the suffix for a text of the bytes, which is empty if none were left out.
    pub fn format_omission(&self) -> String {
        self.get_whole().map_or_else(|| format!("... ({} bytes)", self.size), |_| String::new())
    }
}

impl fmt::Display for Excerpt {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}{}", String::from_utf8_lossy(&self.bytes), self.format_omission())
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct TimerReport {
    pub wake_time: Timestamp,
    pub status: Status,
    pub output: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct EventReport {
    pub tag: String,
    pub data: String,
}

/// Invalid UTF-8 in outputs and event data is replaced.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct SlotEffects {
    /// The first of `timers` that failed, or else the first.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub timer: Option<TimerReport>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub timers: Vec<TimerReport>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub events: Vec<EventReport>,
}

impl SlotEffects {
    /// Describes `result`, with each output and event cut to `max_bytes`.
    pub(crate) fn new(result: &ExecutionResult, max_bytes: usize) -> Self {
        let format_bytes = |bytes: &[u8]| Excerpt::new(bytes, max_bytes).to_string();
        let report_timer = |FiredTimer { wake_time, outcome, .. }: &FiredTimer| TimerReport {
            wake_time: *wake_time,
            status: outcome.status,
            output: format_bytes(&outcome.output),
        };
        let events = (result.events.iter())
            .map(|event| EventReport { tag: event.tag.clone(), data: format_bytes(&event.data) });
        Self {
            timer: FiredTimer::find_principal(&result.timers).map(report_timer),
            timers: result.timers.iter().map(report_timer).collect(),
            events: events.collect(),
        }
    }
}
