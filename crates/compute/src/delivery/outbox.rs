//! Sends each outbox message until storage shows it in its target's log.

use std::collections::BTreeSet;

use foldhash::{HashMap, HashSet, fast::RandomState};
use indexmap::IndexMap;
use veract_packets::{ChannelQuery, LaneStatus, MAX_POLLED_CHANNELS};
use veract_protocol::{
    CurrentParameters, Delivery, Height, LaneId, MILLISECOND, Message, MessageId, NodeId, Parent,
    Premise, ProcessId, Registry, ShardId, Slot, Timestamp, compute_moving_average,
    limits::MAX_BATCH_ITEMS, prefetch_value,
};
use veract_state_machine::{Address, Instant};

use super::{
    batches::{Batches, Leaf},
    channel::{Channel, ChannelId, PendingDelivery, RetryTimer},
    estimate_delivery_size,
    novelty::SlotInput,
    poller::{
        Poll, Poller, compute_poll_interval, compute_window_scale, create_pollers, extend_pollers,
    },
    route::Route,
    spawn_lookup::{PolledSpawn, correct_spawns, may_be_displaced_spawn},
    spawn_order::SpawnOrder,
    timers::Timers,
    withheld_results::WithheldResults,
};
use crate::{
    Context,
    execution::{OwnerKey, ProcessKey},
    tasks::Io,
};

/// The shortest time between two resends that disconnections cause. A send to a dead scheduler
/// causes another disconnection.
const MIN_RECONNECT_INTERVAL: u64 = 150 * MILLISECOND;

/// Time after the opening of a channel for which its target lane counts as shared.
const SHARING_PERIOD: u64 = 250 * MILLISECOND;

pub(super) struct TargetLane {
    pub route: Route,
    /// No channel is empty. Iteration follows insertion, not the hash.
    pub channels: IndexMap<ChannelId, Channel, RandomState>,
    /// Where the next poll starts if the channels do not fit in one.
    poll_offset: usize,
    pub next_escalation: Instant,
    /// The last two distinct owners that opened a channel, latest first, and until when each counts
    /// as a user of the lane.
    recent_owners: [(OwnerKey, Instant); 2],
}

impl TargetLane {
    fn new(lane: LaneId) -> Self {
        let (channels, recent_owners) = Default::default();
        Self {
            route: Route::new(lane),
            channels,
            poll_offset: 0,
            next_escalation: 0,
            recent_owners,
        }
    }

    /// Returns a query for the next `limit` channels.
    fn build_query(&mut self, limit: usize) -> ChannelQuery {
        let (front, back) =
            self.channels.as_slice().split_at(self.poll_offset % self.channels.len().max(1));
        self.poll_offset = front.len() + limit;
        let channels = back.keys().chain(front.keys()).take(limit).copied().collect();
        ChannelQuery { lane: self.route.lane, holder_digest: self.route.holder_digest, channels }
    }

    /// Drops the messages of the `polled` channels up to their `sequences`, and adds their sources and
    /// sizes to `confirmed`. Returns the longest time that one of those channels has waited.
    fn confirm_messages(
        &mut self,
        now: Instant,
        polled: &[ChannelId],
        (sequences, scheduled_spawns): (&[u64], &HashSet<MessageId>),
        confirmed: &mut Vec<(ProcessKey, usize)>,
    ) -> Option<u64> {
        let (channels, mut longest_wait) = (&mut self.channels, None);
        polled.iter().filter_map(|id| channels.get(id)?.first()).for_each(prefetch_value);
        for (id, sequence) in polled.iter().zip(sequences) {
            let Some((index, _, channel)) = channels.get_full_mut(id) else { continue };
            let byte_count = channel.confirm_messages(*sequence, scheduled_spawns);
            if byte_count > 0 {
                longest_wait = longest_wait.max(Some(now - channel.backoff.started_at));
                channel.backoff = RetryTimer::new(now);
                confirmed.push((channel.source, byte_count));
            }
            if channel.first().is_none() {
                channels.swap_remove_index(index);
            }
        }
        // A burst must not leave its table behind.
        if channels.capacity() > MAX_BATCH_ITEMS.max(8 * channels.len()) {
            channels.shrink_to(2 * channels.len());
        }
        longest_wait
    }
}

fn list_polled_spawns(targets: &[TargetLane], queries: &[ChannelQuery]) -> Vec<PolledSpawn> {
    let mut spawns = Vec::new();
    for (query_index, (target, query)) in targets.iter().zip(queries).enumerate() {
        for (channel_index, id) in query.channels.iter().enumerate() {
            spawns.extend(target.channels[id].iterate_spawns().map(|(spawn, _)| PolledSpawn {
                lane: query.lane,
                query_index,
                channel_index,
                sequence: spawn.delivery.sequence,
                child: spawn.delivery.target,
                message_id: spawn.message_id,
            }));
        }
    }
    spawns
}

fn select_poller(pollers: &mut [Poller], lane: LaneId) -> &mut Poller {
    &mut pollers[usize::from(lane.0).min(pollers.len() - 1)]
}

/// Returns the number of channels of each lane that one request of `poller` may name.
fn get_channel_limit(poller: &Poller) -> usize {
    (MAX_POLLED_CHANNELS / poller.lanes.len()).clamp(1, MAX_BATCH_ITEMS)
}

pub struct Outbox {
    io: Io,
    parameters: CurrentParameters,
    /// Indexed by lane.
    targets: Vec<TargetLane>,
    /// One for each Raft log that commits lanes: one with cuts, and otherwise one per lane.
    pollers: Vec<Poller>,
    pub timers: Timers,
    batches: Batches,
    spawn_order: SpawnOrder,
    pub(super) withheld_results: WithheldResults,
    poll_interval: u64,
    /// The holders whose connection failed since the last resend to them.
    disconnected: BTreeSet<NodeId>,
    next_reconnect: Instant,
}

impl Outbox {
    pub fn new(io: Io) -> Self {
        let registry = io.registry();
        let parameters = registry.parameters();
        Self {
            pollers: create_pollers(&registry, io.lane),
            io,
            parameters: parameters.clone(),
            targets: parameters.lanes().map(TargetLane::new).collect(),
            timers: Timers::default(),
            batches: Batches::default(),
            spawn_order: SpawnOrder::default(),
            withheld_results: WithheldResults::default(),
            poll_interval: compute_poll_interval(&registry),
            disconnected: BTreeSet::new(),
            next_reconnect: 0,
        }
    }

    /// Adapts the poll interval, and routes to the lanes that `registry` has added.
    ///
    /// A log may be ahead of the registry. A channel to an unknown shard then waits in a lane that has
    /// no holder for it, and whose replicas confirm nothing of it.
    pub fn apply_registry(&mut self, now: Instant, registry: &Registry) {
        self.poll_interval = compute_poll_interval(registry);
        if registry.parameters().lane_count <= self.parameters.lane_count {
            return;
        }
        let previous = std::mem::replace(&mut self.parameters, registry.parameters().clone());
        let is_added = |(_, shard): &ChannelId, _: &mut Channel| shard.0 >= previous.shard_count;
        let targets = self.targets.iter_mut();
        let waiting =
            Vec::from_iter(targets.flat_map(|lane| lane.channels.extract_if(.., is_added)));
        self.targets.extend(self.parameters.lanes().skip(self.targets.len()).map(TargetLane::new));
        extend_pollers(&mut self.pollers, registry, self.io.lane);
        for (id, channel) in waiting {
            let lane = self.parameters.get_lane(id.1);
            self.targets[usize::from(lane.0)].channels.insert(id, channel);
            select_poller(&mut self.pollers, lane).schedule_poll(now, self.poll_interval, true);
        }
    }

    /// Expects new holders in the lanes that `registry` has moved to another site.
    pub fn follow_lane_sites(&mut self, now: Instant, registry: &Registry) {
        for TargetLane { route, .. } in &mut self.targets {
            let site = registry.get_lane_site(route.lane);
            if std::mem::replace(&mut route.site, site) != site && route.is_known() {
                select_poller(&mut self.pollers, route.lane)
                    .expect_failover(now, self.poll_interval);
            }
        }
    }

    pub(super) fn find_channel(&self, id @ (_, shard): ChannelId) -> Option<&Channel> {
        self.targets.get(usize::from(self.parameters.get_lane(shard).0))?.channels.get(&id)
    }

    /// Iterates over the sources of the messages and timers that have been sent several times, each
    /// with the time of its first sending.
    pub fn iterate_ignored_sources(&self) -> impl Iterator<Item = (ProcessId, Instant)> {
        let channels = self.targets.iter().flat_map(|target| &target.channels);
        let ignored = channels.filter(|(_, channel)| {
            channel.backoff.should_escalate() && !channel.is_waiting_for_spawn()
        });
        let timers = self.timers.ignored_timers().map(|(timer, sent_at)| (timer.process, sent_at));
        ignored.map(|((source, _), channel)| (*source, channel.backoff.started_at)).chain(timers)
    }

    pub fn count_channels(&self) -> usize {
        self.targets.iter().map(|target| target.channels.len()).sum()
    }

    /// Whether `process` has sent a spawn, in `last_slot` or earlier, that storage has not confirmed.
    pub fn has_unconfirmed_spawn(&self, process: ProcessId, last_slot: Slot) -> bool {
        self.spawn_order.has_unconfirmed_spawn(process, last_slot)
    }

    pub fn names_unconfirmed_child(&self, process: ProcessId, bytes: &[u8]) -> bool {
        self.spawn_order.names_unconfirmed_child(process, bytes)
    }

    /// Queues the next message of its channel, and returns its size. `is_sent` tells that
    /// [`Self::send_speculative`] has sent it.
    pub fn add_delivery(
        &mut self,
        now: Instant,
        source: ProcessKey,
        owner: OwnerKey,
        message: PendingDelivery,
        input: &SlotInput,
        is_sent: bool,
    ) -> usize {
        let delivery = &message.delivery;
        let (shard, size) = (delivery.target.shard(), estimate_delivery_size(delivery));
        let target = &mut self.targets[usize::from(self.parameters.get_lane(shard).0)];
        let channel = target.channels.entry((delivery.source, shard)).or_insert_with(|| {
            if target.recent_owners[0].0 != owner {
                target.recent_owners.swap(0, 1);
            }
            target.recent_owners[0] = (owner, now + SHARING_PERIOD);
            Channel::new(source, owner, now)
        });
        let dependency =
            self.spawn_order.add_delivery(delivery, input, channel.get_last_dependency());
        channel.spawn_barrier = self.spawn_order.find_barrier((delivery.source, shard));
        if may_be_displaced_spawn(&self.io, delivery) {
            channel.hold_messages_after(delivery.sequence);
        }
        // The source's results wait for a spawn's confirmation.
        let is_spawn = delivery.body.spawn().is_some();
        channel.push_message(message, dependency, is_sent);
        self.batches
            .add_window(target.route.get_holder(self.parameters.get_shard_index(shard)), channel);
        let (lane, is_urgent) = (target.route.lane, is_spawn || channel.has_unsent());
        select_poller(&mut self.pollers, lane).schedule_poll(now, self.poll_interval, is_urgent);
        size
    }

    /// Sends a message to its target's scheduler, if that is known, without tracking it.
    pub fn send_once(&mut self, now: Instant, leaf: Leaf) {
        if let Some(holder) = self.find_holder(now, leaf.1.target().shard()) {
            self.batches.add_message(None, holder, leaf);
        }
    }

    /// Sends `deliveries` once, on condition that the block `premise` is certified. Returns false if
    /// the scheduler of one of them is unknown, or if one may have to wait for a spawn.
    pub fn send_speculative(
        &mut self,
        now: Instant,
        premise: Premise,
        origin: Option<Parent>,
        deliveries: &[(MessageId, Delivery)],
    ) -> bool {
        let waits_for_poll = |(_, sent): &(MessageId, Delivery)| {
            let find_channel = || self.find_channel((sent.source, sent.target.shard()));
            may_be_displaced_spawn(&self.io, sent)
                || !self.spawn_order.is_empty()
                    && find_channel().is_some_and(Channel::is_waiting_for_poll)
        };
        if !self.spawn_order.is_outbox_independent(deliveries.iter().map(|(_, item)| item))
            || deliveries.iter().any(waits_for_poll)
        {
            return false;
        }
        deliveries.iter().all(|(message_id, delivery)| {
            let Some(holder) = self.find_holder(now, delivery.target.shard()) else { return false };
            let leaf = ((*message_id).into(), Message::Delivery(delivery.clone()), origin);
            self.batches.add_message(Some(premise), holder, leaf);
            true
        })
    }

    /// Returns the scheduler of `shard`, and makes sure that the route is refreshed.
    pub fn find_holder(&mut self, now: Instant, shard: ShardId) -> Option<Address> {
        let lane = self.parameters.get_lane(shard);
        select_poller(&mut self.pollers, lane).schedule_poll(now, self.poll_interval, false);
        self.targets[usize::from(lane.0)].route.get_holder(self.parameters.get_shard_index(shard))
    }

    pub fn is_route_known(&self, shard: ShardId) -> bool {
        self.targets[usize::from(self.parameters.get_lane(shard).0)].route.is_known()
    }

    /// Returns the first source slot with an unconfirmed message of each process, and a lower
    /// bound of its height.
    pub fn find_first_unconfirmed(&self) -> HashMap<ProcessKey, (Slot, Height)> {
        let mut positions = HashMap::default();
        for channel in self.targets.iter().flat_map(|target| target.channels.values()) {
            let Some(first) = channel.first() else { continue };
            let position = (first.delivery.source_slot, first.height);
            positions
                .entry(channel.source)
                .and_modify(|lowest| *lowest = position.min(*lowest))
                .or_insert(position);
        }
        positions
    }

    pub fn remove_channels(&mut self, is_source: impl Fn(ProcessId) -> bool) {
        for target in &mut self.targets {
            target.channels.retain(|(source, _), _| !is_source(*source));
        }
        self.withheld_results.remove_sources(&is_source);
        self.spawn_order.remove_sources(is_source);
    }

    /// Keeps attesting the messages of `source_shard` for a moment after losing its committee membership.
    pub fn add_former_committee_membership(&mut self, now: Instant, source_shard: ShardId) {
        self.batches.add_former_committee_membership(now, source_shard);
    }

    /// Attests the pending messages of `source_shard` again, for its new committee.
    pub fn resend_from_shard(&mut self, source_shard: ShardId) {
        for lane in self.parameters.lanes() {
            self.resend_messages(lane, None, |(source, _)| source.shard() == source_shard);
        }
    }

    /// Adopts the routes in `status`, and resends what went to a holder that was replaced.
    pub fn handle_status(&mut self, context: &mut Context, lane: LaneId, status: &LaneStatus) {
        let route = &mut self.targets[usize::from(lane.0)].route;
        let (was_known, changed) = (route.is_known(), route.update_holders(status));
        self.io.replicas.lock().lane_leaders.extend(status.leader.map(|leader| (lane, leader)));
        if !changed.is_empty() {
            context.count("compute_route_changes", was_known.into());
            self.resend_to_shards(lane, Some(RetryTimer::new(context.now)), &changed);
        }
    }

    pub fn handle_disconnect(&mut self, now: Instant, node: NodeId) {
        let routes = self.targets.iter().map(|target| &target.route);
        for route in routes.filter(|route| !route.list_held_shards(node).is_empty()) {
            self.disconnected.insert(node);
            select_poller(&mut self.pollers, route.lane).expect_failover(now, self.poll_interval);
        }
    }

    /// Applies the answer to a poll. Returns the source and size of the messages that it confirms.
    /// `is_throttled` tells whether unconfirmed deliveries keep other processes from running.
    pub fn handle_poll(
        &mut self,
        context: &mut Context,
        poll: Poll,
        is_throttled: bool,
    ) -> Vec<(ProcessKey, usize)> {
        let (first_lane, mut confirmed) = (poll.queries[0].lane, Vec::new());
        let answers = poll.result.iter().flat_map(|(_, answers)| poll.queries.iter().zip(answers));
        let answers = answers.filter_map(|(query, answer)| Some((query, answer.as_ref()?)));
        let waits = answers.clone().filter_map(|(query, answer)| {
            let target = &mut self.targets[usize::from(query.lane.0)];
            let certified = (&answer.sequences[..], &poll.scheduled_spawns);
            target.confirm_messages(context.now, &query.channels, certified, &mut confirmed)
        });
        let latency = &mut select_poller(&mut self.pollers, first_lane).confirmation_latency;
        *latency = waits.max().map_or(*latency, |wait| compute_moving_average(*latency, wait, 3));
        let latency = *latency;
        for (source, _) in answers.clone().flat_map(|(query, _)| &query.channels) {
            self.spawn_order.remove_confirmed(*source, |shard| {
                let target = &self.targets[usize::from(self.parameters.get_lane(shard).0)];
                Some(target.channels.get(&(*source, shard))?.first()?.delivery.sequence)
            });
            self.withheld_results.release_results(*source, &self.spawn_order);
        }
        for (ChannelQuery { lane, channels, .. }, answer) in answers {
            self.handle_status(context, *lane, &answer.status);
            let displaced_spawns = self.retry_channels(context, *lane, channels, latency);
            if let Ok((replica, _)) = poll.result {
                correct_spawns(&self.io, *lane, replica, displaced_spawns);
            }
            let target = &mut self.targets[usize::from(lane.0)];
            target.escalate_messages(context, &self.io, &self.timers, is_throttled);
        }
        let poller = select_poller(&mut self.pollers, first_lane);
        let (targets, limit) = (&self.targets[poller.lanes.clone()], get_channel_limit(poller));
        let is_urgent = targets.iter().any(|TargetLane { channels, .. }| {
            channels.len() > limit || channels.values().any(Channel::has_unsent)
        });
        let has_channels = targets.iter().any(|target| !target.channels.is_empty());
        let is_urgent = is_urgent || !self.spawn_order.is_empty();
        let next = has_channels.then_some((self.poll_interval, is_urgent));
        poller.finish_poll(&self.io, (context.now, context.wall_time), &poll, next);
        confirmed
    }

    /// Queues the timers that are due at the wall clock `time`, and returns the processes whose hint is.
    pub fn send_due_timers(&mut self, context: &mut Context, time: Timestamp) -> Vec<ProcessId> {
        let due = self.timers.take_due(context.now, time);
        for timer in due.timers {
            context.count("compute_timers_sent", 1);
            self.send_once(context.now, self.timers.build_leaf(timer));
        }
        due.hints
    }

    /// Signs and sends the queued messages. Returns whether there were any.
    pub fn send_batches(&mut self, context: &mut Context) -> bool {
        if !self.disconnected.is_empty() && self.next_reconnect <= context.now {
            self.resend_after_disconnect(context);
        }
        let has_batches = !self.batches.is_empty();
        self.batches.send_packets(context, &self.io.identity);
        has_batches
    }

    /// Makes the next poll of every open channel urgent.
    pub fn request_urgent_polls(&mut self, now: Instant) {
        for poller in &mut self.pollers {
            if self.targets[poller.lanes.clone()].iter().any(|target| !target.channels.is_empty()) {
                poller.schedule_poll(now, self.poll_interval, true);
            }
        }
    }

    pub fn start_polls(&mut self, now: Instant) {
        if let [shared] = &self.pollers[..]
            && shared.lanes.len() > 1
            && shared.get_deadline().is_some_and(|deadline| deadline <= now)
            && let registry = self.io.registry()
            && !registry.has_shared_validators()
        {
            self.pollers = create_pollers(&registry, self.io.lane);
            self.pollers.iter_mut().for_each(|poller| poller.schedule_poll(now, 0, false));
        }
        for poller in &mut self.pollers {
            if poller.get_deadline().is_some_and(|deadline| deadline <= now) {
                let (targets, limit) =
                    (&mut self.targets[poller.lanes.clone()], get_channel_limit(poller));
                let queries = targets.iter_mut().map(|target| target.build_query(limit));
                let queries = Vec::from_iter(queries);
                let spawns = match self.spawn_order.is_empty() {
                    true => Vec::new(),
                    false => list_polled_spawns(targets, &queries),
                };
                poller.start_poll(&self.io, queries, spawns);
            }
        }
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        let polls = self.pollers.iter().filter_map(Poller::get_deadline);
        let reconnect = (!self.disconnected.is_empty()).then_some(self.next_reconnect);
        let has_unsent = !(self.batches.is_empty() && self.withheld_results.released.is_empty());
        let unsent = has_unsent.then_some(0);
        polls.chain(reconnect).chain(unsent).chain(self.timers.get_deadline()).min()
    }

    /// Refills the windows of the `polled` channels, and resends those that make no progress.
    /// `latency` is the time that recent confirmations took. Returns the spawns that need a correction.
    fn retry_channels(
        &mut self,
        context: &mut Context,
        lane: LaneId,
        polled: &[ChannelId],
        latency: u64,
    ) -> Vec<Leaf> {
        let TargetLane { route, channels, recent_owners, .. } =
            &mut self.targets[usize::from(lane.0)];
        let (mut retry_count, mut displaced_spawns) = (0, Vec::new());
        for id @ (_, shard) in polled {
            let Some(channel) = channels.get_mut(id) else { continue };
            // The time for which a message waits for a spawn is no delay of its scheduler.
            if channel.is_waiting_for_spawn() {
                channel.backoff = RetryTimer::new(context.now);
            }
            channel.spawn_barrier = self.spawn_order.find_barrier(*id);
            let is_other_user = |(owner, until): &(OwnerKey, Instant)| {
                *owner != channel.owner && context.now < *until
            };
            channel.resize_window(
                context.now,
                recent_owners.iter().any(is_other_user),
                compute_window_scale(self.poll_interval),
            );
            if (channel.backoff.is_overdue(context.now, latency)
                && channel.backoff.start_retry(context.now))
                || channel.is_speculation_overdue(context.now, latency)
            {
                retry_count += 1;
                channel.reset_window();
                displaced_spawns
                    .extend(channel.iterate_displaced_spawns().map(PendingDelivery::to_leaf));
            }
            self.batches
                .add_window(route.get_holder(self.parameters.get_shard_index(*shard)), channel);
        }
        if retry_count > 0 {
            context.count("compute_delivery_retries", retry_count);
        }
        displaced_spawns
    }

    fn resend_after_disconnect(&mut self, context: &mut Context) {
        self.next_reconnect = context.now + MIN_RECONNECT_INTERVAL;
        context.count("compute_disconnect_resends", 1);
        for node in std::mem::take(&mut self.disconnected) {
            for lane in self.parameters.lanes() {
                let held = self.targets[usize::from(lane.0)].route.list_held_shards(node);
                if !held.is_empty() {
                    self.resend_to_shards(lane, None, &held);
                }
            }
        }
    }

    /// Resends the messages for the shards of `lane` with the ascending `shard_indexes`.
    fn resend_to_shards(
        &mut self,
        lane: LaneId,
        backoff: Option<RetryTimer>,
        shard_indexes: &[usize],
    ) {
        let parameters = self.parameters.clone();
        self.resend_messages(lane, backoff, |(_, shard)| {
            shard_indexes.binary_search(&parameters.get_shard_index(shard)).is_ok()
        });
    }

    /// Resends the matching channels and due timers of `lane`. `backoff` replaces that of the channels.
    fn resend_messages(
        &mut self,
        lane: LaneId,
        backoff: Option<RetryTimer>,
        is_match: impl Fn(ChannelId) -> bool,
    ) {
        let TargetLane { route, channels, .. } = &mut self.targets[usize::from(lane.0)];
        for ((_, shard), channel) in channels.iter_mut().filter(|(id, _)| is_match(**id)) {
            channel.backoff = backoff.unwrap_or(channel.backoff);
            channel.reset_window();
            self.batches
                .add_window(route.get_holder(self.parameters.get_shard_index(*shard)), channel);
        }
        if lane == self.io.lane {
            self.timers.resend_timers(|process| is_match((process, process.shard())));
        }
    }
}
