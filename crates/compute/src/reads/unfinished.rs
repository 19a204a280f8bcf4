//! The progress of replays that ended before their slot, which the reader's retry continues.
//!
//! In a first-in, first-out cache, other reads would displace it before the retry arrives.

use std::collections::BTreeMap;

use veract_protocol::{ProcessId, SECOND, Slot};
use veract_state_machine::Instant;

use super::snapshots::compute_max_state_bytes;
use crate::replay::{Replay, ReplayProgress, Snapshot};

const MAX_REPLAY_COUNT: usize = 256;
/// A replay without a retry for this long gives way to another.
pub const MIN_LIFETIME: u64 = 10 * SECOND;
pub const MAX_LIFETIME: u64 = 60 * SECOND;

/// A process, and the slot whose state a read needs.
type ReplayKey = (ProcessId, Slot);

struct UnfinishedReplay {
    progress: ReplayProgress,
    weight: usize,
    used_at: Instant,
}

/// If it is full it refuses new replays, so that the earlier ones finish.
#[derive(Default)]
pub struct UnfinishedReplays {
    replays: BTreeMap<ReplayKey, UnfinishedReplay>,
    pub budget: usize,
}

impl UnfinishedReplays {
    /// Moves `replay` to where the last one towards `slot` has ended.
    pub fn resume_replay(&mut self, now: Instant, replay: &mut Replay, slot: Slot) {
        if let Some(saved) = self.replays.get_mut(&(replay.snapshot.state.id(), slot)) {
            saved.used_at = now;
            replay.resume_from(saved.progress.clone());
        }
    }

    /// Keeps `progress` unless it has reached `slot`, or is oversized. Returns the states that are no longer kept.
    pub fn record_progress(
        &mut self,
        now: Instant,
        slot: Slot,
        progress: ReplayProgress,
    ) -> Vec<Snapshot> {
        let key = (progress.snapshot.state.id(), slot);
        let mut removed =
            Vec::from_iter(self.replays.remove(&key).map(|saved| saved.progress.snapshot));
        let weight = progress.snapshot.state.resident_bytes();
        if !progress.is_worth_keeping(slot) || weight > compute_max_state_bytes(self.budget) {
            return removed;
        }
        if !self.has_capacity(weight) {
            removed.extend(self.remove_unused(now, MIN_LIFETIME));
        }
        if self.has_capacity(weight) {
            self.replays.insert(key, UnfinishedReplay { progress, weight, used_at: now });
        }
        removed
    }

    /// Returns the states of the replays that their readers have abandoned.
    pub fn remove_expired(&mut self, now: Instant) -> Vec<Snapshot> {
        self.remove_unused(now, MAX_LIFETIME)
    }

    pub fn remove_process(&mut self, process: ProcessId) {
        self.replays.retain(|(other, _), _| *other != process);
    }

    fn has_capacity(&self, weight: usize) -> bool {
        self.replays.len() < MAX_REPLAY_COUNT
            && self.replays.values().map(|saved| saved.weight).sum::<usize>() + weight
                <= self.budget
    }

    fn remove_unused(&mut self, now: Instant, lifetime: u64) -> Vec<Snapshot> {
        let unused = self.replays.extract_if(.., |_, saved| saved.used_at + lifetime < now);
        unused.map(|(_, saved)| saved.progress.snapshot).collect()
    }
}
