//! Creates, opens, checks and removes the row files of a lane's snapshots.

use std::io;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use veract_protocol::LaneId;
use veract_protocol::admission::{LaneRow, RowKey, merge_rows};

use super::LaneLog;
use super::manifest::get_lane_path;
use crate::disk::{DiskFile, Placement};
use crate::error::{Result, StoreError, create_damage_error, ignore_unreadable};
use crate::files::Files;
use crate::rows::{DamagedIds, RowFile, RowFiles, RowWriter};

const ROW_DIRECTORY: &str = "rows";
const SCRUBBED_PAGE_BYTES: usize = 4 << 10;

#[derive(Default)]
pub(super) struct RowFileState {
    damaged_ids: DamagedIds,
    /// This lane's stored files that are in use, so that each has one footer in memory.
    open_files: Mutex<Vec<Weak<RowFile>>>,
    /// The file and the page that the scrub checks next.
    scrub_cursor: Mutex<(u64, usize)>,
}

pub(crate) fn get_row_file_name(lane: LaneId, id: u64) -> String {
    get_lane_path(lane, &format!("{ROW_DIRECTORY}/{id:016x}.rows"))
}

fn open_named_file(
    files: &Files,
    name: &str,
    id: u64,
    damaged: &DamagedIds,
) -> io::Result<RowFile> {
    let file = RowFile::open(files, files.open_immutable_file(name)?, damaged)?;
    match file.id == id {
        true => Ok(file),
        false => Err(create_damage_error(format!("file {name} has id {}", file.id))),
    }
}

/// Checks every page of a row file. Blocking.
pub(crate) fn verify_row_file(files: &Files, lane: LaneId, id: u64) -> io::Result<()> {
    let file = open_named_file(files, &get_row_file_name(lane, id), id, &DamagedIds::default())?;
    file.verify_pages(files, file.file.clone(), (0, usize::MAX)).map(drop)
}

fn generate_id(files: &Files) -> u64 {
    u128::from_le_bytes(files.disk.generate_nonce()) as u64
}

/// Writes the row file of a snapshot from rows in ascending order. It creates none without a row.
pub struct RowFileWriter<'a> {
    log: &'a LaneLog,
    writer: Option<RowWriter>,
    /// The older files of the same snapshot.
    kept_files: Vec<Arc<RowFile>>,
}

impl<'a> RowFileWriter<'a> {
    pub(super) fn new(log: &'a LaneLog) -> Self {
        Self { log, writer: None, kept_files: Vec::new() }
    }

    pub fn append_row(&mut self, row: &LaneRow) -> Result<()> {
        let writer = match &mut self.writer {
            Some(writer) => writer,
            None => {
                let files = &self.log.0.shared.files;
                let id = generate_id(files);
                let name = get_row_file_name(self.log.0.id, id);
                let file = files.create_writer(&name, Placement::Primary)?;
                self.writer.insert(RowWriter::new(id, file))
            }
        };
        Ok(writer.append_row(row)?)
    }

    /// Makes the snapshot's files hold `rows`, and the other rows of `base`.
    pub fn extend_files(&mut self, base: &RowFiles, rows: Vec<LaneRow>) -> Result<()> {
        let names = if base.is_empty() { Vec::new() } else { self.log.list_row_files()? };
        let is_stored = |id| names.contains(&get_row_file_name(self.log.0.id, id));
        let (merged, kept) = base.split_merged(&rows, is_stored);
        self.kept_files = kept.to_vec();
        let sequences = vec![Box::new(rows.into_iter().map(Ok)), merged.scan_rows(0, RowKey::MIN)];
        merge_rows::<Box<dyn Iterator<Item = _>>>(sequences)
            .try_for_each(|row| self.append_row(&row.map_err(StoreError::from_cause)?.0))
    }

    pub(super) fn commit(self) -> Result<RowFiles> {
        let id = self.writer.map(RowWriter::commit).transpose()?;
        let file = id.map(|id| self.log.open_row_file(id)).transpose()?;
        Ok(RowFiles(file.into_iter().chain(self.kept_files).collect()))
    }
}

/// Receives the row files of another node. They have no names, so they vanish with their last handle.
pub struct RowFileReceiver {
    files: Files,
    lane: LaneId,
    sizes: Vec<u64>,
    received: Vec<Arc<dyn DiskFile>>,
    /// The received bytes of the last of `received`.
    offset: u64,
}

impl RowFileReceiver {
    /// Appends `bytes` to the first incomplete file, which must have space for them. Blocking.
    pub fn append_bytes(&mut self, bytes: &[u8]) -> Result<()> {
        let disk = &self.files.disk;
        if self.received.len().checked_sub(1).is_none_or(|last| self.offset == self.sizes[last]) {
            // The comparison of two snapshots needs a third copy.
            if self.sizes[self.received.len()] > disk.get_available_bytes(Placement::Primary)? / 3 {
                return Err(StoreError::Full);
            }
            let name = get_row_file_name(self.lane, generate_id(&self.files));
            let file = disk.create_file(&name, Placement::Primary)?;
            disk.remove_file(&name)?;
            self.files.add_removed_file(file.clone());
            self.received.push(file);
            self.offset = 0;
        }
        let file = &self.received[self.received.len() - 1];
        file.write_at(self.offset, bytes)?;
        self.offset += bytes.len() as u64;
        // Otherwise the write-ahead log's fsync would queue behind a large writeback.
        Ok(file.sync_data()?)
    }

    /// Opens the complete files. Nothing shows yet that their rows, pages or filters are true. Blocking.
    pub fn open_files(self) -> Result<RowFiles> {
        let open_file =
            |file| RowFile::open(&self.files, file, &DamagedIds::default()).map(Arc::new);
        Ok(RowFiles(self.received.into_iter().map(open_file).collect::<io::Result<_>>()?))
    }
}

impl LaneLog {
    /// Returns a receiver of files with `sizes`, each of which must be positive. Does no I/O.
    pub fn receive_row_files(&self, sizes: Vec<u64>) -> RowFileReceiver {
        let (files, lane) = (self.0.shared.files.clone(), self.0.id);
        RowFileReceiver { files, lane, sizes, received: Vec::new(), offset: 0 }
    }

    /// Whether any row file may be [damaged](RowFiles::is_damaged). Does no I/O.
    pub fn may_have_damaged_rows(&self) -> bool {
        !self.0.row_files.damaged_ids.lock().is_empty()
    }

    /// A file in which a read has failed is checked whole, since an error of the disk may have ended.
    pub(super) fn open_row_file(&self, id: u64) -> io::Result<Arc<RowFile>> {
        let (files, state) = (&self.0.shared.files, &self.0.row_files);
        let name = get_row_file_name(self.0.id, id);
        let file = match self.list_open_row_files().into_iter().find(|file| file.id == id) {
            // Its name must exist too, or a restart would lack it.
            Some(file) => files.open_file(&name).map(|_| file)?,
            None => {
                let file = Arc::new(open_named_file(files, &name, id, &state.damaged_ids)?);
                state.open_files.lock().push(Arc::downgrade(&file));
                file
            }
        };
        if file.is_damaged() {
            file.verify_pages(files, files.disk.open_uncached_file(&name)?, (0, usize::MAX))?;
            state.damaged_ids.lock().remove(&id);
        }
        Ok(file)
    }

    /// Removes the files that the stored snapshot, which has `kept`, does not name. The caller holds
    /// `snapshot_lock`.
    pub(super) fn remove_other_row_files(&self, kept: &RowFiles) -> Result<()> {
        let (files, open_files) = (&self.0.shared.files, self.list_open_row_files());
        for name in self.list_row_files()? {
            let has_name = |file: &&Arc<RowFile>| get_row_file_name(self.0.id, file.id) == name;
            if !kept.0.iter().any(|file| has_name(&file)) {
                // The space is freed only after the last reader of this handle.
                let handle = open_files.iter().find(has_name).map(|file| file.file.clone());
                let handle = handle.or_else(|| files.open_file(&name).ok());
                files.disk.remove_file(&name)?;
                handle.into_iter().for_each(|handle| files.add_removed_file(handle));
            }
        }
        *self.0.row_files.open_files.lock() = kept.0.iter().map(Arc::downgrade).collect();
        self.0.row_files.damaged_ids.lock().retain(|id| kept.0.iter().any(|file| file.id == *id));
        Ok(())
    }

    /// Checks about `max_bytes` of the open files on the device, continuing after the last call.
    pub(super) fn scrub_row_files(&self, max_bytes: usize) -> Result<()> {
        // A snapshot that is being written may remove any of them.
        let Some(_snapshot_guard) = self.0.snapshot_lock.try_lock() else { return Ok(()) };
        let (files, open_files) = (&self.0.shared.files, self.list_open_row_files());
        let mut cursor = self.0.row_files.scrub_cursor.lock();
        let Some(file) = open_files.iter().min_by_key(|file| file.id.wrapping_sub(cursor.0)) else {
            return Ok(());
        };
        let pages = (
            if file.id == cursor.0 { cursor.1 } else { 0 },
            max_bytes.div_ceil(SCRUBBED_PAGE_BYTES),
        );
        let handle =
            file.check_read(files.disk.open_uncached_file(&get_row_file_name(self.0.id, file.id)));
        let result = handle.and_then(|handle| file.verify_pages(files, handle, pages));
        if result.is_err() && file.is_damaged() {
            files.damage_counter.record_damage();
        }
        *cursor = match ignore_unreadable(result)?.flatten() {
            Some(page_index) => (file.id, page_index),
            None => (file.id.wrapping_add(1), 0),
        };
        Ok(())
    }

    fn list_open_row_files(&self) -> Vec<Arc<RowFile>> {
        let mut open_files = self.0.row_files.open_files.lock();
        open_files.retain(|file| file.strong_count() > 0);
        open_files.iter().filter_map(Weak::upgrade).collect()
    }

    fn list_row_files(&self) -> io::Result<Vec<String>> {
        let directory = get_lane_path(self.0.id, ROW_DIRECTORY);
        let names = self.0.shared.files.disk.list_files(&directory)?;
        Ok(names.iter().map(|name| format!("{directory}/{name}")).collect())
    }
}
