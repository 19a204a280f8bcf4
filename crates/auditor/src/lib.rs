//! The continuous auditor. It runs a [`veract_verifier::Follower`] against a network, keeps its states
//! on disk, submits its proofs and reports its progress. It needs no key, and outlasts any outage.

mod disk_store;
mod publication;
mod service;
mod session;
mod status;
mod writeback;

pub use service::{AuditorError, AuditorOptions, Event, run_auditor};
pub use status::Status;
