//! The store of one storage node: its lanes, its objects, and their shared maintenance.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, Weak};

use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use veract_protocol::{Hash, Height, LaneId, NetworkId, ObjectPatch};

use crate::archive_disk::ArchiveDisk;
use crate::archive_reader::ArchiveReader;
use crate::disk::{Disk, Placement, VolumeStatus};
use crate::error::{Result, StoreError, ignore_damage};
use crate::files::Files;
use crate::health::StoreHealth;
use crate::lane::{LaneLog, LaneState, SharedResources};
use crate::objects::{CollectionSummary, ObjectSet, ObjectStore};
use crate::options::StoreOptions;
use crate::recovery::{DAMAGE_MARKER_NAME, recover_lanes};
use crate::wal::FileEnd;

/// A copy lacks later blocks, so [`Store::open`] refuses it until this file has been removed.
pub const RESTORE_MARKER_NAME: &str = "store.restored";

/// Free space is measured again each time the log has grown by this fraction of the reserve.
const SPACE_CHECK_DIVISOR: u64 = 16;

/// A maintenance call that had other work scrubs this fraction of the usual amount.
const BUSY_SCRUB_DIVISOR: usize = 8;

/// A maintenance call scrubs this many lanes, because each costs several reads of the device.
const MAX_SCRUBBED_LANE_COUNT: usize = 8;

/// While sealing is overdue, a maintenance call visits every lane up to this many times.
const MAX_PASS_COUNT: usize = 16;

/// The disk engine of one storage node.
pub struct Store {
    shared: Arc<SharedResources>,
    lanes: RwLock<BTreeMap<LaneId, LaneLog>>,
    objects: ObjectStore,
    /// Held by whoever changes the log's files. It has the position of the log's scrub.
    wal_maintenance: Mutex<FileEnd>,
    object_maintenance: Mutex<()>,
    /// The index of the next lane to scrub, modulo the lane count.
    scrub_lane_index: AtomicUsize,
    /// The result of the last free space check.
    was_full: AtomicBool,
    /// The write-ahead log's byte count at the last free space check.
    checked_wal_bytes: AtomicU64,
    /// Set when sealing is behind in a lane and maintenance has failed.
    is_sealing_stalled: AtomicBool,
    /// Present while the file [`DAMAGE_MARKER_NAME`] is. See [`Self::record_refill`].
    refilled_logs: Mutex<Option<BTreeSet<LaneId>>>,
    /// Whether that file is to be removed.
    is_refilled: AtomicBool,
    volumes: Mutex<Vec<VolumeStatus>>,
    maintenance_error: Mutex<Option<String>>,
}

/// Sizes and counters for status pages and metrics.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize)]
pub struct StoreStatistics {
    /// Entries in all lanes, sealed or not.
    pub entry_count: u64,
    /// Entries in the sealed segments of all lanes.
    pub sealed_entry_count: u64,
    /// Sealed segments in all lanes.
    pub segment_count: u64,
    /// The length of the segment files.
    pub segment_bytes: u64,
    /// The length of the index files.
    pub index_bytes: u64,
    /// The length of the packs of checkpoint objects.
    pub object_bytes: u64,
    /// The size of the blocks that are only in memory and in the write-ahead log.
    pub unsealed_bytes: u64,
    /// Segments that await repair.
    pub damaged_segment_count: u64,
    /// Write-ahead log fsyncs since the store was opened.
    pub sync_count: u64,
    /// Bytes written to the write-ahead log since the store was opened.
    pub wal_written_bytes: u64,
}

impl Store {
    /// Opens or creates the store on `disk`. Everything that it recovers is durable. Blocking.
    pub fn open(
        disk: Arc<dyn Disk>,
        network_id: NetworkId,
        options: StoreOptions,
    ) -> Result<Arc<Self>> {
        options.validate()?;
        if ignore_damage(disk.open_file(RESTORE_MARKER_NAME))?.is_some() {
            return Err(StoreError::Restored);
        }
        let files = Files::with_limits(disk, network_id.0, options.open_file_limits);
        let (states, wal) = recover_lanes(&files, &options)?;
        let damage_marker = ignore_damage(files.disk.open_file(DAMAGE_MARKER_NAME))?;
        let shared = Arc::new(SharedResources::new(files, options, wal));
        let lanes: BTreeMap<_, _> = (states.into_iter())
            .map(|(lane, state)| (lane, LaneLog::new(shared.clone(), state)))
            .collect();
        lanes.values().try_for_each(LaneLog::load_archived_prefix)?;
        lanes.values().try_for_each(LaneLog::load_index)?;
        lanes.values().try_for_each(LaneLog::find_lost_segments)?;
        let pack_bytes = shared.options.segment_bytes;
        let store = Self {
            objects: ObjectStore::open(&shared.files, &shared.page_cache, pack_bytes)?,
            volumes: shared.files.disk.check_volumes().into(),
            shared,
            lanes: RwLock::new(lanes),
            wal_maintenance: Mutex::default(),
            object_maintenance: Mutex::default(),
            scrub_lane_index: AtomicUsize::new(0),
            was_full: AtomicBool::new(false),
            checked_wal_bytes: AtomicU64::new(0),
            is_sealing_stalled: AtomicBool::new(false),
            refilled_logs: Mutex::new(damage_marker.map(|_| BTreeSet::new())),
            is_refilled: AtomicBool::new(false),
            maintenance_error: Mutex::default(),
        };
        store.measure_fullness();
        Ok(Arc::new(store))
    }

    /// Returns the log of `lane`, which is empty if the lane is new. Does no I/O.
    pub fn open_lane(&self, lane: LaneId) -> LaneLog {
        let create_log = || LaneLog::new(self.shared.clone(), LaneState::new(lane));
        self.lanes.write().entry(lane).or_insert_with(create_log).clone()
    }

    /// Makes every earlier change of every lane durable. Concurrent calls share one fsync. Blocking.
    ///
    /// After [`StoreError::Full`] the changes stay queued and the call can be repeated. After
    /// [`StoreError::Poisoned`] every later call fails too. It never does or awaits maintenance.
    pub fn sync(&self) -> Result<()> {
        let result = self.shared.wal.sync();
        let written_bytes = self.shared.wal.get_counters().written_bytes;
        let next_check = self.checked_wal_bytes.load(Ordering::Relaxed)
            + self.shared.options.reserve_bytes / SPACE_CHECK_DIVISOR;
        if result.is_err() || written_bytes >= next_check {
            self.checked_wal_bytes.store(written_bytes, Ordering::Relaxed);
            self.measure_fullness();
        }
        self.shared.files.pacer.record_sync();
        self.measure_backlog();
        result
    }

    /// Whether new blocks should be refused, because free space is below the reserve or blocks
    /// cannot leave memory. The reserve leaves space for blocks in flight, elections and sealing.
    /// Three atomic loads unless it is full.
    pub fn is_full(&self) -> bool {
        self.is_backlog_over_limit() || self.is_unwritable()
    }

    /// Whether this start or an earlier one found that durable records are gone, and the lanes have
    /// not been refilled since. The store then lacks changes that it may have acknowledged.
    pub fn has_lost_records(&self) -> bool {
        self.refilled_logs.lock().is_some()
    }

    /// Notes that the replicated log `lane` durably holds all that it lost. Once that is true of each
    /// of `all_logs`, maintenance ends [`Self::has_lost_records`]. Does no I/O.
    pub fn record_refill(&self, lane: LaneId, mut all_logs: impl Iterator<Item = LaneId>) {
        if let Some(refilled_logs) = &mut *self.refilled_logs.lock() {
            refilled_logs.insert(lane);
            let is_complete = all_logs.all(|log| refilled_logs.contains(&log));
            self.is_refilled.store(is_complete, Ordering::Relaxed);
        }
    }

    /// Returns the free space below which [`Self::is_full`] holds.
    pub fn get_reserve_bytes(&self) -> u64 {
        self.shared.options.reserve_bytes
    }

    /// Returns the state of the disks at the last [`Self::run_maintenance`]. Does no I/O.
    pub fn get_health(&self) -> StoreHealth {
        StoreHealth {
            volumes: self.volumes.lock().clone(),
            reserve_bytes: self.shared.options.reserve_bytes,
            maintenance_error: self.maintenance_error.lock().clone(),
            is_sealing_stalled: self.is_sealing_stalled.load(Ordering::Relaxed)
                || self.is_backlog_over_limit(),
        }
    }

    /// Durably stores `objects` under their content addresses. Blocking.
    pub fn put_objects(&self, objects: &[Bytes]) -> Result<()> {
        let total_bytes: u64 = objects.iter().map(|object| object.len() as u64).sum();
        let available_bytes = self.shared.files.disk.get_available_bytes(Placement::AnyVolume)?;
        if available_bytes.saturating_sub(total_bytes) < self.shared.options.reserve_bytes {
            return Err(StoreError::Full);
        }
        Ok(self.objects.put_objects(objects)?)
    }

    /// Returns each object, or `None` if it is absent or damaged. Blocking.
    pub fn get_objects(&self, hashes: &[Hash]) -> Result<Vec<Option<Bytes>>> {
        self.read_objects(hashes).collect()
    }

    /// Returns, for each patch, whether its object is then stored. That counts as a put. Blocking.
    pub fn patch_objects(&self, patches: &[ObjectPatch]) -> Result<Vec<bool>> {
        let (are_stored, new_objects) = self.objects.apply_patches(patches)?;
        if !new_objects.is_empty() {
            self.put_objects(&new_objects)?;
        }
        Ok(are_stored)
    }

    /// Like [`Self::get_objects`], but reads each object on demand, so that the caller can bound memory.
    pub fn read_objects(&self, hashes: &[Hash]) -> impl Iterator<Item = Result<Option<Bytes>>> {
        self.objects.read_objects(hashes).map(|object| Ok(object?))
    }

    /// Passes every stored object to `visit`, possibly more than once. Blocking.
    pub fn scan_objects(&self, visit: impl FnMut(Hash, &[u8])) -> Result<()> {
        Ok(self.objects.scan_objects(visit)?)
    }

    /// Starts a period. [`Self::retain_objects`] keeps the objects of every put in this period and
    /// the three before it, and frees nothing during the first three.
    pub fn start_object_period(&self) {
        self.objects.start_period();
    }

    /// Frees objects that are neither `needed` nor recently put, where that shrinks a filled pack
    /// by a quarter. One thread at a time. Blocking.
    pub fn retain_objects(&self, needed: &ObjectSet) -> Result<CollectionSummary> {
        Ok(self.objects.retain_objects(needed)?)
    }

    /// Whether [`Self::run_maintenance`] has work, other than scrubbing, that no thread is doing.
    /// It is `false` on a full disk, where the periodic call retries instead.
    pub fn needs_maintenance(&self) -> bool {
        let has_work = (!self.wal_maintenance.is_locked() && self.needs_wal_maintenance())
            || self.is_refilled.load(Ordering::Relaxed)
            || self.lanes.read().values().any(LaneLog::needs_maintenance)
            || (!self.object_maintenance.is_locked() && self.objects.needs_maintenance());
        has_work && !self.is_unwritable() && self.shared.wal.check_poison().is_ok()
    }

    /// Does a bounded amount of sealing, index merging, log file recycling and scrubbing. Call it
    /// when [`Self::needs_maintenance`] and about once a second. Concurrent calls work on different
    /// lanes. Blocking.
    pub fn run_maintenance(&self) -> Result<()> {
        let result = self.run_maintenance_tasks();
        let mut volumes = self.shared.files.disk.check_volumes();
        if let (Some(sequence), Err(error), Some(volume)) =
            (self.shared.wal.pool.get_damaged_sequence(), &result, volumes.first_mut())
        {
            volume.error = Some(format!(
                "write-ahead log file {sequence} is damaged, and its repair fails: {error}"
            ));
        }
        *self.volumes.lock() = volumes;
        *self.maintenance_error.lock() = result.as_ref().err().map(StoreError::to_string);
        let is_stalled =
            result.is_err() && self.lanes.read().values().any(LaneLog::is_sealing_behind);
        self.is_sealing_stalled.store(is_stalled, Ordering::Relaxed);
        result
    }

    fn run_maintenance_tasks(&self) -> Result<()> {
        self.shared.wal.check_poison()?;
        let lanes = self.list_lanes();
        // One failing task, as on a full disk, must not keep the others from freeing space.
        let mut results = vec![self.maintain_wal()];
        for _ in 0..MAX_PASS_COUNT {
            for lane in &lanes {
                results.extend([lane.run_maintenance(), self.maintain_wal()]);
                self.measure_backlog();
            }
            if !self.shared.files.pacer.is_overdue() || results.iter().any(Result::is_err) {
                break;
            }
        }
        results.extend([self.maintain_objects(), self.remove_damage_marker()]);
        results.push(self.shared.files.removed.free_space(&self.shared.files).map(|()| false));
        self.measure_fullness();
        let divisor = if results.contains(&Ok(true)) { BUSY_SCRUB_DIVISOR } else { 1 };
        let scrub_bytes = self.shared.options.scrub_bytes / divisor;
        results.extend([self.scrub_wal(scrub_bytes).map(|()| false), self.maintain_wal()]);
        let lane_count = lanes.len().min(MAX_SCRUBBED_LANE_COUNT);
        let first_index = self.scrub_lane_index.fetch_add(lane_count, Ordering::Relaxed);
        results.extend((first_index..first_index + lane_count).map(|index| {
            lanes[index % lanes.len()].scrub(scrub_bytes / lane_count).map(|()| false)
        }));
        results.into_iter().try_for_each(|result| result.map(drop))
    }

    /// Makes `reader` the source of the blocks of deleted segments. Only the first call has an effect.
    pub fn set_archive_reader(&self, reader: Weak<dyn ArchiveReader>) {
        _ = self.shared.archive.reader.set(reader);
    }

    /// Returns how many of a lane's last deleted blocks have their hashes on this node.
    pub fn get_kept_hash_count(&self) -> Height {
        self.shared.options.archived_hash_count
    }

    /// Returns the disk, for the files of the archive. Does no I/O.
    pub fn get_archive_disk(&self) -> ArchiveDisk {
        let SharedResources { files, options, .. } = &*self.shared;
        ArchiveDisk {
            files: files.clone(),
            reserve_bytes: options.reserve_bytes,
            temporary_file_number: Arc::default(),
        }
    }

    /// Returns how often the store has detected damaged data, in or since [`Self::open`]. Does no I/O.
    pub fn get_damage_count(&self) -> u64 {
        self.shared.files.damage_counter.get_count()
    }

    /// Returns current sizes and counters. Does no I/O.
    pub fn get_statistics(&self) -> StoreStatistics {
        let counters = self.shared.wal.get_counters();
        let mut statistics = StoreStatistics {
            sync_count: counters.sync_count,
            wal_written_bytes: counters.written_bytes,
            object_bytes: self.objects.stored_bytes.load(Ordering::Relaxed),
            index_bytes: self.objects.index.get_stored_bytes(),
            ..StoreStatistics::default()
        };
        self.lanes.read().values().for_each(|lane| lane.add_statistics(&mut statistics));
        statistics
    }

    pub(crate) fn list_heights(&self) -> BTreeMap<LaneId, Height> {
        self.lanes.read().iter().map(|(lane, log)| (*lane, log.get_last_height())).collect()
    }

    /// Returns the lanes that are on the disk or have been opened.
    pub fn list_lane_ids(&self) -> Vec<LaneId> {
        self.lanes.read().keys().copied().collect()
    }

    fn list_lanes(&self) -> Vec<LaneLog> {
        self.lanes.read().values().cloned().collect()
    }

    fn measure_backlog(&self) {
        let (mut total_bytes, mut max_bytes) = (0, 0);
        for bytes in self.lanes.read().values().map(LaneLog::count_sealable_bytes) {
            (total_bytes, max_bytes) = (total_bytes + bytes, max_bytes.max(bytes));
        }
        self.shared.backlog_bytes.store(total_bytes, Ordering::Relaxed);
        self.shared.files.pacer.record_backlog(max_bytes, self.shared.options.segment_bytes as u64);
    }

    fn is_backlog_over_limit(&self) -> bool {
        self.shared.backlog_bytes.load(Ordering::Relaxed) > self.shared.options.max_backlog_bytes
    }

    fn is_unwritable(&self) -> bool {
        self.is_sealing_stalled.load(Ordering::Relaxed)
            || (self.was_full.load(Ordering::Relaxed) && self.measure_fullness())
    }

    fn measure_fullness(&self) -> bool {
        let available_bytes = self.shared.files.disk.get_available_bytes(Placement::Primary);
        let is_full = available_bytes.unwrap_or(0) < self.shared.options.reserve_bytes;
        self.was_full.store(is_full, Ordering::Relaxed);
        is_full
    }

    fn needs_wal_maintenance(&self) -> bool {
        self.shared.wal.pool.needs_spare_file()
            || self.shared.wal.pool.get_damaged_sequence().is_some()
            || self.is_oldest_wal_file_unused()
            || self.is_wal_over_limit()
    }

    fn is_oldest_wal_file_unused(&self) -> bool {
        self.shared.wal.pool.get_oldest_file_end().is_some_and(|end_position| {
            self.lanes.read().values().all(|lane| lane.get_required_position() >= end_position)
        })
    }

    fn is_wal_over_limit(&self) -> bool {
        self.shared.wal.pool.is_over_limit(|| self.get_statistics().unsealed_bytes)
    }

    /// Returns whether there was work.
    fn maintain_wal(&self) -> Result<bool> {
        let guard = self.wal_maintenance.try_lock();
        if guard.is_none() || !self.needs_wal_maintenance() {
            return Ok(false);
        }
        let released = self.release_wal_files();
        // Without a spare file the active one would grow for as long as the release fails.
        let prepared = self.shared.wal.pool.prepare_spare_file(self.shared.options.reserve_bytes);
        released.and(prepared.map_err(StoreError::from)).map(|()| true)
    }

    /// The caller holds `wal_maintenance`.
    fn release_wal_files(&self) -> Result<()> {
        let wal = &self.shared.wal;
        wal.retire_damaged_file()?;
        let oldest_end = wal.pool.get_oldest_file_end().filter(|_| self.is_wal_over_limit());
        if let Some(position) = wal.pool.get_damaged_file_end().or(oldest_end) {
            self.list_lanes().iter().try_for_each(|lane| lane.release_records_before(position))?;
        }
        while self.is_oldest_wal_file_unused() {
            // The records that supersede the file's may still be queued.
            wal.wait_until_durable(&self.shared.files, wal.get_next_position())?;
            wal.pool.release_oldest_file()?;
        }
        Ok(())
    }

    /// Returns whether there was work.
    fn remove_damage_marker(&self) -> Result<bool> {
        if !self.is_refilled.load(Ordering::Relaxed) {
            return Ok(false);
        }
        self.shared.files.disk.remove_file(DAMAGE_MARKER_NAME)?;
        *self.refilled_logs.lock() = None;
        self.is_refilled.store(false, Ordering::Relaxed);
        Ok(true)
    }

    fn scrub_wal(&self, max_bytes: usize) -> Result<()> {
        let Some(mut cursor) = self.wal_maintenance.try_lock() else { return Ok(()) };
        Ok(self.shared.wal.scrub(&self.shared.files, &mut cursor, max_bytes)?)
    }

    /// Returns whether there was work.
    fn maintain_objects(&self) -> Result<bool> {
        let guard = self.object_maintenance.try_lock();
        if guard.is_none() || !self.objects.needs_maintenance() {
            return Ok(false);
        }
        self.objects.run_maintenance().map(|()| true)
    }
}
