//! Types, canonical encoding, signatures, proofs and admission rules.
//!
//! This crate performs no I/O. Nodes, clients and verifiers all check data with it.

pub mod admission;
mod assignment;
mod attestation;
mod backoff;
mod block;
mod body;
mod certificate;
mod checkpoint;
mod compact;
mod cut;
mod encoding;
mod entry;
mod error;
mod execution;
mod feed;
mod genesis;
mod hash;
mod id;
mod key;
mod lane_ranges;
mod lane_share;
pub mod limits;
mod log_page;
pub mod merkle;
mod message;
mod moving_average;
mod object_patch;
mod origin;
mod payload;
pub mod policy;
mod prefetch;
mod premise;
mod proposal;
mod random;
mod record;
mod registry;
mod report;
mod signature_cache;
mod signed;
mod spawn;
mod term;
#[cfg(feature = "testing")]
pub mod testing;
mod validation;
pub mod work;
mod zip215;

pub use assignment::*;
pub use attestation::*;
pub use backoff::Backoff;
pub use block::*;
pub use body::*;
pub use bytes::Bytes;
pub use certificate::*;
pub use checkpoint::*;
pub use compact::CompactEntry;
pub use cut::*;
pub use encoding::{decode, encode, get_encoded_size};
pub use entry::*;
pub use error::*;
pub use execution::*;
pub use feed::*;
pub use genesis::*;
pub use hash::*;
pub use id::*;
pub use key::*;
pub use lane_ranges::*;
pub use lane_share::LaneShare;
pub use log_page::*;
pub use message::*;
pub use moving_average::compute_moving_average;
pub use object_patch::*;
pub use origin::*;
pub use payload::Payload;
pub use prefetch::prefetch_value;
pub use premise::*;
pub use proposal::*;
pub use random::*;
pub use record::*;
pub use registry::*;
pub use report::*;
pub use signature_cache::HAS_SIGNATURE_CACHE;
pub use signed::*;
pub use spawn::*;
pub use term::*;
pub use validation::*;

/// Version of every hashed, signed and transmitted format. The network id and all signatures cover it.
pub const PROTOCOL_VERSION: u8 = 1;

/// Version of the module rewrite, fuel schedule, guest ABI and state layout. Version 2 only adds
/// to version 1, so a spawn or state that needs no addition has its version 1 encoding.
pub const VM_VERSION: u8 = 2;
