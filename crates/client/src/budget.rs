//! Bounds the memory that unsettled cascades hold, whatever guests output and nodes send.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use veract_protocol::{Error, Result};

/// Encoded bytes of pushed packets. Beyond it they are dropped, and the results are pulled.
pub(crate) const PUSH_BUDGET_BYTES: usize = 1 << 30;
/// Encoded bytes of pulled results. It is separate, so that a scheduler cannot exhaust it.
pub(crate) const PULL_BUDGET_BYTES: usize = 512 << 20;

/// Returns its bytes to the budget when it is dropped.
pub(crate) type Reservation = OwnedSemaphorePermit;

#[derive(Clone)]
pub(crate) struct MemoryBudget(Arc<Semaphore>);

impl MemoryBudget {
    pub fn new(byte_count: usize) -> Self {
        Self(Arc::new(Semaphore::new(byte_count)))
    }

    /// Reserves `byte_count` bytes, which is at most the size of a frame.
    pub fn reserve_bytes(&self, byte_count: usize) -> Result<Reservation> {
        let reservation = self.0.clone().try_acquire_many_owned(byte_count as u32);
        reservation.map_err(|_| {
            Error::Overloaded(format!("the client's memory budget lacks {byte_count} bytes"))
        })
    }
}
