//! The reads in progress: which replays they make, who waits for them, and whether their caller is gone.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use veract_protocol::{ProcessId, Slot};
use veract_state_machine::Peer;

use super::Read;

/// The size of all reads that wait for another's replay. Further ones replay by themselves.
const MAX_FOLLOWER_BYTES: usize = 16 << 20;

/// A replay of `process` from the state at `base_slot` to `last_slot`.
#[derive(Clone, Copy)]
pub struct ReplaySpan {
    pub process: ProcessId,
    pub base_slot: Slot,
    pub last_slot: Slot,
    /// Whether it keeps the results that it passes.
    pub has_results: bool,
}

impl ReplaySpan {
    /// Whether what this replay leaves in the caches shortens `other`. A replay that ends more than
    /// `checkpoint_slots` away does not, because `other` starts from a nearer checkpoint.
    fn shortens(&self, other: &Self, checkpoint_slots: u64) -> bool {
        let is_useful = match self.last_slot <= other.last_slot {
            true => self.last_slot > other.base_slot,
            false => self.has_results && other.has_results && self.base_slot < other.last_slot,
        };
        is_useful
            && self.process == other.process
            && self.last_slot.abs_diff(other.last_slot) <= checkpoint_slots
    }
}

struct ActiveRead {
    caller: Peer,
    is_cancelled: Arc<AtomicBool>,
    spans: Vec<ReplaySpan>,
    /// The reads that are planned again once this one ends.
    followers: Vec<Read>,
}

#[derive(Default)]
pub struct ActiveReads {
    /// By start number.
    reads: BTreeMap<u64, ActiveRead>,
    started_count: u64,
    follower_bytes: usize,
}

impl ActiveReads {
    /// Returns the read's number, and a flag that is set once `caller` is gone.
    pub fn start_read(&mut self, caller: Peer, spans: Vec<ReplaySpan>) -> (u64, Arc<AtomicBool>) {
        let is_cancelled = Arc::<AtomicBool>::default();
        let read =
            ActiveRead { caller, is_cancelled: is_cancelled.clone(), spans, followers: Vec::new() };
        self.started_count += 1;
        self.reads.insert(self.started_count, read);
        (self.started_count, is_cancelled)
    }

    /// Makes `read`, which needs `spans`, wait for a replay that shortens them, or returns it.
    pub fn follow_replay(
        &mut self,
        read: Read,
        spans: &[ReplaySpan],
        checkpoint_slots: u64,
    ) -> Option<Read> {
        let is_useful = |active: &&mut ActiveRead| {
            let shortens =
                |span| active.spans.iter().any(|own| own.shortens(span, checkpoint_slots));
            spans.iter().any(shortens)
        };
        let active = self.reads.values_mut().find(is_useful);
        let Some(active) = active.filter(|_| self.follower_bytes < MAX_FOLLOWER_BYTES) else {
            return Some(read);
        };
        self.follower_bytes += read.request.estimate_size();
        active.followers.push(read);
        None
    }

    /// Returns whether the caller of the read `number` is gone, and the reads that have waited for it.
    pub fn finish_read(&mut self, number: u64) -> (bool, Vec<Read>) {
        let read = self.reads.remove(&number).expect("a read finishes once");
        self.follower_bytes -= sum_sizes(&read.followers);
        debug_assert!(
            !self.reads.is_empty() || self.follower_bytes == 0,
            "follower_bytes is not 0 without reads"
        );
        (read.is_cancelled.load(Relaxed), read.followers)
    }

    pub fn cancel_reads(&mut self, caller: Peer) {
        for read in self.reads.values_mut() {
            read.is_cancelled.fetch_or(read.caller == caller, Relaxed);
            let removed = read.followers.extract_if(.., |follower| follower.from.peer == caller);
            self.follower_bytes -= sum_sizes(&Vec::from_iter(removed));
        }
    }
}

fn sum_sizes(reads: &[Read]) -> usize {
    reads.iter().map(|read| read.request.estimate_size()).sum()
}
