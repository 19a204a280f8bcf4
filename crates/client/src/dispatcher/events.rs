//! Applies new messages, assignments, results and rejections to the submissions.

use std::sync::Arc;
use std::time::Instant;

use veract_protocol::{CascadeId, ClientMessage, Error, MessageId, NodeId, Slot, prefetch_value};

use super::Dispatcher;
use super::resolution::Resolution;
use super::submission::{ExpiryLookup, ResolutionState, Submission};
use super::timers::MAX_ESCALATED_MESSAGES;
use crate::attestation::ResultBatch;
use crate::request::Conflict;
use crate::stream::Subscriber;
use crate::{AssignedMessage, ClientError, EventKind};

impl Dispatcher {
    pub(super) fn add_submission(
        &mut self,
        message: ClientMessage,
        subscriber: Subscriber,
        now: Instant,
    ) {
        self.prepare_route(message.target.shard(), now);
        let cascade = CascadeId::new(message.target, subscriber.message_id);
        if self.submissions.contains_key(&cascade) {
            return self.join_submission(cascade, message, subscriber, now);
        }
        let mut submission = Box::new(Submission::new(message, &subscriber, now));
        submission.add_subscriber(subscriber, &self.registry, self.requester.progress());
        self.submissions.insert(cascade, submission);
        self.queue_message(cascade);
    }

    /// Adds a subscriber to a message that is already in flight.
    fn join_submission(
        &mut self,
        cascade: CascadeId,
        message: ClientMessage,
        subscriber: Subscriber,
        now: Instant,
    ) {
        let Some(submission) = self.submissions.get_mut(&cascade) else { return };
        if submission.message != message {
            // A message id does not cover the signature, so either copy may be the invalid one.
            let check = message.sender.verify(
                self.registry.network_id(),
                subscriber.message_id.into(),
                &message.signature,
            );
            let collision = || ClientError::OutcomeUnknown {
                message: None,
                message_id: subscriber.message_id,
                cause: format!("another message in flight has cascade id {cascade}"),
            };
            if let Some(error) = (check.err().map(ClientError::Rejected))
                .or_else(|| (submission.message_id != subscriber.message_id).then(collision))
            {
                return subscriber.send_last_event(EventKind::Failed(error));
            }
            submission.message = message;
        }
        let was_watched = submission.tracker.is_some();
        submission.add_subscriber(subscriber, &self.registry, self.requester.progress());
        if !was_watched && submission.tracker.is_some() {
            submission.record_loss(now);
            self.start_watch(cascade);
        }
    }

    pub(super) fn update_registry(&mut self) {
        let registry = self.requester.registry();
        if !registry.is_later_than(&self.registry) {
            return;
        }
        // The next scan completes the cascades that this settles.
        let trackers =
            self.submissions.values_mut().filter_map(|submission| submission.tracker.as_mut());
        trackers.for_each(|tracker| tracker.apply_registry(&registry));
        self.registry = registry;
    }

    pub(super) fn apply_assignment(&mut self, assigned: AssignedMessage, now: Instant) {
        let message_id = assigned.entry().message_id();
        let cascade = CascadeId::new(assigned.entry().process(), message_id);
        if let Some(submission) = self.find_unassigned(cascade, message_id) {
            submission.set_assigned(assigned, now);
            let (latency, is_escalated) = (now - submission.submitted_at, submission.is_escalated);
            if submission.is_complete() {
                self.complete_submission(cascade);
            }
            self.pacing.record_assignment(latency);
            if is_escalated {
                self.escalation_limit = MAX_ESCALATED_MESSAGES;
            }
        }
    }

    /// Loads the cascades of `batch` in short loops, whose cache misses overlap.
    fn prefetch_cascades(&self, batch: &ResultBatch) {
        let mut found = Vec::with_capacity(batch.values().len());
        for result in batch.values() {
            let Some(submission) = self.submissions.get(&result.cascade) else { continue };
            prefetch_value::<Submission>(submission);
            found.push((&submission.tracker, result));
        }
        for (tracker, result) in found {
            tracker.iter().for_each(|tracker| tracker.prefetch_message(result.message_id));
        }
    }

    pub(super) fn apply_results(&mut self, batch: &Arc<ResultBatch>, now: Instant) {
        self.prefetch_cascades(batch);
        for result in batch.results() {
            let Some(submission) = self.submissions.get_mut(&result.cascade) else { continue };
            let Some(tracker) = &mut submission.tracker else { continue };
            let attested_count = tracker.attested_count();
            if let Some(earlier) = tracker.add_result(&self.registry, &result) {
                self.requester.report_conflict(Conflict::Results([earlier, result.clone()]));
            }
            // Only a quorum is progress: one unit must not be able to postpone the pull.
            if tracker.attested_count() > attested_count {
                submission.record_progress(now);
                if submission.is_complete() {
                    self.complete_submission(result.cascade);
                }
            }
        }
    }

    /// Applies `batch`, and at once looks for the children that it reveals.
    pub(super) fn apply_pulled_results(&mut self, batch: &Arc<ResultBatch>, now: Instant) {
        let count_messages = |cascade| {
            let tracker = self.submissions.get(&cascade)?.tracker.as_ref()?;
            Some((cascade, tracker.cascade().messages().len(), tracker.attested_count()))
        };
        let mut cascades: Vec<_> =
            batch.results().filter_map(|result| count_messages(result.cascade)).collect();
        cascades.sort_unstable();
        cascades.dedup();
        self.apply_results(batch, now);
        for (cascade, known_count, attested_count) in cascades {
            let tracker =
                self.submissions.get(&cascade).and_then(|submission| submission.tracker.as_ref());
            if tracker.is_none_or(|tracker| tracker.attested_count() > attested_count) {
                self.pull_budget.record_success();
            }
            let Some(tracker) = tracker else { continue };
            for child in tracker.cascade().messages()[known_count..]
                .iter()
                .filter(|child| child.result().is_none())
            {
                self.puller.locate_message(cascade, child.process, child.message_id);
            }
            if tracker.cascade().messages().len() > known_count {
                self.submissions
                    .entry(cascade)
                    .and_modify(|submission| submission.record_loss(now));
            }
        }
    }

    pub(super) fn handle_rejection(
        &mut self,
        scheduler: NodeId,
        message_id: MessageId,
        error: Error,
        now: Instant,
    ) {
        let shards = self.registry.parameters().get_shards(self.lane);
        let mut candidates = shards.map(|shard| CascadeId::from_shard(shard, message_id));
        let sent = self.links.get(&scheduler).and_then(|link| link.find_sent(message_id));
        let Some(cascade) =
            sent.or_else(|| candidates.find(|cascade| self.submissions.contains_key(cascade)))
        else {
            return;
        };
        // Just after an upload, a scheduler's registry may lack the module.
        let is_retryable = error.is_retryable()
            || matches!(error, Error::UnknownModule(module) if self.requester.registry().has_module(module));
        let is_replaced = self.get_holder(cascade.shard()) != Some(scheduler);
        let Some(submission) = self.find_unassigned(cascade, message_id) else { return };
        submission.rejection_count += 1;
        if is_replaced && is_retryable {
            // The change of holder has queued the message for the successor, which has refused nothing.
            return;
        }
        let is_congested = matches!(error, Error::Overloaded(_) | Error::NotHolder(_));
        submission.rejection = Some(error);
        if is_retryable {
            let step_time = self.pacing.step_time;
            if is_congested && let Some(link) = self.find_link(cascade.shard()) {
                link.record_refusal(now, step_time);
            }
            self.schedule_retry(cascade, now);
            self.poll_status(step_time, now);
        } else {
            self.release_window(cascade.shard(), message_id);
            self.queue_resolution(cascade);
        }
    }

    /// Fetches what is missing for a message that storage reports at `slot`.
    pub(super) fn handle_slot(&mut self, cascade: CascadeId, message_id: MessageId, slot: Slot) {
        if self.find_unassigned(cascade, message_id).is_some() {
            return self.queue_resolution(cascade);
        }
        let tracker =
            self.submissions.get(&cascade).and_then(|submission| submission.tracker.as_ref());
        if let Some(message) = tracker.and_then(|tracker| tracker.find_pending(message_id)) {
            for (unit, lane) in message.list_missing_signers(&self.registry) {
                self.puller.fetch_result(unit, lane, message.process, slot);
            }
        }
    }

    pub(super) fn handle_resolution(
        &mut self,
        cascade: CascadeId,
        resolution: Resolution,
        now: Instant,
    ) {
        let Some(submission) =
            self.submissions.get_mut(&cascade).filter(|submission| submission.assigned.is_none())
        else {
            return;
        };
        submission.resolution = ResolutionState::Idle;
        match resolution {
            Resolution::Assigned(assigned) => {
                self.pull_budget.record_success();
                submission.record_loss(now);
                self.apply_assignment(assigned, now);
                if let Some(submission) = self.submissions.get_mut(&cascade) {
                    submission.is_pull_queued = true;
                    self.due_pulls.push_unlimited(submission.message.sender, 0, cascade);
                    self.start_watch(cascade);
                }
            }
            Resolution::Refused { signature, refusal }
                if signature == submission.message.signature =>
            {
                self.remove_submission(cascade)
                    .into_iter()
                    .for_each(|submission| submission.refuse(refusal.clone()));
            }
            Resolution::Unknown if submission.expiry_lookup == ExpiryLookup::Running => {
                submission.expiry_lookup = ExpiryLookup::Failed;
                self.queue_resolution(cascade);
            }
            Resolution::Refused { .. } | Resolution::Unknown => self.schedule_retry(cascade, now),
        }
    }

    fn schedule_retry(&mut self, cascade: CascadeId, now: Instant) {
        let Some(submission) = self.submissions.get_mut(&cascade) else { return };
        self.retries.extend(submission.retry_at.is_none().then_some(cascade));
        submission.schedule_retry(now);
        let message_id = submission.message_id;
        self.release_window(cascade.shard(), message_id);
    }

    pub(super) fn complete_submission(&mut self, cascade: CascadeId) {
        if let Some(submission) = self.remove_submission(cascade) {
            submission.complete(self.requester.progress());
        }
    }

    fn remove_submission(&mut self, cascade: CascadeId) -> Option<Box<Submission>> {
        let submission = self.submissions.remove(&cascade)?;
        if let Some(link) = self.find_link(cascade.shard()) {
            link.release_message(submission.message_id);
            link.window.record_completion();
        }
        if submission.tracker.is_some() {
            self.end_watch(cascade);
        }
        Some(submission)
    }

    fn find_unassigned(
        &mut self,
        cascade: CascadeId,
        message_id: MessageId,
    ) -> Option<&mut Submission> {
        let submission = self.submissions.get_mut(&cascade)?;
        (submission.message_id == message_id && submission.assigned.is_none()).then_some(submission)
    }
}
