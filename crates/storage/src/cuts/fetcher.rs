//! Fetches from any replica the blocks that no push has supplied.

use std::sync::Arc;

use veract_packets::CutPacket;
use veract_protocol::{
    Backoff, Cut, HashedBlock, Height, LaneHead, LeaderInstance, MILLISECOND, NodeId, Result,
    SECOND, encode, ensure, hash_object,
};
use veract_replication::Replica;
use veract_state_machine::Instant;

use super::{
    block_checker::BlockChecker,
    followed_lane::FollowedLane,
    log::{CutLog, has_head},
};
use crate::{
    Context,
    cut_packets::{FetchedBlocks, send_packet},
};

/// Time without a pushed block after which missing blocks no longer count as in flight. Twice this
/// node's sync latency is added, because a push may wait in the same queues.
pub const PUSH_TIMEOUT: u64 = 30 * MILLISECOND;
/// The same while no vote waits for the blocks, and the most that the queues add.
const CERTIFIED_PUSH_TIMEOUT: u64 = 150 * MILLISECOND;
/// The timeout is twice the time of the last answer. It doubles when a source that answers probes
/// misses it: the link is then slow, while the silence of other sources says nothing about it.
const MIN_REQUEST_TIMEOUT: u64 = 250 * MILLISECOND;
const MAX_REQUEST_TIMEOUT: u64 = 2 * SECOND;
/// The delay after a second useless answer in a row. It doubles with each further one.
const RETRY_BACKOFF: Backoff = Backoff::new(5 * MILLISECOND, MIN_REQUEST_TIMEOUT);
/// No blocks are fetched for later cuts while a lane holds this many uncommitted bytes.
const MAX_PREFETCHED_BYTES: usize = 4 << 20;

/// Blocks that a lane needs.
#[derive(Clone, Copy)]
pub struct Target {
    pub head: LaneHead,
    /// The blocks above it are needed only later.
    pub required_height: Height,
    /// The blocks up to it are known to be committed.
    pub committed_height: Height,
    /// The replica to ask first, if a vote or a lane waits for the blocks. Otherwise no leader is asked.
    pub source: Option<NodeId>,
    /// Whether blocks that the lane already has wait for their signatures, which an answer brings.
    pub lacks_signatures: bool,
}

impl Target {
    pub fn for_committed(head: &LaneHead) -> Self {
        Self {
            head: *head,
            required_height: head.height,
            committed_height: head.height,
            source: None,
            lacks_signatures: false,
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
    /// The failures since the last useful answer.
    failure_count: u32,
    /// The replica whose last answer was useful, in a series that began while no vote waited.
    good_source: Option<NodeId>,
    /// When the last request was sent.
    sent_at: Instant,
    timeout: u64,
    request_at: Instant,
}

#[derive(Default)]
pub struct Fetcher {
    /// Indexed by lane.
    fetches: Vec<Option<Fetch>>,
    /// Indexed by lane: [`FollowedLane::pushed_count`], and when it last rose.
    last_pushes: Vec<(u64, Instant)>,
    /// The Raft term and the generation, within which a target stays valid.
    epoch: (u64, u64),
    /// Those of the latest cut that this node has seen.
    lane_leaders: Vec<LeaderInstance>,
    fetched_bytes: usize,
}

impl Fetcher {
    pub fn set_lane_count(&mut self, lane_count: usize) {
        self.fetches.resize_with(lane_count, || None);
        self.last_pushes.resize(lane_count, (0, 0));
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

    /// Returns what a follower needs: the heads that its log already has, if a damaged disk lacks their
    /// blocks, and otherwise those of the deferred cuts.
    pub fn list_follower_targets(&mut self, replica: &Replica, log: &CutLog) -> Vec<Target> {
        let parse_cut = |block: &Arc<HashedBlock>| {
            let cut = Cut::from_block(block).ok()??;
            (cut.heads.len() <= self.fetches.len()).then_some((block.height(), cut))
        };
        let commit_all = |cut: &Cut| Vec::from_iter(cut.heads.iter().map(Target::for_committed));
        if !log.is_complete() {
            return log.last().map(commit_all).unwrap_or_default();
        }
        let Some((first_height, first)) = replica.deferred_blocks().find_map(parse_cut) else {
            return Vec::new();
        };
        // A majority holds the blocks of a certified cut, and nobody waits for this replica's vote.
        let is_certified = first_height <= replica.get_announced_height();
        // The first cut covers a whole earlier history, which does not fit in memory uncommitted.
        if log.last().is_none() && is_certified {
            return commit_all(&first);
        }
        let max_height = if is_certified { replica.get_announced_height() } else { Height::MAX };
        let mut blocks =
            replica.deferred_blocks().rev().filter(|block| block.height() <= max_height);
        let (_, last) = blocks.find_map(parse_cut).expect("the first is a cut");
        // The newest cut names the present leaders.
        let newest = replica.deferred_blocks().rev().find_map(parse_cut).filter(|_| is_certified);
        let generation = newest.as_ref().map_or(&last.generation, |(_, cut)| &cut.generation);
        self.lane_leaders.clone_from(&generation.leaders);
        let is_same_generation = log.last().is_some_and(|cut| cut.generation == last.generation);
        // All lanes wait for a node that has yet to learn of its selection.
        let is_selected_leader = generation.leaders.contains(&replica.get_leader_instance())
            && log.last().is_some_and(|cut| cut.generation != *generation);
        let build_target = |(index, head): (usize, &LaneHead)| Target {
            head: *head,
            required_height: first.get_height(head.lane),
            committed_height: 0,
            lacks_signatures: log.lacks_signatures(head.lane),
            source: match is_same_generation && !is_selected_leader {
                true => Some(last.generation.leaders[index].node),
                false => replica.get_leader(),
            }
            .filter(|_| !is_certified || is_selected_leader),
        };
        last.heads.iter().enumerate().map(build_target).collect()
    }

    /// Sends the requests that are due. A lane adopts one of `targets` when it has reached its last.
    pub fn request_blocks(
        &mut self,
        context: &mut Context,
        replica: &Replica,
        block_checker: &BlockChecker,
        lanes: &[FollowedLane],
        targets: Vec<Target>,
    ) {
        let now = context.now;
        let is_missing = |Target { head, lacks_signatures, .. }: &Target| {
            *lacks_signatures || !has_head(&lanes[usize::from(head.lane.0)].log, head)
        };
        for fetch in self.fetches.iter_mut().flatten() {
            let mut unsigned = targets.iter().filter(|target| target.lacks_signatures);
            fetch.target.lacks_signatures =
                unsigned.any(|target| target.head.lane == fetch.target.head.lane);
        }
        for target in targets {
            let lane = target.head.lane;
            let slot = &mut self.fetches[usize::from(lane.0)];
            let previous = slot.take_if(|fetch| !is_missing(&fetch.target));
            match slot {
                Some(fetch) => {
                    fetch.target.required_height = target.required_height;
                    fetch.target.source = target.source;
                }
                None if is_missing(&target) => {
                    let previous =
                        previous.filter(|fetch| fetch.is_continuing() || fetch.source.is_some());
                    *slot = Some(Fetch {
                        target,
                        next_height: None,
                        source: None,
                        failure_count: 0,
                        good_source: previous.as_ref().and_then(|fetch| fetch.good_source),
                        sent_at: now,
                        timeout: previous
                            .as_ref()
                            .map_or(MIN_REQUEST_TIMEOUT, |fetch| fetch.timeout),
                        request_at: previous.map_or(now + PUSH_TIMEOUT, |_| 0),
                    });
                }
                None => {}
            }
        }
        let slots = self.fetches.iter_mut().zip(&mut self.last_pushes);
        for ((slot, (pushed_count, pushed_at)), lane) in slots.zip(lanes) {
            if std::mem::replace(pushed_count, lane.pushed_count) != *pushed_count {
                *pushed_at = now;
            }
            let Some(fetch) = slot.as_mut().filter(|fetch| fetch.request_at <= now) else {
                continue;
            };
            if !is_missing(&fetch.target) {
                *slot = None;
                continue;
            }
            let has_enough = !fetch.target.lacks_signatures
                && lane.tail_bytes() >= MAX_PREFETCHED_BYTES
                && lane.last_height() > fetch.target.required_height
                && lane.last_height() < fetch.target.head.height;
            let push_timeout = match fetch.target.source {
                Some(_) => PUSH_TIMEOUT + 2 * replica.get_sync_latency(),
                None => CERTIFIED_PUSH_TIMEOUT,
            };
            let awaited_until = *pushed_at + push_timeout.min(CERTIFIED_PUSH_TIMEOUT);
            // Later pushes bring no signatures for earlier blocks.
            if now < awaited_until && !fetch.target.lacks_signatures {
                fetch.request_at = awaited_until.min(now + PUSH_TIMEOUT);
            } else if has_enough
                || (!fetch.is_continuing() && block_checker.is_busy(lane.id()))
                || !lane.can_append()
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
        let (min_height, first_height) = (log.get_min_height(lane), fetched.first_height);
        let Some(last_height) = fetched.blocks.last().map(|block| block.height()) else {
            return fetch.record_failure(context.now);
        };
        if lane.log.get_root(first_height - 1) != Ok(fetched.prefix_root) {
            context.count("storage_conflicting_tails", 1);
            fetch.next_height = Some(min_height + 1);
            return fetch.record_failure(context.now);
        }
        self.fetched_bytes += fetched.blocks.iter().map(|block| block.bytes().len()).sum::<usize>();
        if let Err(error) = store_blocks(lane, min_height, fetched) {
            tracing::error!(lane = %lane.id(), %error, "refused a fetched block");
            return fetch.record_failure(context.now);
        }
        lane.commit_blocks(last_height.min(fetch.target.committed_height));
        if fetch.target.lacks_signatures {
            // The fetch ends if this answer had them. Otherwise the next request goes to another replica.
            return fetch.record_failure(context.now);
        }
        fetch.next_height = fetch.next_height.map(|_| last_height + 1);
        fetch.good_source =
            fetch.source.filter(|_| fetch.target.source.is_none() || fetch.good_source.is_some());
        (fetch.source, fetch.request_at, fetch.failure_count) = (None, 0, 0);
        fetch.timeout =
            (2 * (context.now - fetch.sent_at)).clamp(MIN_REQUEST_TIMEOUT, MAX_REQUEST_TIMEOUT);
    }
}

fn store_blocks(lane: &mut FollowedLane, min_height: Height, fetched: FetchedBlocks) -> Result<()> {
    let mut blocks = (fetched.first_height..).zip(&fetched.blocks);
    let Some((height, _)) = blocks.find(|(height, block)| !lane.has_block(*height, block.hash()))
    else {
        return Ok(());
    };
    ensure!(height > min_height, Inadmissible, "block {height} contradicts a cut in the log");
    lane.replace_blocks(height - 1, &fetched.blocks[(height - fetched.first_height) as usize..])
}

impl Fetch {
    /// Whether the last answer was useful and no push has followed, so that the next request is due.
    fn is_continuing(&self) -> bool {
        self.request_at == 0
    }

    fn record_failure(&mut self, now: Instant) {
        let delay =
            self.failure_count.checked_sub(1).map_or(0, |count| RETRY_BACKOFF.get_delay(count));
        (self.source, self.request_at) = (None, now + delay);
        self.failure_count += 1;
        self.good_source = None;
    }

    fn send_request(
        &mut self,
        context: &mut Context,
        replica: &Replica,
        lane: &FollowedLane,
        lane_leaders: &[LeaderInstance],
    ) {
        if let Some(source) = self.source {
            if replica.is_known_alive(context.now, source) {
                self.timeout = (2 * self.timeout).min(MAX_REQUEST_TIMEOUT);
            }
            self.record_failure(context.now);
        }
        self.source = self.select_source(context.now, replica, lane_leaders);
        self.sent_at = context.now;
        self.request_at = context.now + self.timeout;
        let head = self.target.head;
        let first_height =
            self.next_height.unwrap_or(Height::MAX).min(lane.last_height() + 1).min(head.height);
        if let Some(source) = self.source {
            context.count("storage_block_fetches", 1);
            let is_urgent = self.target.source.is_some();
            send_packet(context, source, CutPacket::Fetch { head, first_height, is_urgent });
        }
    }

    /// A catch-up stays with its source, also for its last blocks, which may not be certified yet.
    /// For a vote, asks the target's source and then alternates between the cut leader and the others.
    /// Otherwise asks no leader, because each hop waits for their links, unless half of all lead
    /// or the others have all failed.
    fn select_source(
        &self,
        now: Instant,
        replica: &Replica,
        lane_leaders: &[LeaderInstance],
    ) -> Option<NodeId> {
        let (node, cut_leader) = (replica.get_leader_instance().node, replica.get_leader());
        let mut others = Vec::from_iter(replica.members().filter(|other| *other != node));
        if self.good_source.is_some() {
            return self.good_source;
        } else if let Some(source) = self.target.source {
            let alternate = cut_leader.filter(|leader| *leader != node);
            match self.failure_count {
                0 if source != node => return Some(source),
                count if count % 2 == 1 && alternate.is_some() => return alternate,
                _ => {}
            }
        } else if 2 * lane_leaders.len() + 2 < others.len()
            && (self.failure_count as usize) < others.len()
        {
            others.retain(|other| {
                cut_leader != Some(*other)
                    && lane_leaders.iter().all(|leader| leader.node != *other)
            });
        }
        // The nodes of a site fail together, and have consecutive ids. So each choice is a new draw,
        // if possible among the nodes that are alive.
        let alive = Vec::from_iter(
            others.iter().copied().filter(|other| replica.is_known_alive(now, *other)),
        );
        let sources = if alive.is_empty() || self.failure_count as usize > others.len() {
            others
        } else {
            alive
        };
        let draw = hash_object(&encode(&(node, self.target.head.lane, now))).0;
        let index =
            usize::from(u16::from_le_bytes([draw[0], draw[1]])).checked_rem(sources.len())?;
        Some(sources[index])
    }
}
