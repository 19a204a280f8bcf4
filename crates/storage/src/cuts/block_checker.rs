//! Decodes the pushed and fetched blocks of a wide tier, and verifies their signatures, on workers.
//!
//! That is most of a replica's CPU time. On the threads of its connections, it would delay each hop
//! at a lane leader, and make the control lane's leader take working nodes for silent.

use std::collections::VecDeque;

use veract_machine::TaskKind;
use veract_protocol::{Bytes, wire::CutPacket};

use super::input::CheckedBlocks;
use crate::{Completion, Context};

/// Further packets are dropped. Their blocks are fetched when a cut needs them.
const MAX_QUEUED_BYTES: usize = 64 << 20;
const MAX_CONCURRENT_TASKS: usize = 8;
/// A task takes packets up to this size, whose blocks the machine then applies in one round.
const TASK_BYTES: usize = 64 << 10;

#[derive(Default)]
pub struct BlockChecker {
    queue: VecDeque<CutPacket>,
    queued_bytes: usize,
    task_count: usize,
}

fn estimate_size(packet: &CutPacket) -> usize {
    let blocks = match packet {
        CutPacket::Push { blocks, .. } | CutPacket::Fetched { blocks, .. } => blocks.as_slice(),
        _ => &[],
    };
    size_of::<CutPacket>() + size_of_val(blocks) + blocks.iter().map(Bytes::len).sum::<usize>()
}

impl BlockChecker {
    pub fn add_packet(&mut self, packet: CutPacket) {
        if self.queued_bytes < MAX_QUEUED_BYTES {
            self.queued_bytes += estimate_size(&packet);
            self.queue.push_back(packet);
        }
    }

    /// Whether packets wait for a task. A fetch would then only add to the work.
    pub fn has_backlog(&self) -> bool {
        !self.queue.is_empty()
    }

    /// The tasks have low priority, because the quorum of a wide tier does not need the lane leaders.
    pub fn start_tasks(&mut self, context: &mut Context) {
        while self.task_count < MAX_CONCURRENT_TASKS && !self.queue.is_empty() {
            let (mut packets, initial_bytes) = (Vec::new(), self.queued_bytes);
            while initial_bytes - self.queued_bytes < TASK_BYTES
                && let Some(packet) = self.queue.pop_front()
            {
                self.queued_bytes -= estimate_size(&packet);
                packets.push(packet);
            }
            self.task_count += 1;
            let registry = context.registry.clone();
            let check_packet = move |packet| {
                let blocks = CheckedBlocks::from_packet(&registry, packet);
                blocks.inspect_err(|error| tracing::debug!(%error, "refused blocks")).ok()
            };
            context.spawn(TaskKind::Bulk, || {
                Completion::BlocksChecked(packets.into_iter().filter_map(check_packet).collect())
            });
        }
    }

    pub fn finish_task(&mut self) {
        self.task_count -= 1;
    }
}
