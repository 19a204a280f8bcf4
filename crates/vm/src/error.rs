//! Failures of the host. None is a result: the caller attests nothing.

use veract_protocol::{Hash, ProcessId, Slot};

use crate::ModuleError;

/// Why an entry, query or dry run was not executed. The process is unchanged.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum HostError {
    /// Retry after [`crate::Vm::load_module`].
    #[error("module {0} is not loaded")]
    ModuleNotLoaded(Hash),
    /// Retry with a larger budget, or without one.
    #[error("execution exceeded the node-local fuel budget")]
    BudgetExceeded,
    /// Retry with a larger `max_growth_bytes`.
    #[error("a transaction grew its memory beyond the node-local limit")]
    GrowthExceeded,
    #[error("entry targets process {actual}, expected {expected}")]
    WrongProcess { expected: ProcessId, actual: ProcessId },
    #[error("entry has slot {actual}, expected {expected}")]
    WrongSlot { expected: Slot, actual: Slot },
    #[error("entry at slot {slot} has previous log hash {actual}, expected {expected}")]
    WrongPreviousHash { slot: Slot, expected: Hash, actual: Hash },
    #[error("payload size is {length} bytes, which exceeds the limit of {limit}")]
    PayloadTooLarge { length: usize, limit: usize },
    /// The process was restored from a state that no execution of its module produces.
    #[error("state does not match module {module}: {reason}")]
    InconsistentState { module: Hash, reason: String },
    /// The engine refused a valid module. Only the processes of that module are affected.
    #[error("module {module} cannot be compiled on this host: {reason}")]
    CompilationFailed { module: Hash, reason: String },
    /// The engine or the operating system failed, for example for lack of memory.
    #[error("execution engine failed: {0}")]
    Engine(String),
}

impl From<wasmtime::Error> for HostError {
    fn from(error: wasmtime::Error) -> Self {
        error.downcast().unwrap_or_else(|error| Self::Engine(format!("{error:#}")))
    }
}

/// Why [`crate::Vm::load_module`] failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LoadError {
    /// Every node refuses this module.
    #[error(transparent)]
    Invalid(#[from] ModuleError),
    /// This node could not compile the module.
    #[error(transparent)]
    Host(#[from] HostError),
}
