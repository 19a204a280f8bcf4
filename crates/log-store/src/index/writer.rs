//! Writes the tables of one run, in order.

use std::io;
use std::ops::Range;

use super::SourceId;
use super::run::{RUN_FORMAT, RunFooter, TableExtent};
use crate::checksum::append_record;
use crate::files::FileWriter;

pub(crate) struct RunWriter {
    pub(super) sources: Range<u32>,
    source_ids: Vec<SourceId>,
    pub(super) file: FileWriter,
    tables: Vec<TableExtent>,
    page: Vec<u8>,
    max_page_length: usize,
}

impl RunWriter {
    pub(super) fn new(file: FileWriter, sources: Range<u32>, source_ids: Vec<SourceId>) -> Self {
        Self { sources, source_ids, file, tables: Vec::new(), page: Vec::new(), max_page_length: 0 }
    }

    /// Writes the next table. `rows` must be in byte order.
    pub fn write_table<const N: usize>(
        &mut self,
        table: super::Table<N>,
        rows: impl IntoIterator<Item = [u8; N]>,
    ) -> io::Result<()> {
        assert_eq!(table.0, self.tables.len(), "tables are written in order");
        self.start_table(N as u64)?;
        rows.into_iter().try_for_each(|row| self.append_row(&row))
    }

    pub(super) fn start_table(&mut self, row_bytes: u64) -> io::Result<()> {
        self.flush_page()?;
        let extent = TableExtent { offset: self.file.get_offset(), row_count: 0, row_bytes };
        self.max_page_length = (extent.get_rows_per_page() * row_bytes) as usize;
        self.tables.push(extent);
        Ok(())
    }

    pub(super) fn append_row(&mut self, row: &[u8]) -> io::Result<()> {
        self.page.extend_from_slice(row);
        if self.page.len() == self.max_page_length { self.flush_page() } else { Ok(()) }
    }

    pub(super) fn commit(mut self) -> io::Result<()> {
        self.flush_page()?;
        let footer =
            RunFooter { sources: self.sources, source_ids: self.source_ids, tables: self.tables };
        self.file.commit_with_footer(RUN_FORMAT, footer).map(drop)
    }

    fn flush_page(&mut self) -> io::Result<()> {
        let Some(table) = self.tables.last_mut().filter(|_| !self.page.is_empty()) else {
            return Ok(());
        };
        table.row_count += self.page.len() as u64 / table.row_bytes;
        let offset = self.file.get_offset();
        self.file.append_with(|output| {
            append_record(output, offset, |output| output.append(&mut self.page));
            Ok(())
        })
    }
}
