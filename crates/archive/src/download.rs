//! Fetches a range of one fragment, or else the same range of enough others to decode it. Every
//! chunk is checked against the root of its version.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
};

use veract_protocol::{Bytes, Hash, NodeId};
use veract_state_machine::Instant;

use crate::{
    coding::{EncodedFile, Fragment, ProvenChunks, decode_data},
    error::Result,
    fragments::FragmentId,
    message::Body,
    peers::Peers,
    placement::Holders,
    round::{Round, STEP_TIMEOUT},
    version::Version,
};

/// Bounds the time for which an answer delays the blocks that share its connection.
pub const MAX_ANSWER_BYTES: u32 = 512 << 10;

/// Which part of the machine waits for a download.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    Storage(FragmentId),
    Verification,
    /// With the number of its run.
    Read(u64),
    /// With the number of its request.
    LocalCopy(u64),
    LossCheck,
}

/// The bytes of one fragment that have arrived from one node.
struct Transfer {
    node: NodeId,
    index: u16,
    /// Those of the request that awaits its answer.
    chunks: Range<u32>,
    sent_at: Instant,
    bytes: Vec<u8>,
    chunk_hashes: Vec<Hash>,
}

pub struct Download {
    pub purpose: Purpose,
    pub version: Version,
    pub chunks: Range<u32>,
    /// The fragment that suffices alone.
    target_index: Option<u16>,
    /// The nodes that have not been asked yet, each with a fragment. Those of the target come first.
    sources: VecDeque<(NodeId, u16)>,
    /// The time after which another source is asked beside a silent one.
    hedge_delay: u64,
    /// By request id.
    transfers: BTreeMap<u64, Transfer>,
    parts: BTreeMap<u16, Vec<u8>>,
    target: Option<Fragment>,
    /// Whether a source has failed without saying that it lacks its fragment.
    pub has_silent_source: bool,
}

impl Download {
    /// Asks the responsive holders for `chunks`: first those of `target_index`, and then the others in
    /// ascending order of their indexes, because data fragments need no decoding.
    pub fn new(
        round: &Round,
        peers: &Peers,
        purpose: Purpose,
        version: Version,
        chunks: Range<u32>,
        target_index: Option<u16>,
    ) -> Self {
        let holders = Holders::from_registry(&round.registry, version.layout);
        let sources = holders.list_indexes(version.number);
        let mut sources = Vec::from_iter(sources.filter(|(node, _)| peers.is_responsive(*node)));
        sources.sort_by_key(|(_, index)| (Some(*index) != target_index, *index));
        Self {
            purpose,
            version,
            chunks,
            target_index,
            sources: sources.into(),
            hedge_delay: STEP_TIMEOUT,
            transfers: BTreeMap::new(),
            parts: BTreeMap::new(),
            target: None,
            has_silent_source: false,
        }
    }

    pub fn with_hedge_delay(self, hedge_delay: u64) -> Self {
        Self { hedge_delay, ..self }
    }

    /// Returns the chunks of the target, which is a data fragment, after a successful download.
    pub fn into_data(self) -> Bytes {
        let decode_target = || {
            let data = decode_data(&self.version.layout, &self.parts);
            let mut parts = data.chunks(data.len() / usize::from(self.version.layout.data_count));
            let part = self.target_index.and_then(|index| parts.nth(index.into()));
            Bytes::copy_from_slice(part.expect("the target is a data fragment"))
        };
        self.target.as_ref().map_or_else(decode_target, |fragment| fragment.bytes.clone())
    }

    /// Returns the file, after a successful download of whole fragments without a target.
    pub fn decode_file(&self) -> Bytes {
        let data = Bytes::from(decode_data(&self.version.layout, &self.parts));
        data.slice(..self.version.file_bytes as usize)
    }

    pub fn sources_mut(&mut self) -> &mut VecDeque<(NodeId, u16)> {
        &mut self.sources
    }

    pub fn has_target(&self) -> bool {
        self.target.is_some()
    }

    pub fn has_succeeded(&self) -> bool {
        self.target.is_some() || self.parts.len() >= usize::from(self.version.layout.data_count)
    }

    /// Whether a majority responds, and each source of this failed download has answered.
    pub fn is_loss_conclusive(&self, round: &Round, peers: &Peers) -> bool {
        peers.has_majority(round) && !self.has_silent_source
    }

    /// Returns the whole target of a successful download. It may take the time to encode the file.
    pub fn into_fragment(mut self) -> Result<Fragment> {
        let Some(fragment) = self.target.take() else {
            let index = self.target_index.expect("the download has a target");
            return Ok(self
                .reconstruct_file()?
                .get_fragment(index)
                .expect("a holder's index is valid"));
        };
        Ok(fragment)
    }

    /// Decodes and encodes the file, after a successful download of whole fragments.
    pub fn reconstruct_file(&self) -> Result<EncodedFile> {
        EncodedFile::reconstruct(&self.version, &self.parts)
    }

    /// Starts as many transfers as could finish the download. Returns whether it has ended.
    fn advance(&mut self, round: &mut Round, last_request_id: &mut u64) -> bool {
        let timed_out = self
            .transfers
            .extract_if(.., |_, transfer| round.now >= transfer.sent_at + STEP_TIMEOUT);
        self.has_silent_source |= timed_out.count() > 0;
        while !self.has_succeeded() {
            let is_timely = |transfer: &&Transfer| round.now < transfer.sent_at + self.hedge_delay;
            let mut expected = Vec::from_iter(
                self.transfers.values().filter(is_timely).map(|transfer| transfer.index),
            );
            expected.extend(self.parts.keys());
            let is_covered = expected.len() >= usize::from(self.version.layout.data_count)
                || self.target_index.is_some_and(|index| expected.contains(&index));
            let position = self.sources.iter().position(|(_, index)| !expected.contains(index));
            let source =
                position.filter(|_| !is_covered).and_then(|position| self.sources.remove(position));
            let Some((node, index)) = source else { return self.transfers.is_empty() };
            let (chunks, (bytes, chunk_hashes)) = (0..self.chunks.start, Default::default());
            let transfer =
                Transfer { node, index, chunks, sent_at: round.now, bytes, chunk_hashes };
            self.request_next_chunks(round, last_request_id, transfer);
        }
        true
    }

    fn request_next_chunks(
        &mut self,
        round: &mut Round,
        last_request_id: &mut u64,
        mut transfer: Transfer,
    ) {
        let max_count = (MAX_ANSWER_BYTES / self.version.layout.chunk_bytes).max(1);
        transfer.chunks = transfer.chunks.end..self.chunks.end.min(transfer.chunks.end + max_count);
        (transfer.sent_at, *last_request_id) = (round.now, last_request_id.wrapping_add(1));
        let request = Body::ReadChunks {
            request_id: *last_request_id,
            fragment: FragmentId::new(&self.version, transfer.index),
            chunks: transfer.chunks.clone(),
            accepts_unstored: !matches!(self.purpose, Purpose::Verification | Purpose::LossCheck),
        };
        round.send(transfer.node, &request);
        self.transfers.insert(*last_request_id, transfer);
    }

    fn add_chunks(
        &mut self,
        round: &mut Round,
        last_request_id: &mut u64,
        mut transfer: Transfer,
        chunks: ProvenChunks,
    ) {
        let index = transfer.index;
        let Some(hashes) = chunks.verify(&self.version, index, transfer.chunks.clone()) else {
            return round.count("archive_invalid_chunks", 1);
        };
        round.count("archive_fetched_bytes", chunks.bytes.len() as u64);
        transfer.bytes.extend_from_slice(&chunks.bytes);
        transfer.chunk_hashes.extend(hashes);
        if transfer.chunks.end < self.chunks.end {
            self.request_next_chunks(round, last_request_id, transfer);
        } else if Some(index) == self.target_index {
            let (bytes, path) = (transfer.bytes.into(), chunks.fragment_path);
            self.target =
                Some(Fragment { index, bytes, chunk_hashes: transfer.chunk_hashes, path });
        } else {
            self.parts.insert(index, transfer.bytes);
        }
    }
}

/// The downloads that have not ended.
pub struct Downloads {
    active: Vec<Download>,
    last_request_id: u64,
}

impl Downloads {
    /// `seed` differs on every start, so that no answer to an earlier process matches a request.
    pub fn new(seed: u64) -> Self {
        Self { active: Vec::new(), last_request_id: seed }
    }

    pub fn start(&mut self, download: Download) {
        self.active.push(download);
    }

    pub fn handle_answer(
        &mut self,
        round: &mut Round,
        from: NodeId,
        request_id: u64,
        chunks: Option<ProvenChunks>,
    ) {
        for download in &mut self.active {
            let is_answered = |_: &u64, transfer: &mut Transfer| transfer.node == from;
            let answered =
                download.transfers.extract_if(request_id..=request_id, is_answered).next();
            if let Some((_, transfer)) = answered {
                let Some(chunks) = chunks else { return };
                return download.add_chunks(round, &mut self.last_request_id, transfer, chunks);
            }
        }
    }

    pub fn handle_failure(&mut self, from: NodeId, request_id: u64) {
        self.fail_transfers(|id, transfer| (id, transfer.node) == (request_id, from));
    }

    pub fn handle_disconnect(&mut self, node: NodeId) {
        self.fail_transfers(|_, transfer| transfer.node == node);
    }

    fn fail_transfers(&mut self, is_match: impl Fn(u64, &Transfer) -> bool) {
        for download in &mut self.active {
            let failed = download.transfers.extract_if(.., |id, transfer| is_match(*id, transfer));
            download.has_silent_source |= failed.count() > 0;
        }
    }

    /// Sends the requests that are due, and returns the downloads that have ended.
    pub fn advance(&mut self, round: &mut Round) -> Vec<Download> {
        let has_ended =
            |download: &mut Download| download.advance(round, &mut self.last_request_id);
        self.active.extract_if(.., has_ended).collect()
    }
}
