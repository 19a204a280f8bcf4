//! One task per lane that drives submitted messages to assignment and settlement.
//!
//! The task owns all state. It drains its inputs and then sends, so batches grow with load. It never
//! waits for the network: connections, polls and look-ups are other tasks that report as [`Input`].

mod congestion;
mod events;
mod link;
mod pacing;
mod pull;
mod resolution;
mod resolver;
mod routing;
mod submission;
mod timers;
mod verification;

use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use veract_packets::{Holder, LaneStatus};
use veract_protocol::{
    CascadeId, ClientMessage, Error, LaneId, MessageId, NodeId, PublicKey, Registry, ShardId, Slot,
    Timestamp,
};
use veract_state_machine::FairQueue;
use veract_transport::FrameSender;

use self::congestion::PullBudget;
use self::link::Link;
use self::pacing::Pacing;
use self::pull::Puller;
use self::resolution::Resolution;
use self::resolver::Resolver;
use self::submission::Submission;
use self::verification::{Unverified, Verified};
use crate::attestation::ResultBatch;
use crate::stream::Subscriber;
use crate::{DEFAULT_TIMEOUT, Requester, Result};

/// Inputs that may wait for the task. A full queue stops the connections from reading.
const INPUT_CAPACITY: usize = 1_024;
/// Verification tasks of one lane. At this count the dispatcher takes no further input.
const MAX_VERIFICATION_TASKS: usize = 8;
/// Pause before a backlog is offered to a full connection again.
const BACKLOG_DELAY: Duration = Duration::from_millis(1);

type Command = (ClientMessage, Subscriber);
/// Signing keys take turns, because a gateway's users share its dispatchers.
type SenderQueue = FairQueue<CascadeId, PublicKey>;

enum Input {
    /// A message to this shard is about to follow.
    Expected(ShardId),
    Connected(NodeId, FrameSender),
    Disconnected(NodeId, Error),
    Pushed(Unverified),
    Rejected(NodeId, Vec<(MessageId, Error)>),
    Status(Result<LaneStatus>),
    /// Slots that storage reports for overdue messages.
    Located(Vec<(CascadeId, MessageId, Slot)>),
    Resolved(Vec<(CascadeId, Resolution)>),
    Pulled(Arc<ResultBatch>),
}

/// The task ends when this is dropped and its messages have completed.
pub(crate) struct DispatcherHandle {
    /// The capacity of each stream bounds this queue.
    commands: mpsc::UnboundedSender<Command>,
    inputs: mpsc::Sender<Input>,
}

impl DispatcherHandle {
    pub fn start(requester: &Requester, lane: LaneId) -> Self {
        let (commands, command_receiver) = mpsc::unbounded_channel();
        let (inputs, input_receiver) = mpsc::channel(INPUT_CAPACITY);
        let dispatcher =
            Dispatcher::new(requester.with_timeout(DEFAULT_TIMEOUT), lane, inputs.clone());
        tokio::spawn(dispatcher.run(command_receiver, input_receiver));
        Self { commands, inputs }
    }

    /// Starts to find and connect to the holder of `shard`.
    pub fn prepare_shard(&self, shard: ShardId) {
        // A dispatcher with a full queue is at work already.
        let _ = self.inputs.try_send(Input::Expected(shard));
    }

    pub fn submit(&self, message: ClientMessage, subscriber: Subscriber) {
        // This fails only after the runtime has shut down, which also ends the event stream.
        let _ = self.commands.send((message, subscriber));
    }
}

struct Dispatcher {
    requester: Requester,
    registry: Arc<Registry>,
    lane: LaneId,
    inputs: mpsc::Sender<Input>,
    submissions: HashMap<CascadeId, Box<Submission>>,
    /// Indexed by `Parameters::get_shard_index`.
    holders: Vec<Option<Holder>>,
    /// The time of the block from which `holders` come. An earlier status is ignored.
    certified_time: Timestamp,
    links: HashMap<NodeId, Link>,
    /// Why messages could not be routed, for the error of one that times out.
    routing_error: Option<String>,
    puller: Puller,
    pull_budget: PullBudget,
    /// Submissions that wait for the budget. One counts only while its `is_pull_queued` is set.
    due_pulls: SenderQueue,
    /// The submissions whose `retry_at` was set since the last scan, or had not passed then.
    retries: Vec<CascadeId>,
    unverified: Vec<Unverified>,
    verifications: JoinSet<Vec<Verified>>,
    /// Status polls, resolutions and escalations. Dropping the set cancels them.
    requests: JoinSet<Option<Input>>,
    resolver: Resolver,
    is_polling: bool,
    polled_at: Option<Instant>,
    next_escalation_at: Instant,
    /// The size of the next escalation. It doubles until an escalated message is assigned, because
    /// any number of inadmissible messages may precede an admissible one.
    escalation_limit: usize,
    next_scan_at: Instant,
    /// The first scan from this time on also visits the messages outside the windows.
    next_full_scan_at: Instant,
    pacing: Pacing,
}

impl Dispatcher {
    fn new(requester: Requester, lane: LaneId, inputs: mpsc::Sender<Input>) -> Self {
        let registry = requester.registry();
        Self {
            holders: registry.parameters().get_shards(lane).map(|_| None).collect(),
            puller: Puller::new(requester.clone(), inputs.clone()),
            pull_budget: PullBudget::new(Instant::now()),
            requester,
            registry,
            lane,
            inputs,
            submissions: HashMap::default(),
            certified_time: 0,
            links: HashMap::default(),
            routing_error: None,
            unverified: Vec::new(),
            verifications: JoinSet::new(),
            requests: JoinSet::new(),
            resolver: Resolver::default(),
            due_pulls: FairQueue::default(),
            retries: Vec::new(),
            is_polling: false,
            polled_at: None,
            next_escalation_at: Instant::now(),
            escalation_limit: timers::MAX_ESCALATED_MESSAGES,
            pacing: Pacing::default(),
            next_scan_at: Instant::now(),
            next_full_scan_at: Instant::now(),
        }
    }

    async fn run(
        mut self,
        mut command_receiver: mpsc::UnboundedReceiver<Command>,
        mut input_receiver: mpsc::Receiver<Input>,
    ) {
        let (mut commands, mut inputs, mut is_open) = (Vec::new(), Vec::new(), true);
        let mut timer = std::pin::pin!(tokio::time::sleep(Duration::ZERO));
        while is_open || !self.submissions.is_empty() {
            let deadline = self.get_deadline().map(tokio::time::Instant::from_std);
            if let Some(deadline) = deadline.filter(|deadline| *deadline != timer.deadline()) {
                timer.as_mut().reset(deadline);
            }
            let accepts_inputs = self.verifications.len() < MAX_VERIFICATION_TASKS;
            tokio::select! {
                count = command_receiver.recv_many(&mut commands, INPUT_CAPACITY), if is_open => is_open = count > 0,
                _ = input_receiver.recv_many(&mut inputs, INPUT_CAPACITY), if accepts_inputs => {}
                Some(Ok(input)) = self.requests.join_next() => inputs.extend(input),
                Some(Ok(verified)) = self.verifications.join_next() => self.apply_verified(verified),
                () = &mut timer, if deadline.is_some() => {}
            }
            let now = Instant::now();
            self.update_registry();
            commands
                .drain(..)
                .for_each(|(message, subscriber)| self.add_submission(message, subscriber, now));
            inputs.drain(..).for_each(|input| self.handle_input(input, now));
            if now >= self.next_scan_at {
                self.scan_submissions(now);
            }
            self.start_resolutions();
            self.start_pulls(now);
            self.flush_links();
            self.verify_pushed();
        }
    }

    fn get_deadline(&self) -> Option<Instant> {
        if self.links.values().any(Link::has_backlog) {
            return Some(Instant::now() + BACKLOG_DELAY);
        }
        (!self.submissions.is_empty() || self.links.values().any(Link::has_finished_watches))
            .then_some(self.next_scan_at)
    }

    fn handle_input(&mut self, input: Input, now: Instant) {
        match input {
            Input::Expected(shard) => self.prepare_route(shard, now),
            Input::Connected(scheduler, sender) => self.handle_connected(scheduler, sender, now),
            Input::Disconnected(scheduler, error) => {
                self.handle_disconnected(scheduler, &error, now)
            }
            Input::Pushed(packet) => self.unverified.push(packet),
            Input::Rejected(scheduler, rejections) => {
                rejections.into_iter().for_each(|(message_id, error)| {
                    self.handle_rejection(scheduler, message_id, error, now)
                });
            }
            Input::Status(status) => self.handle_status(status, now),
            Input::Located(slots) => {
                slots.into_iter().for_each(|(cascade, message_id, slot)| {
                    self.handle_slot(cascade, message_id, slot)
                });
            }
            Input::Resolved(resolutions) => {
                self.resolver.record_completion(resolutions.len());
                resolutions.into_iter().for_each(|(cascade, resolution)| {
                    self.handle_resolution(cascade, resolution, now)
                });
            }
            Input::Pulled(batch) => self.apply_pulled_results(&batch, now),
        }
    }
}
