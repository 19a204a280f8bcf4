//! Answers requests for this node's fragments. Peers take turns.

use std::{collections::BTreeSet, ops::Range};

use veract_protocol::{Hash, NodeId};
use veract_state_machine::{FairQueue, Instant, Peer, TaskKind};

use crate::{
    archive::Archive,
    fragments::{FragmentId, StoredFragment},
    message::Body,
    round::Round,
    task::TaskResult,
    version::{FILES_PER_PAGE, FileId},
};

const MAX_CONCURRENT_READS: usize = 4;
/// Further requests of a peer get no answer.
const MAX_QUEUED_REQUESTS_PER_PEER: usize = 256;

pub enum PeerRequest {
    ReadChunks {
        request_id: u64,
        fragment: FragmentId,
        chunks: Range<u32>,
        needs_intact_fragment: bool,
    },
    ListFragments {
        query_id: u64,
        versions: Vec<(FileId, Hash)>,
    },
}

impl PeerRequest {
    /// Also returns the file whose fragment could not be read. Blocking.
    fn build_answer(self, archive: &Archive, now: Instant) -> (Body, Option<FileId>) {
        match self {
            Self::ReadChunks { request_id, fragment, chunks, needs_intact_fragment } => {
                let result = match needs_intact_fragment {
                    true => archive.fragments.read_intact_chunks(fragment, chunks),
                    false => archive.fragments.read_chunks(fragment, chunks),
                };
                let absent_file = (!matches!(result, Ok(Some(_)))).then_some(fragment.file);
                let answer = result.map(|chunks| Body::Chunks { request_id, chunks });
                (answer.unwrap_or(Body::ReadFailed { request_id }), absent_file)
            }
            Self::ListFragments { query_id, versions } => {
                let versions =
                    BTreeSet::from_iter(versions.into_iter().take(2 * FILES_PER_PAGE as usize));
                let pages = BTreeSet::from_iter(versions.iter().map(|(id, _)| id.page()));
                let stored = pages
                    .into_iter()
                    .flat_map(|page| archive.fragments.list_fragments(page).unwrap_or_default());
                let (intact, damaged): (Vec<_>, Vec<_>) = stored
                    .filter(|row| versions.contains(&(row.version.id(), row.id().fragments_root)))
                    .partition(|row| archive.fragments.verify_fragment(row, now));
                let fragments = intact.iter().map(StoredFragment::id).collect();
                let damaged_file = damaged.first().map(|row| row.version.id());
                (Body::Fragments { query_id, fragments }, damaged_file)
            }
        }
    }
}

pub struct Server {
    queue: FairQueue<(NodeId, PeerRequest)>,
    read_count: usize,
}

impl Server {
    pub fn new() -> Self {
        Self { queue: FairQueue::new(MAX_QUEUED_REQUESTS_PER_PEER), read_count: 0 }
    }

    pub fn queue_request(&mut self, from: NodeId, request: PeerRequest) {
        _ = self.queue.push(Peer::Node(from), 1, (from, request));
    }

    pub fn start_reads(&mut self, round: &mut Round) {
        while self.read_count < MAX_CONCURRENT_READS
            && let Some((requester, request)) = self.queue.pop()
        {
            self.read_count += 1;
            let now = round.now;
            round.spawn(TaskKind::Read, move |archive| {
                let (answer, absent_file) = request.build_answer(archive, now);
                TaskResult::Answered(requester, answer, absent_file)
            });
        }
    }

    pub fn finish_read(&mut self, round: &mut Round, requester: NodeId, answer: &Body) {
        self.read_count -= 1;
        round.send(requester, answer);
    }
}
