//! Moves a shard's rows into and out of memory. That changes no answer of its [`ShardState`].
//!
//! A resident row is current. Any other is read from a storage node's disk, and at a scheduler it is
//! an error unless the filters show that it is absent.

use std::sync::Arc;

use super::{Channel, Head, ShardState};
use crate::{
    Error, Result, Timestamp,
    admission::{CacheLimits, HeadRow, Row, RowKey, RowSource, rows::MAX_CONTROLLER_CHANGES},
};

/// A sweep takes at most this many calls of [`ShardState::find_idle_rows`].
const MAX_SWEEP_STEP_COUNT: usize = 256;

/// The progress of a scan of the heads or the channels.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Sweep {
    partition_index: usize,
    /// It is chosen when the sweep starts, so one sweep evicts all rows that are idle for that long.
    idle_time: u64,
}

impl Sweep {
    /// Returns the next partitions of a table with `partition_count`.
    fn advance(&mut self, partition_count: usize, idle_time: u64) -> std::ops::Range<usize> {
        if !(1..partition_count).contains(&self.partition_index) || idle_time < self.idle_time {
            *self = Self { partition_index: 0, idle_time };
        }
        let start = self.partition_index;
        self.partition_index += partition_count.div_ceil(MAX_SWEEP_STEP_COUNT);
        start..self.partition_index
    }
}

impl ShardState {
    /// Makes `source` supply the rows that are not resident. This shard has `shard_index` in it.
    pub fn set_row_source(&mut self, source: Arc<dyn RowSource>, shard_index: u16) {
        self.source = Some((source, shard_index));
    }

    /// Whether some row exists that a scheduler would have to load.
    pub fn has_unloaded_rows(&self) -> bool {
        !self.filters.is_empty()
    }

    /// Whether a scheduler knows the row with `key`, or that it is absent.
    pub fn is_loaded(&self, key: RowKey) -> bool {
        !self.has_unloaded_rows()
            || self.get_resident_version(key).is_some()
            || !self.filters.may_contain(key)
    }

    /// The numbers of heads and of channels in memory.
    pub fn resident_counts(&self) -> [usize; 2] {
        [self.heads.len(), self.channels.len()]
    }

    pub fn find_resident_row(&self, key: RowKey) -> Option<Row> {
        Some(match key {
            RowKey::Head(process) => {
                let (head, controllers) =
                    (*self.heads.get(&process)?, self.controllers.list_changes(process));
                Row::Head(process, Box::new(HeadRow { head, controllers }))
            }
            RowKey::Channel(source) => Row::Channel(source, self.channels.get(&source)?.sequence),
        })
    }

    /// Makes the row with `key` resident, unless it is. `None` records that it is absent.
    pub fn load_row(&mut self, key: RowKey, row: Option<Row>) {
        assert!(row.as_ref().is_none_or(|row| row.key() == key), "{row:?} is not row {key:?}");
        if self.get_resident_version(key).is_some() {
            return;
        }
        match (key, row) {
            (_, Some(Row::Head(process, row))) => {
                let HeadRow { head, controllers } = *row;
                self.heads.insert(process, head);
                self.controllers.add_changes(process, controllers);
                self.count_move(&head, true);
            }
            (RowKey::Head(process), _) => {
                self.heads.insert(process, Head::create_empty(self.network_id, process));
            }
            (RowKey::Channel(source), row) => {
                let sequence = row.map_or(0, |row| row.version());
                self.channels.insert(source, Channel::new(sequence, self.latest_time));
            }
        }
    }

    /// Frees the row with `key` if it still has `version`, which the row source must hold.
    pub fn evict_stored_row(&mut self, key: RowKey, version: u64) {
        if self.get_resident_version(key) == Some(version) {
            self.remove_row(key);
        }
    }

    /// Frees the row with `key` at a scheduler. Every entry that has changed it must be certified.
    pub fn unload_row(&mut self, key: RowKey) {
        if self.get_resident_version(key).is_some_and(|version| version > 0) {
            self.filters.add_key(key);
        }
        self.remove_row(key);
    }

    /// Continues a cyclic scan, and returns the visited rows that `limits` evict at `time`.
    pub fn find_idle_rows(&mut self, limits: &CacheLimits, time: Timestamp) -> Vec<RowKey> {
        let [head_time, channel_time] =
            limits.get_idle_times(self.heads.len(), self.channels.len());
        let [head_sweep, channel_sweep] = &mut self.sweeps;
        let heads = (head_sweep.advance(self.heads.partition_count(), head_time))
            .filter_map(|index| self.heads.get_partition(index))
            .flatten()
            .filter(|(process, head)| {
                time.saturating_sub(head.timestamp) >= head_sweep.idle_time
                    && self.controllers.count_changes(*process) <= MAX_CONTROLLER_CHANGES
            });
        let channels = (channel_sweep.advance(self.channels.partition_count(), channel_time))
            .filter_map(|index| self.channels.get_partition(index))
            .flatten()
            .filter(|(_, channel)| channel.get_idle_time(time) >= channel_sweep.idle_time);
        (heads.map(|(process, _)| RowKey::Head(*process)))
            .chain(channels.map(|(source, _)| RowKey::Channel(*source)))
            .collect()
    }

    /// Returns the row with `key`, which is not resident.
    pub(super) fn read_omitted_row(&self, key: RowKey) -> Result<Option<Row>> {
        match &self.source {
            Some((source, shard_index)) => source.read_row(*shard_index, key),
            None if self.filters.may_contain(key) => {
                Err(Error::Unavailable(format!("the scheduler is still loading row {key:?}")))
            }
            None => Ok(None),
        }
    }

    /// Loads the head with `key` from the row source, so that an entry finds its controllers.
    pub(super) fn load_stored_head(&mut self, key: RowKey) -> Result<()> {
        if self.source.is_some()
            && self.get_resident_version(key).is_none()
            && let row @ Some(_) = self.read_omitted_row(key)?
        {
            self.load_row(key, row);
        }
        Ok(())
    }

    fn get_resident_version(&self, key: RowKey) -> Option<u64> {
        match key {
            RowKey::Head(process) => self.heads.get(&process).map(|head| head.slot),
            RowKey::Channel(source) => self.channels.get(&source).map(|channel| channel.sequence),
        }
    }

    fn remove_row(&mut self, key: RowKey) {
        match key {
            RowKey::Head(process) => {
                if let Some(head) = self.heads.remove(&process).filter(|head| head.slot > 0) {
                    self.controllers.remove_changes(process);
                    self.count_move(&head, false);
                }
            }
            RowKey::Channel(source) => _ = self.channels.remove(&source),
        }
    }

    /// Moves `head` between the counts of resident and of omitted heads. Those of a foreign snapshot
    /// may be false.
    fn count_move(&mut self, head: &Head, is_loaded: bool) {
        let change = if is_loaded { 1 } else { -1 };
        let add_to = |count: &mut u64, change| *count = count.saturating_add_signed(change);
        add_to(self.omitted_counts.entry(head.owner).or_default(), -change);
        add_to(&mut self.omitted_head_count, -change);
        if let Some(owner) = head.owner {
            add_to(self.process_counts.entry(owner).or_default(), change);
        }
    }
}
