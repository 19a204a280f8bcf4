//! Limits that are part of the protocol.

use std::io;

use borsh::BorshDeserialize;

use crate::{Error, Result, SECOND};

pub const MAX_PAYLOAD_BYTES: usize = 1 << 20;
pub const MAX_OUTPUT_BYTES: usize = 1 << 20;
pub const MAX_MODULE_BYTES: usize = 8 << 20;
/// From this many modules on, only the administrator and admitted keys upload. Each is a registry
/// record, and a published fraud proof holds all records.
pub const MAX_MODULE_COUNT: usize = 100_000;
/// Nodes in one network, removed ones included.
pub const MAX_NODE_COUNT: usize = 20_000;
/// Data lanes in one network.
pub const MAX_LANE_COUNT: u16 = 1_024;
/// 1 GiB in WebAssembly pages of 64 KiB.
pub const MAX_MEMORY_PAGES: u32 = 16_384;
pub const MAX_FUEL_PER_MESSAGE: u64 = 20_000_000_000;
/// Sends and spawns in one call of a guest's handler.
pub const MAX_SENDS_PER_MESSAGE: usize = 4_096;
/// Total payload bytes sent in one call of a guest's handler.
pub const MAX_OUTBOX_BYTES: usize = 16 << 20;
/// The attachment of a reply request, or the payload of a timer.
pub const MAX_ATTACHMENT_BYTES: usize = 1 << 10;
/// Timers that fire in one slot.
pub const MAX_TIMERS_PER_SLOT: usize = 1_024;
/// Events of one call of a guest's handler.
pub const MAX_EVENTS_PER_CALL: usize = 1_024;
/// Timers stop firing at `MAX_EVENTS_PER_CALL`, which the last timer and the message may each add.
pub const MAX_EVENTS_PER_SLOT: usize = 3 * MAX_EVENTS_PER_CALL;
/// Leaves under one signature, records in one block, or items in one request.
pub const MAX_BATCH_ITEMS: usize = 4_096;
/// Messages of one escalation among which a lane leader looks for admissible ones.
pub const MAX_ESCALATION_BATCH_ITEMS: usize = 1_024;
/// Size at which senders close a batch. The last item may exceed it.
pub const TARGET_BATCH_BYTES: usize = 2 << 20;
pub const MAX_PROPOSAL_BYTES: usize = 12 << 20;
/// A module or published fraud proof.
pub const MAX_BLOB_BYTES: usize = 24 << 20;
pub const MAX_FRAME_BYTES: usize = 32 << 20;
/// The answer to a dry run, which leaves room for the header of its frame.
pub const MAX_ANSWER_BYTES: usize = MAX_FRAME_BYTES - 1_024;
/// Largest distance between an entry's timestamp and the time of its block.
pub const MAX_TIMESTAMP_SKEW: u64 = 2 * SECOND;
/// Longest time from a block to the expiry of a client message in it.
pub const MAX_TTL: u64 = 600 * SECOND;
/// The validity period that clients give a message unless told otherwise.
pub const DEFAULT_TTL: u64 = 60 * SECOND;

/// Refuses `value` if it is above `limit`; `name` describes the quantity in the error.
pub fn check_limit<T: PartialOrd + TryInto<u64>>(name: &str, value: T, limit: T) -> Result<()> {
    if value <= limit {
        return Ok(());
    }
    let [value, limit] = [value, limit].map(|number| number.try_into().unwrap_or(u64::MAX));
    Err(Error::LimitExceeded { name: name.to_owned(), value, limit })
}

/// Decodes a list of at most `MAX_COUNT` items, for items that take many times their encoded size.
pub fn deserialize_list<const MAX_COUNT: usize, T: BorshDeserialize>(
    reader: &mut impl io::Read,
) -> io::Result<Vec<T>> {
    let count = u32::deserialize_reader(reader)? as usize;
    check_limit("list length", count, MAX_COUNT).map_err(io::Error::other)?;
    (0..count).map(|_| T::deserialize_reader(reader)).collect()
}
