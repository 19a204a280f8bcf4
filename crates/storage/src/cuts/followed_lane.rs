//! One data lane as the machine of the cuts sees it.
//!
//! It keeps its own list of the uncommitted blocks, which workers or this node's leader have appended.
//! So it locks the state machine only to start a generation, to end its leader or to replace a block.

use std::{collections::VecDeque, mem, sync::Arc};

use veract_log_store::{LaneLog, LaneOutline, StoreError};
use veract_packets::LaneBase;
use veract_protocol::{
    BlockId, BlockMetadata, GenerationNumber, Hash, HashedBlock, Height, LaneCertificate, LaneId,
    NodeId, Registry, Result, Term, Timestamp,
};
use veract_replication::Status;

use super::block_appender::{AppendedBlock, BlockAppender};
use crate::{
    Completion, Context,
    commits::LaneCommit,
    completion::LeaderCommand,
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
    leadership: Leadership,
    last: BlockMetadata,
    committed: BlockMetadata,
    /// The blocks after `committed`, with their premises. An active leader's arrive when it pushes them.
    tail: VecDeque<(Arc<HashedBlock>, Vec<BlockId>)>,
    tail_bytes: usize,
    /// The highest term of a block that this process has held, even if it was undone.
    highest_term: Term,
    is_current: bool,
    leader_hint: Option<NodeId>,
}

/// Whether a hash that was read from a lane's log is `expected`. One in a lost or damaged segment
/// counts as equal: sealed blocks are committed, and the root of any later block covers them.
pub fn matches_stored_hash(stored: veract_log_store::Result<Hash>, expected: Hash) -> bool {
    stored == Ok(expected) || matches!(stored, Err(StoreError::Corrupt { .. }))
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
            leadership: Leadership::Absent,
            last: *state_machine.committed(),
            committed: *state_machine.committed(),
            tail: VecDeque::new(),
            tail_bytes: 0,
            highest_term: Term(0),
            is_current: false,
            leader_hint: None,
        };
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
    pub fn is_current(&self) -> bool {
        self.is_current
    }

    pub fn tail(&self) -> impl ExactSizeIterator<Item = &Arc<HashedBlock>> {
        self.tail.iter().map(|(block, _)| block)
    }

    pub fn tail_bytes(&self) -> usize {
        self.tail_bytes
    }

    /// The uncommitted large blocks in ascending order.
    pub fn large_block_heights(&self) -> impl Iterator<Item = Height> {
        let blocks = self.tail().take_while(|_| self.tail_bytes >= LARGE_BLOCK_BYTES);
        blocks.filter(|block| block.bytes().len() >= LARGE_BLOCK_BYTES).map(|block| block.height())
    }

    /// Returns the premises that the block at `height` still has to check, or `None` above the last.
    pub fn get_premises(&self, height: Height) -> Option<&[BlockId]> {
        match height.checked_sub(self.committed.height + 1) {
            Some(index) => Some(&self.tail.get(index as usize)?.1),
            None => Some(&[]),
        }
    }

    /// Whether the block at `height` has `hash`.
    pub fn has_block(&self, height: Height, hash: Hash) -> bool {
        let index = height.checked_sub(self.committed.height + 1);
        match index.and_then(|index| self.tail.get(index as usize)) {
            Some((block, _)) => block.hash() == hash,
            None => matches_stored_hash(self.log.read_block_hash(height), hash),
        }
    }

    /// Lists the blocks that the appender has added. Returns their size, and the last large one's height.
    pub fn collect_blocks(&mut self) -> (usize, Option<Height>) {
        let (initial_bytes, mut large_block_height) = (self.tail_bytes, None);
        for AppendedBlock { block, premises, is_pushed } in self.appender.take_appended_blocks() {
            if block.bytes().len() >= LARGE_BLOCK_BYTES {
                large_block_height = Some(block.height());
            }
            self.pushed_count += u64::from(is_pushed);
            self.push_block(block, premises);
        }
        (self.tail_bytes - initial_bytes, large_block_height)
    }

    /// Checks `blocks`, and stores them in place of those above `base_height`.
    pub fn replace_blocks(
        &mut self,
        base_height: Height,
        blocks: &[Arc<HashedBlock>],
    ) -> Result<()> {
        self.edit_state_machine(|state_machine| {
            state_machine.truncate_after(base_height)?;
            blocks.iter().try_for_each(|block| state_machine.append_block(block.clone()))
        })
    }

    /// Replaces the blocks above `base_height` by the first block of `generation`. Returns their number.
    pub fn start_generation(
        &mut self,
        base_height: Height,
        generation: GenerationNumber,
        time: Timestamp,
    ) -> Result<u64> {
        self.edit_state_machine(|state_machine| {
            let voided_count = state_machine.last_height() - base_height;
            state_machine.truncate_after(base_height)?;
            let block = state_machine.state.build_start_block(generation, time);
            state_machine.append_block(Arc::new(HashedBlock::new(block))).map(|()| voided_count)
        })
    }

    /// Blocking.
    pub fn install_outline(&mut self, registry: &Registry, outline: LaneOutline) -> Result<()> {
        let node = self.shared.node_id;
        self.edit_state_machine(|state_machine| {
            state_machine.install_outline(registry, node, outline)
        })
    }

    /// Lists the `blocks` that this node's leader has appended and pushed.
    pub fn add_own_blocks(&mut self, blocks: Vec<Arc<HashedBlock>>) {
        for block in blocks {
            // A fence has listed those of an earlier generation, or removed them.
            if self.has_active_leader()
                && (block.metadata.term, block.height()) == (self.last.term, self.last.height + 1)
            {
                let premises = block.list_premises();
                self.push_block(block, premises);
            }
        }
    }

    /// Repeats the replay of a damaged log, and returns whether that has now succeeded. Blocking.
    pub fn retry_replay(&mut self) -> bool {
        if self.is_current {
            return false;
        }
        _ = self.edit_state_machine(LaneStateMachine::replay_log);
        self.is_current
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
        self.send_command(context, LeaderCommand::Start { generation, bases });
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
        while let Some((block, _)) = self.tail.pop_front_if(|(block, _)| block.height() <= height) {
            self.tail_bytes -= block.bytes().len();
            self.committed = block.metadata;
        }
        LaneCommit {
            lane: self.shared.clone(),
            height: (self.leadership == Leadership::Absent).then_some(height),
            byte_count: initial_bytes - self.tail_bytes,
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
        (self.tail_bytes, self.is_current) = (0, state_machine.is_current());
        self.tail.clear();
        self.appender.take_appended_blocks();
        state_machine
            .tail()
            .for_each(|block| self.push_block(block.clone(), block.list_premises()));
    }

    fn push_block(&mut self, block: Arc<HashedBlock>, premises: Vec<BlockId>) {
        assert_eq!(
            block.height(),
            self.last.height + 1,
            "the tail of lane {} has a gap",
            self.id()
        );
        self.last = block.metadata;
        self.highest_term = self.highest_term.max(self.last.term);
        self.tail_bytes += block.bytes().len();
        self.tail.push_back((block, premises));
    }
}
