//! Verification from public data and the genesis file alone.
//!
//! A [`Verifier`] reads from an untrusted [`DataSource`]. It replays a process or a cascade, audits
//! the whole network, and writes proof files, which [`verify_file`] checks offline.

mod audit;
mod cascade;
mod channel_order;
mod code_history;
mod cursor;
mod debug;
mod deferred_copies;
mod dispute;
mod effects;
mod error;
mod evidence;
mod execution;
mod parallel;
mod parallel_replay;
mod process;
mod proof;
mod refute;
mod refuted_messages;
mod signed_results;
mod source;
#[cfg(feature = "testing")]
pub mod testing;
mod verifier;
mod watcher;

pub use audit::*;
pub use cascade::{CascadeReport, MAX_CASCADE_MESSAGES, VerifiedMessage};
pub use code_history::CodeHistory;
pub use cursor::{Cursor, HistoryChange, LogDivergence};
pub use debug::DebugReport;
pub use dispute::{Divergence, Investigation, MessageSummary};
pub use effects::{EventReport, Excerpt, SlotEffects, TimerReport};
pub use error::{Error, Result};
pub use evidence::{Evidence, Neighbor};
pub use process::{FalseCheckpoint, Level, ProcessReport, ReplayOptions};
pub use proof::*;
pub use refute::Refutation;
pub use refuted_messages::{RefutedMessage, RefutedMessages, may_be_refuted};
pub use source::{DataSource, LogDetail};
pub use veract_vm::Vm;
pub use verifier::{ProgressCallback, Verifier};
pub use watcher::{Watcher, WatcherUpdate};
