//! The periodic scan for timeouts, retries, escalations and overdue results.

use std::time::{Duration, Instant};

use veract_protocol::CascadeId;
use veract_protocol::limits::{MAX_ESCALATION_BATCH_ITEMS, TARGET_BATCH_BYTES};

use super::Dispatcher;
use super::events::MAX_RESOLUTIONS;
use super::submission::ResolutionState;

const MIN_SCAN_INTERVAL: Duration = Duration::from_millis(5);
/// Lengthens the interval with the backlog, so that scans take a constant share of the time.
const SCAN_INTERVAL_PER_SUBMISSION: Duration = Duration::from_micros(4);
/// One ignored message suffices to replace a scheduler, so a lane escalates few, and seldom. An
/// escalation exceeds this number only by messages that were in no earlier one.
pub(super) const MAX_ESCALATED_MESSAGES: usize = 16;
/// The submission table keeps at least this capacity after a burst.
const RETAINED_CAPACITY: usize = 1_024;

impl Dispatcher {
    pub(super) fn scan_submissions(&mut self, now: Instant) {
        let [mut completed, mut retried, mut unresolved, mut pulled] = [const { Vec::new() }; 4];
        let (mut ignored, mut has_overdue) = (Vec::new(), false);
        self.update_step_time();
        let (pacing, replica_count) = (self.pacing, self.registry.get_replicas(self.lane).len());
        let (poll_interval, escalation_delay) =
            (pacing.get_poll_interval(replica_count), pacing.get_escalation_delay());

        for (cascade, submission) in &mut self.submissions {
            let item = (submission.submitted_at, *cascade);
            submission.expire_subscribers(now, self.routing_error.as_deref());
            if submission.is_complete() {
                completed.push(item);
                continue;
            }
            has_overdue |= submission.is_overdue(now, poll_interval, &pacing);
            // A refused message is looked up only once its escalation may have stored it.
            if submission.is_pull_due(now, &pacing)
                && submission.sent_count > 0
                && (submission.retry_at.is_none()
                    || now - submission.submitted_at >= escalation_delay)
            {
                pulled.push((submission.pull_at, *cascade));
            }
            if submission.assigned.is_none() {
                retried
                    .extend(submission.retry_at.take_if(|retry_at| now >= *retry_at).map(|_| item));
                unresolved.extend((submission.resolution == ResolutionState::Due).then_some(item));

                let is_ignored = now
                    >= (submission.escalated_at + escalation_delay).max(self.next_escalation_at)
                    && submission.resolution == ResolutionState::Idle;
                ignored.extend(is_ignored.then_some((submission.escalated_at, *cascade)));
            }
        }
        completed.into_iter().for_each(|(_, cascade)| self.complete_submission(cascade));
        select_earliest(retried, usize::MAX).for_each(|cascade| self.queue_message(cascade));
        self.pull_overdue(pulled, now);
        select_earliest(unresolved, MAX_RESOLUTIONS)
            .for_each(|cascade| self.start_resolution(cascade));
        self.escalate_messages(select_earliest(ignored, self.escalation_limit), now);
        if has_overdue {
            self.poll_status(poll_interval, now);
        }
        self.links.values_mut().for_each(|link| link.end_watches(&self.submissions));
        self.submissions.shrink_to(RETAINED_CAPACITY.max(4 * self.submissions.len()));
        self.next_scan_at = now
            + MIN_SCAN_INTERVAL.max(SCAN_INTERVAL_PER_SUBMISSION * self.submissions.len() as u32);
    }

    /// Follows the most distant of the lane's leader and the connected schedulers.
    fn update_step_time(&mut self) {
        let leader = self.requester.get_cached_leader(self.lane);
        let get_step_time = |node| self.requester.peers().get_estimator(node).get_step_time();
        let step_times = self.links.keys().map(|scheduler| get_step_time(Some(*scheduler)));
        self.pacing.step_time = step_times.fold(get_step_time(leader), Duration::max);
    }

    /// Asks storage about as many of the `overdue` submissions as the budget allows.
    fn pull_overdue(&mut self, overdue: Vec<(Instant, CascadeId)>, now: Instant) {
        let count = self.pull_budget.take_tokens(now, overdue.len());
        for cascade in select_earliest(overdue, count) {
            if let Some(submission) = self.submissions.get_mut(&cascade) {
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
                self.start_resolution(cascade);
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
