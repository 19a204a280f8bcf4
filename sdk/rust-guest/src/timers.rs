//! Timers with payloads. The first byte of a host timer's payload selects its handler.

use crate::runtime::pass_concatenation;
use crate::{Context, Process, Result, TimerId, abi};

const MESSAGE_TAG: u8 = 0;
pub(crate) const TIMEOUT_TAG: u8 = 1;

impl Context {
    /// Calls [`Process::handle_timer_message`] with `payload`, of up to 1,000 bytes, once
    /// `wake_time_us` is reached. Timers fire in order of wake time, then of their start.
    pub fn start_timer(&self, wake_time_us: u64, payload: impl AsRef<[u8]>) -> TimerId {
        start_tagged_timer(wake_time_us, MESSAGE_TAG, payload.as_ref())
    }

    /// Returns the wake time for a timeout of `timeout_us` on the messages that this handler sends.
    ///
    /// After a pause, those leave long after [`Self::timestamp_us`], so a timeout must not count from that.
    pub fn compute_wake_time(&self, timeout_us: u64) -> u64 {
        let mut delay_us = 0;
        // SAFETY: the host writes the eight bytes of `delay_us`.
        unsafe { abi::read_delay(&mut delay_us) };
        self.timestamp_us.saturating_add(delay_us).saturating_add(timeout_us)
    }

    /// Cancels the timer `id`. Returns false if it has fired or was cancelled before.
    pub fn cancel_timer(&self, id: TimerId) -> bool {
        let mut was_pending = 0;
        // SAFETY: the host reads `id` and writes the one byte of `was_pending`.
        unsafe { abi::cancel_timer(&id.0, &mut was_pending) };
        was_pending != 0
    }
}

// Not inlined, so that its buffer stays out of the caller's stack frame.
#[inline(never)]
pub(crate) fn start_tagged_timer(wake_time_us: u64, tag: u8, payload: &[u8]) -> TimerId {
    let mut id = [0; 16];
    pass_concatenation(&[&[tag], payload], |bytes| {
        // SAFETY: the host reads `bytes` and writes the 16 bytes of `id`.
        unsafe { abi::start_timer(wake_time_us, bytes.as_ptr(), bytes.len(), &mut id) }
    });
    TimerId(id)
}

pub(crate) fn dispatch_timer(
    process: &mut impl Process,
    context: &Context,
    bytes: &[u8],
) -> Result {
    match bytes {
        [] => process.handle_timer(context),
        [TIMEOUT_TAG, attachment @ ..] => process.handle_timeout(context, attachment),
        [_, payload @ ..] => process.handle_timer_message(context, payload),
    }
}
