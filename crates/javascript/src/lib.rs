//! Builds the module of a JavaScript or TypeScript process, without a compiler toolchain.
//!
//! A module is the engine of `sdk/javascript-guest`, with the memory that it has after the program's
//! top-level code, and with the program's source. The build is deterministic, so [`verify_source`] can
//! repeat it.

mod engine;
mod error;
mod file;
mod image;
mod interpreter;
mod program;
mod source;
mod transfer;

pub use error::{Error, Result};
pub use program::{Program, is_source_path};
pub use source::{build_module, build_version_1_module, verify_source};
pub use transfer::{check_state_transfer, needs_transfer_check};
