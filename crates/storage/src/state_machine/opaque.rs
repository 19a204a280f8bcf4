//! The state machine of a lane that this node does not validate. It checks only the order of blocks.

use std::collections::VecDeque;

use veract_log_store::LaneLog;
use veract_protocol::{HashedBlock, Height, LaneId, NodeId, Registry, Result};

use super::{LaneStateMachine, read_blocks};
use crate::{
    lane_block::{LaneBlock, ListedBlock},
    reader::convert_store_error,
};

#[derive(Default)]
pub(super) struct OpaqueTail {
    blocks: VecDeque<ListedBlock>,
    /// False while a damaged block keeps the tail behind the log.
    is_complete: bool,
}

impl LaneStateMachine {
    /// Like [`LaneStateMachine::open`] and [`LaneStateMachine::make_opaque`], but it loads no snapshot.
    pub fn open_opaque(
        log: LaneLog,
        registry: &Registry,
        lane: LaneId,
        node: NodeId,
    ) -> Result<Self> {
        let mut state_machine = Self::from_snapshot(log, registry, lane, node, None)?;
        state_machine.make_opaque();
        Ok(state_machine)
    }

    /// Whether it has no admission state, and its log gets no index.
    pub fn is_opaque(&self) -> bool {
        self.opaque_tail.is_some()
    }

    /// Whether it has applied every block of the log, in either mode.
    pub fn can_append(&self) -> bool {
        self.opaque_tail.as_ref().map_or(self.is_current, |tail| tail.is_complete)
    }

    /// Frees the admission state. [`LaneStateMachine::replay_log`] comes next.
    pub fn make_opaque(&mut self) {
        self.log.set_indexed(false);
        self.state = self.state.create_opaque(self.committed);
        self.opaque_tail = Some(OpaqueTail::default());
        let previous = std::mem::take(&mut self.rows);
        self.rows.copy_settings(&previous);
        (self.tail, self.recent_proposals, self.pending_snapshot) = Default::default();
        (self.is_current, self.tail_bytes, self.bytes_since_snapshot) = (false, 0, 0);
    }

    /// Returns the uncommitted blocks, in either mode.
    pub(crate) fn list_tail(&self) -> Vec<ListedBlock> {
        match &self.opaque_tail {
            Some(tail) => tail.blocks.iter().cloned().collect(),
            None => self.tail().map(|block| self.mark_unchecked(ListedBlock::new(block))).collect(),
        }
    }

    /// Checks the next `block` as far as the mode allows, and appends it to the log.
    pub fn append_lane_block(&mut self, block: LaneBlock) -> Result<ListedBlock> {
        let block = match block {
            // It was received before the lane's mode changed.
            LaneBlock::Opaque { bytes, .. } if !self.is_opaque() => {
                LaneBlock::Decoded(HashedBlock::decode(bytes)?.into())
            }
            block => block,
        };
        let listed = block.to_listed();
        match block {
            LaneBlock::Decoded(block) if !self.is_opaque() => self.append_block(block)?,
            block => {
                if self.can_append() {
                    self.push_opaque_block(listed.clone())?;
                }
                self.log.append_opaque(&listed.summary, block.bytes().clone());
            }
        }
        Ok(self.mark_unchecked(listed))
    }

    fn mark_unchecked(&self, block: ListedBlock) -> ListedBlock {
        ListedBlock {
            is_checked: block.is_checked && block.metadata().height > self.unchecked_height,
            ..block
        }
    }

    /// Reads the last committed block and the later ones.
    pub(super) fn replay_opaque_tail(&mut self) -> Result<()> {
        let height = self.log.get_committed_height();
        if height > self.committed.height {
            self.committed = self.log.read_block(height).map_err(convert_store_error)?.metadata;
        }
        self.make_opaque();
        while let blocks = read_blocks(&self.log, self.last_height() + 1..=Height::MAX)?
            && !blocks.is_empty()
        {
            blocks.iter().try_for_each(|block| self.push_opaque_block(ListedBlock::new(block)))?;
        }
        self.opaque_tail.get_or_insert_default().is_complete = true;
        Ok(())
    }

    pub(super) fn revert_opaque_blocks(&mut self, height: Height) {
        let Some(OpaqueTail { blocks, .. }) = &mut self.opaque_tail else { return };
        while let Some(block) = blocks.pop_back_if(|last| last.metadata().height > height) {
            self.tail_bytes -= block.byte_count;
        }
        let last = blocks.back().map_or(&self.committed, ListedBlock::metadata);
        self.state = self.state.create_opaque(*last);
    }

    pub(super) fn commit_opaque_blocks(&mut self, height: Height) {
        let Some(OpaqueTail { blocks, .. }) = &mut self.opaque_tail else { return };
        while let Some(block) = blocks.pop_front_if(|first| first.metadata().height <= height) {
            self.tail_bytes -= block.byte_count;
            self.committed = *block.metadata();
        }
    }

    fn push_opaque_block(&mut self, block: ListedBlock) -> Result<()> {
        self.state.begin_block(*block.metadata())?;
        self.tail_bytes += block.byte_count;
        self.opaque_tail.as_mut().expect("the lane is opaque").blocks.push_back(block);
        Ok(())
    }
}
