//! A dispatcher's connection to one scheduler.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use tokio::sync::mpsc;
use tokio::task::AbortHandle;
use veract_packets::{Envelope, Packet};
use veract_protocol::limits::{MAX_BATCH_ITEMS, TARGET_BATCH_BYTES};
use veract_protocol::{CascadeId, Error, LaneId, NodeId, decode};
use veract_transport::FrameSender;

use super::Input;
use super::congestion::SendWindow;
use super::submission::Submission;
use super::verification::{Content, Unverified};
use crate::Requester;
use crate::request::encode_frame;

/// Messages stay in the link's queue while the connection holds this much.
const MAX_QUEUED_BYTES: usize = 8 << 20;
/// Packets are spaced by the time that one scheduler thread needs for their signatures. At higher
/// rates they therefore grow until the scheduler verifies each on several threads.
const VERIFICATION_TIME: Duration = Duration::from_micros(25);
const MAX_SUBMIT_INTERVAL: Duration = Duration::from_millis(3);
/// The scheduler checks one packet of a connection at a time, before it assigns any of its messages.
/// A smaller packet would keep too few of its threads busy during a backlog.
const MAX_MESSAGES_PER_PACKET: usize = 1_024;
/// Keys below their share may exceed the window by one part in this many.
const RESERVE_DIVISOR: usize = 8;
/// A message with a slot leaves the window this long after it was sent. The policy can hold its cascade
/// for any time, and a gateway's other users need the window.
const SETTLEMENT_TIMEOUT: Duration = Duration::from_secs(2);

type Submissions = HashMap<CascadeId, Box<Submission>>;

pub(super) struct Link {
    lane: LaneId,
    /// `None` while connecting.
    pub sender: Option<FrameSender>,
    /// Messages to submit, oldest first.
    pub queue: VecDeque<CascadeId>,
    pub new_watches: Vec<CascadeId>,
    pub finished_watches: Vec<CascadeId>,
    /// Sent messages, from the oldest that awaits its answer, each with the time of sending.
    unanswered: VecDeque<(CascadeId, Instant)>,
    pub window: SendWindow,
    /// The number of messages at the front of `queue` that may pass a full window.
    priority_count: usize,
    next_submit_at: Instant,
    task: AbortHandle,
}

impl Link {
    /// Connects after `delay`. `inputs` gets `Connected` and pushed packets, and at last `Disconnected`.
    pub fn open(
        requester: Requester,
        lane: LaneId,
        scheduler: NodeId,
        inputs: mpsc::Sender<Input>,
        delay: Duration,
    ) -> Self {
        let task = tokio::spawn(async move {
            if !delay.is_zero() {
                tokio::time::sleep(delay).await;
            }
            let Err(error) = read_packets(&requester, scheduler, &inputs).await;
            // This fails only if the dispatcher has ended.
            let _ = inputs.send(Input::Disconnected(scheduler, error)).await;
        });
        let (queue, new_watches, finished_watches) = Default::default();
        Self {
            lane,
            sender: None,
            queue,
            new_watches,
            finished_watches,
            unanswered: VecDeque::new(),
            window: SendWindow::new(Instant::now()),
            priority_count: 0,
            next_submit_at: Instant::now(),
            task: task.abort_handle(),
        }
    }

    pub fn has_backlog(&self) -> bool {
        self.sender.is_some() && !self.queue.is_empty()
    }

    /// Slows down after the scheduler has refused a message for lack of capacity or of a grant.
    pub fn record_refusal(&mut self, now: Instant, step_time: Duration) {
        self.window.record_refusal(now, step_time, self.unanswered.len());
    }

    pub fn has_finished_watches(&self) -> bool {
        !self.finished_watches.is_empty()
    }

    /// Sends the new watches, and as many queued messages as the connection accepts.
    pub fn flush(&mut self, submissions: &mut Submissions, step_time: Duration) {
        let Some(sender) = self.sender.clone() else { return };
        for cascades in std::mem::take(&mut self.new_watches).chunks(MAX_BATCH_ITEMS) {
            self.enqueue_packet(Packet::Watch(cascades.to_vec()));
        }
        while self
            .unanswered
            .pop_front_if(|(cascade, _)| is_answered(submissions, cascade))
            .is_some()
        {}
        let (now, queued_count) = (Instant::now(), self.queue.len());
        let window_size = self.window.update_size(now, step_time);
        while now >= self.next_submit_at
            && sender.get_queued_bytes() < MAX_QUEUED_BYTES
            && let Some(packet) = self.build_submit_packet(submissions, window_size, now)
        {
            self.enqueue_packet(packet);
        }
        let verification_time = VERIFICATION_TIME * (queued_count - self.queue.len()) as u32;
        self.next_submit_at =
            self.next_submit_at.max(now + verification_time.min(MAX_SUBMIT_INTERVAL));
        sender.flush();
    }

    /// Ends the finished watches, except those of messages that were submitted again.
    pub fn end_watches(&mut self, submissions: &Submissions) {
        // One long cascade at the front must not keep completed ones in the window.
        let now = Instant::now();
        self.unanswered.retain(|(cascade, sent_at)| {
            !is_answered(submissions, cascade)
                && (now < *sent_at + SETTLEMENT_TIMEOUT || submissions[cascade].assigned.is_none())
        });
        self.promote_light_senders(submissions);
        let mut finished = std::mem::take(&mut self.finished_watches);
        finished.retain(|cascade| {
            submissions.get(cascade).is_none_or(|submission| submission.tracker.is_none())
        });
        finished
            .chunks(MAX_BATCH_ITEMS)
            .for_each(|cascades| self.enqueue_packet(Packet::Unwatch(cascades.to_vec())));
    }

    /// Lets the keys below an equal share of a full window pass it, because a gateway's users share
    /// its links. Each key's messages keep their order.
    fn promote_light_senders(&mut self, submissions: &Submissions) {
        self.priority_count = 0;
        let (size, sent_count) = (self.window.size(), self.unanswered.len());
        if self.queue.is_empty() || sent_count < size {
            return;
        }
        let find_sender = |cascade: &CascadeId| Some(submissions.get(cascade)?.message.sender);
        let mut counts = HashMap::<_, usize>::default();
        for sender in self.unanswered.iter().filter_map(|(cascade, _)| find_sender(cascade)) {
            *counts.entry(sender).or_default() += 1;
        }
        let share = (size / (counts.len() + 1)).max(1);
        let capacity = (size + size / RESERVE_DIVISOR).saturating_sub(sent_count);
        let mut promoted = Vec::new();
        self.queue.retain(|cascade| {
            let sender = (promoted.len() < capacity).then(|| find_sender(cascade)).flatten();
            let count = sender.map(|sender| counts.entry(sender).or_default());
            let Some(count) = count.filter(|count| **count < share) else { return true };
            *count += 1;
            promoted.push(*cascade);
            false
        });
        self.priority_count = promoted.len();
        promoted.into_iter().rev().for_each(|cascade| self.queue.push_front(cascade));
    }

    /// Takes the next run of unassigned messages that agree on `watch`.
    fn build_submit_packet(
        &mut self,
        submissions: &mut Submissions,
        window_size: usize,
        now: Instant,
    ) -> Option<Packet> {
        let (mut messages, mut byte_count, mut watch) = (Vec::new(), 0, None);
        while messages.len() < MAX_MESSAGES_PER_PACKET
            && byte_count < TARGET_BATCH_BYTES
            && (self.unanswered.len() < window_size || self.priority_count > 0)
            && let Some(cascade) = self.queue.front()
        {
            if let Some(submission) =
                submissions.get_mut(cascade).filter(|submission| submission.assigned.is_none())
            {
                let is_watched = submission.tracker.is_some();
                if *watch.get_or_insert(is_watched) != is_watched {
                    break;
                }
                submission.is_queued = false;
                submission.sent_count += 1;
                self.unanswered.push_back((*cascade, now));
                byte_count += submission.message.body.payload.len();
                messages.push(submission.message.clone());
            }
            self.queue.pop_front();
            self.priority_count = self.priority_count.saturating_sub(1);
        }
        Some(Packet::Submit { messages, watch: watch? })
    }

    fn enqueue_packet(&self, packet: Packet) {
        if let Some(sender) = &self.sender {
            // A failure closes the connection, which the reading task reports.
            let _ = sender.enqueue(encode_frame(self.lane, packet));
        }
    }
}

/// Whether a sent message has completed, or is about to be sent again.
fn is_answered(submissions: &Submissions, cascade: &CascadeId) -> bool {
    submissions
        .get(cascade)
        .is_none_or(|submission| submission.is_queued || submission.retry_at.is_some())
}

impl Drop for Link {
    fn drop(&mut self) {
        self.task.abort();
    }
}

async fn read_packets(
    requester: &Requester,
    scheduler: NodeId,
    inputs: &mpsc::Sender<Input>,
) -> Result<Infallible, Error> {
    let (sender, mut receiver) =
        requester.peers().dial_node(&requester.registry(), scheduler).await?;
    let mut input = Some(Input::Connected(scheduler, sender));
    loop {
        if let Some(input) = input {
            inputs.send(input).await.map_err(|error| Error::Unavailable(error.to_string()))?;
        }
        let frame =
            receiver.receive().await.map_err(|error| Error::Unavailable(error.to_string()))?;
        let reserve_memory = |content| {
            let reservation = requester.push_budget().reserve_bytes(frame.len()).ok()?;
            Some(Input::Pushed(Unverified { content, reservation }))
        };
        input = match decode::<Envelope>(&frame)?.packet {
            Packet::Assigned(assignment) => reserve_memory(Content::Assignment(assignment)),
            Packet::Results(results) => reserve_memory(Content::Results(results)),
            Packet::Rejected(rejections) if frame.len() <= TARGET_BATCH_BYTES => {
                Some(Input::Rejected(scheduler, rejections))
            }
            _ => None,
        };
    }
}
