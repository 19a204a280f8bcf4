//! Signs requests ahead of time, submits them on schedule and records their events.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use rayon::prelude::*;
use veract_client::{
    Cascade, ClientError, Completion, Event, EventKind, EventReceiver, StreamOptions, Submitter,
    get_wall_time,
};
use veract_examples::PlannedSpawn;
use veract_protocol::{
    Body, ClientMessage, Entry, Message, MessageId, ProcessId, SecretKey, Slot, Timestamp,
};

use crate::latency::{Interval, Series};
use crate::network::Network;
use crate::{BenchError, Result};

const SIGNING_BATCH_SIZE: usize = 256;
/// How far signing may run ahead of an open loop: about 300 MB of messages.
const MAX_PRESIGNED_COUNT: usize = 1 << 20;
const ESTIMATED_SIGNING_TIME: Duration = Duration::from_micros(25);
const OPEN_LOOP_CAPACITY: u32 = 1 << 19;
const CLOSED_LOOP_CAPACITY: u32 = 1 << 14;
const CLOSED_LOOP_TIMEOUT: Duration = Duration::from_secs(60);

pub type Nonces = BTreeSet<u64>;

/// An unsigned client message.
pub struct Request<'a> {
    /// The intended send time, from the start of the run.
    pub offset_us: u64,
    pub sender: &'a SecretKey,
    pub target: ProcessId,
    pub nonce: u64,
    pub body: Body,
    /// Whether `target` is the hot process at this time.
    pub is_hot: bool,
}

impl<'a> Request<'a> {
    pub fn from_spawn(spawn: &PlannedSpawn, sender: &'a SecretKey) -> Self {
        let PlannedSpawn { process: target, nonce, body } = spawn.clone();
        Self { offset_us: 0, sender, target, nonce, body, is_hot: false }
    }
}

/// What the recorder needs to know about a request, packed into the tag of its events.
#[derive(Clone, Copy)]
struct Tag(u64);

impl Tag {
    fn new(request: &Request) -> Self {
        Self(request.offset_us << 1 | u64::from(request.is_hot))
    }

    fn offset_us(self) -> u64 {
        self.0 >> 1
    }

    fn is_hot(self) -> bool {
        self.0 & 1 == 1
    }
}

/// The start of a run on the wall clock and on the monotonic clock.
#[derive(Clone, Copy)]
pub struct Clock {
    pub start_time: Timestamp,
    start_instant: Instant,
}

impl Clock {
    pub fn start_after(delay: Duration) -> Self {
        Self {
            start_time: get_wall_time() + delay.as_micros() as u64,
            start_instant: Instant::now() + delay,
        }
    }

    pub fn get_offset_us(&self, instant: Instant) -> u64 {
        instant.saturating_duration_since(self.start_instant).as_micros() as u64
    }

    /// Blocks the thread. An async timer would add up to a millisecond to every latency.
    pub fn sleep_until(&self, offset_us: u64) {
        let wake_instant = self.start_instant + Duration::from_micros(offset_us);
        thread::sleep(wake_instant.saturating_duration_since(Instant::now()));
    }
}

/// The slot that the request with `nonce` was assigned.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct AssignedSlot {
    pub nonce: u64,
    pub slot: Slot,
    pub timestamp: Timestamp,
}

/// What happened to the requests of one stream.
#[derive(Default)]
pub struct Recording {
    pub request_counts: Series<u64>,
    pub hot_request_count: u64,
    pub assignment_latencies: Series<Vec<u32>>,
    pub settlement_latencies: Series<Vec<u32>>,
    /// The settlement latencies of requests whose target is not the hot process.
    pub non_hot_latencies: Vec<u32>,
    pub hot_assignments: Vec<Interval>,
    /// The number of settled cascades of each depth.
    pub depth_counts: BTreeMap<usize, u64>,
    /// The messages of all settled cascades.
    pub message_count: u64,
    pub trap_count: u64,
    pub assigned_slots: Vec<AssignedSlot>,
    /// The requests that got a slot, and did not settle in time.
    pub overdue_messages: Vec<MessageId>,
    pub last_event_us: u64,
    pub first_error: Option<ClientError>,
}

impl Recording {
    pub fn get_request_count(&self) -> u64 {
        self.request_counts.0.iter().sum()
    }

    pub fn get_settled_count(&self) -> u64 {
        self.depth_counts.values().sum()
    }

    /// Returns those of the sent `nonces` that got no assignment.
    pub fn list_unassigned(&self, nonces: impl Iterator<Item = u64>) -> Nonces {
        let assigned: HashSet<_> =
            self.assigned_slots.iter().map(|assigned| assigned.nonce).collect();
        nonces.filter(|nonce| !assigned.contains(nonce)).collect()
    }

    fn record_event(&mut self, clock: Clock, event: Event) {
        let tag = Tag(event.tag);
        let interval =
            Interval { start_us: tag.offset_us(), end_us: clock.get_offset_us(event.verified_at) };
        self.last_event_us = self.last_event_us.max(interval.end_us);
        match event.kind {
            EventKind::Assigned(assigned) => {
                if let Entry { slot, timestamp, message: Message::Client(ref message), .. } =
                    **assigned.entry()
                {
                    self.assigned_slots.push(AssignedSlot {
                        nonce: message.nonce,
                        slot,
                        timestamp,
                    });
                }
                self.assignment_latencies
                    .get_mut_at(interval.start_us)
                    .push(interval.get_latency_us());
                self.hot_assignments.extend(tag.is_hot().then_some(interval));
            }
            EventKind::Settled(cascade) => {
                self.settlement_latencies
                    .get_mut_at(interval.start_us)
                    .push(interval.get_latency_us());
                self.non_hot_latencies.extend((!tag.is_hot()).then(|| interval.get_latency_us()));
                self.record_cascade(&cascade);
            }
            EventKind::Failed(error) => {
                if let ClientError::Unsettled { message_id, .. } = error {
                    self.overdue_messages.push(message_id);
                }
                self.first_error.get_or_insert(error);
            }
        }
    }

    fn record_cascade(&mut self, cascade: &Cascade) {
        *self.depth_counts.entry(cascade.get_depth()).or_default() += 1;
        for result in cascade.results() {
            self.message_count += 1;
            self.trap_count += u64::from(result.has_failure());
        }
    }
}

/// Estimates how long before an open loop's start its signing should begin.
pub fn estimate_presigning_time(request_count: u64) -> Duration {
    ESTIMATED_SIGNING_TIME * request_count.min(MAX_PRESIGNED_COUNT as u64) as u32
        / get_signer_count() as u32
}

/// Submits each request at its intended time, whatever became of earlier ones.
pub fn run_open_loop<'a>(
    network: &Network,
    clock: Clock,
    timeout: Duration,
    requests: impl Iterator<Item = Request<'a>> + Send,
) -> Recording {
    Driver { network, clock, timeout, is_open_loop: true }.run_requests(requests)
}

/// Submits requests, none before its intended time, with a bounded number in flight. Stops at the
/// first that does not settle.
pub fn run_closed_loop<'a>(
    network: &Network,
    requests: impl Iterator<Item = Request<'a>> + Send,
) -> Result<Recording> {
    let clock = Clock::start_after(Duration::ZERO);
    let recording = Driver { network, clock, timeout: CLOSED_LOOP_TIMEOUT, is_open_loop: false }
        .run_requests(requests);
    match recording.first_error {
        Some(error) => Err(error.into()),
        None => Ok(recording),
    }
}

/// Settles set-up messages, all of which must succeed.
pub fn run_setup<'a>(
    network: &Network,
    requests: impl Iterator<Item = Request<'a>> + Send,
) -> Result<()> {
    match run_closed_loop(network, requests)?.trap_count {
        0 => Ok(()),
        count => Err(BenchError::Unavailable(format!(
            "{count} set-up messages failed; check that no two generators share a --generator-index"
        ))),
    }
}

/// Signing shares the machine with the nodes, so it uses a quarter of the cores.
fn get_signer_count() -> usize {
    thread::available_parallelism().map_or(1, usize::from).div_ceil(4)
}

type SignedBatch = Vec<(Tag, ClientMessage)>;

struct Driver<'a> {
    network: &'a Network,
    clock: Clock,
    timeout: Duration,
    is_open_loop: bool,
}

impl Driver<'_> {
    fn run_requests<'a>(&self, requests: impl Iterator<Item = Request<'a>> + Send) -> Recording {
        let (capacity, presigned_count) = if self.is_open_loop {
            (OPEN_LOOP_CAPACITY, MAX_PRESIGNED_COUNT)
        } else {
            (CLOSED_LOOP_CAPACITY, CLOSED_LOOP_CAPACITY as usize / 4)
        };
        let options =
            StreamOptions { completion: Completion::Settled, capacity, timeout: self.timeout };
        let (submitter, events) = self.network.client.open_stream(options);
        let (batch_sender, batches) = mpsc::sync_channel(presigned_count / SIGNING_BATCH_SIZE);
        thread::scope(|scope| {
            scope.spawn(|| self.sign_requests(requests, batch_sender));
            let recorder = scope.spawn(|| self.network.block_on(self.record_events(events)));
            let messages = batches.into_iter().flatten().take_while(|_| !recorder.is_finished());
            let (request_counts, hot_request_count) =
                self.network.block_on(self.submit_messages(messages, submitter));
            let recording = recorder.join().expect("the recorder thread does not panic");
            Recording { request_counts, hot_request_count, ..recording }
        })
    }

    fn sign_requests<'a>(
        &self,
        mut requests: impl Iterator<Item = Request<'a>>,
        output: mpsc::SyncSender<SignedBatch>,
    ) {
        let pool = rayon::ThreadPoolBuilder::new().num_threads(get_signer_count()).build();
        let pool = pool.expect("cannot start the signing threads");
        let network_id = self.network.client.registry().network_id();
        loop {
            let batch: Vec<_> = requests.by_ref().take(SIGNING_BATCH_SIZE).collect();
            let now = get_wall_time();
            let sign_request = |request: Request| {
                let tag = Tag::new(&request);
                let Request { offset_us, sender, target, nonce, body, .. } = request;
                let expires_at =
                    now.max(self.clock.start_time + offset_us) + self.timeout.as_micros() as u64;
                (tag, ClientMessage::sign(network_id, sender, target, nonce, expires_at, body))
            };
            let signed: SignedBatch =
                pool.install(|| batch.into_par_iter().map(sign_request).collect());
            if signed.is_empty() || output.send(signed).is_err() {
                return;
            }
        }
    }

    /// Returns the number of requests in each second, and the number of hot ones.
    async fn submit_messages(
        &self,
        messages: impl Iterator<Item = (Tag, ClientMessage)>,
        submitter: Submitter,
    ) -> (Series<u64>, u64) {
        let (mut request_counts, mut hot_request_count) = (Series::default(), 0);
        for (tag, message) in messages {
            self.clock.sleep_until(tag.offset_us());
            *request_counts.get_mut_at(tag.offset_us()) += 1;
            hot_request_count += u64::from(tag.is_hot());
            // A request that timed out while the stream was full counts as unsettled. Skipping it
            // bounds the length of a run on a failed network.
            let deadline_us = tag.offset_us() + self.timeout.as_micros() as u64;
            if !self.is_open_loop || self.clock.get_offset_us(Instant::now()) < deadline_us {
                submitter.submit(message, tag.0).await;
            }
        }
        (request_counts, hot_request_count)
    }

    async fn record_events(&self, mut events: EventReceiver) -> Recording {
        let mut recording = Recording::default();
        while (self.is_open_loop || recording.first_error.is_none())
            && let Some(event) = events.receive().await
        {
            recording.record_event(self.clock, event);
        }
        recording
    }
}
