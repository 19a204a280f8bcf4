//! Module validation and the deterministic rewrite, specified in `docs/spec/vm.md`.
//!
//! The rewrite only appends types, functions, globals and locals, so every index of the original
//! module stays valid. Encodings that some engine refuses are replaced by equivalent ones.

mod analysis;
mod body;
mod branch_table;
mod error;
mod helper_types;
mod helpers;
pub(crate) mod hook;
mod import_advice;
pub mod limits;
mod locals;
pub(crate) mod node_local;
mod operators;
mod optimizer_cost;
mod profile;
mod sections;
pub(crate) mod tracing;

pub(crate) use analysis::{ModuleInfo, analyze_module};
pub use error::ModuleError;
pub(crate) use error::truncate_text;

/// Export names of a rewritten module. The rewrite drops the guest's other exports.
pub mod exports {
    /// The guest's linear memory.
    pub const MEMORY: &str = "memory";
    /// The guest's entry point: `(kind: i32, payload_length: i32)`.
    pub const HANDLE: &str = "veract_handle";
    /// The guest's start function, if it has one. It runs at the start of the init transaction.
    pub const START: &str = "veract:start";
    /// Mutable `i64` global: the remaining fuel, negative once it is exhausted.
    pub const FUEL: &str = "veract:fuel";
    /// Mutable `i32` global: the remaining stack units, negative after a stack overflow.
    pub const STACK: &str = "veract:stack";
    /// Mutable `i32` global: the page count that `memory.grow` may reach. The module sets it to -1
    /// and traps if the engine refuses a growth within that limit, which is a host failure.
    pub const PAGE_LIMIT: &str = "veract:page_limit";
    /// `(index: i32) -> i64`: the bits of the guest's `index`-th mutable global.
    pub const GET_GLOBAL: &str = "veract:get_global";
    /// `(index: i32, bits: i64)`: sets the guest's `index`-th mutable global.
    pub const SET_GLOBAL: &str = "veract:set_global";
}

/// The engine that a rewritten module is for. Both targets have the same results and fuel.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Target {
    /// Any conforming engine.
    Portable,
    /// This crate's engine: adds a write barrier and a memory size that the host can reduce.
    NodeLocal,
}

/// Checks an upload against the feature allow-list, the guest ABI and the static limits, and its
/// interface description, in time linear in its length and without compiling it.
pub fn validate_module(bytes: &[u8]) -> Result<(), ModuleError> {
    analysis::analyze_with_limit(bytes, limits::MAX_UPLOADED_FUNCTION_COMPILE_COST)?;
    veract_interface::Interface::from_module(bytes)?;
    Ok(())
}

/// Validates `bytes` and returns the portable rewritten module, which gives the same memory,
/// globals, fuel and traps on every conforming engine.
pub fn rewrite_module(bytes: &[u8]) -> Result<Vec<u8>, ModuleError> {
    encode_module(&analyze_module(bytes)?, Target::Portable)
}

pub(crate) use sections::encode_module;
