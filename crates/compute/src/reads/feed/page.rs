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
use veract_packets::{
    EntryRange, FeedPage, LanePosition, PageOutcome, PageQuery, PageStatement, Request, Response,
};
use veract_protocol::{
    Bytes, Error, Hash, Height, Result, SECOND, Signed, Slot, ensure, hash_object,
};
use veract_state_machine::{Instant, TaskKind};
use veract_vm::HostError;

use super::{
    blocks::{LAG_BACKOFF, MAX_WAIT_COUNT, read_page_entries},
    failed_spawns::load_failed_spawn,
    lookup::{Base, Chunk, Lookup},
    page_entries::{PageEntries, PositionedEntry},
    rows::{RowWriter, Stop},
    slots::{ExecutedSlot, SlotCache},
    spawn_wait::{SpawnLookup, wait_for_spawns},
    states::StateCache,
};
use crate::{
    modules::load_module,
    replay::{Replay, Snapshot},
    replay_gate::MAX_SMALL_REPLAY_BYTES,
    replay_permit::ReplayPermit,
    storage::{self, unpack_response},
    tasks::Io,
};

/// The entries that the lane's thread looks up in one round.
const MAX_CHUNK_ENTRIES: usize = 256;
/// A longer gap may have a checkpoint, and its round trip is a small part of its cost.
const MAX_PREFETCHED_SLOTS: Slot = 256;
const MAX_PREFETCHED_BYTES: usize = 16 << 20;
const MAX_CONCURRENT_REPLAYS: usize = 8;
/// A page that is not built this long after its request is refused. Its caller's timeout is near.
const MAX_PAGE_TIME: u64 = 20 * SECOND;
/// A page that takes longer keeps its slots: its caller may time out, also for another shard's page.
const SLOW_PAGE_TIME: u64 = 3 * SECOND;
/// After this, a page replays only the base of its next step, so that each attempt passes some steps.
const MAX_PREPARATION_TIME: u64 = MAX_PAGE_TIME / 2;

pub enum FeedEvent {
    /// With the number of its page.
    Lookup(u64, Lookup),
    Spawns(SpawnLookup),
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
    pub received_at: Instant,
    pub is_cancelled: Arc<AtomicBool>,
    pub states: Arc<Mutex<StateCache>>,
    pub slots: Arc<Mutex<SlotCache>>,
}

/// Refuses a page that was requested at `received_at`, if its deadline has passed.
pub fn check_deadline(received_at: Instant, now: Instant) -> Result<()> {
    ensure!(
        now < received_at + MAX_PAGE_TIME,
        Overloaded,
        "the page was not built in time; a retry continues it"
    );
    Ok(())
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
        let Some(PageEntries { entries, spawns, end, last_time, certified_height, .. }) =
            read_page_entries(io, &self.slots, &query).await?
        else {
            return Ok(sign_page(io, query, PageOutcome::HistoryChanged, 0, Bytes::new()));
        };
        // Members with different registries must end the page at the same row.
        let shard_count = io.registry().parameters().get_shard_range(query.shard).end_shard();
        let mut writer = RowWriter::new(query, shard_count);
        writer.failed_spawns = spawns;
        let (mut writer, outcome) = self.write_rows(io, writer, entries).await;
        if outcome.is_err()
            || self.is_cancelled.load(Relaxed)
            || io.now() >= self.received_at + SLOW_PAGE_TIME
        {
            self.keep_slots(std::mem::take(&mut writer.passed_slots));
            *snapshots = take_progress(&mut writer);
        }
        let end = outcome?.unwrap_or(end);
        let (spawns, deadline) =
            (std::mem::take(&mut writer.spawns), self.received_at + SLOW_PAGE_TIME);
        let send_lookup = |lookup| self.events.lock().push_back(FeedEvent::Spawns(lookup));
        wait_for_spawns(io, send_lookup, &writer.selected_slots, spawns, deadline).await?;
        let sign_rows = move |io: &Io| {
            let (query, rows) = writer.into_rows();
            let outcome = PageOutcome::Rows { end, last_time, hash: hash_object(&rows) };
            sign_page(io, query, outcome, certified_height, rows)
        };
        Ok(io.run_on_worker(TaskKind::Read, sign_rows).await)
    }

    /// Passes `entries` to `writer`, and returns the end of the page if it is full.
    async fn write_rows(
        &self,
        io: &Io,
        mut writer: RowWriter,
        mut entries: VecDeque<PositionedEntry>,
    ) -> (RowWriter, Result<Option<LanePosition>>) {
        let mut wait_count = 0;
        while !entries.is_empty() {
            if let Err(error) = self.check_caller(io) {
                return (writer, Err(error));
            }
            let (sender, receiver) = oneshot::channel();
            self.events.lock().push_back(FeedEvent::Lookup(
                self.number,
                Lookup {
                    entries: entries.drain(..entries.len().min(MAX_CHUNK_ENTRIES)).collect(),
                    filter: writer.query.processes,
                    may_postpone: wait_count < MAX_WAIT_COUNT,
                    states: self.states.clone(),
                    slots: self.slots.clone(),
                    sender,
                },
            ));
            let Chunk { steps, bases, postponed, excluded } =
                receiver.await.expect("the machine answers each look-up");
            (writer.steps, writer.bases) = (steps.into(), bases);
            writer.passed_slots.extend(excluded);
            let stop;
            (writer, stop) = self.run_chunk(io, writer).await;
            match stop {
                Ok(Stop::Full(position)) => return (writer, Ok(Some(position))),
                Ok(_) => {}
                Err(error) => return (writer, Err(error)),
            }
            if !postponed.is_empty() {
                io.sleep(LAG_BACKOFF.get_delay(wait_count)).await;
                wait_count += 1;
            }
            let unused = writer.steps.drain(..).map(|(entry, _)| entry).chain(postponed);
            unused.rev().for_each(|entry| entries.push_front(entry));
        }
        (writer, Ok(None))
    }

    fn keep_slots(&self, slots: Vec<ExecutedSlot>) {
        let displaced = self.slots.lock().insert_slots(slots);
        drop(displaced);
    }

    fn check_caller(&self, io: &Io) -> Result<()> {
        ensure!(!self.is_cancelled.load(Relaxed), Unavailable, "the page was cancelled");
        check_deadline(self.received_at, io.now())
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
                if matches!(stop, Stop::Done | Stop::Full(_) | Stop::Memory) {
                    writer.release_states(&states);
                }
                (writer, stop)
            };
            let stop;
            (writer, stop) = io.run_on_worker(kind, run_steps).await;
            // A large state keeps its permit until the chunk releases it.
            if !permit.has_memory() {
                permit = ReplayPermit::new(None);
            }
            io.count("compute_replayed_slots", std::mem::take(&mut writer.replayed_slot_count));
            self.keep_slots(std::mem::take(&mut writer.later_slots));
            outcome = match stop {
                Stop::Fuel => self.check_caller(io),
                Stop::NeedsBase(process) => match writer.bases.get_mut(&process) {
                    Some(Base::Behind { replay, slot, log_hash, .. }) => {
                        self.advance_replay(
                            io,
                            replay,
                            *slot,
                            *log_hash,
                            MAX_PAGE_TIME,
                            &mut permit,
                        )
                        .await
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
                    permit.raise_limit(io, kind).await.and_then(|()| self.check_caller(io))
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
                        // A replay that fails or grows large here continues when its step comes.
                        let permit = &mut ReplayPermit::for_small_replay();
                        let EntryRange { last_slot, log_hash, .. } = range;
                        _ = self
                            .advance_replay(
                                io,
                                replay,
                                last_slot,
                                log_hash,
                                MAX_PREPARATION_TIME,
                                permit,
                            )
                            .await;
                        state_bytes.fetch_add(replay.snapshot.state.resident_bytes(), Relaxed);
                    }
                }
                .boxed(),
            );
        }
        // No replay is dropped while a worker has its entries, so a failure keeps all progress.
        stream::iter(replays).buffer_unordered(MAX_CONCURRENT_REPLAYS).collect::<()>().await;
        Ok(())
    }

    async fn advance_replay(
        &self,
        io: &Io,
        replay: &mut Replay,
        slot: Slot,
        log_hash: Hash,
        timeout: u64,
        permit: &mut ReplayPermit,
    ) -> Result<()> {
        (replay.deadline, replay.kind) = (self.received_at + timeout, TaskKind::ExpensiveRead);
        (replay.is_cancelled, replay.prefetch_hash) =
            (Some(self.is_cancelled.clone()), Some(log_hash));
        replay.advance_with_permit(io, slot, slot, permit).await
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

/// Returns the states of the remaining steps. That of the next step is last, so a cache drops it last.
fn take_progress(writer: &mut RowWriter) -> Vec<Snapshot> {
    let bases =
        writer.steps.iter().filter_map(|((_, entry), _)| writer.bases.remove(&entry.process()));
    let mut snapshots = Vec::from_iter(bases.map(|base| match base {
        Base::Ready(snapshot) => *snapshot,
        Base::Behind { replay, .. } => replay.snapshot,
    }));
    snapshots.retain(|snapshot| snapshot.slot() > 0);
    snapshots.reverse();
    snapshots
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
