//! Signed messages, which a caller keeps for retries.

use pyo3::prelude::*;
use veract_protocol::{ClientMessage, decode, encode};

use crate::failure::{Failure, Result};

/// A message that takes at most one slot, however often it is submitted.
#[pyclass(frozen, module = "veract")]
pub struct SignedMessage(pub ClientMessage);

#[pymethods]
impl SignedMessage {
    /// Decodes the result of `bytes(message)`.
    #[new]
    fn new(data: &[u8]) -> Result<Self> {
        decode(data).map(Self).map_err(Failure::invalid_input)
    }

    #[getter]
    fn message_id(&self) -> String {
        self.0.compute_id().to_string()
    }

    /// The target; for a spawn, the new process.
    #[getter]
    fn process(&self) -> String {
        self.0.target.to_string()
    }

    /// In microseconds since the Unix epoch.
    #[getter]
    fn expires_at(&self) -> u64 {
        self.0.expires_at
    }

    fn __bytes__(&self) -> Vec<u8> {
        encode(&self.0)
    }

    fn __getnewargs__(&self) -> (Vec<u8>,) {
        (encode(&self.0),)
    }

    fn __repr__(&self) -> String {
        format!("SignedMessage(message_id='{}')", self.0.compute_id())
    }
}
