//! Reads the entries that a page covers from storage.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::RangeInclusive,
};

use parking_lot::Mutex;
use veract_packets::{LanePosition, PageQuery, Request, Response};
use veract_protocol::{Backoff, Error, Feed, Height, MILLISECOND, Result, ShardId, ensure};
use veract_state_machine::TaskKind;

use super::{
    early_slots::append_block,
    page_entries::{MAX_ENTRY_BYTES, PageEntries},
    slots::SlotCache,
};
use crate::{
    storage::{self, REQUEST_TIMEOUT, unpack_response},
    tasks::Io,
};

/// The wait for a replica or an execution that lags.
pub const LAG_BACKOFF: Backoff = Backoff::new(2 * MILLISECOND, 64 * MILLISECOND);
pub const MAX_WAIT_COUNT: u32 = 5;
/// The attempts to read a block that precede those at the leader.
const REPLICA_ATTEMPT_COUNT: u32 = 3;

/// Returns `None` if the lane does not contain the start of `query`.
pub async fn read_page_entries(
    io: &Io,
    cache: &Mutex<SlotCache>,
    query: &PageQuery,
) -> Result<Option<PageEntries>> {
    let &PageQuery { shard, after, last_height, .. } = query;
    let mut certified_height = io.replicas.lock().leader_height;
    // A backfill ends at the signed height, so a unit that has not heard from the leader must ask.
    if certified_height == 0 {
        let response = storage::request_from_replicas(io, io.lane, Request::GetStatus).await?;
        certified_height = unpack_response!(response, Response::Status(status) => status.height)?;
    }
    let mut page = PageEntries {
        entries: VecDeque::new(),
        byte_count: 0,
        spawns: BTreeMap::new(),
        end: after,
        last_time: 0,
        certified_height,
    };
    // The block of `after` is read again, because it shows whether the history is the same.
    let mut next_height = after.height.max(1);
    'blocks: while next_height <= last_height && page.byte_count < MAX_ENTRY_BYTES {
        let Some(feed) = read_blocks(io, vec![shard], next_height..=last_height, after).await?
        else {
            return Ok(None);
        };
        page.certified_height = page.certified_height.max(feed.proof.certificate.head().height);
        for block in feed.blocks {
            if page.byte_count >= MAX_ENTRY_BYTES {
                break;
            }
            page.end = LanePosition::from_header(&block.header);
            if page.end.height == after.height && page.end.time != after.time {
                return Ok(None);
            }
            if !append_block(io, cache, query, block.entries, &mut page).await? {
                break 'blocks;
            }
        }
        next_height = page.end.height + 1;
    }
    page.last_time = page.end.time;
    if page.end.height < last_height {
        let feed = read_blocks(io, Vec::new(), last_height..=last_height, after).await?;
        let Some(feed) = feed else { return Ok(None) };
        page.last_time = feed.blocks[0].header.metadata.time;
    }
    Ok(Some(page))
}

/// Returns a verified, non-empty prefix of `heights`, or `None` if the lane has lost the block of `after`.
async fn read_blocks(
    io: &Io,
    shards: Vec<ShardId>,
    heights: RangeInclusive<Height>,
    after: LanePosition,
) -> Result<Option<Feed>> {
    let (first_height, last_height) = heights.into_inner();
    let request = Request::ReadFeed { shards: shards.clone(), first_height, last_height };
    for attempt in 0..MAX_WAIT_COUNT {
        // A replica that is cut off may lack a few blocks for good.
        let response = match attempt < REPLICA_ATTEMPT_COUNT {
            true => storage::request_from_replicas(io, io.lane, request.clone()).await?,
            false => storage::request_from_leader(io, request.clone()).await?,
        };
        let Some(feed) = unpack_response!(response, Response::Feed(feed) => feed)? else {
            // The caller has learned of the block from the leader, which is a little ahead.
            io.sleep(LAG_BACKOFF.get_delay(attempt)).await;
            continue;
        };
        let is_expected = feed.shards == shards
            && feed.first_height() == first_height
            && feed.last_height() <= last_height;
        ensure!(
            is_expected,
            Unavailable,
            "storage sent other blocks than {first_height} and later"
        );
        let (registry, lane) = (io.registry(), io.lane);
        let verify_feed = move |_: &Io| feed.verify(&registry, lane).map(|()| Some(feed));
        return io.run_on_worker(TaskKind::Read, verify_feed).await;
    }
    let replica = storage::select_replica(io, io.lane)?;
    let response =
        storage::request_from_node(io, io.lane, replica, Request::GetStatus, REQUEST_TIMEOUT);
    let status = unpack_response!(response.await?, Response::Status(status) => status)?;
    // A replica that merely lags has no later time either.
    if status.height < after.height && status.certified_time > after.time {
        return Ok(None);
    }
    // A caller chooses `first_height`, so the replica is judged by the leader's height alone.
    storage::fetch_height(io, replica, 0).await?;
    Err(Error::Unavailable(format!("block {first_height} of lane {} is not certified", io.lane)))
}
