//! Fetches the slots and results that were not pushed in time.
//!
//! Each destination has a bounded queue and a rate limit. Under overload every result is late, and
//! the excess look-ups are dropped here instead of adding to the load; the next scan repeats them.
//! An item is never asked for again while a request for it is queued or unanswered.

use std::hash::Hash;
use std::sync::Arc;
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use futures::StreamExt;
use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use veract_protocol::limits::MAX_BATCH_ITEMS;
use veract_protocol::{CascadeId, LaneId, MessageId, NodeId, ProcessId, Slot};

use super::Input;
use super::submission::Submission;
use crate::Requester;

const MAX_ITEMS_PER_REQUEST: usize = 512;
/// Limits each queue to 10,000 items per second.
const DELAY_PER_ITEM: Duration = Duration::from_micros(100);
/// A queue that was idle may run ahead of its rate by this much. It also waits this long for one
/// request before it starts the next beside it.
const BURST_ALLOWANCE: Duration = Duration::from_millis(100);
const MAX_REQUESTS_PER_QUEUE: usize = 8;

type SlotQuery = (CascadeId, ProcessId, MessageId);

pub(super) struct Puller {
    requester: Requester,
    inputs: mpsc::Sender<Input>,
    slot_queues: HashMap<LaneId, PullQueue<SlotQuery>>,
    result_queues: HashMap<(NodeId, LaneId), PullQueue<(ProcessId, Slot)>>,
}

impl Puller {
    pub fn new(requester: Requester, inputs: mpsc::Sender<Input>) -> Self {
        Self {
            requester,
            inputs,
            slot_queues: HashMap::default(),
            result_queues: HashMap::default(),
        }
    }

    /// Whether a further look-up in `lane` would be sent soon.
    pub fn has_capacity(&self, lane: LaneId) -> bool {
        let count_items = |queue: &PullQueue<_>| MAX_BATCH_ITEMS - queue.sender.capacity();
        self.slot_queues.get(&lane).map_or(0, count_items) < MAX_ITEMS_PER_REQUEST
    }

    /// Asks storage for the slot of everything that `submission` waits for.
    pub fn locate_pending(&mut self, cascade: CascadeId, submission: &Submission) {
        match submission.tracker.as_ref().filter(|_| submission.assigned.is_some()) {
            Some(tracker) => tracker.list_pending().for_each(|message| {
                self.locate_message(cascade, message.process, message.message_id)
            }),
            None => self.locate_message(cascade, submission.message.target, submission.message_id),
        }
    }

    /// Reports the message's slot as [`Input::Located`] if storage has one.
    pub fn locate_message(
        &mut self,
        cascade: CascadeId,
        process: ProcessId,
        message_id: MessageId,
    ) {
        let queue = self
            .slot_queues
            .entry(self.requester.registry().get_lane(process.shard()))
            .or_insert_with(|| {
                let (requester, inputs) = (self.requester.clone(), self.inputs.clone());
                start_queue(move |queries| {
                    locate_messages(requester.clone(), inputs.clone(), queries)
                })
            });
        queue.push_item((cascade, process, message_id));
    }

    /// Reports the result that `unit` signs for `slot` as [`Input::Pulled`].
    pub fn fetch_result(&mut self, unit: NodeId, lane: LaneId, process: ProcessId, slot: Slot) {
        let queue = self.result_queues.entry((unit, lane)).or_insert_with(|| {
            let (requester, inputs) = (self.requester.clone(), self.inputs.clone());
            start_queue(move |slots| {
                fetch_results(requester.clone(), inputs.clone(), unit, lane, slots)
            })
        });
        queue.push_item((process, slot));
    }
}

async fn locate_messages(
    requester: Requester,
    inputs: mpsc::Sender<Input>,
    queries: Vec<SlotQuery>,
) {
    let messages: Vec<_> =
        queries.iter().map(|(_, process, message_id)| (*process, *message_id)).collect();
    let Ok(slots) = requester.find_slots(&messages).await else { return };
    let located = queries
        .into_iter()
        .zip(slots)
        .filter_map(|((cascade, _, message_id), slot)| Some((cascade, message_id, slot?)));
    let _ = inputs.send(Input::Located(located.collect())).await;
}

async fn fetch_results(
    requester: Requester,
    inputs: mpsc::Sender<Input>,
    unit: NodeId,
    lane: LaneId,
    slots: Vec<(ProcessId, Slot)>,
) {
    let mut batches = requester.fetch_results(unit, lane, slots);
    while let Some(batch) = batches.next().await {
        let _ = inputs.send(Input::Pulled(batch)).await;
    }
}

struct PullQueue<T> {
    sender: mpsc::Sender<T>,
    /// The items that are queued or in an unfinished request.
    outstanding: Arc<Mutex<HashSet<T>>>,
}

impl<T: Copy + Eq + Hash> PullQueue<T> {
    fn push_item(&self, item: T) {
        let mut outstanding = self.outstanding.lock();
        if !outstanding.contains(&item) && self.sender.try_send(item).is_ok() {
            outstanding.insert(item);
        }
    }
}

/// Starts a task that passes queued items to `send_request` in batches, until the queue is dropped.
fn start_queue<T: Copy + Eq + Hash + Send + 'static, F: Future<Output = ()> + Send + 'static>(
    send_request: impl Fn(Vec<T>) -> F + Send + 'static,
) -> PullQueue<T> {
    let (sender, mut receiver) = mpsc::channel(MAX_BATCH_ITEMS);
    let outstanding = Arc::new(Mutex::new(HashSet::default()));
    let queue = PullQueue { sender, outstanding: outstanding.clone() };
    tokio::spawn(async move {
        let (mut requests, mut items) = (JoinSet::new(), Vec::new());
        // When the items so far would have been sent at exactly the rate limit.
        let mut virtual_time = tokio::time::Instant::now();
        while receiver.recv_many(&mut items, MAX_ITEMS_PER_REQUEST).await > 0 {
            virtual_time =
                virtual_time.max(tokio::time::Instant::now()) + DELAY_PER_ITEM * items.len() as u32;
            while requests.try_join_next().is_some() {}
            let (items, outstanding) = (std::mem::take(&mut items), outstanding.clone());
            let request = send_request(items.clone());
            requests.spawn(async move {
                request.await;
                let mut outstanding = outstanding.lock();
                items.iter().for_each(|item| _ = outstanding.remove(item));
            });
            let timeout = if requests.len() < MAX_REQUESTS_PER_QUEUE {
                BURST_ALLOWANCE
            } else {
                Duration::MAX
            };
            let _ = tokio::time::timeout(timeout, requests.join_next()).await;
            if let Some(delay) =
                (virtual_time - tokio::time::Instant::now()).checked_sub(BURST_ALLOWANCE)
            {
                tokio::time::sleep(delay).await;
            }
        }
    });
    queue
}
