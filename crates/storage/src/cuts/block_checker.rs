//! Decodes pushed and fetched blocks, verifies their signatures and appends them, on workers.
//!
//! That is most of a replica's CPU time. A task takes several packets, so that they share one batch
//! of signatures, one wake-up of a worker and one round of the machine.

use std::sync::Arc;

use veract_packets::CutPacket;
use veract_protocol::{Bytes, LaneId, Registry};
use veract_state_machine::{Instant, LatencyHistogram, TaskKind, define_histogram};

use super::{
    block_appender::{BlockAppender, OpenGeneration},
    followed_lane::FollowedLane,
};
use crate::{
    Completion, Context,
    cut_packets::{CheckResults, CheckedBlocks, ReceivedBlocks, get_blocks},
    lane_block::LaneBlock,
};

/// Further packets are dropped. Their blocks are fetched when a cut needs them.
const MAX_QUEUED_BYTES: usize = 64 << 20;
/// From this many tasks on, packets wait until they fill one.
const MAX_PARTIAL_TASKS: usize = 3;
/// Tasks start only at the end of a round. The further ones keep the workers busy meanwhile.
const MAX_CONCURRENT_TASKS: usize = 16;
/// A task takes further lanes up to the first size, and further packets of one lane up to the second.
const TASK_BYTES: usize = 64 << 10;
const MAX_TASK_BYTES: usize = 4 * TASK_BYTES;
/// Up to this size, the machine checks or commits blocks sooner than it could hand them to a worker.
pub const MAX_INLINE_BYTES: usize = 4 << 10;
/// From the round that receives a push or a fetched batch until the one that learns of its append.
const CHECK_TIME: LatencyHistogram = define_histogram!("stage_push_to_applied");

#[derive(Default)]
pub struct BlockChecker {
    /// Indexed by lane.
    appenders: Arc<[Arc<BlockAppender>]>,
    queue: Vec<(Instant, CutPacket)>,
    queued_bytes: usize,
    /// The running tasks, each as the arrival time of its first packet and the lanes of all.
    tasks: Vec<(Instant, Vec<LaneId>)>,
}

fn estimate_size(packet: &CutPacket) -> usize {
    let (_, blocks) = get_blocks(packet).unwrap_or((LaneId::CUTS, &[]));
    size_of::<CutPacket>() + size_of_val(blocks) + blocks.iter().map(Bytes::len).sum::<usize>()
}

fn get_lane(packet: &CutPacket) -> Option<LaneId> {
    get_blocks(packet).map(|(lane, _)| lane)
}

/// Returns the blocks of the valid `packets`. An invalid one does not affect the others.
fn check_packets(
    registry: &Registry,
    appenders: &[Arc<BlockAppender>],
    packets: Vec<CutPacket>,
) -> Vec<ReceivedBlocks> {
    let log_refusal = |error: &_| tracing::debug!(%error, "refused blocks");
    let is_opaque = |lane: LaneId| appenders[usize::from(lane.0)].is_opaque();
    let decode_packet =
        |packet| ReceivedBlocks::decode(packet, is_opaque).inspect_err(log_refusal).ok();
    let mut batches = Vec::from_iter(packets.into_iter().filter_map(decode_packet));
    let is_signed = |batches: &[ReceivedBlocks]| {
        ReceivedBlocks::verify_signatures(registry, batches).inspect_err(log_refusal).is_ok()
    };
    if !is_signed(&batches) {
        batches.retain(|batch| is_signed(std::slice::from_ref(batch)));
    }
    batches.iter_mut().for_each(ReceivedBlocks::release_evidence);
    batches
}

/// Checks `packets`, and appends their blocks that continue `generation`.
fn append_packets(
    registry: &Registry,
    appenders: &[Arc<BlockAppender>],
    generation: Option<&OpenGeneration>,
    packets: Vec<CutPacket>,
) -> CheckResults {
    let mut results = CheckResults::default();
    for ReceivedBlocks { lane, pushed, answer, request, batches } in
        check_packets(registry, appenders, packets)
    {
        let appender = &appenders[usize::from(lane.0)];
        match &answer {
            Some(answer) => appender.add_blocks(
                generation,
                answer.blocks.iter().cloned().map(LaneBlock::Decoded),
                false,
            ),
            None => appender.add_blocks(generation, pushed, true),
        }
        results.answers.extend(answer);
        results.requests.extend(request);
        results.batches.extend(batches);
    }
    results
}

impl BlockChecker {
    pub fn set_lanes(&mut self, lanes: &[FollowedLane]) {
        self.appenders = lanes.iter().map(|lane| lane.appender.clone()).collect();
    }

    pub fn add_packet(&mut self, now: Instant, packet: CutPacket) {
        if self.queued_bytes < MAX_QUEUED_BYTES {
            self.queued_bytes += estimate_size(&packet);
            self.queue.push((now, packet));
        }
    }

    /// Whether packets wait for a free worker, or one is checking blocks of `lane`. A fetch would then
    /// only add to the work.
    pub fn is_busy(&self, lane: LaneId) -> bool {
        !self.queue.is_empty() || self.tasks.iter().any(|(_, lanes)| lanes.contains(&lane))
    }

    /// Does the work of a task on this thread if the queued packets are few; otherwise returns `None`.
    pub fn check_small_queue(
        &mut self,
        context: &mut Context,
        generation: Option<OpenGeneration>,
    ) -> Option<CheckResults> {
        if self.queue.is_empty() || self.queued_bytes > MAX_INLINE_BYTES {
            return None;
        }
        let (arrival_times, packets) = self.take_batch();
        context.observe_latencies(&CHECK_TIME, arrival_times);
        Some(append_packets(&context.registry, &self.appenders, generation.as_ref(), packets))
    }

    /// Returns the microseconds since the arrival of the oldest packet that a task is checking.
    pub fn get_delay(&self, now: Instant) -> u64 {
        self.tasks.iter().map(|(arrival_time, _)| now - arrival_time).max().unwrap_or(0)
    }

    pub fn has_tasks(&self) -> bool {
        !self.tasks.is_empty()
    }

    /// The tasks append the blocks that continue `generation`.
    pub fn start_tasks(
        &mut self,
        context: &mut Context,
        kind: TaskKind,
        generation: Option<OpenGeneration>,
    ) {
        while !self.queue.is_empty()
            && (self.tasks.len() < MAX_PARTIAL_TASKS
                || (self.tasks.len() < MAX_CONCURRENT_TASKS && self.queued_bytes >= TASK_BYTES))
        {
            let ((arrival_times, packets), registry) =
                (self.take_batch(), context.registry.clone());
            self.tasks.push((arrival_times[0], packets.iter().filter_map(get_lane).collect()));
            context.count("storage_block_checks", 1);
            let (appenders, generation) = (self.appenders.clone(), generation.clone());
            context.spawn(kind, move || {
                let results = append_packets(&registry, &appenders, generation.as_ref(), packets);
                Completion::BlocksChecked(CheckedBlocks { results, arrival_times })
            });
        }
    }

    pub fn finish_task(&mut self, context: &mut Context, result: CheckedBlocks) -> CheckResults {
        // Tasks whose first packets arrived together may be confused, which only shifts a fetch.
        let index = self.tasks.iter().position(|(time, _)| *time == result.arrival_times[0]);
        self.tasks.swap_remove(index.expect("the task is running"));
        context.observe_latencies(&CHECK_TIME, result.arrival_times);
        result.results
    }

    /// Takes the oldest packets, each with the later ones of its lane. Their proposals form longer
    /// chains, so a replica that falls behind verifies fewer signatures.
    fn take_batch(&mut self) -> (Vec<Instant>, Vec<CutPacket>) {
        let (mut batch, mut byte_count) = (Vec::new(), 0);
        while byte_count < TASK_BYTES
            && let Some((_, first)) = self.queue.first()
        {
            let lane = get_lane(first);
            batch.extend(self.queue.extract_if(.., |(_, packet)| {
                let is_taken = byte_count < MAX_TASK_BYTES && get_lane(packet) == lane;
                byte_count += if is_taken { estimate_size(packet) } else { 0 };
                is_taken
            }));
        }
        self.queued_bytes -= byte_count;
        debug_assert!(
            !self.queue.is_empty() || self.queued_bytes == 0,
            "queued_bytes is not 0 without packets"
        );
        batch.into_iter().unzip()
    }
}
