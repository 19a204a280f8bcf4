//! The files and versions that the committed records describe. Every node derives the same catalog,
//! so a record that breaks a rule has no effect anywhere.
//!
//! Memory holds one row per lane and the open versions. Complete versions are in pages on the disk.

use std::collections::{BTreeMap, btree_map::Entry};

use borsh::{BorshDeserialize, BorshSerialize};
use veract_log_store::{ArchiveDisk, Format, LaneLog, Store};
use veract_protocol::{
    Hash, HashedBlock, Height, LaneId, Record, RecordKey, Registry, Timestamp, decode,
};

use crate::{
    error::{ArchiveError, Result},
    record::{ArchiveRecord, CompletionProof, StartedVersion},
    version::{FILES_PER_PAGE, FileId, PageId, Version},
};

const CATALOG_FORMAT: Format = Format { magic: *b"VRCT-CAT", version: 1 };
const PAGE_FORMAT: Format = Format { magic: *b"VRCT-CAP", version: 1 };
const CATALOG_NAME: &str = "archive/catalog";
const PAGE_SUFFIX: &str = ".catalog";
/// A `Start` that would open a further version in its lane has no effect.
pub const MAX_OPEN_VERSIONS_PER_LANE: usize = 8;
const MAX_BLOCKS_PER_UPDATE: usize = 256;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CompleteVersion {
    pub version: Version,
    /// That of the block with the `Complete` record.
    pub time: Timestamp,
}

/// Invariant: `complete_count <= file_count`, and each file from `complete_count` on has an open version.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LaneFiles {
    pub file_count: u32,
    /// The last block of the last file.
    pub last_height: Height,
    /// The first files get their first complete version in order.
    pub complete_count: u32,
    pub complete_height: Height,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Catalog {
    /// The height and root of the log of cuts at the last block with records.
    last_block: Option<(Height, Hash)>,
    lanes: BTreeMap<LaneId, LaneFiles>,
    /// The latest started version of each file, unless it is complete.
    pub open_versions: BTreeMap<FileId, StartedVersion>,
    /// No record up to this height of the log of cuts is missing.
    #[borsh(skip)]
    pub applied_height: Height,
}

/// The catalog after some further blocks, and the pages that those have changed.
pub struct CatalogUpdate {
    pub catalog: Catalog,
    pub pages: BTreeMap<PageId, Vec<CompleteVersion>>,
    pub ignored_count: u64,
    /// Whether it has reached the height that was committed when it began.
    pub is_current: bool,
}

impl Catalog {
    /// Returns the saved catalog, or an empty one if that is damaged or of another log. Blocking.
    pub fn load(store: &Store) -> Result<Self> {
        let (disk, cuts) = (store.get_archive_disk(), store.open_lane(LaneId::CUTS));
        if let Some(saved) = disk.read_value::<Self>(CATALOG_NAME, CATALOG_FORMAT)?
            && let Some((height, root)) = saved.last_block
            && height <= cuts.get_last_height()
            && cuts.get_root(height)? == root
        {
            return Ok(Self { applied_height: height, ..saved });
        }
        Self::reset(&disk)
    }

    /// Returns an empty catalog. The saved one must not outlive the pages that a rebuild replaces.
    pub(crate) fn reset(disk: &ArchiveDisk) -> Result<Self> {
        disk.disk().remove_file(CATALOG_NAME)?;
        Ok(Self::default())
    }

    pub fn get_lane(&self, lane: LaneId) -> LaneFiles {
        self.lanes.get(&lane).copied().unwrap_or_default()
    }

    pub fn count_complete_files(&self) -> u64 {
        self.lanes.values().map(|files| u64::from(files.complete_count)).sum()
    }

    pub(crate) fn list_open_versions(&self, lane: LaneId) -> impl Iterator<Item = &StartedVersion> {
        let [first, last] = [0, u32::MAX].map(|number| FileId { lane, number });
        self.open_versions.range(first..=last).map(|(_, started)| started)
    }

    /// Returns the open version that has to be completed before any later file of `lane`.
    pub(crate) fn get_first_incomplete_version(&self, lane: LaneId) -> Option<&StartedVersion> {
        self.open_versions.get(&FileId { lane, number: self.get_lane(lane).complete_count })
    }

    pub fn list_pages(&self) -> impl Iterator<Item = PageId> {
        self.lanes.iter().flat_map(|(&lane, files)| {
            (0..files.complete_count.div_ceil(FILES_PER_PAGE))
                .map(move |number| PageId { lane, number })
        })
    }

    /// Returns the complete version of each file of `page` that has one. Blocking.
    pub fn read_page(&self, disk: &ArchiveDisk, page: PageId) -> Result<Vec<CompleteVersion>> {
        let complete_count = self.get_lane(page.lane).complete_count;
        let row_count = complete_count.saturating_sub(page.number * FILES_PER_PAGE);
        let row_count = row_count.min(FILES_PER_PAGE) as usize;
        if row_count == 0 {
            return Ok(Vec::new());
        }
        let rows = disk.read_value::<Vec<_>>(&page.get_file_name(PAGE_SUFFIX), PAGE_FORMAT)?;
        let mut rows = rows
            .filter(|rows| rows.len() >= row_count)
            .ok_or(ArchiveError::DamagedCatalog { lane: page.lane, page_number: page.number })?;
        rows.truncate(row_count);
        Ok(rows)
    }

    /// Returns the complete version of the file of `lane` with the block at `height`. Blocking.
    pub fn find_version(
        &self,
        disk: &ArchiveDisk,
        lane: LaneId,
        height: Height,
    ) -> Result<Option<Version>> {
        let version = self.find_next_version(disk, lane, height)?;
        Ok(version.filter(|version| version.file.first_height <= height))
    }

    /// Like [`Self::find_version`], but returns the next file if `height` is in a gap. Blocking.
    pub(crate) fn find_next_version(
        &self,
        disk: &ArchiveDisk,
        lane: LaneId,
        height: Height,
    ) -> Result<Option<Version>> {
        let (mut low, mut high) = (0, self.get_lane(lane).complete_count.div_ceil(FILES_PER_PAGE));
        let mut next = None;
        while low < high {
            let number = low.midpoint(high);
            let mut versions =
                self.read_page(disk, PageId { lane, number })?.into_iter().map(|row| row.version);
            match versions.find(|version| version.file.last_height >= height) {
                Some(version) if version.file.first_height <= height => return Ok(Some(version)),
                Some(version) => (high, next) = (number, Some(version)),
                None => low = number + 1,
            }
        }
        Ok(next)
    }

    /// Returns the height up to which complete files hold every block of `lane`. Blocking.
    pub fn find_gapless_height(&self, disk: &ArchiveDisk, lane: LaneId) -> Result<Height> {
        let mut height = 0;
        for page in self.list_pages().filter(|page| page.lane == lane) {
            for CompleteVersion { version, .. } in self.read_page(disk, page)? {
                if version.file.first_height > height + 1 {
                    return Ok(height);
                }
                height = version.file.last_height;
            }
        }
        Ok(height)
    }

    /// Whether `version` holds the same blocks as the `complete` one, and is neither that nor the open one.
    /// A version of an abandoned log with other blocks is never replaced.
    pub fn is_replaced_by(&self, version: &Version, complete: &Version) -> bool {
        let open = self.open_versions.get(&version.id()).map(|open| &open.version);
        (version.number, version.file) == (complete.number, complete.file)
            && open
                .into_iter()
                .chain([complete])
                .all(|other| other.fragments_root != version.fragments_root)
    }

    /// Applies further committed blocks of the log of cuts, and saves the result. Blocking.
    pub fn update(&self, store: &Store, registry: &Registry) -> Result<CatalogUpdate> {
        let (disk, cuts) = (store.get_archive_disk(), store.open_lane(LaneId::CUTS));
        let (pages, committed_height) = (BTreeMap::new(), cuts.get_committed_height());
        let mut update =
            CatalogUpdate { catalog: self.clone(), pages, ignored_count: 0, is_current: false };
        let [first_key, last_key] =
            [self.applied_height + 1, committed_height].map(RecordKey::for_archive);
        let rows = cuts.find_records(first_key..=last_key, MAX_BLOCKS_PER_UPDATE)?;
        update.is_current = rows.len() < MAX_BLOCKS_PER_UPDATE;
        for (_, height) in rows {
            let block = cuts.read_block(height)?;
            if block.metadata.membership as usize >= registry.get_replica_sets(LaneId::CUTS).len() {
                update.is_current = false;
                break;
            }
            update.apply_block(&disk, registry, &block)?;
        }
        if update.catalog.applied_height > self.applied_height {
            update.save(store, &cuts)?;
        }
        if update.is_current {
            update.catalog.applied_height = committed_height.max(update.catalog.applied_height);
        }
        Ok(update)
    }
}

impl CatalogUpdate {
    fn apply_block(
        &mut self,
        disk: &ArchiveDisk,
        registry: &Registry,
        block: &HashedBlock,
    ) -> Result<()> {
        for record in &block.records {
            let Record::Archive(bytes) = record else { continue };
            let is_applied = match decode(bytes) {
                Ok(ArchiveRecord::Start(version)) => {
                    self.apply_start(disk, block, version, false)?
                }
                Ok(ArchiveRecord::StartAfterGap(version)) => {
                    self.apply_start(disk, block, version, true)?
                }
                Ok(ArchiveRecord::Abandon { lane, start_hash }) => {
                    self.apply_abandonment(lane, start_hash)
                }
                Ok(ArchiveRecord::AbandonReplacement { id, start_hash }) => {
                    self.drop_replacement(id, start_hash)
                }
                Ok(ArchiveRecord::Complete(proof)) => {
                    self.apply_completion(disk, registry, block, &proof)?
                }
                Err(_) => false,
            };
            self.ignored_count += u64::from(!is_applied);
        }
        self.catalog.applied_height = block.height();
        Ok(())
    }

    /// Returns whether `version` continues its lane, or holds the same blocks as its file's others.
    fn apply_start(
        &mut self,
        disk: &ArchiveDisk,
        block: &HashedBlock,
        version: Version,
        allows_gap: bool,
    ) -> Result<bool> {
        let (id, file) = (version.id(), version.file);
        let mut files = self.catalog.get_lane(id.lane);
        let is_head = |record: &Record| matches!(record, Record::Head(head) if head.lane == id.lane && head.height >= file.last_height);
        if !block.records.iter().any(is_head)
            || version.layout.membership > block.metadata.membership
            || !version.layout.is_valid_for(version.file_bytes as usize)
        {
            return Ok(false);
        }
        let is_valid = match self.catalog.open_versions.get(&id) {
            Some(open) => open.version.file == file,
            None if self.catalog.list_open_versions(id.lane).count()
                >= MAX_OPEN_VERSIONS_PER_LANE =>
            {
                false
            }
            None if id.number < files.complete_count => {
                let rows = self.pages.get(&id.page()).cloned();
                let rows = rows.map_or_else(|| self.catalog.read_page(disk, id.page()), Ok)?;
                rows[id.row_index()].version.file == file
            }
            None => {
                id.number == files.file_count
                    && (file.first_height == files.last_height + 1
                        || allows_gap && file.first_height > files.last_height)
                    && file.first_height <= file.last_height
            }
        };
        if is_valid {
            if id.number == files.file_count {
                (files.file_count, files.last_height) = (id.number + 1, file.last_height);
                self.catalog.lanes.insert(id.lane, files);
            }
            let (start_height, start_hash) = (block.height(), block.hash());
            let started = StartedVersion { version, start_height, start_hash };
            self.catalog.open_versions.insert(id, started);
        }
        Ok(is_valid)
    }

    /// Returns whether `start_hash` is that of the first incomplete file of `lane`. No node has deleted
    /// anything for such a file.
    fn apply_abandonment(&mut self, lane: LaneId, start_hash: Hash) -> bool {
        let first = self.catalog.get_first_incomplete_version(lane);
        let is_valid = first.is_some_and(|started| started.start_hash == start_hash);
        if let Some(files) = self.catalog.lanes.get_mut(&lane).filter(|_| is_valid) {
            (files.file_count, files.last_height) = (files.complete_count, files.complete_height);
            self.catalog
                .open_versions
                .retain(|id, _| id.lane != lane || id.number < files.file_count);
        }
        is_valid
    }

    /// Returns whether the file `id` is complete, and has an open version with `start_hash`.
    fn drop_replacement(&mut self, id: FileId, start_hash: Hash) -> bool {
        let started = self.catalog.open_versions.get(&id);
        id.number < self.catalog.get_lane(id.lane).complete_count
            && started.is_some_and(|started| started.start_hash == start_hash)
            && self.catalog.open_versions.remove(&id).is_some()
    }

    /// Returns whether `proof` completes the latest version of its file.
    fn apply_completion(
        &mut self,
        disk: &ArchiveDisk,
        registry: &Registry,
        block: &HashedBlock,
        proof: &CompletionProof,
    ) -> Result<bool> {
        let (id, mut files) = (proof.id, self.catalog.get_lane(proof.id.lane));
        let is_completed = |started: &&StartedVersion| {
            id.number <= files.complete_count
                && started.is_completed_by(proof, registry, block.metadata.membership)
        };
        let Some(started) = self.catalog.open_versions.get(&id).filter(is_completed) else {
            return Ok(false);
        };
        let row = CompleteVersion { version: started.version.clone(), time: block.metadata.time };
        let rows = match self.pages.entry(id.page()) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => entry.insert(self.catalog.read_page(disk, id.page())?),
        };
        if id.number == files.complete_count {
            (files.complete_count, files.complete_height) =
                (id.number + 1, row.version.file.last_height);
            self.catalog.lanes.insert(id.lane, files);
            rows.push(row);
        } else {
            rows[id.row_index()] = row;
        }
        self.catalog.open_versions.remove(&id);
        Ok(true)
    }

    /// The records are durable before the pages, and the pages before the catalog that counts their
    /// rows. After a crash in between, the next update writes the same pages again.
    fn save(&mut self, store: &Store, cuts: &LaneLog) -> Result<()> {
        let (disk, height) = (store.get_archive_disk(), self.catalog.applied_height);
        self.catalog.last_block = Some((height, cuts.get_root(height)?));
        store.sync()?;
        for (page, rows) in &self.pages {
            disk.write_value(&page.get_file_name(PAGE_SUFFIX), PAGE_FORMAT, rows)?;
        }
        Ok(disk.write_value(CATALOG_NAME, CATALOG_FORMAT, &self.catalog)?)
    }
}
