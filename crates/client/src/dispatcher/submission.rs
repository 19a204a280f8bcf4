//! The state of one submitted message.

use std::time::{Duration, Instant};

use smallvec::SmallVec;
use veract_protocol::limits::MAX_TIMESTAMP_SKEW;
use veract_protocol::{ClientMessage, Error, MessageId, Refusal, Registry, Timestamp};

use super::pacing::Pacing;
use crate::cascade::CascadeTracker;
use crate::progress::SavedProgress;
use crate::stream::Subscriber;
use crate::timing::{Backoff, compute_max_upload_time};
use crate::{AssignedMessage, ClientError, Completion, EventKind};

pub(super) struct Submission {
    pub message: ClientMessage,
    pub message_id: MessageId,
    pub submitted_at: Instant,
    /// Several callers may submit the same message.
    subscribers: SmallVec<[Subscriber; 1]>,
    pub assigned: Option<AssignedMessage>,
    /// Present once a subscriber waits for settlement.
    pub tracker: Option<CascadeTracker>,
    /// The scheduler's last refusal. It is a claim until a resolution confirms it.
    pub rejection: Option<Error>,
    /// Whether the message is in a link's send queue.
    pub is_queued: bool,
    /// The copies that have left this client, and those that a scheduler has refused.
    pub sent_count: u32,
    pub rejection_count: u32,
    pub resolution: ResolutionState,
    pub expiry_lookup: ExpiryLookup,
    pub retry_at: Option<Instant>,
    /// The submission, or the last escalation.
    pub escalated_at: Instant,
    pub is_escalated: bool,
    /// The earliest time of the next pull.
    pub pull_at: Instant,
    /// Whether a pull waits for the budget. Progress cancels it.
    pub is_pull_queued: bool,
    /// The last assignment, result or change of route.
    progressed_at: Instant,
    has_lost_packets: bool,
}

/// Progress of the question to storage about this message.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum ResolutionState {
    Idle,
    /// Waits until fewer resolutions are running.
    Due,
    Running,
}

/// A stored message gets no other answer than its expiry once that has passed. So a look-up, which
/// many messages share, precedes the proof of that refusal, which each needs by itself.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum ExpiryLookup {
    NotStarted,
    Running,
    Failed,
}

impl Submission {
    pub fn new(message: ClientMessage, subscriber: &Subscriber, now: Instant) -> Self {
        Self {
            message,
            message_id: subscriber.message_id,
            submitted_at: subscriber.submitted_at,
            subscribers: SmallVec::new(),
            assigned: None,
            tracker: None,
            rejection: None,
            is_queued: false,
            sent_count: 0,
            rejection_count: 0,
            resolution: ResolutionState::Idle,
            expiry_lookup: ExpiryLookup::NotStarted,
            retry_at: None,
            escalated_at: now,
            is_escalated: false,
            pull_at: now,
            is_pull_queued: false,
            progressed_at: now,
            has_lost_packets: false,
        }
    }

    pub fn add_subscriber(
        &mut self,
        subscriber: Subscriber,
        registry: &Registry,
        progress: &SavedProgress,
    ) {
        if subscriber.completion == Completion::Settled && self.tracker.is_none() {
            self.tracker =
                Some(progress.resume_cascade(registry, self.message.target, self.message_id));
        }
        self.notify_subscriber(subscriber);
    }

    pub fn has_subscribers(&self) -> bool {
        !self.subscribers.is_empty()
    }

    pub fn set_assigned(&mut self, assigned: AssignedMessage, now: Instant) {
        (self.assigned, self.retry_at) = (Some(assigned), None);
        self.record_progress(now);
        std::mem::take(&mut self.subscribers)
            .into_iter()
            .for_each(|subscriber| self.notify_subscriber(subscriber));
    }

    pub fn record_progress(&mut self, now: Instant) {
        (self.progressed_at, self.pull_at, self.is_pull_queued) = (now, now, false);
    }

    /// Records that packets for this message went to another connection, or were never pushed.
    pub fn record_loss(&mut self, now: Instant) {
        self.has_lost_packets = true;
        self.record_progress(now);
    }

    /// Whether an assignment is missing after `assignment_timeout`, or results have stopped arriving.
    pub fn is_overdue(&self, now: Instant, assignment_timeout: Duration, pacing: &Pacing) -> bool {
        match self.assigned {
            None => now - self.submitted_at >= assignment_timeout,
            Some(_) => now - self.progressed_at >= pacing.get_stall_time(),
        }
    }

    /// Returns when the message is escalated next. A further copy would share a slow uplink with one
    /// in transmission. The scheduler may be the slow side, so the last third of the timeout remains.
    pub fn get_escalation_time(&self, delay: Duration) -> Instant {
        let upload_time = compute_max_upload_time(self.message.body.payload.len());
        let limits = self.subscribers.iter().map(|subscriber| subscriber.timeout / 3 * 2);
        let is_in_transmission = self.sent_count > self.rejection_count;
        let upload_time = is_in_transmission.then(|| limits.fold(upload_time, Duration::min));
        self.escalated_at + delay.max(upload_time.unwrap_or_default())
    }

    /// Returns the refusal to expect if the message has expired by `time`. A silent scheduler sends none.
    pub fn predict_expiry(&self, time: Timestamp) -> Option<Error> {
        let expires_at = self.message.expires_at;
        (expires_at.saturating_add(MAX_TIMESTAMP_SKEW) < time)
            .then_some(Error::Expired { expires_at, minimum: time })
    }

    /// Whether to ask for what is missing.
    pub fn is_pull_due(&self, now: Instant, pacing: &Pacing) -> bool {
        now >= self.pull_at.max(self.progressed_at + pacing.get_pull_delay(self.has_lost_packets))
    }

    pub fn schedule_pull(&mut self, now: Instant, pacing: &Pacing) {
        let backoff = Backoff::Overload.get_delay(now - self.progressed_at);
        (self.pull_at, self.is_pull_queued) = (now + backoff.max(pacing.step_time), false);
    }

    pub fn schedule_retry(&mut self, now: Instant) {
        let is_overloaded =
            matches!(self.rejection, Some(Error::Overloaded(_) | Error::RateLimited(_)));
        let backoff = if is_overloaded { Backoff::Overload } else { Backoff::Recovery };
        self.retry_at.get_or_insert(now + backoff.get_delay(now - self.progressed_at));
    }

    /// Removes the subscribers that were cancelled, and fails those whose timeout has passed.
    pub fn expire_subscribers(&mut self, now: Instant, routing_error: Option<&str>) {
        let has_ended = |subscriber: &Subscriber| {
            now - subscriber.submitted_at >= subscriber.timeout || subscriber.is_cancelled()
        };
        while let Some(index) = self.subscribers.iter().position(has_ended) {
            let subscriber = self.subscribers.swap_remove(index);
            let error = self.build_incomplete_error(subscriber.timeout, routing_error);
            subscriber.send_last_event(EventKind::Failed(error));
        }
    }

    /// Whether the message is assigned, and its cascade is settled or too large to follow.
    pub fn is_complete(&self) -> bool {
        let has_ended = |tracker: &CascadeTracker| {
            tracker.cascade().is_settled() || tracker.cascade().check_size().is_err()
        };
        !self.has_subscribers()
            || self.assigned.is_some() && self.tracker.as_ref().is_some_and(has_ended)
    }

    /// Sends the last event of a submission for which [`Self::is_complete`] holds.
    pub fn complete(mut self, progress: &SavedProgress) {
        if !self.has_subscribers() {
            return self.tracker.into_iter().for_each(|tracker| progress.save_cascade(tracker));
        }
        let Some((assigned, tracker)) = self.assigned.as_ref().zip(self.tracker.as_ref()) else {
            return;
        };
        if let Err(error) = tracker.cascade().check_root(assigned.entry()) {
            return self.fail(ClientError::InvalidAnswer(error));
        }
        match self.tracker.take_if(|tracker| tracker.cascade().is_settled()) {
            Some(tracker) => self.send_last_event(EventKind::Settled(tracker.into_cascade())),
            None => {
                let error = self.build_incomplete_error(self.submitted_at.elapsed(), None);
                self.fail(error);
            }
        }
    }

    /// Fails with `refusal`, which is no verdict while a copy in flight can outlast its cause.
    pub fn refuse(self, refusal: Refusal) {
        let error = match refusal {
            Refusal::Temporary(error) if self.sent_count > self.rejection_count => {
                ClientError::OutcomeUnknown {
                    message: None,
                    message_id: self.message_id,
                    cause: format!(
                        "{error}; an unanswered copy takes a slot if that changes before it expires"
                    ),
                }
            }
            Refusal::Temporary(error) | Refusal::Permanent(error) => ClientError::Rejected(error),
        };
        self.fail(error);
    }

    fn fail(self, error: ClientError) {
        self.send_last_event(EventKind::Failed(error));
    }

    fn send_last_event(self, kind: EventKind) {
        let kinds = std::iter::repeat_n(kind, self.subscribers.len());
        self.subscribers
            .into_iter()
            .zip(kinds)
            .for_each(|(subscriber, kind)| subscriber.send_last_event(kind));
    }

    /// Tells `subscriber` of any assignment, and keeps it if it waits for more.
    fn notify_subscriber(&mut self, subscriber: Subscriber) {
        if let Some(kind) = self.assigned.clone().map(EventKind::Assigned) {
            match subscriber.completion {
                Completion::Assigned => return subscriber.send_last_event(kind),
                Completion::Settled => subscriber.send_event(kind),
            }
        }
        self.subscribers.push(subscriber);
    }

    fn build_incomplete_error(
        &self,
        elapsed: Duration,
        routing_error: Option<&str>,
    ) -> ClientError {
        let message_id = self.message_id;
        if let Some((assigned, tracker)) = self.assigned.as_ref().zip(self.tracker.as_ref()) {
            return ClientError::Unsettled {
                message: None,
                message_id,
                slot: assigned.slot(),
                cause: tracker.cascade().describe_pending(elapsed),
            };
        }
        let detail = match (routing_error, &self.rejection) {
            (Some(error), _) => error.to_owned(),
            // The scheduler also counts its uncertified proposals, whose slots can be bound again.
            (None, Some(Error::DuplicateMessage { .. })) => {
                "the scheduler claims to have proposed the message, but no certificate was found"
                    .to_owned()
            }
            (None, Some(rejection)) => format!("the scheduler's last answer was: {rejection}"),
            (None, None) => "the scheduler did not respond".to_owned(),
        };
        ClientError::OutcomeUnknown {
            message: None,
            message_id,
            cause: format!("no assignment within {elapsed:?}; {detail}"),
        }
    }
}
