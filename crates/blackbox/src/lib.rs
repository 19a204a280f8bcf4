//! A black-box fault test, written from the documented promises and the public API.
//!
//! [`load`] drives a network and records a [`History`], [`collect`] adds the final logs, and
//! [`check`] compares the two. [`local`] injects seeded faults into a local cluster, and
//! [`dishonest`] runs nodes that deviate from the protocol.

pub mod check;
pub mod collect;
pub mod dishonest;
pub mod history;
pub mod load;
pub mod local;
pub mod report;
pub mod run;
pub mod workload;

pub use history::History;

/// The generator behind every seeded choice.
pub(crate) type Random = rand::rngs::Xoshiro256PlusPlus;
