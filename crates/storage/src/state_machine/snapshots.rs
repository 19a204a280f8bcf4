//! Writes a lane's snapshots, and with them moves its idle rows from memory to the disk.
//!
//! A row leaves memory only after a durable snapshot has it, and only if it has not changed since. A
//! snapshot has only committed blocks, so no rollback concerns a stored row.

use std::sync::Arc;

use parking_lot::Mutex;
use veract_log_store::{RowFileWriter, RowFiles};
use veract_protocol::{
    MILLISECOND, Timestamp,
    admission::{CacheLimits, LaneCopy, RowKey, ShardState, get_lane_key},
};

use super::{LaneStateMachine, SNAPSHOT_VERSION, Snapshot};

/// One flush copies this many items for a snapshot, or evicts them, in tens of microseconds.
const MIN_COPIED_ITEM_COUNT: usize = 400;
/// It copies one more for this many new block bytes, so that the copy outpaces the changes.
const BLOCK_BYTES_PER_COPIED_ITEM: usize = 32;
/// An idle lane has few flushes, so each takes an item for this many microseconds since the last.
const TIME_PER_COPIED_ITEM: u64 = 20;
/// No more time than this counts for one flush, and idle rows make no snapshot due more often.
const MAX_STEP_TIME: u64 = 100 * MILLISECOND;
/// A replay stops to write a snapshot while a shard has this many times the rows of its limits.
const REPLAY_CACHE_FACTOR: usize = 8;

/// The files of a written snapshot, and the key and version of each row that it has added to them.
type WrittenRows = (RowFiles, Vec<((u16, RowKey), u64)>);

/// The rows that are on the disk or on their way there.
#[derive(Default)]
pub(super) struct RowCache {
    limits: CacheLimits,
    /// Whether a long replay may replace the stored snapshot.
    writes_during_replay: bool,
    /// The row source of the state.
    files: RowFiles,
    /// Shared with the task that writes a snapshot, until that ends.
    written: Option<Arc<Mutex<Option<WrittenRows>>>>,
    /// The rows of `files` that may still be in memory, with their versions.
    evictable: Vec<((u16, RowKey), u64)>,
    /// No row is evicted while it has a clone.
    pin: Arc<()>,
    /// When the last snapshot began, or this state machine first learned the time.
    snapshot_time: Option<Timestamp>,
    time: Timestamp,
    /// The values of `time` and of `bytes_since_snapshot` at the last step.
    step_time: Timestamp,
    step_bytes: usize,
}

impl RowCache {
    pub fn copy_settings(&mut self, other: &Self) {
        (self.limits, self.writes_during_replay) = (other.limits, other.writes_during_replay);
    }
}

impl LaneStateMachine {
    /// Sets which rows stay in memory, and lets a long replay write snapshots.
    pub fn set_cache_limits(&mut self, limits: CacheLimits) {
        (self.rows.limits, self.rows.writes_during_replay) = (limits, true);
    }

    /// The files with the rows that are not resident.
    pub fn row_files(&self) -> &RowFiles {
        &self.rows.files
    }

    /// Keeps every resident row in memory until the result is dropped.
    pub fn pin_rows(&self) -> Arc<()> {
        self.rows.pin.clone()
    }

    /// Sets the time by which rows are idle.
    pub fn advance_time(&mut self, wall_time: Timestamp) {
        self.rows.time = wall_time.max(self.committed.time);
        self.rows.snapshot_time.get_or_insert(self.rows.time);
    }

    /// Whether [`Self::take_snapshot_task`] has work without a further block.
    pub fn has_snapshot_work(&self, wall_time: Timestamp) -> bool {
        self.pending_snapshot.is_some()
            || self.rows.written.as_ref().is_some_and(|written| Arc::strong_count(written) == 1)
            || !self.rows.evictable.is_empty()
            || self.is_current && self.is_eviction_due(wall_time.max(self.committed.time))
    }

    /// Advances the snapshot and the eviction, and returns the task that writes a snapshot when one is due.
    pub fn take_snapshot_task(
        &mut self,
    ) -> Option<impl FnOnce() -> veract_log_store::Result<()> + use<>> {
        let elapsed = self.rows.time.saturating_sub(self.rows.step_time).min(MAX_STEP_TIME);
        let min_count = MIN_COPIED_ITEM_COUNT.max((elapsed / TIME_PER_COPIED_ITEM) as usize);
        let get_step_count = |state_machine: &Self| {
            let new_bytes = state_machine.bytes_since_snapshot - state_machine.rows.step_bytes;
            min_count + new_bytes / BLOCK_BYTES_PER_COPIED_ITEM
        };
        self.evict_rows(get_step_count(self));
        // In a refill, each commit may bring a whole interval, and would replace the last one's snapshot.
        if self.pending_snapshot.is_none() && self.rows.written.is_none() && self.is_snapshot_due()
        {
            self.begin_snapshot();
        }
        let step_count = get_step_count(self);
        (self.rows.step_time, self.rows.step_bytes) = (self.rows.time, self.bytes_since_snapshot);
        self.advance_snapshot(step_count)
    }

    /// Makes a snapshot of the present state due.
    pub fn begin_snapshot(&mut self) {
        assert!(!self.is_opaque(), "opaque lane {} has no state for a snapshot", self.lane());
        (self.bytes_since_snapshot, self.rows.step_bytes) = (0, 0);
        // This snapshot's files will lack the rows that an unfinished one adds.
        (self.rows.written, self.rows.evictable) = Default::default();
        self.rows.snapshot_time = Some(self.rows.time).filter(|time| *time > 0);
        self.pending_snapshot = Some(self.state.begin_copy());
    }

    /// Writes a snapshot if a replay has filled the memory with rows. Blocking.
    pub(super) fn evict_replayed_rows(&mut self) {
        if !self.rows.writes_during_replay || !self.tail.is_empty() {
            return;
        }
        self.advance_time(0);
        if self.has_full_shard(REPLAY_CACHE_FACTOR) && self.is_eviction_due(self.rows.time) {
            self.begin_snapshot();
            if let Some(Err(error)) = self.advance_snapshot(usize::MAX).map(|write| write()) {
                tracing::warn!(lane = %self.lane(), %error, "a replay keeps its rows in memory");
            }
            self.evict_rows(usize::MAX);
        }
    }

    fn is_snapshot_due(&self) -> bool {
        let item_count = || self.state.shards().iter().map(ShardState::item_count).sum::<usize>();
        let excess_bytes = self.bytes_since_snapshot.checked_sub(self.snapshot_interval_bytes);
        excess_bytes.is_some_and(|bytes| bytes > self.snapshot_bytes_per_item * item_count())
            || self.is_current
                && self.rows.evictable.is_empty()
                && self.is_eviction_due(self.rows.time)
    }

    /// Whether some shard has more than `factor` times the heads or channels of the limits.
    fn has_full_shard(&self, factor: usize) -> bool {
        let CacheLimits { head_count, channel_count, .. } = self.rows.limits;
        let mut counts = self.state.shards().iter().map(ShardState::resident_counts);
        counts.any(|[heads, channels]| {
            heads > factor * head_count || channels > factor * channel_count
        })
    }

    /// Whether a snapshot at `time` would evict the rows that have been idle since the last.
    fn is_eviction_due(&self, time: Timestamp) -> bool {
        let RowCache { limits, snapshot_time, .. } = &self.rows;
        let age = time.saturating_sub(snapshot_time.unwrap_or(time));
        let count_rows = |index: usize| -> usize {
            self.state.shards().iter().map(|shard| shard.resident_counts()[index]).sum()
        };
        age >= limits.min_idle_time.max(MAX_STEP_TIME)
            && (self.has_full_shard(1)
                || age >= limits.max_idle_time
                    && (count_rows(0) > limits.latest_head_count || count_rows(1) > 0))
    }

    fn advance_snapshot(
        &mut self,
        item_count: usize,
    ) -> Option<impl FnOnce() -> veract_log_store::Result<()> + use<>> {
        let is_writable = |copy: &mut LaneCopy| {
            self.state.advance_copy(copy, item_count)
                && copy.metadata().height <= self.committed.height
        };
        let copy = self.pending_snapshot.take_if(is_writable)?;
        let (log, registry_log) = (self.log.clone(), self.registry_log.clone());
        let (limits, time, base) = (self.rows.limits, self.rows.time, self.rows.files.clone());
        let written = self.rows.written.insert(Arc::default()).clone();
        Some(move || {
            let height = copy.metadata().height;
            let records = registry_log.get_records_after(0).iter();
            let registry_records = records
                .take_while(|located| located.location.height() <= height)
                .cloned()
                .collect();
            let (root, (state, rows)) = (log.get_root(height)?, copy.into_snapshot(&limits, time));
            let versions = rows.iter().map(|row| (get_lane_key(row), row.1.version())).collect();
            let snapshot = Snapshot { version: SNAPSHOT_VERSION, root, state, registry_records };
            let write_rows =
                |writer: &mut RowFileWriter| writer.extend_files(&base, rows).map(|()| snapshot);
            let files = log.write_snapshot_value(height, write_rows, |error| error)?;
            *written.lock() = Some((files, versions));
            Ok(())
        })
    }

    /// Adopts the files of a finished snapshot, and frees up to `max_count` of its rows.
    fn evict_rows(&mut self, max_count: usize) {
        let written = self.rows.written.take_if(|written| Arc::strong_count(written) == 1);
        if let Some((files, versions)) = written.and_then(|written| written.lock().take()) {
            self.set_row_files(files);
            self.rows.evictable = versions;
        }
        if self.rows.evictable.is_empty() || Arc::strong_count(&self.rows.pin) > 1 {
            return;
        }
        let start = self.rows.evictable.len().saturating_sub(max_count);
        for (key, version) in self.rows.evictable.drain(start..) {
            self.state.evict_stored_row(key, version);
        }
        if start == 0 {
            self.rows.evictable = Vec::new();
        }
    }

    pub(super) fn set_row_files(&mut self, files: RowFiles) {
        if !files.is_empty() {
            self.state.set_row_source(Arc::new(files.clone()));
        }
        self.rows.files = files;
    }
}
