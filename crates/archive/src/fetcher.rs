//! Fetches the chunks and local copies for which reads of the store wait, and tells the waiting machines when.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use veract_log_store::IoErrorClass;
use veract_protocol::{Bytes, LaneId, MILLISECOND};
use veract_state_machine::{Instant, TaskKind};

use crate::{
    download::{Download, Downloads, Purpose},
    peers::Peers,
    read_cache::ChunkRun,
    round::{RETRY_INTERVAL, Round},
    task::TaskResult,
    version::Version,
    waiters::Ticket,
};

const MAX_CONCURRENT_RUNS: usize = 64;
/// After this time without an answer, a read decodes its range from other fragments. It outlasts a
/// round trip between continents.
const HEDGE_DELAY: u64 = 250 * MILLISECOND;

/// Runs and copies are each numbered in the order of their requests.
#[derive(Default)]
pub struct Fetcher {
    queue: VecDeque<ChunkRun>,
    active: BTreeMap<u64, ChunkRun>,
    started_count: u64,
    /// The local copies that are not readable yet.
    active_copies: BTreeMap<u64, Arc<Version>>,
    started_copy_count: u64,
    /// The machines that have asked for a notice, since the last round.
    new_waiters: Vec<(LaneId, Ticket)>,
    /// Each waits for the runs below the first number, and the copies below the second.
    waiters: VecDeque<([u64; 2], (LaneId, Ticket))>,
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
        for version in round.archive.local_copies.take_requests(round.now) {
            let (purpose, chunks) =
                (Purpose::LocalCopy(self.started_copy_count), 0..version.chunk_count());
            let copy = Download::new(round, peers, purpose, (*version).clone(), chunks, None);
            downloads.start(copy.with_hedge_delay(HEDGE_DELAY));
            self.active_copies.insert(self.started_copy_count, version);
            self.started_copy_count += 1;
        }
        let end_numbers = [self.started_count + self.queue.len() as u64, self.started_copy_count];
        self.waiters.extend(self.new_waiters.drain(..).map(|waiter| (end_numbers, waiter)));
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
        let class = match download.has_silent_source {
            true => IoErrorClass::Inconclusive,
            false => IoErrorClass::MissingFragments,
        };
        let bytes = download.has_target().then(|| download.into_data());
        self.finish_run(round, number, bytes.ok_or(class));
    }

    pub fn finish_run(
        &mut self,
        round: &mut Round,
        number: u64,
        bytes: Result<Bytes, IoErrorClass>,
    ) {
        let run = self.active.remove(&number).expect("a run ends once");
        round.count(if bytes.is_ok() { "archive_reads" } else { "archive_failed_reads" }, 1);
        if bytes.is_err() {
            // The version may have been replaced.
            round.archive.forget_versions(|_| true);
            self.retry_at.get_or_insert(round.now + RETRY_INTERVAL);
        }
        round.archive.read_cache.finish_request(run, bytes);
    }

    pub fn decode_copy(&mut self, round: &mut Round, number: u64, download: Download) {
        if !download.has_succeeded() {
            return self.finish_copy(round, number, None);
        }
        round.spawn(TaskKind::Read, move |_| {
            TaskResult::CopyDecoded(number, download.decode_file())
        });
    }

    /// Without `bytes`, reads request the file's chunks again, and so learn why it is unreadable.
    pub fn finish_copy(&mut self, round: &mut Round, number: u64, bytes: Option<Bytes>) {
        let version = self.active_copies.remove(&number).expect("a copy ends once");
        round.archive.local_copies.finish_request(&version, bytes.clone());
        let (Some(bytes), now) = (bytes, round.now) else { return };
        round.count("archive_local_copies", 1);
        round.spawn(TaskKind::StateStore, move |archive| {
            TaskResult::CopyWritten(archive.local_copies.write_copy(&version, &bytes, now))
        });
    }

    /// Whether a download has ended, and further runs wait for its turn.
    pub fn can_start_download(&self) -> bool {
        !self.queue.is_empty() && self.active.len() < MAX_CONCURRENT_RUNS
    }

    /// Returns the last ticket of each machine whose runs and copies have all ended.
    pub fn take_due_waiters(&mut self) -> BTreeMap<LaneId, Ticket> {
        let first_open = self.active.keys().next().copied().unwrap_or(self.started_count);
        let first_copy = *self.active_copies.keys().next().unwrap_or(&self.started_copy_count);
        let due = std::iter::from_fn(|| {
            self.waiters
                .pop_front_if(|([end, copy_end], _)| *end <= first_open && *copy_end <= first_copy)
        });
        due.fold(BTreeMap::new(), |mut tickets, (_, (machine, ticket))| {
            let last = tickets.entry(machine).or_default();
            *last = ticket.max(*last);
            tickets
        })
    }
}
