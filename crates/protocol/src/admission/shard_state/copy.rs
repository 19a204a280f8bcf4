//! Copies a shard's resident state for a snapshot, and separates the rows that leave memory.

use super::{
    Channel, Head, OmittedCounts, ShardSnapshot, ShardState, build_snapshot, export_channel,
};
use crate::{
    MessageId, ProcessId, Slot, Timestamp,
    admission::{
        CacheLimits, HeadRow, Row, named_controllers::NamedControllers, partitioned_map::MapCopy,
        rows::MAX_CONTROLLER_CHANGES,
    },
};

/// A [`ShardState`] as of [`ShardState::begin_copy`].
pub struct ShardCopy {
    heads: MapCopy<ProcessId, Head>,
    channels: MapCopy<ProcessId, Channel>,
    client_messages: MapCopy<MessageId, (Slot, Timestamp)>,
    controllers: NamedControllers,
    omitted_counts: OmittedCounts,
}

impl ShardCopy {
    /// Returns the timestamps of the heads. Those that changed during the copy may be later.
    pub fn list_head_times(&self) -> impl Iterator<Item = Timestamp> {
        self.heads.list_visited().map(|(_, head)| head.timestamp)
    }

    /// Passes the rows that `limits` evict at `time` to `evict_row`, except for the heads from
    /// `kept_time` on, and returns the rest.
    pub fn into_snapshot(
        self,
        limits: &CacheLimits,
        (time, kept_time): (Timestamp, Timestamp),
        mut evict_row: impl FnMut(Row),
    ) -> Vec<ShardSnapshot> {
        let Self { heads, channels, client_messages, mut controllers, mut omitted_counts } = self;
        let (mut heads, mut channels) =
            (Vec::from_iter(heads.into_items()), Vec::from_iter(channels.into_items()));
        let [head_time, channel_time] = limits.get_idle_times(heads.len(), channels.len());
        heads.retain(|&(process, head)| {
            let is_kept = head.timestamp >= kept_time
                || time.saturating_sub(head.timestamp) < head_time
                || controllers.count_changes(process) > MAX_CONTROLLER_CHANGES;
            if !is_kept {
                *omitted_counts.entry(head.owner).or_default() += 1;
                let controllers = controllers.remove_changes(process);
                evict_row(Row::Head(process, Box::new(HeadRow { head, controllers })));
            }
            is_kept
        });
        channels
            .extract_if(.., |(_, channel)| channel.get_idle_time(time) >= channel_time)
            .for_each(|(source, channel)| evict_row(Row::Channel(source, channel.sequence)));
        build_snapshot(
            heads.into_iter(),
            channels.into_iter().map(export_channel),
            client_messages.into_items(),
            controllers.0.into_iter(),
            &omitted_counts,
        )
    }
}

impl ShardState {
    pub(in crate::admission) fn begin_copy(&mut self) {
        self.copied_maps = (self.controllers.clone(), self.omitted_counts.clone());
        self.heads.begin_copy();
        self.channels.begin_copy();
        self.client_messages.begin_copy();
    }

    /// Copies one more partition of a map, and returns whether there was one.
    pub(in crate::admission) fn copy_partition(&mut self) -> bool {
        self.heads.copy_partition()
            || self.channels.copy_partition()
            || self.client_messages.copy_partition()
    }

    pub(in crate::admission) fn finish_copy(&mut self) -> Option<ShardCopy> {
        let (heads, channels) = (self.heads.finish_copy()?, self.channels.finish_copy()?);
        let client_messages = self.client_messages.finish_copy()?;
        let (controllers, omitted_counts) = std::mem::take(&mut self.copied_maps);
        Some(ShardCopy { heads, channels, client_messages, controllers, omitted_counts })
    }
}
