//! Payloads of the example processes, shared by the guests and by host-side tools.
//!
//! The encoding is [postcard]: an enum starts with its variant index, integers wider than a byte
//! are LEB128, and byte arrays are written as they are.

#![no_std]

extern crate alloc;

pub mod auction;
pub mod chain;
pub mod escrow;
#[cfg(feature = "guest")]
pub mod guest;
pub mod price_bot;

use alloc::vec::Vec;
use core::fmt;

use postcard_schema::Schema;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// The bytes of a process id.
pub type ProcessBytes = [u8; 24];

/// The memory limit of market and chain processes. Guests derive each other's ids, which cover
/// the limits, so hosts must spawn them with this value.
pub const MEMORY_LIMIT_PAGES: u32 = 4096;
/// The fuel limit of market and chain processes. See [`MEMORY_LIMIT_PAGES`].
pub const FUEL_LIMIT: u64 = 100_000_000;
/// The spawn nonce of auctions and escrow agents. Their init payloads make their ids distinct.
pub const MARKET_SPAWN_NONCE: u64 = 0;

/// The query that returns a market process's encoded status. Text queries return JSON.
pub const STATUS_QUERY: &[u8] = &[0];

/// The binary queries of an escrow agent or price bot. `Status` encodes as [`STATUS_QUERY`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, Schema)]
pub enum StatusQuery {
    Status,
}

/// The code that auctions and escrow agents require of each other.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, Schema)]
pub struct MarketModules {
    /// The hash of the auction module.
    pub auction: [u8; 32],
    /// The hash of the escrow module.
    pub escrow: [u8; 32],
}

/// A payload that is not one encoded value of the expected type.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct DecodeError {
    type_name: &'static str,
    payload_length: usize,
}

impl DecodeError {
    fn new<T>(payload: &[u8]) -> Self {
        Self { type_name: core::any::type_name::<T>(), payload_length: payload.len() }
    }
}

impl fmt::Display for DecodeError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "payload of {} bytes is not a valid {}",
            self.payload_length, self.type_name
        )
    }
}

impl core::error::Error for DecodeError {}

/// Encodes a value of this crate.
pub fn encode_payload<T: Serialize>(value: &T) -> Vec<u8> {
    postcard::to_allocvec(value).expect("encoding into a growable buffer cannot fail")
}

/// Decodes a payload that holds exactly one value.
pub fn decode_payload<T: DeserializeOwned>(payload: &[u8]) -> Result<T, DecodeError> {
    match decode_prefix(payload)? {
        (value, []) => Ok(value),
        _ => Err(DecodeError::new::<T>(payload)),
    }
}

/// Decodes the first value of `payload`, and returns it with the remaining bytes.
pub fn decode_prefix<T: DeserializeOwned>(payload: &[u8]) -> Result<(T, &[u8]), DecodeError> {
    postcard::take_from_bytes(payload).map_err(|_| DecodeError::new::<T>(payload))
}
