//! Serves the pages of result feeds. A unit keeps nothing for a reader between its requests, except
//! in caches.

mod blocks;
mod early_slots;
mod failed_spawns;
mod lookup;
mod page;
mod page_entries;
mod rows;
mod slot_code;
mod slots;
mod spawn_wait;
mod states;

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use page::{EventQueue, FeedEvent, PageTask, check_deadline};
use parking_lot::Mutex;
use slots::SlotCache;
use states::StateCache;
use veract_packets::{LanePosition, MAX_FILTER_BYTES, PageQuery, ProcessFilter};
use veract_protocol::{
    Error, Registry, Result, SECOND, ShardId, ensure, get_encoded_size,
    limits::{TARGET_BATCH_BYTES, check_limit},
};
use veract_state_machine::{Address, FairQueue, Instant, Peer, TaskKind};

use super::plan::{REQUEST_OVERHEAD_BYTES, ReadSources};
use crate::{Context, replay::Snapshot, tasks::Io};

/// Pages that are built concurrently in a lane.
const MAX_ACTIVE_PAGES: usize = 8;
const MAX_WAITING_BYTES_PER_PEER: usize = 1 << 20;
/// The replayed states are freed this long after the last page that used any.
const STATE_LIFETIME: u64 = 10 * SECOND;
/// The same for executed slots. A retry may be a person's.
const SLOT_LIFETIME: u64 = 600 * SECOND;

struct PageRequest {
    from: Address,
    id: u64,
    query: PageQuery,
    received_at: Instant,
}

struct ActivePage {
    from: Address,
    id: u64,
    start: PageStart,
    received_at: Instant,
    is_cancelled: Arc<AtomicBool>,
    /// Whether it may have used a revoked checkpoint.
    is_revoked: bool,
    has_replays: bool,
}

/// What a retry has in common with its first request.
type PageStart = (ShardId, LanePosition, ProcessFilter);

pub struct FeedReads {
    io: Io,
    waiting: FairQueue<PageRequest>,
    /// By start number.
    active: BTreeMap<u64, ActivePage>,
    started_count: u64,
    events: EventQueue,
    states: Arc<Mutex<StateCache>>,
    states_expire_at: Option<Instant>,
    slots: Arc<Mutex<SlotCache>>,
    slots_expire_at: Option<Instant>,
    pub state_budget: usize,
}

impl FeedReads {
    pub fn new(io: Io) -> Self {
        Self {
            io,
            waiting: FairQueue::new(MAX_WAITING_BYTES_PER_PEER),
            active: BTreeMap::new(),
            started_count: 0,
            events: EventQueue::default(),
            states: Arc::default(),
            states_expire_at: None,
            slots: Arc::default(),
            slots_expire_at: None,
            state_budget: 0,
        }
    }

    pub fn count_state_bytes(&self) -> usize {
        self.states.lock().count_bytes() + self.slots.lock().count_bytes()
    }

    /// Returns the states that pages have left, and that exceed the feeds' budget.
    pub fn take_oversized_states(&self) -> Vec<Snapshot> {
        std::mem::take(&mut self.states.lock().oversized)
    }

    pub fn enqueue_page(
        &mut self,
        context: &Context,
        from: Address,
        id: u64,
        query: PageQuery,
    ) -> Result<()> {
        self.check_query(&context.registry, &query)?;
        let size = REQUEST_OVERHEAD_BYTES + get_encoded_size(&query);
        let request = PageRequest { from, id, query, received_at: context.now };
        self.waiting.push(from.peer, size, request)
    }

    fn check_query(&self, registry: &Registry, query: &PageQuery) -> Result<()> {
        let (&PageQuery { shard, after, last_height, max_bytes, .. }, lane) = (query, self.io.lane);
        ensure!(
            shard.0 < registry.parameters().shard_count && registry.get_lane(shard) == lane,
            Malformed,
            "shard {shard} is not in lane {lane}"
        );
        ensure!(
            after.height <= last_height,
            Malformed,
            "last_height {last_height} is below the start of the page, {}",
            after.height
        );
        check_limit("max_bytes", max_bytes as usize, TARGET_BATCH_BYTES)?;
        check_limit("size of the tags in bytes", get_encoded_size(&query.results), MAX_FILTER_BYTES)
    }

    pub fn handle_disconnect(&mut self, peer: Peer) {
        self.waiting.remove_peer(peer);
        for page in self.active.values().filter(|page| page.from.peer == peer) {
            page.is_cancelled.store(true, Relaxed);
        }
    }

    /// Forgets every replayed state and refuses the pages in progress: a checkpoint was revoked.
    pub fn discard_states(&mut self) {
        for page in self.active.values_mut() {
            page.is_cancelled.store(true, Relaxed);
            page.is_revoked = true;
        }
        self.free_states();
        self.free_slots();
    }

    fn free_slots(&mut self) {
        let slots = std::mem::take(&mut self.slots);
        if self.slots_expire_at.take().is_some() {
            self.drop_on_worker(slots);
        }
    }

    fn free_states(&mut self) {
        let states = std::mem::take(&mut self.states);
        if self.states_expire_at.take().is_some() {
            self.drop_on_worker(states);
        }
    }

    fn drop_on_worker(&self, cache: impl Send + 'static) {
        self.io.start_task(async move |io| {
            io.run_on_worker(TaskKind::Background, |_| drop(cache)).await
        });
    }

    /// Refuses a retry while its earlier attempt finishes a slot, which it would otherwise repeat.
    fn check_earlier_attempts(&self, start: PageStart, now: Instant) -> Result<()> {
        self.active.values().filter(|page| page.start == start && page.has_replays).try_for_each(
            |page| {
                ensure!(
                    !page.is_cancelled.load(Relaxed),
                    Overloaded,
                    "an earlier request still builds the page; a retry continues it"
                );
                check_deadline(page.received_at, now)
            },
        )
    }

    pub fn has_work(&self) -> bool {
        !self.events.lock().is_empty()
            || (self.active.len() < MAX_ACTIVE_PAGES && !self.waiting.is_empty())
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        self.states_expire_at.into_iter().chain(self.slots_expire_at).min()
    }

    /// Starts the waiting pages and answers the finished ones. Returns the states that the unfinished
    /// replays of failed pages have reached.
    pub fn flush(&mut self, context: &mut Context, sources: &ReadSources) -> Vec<Snapshot> {
        let mut progress = Vec::new();
        while let Some(event) = { self.events.lock().pop_front() } {
            match event {
                FeedEvent::Lookup(number, lookup) => {
                    if lookup.answer(sources) {
                        self.active.get_mut(&number).expect("the page is active").has_replays =
                            true;
                        self.states_expire_at = Some(context.now + STATE_LIFETIME);
                    }
                    // One look-up keeps a round short.
                    break;
                }
                FeedEvent::Spawns(lookup) => lookup.answer(sources.executor),
                FeedEvent::Finished { number, mut response, mut snapshots } => {
                    let page = self.active.remove(&number).expect("a page finishes once");
                    if page.is_cancelled.load(Relaxed) {
                        *response = Err(Error::Unavailable("the page was cancelled".to_owned()));
                    }
                    if page.has_replays && !page.is_revoked {
                        self.states_expire_at = Some(context.now + STATE_LIFETIME);
                        progress.append(&mut snapshots);
                    }
                    context.send_response(page.from, page.id, *response);
                }
            }
        }
        if self.states_expire_at.is_some_and(|expires_at| expires_at <= context.now) {
            match self.active.values().any(|page| page.has_replays) {
                true => self.states_expire_at = Some(context.now + STATE_LIFETIME),
                false => self.free_states(),
            }
        }
        if std::mem::take(&mut self.slots.lock().is_used) {
            self.slots_expire_at = Some(context.now + SLOT_LIFETIME);
        }
        if self.slots_expire_at.is_some_and(|expires_at| expires_at <= context.now) {
            // The active pages keep their handles to the cache.
            self.slots_expire_at = None;
            self.drop_on_worker(self.slots.lock().take_slots());
        }
        while self.active.len() < MAX_ACTIVE_PAGES
            && let Some(PageRequest { from, id, query, received_at }) = self.waiting.pop()
        {
            let start = (query.shard, query.after, query.processes);
            if let Err(error) = self.check_earlier_attempts(start, context.now) {
                context.send_response(from, id, Err(error));
                continue;
            }
            self.started_count += 1;
            self.states.lock().budget = self.state_budget;
            self.slots.lock().budget = self.state_budget / 2;
            let task = PageTask {
                number: self.started_count,
                received_at,
                is_cancelled: Arc::default(),
                states: self.states.clone(),
                slots: self.slots.clone(),
                events: self.events.clone(),
            };
            let is_cancelled = task.is_cancelled.clone();
            let page = ActivePage {
                from,
                id,
                start,
                received_at,
                is_cancelled,
                is_revoked: false,
                has_replays: false,
            };
            self.active.insert(task.number, page);
            self.io.start_task(|io| task.run(io, query));
        }
        progress
    }
}
