//! The attested results of every process of an owner or a module.
//!
//! It follows the lanes' certified blocks, so no node can omit a slot, and a position is one block
//! of each lane however many processes there are.

use std::fmt;
use std::str::FromStr;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use foldhash::HashMap;
use futures::future::try_join_all;
use futures::stream::{self, StreamExt, TryStreamExt};
use veract_protocol::limits::MAX_BATCH_ITEMS;
use veract_protocol::wire::Request;
use veract_protocol::{
    Error, ExecutionResult, FeedBlock, HashedEntry, Height, LaneId, ProcessId, Registry, Slot,
    Timestamp,
};

use super::failover::Failover;
use super::search::MAX_CONCURRENT_READS;
use super::{ProcessFilter, Requester, expect_response};
use crate::attestation::find_quorum;
use crate::{AttestedResult, ClientError, Result};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// A page takes further blocks of a lane until it has this many entries or blocks.
const TARGET_PAGE_ITEMS: usize = 4_096;
const TARGET_LANE_BYTES: usize = 4 << 20;
/// A page whose results are larger is read again with fewer entries.
const MAX_RESULT_BYTES: usize = 32 << 20;

/// The first `entry_count` entries of the block at `height`, and all earlier ones.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct LanePosition {
    height: Height,
    /// That block's time, in which a block that replaces it after a restore differs.
    time: Timestamp,
    entry_count: u64,
}

/// A position of a [`ProcessFeed`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FeedCursor(Vec<LanePosition>);

impl fmt::Display for FeedCursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().enumerate().try_for_each(|(index, position)| {
            let (LanePosition { height, time, entry_count }, separator) =
                (position, if index > 0 { "." } else { "" });
            write!(formatter, "{separator}{height:x}-{time:x}-{entry_count:x}")
        })
    }
}

impl FromStr for FeedCursor {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let parse_position = |text: &str| {
            let numbers = text.split('-').map(|digits| u64::from_str_radix(digits, 16).ok());
            let [height, time, entry_count] =
                numbers.collect::<Option<Vec<_>>>()?.try_into().ok()?;
            Some(LanePosition { height, time, entry_count })
        };
        let positions = text.trim().split('.').map(parse_position).collect::<Option<_>>();
        positions.map(Self).ok_or_else(|| {
            Error::Malformed("expected the cursor of a feed of an owner or a module".to_owned())
        })
    }
}

#[derive(Clone, Debug)]
pub struct FeedItem {
    pub entry: HashedEntry,
    /// The matching statements of a quorum.
    pub attestations: Attestations,
    /// The position after this item.
    pub cursor: FeedCursor,
}

impl FeedItem {
    pub fn result(&self) -> &ExecutionResult {
        &self.attestations[0]
    }
}

type Attestations = Vec<AttestedResult>;

/// Returns each slot of the selected processes once, and those of one process in order. A failed or
/// cancelled call leaves the position unchanged.
pub struct ProcessFeed {
    requester: Requester,
    filter: ProcessFilter,
    cursor: FeedCursor,
    /// For [`Self::read_page`], each lane's height when it was first called.
    end_heights: Option<Vec<Height>>,
    /// Whether each spawned process that has been seen matches `filter`.
    matches: HashMap<ProcessId, bool>,
}

/// The entries that follow a position, each with the position after it.
#[derive(Default)]
struct LanePage {
    entries: Vec<(HashedEntry, LanePosition)>,
    end: LanePosition,
    certified_height: Height,
}

impl ProcessFeed {
    /// Returns the next items, or `None` after those that were certified before the first call.
    pub async fn read_page(&mut self) -> Result<Option<Vec<FeedItem>>> {
        loop {
            if self.is_at_end() {
                return Ok(None);
            }
            let items = self.advance().await?;
            if !items.is_empty() {
                return Ok(Some(items));
            }
        }
    }

    /// Like [`Self::read_page`], but waits for further slots.
    pub async fn wait_for_page(&mut self) -> Result<Vec<FeedItem>> {
        loop {
            let (previous, items) = (self.cursor.clone(), self.advance().await?);
            if !items.is_empty() {
                return Ok(items);
            } else if self.cursor == previous {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        }
    }

    /// The position after the items that have been returned.
    pub fn cursor(&self) -> &FeedCursor {
        &self.cursor
    }

    /// Whether the feed has passed every block that was certified before its first read.
    pub fn is_at_end(&self) -> bool {
        let has_passed = |(position, end): (&LanePosition, &Height)| {
            *end == 0 || (position.height, position.entry_count) >= (*end, u64::MAX)
        };
        self.end_heights.as_ref().is_some_and(|ends| self.cursor.0.iter().zip(ends).all(has_passed))
    }

    /// Reads a bounded part of each lane, and returns its items, which may be none.
    pub async fn advance(&mut self) -> Result<Vec<FeedItem>> {
        let positions = (0..).map(LaneId).zip(&self.cursor.0);
        let reads =
            positions.map(|(lane, position)| self.requester.read_lane_page(lane, *position));
        let mut pages = try_join_all(reads).await?;
        self.classify_processes(&pages).await?;
        for page in &mut pages {
            page.entries.retain(|(entry, _)| self.matches.get(&entry.process()) == Some(&true));
        }
        let mut results = self.requester.read_page_results(&mut pages).await?;
        let (mut cursor, mut items) = (self.cursor.clone(), Vec::new());
        let certified_heights = pages.iter().map(|page| page.certified_height).collect();
        for (index, page) in pages.into_iter().enumerate() {
            for (entry, position) in page.entries {
                let (process, slot) = (entry.process(), entry.slot);
                let result = results
                    .remove(&(process, slot))
                    .filter(|quorum| quorum[0].log_hash == entry.log_hash());
                let attestations = result.ok_or_else(|| {
                    let cause = format!(
                        "the committee signed another log for slot {slot} of process {process}"
                    );
                    ClientError::InvalidAnswer(Error::InvalidProof(cause))
                })?;
                cursor.0[index] = position;
                items.push(FeedItem { entry, attestations, cursor: cursor.clone() });
            }
            cursor.0[index] = page.end;
        }
        self.cursor = cursor;
        self.end_heights.get_or_insert(certified_heights);
        Ok(items)
    }

    /// Updates `matches` for the processes in `pages`.
    async fn classify_processes(&mut self, pages: &[LanePage]) -> Result<()> {
        let ProcessFilter { owner, module } = self.filter;
        let mut unknown = HashMap::default();
        for (entry, _) in pages.iter().flat_map(|page| &page.entries) {
            let process = entry.process();
            if !self.matches.contains_key(&process) || entry.message.module().is_some() {
                // The spawn names the module of immutable code, which saves a read.
                let spawn = entry.message.spawn().filter(|_| process.is_immutable());
                let known_module: &mut Option<_> = unknown.entry(process).or_default();
                *known_module = known_module.or(spawn.map(|spawn| spawn.module));
            }
        }
        let processes: Vec<_> = unknown.keys().copied().collect();
        let heads = self.requester.get_heads(&processes).await?;
        let (requester, unknown) = (&self.requester, &unknown);
        let classify = |(process, mut head): (ProcessId, veract_protocol::admission::Head)| async move {
            if head.owner.is_none() {
                // The replica may lag behind the one that served the block.
                let slots = pages.iter().flat_map(|page| &page.entries).map(|(entry, _)| entry);
                let last_slot =
                    slots.filter(|entry| entry.process() == process).map(|entry| entry.slot).max();
                head = requester.get_head_from(process, last_slot.unwrap_or(1)).await?;
            }
            let Some(actual_owner) = head.owner else { return Ok(None) };
            let is_match = owner.is_none_or(|owner| owner == actual_owner)
                && match (module, unknown[&process]) {
                    (None, _) => true,
                    (Some(_), known @ Some(_)) => known == module,
                    (Some(_), None) => requester.find_module(process, None).await? == module,
                };
            Ok::<_, ClientError>(Some((process, is_match)))
        };
        let verdicts = stream::iter(Vec::from_iter(processes.into_iter().zip(heads).map(classify)));
        let verdicts: Vec<_> =
            verdicts.buffer_unordered(MAX_CONCURRENT_READS).try_collect().await?;
        self.matches.extend(verdicts.into_iter().flatten());
        Ok(())
    }
}

impl Requester {
    /// Returns the feed of the processes that match `filter`, from their first slots or `after` a
    /// cursor. A process counts with the module that it has when the feed reaches a slot of it.
    pub fn open_process_feed(
        &self,
        filter: ProcessFilter,
        after: Option<FeedCursor>,
    ) -> Result<ProcessFeed> {
        let lane_count = usize::from(self.registry().parameters().lane_count);
        let cursor = after.unwrap_or_else(|| FeedCursor(vec![LanePosition::default(); lane_count]));
        if cursor.0.len() != lane_count {
            let cause =
                format!("the cursor has {} lanes, and the network {lane_count}", cursor.0.len());
            return Err(ClientError::Rejected(Error::Malformed(cause)));
        }
        let (requester, matches) = (self.clone(), HashMap::default());
        Ok(ProcessFeed { requester, filter, cursor, end_heights: None, matches })
    }

    async fn read_lane_page(&self, lane: LaneId, start: LanePosition) -> Result<LanePage> {
        let history_error = ClientError::LaneHistoryChanged { lane, height: start.height };
        let verify = |_: &Registry, response| {
            let status = expect_response!(response, Status)?;
            // A replica that lags has no later time either.
            let is_lagging = status.height < start.height && status.certified_time <= start.time;
            if is_lagging {
                Err(Error::Unavailable(format!("replica lacks block {}", start.height)))
            } else {
                Ok(status)
            }
        };
        let status = self.request_leader_first(lane, Request::GetStatus, verify).await?;
        if status.height < start.height {
            return Err(history_error);
        }
        let mut page =
            LanePage { end: start, certified_height: status.height, ..LanePage::default() };
        let is_consumed = start.entry_count == u64::MAX || start.height == 0;
        if is_consumed && (status.height, status.certified_time) == (start.height, start.time) {
            return Ok(page);
        }
        let shards: Vec<_> = self.registry().parameters().get_shards(lane).collect();
        // The first block is read again, because it shows whether the history is the same.
        let first_height = start.height.max(1);
        let (mut next_height, mut byte_count) = (first_height, 0);
        while next_height <= status.height
            && (page.end.height <= start.height
                || (page.entries.len().max((next_height - first_height) as usize)
                    < TARGET_PAGE_ITEMS
                    && byte_count < TARGET_LANE_BYTES))
        {
            let feed = self.read_feed(lane, &shards, next_height..=status.height).await?;
            let feed = feed.ok_or_else(|| {
                ClientError::NotFound(format!("block {next_height} of lane {lane}"))
            })?;
            next_height = feed.last_height() + 1;
            byte_count += feed.blocks.iter().map(FeedBlock::estimate_size).sum::<usize>();
            for FeedBlock { header, entries } in feed.blocks {
                let (height, time) = (header.metadata.height, header.metadata.time);
                if height == start.height && time != start.time {
                    return Err(history_error);
                }
                let consumed_count = if height == start.height { start.entry_count } else { 0 };
                let entries =
                    entries.into_iter().zip(1..).filter(|(_, count)| *count > consumed_count);
                page.entries.extend(entries.map(|(entry, entry_count)| {
                    (entry, LanePosition { height, time, entry_count })
                }));
                page.end = LanePosition { height, time, entry_count: u64::MAX };
            }
        }
        Ok(page)
    }

    /// Returns the results of the entries in `pages`, which it shortens if those are too large.
    async fn read_page_results(
        &self,
        pages: &mut [LanePage],
    ) -> Result<HashMap<(ProcessId, Slot), Attestations>> {
        loop {
            let mut slots_by_shard = HashMap::<_, Vec<_>>::default();
            for (entry, _) in pages.iter().flat_map(|page| &page.entries) {
                let slots = slots_by_shard.entry(entry.process().shard()).or_default();
                slots.push((entry.process(), entry.slot));
            }
            let max_count = pages.iter().map(|page| page.entries.len()).max().unwrap_or(0);
            let budget =
                AtomicUsize::new(if max_count > 1 { MAX_RESULT_BYTES } else { usize::MAX });
            let reads: Vec<_> = slots_by_shard
                .into_values()
                .map(|slots| self.read_shard_results(slots, &budget))
                .collect();
            let results =
                stream::iter(reads).buffer_unordered(MAX_CONCURRENT_READS).try_concat().await?;
            if budget.into_inner() > 0 {
                return Ok(results.into_iter().map(|quorum| (get_slot(&quorum), quorum)).collect());
            }
            let kept_count = max_count.div_ceil(8);
            for page in pages.iter_mut().filter(|page| page.entries.len() > kept_count) {
                page.entries.truncate(kept_count);
                page.end = page.entries[kept_count - 1].1;
            }
        }
    }

    /// Returns the result of each of `slots`, which are certified and in one shard. It stops early
    /// once the results have used up `budget`, which is in bytes.
    async fn read_shard_results(
        &self,
        mut slots: Vec<(ProcessId, Slot)>,
        budget: &AtomicUsize,
    ) -> Result<Vec<Attestations>> {
        slots.sort_unstable();
        let mut results = Vec::with_capacity(slots.len());
        while let Some(&(process, first_slot)) = slots.first()
            && budget.load(Ordering::Relaxed) > 0
        {
            let batch = &slots[..slots.len().min(MAX_BATCH_ITEMS)];
            let mut agreed = self.request_agreed_results(batch).await?;
            if agreed.is_empty() {
                // The members answered for different slots, or disagree.
                let count = batch.partition_point(|(other, _)| *other == process);
                let page =
                    self.request_result_page(process, first_slot, batch[count - 1].1).await?;
                agreed = page
                    .attestations
                    .chunk_by(|left, right| left.slot == right.slot)
                    .map(Vec::from)
                    .collect();
            }
            let byte_count = agreed.iter().map(|quorum| quorum[0].estimate_output_bytes()).sum();
            budget.update(Ordering::Relaxed, Ordering::Relaxed, |rest| {
                rest.saturating_sub(byte_count)
            });
            slots.retain(|slot| {
                agreed.binary_search_by_key(slot, |quorum| get_slot(quorum)).is_err()
            });
            results.append(&mut agreed);
        }
        Ok(results)
    }

    /// Asks the threshold of the committee once, and returns in order the results in which those agree.
    async fn request_agreed_results(
        &self,
        slots: &[(ProcessId, Slot)],
    ) -> Result<Vec<Attestations>> {
        let (registry, shard) = (self.get_recent_registry().await, slots[0].0.shard());
        let list_members = || {
            self.refresh_old_registry();
            self.peers().order_nodes(self.registry().get_committee(shard), shard.0.into())
        };
        let (request, threshold) = (Request::GetResults(slots.to_vec()), registry.threshold());
        let mut failover =
            Failover::new(self, registry.get_lane(shard), request, threshold, list_members);
        let (mut statements, mut reply_count) = (HashMap::<_, Vec<_>>::default(), 0);
        while reply_count < threshold {
            let (member, response) = failover.receive_response().await?;
            match response.and_then(|response| self.verify_results(response, slots)) {
                Ok(batch) => {
                    failover.record_success(member);
                    reply_count += 1;
                    for result in batch.results() {
                        statements.entry((result.process, result.slot)).or_default().push(result);
                    }
                }
                Err(error) => failover.record_failure(member, error),
            }
        }
        let current = self.registry();
        let find_agreed = |slot| {
            let mut candidates: Attestations = statements.remove(slot)?;
            let first = candidates.first()?.clone();
            candidates.retain(|other| other.agrees_with(&first));
            let has_signed = |unit| candidates.iter().any(|other| other.signer() == unit);
            find_quorum(&current, shard, registry.version(), has_signed).map(|_| candidates)
        };
        Ok(slots.iter().filter_map(find_agreed).collect())
    }
}

fn get_slot(quorum: &[AttestedResult]) -> (ProcessId, Slot) {
    (quorum[0].process, quorum[0].slot)
}
