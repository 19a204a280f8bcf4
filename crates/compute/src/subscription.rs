//! Follows the certified feed of the served shards, and yields each entry once, in order.

use std::collections::{BTreeMap, VecDeque};

use veract_packets::{LaneStatus, Packet};
use veract_protocol::{
    Feed, FeedBlock, HashedEntry, Height, MILLISECOND, NodeId, ShardId, Timestamp,
};
use veract_state_machine::{Address, Instant, LeaderTracker, Peer};

use crate::{Context, storage, tasks::Io, tentative_blocks::TentativeBlocks};

/// Renewals also detect a silent leader and a lost feed packet.
const RENEWAL_INTERVAL: u64 = 100 * MILLISECOND;
/// Time between renewals while the leader is unknown.
const PROBE_INTERVAL: u64 = 25 * MILLISECOND;
/// A longer gap is read from any replica, so that units that return together do not slow the leader.
const MAX_LEADER_GAP: Height = 1_024;
/// Limit of the pushed feeds that wait for a gap to be filled.
const MAX_BUFFERED_BYTES: usize = 32 << 20;

/// The end of a read of missing blocks; `None` if it failed.
pub struct GapRead(pub Option<Feed>);

pub struct Subscription {
    io: Io,
    tracker: LeaderTracker,
    /// The height up to which each served shard's entries were yielded; `None` during its recovery.
    heights: BTreeMap<ShardId, Option<Height>>,
    /// Feeds that some shard has not reached, reduced to those shards, with their sizes.
    buffered: VecDeque<(Feed, usize)>,
    buffered_bytes: usize,
    /// A shard below this height has a gap.
    expected_height: Height,
    /// The height in the leader's last status. Its feed is expected by the next renewal.
    reported_height: Height,
    /// The leader's last reported time, and when it arrived.
    reported_time: Option<(Timestamp, Instant)>,
    next_renewal: Instant,
    is_filling_gap: bool,
    /// While this is set, it follows only the leader's status, and reads no blocks.
    pub is_paused: bool,
    tentative_blocks: TentativeBlocks,
}

impl Subscription {
    pub fn new(io: Io, seed: u64) -> Self {
        Self {
            tracker: LeaderTracker::new(io.lane, seed),
            io,
            heights: BTreeMap::new(),
            buffered: VecDeque::new(),
            buffered_bytes: 0,
            expected_height: 0,
            reported_height: 0,
            reported_time: None,
            next_renewal: 0,
            is_filling_gap: false,
            is_paused: false,
            tentative_blocks: TentativeBlocks::default(),
        }
    }

    /// The highest height that is known to be certified.
    pub fn certified_height(&self) -> Height {
        self.expected_height
    }

    /// Whether `block` is uncertified, and comes from the lane's leader in the latest generation.
    pub fn accepts_tentative_block(&self, sender: Address, block: &FeedBlock) -> bool {
        self.tracker.get_leader() == Some(sender)
            && block.height() > self.expected_height
            && block.header.metadata.term >= self.tentative_blocks.generation().to_term()
    }

    /// Stores the accepted `block` unless too many wait. Returns it with a function that tells whether
    /// all certified entries of a shard were yielded.
    pub fn insert_tentative_block(
        &mut self,
        shards: Vec<ShardId>,
        block: FeedBlock,
    ) -> Option<(&FeedBlock, impl Fn(ShardId) -> bool)> {
        let (heights, expected) = (&self.heights, Some(self.expected_height));
        let is_current = move |shard| heights.get(&shard).is_some_and(|height| *height >= expected);
        Some((self.tentative_blocks.insert_block(shards, block)?, is_current))
    }

    pub fn has_leader(&self) -> bool {
        self.tracker.get_leader().is_some()
    }

    pub fn list_shards(&self) -> Vec<ShardId> {
        self.heights.keys().copied().collect()
    }

    /// The recovered shards, each with the height up to which its entries were yielded.
    pub fn heights(&self) -> impl Iterator<Item = (ShardId, Height)> {
        self.heights.iter().filter_map(|(shard, height)| Some((*shard, (*height)?)))
    }

    /// Returns the height up to which the entries of `shard` were yielded, once it is recovered.
    pub fn get_height(&self, shard: ShardId) -> Option<Height> {
        *self.heights.get(&shard)?
    }

    /// Returns the later of the local wall clock and the lane leader's.
    pub fn get_time(&self, context: &Context) -> Timestamp {
        let extrapolate = |(time, received_at): (Timestamp, Instant)| {
            time.saturating_add(context.now - received_at)
        };
        context.wall_time.max(self.reported_time.map_or(0, extrapolate))
    }

    pub fn get_unready_reason(&self) -> Option<String> {
        if let Some((shard, _)) = self.heights.iter().find(|(_, height)| height.is_none()) {
            return Some(format!("recovering the deliveries of shard {shard}"));
        }
        let is_unsubscribed = !self.heights.is_empty() && self.tracker.get_leader().is_none();
        is_unsubscribed.then(|| format!("looking for the leader of lane {}", self.io.lane))
    }

    /// Subscribes to `shard`. Its entries are held back until [`Subscription::start_shards`].
    pub fn add_shard(&mut self, shard: ShardId) {
        self.heights.insert(shard, None);
        self.next_renewal = 0;
    }

    pub fn remove_shard(&mut self, shard: ShardId) {
        self.heights.remove(&shard);
        self.next_renewal = 0;
    }

    /// Yields the entries of `shards` above `height` from now on.
    pub fn start_shards(
        &mut self,
        shards: &[ShardId],
        height: Height,
        sink: &mut impl FnMut(Height, Vec<HashedEntry>),
    ) {
        self.heights.extend(shards.iter().map(|shard| (*shard, Some(height))));
        self.drain_buffer(sink);
    }

    /// Passes the new entries of the verified `feed` to `sink`, or keeps them until a gap is filled.
    pub fn handle_feed(&mut self, mut feed: Feed, sink: &mut impl FnMut(Height, Vec<HashedEntry>)) {
        self.expected_height = self.expected_height.max(feed.last_height());
        let shards = self.list_shards();
        self.tentative_blocks.complete_feed(&mut feed, shards);
        consume_feed(&mut self.heights, &mut feed, sink);
        if feed.shards.is_empty() {
            return;
        }
        let size = feed.blocks.iter().map(FeedBlock::estimate_size).sum();
        self.buffered_bytes += size;
        self.buffered.push_back((feed, size));
        while self.buffered_bytes > MAX_BUFFERED_BYTES
            && let Some((_, size)) = self.buffered.pop_front()
        {
            self.buffered_bytes -= size;
        }
    }

    /// Ends the read of a gap; `feed` is `None` if it failed.
    pub fn handle_gap_read(
        &mut self,
        feed: Option<Feed>,
        sink: &mut impl FnMut(Height, Vec<HashedEntry>),
    ) {
        self.is_filling_gap = false;
        if let Some(mut feed) = feed {
            consume_feed(&mut self.heights, &mut feed, sink);
        }
        self.drain_buffer(sink);
    }

    pub fn handle_status(&mut self, context: &mut Context, replica: NodeId, status: &LaneStatus) {
        // A former leader with a backlog still names itself. Its height is below its successor's.
        let sender = Address::for_node(replica, self.io.lane);
        if self.tracker.get_leader().is_some_and(|leader| leader != sender)
            && status.height < self.reported_height
            && self.reported_time.is_some_and(|(_, time)| context.now < time + 2 * RENEWAL_INTERVAL)
        {
            return;
        }
        if status.leader == Some(replica) {
            let mut selector = self.io.replicas.lock();
            (selector.leader, selector.leader_height) = (status.leader, status.height);
            self.reported_height = status.height;
            self.tracker.record_height(context.now, status.height);
            self.reported_time = Some((status.time, context.now));
        }
        let previous_leader = self.tracker.get_leader();
        let hinted_leader = self.tracker.handle_hint(replica, status.leader);
        // A new leader announces itself before it has any subscription.
        let new_leader = self
            .tracker
            .get_leader()
            .filter(|leader| Some(*leader) != previous_leader && self.tracker.admit_redirect());
        // A read from the former leader may last until its timeout.
        self.is_filling_gap &= new_leader.is_none();
        if let Some(leader) = hinted_leader.or(new_leader) {
            self.send_renewal(context, leader);
        }
    }

    pub fn handle_disconnect(&mut self, now: Instant, peer: Peer) {
        self.tracker.handle_disconnect(peer);
        if self.tracker.get_leader().is_none() {
            self.next_renewal = self.next_renewal.min(now + PROBE_INTERVAL);
        }
    }

    pub fn flush(&mut self, context: &mut Context) {
        if self.get_deadline().is_some_and(|deadline| deadline <= context.now) {
            self.expected_height = self.expected_height.max(self.reported_height);
            self.next_renewal =
                context.now + if self.has_leader() { RENEWAL_INTERVAL } else { PROBE_INTERVAL };
            for target in self.tracker.select_targets(&context.registry, context.now) {
                self.send_renewal(context, target);
            }
        }
        if !self.is_filling_gap && !self.is_paused {
            self.start_gap_read();
        }
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        (!self.heights.is_empty()).then_some(self.next_renewal)
    }

    fn send_renewal(&self, context: &mut Context, target: Address) {
        let after_height =
            self.heights().map(|(_, height)| height).fold(self.expected_height, Height::max);
        let shards = if self.is_paused { Vec::new() } else { self.list_shards() };
        let is_saturated = context.is_saturated();
        context.send(target, Packet::Subscribe { shards, after_height, is_saturated });
    }

    /// Reads the missing blocks of the lagging shards that are least behind, if there are any.
    fn start_gap_read(&mut self) {
        let last_height = self.expected_height;
        let heights = self.heights().map(|(_, height)| height);
        let Some(height) = heights.filter(|height| *height < last_height).max() else { return };
        let shards =
            self.heights().filter(|shard| shard.1 == height).map(|shard| shard.0).collect();
        self.is_filling_gap = true;
        self.io.count("compute_feed_gap_reads", 1);
        self.io.start_task(async move |io| {
            let read = async {
                let replica = match last_height - height > MAX_LEADER_GAP {
                    true => storage::select_replica(&io, io.lane)?,
                    false => storage::select_leader(&io)?,
                };
                storage::read_feed(&io, io.lane, replica, shards, height + 1..=last_height).await
            };
            let feed =
                read.await.inspect_err(|error| tracing::debug!(%error, "feed read failed")).ok();
            if feed.is_none() {
                io.sleep(PROBE_INTERVAL).await;
            }
            io.emit_event(GapRead(feed));
        });
    }

    fn drain_buffer(&mut self, sink: &mut impl FnMut(Height, Vec<HashedEntry>)) {
        self.buffered.retain_mut(|(feed, _)| {
            consume_feed(&mut self.heights, feed, sink);
            !feed.shards.is_empty()
        });
        self.buffered_bytes = self.buffered.iter().map(|(_, size)| size).sum();
    }
}

/// Advances each shard that `feed` continues, and leaves in `feed` only the shards that are behind it.
fn consume_feed(
    heights: &mut BTreeMap<ShardId, Option<Height>>,
    feed: &mut Feed,
    sink: &mut impl FnMut(Height, Vec<HashedEntry>),
) {
    let (first_height, last_height) = (feed.first_height(), feed.last_height());
    let is_behind = |height: &Option<Height>| height.is_none_or(|height| height + 1 < first_height);
    if feed.shards.iter().all(|shard| heights.get(shard).is_some_and(is_behind)) {
        return;
    }
    for block in &mut feed.blocks {
        let block_height = block.header.metadata.height;
        let get_height = |entry: &HashedEntry| heights.get(&entry.process().shard());
        let mut entries = std::mem::take(&mut block.entries);
        let is_continued = |shard: &ShardId| {
            heights
                .get(shard)
                .is_some_and(|height| !is_behind(height) && *height < Some(block_height))
        };
        // In the usual case no entry has to be examined.
        if feed.shards.iter().all(is_continued) {
            sink(block_height, entries);
            continue;
        }
        block
            .entries
            .extend(entries.extract_if(.., |entry| get_height(entry).is_some_and(is_behind)));
        entries
            .retain(|entry| get_height(entry).is_some_and(|height| *height < Some(block_height)));
        sink(block_height, entries);
    }
    feed.shards.retain(|shard| {
        let Some(height) = heights.get_mut(shard) else { return false };
        if is_behind(height) {
            return true;
        }
        *height = Some(last_height).max(*height);
        false
    });
}
