//! Write Veract processes in Rust.
//!
//! Implement [`Process`] for the type that holds the state, pass it to [`export_process!`], and
//! build the crate as a `cdylib` for `wasm32-unknown-unknown`. The state is the module's linear
//! memory, so it needs no serialization.
//!
//! ```no_run
//! use veract_guest::{Context, Process, Result, export_process};
//!
//! struct Sum(u64);
//!
//! impl Process for Sum {
//!     fn init(_context: &Context, _payload: &[u8]) -> Result<Self> {
//!         Ok(Self(0))
//!     }
//!
//!     fn handle_message(&mut self, context: &Context, payload: &[u8]) -> Result {
//!         self.0 += str::from_utf8(payload)?.parse::<u64>()?;
//!         context.write_output(self.0.to_string());
//!         Ok(())
//!     }
//! }
//!
//! export_process!(Sum);
//! ```
//!
//! A handler that returns an error or panics traps: the message keeps its slot, every change to
//! the state is rolled back, nothing is sent, and the text appears in the result.

mod abi;
#[cfg(all(feature = "allocator", target_arch = "wasm32"))]
mod allocator;
mod context;
#[cfg(feature = "derive-id")]
mod derive_id;
mod error;
mod ids;
#[doc(hidden)]
pub mod runtime;

pub use context::Context;
#[cfg(feature = "derive-id")]
pub use derive_id::SpawnParameters;
pub use error::{Error, Result};
pub use ids::{ModuleHash, ProcessId, PublicKey, Sender};

/// The state and handlers of a process. Each call is one atomic transaction.
pub trait Process: Sized {
    /// Creates the state in slot 1. [`Context::sender`] is the creator.
    ///
    /// If this traps, the process has no state and every later call traps too.
    fn init(context: &Context, payload: &[u8]) -> Result<Self>;

    /// Handles a message from a client or from a process.
    fn handle_message(&mut self, context: &Context, payload: &[u8]) -> Result;

    /// Handles the timer of [`Context::set_timer`], before any message with a later timestamp.
    fn handle_timer(&mut self, _context: &Context) -> Result {
        Ok(())
    }

    /// Answers a query through [`Context::write_output`]. A query takes no slot.
    fn handle_query(&self, _context: &Context, _payload: &[u8]) -> Result {
        bail!("this process does not handle queries")
    }
}

/// Exports a [`Process`] as the module's entry point. Call it once per module.
#[macro_export]
macro_rules! export_process {
    ($process:ty) => {
        const _: () = {
            // Native builds (unit tests, lints) have no host to link against and export nothing.
            #[cfg_attr(target_arch = "wasm32", unsafe(no_mangle))]
            #[allow(dead_code)]
            extern "C" fn veract_handle(kind: u32, payload_length: usize) {
                static mut STATE: ::core::option::Option<$process> = ::core::option::Option::None;
                let state = &raw mut STATE;
                // SAFETY: a process has one thread and the host never re-enters it, so this is
                // the only reference to `STATE`.
                $crate::runtime::dispatch_call(unsafe { &mut *state }, kind, payload_length);
            }
        };
    };
}
