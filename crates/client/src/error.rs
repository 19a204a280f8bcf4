//! Client errors, shaped by what the caller can conclude.

use std::time::Duration;

use veract_protocol::{ClientMessage, Error, Height, LaneId, MessageId, Slot};
use veract_verifier::HistoryChange;

pub type Result<T, E = ClientError> = std::result::Result<T, E>;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ClientError {
    /// The input is invalid. This follows from the input itself, or from fresh reports of a majority
    /// of the storage nodes.
    #[error(transparent)]
    Rejected(Error),
    /// Every node that answered sent data that fails verification.
    #[error("verification failed: {0}")]
    InvalidAnswer(Error),
    /// The log no longer contains what a reader has consumed. A retry fails in the same way.
    #[error(transparent)]
    HistoryChanged(Box<HistoryChange>),
    /// The same for a feed of many processes, whose cursor names blocks.
    #[error(
        "lane {lane} no longer has the block at height {height} that the cursor names: the network \
         was restored from a backup. Discard what was read, and start again without a cursor"
    )]
    LaneHistoryChanged { lane: LaneId, height: Height },
    /// The nodes asked do not have the item. It may exist nevertheless.
    #[error("not found on the storage nodes asked, which does not prove absence: {0}")]
    NotFound(String),
    #[error("no verified answer within {timeout:?}: {cause}")]
    Timeout { timeout: Duration, cause: String },
    /// The message may have a slot. Submitting the same bytes again is safe; signing again is not.
    #[error("outcome of message {message_id} is unknown: {cause}")]
    OutcomeUnknown { message_id: MessageId, cause: String, message: Option<Box<ClientMessage>> },
    /// The message has a slot, and its cascade continues without the client.
    #[error("message {message_id} has slot {slot}, but its settlement is not verified: {cause}")]
    Unsettled {
        message_id: MessageId,
        slot: Slot,
        cause: String,
        message: Option<Box<ClientMessage>>,
    },
}

/// What the caller should conclude from a [`ClientError`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ErrorKind {
    CheckFailed,
    /// A retry fails in the same way.
    InvalidInput,
    /// The outcome is unknown, and a retry may succeed.
    Unavailable,
}

impl From<&veract_verifier::Error> for ErrorKind {
    fn from(error: &veract_verifier::Error) -> Self {
        use veract_verifier::Error::{Compilation, Host, Inconclusive, Invalid, Source};
        match error {
            Invalid(_) | Source(Error::InvalidProof(_) | Error::InvalidSignature(_)) => {
                Self::CheckFailed
            }
            Inconclusive(_) | Host(_) | Compilation(_) | Source(Error::NotFound(_)) => {
                Self::Unavailable
            }
            Source(cause) if cause.is_retryable() => Self::Unavailable,
            Source(_) => Self::InvalidInput,
        }
    }
}

impl ClientError {
    /// Returns the message to submit again, after a call that submitted a single one.
    pub fn get_signed_message(&self) -> Option<&ClientMessage> {
        match self {
            Self::OutcomeUnknown { message, .. } | Self::Unsettled { message, .. } => {
                message.as_deref()
            }
            _ => None,
        }
    }

    pub(crate) fn with_signed_message(mut self, signed: ClientMessage) -> Self {
        if let Self::OutcomeUnknown { message, .. } | Self::Unsettled { message, .. } = &mut self {
            *message = Some(Box::new(signed));
        }
        self
    }

    pub fn kind(&self) -> ErrorKind {
        match self {
            Self::Rejected(_) => ErrorKind::InvalidInput,
            Self::InvalidAnswer(_) | Self::HistoryChanged(_) | Self::LaneHistoryChanged { .. } => {
                ErrorKind::CheckFailed
            }
            Self::NotFound(_)
            | Self::Timeout { .. }
            | Self::OutcomeUnknown { .. }
            | Self::Unsettled { .. } => ErrorKind::Unavailable,
        }
    }
}
