//! Runs transactions on Wasmtime.
//!
//! A process's [`crate::memory::SparseMemory`] is the only authoritative copy of its memory, and an
//! instance is a cache of it. After a call, the chunks that the write barrier marked are copied to
//! the process (commit) or from it (rollback), so the state also serves as the undo log.

mod cards;
mod code_cache;
mod compile_plan;
mod guest_memory;
mod imports;
mod instance;
mod module;
mod pool;
mod stack;
mod view;

pub use compile_plan::{CompileClass, classify_module};
pub use instance::Instance;
pub use module::{CompiledModule, Compiler, Globals};
pub use pool::{InstanceCache, MAX_SMALL_CHUNK_COUNT, Residence, estimate_instance_bytes};
