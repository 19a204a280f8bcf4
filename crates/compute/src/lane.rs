//! One lane's machine: connects the feed, the executor, deliveries, cursors and reads.

use std::collections::BTreeMap;

use veract_machine::{Address, Instant, MachineStatus, Peer};
use veract_protocol::{
    Feed, HashedEntry, Height, MILLISECOND, Premise, Registry, RegistryVersion, ShardId,
    wire::Packet,
};

use crate::{
    ComputeOptions, Context,
    checkpoint::rebuild_checkpoints,
    cursor::{CursorWriter, PeerMonitor, Recovery, recover_shards},
    delivery::ResultSender,
    execution::{ExecutionEvent, Executor},
    options::LaneBudget,
    reads::{FinishedRead, Reads},
    role::{list_served_lanes, list_served_shards},
    subscription::Subscription,
    tasks::{Io, Tasks},
};

/// The longest time for which deliveries postpone the machine's other work.
const MAX_DEFERRAL: u64 = MILLISECOND;

/// What tasks report to their machine.
pub enum Event {
    Execution(ExecutionEvent),
    /// A read of missing blocks has ended; `None` if it failed.
    GapRead(Option<Feed>),
    /// The recovery of the shards that were joined at this registry version has ended.
    Recovered(RegistryVersion, Recovery),
    CursorAppended,
    PeersChecked(PeerMonitor),
    ReadFinished(Box<FinishedRead>),
}

impl From<ExecutionEvent> for Event {
    fn from(event: ExecutionEvent) -> Self {
        Self::Execution(event)
    }
}

pub struct LaneUnit {
    io: Io,
    memory_budget_bytes: usize,
    is_speculative: bool,
    /// The version to which the served shards were last adapted.
    registry_version: Option<RegistryVersion>,
    /// The shards in recovery, with the version at which each was joined.
    recovering: BTreeMap<ShardId, RegistryVersion>,
    tasks: Tasks,
    subscription: Subscription,
    executor: Executor,
    results: ResultSender,
    cursors: CursorWriter,
    /// `None` during a check.
    monitor: Option<PeerMonitor>,
    reads: Reads,
    /// When a flush first returned early to let its deliveries leave.
    deferred_since: Option<Instant>,
}

/// Returns the consumer of the subscription's entries.
fn build_sink(
    executor: &mut Executor,
    cursors: &mut CursorWriter,
) -> impl FnMut(Height, Vec<HashedEntry>) {
    |height, entries| {
        cursors.entry_heights.extend(entries.iter().map(|entry| (entry.process().shard(), height)));
        executor.add_entries(height, entries);
    }
}

impl LaneUnit {
    pub(crate) fn new(io: Io, options: ComputeOptions, seed: u64) -> Self {
        Self {
            memory_budget_bytes: options.memory_budget_bytes,
            is_speculative: options.is_speculative,
            registry_version: None,
            recovering: BTreeMap::new(),
            tasks: Tasks::new(io.clone()),
            subscription: Subscription::new(io.clone(), seed),
            executor: Executor::new(io.clone(), options),
            results: ResultSender::default(),
            cursors: CursorWriter::new(io.clone(), seed),
            monitor: Some(PeerMonitor::default()),
            reads: Reads::new(io.clone()),
            deferred_since: None,
            io,
        }
    }

    /// `Machine::prepare` has checked the role of the sender.
    pub(crate) fn handle_packet(&mut self, context: &mut Context, from: Address, packet: Packet) {
        match (packet, from.peer) {
            (Packet::Feed(feed), _) => {
                self.subscription
                    .handle_feed(*feed, &mut build_sink(&mut self.executor, &mut self.cursors));
                self.executor.drop_waiting_entries(self.subscription.certified_height());
            }
            (Packet::TentativeBlock { shards, block }, _)
                if self.is_speculative && block.height() > self.subscription.certified_height() =>
            {
                if let Some(block) = self.subscription.tentative_blocks.insert_block(shards, *block)
                {
                    self.executor.speculate_on_block(
                        context.now,
                        Premise::new(&block.header),
                        &block.entries,
                    );
                }
            }
            (Packet::Request { id, request }, _) => {
                self.reads.handle_request(context, from, id, *request)
            }
            (Packet::RequestAttestations(range), Peer::Node(member))
                if context.registry.get_committee(range.source.shard()).contains(&member) =>
            {
                self.reads.handle_attestation_request(from, range)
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
        if self.registry_version != Some(context.registry.version()) {
            self.apply_registry(context.now, &context.registry);
        }
        if self.yield_to_deliveries(context) {
            return;
        }
        self.poll_tasks(context);
        if self.executor.has_ready_processes() {
            self.executor.run_ready_processes(context.now);
            self.executor.resume_speculation(context.now);
        }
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
        if self.deferred_since.is_some()
            || self.executor.has_ready_processes()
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
            self.executor.outbox.get_deadline(),
            self.executor.get_eviction_deadline(),
            self.results.get_deadline(),
            self.reads.get_deadline(),
        ];
        deadlines.into_iter().flatten().min()
    }

    pub(crate) fn get_status(&self) -> MachineStatus {
        let load_count = self.executor.count_recovery_loads();
        let unready_reason = (self.registry_version.is_none().then(|| "starting".to_owned()))
            .or_else(|| self.subscription.get_unready_reason())
            .or_else(|| {
                (load_count > 0).then(|| format!("loading {load_count} recovered processes"))
            });
        let mut gauges = self.executor.list_gauges();
        gauges.extend(self.reads.list_gauges());
        gauges.extend(
            self.subscription.heights().map(|(_, height)| ("compute_feed_height", height)).min(),
        );
        MachineStatus { unready_reason, gauges }
    }

    /// Sends the queued deliveries, and returns whether the flush should end for them: the host sends
    /// nothing before it does, and the next hop waits.
    fn yield_to_deliveries(&mut self, context: &mut Context) -> bool {
        self.executor.outbox.send_batches(context)
            && context.now < *self.deferred_since.get_or_insert(context.now) + MAX_DEFERRAL
    }

    fn flush_deferred_work(&mut self, context: &mut Context) {
        let log = &mut self.executor.log;
        if !log.slots.is_empty() {
            context.count("compute_executed_slots", log.slots.len() as u64);
            context
                .count("compute_speculated_slots", std::mem::take(&mut log.speculated_slot_count));
        }
        for (entry, result) in log.slots.drain(..) {
            self.reads.cache_slot(&entry, &result);
            self.results.push_result(result);
        }
        log.forks.drain(..).for_each(|fork| self.reads.cache_fork(fork));
        self.results.flush(context, &self.io.identity, &mut self.executor.outbox);
        self.reads.start_reads(context, &self.executor);
        self.subscription.flush(context);
        self.executor.outbox.start_polls(context.now);
        self.executor.start_loads();
        self.executor.evict_states(context.now);
        self.cursors.flush(context.now, &self.subscription, &mut self.executor);
        if let Some(monitor) = self.monitor.take_if(|monitor| monitor.next_check <= context.now) {
            self.io.start_task(|io| monitor.check_peers(io, self.cursors.entry_heights.clone()));
        }
        self.poll_tasks(context);
    }

    fn poll_tasks(&mut self, context: &mut Context) {
        for event in self.tasks.poll_tasks(context) {
            match event {
                Event::Execution(event) => self.executor.handle_event(context, event),
                Event::GapRead(feed) => {
                    self.subscription.handle_gap_read(
                        feed,
                        &mut build_sink(&mut self.executor, &mut self.cursors),
                    );
                }
                Event::Recovered(version, recovery) => {
                    self.finish_recovery(context, version, recovery)
                }
                Event::CursorAppended => self.cursors.finish_append(context.now),
                Event::PeersChecked(monitor) => self.monitor = Some(monitor),
                Event::ReadFinished(read) => {
                    self.reads.finish_read(context, &mut self.executor.outbox, *read)
                }
            }
        }
    }

    /// Adapts the served shards and the budget to `registry`.
    fn apply_registry(&mut self, now: Instant, registry: &Registry) {
        let (unit, version) = (self.io.identity.node_id, registry.version());
        let previous_version = self.registry_version.replace(version);
        let (previous, served) =
            (self.subscription.list_shards(), list_served_shards(registry, unit, self.io.lane));
        for &shard in &previous {
            if !served.contains(&shard) {
                self.leave_shard(now, shard);
            } else if registry.get_committees(shard).last().map(|committee| committee.version)
                > previous_version
            {
                self.io.count("compute_committee_changes", 1);
                self.executor.outbox.resend_from_shard(shard);
            }
        }
        let joined: Vec<_> =
            served.iter().copied().filter(|shard| !previous.contains(shard)).collect();
        for (conviction_version, conviction) in registry.convictions() {
            let Some((process, slot)) = conviction.revoked_checkpoint else { continue };
            let is_new = Some(*conviction_version) > previous_version;
            if is_new && registry.get_lane(process.shard()) == self.io.lane {
                self.executor.discard_revoked_state(process, slot);
                self.reads.discard_process(process);
            }
            if joined.contains(&process.shard()) || (is_new && served.contains(&process.shard())) {
                self.io.start_task(|io| rebuild_checkpoints(io, process));
            }
        }
        if !joined.is_empty() {
            self.join_shards(version, joined);
        }
        // A lane that only answers reads uses just the snapshot part of its share.
        let share_count = match served.is_empty() {
            true => registry.parameters().lane_count.into(),
            false => list_served_lanes(registry, unit).len(),
        };
        let budget = LaneBudget::new(self.memory_budget_bytes / share_count);
        self.executor.set_budget(budget);
        self.reads.set_budget(budget);
        self.executor.outbox.update_poll_interval(registry);
    }

    fn join_shards(&mut self, version: RegistryVersion, shards: Vec<ShardId>) {
        for &shard in &shards {
            self.subscription.add_shard(shard);
            self.recovering.insert(shard, version);
        }
        self.io.start_task(async move |io| {
            let recovery = recover_shards(&io, &shards).await;
            io.emit_event(Event::Recovered(version, recovery));
        });
    }

    fn leave_shard(&mut self, now: Instant, shard: ShardId) {
        self.io.count("compute_shards_left", 1);
        self.recovering.remove(&shard);
        self.subscription.remove_shard(shard);
        self.cursors.remove_shard(now, shard, &self.executor);
        self.executor.remove_shard(shard);
    }

    fn finish_recovery(
        &mut self,
        context: &mut Context,
        version: RegistryVersion,
        recovery: Recovery,
    ) {
        let Recovery { height, mut obligations, own_cursors } = recovery;
        let recovered = self.recovering.extract_if(.., |_, joined_at| *joined_at == version);
        let shards: Vec<_> = recovered.map(|(shard, _)| shard).collect();
        obligations.retain(|(process, ..)| shards.contains(&process.shard()));
        tracing::info!(lane = %self.io.lane, shard_count = shards.len(), height, process_count = obligations.len(), "recovered shards");
        context.count("compute_recovered_shards", shards.len() as u64);
        context.count("compute_recovered_processes", obligations.len() as u64);
        self.cursors.adopt_cursors(context.now, own_cursors);
        for (process, obligation, head) in obligations {
            self.executor.add_obligation(process, obligation, head);
        }
        for shard in shards {
            self.subscription.start_shard(
                shard,
                height,
                &mut build_sink(&mut self.executor, &mut self.cursors),
            );
        }
    }
}
