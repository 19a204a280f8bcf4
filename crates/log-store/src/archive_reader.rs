//! How the store reads the archive. No call waits for the network: one that lacks bytes asks the
//! archive to fetch them, and fails with [`StoreError::Fetching`].

use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::{Arc, OnceLock, Weak};

use borsh::{BorshDeserialize, BorshSerialize};
use veract_protocol::{Hash, Height, LaneId};

use crate::cache::Cache;
use crate::disk::DiskFile;
use crate::error::{Result, StoreError};
use crate::files::Files;
use crate::segment::Segment;

/// Each holds its footer, of up to 4 bytes per block and 100 KiB.
const MAX_OPEN_FILE_COUNT: usize = 128;

/// The blocks of one file of the archive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ArchiveFile {
    pub lane: LaneId,
    pub first_height: Height,
    pub last_height: Height,
    /// The lane's root at `last_height`.
    pub root: Hash,
}

pub trait ArchiveReader: Send + Sync {
    /// Returns a complete version of the file with the block at `height`, if it knows one. Blocking.
    fn find_file(&self, lane: LaneId, height: Height) -> Result<Option<Arc<dyn ArchivedBytes>>>;
}

/// One version of a file, of which some bytes are in memory.
pub trait ArchivedBytes: Send + Sync {
    fn file(&self) -> ArchiveFile;

    /// Differs between versions.
    fn id(&self) -> Hash;

    fn length(&self) -> u64;

    /// Has the absent bytes of `range` fetched, and returns whether there are none.
    fn request_range(&self, range: Range<u64>) -> bool;

    /// Whether other reads wait for so many bytes that those could evict a large page.
    fn is_cache_busy(&self) -> bool {
        false
    }

    /// Whether all bytes are on this node, so that reads need not request them.
    fn is_local(&self) -> bool {
        false
    }

    /// Notes that a lookup of one process's entries has lacked bytes of this file. Blocking.
    fn record_lookup_miss(&self) {}

    /// Fills `buffer` from `offset`. Absent bytes are requested, and fail it with `WouldBlock`.
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;
}

pub(crate) struct OpenArchiveFile {
    pub bytes: Arc<dyn ArchivedBytes>,
    pub segment: Segment,
}

impl OpenArchiveFile {
    /// Has the frames of `stream_range` fetched, and returns whether they are in memory.
    pub fn request_stream(&self, stream_range: Range<u32>) -> bool {
        self.bytes.request_range(self.segment.locate_frames(stream_range))
    }
}

/// The archive as the lanes of one store share it.
pub(crate) struct ArchiveAccess {
    /// The archive owns the store.
    pub reader: OnceLock<Weak<dyn ArchiveReader>>,
    open_files: Cache<Hash, Arc<OpenArchiveFile>>,
}

impl ArchiveAccess {
    pub fn new() -> Self {
        Self { reader: OnceLock::new(), open_files: Cache::new(MAX_OPEN_FILE_COUNT, 1) }
    }

    /// Returns the file of `lane` with the block at `height`. Blocking.
    pub fn find_file(&self, lane: LaneId, height: Height) -> Result<Arc<dyn ArchivedBytes>> {
        let reader = self.reader.get().and_then(Weak::upgrade);
        let bytes = reader.map(|reader| reader.find_file(lane, height)).transpose()?.flatten();
        bytes.ok_or(StoreError::Archived { lane, height })
    }

    /// Opens the file of `lane` with the block at `height`. Blocking.
    pub fn open_file(
        &self,
        files: &Files,
        lane: LaneId,
        height: Height,
    ) -> Result<Arc<OpenArchiveFile>> {
        let bytes = self.find_file(lane, height)?;
        self.open_files.get_or_load(bytes.id(), || {
            let ArchiveFile { first_height, last_height, root, .. } = bytes.file();
            let file = Arc::new(ReadOnlyFile(bytes.clone()));
            let segment =
                Segment::open_archive_file(files, file, first_height..=last_height, root)?;
            Ok((Arc::new(OpenArchiveFile { bytes, segment }), 1))
        })
    }
}

struct ReadOnlyFile(Arc<dyn ArchivedBytes>);

impl DiskFile for ReadOnlyFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.0.read_at(offset, buffer)
    }

    fn write_at(&self, _: u64, _: &[u8]) -> io::Result<()> {
        Err(ErrorKind::ReadOnlyFilesystem.into())
    }

    fn sync_data(&self) -> io::Result<()> {
        Ok(())
    }

    fn truncate(&self, _: u64) -> io::Result<()> {
        Err(ErrorKind::ReadOnlyFilesystem.into())
    }

    fn get_length(&self) -> io::Result<u64> {
        Ok(self.0.length())
    }
}
