//! Decodes pushed blocks and verifies their signatures on workers.
//!
//! That is most of a replica's CPU time. A cascade waits for it once, but at each hop for the threads
//! that it would otherwise occupy on a lane leader.

use std::{collections::VecDeque, sync::Arc};

use veract_machine::TaskKind;
use veract_protocol::{Bytes, HashedBlock, LaneId};

use super::input::decode_blocks;
use crate::{Completion, Context};

/// Further pushes are dropped, and fetched when a cut needs them.
const MAX_QUEUED_BYTES: usize = 64 << 20;
const MAX_CONCURRENT_TASKS: usize = 8;
/// A task takes pushes up to this size, whose blocks the machine then applies in one round.
const TASK_BYTES: usize = 64 << 10;

/// The blocks of the valid pushes of one task.
pub type CheckedPushes = Vec<(LaneId, Vec<Arc<HashedBlock>>)>;

#[derive(Default)]
pub struct PushChecker {
    queue: VecDeque<(LaneId, Vec<Bytes>)>,
    queued_bytes: usize,
    task_count: usize,
}

fn count_bytes(blocks: &[Bytes]) -> usize {
    blocks.iter().map(Bytes::len).sum()
}

impl PushChecker {
    pub fn add_push(&mut self, lane: LaneId, blocks: Vec<Bytes>) {
        if self.queued_bytes < MAX_QUEUED_BYTES && count_bytes(&blocks) > 0 {
            self.queued_bytes += count_bytes(&blocks);
            self.queue.push_back((lane, blocks));
        }
    }

    /// Whether pushes wait for a task. A fetch would then only add to the work.
    pub fn has_backlog(&self) -> bool {
        !self.queue.is_empty()
    }

    /// The tasks have low priority on a wide tier, whose quorum does not need the lane leaders.
    pub fn start_tasks(&mut self, context: &mut Context, is_wide: bool) {
        let kind = if is_wide { TaskKind::Bulk } else { TaskKind::Compute };
        while self.task_count < MAX_CONCURRENT_TASKS && !self.queue.is_empty() {
            let (mut pushes, initial_bytes) = (Vec::new(), self.queued_bytes);
            while initial_bytes - self.queued_bytes < TASK_BYTES
                && let Some(push) = self.queue.pop_front()
            {
                self.queued_bytes -= count_bytes(&push.1);
                pushes.push(push);
            }
            self.task_count += 1;
            let registry = context.registry.clone();
            let check_push = move |(lane, blocks)| {
                let blocks = decode_blocks(&registry, lane, blocks);
                blocks
                    .inspect_err(|error| tracing::debug!(%lane, %error, "refused a push"))
                    .ok()
                    .map(|blocks| (lane, blocks))
            };
            context.spawn(kind, || {
                Completion::PushesChecked(pushes.into_iter().filter_map(check_push).collect())
            });
        }
    }

    pub fn finish_task(&mut self) {
        self.task_count -= 1;
    }
}
