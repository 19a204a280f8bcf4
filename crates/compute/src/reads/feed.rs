//! Serves the pages of result feeds. A unit keeps nothing for a reader between its requests, except
//! in caches.

mod blocks;
mod failed_spawns;
mod lookup;
mod page;
mod rows;
mod states;

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use page::{EventQueue, FeedEvent, PageTask};
use parking_lot::Mutex;
use states::StateCache;
use veract_machine::{Address, FairQueue, Instant, Peer, TaskKind};
use veract_protocol::{
    Error, Registry, Result, SECOND, ensure, get_encoded_size,
    limits::{TARGET_BATCH_BYTES, check_limit},
    wire::{MAX_FILTER_BYTES, PageQuery},
};

use super::plan::{REQUEST_OVERHEAD_BYTES, ReadSources};
use crate::{Context, replay::Snapshot, tasks::Io};

/// Pages that are built concurrently in a lane.
const MAX_ACTIVE_PAGES: usize = 8;
const MAX_WAITING_BYTES_PER_PEER: usize = 1 << 20;
/// A page that is not built this long after its request is refused. Its caller's timeout is near.
const MAX_PAGE_TIME: u64 = 20 * SECOND;
/// The replayed states are freed this long after the last page that used any.
const STATE_LIFETIME: u64 = 10 * SECOND;

struct PageRequest {
    from: Address,
    id: u64,
    query: PageQuery,
    deadline: Instant,
}

struct ActivePage {
    from: Address,
    id: u64,
    is_cancelled: Arc<AtomicBool>,
}

pub struct FeedReads {
    io: Io,
    waiting: FairQueue<PageRequest>,
    /// By start number.
    active: BTreeMap<u64, ActivePage>,
    started_count: u64,
    events: EventQueue,
    states: Arc<Mutex<StateCache>>,
    states_expire_at: Option<Instant>,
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
            state_budget: 0,
        }
    }

    pub fn count_state_bytes(&self) -> usize {
        self.states.lock().count_bytes()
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
        let request = PageRequest { from, id, query, deadline: context.now + MAX_PAGE_TIME };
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
        self.active.values().for_each(|page| page.is_cancelled.store(true, Relaxed));
        self.free_states();
    }

    fn free_states(&mut self) {
        let states = std::mem::take(&mut self.states);
        if self.states_expire_at.take().is_some() {
            self.io.start_task(async move |io| {
                io.run_on_worker(TaskKind::Background, |_| drop(states)).await
            });
        }
    }

    pub fn has_work(&self) -> bool {
        !self.events.lock().is_empty()
            || (self.active.len() < MAX_ACTIVE_PAGES && !self.waiting.is_empty())
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        self.states_expire_at
    }

    /// Starts the waiting pages and answers the finished ones. Returns the states that the unfinished
    /// replays of failed pages have reached.
    pub fn flush(&mut self, context: &mut Context, sources: &ReadSources) -> Vec<Snapshot> {
        let mut progress = Vec::new();
        while let Some(event) = { self.events.lock().pop_front() } {
            match event {
                FeedEvent::Lookup(lookup) => {
                    if lookup.answer(sources) {
                        self.states_expire_at = Some(context.now + STATE_LIFETIME);
                    }
                    // One look-up keeps a round short.
                    break;
                }
                FeedEvent::Finished { number, mut response, mut snapshots } => {
                    let page = self.active.remove(&number).expect("a page finishes once");
                    if page.is_cancelled.load(Relaxed) {
                        *response = Err(Error::Unavailable("the page was cancelled".to_owned()));
                    } else {
                        progress.append(&mut snapshots);
                    }
                    context.send_response(page.from, page.id, *response);
                }
            }
        }
        if self.states_expire_at.is_some_and(|expires_at| expires_at <= context.now) {
            self.free_states();
        }
        while self.active.len() < MAX_ACTIVE_PAGES
            && let Some(PageRequest { from, id, query, deadline }) = self.waiting.pop()
        {
            self.started_count += 1;
            self.states.lock().budget = self.state_budget;
            let task = PageTask {
                number: self.started_count,
                deadline,
                is_cancelled: Arc::default(),
                states: self.states.clone(),
                events: self.events.clone(),
            };
            let is_cancelled = task.is_cancelled.clone();
            self.active.insert(task.number, ActivePage { from, id, is_cancelled });
            self.io.start_task(|io| task.run(io, query));
        }
        progress
    }
}
