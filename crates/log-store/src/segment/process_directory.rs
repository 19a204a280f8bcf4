//! What makes a segment a file of the archive: its own rows of the process table, after its Merkle
//! nodes. A node's index names the node's own segments, whose boundaries differ from the files'.

use borsh::{BorshDeserialize, BorshSerialize};
use veract_protocol::ProcessId;

use super::tables::SlotRangeRow;

/// The rows from one fence to the next fill about half a frame.
pub(super) const ROWS_PER_FENCE: usize = 96;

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
}
