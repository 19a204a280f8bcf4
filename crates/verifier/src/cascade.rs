//! Verification of a whole cascade: every sender and every receiver is replayed.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
};

use serde::Serialize;
use veract_protocol::{
    self as protocol, Controller, ExecutionResult, HashedEntry, Message, MessageId, ProcessId,
    SentMessages, Slot, Status, Timer, Timestamp, ensure, limits::check_limit,
};
use veract_vm::Process;

use crate::{
    Error, Excerpt, Level, LogDetail, Result, SlotEffects, TrustedState, Verifier,
    parallel::map_parallel,
};

/// The largest cascade that is verified. A process may send messages without end.
pub const MAX_CASCADE_MESSAGES: usize = 100_000;

/// Hops of one process that are at most this many slots apart are read together.
const MAX_SLOT_GAP: Slot = 16;

/// One certified message of a cascade, with the result of its replay.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct VerifiedMessage {
    pub message_id: MessageId,
    /// The message whose execution sent this one.
    pub parent: Option<MessageId>,
    /// The number of messages on the causal chain that ends with this one.
    pub depth: usize,
    pub process: ProcessId,
    pub slot: Slot,
    pub timestamp: Timestamp,
    pub status: Status,
    /// The text of `raw_output`.
    pub output: String,
    /// The guest's output, cut to [`VerifiedMessage::MAX_OUTPUT_BYTES`].
    #[serde(skip)]
    pub raw_output: Excerpt,
    #[serde(flatten)]
    pub effects: SlotEffects,
    pub state_root: protocol::Hash,
    #[serde(skip)]
    pub is_spawn: bool,
    /// The sender of the original, if this is a deferred copy.
    #[serde(skip)]
    pub original_sender: Option<Controller>,
}

impl VerifiedMessage {
    pub const MAX_OUTPUT_BYTES: usize = 1_024;

    /// Describes the replay of `entry`, which led to `state`. The parent and depth are not set.
    pub(crate) fn new(entry: &HashedEntry, result: &ExecutionResult, state: &Process) -> Self {
        let raw_output = Excerpt::new(&result.outcome.output, Self::MAX_OUTPUT_BYTES);
        Self {
            message_id: result.message_id,
            parent: None,
            depth: 0,
            process: result.process,
            slot: result.slot,
            timestamp: entry.timestamp,
            status: result.outcome.status,
            output: raw_output.to_string(),
            raw_output,
            effects: SlotEffects::new(result, Self::MAX_OUTPUT_BYTES),
            state_root: state.get_state_root(),
            is_spawn: entry.message.spawn().is_some(),
            original_sender: entry.message.body().and_then(|body| Some(body.deferral()?.sender)),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct CascadeReport {
    /// `Segment` if the replay of any process started from a checkpoint.
    pub level: Level,
    /// In order of depth. The first message starts the cascade.
    pub messages: Vec<VerifiedMessage>,
    /// Messages that the replay sent and for which the source has no assignment.
    pub pending: Vec<MessageId>,
}

impl CascadeReport {
    /// Whether every message of the cascade has its slot.
    pub fn is_settled(&self) -> bool {
        self.pending.is_empty()
    }

    /// Returns the sender of each early message that a spawn has released, and the same for its
    /// descendants. Any process can send one, also in another cascade.
    pub fn find_early_senders(&self) -> BTreeMap<MessageId, Controller> {
        let (mut spawn_ids, mut senders) = (BTreeSet::new(), BTreeMap::new());
        for message in &self.messages {
            spawn_ids.extend(message.is_spawn.then_some(message.message_id));
            let Some(parent) = message.parent else { continue };
            let sender = (message.original_sender.filter(|_| spawn_ids.contains(&parent)))
                .or_else(|| senders.get(&parent).copied());
            senders.extend(sender.map(|sender| (message.message_id, sender)));
        }
        senders
    }

    /// The number of messages on the longest causal chain.
    pub fn depth(&self) -> usize {
        self.messages.last().map_or(0, |message| message.depth)
    }
}

/// A message, the unproven slot that the source reports for it, and the message that sent it.
#[derive(Clone, Copy)]
struct Hop {
    slot: Slot,
    message_id: MessageId,
    parent: Option<MessageId>,
}

/// The hops of one depth, by process.
type Hops = BTreeMap<ProcessId, Vec<Hop>>;

/// The replay of one process's hops.
struct ReplayedHops {
    state: Process,
    trusted_state: Option<TrustedState>,
    messages: Vec<(VerifiedMessage, SentMessages)>,
}

/// Runs `check` at `level`, and again from slot 1 if it fails: a false checkpoint contradicts true messages.
fn confirm_failure<T>(level: Level, check: impl Fn(Level) -> Result<T>) -> Result<T> {
    match check(level) {
        Err(Error::Invalid(_)) if level == Level::Segment => check(Level::Full),
        outcome => outcome,
    }
}

impl Verifier<'_> {
    /// Verifies the cascade to which `message_id` belongs, from its first message to its last.
    ///
    /// A message id covers the whole message, so finding the id of a replayed outbox message in a
    /// certified log proves both that it was sent and that it was scheduled.
    pub fn verify_cascade(&self, message_id: MessageId, level: Level) -> Result<CascadeReport> {
        Ok(self.replay_cascade(message_id, level)?.0)
    }

    /// Like [`Self::verify_cascade`], and also returns the start of each replay that does not begin at slot 1.
    pub fn replay_cascade(
        &self,
        message_id: MessageId,
        level: Level,
    ) -> Result<(CascadeReport, Vec<TrustedState>)> {
        confirm_failure(level, |level| self.replay_claimed_cascade(message_id, level))
    }

    fn replay_claimed_cascade(
        &self,
        message_id: MessageId,
        level: Level,
    ) -> Result<(CascadeReport, Vec<TrustedState>)> {
        let chain = self.list_claimed_chain(message_id, level)?;
        let replay = self.replay_descendants(chain[0], level);
        let is_sent = |(report, _): &(CascadeReport, _)| {
            report.messages.iter().any(|message| message.message_id == message_id)
        };
        // A forged message may have displaced a true one, so that its cascade never settles.
        if !matches!(replay, Err(Error::Invalid(_))) && !replay.as_ref().is_ok_and(is_sent) {
            self.check_chain(&chain, level)?;
        }
        let replay = replay?;
        ensure!(
            is_sent(&replay) || !replay.0.is_settled(),
            InvalidProof,
            "message {message_id} is in the log, but the replay of its senders does not send it"
        );
        Ok(replay)
    }

    /// Checks by replay that `message_id` and each of its ancestors was sent. Unlike
    /// [`Self::verify_cascade`], it depends on no other message of the cascade.
    pub fn verify_senders(&self, message_id: MessageId, level: Level) -> Result<()> {
        confirm_failure(level, |level| {
            self.check_chain(&self.list_claimed_chain(message_id, level)?, level)
        })
    }

    fn replay_descendants(
        &self,
        (process, first): (ProcessId, Hop),
        level: Level,
    ) -> Result<(CascadeReport, Vec<TrustedState>)> {
        let mut report =
            CascadeReport { level: Level::Full, messages: Vec::new(), pending: Vec::new() };
        let (mut states, mut trusted_states) = (BTreeMap::new(), Vec::new());
        let mut hops = Hops::from([(process, vec![first])]);
        while !hops.is_empty() {
            hops = self.replay_hops(hops, level, &mut states, &mut trusted_states, &mut report)?;
        }
        Ok((report, trusted_states))
    }

    /// Checks that the replayed outbox of each message of `chain` holds the next.
    fn check_chain(&self, chain: &[(ProcessId, Hop)], level: Level) -> Result<()> {
        let (mut senders, mut children) = (Hops::new(), BTreeMap::new());
        for [(process, sender), (_, child)] in chain.array_windows() {
            senders.entry(*process).or_default().push(*sender);
            children.insert(sender.message_id, child.message_id);
        }
        for (process, hops) in senders {
            let replayed =
                self.replay_process_hops(process, hops, None, level, 0, &AtomicUsize::new(0))?;
            for (VerifiedMessage { message_id, slot, .. }, outbox) in replayed.messages {
                let child = children[&message_id];
                ensure!(
                    outbox.into_iter().any(|(_, sent)| sent == child),
                    InvalidProof,
                    "message {child} is in the log, but the replay of slot {slot} of process \
                     {process} does not send it; `veract dispute refute {child}` writes the fraud proof"
                );
            }
        }
        Ok(())
    }

    /// Whether the replay of the source slot of `timer` sets it.
    pub(crate) fn is_timer_set(&self, timer: Timer, level: Level) -> Result<bool> {
        Ok(self.load_state(timer.process, timer.source_slot, level)?.0.timer() == Some(timer))
    }

    /// Checks that the replay of the source slot of `timer` sets it.
    fn check_timer(&self, timer: Timer, message_id: MessageId, level: Level) -> Result<()> {
        let Timer { process, source_slot, .. } = timer;
        ensure!(
            self.is_timer_set(timer, level)?,
            InvalidProof,
            "timer {message_id} is in the log, but the replay of slot {source_slot} of process \
             {process} does not set it; `veract dispute refute {message_id}` writes the fraud proof"
        );
        Ok(())
    }

    /// Returns the messages that claim to lead from a client message or timer to `message_id`.
    /// Fails if that is itself a forged timer.
    fn list_claimed_chain(
        &self,
        message_id: MessageId,
        level: Level,
    ) -> Result<Vec<(ProcessId, Hop)>> {
        let (_, mut entry) = self.require_message(message_id, None)?.slice.entries.items.remove(0);
        // Its descendants stay valid: any entry would run the same timers, those that are due.
        if let Message::Timer(timer) = entry.message {
            self.check_timer(timer, message_id, level)?;
        }
        let (mut chain, mut visited) = (Vec::new(), BTreeSet::new());
        loop {
            let message_id = entry.message_id();
            ensure!(
                visited.insert(message_id),
                InvalidProof,
                "message {message_id} claims to have caused itself"
            );
            chain.push((entry.process(), Hop { slot: entry.slot, message_id, parent: None }));
            check_cascade_size(chain.len())?;
            let Message::Delivery(delivery) = &entry.message else { break };
            let (source, slot) = (delivery.source, delivery.source_slot);
            if !(1..=self.get_last_slot(source)?).contains(&slot) {
                let item = format!(
                    "slot {slot} of process {source}, the sender of message {}",
                    entry.message_id()
                );
                // The replica that reported the last slot may lag, so only a proof is a verdict.
                let is_refuted = self.refute_message(entry.message_id()).is_ok();
                ensure!(!is_refuted, InvalidProof, "{item}, did not send it");
                return Err(Error::Source(protocol::Error::NotFound(item)));
            }
            entry = self.read_entry(source, slot)?;
        }
        chain.reverse();
        Ok(chain)
    }

    /// Replays the hops of one depth and returns those of the next.
    fn replay_hops(
        &self,
        hops: Hops,
        level: Level,
        states: &mut BTreeMap<ProcessId, Process>,
        trusted_states: &mut Vec<TrustedState>,
        report: &mut CascadeReport,
    ) -> Result<Hops> {
        let (depth, hop_count) = (report.depth() + 1, hops.values().map(Vec::len).sum::<usize>());
        let message_count =
            AtomicUsize::new(report.messages.len() + report.pending.len() + hop_count);
        let tasks = Vec::from_iter(
            hops.into_iter().map(|(process, hops)| (process, hops, states.remove(&process))),
        );
        let replays =
            map_parallel(self.thread_count, tasks.into_iter(), |(process, hops, state)| {
                self.replay_process_hops(process, hops, state, level, depth, &message_count)
            });
        let mut messages = Vec::with_capacity(hop_count);
        for replayed in replays {
            let ReplayedHops { state, trusted_state, messages: replayed } = replayed?;
            if let Some(trusted_state) = trusted_state {
                report.level = Level::Segment;
                trusted_states.push(trusted_state);
            }
            states.insert(state.id(), state);
            messages.extend(replayed);
        }
        messages.sort_by_key(|(message, _)| (message.timestamp, message.slot));
        let (mut children, mut parents) = (Vec::new(), Vec::new());
        for (message, outbox) in messages {
            children.extend(outbox);
            parents.resize(children.len(), message.message_id);
            report.messages.push(message);
        }
        let mut slots = self.source.find_slots(&children).map_err(Error::Source)?.into_iter();
        let mut next_hops = Hops::new();
        for ((target, message_id), parent) in children.into_iter().zip(parents) {
            match slots.next().flatten().filter(|slot| (1..Slot::MAX).contains(slot)) {
                Some(slot) => next_hops.entry(target).or_default().push(Hop {
                    slot,
                    message_id,
                    parent: Some(parent),
                }),
                None => report.pending.push(message_id),
            }
        }
        Ok(next_hops)
    }

    /// Replays the non-empty `hops` from `state`, if it precedes them. `message_count` is the size of
    /// the cascade so far.
    fn replay_process_hops(
        &self,
        process: ProcessId,
        mut hops: Vec<Hop>,
        state: Option<Process>,
        level: Level,
        depth: usize,
        message_count: &AtomicUsize,
    ) -> Result<ReplayedHops> {
        hops.sort_by_key(|hop| hop.slot);
        let (mut state, trusted_state) = match state.filter(|state| state.slot() < hops[0].slot) {
            Some(state) => (state, None),
            None => self.load_state(process, hops[0].slot.saturating_sub(1), level)?,
        };
        let mut messages = Vec::with_capacity(hops.len());
        for run in hops.chunk_by(|left, right| right.slot - left.slot <= MAX_SLOT_GAP) {
            self.advance_state(&mut state, run[0].slot.saturating_sub(1))?;
            let mut remaining = run.iter().peekable();
            let mut replay_entry = |state: &mut Process, entry: &HashedEntry| {
                let result = self.apply_entry(state, entry)?.result;
                while let Some(&Hop { slot, message_id, parent }) =
                    remaining.next_if(|hop| hop.slot == entry.slot)
                {
                    ensure!(
                        result.message_id == message_id,
                        InvalidProof,
                        "slot {slot} of process {process} does not hold message {message_id}"
                    );
                    let sent_count = result.outbox.len();
                    check_cascade_size(message_count.fetch_add(sent_count, Relaxed) + sent_count)?;
                    let message = VerifiedMessage::new(entry, &result, state);
                    let message = VerifiedMessage { parent, depth, ..message };
                    messages.push((message, result.outbox.clone()));
                }
                Ok(())
            };
            let (last_slot, detail) = (run[run.len() - 1].slot, LogDetail::Provenance);
            self.read_until(&mut state, last_slot, detail, self.thread_count, |state, entries| {
                entries.iter().try_for_each(|entry| replay_entry(state, entry))
            })?;
        }
        ensure!(
            messages.len() == hops.len(),
            InvalidProof,
            "the log of process {process} lacks a hop"
        );
        Ok(ReplayedHops { state, trusted_state, messages })
    }
}

fn check_cascade_size(message_count: usize) -> Result<()> {
    check_limit("cascade message count", message_count, MAX_CASCADE_MESSAGES).map_err(Error::Source)
}
