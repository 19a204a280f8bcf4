//! The host functions for timers.

use bytes::Bytes;
use veract_protocol::Timestamp;
use veract_protocol::limits::MAX_ATTACHMENT_BYTES;

use super::{
    HostCallResult, NOTHING_WRITTEN, Transaction, check_limit, read_array, read_bytes, write_bytes,
};
use crate::limits::TIMER_FUEL;
use crate::timers::TimerId;

impl Transaction {
    /// A message waits for every due timer, so the wake times in a chain of timers must pass its arrival.
    fn adjust_wake_time(&mut self, wake_time: Timestamp) -> Timestamp {
        self.timers.has_past_wake_time |= (1..self.context.timestamp).contains(&wake_time);
        match self.call.wake_time {
            Some(fired) if (1..=fired).contains(&wake_time) => {
                self.timers.has_moved_timer = true;
                self.context.timestamp.max(fired.saturating_add(1))
            }
            _ => wake_time,
        }
    }

    pub fn read_delay(&mut self, memory: &mut [u8], pointer: u32) -> HostCallResult {
        let written = write_bytes(memory, pointer, &self.context.delay.to_le_bytes())?;
        self.charge_fuel(0);
        Ok(written)
    }

    pub fn set_timer(&mut self, wake_time: Timestamp) -> HostCallResult {
        self.timers.default_wake_time = Some(self.adjust_wake_time(wake_time));
        self.charge_fuel(0);
        NOTHING_WRITTEN
    }

    pub fn start_timer(
        &mut self,
        memory: &mut [u8],
        wake_time: Timestamp,
        pointer: u32,
        length: u32,
        id_pointer: u32,
    ) -> HostCallResult {
        check_limit(length as usize <= MAX_ATTACHMENT_BYTES, "timer payload too large")?;
        check_limit(self.timers.has_capacity(), "too many timers")?;
        let payload = Bytes::copy_from_slice(read_bytes(memory, pointer, length as usize)?);
        let wake_time = self.adjust_wake_time(wake_time.max(1));
        let id = self.timers.start_timer(wake_time, payload);
        self.timers.message_count = self.outbox.len();
        let id_bytes = [id.wake_time, id.sequence].map(u64::to_le_bytes);
        let written = write_bytes(memory, id_pointer, id_bytes.as_flattened())?;
        self.charge_fuel(TIMER_FUEL + length as usize);
        Ok(written)
    }

    pub fn cancel_timer(
        &mut self,
        memory: &mut [u8],
        id_pointer: u32,
        result_pointer: u32,
    ) -> HostCallResult {
        let id = u128::from_le_bytes(read_array(memory, id_pointer)?);
        let id = TimerId { wake_time: id as u64, sequence: (id >> u64::BITS) as u64 };
        let written = write_bytes(memory, result_pointer, &[self.timers.cancel_timer(id).into()])?;
        self.charge_fuel(TIMER_FUEL);
        Ok(written)
    }
}
