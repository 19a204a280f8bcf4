//! Keeps large undelivered outboxes out of a finite audit's memory.
//!
//! A held process's log can describe any number of messages. Of such a slot, the audit keeps the first
//! message of each channel, whose verdict the later ones share. A delivery from the slot replays it again.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use foldhash::HashMap;
use veract_protocol::{Delivery, MessageId, ProcessId, Slot, Timestamp};
use veract_vm::Process;

use super::{
    delivery_rule::{build_rule_key, is_restricted},
    partition::Partition,
};
use crate::{LogDetail, Result, Verifier};

/// A partition summarizes no outbox below this many unmatched messages.
pub(super) const MIN_UNMATCHED_COUNT: usize = 16_384;
/// A smaller outbox takes little more memory than a summary.
const MIN_OUTBOX_LENGTH: usize = 16;

struct SummarizedSource {
    /// A state before the first of `slots`.
    state: Process,
    slots: VecDeque<Slot>,
}

#[derive(Default)]
pub(super) struct Summaries {
    sources: HashMap<ProcessId, SummarizedSource>,
    /// For the first message of a channel in a summarized slot, the later ones that are not kept.
    pub omitted_counts: HashMap<MessageId, u64>,
}

impl Partition {
    /// Removes from `outbox`, which the slot after `state` has sent, the messages that need not be kept.
    pub fn summarize_outbox(&mut self, state: Process, outbox: &mut Vec<(MessageId, Delivery)>) {
        let Some(Summaries { sources, omitted_counts }) = &mut self.summaries else { return };
        if outbox.len() < MIN_OUTBOX_LENGTH
            || outbox.iter().any(|(message_id, _)| self.unmatched.contains_key(message_id))
        {
            return;
        }
        let (mut first_ids, mut rule_keys) = (BTreeMap::new(), BTreeSet::new());
        outbox.retain(|(message_id, Delivery { target, body, .. })| {
            let first_id = *first_ids.entry(target.shard()).or_insert(*message_id);
            let is_kept = (is_restricted(body) && rule_keys.insert(build_rule_key(body)))
                || first_id == *message_id;
            if !is_kept {
                *omitted_counts.entry(first_id).or_default() += 1;
            }
            is_kept
        });
        let slot = state.slot() + 1;
        let source = sources.entry(state.id());
        source.or_insert(SummarizedSource { state, slots: VecDeque::new() }).slots.push_back(slot);
    }

    /// If `slot` of `process` is summarized, adds the omitted messages up to it to the unmatched ones.
    pub fn expand_outboxes(
        &mut self,
        verifier: &Verifier,
        process: ProcessId,
        slot: Slot,
    ) -> Result<()> {
        let Some(summaries) = &mut self.summaries else { return Ok(()) };
        let source = summaries.sources.get_mut(&process);
        let Some(SummarizedSource { state, slots }) =
            source.filter(|source| source.slots.binary_search(&slot).is_ok())
        else {
            return Ok(());
        };
        let mut outboxes = Vec::<(Timestamp, _)>::new();
        verifier.read_until(state, slot, LogDetail::Entries, 1, |state, entries| {
            for entry in entries {
                let deliveries = verifier.apply_entry(state, entry)?.deliveries;
                if slots.pop_front_if(|first| *first == entry.slot).is_some() {
                    outboxes.push((entry.timestamp, deliveries));
                }
            }
            Ok(())
        })?;
        if slots.is_empty() {
            summaries.sources.remove(&process);
        }
        for (_, outbox) in &mut outboxes {
            outbox.retain(|(message_id, _)| {
                summaries.omitted_counts.remove(message_id);
                !self.unmatched.contains_key(message_id)
            });
        }
        outboxes.iter().for_each(|(timestamp, outbox)| self.add_outbox(*timestamp, outbox));
        Ok(())
    }
}
