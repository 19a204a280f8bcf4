//! Errors, which become the exceptions of `veract.errors`.

use std::fmt::Display;

use pyo3::prelude::*;
use veract_client::{ClientError, ErrorKind};
use veract_protocol::{ClientMessage, Slot};

use crate::message::SignedMessage;
use crate::thread_exit::run_without_collector;

pub type Result<T> = std::result::Result<T, Failure>;

pub struct Failure {
    class_name: &'static str,
    text: String,
    message: Option<Box<ClientMessage>>,
    slot: Option<Slot>,
}

impl Failure {
    pub fn new(kind: ErrorKind, cause: impl Display) -> Self {
        let class_name = match kind {
            ErrorKind::CheckFailed => "VerificationError",
            ErrorKind::InvalidInput => "InvalidInputError",
            ErrorKind::Unavailable => "UnavailableError",
        };
        Self { class_name, text: cause.to_string(), message: None, slot: None }
    }

    pub fn invalid_input(cause: impl Display) -> Self {
        Self::new(ErrorKind::InvalidInput, cause)
    }

    pub fn with_message(self, message: ClientMessage) -> Self {
        Self { message: Some(Box::new(message)), ..self }
    }

    pub fn into_exception(self, py: Python<'_>) -> PyResult<Bound<'_, PyAny>> {
        run_without_collector(py, || self.build_exception(py))
    }

    fn build_exception(self, py: Python<'_>) -> PyResult<Bound<'_, PyAny>> {
        let exception = py.import("veract.errors")?.call_method1(self.class_name, (self.text,))?;
        if let Some(message) = self.message {
            exception.setattr("signed_message", SignedMessage(*message))?;
        }
        self.slot.map(|slot| exception.setattr("slot", slot)).transpose()?;
        Ok(exception)
    }
}

impl From<ClientError> for Failure {
    fn from(error: ClientError) -> Self {
        let base = Self::new(error.kind(), &error);
        let (class_name, slot) = match error {
            ClientError::HistoryChanged(_) | ClientError::LaneHistoryChanged { .. } => {
                ("HistoryChangedError", None)
            }
            ClientError::NotFound(_) => ("NotFoundError", None),
            ClientError::OutcomeUnknown { .. } => ("OutcomeUnknownError", None),
            ClientError::Unsettled { slot, .. } => ("OutcomeUnknownError", Some(slot)),
            _ => (base.class_name, None),
        };
        let message = error.get_signed_message().cloned().map(Box::new);
        Self { class_name, slot, message, ..base }
    }
}

impl From<veract_verifier::Error> for Failure {
    fn from(error: veract_verifier::Error) -> Self {
        Self::new(ErrorKind::from(&error), error)
    }
}

impl From<Failure> for PyErr {
    fn from(failure: Failure) -> Self {
        Python::attach(|py| failure.into_exception(py).map_or_else(|error| error, Self::from_value))
    }
}
