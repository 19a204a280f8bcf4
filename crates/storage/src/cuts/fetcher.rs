//! Fetches from any replica the blocks that no push has supplied, and serves such requests.

use veract_machine::{Instant, TaskKind};
use veract_protocol::{
    Appointment, Height, LaneHead, MILLISECOND, NodeId, Result, SECOND, ensure, wire::CutPacket,
};
use veract_replication::{Replica, read_batch};
use veract_store::LaneLog;

use super::{BlockChecker, CutLog, FollowedLane, input::FetchedBlocks, log::has_head, send_packet};
use crate::{Completion, Context};

/// A replica with fewer deferred cuts asks a leader. One that is further behind spares the leaders.
pub const MAX_RECENT_CUTS: Height = 32;
/// Time without a pushed block after which missing blocks no longer count as in flight.
const PUSH_TIMEOUT: u64 = 30 * MILLISECOND;
/// Doubles with each unanswered request.
const MIN_REQUEST_TIMEOUT: u64 = 250 * MILLISECOND;
const MAX_REQUEST_TIMEOUT: u64 = 2 * SECOND;
/// The delay after a useless answer, for each earlier one.
const RETRY_DELAY: u64 = 5 * MILLISECOND;
/// No blocks are fetched for later cuts while a lane holds this many uncommitted bytes.
const MAX_PREFETCHED_BYTES: usize = 4 << 20;
const MAX_CONCURRENT_READS: usize = 16;

/// Blocks that a lane needs.
#[derive(Clone, Copy)]
pub struct Target {
    pub head: LaneHead,
    /// The blocks above it are needed only later.
    pub required_height: Height,
    /// The blocks up to it are known to be committed.
    pub committed_height: Height,
    /// The replica to ask first.
    pub source: Option<NodeId>,
}

impl Target {
    pub fn for_committed(head: &LaneHead) -> Self {
        Self {
            head: *head,
            required_height: head.height,
            committed_height: head.height,
            source: None,
        }
    }
}

/// The progress of one lane towards one target.
struct Fetch {
    target: Target,
    /// Set once the end of the log has turned out to differ from the target's blocks.
    next_height: Option<Height>,
    /// The receiver of the unanswered request.
    source: Option<NodeId>,
    failure_count: u32,
    request_at: Instant,
    /// [`CutLog::get_pushed_count`] when `request_at` was last postponed for it.
    pushed_count: u64,
}

pub struct Fetcher {
    /// Indexed by lane.
    fetches: Vec<Option<Fetch>>,
    /// The Raft term and the generation, within which a target stays valid.
    epoch: (u64, u64),
    /// Those of the latest cut that this node has seen.
    pub lane_leaders: Vec<Appointment>,
    read_count: usize,
    fetched_bytes: usize,
}

impl Fetcher {
    pub fn new(lane_count: usize) -> Self {
        let fetches = (0..lane_count).map(|_| None).collect();
        Self { fetches, epoch: (0, 0), lane_leaders: Vec::new(), read_count: 0, fetched_bytes: 0 }
    }

    pub fn set_epoch(&mut self, epoch: (u64, u64)) {
        if std::mem::replace(&mut self.epoch, epoch) != epoch {
            self.fetches.fill_with(|| None);
        }
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        self.fetches.iter().flatten().map(|fetch| fetch.request_at).min()
    }

    /// Returns the size of the blocks that were stored since the last call.
    pub fn take_fetched_bytes(&mut self) -> usize {
        std::mem::take(&mut self.fetched_bytes)
    }

    pub fn handle_disconnect(&mut self, now: Instant, node: NodeId) {
        let fetches = self.fetches.iter_mut().flatten();
        fetches
            .filter(|fetch| fetch.source == Some(node))
            .for_each(|fetch| fetch.record_failure(now));
    }

    /// Sends the requests that are due. A lane adopts one of `targets` when it has reached its last.
    pub fn request_blocks(
        &mut self,
        context: &mut Context,
        replica: &Replica,
        log: &CutLog,
        block_checker: &BlockChecker,
        lanes: &[FollowedLane],
        targets: Vec<Target>,
    ) {
        let now = context.now;
        let is_missing = |head: &LaneHead| !has_head(&lanes[usize::from(head.lane.0)].log, head);
        for target in targets {
            let lane = target.head.lane;
            let slot = &mut self.fetches[usize::from(lane.0)];
            // A lane that only fetches supply goes on at once.
            let is_catching_up = |fetch: &Fetch| fetch.request_at == 0;
            let previous = slot.take_if(|fetch| !is_missing(&fetch.target.head));
            match slot {
                Some(fetch) => fetch.target.required_height = target.required_height,
                None if is_missing(&target.head) => {
                    let previous = previous.filter(is_catching_up);
                    *slot = Some(Fetch {
                        target,
                        next_height: None,
                        source: None,
                        failure_count: previous.as_ref().map_or(0, |fetch| fetch.failure_count),
                        request_at: previous.map_or(now + PUSH_TIMEOUT, |_| 0),
                        pushed_count: log.get_pushed_count(lane),
                    });
                }
                None => {}
            }
        }
        for (slot, lane) in self.fetches.iter_mut().zip(lanes) {
            let Some(fetch) = slot.as_mut().filter(|fetch| fetch.request_at <= now) else {
                continue;
            };
            if !is_missing(&fetch.target.head) {
                *slot = None;
                continue;
            }
            let pushed_count = log.get_pushed_count(lane.id());
            let has_enough = lane.tail_bytes() >= MAX_PREFETCHED_BYTES
                && lane.last_height() > fetch.target.required_height
                && lane.last_height() < fetch.target.head.height;
            if std::mem::replace(&mut fetch.pushed_count, pushed_count) != pushed_count
                || has_enough
                || block_checker.has_backlog()
                || !lane.is_current()
                || !replica.can_write_blocks(true)
            {
                fetch.request_at = now + PUSH_TIMEOUT;
            } else {
                fetch.send_request(context, replica, lane, &self.lane_leaders);
            }
        }
    }

    /// Stores the blocks of an answer, in place of any uncut ones that differ.
    pub fn add_blocks(
        &mut self,
        context: &mut Context,
        log: &CutLog,
        lanes: &mut [FollowedLane],
        fetched: FetchedBlocks,
    ) {
        let index = usize::from(fetched.head.lane.0);
        let fetch = self.fetches[index].as_mut();
        let Some(fetch) = fetch.filter(|fetch| fetch.target.head == fetched.head) else { return };
        let lane = &mut lanes[index];
        let (floor, first_height) = (log.get_floor(lane), fetched.first_height);
        let Some(last_height) = fetched.blocks.last().map(|block| block.height()) else {
            return fetch.record_failure(context.now);
        };
        if lane.log.get_root(first_height - 1) != Ok(fetched.prefix_root) {
            context.count("storage_conflicting_tails", 1);
            fetch.next_height = Some(floor + 1);
            return fetch.record_failure(context.now);
        }
        self.fetched_bytes += fetched.blocks.iter().map(|block| block.bytes().len()).sum::<usize>();
        if let Err(error) = store_blocks(lane, floor, fetched) {
            tracing::error!(lane = %lane.id(), %error, "refused a fetched block");
            return fetch.record_failure(context.now);
        }
        lane.commit_blocks(last_height.min(fetch.target.committed_height));
        fetch.next_height = fetch.next_height.map(|_| last_height + 1);
        (fetch.source, fetch.request_at) = (None, 0);
    }

    /// Answers a request from a worker, because old blocks are on disk.
    pub fn serve_request(
        &mut self,
        context: &mut Context,
        requester: NodeId,
        log: LaneLog,
        head: LaneHead,
        first_height: Height,
    ) {
        let build_answer =
            move |blocks, path| CutPacket::Fetched { head, first_height, blocks, path };
        if self.read_count >= MAX_CONCURRENT_READS {
            return send_packet(context, requester, build_answer(Vec::new(), Vec::new()));
        }
        self.read_count += 1;
        context.spawn(TaskKind::Read, move || {
            let read_blocks = || {
                let blocks =
                    has_head(&log, &head).then(|| read_batch(&log, first_height..=head.height))?;
                let last_height =
                    first_height.checked_add(blocks.len() as Height)?.checked_sub(1)?;
                Some((blocks, log.prove_blocks(first_height..=last_height, head.height).ok()?))
            };
            let (blocks, path) = read_blocks().unwrap_or_default();
            Completion::BlocksRead(requester, build_answer(blocks, path))
        });
    }

    pub fn finish_read(&mut self, context: &mut Context, requester: NodeId, answer: CutPacket) {
        self.read_count -= 1;
        send_packet(context, requester, answer);
    }
}

fn store_blocks(lane: &mut FollowedLane, floor: Height, fetched: FetchedBlocks) -> Result<()> {
    for (height, block) in (fetched.first_height..).zip(fetched.blocks) {
        if lane.log.read_block_hash(height) != Ok(block.hash()) {
            ensure!(height > floor, Inadmissible, "block {height} contradicts a cut in the log");
            lane.truncate_after(height - 1)?;
            lane.append_block(block)?;
        }
    }
    Ok(())
}

impl Fetch {
    fn record_failure(&mut self, now: Instant) {
        let delay = (RETRY_DELAY * u64::from(self.failure_count)).min(MIN_REQUEST_TIMEOUT);
        (self.source, self.request_at) = (None, now + delay);
        self.failure_count += 1;
    }

    fn send_request(
        &mut self,
        context: &mut Context,
        replica: &Replica,
        lane: &FollowedLane,
        lane_leaders: &[Appointment],
    ) {
        self.failure_count += u32::from(self.source.is_some());
        self.source = self.select_source(replica, lane_leaders);
        let timeout = MIN_REQUEST_TIMEOUT << (self.failure_count / 2).min(8);
        self.request_at = context.now + timeout.min(MAX_REQUEST_TIMEOUT);
        let head = self.target.head;
        let first_height =
            self.next_height.unwrap_or(Height::MAX).min(lane.last_height() + 1).min(head.height);
        if let Some(source) = self.source {
            context.count("storage_block_fetches", 1);
            send_packet(context, source, CutPacket::Fetch { head, first_height });
        }
    }

    /// Alternates between the cut leader and the others, which differ by node and by lane. A replica
    /// that is far behind on a wide tier asks no leader, because each hop waits for their links.
    fn select_source(&self, replica: &Replica, lane_leaders: &[Appointment]) -> Option<NodeId> {
        let node = replica.get_appointment().node;
        let spares_leaders = replica.is_wide() && self.target.source.is_none();
        let preferred = match self.failure_count {
            _ if spares_leaders => None,
            0 => self.target.source,
            count if count % 2 == 1 => replica.get_leader(),
            _ => None,
        };
        preferred.filter(|source| *source != node).or_else(|| {
            let is_leader = |other: NodeId| {
                replica.get_leader() == Some(other)
                    || lane_leaders.iter().any(|leader| leader.node == other)
            };
            let mut others = Vec::from_iter(replica.members().filter(|other| *other != node));
            if spares_leaders && 2 * lane_leaders.len() + 2 < others.len() {
                others.retain(|other| !is_leader(*other));
            }
            let offset = usize::from(node.0) + usize::from(self.target.head.lane.0);
            // A cut leader has no leader to alternate with, so it counts every failure.
            let divisor =
                if !spares_leaders && replica.get_leader().is_some_and(|leader| leader != node) {
                    2
                } else {
                    1
                };
            let index =
                (offset + self.failure_count as usize / divisor).checked_rem(others.len())?;
            Some(others[index])
        })
    }
}
