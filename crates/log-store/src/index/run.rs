//! An immutable index file: tables of fixed-width rows in byte order, in checksummed pages.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use borsh::{BorshDeserialize, BorshSerialize};

use super::{SourceId, Table};
use crate::cache::Cache;
use crate::checksum::{RECORD_HEADER_BYTES, parse_record};
use crate::disk::DiskFile;
use crate::error::{create_damage_error, is_unreadable};
use crate::files::{DamageCounter, Files, Format};

pub(super) const RUN_FORMAT: Format = Format { magic: *b"VRCT-IDX", version: 2 };
const MAX_PAGE_BYTES: usize = 4096;

/// Verified pages of all runs, by run id and file offset.
pub(crate) struct PageCache {
    pages: Cache<(u64, u64), Arc<[u8]>>,
    next_run_id: AtomicU64,
}

impl PageCache {
    pub fn new(max_bytes: usize) -> Self {
        Self { pages: Cache::new(max_bytes, MAX_PAGE_BYTES), next_run_id: AtomicU64::new(0) }
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct RunFooter {
    pub sources: Range<u32>,
    /// One for each of `sources`.
    pub source_ids: Vec<SourceId>,
    pub tables: Vec<TableExtent>,
}

/// Where a table's pages are.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct TableExtent {
    pub offset: u64,
    pub row_count: u64,
    pub row_bytes: u64,
}

impl TableExtent {
    pub fn get_rows_per_page(&self) -> u64 {
        (MAX_PAGE_BYTES - RECORD_HEADER_BYTES) as u64 / self.row_bytes
    }

    pub fn get_page_count(&self) -> u64 {
        self.row_count.div_ceil(self.get_rows_per_page())
    }

    /// Returns the file offset and length of a page.
    fn locate_page(&self, page_index: u64) -> (u64, usize) {
        let rows_per_page = self.get_rows_per_page();
        let get_length = |row_count| row_count * self.row_bytes + RECORD_HEADER_BYTES as u64;
        let row_count = rows_per_page.min(self.row_count - page_index * rows_per_page);
        (self.offset + page_index * get_length(rows_per_page), get_length(row_count) as usize)
    }
}

/// An open run. It stays readable after a merge has removed its file.
pub(crate) struct Run {
    /// The numbers of the segments or packs that this run indexes.
    pub sources: Range<u32>,
    pub(super) source_ids: Vec<SourceId>,
    pub(super) tables: Vec<TableExtent>,
    pub(super) file_bytes: u64,
    id: u64,
    pub(super) file: Arc<dyn DiskFile>,
    cache: Arc<PageCache>,
    is_damaged: AtomicBool,
    damage_counter: DamageCounter,
}

impl Run {
    pub(super) fn open(files: &Files, cache: &Arc<PageCache>, name: &str) -> io::Result<Self> {
        let (file, RunFooter { sources, source_ids, tables }) =
            files.open_with_footer(name, RUN_FORMAT)?;
        Ok(Self {
            sources,
            source_ids,
            tables,
            file_bytes: file.get_length()?,
            id: cache.next_run_id.fetch_add(1, Ordering::Relaxed),
            file,
            cache: cache.clone(),
            is_damaged: AtomicBool::new(false),
            damage_counter: files.damage_counter.clone(),
        })
    }

    /// Iterates in rising order over the rows that are not less than `key`.
    pub fn scan_from<const N: usize>(
        &self,
        table: Table<N>,
        key: &[u8],
    ) -> io::Result<impl Iterator<Item = io::Result<[u8; N]>> + use<'_, N>> {
        let extent = self.get_extent(table)?;
        Ok(self.read_rows(extent, self.count_rows_before(table, key)?..extent.row_count))
    }

    /// Like [`Self::scan_from`], but ends at the first row that does not start with `prefix`.
    pub fn scan_prefix<'a, const N: usize>(
        &'a self,
        table: Table<N>,
        key: &[u8],
        prefix: &'a [u8],
    ) -> io::Result<impl Iterator<Item = io::Result<[u8; N]>> + use<'a, N>> {
        let rows = self.scan_from(table, key)?;
        Ok(rows.take_while(|row| row.as_ref().map_or(true, |row| row.starts_with(prefix))))
    }

    /// Iterates in falling order over the rows that are less than `key`.
    pub fn scan_before<const N: usize>(
        &self,
        table: Table<N>,
        key: &[u8],
    ) -> io::Result<impl Iterator<Item = io::Result<[u8; N]>> + use<'_, N>> {
        Ok(self.read_rows(self.get_extent(table)?, (0..self.count_rows_before(table, key)?).rev()))
    }

    pub fn has_source_in(&self, sources: &Range<u32>) -> bool {
        self.sources.start.max(sources.start) < self.sources.end.min(sources.end)
    }

    pub(super) fn is_damaged(&self) -> bool {
        self.is_damaged.load(Ordering::Relaxed)
    }

    pub(super) fn mark_damaged(&self) {
        if !self.is_damaged.swap(true, Ordering::Relaxed) {
            self.damage_counter.record_damage();
        }
    }

    /// Reads a page's rows from `file`, a handle of this run. Damage marks the run for rebuilding.
    pub(super) fn read_page(
        &self,
        file: &dyn DiskFile,
        extent: TableExtent,
        page_index: u64,
    ) -> io::Result<Arc<[u8]>> {
        let (offset, length) = extent.locate_page(page_index);
        let bytes = file.read_range(offset, length);
        let result = bytes.and_then(|bytes| Ok(parse_record(&bytes, offset)?.into()));
        if result.as_ref().is_err_and(is_unreadable) {
            self.mark_damaged();
        }
        result
    }

    fn get_page(&self, extent: TableExtent, page_index: u64) -> io::Result<Arc<[u8]>> {
        let key = (self.id, extent.locate_page(page_index).0);
        let load_page = || Ok((self.read_page(&*self.file, extent, page_index)?, MAX_PAGE_BYTES));
        self.cache.pages.get_or_load(key, load_page)
    }

    fn get_extent<const N: usize>(&self, table: Table<N>) -> io::Result<TableExtent> {
        let extent = self.tables.get(table.0).filter(|extent| extent.row_bytes == N as u64);
        let create_error = || create_damage_error(format!("run has no table of {N}-byte rows"));
        extent.copied().ok_or_else(create_error)
    }

    /// A binary search over pages. Its first probes are the same for all keys and stay cached.
    fn count_rows_before<const N: usize>(&self, table: Table<N>, key: &[u8]) -> io::Result<u64> {
        let extent = self.get_extent(table)?;
        let mut pages = 0..extent.get_page_count();
        while !pages.is_empty() {
            let page_index = pages.start.midpoint(pages.end);
            let page = self.get_page(extent, page_index)?;
            let rows = page.as_chunks::<N>().0;
            match rows.partition_point(|row| row.as_slice() < key) {
                0 => pages.end = page_index,
                count if count == rows.len() => pages.start = page_index + 1,
                count => return Ok(page_index * extent.get_rows_per_page() + count as u64),
            }
        }
        Ok(extent.row_count.min(pages.start * extent.get_rows_per_page()))
    }

    fn read_rows<const N: usize>(
        &self,
        extent: TableExtent,
        row_indexes: impl Iterator<Item = u64>,
    ) -> impl Iterator<Item = io::Result<[u8; N]>> {
        row_indexes.map(move |row_index| {
            let page = self.get_page(extent, row_index / extent.get_rows_per_page())?;
            Ok(page.as_chunks().0[(row_index % extent.get_rows_per_page()) as usize])
        })
    }
}
