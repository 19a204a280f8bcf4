//! Requests that wait for the next entry of a log, so that subscribers need not poll.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use veract_packets::{MAX_SLOT_WAIT, Response};
use veract_protocol::{Error, HashedBlock, ProcessId, Result, Slot, ensure};
use veract_state_machine::Instant;

use crate::{Context, step::Caller};

/// Waits that a lane starts within one [`MAX_SLOT_WAIT`].
const MAX_WAIT_COUNT: usize = 65_536;

/// The awaited process and slot, and a number that makes the key unique.
type WaiterKey = (ProcessId, Slot, u64);

#[derive(Default)]
pub struct SlotWaiters {
    callers: BTreeMap<WaiterKey, Caller>,
    /// Earliest first. It includes the waits that have been answered.
    deadlines: VecDeque<(Instant, WaiterKey)>,
    added_count: u64,
}

impl SlotWaiters {
    /// `slot` is beyond the last entry of `process` in the log, uncommitted blocks included.
    pub fn add_waiter(
        &mut self,
        now: Instant,
        caller: Caller,
        process: ProcessId,
        slot: Slot,
    ) -> Result<()> {
        ensure!(
            self.deadlines.len() < MAX_WAIT_COUNT,
            Overloaded,
            "{MAX_WAIT_COUNT} requests wait for a slot"
        );
        self.added_count += 1;
        let key = (process, slot, self.added_count);
        self.callers.insert(key, caller);
        self.deadlines.push_back((now + MAX_SLOT_WAIT, key));
        Ok(())
    }

    pub fn is_empty(&self) -> bool {
        self.callers.is_empty()
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        self.deadlines.front().filter(|_| !self.is_empty()).map(|(deadline, _)| *deadline)
    }

    /// Answers the waiters whose slots are in the newly committed `blocks`, or whose time is up.
    pub fn answer_waiters(&mut self, context: &mut Context, blocks: &[Arc<HashedBlock>]) {
        let mut entries = blocks.iter().flat_map(|block| block.entries());
        while !self.callers.is_empty()
            && let Some(entry) = entries.next()
        {
            let keys = (entry.process(), entry.slot, 0)..=(entry.process(), entry.slot, u64::MAX);
            for (_, caller) in self.callers.extract_if(keys, |_, _| true) {
                caller.send_response(context, Ok(Response::Done));
            }
        }
        while let Some((_, key)) =
            self.deadlines.pop_front_if(|(deadline, _)| *deadline <= context.now)
        {
            if let Some(caller) = self.callers.remove(&key) {
                caller.send_response(context, Err(Error::NotFound(format!("slot {}", key.1))));
            }
        }
    }
}
