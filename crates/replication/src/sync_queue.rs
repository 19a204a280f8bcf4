//! Holds outputs back until the writes before them are durable.

use std::collections::VecDeque;

use veract_protocol::{SECOND, compute_moving_average};

use crate::{clock::Uptime, timing::RETRY_INTERVAL};

/// The number of bytes that a replica has written since it started.
pub(crate) type WriteOffset = u64;

/// One fsync in progress and one queued behind it, so that the disk never waits for the lane.
const MAX_PENDING_SYNCS: usize = 2;
/// A replica takes no more blocks while this many bytes await an fsync.
const MAX_UNSYNCED_BYTES: u64 = 64 << 20;
const MAX_OUTPUT_COUNT: usize = 4_096;
const LATENCY_EXPIRY: u64 = SECOND;

pub(crate) struct SyncQueue<T> {
    written_offset: WriteOffset,
    durable_offset: WriteOffset,
    /// The offset and start time of each running sync task, oldest first.
    pending_syncs: Vec<(WriteOffset, Uptime)>,
    /// In ascending offset order.
    outputs: VecDeque<(WriteOffset, T)>,
    /// Set while the last fsync failed for lack of space.
    retry_at: Option<Uptime>,
    average_latency: u64,
    last_synced_at: Uptime,
}

impl<T> SyncQueue<T> {
    pub fn new() -> Self {
        Self {
            written_offset: 0,
            durable_offset: 0,
            pending_syncs: Vec::new(),
            outputs: VecDeque::new(),
            retry_at: None,
            average_latency: 0,
            last_synced_at: 0,
        }
    }

    pub fn record_write(&mut self, byte_count: usize) {
        self.written_offset += byte_count as u64;
    }

    pub fn get_written_offset(&self) -> WriteOffset {
        self.written_offset
    }

    pub fn is_durable(&self, offset: WriteOffset) -> bool {
        offset <= self.durable_offset
    }

    pub fn is_disk_full(&self) -> bool {
        self.retry_at.is_some()
    }

    pub fn has_capacity(&self) -> bool {
        !self.is_disk_full() && self.written_offset - self.durable_offset < MAX_UNSYNCED_BYTES
    }

    /// Queues `output` behind everything written so far. A full queue drops it, and the peer retries.
    pub fn push_output(&mut self, output: T) {
        if self.outputs.len() < MAX_OUTPUT_COUNT {
            self.outputs.push_back((self.written_offset, output));
        }
    }

    pub fn clear_outputs(&mut self) {
        self.outputs.clear();
    }

    pub fn pop_durable_output(&mut self) -> Option<T> {
        self.outputs
            .pop_front_if(|(offset, _)| *offset <= self.durable_offset)
            .map(|(_, output)| output)
    }

    /// Returns the offset that a new sync task must report, if one should start.
    pub fn start_sync(&mut self, now: Uptime) -> Option<WriteOffset> {
        let covered_offset =
            self.pending_syncs.last().map_or(0, |(offset, _)| *offset).max(self.durable_offset);
        let is_due = self.written_offset > covered_offset
            && self.pending_syncs.len() < MAX_PENDING_SYNCS
            && self.retry_at.is_none_or(|retry_at| now >= retry_at);
        is_due.then(|| {
            self.pending_syncs.push((self.written_offset, now));
            self.written_offset
        })
    }

    pub fn finish_sync(&mut self, offset: WriteOffset, is_disk_full: bool, now: Uptime) {
        debug_assert!(
            self.pending_syncs.iter().any(|(pending, _)| *pending == offset),
            "no sync task has started at offset {offset}"
        );
        for (_, started_at) in self.pending_syncs.extract_if(.., |(pending, _)| *pending == offset)
        {
            self.average_latency =
                compute_moving_average(self.average_latency, now - started_at, 7);
        }
        self.last_synced_at = now;
        if !is_disk_full {
            self.durable_offset = self.durable_offset.max(offset);
        }
        self.retry_at = (!self.is_durable(offset)).then_some(now + RETRY_INTERVAL);
    }

    /// Returns the recent duration of a sync task, queueing included, or 0 if there was none.
    pub fn get_latency(&self, now: Uptime) -> u32 {
        let average =
            if now - self.last_synced_at < LATENCY_EXPIRY { self.average_latency } else { 0 };
        average.max(self.get_pending_time(now)).try_into().unwrap_or(u32::MAX)
    }

    /// Returns for how long the oldest unfinished sync task has run, or 0 if there is none.
    pub fn get_pending_time(&self, now: Uptime) -> u64 {
        self.pending_syncs.first().map_or(0, |(_, started_at)| now - started_at)
    }
}
