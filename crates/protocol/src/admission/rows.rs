//! Heads and channel numbers as rows, which may be outside memory (journal/decisions/admission-on-disk.md).

use std::fmt::{Debug, Display};

use borsh::{BorshDeserialize, BorshSerialize};

use super::{Head, named_controllers::ControllerChange};
use crate::{
    ChannelPosition, Error, Message, MessageId, ProcessId, Result, SECOND, limits::MAX_BATCH_ITEMS,
};

/// A process with more changes of its controllers stays in memory, which bounds the size of a row.
pub(super) const MAX_CONTROLLER_CHANGES: usize = 64;

/// Identifies a row within a shard.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub enum RowKey {
    Head(ProcessId),
    /// The channel from this source.
    Channel(ProcessId),
}

impl RowKey {
    pub const MIN: Self = Self::Head(ProcessId([0; _]));
    pub const MAX: Self = Self::Channel(ProcessId([u8::MAX; _]));

    /// Returns the rows that the admission of `message` reads or writes.
    pub fn list_for_message(
        message: &Message,
        message_id: MessageId,
        is_correction: bool,
    ) -> impl Iterator<Item = Self> + use<> {
        let target = message.target();
        let source = message.source().filter(|_| matches!(message, Message::Delivery(_)));
        let correction = is_correction
            .then(|| ChannelPosition::for_correction(target.shard(), message_id).source);
        [Some(Self::Head(target)), source.map(Self::Channel), correction.map(Self::Channel)]
            .into_iter()
            .flatten()
    }
}

/// A head, with the ascending changes of the process's controllers.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HeadRow {
    pub head: Head,
    pub controllers: Vec<ControllerChange>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Row {
    Head(ProcessId, Box<HeadRow>),
    /// A source, and the last admitted sequence number from it.
    Channel(ProcessId, u64),
}

impl Row {
    pub fn key(&self) -> RowKey {
        match self {
            Self::Head(process, _) => RowKey::Head(*process),
            Self::Channel(source, _) => RowKey::Channel(*source),
        }
    }

    /// The head's slot or the channel's sequence number. It identifies a committed row's content.
    pub fn version(&self) -> u64 {
        match self {
            Self::Head(_, row) => row.head.slot,
            Self::Channel(_, sequence) => *sequence,
        }
    }
}

/// A row with the index of its shard in the lane.
pub type LaneRow = (u16, Row);

/// Returns the key by which a lane's rows are sorted.
pub fn get_lane_key((shard_index, row): &LaneRow) -> (u16, RowKey) {
    (*shard_index, row.key())
}

/// Merges ascending `sequences`, and of equal keys returns the first sequence's row, with that
/// sequence's index. An error of one of them is the last item.
pub fn merge_rows<I: Iterator<Item = Result<LaneRow>>>(
    sequences: Vec<I>,
) -> impl Iterator<Item = Result<(LaneRow, usize)>> {
    let mut sequences = Vec::from_iter(sequences.into_iter().map(Iterator::peekable));
    std::iter::from_fn(move || {
        // `None` precedes every key, so an error precedes every row.
        let get_next_key = |(index, sequence): (usize, &mut std::iter::Peekable<I>)| {
            Some((sequence.peek()?.as_ref().ok().map(get_lane_key), index))
        };
        let (key, index) = sequences.iter_mut().enumerate().filter_map(get_next_key).min()?;
        let row = sequences[index].next()?;
        for sequence in &mut sequences[index + 1..] {
            sequence.next_if(|other| other.as_ref().ok().map(get_lane_key) == key);
        }
        sequences.retain(|_| row.is_ok());
        Some(row.map(|row| (row, index)))
    })
}

const UNREADABLE_ROW_PREFIX: &str = "a stored row of the admission state is unreadable";

/// Returns the retryable error of a [`RowSource`].
pub fn create_row_error(cause: impl Display) -> Error {
    Error::Unavailable(format!("{UNREADABLE_ROW_PREFIX}: {cause}"))
}

/// Whether `error` is from [`create_row_error`], and so says nothing about what was checked.
pub fn is_unreadable_row(error: &Error) -> bool {
    matches!(error, Error::Unavailable(text) if text.starts_with(UNREADABLE_ROW_PREFIX))
}

/// The rows of a lane's committed blocks that a storage node keeps on its disk.
pub trait RowSource: Debug + Send + Sync {
    /// Returns `None` only if the row certainly is absent. Blocking.
    fn read_row(&self, shard_index: u16, key: RowKey) -> Result<Option<Row>>;
}

/// Which rows stay in memory.
#[derive(Clone, Copy, Debug)]
pub struct CacheLimits {
    /// A row is evicted once it has had no entry for this long.
    pub max_idle_time: u64,
    /// The same while its shard has more heads, or more channels, than the following counts.
    pub min_idle_time: u64,
    pub head_count: usize,
    pub channel_count: usize,
    /// A storage node keeps this many of a lane's latest heads, from which it lists processes.
    pub latest_head_count: usize,
}

impl Default for CacheLimits {
    fn default() -> Self {
        Self {
            max_idle_time: 300 * SECOND,
            min_idle_time: 30 * SECOND,
            head_count: 16 << 10,
            channel_count: 256 << 10,
            latest_head_count: MAX_BATCH_ITEMS,
        }
    }
}

impl CacheLimits {
    /// For tests: a shard keeps one head and one channel, and the rows that are in use.
    pub const ONE_ROW: Self = Self {
        max_idle_time: SECOND,
        min_idle_time: 0,
        head_count: 1,
        channel_count: 1,
        latest_head_count: 0,
    };

    /// Returns the idle times at which a shard with these counts evicts its heads, and its channels.
    pub fn get_idle_times(&self, head_count: usize, channel_count: usize) -> [u64; 2] {
        [head_count > self.head_count, channel_count > self.channel_count]
            .map(|is_exceeded| if is_exceeded { self.min_idle_time } else { self.max_idle_time })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_row(byte: u8, sequence: u64) -> Result<LaneRow> {
        Ok((0, Row::Channel(ProcessId([byte; _]), sequence)))
    }

    #[test]
    fn merge_prefers_the_first_sequence_and_ends_at_an_error() {
        let error = Error::Unavailable("unreadable".into());
        let newer = vec![build_row(2, 7), build_row(3, 7), Err(error.clone())];
        let older = vec![build_row(1, 5), build_row(2, 5), build_row(4, 5)];
        let rows = Vec::from_iter(merge_rows(vec![newer.into_iter(), older.into_iter()]));
        let expected = [(build_row(1, 5), 1), (build_row(2, 7), 0), (build_row(3, 7), 0)];
        let expected = expected.map(|(row, index)| Ok((row?, index)));
        assert_eq!(rows, [&expected[..], &[Err(error)]].concat());
    }
}
