//! Loads the recently active processes of the local store after a restart, before messages need them.
//!
//! Otherwise each hop of a cascade may wait for a load, for as long as new processes keep getting
//! their first message. The heads come from one replica, so the states count as tentative until a
//! certified entry continues them.

use std::collections::VecDeque;

use veract_packets::{Request, Response};
use veract_protocol::{Hash, ProcessId, SECOND, ShardId, admission::Head, limits::MAX_BATCH_ITEMS};
use veract_state_machine::TaskKind;

use crate::{execution::Executor, storage, tasks::Io};

/// A process is loaded if its last entry is at most this much older than the newest of its page.
const MAX_IDLE_TIME: u64 = 120 * SECOND;
/// Bounds the work for a shard with millions of idle processes.
const MAX_PAGES_PER_SHARD: usize = 64;
/// This many loads start together, and only while fewer are pending. Messages thus go first.
const LOADS_PER_STEP: usize = 96;

/// The recent heads among some processes of `shard`, and the start of the next page.
pub struct WarmUpPage {
    shard: ShardId,
    heads: Vec<(ProcessId, Head)>,
    next: Option<(ProcessId, usize)>,
}

#[derive(Default)]
pub struct WarmUp {
    /// The first process and the number of each shard's next page. The first may be in progress.
    pages: VecDeque<(ProcessId, usize)>,
    heads: Vec<(ProcessId, Head)>,
    is_listing: bool,
}

impl WarmUp {
    /// Requires that the executor has the pending work of `shards`.
    pub fn add_shards(&mut self, io: &Io, shards: &[ShardId]) {
        let shards = shards.iter().filter(|_| io.local_states.is_some());
        self.pages.extend(shards.map(|shard| (ProcessId::new(*shard, Hash::ZERO), 0)));
    }

    pub fn remove_shard(&mut self, shard: ShardId) {
        self.pages.retain(|(first, _)| first.shard() != shard);
        self.heads.retain(|(process, _)| process.shard() != shard);
    }

    pub fn add_page(&mut self, WarmUpPage { shard, heads, next }: WarmUpPage) {
        self.is_listing = false;
        if self.pages.pop_front_if(|(first, _)| first.shard() == shard).is_some() {
            self.heads = heads;
            self.pages.extend(next);
        }
    }

    pub fn flush(&mut self, io: &Io, executor: &mut Executor) {
        if self.is_listing || (self.heads.is_empty() && self.pages.is_empty()) {
            return;
        }
        if !executor.has_preload_capacity() {
            *self = Self::default();
        }
        if executor.count_loads() >= LOADS_PER_STEP {
            return;
        }
        let heads = std::iter::from_fn(|| self.heads.pop());
        let started = heads.filter(|(process, head)| executor.start_tentative_load(*process, head));
        started.take(LOADS_PER_STEP).for_each(drop);
        if let Some(&(first, number)) = self.pages.front().filter(|_| self.heads.is_empty()) {
            self.is_listing = true;
            io.start_task(async move |io| io.emit_event(list_page(&io, first, number).await));
        }
    }
}

async fn list_page(io: &Io, first: ProcessId, number: usize) -> WarmUpPage {
    let list = move |io: &Io| io.local_states.as_ref()?.list_processes(first, MAX_BATCH_ITEMS).ok();
    let mut processes = io.run_on_worker(TaskKind::StateStore, list).await.unwrap_or_default();
    // The keys of the store are not authenticated.
    processes.retain(|process| process.shard() == first.shard());
    let has_next = processes.len() == MAX_BATCH_ITEMS && number + 1 < MAX_PAGES_PER_SHARD;
    let next = processes.pop_if(|_| has_next).map(|process| (process, number + 1));
    let mut heads = Vec::new();
    if !processes.is_empty()
        && let Ok(Response::Heads(found)) =
            storage::request_from_replicas(io, io.lane, Request::GetHeads(processes.clone())).await
    {
        let newest_time = found.iter().map(|head| head.timestamp).max().unwrap_or(0);
        heads.extend(processes.into_iter().zip(found));
        heads.retain(|(_, head)| head.slot > 0 && newest_time - head.timestamp <= MAX_IDLE_TIME);
    }
    WarmUpPage { shard: first.shard(), heads, next }
}
