//! The memory limit that all client connections of a node share.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use crate::error::TransportError;

/// Bytes that a buffer may hold without charge, so that clients that exhaust the budget cannot
/// affect clients with small requests and responses.
const UNCHARGED_BYTES: usize = 64 << 10;

/// Counts the bytes in frames that no handler has taken yet, and in send queues.
pub(crate) struct BufferBudget {
    limit: usize,
    used_bytes: AtomicUsize,
}

impl BufferBudget {
    pub fn new(limit: usize) -> Arc<Self> {
        Arc::new(Self { limit, used_bytes: AtomicUsize::new(0) })
    }

    pub fn get_used_bytes(&self) -> usize {
        self.used_bytes.load(Ordering::Relaxed)
    }

    /// Returns an empty reservation.
    pub fn create_reservation(self: &Arc<Self>) -> Reservation {
        Reservation { budget: Some(self.clone()), charged_bytes: 0 }
    }
}

/// One buffer's share of a [`BufferBudget`], released on drop. The default is unlimited.
#[derive(Default)]
pub(crate) struct Reservation {
    budget: Option<Arc<BufferBudget>>,
    charged_bytes: usize,
}

impl Reservation {
    /// Records that the buffer holds `byte_count` bytes. Fails if it grew beyond the budget.
    pub fn resize(&mut self, byte_count: usize) -> Result<(), TransportError> {
        let Some(budget) = &self.budget else { return Ok(()) };
        let charged_bytes = byte_count.saturating_sub(UNCHARGED_BYTES);
        let previous_bytes = std::mem::replace(&mut self.charged_bytes, charged_bytes);
        if charged_bytes < previous_bytes {
            budget.used_bytes.fetch_sub(previous_bytes - charged_bytes, Ordering::Relaxed);
        } else if charged_bytes > previous_bytes {
            let growth = charged_bytes - previous_bytes;
            if budget.used_bytes.fetch_add(growth, Ordering::Relaxed) + growth > budget.limit {
                return Err(TransportError::BudgetExhausted { limit: budget.limit });
            }
        }
        Ok(())
    }

    /// Records that the buffer shrank to `byte_count` bytes.
    pub fn shrink_to(&mut self, byte_count: usize) {
        self.resize(byte_count).expect("only growth can exceed the budget");
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.shrink_to(0);
    }
}
