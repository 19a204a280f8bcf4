//! The contents of `Cursor::data`.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use veract_protocol::{
    Bytes, Cursor, Height, LaneId, ProcessId, ShardId, Slot, Timestamp, decode, encode,
};

const FORMAT_VERSION: u8 = 1;
/// Messages wait for the block of a record, so fragments are small. Each takes a commit, so they
/// grow once an update has [`TARGET_FRAGMENT_COUNT`] of them.
const MIN_FRAGMENT_BYTES: usize = 48 << 10;
const MAX_FRAGMENT_BYTES: usize = 512 << 10;
const TARGET_FRAGMENT_COUNT: usize = 24;
/// The records of one unit beyond this size are not read.
pub const MAX_CURSOR_BYTES: usize = 256 << 20;

/// What remains to be done for a process. A lower value demands more of a recovering unit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum PendingWork {
    /// Outboxes from this slot on may be unscheduled, and a timer may be pending.
    Replay(Slot),
    /// Every outbox is scheduled, and a timer with this wake time is pending.
    Wake(Timestamp),
}

/// States that, apart from `pending_work_items`, the outbox of every entry up to `height` is scheduled,
/// and that no process whose log ends at or below `height` has a pending timer.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ShardCursor {
    pub height: Height,
    pub pending_work_items: BTreeMap<ProcessId, PendingWork>,
}

/// The changes to one unit's cursors in one lane.
#[derive(Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct CursorUpdate {
    pub heights: BTreeMap<ShardId, Height>,
    /// `None` removes the pending work.
    pub changes: Vec<(ProcessId, Option<PendingWork>)>,
}

/// Identifies a record in the series that starts with a full cursor.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SeriesPosition {
    pub series: u64,
    pub index: u32,
}

/// One record: all or part of an encoded [`CursorUpdate`].
#[derive(BorshSerialize, BorshDeserialize)]
struct Fragment {
    version: u8,
    position: SeriesPosition,
    is_last: bool,
    bytes: Bytes,
}

impl CursorUpdate {
    /// Returns the records of this update from `position` on, and advances `position` past them.
    pub fn to_records(&self, lane: LaneId, position: &mut SeriesPosition) -> Vec<Cursor> {
        let (mut remaining, mut records) = (Bytes::from(encode(self)), Vec::new());
        let fragment_bytes = (remaining.len().div_ceil(TARGET_FRAGMENT_COUNT))
            .clamp(MIN_FRAGMENT_BYTES, MAX_FRAGMENT_BYTES);
        while !remaining.is_empty() {
            let bytes = remaining.split_to(remaining.len().min(fragment_bytes));
            let fragment = Fragment {
                version: FORMAT_VERSION,
                position: *position,
                is_last: remaining.is_empty(),
                bytes,
            };
            records.push(Cursor {
                lane,
                is_full: position.index == 0,
                data: encode(&fragment).into(),
            });
            position.index += 1;
        }
        records
    }
}

/// Folds one unit's records, in log order, into its cursors.
///
/// It applies only whole updates in an unbroken series, so a repeated, late or unreadable record
/// leaves cursors that the unit did state at some time.
#[derive(Default)]
pub struct CursorReader {
    pub shards: BTreeMap<ShardId, ShardCursor>,
    /// The height of the block with the last record.
    pub last_height: Height,
    expected: Option<SeriesPosition>,
    pub(super) partial_update: Vec<u8>,
}

impl CursorReader {
    pub fn add_record(&mut self, record: &Cursor) {
        let Ok(Fragment { version: FORMAT_VERSION, position, is_last, bytes }) =
            decode(&record.data)
        else {
            return;
        };
        if position.index == 0
            && self.expected.is_none_or(|expected| expected.series != position.series)
        {
            *self = Self::default();
        } else if self.expected != Some(position) {
            return;
        }
        self.expected =
            position.index.checked_add(1).map(|index| SeriesPosition { index, ..position });
        if self.partial_update.len() + bytes.len() > MAX_CURSOR_BYTES {
            (self.expected, self.partial_update) = (None, Vec::new());
            return;
        }
        self.partial_update.extend_from_slice(&bytes);
        if is_last {
            match decode(&std::mem::take(&mut self.partial_update)) {
                Ok(update) => self.apply_update(update),
                Err(_) => self.expected = None,
            }
        }
    }

    /// Returns the cursors. None is above the block of its record, so no false one makes a recovery
    /// wait for blocks that do not exist.
    pub fn into_cursors(mut self) -> BTreeMap<ShardId, ShardCursor> {
        for cursor in self.shards.values_mut() {
            cursor.height = cursor.height.min(self.last_height);
        }
        self.shards
    }

    /// Keeps only the heights, so that a long-lived reader does not grow with what a unit lists.
    pub fn discard_pending_work_items(&mut self) {
        self.shards.values_mut().for_each(|cursor| cursor.pending_work_items.clear());
    }

    fn apply_update(&mut self, update: CursorUpdate) {
        for (shard, height) in update.heights {
            self.shards.entry(shard).or_default().height = height;
        }
        for (process, pending_work) in update.changes {
            let pending_work_items =
                &mut self.shards.entry(process.shard()).or_default().pending_work_items;
            match pending_work {
                Some(pending_work) => pending_work_items.insert(process, pending_work),
                None => pending_work_items.remove(&process),
            };
        }
    }
}
