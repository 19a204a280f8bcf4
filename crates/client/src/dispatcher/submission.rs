//! The state of one submitted message.

use std::time::{Duration, Instant};

use smallvec::SmallVec;
use veract_protocol::{ClientMessage, Error, MessageId, Refusal, RegistryVersion};

use crate::cascade::CascadeTracker;
use crate::stream::Subscriber;
use crate::{AssignedMessage, ClientError, Completion, EventKind};

/// Time without an assignment after which a message is escalated, and the pause between escalations.
pub(super) const ESCALATION_DELAY: Duration = Duration::from_secs(1);
/// Time without progress after which the client asks storage and the committees.
const PULL_DELAY: Duration = Duration::from_millis(150);
/// Replaces `PULL_DELAY` once pushed packets are known to be missing.
const LOSSY_PULL_DELAY: Duration = Duration::from_millis(20);
/// The two delays above are at least these multiples of the recent assignment latency.
const PULL_LATENCY_FACTOR: u32 = 16;
const LOSSY_PULL_LATENCY_FACTOR: u32 = 2;
const MIN_RETRY_DELAY: Duration = Duration::from_millis(10);
/// Upper bound of the pauses between retries and pulls, which grow with the time without progress.
const MAX_BACKOFF: Duration = Duration::from_secs(1);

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
    pub retry_at: Option<Instant>,
    pub escalate_at: Instant,
    pub pull_at: Instant,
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
            retry_at: None,
            escalate_at: now + ESCALATION_DELAY,
            pull_at: now + PULL_DELAY,
            progressed_at: now,
            has_lost_packets: false,
        }
    }

    pub fn add_subscriber(&mut self, subscriber: Subscriber, registry_version: RegistryVersion) {
        if subscriber.completion == Completion::Settled && self.tracker.is_none() {
            self.tracker =
                Some(CascadeTracker::new(self.message.target, self.message_id, registry_version));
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
        self.progressed_at = now;
        self.schedule_pull(now);
    }

    /// Records that packets for this message went to another connection, or were never pushed.
    pub fn record_loss(&mut self, now: Instant) {
        self.has_lost_packets = true;
        self.record_progress(now);
    }

    /// Whether an assignment is missing after `assignment_timeout`, or results have stopped arriving.
    pub fn is_overdue(&self, now: Instant, assignment_timeout: Duration) -> bool {
        match self.assigned {
            None => now - self.submitted_at >= assignment_timeout,
            Some(_) => now - self.progressed_at >= PULL_DELAY,
        }
    }

    /// Whether to ask for what is missing. A slow network has lost nothing and would only become
    /// slower, so the delay grows with the lane's recent `assignment_latency`.
    pub fn is_pull_due(&self, now: Instant, assignment_latency: Duration) -> bool {
        let factor =
            if self.has_lost_packets { LOSSY_PULL_LATENCY_FACTOR } else { PULL_LATENCY_FACTOR };
        now >= self.pull_at.max(self.progressed_at + assignment_latency * factor)
    }

    pub fn schedule_pull(&mut self, now: Instant) {
        let minimum = if self.has_lost_packets { LOSSY_PULL_DELAY } else { PULL_DELAY };
        self.pull_at = now + ((now - self.progressed_at) / 2).clamp(minimum, MAX_BACKOFF);
    }

    /// Schedules a resend. The jitter keeps messages that were refused together from returning together.
    pub fn schedule_retry(&mut self, now: Instant) {
        let is_overloaded = matches!(self.rejection, Some(Error::Overloaded(_)));
        let backoff = (now - self.progressed_at) / if is_overloaded { 1 } else { 8 };
        let delay =
            backoff.clamp(MIN_RETRY_DELAY, MAX_BACKOFF).mul_f32(rand::random_range(0.5..1.0));
        self.retry_at.get_or_insert(now + delay);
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
    pub fn complete(mut self) {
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
                message_id,
                slot: assigned.slot(),
                cause: tracker.cascade().describe_pending(elapsed),
            };
        }
        let detail = match (routing_error, &self.rejection) {
            (Some(error), _) => error.to_owned(),
            (None, Some(rejection)) => format!("the scheduler's last answer was: {rejection}"),
            (None, None) => "the scheduler did not respond".to_owned(),
        };
        ClientError::OutcomeUnknown {
            message_id,
            cause: format!("no assignment within {elapsed:?}; {detail}"),
        }
    }
}
