//! A dispatcher's connection to one scheduler.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use tokio::sync::mpsc;
use tokio::task::AbortHandle;
use veract_packets::{Envelope, Packet};
use veract_protocol::limits::{MAX_BATCH_ITEMS, TARGET_BATCH_BYTES};
use veract_protocol::{
    CascadeId, ClientMessage, Error, LaneId, MessageId, NodeId, PublicKey, decode,
};
use veract_transport::FrameSender;

use super::congestion::SendWindow;
use super::submission::Submission;
use super::verification::{Content, Unverified};
use super::{Input, SenderQueue};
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
    /// Messages to submit first, which may pass a full window.
    promoted: VecDeque<CascadeId>,
    /// New messages to submit, oldest first. Empty unless `backlog` is.
    arrivals: VecDeque<CascadeId>,
    /// Messages that have found the window or the connection full.
    backlog: SenderQueue,
    pub new_watches: Vec<CascadeId>,
    pub finished_watches: Vec<CascadeId>,
    /// The window's content: sent messages that await an answer, each with the time of sending.
    unanswered: HashMap<MessageId, (CascadeId, Instant)>,
    pub window: SendWindow,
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
        let (promoted, arrivals, backlog, new_watches, finished_watches) = Default::default();
        Self {
            lane,
            sender: None,
            promoted,
            arrivals,
            backlog,
            new_watches,
            finished_watches,
            unanswered: HashMap::default(),
            window: SendWindow::new(Instant::now()),
            next_submit_at: Instant::now(),
            task: task.abort_handle(),
        }
    }

    pub fn has_backlog(&self) -> bool {
        self.sender.is_some()
            && !(self.promoted.is_empty() && self.arrivals.is_empty() && self.backlog.is_empty())
    }

    pub fn push_message(&mut self, sender: PublicKey, cascade: CascadeId) {
        match self.backlog.is_empty() {
            true => self.arrivals.push_back(cascade),
            false => self.backlog.push_unlimited(sender, 0, cascade),
        }
    }

    /// Takes messages out of the queues and the window.
    pub fn remove_messages(&mut self, is_removed: impl Fn(&CascadeId) -> bool) {
        self.promoted.retain(|cascade| !is_removed(cascade));
        self.arrivals.retain(|cascade| !is_removed(cascade));
        let mut backlog = std::mem::take(&mut self.backlog);
        while let Some((sender, cascade)) = backlog.pop_eligible(|_, _| true) {
            if !is_removed(&cascade) {
                self.backlog.push_unlimited(sender, 0, cascade);
            }
        }
        self.unanswered.retain(|_, (cascade, _)| !is_removed(cascade));
    }

    pub fn release_message(&mut self, message_id: MessageId) {
        self.unanswered.remove(&message_id);
    }

    pub fn find_sent(&self, message_id: MessageId) -> Option<CascadeId> {
        self.unanswered.get(&message_id).map(|(cascade, _)| *cascade)
    }

    pub fn list_sent(&self) -> impl ExactSizeIterator<Item = CascadeId> {
        self.unanswered.values().map(|(cascade, _)| *cascade)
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
        let now = Instant::now();
        if now >= self.next_submit_at {
            let (window_size, mut sent_count) = (self.window.update_size(now, step_time), 0);
            while sender.get_queued_bytes() < MAX_QUEUED_BYTES
                && let batches = self.take_messages(submissions, window_size, now)
                && !batches.iter().all(Vec::is_empty)
            {
                for (messages, watch) in batches.into_iter().zip([false, true]) {
                    if !messages.is_empty() {
                        sent_count += messages.len() as u32;
                        self.enqueue_packet(Packet::Submit { messages, watch });
                    }
                }
            }
            self.next_submit_at = now + (VERIFICATION_TIME * sent_count).min(MAX_SUBMIT_INTERVAL);
            for cascade in self.arrivals.drain(..) {
                if let Some(submission) = submissions.get(&cascade) {
                    self.backlog.push_unlimited(submission.message.sender, 0, cascade);
                }
            }
        }
        sender.flush();
    }

    /// Ends the finished watches, except those of messages that were submitted again.
    pub fn end_watches(&mut self, submissions: &Submissions) {
        let now = Instant::now();
        self.unanswered.retain(|_, (cascade, sent_at)| {
            now < *sent_at + SETTLEMENT_TIMEOUT
                || submissions.get(cascade).is_some_and(|submission| submission.assigned.is_none())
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
        let (size, sent_count) = (self.window.size(), self.unanswered.len());
        if self.backlog.is_empty() || !self.promoted.is_empty() || sent_count < size {
            return;
        }
        let mut counts = HashMap::<_, usize>::default();
        for submission in self.list_sent().filter_map(|cascade| submissions.get(&cascade)) {
            *counts.entry(submission.message.sender).or_default() += 1;
        }
        let share = (size / (counts.len() + 1)).max(1);
        let capacity = (size + size / RESERVE_DIVISOR).saturating_sub(sent_count);
        while self.promoted.len() < capacity
            && let Some((sender, cascade)) =
                self.backlog.pop_eligible(|sender, _| counts.get(&sender) < Some(&share))
        {
            *counts.entry(sender).or_default() += 1;
            self.promoted.push_back(cascade);
        }
    }

    fn pop_message(&mut self, window_size: usize) -> Option<CascadeId> {
        if !self.promoted.is_empty() || self.unanswered.len() >= window_size {
            return self.promoted.pop_front();
        }
        self.arrivals.pop_front().or_else(|| self.backlog.pop())
    }

    /// Takes up to a packet of unassigned messages, and returns the unwatched and the watched ones.
    fn take_messages(
        &mut self,
        submissions: &mut Submissions,
        window_size: usize,
        now: Instant,
    ) -> [Vec<ClientMessage>; 2] {
        let (mut batches, mut byte_count) = ([Vec::new(), Vec::new()], 0);
        while batches[0].len() + batches[1].len() < MAX_MESSAGES_PER_PACKET
            && byte_count < TARGET_BATCH_BYTES
            && let Some(cascade) = self.pop_message(window_size)
        {
            let Some(submission) =
                submissions.get_mut(&cascade).filter(|submission| submission.assigned.is_none())
            else {
                continue;
            };
            submission.is_queued = false;
            submission.sent_count += 1;
            self.unanswered.insert(submission.message_id, (cascade, now));
            byte_count += submission.message.body.payload.len();
            batches[usize::from(submission.tracker.is_some())].push(submission.message.clone());
        }
        batches
    }

    fn enqueue_packet(&self, packet: Packet) {
        if let Some(sender) = &self.sender {
            // A failure closes the connection, which the reading task reports.
            let _ = sender.enqueue(encode_frame(self.lane, packet));
        }
    }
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
