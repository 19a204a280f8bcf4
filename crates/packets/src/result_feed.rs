//! The pages from which a client assembles the results of many processes.
//!
//! The slots of a lane have one order: by block, then by shard, then as in the block. A page holds the
//! selected results of one shard in a range of that order. It is a function of the request and the log, so
//! honest members of a committee sign equal pages, and a threshold of signatures proves it complete.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use veract_protocol::{
    BlockHeader, Domain, ExecutionResult, Hash, Height, NodeRole, PublicKey, ShardId, Signed,
    Statement, Timestamp,
};

/// The encoded size of the tags of one [`ResultFilter`].
pub const MAX_FILTER_BYTES: usize = 16 << 10;
/// The [`PageQuery::max_bytes`] that asks for one slot of any size.
pub const SINGLE_SLOT_PAGE_BYTES: u32 = 1;
/// The size of the rows with which the pages of all shards together may exceed a small `max_bytes`.
const MAX_EXCESS_BYTES: usize = 32 << 20;

/// Selects processes. The default selects every spawned one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ProcessFilter {
    pub owner: Option<PublicKey>,
    pub module: Option<Hash>,
}

/// Selects results. The default selects all.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ResultFilter {
    /// If there are any, a result needs an event with one of them.
    pub tags: Vec<String>,
    /// Whether a result needs a failed message or timer.
    pub is_failure_only: bool,
}

impl ResultFilter {
    pub fn is_match(&self, result: &ExecutionResult) -> bool {
        (self.tags.is_empty() || result.events.iter().any(|event| self.tags.contains(&event.tag)))
            && (!self.is_failure_only || result.has_failure())
    }
}

/// The point after the first `entry_count` entries of `shard` in the block at `height`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct LanePosition {
    pub height: Height,
    /// That block's time, in which a block that replaces it after a restore differs.
    pub time: Timestamp,
    pub shard: ShardId,
    pub entry_count: u32,
}

impl LanePosition {
    /// The point before a lane's first block.
    pub const START: Self = Self::after_block(0, 0);

    /// The slots before the first spawn of a selected process are inserted before that spawn. From
    /// the first such slot of a shard in a block on, `entry_count` counts them too, and has this offset.
    pub const EARLY_SLOT_OFFSET: u32 = 1 << 31;

    pub const fn after_block(height: Height, time: Timestamp) -> Self {
        Self { height, time, shard: ShardId(u16::MAX), entry_count: u32::MAX }
    }

    pub fn from_header(header: &BlockHeader) -> Self {
        Self::after_block(header.metadata.height, header.metadata.time)
    }

    /// Whether the whole block at `height` precedes this point.
    pub fn has_passed(self, height: Height) -> bool {
        self >= Self::after_block(height, if self.height == height { self.time } else { 0 })
    }
}

/// Asks for the selected results of `shard` from `after` to the end of the block at `last_height`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PageQuery {
    pub shard: ShardId,
    pub after: LanePosition,
    pub last_height: Height,
    pub processes: ProcessFilter,
    pub results: ResultFilter,
    /// The page ends early, with the slot at which those of `processes` reach this size. A slot also
    /// counts one byte for every 1,024 fuel. It also ends before a row above [`Self::get_row_limit`].
    pub max_bytes: u32,
    /// Shows the caller that [`PageStatement::certified_height`] is recent.
    pub nonce: u64,
}

impl PageQuery {
    /// Returns the maximum encoded size of a row, which bounds the pages of all shards together.
    pub fn get_row_limit(&self, shard_count: u16) -> usize {
        match self.max_bytes {
            ..=SINGLE_SLOT_PAGE_BYTES => usize::MAX,
            max_bytes => (MAX_EXCESS_BYTES / usize::from(shard_count)).max(max_bytes as usize),
        }
    }
}

/// One selected slot.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FeedRow {
    /// The point after its entry.
    pub position: LanePosition,
    /// The module of the process after the slot, or else that of its first spawn.
    pub module: Hash,
    /// In the slot of a successful upgrade, the replaced module. It ran the slot's timers.
    pub previous_module: Option<Hash>,
    /// Whether the entry is an ordinary message, and no spawn, reply, timer or control message.
    pub is_message: bool,
    pub result: ExecutionResult,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum PageOutcome {
    /// The lane has no block with the height and time of the query's `after`.
    HistoryChanged,
    Rows {
        /// The rows are all selected ones up to here.
        end: LanePosition,
        /// The time of the block at the query's `last_height`. Pages that agree in it have one history.
        last_time: Timestamp,
        /// The object hash of [`FeedPage::rows`].
        hash: Hash,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PageStatement {
    pub query: PageQuery,
    pub outcome: PageOutcome,
    /// The lane's height, as far as the signer knows it. Matching statements may differ in it.
    pub certified_height: Height,
}

impl Statement for PageStatement {
    const DOMAIN: Domain = Domain::FeedPage;
    const SIGNER_ROLE: NodeRole = NodeRole::Compute;
}

/// A unit's answer has its own statement, and a proof those of a quorum.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct FeedPage {
    pub statements: Vec<Signed<PageStatement>>,
    /// An encoded `Vec<FeedRow>`, in ascending order.
    pub rows: Bytes,
}
