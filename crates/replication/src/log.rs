//! The lane's log as the `raft` crate sees it. No call blocks, except where stated.

use std::{ops::RangeInclusive, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use raft::{
    GetEntriesContext, RaftState, StorageError,
    eraftpb::{ConfState, Entry, HardState, Snapshot},
};
use veract_log_store::{LaneLog, Store};
use veract_protocol::{
    BlockMetadata, Certificate, HashedBlock, Height, LaneId, Term, Vote, get_term_epoch,
};

use crate::membership::ActiveMemberships;

/// Blocks in one message.
pub(crate) const MAX_BATCH_BLOCKS: usize = 512;
/// Block bytes in one message, unless it holds a single block.
const MAX_BATCH_BYTES: usize = 1 << 20;

/// The term and height of a block. The order is Raft's: a greater position is more up to date.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub(crate) struct Position {
    pub term: Term,
    pub height: Height,
}

/// The only writer of `lane_log`. It copies the values that every message reads, to avoid the lock.
pub(crate) struct Log {
    pub lane_log: LaneLog,
    /// Old blocks from a first height on, present while a finished read is being sent.
    pub loaded_batch: Option<(Height, Vec<Bytes>)>,
    lane: LaneId,
    raft_id: u64,
    last: Position,
    /// Absent if the log is empty or its last block is damaged.
    last_block: Option<Arc<HashedBlock>>,
    /// All blocks from this height on name the same replica set.
    membership_height: Height,
    /// The replica set from which the log has moved to that of its last block.
    previous_membership: u32,
    committed_height: Height,
    certificate: Option<Arc<Certificate>>,
    /// The replica set that counts as certified before the first certificate. The log of cuts
    /// continues the changes that lane 0 has made in a Raft log of its own.
    initial_membership: u32,
}

/// Returns the longest prefix of `heights` that `get_bytes` supplies and that fits in one message.
fn collect_batch(
    heights: RangeInclusive<Height>,
    get_bytes: impl FnMut(Height) -> Option<Bytes>,
) -> Vec<Bytes> {
    let mut byte_count = 0;
    let blocks = heights.take(MAX_BATCH_BLOCKS).map_while(get_bytes).take_while(|bytes| {
        byte_count += bytes.len();
        byte_count <= MAX_BATCH_BYTES.max(bytes.len())
    });
    blocks.collect()
}

/// Reads one message's worth of `heights`, up to the first damaged block. Blocking.
pub fn read_batch(lane_log: &LaneLog, heights: RangeInclusive<Height>) -> Vec<Bytes> {
    let (last_height, mut run) = (*heights.end(), Vec::new().into_iter());
    collect_batch(heights, |height| {
        if run.len() == 0 {
            run = lane_log
                .read_block_run(height..=last_height, MAX_BATCH_BYTES / 8)
                .ok()?
                .into_iter();
        }
        run.next()
    })
}

/// Returns the set whose quorum the change in block `first` needs besides that of its own set.
fn get_previous_membership(parent: Option<BlockMetadata>, first: BlockMetadata) -> u32 {
    // The first block of a term changes the set only in a recovery, or as the seed of the cuts.
    let parent = parent.filter(|parent| parent.term == first.term);
    parent.map_or(first.membership.saturating_sub(1), |parent| parent.membership)
}

impl Log {
    /// Blocking.
    pub fn open(store: &Store, lane: LaneId, raft_id: u64) -> Self {
        let lane_log = store.open_lane(lane);
        let inherited =
            (lane == LaneId::CUTS).then(|| store.open_lane(LaneId(0)).get_certificate());
        let mut log = Self {
            initial_membership: inherited.flatten().map_or(0, |last| last.vote.membership),
            loaded_batch: None,
            lane,
            raft_id,
            last: Position::default(),
            last_block: None,
            membership_height: 0,
            previous_membership: 0,
            committed_height: lane_log.get_committed_height(),
            certificate: lane_log.get_certificate().map(Arc::new),
            lane_log,
        };
        log.load_last_block();
        log
    }

    /// Reads the disk only if the last block is sealed and not cached.
    pub fn load_last_block(&mut self) {
        let height = self.lane_log.get_last_height();
        self.last = Position { term: self.lane_log.get_term(height).unwrap_or_default(), height };
        self.last_block = self.lane_log.read_block(height).ok();
        self.membership_height = height;
        self.previous_membership = self.read_previous_membership().unwrap_or_default();
    }

    /// Searches the uncommitted blocks for the last change. Returns `None` if the certificate names
    /// the previous set, or if a block is damaged.
    fn read_previous_membership(&self) -> Option<u32> {
        let mut first = self.last_block.as_ref()?.metadata;
        if first.membership <= self.get_certified_membership().saturating_add(1) {
            return None;
        }
        while first.height > self.committed_height {
            let parent = match first.height {
                1 => None,
                height => Some(self.lane_log.read_block(height - 1).ok()?.metadata),
            };
            match parent {
                Some(parent) if parent.membership == first.membership => first = parent,
                _ => return Some(get_previous_membership(parent, first)),
            }
        }
        Some(first.membership)
    }

    pub fn get_active_memberships(&self) -> ActiveMemberships {
        let last = self.get_last_membership();
        // A leader leaves only a certified set, although this log may lack that certificate.
        let certified = self.get_certified_membership().max(self.previous_membership).min(last);
        ActiveMemberships { certified, last }
    }

    /// Returns the latest set that the certificate or the blocks show to be certified. The first block
    /// of a recovery may name any set, and so shows nothing about the previous one.
    pub fn infer_certified_membership(&self) -> u32 {
        let certified_term = self.get_certificate().map_or(Term(0), |last| last.vote.term);
        match get_term_epoch(certified_term) == get_term_epoch(self.last.term) {
            true => self.get_certified_membership().max(self.previous_membership),
            false => self.get_certified_membership(),
        }
    }

    pub fn get_last(&self) -> Position {
        self.last
    }

    /// Returns the fields that the next block continues, or `None` if the last block is damaged.
    pub fn get_last_metadata(&self) -> Option<BlockMetadata> {
        let origin = BlockMetadata {
            lane: self.lane,
            height: 0,
            term: Term(0),
            time: 0,
            registry_version: 0,
            membership: 0,
        };
        self.last_block
            .as_ref()
            .map(|block| block.metadata)
            .or((self.last.height == 0).then_some(origin))
    }

    pub fn get_last_membership(&self) -> u32 {
        self.last_block
            .as_ref()
            .map_or(self.get_certified_membership(), |block| block.metadata.membership)
    }

    pub fn get_term(&self, height: Height) -> Option<Term> {
        if height == self.last.height {
            Some(self.last.term)
        } else {
            self.lane_log.get_term(height)
        }
    }

    pub fn get_certificate(&self) -> Option<&Arc<Certificate>> {
        self.certificate.as_ref()
    }

    pub fn get_certified_height(&self) -> Height {
        self.get_certificate().map_or(0, |certificate| certificate.vote.height)
    }

    pub fn get_certified_membership(&self) -> u32 {
        self.get_certificate().map_or(self.initial_membership, |last| last.vote.membership)
    }

    pub fn get_committed_height(&self) -> Height {
        self.committed_height
    }

    /// Returns the vote for the block at `height`, unless a later block changes the replica set.
    /// That block's certificate covers it.
    pub fn build_vote(&self, height: Height) -> Option<Vote> {
        let term = self.get_term(height).filter(|_| height >= self.membership_height)?;
        let membership = self.last_block.as_ref()?.metadata.membership;
        Some(Vote {
            lane: self.lane,
            term,
            height,
            root: self.lane_log.get_root(height).ok()?,
            membership,
        })
    }

    pub fn append(&mut self, block: Arc<HashedBlock>) {
        let BlockMetadata { term, height, membership, .. } = block.metadata;
        let parent = self.get_last_metadata();
        debug_assert_eq!(height, self.last.height + 1, "a block follows the last one");
        if parent.is_none_or(|parent| parent.membership != membership) {
            self.membership_height = height;
            self.previous_membership =
                parent.map_or(0, |parent| get_previous_membership(Some(parent), block.metadata));
        }
        self.last = Position { term, height };
        self.last_block = Some(block.clone());
        self.lane_log.append(block);
    }

    pub fn truncate_after(&mut self, height: Height) {
        self.lane_log.truncate_after(height);
        self.load_last_block();
    }

    pub fn set_certificate(&mut self, certificate: Arc<Certificate>) {
        self.lane_log.set_certificate(Certificate::clone(&certificate));
        self.committed_height = self.committed_height.max(certificate.vote.height);
        self.certificate = Some(certificate);
    }

    pub fn commit_to(&mut self, height: Height) {
        if height > self.committed_height {
            self.committed_height = height;
            self.lane_log.set_committed_height(height);
        }
    }

    fn get_resident_bytes(&self, height: Height) -> Option<Bytes> {
        if let Some((first_height, blocks)) = &self.loaded_batch
            && let Some(bytes) =
                height.checked_sub(*first_height).and_then(|index| blocks.get(index as usize))
        {
            return Some(bytes.clone());
        }
        match &self.last_block {
            Some(block) if block.height() == height => Some(block.bytes().clone()),
            _ => self.lane_log.get_cached_block(height).map(|block| block.bytes().clone()),
        }
    }
}

impl raft::Storage for Log {
    /// The replica sets the term and the configuration after construction.
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(RaftState::new(HardState::default(), ConfState::from(([self.raft_id], []))))
    }

    fn entries(
        &self,
        first_height: u64,
        end_height: u64,
        _max_size: impl Into<Option<u64>>,
        _context: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        let blocks =
            collect_batch(first_height..=end_height - 1, |height| self.get_resident_bytes(height));
        if blocks.is_empty() {
            return Err(StorageError::LogTemporarilyUnavailable.into());
        }
        // The library reads only the index of an entry that it sends. The block holds the term.
        Ok((first_height..)
            .zip(blocks)
            .map(|(index, data)| Entry { index, data, ..Entry::default() })
            .collect())
    }

    fn term(&self, height: u64) -> raft::Result<u64> {
        self.get_term(height).map(|term| term.0).ok_or(StorageError::Unavailable.into())
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.last.height)
    }

    /// A lane keeps all its blocks, so there are no snapshots.
    fn snapshot(&self, _height: u64, _recipient: u64) -> raft::Result<Snapshot> {
        Err(StorageError::SnapshotTemporarilyUnavailable.into())
    }
}
