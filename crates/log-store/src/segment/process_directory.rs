//! What makes a segment a file of the archive: its own rows of the process table, after its Merkle
//! nodes. A node's index names the node's own segments, whose boundaries differ from the files'.

use borsh::{BorshDeserialize, BorshSerialize};
use veract_protocol::ProcessId;

use super::tables::SlotRangeRow;

/// The rows from one fence to the next fill about half a frame.
pub(super) const ROWS_PER_FENCE: usize = 96;

const ROW_BYTES: u32 = 44;

/// The part that is in the footer.
#[derive(PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) struct ProcessDirectory {
    /// The stream offset of the rows, which are sorted by process and slot.
    pub offset: u32,
    pub row_count: u32,
    /// The process of each `ROWS_PER_FENCE`th row.
    pub fences: Vec<ProcessId>,
}

impl ProcessDirectory {
    pub fn new(offset: u32, rows: &[SlotRangeRow]) -> Self {
        let fences = rows.iter().step_by(ROWS_PER_FENCE).map(|row| row.process).collect();
        Self { offset, row_count: rows.len() as u32, fences }
    }

    /// Iterates over the stream offsets of the rows from the last fence before `process` on.
    pub fn list_candidate_offsets(&self, process: ProcessId) -> impl Iterator<Item = u32> {
        let fence_index = self.fences.partition_point(|fence| *fence < process).saturating_sub(1);
        ((fence_index * ROWS_PER_FENCE) as u32..self.row_count)
            .map(|index| self.offset + index * ROW_BYTES)
    }
}
