//! Loads the states that a shard's other members have in memory, before messages need them.
//!
//! The members name only processes and log positions. States come from replay, as in any load.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::RangeInclusive,
};

use futures::{StreamExt, future::join_all, stream};
use veract_packets::{Request, Response};
use veract_protocol::{
    Hash, NodeId, ProcessId, Registry, Result, ShardId, Slot, limits::MAX_BATCH_ITEMS,
};
use veract_state_machine::{Address, TaskKind};

use crate::{
    execution::Executor,
    log_tails::{LogTail, ReplayStart, find_local_states, read_log_tails, take_request},
    replay::{LoadedState, Replay},
    storage::{REQUEST_TIMEOUT, unpack_response},
    tasks::Io,
};

/// Bounds the list of one member to a million processes.
const MAX_PAGE_COUNT: usize = 256;
/// A process whose local state lacks so few slots is not preloaded. Its next message loads it about as
/// fast, and most processes get none while the unit returns.
const SKIPPED_SLOT_COUNTS: RangeInclusive<Slot> = 1..=32;
const LOADS_PER_BATCH: usize = 128;
const MAX_CONCURRENT_REPLAYS: usize = 16;
/// The time for which one replay may continue. A message for its process loads it in any case.
const REPLAY_TIMEOUT: u64 = 10 * REQUEST_TIMEOUT;
/// After this many failed loads the remaining hints are dropped, since a member may have invented them.
const MAX_FAILURE_COUNT: usize = 64;

/// The head of a process whose state another member has.
pub struct Hint {
    process: ProcessId,
    slot: Slot,
    /// The log hash at `slot`, if a threshold of the committee named it. Otherwise storage proves the log.
    log_hash: Option<Hash>,
}

pub struct PreloadedState {
    pub state: LoadedState,
    /// The number of convictions at the start of the load.
    pub conviction_count: usize,
}

pub enum PreloadEvent {
    Listed(Vec<Hint>),
    Loaded(Box<PreloadedState>),
    BatchFinished { failure_count: usize },
}

/// Runs one request or one batch of loads at a time, so that it leaves storage and the workers to
/// the loads that messages wait for.
#[derive(Default)]
pub struct Preloader {
    unlisted: Vec<ShardId>,
    /// The shards of `hints` and of the running task.
    active: Vec<ShardId>,
    hints: VecDeque<Hint>,
    is_running: bool,
    failure_count: usize,
}

impl Preloader {
    pub fn add_shards(&mut self, shards: &[ShardId]) {
        self.unlisted.extend(shards);
    }

    pub fn remove_shard(&mut self, shard: ShardId) {
        self.unlisted.retain(|other| *other != shard);
        self.active.retain(|other| *other != shard);
        self.hints.retain(|hint| hint.process.shard() != shard);
    }

    pub fn is_finished(&self, shard: ShardId) -> bool {
        !self.unlisted.contains(&shard) && !self.active.contains(&shard)
    }

    pub fn is_idle(&self) -> bool {
        self.unlisted.is_empty() && self.active.is_empty()
    }

    pub fn count_hints(&self) -> usize {
        self.hints.len()
    }

    pub fn handle_event(&mut self, executor: &mut Executor, event: PreloadEvent) {
        match event {
            PreloadEvent::Listed(mut hints) => {
                hints.retain(|hint| self.active.contains(&hint.process.shard()));
                (self.hints, self.is_running, self.failure_count) = (hints.into(), false, 0);
            }
            PreloadEvent::Loaded(state) => {
                if self.active.contains(&state.state.snapshot.state.id().shard()) {
                    executor.install_preloaded_state(*state);
                }
            }
            PreloadEvent::BatchFinished { failure_count } => {
                (self.is_running, self.failure_count) = (false, self.failure_count + failure_count)
            }
        }
    }

    pub fn flush(&mut self, io: &Io, executor: &Executor, may_preload: bool) {
        if self.is_running || !may_preload {
            return;
        }
        if self.failure_count >= MAX_FAILURE_COUNT || !executor.has_preload_capacity() {
            self.hints.clear();
        }
        let hints = std::iter::from_fn(|| self.hints.pop_front());
        let needed = hints.filter(|hint| executor.accepts_preload(hint.process, hint.slot));
        let batch: Vec<_> = needed.take(LOADS_PER_BATCH).collect();
        if !batch.is_empty() {
            self.is_running = true;
            return io.start_task(|io| load_batch(io, batch));
        }
        (self.active, self.hints) = (std::mem::take(&mut self.unlisted), VecDeque::new());
        if !self.active.is_empty() {
            self.is_running = true;
            io.start_task(|io| list_hints(io, self.active.clone()));
        }
    }
}

async fn list_hints(io: Io, shards: Vec<ShardId>) {
    let (registry, mut shards_by_member) = (io.registry(), BTreeMap::<_, Vec<_>>::new());
    for shard in shards {
        for member in registry.get_committee(shard) {
            shards_by_member.entry(*member).or_default().push(shard);
        }
    }
    shards_by_member.remove(&io.identity.node_id);
    let requests =
        shards_by_member.iter().map(|(member, shards)| fetch_heads(&io, *member, shards));
    let lists = join_all(requests).await;
    let threshold = registry.parameters().get_lane_range(io.lane).committee_threshold.into();
    let hints =
        io.run_on_worker(TaskKind::Background, move |_| merge_heads(lists, threshold)).await;
    io.emit_event(PreloadEvent::Listed(hints));
}

type Heads = Vec<(ProcessId, Slot, Hash)>;

/// Returns what `member` lists for `shards` until its list ends or it fails.
async fn fetch_heads(io: &Io, member: NodeId, shards: &[ShardId]) -> Heads {
    let (mut all_heads, mut offset) = (Heads::new(), Some(0));
    for _ in 0..MAX_PAGE_COUNT {
        let Some(first_index) = offset else { break };
        let request = Request::ListStates { shards: shards.to_vec(), first_index };
        let address = Address::for_node(member, io.lane);
        let page = io.send_request(address, request, REQUEST_TIMEOUT).await.and_then(|response| {
            unpack_response!(response, Response::States { heads, next_index } => (heads, next_index))
        });
        let Ok((heads, next_index)) = page else { break };
        let heads = heads.into_iter().take(MAX_BATCH_ITEMS);
        all_heads.extend(heads.filter(|(process, ..)| shards.contains(&process.shard())));
        offset = next_index;
    }
    all_heads
}

/// Returns one hint per process in `lists`, which distinct members of its committee sent. Long logs
/// come first, because their processes are the busiest and their loads the slowest.
fn merge_heads(lists: Vec<Heads>, threshold: usize) -> Vec<Hint> {
    let mut heads = Heads::new();
    for mut list in lists {
        list.sort_unstable();
        list.dedup();
        heads.append(&mut list);
    }
    heads.sort_unstable();
    let select_hint = |heads: &[(ProcessId, Slot, Hash)]| {
        let agreed =
            heads.chunk_by(|left, right| left == right).find(|same| same.len() >= threshold);
        let (process, slot, log_hash) = agreed.unwrap_or(heads)[0];
        Hint { process, slot, log_hash: agreed.map(|_| log_hash) }
    };
    let mut hints: Vec<_> =
        heads.chunk_by(|left, right| left.0 == right.0).map(select_hint).collect();
    hints.retain(|hint| (1..Slot::MAX / 2).contains(&hint.slot));
    hints.sort_by_key(|hint| std::cmp::Reverse(hint.slot));
    hints
}

async fn load_batch(io: Io, hints: Vec<Hint>) {
    // A revocation after this may affect the local states.
    let registry = io.registry();
    let queries = hints.iter().map(|hint| (hint.process, 1..=hint.slot)).collect();
    let (mut tails, mut starts) = (Vec::new(), Vec::new());
    for (base, hint) in find_local_states(&io, queries).await.into_iter().zip(hints) {
        let Hint { process, slot: last_slot, log_hash } = hint;
        let missing_count = base.as_ref().map(|base| last_slot - base.state.slot());
        match log_hash {
            _ if missing_count.is_some_and(|count| SKIPPED_SLOT_COUNTS.contains(&count)) => {}
            Some(log_hash) => {
                tails.push((LogTail::new(&registry, process, (last_slot, log_hash), base), hint))
            }
            None => starts.push((hint, ReplayStart::default())),
        }
    }
    while let Some((request, hints)) = take_request(&mut tails) {
        starts.extend(
            hints.into_iter().zip(read_log_tails(&io, TaskKind::Background, request).await),
        );
    }
    let loads: Vec<_> =
        starts.into_iter().map(|(hint, start)| load_state(&io, &registry, hint, start)).collect();
    let results: Vec<_> =
        stream::iter(loads).buffer_unordered(MAX_CONCURRENT_REPLAYS).collect().await;
    let failure_count = results.iter().filter(|result| result.is_err()).count();
    io.emit_event(PreloadEvent::BatchFinished { failure_count });
}

async fn load_state(io: &Io, registry: &Registry, hint: Hint, start: ReplayStart) -> Result<()> {
    let mut replay = Replay::for_load(registry, hint.process, start, TaskKind::Background);
    (replay.prefetch_hash, replay.deadline) = (hint.log_hash, io.now() + REPLAY_TIMEOUT);
    replay.advance_to(io, hint.slot, hint.slot).await?;
    let conviction_count = registry.convictions().len();
    let state = PreloadedState { state: replay.finish_load().0, conviction_count };
    io.emit_event(PreloadEvent::Loaded(Box::new(state)));
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn log_hash_is_trusted_only_from_a_threshold_of_members() {
        let [first, second] = [1, 2].map(|byte| ProcessId::new(ShardId(0), Hash([byte; 32])));
        let (agreed, forged) = ((first, 9, Hash([3; 32])), (second, 5, Hash([4; 32])));
        let lists = vec![vec![forged, agreed, forged], vec![agreed, (second, 5, Hash([5; 32]))]];
        let hints = merge_heads(lists, 2);
        let actual =
            Vec::from_iter(hints.iter().map(|hint| (hint.process, hint.slot, hint.log_hash)));
        assert_eq!(actual, [(first, 9, Some(agreed.2)), (second, 5, None)]);
    }
}
