//! Finds the unfinished work of shards that this unit starts to serve.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
};

use futures::future::{join_all, try_join_all};
use parking_lot::Mutex;
use veract_packets::{PROCESS_PAGE_SIZE, Request, Response};
use veract_protocol::{
    Committee, Error, Feed, Hash, Height, NodeId, ProcessId, Registry, Result, ShardId, Slot,
    ensure, limits::MAX_BATCH_ITEMS,
};
use veract_state_machine::TaskKind;

use super::{
    format::{CursorReader, MAX_CURSOR_BYTES, PendingWork, ShardCursor},
    merge::CursorMerge,
};
use crate::{
    storage::{self, REQUEST_TIMEOUT, RETRY_DELAY, fetch_height, unpack_response},
    tasks::Io,
};

/// The number of a shard's latest committees whose cursors are considered.
const COMMITTEE_HISTORY_LENGTH: usize = 8;
/// The cost of one record's signature check, counted against `MAX_CURSOR_BYTES`.
const RECORD_OVERHEAD_BYTES: usize = 64 << 10;
/// A scan reads this many parts of its blocks concurrently, unless they would be shorter than `MIN_PART_BLOCKS`.
const SCAN_PART_COUNT: Height = 4;
const MIN_PART_BLOCKS: Height = 16;

/// A process's last slot, and its log hash if a verified feed has shown it.
type KnownHead = (Slot, Option<Hash>);
type UnitCursors = BTreeMap<ShardId, ShardCursor>;

pub struct Recovery {
    /// `pending_work_items` cover every entry of the shards up to this height.
    pub height: Height,
    /// Each process with unfinished work, and its head as of `height`.
    pub pending_work_items: Vec<(ProcessId, PendingWork, KnownHead)>,
    /// What this unit had logged.
    pub own_cursors: UnitCursors,
}

/// What the cursors and the blocks above them say about the shards.
struct Scan {
    merges: BTreeMap<ShardId, CursorMerge>,
    head_slots: BTreeMap<ProcessId, KnownHead>,
}

impl Scan {
    /// Adds the entries of `feed` up to `last_height`. Feeds may arrive in any order.
    fn add_feed(&mut self, feed: &Feed, last_height: Height) {
        for block in feed.blocks.iter().take_while(|block| block.height() <= last_height) {
            for entry in &block.entries {
                let head = self.head_slots.entry(entry.process()).or_default();
                if entry.slot >= head.0 {
                    *head = (entry.slot, Some(entry.log_hash()));
                }
                if let Some(merge) = self.merges.get_mut(&entry.process().shard()) {
                    merge.add_entry(block.height(), entry.process(), entry.slot);
                }
            }
        }
    }
}

/// Recovers the ascending `shards`, retrying until storage answers.
pub async fn recover_shards(io: &Io, shards: &[ShardId]) -> Recovery {
    // A replica that turns out to lag has also served old cursors, so both steps are repeated.
    let fetch_start = || async {
        let (merges, own_cursors) = fetch_merges(io, shards).await?;
        let required_height = merges.values().map(CursorMerge::get_start_height).max();
        let listed: BTreeSet<_> = merges.values().flat_map(CursorMerge::processes).collect();
        let heads =
            fetch_head_slots(io, &Vec::from_iter(listed), required_height.unwrap_or(0)).await?;
        Ok((merges, own_cursors, heads))
    };
    let (merges, own_cursors, (head_slots, mut height)) =
        retry_until_success(io, fetch_start).await;
    let mut scan = Scan { merges, head_slots };
    let drop_lagging_cursors = move |_: &Io| {
        let Scan { merges, head_slots } = &mut scan;
        for merge in merges.values_mut() {
            merge.drop_lagging_cursors(|process| head_slots[&process].0);
        }
        scan
    };
    let scan = io.run_on_worker(TaskKind::Compute, drop_lagging_cursors).await;
    let mut start_height =
        scan.merges.values().map(CursorMerge::get_start_height).min().unwrap_or(0);
    io.count("compute_recovery_scanned_blocks", height - start_height);
    let scan = Arc::new(Mutex::new(scan));
    while !scan_blocks(io, shards, start_height..height, &scan).await {
        // Any process may have entries in the lost blocks, so none of its slots counts as done.
        tracing::warn!(lane = %io.lane, start_height, "blocks are lost; executing every process again");
        let heads;
        (heads, start_height, height) =
            retry_until_success(io, || fetch_all_heads(io, shards, height)).await;
        let Scan { merges, head_slots } = &mut *scan.lock();
        for (process, slot) in heads {
            head_slots.insert(process, (slot, None));
            if let Some(merge) = merges.get_mut(&process.shard()) {
                merge.add_entry(Height::MAX, process, 1);
            }
        }
    }
    let decide_pending_work_items = move |_: &Io| {
        let Scan { merges, head_slots } = &*scan.lock();
        let pending_work_items = merges.values().flat_map(CursorMerge::decide_pending_work_items);
        pending_work_items
            .map(|(process, pending_work)| (process, pending_work, head_slots[&process]))
            .collect()
    };
    let pending_work_items = io.run_on_worker(TaskKind::Compute, decide_pending_work_items).await;
    Recovery { height, pending_work_items, own_cursors }
}

/// Adds the entries above `heights.start` and up to `heights.end` to `scan`, and returns false if blocks
/// are lost. Storage hashes whole blocks, so one read at a time would be little faster than a busy lane.
async fn scan_blocks(
    io: &Io,
    shards: &[ShardId],
    heights: Range<Height>,
    scan: &Arc<Mutex<Scan>>,
) -> bool {
    let part_length = (heights.end - heights.start).div_ceil(SCAN_PART_COUNT).max(MIN_PART_BLOCKS);
    let scan_part = |mut scanned_height: Height| async move {
        let last_height = heights.end.min(scanned_height + part_length);
        while scanned_height < last_height {
            let read_feed = || async move {
                let (replica, heights) =
                    (storage::select_replica(io, io.lane)?, scanned_height + 1..=last_height);
                match storage::read_feed(io, io.lane, replica, shards.to_vec(), heights).await {
                    Err(Error::NotFound(_)) => Ok(None),
                    feed => feed.map(Some),
                }
            };
            let Some(feed) = retry_until_success(io, read_feed).await else { return false };
            scanned_height = feed.last_height();
            let scan = scan.clone();
            let add_feed = move |_: &Io| scan.lock().add_feed(&feed, last_height);
            io.run_on_worker(TaskKind::Compute, add_feed).await;
        }
        true
    };
    let parts = (heights.start..heights.end).step_by(part_length as usize).map(scan_part);
    join_all(parts).await.into_iter().all(|is_scanned| is_scanned)
}

async fn retry_until_success<T, F: Future<Output = Result<T>>>(
    io: &Io,
    start_attempt: impl Fn() -> F,
) -> T {
    let mut delay = RETRY_DELAY;
    loop {
        match start_attempt().await {
            Ok(value) => return value,
            Err(error) => tracing::debug!(lane = %io.lane, %error, "recovery step failed"),
        }
        io.sleep(delay).await;
        delay = (delay + RETRY_DELAY / 4).min(5 * RETRY_DELAY);
    }
}

/// Returns the cursors to merge for each of `shards`, and this unit's own.
async fn fetch_merges(
    io: &Io,
    shards: &[ShardId],
) -> Result<(BTreeMap<ShardId, CursorMerge>, UnitCursors)> {
    let registry = io.registry();
    let mut units = BTreeSet::from([io.identity.node_id]);
    for shard in shards {
        units.extend(
            get_recent_committees(&registry, *shard)
                .iter()
                .flat_map(|committee| &committee.members),
        );
    }
    let fetched =
        try_join_all(units.iter().map(|unit| fetch_cursors(io, *unit, CursorReader::default())))
            .await?;
    let mut cursors: BTreeMap<_, _> =
        units.into_iter().zip(fetched.into_iter().map(CursorReader::into_cursors)).collect();
    let merges =
        shards.iter().map(|shard| (*shard, select_cursors(&registry, *shard, &cursors))).collect();
    Ok((merges, cursors.remove(&io.identity.node_id).unwrap_or_default()))
}

fn get_recent_committees(registry: &Registry, shard: ShardId) -> &[Committee] {
    let committees = registry.get_committees(shard);
    &committees[committees.len().saturating_sub(COMMITTEE_HISTORY_LENGTH)..]
}

/// Chooses the committee whose threshold of cursors reaches highest. Cursors of different
/// committees never count together, because each committee may have a dishonest member.
///
/// Each convicted member lowers its committee's threshold, since it is one of the dishonest members
/// that the threshold allows for. If there are more, an auditor's repair delivers what they hide, and
/// they cannot force a replay of the shard's whole history. So such a committee counts only until
/// each member of a later one without convictions has logged a cursor.
fn select_cursors(
    registry: &Registry,
    shard: ShardId,
    cursors: &BTreeMap<NodeId, UnitCursors>,
) -> CursorMerge {
    let (mut candidates, mut has_credible_cursors) = (Vec::new(), false);
    for committee in get_recent_committees(registry, shard).iter().rev() {
        let mut members = committee.members.clone();
        members.retain(|unit| !registry.is_convicted(*unit));
        let convicted_count = committee.members.len() - members.len();
        let is_credible = convicted_count == 0;
        if members.is_empty() {
            members.clone_from(&committee.members);
        }
        let threshold = registry.get_threshold(shard).saturating_sub(convicted_count).max(1);
        let mut found: Vec<_> =
            members.iter().filter_map(|unit| cursors.get(unit)?.get(&shard)).collect();
        found.sort_by_key(|cursor| std::cmp::Reverse(cursor.height));
        if is_credible || !has_credible_cursors {
            has_credible_cursors |= is_credible && found.len() == members.len();
            candidates.push((found, threshold));
        }
    }
    let best = (candidates.into_iter().rev())
        .max_by_key(|(found, threshold)| found.get(threshold - 1).map(|cursor| cursor.height));
    let (found, threshold) = best.unwrap_or((Vec::new(), registry.get_threshold(shard)));
    CursorMerge::new(found.into_iter().cloned().collect(), threshold)
}

/// Adds the records that `unit` has logged above `reader.last_height` to `reader`.
pub async fn fetch_cursors(
    io: &Io,
    unit: NodeId,
    mut reader: CursorReader,
) -> Result<CursorReader> {
    let mut byte_count = 0;
    while byte_count < MAX_CURSOR_BYTES {
        let after_height = reader.last_height;
        let response =
            storage::request_from_replicas(io, io.lane, Request::GetCursors { unit, after_height })
                .await?;
        let records = unpack_response!(response, Response::Cursors(records) => records)?;
        let Some((last_height, _)) = records.last() else { break };
        reader.last_height = *last_height;
        byte_count += records
            .iter()
            .map(|(_, record)| RECORD_OVERHEAD_BYTES + record.statement.data.len())
            .sum::<usize>();
        let (registry, lane) = (io.registry(), io.lane);
        let read_records = move |_: &Io| -> Result<_> {
            for (height, record) in &records {
                ensure!(
                    record.signer == unit && record.statement.lane == lane,
                    InvalidProof,
                    "cursor at height {height} is not that of unit {unit} in lane {lane}"
                );
                record.verify_stored(&registry)?;
                // Without cuts, a recovery may keep a cursor and lose deliveries that it counts as done.
                let may_be_outdated =
                    !registry.parameters().has_cuts() && registry.recovery_epoch() > 0;
                if !may_be_outdated || record.verify(&registry).is_ok() {
                    reader.add_record(&record.statement);
                }
            }
            Ok(reader)
        };
        reader = io.run_on_worker(TaskKind::Compute, read_records).await?;
    }
    Ok(reader)
}

/// Returns the last slots of `processes`, each as of some height from `required_height` to the
/// returned one.
async fn fetch_head_slots(
    io: &Io,
    processes: &[ProcessId],
    required_height: Height,
) -> Result<(BTreeMap<ProcessId, KnownHead>, Height)> {
    let replica = storage::select_replica(io, io.lane)?;
    fetch_height(io, replica, required_height).await?;
    let mut head_slots = BTreeMap::new();
    for chunk in processes.chunks(MAX_BATCH_ITEMS) {
        let response = storage::request_from_node(
            io,
            io.lane,
            replica,
            Request::GetHeads(chunk.to_vec()),
            REQUEST_TIMEOUT,
        )
        .await?;
        let heads = unpack_response!(response, Response::Heads(heads) => heads)?;
        ensure!(
            heads.len() == chunk.len(),
            Malformed,
            "storage returned {} heads for {} processes",
            heads.len(),
            chunk.len()
        );
        head_slots
            .extend(chunk.iter().zip(heads).map(|(process, head)| (*process, (head.slot, None))));
    }
    Ok((head_slots, fetch_height(io, replica, required_height).await?))
}

/// Returns the last slots of all ids of `shards`, and the two heights between which they were read.
/// Both are at least `required_height`. An id without a spawn may owe failure replies.
async fn fetch_all_heads(
    io: &Io,
    shards: &[ShardId],
    required_height: Height,
) -> Result<(BTreeMap<ProcessId, Slot>, Height, Height)> {
    let replica = storage::select_replica(io, io.lane)?;
    let (first_height, mut heads) =
        (fetch_height(io, replica, required_height).await?, BTreeMap::new());
    let mut page_starts =
        Vec::from_iter(shards.iter().map(|shard| ProcessId::new(*shard, Hash::ZERO)));
    while let Some(first) = page_starts.pop() {
        let request = Request::ListHeads { first };
        let response =
            storage::request_from_node(io, io.lane, replica, request, REQUEST_TIMEOUT).await;
        // A replica spaces out its searches.
        if let Err(Error::Overloaded(_)) = response {
            page_starts.push(first);
            io.sleep(RETRY_DELAY).await;
            continue;
        }
        let page = unpack_response!(response?, Response::Processes(page) => page)?;
        page_starts.extend(page.get(PROCESS_PAGE_SIZE - 1).map(|(process, _)| *process));
        heads.extend(page.into_iter().map(|(process, head)| (process, head.slot)));
    }
    Ok((heads, first_height, fetch_height(io, replica, first_height).await?))
}
