//! The early checkpoints of small processes, which bound the replay after a restart.
//!
//! `checkpoint_slots` suits one busy process. Thousands of quieter ones would each be replayed
//! from that far back. See journal/decisions/pauses.md.

use veract_protocol::{SECOND, Timestamp};

use crate::process::HostRecord;

/// A process has at most one early checkpoint in each period.
const PERIOD: u64 = 10 * SECOND;
/// Limits the state that early checkpoints store to 128 bytes per slot.
const MIN_SLOTS_PER_PAGE: u64 = 512;

/// Whether the slot of `record`, whose predecessor has `previous_timestamp`, is an early checkpoint.
pub(crate) fn is_early_checkpoint(
    record: &HostRecord,
    previous_timestamp: Timestamp,
    page_count: u32,
) -> bool {
    if record.slot - record.checkpoint_slot < MIN_SLOTS_PER_PAGE * u64::from(page_count.max(1)) {
        return false;
    }
    // The offset keeps the periods of different processes from starting together.
    let offset = u32::from_le_bytes(record.process.0.as_chunks().0[5]);
    let get_period = |timestamp| (u128::from(timestamp) + u128::from(offset)) / u128::from(PERIOD);
    get_period(record.timestamp) > get_period(previous_timestamp)
}

#[cfg(test)]
mod tests {
    use veract_protocol::{NetworkId, ProcessId};

    use super::*;
    use crate::Process;

    #[test]
    fn early_checkpoint_needs_a_new_period_and_enough_slots_per_page() {
        let mut process = ProcessId([0; 24]);
        process.0[20] = 7;
        let initial = Process::new(NetworkId([0; 32]), 1, process).record;
        let start = 3 * PERIOD - 7;
        for (slot, previous_timestamp, timestamp, page_count, expected) in [
            (612, start - 1, start, 1, true),
            (612, start - 1, start, 0, true),
            (611, start - 1, start, 0, false),
            (1_123, start - 1, start, 2, false),
            (1_124, 0, u64::MAX, 2, true),
            (9_000, start, start + PERIOD - 1, 1, false),
        ] {
            let record = HostRecord { slot, checkpoint_slot: 100, timestamp, ..initial };
            assert_eq!(is_early_checkpoint(&record, previous_timestamp, page_count), expected);
        }
    }
}
