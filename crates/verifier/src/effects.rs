//! What a report says about the timers and events of a replayed slot.

use serde::Serialize;
use veract_protocol::{ExecutionResult, FiredTimer, Status, Timestamp};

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
        let format_bytes = |bytes: &[u8]| {
            String::from_utf8_lossy(&bytes[..bytes.len().min(max_bytes)]).into_owned()
        };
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
