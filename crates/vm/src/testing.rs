//! Host failures on demand, for simulations.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use veract_protocol::Hash;

use crate::{HostError, Vm};

#[derive(Default)]
pub(crate) struct InjectedFailures {
    /// Bit `n` is set if the transaction after the next `n` fails.
    transaction_mask: AtomicU64,
    transaction_count: AtomicU64,
    refused_module: Mutex<Option<Hash>>,
}

impl InjectedFailures {
    pub fn check_compilation(&self, module: Hash) -> Result<(), HostError> {
        if *self.refused_module.lock() == Some(module) {
            let reason = "injected failure".to_owned();
            return Err(HostError::CompilationFailed { module, reason });
        }
        Ok(())
    }

    /// Consumes the bit of one transaction.
    pub fn check_transaction(&self) -> Result<(), HostError> {
        self.transaction_count.fetch_add(1, Relaxed);
        match self
            .transaction_mask
            .fetch_update(Relaxed, Relaxed, |mask| (mask != 0).then_some(mask >> 1))
        {
            Ok(mask) if mask & 1 == 1 => Err(HostError::Engine("injected failure".to_owned())),
            _ => Ok(()),
        }
    }
}

impl Vm {
    /// Fails those of the next 64 transactions whose bit in `mask` is set, lowest bit first.
    pub fn inject_failures(&self, mask: u64) {
        self.injected_failures.transaction_mask.store(mask, Relaxed);
    }

    /// Returns the number of transactions since the last call.
    pub fn take_transaction_count(&self) -> u64 {
        self.injected_failures.transaction_count.swap(0, Relaxed)
    }

    /// Makes the engine refuse `module`, and accept the one that it refused before.
    pub fn inject_compilation_failure(&self, module: Option<Hash>) {
        *self.injected_failures.refused_module.lock() = module;
        module.inspect(|module| self.unload_module(*module));
    }
}
