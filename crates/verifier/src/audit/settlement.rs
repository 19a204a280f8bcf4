//! The verdict on the messages and timers that are unmatched after the last audited block.
//!
//! The lanes of a live network are not read at one instant, so the other side of an unmatched
//! message may lie just beyond the audited heights. It is looked up there before it counts.

use std::collections::{BTreeMap, BTreeSet};

use veract_protocol::{Body, MessageId, ProcessId, Slot, Timestamp};

use super::{
    AuditOptions, Promise, Violation,
    audited_process::AuditedProcess,
    delivery_rule::{DeliveryRule, PendingOutput, build_rule_key},
    partition::{Partition, Side, Unmatched, report_false_message},
    state_file::StateFile,
};
use crate::{LogDetail::Entries, Result, Verifier, execution::create_empty_state};

impl AuditOptions<'_> {
    fn is_overdue(&self, timestamp: Timestamp) -> bool {
        timestamp.saturating_add(self.delivery_timeout) <= self.now
    }
}

/// Decides when an outbox message or a timer is missing.
pub(super) struct Deadlines<'a> {
    pub verifier: &'a Verifier<'a>,
    pub options: &'a AuditOptions<'a>,
    pub rule: DeliveryRule,
    pub file: &'a StateFile,
}

/// What a process sends after its last audited slot, up to `replayed_slot`.
struct LaterOutboxes {
    /// Whether a majority of the replicas has confirmed that the log ends at `replayed_slot`.
    is_head_confirmed: bool,
    replayed_slot: Slot,
    message_ids: BTreeSet<MessageId>,
}

impl Partition {
    /// Whether `audited` has had the delivery timeout to send what `slot` has made due at `due_time`.
    /// `bodies` are its undelivered spawns and control messages up to that slot.
    fn has_expired(
        &self,
        Deadlines { options, rule, .. }: &Deadlines,
        audited: &AuditedProcess,
        (slot, due_time): (Slot, Timestamp),
        bodies: &[Body],
    ) -> bool {
        let (process, owner, policy) =
            (audited.state.id(), audited.owner, rule.history.get_current());
        let queues =
            &Vec::from_iter(self.runaway_slots.list_queues(policy, (process, owner), slot));
        let output = PendingOutput { process, owner, due_time, queues, bodies };
        rule.has_expired(&output, options.delivery_timeout)
    }

    pub fn check_settlement(&mut self, deadlines: &Deadlines) -> Result<()> {
        let mut unmatched: Vec<_> =
            self.unmatched.drain().map(|(message_id, message)| (message, message_id)).collect();
        unmatched.sort_unstable();
        let mut bodies = BTreeMap::new();
        for messages in unmatched.chunk_by(|left, right| left.0.source == right.0.source) {
            let source = messages[0].0.source;
            let check_source = |partition: &mut Self| {
                let messages = partition.select_judged(deadlines.verifier, messages)?;
                (!messages.is_empty())
                    .then(|| partition.check_source(&messages, deadlines))
                    .transpose()
            };
            bodies.extend(
                self.with_state(deadlines.file, source, check_source)?.map(|found| (source, found)),
            );
        }
        let resident = self.processes.iter().filter(|(_, audited)| audited.state.timer().is_some());
        let stored = self.stored_states.iter().filter(|(_, stored)| stored.has_timer);
        let processes =
            resident.map(|(process, _)| *process).chain(stored.map(|(process, _)| *process));
        BTreeSet::from_iter(processes).into_iter().try_for_each(|process| {
            let bodies = bodies.get(&process).map_or(&[][..], Vec::as_slice);
            self.check_timer(deadlines, &self.read_state(deadlines.file, process)?, bodies)
        })
    }

    /// Returns those `messages` of one source whose other side neither lost blocks nor a module hide.
    fn select_judged(
        &mut self,
        verifier: &Verifier,
        messages: &[(Unmatched, MessageId)],
    ) -> Result<Vec<(Unmatched, MessageId)>> {
        // The last slots of a source may all be lost.
        for &(Unmatched { source, source_slot, .. }, _) in messages {
            if source_slot > self.get_last_slot(source)
                && !self.is_skipped(source, source_slot)
                && self.gaps.may_hide_slot(&self.registry, source, 0)
                && verifier.is_slot_lost(source, self.get_last_slot(source) + 1)?
            {
                self.pass_lost_slots(verifier, source, source_slot)?;
            }
        }
        let is_judged = |(message, _): &&(Unmatched, MessageId)| match message.side {
            Side::Sent => {
                !self.gaps.may_hide_slot(&self.registry, message.target, message.timestamp)
            }
            Side::Scheduled { .. } => {
                !self.unreplayed.contains(&message.source)
                    && !self.is_skipped(message.source, message.source_slot)
            }
        };
        Ok(messages.iter().filter(is_judged).copied().collect())
    }

    /// Returns the last slot of `process`, and whether a majority of the replicas has confirmed that
    /// it precedes `slot`. One replica may lag.
    pub fn read_head(verifier: &Verifier, process: ProcessId, slot: Slot) -> Result<(Slot, bool)> {
        let last_slot = verifier.get_last_slot(process)?;
        if last_slot >= slot {
            return Ok((last_slot, false));
        }
        match verifier.source.confirm_slot(process, slot, last_slot) {
            Ok(last_slot) => Ok((last_slot, false)),
            Err(veract_protocol::Error::SlotBeyondHead { last_slot, .. }) => Ok((last_slot, true)),
            Err(veract_protocol::Error::UnknownProcess(_)) => Ok((0, true)),
            Err(error) => Err(crate::Error::Source(error)),
        }
    }

    /// Returns what the common source of `messages` sends after its last audited slot, as far as
    /// `messages` name such slots.
    fn replay_later_outboxes(
        &self,
        verifier: &Verifier,
        messages: &[(Unmatched, MessageId)],
    ) -> Result<LaterOutboxes> {
        let Unmatched { source, source_slot, .. } = messages[messages.len() - 1].0;
        let audited = self.processes.get(&source);
        let mut state = audited.map_or_else(
            || create_empty_state(&self.registry, source),
            |audited| audited.state.fork(),
        );
        let mut outbox = BTreeSet::new();
        let mut is_head_confirmed = false;
        if source_slot > state.slot() {
            let last_slot;
            (last_slot, is_head_confirmed) = Self::read_head(verifier, source, source_slot)?;
            let last_slot = source_slot.min(last_slot);
            verifier.read_until(&mut state, last_slot, Entries, 1, |state, entries| {
                for entry in entries {
                    outbox.extend(
                        verifier
                            .apply_entry(state, entry)?
                            .result
                            .outbox
                            .iter()
                            .map(|(_, message_id)| *message_id),
                    );
                }
                Ok(())
            })?;
        }
        Ok(LaterOutboxes { replayed_slot: state.slot(), message_ids: outbox, is_head_confirmed })
    }

    /// Judges the unmatched `messages` of one source, which are in ascending slot order. Returns
    /// those that a rule may hold, together with all that follows them.
    fn check_source(
        &mut self,
        messages: &[(Unmatched, MessageId)],
        deadlines: &Deadlines,
    ) -> Result<Vec<Body>> {
        let LaterOutboxes { replayed_slot, message_ids, is_head_confirmed } =
            self.replay_later_outboxes(deadlines.verifier, messages)?;
        let is_held = self.is_held(messages[0].0.source);
        // The first source slot with a missing delivery to each shard. Channels deliver in order, so
        // the backlog behind it needs no look-ups.
        let (mut stalled_slots, mut rule_keys) = (BTreeMap::new(), BTreeSet::new());
        let (mut bodies, mut lookahead) = (Vec::new(), messages.iter().peekable());
        for &(Unmatched { source, source_slot, target, timestamp, side }, message_id) in messages {
            while let Some((_, id)) =
                lookahead.next_if(|(other, _)| other.source_slot == source_slot)
            {
                let body = self.restricted_bodies.remove(id);
                bodies.extend(body.filter(|body| rule_keys.insert(build_rule_key(body))));
            }
            let is_overdue = deadlines.options.is_overdue(timestamp);
            let has_expired = self.processes.get(&source).map_or(is_overdue, |audited| {
                self.has_expired(deadlines, audited, (source_slot, timestamp), &bodies)
            });
            let is_blocked =
                stalled_slots.get(&target.shard()).is_some_and(|slot| *slot < source_slot);
            let summaries = self.summaries.as_mut();
            let omitted_count =
                summaries.and_then(|found| found.omitted_counts.remove(&message_id)).unwrap_or(0);
            match side {
                Side::Scheduled { .. } if message_ids.contains(&message_id) => {
                    self.report.delivery_count += 1
                }
                // The replica that answered may lag behind the one that served the target's lane.
                Side::Scheduled { .. }
                    if source_slot > replayed_slot && !is_overdue && !is_head_confirmed =>
                {
                    self.report.in_flight_count += 1
                }
                Side::Scheduled { slot } => {
                    let cause = format!(
                        "false delivery: replay of process {source} slot {source_slot} does not send message {message_id}"
                    );
                    self.report_unmatched_slot(deadlines.verifier, (target, slot), cause)?;
                }
                Side::Sent if !has_expired && (is_held || is_overdue) => {
                    self.report.held_count += 1 + omitted_count
                }
                Side::Sent
                    if has_expired
                        && (is_blocked
                            || deadlines
                                .verifier
                                .find_message(message_id, Some(target))?
                                .is_none()) =>
                {
                    stalled_slots.entry(target.shard()).or_insert(source_slot);
                    self.report.violation_count += omitted_count;
                    let cause = format!(
                        "missing delivery: message {message_id} has no slot at process {target}"
                    );
                    self.report.add_violation(Violation::at_slot(
                        Promise::P4,
                        source,
                        source_slot,
                        cause,
                    ));
                }
                Side::Sent => self.report.in_flight_count += 1 + omitted_count,
            }
        }
        Ok(bodies)
    }

    /// Reports the delivery in `slot` of `target`, which no replayed outbox has matched.
    fn report_unmatched_slot(
        &mut self,
        verifier: &Verifier,
        (target, slot): (ProcessId, Slot),
        cause: String,
    ) -> Result<()> {
        if !self.registry.has_disputes() {
            self.report.add_violation(Violation::at_slot(Promise::P4, target, slot, cause));
            return Ok(());
        }
        let entry = verifier.read_entry(target, slot)?;
        // No conviction excuses the second slot of a true message.
        if entry.flags.is_correction() {
            let corrections = BTreeSet::from([entry.message_id()]);
            match verifier.check_corrections(target, 1..slot + 1, &corrections) {
                Err(crate::Error::Invalid(error)) => {
                    let violation =
                        Violation::at_slot(Promise::P2, target, slot, error.to_string());
                    self.report.add_violation(violation);
                    return Ok(());
                }
                result => result?,
            }
        }
        report_false_message(verifier, &entry, cause, &mut self.report)
    }

    /// Whether the policy may be holding the outbox and the timer of `process`.
    fn is_held(&self, process: ProcessId) -> bool {
        let owner = self.find_owner(process);
        owner.is_some_and(|owner| self.registry.policy().describe_hold(process, owner).is_some())
    }

    /// `bodies` are the undelivered spawns and control messages of `audited`, which has a timer.
    fn check_timer(
        &mut self,
        deadlines: &Deadlines,
        audited: &AuditedProcess,
        bodies: &[Body],
    ) -> Result<()> {
        let (Deadlines { options, verifier, .. }, process) = (deadlines, audited.state.id());
        let Some((timer, set_time)) = audited.last_timer else { return Ok(()) };
        // A unit sends a timer only once it has executed the last slot.
        let due_time = timer.wake_time.max(set_time).max(audited.state.timestamp());
        if !self.has_expired(deadlines, audited, (audited.state.slot(), due_time), bodies) {
            let is_held = timer.wake_time <= options.now && self.is_held(process);
            self.report.held_count += u64::from(is_held || options.is_overdue(due_time));
        } else if Self::read_head(verifier, process, audited.state.slot() + 1)?.0
            <= audited.state.slot()
        {
            let cause =
                format!("missing delivery: the timer for time {} has not fired", timer.wake_time);
            self.report.add_violation(Violation::at_slot(
                Promise::P4,
                process,
                timer.source_slot,
                cause,
            ));
        }
        Ok(())
    }
}
