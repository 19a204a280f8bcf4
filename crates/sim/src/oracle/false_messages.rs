//! The messages that colluders have forged, and what the repair owes after them.

use std::collections::{BTreeMap, BTreeSet};

use veract_examples::STRESS;
use veract_protocol::{
    HashedEntry, Message, MessageId, NodeId, ProcessId, Proposal, ShardId, Slot, Timestamp,
};
use veract_verifier::Level;

use super::Oracle;

/// A source, a target shard and a sequence number.
type Position = (ProcessId, ShardId, u64);

#[derive(Default)]
pub(super) struct FalseMessages {
    /// What a threshold may have attested. No other false message may get a slot.
    permitted: BTreeSet<MessageId>,
    /// Those with a slot, each with its attesters.
    scheduled: BTreeMap<(ProcessId, Slot), (MessageId, Vec<NodeId>)>,
    displaced: BTreeSet<Position>,
}

impl FalseMessages {
    pub fn add_entry(&mut self, proposal: &Proposal, entry: &HashedEntry) {
        assert!(self.permitted.contains(&entry.message_id()), "P4: nobody sent {entry:?}");
        let is_entry = |index: &u16| proposal.entries[usize::from(*index)] == *entry;
        let evidence = proposal.evidence.iter().filter(|item| item.batch.values().any(is_entry));
        let attesters = evidence.map(|item| item.signer).collect();
        self.scheduled.insert((entry.process(), entry.slot), (entry.message_id(), attesters));
        if let Message::Delivery(delivery) = &entry.message
            && !entry.flags.is_correction()
        {
            self.displaced.insert((delivery.source, delivery.target.shard(), delivery.sequence));
        }
    }

    pub fn is_displaced(&self, position: &Position) -> bool {
        self.displaced.contains(position)
    }
}

impl Oracle {
    pub(crate) fn permit_forgeries<'a>(&mut self, messages: impl Iterator<Item = &'a Message>) {
        self.false_messages.permitted.extend(messages.map(Message::compute_id));
    }

    pub(crate) fn is_stress_process(&self, process: ProcessId) -> bool {
        let history = self.processes.get(&process);
        history.is_some_and(|history| history.state.module() == Some(STRESS.hash()))
    }

    pub fn count_false_slots(&self) -> u64 {
        self.false_messages.scheduled.len() as u64
    }

    pub fn count_corrections(&self) -> usize {
        let entries = self.list_blocks().flat_map(|block| block.entries());
        entries.filter(|entry| entry.flags.is_correction()).count()
    }

    pub fn count_unscheduled_deliveries(&self) -> usize {
        self.unscheduled.len()
    }

    pub fn list_unscheduled_targets(&self) -> Vec<ProcessId> {
        self.unscheduled.values().map(|delivery| delivery.target).collect()
    }

    /// Returns a scheduled false message with an attester that is not convicted.
    pub(crate) fn find_unpunished_forgery(&self) -> Option<MessageId> {
        let is_unpunished = |(_, attesters): &&(MessageId, Vec<NodeId>)| {
            !attesters.iter().all(|unit| self.registry.is_convicted(*unit))
        };
        Some(self.false_messages.scheduled.values().find(is_unpunished)?.0)
    }

    /// Returns the source slots of the messages that were sent by `time` and have no slot, and the last
    /// slots of the processes whose timer was due by then.
    pub(crate) fn list_overdue_slots(&self, time: Timestamp) -> BTreeSet<(ProcessId, Slot)> {
        let sent =
            self.unscheduled.values().map(|delivery| (delivery.source, delivery.source_slot));
        let waking = self.processes.iter().filter(|(_, history)| {
            history.state.timer().is_some_and(|timer| timer.wake_time <= time)
        });
        let waking = waking.map(|(process, history)| (*process, history.state.slot()));
        let is_old = |&(process, slot): &(ProcessId, Slot)| {
            self.get_entry(process, slot).is_some_and(|entry| entry.timestamp <= time)
        };
        sent.chain(waking).filter(is_old).collect()
    }

    /// Returns the last sequence number in the log of the channel from `source` to `shard`.
    pub(crate) fn get_last_sequence(&self, source: ProcessId, shard: ShardId) -> u64 {
        let entries = self.list_blocks().flat_map(|block| block.entries());
        let positions = entries.filter_map(HashedEntry::get_filled_position);
        let positions = positions
            .filter(|item| !item.is_timer && (item.source, item.target_shard) == (source, shard));
        positions.map(|position| position.sequence).max().unwrap_or(0)
    }

    /// Returns the last certified proposal with a delivery to `target`, and the index of that entry.
    pub(crate) fn find_last_delivery(&self, target: ProcessId) -> Option<(&Proposal, usize)> {
        let blocks = self.get_lane_blocks(self.registry.get_lane(target.shard())).iter().rev();
        blocks.flat_map(|block| block.proposals()).find_map(|(_, proposal)| {
            let index = proposal.entries.iter().position(|entry| {
                entry.process() == target && matches!(entry.message, Message::Delivery(_))
            })?;
            Some((proposal, index))
        })
    }

    /// Requires that the verifier marks exactly the false messages and their deferred copies. All their attesters are convicted.
    pub(crate) fn check_marks(&self) {
        let find_marks = |verifier: &veract_verifier::Verifier| {
            let mut marks = Vec::new();
            for (&process, history) in &self.processes {
                let slots = 1..=history.state.slot();
                let refuted = verifier.find_refuted_messages(process, slots, Level::Full)?;
                marks.extend(refuted.refuted_slots.into_iter().map(|slot| (process, slot)));
            }
            Ok(marks)
        };
        let marks = self.run_verifier(find_marks).unwrap_or_else(|error| panic!("marks: {error}"));
        let mut expected = BTreeSet::from_iter(self.false_messages.scheduled.keys().copied());
        for entry in self.list_blocks().flat_map(|block| block.entries()) {
            if let Message::Delivery(copy) = &entry.message
                && copy.body.deferral().is_some_and(|deferral| !veract_vm::is_filler(deferral))
                && expected.contains(&(copy.source, copy.source_slot))
            {
                expected.insert((entry.process(), entry.slot));
            }
        }
        let expected = Vec::from_iter(expected);
        assert!(marks == expected, "marks: {marks:?} are refuted, expected {expected:?}");
    }
}
