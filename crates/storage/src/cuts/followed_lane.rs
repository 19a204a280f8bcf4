//! One data lane as the machine of the cuts sees it.
//!
//! It keeps its own list of the uncommitted blocks. So it locks the ledger of a lane that this node
//! leads only when a generation starts or ends, and neither machine waits for the other's rounds.

use std::{collections::VecDeque, mem, sync::Arc};

use veract_protocol::{
    BlockId, BlockMetadata, HashedBlock, Height, LaneCertificate, LaneId, NodeId, Result,
    Timestamp, ensure, wire::LaneBase,
};
use veract_store::LaneLog;

use crate::{
    Completion, Context,
    commits::{commit_ledger, notify_waiting_machines},
    completion::LeaderCommand,
    ledger::{HEAVY_BLOCK_BYTES, Ledger},
    shared_lane::SharedLane,
};

/// The part of this node's lane leader in the ledger.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Leadership {
    Absent,
    /// It appends and commits blocks.
    Active,
    /// It only commits them. It keeps its peers in case the next generation reappoints it.
    Fenced,
}

pub struct FollowedLane {
    pub log: LaneLog,
    pub shared: Arc<SharedLane>,
    /// Whether [`FollowedLane::flush`] is due.
    pub needs_flush: bool,
    leadership: Leadership,
    last: BlockMetadata,
    committed: BlockMetadata,
    /// The blocks after `committed`, with their premises. An active leader's arrive when it pushes them.
    tail: VecDeque<(Arc<HashedBlock>, Vec<BlockId>)>,
    tail_bytes: usize,
    /// The highest term of a block that this process has held, even if it was undone.
    highest_term: u64,
    is_current: bool,
    leader_hint: Option<NodeId>,
}

impl FollowedLane {
    pub fn new(shared: Arc<SharedLane>) -> Self {
        let ledger = shared.ledger.read();
        let mut lane = Self {
            log: shared.log.clone(),
            shared: shared.clone(),
            needs_flush: true,
            leadership: Leadership::Absent,
            last: *ledger.committed(),
            committed: *ledger.committed(),
            tail: VecDeque::new(),
            tail_bytes: 0,
            highest_term: 0,
            is_current: false,
            leader_hint: None,
        };
        lane.copy_tail(&ledger);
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

    pub fn highest_term(&self) -> u64 {
        self.highest_term
    }

    /// False while a damaged block keeps the ledger behind the log.
    pub fn is_current(&self) -> bool {
        self.is_current
    }

    pub fn tail(&self) -> impl ExactSizeIterator<Item = &Arc<HashedBlock>> {
        self.tail.iter().map(|(block, _)| block)
    }

    pub fn tail_bytes(&self) -> usize {
        self.tail_bytes
    }

    /// The uncommitted heavy blocks in ascending order.
    pub fn heavy_heights(&self) -> impl Iterator<Item = Height> {
        let blocks = self.tail().take_while(|_| self.tail_bytes >= HEAVY_BLOCK_BYTES);
        blocks.filter(|block| block.bytes().len() >= HEAVY_BLOCK_BYTES).map(|block| block.height())
    }

    /// Returns the premises that the block at `height` still has to check, or `None` above the last.
    pub fn get_premises(&self, height: Height) -> Option<&[BlockId]> {
        match height.checked_sub(self.committed.height + 1) {
            Some(index) => Some(&self.tail.get(index as usize)?.1),
            None => Some(&[]),
        }
    }

    /// Checks the next `block`, and appends it to the log.
    pub fn append_block(&mut self, block: Arc<HashedBlock>) -> Result<()> {
        self.fence_leader();
        self.shared.ledger.write().append_block(block.clone())?;
        if self.is_current {
            self.push_block(block);
        }
        Ok(())
    }

    /// Removes the blocks above `height`, unless one of them is committed.
    pub fn truncate_after(&mut self, height: Height) -> Result<()> {
        self.fence_leader();
        // The leader may have had a certificate since the caller's check.
        let committed_height = self.log.get_committed_height();
        ensure!(height >= committed_height, Inadmissible, "block {committed_height} is committed");
        if height < self.log.get_last_height() {
            let shared = self.shared.clone();
            let mut ledger = shared.ledger.write();
            self.log.truncate_after(height);
            ledger.revert_after(height);
            self.copy_tail(&ledger);
        }
        Ok(())
    }

    /// Replaces the blocks above `base_height` by the first block of `generation`. Returns their number.
    pub fn start_generation(
        &mut self,
        base_height: Height,
        generation: u64,
        time: Timestamp,
    ) -> Result<u64> {
        self.fence_leader();
        let voided_count = self.last.height - base_height;
        self.truncate_after(base_height)?;
        let block = self.shared.ledger.read().state.build_start_block(generation, time);
        self.append_block(Arc::new(HashedBlock::new(block))).map(|()| voided_count)
    }

    /// Lists the `blocks` that this node's leader has appended and pushed.
    pub fn add_own_blocks(&mut self, blocks: Vec<Arc<HashedBlock>>) {
        for block in blocks {
            // A fence has listed those of an earlier generation, or removed them.
            if self.has_active_leader()
                && (block.metadata.term, block.height()) == (self.last.term, self.last.height + 1)
            {
                self.push_block(block);
            }
        }
    }

    /// Repeats the replay of a damaged log, and returns whether that has now succeeded. Blocking.
    pub fn retry_replay(&mut self) -> bool {
        if self.is_current {
            return false;
        }
        let shared = self.shared.clone();
        let mut ledger = shared.ledger.write();
        _ = ledger.replay_log();
        self.copy_tail(&ledger);
        self.is_current
    }

    /// Marks the blocks up to `height` as irreversible.
    pub fn commit_blocks(&mut self, height: Height) {
        if height > self.committed.height {
            self.log.set_committed_height(height);
            self.needs_flush = true;
        }
    }

    pub fn set_certificate(&mut self, context: &mut Context, certificate: LaneCertificate) {
        if self.shared.set_certificate(certificate) {
            self.needs_flush = true;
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
    pub fn start_leader(&mut self, context: &mut Context, generation: u64, bases: Vec<LaneBase>) {
        self.shared.ledger.write().leader_generation = Some(generation);
        self.leadership = Leadership::Active;
        self.send_command(context, LeaderCommand::Start { generation, bases });
    }

    /// Ends the duties of this node's leader, if it has any.
    pub fn stop_leader(&mut self, context: &mut Context) {
        self.fence_leader();
        if mem::replace(&mut self.leadership, Leadership::Absent) != Leadership::Absent {
            self.needs_flush = true;
            self.send_command(context, LeaderCommand::Stop);
        }
    }

    /// Acts on newly committed blocks, and returns their size.
    pub fn flush(&mut self, context: &mut Context) -> usize {
        self.needs_flush = false;
        let (height, initial_bytes) = (self.log.get_committed_height(), self.tail_bytes);
        while let Some((block, _)) = self.tail.pop_front_if(|(block, _)| block.height() <= height) {
            self.tail_bytes -= block.bytes().len();
            self.committed = block.metadata;
        }
        let blocks = match self.leadership {
            Leadership::Absent => commit_ledger(context, &mut self.shared.ledger.write(), height),
            _ => Vec::new(),
        };
        notify_waiting_machines(context, &self.shared, &blocks);
        initial_bytes - self.tail_bytes
    }

    /// Returns the gauges in which the lane differs from the replica of the cuts.
    pub fn list_gauges(&self) -> [(&'static str, u64); 5] {
        let is_leader = self.shared.view.lock().backlog_bytes.is_some();
        [
            ("replication_term", self.last.term),
            ("replication_is_leader", is_leader.into()),
            ("replication_last_height", self.log.get_last_height()),
            ("replication_certified_height", self.shared.get_certified_height()),
            ("replication_damaged_ranges", self.log.get_damaged_ranges().len() as u64),
        ]
    }

    /// Ends the appends of an active leader. It waits for that leader's current round.
    fn fence_leader(&mut self) {
        if self.has_active_leader() {
            let shared = self.shared.clone();
            let mut ledger = shared.ledger.write();
            (ledger.leader_generation, self.leadership) = (None, Leadership::Fenced);
            self.copy_tail(&ledger);
        }
    }

    fn send_command(&self, context: &mut Context, command: LeaderCommand) {
        context.send_local(self.id(), Completion::Leader(command));
    }

    fn copy_tail(&mut self, ledger: &Ledger) {
        (self.committed, self.last) = (*ledger.committed(), *ledger.committed());
        (self.tail_bytes, self.is_current) = (0, ledger.is_current());
        self.tail.clear();
        ledger.tail().for_each(|block| self.push_block(block.clone()));
    }

    fn push_block(&mut self, block: Arc<HashedBlock>) {
        self.last = block.metadata;
        self.highest_term = self.highest_term.max(self.last.term);
        self.tail_bytes += block.bytes().len();
        let premises = block.list_premises();
        self.tail.push_back((block, premises));
    }
}
