//! Appends other leaders' blocks to a lane, on whichever thread has checked them.
//!
//! Each height of a generation has one block. So a block that continues its generation at the end of
//! the state machine is the right one in any order of threads, and appending it needs no permission from the
//! machine of the cuts. Only that machine starts a generation or removes a block.

use std::{collections::BTreeMap, mem, sync::Arc};

use parking_lot::Mutex;
use veract_protocol::{BlockId, GenerationNumber, HashedBlock, Height, Term};

use super::pusher::MAX_UNCERTIFIED_BYTES;
use crate::{
    shared_lane::SharedLane,
    state_machine::{LARGE_BLOCK_BYTES, LaneStateMachine},
};

/// The pushed blocks of all lanes that may wait for a predecessor.
const MAX_BUFFERED_BYTES: usize = 128 << 20;

/// The pushed blocks of one lane that do not follow its log yet, by generation and height.
#[derive(Default)]
struct PushBuffer {
    blocks: BTreeMap<(Term, Height), Arc<HashedBlock>>,
    byte_count: usize,
}

impl PushBuffer {
    fn insert_block(&mut self, block: Arc<HashedBlock>) {
        self.byte_count += block.bytes().len();
        let replaced = self.blocks.insert((block.metadata.term, block.height()), block);
        self.byte_count -= replaced.map_or(0, |block| block.bytes().len());
    }

    fn pop_first_if(
        &mut self,
        is_match: impl Fn((Term, Height)) -> bool,
    ) -> Option<Arc<HashedBlock>> {
        let block = self.blocks.first_entry().filter(|first| is_match(*first.key()))?.remove();
        self.byte_count -= block.bytes().len();
        Some(block)
    }
}

pub struct AppendedBlock {
    pub block: Arc<HashedBlock>,
    pub premises: Vec<BlockId>,
    /// False if it was fetched.
    pub is_pushed: bool,
}

/// Its own locks are held briefly, and come after that of the state machine.
pub struct BlockAppender {
    shared: Arc<SharedLane>,
    max_buffered_bytes: usize,
    buffer: Mutex<PushBuffer>,
    /// The blocks at the end of the log that the machine of the cuts has not taken yet.
    appended: Mutex<Vec<AppendedBlock>>,
}

impl BlockAppender {
    pub fn new(shared: Arc<SharedLane>, lane_count: usize) -> Self {
        let max_buffered_bytes = (MAX_BUFFERED_BYTES / lane_count).max(LARGE_BLOCK_BYTES);
        Self { shared, max_buffered_bytes, buffer: Mutex::default(), appended: Mutex::default() }
    }

    /// Appends those of `blocks`, and then of the buffered blocks, that continue `generation`. With
    /// `None` it appends nothing. Further blocks are buffered if they `are_pushed`.
    pub fn add_blocks(
        &self,
        generation: Option<GenerationNumber>,
        blocks: &[Arc<HashedBlock>],
        are_pushed: bool,
    ) {
        let mut state_machine = self.shared.state_machine.write();
        let get_next_position = |state_machine: &LaneStateMachine| {
            let generation = generation
                .map(GenerationNumber::to_term)
                .filter(|term| *term == state_machine.state.metadata().term)?;
            (state_machine.is_current()
                && state_machine.leader_generation.is_none()
                && state_machine.tail_bytes() < 2 * MAX_UNCERTIFIED_BYTES)
                .then_some((generation, state_machine.last_height() + 1))
        };
        for block in blocks {
            if get_next_position(&state_machine) == Some((block.metadata.term, block.height())) {
                self.append_block(&mut state_machine, block.clone(), are_pushed);
            } else if are_pushed {
                self.buffer.lock().insert_block(block.clone());
            }
        }
        while let Some(next) = get_next_position(&state_machine)
            && let Some(block) = self.pop_buffered_block(next)
        {
            self.append_block(&mut state_machine, block, true);
        }
        drop(state_machine);
        // A replica that catches up needs the latest blocks when it arrives.
        let mut buffer = self.buffer.lock();
        while buffer.byte_count > self.max_buffered_bytes {
            buffer.pop_first_if(|_| true);
        }
    }

    pub fn has_buffered_block(&self, generation: GenerationNumber, height: Height) -> bool {
        self.buffer.lock().blocks.contains_key(&(generation.to_term(), height))
    }

    /// Returns the blocks that were appended since the last call, in ascending order.
    pub fn take_appended_blocks(&self) -> Vec<AppendedBlock> {
        mem::take(&mut self.appended.lock())
    }

    /// Also drops the buffered blocks before `position`.
    fn pop_buffered_block(&self, position: (Term, Height)) -> Option<Arc<HashedBlock>> {
        let mut buffer = self.buffer.lock();
        while buffer.pop_first_if(|key| key < position).is_some() {}
        buffer.pop_first_if(|key| key == position)
    }

    fn append_block(
        &self,
        state_machine: &mut LaneStateMachine,
        block: Arc<HashedBlock>,
        is_pushed: bool,
    ) {
        match state_machine.append_block(block.clone()) {
            Ok(()) => {
                let premises = block.list_premises();
                self.appended.lock().push(AppendedBlock { block, premises, is_pushed });
            }
            Err(error) => {
                let (lane, height) = (self.shared.id, block.height());
                tracing::error!(%lane, height, %error, "refused a block of the lane's leader");
            }
        }
    }
}
