//! The entries that a page covers.

use std::collections::{BTreeMap, VecDeque};

use veract_packets::LanePosition;
use veract_protocol::{HashedEntry, Height, ProcessId, Timestamp};

use super::slot_code::SlotCode;

/// A page ends with the block, or the slot before a spawn, at which its entries reach this size.
pub const MAX_ENTRY_BYTES: usize = 4 << 20;

/// An entry, and the point after it.
pub type PositionedEntry = (LanePosition, HashedEntry);

pub struct PageEntries {
    pub entries: VecDeque<PositionedEntry>,
    /// The size of `entries`, for [`MAX_ENTRY_BYTES`].
    pub byte_count: usize,
    /// The code of the first spawn of each process whose earlier slots are in `entries`.
    pub spawns: BTreeMap<ProcessId, Option<SlotCode>>,
    /// `entries` are all of the shard up to here.
    pub end: LanePosition,
    pub last_time: Timestamp,
    pub certified_height: Height,
}
