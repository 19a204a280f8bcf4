//! Which scheduler holds each shard, and what is sent again when that changes.

use std::time::{Duration, Instant};

use veract_packets::LaneStatus;
use veract_protocol::limits::MAX_TIMESTAMP_SKEW;
use veract_protocol::{CascadeId, Error, MessageId, NodeId, ShardId};
use veract_transport::FrameSender;

use super::congestion::SendWindow;
use super::link::Link;
use super::{Dispatcher, Input};
use crate::Result;

/// Time between status polls while messages are in flight and none is overdue.
const SLOW_POLL_INTERVAL: Duration = Duration::from_millis(500);

impl Dispatcher {
    /// Keeps the holders current. Until that of `shard` is known, it connects to the likely one.
    pub(super) fn prepare_route(&mut self, shard: ShardId, now: Instant) {
        if self.polled_at.is_none()
            && let Some(home) = self.registry.get_home(shard)
        {
            self.connect_scheduler(home, Duration::ZERO);
        }
        self.poll_status(SLOW_POLL_INTERVAL, now);
    }

    /// Asks a replica for the holders, unless the last poll started within `interval`.
    pub(super) fn poll_status(&mut self, interval: Duration, now: Instant) {
        if self.is_polling || self.polled_at.is_some_and(|polled_at| now - polled_at < interval) {
            return;
        }
        // If messages wait and the lane seems to stand still, its presumed leader may be cut off or behind.
        let is_stale = self.certified_time + MAX_TIMESTAMP_SKEW < self.requester.get_network_time();
        let avoids_leader =
            self.polled_at.replace(now).is_some() && is_stale && !self.submissions.is_empty();
        self.is_polling = true;
        let (requester, lane) = (self.requester.with_lookup_timeout(1), self.lane);
        self.requests.spawn(async move {
            Some(Input::Status(requester.poll_lane_status(lane, avoids_leader).await))
        });
    }

    pub(super) fn handle_status(&mut self, status: Result<LaneStatus>, now: Instant) {
        self.is_polling = false;
        self.routing_error = status
            .as_ref()
            .err()
            .map(|error| format!("lane {} has no reachable leader: {error}", self.lane));
        let Some(status) =
            status.ok().filter(|status| status.certified_time >= self.certified_time)
        else {
            return;
        };
        self.certified_time = status.certified_time;
        let (mut changed, mut renewed) = (Vec::new(), Vec::new());
        let shards = self.registry.parameters().get_shards(self.lane);
        for ((shard, known), reported) in shards.zip(&mut self.holders).zip(status.holders) {
            let Some(reported) = reported else { continue };
            match known.replace(reported) {
                Some(previous) if previous == reported => {}
                Some(previous) if previous.scheduler == reported.scheduler => renewed.push(shard),
                _ => changed.push(shard),
            }
        }
        self.resend_shards(&renewed, false, now);
        self.resend_shards(&changed, true, now);
    }

    pub(super) fn handle_connected(
        &mut self,
        scheduler: NodeId,
        sender: FrameSender,
        now: Instant,
    ) {
        let Some(link) = self.links.get_mut(&scheduler) else { return };
        link.sender = Some(sender);
        let shards = self.registry.parameters().get_shards(self.lane);
        let held: Vec<_> =
            shards.filter(|shard| self.get_holder(*shard) == Some(scheduler)).collect();
        self.resend_shards(&held, true, now);
    }

    /// While a holder refuses connections, each attempt thus also asks for its successor.
    pub(super) fn handle_disconnected(&mut self, scheduler: NodeId, error: &Error, now: Instant) {
        tracing::debug!(%scheduler, %error, "scheduler connection ended");
        self.links.remove(&scheduler);
        let mut shards = self.submissions.keys().map(CascadeId::shard);
        if shards.any(|shard| self.get_holder(shard) == Some(scheduler)) {
            self.routing_error = Some(format!("scheduler {scheduler} is {error}"));
            self.connect_scheduler(scheduler, self.pacing.step_time);
            self.poll_status(self.pacing.step_time, now);
        }
    }

    /// Queues a message for its scheduler. Without a connection, it is sent when one opens.
    pub(super) fn queue_message(&mut self, cascade: CascadeId) {
        let Some(submission) = self.submissions.get(&cascade) else { return };
        let (message_id, sender) = (submission.message_id, submission.message.sender);
        if !submission.is_queued
            && let Some(link) = self.connect_holder(cascade.shard())
        {
            link.release_message(message_id);
            link.push_message(sender, cascade);
            self.submissions.entry(cascade).and_modify(|submission| submission.is_queued = true);
        }
    }

    /// Frees the window of `shard`'s holder from a message that awaits no answer from it.
    pub(super) fn release_window(&mut self, shard: ShardId, message_id: MessageId) {
        self.find_link(shard).into_iter().for_each(|link| link.release_message(message_id));
    }

    pub(super) fn start_watch(&mut self, cascade: CascadeId) {
        if let Some(link) = self.connect_holder(cascade.shard()) {
            link.new_watches.push(cascade);
        }
    }

    pub(super) fn end_watch(&mut self, cascade: CascadeId) {
        if let Some(link) = self.find_link(cascade.shard()) {
            link.finished_watches.push(cascade);
        }
    }

    pub(super) fn flush_links(&mut self) {
        self.links
            .values_mut()
            .for_each(|link| link.flush(&mut self.submissions, self.pacing.step_time));
    }

    pub(super) fn find_link(&mut self, shard: ShardId) -> Option<&mut Link> {
        self.links.get_mut(&self.get_holder(shard)?)
    }

    pub(super) fn get_holder(&self, shard: ShardId) -> Option<NodeId> {
        self.holders[self.registry.parameters().get_shard_index(shard)]
            .map(|holder| holder.scheduler)
    }

    /// Returns the open link to the holder of `shard`, and starts connecting if there is none.
    fn connect_holder(&mut self, shard: ShardId) -> Option<&mut Link> {
        self.connect_scheduler(self.get_holder(shard)?, Duration::ZERO)
    }

    fn connect_scheduler(&mut self, scheduler: NodeId, delay: Duration) -> Option<&mut Link> {
        let link = self.links.entry(scheduler).or_insert_with(|| {
            Link::open(self.requester.clone(), self.lane, scheduler, self.inputs.clone(), delay)
        });
        link.sender.is_some().then_some(link)
    }

    /// Submits the messages of the ascending `shards` again, oldest first, under a new grant or connection. Watches
    /// outlast a grant, so they are repeated only if `is_connection_new`.
    fn resend_shards(&mut self, shards: &[ShardId], is_connection_new: bool, now: Instant) {
        if shards.is_empty() {
            return;
        }
        for shard in shards {
            self.find_link(*shard).into_iter().for_each(|link| link.window = SendWindow::new(now));
        }
        let is_affected = |cascade: &CascadeId| shards.binary_search(&cascade.shard()).is_ok();
        self.links.values_mut().for_each(|link| link.remove_messages(is_affected));
        let (mut unassigned, mut watched) = (Vec::new(), Vec::new());
        for (cascade, submission) in
            self.submissions.iter_mut().filter(|(cascade, _)| is_affected(cascade))
        {
            (submission.is_queued, submission.retry_at) = (false, None);
            if submission.assigned.is_none() {
                submission.record_progress(now);
                unassigned.push((submission.submitted_at, *cascade));
            } else if is_connection_new {
                submission.record_loss(now);
                watched.push(*cascade);
            }
        }
        unassigned.sort_unstable();
        unassigned.into_iter().for_each(|(_, cascade)| self.queue_message(cascade));
        watched.into_iter().for_each(|cascade| self.start_watch(cascade));
    }
}
