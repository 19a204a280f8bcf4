//! Requests to storage nodes: retries and verification.

use std::ops::RangeInclusive;

use futures::future::join_all;
use veract_packets::{EntryRange, LaneStatus, Request, Response};
use veract_protocol::{
    Error, Feed, Hash, HashedEntry, Height, LaneId, MILLISECOND, NodeId, ProcessId, Result, SECOND,
    ShardId, Slot, ensure, verify_entries,
};
use veract_state_machine::{Address, TaskKind};

use crate::tasks::Io;

/// The timeout of a first attempt. It doubles with each retry.
pub const REQUEST_TIMEOUT: u64 = SECOND;
/// Time before a failed operation is started again.
pub const RETRY_DELAY: u64 = 100 * MILLISECOND;
const MAX_ATTEMPT_COUNT: u32 = 4;
/// Limits the memory and the worker time of one log page.
const MAX_PAGE_SLOTS: u64 = 8_192;
/// Entries of this size are hashed faster than a worker is woken.
const MAX_INLINE_ENTRY_BYTES: usize = 16 << 10;
/// The replicas from which one unit loads processes.
pub const LOAD_REPLICA_COUNT: usize = 5;

/// A replica that is this many blocks behind its lane is catching up.
pub const MAX_REPLICA_LAG: Height = 64;

/// Evaluates to `Ok($value)` if `$response` matches `$pattern`, and otherwise to an error.
macro_rules! unpack_response {
    ($response:expr, $pattern:pat => $value:expr) => {
        match $response {
            $pattern => Ok($value),
            _ => Err(veract_protocol::Error::Unavailable(
                concat!("storage did not answer with ", stringify!($pattern)).to_owned(),
            )),
        }
    };
}
pub(crate) use unpack_response;

/// Returns this unit's preferred replica of `lane`.
pub fn select_replica(io: &Io, lane: LaneId) -> Result<NodeId> {
    select_replica_from(io, lane, 0)
}

/// Like [`select_replica`], but starts `offset` positions into the order of preference.
fn select_replica_from(io: &Io, lane: LaneId, offset: usize) -> Result<NodeId> {
    let (registry, now) = (io.registry(), io.now());
    let replicas = io.replicas.lock().list_preferred(&registry, lane, now);
    let replica = replicas.iter().cycle().nth(offset).copied();
    replica.ok_or_else(|| Error::Malformed(format!("lane {lane} does not exist")))
}

/// Returns the leader of the machine's lane if it is known, and otherwise any replica.
pub fn select_leader(io: &Io) -> Result<NodeId> {
    let leader = io.replicas.lock().leader;
    leader.map_or_else(|| select_replica(io, io.lane), Ok)
}

/// Records that `node` failed or is stale in `lane`.
pub fn avoid_replica(io: &Io, lane: LaneId, node: NodeId) {
    let now = io.now();
    let mut selector = io.replicas.lock();
    selector.avoid_node(lane, node, now);
    selector.leader.take_if(|leader| lane == io.lane && *leader == node);
}

/// Avoids `node`, whose blocks of `lane` are old, if it is catching up. Slow commits make those of
/// every replica old, so this compares it with the leader of the machine's lane where it can.
pub fn check_lag(io: &Io, lane: LaneId, node: NodeId) {
    match io.registry().get_replicas(io.lane).contains(&node) {
        true => io.start_task(async move |io| _ = fetch_height(&io, node, 0).await),
        false => avoid_replica(io, lane, node),
    }
}

/// Sends `request` once, and avoids `node` if it fails.
pub async fn request_from_node(
    io: &Io,
    lane: LaneId,
    node: NodeId,
    request: Request,
    timeout: u64,
) -> Result<Response> {
    let response = io.send_request(Address::for_node(node, lane), request, timeout).await;
    response.inspect_err(|_| avoid_replica(io, lane, node))
}

/// Sends `request` to replicas of `lane` until one answers or the attempts are used up.
pub async fn request_from_replicas(io: &Io, lane: LaneId, request: Request) -> Result<Response> {
    request_from_replicas_at(io, lane, 0, request).await.map(|(_, response)| response)
}

/// Also returns the replica that has answered.
async fn request_from_replicas_at(
    io: &Io,
    lane: LaneId,
    offset: usize,
    request: Request,
) -> Result<(NodeId, Response)> {
    let mut attempt = 0;
    loop {
        let replica = select_replica_from(io, lane, offset)?;
        let response =
            request_from_node(io, lane, replica, request.clone(), REQUEST_TIMEOUT << attempt).await;
        attempt += 1;
        if response.is_ok() || attempt == MAX_ATTEMPT_COUNT {
            return response.map(|response| (replica, response));
        }
    }
}

/// Sends `request` once to the presumed leader of the machine's lane, and notes a redirection.
pub async fn request_from_leader(io: &Io, request: Request) -> Result<Response> {
    let response =
        request_from_node(io, io.lane, select_leader(io)?, request, 2 * REQUEST_TIMEOUT).await;
    if let Err(Error::NotLeader { leader }) = response {
        io.replicas.lock().leader = leader;
    }
    response
}

async fn fetch_status(io: &Io, replica: NodeId) -> Result<LaneStatus> {
    let response =
        request_from_node(io, io.lane, replica, Request::GetStatus, REQUEST_TIMEOUT).await?;
    unpack_response!(response, Response::Status(status) => status)
}

/// Returns the certified height of `replica` in the machine's lane. It must have reached
/// `required_height` and be close to the leader's, or it is avoided.
pub async fn fetch_height(io: &Io, replica: NodeId, required_height: Height) -> Result<Height> {
    let leader_height = io.replicas.lock().leader_height;
    let height = fetch_status(io, replica).await?.height;
    let (is_lagging, now) = (height + MAX_REPLICA_LAG < leader_height, io.now());
    io.count("compute_lagging_replicas", is_lagging.into());
    io.replicas.lock().set_lagging(replica, is_lagging, now);
    if height < required_height {
        avoid_replica(io, io.lane, replica);
    }
    let required_height = required_height.max(leader_height.saturating_sub(MAX_REPLICA_LAG));
    ensure!(
        height >= required_height,
        Unavailable,
        "replica {replica} is at height {height}, below {required_height}"
    );
    Ok(height)
}

/// Waits a moment for the registry version that the replicas have. A unit starts with its cached
/// registry, in which it may have committee memberships that it has since lost. The replicas of its own site may have
/// missed the same records, so it also asks one of another site.
pub async fn wait_for_registry(io: &Io) {
    let registry = io.registry();
    let is_remote =
        |node: &NodeId| registry.get_site(*node) != registry.get_site(io.identity.node_id);
    let remote = io.replicas.lock().rotate_nodes(registry.get_replicas(io.lane)).find(is_remote);
    let replicas = select_replica(io, io.lane).into_iter().chain(remote);
    let statuses = join_all(replicas.map(|replica| fetch_status(io, replica))).await;
    let version = statuses.into_iter().flatten().map(|status| status.registry_version).max();
    let deadline = io.now() + 2 * REQUEST_TIMEOUT;
    while Some(io.registry().version()) < version && io.now() < deadline {
        io.sleep(RETRY_DELAY / 4).await;
    }
}

/// Returns the leader of `lane`, if the replica that answers knows one.
pub async fn find_lane_leader(io: &Io, lane: LaneId) -> Result<Option<NodeId>> {
    let response = request_from_replicas(io, lane, Request::GetStatus).await?;
    unpack_response!(response, Response::Status(status) => status.leader)
}

/// Returns the replica that names itself as the leader of the machine's lane.
async fn find_leader(io: &Io) -> Result<NodeId> {
    for _ in 0..MAX_ATTEMPT_COUNT {
        let replica = select_leader(io)?;
        let leader = fetch_status(io, replica).await.ok().and_then(|status| status.leader);
        io.replicas.lock().leader = leader;
        match leader {
            Some(leader) if leader == replica => return Ok(leader),
            Some(_) => {}
            None => avoid_replica(io, io.lane, replica),
        }
    }
    Err(Error::Unavailable(format!("lane {} has no reachable leader", io.lane)))
}

/// Returns a verified, non-empty prefix of `slots`, or `SlotBeyondHead` if the leader's log ends
/// before they do.
pub async fn read_entries(
    io: &Io,
    kind: TaskKind,
    process: ProcessId,
    slots: RangeInclusive<Slot>,
) -> Result<Vec<HashedEntry>> {
    let (first_slot, end_slot) = slots.into_inner();
    let last_slot = end_slot.min(first_slot.saturating_add(MAX_PAGE_SLOTS - 1));
    let request = Request::ReadLog { process, first_slot, last_slot, with_provenance: false };
    let response = request_from_replicas(io, io.lane, request.clone()).await?;
    let mut page = unpack_response!(response, Response::Log(page) => page)?;
    if page.last_slot < end_slot {
        let leader = find_leader(io).await?;
        let response = request_from_node(io, io.lane, leader, request, 4 * REQUEST_TIMEOUT).await?;
        page = unpack_response!(response, Response::Log(page) => page)?;
    }
    if page.last_slot < end_slot {
        return Err(Error::SlotBeyondHead { slot: end_slot, last_slot: page.last_slot });
    }
    let registry = io.registry();
    let mut entries =
        io.run_on_worker(kind, move |_| page.verify(&registry, process, first_slot, false)).await?;
    entries.retain(|entry| entry.slot <= last_slot);
    ensure!(
        !entries.is_empty(),
        Unavailable,
        "storage omitted slot {first_slot} of process {process}"
    );
    Ok(entries)
}

/// Like [`read_entries`], but needs no proof from storage if `slots` fit one page and `last_hash`
/// is the certified log hash at their end.
pub async fn read_entries_to_hash(
    io: &Io,
    kind: TaskKind,
    process: ProcessId,
    slots: RangeInclusive<Slot>,
    last_hash: Option<Hash>,
) -> Result<Vec<HashedEntry>> {
    let (first_slot, last_slot) = slots.clone().into_inner();
    let is_one_page = last_slot.saturating_sub(first_slot) < MAX_PAGE_SLOTS;
    if let Some(log_hash) = last_hash.filter(|_| is_one_page) {
        let range = EntryRange { process, first_slot, last_slot, log_hash };
        if let Some(entries) =
            read_ranges(io, kind, vec![range]).await?.pop_if(|entries| !entries.is_empty())
        {
            return Ok(entries);
        }
    }
    read_entries(io, kind, process, slots).await
}

/// Returns the verified entries of a prefix of `ranges`, with none for a range that storage lacks.
/// A unit that takes over a shard reads each active process, so it spreads the requests over several replicas.
pub async fn read_ranges(
    io: &Io,
    kind: TaskKind,
    ranges: Vec<EntryRange>,
) -> Result<Vec<Vec<HashedEntry>>> {
    let offset =
        ranges.first().map_or(0, |range| usize::from(range.process.0[2]) % LOAD_REPLICA_COUNT);
    let mut attempt = 0;
    let answers = loop {
        let request = Request::ReadEntries(ranges.clone());
        let (replica, response) = request_from_replicas_at(io, io.lane, offset, request).await?;
        let answers = unpack_response!(response, Response::Entries(answers) => answers)?;
        attempt += 1;
        // Each range that a lagging replica lacks would cost a proof from the lane's leader.
        if !answers.iter().any(Vec::is_empty)
            || attempt == MAX_ATTEMPT_COUNT
            || fetch_height(io, replica, 0).await.is_ok()
        {
            break answers;
        }
    };
    let registry = io.registry();
    let verify_range = move |(range, entries): (EntryRange, _)| {
        verify_entries(&registry, range.process, range.first_slot, entries, range.log_hash)
            .unwrap_or_default()
    };
    let byte_count: usize =
        answers.iter().flatten().map(|entry| entry.message.estimate_size()).sum();
    let verify_ranges = |_: &Io| ranges.into_iter().zip(answers).map(verify_range).collect();
    Ok(match byte_count <= MAX_INLINE_ENTRY_BYTES {
        true => verify_ranges(io),
        false => io.run_on_worker(kind, verify_ranges).await,
    })
}

/// Returns a verified, non-empty prefix of the feed of the ascending `shards` in `heights`.
pub async fn read_feed(
    io: &Io,
    lane: LaneId,
    replica: NodeId,
    shards: Vec<ShardId>,
    heights: RangeInclusive<Height>,
) -> Result<Feed> {
    let (first_height, last_height) = heights.into_inner();
    let request = Request::ReadFeed { shards: shards.clone(), first_height, last_height };
    let response = request_from_node(io, lane, replica, request, 2 * REQUEST_TIMEOUT).await?;
    let registry = io.registry();
    let verify_feed = move |_: &Io| {
        let feed = unpack_response!(response, Response::Feed(Some(feed)) => feed)?;
        ensure!(
            feed.shards == shards && feed.first_height() == first_height,
            InvalidProof,
            "feed does not cover the requested shards from height {first_height}"
        );
        feed.verify(&registry, lane).map(|()| feed)
    };
    io.run_on_worker(TaskKind::Compute, verify_feed)
        .await
        .inspect_err(|_| avoid_replica(io, lane, replica))
}
