//! Follows the certified state of the target lanes: the confirmed deliveries and the shards' holders.
//!
//! One request covers all lanes if every storage node validates them all, and otherwise one. It names the
//! open channels, so storage keeps nothing about the unit, and any replica can answer the next one.

use std::{collections::BTreeSet, ops::Range};

use foldhash::HashSet;
use veract_packets::{ChannelAnswer, ChannelQuery, Request, Response};
use veract_protocol::{
    Backoff, LaneId, MILLISECOND, MessageId, NodeId, NodeRole, NodeStatus, Registry, Result,
    SECOND, Timestamp, ensure,
};
use veract_state_machine::Instant;

use super::spawn_lookup::{PolledSpawn, find_scheduled_spawns};
use crate::{
    storage::{self, unpack_response},
    tasks::Io,
};

const MIN_POLL_INTERVAL: u64 = 40 * MILLISECOND;
const MAX_POLL_INTERVAL: u64 = 2 * SECOND;
/// The polls of one lane that a storage node receives per second when every unit sends to every lane.
const POLL_RATE_PER_STORAGE_NODE: u64 = 200;
/// A poll of any number of lanes costs a storage node at most as much as this many polls of one.
const MAX_POLL_COST: u64 = 4;
/// Polls are this many times more frequent while a message waits for a window or a route,
/// or the lane's unconfirmed deliveries exceed their budget.
const URGENT_POLL_FACTOR: u64 = 4;
const POLL_TIMEOUT: Backoff = Backoff::new(250 * MILLISECOND, 2 * SECOND);
/// Routes of this age, and of at least two poll intervals, are refreshed as soon as they are used.
/// A failover is expected for as long after a holder's disconnection.
const MAX_ROUTE_AGE: u64 = SECOND;
/// A replica whose heights stand still for this long while messages wait may be cut off.
const STALL_TIMEOUT: u64 = 200 * MILLISECOND;
/// A replica whose heights rise to a block of this age may be catching up.
const MAX_NEW_BLOCK_AGE: u64 = 2 * SECOND;

/// A finished `PollChannels` request.
pub struct Poll {
    pub queries: Vec<ChannelQuery>,
    /// The replica, and its answer to each query.
    pub result: Result<(NodeId, Vec<Option<ChannelAnswer>>)>,
    pub scheduled_spawns: HashSet<MessageId>,
}

/// Returns the poll interval at which storage nodes receive [`POLL_RATE_PER_STORAGE_NODE`].
pub fn compute_poll_interval(registry: &Registry) -> u64 {
    // A unit without a shard does not poll.
    let count_units = |lane| {
        let shards = registry.parameters().get_shards(lane);
        BTreeSet::from_iter(shards.flat_map(|shard| registry.get_committee(shard))).len()
    };
    let poller_count: usize = registry.parameters().lanes().map(count_units).sum();
    let active = registry.nodes().iter().filter(|node| node.status == NodeStatus::Active);
    let storage_count = active.filter(|node| node.role == NodeRole::Storage).count().max(1);
    let lane_count = registry.parameters().lane_count.into();
    let cost =
        if registry.has_shared_validators() { MAX_POLL_COST.min(lane_count) } else { lane_count };
    (poller_count as u64 * cost * SECOND / (storage_count as u64 * POLL_RATE_PER_STORAGE_NODE))
        .clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL)
}

/// Returns the factor for channel windows. A window must hold the messages of one confirmation
/// time, which grows with the network as `poll_interval` does.
pub fn compute_window_scale(poll_interval: u64) -> usize {
    poll_interval.div_ceil(MIN_POLL_INTERVAL) as usize
}

pub struct Poller {
    /// The indexes of its lanes.
    pub lanes: Range<usize>,
    /// The lane to which its requests are addressed: the machine's own, if that is one of `lanes`.
    address_lane: LaneId,
    /// The moving average of the longest wait among the messages that a poll confirms.
    pub confirmation_latency: u64,
    next_poll: Option<Instant>,
    is_polling: bool,
    failure_count: u32,
    answered_at: Option<Instant>,
    urgent_until: Instant,
    /// The highest sum of the lanes' heights, and when it last rose or the replica was changed.
    height_sum: u64,
    advanced_at: Instant,
    /// Whether the last poll found higher blocks that were already old.
    has_old_blocks: bool,
}

/// Returns the pollers of all lanes, in the order of the lanes.
pub fn create_pollers(registry: &Registry, own_lane: LaneId) -> Vec<Poller> {
    let lane_count = usize::from(registry.parameters().lane_count);
    let group_size = if registry.has_shared_validators() { lane_count } else { 1 };
    let create_poller = |first| Poller::new(first..first + group_size, own_lane);
    (0..lane_count).step_by(group_size).map(create_poller).collect()
}

/// Makes `pollers` cover the lanes that `registry` has added. A running poll stays with its poller.
pub fn extend_pollers(pollers: &mut Vec<Poller>, registry: &Registry, own_lane: LaneId) {
    let lane_count = usize::from(registry.parameters().lane_count);
    match &mut pollers[..] {
        [shared] if shared.lanes.len() > 1 || registry.has_shared_validators() => {
            shared.lanes.end = lane_count
        }
        _ => pollers.extend(
            (pollers.len()..lane_count).map(|index| Poller::new(index..index + 1, own_lane)),
        ),
    }
}

impl Poller {
    fn new(lanes: Range<usize>, own_lane: LaneId) -> Self {
        let has_own_lane = lanes.contains(&own_lane.0.into());
        Self {
            address_lane: if has_own_lane { own_lane } else { LaneId(lanes.start as u16) },
            lanes,
            confirmation_latency: 0,
            next_poll: None,
            is_polling: false,
            failure_count: 0,
            answered_at: None,
            urgent_until: 0,
            height_sum: 0,
            advanced_at: 0,
            has_old_blocks: false,
        }
    }

    pub fn expect_failover(&mut self, now: Instant, interval: u64) {
        self.urgent_until = now + MAX_ROUTE_AGE;
        self.schedule_poll(now, interval, true);
    }

    /// Makes sure that a poll follows within `interval`, or sooner if there is a reason.
    pub fn schedule_poll(&mut self, now: Instant, interval: u64, is_urgent: bool) {
        let max_age = MAX_ROUTE_AGE.max(2 * interval);
        let is_outdated = self.answered_at.is_none_or(|answered_at| now >= answered_at + max_age);
        let delay = if is_outdated && self.next_poll.is_none() && !self.is_polling {
            0
        } else if (is_urgent || now < self.urgent_until) && self.failure_count <= 1 {
            MIN_POLL_INTERVAL.min(interval / URGENT_POLL_FACTOR)
        } else {
            interval
        };
        self.next_poll = Some(self.next_poll.unwrap_or(Instant::MAX).min(now + delay));
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        self.next_poll.filter(|_| !self.is_polling)
    }

    pub fn start_poll(&mut self, io: &Io, queries: Vec<ChannelQuery>, spawns: Vec<PolledSpawn>) {
        (self.is_polling, self.next_poll) = (true, None);
        let (lane, timeout) = (self.address_lane, POLL_TIMEOUT.get_delay(self.failure_count));
        io.count("compute_polls", 1);
        io.start_task(async move |io| {
            let result = fetch_answers(&io, lane, &queries, timeout).await;
            let scheduled_spawns = match &result {
                Ok(answers) => find_scheduled_spawns(&io, answers, spawns, timeout).await,
                Err(_) => HashSet::default(),
            };
            io.emit_event(Poll { queries, result, scheduled_spawns });
        });
    }

    /// Ends `poll`. While channels are open, `next` holds the interval and urgency of the following one.
    /// `time` is the wall clock at `now`.
    pub fn finish_poll(
        &mut self,
        io: &Io,
        (now, time): (Instant, Timestamp),
        poll: &Poll,
        next: Option<(u64, bool)>,
    ) {
        assert!(self.is_polling, "a poll has ended that was not started");
        match &poll.result {
            Ok((replica, answers)) => {
                self.check_replica(io, (now, time), *replica, answers, next.is_some());
                (self.failure_count, self.answered_at) = (0, Some(now));
            }
            Err(_) => self.failure_count = self.failure_count.saturating_add(1),
        }
        if let Some((interval, is_urgent)) = next {
            self.schedule_poll(now, interval, is_urgent || self.failure_count > 0);
        }
        self.is_polling = false;
    }

    /// Leaves `replica` if it cannot serve a lane, is catching up, or may be cut off while messages wait.
    fn check_replica(
        &mut self,
        io: &Io,
        (now, time): (Instant, Timestamp),
        replica: NodeId,
        answers: &[Option<ChannelAnswer>],
        has_channels: bool,
    ) {
        let statuses = || answers.iter().flatten().map(|answer| &answer.status);
        let height_sum = statuses().map(|status| status.height).fold(0, u64::saturating_add);
        let has_advanced = height_sum > self.height_sum;
        if has_advanced {
            (self.height_sum, self.advanced_at) = (height_sum, now);
        }
        // The first poll after an idle period or a stall finds old blocks too, but the next does not.
        let has_old_blocks = has_advanced
            && statuses()
                .all(|status| status.certified_time < time.saturating_sub(MAX_NEW_BLOCK_AGE));
        let had_old_blocks = std::mem::replace(&mut self.has_old_blocks, has_old_blocks);
        let is_consecutive = self.answered_at.is_some_and(|then| now < then + MAX_NEW_BLOCK_AGE);
        if has_old_blocks && had_old_blocks && is_consecutive {
            storage::check_lag(io, self.address_lane, replica);
        }
        // If it is as far as the leader of the machine's lane, probably no replica advances.
        let own_answer =
            self.lanes.clone().zip(answers).find(|(index, _)| *index == usize::from(io.lane.0));
        let is_current = (own_answer.and_then(|(_, answer)| answer.as_ref()))
            .is_some_and(|answer| answer.status.height >= io.replicas.lock().leader_height);
        let timeout = if is_current { MAX_ROUTE_AGE } else { STALL_TIMEOUT };
        if (has_channels && now >= self.advanced_at + timeout) || statuses().count() < answers.len()
        {
            self.advanced_at = now;
            storage::avoid_replica(io, self.address_lane, replica);
        }
    }
}

async fn fetch_answers(
    io: &Io,
    lane: LaneId,
    queries: &[ChannelQuery],
    timeout: u64,
) -> Result<(NodeId, Vec<Option<ChannelAnswer>>)> {
    let (replica, request) =
        (storage::select_replica(io, lane)?, Request::PollChannels(queries.to_vec()));
    let response = storage::request_from_node(io, lane, replica, request, timeout).await?;
    let answers = unpack_response!(response, Response::ChannelAnswers(answers) => answers)?;
    let is_complete = |(query, answer): (&ChannelQuery, &Option<ChannelAnswer>)| {
        answer.as_ref().is_none_or(|answer| answer.sequences.len() == query.channels.len())
    };
    ensure!(
        answers.len() == queries.len() && queries.iter().zip(&answers).all(is_complete),
        Malformed,
        "replica {replica} did not return one sequence number for each polled channel"
    );
    Ok((replica, answers))
}

#[cfg(test)]
mod tests {
    use veract_protocol::{Parameters, testing::build_genesis};

    use super::*;

    #[test]
    fn poll_interval_counts_only_the_units_with_a_shard() {
        let intervals = [40, 800].map(|shard_count| {
            let parameters = Parameters { lane_count: 20, shard_count, ..Parameters::default() };
            compute_poll_interval(&Registry::new(build_genesis(parameters, 400, 500, 100)).unwrap())
        });
        assert_eq!(intervals, [120 * MILLISECOND, 500 * MILLISECOND]);
    }
}
