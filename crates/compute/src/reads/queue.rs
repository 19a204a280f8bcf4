//! Bounds the reads that run and wait, and alternates between peers.

use std::collections::{BTreeMap, VecDeque};

use veract_machine::{Address, Peer};
use veract_protocol::{Result, ensure, get_encoded_size, wire::Request};

const MAX_ACTIVE_READS: usize = 32;
const MAX_ACTIVE_READS_PER_PEER: usize = 8;
const MAX_WAITING_BYTES: usize = 32 << 20;
const MAX_WAITING_BYTES_PER_PEER: usize = 4 << 20;
const REQUEST_OVERHEAD_BYTES: usize = 1_024;

pub struct Read {
    pub from: Address,
    pub id: u64,
    pub request: Request,
}

impl Read {
    fn estimate_size(&self) -> usize {
        REQUEST_OVERHEAD_BYTES + get_encoded_size(&self.request)
    }
}

#[derive(Default)]
struct PeerReads {
    waiting: VecDeque<Read>,
    waiting_bytes: usize,
    active_count: usize,
    is_in_rotation: bool,
}

#[derive(Default)]
pub struct ReadQueue {
    peers: BTreeMap<Peer, PeerReads>,
    /// The peers that may start a read, in round-robin order.
    rotation: VecDeque<Peer>,
    waiting_bytes: usize,
    pub active_count: usize,
}

impl ReadQueue {
    pub fn push_read(&mut self, read: Read) -> Result<()> {
        let (peer, size) = (read.from.peer, read.estimate_size());
        let peer_bytes = self.peers.get(&peer).map_or(0, |reads| reads.waiting_bytes);
        ensure!(
            self.waiting_bytes < MAX_WAITING_BYTES && peer_bytes < MAX_WAITING_BYTES_PER_PEER,
            Overloaded,
            "{} bytes of reads are waiting, {peer_bytes} of them from this connection",
            self.waiting_bytes
        );
        let reads = self.peers.entry(peer).or_default();
        reads.waiting.push_back(read);
        reads.waiting_bytes += size;
        self.waiting_bytes += size;
        self.update_peer(peer);
        Ok(())
    }

    pub fn can_start_read(&self) -> bool {
        self.active_count < MAX_ACTIVE_READS && !self.rotation.is_empty()
    }

    /// Returns the next read to start. It counts as active until [`ReadQueue::finish_read`].
    pub fn pop_read(&mut self) -> Option<Read> {
        let peer = self.rotation.pop_front_if(|_| self.active_count < MAX_ACTIVE_READS)?;
        let reads = self.peers.get_mut(&peer)?;
        let read = reads.waiting.pop_front()?;
        let size = read.estimate_size();
        reads.is_in_rotation = false;
        reads.waiting_bytes -= size;
        reads.active_count += 1;
        self.waiting_bytes -= size;
        self.active_count += 1;
        self.update_peer(peer);
        Some(read)
    }

    pub fn finish_read(&mut self, peer: Peer) {
        self.active_count -= 1;
        self.peers.entry(peer).and_modify(|reads| reads.active_count -= 1);
        self.update_peer(peer);
    }

    /// Drops the waiting reads of `peer`.
    pub fn cancel_reads(&mut self, peer: Peer) {
        let Some(reads) = self.peers.get_mut(&peer) else { return };
        self.waiting_bytes -= reads.waiting_bytes;
        *reads = PeerReads { active_count: reads.active_count, ..PeerReads::default() };
        self.rotation.retain(|other| *other != peer);
        self.update_peer(peer);
    }

    fn update_peer(&mut self, peer: Peer) {
        let Some(reads) = self.peers.get_mut(&peer) else { return };
        if reads.waiting.is_empty() {
            if reads.active_count == 0 {
                self.peers.remove(&peer);
            }
        } else if !reads.is_in_rotation && reads.active_count < MAX_ACTIVE_READS_PER_PEER {
            reads.is_in_rotation = true;
            self.rotation.push_back(peer);
        }
    }
}
