//! A seeded in-memory [`Disk`] with fault injection, for tests and the simulator.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::sync::Arc;

use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use super::{Disk, DiskFile, Placement, VolumeStatus};

/// The unit in which a power loss keeps or drops unsynced data.
const SECTOR_BYTES: usize = 512;

/// An in-memory disk. The same seed and calls give the same faults. Clones share the contents.
#[derive(Clone)]
pub struct MemoryDisk(Arc<Mutex<DiskState>>);

/// The contents of a [`MemoryDisk`] at one moment. The default is an empty disk.
#[derive(Clone, Default)]
pub struct DiskSnapshot(BTreeMap<String, FileState>);

struct DiskState {
    files: BTreeMap<String, Arc<Mutex<FileState>>>,
    random: StdRng,
    /// Separate, so that the faults of a seed do not depend on the number of nonces.
    nonce_random: StdRng,
    capacity_bytes: u64,
    /// Rises at each power loss. Handles of earlier generations fail, as their process is dead.
    generation: u64,
    /// The number of modifying operations that still succeed, if limited.
    remaining_operation_count: Option<u64>,
    is_sync_failing: bool,
}

#[derive(Clone, Default)]
struct FileState {
    bytes: Vec<u8>,
    synced_length: usize,
    /// The durable contents of each sector that was written since the last sync.
    original_sectors: BTreeMap<usize, Vec<u8>>,
    /// The durable contents of each sector whose writeback failed, or that the device has damaged. As on
    /// Linux, reads return the cached contents until those are discarded, and no later fsync writes them.
    unwritten_sectors: BTreeMap<usize, Vec<u8>>,
    is_name_durable: bool,
}

struct MemoryFile {
    disk: MemoryDisk,
    state: Arc<Mutex<FileState>>,
    generation: u64,
    is_cached: bool,
}

impl MemoryDisk {
    /// Creates an empty disk of unlimited capacity.
    pub fn new(seed: u64) -> Self {
        Self(Arc::new(Mutex::new(DiskState {
            files: BTreeMap::new(),
            random: StdRng::seed_from_u64(seed),
            nonce_random: StdRng::seed_from_u64(!seed),
            capacity_bytes: u64::MAX,
            generation: 0,
            remaining_operation_count: None,
            is_sync_failing: false,
        })))
    }

    /// Drops none, some or all of each file's unsynced sectors, invalidates open handles and ends
    /// injected I/O errors. To simulate a killed process instead, only drop the store.
    pub fn simulate_power_loss(&self) {
        let disk = &mut *self.0.lock();
        disk.generation += 1;
        disk.remaining_operation_count = None;
        disk.is_sync_failing = false;
        disk.files.retain(|_, file| file.lock().is_name_durable || disk.random.random());
        for file in disk.files.values() {
            file.lock().tear_unsynced_writes(&mut disk.random);
        }
    }

    /// Copies the contents, for [`Self::restore_snapshot`].
    pub fn take_snapshot(&self) -> DiskSnapshot {
        let disk = self.0.lock();
        let files = disk.files.iter().map(|(name, file)| (name.clone(), file.lock().clone()));
        DiskSnapshot(files.collect())
    }

    /// Rolls the disk back, as if it had lost power when `snapshot` was taken.
    pub fn restore_snapshot(&self, snapshot: &DiskSnapshot) {
        let files = snapshot.0.clone().into_iter();
        self.0.lock().files = files.map(|(name, file)| (name, Arc::new(file.into()))).collect();
        self.simulate_power_loss();
    }

    /// Flips one bit in a random non-empty file whose name contains `name_filter`, and returns the
    /// file's name.
    pub fn flip_random_bit(&self, name_filter: &str) -> Option<String> {
        self.damage_random_file(name_filter, |file, random| {
            let offset = random.random_range(0..file.bytes.len());
            file.bytes[offset] ^= 1 << random.random_range(0..8);
        })
    }

    /// Flips one bit of the synced byte at `offset` of file `name`, and leaves the page cache intact.
    pub fn flip_device_bit(&self, name: &str, offset: usize) {
        let disk = self.0.lock();
        let FileState { bytes, unwritten_sectors, .. } = &mut *disk.files[name].lock();
        let sector = offset / SECTOR_BYTES;
        let copy_sector = || bytes.chunks(SECTOR_BYTES).nth(sector).unwrap_or_default().to_vec();
        unwritten_sectors.entry(sector).or_insert_with(copy_sector)[offset % SECTOR_BYTES] ^= 1;
    }

    /// Shortens a random non-empty file whose name contains `name_filter`, and returns its name.
    pub fn truncate_random_file(&self, name_filter: &str) -> Option<String> {
        self.damage_random_file(name_filter, |file, random| {
            file.bytes.truncate(random.random_range(0..file.bytes.len()));
            file.synced_length = file.synced_length.min(file.bytes.len());
        })
    }

    /// Makes writes that would raise the total file length above `capacity_bytes` fail.
    pub fn set_capacity(&self, capacity_bytes: u64) {
        self.0.lock().capacity_bytes = capacity_bytes;
    }

    /// Returns the total length of all files.
    pub fn get_used_bytes(&self) -> u64 {
        self.0.lock().get_used_bytes()
    }

    /// Makes every fsync fail and leave its writes only in the cache, or succeed again.
    pub fn set_sync_failure(&self, is_failing: bool) {
        self.0.lock().is_sync_failing = is_failing;
    }

    /// Lets `operation_count` more modifying operations succeed and fails the rest, so that a
    /// following power loss falls inside a store call.
    pub fn fail_after_operations(&self, operation_count: u64) {
        self.0.lock().remaining_operation_count = Some(operation_count);
    }

    /// Returns the number of open file handles, plus that of this disk's clones.
    pub fn count_handles(&self) -> usize {
        Arc::strong_count(&self.0)
    }

    fn open_handle(&self, name: &str, is_cached: bool) -> io::Result<Arc<dyn DiskFile>> {
        let disk = self.0.lock();
        let state = disk.files.get(name).ok_or(ErrorKind::NotFound)?.clone();
        let generation = disk.generation;
        Ok(Arc::new(MemoryFile { disk: self.clone(), state, generation, is_cached }))
    }

    fn damage_random_file(
        &self,
        name_filter: &str,
        apply_damage: impl FnOnce(&mut FileState, &mut StdRng),
    ) -> Option<String> {
        let disk = &mut *self.0.lock();
        let candidates: Vec<_> = (disk.files.iter())
            .filter(|(name, file)| name.contains(name_filter) && !file.lock().bytes.is_empty())
            .collect();
        let (name, file) = *candidates.choose(&mut disk.random)?;
        apply_damage(&mut file.lock(), &mut disk.random);
        Some(name.clone())
    }
}

impl DiskState {
    fn get_used_bytes(&self) -> u64 {
        self.files.values().map(|file| file.lock().bytes.len() as u64).sum()
    }

    fn get_available_bytes(&self) -> u64 {
        match self.capacity_bytes {
            u64::MAX => u64::MAX,
            capacity_bytes => capacity_bytes.saturating_sub(self.get_used_bytes()),
        }
    }

    fn count_operation(&mut self) -> io::Result<()> {
        if let Some(count) = &mut self.remaining_operation_count {
            *count = count.checked_sub(1).ok_or_else(|| io::Error::other("injected I/O error"))?;
        }
        Ok(())
    }
}

impl FileState {
    fn write_at(&mut self, offset: usize, bytes: &[u8]) {
        let end = offset + bytes.len();
        for sector in offset / SECTOR_BYTES..end.div_ceil(SECTOR_BYTES) {
            let suffix = self.bytes.get(sector * SECTOR_BYTES..).unwrap_or_default();
            let original = &suffix[..suffix.len().min(SECTOR_BYTES)];
            let unwritten = self.unwritten_sectors.remove(&sector);
            let get_original = || unwritten.unwrap_or_else(|| original.to_vec());
            self.original_sectors.entry(sector).or_insert_with(get_original);
        }
        self.bytes.resize(self.bytes.len().max(end), 0);
        self.bytes[offset..end].copy_from_slice(bytes);
    }

    /// Replaces the cached bytes from `offset` on, which `buffer` holds, with those of the device.
    fn overlay_device_bytes(&self, offset: usize, buffer: &mut [u8]) {
        let end = offset + buffer.len();
        let sectors = offset / SECTOR_BYTES..end.div_ceil(SECTOR_BYTES);
        for (sector, original) in self.unwritten_sectors.range(sectors) {
            let start = sector * SECTOR_BYTES;
            for index in start.max(offset)..end.min(start + SECTOR_BYTES) {
                buffer[index - offset] = original.get(index - start).copied().unwrap_or(0);
            }
        }
    }

    fn discard_cache(&mut self) {
        for (sector, mut original) in std::mem::take(&mut self.unwritten_sectors) {
            if let Some(current) = self.bytes.chunks_mut(SECTOR_BYTES).nth(sector) {
                original.resize(current.len(), 0);
                current.copy_from_slice(&original);
            }
        }
    }

    fn tear_unsynced_writes(&mut self, random: &mut StdRng) {
        self.discard_cache();
        let (loss_probability, length) = match random.random_range(0..4) {
            0 => (0.0, self.bytes.len()),
            1 => (0.3, random.random_range(self.synced_length..=self.bytes.len())),
            _ => (1.0, self.synced_length),
        };
        self.bytes.truncate(length);
        for (sector, mut original) in std::mem::take(&mut self.original_sectors) {
            if let Some(current) = self.bytes.chunks_mut(SECTOR_BYTES).nth(sector)
                && random.random_bool(loss_probability)
            {
                original.resize(current.len(), 0);
                current.copy_from_slice(&original);
            }
        }
        self.synced_length = length;
        self.is_name_durable = true;
    }
}

impl Disk for MemoryDisk {
    fn open_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.open_handle(name, true)
    }

    fn open_uncached_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.open_handle(name, false)
    }

    fn create_file(&self, name: &str, _placement: Placement) -> io::Result<Arc<dyn DiskFile>> {
        self.remove_file(name)?;
        self.0.lock().files.insert(name.to_owned(), Arc::default());
        self.open_file(name)
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        let mut disk = self.0.lock();
        disk.count_operation()?;
        let file = disk.files.remove(old_name).ok_or(ErrorKind::NotFound)?;
        file.lock().is_name_durable = true;
        disk.files.insert(new_name.to_owned(), file);
        Ok(())
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        let mut disk = self.0.lock();
        disk.count_operation()?;
        disk.files.remove(name);
        Ok(())
    }

    fn list_files(&self, directory: &str) -> io::Result<Vec<String>> {
        let disk = self.0.lock();
        let paths = disk.files.keys().filter_map(|name| name.rsplit_once('/'));
        Ok(paths.filter(|(parent, _)| *parent == directory).map(|(_, name)| name.into()).collect())
    }

    fn get_available_bytes(&self, _placement: Placement) -> io::Result<u64> {
        Ok(self.0.lock().get_available_bytes())
    }

    fn check_volumes(&self) -> Vec<VolumeStatus> {
        let disk = self.0.lock();
        let (available_bytes, total_bytes) = (disk.get_available_bytes(), disk.capacity_bytes);
        vec![VolumeStatus {
            path: "memory".into(),
            available_bytes,
            total_bytes,
            ..Default::default()
        }]
    }

    fn generate_nonce(&self) -> [u8; 16] {
        self.0.lock().nonce_random.random()
    }
}

impl MemoryFile {
    fn lock_disk_for_write(&self) -> io::Result<parking_lot::MutexGuard<'_, DiskState>> {
        let mut disk = self.disk.0.lock();
        if disk.generation != self.generation {
            return Err(io::Error::other("file handle was opened before a power loss"));
        }
        disk.count_operation()?;
        Ok(disk)
    }
}

impl DiskFile for MemoryFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let state = self.state.lock();
        let range = offset as usize..offset as usize + buffer.len();
        buffer.copy_from_slice(state.bytes.get(range).ok_or(ErrorKind::UnexpectedEof)?);
        if !self.is_cached {
            state.overlay_device_bytes(offset as usize, buffer);
        }
        Ok(())
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let disk = self.lock_disk_for_write()?;
        let max_length = self.get_length()?.saturating_add(disk.get_available_bytes());
        // Like a real file system, a full disk keeps the part of the write that fits.
        let written_length = max_length.saturating_sub(offset).min(bytes.len() as u64) as usize;
        if written_length > 0 {
            self.state.lock().write_at(offset as usize, &bytes[..written_length]);
        }
        if written_length < bytes.len() { Err(ErrorKind::StorageFull.into()) } else { Ok(()) }
    }

    fn sync_data(&self) -> io::Result<()> {
        let is_failing = self.lock_disk_for_write()?.is_sync_failing;
        let mut state = self.state.lock();
        let mut original_sectors = std::mem::take(&mut state.original_sectors);
        if is_failing {
            state.unwritten_sectors.append(&mut original_sectors);
            return Err(io::Error::other("injected fsync failure"));
        }
        state.synced_length = state.bytes.len();
        Ok(())
    }

    fn discard_cache(&self) {
        self.state.lock().discard_cache();
    }

    fn truncate(&self, length: u64) -> io::Result<()> {
        self.state.lock().bytes.truncate(length as usize);
        Ok(())
    }

    fn get_length(&self) -> io::Result<u64> {
        Ok(self.state.lock().bytes.len() as u64)
    }
}
