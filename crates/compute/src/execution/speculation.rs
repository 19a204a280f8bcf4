//! Executes entries before their block is certified, so that the next hop overlaps the commit.
//!
//! Speculation runs on forks, and its only visible effect is an attestation of each outbox message
//! with the block as its premise. Results, reads, timers, cursors and checkpoints see a fork only
//! after certified entries with the same log hashes have arrived, so a lost block needs no rollback.

use std::collections::VecDeque;

use veract_protocol::{HashedEntry, Height, Premise, ShardId};
use veract_state_machine::Instant;
use veract_vm::{Applied, HostError};

use super::{
    Executor, ProcessKey,
    cache_hints::{RECORD_PREFETCH_COUNT, STATE_PREFETCH_DISTANCE},
    forks::{SpeculativeFork, SpeculativeSlot},
    record::{Activity, ProcessRecord, SpeculativeWorker, TentativeSource},
    running::FLUSH_FUEL,
    slice::{INLINE_ENTRY_FUEL, MESSAGE_OVERHEAD_FUEL},
};
use crate::replay_gate::MAX_SMALL_REPLAY_BYTES;

/// Speculative sends bypass the channel windows. A process with this many bytes of unconfirmed
/// deliveries therefore waits for certificates.
const MAX_UNCONFIRMED_BYTES: usize = 4 << 20;

/// The processes with `ProcessRecord::tentative` entries.
#[derive(Default)]
pub struct WaitingProcesses {
    /// One item for each such entry, in log order, until its height is certified or replaced.
    heights: VecDeque<(Height, ProcessKey)>,
    /// Those that may be able to continue.
    resumable: VecDeque<ProcessKey>,
}

impl Executor {
    /// Starts to execute `entries`, which are in the uncertified block `premise`. `is_current` tells
    /// whether every certified entry of a shard has been added.
    pub fn speculate_on_block(
        &mut self,
        now: Instant,
        premise: Premise,
        entries: &[HashedEntry],
        is_current: impl Fn(ShardId) -> bool,
    ) {
        let first_replaced = premise.block.height;
        while let Some((_, key)) = self.waiting.heights.pop_back_if(|item| item.0 >= first_replaced)
        {
            if let Some(record) = self.records.get_mut(key) {
                record.tentative.pop_back_if(|(source, _)| source.height() >= first_replaced);
            }
        }
        let (source, mut cost) = (TentativeSource { premise, received_at: now }, 0);
        for entries in entries.chunks(RECORD_PREFETCH_COUNT) {
            let keys = self.prefetch_records(entries);
            keys.iter().for_each(|key| self.prefetch_snapshot(*key));
            for (index, entry) in entries.iter().enumerate() {
                self.prefetch_state(keys.get(index + STATE_PREFETCH_DISTANCE).copied().flatten());
                let key = keys[index].or_else(|| {
                    is_current(entry.process().shard()).then(|| self.insert_tentative_record(entry))
                });
                if let Some(key) = key {
                    self.add_tentative_entry(key, source, entry, &mut cost);
                }
            }
        }
    }

    /// Drops the waiting entries up to `certified_height` that the certified blocks lack.
    pub fn drop_void_entries(&mut self, certified_height: Height) {
        while let Some((height, key)) =
            self.waiting.heights.pop_front_if(|item| item.0 <= certified_height)
        {
            let Some(record) = self.records.get_mut(key) else { continue };
            let index = record.tentative.partition_point(|(_, item)| item.slot <= record.head_slot);
            if record.tentative.get(index).is_some_and(|(source, _)| source.height() <= height) {
                record.tentative.truncate(index);
            }
        }
    }

    /// Sends the deliveries of the forks in `shards`, which this unit has withheld on standby.
    pub fn resend_forks(&mut self, now: Instant, shards: &[ShardId]) {
        let records = self.records.values().take_while(|_| !shards.is_empty());
        for record in records.filter(|record| shards.contains(&record.id.shard())) {
            for SpeculativeFork { premise, slots, .. } in &record.forks {
                for slot in slots.iter().filter(|slot| slot.is_sent) {
                    let deliveries = &slot.applied.deliveries;
                    self.outbox.send_speculative(now, *premise, record.get_origin(), deliveries);
                }
            }
        }
    }

    pub fn has_resumable_speculation(&self) -> bool {
        !self.waiting.resumable.is_empty()
    }

    /// Continues with the waiting entries whose predecessors have been executed.
    pub fn resume_speculation(&mut self, now: Instant) {
        let mut cost = 0;
        while let Some(key) = self.waiting.resumable.pop_front_if(|_| cost < FLUSH_FUEL) {
            self.continue_speculation(now, key, &mut cost);
        }
    }

    /// Notes that the latest state of the process `key` has changed.
    pub(super) fn schedule_speculation(&mut self, key: ProcessKey) {
        if !self.records[key].tentative.is_empty() {
            self.waiting.resumable.push_back(key);
        }
    }

    /// Whether no limit and no rule of the policy keeps `entry` from being executed early.
    pub(super) fn may_speculate(
        &self,
        now: Instant,
        record: &ProcessRecord,
        entry: &HashedEntry,
    ) -> bool {
        !self.is_throttled(record) && self.is_unrestricted(now, record, entry)
    }

    fn add_tentative_entry(
        &mut self,
        key: ProcessKey,
        source: TentativeSource,
        entry: &HashedEntry,
        cost: &mut u64,
    ) {
        self.owners.assign_spawn_owner(&mut self.records[key], entry);
        let (now, record) = (source.received_at, &self.records[key]);
        if entry.slot <= record.head_slot || !self.may_speculate(now, record, entry) {
            return;
        }
        let record = &mut self.records[key];
        if record.drop_void_forks(source.premise.generation, entry) {
            self.io.count("compute_discarded_speculations", 1);
        }
        while record.tentative.pop_back_if(|(_, other)| other.slot >= entry.slot).is_some() {}
        let is_next = record.tentative.is_empty() && record.worker == SpeculativeWorker::None;
        if record.snapshot.is_none() && record.activity == Activity::Idle {
            self.start_early_load(key);
        }
        if !(is_next && self.speculate_inline(now, key, source, entry, cost)) {
            self.records[key].tentative.push_back((source, entry.clone()));
            self.waiting.heights.push_back((source.height(), key));
            if is_next {
                self.waiting.resumable.push_back(key);
            }
        }
    }

    /// Executes the waiting entries of the process `key` until one is slow or `cost` reaches the budget.
    fn continue_speculation(&mut self, now: Instant, key: ProcessKey, cost: &mut u64) {
        while let Some(record) = self.records.get(key)
            && let Some((_, entry)) = record.tentative.front()
            && record.worker == SpeculativeWorker::None
            && entry.slot > record.head_slot
            && record.find_fork_base(entry).is_some()
        {
            if !self.may_speculate(now, record, entry) {
                self.records[key].tentative = VecDeque::new();
            } else if record.is_slow {
                self.start_speculative_worker(key);
            } else if *cost >= FLUSH_FUEL {
                return self.waiting.resumable.push_back(key);
            } else if let Some((source, entry)) = self.records[key].pop_tentative_entry()
                && !self.speculate_inline(now, key, source, &entry, cost)
            {
                self.records[key].tentative.push_front((source, entry));
            }
        }
    }

    /// Executes `entry` on a fork if it is cheap and continues the latest state. Returns whether it did,
    /// and adds the fuel that it uses to `cost`.
    fn speculate_inline(
        &mut self,
        now: Instant,
        key: ProcessKey,
        source: TentativeSource,
        entry: &HashedEntry,
        cost: &mut u64,
    ) -> bool {
        let record = &mut self.records[key];
        if record.is_slow || *cost >= FLUSH_FUEL {
            return false;
        }
        let Some(mut fork) = record.open_fork(source.premise, entry) else { return false };
        let output = self.io.vm().apply_with_limits(
            &mut fork.state,
            entry,
            INLINE_ENTRY_FUEL,
            MAX_SMALL_REPLAY_BYTES,
        );
        let is_executed = output.is_ok();
        match output {
            Ok((applied, slot_cost)) => {
                *cost += slot_cost + MESSAGE_OVERHEAD_FUEL * (1 + applied.deliveries.len() as u64);
                self.add_speculative_slot(now, key, source, &mut fork, (applied, slot_cost));
            }
            Err(error) => {
                *cost += INLINE_ENTRY_FUEL * u64::from(error == HostError::BudgetExceeded);
                record.is_slow = true;
            }
        }
        self.records[key].push_fork(fork);
        is_executed
    }

    /// Adds a slot that was executed on `fork`, with its cost, and sends its deliveries.
    pub(super) fn add_speculative_slot(
        &mut self,
        now: Instant,
        key: ProcessKey,
        source: TentativeSource,
        fork: &mut SpeculativeFork,
        (applied, cost): (Applied, u64),
    ) {
        let (record, deliveries) = (&self.records[key], &applied.deliveries);
        // The outbox learns of a spawn, for which later messages wait, only once its slot is certified.
        let follows_spawn = record.has_fork_spawn(fork);
        fork.add_usage(&applied, cost);
        let byte_count = record.unconfirmed_bytes + record.count_fork_delivery_bytes(fork);
        let is_sent = byte_count <= MAX_UNCONFIRMED_BYTES
            && !follows_spawn
            && self.outbox.send_speculative(now, fork.premise, record.get_origin(), deliveries);
        if is_sent && !deliveries.is_empty() {
            self.log.outbox_start_times.push(source.received_at);
        }
        fork.slots.push(SpeculativeSlot { applied, is_sent });
    }
}
