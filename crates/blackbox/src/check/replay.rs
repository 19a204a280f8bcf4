//! Checks each final log by itself, and derives what every answer about it must be.

use std::collections::BTreeMap;

use anyhow::Result;
use rayon::prelude::*;
use veract_examples::{CHAIN, COUNTER, STRESS};
use veract_protocol::{
    Entry, ExecutionResult, Hash, HashedEntry, Message, MessageId, NetworkId, Slot, Status, Timer,
};
use veract_vm::{Process, Vm};

use super::hashes::{compute_message_id, compute_result_digest, compute_start_hash, hash_entry};
use super::model::{Model, SlotEffects};
use super::{Violations, require};
use crate::history::{Answer, History, ObservedEntry, ProcessLog};

/// The expected answers about the valid prefix of one log.
#[derive(Default)]
pub(super) struct Replay {
    /// Indexed by slot minus one.
    pub slots: Vec<ReplayedSlot>,
    /// The id and source slot of each message that the model sends.
    pub sent_messages: Vec<(MessageId, Slot)>,
    /// The states at the slots that were read; `None` beyond the valid prefix.
    pub states: BTreeMap<Slot, Option<ReplayedState>>,
}

pub(super) struct ReplayedSlot {
    pub entry: ObservedEntry,
    pub result_digest: Hash,
    pub outbox_length: usize,
}

pub(super) struct ReplayedState {
    /// From the VM, since a root covers the module's memory layout.
    pub root: Hash,
    /// From the model.
    pub query_output: Vec<u8>,
}

impl Replay {
    pub fn get_slot(&self, slot: Slot) -> Option<&ReplayedSlot> {
        self.slots.get(slot.checked_sub(1)? as usize)
    }

    pub fn get_entry(&self, slot: Slot) -> Option<ObservedEntry> {
        self.get_slot(slot).map(|replayed| replayed.entry)
    }
}

/// Returns the replay of each of `history.processes`.
pub(super) fn replay_logs(history: &History, violations: &Violations) -> Result<Vec<Replay>> {
    let vm = Vm::new(&history.genesis.parameters)?;
    for module in [&CHAIN, &COUNTER, &STRESS] {
        vm.load_module(module.bytes)?;
    }
    let mut replays = Vec::from_iter(history.processes.iter().map(|_| Replay::default()));
    for observation in &history.observations {
        if let Answer::State { slot, .. }
        | Answer::Checkpoint { slot, .. }
        | Answer::Query { slot, .. } = observation.answer
        {
            replays[observation.process].states.insert(slot, None);
        }
    }
    let network_id = history.genesis.compute_network_id();
    let replayer = Replayer { history, network_id, vm, violations };
    let logs = history.processes.par_iter().zip(&mut replays).with_max_len(1);
    logs.try_for_each(|(log, replay)| replayer.replay_log(log, replay))?;
    Ok(replays)
}

struct Replayer<'a> {
    history: &'a History,
    network_id: NetworkId,
    vm: Vm,
    violations: &'a Violations,
}

impl Replayer<'_> {
    /// Executes `log` in the model and in the VM, up to the first entry that does not continue it.
    fn replay_log(&self, log: &ProcessLog, replay: &mut Replay) -> Result<()> {
        let shard_count = self.history.genesis.parameters.shard_count;
        let mut process = Process::new(self.network_id, shard_count, log.id);
        let mut model = Model::new(&self.history.processes, log.guest);
        let (mut log_hash, mut timestamp) = (compute_start_hash(self.network_id, log.id), 0);
        let mut unscheduled_timers = Vec::new();
        for (slot, entry) in (1..).zip(&log.entries) {
            let (actual, expected) =
                ((entry.process(), entry.slot, entry.previous), (log.id, slot, log_hash));
            if actual != expected || entry.timestamp < timestamp {
                let description = format!(
                    "log has {actual:?} at time {}, expected {expected:?} at {timestamp} or later",
                    entry.timestamp
                );
                self.violations.add(super::Promise::P2, description);
                return Ok(());
            }
            let observed = hash_entry(entry);
            (log_hash, timestamp) = (observed.log_hash, entry.timestamp);
            self.check_timer_entry(entry, &mut unscheduled_timers);

            let effects = model.apply_entry(entry);
            unscheduled_timers.extend(model.get_timer().filter(|timer| timer.source_slot == slot));
            let result = self.vm.apply(&mut process, &HashedEntry::new(entry.clone()))?.result;
            let sent_messages = self.compare_execution(observed, effects, &result);
            replay.slots.push(ReplayedSlot {
                entry: observed,
                result_digest: compute_result_digest(&result),
                outbox_length: sent_messages.len(),
            });
            replay.sent_messages.extend(sent_messages.into_iter().map(|id| (id, slot)));
            if let Some(state) = replay.states.get_mut(&slot) {
                let (root, query_output) = (process.get_state_root(), model.run_query());
                *state = Some(ReplayedState { root, query_output });
            }
        }
        let timer = model.get_timer();
        require!(self.violations, Timers, timer.is_none(), "timer never fired: {timer:?}");
        Ok(())
    }

    /// A timer entry may be stale, but it must be one that the process set, after the last such entry.
    fn check_timer_entry(&self, entry: &Entry, unscheduled_timers: &mut Vec<Timer>) {
        let Message::Timer(timer) = entry.message else { return };
        require!(
            self.violations,
            Timers,
            unscheduled_timers.contains(&timer) && entry.timestamp >= timer.wake_time,
            "slot {} at time {} has an early, repeated or invented {timer:?}",
            entry.slot,
            entry.timestamp
        );
        unscheduled_timers.retain(|other| other.source_slot > timer.source_slot);
    }

    /// Checks the VM's `result` against the model's `effects`, and returns the ids that the model sends.
    fn compare_execution(
        &self,
        entry: ObservedEntry,
        effects: SlotEffects,
        result: &ExecutionResult,
    ) -> Vec<MessageId> {
        let deliveries = effects.deliveries.into_iter().map(Message::Delivery);
        let sent_messages = Vec::from_iter(deliveries.map(|message| compute_message_id(&message)));
        let output = (result.outcome.status == Status::Success).then_some(&*result.outcome.output);
        require!(
            self.violations,
            P3,
            (result.message_id, result.log_hash) == (entry.message_id, entry.log_hash)
                && output == effects.output.as_deref()
                && result.outbox.iter().map(|(_, id)| id).eq(&sent_messages),
            "the VM gives {result:?}, but the model outputs {:?} and sends {sent_messages:?}",
            effects.output
        );
        sent_messages
    }
}
