//! Answers the requests of replicas that lack blocks.
//!
//! A request for which a vote waits is read at once. All others get only spare capacity: they take
//! turns, and the busier this node is, the longer it rests between them.

use std::collections::VecDeque;

use veract_archive::{Ticket, Waiters};
use veract_packets::CutPacket;
use veract_protocol::{Bytes, Hash, Height, LaneId, MILLISECOND, NodeId};
use veract_replication::{Replica, read_batch};
use veract_state_machine::{Instant, TaskKind};

use super::log::has_head;
use crate::{
    Completion, Context,
    archive_reads::MAX_RETRY_COUNT,
    cut_packets::{BlockRequest, send_packet},
};

const MAX_CONCURRENT_READS: usize = 16;
/// The rest after a paced read, as a multiple of this node's sync latency, which includes its queues.
const REST_FACTOR: u64 = 4;
/// A request that would wait longer is refused, so that its sender asks another replica in time.
const MAX_WAIT: u64 = 100 * MILLISECOND;

impl BlockRequest {
    fn refuse(self, context: &mut Context) {
        send_packet(context, self.requester, self.build_answer(None));
    }

    /// Blocking.
    fn read_blocks(&self) -> Option<(Vec<Bytes>, Vec<Hash>)> {
        let Self { log, head, first_height, .. } = self;
        let blocks = has_head(log, head).then(|| read_batch(log, *first_height..=head.height))?;
        let last_height = first_height.checked_add(blocks.len() as Height)?.checked_sub(1)?;
        Some((blocks, log.prove_blocks(*first_height..=last_height, head.height).ok()?))
    }

    fn build_answer(&self, proven_blocks: Option<(Vec<Bytes>, Vec<Hash>)>) -> CutPacket {
        let (blocks, path) = proven_blocks.unwrap_or_default();
        CutPacket::Fetched {
            head: self.head,
            first_height: self.first_height,
            blocks,
            path,
            batches: self.batches.clone(),
        }
    }
}

#[derive(Default)]
pub struct BlockServer {
    read_count: usize,
    /// The paced requests, each with the time of its read.
    queue: VecDeque<(Instant, BlockRequest)>,
    /// The end of the rest after the last of them.
    rested_at: Instant,
    /// They count as reads.
    archive_waiters: Waiters<BlockRequest>,
}

impl BlockServer {
    pub fn get_deadline(&self) -> Option<Instant> {
        self.queue.front().map(|(read_at, _)| *read_at)
    }

    /// Reads on a worker, because old blocks are on disk.
    pub fn serve_urgently(&mut self, context: &mut Context, request: BlockRequest) {
        if self.read_count >= MAX_CONCURRENT_READS {
            return request.refuse(context);
        }
        self.read_count += 1;
        context.spawn(TaskKind::Read, move || {
            let (miss_count, blocks) = (request.log.count_archive_misses(), request.read_blocks());
            if blocks.as_ref().is_none_or(|(blocks, _)| blocks.is_empty())
                && request.log.count_archive_misses() > miss_count
                && request.retry_count < MAX_RETRY_COUNT
            {
                return Completion::BlocksMissed(request.into());
            }
            Completion::BlocksRead(request.requester, request.build_answer(blocks))
        });
    }

    pub fn queue_request(
        &mut self,
        context: &mut Context,
        replica: &Replica,
        request: BlockRequest,
    ) {
        let read_at = self.rested_at.max(context.now);
        if read_at > context.now + MAX_WAIT || request.log.get_last_height() < request.head.height {
            context.count("storage_refused_fetches", 1);
            return request.refuse(context);
        }
        self.rested_at = read_at + (REST_FACTOR * replica.get_sync_latency()).min(MAX_WAIT);
        self.queue.push_back((read_at, request));
    }

    pub fn start_due_reads(&mut self, context: &mut Context) {
        while let Some((_, request)) = self.queue.pop_front_if(|(time, _)| *time <= context.now) {
            self.serve_urgently(context, request);
        }
    }

    pub fn await_archive(&mut self, context: &mut Context, request: BlockRequest) {
        let ticket = self
            .archive_waiters
            .add_item(BlockRequest { retry_count: request.retry_count + 1, ..request });
        context.send_local(LaneId::ARCHIVE, Completion::AwaitArchive(LaneId::CUTS, ticket));
    }

    pub fn repeat_reads(&mut self, context: &mut Context, ticket: Ticket) {
        for request in self.archive_waiters.take_items(ticket) {
            self.read_count -= 1;
            self.serve_urgently(context, request);
        }
    }

    pub fn finish_read(&mut self, context: &mut Context, requester: NodeId, answer: CutPacket) {
        self.read_count -= 1;
        send_packet(context, requester, answer);
    }
}
