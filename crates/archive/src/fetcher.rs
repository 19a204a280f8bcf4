//! Fetches the chunks for which reads of the store wait, and tells the waiting machines when.

use std::collections::{BTreeMap, VecDeque};

use veract_protocol::{Bytes, LaneId, MILLISECOND};
use veract_state_machine::{Instant, TaskKind};

use crate::{
    download::{Download, Downloads, Purpose},
    peers::Peers,
    read_cache::ChunkRun,
    round::{RETRY_INTERVAL, Round},
    task::TaskResult,
    waiters::Ticket,
};

const MAX_CONCURRENT_RUNS: usize = 64;
/// After this time without an answer, a read decodes its range from other fragments. It outlasts a
/// round trip between continents.
const HEDGE_DELAY: u64 = 250 * MILLISECOND;

/// Runs are numbered in the order of their requests.
#[derive(Default)]
pub struct Fetcher {
    queue: VecDeque<ChunkRun>,
    active: BTreeMap<u64, ChunkRun>,
    started_count: u64,
    /// The machines that have asked for a notice, since the last round.
    new_waiters: Vec<(LaneId, Ticket)>,
    /// Each waits for the runs below a number.
    waiters: VecDeque<(u64, (LaneId, Ticket))>,
    /// When the chunks of failed runs may be requested again.
    retry_at: Option<Instant>,
}

impl Fetcher {
    pub fn add_waiter(&mut self, machine: LaneId, ticket: Ticket) {
        self.new_waiters.push((machine, ticket));
    }

    pub fn start_downloads(&mut self, round: &mut Round, peers: &Peers, downloads: &mut Downloads) {
        if self.retry_at.take_if(|time| round.now >= *time).is_some() {
            round.archive.read_cache.clear_failures();
        }
        self.queue.append(&mut round.archive.read_cache.take_requests());
        let end_number = self.started_count + self.queue.len() as u64;
        self.waiters.extend(self.new_waiters.drain(..).map(|waiter| (end_number, waiter)));
        while self.active.len() < MAX_CONCURRENT_RUNS
            && let Some(run) = self.queue.pop_front()
        {
            let (purpose, version) = (Purpose::Read(self.started_count), (*run.version).clone());
            let download =
                Download::new(round, peers, purpose, version, run.chunks.clone(), Some(run.index));
            downloads.start(download.with_hedge_delay(HEDGE_DELAY));
            self.active.insert(self.started_count, run);
            self.started_count += 1;
        }
    }

    pub fn finish_download(&mut self, round: &mut Round, number: u64, download: Download) {
        if download.has_succeeded() && !download.has_target() {
            round.count("archive_decoded_reads", 1);
            return round.spawn(TaskKind::Read, move |_| {
                TaskResult::ChunksDecoded(number, download.into_data())
            });
        }
        self.finish_run(round, number, download.has_target().then(|| download.into_data()));
    }

    pub fn finish_run(&mut self, round: &mut Round, number: u64, bytes: Option<Bytes>) {
        let run = self.active.remove(&number).expect("a run ends once");
        round.count(if bytes.is_some() { "archive_reads" } else { "archive_failed_reads" }, 1);
        if bytes.is_none() {
            // The version may have been replaced.
            round.archive.forget_versions(|_| true);
            self.retry_at.get_or_insert(round.now + RETRY_INTERVAL);
        }
        round.archive.read_cache.finish_request(run, bytes);
    }

    /// Whether a download has ended, and further runs wait for its turn.
    pub fn can_start_download(&self) -> bool {
        !self.queue.is_empty() && self.active.len() < MAX_CONCURRENT_RUNS
    }

    /// Returns the last ticket of each machine whose runs have all ended.
    pub fn take_due_waiters(&mut self) -> BTreeMap<LaneId, Ticket> {
        let first_open = self.active.keys().next().copied().unwrap_or(self.started_count);
        let due = std::iter::from_fn(|| self.waiters.pop_front_if(|(end, _)| *end <= first_open));
        due.fold(BTreeMap::new(), |mut tickets, (_, (machine, ticket))| {
            let last = tickets.entry(machine).or_default();
            *last = ticket.max(*last);
            tickets
        })
    }
}
