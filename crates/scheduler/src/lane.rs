//! A scheduler's work in one lane: routes inputs to its sequencers and talks to the lane's leader.

use std::collections::BTreeSet;

use rand::{RngExt, SeedableRng, rngs::StdRng};
use veract_packets::{
    Credit, DistrustList, LaneBase, LaneStatus, Packet, Response, SCHEDULER_HEARTBEAT_INTERVAL,
    SNAPSHOT_TIMEOUT,
};
use veract_protocol::{
    Attested, CascadeId, CertifiedGrant, Error, ExecutionResult, Hash, Identity, LaneId, Message,
    MessageId, NodeId, Result, SECOND, ShardId, Term, Timestamp, admission::CacheLimits,
    limits::MAX_BATCH_ITEMS,
};
use veract_state_machine::{
    Address, Instant, LaneCondition, LeaderTracker, MachineStatus, Peer, SchedulerCondition,
    report_high_wakeup_latency,
};

use crate::{
    Context, Input,
    delivery_pool::Deliveries,
    input::SummarizedResults,
    premise_audit::PremiseAudit,
    registry_probe::RegistryProbe,
    relay::{Relay, ResultParts},
    result_buffer::ResultBuffer,
    sequencer::{LaneView, Rejections, Sequencer, Submission},
    window::{CascadeWindow, Urgency},
};

/// A scheduler that hears nothing for this long stops confirming its grants, so that a one-way
/// partition also causes a failover.
const STATUS_TIMEOUT: u64 = SECOND;
/// Time after a status from the leader during which a replica that contradicts it counts as deposed.
const LEADER_LEASE: u64 = 2 * SCHEDULER_HEARTBEAT_INTERVAL;
/// An honest unit's batch has several holders only after a hand-over.
const MAX_FORWARDED_COPIES: usize = 4;
const CLEANUP_INTERVAL: u64 = SECOND;

pub struct LaneScheduler {
    identity: Identity,
    cache_limits: CacheLimits,
    lane: LaneId,
    random: StdRng,
    tracker: LeaderTracker,
    /// The leader's last status and when it arrived.
    status: Option<(LaneStatus, Instant)>,
    /// When a part or page of a grant's state last arrived. Statuses queue behind those.
    state_received_at: Instant,
    /// That of each grant. It outlasts a leader.
    credit: Credit,
    /// No two share a shard.
    sequencers: Vec<Sequencer>,
    /// It outlasts a grant, because the cascades do.
    window: CascadeWindow,
    relay: Relay,
    result_buffer: ResultBuffer,
    rejections: Rejections,
    /// The shards of this lane whose home this scheduler is.
    home_shards: Vec<ShardId>,
    /// Whether the lane works in another site, whose schedulers keep its shards.
    is_lane_elsewhere: bool,
    /// Until then, the leader keeps the home shards with a substitute only because that is faster.
    standby_until: Option<Instant>,
    premise_audit: PremiseAudit,
    /// The compute units whose premises the lane's leader refuses.
    distrusted_units: DistrustList,
    registry_probe: Option<RegistryProbe>,
    /// The start of the last complete probe.
    registry_current_at: Option<Instant>,
    next_heartbeat: Instant,
    next_cleanup: Instant,
}

impl LaneScheduler {
    pub fn new(identity: Identity, cache_limits: CacheLimits, lane: LaneId, seed: u64) -> Self {
        Self {
            identity,
            cache_limits,
            lane,
            random: StdRng::seed_from_u64(seed),
            tracker: LeaderTracker::new(lane, seed),
            status: None,
            state_received_at: 0,
            credit: Credit::FULL,
            sequencers: Vec::new(),
            window: CascadeWindow::default(),
            relay: Relay::default(),
            result_buffer: ResultBuffer::default(),
            rejections: Rejections::new(),
            home_shards: Vec::new(),
            is_lane_elsewhere: false,
            standby_until: None,
            premise_audit: PremiseAudit::default(),
            distrusted_units: DistrustList::default(),
            registry_probe: None,
            registry_current_at: None,
            next_heartbeat: 0,
            next_cleanup: 0,
        }
    }

    pub fn handle_input(&mut self, context: &mut Context, from: Address, input: Input) {
        match input {
            Input::Submit { messages, watch } => {
                for (message_id, message) in messages {
                    if let Err(error) = message.and_then(|message| {
                        self.queue_message(context.now, from, message_id, message, watch)
                    }) {
                        self.rejections.entry(from).or_default().push((message_id, error));
                    }
                }
            }
            Input::Watch(cascades) => {
                cascades.into_iter().for_each(|cascade| self.relay.add_watch(from.peer, cascade))
            }
            Input::Ping => {}
            Input::Unwatch(cascades) => {
                cascades.into_iter().for_each(|cascade| self.relay.remove_watch(from.peer, cascade))
            }
            Input::Results(results) => {
                self.forward_results(context, &results);
                self.relay_results(context, results)
            }
            Input::ForwardedResults(batches) => {
                batches.into_iter().for_each(|results| self.relay_results(context, results))
            }
            // A correction of a scheduled message would cost this scheduler its grant.
            Input::Deliver(deliveries)
                if deliveries.are_corrections && self.tracker.get_leader() != Some(from) => {}
            Input::Deliver(deliveries) => self.route_deliveries(context, deliveries),
            Input::Storage(replica, packet) => self.handle_storage_packet(context, replica, packet),
        }
    }

    pub fn handle_completion(&mut self, context: &mut Context, parts: ResultParts) {
        self.relay.splitter.finish_task();
        self.buffer_results(context, parts);
    }

    pub fn handle_disconnect(&mut self, peer: Peer) {
        if let Peer::Client(_) = peer {
            // Nobody awaits these messages. A client that reconnects sends them again.
            self.sequencers.iter_mut().for_each(|item| item.remove_client(peer));
        }
        self.tracker.handle_disconnect(peer);
        self.relay.remove_client(peer);
    }

    pub fn flush(&mut self, context: &mut Context) {
        for sequencer in self.sequencers.iter_mut().filter(|item| item.has_queued_snapshots()) {
            let time = self.status.as_ref().map_or(0, |(status, _)| status.time);
            sequencer.load_snapshots(context.now, time, &mut self.rejections);
            sequencer.report_progress(context);
        }
        if let Some(view) = self.get_lane_view(context) {
            for sequencer in &mut self.sequencers {
                sequencer.request_pages(context, view);
                sequencer.propose_entries(
                    context,
                    &self.identity,
                    view,
                    &mut self.window,
                    &mut self.rejections,
                );
                sequencer.request_rows(context, view.leader);
            }
        }
        self.advance_registry_probe(context);
        let parts = self.relay.splitter.flush(context);
        self.buffer_results(context, parts);
        for (client, results) in self.relay.early_results.take_due(context.now) {
            self.send_results(context, client, vec![results]);
        }
        for (peer, batches) in self.result_buffer.take_due(context.now) {
            self.send_results(context, peer, batches);
        }
        if context.now >= self.next_heartbeat {
            self.next_heartbeat = context.now + SCHEDULER_HEARTBEAT_INTERVAL;
            self.run_timers(context);
        }
        for (client, rejections) in std::mem::take(&mut self.rejections) {
            context.count("scheduler_rejected_messages", rejections.len() as u64);
            for (_, error) in &rejections {
                match error {
                    Error::NotHolder(_) => context.count("scheduler_misrouted_messages", 1),
                    Error::DuplicateMessage { .. } => {
                        context.count("scheduler_duplicate_messages", 1)
                    }
                    _ => {}
                }
            }
            for chunk in rejections.chunks(MAX_BATCH_ITEMS) {
                context.send(client, Packet::Rejected(chunk.to_vec()));
            }
        }
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        let proposals =
            self.sequencers.iter().filter_map(|sequencer| sequencer.get_deadline(&self.window));
        proposals
            .filter(|_| self.tracker.get_leader().is_some())
            .chain([self.next_heartbeat])
            .chain(self.sequencers.iter().any(Sequencer::has_queued_snapshots).then_some(0))
            .chain(self.result_buffer.get_deadline())
            .min()
    }

    pub fn get_status(&self) -> MachineStatus {
        let active = || self.sequencers.iter().filter(|sequencer| sequencer.is_active());
        let missing = self
            .home_shards
            .iter()
            .find(|shard| !active().any(|sequencer| sequencer.has_shard(**shard)))
            .filter(|_| !self.is_lane_elsewhere);
        let sum = |measure: fn(&Sequencer) -> usize| active().map(measure).sum::<usize>() as u64;
        let in_flight_count = sum(|sequencer| sequencer.pipeline.pending().len());
        let is_on_standby = missing.is_some() && self.standby_until.is_some();
        let has_proposals_in_flight = in_flight_count > 0;
        let scheduler = Some(SchedulerCondition { has_proposals_in_flight, is_on_standby });
        let missing = missing.filter(|_| !is_on_standby);
        let loading = self.sequencers.iter().filter(|sequencer| !sequencer.is_active());
        let loading_shards = loading
            .filter_map(Sequencer::grant)
            .flat_map(|grant| &grant.record.shards)
            .copied()
            .collect();
        let mut status = MachineStatus {
            condition: LaneCondition { scheduler, loading_shards, ..LaneCondition::default() },
            unready_reason: missing.map(|shard| format!("waiting for the grant of shard {shard}")),
            gauges: vec![
                ("scheduler_held_shards", sum(|sequencer| sequencer.shards().count())),
                (
                    "scheduler_queued_client_bytes",
                    sum(|sequencer| sequencer.client_queue.byte_count()),
                ),
                ("scheduler_resident_rows", sum(Sequencer::count_resident_rows)),
                ("scheduler_open_cascades", self.window.open_count() as u64),
                ("scheduler_waiting_deliveries", sum(|sequencer| sequencer.pool.position_count())),
                ("scheduler_proposals_in_flight", in_flight_count),
                ("scheduler_watched_cascades", self.relay.cascade_count() as u64),
            ],
        };
        status.add_violations(self.premise_audit.find_violation());
        status
    }

    fn get_lane_view(&self, context: &Context) -> Option<LaneView> {
        let (status, received_at) = self.status.as_ref()?;
        Some(LaneView {
            leader: self.tracker.get_leader()?,
            time: status.time.saturating_add(context.now - received_at),
            registry_version: status.registry_version.min(context.registry.version()),
            registry_current_at: self.registry_current_at,
        })
    }

    /// Starts a probe if a delivery needs one, and retries the deliveries once it is complete.
    fn advance_registry_probe(&mut self, context: &mut Context) {
        for sequencer in &mut self.sequencers {
            if std::mem::take(&mut sequencer.needs_registry_probe) {
                self.registry_probe
                    .get_or_insert_with(|| RegistryProbe::new(context.now, self.random.random()));
            }
        }
        let Some(probe) = &mut self.registry_probe else { return };
        probe.send_requests(context);
        if probe.is_complete(&context.registry) {
            self.registry_current_at = self.registry_probe.take().map(|probe| probe.started_at);
            self.sequencers.iter_mut().for_each(Sequencer::retry_early_timers);
        }
    }

    fn queue_message(
        &mut self,
        received_at: Instant,
        client: Address,
        message_id: MessageId,
        message: Message,
        watch: bool,
    ) -> Result<()> {
        let (shard, cascade) = (message.target().shard(), message.get_cascade(message_id));
        let sequencer = self.sequencers.iter_mut().find(|sequencer| sequencer.has_shard(shard));
        sequencer.ok_or(Error::NotHolder(shard))?.queue_submission(Submission {
            client,
            message_id,
            message,
            received_at,
        })?;
        if watch {
            self.relay.add_watch(client.peer, cascade);
        }
        Ok(())
    }

    /// Passes `results` on to the other schedulers that hold the shards of their cascades. Units send
    /// them here to relieve a hot shard's holder, or because they do not know it yet.
    fn forward_results(&mut self, context: &mut Context, results: &SummarizedResults) {
        let Some((status, _)) = &self.status else { return };
        let parameters = context.registry.parameters();
        let find_holder = |cascade: &CascadeId| {
            let shard = Some(cascade.shard()).filter(|id| parameters.get_lane(*id) == self.lane)?;
            Some((*status.holders.get(parameters.get_shard_index(shard))?)?.scheduler)
        };
        let holders = results.cascades.iter().filter_map(find_holder);
        let others = holders.filter(|holder| *holder != self.identity.node_id);
        for peer in
            BTreeSet::from_iter(others.map(Peer::Node)).into_iter().take(MAX_FORWARDED_COPIES)
        {
            let batches = self.result_buffer.push_results(
                context.now,
                peer,
                Urgency::Forwarded,
                results.attested.clone(),
            );
            self.send_results(context, peer, batches);
        }
    }

    fn send_results(
        &self,
        context: &mut Context,
        peer: Peer,
        batches: Vec<Attested<ExecutionResult>>,
    ) {
        let address = Address { peer, lane: self.lane };
        if !matches!(peer, Peer::Node(_)) {
            batches.into_iter().for_each(|results| context.send(address, Packet::Results(results)));
        } else if !batches.is_empty() {
            context.count("scheduler_forwarded_result_batches", batches.len() as u64);
            context.send(address, Packet::ForwardedResults(batches));
        }
    }

    fn relay_results(&mut self, context: &mut Context, results: SummarizedResults) {
        let SummarizedResults { attested, cascades, reports } = results;
        let (now, threshold) = (context.now, context.registry.min_threshold());
        self.window.prefetch_cascades(&cascades);
        let add_report = |(cascade, report): (&CascadeId, _)| {
            self.window.add_report(now, *cascade, report, threshold).unwrap_or(Urgency::Untracked)
        };
        let urgencies: Vec<_> = cascades.iter().zip(reports).map(add_report).collect();
        context.observe_latencies(
            &veract_state_machine::SETTLEMENT_LATENCY,
            self.window.finished_open_times.drain(..),
        );
        self.relay.add_results(now, attested, &cascades, &urgencies);
    }

    fn buffer_results(&mut self, context: &mut Context, ResultParts(parts): ResultParts) {
        for (peer, urgency, results) in parts {
            let batches = self.result_buffer.push_results(context.now, peer, urgency, results);
            self.send_results(context, peer, batches);
        }
    }

    fn route_deliveries(&mut self, context: &mut Context, deliveries: Deliveries) {
        let Attested { signer, premise, .. } = &deliveries.attested;
        if premise.is_some() {
            self.premise_audit.record_premise(*signer);
            if self.distrusted_units.is_distrusted(context.now, *signer) {
                return;
            }
        }
        let mut receivers: Vec<_> = (self.sequencers.iter_mut())
            .filter(|sequencer| {
                deliveries
                    .attested
                    .batch
                    .values()
                    .any(|message| sequencer.has_shard(message.target().shard()))
            })
            .collect();
        let Some(last) = receivers.pop() else { return };
        for sequencer in receivers {
            sequencer.add_deliveries(context, deliveries.clone());
        }
        last.add_deliveries(context, deliveries);
        for omission in self.sequencers.iter_mut().filter_map(|item| item.pool.omission.take()) {
            if let Some(Address { peer: Peer::Node(leader), .. }) = self.tracker.get_leader() {
                self.premise_audit.check_omission(context, leader, omission);
            }
        }
    }

    fn handle_storage_packet(&mut self, context: &mut Context, replica: NodeId, packet: Packet) {
        match packet {
            Packet::Status(status) => self.handle_status(context, replica, status),
            Packet::Response { id, response } => match (&mut self.registry_probe, *response) {
                (Some(probe), Ok(Response::Report(report))) => {
                    probe.add_report(&context.registry, *report)
                }
                (_, Ok(Response::Status(status))) => {
                    self.premise_audit.handle_status(replica, id, &status)
                }
                (_, Ok(Response::Rows(rows))) => {
                    let sequencer =
                        self.sequencers.iter_mut().find(|item| item.has_row_request(id));
                    if let Some(sequencer) = sequencer {
                        sequencer.load_rows(context, (id, rows), &mut self.rejections);
                    }
                }
                _ => {}
            },
            Packet::Standby => self.standby_until = Some(context.now + STATUS_TIMEOUT),
            Packet::DistrustedUnits(units) => {
                self.distrusted_units.merge_entries(context.now, &units)
            }
            Packet::Credit(credit)
                if self.tracker.get_leader() == Some(Address::for_node(replica, self.lane)) =>
            {
                self.adopt_credit(credit)
            }
            // Its status shows whether it leads a later generation. It then repeats the offer.
            Packet::Offer(_) if self.find_competing_status(context.now, replica).is_some() => {
                self.send_heartbeat(context, Address::for_node(replica, self.lane))
            }
            Packet::Offer(shards) => {
                self.abandon_sequencers(|sequencer| {
                    shards.iter().any(|shard| sequencer.has_shard(*shard))
                });
                self.relay.early_results.begin_retention(context.now);
                let nonce =
                    self.random.random::<u128>() & !veract_protocol::Grant::DERIVED_NONCE_BIT;
                self.sequencers.push(Sequencer::new(
                    self.identity.network_id,
                    nonce,
                    &shards,
                    context.now,
                ));
                let sequencer = self.sequencers.last_mut().expect("it was just added");
                sequencer.pipeline.account.credit = self.credit;
                let leader = Address::for_node(replica, self.lane);
                context.send(leader, Packet::GrantRequest { nonce, shards });
                self.send_heartbeat(context, leader);
            }
            Packet::Granted { grant, term, part_count, paged_shards } => self.handle_grant(
                context,
                &grant,
                (Address::for_node(replica, self.lane), term),
                part_count,
                paged_shards,
            ),
            Packet::Renewed { grant, bases } => {
                self.handle_successor(context, replica, *grant, bases)
            }
            Packet::Snapshot { grant, term, part_index, shard, part } => {
                if let Some(sequencer) = self.find_sequencer(grant) {
                    sequencer.queue_snapshot(term, part_index, shard, part);
                    self.state_received_at = context.now;
                }
            }
            Packet::Page { grant, shard, page } => {
                if let Some(sequencer) = self.find_sequencer(grant) {
                    context.count("scheduler_message_pages", 1);
                    sequencer.load_page(context.now, shard, page);
                    self.state_received_at = context.now;
                }
            }
            Packet::AbsentMessage { grant, shard, message_id } => {
                if let Some(sequencer) = self.find_sequencer(grant) {
                    sequencer.record_absence(shard, message_id);
                }
            }
            Packet::Receipt { grant, sequence, proof } => {
                if let Some(sequencer) = self.find_sequencer(grant) {
                    sequencer.pipeline.handle_receipt(context, sequence, proof.as_deref());
                }
            }
            // A deposed leader that resumes from a pause refuses what its successor has certified.
            Packet::Refused { grant, sequence, error }
                if self
                    .find_sequencer(grant)
                    .is_some_and(|sequencer| sequencer.pipeline.is_pending(sequence)) =>
            {
                tracing::warn!(lane = %self.lane, %error, "abandoning a grant after a refusal");
                context.count("scheduler_grants_refused", 1);
                self.abandon_sequencers(|sequencer| sequencer.has_grant(grant));
            }
            _ => {}
        }
    }

    /// A new leader starts with the full credit. A backlog of client messages would at once overload it
    /// too, so their window grows gradually.
    fn adopt_credit(&mut self, mut credit: Credit) {
        let has_backlog = self.sequencers.iter().any(|item| !item.client_queue.is_empty());
        let previous = self.credit.client_bytes;
        let increase = if has_backlog { previous / 7 + 1 } else { previous };
        credit.client_bytes = credit.client_bytes.min(previous.saturating_add(increase));
        self.credit = credit;
        self.sequencers.iter_mut().for_each(|sequencer| sequencer.pipeline.account.credit = credit);
    }

    fn handle_grant(
        &mut self,
        context: &mut Context,
        certified: &CertifiedGrant,
        source: (Address, Term),
        part_count: u32,
        paged_shards: Vec<(ShardId, Timestamp)>,
    ) {
        let grant = &certified.grant;
        let is_requester = |sequencer: &&mut Sequencer| {
            sequencer.nonce == grant.nonce && sequencer.shards().eq(grant.shards.iter().copied())
        };
        let Some(sequencer) = self.sequencers.iter_mut().find(is_requester) else { return };
        match certified.verify(&context.registry) {
            Ok(_) if grant.scheduler == self.identity.node_id => {
                let generation = certified.proof.header.metadata.term.to_generation();
                sequencer.adopt_grant((grant.clone(), generation), source, part_count, paged_shards)
            }
            result => {
                tracing::warn!(lane = %self.lane, ?result, "ignoring an invalid or foreign grant")
            }
        }
    }

    fn handle_successor(
        &mut self,
        context: &mut Context,
        replica: NodeId,
        certified: CertifiedGrant,
        bases: Vec<LaneBase>,
    ) {
        let Ok(hash) = certified.verify(&context.registry) else { return };
        if self.find_sequencer(hash).is_some() {
            return;
        }
        let leader = Address::for_node(replica, self.lane);
        let find_kept_count = |sequencer: &Sequencer| sequencer.find_kept_count(&certified.grant);
        let mut sequencers = self.sequencers.iter_mut();
        let Some((kept_count, sequencer)) =
            sequencers.find_map(|item| Some((find_kept_count(item)?, item)))
        else {
            return context.send(leader, Packet::ReleaseGrant(hash));
        };
        let successor = (certified.grant, certified.proof.header.metadata.term.to_generation());
        sequencer.adopt_successor(context, successor, kept_count, bases, &mut self.rejections);
        self.tracker.handle_hint(replica, Some(replica));
        self.next_heartbeat = context.now;
    }

    /// Returns the status of the current leader, if it is responsive and is not `replica`.
    fn find_competing_status(&self, now: Instant, replica: NodeId) -> Option<&LaneStatus> {
        let (status, received_at) = self.status.as_ref()?;
        let is_other = self.tracker.get_leader()?.peer != Peer::Node(replica);
        (is_other && now < received_at + LEADER_LEASE).then_some(status)
    }

    fn handle_status(&mut self, context: &mut Context, replica: NodeId, status: LaneStatus) {
        if self
            .find_competing_status(context.now, replica)
            .is_some_and(|current| status.height < current.height)
        {
            return;
        }
        // A former leader that lags behind a grant of this scheduler would refuse its proposals.
        let is_later = |sequencer: &Sequencer| {
            sequencer.grant().is_some_and(|grant| status.height < grant.record.epoch)
        };
        if status.leader == Some(replica) && self.sequencers.iter().any(is_later) {
            return;
        }
        let previous_leader = self.tracker.get_leader();
        if let Some(hinted_leader) = self.tracker.handle_hint(replica, status.leader) {
            self.send_heartbeat(context, hinted_leader);
        }
        if status.leader != Some(replica) {
            return;
        }
        let parameters = context.registry.parameters();
        // Another grant of this scheduler is a successor, which `Renewed` brings.
        let node_id = self.identity.node_id;
        let is_held = |shard| {
            let holder = status.holders.get(parameters.get_shard_index(shard)).copied().flatten();
            holder.is_some_and(|holder| holder.scheduler == node_id)
        };
        self.abandon_sequencers(|sequencer| {
            sequencer.grant().is_some() && !sequencer.shards().all(is_held)
        });
        let leader = Address::for_node(replica, self.lane);
        for sequencer in &mut self.sequencers {
            sequencer.pipeline.resend_proposals(context, leader, previous_leader != Some(leader));
        }
        if self.standby_until.is_some() && previous_leader != Some(leader) {
            context.send(leader, Packet::Standby);
        }
        self.tracker.record_height(context.now, status.height);
        self.status = Some((status, context.now));
    }

    fn run_timers(&mut self, context: &mut Context) {
        let now = context.now;
        let shards = context.registry.parameters().get_shards(self.lane);
        self.home_shards = shards
            .filter(|shard| context.registry.get_home(*shard) == Some(self.identity.node_id))
            .collect();
        // It outlasts the search for a new leader.
        let status_time = self.status.as_ref().map_or(0, |(_, received_at)| *received_at);
        self.standby_until.take_if(|end| status_time >= *end);
        let site = context.registry.get_site(self.identity.node_id);
        self.is_lane_elsewhere =
            context.registry.get_lane_site(self.lane).is_some_and(|other| Some(other) != site);
        self.abandon_sequencers(|sequencer| {
            !sequencer.is_active() && now >= sequencer.progressed_at + SNAPSHOT_TIMEOUT
        });
        let time = self.status.as_ref().map_or(0, |(status, _)| status.time);
        for sequencer in self.sequencers.iter_mut() {
            sequencer.unload_rows(context, &self.cache_limits, time);
            sequencer.drains.release_holds(now);
            sequencer.retry_early_timers();
            if !sequencer.is_active() {
                sequencer.report_progress(context);
            }
        }
        let oldest =
            self.sequencers.iter().filter_map(|sequencer| sequencer.pipeline.pending().front());
        let storage_delay = oldest.map(|pending| now - pending.signed_at).max().unwrap_or(0);
        self.window.run_timers(now, storage_delay, self.credit.commit_latency);
        if let Some((status, _)) = self.status.as_ref().filter(|_| now >= self.next_cleanup) {
            self.next_cleanup = now + CLEANUP_INTERVAL;
            self.sequencers
                .iter_mut()
                .for_each(|sequencer| sequencer.remove_expired(now, status.certified_time));
        }
        if !self.home_shards.is_empty() || !self.sequencers.is_empty() {
            for target in self.tracker.select_targets(&context.registry, now) {
                self.send_heartbeat(context, target);
            }
        }
    }

    fn send_heartbeat(&self, context: &mut Context, target: Address) {
        let is_leader_heard = self.status.as_ref().is_some_and(|(_, received_at)| {
            context.now < self.state_received_at.max(*received_at) + STATUS_TIMEOUT
        });
        let epochs = self
            .sequencers
            .iter()
            .filter(|_| is_leader_heard)
            .filter_map(|sequencer| Some(sequencer.grant()?.record.epoch))
            .collect();
        let registry_version = context.registry.version();
        context.send(target, Packet::Heartbeat { registry_version, epochs });
        report_high_wakeup_latency(context, target);
    }

    fn find_sequencer(&mut self, grant: Hash) -> Option<&mut Sequencer> {
        self.sequencers.iter_mut().find(|sequencer| sequencer.has_grant(grant))
    }

    fn abandon_sequencers(&mut self, is_abandoned: impl Fn(&Sequencer) -> bool) {
        for sequencer in self.sequencers.extract_if(.., |sequencer| is_abandoned(sequencer)) {
            sequencer.abandon(&mut self.window, &mut self.rejections);
        }
    }
}
