//! Describes the stalled processes of a compute unit.

use veract_compute::{Stall, StallTracker};
use veract_health::{MAX_STALLS_PER_SHARD, ProcessStall, StallCause};
use veract_protocol::MILLISECOND;

pub(super) fn list_stalled_processes(tracker: &StallTracker) -> Vec<ProcessStall> {
    let describe_stall = |(process, Stall { cause, duration })| {
        let cause = match cause {
            veract_compute::StallCause::Load => StallCause::Load,
            veract_compute::StallCause::Execution => StallCause::Execution,
            veract_compute::StallCause::Delivery => StallCause::Delivery,
        };
        ProcessStall { process, cause, duration_ms: duration / MILLISECOND }
    };
    tracker.list_stalls(MAX_STALLS_PER_SHARD).into_iter().map(describe_stall).collect()
}
