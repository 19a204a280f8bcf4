//! The replay of a fixed subset of the processes.

use std::collections::{BTreeMap, BTreeSet, hash_map};

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;
use veract_protocol::{
    Attestable, Body, CountedCheckpoint, Delivery, HashedBlock, HashedEntry, Message, MessageId,
    NodeId, ProcessId, PublicKey, Record, Registry, Slot, Timestamp,
};
use veract_vm::Process;

use super::{
    AuditReport, Promise, Violation,
    audited_process::AuditedProcess,
    backlog::{Queue, RunawaySlots, Traffic, estimate_slot_bytes, is_late},
    delivery_rule::is_restricted,
    gaps::{Gaps, is_not_found},
    slot_limits::{SlotLimit, SlotLimits, apply_within_limits},
    state_file::{StateFile, StoredState},
    summaries::{MIN_UNMATCHED_COUNT, Summaries},
    unreleased::UnreleasedSlots,
};
use crate::{
    Error, FalseCheckpoint, Level, RefutedMessage, Result, Verifier, execution::create_empty_state,
    parallel::map_parallel,
};

#[derive(Clone, Copy)]
pub(super) enum WorkItem<'a> {
    /// An entry of one of the partition's processes.
    Execute(&'a HashedEntry),
    /// A delivery whose source is one of the partition's processes.
    MatchDelivery(&'a HashedEntry, &'a Delivery),
    Compare(&'a CountedCheckpoint),
}

impl WorkItem<'_> {
    /// The process whose replay this item needs.
    pub fn process(self) -> ProcessId {
        match self {
            Self::Execute(entry) => entry.process(),
            Self::MatchDelivery(_, delivery) => delivery.source,
            Self::Compare(counted) => counted.checkpoint.process,
        }
    }
}

pub(super) fn get_partition_index(process: ProcessId, partition_count: usize) -> usize {
    let ProcessId([.., low, high]) = process;
    usize::from(u16::from_le_bytes([low, high])) % partition_count
}

/// Returns the work that `blocks` give each partition, in log order.
pub(super) fn distribute_work(
    blocks: &[HashedBlock],
    partition_count: usize,
) -> Vec<Vec<WorkItem<'_>>> {
    let mut work: Vec<_> = (0..partition_count).map(|_| Vec::new()).collect();
    let mut add_item = |item| {
        work[get_partition_index(WorkItem::process(item), partition_count)].push(item);
    };
    for record in blocks.iter().flat_map(|block| &block.records) {
        match record {
            Record::Proposal(proposal) => {
                for entry in &proposal.entries {
                    add_item(WorkItem::Execute(entry));
                    if let Message::Delivery(delivery) = &entry.message {
                        add_item(WorkItem::MatchDelivery(entry, delivery));
                    }
                }
            }
            Record::Checkpoint(counted) => add_item(WorkItem::Compare(counted)),
            _ => {}
        }
    }
    work
}

/// Gives each of `partitions` its work of `blocks`, on several threads and the largest first. The items
/// of each process are consecutive.
pub(super) fn apply_partitioned<P: Send>(
    thread_count: usize,
    blocks: &[HashedBlock],
    partitions: &mut [P],
    apply_work: impl Fn(&mut P, &[WorkItem]) -> Result<()> + Sync,
) -> Result<()> {
    let work = distribute_work(blocks, partitions.len());
    let mut tasks: Vec<_> = partitions.iter_mut().zip(work).collect();
    tasks.sort_by_key(|(_, items)| std::cmp::Reverse(items.len()));
    map_parallel(thread_count, tasks.into_iter(), |(partition, mut items)| {
        items.sort_by_cached_key(|item| item.process());
        apply_work(partition, &items)
    })
    .into_iter()
    .collect()
}

/// A process message that has been seen on one side only.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(super) struct Unmatched {
    pub source: ProcessId,
    pub source_slot: Slot,
    pub target: ProcessId,
    /// The timestamp of the entry on `side`.
    pub timestamp: Timestamp,
    pub side: Side,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(super) enum Side {
    Sent,
    Scheduled { slot: Slot },
}

pub(super) struct Partition {
    pub registry: Registry,
    pub processes: BTreeMap<ProcessId, Box<AuditedProcess>>,
    /// The states that a finite audit has moved from `processes` to its file.
    pub stored_states: HashMap<ProcessId, StoredState>,
    pub unmatched: HashMap<MessageId, Unmatched>,
    /// Processes that need a module which this host cannot compile. They are not in `processes`.
    pub unreplayed: BTreeSet<ProcessId>,
    pub report: AuditReport,
    /// The unmatched spawns and control messages, which a rule may hold, without their payloads.
    pub restricted_bodies: HashMap<MessageId, Body>,
    pub traffic: Traffic,
    pub runaway_slots: RunawaySlots,
    pub unreleased_slots: UnreleasedSlots,
    /// The owners of sources whose states are not in `processes`.
    pub evicted_owners: HashMap<ProcessId, Option<PublicKey>>,
    pub gaps: Gaps,
    /// For each process that `gaps` have interrupted, the last slot that is not judged.
    pub skipped_slots: HashMap<ProcessId, Slot>,
    pub limits: SlotLimits,
    /// `None` if `unmatched` has every message.
    pub summaries: Option<Summaries>,
}

impl Partition {
    pub fn new(registry: Registry) -> Self {
        let (processes, unmatched, unreplayed, report, restricted_bodies, traffic) =
            Default::default();
        Self {
            registry,
            processes,
            unmatched,
            unreplayed,
            report,
            restricted_bodies,
            traffic,
            runaway_slots: RunawaySlots::default(),
            unreleased_slots: UnreleasedSlots::default(),
            evicted_owners: HashMap::default(),
            stored_states: HashMap::default(),
            gaps: Gaps::default(),
            skipped_slots: HashMap::default(),
            limits: SlotLimits::default(),
            summaries: None,
        }
    }

    pub fn list_states(&self) -> impl Iterator<Item = &Process> {
        self.processes.values().map(|audited| &audited.state)
    }

    /// Estimates the memory of the unmatched messages, with the slack of their table.
    pub fn count_unmatched_bytes(&self) -> usize {
        self.unmatched.len() * 256
    }

    /// Forgets what the slots so far have sent.
    pub fn discard_output(&mut self) {
        self.unmatched.clear();
        (self.traffic, self.restricted_bodies, self.unreleased_slots) = Default::default();
    }

    pub fn find_owner(&self, process: ProcessId) -> Option<PublicKey> {
        match self.processes.get(&process) {
            Some(audited) => audited.owner,
            None => *self.evicted_owners.get(&process)?,
        }
    }

    /// Whether `entry` is a true timer that precedes those which its process has kept.
    fn is_forgotten_timer(&self, verifier: &Verifier, entry: &HashedEntry) -> Result<bool> {
        let Message::Timer(timer) = entry.message else { return Ok(false) };
        let audited = self.processes.get(&timer.process);
        // The checkpoint from which the shorter replay starts may be false.
        Ok(timer.source_slot < entry.slot
            && audited.is_none_or(|audited| audited.has_set_timer(&timer).is_none())
            && (verifier.is_timer_set(timer, Level::Segment)?
                || verifier.is_timer_set(timer, Level::Full)?))
    }

    pub fn apply_work(
        &mut self,
        verifier: &Verifier,
        file: &StateFile,
        items: &[WorkItem],
    ) -> Result<()> {
        for items in items.chunk_by(|left, right| left.process() == right.process()) {
            let apply_items = |partition: &mut Self| partition.apply_items(verifier, items);
            match items.iter().all(|item| matches!(item, WorkItem::MatchDelivery(..))) {
                true => apply_items(self)?,
                false => self.with_state(file, items[0].process(), apply_items)?,
            }
        }
        let process_count = self.processes.len() + self.stored_states.len() + self.unreplayed.len();
        self.report.process_count = process_count as u64;
        Ok(())
    }

    fn apply_items(&mut self, verifier: &Verifier, items: &[WorkItem]) -> Result<()> {
        for &item in items {
            if let (WorkItem::Execute(entry), false) = (item, self.gaps.is_empty()) {
                self.pass_lost_slots(verifier, entry.process(), entry.slot - 1)?;
                if self.is_skipped(entry.process(), entry.slot) {
                    continue;
                }
            }
            let violation = match (self.apply_item(verifier, item), item) {
                (Err(Error::Compilation(_)), WorkItem::Execute(entry)) => {
                    self.processes.remove(&entry.process());
                    self.unreplayed.insert(entry.process());
                    continue;
                }
                (Err(error), WorkItem::Execute(entry))
                    if is_not_found(&error) && self.gaps.may_hide_modules() =>
                {
                    self.skip_process(verifier, entry.process())?;
                    continue;
                }
                (outcome, _) => outcome?,
            };
            match (violation, item) {
                (Some(_), WorkItem::Execute(entry))
                    if self.is_forgotten_timer(verifier, entry)? => {}
                (Some(Violation { cause, .. }), WorkItem::Execute(entry)) => {
                    report_false_message(verifier, entry, cause, &mut self.report)?
                }
                (Some(violation), _) => self.report.add_violation(violation),
                (None, _) => {}
            }
        }
        Ok(())
    }

    /// Returns the violation of a false checkpoint, or of a timer that is not known to be true. A false
    /// delivery stays in `unmatched`.
    pub fn apply_item(&mut self, verifier: &Verifier, item: WorkItem) -> Result<Option<Violation>> {
        match item {
            WorkItem::Execute(entry) => self.execute_entry(verifier, entry),
            WorkItem::MatchDelivery(entry, &Delivery { source, source_slot, target, .. }) => {
                self.expand_outboxes(verifier, source, source_slot)?;
                let (timestamp, side) = (entry.timestamp, Side::Scheduled { slot: entry.slot });
                let unmatched = Unmatched { source, source_slot, target, timestamp, side };
                self.match_message(entry.message_id(), unmatched);
                Ok(None)
            }
            WorkItem::Compare(counted) => self.compare_checkpoint(verifier, counted),
        }
    }

    fn execute_entry(
        &mut self,
        verifier: &Verifier,
        entry: &HashedEntry,
    ) -> Result<Option<Violation>> {
        let (source, source_slot) = (entry.process(), entry.slot);
        if self.unreplayed.contains(&source) {
            return Ok(None);
        }
        let audited = self.processes.entry(source).or_insert_with(|| {
            Box::new(AuditedProcess::new(create_empty_state(&self.registry, source)))
        });
        audited.owner = audited.owner.or(entry.message.spawn().map(|spawn| spawn.owner));
        let mut violation = None;
        // A timer that a later one replaced may still be delivered. It changes nothing.
        if let Message::Timer(timer) = &entry.message
            && audited.has_set_timer(timer) != Some(true)
        {
            let cause = format!("replay of slot {} does not set this timer", timer.source_slot);
            violation = Some(Violation::at_slot(Promise::P4, source, source_slot, cause));
        }
        let policy = self.registry.policy();
        if let (Message::Timer(timer), Some((_, set_time))) = (&entry.message, audited.last_timer)
            && let due_time = timer.wake_time.max(set_time)
            && is_late(due_time, entry.timestamp)
        {
            let sender = (source, audited.owner);
            for queue in
                self.runaway_slots.list_delayed_queues(&self.registry, sender, timer.source_slot)
            {
                self.traffic.add_delivery(queue, due_time, entry.timestamp);
            }
        }
        let may_summarize = self.summaries.is_some() && self.unmatched.len() >= MIN_UNMATCHED_COUNT;
        let max_length = self.limits.max_outbox_length;
        let mut previous_state =
            (may_summarize || max_length.is_some()).then(|| audited.state.fork());
        let mut applied = apply_within_limits(
            verifier,
            &mut audited.state,
            entry,
            &mut self.limits,
            &mut self.report,
        )?;
        if max_length.is_some_and(|length| applied.deliveries.len() > length)
            && let Some(state) = previous_state.take()
        {
            audited.state = state;
            return Err(self.limits.reject_slot(source_slot, SlotLimit::OutboxLength));
        }
        audited.last_leaf = applied.result.compute_leaf();
        audited.record_timer(entry);
        if applied.is_checkpoint_slot {
            audited
                .checkpoint_roots
                .insert(source_slot, (entry.log_hash(), audited.state.get_state_root()));
        }
        let (sender, slot_bytes) = ((source, audited.owner), estimate_slot_bytes(entry, &applied));
        self.runaway_slots.add_slot(policy, sender, source_slot, applied.result.cascade);
        let mut charges = Vec::new();
        for queue in self.runaway_slots.list_delayed_queues(&self.registry, sender, source_slot) {
            let pays_checkpoint =
                applied.is_checkpoint_slot && matches!(queue, Queue::Runaways(..));
            let checkpoint_bytes = if pays_checkpoint { audited.state.resident_bytes() } else { 0 };
            let byte_count = slot_bytes + checkpoint_bytes as u64;
            if self.traffic.add_slot(queue, entry.timestamp, byte_count) {
                charges.push((queue, byte_count));
            }
        }
        if let Some(owner) = audited.owner {
            self.unreleased_slots.add_slot(policy, (entry, owner), &applied.deliveries, &charges);
        }
        self.report.slot_count += 1;
        if let Some(state) = previous_state {
            self.summarize_outbox(state, &mut applied.deliveries);
        }
        self.add_outbox(entry.timestamp, &applied.deliveries);
        Ok(violation)
    }

    /// Matches the messages that a slot with `timestamp` has sent.
    pub fn add_outbox(&mut self, timestamp: Timestamp, outbox: &[(MessageId, Delivery)]) {
        for &(message_id, Delivery { source, source_slot, target, ref body, .. }) in outbox {
            if is_restricted(body) {
                self.restricted_bodies.insert(message_id, Body::new(body.action().clone(), ""));
            }
            let sent = Unmatched { source, source_slot, target, timestamp, side: Side::Sent };
            self.match_message(message_id, sent);
        }
    }

    /// Replay yields an id once, since it covers the channel sequence number. A correction that repeats
    /// a message stays unmatched, and so is reported.
    pub fn match_message(&mut self, message_id: MessageId, unmatched: Unmatched) {
        match self.unmatched.entry(message_id) {
            hash_map::Entry::Vacant(vacant) => _ = vacant.insert(unmatched),
            hash_map::Entry::Occupied(occupied)
                if let (Side::Scheduled { .. }, Side::Scheduled { slot }) =
                    (occupied.get().side, unmatched.side) =>
            {
                let cause = format!("message {message_id} is repeated");
                let violation = Violation::at_slot(Promise::P2, unmatched.target, slot, cause);
                self.report.add_violation(violation);
            }
            hash_map::Entry::Occupied(occupied) => {
                let other = occupied.remove();
                self.restricted_bodies.remove(&message_id);
                self.report.delivery_count += 1;
                match other.side {
                    Side::Sent => self.account_delivery(other, unmatched.timestamp),
                    Side::Scheduled { .. } => self.account_delivery(unmatched, other.timestamp),
                }
            }
        }
    }

    fn account_delivery(&mut self, sent: Unmatched, delivery_time: Timestamp) {
        if is_late(sent.timestamp, delivery_time)
            || !self.traffic.is_empty()
            || !self.unreleased_slots.0.is_empty()
            || self.registry.policy().has_restrictions()
        {
            let sender = (sent.source, self.find_owner(sent.source));
            self.add_delivery(sender, sent.source_slot, (sent.timestamp, delivery_time));
        }
    }

    /// Records the progress that a delivery from `slot` of a process and its owner shows.
    pub fn add_delivery(
        &mut self,
        sender: (ProcessId, Option<PublicKey>),
        slot: Slot,
        (due_time, delivery_time): (Timestamp, Timestamp),
    ) {
        self.unreleased_slots.release_slots(self.registry.policy(), sender.0, slot);
        for queue in self.runaway_slots.list_delayed_queues(&self.registry, sender, slot) {
            self.traffic.add_delivery(queue, due_time, delivery_time);
        }
    }

    /// Whether lost blocks have kept the replay from the slot of `counted`.
    pub fn is_checkpoint_skipped(&self, counted: &CountedCheckpoint) -> bool {
        let (process, slot) = (counted.checkpoint.process, counted.checkpoint.slot);
        self.is_skipped(process, slot)
            || self.gaps.may_hide_slot(&self.registry, process, 0)
                && slot > self.get_last_slot(process)
    }

    fn compare_checkpoint(
        &mut self,
        verifier: &Verifier,
        counted: &CountedCheckpoint,
    ) -> Result<Option<Violation>> {
        if self.registry.is_revoked(counted)
            || self.unreplayed.contains(&counted.checkpoint.process)
            || self.is_checkpoint_skipped(counted)
        {
            return Ok(None);
        }
        self.report.checkpoint_count += 1;
        let (process, slot) = (counted.checkpoint.process, counted.checkpoint.slot);
        let Some(audited) =
            self.processes.get(&process).filter(|audited| slot <= audited.state.slot())
        else {
            let cause = "a checkpoint precedes its slot".into();
            return Ok(Some(Violation::at_slot(Promise::P3, process, slot, cause)));
        };
        let replay_unscheduled_slot = || {
            let has_gap = self.skipped_slots.contains_key(&process);
            let level = if has_gap { Level::Segment } else { Level::Full };
            let (mut state, _) = verifier.load_state(process, slot - u64::from(has_gap), level)?;
            verifier.advance_state(&mut state, slot)?;
            Ok::<_, Error>((state.log_hash(), state.get_state_root()))
        };
        let (log_hash, state_root) = audited
            .checkpoint_roots
            .get(&slot)
            .copied()
            .map_or_else(replay_unscheduled_slot, Ok)?;
        if let Some(FalseCheckpoint { signed_state_root, .. }) =
            FalseCheckpoint::detect(counted, log_hash, state_root)
        {
            let cause = format!(
                "checkpoint with state root {signed_state_root} differs from replay, which gives {state_root}"
            );
            return Ok(Some(Violation::at_slot(Promise::P3, process, slot, cause)));
        }
        Ok(None)
    }
}

/// Adds the false delivery or timer of `entry` to `report`, as a violation unless the convictions cover it.
pub(super) fn report_false_message(
    verifier: &Verifier,
    entry: &HashedEntry,
    cause: String,
    report: &mut AuditReport,
) -> Result<()> {
    let registry = verifier.get_registry();
    let are_convicted = |units: &[NodeId]| units.iter().all(|unit| registry.is_convicted(*unit));
    // After a revocation the attesters may be honest, or further colluders.
    let has_new_culprit = |disputed: RefutedMessage| {
        !are_convicted(&disputed.attesters)
            && (verifier.refute_message(disputed.message_id))
                .is_ok_and(|refutation| !are_convicted(&refutation.verdict.culprits))
    };
    let disputed = verifier.list_disputed(entry.process(), std::slice::from_ref(entry))?.pop();
    match disputed.is_none_or(has_new_culprit) {
        true => report.add_violation(Violation::at_slot(
            Promise::P4,
            entry.process(),
            entry.slot,
            cause,
        )),
        false => report.refuted_count += 1,
    }
    Ok(())
}
