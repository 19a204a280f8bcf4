//! The follower's store, in an LSM tree whose blocks and batches have checksums.

use std::error::Error as _;
use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::time::Duration;

use fjall::config::PartitioningPolicy;
use fjall::{AbstractTree, Database, Keyspace, KeyspaceCreateOptions, PersistMode};
use parking_lot::RwLock;
use veract_verifier::{AuditStore, StoreChange, StoreError};

use crate::writeback::Writeback;

/// The journal takes a batch in one write, and a storage node on the same disk waits for its sync.
const MAX_JOURNALED_BYTES: usize = 4 << 20;
const CACHE_BYTES: u64 = 64 << 20;
/// A start replays the journals. This is the least that the engine accepts.
const MAX_JOURNAL_BYTES: u64 = 64 << 20;
/// A write waits while the engine has this many unmerged runs of tables. The engine's own wait never ends
/// after a failed compaction, and omits ingested tables, of which its format allows 255 runs.
const MAX_UNMERGED_RUN_COUNT: usize = 16;
/// The same for the memtables that wait for their flush.
const MAX_SEALED_MEMTABLE_COUNT: usize = 3;
const WORKER_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// A store that has ended this many processes in a row while they opened it is damaged.
const MAX_OPEN_ATTEMPTS: usize = 3;
/// An LZ4 block expands by less than this.
const MAX_COMPRESSION_RATIO: usize = 256;

pub(crate) struct DiskStore {
    directory: PathBuf,
    /// `None` if the engine could not be opened again after a failed write.
    engine: RwLock<Option<(Keyspace, Database)>>,
}

fn convert_io_error(error: &io::Error) -> StoreError {
    match error.kind() {
        ErrorKind::StorageFull
        | ErrorKind::QuotaExceeded
        | ErrorKind::FileTooLarge
        | ErrorKind::PermissionDenied
        | ErrorKind::ReadOnlyFilesystem
        | ErrorKind::OutOfMemory => StoreError::Unavailable(error.to_string()),
        // ENFILE and EMFILE have no kind.
        _ if matches!(error.raw_os_error(), Some(23 | 24)) => {
            StoreError::Unavailable(error.to_string())
        }
        _ => StoreError::Damaged(error.to_string()),
    }
}

fn convert_error(error: fjall::Error) -> StoreError {
    let mut causes = std::iter::successors(error.source(), |cause| (*cause).source());
    match (causes.find_map(|cause| cause.downcast_ref()), &error) {
        (Some(cause), _) => convert_io_error(cause),
        (None, fjall::Error::Poisoned | fjall::Error::Locked) => {
            StoreError::Unavailable(error.to_string())
        }
        (None, _) => StoreError::Damaged(error.to_string()),
    }
}

/// The cache rejects the whole index of a large table, and each lookup would then read and hash it again.
fn build_keyspace_options() -> KeyspaceCreateOptions {
    KeyspaceCreateOptions::default()
        .index_block_partitioning_policy(PartitioningPolicy::all(true))
        .filter_block_partitioning_policy(PartitioningPolicy::all(true))
}

fn open_engine(directory: &Path) -> Result<(Keyspace, Database), StoreError> {
    let open = || {
        // Of several workers, the first passes each compaction on, and spins while no other takes it.
        let builder = Database::builder(directory).cache_size(CACHE_BYTES).worker_threads(1);
        let database = builder.max_journaling_size(MAX_JOURNAL_BYTES).open()?;
        Ok((database.keyspace("audit", build_keyspace_options)?, database))
    };
    let panic = || StoreError::Damaged("the engine has panicked".into());
    std::panic::catch_unwind(open).map_err(|_| panic())?.map_err(convert_error)
}

fn decompress_value(bytes: &[u8]) -> Result<Vec<u8>, StoreError> {
    let decompress = || {
        let (size, block) = lz4_flex::block::uncompressed_size(bytes).ok()?;
        lz4_flex::block::decompress(block, size.min(block.len() * MAX_COMPRESSION_RATIO)).ok()
    };
    decompress().ok_or_else(|| StoreError::Damaged("a value cannot be decompressed".into()))
}

/// Waits until the engine's worker has caught up. Fails if that has ended with an error.
fn wait_for_worker((keyspace, database): &(Keyspace, Database)) -> fjall::Result<()> {
    loop {
        database.persist(PersistMode::Buffer)?;
        if keyspace.tree.l0_run_count() >= MAX_UNMERGED_RUN_COUNT {
            // The worker may have no request left.
            keyspace.compact()?;
        } else if keyspace.sealed_memtable_count() < MAX_SEALED_MEMTABLE_COUNT {
            return Ok(());
        }
        std::thread::sleep(WORKER_POLL_INTERVAL);
    }
}

/// Writes a small batch to the journal, and a large one as new tables, which become visible together.
fn write_batch(
    (keyspace, database): &(Keyspace, Database),
    changes: impl Iterator<Item = StoreChange>,
) -> fjall::Result<()> {
    let _writeback = Writeback::start(keyspace.path().join("tables"));
    // Most of a small state is zeros.
    let mut changes = changes.map(|(key, value)| {
        (key, value.map(|value| lz4_flex::block::compress_prepend_size(&value)))
    });
    let (mut first_changes, mut byte_count) = (Vec::new(), 0);
    while byte_count < MAX_JOURNALED_BYTES {
        let Some((key, value)) = changes.next() else {
            // Unsynced batches would add up to one long sync, when the engine starts a new journal.
            let mut batch = database.batch().durability(Some(PersistMode::SyncData));
            for (key, value) in first_changes {
                match value {
                    Some(value) => batch.insert(keyspace, key, value),
                    None => batch.remove(keyspace, key),
                }
            }
            return batch.commit();
        };
        byte_count += key.len() + value.as_ref().map_or(0, Vec::len);
        first_changes.push((key, value));
    }
    // Only the worker's flush replaces a full journal, and an ingestion would flush the memtable itself.
    keyspace.rotate_memtable()?;
    let mut ingestion = keyspace.start_ingestion()?;
    for (key, value) in first_changes.into_iter().chain(changes) {
        match value {
            Some(value) => ingestion.write(key, value)?,
            None => ingestion.write_tombstone(key)?,
        }
    }
    ingestion.finish()
}

impl DiskStore {
    pub fn open(directory: &Path) -> Result<Self, StoreError> {
        // A release build aborts on a panic, so the attempts are counted in a file.
        let attempts_file = directory.with_extension("attempts");
        let attempt_count =
            fs::metadata(&attempts_file).map_or(0, |metadata| metadata.len() as usize);
        if attempt_count >= MAX_OPEN_ATTEMPTS {
            return Err(StoreError::Damaged(format!(
                "{attempt_count} attempts to open it have crashed"
            )));
        }
        _ = fs::write(&attempts_file, vec![b'.'; attempt_count + 1]);
        let engine = open_engine(directory);
        _ = fs::remove_file(attempts_file);
        Ok(Self { directory: directory.to_owned(), engine: RwLock::new(Some(engine?)) })
    }

    /// Deletes the store in `directory`, which must be closed.
    pub fn delete(directory: &Path) -> io::Result<()> {
        for path in [directory, &directory.with_extension("attempts")] {
            match fs::remove_file(path).or_else(|_| fs::remove_dir_all(path)) {
                Err(error) if error.kind() == ErrorKind::NotFound => {}
                outcome => outcome?,
            }
        }
        Ok(())
    }

    fn get_engine(&self) -> Result<(Keyspace, Database), StoreError> {
        self.engine
            .read()
            .clone()
            .ok_or_else(|| StoreError::Unavailable("a write has failed".into()))
    }
}

impl AuditStore for DiskStore {
    fn get_value(&self, key: &[u8]) -> Result<Option<Vec<u8>>, StoreError> {
        let value = self.get_engine()?.0.get(key).map_err(convert_error)?;
        value.map(|bytes| decompress_value(&bytes)).transpose()
    }

    fn scan_rows(
        &self,
        first_key: &[u8],
        visit: &mut dyn FnMut(&[u8], &[u8]) -> bool,
    ) -> Result<(), StoreError> {
        for row in self.get_engine()?.0.range(first_key..) {
            let (key, value) = row.into_inner().map_err(convert_error)?;
            if !visit(&key, &decompress_value(&value)?) {
                break;
            }
        }
        Ok(())
    }

    fn write_changes(
        &self,
        changes: &mut dyn Iterator<Item = StoreChange>,
    ) -> Result<(), StoreError> {
        let handles = self.get_engine()?;
        let outcome = wait_for_worker(&handles).and_then(|()| write_batch(&handles, changes));
        // The engine does not keep the error of its worker, so this repeats the compaction.
        let find_cause = |error| match error {
            fjall::Error::Poisoned => handles.0.compact().err().unwrap_or(error),
            _ => error,
        };
        outcome.map_err(find_cause).map_err(convert_error).inspect_err(|_| {
            // The engine refuses every write after a failed one.
            let mut engine = self.engine.write();
            drop((engine.take(), handles));
            *engine = open_engine(&self.directory).ok();
        })
    }
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use veract_protocol::hash_object;

    use super::*;

    #[test]
    fn last_batch_of_either_size_decides_after_a_restart() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("store");
        let hashes = (0..MAX_JOURNALED_BYTES / 32).map(|index| hash_object(&index.to_le_bytes()).0);
        let padding = Vec::from_iter(hashes.flatten());
        for (number, is_large) in (0..).zip([false, true, false, true, true, false, false]) {
            let store = DiskStore::open(&path).unwrap();
            let changes = [
                (vec![0], Some(vec![number])),
                (vec![1, number], Some(if is_large { padding.clone() } else { Vec::new() })),
                (vec![2, number], None),
                (vec![2, number + 1], Some(Vec::new())),
            ];
            store.write_changes(&mut changes.into_iter()).unwrap();
            drop(store);
            let (store, mut keys) = (DiskStore::open(&path).unwrap(), Vec::new());
            assert_eq!(store.get_value(&[0]).unwrap(), Some(vec![number]));
            assert_eq!(store.get_value(&[2, number]).unwrap(), None);
            let mut add_key = |key: &[u8], _: &[u8]| {
                keys.push(key.to_vec());
                true
            };
            store.scan_rows(&[2], &mut add_key).unwrap();
            assert_eq!(keys, [[2, number + 1]]);
        }
    }

    /// The keys have the length of a message's. The kernel counts the bytes that this thread reads.
    #[cfg(target_os = "linux")]
    #[test]
    fn lookup_in_a_large_table_reads_few_bytes() {
        let build_key = |index: u32| {
            let hash = hash_object(&index.to_le_bytes()).0;
            [&index.to_be_bytes()[..], &hash, &hash[..29]].concat()
        };
        let count_read_bytes = || -> usize {
            let counters = fs::read_to_string("/proc/thread-self/io").unwrap();
            counters.split_whitespace().nth(1).unwrap().parse().unwrap()
        };
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("store");
        let mut rows = (0..600_000).map(|index| (build_key(index), Some(vec![1; 32])));
        DiskStore::open(&path).unwrap().write_changes(&mut rows).unwrap();
        let store = DiskStore::open(&path).unwrap();
        let initial_bytes = count_read_bytes();
        for index in 0..1000 {
            assert_eq!(store.get_value(&build_key(index * 600)).unwrap(), Some(vec![1; 32]));
        }
        let bytes_per_lookup = (count_read_bytes() - initial_bytes) / 1000;
        assert!(bytes_per_lookup < 16 << 10, "{bytes_per_lookup} bytes");
    }

    /// Writes `row_count` incompressible rows of 4 KiB, which replace those of the previous call.
    fn write_rows(store: &DiskStore, row_count: usize) -> Result<(), StoreError> {
        let value = Vec::from_iter((0..128u8).flat_map(|index| hash_object(&[index]).0));
        let keys = (0..row_count).map(|index| index.to_be_bytes().to_vec());
        store.write_changes(&mut keys.map(|key| (key, Some(value.clone()))))
    }

    const LARGE_ROW_COUNT: usize = MAX_JOURNALED_BYTES / 4096 + 1;

    /// The auditor replaces a damaged store, but keeps one that is only unavailable.
    #[test]
    fn compaction_that_finds_a_flipped_bit_reports_damage() {
        for row_count in [1, LARGE_ROW_COUNT] {
            let directory = tempfile::tempdir().unwrap();
            let store = DiskStore::open(&directory.path().join("store")).unwrap();
            write_rows(&store, LARGE_ROW_COUNT).unwrap();
            let tables = fs::read_dir(store.get_engine().unwrap().0.path().join("tables")).unwrap();
            let table_path = tables.map(|table| table.unwrap().path()).next().unwrap();
            let bytes = fs::read(&table_path).unwrap();
            let offset = bytes.len() / 2;
            let table = fs::OpenOptions::new().write(true).open(&table_path).unwrap();
            std::os::unix::fs::FileExt::write_all_at(&table, &[bytes[offset] ^ 1], offset as u64)
                .unwrap();

            // Overlapping tables start a compaction, which runs in the background.
            let mut result = (0..8).try_for_each(|_| write_rows(&store, LARGE_ROW_COUNT));
            let (deadline, mut large_count) = (Instant::now() + Duration::from_secs(120), 8);
            while result.is_ok() && Instant::now() < deadline && large_count < 40 {
                std::thread::sleep(Duration::from_millis(10));
                result = write_rows(&store, row_count);
                large_count += usize::from(row_count == LARGE_ROW_COUNT);
            }
            assert!(matches!(result, Err(StoreError::Damaged(_))), "{row_count} rows: {result:?}");
        }
    }

    #[test]
    fn journal_is_replaced_although_large_batches_flush_the_memtable() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("store");
        let store = DiskStore::open(&path).unwrap();
        let first_journal = path.join("0.jnl");
        assert!(first_journal.exists());
        // The small batches have 100 MiB.
        for _ in 0..5 {
            (0..7).try_for_each(|_| write_rows(&store, 750)).unwrap();
            write_rows(&store, LARGE_ROW_COUNT).unwrap();
        }
        let deadline = Instant::now() + Duration::from_secs(60);
        while first_journal.exists() && Instant::now() < deadline {
            std::thread::sleep(Duration::from_millis(10));
        }
        assert!(!first_journal.exists());
        store.write_changes(&mut [(vec![0; 8], Some(vec![7]))].into_iter()).unwrap();
        drop(store);
        assert_eq!(DiskStore::open(&path).unwrap().get_value(&[0; 8]).unwrap(), Some(vec![7]));
    }
}
