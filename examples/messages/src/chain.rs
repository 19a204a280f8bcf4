//! Payloads of the chain process.
//!
//! The init payload is the 32-byte hash of the chain module. A message is the remaining route: a
//! concatenation of encoded [`Hop`] values.

use serde::{Deserialize, Serialize};

/// A chain process with the same creator, in about 5 bytes instead of the 24 of its id.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hop {
    pub shard: u16,
    /// The nonce that the process was spawned with.
    pub nonce: u64,
}
