//! Merges runs in bounded steps, so that a large merge never delays sealing.

use std::io;
use std::sync::Arc;

use super::run::{Run, TableExtent};
use super::writer::RunWriter;

/// A merge in progress. A restart discards it.
pub(super) struct Merge {
    pub writer: RunWriter,
    inputs: Vec<Arc<Run>>,
    next_table_index: usize,
    /// One cursor for each input that has rows left in the current table.
    cursors: Vec<RowCursor>,
}

struct RowCursor {
    run: Arc<Run>,
    extent: TableExtent,
    next_page_index: u64,
    page: Arc<[u8]>,
    row_offset: usize,
    /// The current row's first bytes, which decide nearly all comparisons.
    row_prefix: u64,
}

impl Merge {
    pub fn new(inputs: Vec<Arc<Run>>, writer: RunWriter) -> Self {
        Self { writer, inputs, next_table_index: 0, cursors: Vec::new() }
    }

    /// Copies up to `max_row_count` rows, and returns whether the merge is complete.
    pub fn advance(&mut self, max_row_count: usize) -> io::Result<bool> {
        for _ in 0..max_row_count {
            let Some(index) = self.find_least_cursor() else {
                if self.next_table_index == self.inputs[0].tables.len() {
                    return Ok(true);
                }
                self.start_next_table()?;
                continue;
            };
            self.writer.append_row(self.cursors[index].get_row())?;
            if !self.cursors[index].advance()? {
                self.cursors.swap_remove(index);
            }
        }
        Ok(false)
    }

    fn find_least_cursor(&self) -> Option<usize> {
        let least_prefix = self.cursors.iter().map(|cursor| cursor.row_prefix).min()?;
        (0..self.cursors.len())
            .filter(|&index| self.cursors[index].row_prefix == least_prefix)
            .min_by_key(|&index| self.cursors[index].get_row())
    }

    fn start_next_table(&mut self) -> io::Result<()> {
        self.writer.start_table(self.inputs[0].tables[self.next_table_index].row_bytes)?;
        for run in &self.inputs {
            let mut cursor = RowCursor {
                run: run.clone(),
                extent: run.tables[self.next_table_index],
                next_page_index: 0,
                page: Arc::default(),
                row_offset: 0,
                row_prefix: 0,
            };
            if cursor.advance()? {
                self.cursors.push(cursor);
            }
        }
        self.next_table_index += 1;
        Ok(())
    }
}

impl RowCursor {
    fn get_row(&self) -> &[u8] {
        &self.page[self.row_offset..][..self.extent.row_bytes as usize]
    }

    /// Moves to the next row, and returns whether there is one.
    fn advance(&mut self) -> io::Result<bool> {
        self.row_offset += self.extent.row_bytes as usize;
        if self.row_offset >= self.page.len() {
            if self.next_page_index == self.extent.get_page_count() {
                return Ok(false);
            }
            self.page = self.run.read_page(&*self.run.file, self.extent, self.next_page_index)?;
            self.next_page_index += 1;
            self.row_offset = 0;
        }
        let prefix = self.get_row().first_chunk().expect("rows have at least 8 bytes");
        self.row_prefix = u64::from_be_bytes(*prefix);
        Ok(true)
    }
}
