//! A compute unit's store for states, in a fjall database (journal/decisions/local-states.md).
//!
//! It is only a cache, so the reaction to every failure is to delete it and to start an empty one.

use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};
use std::{fmt, fs, io};

use fjall::{
    AbstractTree, Database, Keyspace, KeyspaceCreateOptions, KvSeparationOptions, PersistMode,
};
use parking_lot::{Mutex, RwLock};
use veract_compute::{StateRecord, StateStore};
use veract_protocol::{ProcessId, Slot};

pub(crate) const DIRECTORY_NAME: &str = "states";
/// A start deletes the store if either file exists, so damage that ends the process ends it only once.
/// They are two because a compaction can panic just before the opening removes its marker.
const OPENING_MARKER_NAME: &str = "opening";
const PANIC_MARKER_NAME: &str = "panicked";
const DATABASE_NAME: &str = "database";
/// A flush writes and syncs this much at once, which delays the fsyncs of other nodes on the disk.
const MEMTABLE_BYTES: u64 = 4 << 20;
const FLUSH_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// The least that fjall accepts. A start replays the journals.
const MAX_JOURNAL_BYTES: u64 = 64 << 20;
const BLOCK_CACHE_BYTES: u64 = 32 << 20;
/// The time between a failure and the next attempt to create the database.
const REOPEN_DELAY: Duration = Duration::from_secs(10);

#[derive(Clone, Copy)]
pub(crate) struct StateStoreLimits {
    /// For the keyspaces, without the journals.
    pub max_bytes: u64,
    /// The store deletes itself if the file system has less free space.
    pub min_free_bytes: u64,
    pub max_open_file_count: usize,
}

/// The records of one kind. When the newer keyspace is full, the older one is deleted.
struct Generations {
    prefix: &'static str,
    /// One or two keyspaces with their numbers, the newest first.
    keyspaces: Vec<(u64, Keyspace)>,
}

impl Generations {
    fn open(database: &Database, prefix: &'static str) -> fjall::Result<Self> {
        let names = database.list_keyspace_names();
        let numbers = names.iter().filter_map(|name| name.strip_prefix(prefix)?.parse().ok());
        let mut numbers: Vec<u64> = numbers.collect();
        numbers.sort_unstable();
        numbers.extend(numbers.is_empty().then_some(0));
        let mut generations = Self { prefix, keyspaces: Vec::new() };
        numbers.into_iter().try_for_each(|number| generations.add_keyspace(database, number))?;
        Ok(generations)
    }

    fn add_keyspace(&mut self, database: &Database, number: u64) -> fjall::Result<()> {
        // A compaction then moves only the keys, and a read fetches only its own value.
        let separation = KvSeparationOptions::default().separation_threshold(0);
        let options = KeyspaceCreateOptions::default()
            .max_memtable_size(MEMTABLE_BYTES)
            .with_kv_separation(Some(separation));
        let keyspace = database.keyspace(&format!("{}{number}", self.prefix), || options)?;
        self.keyspaces.insert(0, (number, keyspace));
        let oldest = self.keyspaces.split_off(self.keyspaces.len().min(2));
        oldest.into_iter().try_for_each(|(_, keyspace)| {
            // fjall closes the cached descriptors of dropped files, but not those of a deleted keyspace.
            keyspace.tree.drop_range::<&[u8], _>(..)?;
            database.delete_keyspace(keyspace)
        })
    }

    fn get_newest(&self) -> &Keyspace {
        &self.keyspaces[0].1
    }

    fn find_value(
        &self,
        read_value: impl Fn(&Keyspace) -> fjall::Result<Option<fjall::Slice>>,
    ) -> io::Result<Option<Vec<u8>>> {
        let found =
            self.keyspaces.iter().find_map(|(_, keyspace)| read_value(keyspace).transpose());
        Ok(found.transpose().map_err(io::Error::other)?.map(|value| value.to_vec()))
    }
}

struct OpenDatabase {
    /// By process. It has its own space, so that the history of busy processes displaces no idle one.
    latest: Generations,
    /// By process and slot.
    retained: Generations,
    database: Database,
}

impl OpenDatabase {
    fn open(directory: &Path, limits: StateStoreLimits) -> fjall::Result<Self> {
        let marker = directory.join(OPENING_MARKER_NAME);
        if marker.try_exists()?
            || directory.join(PANIC_MARKER_NAME).try_exists()?
            || has_damaged_manifest(&directory.join(DATABASE_NAME))
        {
            tracing::warn!("deleting the local states, which may be damaged");
            fs::remove_dir_all(directory)?;
        }
        fs::create_dir_all(directory)?;
        fs::write(&marker, [])?;
        let database = Database::builder(directory.join(DATABASE_NAME))
            .worker_threads(1)
            .manual_journal_persist(true)
            .max_journaling_size(MAX_JOURNAL_BYTES)
            .cache_size(BLOCK_CACHE_BYTES)
            .max_cached_files(Some(limits.max_open_file_count))
            .open()?;
        let latest = Generations::open(&database, "latest-")?;
        let retained = Generations::open(&database, "retained-")?;
        fs::remove_file(marker)?;
        Ok(Self { latest, retained, database })
    }

    fn write_records(&self, records: Vec<StateRecord>) -> fjall::Result<()> {
        // The items of one batch have no order, so it gets only the last record of each process.
        let (mut batch, mut processes) = (self.database.batch(), std::collections::HashSet::new());
        for StateRecord { process, slot, is_retained, bytes } in records.into_iter().rev() {
            if is_retained {
                batch.insert(self.retained.get_newest(), encode_key(process, slot), &bytes[..]);
            }
            if processes.insert(process) {
                batch.insert(self.latest.get_newest(), &process.0[..], bytes);
            }
        }
        // The page cache outlives the process, and a power loss may take the records.
        batch.durability(Some(PersistMode::Buffer)).commit()?;
        self.limit_memtables(self.latest.get_newest())?;
        self.limit_memtables(self.retained.get_newest())
    }

    /// Waits until at most one full memtable of `keyspace` is unflushed. fjall seals a memtable on the
    /// thread that flushes, so on a slow disk it would grow without limit, and count for no disk space.
    fn limit_memtables(&self, keyspace: &Keyspace) -> fjall::Result<()> {
        if keyspace.tree.active_memtable().size() > MEMTABLE_BYTES {
            keyspace.rotate_memtable()?;
        }
        while keyspace.sealed_memtable_count() > 1 {
            // This fails once a flush has failed.
            self.database.persist(PersistMode::Buffer)?;
            std::thread::sleep(FLUSH_POLL_INTERVAL);
        }
        Ok(())
    }
}

/// Whether a keyspace's manifest differs from the checksum in its file `current`. fjall writes that
/// checksum but does not compare it, and a damaged manifest can abort the process.
fn has_damaged_manifest(database_directory: &Path) -> bool {
    let is_damaged = |keyspace: fs::DirEntry| {
        let Ok(current) = fs::read(keyspace.path().join("current")) else { return false };
        let Ok((version, checksum, _)) = veract_protocol::decode::<(u64, u128, u8)>(&current)
        else {
            return true;
        };
        let manifest = fs::read(keyspace.path().join(format!("v{version}")));
        !manifest.is_ok_and(|bytes| xxhash_rust::xxh3::xxh3_128(&bytes) == checksum)
    };
    let keyspaces = fs::read_dir(database_directory.join("keyspaces"));
    keyspaces.into_iter().flatten().flatten().any(is_damaged)
}

fn encode_key(process: ProcessId, slot: Slot) -> Vec<u8> {
    [&process.0[..], &slot.to_be_bytes()].concat()
}

pub(crate) struct DiskStateStore {
    directory: PathBuf,
    limits: StateStoreLimits,
    /// `None` after a failure.
    database: RwLock<Option<OpenDatabase>>,
    /// When a write may create the database again. Each write holds this lock.
    reopen_time: Mutex<Instant>,
}

impl fmt::Debug for DiskStateStore {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "DiskStateStore({})", self.directory.display())
    }
}

impl DiskStateStore {
    /// Returns at once. A thread opens the database in `directory`, and reads wait for it.
    pub fn open(directory: PathBuf, limits: StateStoreLimits) -> io::Result<Arc<Self>> {
        let reopen_time = Instant::now().into();
        let store = Arc::new(Self { directory, limits, database: None.into(), reopen_time });
        let (opened, (sender, receiver)) = (store.clone(), mpsc::channel::<()>());
        std::thread::Builder::new().name("state-store".to_owned()).spawn(move || {
            let mut database = opened.database.write();
            drop(sender);
            *database = OpenDatabase::open(&opened.directory, limits)
                .inspect_err(|error| tracing::warn!(%error, "cannot open the local states"))
                .ok();
        })?;
        _ = receiver.recv();
        Ok(store)
    }

    /// Makes the next start delete the database if this process panics.
    pub fn mark_on_panic(&self) {
        crate::logging::set_panic_marker(self.directory.join(PANIC_MARKER_NAME));
    }

    fn write_or_fail(&self, records: Vec<StateRecord>) -> fjall::Result<()> {
        let parent = self.directory.parent().unwrap_or(&self.directory);
        let statistics = rustix::fs::statvfs(parent).map_err(io::Error::from)?;
        let (free_bytes, min_free_bytes) =
            (statistics.f_bavail.saturating_mul(statistics.f_frsize), self.limits.min_free_bytes);
        if free_bytes < min_free_bytes {
            let reason = format!("the disk has {free_bytes} free bytes, below {min_free_bytes}");
            return Err(io::Error::new(io::ErrorKind::StorageFull, reason).into());
        }
        if self.database.read().is_none() {
            let database = OpenDatabase::open(&self.directory, self.limits)?;
            *self.database.write() = Some(database);
        }
        let is_full = |generations: &Generations| {
            generations.get_newest().disk_space() >= self.limits.max_bytes / 4
        };
        let guard = self.database.read();
        let open = guard.as_ref().expect("only a write closes the database");
        open.write_records(records)?;
        if is_full(&open.latest) || is_full(&open.retained) {
            drop(guard);
            let mut guard = self.database.write();
            let open = guard.as_mut().expect("only a write closes the database");
            for generations in [&mut open.latest, &mut open.retained] {
                if is_full(generations) {
                    generations.add_keyspace(&open.database, generations.keyspaces[0].0 + 1)?;
                }
            }
        }
        Ok(())
    }
}

impl StateStore for DiskStateStore {
    fn write_records(&self, records: Vec<StateRecord>) -> io::Result<()> {
        let mut reopen_time = self.reopen_time.lock();
        if Instant::now() < *reopen_time {
            return Err(io::Error::other("the store has failed recently"));
        }
        self.write_or_fail(records).map_err(|error| {
            tracing::warn!(%error, "cannot write local states; loads replay their logs instead");
            let database = self.database.write().take();
            drop(database);
            _ = fs::remove_dir_all(&self.directory);
            *reopen_time = Instant::now() + REOPEN_DELAY;
            io::Error::other(error)
        })
    }

    fn read_latest(&self, process: ProcessId) -> io::Result<Option<Vec<u8>>> {
        let Some(open) = &*self.database.read() else { return Ok(None) };
        open.latest.find_value(|keyspace| keyspace.get(process.0))
    }

    fn read_retained(&self, process: ProcessId, max_slot: Slot) -> io::Result<Option<Vec<u8>>> {
        let Some(open) = &*self.database.read() else { return Ok(None) };
        open.retained.find_value(|keyspace| {
            let mut records =
                keyspace.range(encode_key(process, 0)..=encode_key(process, max_slot));
            records.next_back().map(fjall::Guard::value).transpose()
        })
    }

    fn list_processes(&self, first: ProcessId, max_count: usize) -> io::Result<Vec<ProcessId>> {
        let Some(open) = &*self.database.read() else { return Ok(Vec::new()) };
        let parse_key = |record: fjall::Guard| {
            let key = record.key().map_err(io::Error::other)?;
            key[..].try_into().map(ProcessId).map_err(io::Error::other)
        };
        open.latest.get_newest().range(first.0..).take(max_count).map(parse_key).collect()
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};

    use super::*;

    const NO_LIMITS: StateStoreLimits =
        StateStoreLimits { max_bytes: u64::MAX, min_free_bytes: 0, max_open_file_count: 64 };

    fn open_store(parent: &Path, limits: StateStoreLimits) -> Arc<DiskStateStore> {
        DiskStateStore::open(parent.join(DIRECTORY_NAME), limits).unwrap()
    }

    /// Waits for the thread that has opened `store`.
    fn close_store(store: Arc<DiskStateStore>) {
        store.database.write().take();
    }

    fn build_process(index: u8) -> ProcessId {
        ProcessId([index; 24])
    }

    fn build_record(index: u8, slot: Slot, is_retained: bool, byte_count: usize) -> StateRecord {
        let bytes = vec![index ^ slot as u8; byte_count];
        StateRecord { process: build_process(index), slot, is_retained, bytes }
    }

    fn list_files(directory: &Path) -> Vec<PathBuf> {
        let paths = fs::read_dir(directory).into_iter().flatten().flatten().map(|item| item.path());
        let expand = |path: PathBuf| if path.is_dir() { list_files(&path) } else { vec![path] };
        let mut files: Vec<_> = paths.flat_map(expand).collect();
        files.sort();
        files
    }

    #[test]
    fn reopened_store_has_the_latest_and_the_retained_records() {
        let parent = tempfile::tempdir().unwrap();
        let store = open_store(parent.path(), NO_LIMITS);
        let slots = [(10, true), (300, true), (301, false), (302, false)];
        store
            .write_records(
                slots.map(|(slot, is_retained)| build_record(2, slot, is_retained, 1)).into(),
            )
            .unwrap();
        store.write_records(vec![build_record(1, 5, true, 1)]).unwrap();
        close_store(store);
        let store = open_store(parent.path(), NO_LIMITS);
        let get_bytes = |slot| Some(build_record(2, slot, false, 1).bytes);
        assert_eq!(store.read_latest(build_process(2)).unwrap(), get_bytes(302));
        assert_eq!(store.read_latest(build_process(3)).unwrap(), None);
        assert_eq!(store.list_processes(build_process(1), 5).unwrap(), [1, 2].map(build_process));
        let actual = [9, 299, 301].map(|slot| store.read_retained(build_process(2), slot).unwrap());
        assert_eq!(actual, [None, get_bytes(10), get_bytes(300)]);
    }

    #[test]
    fn history_is_bounded_and_displaces_no_latest_record() {
        let parent = tempfile::tempdir().unwrap();
        let store =
            open_store(parent.path(), StateStoreLimits { max_bytes: 32 << 20, ..NO_LIMITS });
        store.write_records(vec![build_record(1, 1, false, 1)]).unwrap();
        for batch in 0..60 {
            let slots = batch * 32..(batch + 1) * 32;
            store
                .write_records(slots.map(|slot| build_record(2, slot, true, 64 << 10)).collect())
                .unwrap();
        }
        let files = list_files(&parent.path().join("states/database/keyspaces"));
        let byte_count: u64 = files.iter().flat_map(fs::metadata).map(|file| file.len()).sum();
        assert!(byte_count < 64 << 20, "120 MiB of records occupy {byte_count} bytes");
        assert_eq!(store.read_retained(build_process(2), 100).unwrap(), None);
        assert!(store.read_retained(build_process(2), 1_910).unwrap().is_some());
        assert!(store.read_latest(build_process(1)).unwrap().is_some());
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn files_of_deleted_keyspaces_stay_within_the_disk_limit() {
        const MAX_BYTES: u64 = 32 << 20;
        let parent = tempfile::tempdir().unwrap();
        let limits =
            StateStoreLimits { max_bytes: MAX_BYTES, max_open_file_count: 2_048, ..NO_LIMITS };
        let store = open_store(parent.path(), limits);
        for batch in 0..60 {
            let slots = batch * 32..(batch + 1) * 32;
            let records = slots.clone().map(|slot| build_record(2, slot, true, 64 << 10));
            store.write_records(records.collect()).unwrap();
            let retained = store.database.read().as_ref().unwrap().retained.get_newest().clone();
            retained.rotate_memtable_and_wait().unwrap();
            assert!(store.read_retained(build_process(2), slots.start).unwrap().is_some());
        }
        let directory = parent.path().canonicalize().unwrap();
        let is_deleted_file = |descriptor: &PathBuf| {
            fs::read_link(descriptor).is_ok_and(|path| {
                path.starts_with(&directory) && path.to_string_lossy().ends_with(" (deleted)")
            })
        };
        let descriptors = fs::read_dir("/proc/self/fd").unwrap().flatten().map(|item| item.path());
        let files = descriptors.filter(is_deleted_file).flat_map(fs::metadata);
        let byte_count: u64 = files.map(|file| file.len()).sum();
        assert!(byte_count < MAX_BYTES, "open deleted files: {byte_count} bytes");
    }

    #[test]
    fn store_on_a_full_disk_deletes_itself() {
        let parent = tempfile::tempdir().unwrap();
        let store =
            open_store(parent.path(), StateStoreLimits { min_free_bytes: u64::MAX, ..NO_LIMITS });
        assert!(store.write_records(vec![build_record(1, 1, false, 1)]).is_err());
        assert_eq!(store.read_latest(build_process(1)).unwrap(), None);
        assert_eq!(list_files(parent.path()), [] as [PathBuf; 0]);
    }

    #[test]
    fn start_after_a_panic_deletes_the_store() {
        const PARENT_VARIABLE: &str = "VERACT_TEST_STORE_PARENT";
        if let Some(parent) = std::env::var_os(PARENT_VARIABLE) {
            let _logger = crate::logging::initialize_logging(&Default::default()).unwrap();
            let store = open_store(parent.as_ref(), NO_LIMITS);
            store.write_records(vec![build_record(1, 1, false, 1)]).unwrap();
            store.mark_on_panic();
            panic!("the record is written");
        }
        let parent = tempfile::tempdir().unwrap();
        let mut child = std::process::Command::new(std::env::current_exe().unwrap());
        child.args(["start_after_a_panic_deletes_the_store", "--nocapture"]);
        child.env(PARENT_VARIABLE, parent.path()).current_dir(parent.path());
        let output = child.output().unwrap();
        assert!(String::from_utf8_lossy(&output.stderr).contains("the record is written"));
        let store = open_store(parent.path(), NO_LIMITS);
        assert_eq!(store.read_latest(build_process(1)).unwrap(), None);
        store.write_records(vec![build_record(1, 2, false, 1)]).unwrap();
        close_store(store);
        let store = open_store(parent.path(), NO_LIMITS);
        assert!(store.read_latest(build_process(1)).unwrap().is_some());
    }

    #[test]
    fn store_with_a_damaged_manifest_opens_empty() {
        // Byte 9 is the type of the filters' hash, and byte 10 the number of levels.
        for (index, mask) in [(9, 128), (10, 1)] {
            let parent = tempfile::tempdir().unwrap();
            let store = open_store(parent.path(), NO_LIMITS);
            store.write_records(vec![build_record(1, 1, false, 1)]).unwrap();
            close_store(store);
            for path in list_files(&parent.path().join("states/database/keyspaces/0")) {
                if path.file_name().unwrap().to_str().unwrap().starts_with('v') {
                    let mut bytes = fs::read(&path).unwrap();
                    bytes[index] ^= mask;
                    fs::write(path, bytes).unwrap();
                }
            }
            let store = open_store(parent.path(), NO_LIMITS);
            assert!(store.database.read().is_some(), "byte {index} has failed the opening");
            assert_eq!(store.read_latest(build_process(1)).unwrap(), None);
            close_store(store);
        }
    }

    #[test]
    fn store_accepts_writes_after_damage_to_any_file() {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(1);
        for file_index in 0.. {
            let parent = tempfile::tempdir().unwrap();
            let store = open_store(parent.path(), NO_LIMITS);
            let write_records = |store: &DiskStateStore, slot| {
                store.write_records(
                    (0..50).map(|index| build_record(index, slot, true, 500)).collect(),
                )
            };
            write_records(&store, 1).unwrap();
            let latest = store.database.read().as_ref().unwrap().latest.get_newest().clone();
            latest.rotate_memtable_and_wait().unwrap();
            write_records(&store, 2).unwrap();
            drop(latest);
            close_store(store);
            let Some(path) = list_files(parent.path()).into_iter().nth(file_index) else { break };
            let mut bytes = fs::read(&path).unwrap();
            bytes.truncate(
                random.random_range(bytes.len().min(1 << 16) / 2..=bytes.len().min(1 << 16)),
            );
            bytes.iter_mut().step_by(97).for_each(|byte| *byte = random.random());
            fs::write(&path, bytes).unwrap();

            let store = open_store(parent.path(), NO_LIMITS);
            (0..50).for_each(|index| _ = store.read_latest(build_process(index)));
            if write_records(&store, 3).is_err() {
                *store.reopen_time.lock() = Instant::now();
                write_records(&store, 3).unwrap();
            }
            let expected = build_record(7, 3, true, 500).bytes;
            assert_eq!(store.read_latest(build_process(7)).unwrap(), Some(expected), "{path:?}");
            close_store(store);
        }
    }
}
