//! Logs the changes of this unit's cursors about once a second.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
};

use veract_packets::Request;
use veract_protocol::{Cursor, Height, MILLISECOND, SECOND, ShardId, Signed};
use veract_state_machine::Instant;

use super::format::{CursorUpdate, SeriesPosition, ShardCursor};
use crate::{execution::Executor, storage, subscription::Subscription, tasks::Io};

const WRITE_INTERVAL: u64 = SECOND;
/// A cursor names the heights of this long ago. Nearly all deliveries from below them are
/// confirmed by then, so it lists few exceptions.
const HEIGHT_AGE: u64 = 400 * MILLISECOND;
/// A cursor without other changes is renewed after this many blocks, to keep recovery scans short.
const MAX_UNLOGGED_BLOCKS: Height = 2_048;
/// A series is replaced by a full cursor after this many records.
const MAX_SERIES_RECORDS: u32 = 300;
/// It is also replaced once its changes exceed its full cursor by this size.
const MAX_SERIES_GROWTH_BYTES: usize = 1 << 20;
/// Time for which full cursors repeat the last cursor of a shard that the unit no longer serves.
const FORMER_SHARD_RETENTION: u64 = 600 * SECOND;

/// Storage has certified the records of the last update.
pub struct CursorAppended;

enum Phase {
    /// Waiting to sample the heights.
    Idle(Instant),
    /// Waiting to write a cursor at these heights.
    Sampled(Instant, BTreeMap<ShardId, Height>),
    Appending,
}

pub struct CursorWriter {
    io: Io,
    phase: Phase,
    position: SeriesPosition,
    /// The bytes that the current series may still grow by.
    remaining_series_bytes: usize,
    /// The served shards whose pending work items the current series tracks, with their logged heights.
    logged_heights: BTreeMap<ShardId, Height>,
    /// The last cursors of shards that are not in `logged_heights`, with their expiry times.
    former: BTreeMap<ShardId, (ShardCursor, Instant)>,
    /// The height of the last entry that the feed yielded for each served shard.
    pub entry_heights: BTreeMap<ShardId, Height>,
}

impl CursorWriter {
    pub fn new(io: Io, seed: u64) -> Self {
        Self {
            io,
            phase: Phase::Idle(0),
            position: SeriesPosition { series: seed, index: 0 },
            remaining_series_bytes: 0,
            logged_heights: BTreeMap::new(),
            former: BTreeMap::new(),
            entry_heights: BTreeMap::new(),
        }
    }

    /// Carries over the `cursors` of an earlier incarnation, which the first write supersedes.
    pub fn adopt_cursors(&mut self, now: Instant, cursors: BTreeMap<ShardId, ShardCursor>) {
        if self.position.index == 0 {
            let expires_at = now + FORMER_SHARD_RETENTION;
            self.former
                .extend(cursors.into_iter().map(|(shard, cursor)| (shard, (cursor, expires_at))));
        }
    }

    /// Freezes the cursor of `shard`. `executor` still holds its processes.
    pub fn remove_shard(&mut self, now: Instant, shard: ShardId, executor: &Executor) {
        self.entry_heights.remove(&shard);
        if let Phase::Sampled(_, heights) = &mut self.phase {
            heights.remove(&shard);
        }
        if let Some(height) = self.logged_heights.remove(&shard) {
            let pending_work_items = executor
                .logged_pending_work_items()
                .filter(|(process, _)| process.shard() == shard)
                .collect();
            self.former.insert(
                shard,
                (ShardCursor { height, pending_work_items }, now + FORMER_SHARD_RETENTION),
            );
        }
    }

    pub fn finish_append(&mut self, now: Instant) {
        self.phase = Phase::Idle(now + WRITE_INTERVAL - HEIGHT_AGE);
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        match self.phase {
            Phase::Idle(deadline) | Phase::Sampled(deadline, _) => Some(deadline),
            Phase::Appending => None,
        }
    }

    pub fn flush(&mut self, now: Instant, subscription: &Subscription, executor: &mut Executor) {
        if self.get_deadline().is_none_or(|deadline| now < deadline) {
            return;
        }
        let Phase::Sampled(_, heights) = mem::replace(&mut self.phase, Phase::Appending) else {
            self.phase = Phase::Sampled(now + HEIGHT_AGE, subscription.heights().collect());
            return;
        };
        let update =
            CursorUpdate { changes: executor.update_pending_work_items(&heights), heights };
        if update.changes.is_empty()
            && !update.heights.iter().any(|(shard, height)| self.is_outdated(*shard, *height))
        {
            return self.finish_append(now);
        }
        let records = self.build_records(now, update, executor);
        self.io.start_task(|io| append_records(io, records));
    }

    /// Cursor records add blocks themselves, so a rising height alone does not outdate a cursor.
    fn is_outdated(&self, shard: ShardId, height: Height) -> bool {
        let entry_height = self.entry_heights.get(&shard).copied().unwrap_or(0);
        self.logged_heights.get(&shard).is_none_or(|logged| {
            *logged < height.min(entry_height) || logged + MAX_UNLOGGED_BLOCKS < height
        })
    }

    fn build_records(
        &mut self,
        now: Instant,
        mut update: CursorUpdate,
        executor: &Executor,
    ) -> Vec<Cursor> {
        self.logged_heights.clone_from(&update.heights);
        // The series still has the pending work items that this unit logged when it last served the shard.
        let has_rejoined_shard = update.heights.keys().any(|shard| self.former.contains_key(shard));
        let is_full = has_rejoined_shard
            || self.remaining_series_bytes == 0
            || self.position.index >= MAX_SERIES_RECORDS;
        if is_full {
            self.position =
                SeriesPosition { series: self.position.series.wrapping_add(1), index: 0 };
            let served: BTreeSet<_> = update.heights.keys().copied().collect();
            self.former
                .retain(|shard, (_, expires_at)| now < *expires_at && !served.contains(shard));
            update
                .heights
                .extend(self.former.iter().map(|(shard, (cursor, _))| (*shard, cursor.height)));
            let former =
                self.former.values().flat_map(|(cursor, _)| cursor.pending_work_items.clone());
            let pending_work_items = executor.logged_pending_work_items().chain(former);
            update.changes = pending_work_items
                .map(|(process, pending_work)| (process, Some(pending_work)))
                .collect();
        }
        let records = update.to_records(self.io.lane, &mut self.position);
        let byte_count = records.iter().map(|record| record.data.len()).sum();
        self.remaining_series_bytes = match is_full {
            true => byte_count + MAX_SERIES_GROWTH_BYTES,
            false => self.remaining_series_bytes.saturating_sub(byte_count),
        };
        self.io.count("compute_cursor_bytes", byte_count as u64);
        records
    }
}

/// Appends `records` in order. Later updates build on them, so each is retried until it is certified.
async fn append_records(io: Io, records: Vec<Cursor>) {
    for record in records {
        let signed = Signed::new(&io.identity, record);
        while let Err(error) =
            storage::request_from_leader(&io, Request::AppendCursor(signed.clone())).await
        {
            tracing::debug!(lane = %io.lane, %error, "cursor was not appended");
            io.sleep(WRITE_INTERVAL / 4).await;
        }
        io.count("compute_cursor_records", 1);
    }
    io.emit_event(CursorAppended);
}
