//! The write-ahead log that all lanes share: an in-memory queue and a group commit.
//!
//! Only recovery and the scrub read the log. Every start opens a new file, or clears the rest of the
//! last one, so bytes after a torn record are never mistaken for new records.

mod capture;
mod file;
mod pool;
mod recovery;
mod scrub;
mod upgrade;
mod usage;
mod writer;

use std::time::Duration;

use bytes::Bytes;
use parking_lot::{Condvar, Mutex, MutexGuard};

pub(crate) use self::capture::{CapturedFiles, capture_log};
pub(crate) use self::file::FileEnd;
use self::file::WalFile;
use self::pool::FilePool;
pub(crate) use self::recovery::{DamagePolicy, RecoveredLog, StoredLog};
use self::writer::WalWriter;
use crate::StoreOptions;
use crate::error::{Result, StoreError};
use crate::files::Files;

/// Background work waits 100 ms for a commit, which is several times their interval under load.
const POLL_INTERVAL: Duration = Duration::from_millis(2);
const MAX_POLL_COUNT: usize = 50;

/// The ordinal of a record, counted from the oldest record that the last start recovered.
pub(crate) type WalPosition = u64;

/// A record's payload in two parts, so that a block is not copied before it is written.
struct QueuedRecord {
    prefix: Vec<u8>,
    body: Bytes,
}

pub(crate) struct Wal {
    pub pool: FilePool,
    state: Mutex<WalState>,
    commit_finished: Condvar,
}

struct WalState {
    queue: Vec<QueuedRecord>,
    next_position: WalPosition,
    /// Records before this position are durable.
    durable_position: WalPosition,
    /// The end of the durable records in the active file.
    durable_end: FileEnd,
    /// `None` while a thread is committing a batch.
    writer: Option<WalWriter>,
    poison: Option<StoreError>,
    counters: WalCounters,
}

/// Totals since the log was opened.
#[derive(Clone, Copy, Default)]
pub(crate) struct WalCounters {
    pub sync_count: u64,
    pub written_bytes: u64,
}

impl Wal {
    /// Continues `log`, a replay of `stored_log`, in a new file.
    pub fn open(
        files: &Files,
        options: &StoreOptions,
        stored_log: &StoredLog,
        mut log: RecoveredLog,
    ) -> Result<Self> {
        stored_log.quarantine_files(files, &log)?;
        let (sequence, file_bytes) = (stored_log.next_sequence, options.wal_file_bytes as u64 / 16);
        // A node with a full disk still starts, to serve reads. It needs space for the few records of
        // an election for that, and takes it from the files that it has.
        let new_file = WalFile::preallocate(files, sequence, file_bytes)
            .or_else(|error| stored_log.reuse_unused_file(files).unwrap_or(Err(error)));
        let writer = match new_file {
            Ok(file) => WalWriter::new(files.clone(), file, log.end),
            Err(_) => match log.resume_last_file(files) {
                Some(writer) => writer,
                None => WalWriter::new(
                    files.clone(),
                    WalFile::preallocate(files, sequence, 0)?,
                    log.end,
                ),
            },
        };
        stored_log.remove_unused_files(files)?;
        let pool = FilePool::new(files.clone(), options, log.retired_files, sequence + 1);
        log.damaged_sequence.into_iter().for_each(|sequence| pool.mark_damaged(sequence));
        Ok(Self {
            pool,
            state: Mutex::new(WalState {
                queue: Vec::new(),
                next_position: log.next_position,
                durable_position: log.next_position,
                durable_end: writer.get_durable_end(),
                writer: Some(writer),
                poison: None,
                counters: WalCounters::default(),
            }),
            commit_finished: Condvar::new(),
        })
    }

    /// Queues a record whose payload is `prefix` followed by `body`.
    pub fn append(&self, prefix: Vec<u8>, body: Bytes) -> WalPosition {
        let mut state = self.state.lock();
        state.queue.push(QueuedRecord { prefix, body });
        state.next_position += 1;
        state.next_position - 1
    }

    /// Blocks until every record queued before the call is durable. One of the waiting threads
    /// commits the whole queue for all of them.
    pub fn sync(&self) -> Result<()> {
        self.sync_before(self.get_next_position())
    }

    pub fn get_next_position(&self) -> WalPosition {
        self.state.lock().next_position
    }

    /// Blocks until the records before `target_position` are durable. For background work, which
    /// leaves the fsync to the message path if that is active. Otherwise a commit would queue behind
    /// another fsync, and behind a thread of low priority.
    pub fn wait_until_durable(&self, files: &Files, target_position: WalPosition) -> Result<()> {
        for _ in 0..MAX_POLL_COUNT {
            if self.state.lock().durable_position >= target_position {
                break;
            }
            files.disk.pause_thread(POLL_INTERVAL);
        }
        self.sync_before(target_position)
    }

    fn sync_before(&self, target_position: WalPosition) -> Result<()> {
        let mut state = self.state.lock();
        loop {
            if let Some(error) = &state.poison {
                return Err(error.clone());
            }
            if state.durable_position >= target_position {
                return Ok(());
            }
            match state.writer.take() {
                Some(writer) => return self.commit_queue(&mut state, writer),
                None => self.commit_finished.wait(&mut state),
            }
        }
    }

    pub fn check_poison(&self) -> Result<()> {
        self.state.lock().poison.clone().map_or(Ok(()), Err)
    }

    pub fn get_counters(&self) -> WalCounters {
        self.state.lock().counters
    }

    fn commit_queue(&self, state: &mut MutexGuard<WalState>, mut writer: WalWriter) -> Result<()> {
        let records = std::mem::take(&mut state.queue);
        let first_position = state.durable_position;
        let result = MutexGuard::unlocked(state, || {
            writer.commit_batch(&self.pool, first_position, &records)
        });
        match &result {
            Ok(written_bytes) => {
                state.durable_position += records.len() as u64;
                state.counters.sync_count += 1;
                state.counters.written_bytes += written_bytes;
            }
            Err(StoreError::Full) => drop(state.queue.splice(..0, records)),
            Err(error) => state.poison = Some(error.clone()),
        }
        state.durable_end = writer.get_durable_end();
        state.writer = Some(writer);
        self.commit_finished.notify_all();
        result.map(drop)
    }
}
