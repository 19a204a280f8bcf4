//! The state that a replica derives from its log, with the uncommitted tail that it can undo.

mod foreign_snapshots;
mod opaque;
mod snapshots;

use std::{
    collections::{BTreeMap, VecDeque},
    ops::RangeInclusive,
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use rayon::prelude::*;
use veract_log_store::{LaneLog, LaneOutline, RowFiles, StoredSnapshot};
use veract_protocol::{
    Block, BlockMetadata, GenerationNumber, Hash, HashedBlock, Height, LaneId, NodeId, Record,
    Registry, RegistryVersion, Result,
    admission::{BlockUndo, LaneCopy, LaneSnapshot, LaneState},
    decode, ensure,
};

pub(crate) use self::foreign_snapshots::decode_foreign_snapshot;
use self::{opaque::OpaqueTail, snapshots::RowCache};
use crate::{
    corrections::check_corrections,
    reader::convert_store_error,
    registry_log::{LocatedRecord, RegistryLog},
};

/// A block of this size takes long to reach the replicas. No other block may depend on it, and no cut
/// covers it before a majority holds it, so it delays only its own lane.
pub const LARGE_BLOCK_BYTES: usize = 512 << 10;
/// Version of [`Snapshot`].
const SNAPSHOT_VERSION: u8 = 5;
/// A snapshot of another version is ignored and rebuilt from the blocks.
const READABLE_SNAPSHOT_VERSIONS: [u8; 3] = [3, 4, SNAPSHOT_VERSION];
/// A snapshot is due after the lane's share of this many canonical block bytes, plus
/// [`SNAPSHOT_BYTES_PER_ITEM`] per state item. So a restart replays in proportion to the state, and
/// snapshots add about a tenth to the writes.
const SNAPSHOT_INTERVAL_BYTES: usize = 128 << 20;
/// A lane's share is at most that of one among this many.
const MIN_SHARING_LANE_COUNT: u16 = 4;
/// Selected by node id, so that the replicas of a lane write their snapshots at different times.
const SNAPSHOT_BYTES_PER_ITEM: [usize; 5] = [380, 410, 440, 470, 500];
/// Per grant. The receipt of an older proposal is repeated without a proof.
const MAX_RECENT_PROPOSALS: usize = 512;
const REPLAY_BATCH_BYTES: usize = 1 << 20;
/// A replay decodes and hashes this many blocks together.
const REPLAY_CHUNK_LENGTH: usize = 4;

#[derive(BorshSerialize, BorshDeserialize)]
struct Snapshot {
    version: u8,
    /// The lane's Merkle root at the snapshot's height, which ties the snapshot to one log.
    root: Hash,
    state: LaneSnapshot,
    registry_records: Vec<LocatedRecord>,
}

/// Where a committed proposal is.
#[derive(Clone, Copy)]
pub struct ProposalLocation {
    pub sequence: u64,
    pub height: Height,
    pub record_index: u16,
}

/// An uncommitted block.
struct TailBlock {
    block: Arc<HashedBlock>,
    undo: BlockUndo,
}

pub struct LaneStateMachine {
    /// In the control lane, the result of `Replica::get_restored_epoch`.
    pub restored_epoch: Option<veract_protocol::RecoveryEpoch>,
    pub log: LaneLog,
    /// Includes the tail.
    pub state: LaneState,
    pub registry_log: RegistryLog,
    /// Under cuts, the generation in which this node's lane leader may append. The machine of the
    /// cuts clears it before any change of its own, which fences that leader.
    pub leader_generation: Option<GenerationNumber>,
    committed: BlockMetadata,
    tail: VecDeque<TailBlock>,
    /// Replaces `tail` while this node does not validate the lane.
    opaque_tail: Option<OpaqueTail>,
    tail_bytes: usize,
    /// The latest committed proposals of each active grant, so that any leader can repeat a receipt.
    /// It lacks those before the snapshot that this replica started from.
    recent_proposals: BTreeMap<Hash, VecDeque<ProposalLocation>>,
    /// The last block that [`LaneStateMachine::append_block`] added. A later leader's generation has other
    /// grants, so the proposals up to it need no receipts.
    followed_height: Height,
    /// No later uncommitted block has a correction that was admitted without a lookup in the index.
    unchecked_height: Height,
    /// The highest registry version that a block has named since the snapshot.
    named_version: RegistryVersion,
    /// False while a damaged block keeps `state` behind the log, and while the lane is opaque.
    is_current: bool,
    bytes_since_snapshot: usize,
    snapshot_interval_bytes: usize,
    snapshot_bytes_per_item: usize,
    /// A copy of the state, to write once it is complete and its last block is committed.
    pending_snapshot: Option<LaneCopy>,
    rows: RowCache,
}

impl LaneStateMachine {
    /// Starts from the stored snapshot if it matches the log. [`LaneStateMachine::replay_log`] comes next.
    pub fn open(log: LaneLog, registry: &Registry, lane: LaneId, node: NodeId) -> Result<Self> {
        let load_snapshot = || {
            let StoredSnapshot { height, bytes, row_files } = log.read_stored_snapshot().ok()??;
            let Snapshot { version, root, state, registry_records } = decode(&bytes).ok()?;
            (READABLE_SNAPSHOT_VERSIONS.contains(&version) && log.get_root(height) == Ok(root))
                .then(|| {
                    let previous_term = log.get_term(height.saturating_sub(1)).unwrap_or_default();
                    (
                        LaneState::from_snapshot(registry, state).with_previous_term(previous_term),
                        registry_records,
                        row_files,
                    )
                })
        };
        let snapshot = load_snapshot();
        Self::from_snapshot(log, registry, lane, node, snapshot)
    }

    fn from_snapshot(
        log: LaneLog,
        registry: &Registry,
        lane: LaneId,
        node: NodeId,
        snapshot: Option<(LaneState, Vec<LocatedRecord>, RowFiles)>,
    ) -> Result<Self> {
        let (state, registry_records, row_files) = snapshot
            .unwrap_or_else(|| (LaneState::new(registry, lane), Vec::new(), RowFiles::default()));
        // A snapshot holds only committed blocks.
        log.set_committed_height(state.metadata().height);
        let initial_registry = match lane {
            LaneId::CONTROL => Registry::new(registry.genesis().clone())?,
            _ => registry.clone(),
        };
        let mut state_machine = Self {
            restored_epoch: None,
            registry_log: RegistryLog::new(initial_registry, registry_records)?,
            committed: *state.metadata(),
            log,
            state,
            tail: VecDeque::new(),
            opaque_tail: None,
            tail_bytes: 0,
            leader_generation: None,
            recent_proposals: BTreeMap::new(),
            followed_height: 0,
            unchecked_height: 0,
            named_version: 0,
            is_current: false,
            bytes_since_snapshot: 0,
            snapshot_interval_bytes: SNAPSHOT_INTERVAL_BYTES
                / usize::from(registry.parameters().lane_count.max(MIN_SHARING_LANE_COUNT)),
            snapshot_bytes_per_item: SNAPSHOT_BYTES_PER_ITEM
                [usize::from(node.0) % SNAPSHOT_BYTES_PER_ITEM.len()],
            pending_snapshot: None,
            rows: RowCache::default(),
        };
        state_machine.set_row_files(row_files);
        Ok(state_machine)
    }

    /// Applies the stored blocks that `state` lacks. It blocks on the disk, and can be repeated
    /// after an error once the damage is repaired.
    pub fn replay_log(&mut self) -> Result<()> {
        if self.is_opaque() {
            return self.replay_opaque_tail();
        }
        self.replay_blocks(Height::MAX)?;
        self.is_current = true;
        Ok(())
    }

    fn replay_blocks(&mut self, max_height: Height) -> Result<()> {
        let committed_height = self.log.get_committed_height();
        let log = self.log.clone();
        let mut blocks = read_blocks(&log, self.last_height() + 1..=max_height)?;
        while let Some(last_height) = blocks.last().map(|block| block.height()) {
            let apply_blocks = || {
                blocks.into_iter().try_for_each(|block| {
                    let undo = self.state.apply_block(block.without_evidence())?;
                    if block.height() > committed_height
                        && block.entries().any(|entry| entry.flags.is_correction())
                    {
                        self.unchecked_height = block.height();
                    }
                    self.push_block(block, undo);
                    self.commit_blocks(committed_height).map(drop)
                })
            };
            let (applied, next_blocks) =
                rayon::join(apply_blocks, || read_blocks(&log, last_height + 1..=max_height));
            applied?;
            self.evict_replayed_rows();
            blocks = next_blocks?;
        }
        Ok(())
    }

    /// Installs `outline` in the log of node `node`, and starts again from what the log then holds.
    /// Blocking.
    pub fn install_outline(
        &mut self,
        registry: &Registry,
        node: NodeId,
        outline: LaneOutline,
    ) -> Result<()> {
        let lane = self.lane();
        // A leader that does not validate the lane has no snapshot of it.
        let is_opaque = self.is_opaque()
            || !outline.has_snapshot()
                && registry.has_validator_subsets()
                && lane != LaneId::CONTROL;
        ensure!(
            is_opaque || outline.has_snapshot(),
            Unavailable,
            "the leader has no snapshot of lane {lane}"
        );
        let result = self.log.install_outline(outline).map_err(convert_store_error);
        self.reopen(registry, node, is_opaque)?;
        // An opaque lane reads its last block, which the repair has yet to fetch.
        result.and(self.replay_log().or_else(|error| if is_opaque { Ok(()) } else { Err(error) }))
    }

    /// Whether an accepted loss has stopped the replay. Does no I/O.
    pub fn needs_snapshot(&self) -> bool {
        let is_later =
            |heights: &std::ops::RangeInclusive<Height>| *heights.end() > self.last_height();
        !self.is_opaque() && !self.can_append() && self.log.list_lost_ranges().iter().any(is_later)
    }

    /// Starts again from the stored snapshot, if that is intact. [`Self::replay_log`] comes next. Blocking.
    pub fn reopen(&mut self, registry: &Registry, node: NodeId, is_opaque: bool) -> Result<()> {
        let open = if is_opaque { Self::open_opaque } else { Self::open };
        let previous =
            std::mem::replace(self, open(self.log.clone(), registry, self.lane(), node)?);
        self.rows.copy_settings(&previous.rows);
        (self.snapshot_interval_bytes, self.snapshot_bytes_per_item) =
            (previous.snapshot_interval_bytes, previous.snapshot_bytes_per_item);
        Ok(())
    }

    /// Makes a snapshot due after every `byte_count` bytes of blocks, however large the state is.
    pub fn set_snapshot_interval(&mut self, byte_count: usize) {
        (self.snapshot_interval_bytes, self.snapshot_bytes_per_item) = (byte_count, 0);
    }

    pub fn is_current(&self) -> bool {
        self.is_current
    }

    /// The metadata of the last committed block.
    pub fn committed(&self) -> &BlockMetadata {
        &self.committed
    }

    /// Returns the registry version that the control lane holds, or that a data lane's blocks need.
    pub fn get_registry_version(&self) -> RegistryVersion {
        if self.lane() != LaneId::CONTROL {
            return self.named_version.max(self.state.metadata().registry_version);
        }
        let uncommitted = self.tail().flat_map(|block| &block.without_evidence().records);
        let uncommitted = uncommitted.filter(|record| matches!(record, Record::Registry(_)));
        self.registry_log.registry().version() + uncommitted.count() as u64
    }

    pub fn lane(&self) -> LaneId {
        self.committed.lane
    }

    /// The height of the last applied block.
    pub fn last_height(&self) -> Height {
        self.state.metadata().height
    }

    /// Whether `block`, which the state machine once had as its last, has not been undone.
    pub fn has_block(&self, block: &BlockMetadata) -> bool {
        let term = match block.height > self.committed.height && !self.is_opaque() {
            true => self.get_tail_block(block.height).map(|(held, _)| held.metadata.term),
            false => self.log.get_term(block.height),
        };
        term == Some(block.term)
    }

    pub fn tail(&self) -> impl ExactSizeIterator<Item = &Arc<HashedBlock>> + DoubleEndedIterator {
        self.tail.iter().map(|item| &item.block)
    }

    /// Returns the uncommitted block at `height`, with what undoes it.
    pub fn get_tail_block(&self, height: Height) -> Option<(&HashedBlock, &BlockUndo)> {
        let item = self.tail.get(height.checked_sub(self.committed.height + 1)? as usize)?;
        Some((&item.block, &item.undo))
    }

    pub fn tail_bytes(&self) -> usize {
        self.tail_bytes
    }

    /// Records a block that is already applied to `state`.
    pub fn push_block(&mut self, block: Arc<HashedBlock>, undo: BlockUndo) {
        self.bytes_since_snapshot += block.canonical_size();
        self.tail_bytes += block.bytes().len();
        self.named_version = self.named_version.max(get_required_version(block.without_evidence()));
        self.tail.push_back(TailBlock { block, undo });
    }

    /// Checks and applies the next `block`, which the caller appends to the log.
    pub fn apply_block(&mut self, block: &Arc<HashedBlock>) -> Result<()> {
        // Otherwise `replay_log` checks the block after the repair, before this replica serves it.
        if self.is_current {
            // With an incomplete index this replica relies on the others, so that it can catch up.
            let is_checked = check_corrections(&self.log, block.entries(), block.entries())?;
            let undo = self.state.apply_block(block.without_evidence())?;
            if !is_checked {
                self.unchecked_height = block.height();
            }
            self.push_block(block.clone(), undo);
        }
        Ok(())
    }

    /// Undoes the blocks above `height`, which the caller removes from the log.
    pub fn revert_after(&mut self, height: Height) {
        self.revert_opaque_blocks(height);
        self.unchecked_height = self.unchecked_height.min(height);
        while let Some(TailBlock { block, undo }) =
            self.tail.pop_back_if(|last| last.block.height() > height)
        {
            self.tail_bytes -= block.bytes().len();
            self.state.revert_block(block.without_evidence(), undo);
        }
        if self.pending_snapshot.as_ref().is_some_and(|copy| copy.metadata().height > height) {
            self.begin_snapshot();
        }
    }

    /// Removes the blocks above `height` of a lane under cuts, unless one of them is committed.
    pub fn truncate_after(&mut self, height: Height) -> Result<()> {
        // The lane's leader may have had a certificate since the caller's check.
        let committed_height = self.log.get_committed_height();
        ensure!(height >= committed_height, Inadmissible, "block {committed_height} is committed");
        if height < self.log.get_last_height() {
            self.log.truncate_after(height);
            self.revert_after(height);
        }
        Ok(())
    }

    /// Checks the next `block` of a lane under cuts, and appends it to the log.
    pub fn append_block(&mut self, block: Arc<HashedBlock>) -> Result<()> {
        self.apply_block(&block)?;
        self.followed_height = block.height();
        self.log.append_as_follower(block);
        Ok(())
    }

    /// Makes the blocks up to `height` irreversible, and returns those that were not.
    pub fn commit_blocks(&mut self, height: Height) -> Result<Vec<Arc<HashedBlock>>> {
        self.commit_opaque_blocks(height);
        let mut blocks = Vec::new();
        while let Some(TailBlock { block, .. }) =
            self.tail.pop_front_if(|first| first.block.height() <= height)
        {
            self.tail_bytes -= block.bytes().len();
            if block.metadata.lane == LaneId::CONTROL {
                self.registry_log.apply_block(&block)?;
            }
            let may_need_receipts = block.height() > self.followed_height;
            let proposals = may_need_receipts.then(|| block.without_evidence().proposals());
            for (record_index, proposal) in proposals.into_iter().flatten() {
                let locations = self.recent_proposals.entry(proposal.header.grant).or_default();
                locations.push_front(ProposalLocation {
                    sequence: proposal.header.sequence,
                    height: block.height(),
                    record_index,
                });
                locations.truncate(MAX_RECENT_PROPOSALS);
            }
            self.committed = block.metadata;
            blocks.push(block);
        }
        debug_assert!(
            self.is_opaque() || !self.tail.is_empty() || self.tail_bytes == 0,
            "tail_bytes is not 0 without blocks"
        );
        if !blocks.is_empty() {
            self.recent_proposals.retain(|grant, _| self.state.grants().contains_key(grant));
            self.state.remove_expired(self.committed.time);
        }
        Ok(blocks)
    }

    pub fn find_proposal(&self, grant: Hash, sequence: u64) -> Option<ProposalLocation> {
        self.recent_proposals
            .get(&grant)?
            .iter()
            .find(|location| location.sequence == sequence)
            .copied()
    }

    pub fn is_proposal_in_tail(&self, grant: Hash, sequence: u64) -> bool {
        let mut proposals = self.tail().flat_map(|block| block.without_evidence().proposals());
        proposals.any(|(_, proposal)| {
            (proposal.header.grant, proposal.header.sequence) == (grant, sequence)
        })
    }
}

/// Returns up to about [`REPLAY_BATCH_BYTES`] of the blocks at `heights`, decoded on several threads.
/// An unreadable block is an error only if it is the first.
fn read_blocks(log: &LaneLog, heights: RangeInclusive<Height>) -> Result<Vec<Arc<HashedBlock>>> {
    if *heights.start() > log.get_last_height().min(*heights.end()) {
        return Ok(Vec::new());
    }
    let encodings = log.read_block_run(heights, REPLAY_BATCH_BYTES).map_err(convert_store_error)?;
    let decode_chunk = |chunk: &[_]| {
        let mut blocks = HashedBlock::decode_all(chunk.to_vec())?;
        blocks.iter_mut().for_each(HashedBlock::release_evidence);
        Ok(Vec::from_iter(blocks.into_iter().map(Arc::new)))
    };
    Ok(encodings
        .par_chunks(REPLAY_CHUNK_LENGTH)
        .map(decode_chunk)
        .collect::<Result<Vec<_>>>()?
        .concat())
}

/// Returns the highest registry version that `block` names.
pub(crate) fn get_required_version(block: &Block) -> RegistryVersion {
    let versions = block.records.iter().filter_map(|record| match record {
        Record::Proposal(proposal) => Some(proposal.header.registry_version),
        Record::Checkpoint(checkpoint) => Some(checkpoint.registry_version),
        _ => None,
    });
    versions.fold(block.metadata.registry_version, RegistryVersion::max)
}
