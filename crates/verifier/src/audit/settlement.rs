//! The verdict on the messages and timers that are unmatched after the last audited block.
//!
//! The lanes of a live network are not read at one instant, so the other side of an unmatched
//! message may lie just beyond the audited heights. It is looked up there before it counts.

use std::collections::{BTreeMap, BTreeSet};

use veract_protocol::{MessageId, ProcessId, Slot, Timestamp};

use super::{
    AuditOptions, Promise, Violation,
    partition::{Partition, Side, Unmatched},
};
use crate::{LogDetail::Entries, Result, execution::create_empty_state};

impl AuditOptions<'_> {
    fn is_overdue(&self, timestamp: Timestamp) -> bool {
        timestamp.saturating_add(self.delivery_timeout) <= self.now
    }
}

/// What a process sends after its last audited slot, up to `replayed_slot`.
struct LaterOutboxes {
    replayed_slot: Slot,
    message_ids: BTreeSet<MessageId>,
}

impl Partition<'_> {
    pub fn check_settlement(&mut self, options: &AuditOptions) -> Result<()> {
        let mut unmatched: Vec<_> =
            self.unmatched.drain().map(|(message_id, message)| (message, message_id)).collect();
        unmatched.retain(|(message, _)| {
            message.side == Side::Sent || !self.unreplayed.contains(&message.source)
        });
        unmatched.sort_unstable();
        for messages in unmatched.chunk_by(|left, right| left.0.source == right.0.source) {
            self.check_source(messages, options)?;
        }
        self.check_timers(options)
    }

    /// Returns what the common source of `messages` sends after its last audited slot, as far as
    /// `messages` name such slots.
    fn replay_later_outboxes(&self, messages: &[(Unmatched, MessageId)]) -> Result<LaterOutboxes> {
        let Unmatched { source, source_slot, .. } = messages[messages.len() - 1].0;
        let audited = self.processes.get(&source);
        let mut state = audited.map_or_else(
            || create_empty_state(&self.registry, source),
            |audited| audited.state.fork(),
        );
        let mut outbox = BTreeSet::new();
        if source_slot > state.slot() {
            let last_slot = source_slot.min(self.verifier.get_last_slot(source)?);
            self.verifier.read_until(&mut state, last_slot, Entries, 1, |state, entries| {
                for entry in entries {
                    outbox.extend(
                        self.verifier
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
        Ok(LaterOutboxes { replayed_slot: state.slot(), message_ids: outbox })
    }

    /// Judges the unmatched `messages` of one source, which are in ascending slot order.
    fn check_source(
        &mut self,
        messages: &[(Unmatched, MessageId)],
        options: &AuditOptions,
    ) -> Result<()> {
        let LaterOutboxes { replayed_slot, message_ids } = self.replay_later_outboxes(messages)?;
        let is_held = self.is_held(messages[0].0.source);
        // The first source slot with a missing delivery to each shard. Channels deliver in order, so
        // the backlog behind it needs no look-ups.
        let mut stalled_slots = BTreeMap::new();
        for &(Unmatched { source, source_slot, target, timestamp, side }, message_id) in messages {
            let is_overdue = options.is_overdue(timestamp.max(self.policy_time));
            let is_blocked =
                stalled_slots.get(&target.shard()).is_some_and(|slot| *slot < source_slot);
            match side {
                Side::Scheduled { .. } if message_ids.contains(&message_id) => {
                    self.report.delivery_count += 1
                }
                // The replica that answered may lag behind the one that served the target's lane.
                Side::Scheduled { .. } if source_slot > replayed_slot && !is_overdue => {
                    self.report.in_flight_count += 1
                }
                Side::Scheduled { slot } => {
                    let cause = format!(
                        "false delivery: replay of process {source} slot {source_slot} does not send message {message_id}"
                    );
                    self.report.add_violation(Violation::at_slot(Promise::P4, target, slot, cause));
                }
                Side::Sent if is_held => self.report.held_count += 1,
                Side::Sent
                    if is_overdue
                        && (is_blocked
                            || self.verifier.find_message(message_id, Some(target))?.is_none()) =>
                {
                    stalled_slots.entry(target.shard()).or_insert(source_slot);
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
                Side::Sent => self.report.in_flight_count += 1,
            }
        }
        Ok(())
    }

    /// Whether the policy may be holding the outbox and the timer of `process`.
    fn is_held(&self, process: ProcessId) -> bool {
        let owner = self.processes.get(&process).and_then(|audited| audited.state.owner());
        owner.is_some_and(|owner| self.registry.policy().describe_hold(process, owner).is_some())
    }

    fn check_timers(&mut self, options: &AuditOptions) -> Result<()> {
        for (process, audited) in &self.processes {
            let last_timer = audited.last_timer.filter(|_| audited.state.timer().is_some());
            let Some((timer, set_time)) = last_timer else { continue };
            if timer.wake_time <= options.now && self.is_held(*process) {
                self.report.held_count += 1;
            } else if options.is_overdue(timer.wake_time.max(set_time).max(self.policy_time))
                && self.verifier.get_last_slot(*process)? <= audited.state.slot()
            {
                let cause = format!(
                    "missing delivery: the timer for time {} has not fired",
                    timer.wake_time
                );
                self.report.add_violation(Violation::at_slot(
                    Promise::P4,
                    *process,
                    timer.source_slot,
                    cause,
                ));
            }
        }
        Ok(())
    }
}
