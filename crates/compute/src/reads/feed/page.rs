//! The task that builds and signs one page.

use std::{
    collections::{BTreeSet, VecDeque},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
};

use futures::{FutureExt, StreamExt, channel::oneshot, stream};
use parking_lot::Mutex;
use veract_machine::{Instant, TaskKind};
use veract_protocol::{
    Bytes, Error, Hash, Height, Result, Signed, Slot, ensure, hash_object,
    wire::{EntryRange, FeedPage, PageOutcome, PageQuery, PageStatement, Request, Response},
};
use veract_vm::HostError;

use super::{
    blocks::{INITIAL_WAIT, MAX_WAIT_COUNT, PageEntries, read_page_entries},
    failed_spawns::load_failed_spawn,
    lookup::{Base, Chunk, Lookup},
    rows::{RowWriter, Stop},
    states::StateCache,
};
use crate::{
    modules::load_module,
    replay::{Replay, Snapshot},
    replay_gate::{MAX_SMALL_REPLAY_BYTES, ReplayPermit},
    storage::{self, unpack_response},
    tasks::Io,
};

/// The entries that the lane's thread looks up in one round.
const MAX_CHUNK_ENTRIES: usize = 256;
/// A longer gap may have a checkpoint, and its round trip is a small part of its cost.
const MAX_PREFETCHED_SLOTS: Slot = 256;
const MAX_PREFETCHED_BYTES: usize = 16 << 20;
const MAX_CONCURRENT_REPLAYS: usize = 8;

pub enum FeedEvent {
    Lookup(Lookup),
    /// `snapshots` are the progress of the replays that a failed page has not finished.
    Finished {
        number: u64,
        response: Box<Result<Response>>,
        snapshots: Vec<Snapshot>,
    },
}

/// What the tasks of one lane report to it.
pub type EventQueue = Arc<Mutex<VecDeque<FeedEvent>>>;

pub struct PageTask {
    pub events: EventQueue,
    pub number: u64,
    pub deadline: Instant,
    pub is_cancelled: Arc<AtomicBool>,
    pub states: Arc<Mutex<StateCache>>,
}

impl PageTask {
    pub async fn run(self, io: Io, query: PageQuery) {
        let mut snapshots = Vec::new();
        let response = self.build_page(&io, query, &mut snapshots).await.into();
        self.events.lock().push_back(FeedEvent::Finished {
            number: self.number,
            response,
            snapshots,
        });
    }

    async fn build_page(
        &self,
        io: &Io,
        query: PageQuery,
        snapshots: &mut Vec<Snapshot>,
    ) -> Result<Response> {
        self.check_caller(io)?;
        let Some(PageEntries { mut entries, mut end, last_time, certified_height }) =
            read_page_entries(io, &query).await?
        else {
            return Ok(sign_page(io, query, PageOutcome::HistoryChanged, 0, Bytes::new()));
        };
        let (mut writer, mut wait_count) = (RowWriter::new(query), 0);
        while !entries.is_empty() {
            self.check_caller(io)?;
            let (sender, receiver) = oneshot::channel();
            self.events.lock().push_back(FeedEvent::Lookup(Lookup {
                entries: entries.drain(..entries.len().min(MAX_CHUNK_ENTRIES)).collect(),
                filter: writer.query.processes,
                may_postpone: wait_count < MAX_WAIT_COUNT,
                states: self.states.clone(),
                sender,
            }));
            let Chunk { steps, bases, postponed } =
                receiver.await.expect("the machine answers each look-up");
            (writer.steps, writer.bases) = (steps.into(), bases);
            let stop;
            (writer, stop) = self.run_chunk(io, writer).await;
            match stop {
                Ok(Stop::Full(position)) => {
                    end = position;
                    break;
                }
                Ok(_) => {}
                Err(error) => {
                    snapshots.extend(writer.bases.into_values().filter_map(get_progress));
                    return Err(error);
                }
            }
            if !postponed.is_empty() {
                io.sleep(INITIAL_WAIT << wait_count).await;
                wait_count += 1;
            }
            let unused = writer.steps.drain(..).map(|(entry, _)| entry).chain(postponed);
            unused.rev().for_each(|entry| entries.push_front(entry));
        }
        let sign_rows = move |io: &Io| {
            let (query, rows) = writer.into_rows();
            let outcome = PageOutcome::Rows { end, last_time, hash: hash_object(&rows) };
            sign_page(io, query, outcome, certified_height, rows)
        };
        Ok(io.run_on_worker(TaskKind::Read, sign_rows).await)
    }

    fn check_caller(&self, io: &Io) -> Result<()> {
        ensure!(!self.is_cancelled.load(Relaxed), Unavailable, "the page was cancelled");
        ensure!(io.now() < self.deadline, Overloaded, "the page was not built in time");
        Ok(())
    }

    /// Runs the steps of `writer` until they or the page end, or the states must be released.
    async fn run_chunk(&self, io: &Io, mut writer: RowWriter) -> (RowWriter, Result<Stop>) {
        let kind = if writer.bases.is_empty() { TaskKind::Read } else { TaskKind::ExpensiveRead };
        let mut outcome = self.prepare_bases(io, &mut writer).await;
        let mut permit = ReplayPermit::new(None);
        loop {
            if let Err(error) = outcome {
                return (writer, Err(error));
            }
            let (states, max_growth_bytes) = (self.states.clone(), permit.get_growth_limit());
            let run_steps = move |io: &Io| {
                let stop = writer.run_steps(io.vm(), max_growth_bytes);
                if !matches!(stop, Stop::NeedsBase(_) | Stop::NeedsSpawn(..) | Stop::Failed(_)) {
                    writer.release_states(&states);
                }
                (writer, stop)
            };
            let stop;
            (writer, stop) = io.run_on_worker(kind, run_steps).await;
            // The replay of a base acquires a permit of its own.
            permit = ReplayPermit::new(None);
            io.count("compute_replayed_slots", std::mem::take(&mut writer.replayed_slot_count));
            outcome = match stop {
                Stop::NeedsBase(process) => match writer.bases.get_mut(&process) {
                    Some(Base::Behind { replay, slot, log_hash, .. }) => {
                        self.advance_replay(io, replay, *slot, *log_hash).await
                    }
                    _ => unreachable!("only a base that is behind is needed"),
                },
                Stop::NeedsSpawn(process, slot) => {
                    load_failed_spawn(io, &mut writer, process, slot).await
                }
                Stop::Failed(HostError::ModuleNotLoaded(module)) => {
                    load_module(io, module).await.map(drop)
                }
                Stop::Failed(HostError::GrowthExceeded) => {
                    permit.acquire(&io.replay_gate, kind).await;
                    self.check_caller(io)
                }
                Stop::Failed(error) => Err(Error::Unavailable(error.to_string())),
                stop => return (writer, Ok(stop)),
            };
        }
    }

    /// Drops the processes of other owners, reads the short gaps together, and replays the long ones.
    async fn prepare_bases(&self, io: &Io, writer: &mut RowWriter) -> Result<()> {
        remove_other_owners(io, writer).await?;
        let (mut short_gaps, mut long_gaps) = (Vec::new(), Vec::new());
        for (process, base) in &mut writer.bases {
            let Base::Behind { replay, slot, log_hash, .. } = base else { continue };
            let first_slot = replay.get_buffered_slot() + 1;
            let range =
                EntryRange { process: *process, first_slot, last_slot: *slot, log_hash: *log_hash };
            match slot.checked_sub(first_slot) {
                None => {}
                Some(..MAX_PREFETCHED_SLOTS) => short_gaps.push((replay, range)),
                Some(_) => long_gaps.push((replay, range)),
            }
        }
        let mut byte_count = 0;
        while !short_gaps.is_empty() && byte_count < MAX_PREFETCHED_BYTES {
            let ranges = short_gaps.iter().map(|(_, range)| *range).collect();
            let logs = storage::read_ranges(io, TaskKind::Read, ranges).await?;
            ensure!(!logs.is_empty(), Unavailable, "storage answered for no range of entries");
            for ((replay, _), log) in short_gaps.drain(..logs.len()).zip(logs) {
                byte_count += log.iter().map(|entry| entry.message.estimate_size()).sum::<usize>();
                replay.entries.extend(log);
            }
        }
        // Those beyond the limit are replayed one at a time, when their steps come.
        let state_bytes = &AtomicUsize::new(0);
        let mut replays = Vec::new();
        for (replay, range) in long_gaps {
            replays.push(
                async move {
                    if state_bytes.load(Relaxed) < MAX_SMALL_REPLAY_BYTES {
                        self.advance_replay(io, replay, range.last_slot, range.log_hash).await?;
                        state_bytes.fetch_add(replay.snapshot.state.resident_bytes(), Relaxed);
                    }
                    Ok(())
                }
                .boxed(),
            );
        }
        // No replay is dropped while a worker has its entries, so a failure keeps all progress.
        let outcomes = stream::iter(replays).buffer_unordered(MAX_CONCURRENT_REPLAYS);
        outcomes.collect::<Vec<Result<()>>>().await.into_iter().collect()
    }

    async fn advance_replay(
        &self,
        io: &Io,
        replay: &mut Replay,
        slot: Slot,
        log_hash: Hash,
    ) -> Result<()> {
        (replay.deadline, replay.kind) = (self.deadline, TaskKind::ExpensiveRead);
        (replay.is_cancelled, replay.prefetch_hash) =
            (Some(self.is_cancelled.clone()), Some(log_hash));
        replay.advance_to(io, slot, slot).await
    }
}

/// A feed of one owner replays no process of another, even if that is not in memory.
async fn remove_other_owners(io: &Io, writer: &mut RowWriter) -> Result<()> {
    let Some(owner) = writer.query.processes.owner else { return Ok(()) };
    let is_unknown = |base: &Base| matches!(base, Base::Behind { is_owner_known: false, .. });
    let unknown = writer.bases.iter().filter(|(_, base)| is_unknown(base));
    let unknown = Vec::from_iter(unknown.map(|(process, _)| *process));
    if unknown.is_empty() {
        return Ok(());
    }
    let request = Request::GetHeads(unknown.clone());
    let response = storage::request_from_replicas(io, io.lane, request).await?;
    let heads = unpack_response!(response, Response::Heads(heads) => heads)?;
    let others = (unknown.into_iter().zip(heads))
        .filter(|(_, head)| head.owner.is_some_and(|actual| actual != owner));
    let others = BTreeSet::from_iter(others.map(|(process, _)| process));
    writer.bases.retain(|process, _| !others.contains(process));
    writer.steps.retain(|((_, entry), _)| !others.contains(&entry.process()));
    Ok(())
}

fn get_progress(base: Base) -> Option<Snapshot> {
    let Base::Behind { replay, .. } = base else { return None };
    Some(replay.snapshot).filter(|snapshot| snapshot.slot() > 0)
}

fn sign_page(
    io: &Io,
    query: PageQuery,
    outcome: PageOutcome,
    certified_height: Height,
    rows: Bytes,
) -> Response {
    let statement = Signed::new(&io.identity, PageStatement { query, outcome, certified_height });
    Response::FeedPage(FeedPage { statements: vec![statement], rows })
}
