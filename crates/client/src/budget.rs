//! Bounds the memory that unsettled cascades hold, whatever guests output and nodes send.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use veract_protocol::{Error, Result};
use veract_verifier::ExportLimits;

/// The memory that guests and other nodes can make a client use.
#[derive(Clone, Copy, Debug)]
pub struct ClientLimits {
    /// Encoded bytes of pushed packets. Beyond it they are dropped, and the results are pulled.
    pub max_pushed_bytes: usize,
    /// Encoded bytes of pulled results. It is separate, so that a scheduler cannot exhaust it.
    pub max_pulled_bytes: usize,
    /// The memory of a process that [`crate::Requester::run_verifier`] replays.
    pub max_process_memory_bytes: usize,
    /// The bounds of a bundle or fraud proof that the client builds.
    pub export: ExportLimits,
}

impl Default for ClientLimits {
    fn default() -> Self {
        Self {
            max_pushed_bytes: 1 << 30,
            max_pulled_bytes: 512 << 20,
            max_process_memory_bytes: usize::MAX,
            export: ExportLimits::default(),
        }
    }
}

/// Returns its bytes to the budget when it is dropped.
pub(crate) type Reservation = OwnedSemaphorePermit;

#[derive(Clone)]
pub(crate) struct MemoryBudget {
    available: Arc<Semaphore>,
    total_bytes: usize,
}

impl MemoryBudget {
    pub fn new(byte_count: usize) -> Self {
        Self { available: Arc::new(Semaphore::new(byte_count)), total_bytes: byte_count }
    }

    pub fn is_half_used(&self) -> bool {
        self.available.available_permits() < self.total_bytes / 2
    }

    /// Reserves `byte_count` bytes, which is at most the size of a frame.
    pub fn reserve_bytes(&self, byte_count: usize) -> Result<Reservation> {
        let reservation = self.available.clone().try_acquire_many_owned(byte_count as u32);
        reservation.map_err(|_| {
            Error::Overloaded(format!("the client's memory budget lacks {byte_count} bytes"))
        })
    }
}
