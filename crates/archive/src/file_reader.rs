//! Reads the bytes of a file's complete version. After an accepted loss no log may be able to build or
//! verify a file that is still intact, so its next version encodes those bytes, which were verified before.

use std::sync::Arc;

use veract_log_store::{ArchiveFile, ArchiveReader, ArchivedBytes, StoreError};

use crate::{archive::Archive, error::Result};

/// One step takes this fraction of the read cache.
const STEP_DIVISOR: usize = 16;

#[derive(Default)]
pub struct FileReader {
    /// It stays the same, also if another version is completed meanwhile.
    source: Option<Arc<dyn ArchivedBytes>>,
    bytes: Vec<u8>,
}

impl FileReader {
    /// Returns the bytes of `file` if `error`, from its lane, is due to an accepted loss, and otherwise
    /// `error`. After [`StoreError::Fetching`], the next call continues. Blocking.
    pub fn read_after_loss(
        &mut self,
        archive: &Archive,
        file: &ArchiveFile,
        error: StoreError,
    ) -> Result<Vec<u8>> {
        if !archive.store.open_lane(file.lane).is_accepted_loss(&error) {
            return Err(error.into());
        }
        if self.source.is_none() {
            self.source = archive.find_file(file.lane, file.first_height)?;
        }
        let source = self.source.as_ref().filter(|source| source.file() == *file).ok_or(error)?;
        while let remaining_bytes @ 1.. = source.length() as usize - self.bytes.len() {
            let step_bytes = archive.options.read_cache_bytes / STEP_DIVISOR;
            let mut buffer = vec![0; remaining_bytes.min(step_bytes)];
            source.read_at(self.bytes.len() as u64, &mut buffer)?;
            self.bytes.append(&mut buffer);
        }
        Ok(std::mem::take(&mut self.bytes))
    }
}
