//! The attested results of every process of an owner or a module.
//!
//! A feed advances in rounds. A round covers a range of blocks in each lane, with one or more pages of
//! each shard. Nothing is requested until the caller asks, which is the feed's backpressure.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use tokio::task::JoinSet;
use veract_packets::{
    FeedPage, FeedRow, LanePosition, MAX_FILTER_BYTES, PageQuery, ProcessFilter, Request,
    ResultFilter, SINGLE_SLOT_PAGE_BYTES,
};
use veract_protocol::limits::{MAX_FRAME_BYTES, TARGET_BATCH_BYTES, check_limit};
use veract_protocol::{
    ConfirmedHeight, CurrentParameters, Height, LaneId, Registry, RegistryVersion, ShardId,
    Timestamp, get_encoded_size,
};

use super::feed_cursor::FeedCursor;
use super::feed_page::VerifiedPage;
use super::leader_check::LEADER_CHECK_INTERVAL;
use super::{Requester, expect_response};
use crate::{ClientError, Result};

/// The length of a round at the end of the feed. Each costs every shard's committee two signatures.
const POLL_INTERVAL: Duration = Duration::from_millis(100);
const MAX_ROUND_BLOCKS: Height = 256;
/// In a lane with more shards, the size of the blocks also limits the first round.
const MAX_NARROW_LANE_SHARDS: usize = 16;
const DEFAULT_BUFFER_BYTES: usize = 128 << 20;

#[derive(Clone, Debug)]
pub struct FeedItem {
    pub row: FeedRow,
    /// Whether its message is refuted; `None` without a verdict. See [`crate::SlotMarks`].
    pub is_refuted: Option<bool>,
    lane: LaneId,
    /// The position in the other lanes.
    base: Arc<FeedCursor>,
}

impl FeedItem {
    /// Returns the position of the whole feed after this item.
    pub fn build_cursor(&self) -> FeedCursor {
        let mut cursor = FeedCursor::clone(&self.base);
        cursor.positions[usize::from(self.lane.0)] = self.row.position;
        cursor
    }
}

struct ShardProgress {
    shard: ShardId,
    /// The pages so far cover the shard up to here.
    end: LanePosition,
    /// The rows that wait for the other shards of the lane, each with its mark.
    rows: VecDeque<(FeedRow, Option<bool>)>,
    is_requested: bool,
    /// Whether the row after `end` is too large for a page of several slots.
    is_at_large_row: bool,
}

struct LaneRound {
    last_height: Height,
    /// From the first page. The others must have the same history.
    last_time: Option<Timestamp>,
    /// The height of the lane when the round began.
    certified_height: Height,
    /// A version that has every lane with a process.
    registry_version: RegistryVersion,
    shards: Vec<ShardProgress>,
    /// The rows that were requested singly. The lanes take turns.
    large_row_count: usize,
}

impl LaneRound {
    fn is_complete(&self) -> bool {
        self.shards.iter().all(|shard| shard.is_requested && shard.end.has_passed(self.last_height))
    }
}

/// Returns each slot of the selected processes once, and those of one process in order. A failed or
/// cancelled call leaves the position unchanged.
pub struct ProcessFeed {
    requester: Requester,
    processes: ProcessFilter,
    results: ResultFilter,
    cursor: FeedCursor,
    /// Indexed by lane. Empty between rounds.
    rounds: Vec<LaneRound>,
    /// The height of each lane when the first round began.
    end_heights: Vec<Height>,
    /// Whether the last round ended at the lanes' heights.
    is_current: bool,
    /// Each timeout halves the pages a further three times, and each round doubles them again.
    shrink_count: u32,
    buffer_bytes: usize,
    nonce: u64,
    /// Present if the caller collects them.
    proofs: Option<Vec<FeedPage>>,
}

impl ProcessFeed {
    /// Limits the pages that the feed holds, one of each shard. Each may exceed its share by one row
    /// within [`PageQuery::get_row_limit`].
    pub fn set_buffer_bytes(&mut self, byte_count: usize) {
        self.buffer_bytes = byte_count;
    }

    /// Keeps the signed pages for [`Self::take_proofs`], and has them repeat another client's `nonce`.
    /// That client searches for the refuted messages, so the items have no verdicts.
    pub fn collect_proofs(&mut self, nonce: u64) {
        (self.nonce, self.proofs) = (nonce, Some(Vec::new()));
    }

    /// Returns the pages since the last call, from which another client can verify the items.
    pub fn take_proofs(&mut self) -> Vec<FeedPage> {
        self.proofs.as_mut().map(std::mem::take).unwrap_or_default()
    }

    /// Returns the next items, or `None` after those that were certified before the first call.
    pub async fn read_page(&mut self) -> Result<Option<Vec<FeedItem>>> {
        while !self.is_at_end() {
            let items = self.advance().await?;
            if !items.is_empty() {
                return Ok(Some(items));
            }
        }
        Ok(None)
    }

    /// Like [`Self::read_page`], but waits for further slots.
    pub async fn wait_for_page(&mut self) -> Result<Vec<FeedItem>> {
        loop {
            let period = if self.is_current { POLL_INTERVAL } else { Duration::ZERO };
            let items = self.advance_within(period).await?;
            if !items.is_empty() {
                return Ok(items);
            }
        }
    }

    /// The position after the items that have been returned.
    pub fn cursor(&self) -> &FeedCursor {
        &self.cursor
    }

    /// The height of each lane at the first read.
    pub fn end_heights(&self) -> &[Height] {
        &self.end_heights
    }

    /// Whether the feed has passed every block that was certified before its first read.
    pub fn is_at_end(&self) -> bool {
        let mut lanes = self.cursor.positions.iter().zip(&self.end_heights);
        !self.end_heights.is_empty()
            && !self.is_within_round()
            && lanes.all(|(position, height)| position.has_passed(*height))
    }

    /// Whether the next call continues a range of blocks.
    pub fn is_within_round(&self) -> bool {
        !self.rounds.is_empty()
    }

    /// Requests at most one page of each shard and a few large rows, and returns the items that this completes.
    pub async fn advance(&mut self) -> Result<Vec<FeedItem>> {
        self.advance_within(Duration::ZERO).await
    }

    /// Spreads the requests over `period`, because a burst of them would delay the nodes' messages.
    async fn advance_within(&mut self, period: Duration) -> Result<Vec<FeedItem>> {
        if self.rounds.is_empty() {
            self.start_round().await?;
        }
        self.fetch_pages(period).await.inspect_err(|error| {
            if matches!(error, ClientError::Timeout { .. }) {
                self.shrink_count = (self.shrink_count + 3).min(TARGET_BATCH_BYTES.ilog2());
            }
        })?;
        self.fetch_large_rows().await?;
        let mut items = Vec::new();
        for (index, round) in self.rounds.iter_mut().enumerate() {
            let end = round.shards.iter().map(|shard| shard.end).min().expect("a lane has shards");
            let (lane, base) = (LaneId(index as u16), Arc::new(self.cursor.clone()));
            while let Some(shard) = (round.shards.iter_mut())
                .filter(|shard| shard.rows.front().is_some_and(|(row, _)| row.position <= end))
                .min_by_key(|shard| shard.rows[0].0.position)
            {
                // The rows of one shard in one block are adjacent in the lane's order.
                let last =
                    end.min(LanePosition { entry_count: u32::MAX, ..shard.rows[0].0.position });
                while let Some((row, is_refuted)) =
                    shard.rows.pop_front_if(|(row, _)| row.position <= last)
                {
                    items.push(FeedItem { row, is_refuted, lane, base: base.clone() });
                }
            }
            self.cursor.positions[index] = end;
        }
        if self.rounds.iter().all(LaneRound::is_complete) {
            self.is_current =
                self.rounds.drain(..).all(|round| round.last_height >= round.certified_height);
            self.shrink_count = self.shrink_count.saturating_sub(1);
        }
        Ok(items)
    }

    async fn start_round(&mut self) -> Result<()> {
        let mut registry = self.requester.registry();
        if self.cursor.positions.len() > registry.parameters().lane_count.into() {
            registry = self.requester.get_current_registry().await?;
        }
        // The first round fixes the end of a backfill, and the lanes that it covers.
        let mut end_heights = Vec::new();
        if self.end_heights.is_empty() {
            (end_heights, registry) = self.requester.confirm_heights().await?;
        }
        loop {
            self.cursor.add_lanes(&registry).map_err(ClientError::Rejected)?;
            let rounds = self.plan_rounds(registry.parameters(), &end_heights).await?;
            // Every lane has the version of an addition before the added lanes have processes.
            let version = rounds.iter().map(|round| round.registry_version).max().unwrap_or(0);
            _ = self.requester.with_lookup_timeout(1).wait_for_registry(version).await;
            registry = self.requester.registry();
            if rounds.len() >= registry.parameters().lane_count.into() {
                self.rounds = rounds;
                break;
            }
        }
        if self.end_heights.is_empty() {
            self.end_heights = self.rounds.iter().map(|round| round.certified_height).collect();
        }
        self.is_current = false;
        Ok(())
    }

    /// `end_heights` is empty after the first round. The later ones claim no completeness.
    async fn plan_rounds(
        &self,
        parameters: &CurrentParameters,
        end_heights: &[ConfirmedHeight],
    ) -> Result<Vec<LaneRound>> {
        let (requester, is_first) = (&self.requester, !end_heights.is_empty());
        let plan_round = async |(lane, start): (LaneId, LanePosition)| {
            let (certified_height, registry_version) = match end_heights.get(usize::from(lane.0)) {
                Some(end) => (end.height(), end.registry_version()),
                None => {
                    let known_height =
                        requester.confirm_leader(lane, LEADER_CHECK_INTERVAL).await?;
                    let verify = |_: &Registry, response| expect_response!(response, Status);
                    let status =
                        requester.request_leader_first(lane, Request::GetStatus, verify).await?;
                    (status.height.max(known_height), status.registry_version)
                }
            };
            let mut last_height =
                certified_height.clamp(start.height, start.height.saturating_add(MAX_ROUND_BLOCKS));
            let lane_shards = Vec::from_iter(parameters.get_shards(lane));
            let first_height = start.height.saturating_add(start.has_passed(start.height).into());
            // Storage reads the blocks once for each shard, and a gateway opens a feed for each response.
            if is_first && lane_shards.len() > MAX_NARROW_LANE_SHARDS && first_height < last_height
            {
                let request = Request::ReadFeed { shards: lane_shards, first_height, last_height };
                let verify = |_: &Registry, response| expect_response!(response, Feed);
                if let Some(batch) = requester.request_leader_first(lane, request, verify).await? {
                    let later_count = batch.blocks.len().saturating_sub(1) as Height;
                    last_height = last_height.min(first_height + later_count);
                }
            }
            // Without new blocks, one committee suffices to confirm the history and the height.
            let shard_count = if start.has_passed(last_height) { 1 } else { usize::MAX };
            let build_progress = |shard| ShardProgress {
                shard,
                end: start,
                rows: VecDeque::new(),
                is_requested: false,
                is_at_large_row: false,
            };
            let shards =
                parameters.get_shards(lane).take(shard_count).map(build_progress).collect();
            Ok::<_, ClientError>(LaneRound {
                last_height,
                last_time: None,
                certified_height,
                registry_version,
                shards,
                large_row_count: 0,
            })
        };
        let starts = parameters.lanes().zip(self.cursor.positions.iter().copied());
        try_join_all(Vec::from_iter(starts.map(plan_round))).await
    }

    /// Adds a page to each shard that has no rows, and is not at the end of its round.
    async fn fetch_pages(&mut self, period: Duration) -> Result<()> {
        let shard_count = usize::from(self.requester.registry().parameters().shard_count);
        let max_bytes = TARGET_BATCH_BYTES.min(self.buffer_bytes / shard_count);
        let max_bytes = ((max_bytes >> self.shrink_count) as u32).max(SINGLE_SLOT_PAGE_BYTES + 1);
        let mut shards = Vec::new();
        for (lane_index, round) in self.rounds.iter().enumerate() {
            for (shard_index, progress) in round.shards.iter().enumerate() {
                let is_complete =
                    progress.is_requested && progress.end.has_passed(round.last_height);
                if is_complete || !progress.rows.is_empty() || progress.is_at_large_row {
                    continue;
                }
                // An idle lane has one request, which takes the whole period.
                let position = u32::from(progress.shard.0) + 1;
                let delay = match round.shards.len() {
                    1 => period,
                    _ => period * position / shard_count as u32,
                };
                shards.push((lane_index, shard_index, delay));
            }
        }
        self.request_pages(shards, max_bytes).await
    }

    /// Adds some large rows that are next in their lanes, and so need not be held. Of lanes that have
    /// had equally many, the oldest row comes first, as a client that verifies the pages requires.
    async fn fetch_large_rows(&mut self) -> Result<()> {
        let mut candidates = Vec::new();
        for (lane_index, round) in self.rounds.iter().enumerate() {
            let first = round.shards.iter().enumerate().min_by_key(|(_, shard)| shard.end);
            if let Some((shard_index, shard)) = first.filter(|(_, shard)| shard.is_at_large_row) {
                candidates.push((round.large_row_count, shard.end.time, lane_index, shard_index));
            }
        }
        candidates.sort_unstable();
        candidates.truncate((self.buffer_bytes / MAX_FRAME_BYTES).max(1));
        let mut shards = Vec::new();
        for (_, _, lane_index, shard_index) in candidates {
            self.rounds[lane_index].large_row_count += 1;
            shards.push((lane_index, shard_index, Duration::ZERO));
        }
        self.request_pages(shards, SINGLE_SLOT_PAGE_BYTES).await
    }

    /// Adds a page to each of `shards`: the index of its lane, its index there, and the request's delay.
    async fn request_pages(
        &mut self,
        shards: Vec<(usize, usize, Duration)>,
        max_bytes: u32,
    ) -> Result<()> {
        // Each page is hashed and decoded on its own task.
        let mut requests = JoinSet::new();
        for (lane_index, shard_index, delay) in shards {
            let round = &self.rounds[lane_index];
            let query = PageQuery {
                shard: round.shards[shard_index].shard,
                after: round.shards[shard_index].end,
                last_height: round.last_height,
                processes: self.processes,
                results: self.results.clone(),
                max_bytes,
                nonce: self.nonce,
            };
            let (requester, has_marks) = (self.requester.clone(), self.proofs.is_none());
            requests.spawn(async move {
                if !delay.is_zero() {
                    tokio::time::sleep(delay).await;
                }
                let (page, mut marks) = (requester.request_feed_page(&query).await, None);
                if has_marks && let Ok(Ok(VerifiedPage { rows, .. })) = &page {
                    let results = rows.iter().map(|row| &row.result).collect();
                    marks = Some(requester.find_result_marks(results).await);
                }
                (lane_index, shard_index, page, marks)
            });
        }
        while let Some(outcome) = requests.join_next().await {
            let (lane_index, shard_index, page, marks) = outcome.expect("a request does not panic");
            let round = &mut self.rounds[lane_index];
            let height = self.cursor.positions[lane_index].height;
            let history_error =
                ClientError::LaneHistoryChanged { lane: LaneId(lane_index as u16), height };
            let VerifiedPage { proof, rows, end, last_time } = match page? {
                Ok(page) => page,
                Err(proof) => {
                    self.proofs.iter_mut().for_each(|proofs| *proofs = vec![proof.clone()]);
                    return Err(history_error);
                }
            };
            if *round.last_time.get_or_insert(last_time) != last_time {
                return Err(history_error);
            }
            let progress = &mut round.shards[shard_index];
            progress.is_at_large_row = end == progress.end && !end.has_passed(round.last_height);
            marks
                .iter()
                .flat_map(|marks| &marks.failures)
                .for_each(|cause| tracing::warn!("{cause}"));
            let add_mark = |row: FeedRow| {
                let (process, slot) = (row.result.process, row.result.slot);
                (row, marks.as_ref().and_then(|marks| marks.is_refuted(process, slot)))
            };
            let rows = rows.into_iter().map(add_mark).collect();
            (progress.end, progress.rows, progress.is_requested) = (end, rows, true);
            self.proofs.iter_mut().for_each(|proofs| proofs.push(proof.clone()));
        }
        Ok(())
    }
}

impl Requester {
    /// Returns the feed of the `results` of `processes`, from their spawns or `after` a cursor.
    pub fn open_process_feed(
        &self,
        processes: ProcessFilter,
        results: ResultFilter,
        mut after: Option<FeedCursor>,
    ) -> Result<ProcessFeed> {
        let registry = self.registry();
        let start = FeedCursor::new(&registry, processes);
        let check_cursor = |cursor: &mut FeedCursor| {
            cursor.check_feed(&start)?;
            // The first round checks one with more lanes against the current registry.
            match cursor.positions.len() > start.positions.len() {
                true => Ok(()),
                false => cursor.add_lanes(&registry),
            }
        };
        check_limit("size of the tags in bytes", get_encoded_size(&results), MAX_FILTER_BYTES)
            .and_then(|()| after.iter_mut().try_for_each(check_cursor))
            .map_err(ClientError::Rejected)?;
        Ok(ProcessFeed {
            requester: self.clone(),
            processes,
            results,
            cursor: after.unwrap_or(start),
            rounds: Vec::new(),
            end_heights: Vec::new(),
            is_current: false,
            shrink_count: 0,
            buffer_bytes: DEFAULT_BUFFER_BYTES,
            nonce: 0,
            proofs: None,
        })
    }
}
