//! Decodes pushed and fetched blocks, and verifies their signatures, on workers.
//!
//! That is most of a replica's CPU time. A task takes several packets, so that they share one batch
//! of signatures, one wake-up of a worker and one round of the machine.

use std::{collections::VecDeque, iter};

use veract_machine::{Instant, LatencyHistogram, TaskKind, define_histogram};
use veract_protocol::{
    Bytes, LaneId, Registry, admission::verify_scheduler_signatures, wire::CutPacket,
};

use crate::{
    Completion, Context,
    cut_packets::{CheckedBlocks, ReceivedBlocks},
};

/// Further packets are dropped. Their blocks are fetched when a cut needs them.
const MAX_QUEUED_BYTES: usize = 64 << 20;
/// From this many tasks on, packets wait until they fill one.
const MAX_PARTIAL_TASKS: usize = 3;
/// Tasks start only at the end of a round. The further ones keep the workers busy meanwhile.
const MAX_CONCURRENT_TASKS: usize = 16;
/// A task takes packets up to this size, whose blocks the machine then applies in one round.
const TASK_BYTES: usize = 64 << 10;
/// Up to this size, the machine checks packets sooner than it could hand them to a worker.
const MAX_INLINE_BYTES: usize = 4 << 10;
/// From the round that receives a push or a fetched batch until the one that applies it.
const CHECK_TIME: LatencyHistogram = define_histogram!("stage_push_to_applied");

#[derive(Default)]
pub struct BlockChecker {
    queue: VecDeque<(Instant, CutPacket)>,
    queued_bytes: usize,
    /// The running tasks, each as the arrival time of its first packet and the lanes of all.
    tasks: Vec<(Instant, Vec<LaneId>)>,
}

fn estimate_size(packet: &CutPacket) -> usize {
    let blocks = match packet {
        CutPacket::Push { blocks, .. } | CutPacket::Fetched { blocks, .. } => blocks.as_slice(),
        _ => &[],
    };
    size_of::<CutPacket>() + size_of_val(blocks) + blocks.iter().map(Bytes::len).sum::<usize>()
}

fn get_lane(packet: &CutPacket) -> Option<LaneId> {
    match packet {
        CutPacket::Push { lane, .. } => Some(*lane),
        CutPacket::Fetched { head, .. } => Some(head.lane),
        _ => None,
    }
}

/// Returns the blocks of the valid `packets`. An invalid one does not affect the others.
fn check_packets(registry: &Registry, packets: Vec<CutPacket>) -> Vec<ReceivedBlocks> {
    let log_refusal = |error: &_| tracing::debug!(%error, "refused blocks");
    let decode_packet = |packet| ReceivedBlocks::decode(packet).inspect_err(log_refusal).ok();
    let mut batches = Vec::from_iter(packets.into_iter().filter_map(decode_packet));
    let is_signed = |batches: &[ReceivedBlocks]| {
        let blocks = batches.iter().flat_map(ReceivedBlocks::blocks).map(AsRef::as_ref);
        verify_scheduler_signatures(registry, blocks).inspect_err(log_refusal).is_ok()
    };
    if !is_signed(&batches) {
        batches.retain(|batch| is_signed(std::slice::from_ref(batch)));
    }
    batches.iter_mut().for_each(ReceivedBlocks::release_evidence);
    batches
}

impl BlockChecker {
    pub fn add_packet(&mut self, now: Instant, packet: CutPacket) {
        if self.queued_bytes < MAX_QUEUED_BYTES {
            self.queued_bytes += estimate_size(&packet);
            self.queue.push_back((now, packet));
        }
    }

    /// Whether packets wait for a free worker, or one is checking blocks of `lane`. A fetch would then
    /// only add to the work.
    pub fn is_busy(&self, lane: LaneId) -> bool {
        !self.queue.is_empty() || self.tasks.iter().any(|(_, lanes)| lanes.contains(&lane))
    }

    /// Checks the queued packets on this thread if they are few, and returns their valid blocks.
    pub fn check_small_queue(&mut self, context: &mut Context) -> Vec<ReceivedBlocks> {
        if self.queue.is_empty() || self.queued_bytes > MAX_INLINE_BYTES {
            return Vec::new();
        }
        let (arrival_times, packets) = self.take_batch();
        context.observe_latencies(&CHECK_TIME, arrival_times);
        check_packets(&context.registry, packets)
    }

    pub fn has_tasks(&self) -> bool {
        !self.tasks.is_empty()
    }

    pub fn start_tasks(&mut self, context: &mut Context, kind: TaskKind) {
        while !self.queue.is_empty()
            && (self.tasks.len() < MAX_PARTIAL_TASKS
                || (self.tasks.len() < MAX_CONCURRENT_TASKS && self.queued_bytes >= TASK_BYTES))
        {
            let ((arrival_times, packets), registry) =
                (self.take_batch(), context.registry.clone());
            self.tasks.push((arrival_times[0], packets.iter().filter_map(get_lane).collect()));
            context.count("storage_block_checks", 1);
            context.spawn(kind, move || {
                let batches = check_packets(&registry, packets);
                Completion::BlocksChecked(CheckedBlocks { batches, arrival_times })
            });
        }
    }

    /// Returns the blocks whose schedulers have signed them.
    pub fn finish_task(
        &mut self,
        context: &mut Context,
        result: CheckedBlocks,
    ) -> Vec<ReceivedBlocks> {
        // Tasks whose first packets arrived together may be confused, which only shifts a fetch.
        let index = self.tasks.iter().position(|(time, _)| *time == result.arrival_times[0]);
        self.tasks.swap_remove(index.expect("the task is running"));
        context.observe_latencies(&CHECK_TIME, result.arrival_times);
        result.batches
    }

    fn take_batch(&mut self) -> (Vec<Instant>, Vec<CutPacket>) {
        let initial_bytes = self.queued_bytes;
        let take_packet = || {
            let item =
                self.queue.pop_front_if(|_| initial_bytes - self.queued_bytes < TASK_BYTES)?;
            self.queued_bytes -= estimate_size(&item.1);
            Some(item)
        };
        iter::from_fn(take_packet).unzip()
    }
}
