//! Keeps process states within the memory budget, with a weighted CLOCK policy.

use std::sync::atomic::Ordering::Relaxed;

use veract_protocol::SECOND;
use veract_state_machine::Instant;

use super::{Executor, ProcessKey, record::Activity};

/// Limits the time that one flush spends on eviction.
const MAX_SCANNED_PER_FLUSH: usize = 1_024;
/// The shortest time for one scan of all states. Without it, a state that exceeds the budget by
/// itself would be dropped between any two of its messages.
const MIN_SCAN_PERIOD: u64 = SECOND / 2;
/// The scan period while guests allocate faster than normal scans evict.
const URGENT_SCAN_PERIOD: u64 = SECOND / 100;
/// A state gains one credit each time that the replay that restores it doubles from this length.
const CHEAP_REPLAY_SLOTS: u64 = 32;
/// The states of an owner within an equal share of the budget age in only one of this many scans, so
/// another owner's growth evicts that owner's own states first.
const WITHIN_SHARE_SCAN_PERIOD: usize = 32;

impl Executor {
    /// Updates the size of a process's state, protects it from the next eviction scans and plans its write.
    pub(super) fn record_state_use(&mut self, key: ProcessKey) {
        let record = &mut self.records[key];
        let Some(snapshot) = &record.snapshot else { return };
        let size = snapshot.state.resident_bytes();
        let replay_slots = snapshot.slot() - snapshot.state.checkpoint_slot();
        record.eviction_credit = 1 + (1 + replay_slots / CHEAP_REPLAY_SLOTS).ilog2() as u8;
        self.owners.set_state_bytes(record, size);
        let is_over_budget = self.owners.state_bytes > self.budget.states;
        self.largest_state_bytes =
            if is_over_budget { self.largest_state_bytes.max(size) } else { 0 };
        self.plan_state_write(key, size);
    }

    /// Drops unused states while the lane is over its budget.
    pub fn evict_states(&mut self, now: Instant) {
        if self.get_eviction_deadline().is_some_and(|deadline| deadline <= now) {
            self.scan_states(now);
        }
        let gate = &self.io.replay_gate;
        gate.excess_bytes
            .store(self.owners.state_bytes.saturating_sub(self.budget.states), Relaxed);
        gate.tolerated_bytes.store(self.get_tolerated_bytes(), Relaxed);
    }

    /// Returns the size beyond the budget above which eviction is urgent.
    fn get_tolerated_bytes(&self) -> usize {
        self.largest_state_bytes.max(self.budget.states / 2)
    }

    fn scan_states(&mut self, now: Instant) {
        let scanned_count = self.residents.len().min(MAX_SCANNED_PER_FLUSH);
        let is_urgent = self.owners.state_bytes > self.budget.states + self.get_tolerated_bytes();
        let period = if is_urgent { URGENT_SCAN_PERIOD } else { MIN_SCAN_PERIOD };
        self.next_eviction = now + period * scanned_count as u64 / self.residents.len() as u64;
        let mut evicted_count = 0;
        for _ in 0..scanned_count {
            let Some(key) =
                self.residents.pop_front_if(|_| self.owners.state_bytes > self.budget.states)
            else {
                break;
            };
            let Some(record) = self.records.get(key) else { continue };
            self.eviction_step_count += 1;
            if self.eviction_step_count >= WITHIN_SHARE_SCAN_PERIOD * (self.residents.len() + 1) {
                self.eviction_step_count = 0;
            }
            let is_last_scan = self.eviction_step_count
                >= (WITHIN_SHARE_SCAN_PERIOD - 1) * (self.residents.len() + 1);
            if !is_last_scan && self.owners.is_within_state_share(record.owner, self.budget.states)
            {
                self.residents.push_back(key);
                continue;
            }
            let is_unused = match record.activity {
                Activity::Idle | Activity::Held(_) => true,
                Activity::Ready | Activity::Throttled => self.is_throttled(record),
                Activity::Waiting => false,
            };
            let record = &mut self.records[key];
            if is_unused && record.eviction_credit == 0 && !record.is_publishing_checkpoint() {
                (record.snapshot, record.checkpoints, record.forks) = Default::default();
                self.owners.set_state_bytes(record, 0);
                self.cursor_candidates.insert(key);
                evicted_count += 1;
            } else {
                record.eviction_credit = record.eviction_credit.saturating_sub(1);
                self.residents.push_back(key);
            }
        }
        if evicted_count > 0 {
            self.io.count("compute_evictions", evicted_count);
        }
    }

    pub fn get_eviction_deadline(&self) -> Option<Instant> {
        (self.owners.state_bytes > self.budget.states).then_some(self.next_eviction)
    }
}
