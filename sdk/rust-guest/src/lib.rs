//! Write Veract processes in Rust.
//!
//! Implement [`Process`] for the type that holds the state, pass it to [`export_process!`], and
//! build the crate as a `cdylib` for `wasm32-unknown-unknown`. The state is the module's linear
//! memory, so only an upgrade serializes it.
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
mod control;
#[cfg(feature = "derive-id")]
mod derive_id;
mod error;
mod ids;
#[cfg(any(feature = "interface", test))]
#[doc(hidden)]
pub mod interface;
mod replies;
#[doc(hidden)]
pub mod runtime;
#[cfg(any(feature = "serde", test))]
mod state;
#[cfg(test)]
mod testing;
mod timers;
mod upgrade;

pub use context::Context;
#[cfg(feature = "derive-id")]
pub use derive_id::SpawnParameters;
pub use error::{Error, Result};
pub use ids::{ModuleHash, ProcessId, PublicKey, Sender, TimerId};
#[cfg(feature = "serde")]
pub use postcard_derive::Lossless;
pub use replies::{Failure, Reply};
#[cfg(any(feature = "serde", test))]
pub use state::Lossless;
#[cfg(any(feature = "serde", test))]
#[doc(hidden)]
pub use state::{Builder, BuilderQuery};
pub use timers::{Deadline, WakeTime};
pub use upgrade::{StateReader, StateWriter};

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

    /// Handles a timer of [`Context::start_timer`]. If it fails, that timer alone is lost.
    fn handle_timer_message(&mut self, _context: &Context, _payload: &[u8]) -> Result {
        bail!("this process does not implement handle_timer_message")
    }

    /// Handles the reply to [`Context::send_with_failure_reply`] or [`Context::send_request`].
    fn handle_reply(&mut self, _context: &Context, _reply: Reply) -> Result {
        bail!("this process does not implement handle_reply")
    }

    /// Handles the timeout of [`Context::send_request`]. The request may still succeed, and its
    /// reply still arrives, so undo nothing here that the target may yet do.
    fn handle_timeout(&mut self, _context: &Context, _attachment: &[u8]) -> Result {
        Ok(())
    }

    /// Writes the state for the next module's [`Self::migrate`]. Without it, no upgrade succeeds.
    fn export_state(&self, _writer: &mut StateWriter) -> Result {
        bail!("this process does not implement export_state")
    }

    /// Creates the state in an upgrade, instead of [`Self::init`]. `payload` is the upgrade's. If
    /// this fails, the old module and state stay.
    fn migrate(_context: &Context, _reader: &mut StateReader, _payload: &[u8]) -> Result<Self> {
        bail!("this process does not implement migrate")
    }
}

/// Exports a [`Process`] as the module's entry point. Call it once per module.
#[macro_export]
macro_rules! export_process {
    ($process:ty) => {
        const _: () = {
            // The mark without which the network refuses an upgrade to this module.
            #[cfg_attr(target_arch = "wasm32", unsafe(no_mangle))]
            #[allow(dead_code)]
            extern "C" fn veract_lossless() {}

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
