//! Failure replies, and requests with a timeout.
//!
//! The host repeats an attachment in its reply, so a sender keeps no table of open requests. The
//! SDK's first byte of an attachment says whether the id of a timeout timer follows. A request that a
//! JavaScript module awaited before an upgrade also has its own id there.

use std::fmt;

use crate::runtime::pass_concatenation;
use crate::timers::{TIMEOUT_TAG, start_tagged_timer};
use crate::{Context, Process, ProcessId, Result, TimerId, abi};

const WITHOUT_TIMER: u8 = 0;
const WITH_TIMER: u8 = 1;
/// In the first byte of an attachment or of a timer's payload: a request id precedes the user's bytes.
const AWAITED_FLAG: u8 = 2;
const REQUEST_ID_BYTES: usize = 7;

/// Why a message had no effect.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[non_exhaustive]
pub enum Failure {
    /// The handler returned an error or panicked. The output holds its text.
    Aborted,
    Trapped,
    OutOfFuel,
    StackOverflow,
    LimitExceeded,
    /// No process has the target's id.
    NotSpawned,
    AlreadySpawned,
    ModuleMissing,
    /// This process is not the target's controller.
    Unauthorized,
    NotUpgradable,
    Retired,
}

impl Failure {
    /// Returns `None` for a success.
    fn from_status(status: u8) -> Option<Self> {
        use Failure::*;
        const FAILURES: [Failure; 11] = [
            Aborted,
            Trapped,
            OutOfFuel,
            StackOverflow,
            LimitExceeded,
            NotSpawned,
            AlreadySpawned,
            ModuleMissing,
            Unauthorized,
            NotUpgradable,
            Retired,
        ];
        Some(*FAILURES.get(usize::from(status.checked_sub(1)?)).unwrap_or(&Trapped))
    }
}

impl fmt::Display for Failure {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Debug::fmt(self, formatter)
    }
}

/// The outcome of a message that this process sent. The network produces it, exactly once, so no
/// process can forge one. [`Context::sender`] is the message's target.
#[derive(Debug, Clone, Copy)]
#[non_exhaustive]
pub struct Reply<'a> {
    /// The attachment of the request.
    pub attachment: &'a [u8],
    /// `None` if the message succeeded.
    pub failure: Option<Failure>,
    /// What the target's handler output, or the text of its failure.
    pub output: &'a [u8],
    /// Whether `output` is empty because the memory has no room for it. Up to 1,000 bytes always fit.
    pub is_output_omitted: bool,
    /// Whether the timeout has fired.
    pub is_late: bool,
}

impl Context {
    /// Like [`Self::send_message`], and calls [`Process::handle_reply`] with `attachment`, of up to
    /// 1,000 bytes, if the message fails or finds no process.
    pub fn send_with_failure_reply(
        &self,
        target: impl Into<ProcessId>,
        payload: impl AsRef<[u8]>,
        attachment: impl AsRef<[u8]>,
    ) {
        self.send_message(target, payload);
        self.request_failure_reply(attachment);
    }

    /// Like [`Self::send_message`], and calls [`Process::handle_reply`] with the outcome, whatever it
    /// is. If that takes `timeout_us` or longer, [`Process::handle_timeout`] is called first.
    pub fn send_request(
        &self,
        target: impl Into<ProcessId>,
        payload: impl AsRef<[u8]>,
        attachment: impl AsRef<[u8]>,
        timeout_us: u64,
    ) {
        self.send_message(target, payload);
        self.request_reply(attachment, timeout_us);
    }

    /// Gives the last message, spawn or upgrade of this handler the reply of [`Self::send_with_failure_reply`].
    pub fn request_failure_reply(&self, attachment: impl AsRef<[u8]>) {
        call_request_reply(true, &[&[WITHOUT_TIMER], attachment.as_ref()]);
    }

    /// Gives the last message, spawn or upgrade of this handler the reply of [`Self::send_request`].
    pub fn request_reply(&self, attachment: impl AsRef<[u8]>, timeout_us: u64) {
        // After a pause, the host postpones the timer that directly precedes a request for a reply.
        let (attachment, deadline_us) =
            (attachment.as_ref(), self.timestamp_us.saturating_add(timeout_us));
        let timer = start_tagged_timer(deadline_us, TIMEOUT_TAG, attachment);
        call_request_reply(false, &[&[WITH_TIMER], &timer.0[..], attachment]);
    }
}

// Not inlined, so that its buffer stays out of the caller's stack frame.
#[inline(never)]
fn call_request_reply(is_failure_only: bool, parts: &[&[u8]]) {
    pass_concatenation(parts, |bytes| {
        // SAFETY: the host only reads the range, which is live for the call.
        unsafe { abi::request_reply(is_failure_only.into(), bytes.as_ptr(), bytes.len()) }
    })
}

/// Returns the user's part of `bytes`, or `None` if no SDK writes `tag`.
pub(crate) fn skip_request_id(tag: u8, bytes: &[u8]) -> Option<&[u8]> {
    match tag & !WITH_TIMER {
        0 => Some(bytes),
        AWAITED_FLAG => bytes.get(REQUEST_ID_BYTES..),
        _ => None,
    }
}

fn decode_reply<'a>(
    context: &Context,
    payload: &'a [u8],
    is_output_omitted: bool,
) -> Option<Reply<'a>> {
    let (status, rest) = payload.split_first()?;
    let (length, rest) = rest.split_first_chunk()?;
    let (attachment, output) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
    let (&tag, rest) = attachment.split_first()?;
    let (rest, is_late) = match tag & WITH_TIMER {
        WITHOUT_TIMER => (rest, false),
        _ => {
            let (timer, rest) = rest.split_first_chunk()?;
            (rest, !context.cancel_timer(TimerId(*timer)))
        }
    };
    let attachment = skip_request_id(tag, rest)?;
    let (failure, output) =
        (Failure::from_status(*status), if is_output_omitted { &[] } else { output });
    Some(Reply { attachment, failure, output, is_output_omitted, is_late })
}

// Not inlined, so that it adds nothing to the stack frame of an ordinary message.
#[inline(never)]
pub(crate) fn dispatch_reply(
    process: &mut impl Process,
    context: &Context,
    payload: &[u8],
    is_truncated: bool,
) -> Result {
    let reply = decode_reply(context, payload, is_truncated)
        .ok_or("the reply's attachment has an unknown format")?;
    process.handle_reply(context, reply)
}
