//! Runs ready processes: inline while their messages are cheap, and otherwise on workers.

use std::collections::VecDeque;

use veract_protocol::{HashedEntry, Height, Parent, SECOND, Slot};
use veract_state_machine::Instant;
use veract_vm::{Applied, HostError};

use super::{
    ExecutionEvent, ExecutionLog, Executor, OwnerKey, ProcessKey,
    forks::SpeculativeFork,
    record::{Activity, Hold, ProcessRecord, SpeculativeWorker, TentativeSource},
    slice::{INLINE_ENTRY_FUEL, Slice, SliceEnd, SliceLimits, run_slice},
    slot_usage::SliceUsage,
    worker::{MAX_WORKER_ENTRIES, WorkerSlice, run_worker_slice},
};
use crate::{
    delivery::{Outbox, PendingDelivery, SlotInput},
    reads::is_fork_due,
    replay_gate::MAX_SMALL_REPLAY_BYTES,
    workload::SlotRun,
};

/// One owner's turn on the lane's thread.
const INLINE_SLICE: SliceLimits = SliceLimits {
    first_entry_fuel: INLINE_ENTRY_FUEL,
    entry_fuel: INLINE_ENTRY_FUEL,
    total_fuel: 500_000,
    output_bytes: 256 << 10,
    growth_bytes: MAX_SMALL_REPLAY_BYTES,
};
/// Inline execution after which the machine sends its deliveries and takes new input.
pub(super) const FLUSH_FUEL: u64 = 8_000_000;
/// The cost of a turn that executes nothing.
const TURN_OVERHEAD_FUEL: u64 = 1_000;
const HOST_FAILURE_RETRY_DELAY: u64 = SECOND;

/// Routes the effects of one slice, and sums their sizes.
struct SliceEffects {
    key: ProcessKey,
    owner: OwnerKey,
    origin: Option<Parent>,
    height: Height,
    now: Instant,
    entry_bytes: usize,
    delivery_bytes: usize,
    fuel: u64,
    usage: SliceUsage,
}

impl SliceEffects {
    fn new(key: ProcessKey, record: &ProcessRecord, now: Instant) -> Self {
        let (owner, origin, height) = (record.owner, record.get_origin(), record.backlog_height);
        Self {
            key,
            owner,
            origin,
            height,
            now,
            entry_bytes: 0,
            delivery_bytes: 0,
            fuel: 0,
            usage: SliceUsage::default(),
        }
    }

    /// Like [`Self::add_slot`], for a slot that did not run ahead. If its entry is in `tentative`, other
    /// members may have, so it is attested with the same premise: a quorum needs equal ones.
    fn add_late_slot(
        &mut self,
        outbox: &mut Outbox,
        log: &mut ExecutionLog,
        tentative: &mut VecDeque<(TentativeSource, HashedEntry)>,
        entry: HashedEntry,
        applied: Applied,
    ) {
        while tentative.pop_front_if(|(_, other)| other.slot < entry.slot).is_some() {}
        let known = tentative.pop_front_if(|(_, other)| other.log_hash() == entry.log_hash());
        let source = known.map(|(source, _)| source).filter(|_| !applied.deliveries.is_empty());
        let sent = source.filter(|source| {
            outbox.send_speculative(self.now, source.premise, self.origin, &applied.deliveries)
        });
        log.outbox_start_times.extend(sent.map(|source| source.received_at));
        self.add_slot(outbox, log, entry, applied, sent.is_some());
    }

    fn add_slot(
        &mut self,
        outbox: &mut Outbox,
        log: &mut ExecutionLog,
        entry: HashedEntry,
        applied: Applied,
        is_sent: bool,
    ) {
        self.entry_bytes += entry.message.estimate_size();
        self.usage.add_slot(&entry, &applied);
        self.fuel += applied.result.outcomes().map(|outcome| outcome.fuel_used).sum::<u64>();
        let input = SlotInput::new(&entry.message);
        for (message_id, delivery) in applied.deliveries {
            self.delivery_bytes += outbox.add_delivery(
                self.now,
                self.key,
                self.owner,
                PendingDelivery { message_id, delivery, origin: self.origin, height: self.height },
                &input,
                is_sent,
            );
        }
        log.slots.push((entry, applied.result, self.origin));
    }
}

impl Executor {
    pub fn has_ready_processes(&self) -> bool {
        self.owners.has_ready()
    }

    /// Gives owners turns until none has work or the budget of one flush is used.
    pub fn run_ready_processes(&mut self, now: Instant) {
        let mut cost = 0;
        while cost < FLUSH_FUEL
            && let Some(key) = self.owners.pop_ready()
        {
            self.prefetch_ready_processes();
            cost += TURN_OVERHEAD_FUEL + self.run_turn(now, key);
        }
    }

    /// Returns the fuel that the turn used on this thread.
    fn run_turn(&mut self, now: Instant, key: ProcessKey) -> u64 {
        if !self.records.contains_key(key) || self.hold_if_restricted(now, key) {
            return 0;
        }
        // The turn may be the unknown owner's, if the spawn has arrived since the process became ready.
        let owner = self.records[key].owner;
        if self.owners.is_throttled(owner) {
            self.owners.push_ready(owner, key);
            return 0;
        }
        // Only a worker's fork can be discarded if the slot turns out to spawn or upgrade.
        let needs_fork = self.has_output_rules(&self.records[key]);
        let has_byte_limit = self.has_byte_limit(&self.records[key]);
        let record = &mut self.records[key];
        record.activity = Activity::Waiting;
        if record.needs_load() {
            self.enqueue_load(key, true);
            return 0;
        }
        if needs_fork {
            // They ran ahead before the output rules applied.
            record.forks = VecDeque::new();
        }
        if !record.forks.is_empty() {
            match record.take_confirmed_fork() {
                Some(fork) => {
                    self.adopt_fork(now, key, fork);
                    return 0;
                }
                None => self.io.count("compute_discarded_speculations", 1),
            }
        }
        if record.worker != SpeculativeWorker::None {
            record.worker = SpeculativeWorker::Awaited;
            return 0;
        }
        if record.is_slow || needs_fork {
            self.start_worker(key);
            return 0;
        }
        let last_slot = if has_byte_limit { record.next_slot } else { Slot::MAX };
        let mut effects = SliceEffects::new(key, record, now);
        let sink = |entry, applied, _| {
            let tentative = &mut record.tentative;
            effects.add_late_slot(&mut self.outbox, &mut self.log, tentative, entry, applied)
        };
        let slice = run_slice(
            self.io.vm(),
            &mut record.snapshot.as_mut().expect("the state needs no load").state,
            &mut record.queue,
            last_slot,
            &INLINE_SLICE,
            sink,
        );
        let cost = slice.cost;
        self.finish_slice(effects, slice);
        cost
    }

    /// Takes the effects of the next queued entries from `fork`, which has executed them.
    fn adopt_fork(&mut self, now: Instant, key: ProcessKey, fork: SpeculativeFork) {
        let record = &mut self.records[key];
        record.snapshot.as_mut().expect("the state needs no load").state = fork.state;
        self.log.speculated_slot_count += fork.slots.len() as u64;
        let mut effects = SliceEffects::new(key, record, now);
        for (entry, slot) in record.queue.drain(..fork.slots.len()).zip(fork.slots) {
            effects.add_slot(&mut self.outbox, &mut self.log, entry, slot.applied, slot.is_sent);
        }
        self.finish_slice(effects, fork.slice);
    }

    /// Runs the next entries of a process on a fork of its state.
    fn start_worker(&mut self, key: ProcessKey) {
        let record = &self.records[key];
        let is_limited = self.has_output_rules(record) || self.has_byte_limit(record);
        let max_entry_count = if is_limited { 1 } else { MAX_WORKER_ENTRIES };
        let record = &mut self.records[key];
        let access = self.owners.get_worker_access(record.owner);
        let state = record.snapshot.as_ref().expect("the state needs no load").state.fork();
        let entries = record.queue.drain(..record.queue.len().min(max_entry_count)).collect();
        record.is_on_worker = true;
        self.io.count("compute_worker_slices", 1);
        self.io.start_task(async move |io| {
            let output = run_worker_slice(&io, access, state, entries).await;
            io.emit_event(ExecutionEvent::WorkerFinished(key, output.into()));
        });
    }

    pub(super) fn finish_worker(&mut self, now: Instant, key: ProcessKey, output: WorkerSlice) {
        let WorkerSlice { state, executed, unexecuted, slice } = output;
        let Some(record) = self.records.get_mut(key) else { return };
        record.is_on_worker = false;
        let record = &self.records[key];
        if executed.len() > 1 && self.has_output_rules(record) {
            // The slice began before those rules applied, so its slots run again one at a time.
            self.hold_process(key, Hold::Output);
            return self.release_process(key);
        }
        if let Some(hold) = self.find_output_hold(record, &executed) {
            if hold == Hold::Output {
                self.check_held_output(key, &executed[0].1);
            }
            return self.hold_process(key, hold);
        }
        if unexecuted.is_empty() && self.hold_if_overdrawn(now, key, &executed) {
            return;
        }
        let record = &mut self.records[key];
        record.snapshot.as_mut().expect("a waiting process is not evicted").state = state;
        unexecuted.into_iter().rev().for_each(|entry| record.queue.push_front(entry));
        let mut effects = SliceEffects::new(key, record, now);
        for (entry, applied, _) in executed {
            let tentative = &mut record.tentative;
            effects.add_late_slot(&mut self.outbox, &mut self.log, tentative, entry, applied);
        }
        self.finish_slice(effects, slice);
    }

    fn finish_slice(&mut self, effects: SliceEffects, slice: Slice) {
        let SliceEffects { key, now, entry_bytes, delivery_bytes, fuel, usage, .. } = effects;
        let (record, slot_count) = (&self.records[key], usage.slot_count);
        if slot_count > 0 {
            let owner = self.owners.get_public_key(record.owner);
            self.log.runs.push(SlotRun { process: record.id, owner, slot_count, fuel });
        }
        self.account_slice(now, key, usage);
        let record = &mut self.records[key];
        self.owners.set_queued_bytes(record, record.queued_bytes - entry_bytes);
        let snapshot = record.snapshot.as_deref().expect("a slice ran on this state");
        if std::mem::replace(&mut record.next_slot, snapshot.slot() + 1) <= snapshot.slot() {
            self.log.result_start_times.extend(Some(record.backlog_time).filter(|time| *time > 0));
        }
        record.unconfirmed_bytes += delivery_bytes;
        self.owners.add_unconfirmed(record.owner, delivery_bytes);
        record.is_slow = slice.is_slow();
        if is_fork_due(
            snapshot.slot() - record.last_fork.0,
            now - record.last_fork.1,
            record.is_slow,
        ) {
            record.last_fork = (snapshot.slot(), now);
            self.log.forks.push(snapshot.clone());
        }
        record.drop_tentative_entries(record.next_slot - 1);
        self.record_state_use(key);
        self.schedule_speculation(key);
        match slice.end {
            SliceEnd::Limit
            | SliceEnd::Error(HostError::BudgetExceeded | HostError::GrowthExceeded) => {
                self.schedule_process(key)
            }
            SliceEnd::Checkpoint => {
                self.enqueue_checkpoint(key);
                self.schedule_process(key);
            }
            SliceEnd::Error(HostError::ModuleNotLoaded(module)) => {
                self.wait_for_module(key, module)
            }
            SliceEnd::Error(error) => self.retry_after_failure(key, &error),
        }
    }

    /// A host failure is never a result: the entry stays queued, and nothing is attested.
    fn retry_after_failure(&mut self, key: ProcessKey, error: &HostError) {
        let record = &self.records[key];
        tracing::warn!(process = %record.id, slot = record.next_slot, %error, "execution failed on this host");
        self.io.count("compute_host_failures", 1);
        self.io.record_host_error(error);
        self.io.start_task(async move |io| {
            io.sleep(HOST_FAILURE_RETRY_DELAY).await;
            io.emit_event(ExecutionEvent::RetryDue(key));
        });
    }
}
