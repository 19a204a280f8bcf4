//! One data lane as the machine of the cuts sees it.
//!
//! It keeps its own list of the uncommitted blocks, which workers or this node's leader have appended.
//! So it locks the state machine only to start a generation, to end its leader or to replace a block.

use std::{collections::VecDeque, mem, sync::Arc};

use veract_log_store::{LaneLog, LaneOutline, LogBase, StoreError};
use veract_packets::{LaneBase, LaneReadiness};
use veract_protocol::{
    BlockId, BlockMetadata, GenerationNumber, Hash, HashedBlock, Height, LaneCertificate, LaneHead,
    LaneId, LaneValidators, NodeId, Registry, Result, Term, Timestamp, ValidatedBatch,
};
use veract_replication::Status;

use super::{
    batch_signatures::BatchSignatures,
    block_appender::{AppendedBlock, BlockAppender},
};
use crate::{
    Completion, Context,
    commits::LaneCommit,
    completion::LeaderCommand,
    lane_block::{LaneBlock, ListedBlock},
    lane_record::LaneRecord,
    reader::convert_store_error,
    shared_lane::SharedLane,
    state_machine::{LARGE_BLOCK_BYTES, LaneStateMachine},
};

/// The part of this node's lane leader in the state machine.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Leadership {
    Absent,
    /// It appends and commits blocks.
    Active,
    /// It only commits them. It keeps its peers in case the next generation reselects it.
    Fenced,
}

pub struct FollowedLane {
    pub log: LaneLog,
    pub shared: Arc<SharedLane>,
    pub appender: Arc<BlockAppender>,
    /// Whether [`FollowedLane::take_commit`] is due.
    pub needs_commit: bool,
    /// The number of pushed blocks that were appended.
    pub pushed_count: u64,
    /// The number of times that fetched blocks or an outline have replaced some of the tail.
    pub replacement_count: u64,
    pub signatures: BatchSignatures,
    /// As stored in `log`.
    record: LaneRecord,
    validators: LaneValidators,
    leadership: Leadership,
    last: BlockMetadata,
    committed: BlockMetadata,
    /// The blocks after `committed`. An active leader's arrive when it pushes them.
    tail: VecDeque<ListedBlock>,
    tail_bytes: usize,
    /// The highest term of a block that this process has held, even if it was undone.
    highest_term: Term,
    can_append: bool,
    leader_hint: Option<NodeId>,
}

/// Whether a hash that was read from a lane's log is `expected`. One in a lost or damaged segment
/// counts as equal: sealed blocks are committed, and the root of any later block covers them. So does
/// one in a deleted segment that the catalog lacks, because the catalog follows only from later cuts.
pub fn matches_stored_hash(stored: veract_log_store::Result<Hash>, expected: Hash) -> bool {
    stored == Ok(expected) || is_unreadable(&stored)
}

fn is_unreadable(stored: &veract_log_store::Result<Hash>) -> bool {
    matches!(stored, Err(StoreError::Corrupt { .. }))
        || matches!(stored, Err(StoreError::Archived { .. }))
}

impl FollowedLane {
    pub fn new(shared: Arc<SharedLane>, lane_count: usize) -> Self {
        let state_machine = shared.state_machine.read();
        let mut lane = Self {
            log: shared.log.clone(),
            shared: shared.clone(),
            appender: Arc::new(BlockAppender::new(shared.clone(), lane_count)),
            needs_commit: true,
            pushed_count: 0,
            replacement_count: 0,
            signatures: BatchSignatures::default(),
            record: LaneRecord::load(&shared.log).unwrap_or_default(),
            validators: LaneValidators::default(),
            leadership: Leadership::Absent,
            last: *state_machine.committed(),
            committed: *state_machine.committed(),
            tail: VecDeque::new(),
            tail_bytes: 0,
            highest_term: Term(0),
            can_append: false,
            leader_hint: None,
        };
        lane.record.batches.iter().for_each(|batch| lane.signatures.add_batch(batch.clone()));
        lane.copy_tail(&state_machine);
        lane
    }

    pub fn id(&self) -> LaneId {
        self.last.lane
    }

    /// The metadata of the last block.
    pub fn metadata(&self) -> &BlockMetadata {
        &self.last
    }

    /// The metadata of the last committed block.
    pub fn committed(&self) -> &BlockMetadata {
        &self.committed
    }

    pub fn last_height(&self) -> Height {
        self.last.height
    }

    pub fn highest_term(&self) -> Term {
        self.highest_term
    }

    /// False while a damaged block keeps the state machine behind the log.
    pub fn can_append(&self) -> bool {
        self.can_append
    }

    /// Whether this node stores the lane's blocks without an admission state.
    pub fn is_opaque(&self) -> bool {
        self.record.is_opaque
    }

    /// Whether this node has admitted every block of the log, so that it can validate and lead the lane.
    pub fn is_current(&self) -> bool {
        self.can_append && !self.is_opaque()
    }

    /// Whether this node has made every admission check on the uncommitted blocks up to `height`.
    pub fn has_checked_blocks(&self, height: Height) -> bool {
        let mut blocks = self.tail.iter().take_while(|block| block.metadata().height <= height);
        self.is_current() && blocks.all(|block| block.is_checked)
    }

    pub fn tail_bytes(&self) -> usize {
        self.tail_bytes
    }

    /// The uncommitted large blocks in ascending order.
    pub fn large_block_heights(&self) -> impl Iterator<Item = Height> {
        let blocks = self.tail.iter().take_while(|_| self.tail_bytes >= LARGE_BLOCK_BYTES);
        blocks
            .filter(|block| block.byte_count >= LARGE_BLOCK_BYTES)
            .map(|block| block.metadata().height)
    }

    /// Returns the premises that the block at `height` still has to check, or `None` above the last.
    pub fn get_premises(&self, height: Height) -> Option<&[BlockId]> {
        match height.checked_sub(self.committed.height + 1) {
            Some(index) => Some(&self.tail.get(index as usize)?.summary.premises),
            None => Some(&[]),
        }
    }

    /// Whether the block at `height` has `hash`.
    pub fn has_block(&self, height: Height, hash: Hash) -> bool {
        let index = height.checked_sub(self.committed.height + 1);
        match index.and_then(|index| self.tail.get(index as usize)) {
            Some(block) => block.summary.hash == hash,
            None => matches_stored_hash(self.log.read_block_hash(height), hash),
        }
    }

    /// Whether [`Self::has_block`] would accept any hash at `height`.
    pub fn lacks_hash(&self, height: Height) -> bool {
        height <= self.committed.height && is_unreadable(&self.log.read_block_hash(height))
    }

    /// Lists the blocks that the appender has added. Returns their size, and the last large one's height.
    pub fn collect_blocks(&mut self) -> (usize, Option<Height>) {
        let (initial_bytes, mut large_block_height) = (self.tail_bytes, None);
        for AppendedBlock { block, is_pushed } in self.appender.take_appended_blocks() {
            if block.byte_count >= LARGE_BLOCK_BYTES {
                large_block_height = Some(block.metadata().height);
            }
            self.pushed_count += u64::from(is_pushed);
            self.push_block(block);
        }
        (self.tail_bytes - initial_bytes, large_block_height)
    }

    /// Checks `blocks`, and stores them in place of those above `base_height`.
    pub fn replace_blocks(
        &mut self,
        base_height: Height,
        blocks: &[Arc<HashedBlock>],
    ) -> Result<()> {
        self.replacement_count += 1;
        self.edit_state_machine(|state_machine| {
            state_machine.truncate_after(base_height)?;
            let mut blocks = blocks.iter().cloned().map(LaneBlock::Decoded);
            blocks.try_for_each(|block| state_machine.append_lane_block(block).map(drop))
        })
    }

    /// Replaces the blocks above `base_height` by the first block of `generation`. Returns their number.
    pub fn start_generation(
        &mut self,
        base_height: Height,
        generation: GenerationNumber,
        validators: &LaneValidators,
        time: Timestamp,
    ) -> Result<u64> {
        self.edit_state_machine(|state_machine| {
            let voided_count = state_machine.last_height() - base_height;
            state_machine.truncate_after(base_height)?;
            let block = match validators.is_named() {
                true => state_machine.state.build_empty_start_block(generation, time),
                false => state_machine.state.build_start_block(generation, time),
            };
            let block = LaneBlock::Decoded(Arc::new(HashedBlock::new(block)));
            state_machine.append_lane_block(block).map(|_| voided_count)
        })
    }

    /// Frees the admission state, and stops indexing the lane's blocks.
    pub fn make_opaque(&mut self, context: &mut Context) {
        self.stop_leader(context);
        let result = self.edit_state_machine(|state_machine| {
            state_machine.make_opaque();
            state_machine.replay_log()
        });
        if let Err(error) = result {
            tracing::warn!(lane = %self.id(), %error, "the log cannot be replayed until it is repaired");
        }
    }

    /// Replaces the state machine of an opaque lane by `decoded`, which has replayed a prefix of the
    /// committed blocks. It blocks while it replays the rest. After an error the lane stays opaque.
    pub fn adopt_state_machine(&mut self, mut decoded: LaneStateMachine) -> Result<()> {
        assert!(self.is_opaque(), "lane {} already has an admission state", self.id());
        self.edit_state_machine(|state_machine| {
            decoded.replay_log()?;
            // Without a recent snapshot, the next start would repeat the whole replay.
            decoded.begin_snapshot();
            decoded.log.set_indexed(true);
            *state_machine = decoded;
            Ok(())
        })
    }

    /// Returns the signatures of two of `validators` for `head`, which is a block of `generation`.
    pub fn find_batch(
        &self,
        generation: GenerationNumber,
        validators: &[NodeId],
        head: &LaneHead,
    ) -> Option<Arc<ValidatedBatch>> {
        let mut batches = self.signatures.list_batches(generation, validators, head.height);
        batches.find(|batch| batch.header.get_root(head.height) == Some(head.root)).cloned()
    }

    /// Returns the height up to which each block after `height` has the signatures of two of `validators`.
    pub fn find_validated_height(
        &self,
        generation: GenerationNumber,
        validators: &[NodeId],
        mut height: Height,
    ) -> Height {
        let get_end = |batch: &Arc<ValidatedBatch>| {
            let end = batch.header.last_height().min(self.last.height);
            (self.log.get_root(end).ok() == batch.header.get_root(end)).then_some(end)
        };
        while height < self.last.height
            && let Some(end) =
                self.signatures.list_batches(generation, validators, height + 1).find_map(get_end)
        {
            height = end;
        }
        height
    }

    /// Stores `batch`, which a cut needs. Replicas that fetch that cut's blocks need it too.
    pub fn store_batch(&mut self, batch: Arc<ValidatedBatch>) {
        if !self.record.batches.contains(&batch) {
            self.record.batches.push(batch);
            self.record.store(&self.log);
        }
    }

    /// Returns the signatures for a replica that fetches the blocks up to `height`.
    pub fn list_served_batches(&self, height: Height) -> Vec<Arc<ValidatedBatch>> {
        let mut batches = Vec::from_iter(self.signatures.list_oldest(height).cloned());
        for batch in &self.record.batches {
            if batch.header.first_height <= height && !batches.contains(batch) {
                batches.push(batch.clone());
            }
        }
        batches
    }

    /// Drops the signatures that no replica needs once the block of `generation` at `height` is certified.
    pub fn release_batches(&mut self, generation: GenerationNumber, height: Height) {
        self.signatures.remove_up_to(generation, height);
        self.record.batches.retain(|batch| {
            (batch.header.generation, batch.header.last_height()) > (generation, height)
        });
    }

    pub fn set_validators(&mut self, validators: &LaneValidators) {
        if self.validators != *validators {
            self.validators = validators.clone();
            self.shared.view.lock().validators = validators.clone();
        }
    }

    /// Blocking.
    pub fn install_outline(&mut self, registry: &Registry, outline: LaneOutline) -> Result<()> {
        let node = self.shared.node_id;
        self.replacement_count += 1;
        self.edit_state_machine(|state_machine| {
            state_machine.install_outline(registry, node, outline)
        })
    }

    /// Starts the empty lane at `base`, without an admission state. Blocking.
    pub fn install_base(&mut self, base: LogBase) -> Result<()> {
        // This stores the mode, which a start needs together with the base.
        self.edit_state_machine(LaneStateMachine::make_opaque);
        let result = self.log.install_base(base).map_err(convert_store_error);
        result.and(self.edit_state_machine(LaneStateMachine::replay_log))
    }

    /// Lists the `blocks` that this node's leader has appended and pushed.
    pub fn add_own_blocks(&mut self, blocks: Vec<Arc<HashedBlock>>) {
        for block in blocks {
            // A fence has listed those of an earlier generation, or removed them.
            if self.has_active_leader()
                && (block.metadata.term, block.height()) == (self.last.term, self.last.height + 1)
            {
                self.push_block(ListedBlock::new(&block));
            }
        }
    }

    /// Repeats the replay of a damaged log, and returns whether that has now succeeded. Blocking.
    pub fn retry_replay(&mut self) -> bool {
        if self.can_append {
            return false;
        }
        _ = self.edit_state_machine(LaneStateMachine::replay_log);
        self.can_append
    }

    /// Marks the blocks up to `height` as irreversible.
    pub fn commit_blocks(&mut self, height: Height) {
        if height > self.committed.height {
            self.log.set_committed_height(height);
            self.needs_commit = true;
        }
    }

    pub fn set_certificate(&mut self, context: &mut Context, certificate: LaneCertificate) {
        if self.shared.set_certificate(certificate) {
            self.needs_commit = true;
            if self.leadership != Leadership::Absent {
                self.send_command(context, LeaderCommand::Commit);
            }
        }
    }

    pub fn set_leader_hint(&mut self, leader: Option<NodeId>) {
        if mem::replace(&mut self.leader_hint, leader) != leader {
            self.shared.view.lock().leader_hint = leader;
        }
    }

    pub fn has_active_leader(&self) -> bool {
        self.leadership == Leadership::Active
    }

    /// Lets this node's leader append to the lane, whose last block is the first of `generation`.
    pub fn start_leader(
        &mut self,
        context: &mut Context,
        generation: GenerationNumber,
        bases: Vec<LaneBase>,
    ) {
        self.shared.state_machine.write().leader_generation = Some(generation);
        self.leadership = Leadership::Active;
        let validators = self.shared.get_validators();
        self.send_command(context, LeaderCommand::Start { generation, bases, validators });
    }

    /// Ends the duties of this node's leader, if it has any.
    pub fn stop_leader(&mut self, context: &mut Context) {
        if self.has_active_leader() {
            self.edit_state_machine(|_| ());
        }
        if mem::replace(&mut self.leadership, Leadership::Absent) != Leadership::Absent {
            self.needs_commit = true;
            self.send_command(context, LeaderCommand::Stop);
        }
    }

    /// Forgets the newly committed blocks, and returns what remains to be done for them.
    pub fn take_commit(&mut self) -> LaneCommit {
        self.needs_commit = false;
        let (height, initial_bytes) = (self.log.get_committed_height(), self.tail_bytes);
        while let Some(block) = self.tail.pop_front_if(|block| block.metadata().height <= height) {
            self.tail_bytes -= block.byte_count;
            self.committed = *block.metadata();
        }
        debug_assert!(
            !self.tail.is_empty() || self.tail_bytes == 0,
            "tail_bytes is not 0 without blocks"
        );
        LaneCommit {
            lane: self.shared.clone(),
            height: (self.leadership == Leadership::Absent).then_some(height),
            byte_count: initial_bytes - self.tail_bytes,
        }
    }

    /// `is_far_behind` is that of the replica of the cuts.
    pub fn get_readiness(&self, is_far_behind: bool) -> LaneReadiness {
        if self.is_opaque() {
            LaneReadiness::Opaque
        } else if !self.can_append() || is_far_behind && !self.has_active_leader() {
            LaneReadiness::Lagging
        } else if !self.log.is_index_complete() {
            LaneReadiness::Indexing
        } else {
            LaneReadiness::Ready
        }
    }

    /// Returns the status of this lane, given that of the replica of the cuts.
    pub fn build_status(&self, cuts_status: Status) -> Status {
        let is_leader = self.shared.view.lock().backlog_bytes.is_some();
        Status {
            term: self.last.term,
            is_leader,
            last_height: self.log.get_last_height(),
            certified_height: self.shared.get_certified_height(),
            damaged_range_count: self.log.get_damaged_ranges().len(),
            ..cuts_status
        }
    }

    /// Ends the appends of an active leader, for whose current round it waits, and runs `edit`.
    fn edit_state_machine<T>(&mut self, edit: impl FnOnce(&mut LaneStateMachine) -> T) -> T {
        let shared = self.shared.clone();
        let mut state_machine = shared.state_machine.write();
        if self.has_active_leader() {
            (state_machine.leader_generation, self.leadership) = (None, Leadership::Fenced);
        }
        let result = edit(&mut state_machine);
        self.copy_tail(&state_machine);
        result
    }

    fn send_command(&self, context: &mut Context, command: LeaderCommand) {
        context.send_local(self.id(), Completion::Leader(command));
    }

    fn copy_tail(&mut self, state_machine: &LaneStateMachine) {
        (self.committed, self.last) = (*state_machine.committed(), *state_machine.committed());
        (self.tail_bytes, self.can_append) = (0, state_machine.can_append());
        self.appender.set_opaque(state_machine.is_opaque());
        if mem::replace(&mut self.record.is_opaque, state_machine.is_opaque())
            != self.record.is_opaque
        {
            self.record.store(&self.log);
        }
        self.tail.clear();
        self.appender.take_appended_blocks();
        state_machine.list_tail().into_iter().for_each(|block| self.push_block(block));
    }

    fn push_block(&mut self, block: ListedBlock) {
        assert_eq!(
            block.metadata().height,
            self.last.height + 1,
            "the tail of lane {} has a gap",
            self.id()
        );
        self.last = *block.metadata();
        self.highest_term = self.highest_term.max(self.last.term);
        self.tail_bytes += block.byte_count;
        self.tail.push_back(block);
    }
}
