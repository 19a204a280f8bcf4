//! One lane's machine: connects the feed, the executor, deliveries, cursors and reads.

mod shards;

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, atomic::AtomicBool};

use veract_packets::{Packet, Request};
use veract_protocol::{HashedEntry, Height, MILLISECOND, Premise, RegistryVersion, ShardId};
use veract_state_machine::{
    Address, ComputeCondition, Instant, LaneCondition, LatencyHistogram, MachineStatus, Peer,
    define_histogram,
};

use crate::{
    ComputeOptions, Context,
    cursor::{CursorAppended, CursorWriter, PeerMonitor, Recovery},
    delivery::{Piggyback, Poll, ResultSender},
    execution::Executor,
    join_queue::JoinQueue,
    preload::Preloader,
    reads::{FinishedRead, OversizedStates, Reads},
    site::SiteMonitor,
    standby::Standby,
    subscription::{GapRead, Subscription},
    tasks::{Io, Tasks},
    warm_up::WarmUp,
};

/// The longest time for which deliveries postpone the machine's other work.
const MAX_DEFERRAL: u64 = MILLISECOND;

/// From the round that receives a tentative block to the round that sends the outbox of its entry.
const OUTBOX_STAGE: LatencyHistogram = define_histogram!("stage_unit_outbox");

pub struct LaneUnit {
    io: Io,
    memory_budget_bytes: usize,
    is_speculative: bool,
    /// The version to which the served shards were last adapted.
    registry_version: Option<RegistryVersion>,
    /// The shards in recovery, with the value of `join_count` when each was joined.
    recovering: BTreeMap<ShardId, u64>,
    join_count: u64,
    /// Whether any lane of this node has compared its registry with that of another site.
    has_asked_other_site: Arc<AtomicBool>,
    /// Finished recoveries whose pending work items the executor takes over in steps.
    recoveries: VecDeque<(u64, Recovery)>,
    /// The joined shards whose recovery waits for the site's storage.
    unstarted: Vec<ShardId>,
    join_queue: JoinQueue,
    site: SiteMonitor,
    standby: Standby,
    preloader: Preloader,
    warm_up: WarmUp,
    tasks: Tasks,
    subscription: Subscription,
    executor: Executor,
    results: ResultSender,
    piggyback: Piggyback,
    cursors: CursorWriter,
    /// `None` during a check.
    monitor: Option<PeerMonitor>,
    reads: Reads,
    /// When a flush first returned early to let its deliveries leave.
    deferred_since: Option<Instant>,
}

/// Returns the consumer of the subscription's entries.
fn build_sink(
    now: Instant,
    executor: &mut Executor,
    cursors: &mut CursorWriter,
) -> impl FnMut(Height, Vec<HashedEntry>) {
    move |height, entries| {
        cursors.entry_heights.extend(entries.iter().map(|entry| (entry.process().shard(), height)));
        executor.add_entries(now, height, entries);
    }
}

impl LaneUnit {
    pub(crate) fn new(
        io: Io,
        options: ComputeOptions,
        oversized_states: OversizedStates,
        seed: u64,
        is_registry_cached: bool,
        has_asked_other_site: Arc<AtomicBool>,
    ) -> Self {
        Self {
            memory_budget_bytes: options.memory_budget_bytes,
            is_speculative: options.is_speculative,
            registry_version: None,
            recovering: BTreeMap::new(),
            join_count: 0,
            has_asked_other_site,
            recoveries: VecDeque::new(),
            unstarted: Vec::new(),
            join_queue: JoinQueue::new(is_registry_cached),
            site: SiteMonitor::default(),
            standby: Standby::new(io.identity.node_id),
            preloader: Preloader::default(),
            warm_up: WarmUp::default(),
            tasks: Tasks::new(io.clone()),
            subscription: Subscription::new(io.clone(), seed),
            executor: Executor::new(io.clone(), options),
            results: ResultSender::new(io.clone()),
            piggyback: Piggyback::default(),
            cursors: CursorWriter::new(io.clone(), seed),
            monitor: Some(PeerMonitor::default()),
            reads: Reads::new(io.clone(), oversized_states),
            deferred_since: None,
            io,
        }
    }

    /// `Machine::prepare` has checked the role of the sender.
    pub(crate) fn handle_packet(&mut self, context: &mut Context, from: Address, packet: Packet) {
        match (packet, from.peer) {
            (Packet::Feed(feed), _) => {
                self.subscription.handle_feed(
                    *feed,
                    &mut build_sink(context.now, &mut self.executor, &mut self.cursors),
                );
                self.executor.drop_void_entries(self.subscription.certified_height());
            }
            (Packet::TentativeBlock { shards, block }, _)
                if self.is_speculative
                    && self.subscription.accepts_tentative_block(from, &block) =>
            {
                if let Some((block, is_current)) =
                    self.subscription.insert_tentative_block(shards, *block)
                {
                    let premise = Premise::new(&block.header);
                    self.executor.speculate_on_block(
                        context.now,
                        premise,
                        &block.entries,
                        is_current,
                    );
                }
            }
            (Packet::Request { id, request }, peer) => match (*request, peer) {
                (Request::ListStates { shards, first_index }, Peer::Node(_)) => {
                    let response = self.list_states(&context.registry, &shards, first_index);
                    context.send_response(from, id, response);
                }
                (Request::ListShards, Peer::Node(_)) => {
                    let response = self.list_shards(context);
                    context.send_response(from, id, Ok(response))
                }
                (request, _) => self.reads.handle_request(context, from, id, request),
            },
            (Packet::PrepareShards(shards), _) => self.prepare_shards(context, from, shards),
            (Packet::RequestAttestations(range), Peer::Node(member))
                if context.registry.get_committee(range.source.shard()).contains(&member) =>
            {
                self.reads.handle_attestation_request(context.now, from, range)
            }
            (Packet::ReportUsage(readings), Peer::Node(unit)) => {
                self.executor.handle_readings(context.now, &context.registry, unit, readings)
            }
            (Packet::RequestEscalation { source, target_shard }, _) => self
                .executor
                .outbox
                .escalate_channel(context, &self.io, from, (source, target_shard)),
            (Packet::Response { id, response }, peer) => {
                self.tasks.handle_response(peer, id, *response)
            }
            (Packet::Status(status), Peer::Node(replica)) if from.lane == self.io.lane => {
                self.subscription.handle_status(context, replica, &status);
                self.executor.outbox.handle_status(context, from.lane, &status);
            }
            _ => {}
        }
    }

    pub(crate) fn handle_disconnect(&mut self, context: &mut Context, peer: Peer) {
        self.reads.handle_disconnect(peer);
        if let Peer::Node(node) = peer {
            self.tasks.handle_disconnect(peer);
            self.subscription.handle_disconnect(context.now, peer);
            self.executor.outbox.handle_disconnect(context.now, node);
        }
    }

    pub(crate) fn flush(&mut self, context: &mut Context) {
        self.flush_work(context);
        self.piggyback.move_results(context);
    }

    fn flush_work(&mut self, context: &mut Context) {
        self.apply_registry(context.now, &context.registry);
        self.executor.resume_speculation(context.now);
        if self.yield_to_deliveries(context) {
            return;
        }
        self.poll_tasks(context);
        self.executor.release_due_processes(context.now);
        self.executor.run_ready_processes(context.now);
        self.executor.resume_speculation(context.now);
        let time = self.subscription.get_time(context);
        for process in self.executor.outbox.send_due_timers(context, time) {
            self.executor.resolve_timer_hint(process);
        }
        if self.yield_to_deliveries(context) {
            return;
        }
        self.deferred_since = None;
        self.flush_deferred_work(context);
    }

    pub(crate) fn get_deadline(&self) -> Option<Instant> {
        if self.deferred_since.is_some() { Some(0) } else { self.get_work_deadline() }
    }

    fn get_work_deadline(&self) -> Option<Instant> {
        if self.executor.has_ready_processes()
            || self.executor.has_resumable_speculation()
            || !self.recoveries.is_empty()
            || self.reads.can_start_read()
            || !self.executor.log.slots.is_empty()
        {
            return Some(0);
        }
        let renewal = self.subscription.get_deadline();
        let deadlines = [
            renewal,
            renewal.and(self.cursors.get_deadline()),
            renewal.and(self.monitor.as_ref().map(|monitor| monitor.next_check)),
            self.tasks.get_deadline(),
            self.standby.get_deadline(),
            self.join_queue.get_deadline(),
            self.executor.outbox.get_deadline(),
            self.executor.get_eviction_deadline(),
            self.executor.writer.get_deadline(),
            self.executor.get_policy_deadline(),
            self.results.get_deadline(),
            self.piggyback.get_deadline(),
            self.reads.get_deadline(),
        ];
        deadlines.into_iter().flatten().min()
    }

    pub(crate) fn get_status(&self) -> MachineStatus {
        let load_count = self.executor.count_recovery_loads();
        let unready_reason = (self.registry_version.is_none().then(|| "starting".to_owned()))
            .or_else(|| self.io.find_engine_failure())
            .or_else(|| self.subscription.get_unready_reason())
            .or_else(|| Some(format!("waiting to join shard {}", self.join_queue.shards().next()?)))
            .or_else(|| {
                (load_count > 0).then(|| format!("loading {load_count} recovered processes"))
            });
        let mut gauges = self.executor.list_gauges();
        gauges.extend(self.reads.list_gauges());
        gauges.push(("compute_standby_shards", self.standby.shards().count() as u64));
        gauges.push(("compute_deferred_shards", self.join_queue.shards().count() as u64));
        gauges.push(("compute_preload_hints", self.preloader.count_hints() as u64));
        let feed_height = self.subscription.heights().map(|(_, height)| height).min();
        gauges.extend(feed_height.map(|height| ("compute_feed_height", height)));
        let has_pending_loads = self.executor.has_pending_loads();
        let compute = Some(ComputeCondition { feed_height, has_pending_loads });
        let condition = LaneCondition { compute, ..LaneCondition::default() };
        MachineStatus { unready_reason, gauges, condition }
    }

    /// Sends the queued deliveries, and returns whether the flush should end for them: the host sends
    /// nothing before it does, and the next hop waits. Without other work, a second flush would cost more.
    fn yield_to_deliveries(&mut self, context: &mut Context) -> bool {
        context.observe_latencies(&OUTBOX_STAGE, self.executor.log.outbox_start_times.drain(..));
        self.executor.outbox.send_batches(context)
            && self.get_work_deadline().is_some_and(|deadline| deadline <= context.now)
            && context.now < *self.deferred_since.get_or_insert(context.now) + MAX_DEFERRAL
    }

    fn flush_deferred_work(&mut self, context: &mut Context) {
        self.executor.count_logged_slots(context);
        let log = &mut self.executor.log;
        if !log.slots.is_empty() {
            context.count("compute_executed_slots", log.slots.len() as u64);
            context
                .count("compute_speculated_slots", std::mem::take(&mut log.speculated_slot_count));
        }
        for (entry, result, origin) in log.slots.drain(..) {
            self.reads.cache_slot(&entry, &result, origin);
            if !self.standby.has_shard(entry.process().shard()) {
                self.results.push_result(&mut self.executor.outbox, result, origin);
            }
        }
        self.results.add_start_times(log.result_start_times.drain(..));
        log.forks.drain(..).for_each(|fork| self.reads.cache_fork(fork));
        self.results.flush(context, &mut self.executor.outbox);
        self.reads.start_reads(context, &self.executor, &self.subscription);
        self.join_due_shards(context);
        self.start_recovery(context);
        self.subscription.flush(context);
        self.executor.start_polls(context.now);
        self.continue_recovery(context);
        self.leave_expired_shard(context);
        // A unit on standby is prepared only once it has no loads.
        if self.preloader.is_idle()
            && self.may_preload(context)
            && self.standby.shards().next().is_none()
        {
            self.warm_up.flush(&self.io, &mut self.executor);
        }
        self.executor.start_loads();
        self.executor.write_states(context.now);
        self.executor.evict_states(context.now);
        self.executor.report_usage(context.now);
        self.executor.report_stalls(context.now);
        self.cursors.flush(context.now, &self.subscription, &mut self.executor);
        if let Some(monitor) = self.monitor.take_if(|monitor| monitor.next_check <= context.now) {
            self.io.start_task(|io| monitor.check_peers(io, self.cursors.entry_heights.clone()));
        }
        self.poll_tasks(context);
        self.preloader.flush(&self.io, &self.executor, self.may_preload(context));
    }

    fn poll_tasks(&mut self, context: &mut Context) {
        for event in self.tasks.poll_tasks(context) {
            let result = (event.dispatch(|event| self.executor.handle_event(context, event)))
                .or_else(|event| event.dispatch(|event| self.executor.set_counted_parent(event)))
                .or_else(|event| {
                    event.dispatch(|poll: Poll| {
                        let is_throttled = self.executor.has_throttled();
                        let confirmed =
                            self.executor.outbox.handle_poll(context, poll, is_throttled);
                        self.executor.confirm_deliveries(confirmed)
                    })
                })
                .or_else(|event| {
                    event.dispatch(|read: FinishedRead| {
                        self.reads.finish_read(context, &mut self.executor, read)
                    })
                })
                .or_else(|event| {
                    event.dispatch(|GapRead(feed)| {
                        let mut sink =
                            build_sink(context.now, &mut self.executor, &mut self.cursors);
                        self.subscription.handle_gap_read(feed, &mut sink)
                    })
                })
                .or_else(|event| event.dispatch(|recovery| self.add_recovery(recovery)))
                .or_else(|event| {
                    event.dispatch(|check| self.join_queue.handle_check(context.now, check))
                })
                .or_else(|event| {
                    event.dispatch(|event| self.preloader.handle_event(&mut self.executor, event))
                })
                .or_else(|event| {
                    event.dispatch(|CursorAppended| self.cursors.finish_append(context.now))
                })
                .or_else(|event| event.dispatch(|probe| self.site.finish_probe(context.now, probe)))
                .or_else(|event| event.dispatch(|page| self.warm_up.add_page(page)))
                .or_else(|event| event.dispatch(|monitor| self.monitor = Some(monitor)));
            assert!(result.is_ok(), "a task emitted an event of a type that has no handler");
        }
    }
}
