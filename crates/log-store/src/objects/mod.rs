//! Content-addressed objects (checkpoint chunks), appended to pack files.
//!
//! Objects can be recomputed, so a damaged one reads as missing and the next put stores it again.

mod collection;
mod puts;
mod records;
mod repository;

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard, RwLock};
use veract_protocol::{Hash, ObjectPatch, hash_object};

use self::collection::RecentPuts;
pub use self::collection::{CollectionSummary, ObjectSet};
use self::puts::PendingPut;
use self::records::list_records;
pub use self::repository::{ObjectRepository, OfflineObjects};
use crate::checksum::{RECORD_HEADER_BYTES, parse_record, scan_records};
use crate::compression::decompress_into;
use crate::disk::{DiskFile, Placement};
use crate::error::{
    Result, StoreError, add_file_name, create_damage_error, ignore_damage, ignore_unreadable,
};
use crate::files::{Files, Format};
use crate::index::{Index, PageCache, Table, count_covered_sources, join_fields, list_run_files};

const PACK_FORMAT: Format = Format { magic: *b"VRCT-OBJ", version: 1 };
const PACK_DIRECTORY: &str = "objects/packs";
const INDEX_DIRECTORY: &str = "objects/index";
const PACK_SUFFIX: &str = ".pack";
const STALL_CHECK_INTERVAL: Duration = Duration::from_millis(5);

/// Rows of hash prefix (8), pack (4), offset (4) and length (4).
const OBJECT_TABLE: Table<20> = Table(0);
const HASH_PREFIX_BYTES: usize = 8;

/// Where an object's record is: pack number, offset and length.
type Location = (u32, u32, u32);

/// The last pack that a call opened. Objects that are read together were mostly put together.
type OpenPack = Option<(u32, Arc<dyn DiskFile>)>;

pub(crate) struct ObjectStore {
    pub index: Index,
    files: Files,
    max_pack_bytes: u64,
    active_pack: RwLock<PackContents>,
    write_lock: Mutex<()>,
    /// It is locked after `write_lock`, if at all.
    recent_puts: Mutex<RecentPuts>,
    /// The puts that wait for `write_lock`.
    pending_puts: Mutex<Vec<Arc<PendingPut>>>,
    /// The length of all packs.
    pub stored_bytes: AtomicU64,
    /// Rises after a pack's objects have moved, and before it is removed.
    removed_pack_count: AtomicU64,
    /// Whether an object has read as absent, since the last collection, while the index was incomplete.
    has_uncertain_miss: AtomicBool,
}

/// The durable objects of one pack.
#[derive(Default)]
struct PackContents {
    number: u32,
    /// The end of the valid records; zero if the file has yet to be created.
    length: u64,
    /// Whether the file may continue after `length`, or refuses writes. Such a pack gets no more
    /// records: the bytes left behind them would be from the middle of an object.
    is_closed: bool,
    locations: BTreeMap<Hash, Location>,
}

impl ObjectStore {
    pub fn open(files: &Files, cache: &Arc<PageCache>, max_pack_bytes: usize) -> Result<Self> {
        let stems = files.recover_directory(PACK_DIRECTORY, PACK_SUFFIX)?;
        let number = stems.iter().filter_map(|stem| stem.parse().ok()).max().unwrap_or(0);
        let active_pack = match scan_pack(files, number) {
            // The pack stays as it is, and maintenance indexes it once it can be read.
            Err(StoreError::Io { .. }) => {
                PackContents { number: number + 1, ..PackContents::default() }
            }
            result => result?,
        };
        let mut lengths = BTreeMap::new();
        for number in list_pack_numbers(files)? {
            let length = ignore_unreadable(read_pack_length(files, number))?.flatten();
            lengths.extend(length.map(|length| (number, length)));
        }
        let index = Index::new(files, cache, INDEX_DIRECTORY.to_owned());
        // The rows of a pack that a collection has removed do no harm.
        let is_current = |number, length| lengths.get(&number).is_none_or(|own| *own == length);
        index.load_runs(active_pack.number, is_current)?;
        let (stored_bytes, active_pack) = (lengths.values().sum::<u64>(), RwLock::new(active_pack));
        Ok(Self {
            stored_bytes: stored_bytes.into(),
            removed_pack_count: AtomicU64::new(0),
            has_uncertain_miss: AtomicBool::new(false),
            active_pack,
            index,
            files: files.clone(),
            max_pack_bytes: max_pack_bytes as u64,
            write_lock: Mutex::default(),
            recent_puts: Mutex::default(),
            pending_puts: Mutex::default(),
        })
    }

    /// Returns whether each patch's object is present or could be built, and the built ones. A
    /// collection keeps the present ones as if they had been put.
    pub fn apply_patches(&self, patches: &[ObjectPatch]) -> io::Result<(Vec<bool>, Vec<Bytes>)> {
        self.protect_objects(patches.iter().map(|patch| &patch.hash))?;
        let (mut open_pack, mut are_available, mut new_objects) = (None, Vec::new(), Vec::new());
        let mut read_object =
            |hash| ignore_unreadable(self.read_object(hash, &mut open_pack)).map(Option::flatten);
        for ObjectPatch { hash, difference } in patches {
            let mut is_available = read_object(hash)?.is_some();
            if let Some(difference) = difference.as_ref().filter(|_| !is_available)
                && let Some(base) = read_object(&difference.base)?
                && let Some(object) = difference.build_object(&base, *hash)
            {
                new_objects.push(object);
                is_available = true;
            }
            are_available.push(is_available);
        }
        Ok((are_available, new_objects))
    }

    /// From now on a collection keeps each copy of `hashes` that a search finds, or that is written.
    fn protect_objects<'a>(&self, hashes: impl Iterator<Item = &'a Hash>) -> io::Result<()> {
        let mut recent_puts = self.lock_unless_stalled(&self.recent_puts)?;
        hashes.for_each(|hash| recent_puts.insert(hash));
        Ok(())
    }

    fn lock_unless_stalled<'a, T>(&self, mutex: &'a Mutex<T>) -> io::Result<MutexGuard<'a, T>> {
        loop {
            match mutex.try_lock_for(STALL_CHECK_INTERVAL) {
                Some(guard) => return Ok(guard),
                // Puts that waited behind a hung one would take every thread of the caller's pool.
                None if self.files.disk.is_stalled() => {
                    return Err(io::Error::other("an earlier put waits for a stalled volume"));
                }
                None => {}
            }
        }
    }

    pub fn read_objects(&self, hashes: &[Hash]) -> impl Iterator<Item = io::Result<Option<Bytes>>> {
        let mut open_pack = None;
        hashes.iter().map(move |hash| self.read_object(hash, &mut open_pack))
    }

    pub fn get_sealed_pack_count(&self) -> u32 {
        self.active_pack.read().number
    }

    pub fn needs_maintenance(&self) -> bool {
        let pack_count = self.get_sealed_pack_count();
        self.index.find_unindexed_source(pack_count).is_some() || self.index.needs_merge(pack_count)
    }

    /// Rebuilds one pack's run or advances a merge. One thread at a time.
    pub fn run_maintenance(&self) -> Result<()> {
        let pack_count = self.get_sealed_pack_count();
        match self.index.find_unindexed_source(pack_count) {
            Some(number) => Ok(self.index_pack(&scan_pack(&self.files, number)?)?),
            None => Ok(self.index.run_merge_step(pack_count)?),
        }
    }

    /// The caller holds `write_lock`.
    fn write_batch(&self, batch: &[u8]) -> io::Result<()> {
        let (mut number, mut offset, is_closed) = {
            let pack = self.active_pack.read();
            (pack.number, pack.length, pack.is_closed)
        };
        if is_closed || offset >= self.max_pack_bytes {
            // If the pack's volume has failed, maintenance indexes the pack once it can be read.
            if ignore_unreadable(read_pack_length(&self.files, number))?.is_some() {
                self.index_pack(&self.active_pack.read())?;
            }
            (number, offset) = (number + 1, 0);
            *self.active_pack.write() = PackContents { number, ..PackContents::default() };
        }
        if offset == 0 {
            offset = self.create_pack(number)?;
        }
        let write_records = || {
            let file = self.files.disk.open_file(&get_pack_name(number))?;
            file.write_at(offset, batch)?;
            file.sync_data()
        };
        write_records().inspect_err(|_| self.active_pack.write().is_closed = true)?;
        self.active_pack.write().add_records(batch, offset);
        self.stored_bytes.fetch_add(batch.len() as u64, Ordering::Relaxed);
        Ok(())
    }

    /// Returns the offset of the first record.
    fn create_pack(&self, number: u32) -> io::Result<u64> {
        let mut writer = self.files.create_writer(&get_pack_name(number), Placement::AnyVolume)?;
        writer.append_with(|output| {
            self.files.append_envelope(output, PACK_FORMAT, ());
            Ok(())
        })?;
        let offset = writer.get_offset();
        writer.commit().map(|()| offset)
    }

    fn index_pack(&self, pack: &PackContents) -> io::Result<()> {
        let rows = pack.locations.iter().map(|(hash, (number, offset, length))| {
            let prefix = &hash.0[..HASH_PREFIX_BYTES];
            join_fields(&[
                prefix,
                &number.to_le_bytes(),
                &offset.to_le_bytes(),
                &length.to_le_bytes(),
            ])
        });
        let length = read_pack_length(&self.files, pack.number)?.unwrap_or(0);
        self.index.add_source(pack.number, length, |writer| writer.write_table(OBJECT_TABLE, rows))
    }

    /// Returns the first intact copy of an object. A failed read is an error if there is no other.
    fn read_object(&self, hash: &Hash, open_pack: &mut OpenPack) -> io::Result<Option<Bytes>> {
        loop {
            let removed_pack_count = self.removed_pack_count.load(Ordering::SeqCst);
            let object = self.find_object(hash, open_pack)?;
            // A collection may have moved the object during the search.
            if object.is_some()
                || removed_pack_count == self.removed_pack_count.load(Ordering::SeqCst)
            {
                return Ok(object);
            }
        }
    }

    fn find_object(&self, hash: &Hash, open_pack: &mut OpenPack) -> io::Result<Option<Bytes>> {
        // The active pack comes first: sealing adds its run before it clears its locations.
        let active_pack = self.active_pack.read();
        let mut locations = Vec::from_iter(active_pack.locations.get(hash).copied());
        let pack_count = active_pack.number;
        drop(active_pack);
        let prefix = &hash.0[..HASH_PREFIX_BYTES];
        let runs = self.index.get_runs();
        let (mut remaining_runs, mut read_error) = (runs.iter().rev(), None);
        let mut is_index_damaged = false;
        loop {
            for location in locations {
                match ignore_damage(self.read_record(hash, location, open_pack)) {
                    Ok(Some(data)) => return Ok(Some(data)),
                    Ok(None) => {}
                    Err(error) => read_error = Some(error),
                }
            }
            let Some(run) = remaining_runs.next() else {
                if is_index_damaged || count_covered_sources(&runs) < pack_count {
                    self.has_uncertain_miss.store(true, Ordering::Relaxed);
                }
                return read_error.map_or(Ok(None), Err);
            };
            let found_locations = run.scan_prefix(OBJECT_TABLE, prefix, prefix).and_then(|rows| {
                rows.map(|row| borsh::from_slice(&row?[HASH_PREFIX_BYTES..])).collect()
            });
            let found_locations = ignore_unreadable(found_locations)?;
            is_index_damaged |= found_locations.is_none();
            locations = found_locations.unwrap_or_default();
        }
    }

    fn read_record(
        &self,
        hash: &Hash,
        (number, offset, length): Location,
        open_pack: &mut OpenPack,
    ) -> io::Result<Bytes> {
        let (_, file) = match open_pack {
            Some(pack) if pack.0 == number => pack,
            _ => open_pack.insert((number, self.files.disk.open_file(&get_pack_name(number))?)),
        };
        let record = file.read_range(offset.into(), length as usize)?;
        let data = parse_record(&record, 0)
            .inspect_err(|_| self.files.damage_counter.record_damage())?
            .strip_prefix(&hash.0);
        let create_error = || create_damage_error("record holds another object");
        let mut object = Vec::new();
        decompress_into(data.ok_or_else(create_error)?, &mut object)?;
        // In a pack of release 0.1, a record may be a part of another object that a torn write left.
        if hash_object(&object) == *hash { Ok(object.into()) } else { Err(create_error()) }
    }
}

impl PackContents {
    /// Adds the valid records at the start of `bytes`, which lie at `offset` in the pack.
    fn add_records(&mut self, bytes: &[u8], offset: u64) {
        self.length = offset;
        for (payload, end) in scan_records(bytes, 0, 0) {
            let Some(hash) = payload.first_chunk() else { break };
            let length = (RECORD_HEADER_BYTES + payload.len()) as u32;
            self.locations.insert(Hash(*hash), (self.number, self.length as u32, length));
            self.length = offset + end as u64;
        }
    }
}

/// Lists a pack's intact objects, and makes them durable.
fn scan_pack(files: &Files, number: u32) -> Result<PackContents> {
    let name = get_pack_name(number);
    let read_pack = || {
        let file = files.disk.open_file(&name)?;
        // A volume that has turned read-only refuses the fsync, and still serves its files.
        let is_writable = file.sync_and_discard_cache().is_ok();
        Ok((file.read_all()?, is_writable))
    };
    let (bytes, is_writable) =
        ignore_damage(read_pack()).map_err(add_file_name(&name))?.unwrap_or((Vec::new(), true));
    let mut pack = PackContents { number, ..PackContents::default() };
    if files.parse_envelope::<()>(&name, PACK_FORMAT, &bytes)?.is_some() {
        pack.length = (RECORD_HEADER_BYTES + parse_record(&bytes, 0)?.len()) as u64;
    }
    for (offset, hash, record) in list_records(&bytes) {
        pack.is_closed |= offset as u64 != pack.length;
        pack.locations.insert(hash, (number, offset as u32, record.len() as u32));
        pack.length = (offset + record.len()) as u64;
    }
    pack.is_closed |= !is_writable || pack.length < bytes.len() as u64;
    Ok(pack)
}

/// Returns `None` if the pack is missing. The length of a closed pack is its id in the index.
fn read_pack_length(files: &Files, number: u32) -> io::Result<Option<u64>> {
    ignore_damage(files.disk.open_file(&get_pack_name(number)).and_then(|file| file.get_length()))
}

/// Returns the names of the index runs and then the packs, so that no run is newer than the packs.
pub(crate) fn list_object_files(files: &Files) -> io::Result<Vec<(String, Placement)>> {
    let mut names = list_run_files(files, INDEX_DIRECTORY, u32::MAX)?;
    let numbers = list_pack_numbers(files)?.into_iter();
    names.extend(numbers.map(|number| (get_pack_name(number), Placement::AnyVolume)));
    Ok(names)
}

fn list_pack_numbers(files: &Files) -> io::Result<Vec<u32>> {
    let names = files.disk.list_files(PACK_DIRECTORY)?;
    Ok(names.iter().filter_map(|name| name.strip_suffix(PACK_SUFFIX)?.parse().ok()).collect())
}

fn get_pack_name(number: u32) -> String {
    format!("{PACK_DIRECTORY}/{number:010}{PACK_SUFFIX}")
}
