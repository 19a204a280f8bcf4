//! What a unit knows about a target lane, and when it polls that lane's storage.

use veract_machine::{Address, Instant};
use veract_protocol::{
    Height, LaneId, MILLISECOND, NodeId, NodeRole, NodeStatus, ProcessId, Registry, Result, SECOND,
    ShardId, Timestamp, ensure,
    wire::{Holder, LaneStatus, Request, Response},
};

use crate::{
    storage::{self, unpack_response},
    tasks::Io,
};

const MIN_POLL_INTERVAL: u64 = 40 * MILLISECOND;
const MAX_POLL_INTERVAL: u64 = 2 * SECOND;
const MAX_FAILURE_BACKOFF: u64 = 500 * MILLISECOND;
/// The polls per second that one storage node receives when every unit sends to every lane.
const POLL_RATE_PER_STORAGE_NODE: u64 = 200;
/// Polls are this many times more frequent while a message waits for a window or a route.
const URGENT_POLL_FACTOR: u64 = 4;
const POLL_TIMEOUT: u64 = 250 * MILLISECOND;
/// Routes of this age, and of at least two poll intervals, are refreshed as soon as they are used.
const MAX_ROUTE_AGE: u64 = SECOND;
/// A replica whose height stands still for this long while messages wait may be cut off.
const STALL_TIMEOUT: u64 = 200 * MILLISECOND;
/// A replica whose height rises to a block of this age is catching up.
const MAX_NEW_BLOCK_AGE: u64 = 2 * SECOND;
/// Time after a holder's disconnection during which a failover is expected.
const FAILOVER_PERIOD: u64 = SECOND;

/// The source process and target shard of a channel.
pub type ChannelId = (ProcessId, ShardId);

/// A finished `GetChannels` request.
pub struct Poll {
    pub lane: LaneId,
    pub channels: Vec<ChannelId>,
    pub answer: Result<PollAnswer>,
}

pub struct PollAnswer {
    pub replica: NodeId,
    /// The last scheduled sequence number of each polled channel.
    pub sequences: Vec<u64>,
    pub status: LaneStatus,
}

/// Returns the poll interval at which storage nodes receive [`POLL_RATE_PER_STORAGE_NODE`].
pub fn compute_poll_interval(registry: &Registry) -> u64 {
    let active = || registry.nodes().iter().filter(|node| node.status == NodeStatus::Active);
    let units = active().filter(|node| node.role == NodeRole::Compute);
    let poller_count: usize = units.map(|unit| registry.get_node_lanes(unit.id).len()).sum();
    let storage_count = active().filter(|node| node.role == NodeRole::Storage).count().max(1);
    let polls_per_round = poller_count as u64 * u64::from(registry.parameters().lane_count);
    (polls_per_round * SECOND / (storage_count as u64 * POLL_RATE_PER_STORAGE_NODE))
        .clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL)
}

/// Returns the factor for channel windows. A window must hold the messages of one confirmation
/// time, which grows with the network as `poll_interval` does.
pub fn compute_window_scale(poll_interval: u64) -> usize {
    (poll_interval / MIN_POLL_INTERVAL) as usize
}

pub struct Route {
    pub lane: LaneId,
    /// Indexed by `Parameters::get_shard_index`; empty before the first status.
    holders: Vec<Option<Holder>>,
    leader: Option<NodeId>,
    /// The highest certified height reported, and when it last rose or the replica was changed.
    height: Height,
    advanced_at: Instant,
    updated_at: Option<Instant>,
    next_poll: Option<Instant>,
    is_polling: bool,
    /// Whether the last poll found a higher block that was already old.
    has_old_blocks: bool,
    consecutive_failure_count: u32,
    failover_expected_until: Instant,
}

impl Route {
    pub fn new(lane: LaneId) -> Self {
        Self {
            lane,
            holders: Vec::new(),
            leader: None,
            height: 0,
            advanced_at: 0,
            updated_at: None,
            next_poll: None,
            is_polling: false,
            has_old_blocks: false,
            consecutive_failure_count: 0,
            failover_expected_until: 0,
        }
    }

    pub fn is_known(&self) -> bool {
        self.updated_at.is_some()
    }

    pub fn get_holder(&self, shard_index: usize) -> Option<Address> {
        let holder = self.holders.get(shard_index).copied().flatten()?;
        Some(Address::for_node(holder.scheduler, self.lane))
    }

    pub fn get_leader(&self) -> Option<Address> {
        self.leader.map(|leader| Address::for_node(leader, self.lane))
    }

    /// Returns the indexes of the shards that `scheduler` holds.
    pub fn list_held_shards(&self, scheduler: NodeId) -> Vec<usize> {
        let is_held = |index: &usize| {
            self.holders[*index].is_some_and(|holder| holder.scheduler == scheduler)
        };
        (0..self.holders.len()).filter(is_held).collect()
    }

    /// Adopts `status` unless a later one is known, and returns the indexes of the shards whose
    /// holder or epoch changed.
    pub fn update_holders(&mut self, now: Instant, status: &LaneStatus) -> Vec<usize> {
        if status.height < self.height {
            return Vec::new();
        }
        if status.height > self.height {
            (self.height, self.advanced_at) = (status.height, now);
        }
        (self.leader, self.updated_at) = (status.leader, Some(now));
        let has_changed = |index: &usize| self.holders.get(*index) != status.holders.get(*index);
        let changed = (0..status.holders.len()).filter(has_changed).collect();
        self.holders.clone_from(&status.holders);
        changed
    }

    /// Returns whether the replica that reports `status` at the wall clock `time` may be catching up.
    pub fn detect_lag(&mut self, now: Instant, time: Timestamp, status: &LaneStatus) -> bool {
        // The first poll after an idle period or a stall finds old blocks too, but the next does not.
        let has_old_blocks =
            status.height > self.height && status.certified_time + MAX_NEW_BLOCK_AGE < time;
        let had_old_blocks = std::mem::replace(&mut self.has_old_blocks, has_old_blocks);
        let is_consecutive = self.updated_at.is_some_and(|then| now < then + MAX_NEW_BLOCK_AGE);
        has_old_blocks && had_old_blocks && is_consecutive
    }

    /// Returns whether the height has stood still for so long that another replica should be polled.
    pub fn detect_stall(&mut self, now: Instant) -> bool {
        let is_stalled = now >= self.advanced_at + STALL_TIMEOUT;
        if is_stalled {
            self.advanced_at = now;
        }
        is_stalled
    }

    pub fn expect_failover(&mut self, now: Instant) {
        self.failover_expected_until = now + FAILOVER_PERIOD;
    }

    /// Makes sure that a poll follows within `interval`, or sooner if there is a reason.
    pub fn schedule_poll(&mut self, now: Instant, interval: u64, is_urgent: bool) {
        let is_outdated = self
            .updated_at
            .is_none_or(|updated_at| now >= updated_at + MAX_ROUTE_AGE.max(2 * interval));
        let was_idle = self.next_poll.is_none() && !self.is_polling;
        let delay = if is_outdated && was_idle {
            0
        } else if self.consecutive_failure_count > 1 {
            MAX_FAILURE_BACKOFF.min(interval << (self.consecutive_failure_count / 4).min(4))
        } else if is_urgent {
            MIN_POLL_INTERVAL.min(interval / URGENT_POLL_FACTOR)
        } else if now < self.failover_expected_until {
            interval / URGENT_POLL_FACTOR
        } else {
            interval
        };
        self.next_poll = Some(self.next_poll.unwrap_or(Instant::MAX).min(now + delay));
    }

    pub fn get_poll_deadline(&self) -> Option<Instant> {
        self.next_poll.filter(|_| !self.is_polling)
    }

    pub fn start_poll(&mut self, io: &Io, channels: Vec<ChannelId>) {
        (self.is_polling, self.next_poll) = (true, None);
        let (lane, timeout) = (self.lane, POLL_TIMEOUT << self.consecutive_failure_count.min(3));
        io.count("compute_polls", 1);
        io.start_task(async move |io| {
            let answer = fetch_sequences(&io, lane, &channels, timeout).await;
            io.emit_event(Poll { lane, channels, answer });
        });
    }

    /// Ends a poll. `next` holds the interval and urgency of the following one, if it is needed.
    pub fn finish_poll(&mut self, now: Instant, has_succeeded: bool, next: Option<(u64, bool)>) {
        self.consecutive_failure_count =
            if has_succeeded { 0 } else { self.consecutive_failure_count.saturating_add(1) };
        if let Some((interval, is_urgent)) = next {
            self.schedule_poll(now, interval, is_urgent);
        }
        self.is_polling = false;
    }
}

async fn fetch_sequences(
    io: &Io,
    lane: LaneId,
    channels: &[ChannelId],
    timeout: u64,
) -> Result<PollAnswer> {
    let replica = storage::select_replica(io, lane)?;
    let response = storage::request_from_node(
        io,
        lane,
        replica,
        Request::GetChannels(channels.to_vec()),
        timeout,
    )
    .await?;
    let answer = unpack_response!(response, Response::Channels { sequences, status } => PollAnswer { replica, sequences, status })?;
    let (actual, expected) = (answer.sequences.len(), channels.len());
    ensure!(
        actual == expected,
        Malformed,
        "storage returned {actual} sequence numbers for {expected} channels"
    );
    Ok(answer)
}
