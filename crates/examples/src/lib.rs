//! The built example modules, and host-side set-up and invariant checks for them.
//!
//! This crate performs no I/O, so the demo, the benchmarks and the simulator all use it.

pub mod chain;
pub mod market;
mod modules;
mod spawn;

pub use modules::*;
pub use spawn::PlannedSpawn;
pub use veract_example_messages as messages;
