//! Releases a slot that an output rule holds although its messages are already being scheduled.
//!
//! A threshold of members then executed it before the rule applied. This member meets it later, or
//! again after a restart.

use veract_protocol::{SECOND, Slot};
use veract_vm::Applied;

use super::{
    ExecutionEvent, Executor, ProcessKey,
    record::{Activity, Hold},
};
use crate::channel_positions::{count_scheduled, list_first_positions};

/// A message may still be in flight, and a replica may lag, so the check is repeated at doubling intervals.
const CHECK_COUNT: usize = 8;
const CHECK_INTERVAL: u64 = 3 * SECOND;

impl Executor {
    /// Asks storage whether a message of `applied`, the held slot of the process `key`, is scheduled.
    pub(super) fn check_held_output(&self, key: ProcessKey, applied: &Applied) {
        let (source, slot) = (applied.result.process, applied.result.slot);
        let first_sequences = list_first_positions(&applied.deliveries);
        self.io.start_task(async move |io| {
            let mut check_count = 0;
            while check_count < CHECK_COUNT {
                match count_scheduled(&io, &first_sequences, CHECK_INTERVAL).await {
                    Ok(0) => check_count += 1,
                    Ok(_) => return io.emit_event(ExecutionEvent::OutputScheduled(key, slot)),
                    Err(error) => tracing::debug!(%source, slot, %error, "channel poll failed"),
                }
                io.sleep(CHECK_INTERVAL << check_count.saturating_sub(2)).await;
            }
        });
    }

    pub(super) fn release_scheduled_output(&mut self, key: ProcessKey, slot: Slot) {
        let Some(record) = self.records.get_mut(key) else { return };
        record.scheduled_slot = slot.max(record.scheduled_slot);
        if record.activity == Activity::Held(Hold::Output) && record.next_slot <= slot {
            self.release_process(key);
        }
    }
}
