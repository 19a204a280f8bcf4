//! Deterministic execution of WebAssembly processes. `docs/spec/vm.md` specifies every result.
//!
//! A [`Process`] is a plain value: the state after some slot of a log. A [`Vm`] holds compiled
//! modules and idle instances, and advances processes with [`Vm::apply`] from any number of
//! threads. This crate performs no I/O and reads no clock.

mod arrival_queue;
mod checkpoint_rule;
mod engine;
mod error;
mod host;
mod legacy;
mod memory;
mod packed;
mod process;
mod rewrite;
mod script_source;
mod slot;
mod state;
#[cfg(feature = "testing")]
mod testing;
mod timers;
mod trace;
mod vm;

pub use arrival_queue::is_filler;
pub use engine::{CompileClass, classify_module};
pub use error::{HostError, LoadError};
pub use process::Process;
pub use rewrite::{ModuleError, exports, limits, rewrite_module, validate_module};
pub use slot::{Applied, DryRun};
pub use state::{
    FieldDifference, MAX_STATE_OBJECT_BYTES, MemoryDifference, PatchBase, RestoreError, StateDiff,
    StateManifest, StateObject, StateRestore, is_retired_root, parse_root_position,
    parse_root_upgrades, restore_process,
};
pub use trace::{CallTrace, FailureTrace, Frame, FunctionFuel, Trace};
pub use vm::Vm;
