//! Appends other leaders' blocks to a lane, on whichever thread has checked them.
//!
//! Each height of a generation has one block. So a block that continues its generation at the end of
//! the state machine is the right one in any order of threads, and appending it needs no permission from the
//! machine of the cuts. Only that machine starts a generation or removes a block.

use std::{
    collections::BTreeMap,
    mem,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use parking_lot::Mutex;
use veract_protocol::{GenerationNumber, Height, LaneValidators, NodeId, Term};

use crate::{
    cut_packets::MAX_UNCERTIFIED_BYTES,
    lane_block::{LaneBlock, ListedBlock},
    shared_lane::SharedLane,
    state_machine::{LARGE_BLOCK_BYTES, LaneStateMachine},
};

/// The pushed blocks of all lanes that may wait for a predecessor.
const MAX_BUFFERED_BYTES: usize = 128 << 20;

/// The generation whose blocks may be appended.
#[derive(Clone)]
pub struct OpenGeneration {
    pub number: GenerationNumber,
    pub validators: LaneValidators,
}

/// The pushed blocks of one lane that do not follow its log yet, by generation and height.
#[derive(Default)]
struct PushBuffer {
    blocks: BTreeMap<(Term, Height), LaneBlock>,
    byte_count: usize,
}

fn get_position(block: &LaneBlock) -> (Term, Height) {
    (block.metadata().term, block.metadata().height)
}

impl PushBuffer {
    fn insert_block(&mut self, block: LaneBlock) {
        self.byte_count += block.bytes().len();
        let replaced = self.blocks.insert(get_position(&block), block);
        self.byte_count -= replaced.map_or(0, |block| block.bytes().len());
    }

    fn pop_first_if(&mut self, is_match: impl Fn((Term, Height)) -> bool) -> Option<LaneBlock> {
        let block = self.blocks.first_entry().filter(|first| is_match(*first.key()))?.remove();
        self.byte_count -= block.bytes().len();
        debug_assert!(
            !self.blocks.is_empty() || self.byte_count == 0,
            "byte_count is not 0 without blocks"
        );
        Some(block)
    }
}

pub struct AppendedBlock {
    pub block: ListedBlock,
    /// False if it was fetched.
    pub is_pushed: bool,
}

/// Its own locks are held briefly, and come after that of the state machine.
pub struct BlockAppender {
    shared: Arc<SharedLane>,
    max_buffered_bytes: usize,
    /// Tells workers to skip decoding. The state machine takes either kind of block.
    is_opaque: AtomicBool,
    buffer: Mutex<PushBuffer>,
    /// The blocks at the end of the log that the machine of the cuts has not taken yet.
    appended: Mutex<Vec<AppendedBlock>>,
}

impl BlockAppender {
    pub fn new(shared: Arc<SharedLane>, lane_count: usize) -> Self {
        let max_buffered_bytes = (MAX_BUFFERED_BYTES / lane_count).max(LARGE_BLOCK_BYTES);
        let (is_opaque, buffer, appended) = Default::default();
        Self { shared, max_buffered_bytes, is_opaque, buffer, appended }
    }

    pub fn is_opaque(&self) -> bool {
        self.is_opaque.load(Ordering::Relaxed)
    }

    pub fn set_opaque(&self, is_opaque: bool) {
        self.is_opaque.store(is_opaque, Ordering::Relaxed);
    }

    /// Appends those of `blocks`, and then of the buffered blocks, that continue `generation`. With
    /// `None` it appends nothing. Further blocks are buffered if they `are_pushed`.
    pub fn add_blocks(
        &self,
        generation: Option<&OpenGeneration>,
        blocks: impl IntoIterator<Item = LaneBlock>,
        are_pushed: bool,
    ) {
        let mut state_machine = self.shared.state_machine.write();
        let validators = generation
            .and_then(|open| open.validators.get_lane(self.shared.id))
            .unwrap_or_default();
        let get_next_position = |state_machine: &LaneStateMachine| {
            let generation = generation
                .map(|generation| generation.number.to_term())
                .filter(|term| *term == state_machine.state.metadata().term)?;
            (state_machine.can_append()
                && state_machine.leader_generation.is_none()
                && state_machine.tail_bytes() < 2 * MAX_UNCERTIFIED_BYTES)
                .then_some((generation, state_machine.last_height() + 1))
        };
        for block in blocks {
            if get_next_position(&state_machine) == Some(get_position(&block)) {
                self.append_block(&mut state_machine, validators, block, are_pushed);
            } else if are_pushed {
                self.buffer.lock().insert_block(block);
            }
        }
        while let Some(next) = get_next_position(&state_machine)
            && let Some(block) = self.pop_buffered_block(next)
        {
            self.append_block(&mut state_machine, validators, block, true);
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
    fn pop_buffered_block(&self, position: (Term, Height)) -> Option<LaneBlock> {
        let mut buffer = self.buffer.lock();
        while buffer.pop_first_if(|key| key < position).is_some() {}
        buffer.pop_first_if(|key| key == position)
    }

    fn append_block(
        &self,
        state_machine: &mut LaneStateMachine,
        validators: &[NodeId],
        block: LaneBlock,
        is_pushed: bool,
    ) {
        let (lane, height) = (self.shared.id, block.metadata().height);
        if matches!(&block, LaneBlock::Opaque { signers, .. } if !signers.are_among(validators)) {
            return tracing::error!(%lane, height, "refused a block that two validators have not signed");
        }
        match state_machine.append_lane_block(block) {
            Ok(block) => self.appended.lock().push(AppendedBlock { block, is_pushed }),
            Err(error) => {
                tracing::error!(%lane, height, %error, "refused a block of the lane's leader");
            }
        }
    }
}
