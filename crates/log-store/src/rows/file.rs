//! An immutable file of ascending rows in checksummed pages. Its footer stays in memory, and has the
//! first key of each page and Bloom filters, so a lookup takes at most one read.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use veract_protocol::admission::{LaneRow, Row, RowFilter, RowKey};

use crate::checksum::{append_record, parse_record};
use crate::disk::DiskFile;
use crate::error::{create_damage_error, is_unreadable};
use crate::files::{FileWriter, Files, Format};

const ROW_FILE_FORMAT: Format = Format { magic: *b"VRCT-ROW", version: 1 };
const TARGET_PAGE_BYTES: usize = 4 << 10;
/// A page ends with the row that fills it, and no row reaches this size.
const MAX_PAGE_BYTES: u32 = 16 << 10;
/// The rows of one filter, which then fits one `Snapshot` packet.
const SECTION_ROW_COUNT: usize = 24 << 10;

/// The files of a lane in which a read has failed.
pub(crate) type DamagedIds = Arc<Mutex<BTreeSet<u64>>>;

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Page {
    first_key: RowKey,
    length: u32,
    offset: u64,
}

/// Consecutive rows of one shard.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Section {
    pub shard_index: u16,
    pub filter: Arc<RowFilter>,
    pub pages: Vec<Page>,
}

pub(crate) struct RowFile {
    /// Random. It names the file, and salts its checksums.
    pub id: u64,
    pub file: Arc<dyn DiskFile>,
    pub byte_count: u64,
    pub sections: Vec<Section>,
    damaged_ids: DamagedIds,
}

impl RowFile {
    pub fn open(files: &Files, file: Arc<dyn DiskFile>, damaged: &DamagedIds) -> io::Result<Self> {
        let (id, sections) = files.read_footer(&*file, "of rows", ROW_FILE_FORMAT)?;
        let byte_count = file.get_length()?;
        Ok(Self { id, file, byte_count, sections, damaged_ids: damaged.clone() })
    }

    pub fn is_damaged(&self) -> bool {
        self.damaged_ids.lock().contains(&self.id)
    }

    /// Marks this file as damaged if `result` shows that it is.
    pub fn check_read<T>(&self, result: io::Result<T>) -> io::Result<T> {
        if result.as_ref().is_err_and(is_unreadable) {
            self.damaged_ids.lock().insert(self.id);
        }
        result
    }

    pub fn read_row(&self, shard_index: u16, key: RowKey) -> io::Result<Option<Row>> {
        let section = self.sections.get(self.find_section(shard_index, key));
        let Some(section) = section.filter(|section| {
            section.shard_index == shard_index && section.filter.may_contain(key)
        }) else {
            return Ok(None);
        };
        let Some(page) = section.pages.get(find_page(section, key)) else { return Ok(None) };
        Ok(self.read_page(&*self.file, page)?.into_iter().find(|row| row.key() == key))
    }

    /// Iterates over the rows from `key` of the shard with `shard_index` to the end of the file.
    pub fn scan_rows(
        &self,
        shard_index: u16,
        key: RowKey,
    ) -> impl Iterator<Item = io::Result<LaneRow>> + use<'_> {
        let sections = &self.sections[self.find_section(shard_index, key)..];
        let pages = sections.iter().flat_map(move |section| {
            let start =
                if section.shard_index == shard_index { find_page(section, key) } else { 0 };
            section.pages[start..].iter().map(|page| (section.shard_index, page))
        });
        pages.flat_map(move |(index, page)| {
            let result = self.read_page(&*self.file, page);
            let (rows, error) = result.map_or_else(|e| (Vec::new(), Some(e)), |rows| (rows, None));
            let rows = rows.into_iter().filter(move |row| (index, row.key()) >= (shard_index, key));
            rows.map(move |row| Ok((index, row))).chain(error.map(Err))
        })
    }

    /// Checks up to `page_count` pages from `first_index` on, through another handle of this file. At
    /// the end it checks the footer. Returns the index of the next page, if there is one.
    pub fn verify_pages(
        &self,
        files: &Files,
        file: Arc<dyn DiskFile>,
        (first_index, page_count): (usize, usize),
    ) -> io::Result<Option<usize>> {
        let mut pages = self.sections.iter().flat_map(|section| &section.pages).skip(first_index);
        for page in pages.by_ref().take(page_count) {
            self.read_page(&*file, page)?;
        }
        match pages.next() {
            Some(_) => Ok(Some(first_index + page_count)),
            None => self.check_read(Self::open(files, file, &self.damaged_ids)).map(|_| None),
        }
    }

    /// Returns the index of the first section that does not end before `key`.
    fn find_section(&self, shard_index: u16, key: RowKey) -> usize {
        self.sections.partition_point(|section| {
            (section.shard_index, section.filter.last_key) < (shard_index, key)
        })
    }

    fn read_page(&self, file: &dyn DiskFile, page: &Page) -> io::Result<Vec<Row>> {
        let read_rows = || {
            // The footer may be that of another node.
            if page.length > MAX_PAGE_BYTES || page.offset > self.byte_count {
                return Err(create_damage_error("a page of rows is out of bounds"));
            }
            let bytes = file.read_range(page.offset, page.length as usize)?;
            let (mut payload, mut rows) =
                (parse_record(&bytes, self.id ^ page.offset)?, Vec::new());
            while !payload.is_empty() {
                rows.push(Row::deserialize(&mut payload).map_err(create_damage_error)?);
            }
            Ok(rows)
        };
        self.check_read(read_rows())
    }
}

fn find_page(section: &Section, key: RowKey) -> usize {
    section.pages.partition_point(|page| page.first_key <= key).saturating_sub(1)
}

/// Writes the rows of one file in ascending order.
pub(crate) struct RowWriter {
    id: u64,
    file: FileWriter,
    sections: Vec<Section>,
    /// The shard, keys and finished pages of the open section.
    shard_index: u16,
    keys: Vec<RowKey>,
    pages: Vec<Page>,
    /// The encoded rows of the open page, and the key of the first.
    page: Vec<u8>,
    first_key: RowKey,
}

impl RowWriter {
    pub fn new(id: u64, file: FileWriter) -> Self {
        let (sections, shard_index, keys, pages, page) = Default::default();
        Self { id, file, sections, shard_index, keys, pages, page, first_key: RowKey::MIN }
    }

    pub fn append_row(&mut self, (shard_index, row): &LaneRow) -> io::Result<()> {
        let key = row.key();
        if self.keys.last().is_some_and(|last| (self.shard_index, *last) >= (*shard_index, key)) {
            return Err(create_damage_error(format!("row {key:?} is out of order")));
        }
        if *shard_index != self.shard_index || self.keys.len() == SECTION_ROW_COUNT {
            self.finish_section()?;
        }
        if self.page.is_empty() {
            self.first_key = key;
        }
        self.shard_index = *shard_index;
        self.keys.push(key);
        row.serialize(&mut self.page)?;
        if self.page.len() >= TARGET_PAGE_BYTES { self.finish_page() } else { Ok(()) }
    }

    /// Makes the file durable, and returns its id.
    pub fn commit(mut self) -> io::Result<u64> {
        self.finish_section()?;
        self.file.commit_with_footer(ROW_FILE_FORMAT, (self.id, self.sections)).map(|_| self.id)
    }

    fn finish_page(&mut self) -> io::Result<()> {
        if self.page.is_empty() {
            return Ok(());
        }
        let offset = self.file.get_offset();
        self.file.append_with(|output| {
            append_record(output, self.id ^ offset, |output| output.append(&mut self.page));
            Ok(())
        })?;
        let length = (self.file.get_offset() - offset) as u32;
        self.pages.push(Page { first_key: self.first_key, length, offset });
        Ok(())
    }

    fn finish_section(&mut self) -> io::Result<()> {
        self.finish_page()?;
        if !self.keys.is_empty() {
            let (filter, pages) =
                (RowFilter::from_keys(&self.keys), std::mem::take(&mut self.pages));
            self.sections.push(Section {
                shard_index: self.shard_index,
                filter: filter.into(),
                pages,
            });
            self.keys.clear();
        }
        Ok(())
    }
}
