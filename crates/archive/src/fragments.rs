//! This node's fragments. Those of one page's files are appended to a pack, and a small directory
//! names them. Writing the directory is the commit point.
//!
//! Nothing here depends on the log of cuts, so a fragment outlives a log that a recovery abandons.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::ErrorKind,
    ops::Range,
};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use veract_log_store::{ArchiveDisk, DiskFile, Format, IoErrorClass, StoreError};
use veract_protocol::{Hash, SECOND};
use veract_state_machine::Instant;

use crate::{
    coding::{Fragment, ProvenChunks},
    error::Result,
    version::{FileId, PageId, Version},
};

const DIRECTORY_FORMAT: Format = Format { magic: *b"VRCT-FRG", version: 1 };
/// A deletion that leaves at most this share of a page's packs in use copies the rest to a new pack.
const MAX_SPARSE_PERCENT: u64 = 75;
const DIRECTORY_SUFFIX: &str = ".fragments";
/// A fragment counts for a deletion within this time of a read from the device.
const VERIFICATION_LIFETIME: u64 = 2 * SECOND;

/// Names one fragment on any node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct FragmentId {
    pub file: FileId,
    pub fragments_root: Hash,
    pub index: u16,
}

impl FragmentId {
    pub fn new(version: &Version, index: u16) -> Self {
        Self { file: version.id(), fragments_root: version.fragments_root, index }
    }
}

/// One row of a directory. At `offset`, its pack has the hashes of the chunks and then the chunks.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct StoredFragment {
    pub version: Version,
    pub index: u16,
    path: Vec<Hash>,
    pack_number: u32,
    offset: u64,
    /// Whether a read has found damage or an error of the device, and no later one of the whole fragment has succeeded.
    is_damaged: bool,
}

impl StoredFragment {
    pub fn id(&self) -> FragmentId {
        FragmentId::new(&self.version, self.index)
    }

    fn hash_bytes(&self) -> usize {
        self.version.chunk_count() as usize * size_of::<Hash>()
    }

    pub fn stored_bytes(&self) -> u64 {
        (self.hash_bytes() + self.version.fragment_bytes()) as u64
    }

    fn end_offset(&self) -> u64 {
        self.offset + self.stored_bytes()
    }

    fn read_chunks(
        &self,
        pack: &dyn DiskFile,
        chunks: Range<u32>,
    ) -> std::io::Result<ProvenChunks> {
        let range = self.version.locate_chunks(&chunks).ok_or(ErrorKind::InvalidInput)?;
        let hashes = pack.read_range(self.offset, self.hash_bytes())?;
        let hashes = Vec::from_iter(hashes.as_chunks().0.iter().copied().map(Hash));
        let stored_hashes = hashes[chunks.start as usize..chunks.end as usize].to_vec();
        let offset = self.offset + (self.hash_bytes() + range.start) as u64;
        let bytes = pack.read_range(offset, range.len())?.into();
        let proven = ProvenChunks::new(bytes, chunks.clone(), hashes, self.path.clone());
        // The proof omits the stored hashes of `chunks`, but reads of the other chunks need them.
        let computed_hashes = proven.verify(&self.version, self.index, chunks);
        if computed_hashes != Some(stored_hashes) {
            return Err(ErrorKind::InvalidData.into());
        }
        Ok(proven)
    }
}

pub struct FragmentStore {
    disk: ArchiveDisk,
    /// Held by whoever writes a pack or directory.
    write_lock: Mutex<()>,
    /// The damage that this process has found. A failing disk may not store it in the directory.
    damaged: Mutex<BTreeSet<FragmentId>>,
    /// When [`Self::verify_fragment`] last read each fragment. Held during that read, because all
    /// members ask for the same fragments at about the same time.
    verified_at: Mutex<BTreeMap<FragmentId, Instant>>,
}

fn get_pack_name(page: PageId, pack_number: u32) -> String {
    page.get_file_name(&format!("-{pack_number}.pack"))
}

/// Maps damage and errors of the device to `None`, since both call for a repair, and keeps the others.
fn ignore_unreadable<T>(result: std::io::Result<T>) -> Result<Option<T>> {
    match result {
        Err(error) if is_inconclusive(&error) => Err(error.into()),
        result => Ok(result.ok()),
    }
}

fn is_inconclusive(error: &std::io::Error) -> bool {
    IoErrorClass::from_error(error) == IoErrorClass::Inconclusive
}

impl FragmentStore {
    pub fn new(disk: ArchiveDisk) -> Self {
        let (write_lock, damaged, verified_at) = Default::default();
        Self { disk, write_lock, damaged, verified_at }
    }

    /// Durably stores `fragment`, which belongs to `version`. Blocking.
    pub fn put_fragment(&self, version: &Version, fragment: &Fragment) -> Result<()> {
        let _write_guard = self.write_lock.lock();
        let (page, id) = (version.id().page(), FragmentId::new(version, fragment.index));
        let mut rows = self.read_directory(page)?;
        let hashes = fragment.chunk_hashes.iter().flat_map(|hash| hash.0);
        let bytes = [&Vec::from_iter(hashes)[..], &fragment.bytes].concat();
        self.disk.check_space(bytes.len() as u64)?;
        let (mut pack_number, mut offset) =
            rows.iter().map(|row| (row.pack_number, row.end_offset())).max().unwrap_or_default();
        // The replaced fragments of a page can then be freed without a copy.
        if rows.iter().any(|row| {
            row.pack_number == pack_number && row.version.id() == id.file && row.id() != id
        }) {
            (pack_number, offset) = (pack_number + 1, 0);
        }
        // The last pack may be lost, or on a volume that takes no more writes.
        if let Err(error) =
            self.disk.write_at_end(&get_pack_name(page, pack_number), offset, &bytes)
        {
            tracing::debug!(?page, pack_number, %error, "starting another pack");
            (pack_number, offset) = (pack_number + 1, 0);
            self.disk.write_at_end(&get_pack_name(page, pack_number), offset, &bytes)?;
        }
        rows.retain(|row| row.id() != id);
        let (version, index, path) = (version.clone(), fragment.index, fragment.path.clone());
        rows.push(StoredFragment { version, index, path, pack_number, offset, is_damaged: false });
        self.write_directory(page, &rows)?;
        self.damaged.lock().remove(&id);
        Ok(())
    }

    /// Returns whether the fragment `id` is intact, and makes it durable if so. An earlier process
    /// may have stopped before its directory was. Blocking.
    pub fn confirm_fragment(&self, id: FragmentId) -> Result<bool> {
        let _write_guard = self.write_lock.lock();
        let mut rows = self.read_directory(id.file.page())?;
        let Some(row) = rows.iter_mut().find(|row| row.id() == id) else { return Ok(false) };
        if ignore_unreadable(self.read_pack(row, 0..row.version.chunk_count(), true))?.is_none() {
            return Ok(false);
        }
        // The errors of a disk can end, and a volume can return.
        row.is_damaged = false;
        self.write_directory(id.file.page(), &rows)?;
        self.damaged.lock().remove(&id);
        Ok(true)
    }

    /// Deletes the fragments of `page` that `select_ids` returns, and returns their number. No fragment
    /// is stored or confirmed between that call and the deletion. Blocking.
    pub fn delete_fragments(
        &self,
        page: PageId,
        select_ids: impl FnOnce() -> Result<Vec<FragmentId>>,
    ) -> Result<u32> {
        let _write_guard = self.write_lock.lock();
        let (ids, mut rows) = (select_ids()?, self.read_directory(page)?);
        let mut pack_ends = BTreeMap::new();
        for row in &rows {
            let end = pack_ends.entry(row.pack_number).or_default();
            *end = row.end_offset().max(*end);
        }
        let deleted_count = rows.extract_if(.., |row| ids.contains(&row.id())).count() as u32;
        let kept_bytes: u64 = rows.iter().map(StoredFragment::stored_bytes).sum();
        let is_sparse = 100 * kept_bytes <= MAX_SPARSE_PERCENT * pack_ends.values().sum::<u64>();
        let last_number = pack_ends.keys().next_back().filter(|_| is_sparse && deleted_count > 0);
        // A full disk copies nothing, and frees each pack with its last row.
        let space = self.disk.check_space(kept_bytes);
        let mut used_numbers = BTreeSet::from_iter(rows.iter().map(|row| row.pack_number));
        if let Some(last_number) = last_number.filter(|_| space != Err(StoreError::Full)) {
            space?;
            self.copy_rows(page, &mut rows, last_number + 1)?;
            used_numbers.clear();
        }
        self.write_directory(page, &rows)?;
        let numbers = pack_ends.keys().next_back().into_iter().flat_map(|last| 0..=*last);
        for number in numbers.filter(|number| !used_numbers.contains(number)) {
            self.disk.disk().remove_file(&get_pack_name(page, number))?;
        }
        Ok(deleted_count)
    }

    /// Like [`Self::read_chunks`], but also returns `None` if any other chunk of the fragment is known to be damaged.
    pub(crate) fn read_intact_chunks(
        &self,
        id: FragmentId,
        chunks: Range<u32>,
    ) -> Result<Option<ProvenChunks>> {
        let (chunks, rows) = (self.read_chunks(id, chunks)?, self.read_directory(id.file.page())?);
        let is_intact = rows.iter().any(|row| row.id() == id && !row.is_damaged)
            && !self.damaged.lock().contains(&id);
        Ok(chunks.filter(|_| is_intact))
    }

    /// Returns `None` if `chunks` of the fragment `id` are absent or damaged. Any other failure
    /// is an error. Blocking.
    pub fn read_chunks(&self, id: FragmentId, chunks: Range<u32>) -> Result<Option<ProvenChunks>> {
        let rows = self.read_directory(id.file.page())?;
        let is_match =
            |row: &&StoredFragment| row.id() == id && row.version.locate_chunks(&chunks).is_some();
        match rows.iter().find(is_match).map(|row| self.read_row(row, chunks, false)) {
            Some(Err(error)) if IoErrorClass::from_error(&error) == IoErrorClass::Damage => {
                Ok(None)
            }
            result => Ok(result.transpose()?),
        }
    }

    /// Returns the fragments of `page` whose bytes exist and are not known to be damaged. Blocking.
    pub fn list_fragments(&self, page: PageId) -> Result<Vec<StoredFragment>> {
        let (mut rows, mut lengths) = (self.read_directory(page)?, BTreeMap::new());
        for number in BTreeSet::from_iter(rows.iter().map(|row| row.pack_number)) {
            let pack = self.disk.disk().open_file(&get_pack_name(page, number));
            let length = ignore_unreadable(pack.and_then(|pack| pack.get_length()))?;
            lengths.insert(number, length.unwrap_or(0));
        }
        rows.retain(|row| {
            lengths[&row.pack_number] >= row.end_offset()
                && !row.is_damaged
                && !self.damaged.lock().contains(&row.id())
        });
        Ok(rows)
    }

    /// Reads a whole fragment from the device, and returns whether it is intact. Blocking.
    pub fn scrub_fragment(&self, row: &StoredFragment) -> bool {
        self.read_row(row, 0..row.version.chunk_count(), true).is_ok()
    }

    /// Returns whether `row` was intact on the device within `VERIFICATION_LIFETIME` of `now`. Blocking.
    pub fn verify_fragment(&self, row: &StoredFragment, now: Instant) -> bool {
        let mut verified_at = self.verified_at.lock();
        verified_at.retain(|_, time| now < *time + VERIFICATION_LIFETIME);
        if !verified_at.contains_key(&row.id()) && self.scrub_fragment(row) {
            verified_at.insert(row.id(), now);
        }
        verified_at.contains_key(&row.id())
    }

    /// A fragment that the device cannot supply is not listed until a repair has read or replaced it.
    /// Its bytes stay until then.
    fn read_row(
        &self,
        row: &StoredFragment,
        chunks: Range<u32>,
        is_scrub: bool,
    ) -> std::io::Result<ProvenChunks> {
        let result = self.read_pack(row, chunks, is_scrub);
        if let Err(cause) = &result
            && !is_inconclusive(cause)
            && !self.damaged.lock().contains(&row.id())
            && let Err(error) = self.record_damage(row, cause)
        {
            tracing::warn!(id = ?row.id(), %error, "the damage to a fragment cannot be stored");
        }
        result
    }

    fn read_pack(
        &self,
        row: &StoredFragment,
        chunks: Range<u32>,
        bypasses_cache: bool,
    ) -> std::io::Result<ProvenChunks> {
        let (name, disk) =
            (get_pack_name(row.version.id().page(), row.pack_number), self.disk.disk());
        let pack =
            if bypasses_cache { disk.open_uncached_file(&name) } else { disk.open_file(&name) };
        row.read_chunks(&*pack?, chunks)
    }

    /// Marks `row` as damaged, unless a deletion or a repair has moved it since it was read.
    fn record_damage(&self, row: &StoredFragment, cause: &std::io::Error) -> Result<()> {
        let (_write_guard, page) = (self.write_lock.lock(), row.version.id().page());
        let get_location = |row: &StoredFragment| (row.id(), row.pack_number, row.offset);
        let mut rows = self.read_directory(page)?;
        let Some(stored) = rows.iter_mut().find(|other| get_location(other) == get_location(row))
        else {
            return Ok(());
        };
        if self.damaged.lock().insert(row.id()) {
            let file = get_pack_name(page, row.pack_number);
            tracing::warn!(file, offset = row.offset, error = %cause, "a fragment is damaged");
            self.disk.record_damage();
        }
        stored.is_damaged = true;
        self.write_directory(page, &rows)
    }

    /// Durably copies the bytes of `rows` to the new pack `pack_number`, and updates them. A row
    /// whose bytes are lost stays as it is.
    fn copy_rows(&self, page: PageId, rows: &mut [StoredFragment], pack_number: u32) -> Result<()> {
        let mut offset = 0;
        for row in rows {
            let pack = match self.disk.disk().open_file(&get_pack_name(page, row.pack_number)) {
                Err(error) if error.kind() == ErrorKind::NotFound => continue,
                pack => pack?,
            };
            if pack.get_length()? < row.end_offset() {
                continue;
            }
            let bytes = pack.read_range(row.offset, row.stored_bytes() as usize)?;
            self.disk.write_at_end(&get_pack_name(page, pack_number), offset, &bytes)?;
            (row.pack_number, row.offset) = (pack_number, offset);
            offset = row.end_offset();
        }
        Ok(())
    }

    /// A damaged directory reads as empty, so that its fragments are fetched again.
    fn read_directory(&self, page: PageId) -> Result<Vec<StoredFragment>> {
        let name = page.get_file_name(DIRECTORY_SUFFIX);
        Ok(self.disk.read_value(&name, DIRECTORY_FORMAT)?.unwrap_or_default())
    }

    fn write_directory(&self, page: PageId, rows: &[StoredFragment]) -> Result<()> {
        Ok(self.disk.write_value(&page.get_file_name(DIRECTORY_SUFFIX), DIRECTORY_FORMAT, rows)?)
    }
}
