//! Answers requests for chunks of this node's fragments. Peers take turns.

use std::ops::Range;

use veract_protocol::NodeId;
use veract_state_machine::{FairQueue, Peer, TaskKind};

use crate::{fragments::FragmentId, message::Body, round::Round, task::TaskResult};

const MAX_CONCURRENT_READS: usize = 4;
/// Further requests of a peer get no answer.
const MAX_QUEUED_REQUESTS_PER_PEER: usize = 256;

pub struct ChunkRequest {
    pub requester: NodeId,
    pub request_id: u64,
    pub fragment: FragmentId,
    pub chunks: Range<u32>,
}

pub struct ChunkServer {
    queue: FairQueue<ChunkRequest>,
    read_count: usize,
}

impl ChunkServer {
    pub fn new() -> Self {
        Self { queue: FairQueue::new(MAX_QUEUED_REQUESTS_PER_PEER), read_count: 0 }
    }

    pub fn queue_request(&mut self, request: ChunkRequest) {
        _ = self.queue.push(Peer::Node(request.requester), 1, request);
    }

    pub fn start_reads(&mut self, round: &mut Round) {
        while self.read_count < MAX_CONCURRENT_READS
            && let Some(ChunkRequest { requester, request_id, fragment, chunks }) = self.queue.pop()
        {
            self.read_count += 1;
            round.spawn(TaskKind::Read, move |archive| {
                let chunks = archive.fragments.read_chunks(fragment, chunks).ok().flatten();
                let absent_file = chunks.is_none().then_some(fragment.file);
                TaskResult::ChunksRead(requester, Body::Chunks { request_id, chunks }, absent_file)
            });
        }
    }

    pub fn finish_read(&mut self, round: &mut Round, requester: NodeId, answer: &Body) {
        self.read_count -= 1;
        round.send(requester, answer);
    }
}
