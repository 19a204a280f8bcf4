//! Verification of a whole cascade: every sender and every receiver is replayed.

use std::collections::BTreeMap;

use serde::Serialize;
use veract_protocol::{
    self as protocol, HashedEntry, Message, MessageId, ProcessId, Slot, Status, Timestamp, ensure,
    limits::check_limit,
};
use veract_vm::Process;

use crate::{Error, Level, Result, SlotEffects, Verifier, parallel::map_parallel};

/// The largest cascade that is verified. A process may send messages without end.
pub const MAX_CASCADE_MESSAGES: usize = 100_000;

/// One certified message of a cascade, with the result of its replay.
#[derive(Clone, Debug, Serialize)]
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
    /// The guest's output, with invalid UTF-8 replaced, cut to [`VerifiedMessage::MAX_OUTPUT_BYTES`].
    pub output: String,
    #[serde(flatten)]
    pub effects: SlotEffects,
    pub state_root: protocol::Hash,
}

impl VerifiedMessage {
    pub const MAX_OUTPUT_BYTES: usize = 1_024;
}

#[derive(Clone, Debug, Serialize)]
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

    /// The number of messages on the longest causal chain.
    pub fn depth(&self) -> usize {
        self.messages.last().map_or(0, |message| message.depth)
    }
}

/// A certified entry, and the message whose execution sent it.
type Hop = (HashedEntry, Option<MessageId>);

impl Verifier<'_> {
    /// Verifies the cascade to which `message_id` belongs, from its first message to its last.
    ///
    /// A message id covers the whole message, so finding the id of a replayed outbox message in a
    /// certified log proves both that it was sent and that it was scheduled.
    pub fn verify_cascade(&self, message_id: MessageId, level: Level) -> Result<CascadeReport> {
        let (_, entry) = self.require_message(message_id, None)?.slice.entries.items.remove(0);
        let mut report =
            CascadeReport { level: Level::Full, messages: Vec::new(), pending: Vec::new() };
        let mut states = BTreeMap::new();
        let mut hops = vec![(self.find_first_entry(entry)?, None)];
        while !hops.is_empty() {
            hops = self.replay_hops(hops, level, &mut states, &mut report)?;
        }
        ensure!(
            report.messages.iter().any(|message| message.message_id == message_id)
                || !report.is_settled(),
            InvalidProof,
            "message {message_id} is in the log, but the replay of its senders does not send it"
        );
        Ok(report)
    }

    fn find_entry(
        &self,
        message_id: MessageId,
        target: Option<ProcessId>,
    ) -> Result<Option<HashedEntry>> {
        Ok(self
            .find_message(message_id, target)?
            .and_then(|assignment| assignment.entries().next().cloned()))
    }

    /// Follows the claimed senders of `entry` back to a client message or timer.
    fn find_first_entry(&self, mut entry: HashedEntry) -> Result<HashedEntry> {
        let mut depth = 1;
        while let Message::Delivery(delivery) = &entry.message {
            depth += 1;
            check_cascade_size(depth)?;
            let (source, slot) = (delivery.source, delivery.source_slot);
            if !(1..=self.get_last_slot(source)?).contains(&slot) {
                let item = format!(
                    "slot {slot} of process {source}, the sender of message {}",
                    entry.message_id()
                );
                return Err(Error::Source(protocol::Error::NotFound(item)));
            }
            entry = self.read_entry(source, slot)?;
        }
        Ok(entry)
    }

    /// Replays the hops of one depth and returns those of the next.
    fn replay_hops(
        &self,
        mut hops: Vec<Hop>,
        level: Level,
        states: &mut BTreeMap<ProcessId, Process>,
        report: &mut CascadeReport,
    ) -> Result<Vec<Hop>> {
        hops.sort_by_key(|(entry, _)| (entry.timestamp, entry.slot));
        let (depth, mut outbox) = (report.depth() + 1, Vec::new());
        for (entry, parent) in hops {
            let (process, slot, message_id) = (entry.process(), entry.slot, entry.message_id());
            let mut state = match states.remove(&process).filter(|state| state.slot() < slot) {
                Some(state) => state,
                None => {
                    let (state, level) = self.load_state(process, slot.saturating_sub(1), level)?;
                    report.level = report.level.min(level);
                    state
                }
            };
            self.advance_state(&mut state, slot.saturating_sub(1))?;
            let result = self.apply_entry(&mut state, &self.read_entry(process, slot)?)?.result;
            ensure!(
                result.message_id == message_id,
                InvalidProof,
                "slot {slot} of process {process} has two assignments"
            );
            let effects = SlotEffects::new(&result, VerifiedMessage::MAX_OUTPUT_BYTES);
            outbox.extend(
                result.outbox.into_iter().map(|(target, child)| (target, child, message_id)),
            );
            let (status, mut output) = (result.outcome.status, result.outcome.output);
            output.truncate(VerifiedMessage::MAX_OUTPUT_BYTES);
            report.messages.push(VerifiedMessage {
                message_id,
                parent,
                depth,
                process,
                slot,
                timestamp: entry.timestamp,
                status,
                output: String::from_utf8_lossy(&output).into_owned(),
                effects,
                state_root: state.get_state_root(),
            });
            states.insert(process, state);
            check_cascade_size(report.messages.len() + report.pending.len() + outbox.len())?;
        }
        let entries = map_parallel(self.thread_count, outbox.iter(), |(target, child, _)| {
            self.find_entry(*child, Some(*target))
        });
        let mut next_hops = Vec::new();
        for ((_, child, parent), entry) in outbox.into_iter().zip(entries) {
            match entry? {
                Some(entry) => next_hops.push((entry, Some(parent))),
                None => report.pending.push(child),
            }
        }
        Ok(next_hops)
    }
}

fn check_cascade_size(message_count: usize) -> Result<()> {
    check_limit("cascade message count", message_count, MAX_CASCADE_MESSAGES).map_err(Error::Source)
}
