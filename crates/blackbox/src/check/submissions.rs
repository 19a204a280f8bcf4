//! Checks the assignments and settlements that writers received against the final logs.

use foldhash::{HashMap, HashSet};
use rayon::prelude::*;
use veract_protocol::{Message, ProcessId};

use super::replay::Replay;
use super::{Promise, Violations, require};
use crate::history::{History, ObservedEntry, ProcessIndex, Settlement, Submission};

pub(super) fn check_submissions(history: &History, replays: &[Replay], violations: &Violations) {
    let indexes = history.processes.iter().enumerate().map(|(index, log)| (log.id, index));
    let checker = Checker { history, replays, process_indexes: indexes.collect(), violations };
    history.submissions.par_iter().for_each(|submission| checker.check_submission(submission));
    checker.check_client_entries();
}

struct Checker<'a> {
    history: &'a History,
    replays: &'a [Replay],
    process_indexes: HashMap<ProcessId, ProcessIndex>,
    violations: &'a Violations,
}

impl Checker<'_> {
    fn check_submission(&self, submission: &Submission) {
        let Submission { traffic, message_id, sent_at, assignment, .. } = *submission;
        let process = self.history.processes[submission.process].id;
        let is_complete = assignment.is_some()
            && submission.settlement.is_some() == traffic.waits_for_settlement();
        require!(
            self.violations,
            Liveness,
            is_complete && submission.failure.is_none(),
            "{traffic:?} message {message_id} to {process}, sent at {sent_at}, did not complete: {:?}",
            submission.failure
        );
        if let Some(assignment) = assignment {
            let assigned =
                ObservedEntry { slot: assignment.slot, message_id, log_hash: assignment.log_hash };
            let stored = self.replays[submission.process].get_entry(assigned.slot);
            require!(
                self.violations,
                P1,
                stored == Some(assigned),
                "process {process} assigned {assigned:?}, but its final log has {stored:?}"
            );
            let outage = (self.history.outages.iter()).find(|outage| {
                outage.contains(&sent_at) && outage.contains(&assignment.received_at)
            });
            require!(
                self.violations,
                P5,
                outage.is_none(),
                "message {message_id} was sent and assigned during the outage {outage:?}"
            );
        }
        if let Some(settlement) = &submission.settlement {
            self.check_settlement(submission, settlement);
        }
    }

    /// The results must equal replay, and be the whole tree below the submitted message: distinct
    /// slots, each caused by an earlier one, and as many as those slots sent.
    fn check_settlement(&self, submission: &Submission, settlement: &Settlement) {
        let message_id = submission.message_id;
        let (mut positions, mut expected_count) = (Vec::new(), 1);
        for result in &settlement.results {
            let replayed = self.process_indexes.get(&result.process).and_then(|&index| {
                let slot = self.replays[index].get_slot(result.slot)?;
                Some((slot, &self.history.processes[index].entries[result.slot as usize - 1]))
            });
            let Some((slot, entry)) =
                replayed.filter(|(slot, _)| slot.result_digest == result.digest)
            else {
                let description = format!("message {message_id} settled with the false {result:?}");
                return self.violations.add(Promise::P3, description);
            };
            let is_descendant = match &entry.message {
                _ if positions.is_empty() => slot.entry.message_id == message_id,
                Message::Delivery(sent) => positions.contains(&(sent.source, sent.source_slot)),
                _ => false,
            };
            require!(
                self.violations,
                Settlement,
                is_descendant && !positions.contains(&(result.process, result.slot)),
                "message {message_id} settled with the unrelated or repeated {result:?}"
            );
            positions.push((result.process, result.slot));
            expected_count += slot.outbox_length;
        }
        require!(
            self.violations,
            Settlement,
            positions.len() == expected_count,
            "message {message_id} settled with {} results, expected {expected_count}",
            positions.len()
        );
    }

    /// Every client message in a log was sent, and is there once.
    fn check_client_entries(&self) {
        let submissions = self.history.submissions.iter();
        let mut unseen_ids =
            HashSet::from_iter(submissions.map(|submission| submission.message_id));
        for (log, replay) in self.history.processes.iter().zip(self.replays) {
            for (entry, slot) in log.entries.iter().zip(&replay.slots) {
                let is_from_client = matches!(entry.message, Message::Client(_));
                require!(
                    self.violations,
                    Authenticity,
                    !is_from_client || unseen_ids.remove(&slot.entry.message_id),
                    "process {} has the repeated or forged client message {:?}",
                    log.id,
                    slot.entry
                );
            }
        }
    }
}
