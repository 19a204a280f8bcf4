//! Timers. The first byte of a host timer's payload selects its handler.

use std::time::Duration;

use crate::replies::skip_request_id;
use crate::runtime::pass_concatenation;
use crate::{Context, Process, Result, TimerId, abi};

const MESSAGE_TAG: u8 = 0;
pub(crate) const TIMEOUT_TAG: u8 = 1;

/// A fixed point in time, such as the end of an auction. Its timer runs after the messages that
/// arrived before it, and before all later ones. After a pause it can be due at once.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[cfg_attr(feature = "serde", derive(serde::Serialize, serde::Deserialize), serde(transparent))]
pub struct Deadline(u64);

impl Deadline {
    /// `time_us` has the unit and origin of [`Context::timestamp_us`].
    pub const fn from_unix_micros(time_us: u64) -> Self {
        Self(time_us)
    }

    pub const fn as_unix_micros(self) -> u64 {
        self.0
    }
}

/// When a timer fires: at a [`Deadline`], or after a timeout, which is a [`Duration`].
///
/// A timeout counts from the slot in which the handler runs and sends its messages. After a pause,
/// that is long after [`Context::timestamp_us`]. A number could mean either, so it does not compile:
///
/// ```compile_fail,E0277
/// let _ = |context: &veract_guest::Context| context.set_timer(context.timestamp_us + 3_000_000);
/// ```
#[diagnostic::on_unimplemented(
    message = "a timer takes a `Duration` or a `Deadline`, not `{Self}`",
    note = "for a timeout, pass its length: `std::time::Duration::from_micros(timeout_us)`",
    note = "for a fixed time, which can be due at once after a pause, pass `veract_guest::Deadline::from_unix_micros(time_us)`"
)]
pub trait WakeTime {
    fn to_deadline(self, context: &Context) -> Deadline;
}

impl WakeTime for Deadline {
    fn to_deadline(self, _context: &Context) -> Deadline {
        self
    }
}

impl WakeTime for Duration {
    #[inline]
    fn to_deadline(self, context: &Context) -> Deadline {
        // It rounds up, so that no timeout fires early.
        let fraction_us = self.subsec_nanos().div_ceil(1_000).into();
        context
            .compute_wake_time(self.as_secs().saturating_mul(1_000_000).saturating_add(fraction_us))
    }
}

impl Context {
    /// Replaces the process's default timer, which calls [`Process::handle_timer`].
    pub fn set_timer(&self, wake_time: impl WakeTime) {
        // The ABI reserves 0 for clearing the timer.
        abi::set_timer(wake_time.to_deadline(self).0.max(1));
    }

    /// Cancels the default timer, if it is set.
    pub fn clear_timer(&self) {
        abi::set_timer(0);
    }

    /// Calls [`Process::handle_timer_message`] with `payload`, of up to 1,000 bytes, at `wake_time`.
    /// Timers fire in order of wake time, then of their start.
    pub fn start_timer(&self, wake_time: impl WakeTime, payload: impl AsRef<[u8]>) -> TimerId {
        start_tagged_timer(wake_time.to_deadline(self).0, MESSAGE_TAG, payload.as_ref())
    }

    /// Returns the end of a timeout of `timeout_us` that starts in this handler, for a state that stores it.
    pub fn compute_wake_time(&self, timeout_us: u64) -> Deadline {
        let mut delay_us = 0;
        // SAFETY: the host writes the eight bytes of `delay_us`.
        unsafe { abi::read_delay(&mut delay_us) };
        Deadline(self.timestamp_us.saturating_add(delay_us).saturating_add(timeout_us))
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
    let Some((&tag, rest)) = bytes.split_first() else { return process.handle_timer(context) };
    let payload = skip_request_id(tag, rest).ok_or("the timer's payload has an unknown format")?;
    match tag {
        MESSAGE_TAG => process.handle_timer_message(context, payload),
        _ => process.handle_timeout(context, payload),
    }
}
