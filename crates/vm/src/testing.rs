//! Host failures on demand, for simulations.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use crate::{HostError, Vm};

/// Bit `n` is set if the transaction after the next `n` fails.
#[derive(Default)]
pub(crate) struct FailureMask(AtomicU64);

impl FailureMask {
    /// Consumes the bit of one transaction.
    pub fn check_transaction(&self) -> Result<(), HostError> {
        match self.0.fetch_update(Relaxed, Relaxed, |mask| (mask != 0).then_some(mask >> 1)) {
            Ok(mask) if mask & 1 == 1 => Err(HostError::Engine("injected failure".to_owned())),
            _ => Ok(()),
        }
    }
}

impl Vm {
    /// Fails those of the next 64 transactions whose bit in `mask` is set, lowest bit first.
    pub fn inject_failures(&self, mask: u64) {
        self.failure_mask.0.store(mask, Relaxed);
    }
}
