//! The periodic scan for timeouts, retries, escalations and overdue results.

use std::time::{Duration, Instant};

use veract_protocol::CascadeId;
use veract_protocol::limits::{MAX_ESCALATION_BATCH_ITEMS, TARGET_BATCH_BYTES};

use super::Dispatcher;
use super::link::Link;
use super::submission::{ResolutionState, Submission};

const MIN_SCAN_INTERVAL: Duration = Duration::from_millis(5);
/// Lengthens the interval with the visited submissions, so that scans take a constant share of the time.
const SCAN_INTERVAL_PER_SUBMISSION: Duration = Duration::from_micros(4);
/// Visiting a message of a window needs look-ups, and costs this many visits of a full scan.
const WINDOW_VISIT_COST: usize = 4;
/// One ignored message suffices to replace a scheduler, so a lane escalates few, and seldom. An
/// escalation exceeds this number only by messages that were in no earlier one.
pub(super) const MAX_ESCALATED_MESSAGES: usize = 16;
/// The submission table keeps at least this capacity after a burst.
const RETAINED_CAPACITY: usize = 1_024;

impl Dispatcher {
    /// Visits the messages in the windows, and less often all. So no backlog slows those in flight.
    pub(super) fn scan_submissions(&mut self, now: Instant) {
        let [mut completed, mut pulled, mut ignored] = [const { Vec::new() }; 3];
        let (is_full_scan, mut has_overdue) = (now >= self.next_full_scan_at, false);
        self.update_step_time();
        let (pacing, replica_count) = (self.pacing, self.registry.get_replicas(self.lane).len());
        let (poll_interval, escalation_delay) =
            (pacing.get_poll_interval(replica_count), pacing.get_escalation_delay());

        let mut visit_submission = |cascade: CascadeId, submission: &mut Submission| {
            submission.expire_subscribers(now, self.routing_error.as_deref());
            if submission.is_complete() {
                return completed.push((submission.submitted_at, cascade));
            }
            has_overdue |= submission.is_overdue(now, poll_interval, &pacing);
            let is_resolving =
                submission.assigned.is_none() && submission.resolution != ResolutionState::Idle;
            // A refused message is looked up only once its escalation may have stored it.
            if submission.is_pull_due(now, &pacing)
                && !submission.is_pull_queued
                && !is_resolving
                && submission.sent_count > 0
                && (submission.retry_at.is_none()
                    || now - submission.submitted_at >= escalation_delay)
            {
                pulled.push((submission.pull_at, cascade));
            }
            // The message that a scheduler ignores may be outside its window.
            if is_full_scan
                && submission.assigned.is_none()
                && !is_resolving
                && now
                    >= submission.get_escalation_time(escalation_delay).max(self.next_escalation_at)
            {
                ignored.push((submission.escalated_at, cascade));
            }
        };
        if is_full_scan {
            (self.submissions.iter_mut())
                .for_each(|(cascade, submission)| visit_submission(*cascade, submission));
        } else {
            for cascade in self.links.values().flat_map(Link::list_sent) {
                if let Some(submission) = self.submissions.get_mut(&cascade) {
                    visit_submission(cascade, submission);
                }
            }
        }
        completed.into_iter().for_each(|(_, cascade)| self.complete_submission(cascade));
        self.retry_messages(now);
        for cascade in select_earliest(pulled, usize::MAX) {
            if let Some(submission) = self.submissions.get_mut(&cascade) {
                submission.is_pull_queued = true;
                self.due_pulls.push_unlimited(submission.message.sender, 0, cascade);
            }
        }
        self.escalate_messages(select_earliest(ignored, self.escalation_limit), now);
        if has_overdue {
            self.poll_status(poll_interval, now);
        }
        self.links.values_mut().for_each(|link| link.end_watches(&self.submissions));
        let finished_at = Instant::now();
        if is_full_scan {
            self.submissions.shrink_to(RETAINED_CAPACITY.max(4 * self.submissions.len()));
            self.next_full_scan_at = finished_at + get_scan_interval(self.submissions.len());
        }
        let sent_count: usize = self.links.values().map(|link| link.list_sent().len()).sum();
        let interval = get_scan_interval(WINDOW_VISIT_COST * (sent_count + self.retries.len()));
        self.next_scan_at = self.next_full_scan_at.min(finished_at + interval);
    }

    /// Queues the refused messages whose backoff has passed, oldest first.
    fn retry_messages(&mut self, now: Instant) {
        let mut due = Vec::new();
        self.retries.retain(|cascade| {
            let Some(submission) = self.submissions.get_mut(cascade) else { return false };
            if submission.retry_at.take_if(|retry_at| now >= *retry_at).is_some() {
                due.push((submission.submitted_at, *cascade));
            }
            submission.retry_at.is_some()
        });
        select_earliest(due, usize::MAX).for_each(|cascade| self.queue_message(cascade));
    }

    /// Follows the most distant of the lane's leader and the connected schedulers.
    fn update_step_time(&mut self) {
        let leader = self.requester.get_cached_leader(self.lane);
        let get_step_time = |node| self.requester.peers().get_estimator(node).get_step_time();
        let step_times = self.links.keys().map(|scheduler| get_step_time(Some(*scheduler)));
        self.pacing.step_time = step_times.fold(get_step_time(leader), Duration::max);
    }

    /// Asks storage about as many of the overdue submissions as the budget allows.
    pub(super) fn start_pulls(&mut self, now: Instant) {
        while !self.due_pulls.is_empty()
            && self.pull_budget.count_tokens(now) > 0
            && self.puller.has_capacity(self.lane)
            && let Some(cascade) = self.due_pulls.pop()
        {
            if let Some(submission) = self.submissions.get_mut(&cascade)
                && submission.is_pull_queued
            {
                self.pull_budget.take_token();
                submission.schedule_pull(now, &self.pacing);
                self.puller.locate_pending(cascade, submission);
            }
        }
    }

    /// Sends the first of `cascades` to the lane leader, and again to their scheduler.
    fn escalate_messages(&mut self, cascades: impl Iterator<Item = CascadeId>, now: Instant) {
        let (mut messages, mut byte_count) = (Vec::new(), 0);
        let network_time = self.requester.get_network_time();
        for (index, cascade) in cascades.enumerate() {
            let Some(submission) =
                self.submissions.get_mut(&cascade).filter(|_| byte_count < TARGET_BATCH_BYTES)
            else {
                break;
            };
            let is_additional = index >= MAX_ESCALATED_MESSAGES;
            if is_additional && submission.is_escalated {
                continue;
            }
            (submission.escalated_at, submission.is_escalated) = (now, true);
            submission.sent_count += 1;
            byte_count += submission.message.body.payload.len();
            messages.push((submission.submitted_at, submission.message.clone()));
            let is_expired = submission.predict_expiry(network_time).is_some();
            // The leader's copy starts no watch, and this client's copy may wait for the window.
            if submission.tracker.is_some() {
                self.start_watch(cascade);
            }
            if is_expired {
                self.queue_resolution(cascade);
            }
            if !is_additional {
                self.queue_message(cascade);
            }
        }
        if !messages.is_empty() {
            self.escalation_limit = (2 * self.escalation_limit).min(MAX_ESCALATION_BATCH_ITEMS);
            // The leader tracks only the first few admissible ones.
            messages.sort_by_key(|(submitted_at, _)| *submitted_at);
            let messages = messages.into_iter().map(|(_, message)| message).collect();
            let is_connected = self.links.values().all(|link| link.sender.is_some());
            self.next_escalation_at = now + self.pacing.get_escalation_interval(is_connected);
            let (requester, lane) = (self.requester.with_lookup_timeout(3), self.lane);
            self.requests.spawn(async move {
                requester.escalate_messages(lane, messages).await;
                None
            });
        }
    }
}

fn get_scan_interval(submission_count: usize) -> Duration {
    MIN_SCAN_INTERVAL.max(SCAN_INTERVAL_PER_SUBMISSION * submission_count as u32)
}

/// Returns up to `count` of `items` in the order of their times.
fn select_earliest(
    mut items: Vec<(Instant, CascadeId)>,
    count: usize,
) -> impl Iterator<Item = CascadeId> {
    if count < items.len() {
        items.select_nth_unstable(count);
        items.truncate(count);
    }
    items.sort_unstable();
    items.into_iter().map(|(_, cascade)| cascade)
}
