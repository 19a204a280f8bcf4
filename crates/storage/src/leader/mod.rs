//! The duties of a lane's leader. Their state lasts for one term, or for consecutive generations, and none of it is needed for safety.

mod block_builder;
mod checkpoints;
mod committee_memberships;
mod control;
mod credits;
mod escalation_queue;
mod escalations;
mod grants;
mod handover;
mod premise_checker;
mod receipts;
mod recovery;
mod renewals;
mod service;
mod stalling_units;
mod subscriptions;
mod usage;
mod validator_liveness;
mod wakeup_reports;

use std::{collections::BTreeSet, sync::Arc};

use block_builder::{BlockBuilder, Pending, Responses, is_from_holder};
use checkpoints::CheckpointCollector;
use control::ControlLeader;
use escalations::Escalations;
use grants::GrantManager;
use handover::{Handovers, send_page};
pub use premise_checker::PremiseChecker;
use receipts::{repeat_receipt, send_receipts};
use recovery::is_recovery_due;
use renewals::Renewals;
use subscriptions::Subscriptions;
use usage::UsageCollector;
use veract_packets::{DistrustList, LaneBase, Packet, Response};
use veract_protocol::{
    Block, BlockId, Error, Evidence, GenerationNumber, Grant, HashedBlock, Height, LaneId, NodeId,
    NodeRole, Proposal, ProposalHeader, Record, Registry, RegistryVersion, Result, Term, Timestamp,
    admission::check_premises, ensure, get_encoded_size,
};
use veract_replication::Replica;
use veract_state_machine::{Address, Instant, Peer, Violation, ViolationCount};

use crate::{
    Context,
    clock::Clock,
    input::LeaderInput,
    penalties::Penalties,
    reader::Reader,
    shared_lane::SharedLane,
    state_machine::LaneStateMachine,
    step::{Append, Caller},
};

pub struct Leader {
    node_id: NodeId,
    lane: LaneId,
    term: Term,
    builder: BlockBuilder,
    grants: GrantManager,
    escalations: Escalations,
    subscriptions: Subscriptions,
    renewals: Renewals,
    /// The height of the generation's first block, whose grants are successors; 0 without cuts.
    start_height: Height,
    /// Set from the end of a generation until the next, which reselects this node, is certified.
    is_suspended: bool,
    checkpoints: CheckpointCollector,
    control: ControlLeader,
    usage: UsageCollector,
    handovers: Handovers,
    clock: Clock,
    /// The time that a block would have got in the last round.
    block_time: Timestamp,
    /// Whether the holders or the registry version changed since the last pushed status.
    has_new_status: bool,
    /// Whether the lane's schedulers and units have been told of this leader.
    is_announced: bool,
    announced_version: RegistryVersion,
    /// The compute units that have attested a premise which does not exist.
    /// Their premises are admitted only if this node holds the blocks.
    pub distrusted_units: DistrustList,
}

impl Leader {
    pub fn new(node_id: NodeId, lane: LaneId, term: Term, now: Instant) -> Self {
        Self {
            node_id,
            lane,
            term,
            builder: BlockBuilder::default(),
            grants: GrantManager::default(),
            escalations: Escalations::default(),
            subscriptions: Subscriptions::default(),
            renewals: Renewals::default(),
            start_height: 0,
            is_suspended: false,
            checkpoints: CheckpointCollector::default(),
            control: ControlLeader::default(),
            usage: UsageCollector::default(),
            handovers: Handovers::default(),
            clock: Clock::new(now),
            block_time: 0,
            has_new_status: false,
            is_announced: false,
            announced_version: 0,
            distrusted_units: DistrustList::default(),
        }
    }

    pub fn term(&self) -> Term {
        self.term
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        let tick =
            self.clock.get_next_tick().min(self.builder.get_deadline().unwrap_or(Instant::MAX));
        let tick = (!self.is_suspended).then_some(tick);
        let handover = self.handovers.has_due_parts().then_some(0);
        self.subscriptions.get_deadline().into_iter().chain(tick).chain(handover).min()
    }

    pub fn suspend(&mut self) {
        self.is_suspended = true;
        self.handovers = Handovers::default();
    }

    /// Drops what was queued for the generation before `generation`, whose first block has `start_height`.
    pub fn begin_generation(
        &mut self,
        context: &mut Context,
        generation: GenerationNumber,
        start_height: Height,
    ) {
        (self.term, self.start_height) = (generation.to_term(), start_height);
        (self.is_suspended, self.has_new_status) = (false, true);
        self.handovers = Handovers::default();
        self.builder.refuse_queued(context);
        self.subscriptions.interrupt_tentative_blocks();
        self.clock.clear_blocks();
        self.builder.credits.release_blocks(Height::MAX);
    }

    /// Sends the successors in the generation's first block to their schedulers.
    pub fn renew_grants(
        &mut self,
        context: &mut Context,
        state_machine: &LaneStateMachine,
        reader: &Reader,
        bases: &[LaneBase],
    ) -> Result<()> {
        self.grants.begin_generation(self.clock.uptime(), &state_machine.state);
        // A scheduler that resumed without this could propose the next false premise, and lose its grant.
        for scheduler in BTreeSet::from_iter(
            state_machine.state.grants().values().map(|active| active.grant.scheduler),
        ) {
            self.send_distrusted_units(context, Address::for_node(scheduler, self.lane));
        }
        self.renewals = Renewals::send_successors(context, reader, self.start_height, bases)?;
        Ok(())
    }

    fn send_distrusted_units(&self, context: &mut Context, scheduler: Address) {
        let mut units = self.distrusted_units.list_entries(context.now);
        units.retain(|entry| entry.remaining_time > 0);
        if !units.is_empty() {
            context.send(scheduler, Packet::DistrustedUnits(units));
        }
    }

    /// Counts the shards without a reachable scheduler, or without a threshold of subscribed units.
    pub fn count_unserved_shards(
        &self,
        context: &Context,
        state_machine: &LaneStateMachine,
        penalties: &Penalties,
    ) -> u32 {
        let registry = &context.registry;
        let is_penalized =
            |node: &NodeId| penalties.get_remaining_exclusion(context.now, *node) > 0;
        // A scheduler that has just ignored messages gets shards only if this leader reaches no other.
        let is_last_resort = |grant: &Grant| {
            is_penalized(&grant.scheduler)
                && self.grants.has_recent_fault(self.clock.uptime(), grant.scheduler)
                && grant
                    .shards
                    .first()
                    .is_some_and(|shard| !registry.rank_schedulers(*shard).iter().all(is_penalized))
        };
        let working = state_machine.state.grants().iter().filter(|(hash, active)| {
            (self.grants.is_grant_working(hash)
                || self.grants.has_recent_request(self.clock.uptime(), active.grant.scheduler))
                && !is_last_resort(&active.grant)
        });
        let served = working.flat_map(|(_, active)| &active.grant.shards).filter(|shard| {
            let members = registry.get_committee(**shard).iter();
            members.filter(|unit| self.subscriptions.is_subscribed(context.now, **unit)).count()
                >= registry.get_threshold(**shard)
        });
        (state_machine.state.shards().len() - served.count()) as u32
    }

    pub fn list_violations(&self) -> impl Iterator<Item = ViolationCount> {
        let counts = [
            (Violation::RefusedGrant, self.grants.last_refusals),
            (Violation::FalseProposal, self.grants.false_proposals),
        ];
        counts.into_iter().filter_map(|(kind, last)| {
            last.map(|(node, count)| ViolationCount { kind, node, count })
        })
    }

    pub fn queued_bytes(&self) -> usize {
        self.builder.queued_bytes()
    }

    pub fn handle_input(
        &mut self,
        context: &mut Context,
        state_machine: &LaneStateMachine,
        reader: &Reader,
        premises: &PremiseChecker,
        from: Address,
        input: LeaderInput,
    ) {
        match input {
            // Its grant has a successor, which the scheduler gets with the next certificate.
            LeaderInput::Propose(_) if self.is_suspended => {}
            LeaderInput::Heartbeat { node, registry_version, .. }
                if self.lane == LaneId::CONTROL =>
            {
                self.control.handle_heartbeat(self.clock.uptime(), node, registry_version);
            }
            LeaderInput::Heartbeat { node, epochs, .. } => {
                self.send_distrusted_units(context, from);
                self.builder.credits.send_credit(context, from);
                if context.registry.get_key(node, NodeRole::Scheduler).is_ok() {
                    self.grants.service.record_heartbeat(context.now, node);
                }
                if self.grants.standby_homes.contains(&node) {
                    context.send(from, Packet::Standby);
                }
                self.renewals.handle_heartbeat(context, &state_machine.state, node, &epochs);
                self.grants.handle_heartbeat(
                    self.clock.uptime(),
                    &state_machine.state,
                    node,
                    &epochs,
                )
            }
            LeaderInput::WakeupLatency { node, latency, .. } if self.lane == LaneId::CONTROL => {
                self.control.stalling_units.record_report(self.clock.uptime(), node, latency)
            }
            LeaderInput::WakeupLatency { node, latency, requested_at } => {
                self.grants.service.wakeups.record_report(context.now, node, latency, requested_at)
            }
            LeaderInput::Standby(home) => self.grants.service.inherit_failure(context.now, home),
            LeaderInput::GrantRequest { scheduler, nonce, shards } => {
                if self.grants.accept_request(self.clock.uptime(), scheduler, &shards) {
                    // If the queue is full, the offer expires and is repeated.
                    _ = self.builder.push(from.peer, Pending::Grant { scheduler, nonce, shards });
                }
            }
            LeaderInput::RequestPage { grant, shard, end, max_count } => {
                send_page(context, state_machine, from, grant, shard, end, max_count)
            }
            LeaderInput::SnapshotProgress { grant, part_count } => {
                let byte_count =
                    self.handovers.record_progress(context.now, from, grant, part_count);
                self.escalations.extend_deadline_for_loading(
                    &state_machine.state,
                    grant,
                    byte_count,
                );
                if self.handovers.is_loaded(grant) {
                    self.escalations.reset_loading_rates(&state_machine.state, grant);
                }
            }
            LeaderInput::Propose(proposal) => {
                self.handle_proposal(context, state_machine, reader, premises, proposal)
            }
            LeaderInput::ForgedProposal(header) => {
                context.count("storage_forged_proposals", 1);
                if is_from_holder(&state_machine.state, &header) {
                    self.grants.record_false_proposal(header.grant, header.scheduler);
                }
            }
            LeaderInput::Subscribe { unit, shards, after_height, is_saturated } => {
                self.subscriptions.record_saturation(context.now, is_saturated);
                self.subscriptions.renew_subscription(context, reader, unit, shards, after_height)
            }
            LeaderInput::ReleaseGrant { scheduler, grant } => {
                if state_machine
                    .state
                    .grants()
                    .get(&grant)
                    .is_some_and(|active| active.grant.scheduler == scheduler)
                {
                    context.count("storage_grants_released", 1);
                    self.grants.end_grant(grant);
                }
            }
            LeaderInput::EscalateMessages(messages) => {
                let (registry, now) = (&context.registry, self.clock.uptime());
                self.escalations.add_client_messages(
                    registry,
                    &state_machine.state,
                    (now, self.block_time),
                    from.peer,
                    messages,
                )
            }
            LeaderInput::EscalateDeliveries(attested, message_ids) => {
                self.escalations.add_deliveries(self.clock.uptime(), &attested, &message_ids, false)
            }
            LeaderInput::UnitReport(unit, report) => self.control.handle_unit_report(
                &context.registry,
                self.clock.uptime(),
                unit,
                report,
            ),
            LeaderInput::ValidatorStatus(node, lanes) => self.control.validators.handle_status(
                &context.registry,
                self.clock.uptime(),
                node,
                &lanes,
            ),
            LeaderInput::ReportUsage(unit, readings) => {
                self.usage.add_report(&context.registry, context.now, unit, from.lane, readings)
            }
            LeaderInput::ReportPeer { reporter, shard, unit } => self.control.handle_report(
                &context.registry,
                self.clock.uptime(),
                reporter,
                shard,
                unit,
            ),
        }
    }

    /// Tells the control lane's leader what its `replica` knows about the other sites.
    pub fn inherit_silences(&mut self, context: &Context, replica: &Replica) {
        self.control.inherit_silences(context, self.clock.uptime(), replica);
    }

    pub fn handle_disconnect(&mut self, state_machine: &LaneStateMachine, node: NodeId) {
        self.grants.handle_disconnect(self.clock.uptime(), &state_machine.state, node);
        self.subscriptions.remove_subscription(node);
    }

    /// Lets the units execute the new `block` before its certificate, unless it is `None`.
    pub fn send_tentative_block(&mut self, context: &mut Context, block: Option<&HashedBlock>) {
        match block.filter(|_| !self.builder.credits.is_congested()) {
            Some(block) => self.subscriptions.send_tentative_block(context, block),
            None => self.subscriptions.interrupt_tentative_blocks(),
        }
    }

    /// Whether several schedulers are busy, and the units get each block before its certificate.
    pub fn is_busy_speculating(&self) -> bool {
        self.builder.credits.busy_schedulers().len() > 1 && self.subscriptions.is_speculating()
    }

    pub fn get_entry_rate(&self) -> u64 {
        self.builder.credits.get_entry_rate()
    }

    pub fn send_due_feeds(&mut self, context: &mut Context, reader: &Reader) {
        self.subscriptions.send_due_feeds(context, reader);
    }

    pub fn queue_append(
        &mut self,
        context: &mut Context,
        shared: &SharedLane,
        caller: Caller,
        append: Append,
    ) -> Result<()> {
        let unit_record = match &append {
            Append::Cursor(signed) => Some((signed.signer, get_encoded_size(signed))),
            Append::Checkpoint(signed, _) => Some((signed.signer, get_encoded_size(signed))),
            Append::Registry(..) | Append::Policy(..) | Append::Repairs(_) => None,
        };
        if let Some((unit, size)) = unit_record {
            let credits = &mut self.builder.credits;
            credits.charge_unit(&context.registry, context.now, (unit, self.lane), size)?;
        }
        let pending = match append {
            Append::Repairs(repairs) => {
                let (now, state) = (self.clock.uptime(), &shared.state_machine.read().state);
                for repair in repairs {
                    self.escalations.forward_repair(context, state, now, repair);
                }
                caller.send_response(context, Ok(Response::Done));
                return Ok(());
            }
            Append::Cursor(cursor) => {
                Pending::Record(Record::Cursor(cursor), Some((caller, Response::Done.into())))
            }
            Append::Registry(change, blob) => {
                Pending::Registry { change, blob, caller: Some(caller) }
            }
            Append::Policy(command, confirmed_version, spawn_time) => {
                Pending::Policy { command, confirmed_version, spawn_time, caller }
            }
            Append::Checkpoint(signed, version) => {
                // The child of a checkpoint that was revoked meanwhile would escape that revocation.
                ensure!(
                    version == context.registry.version(),
                    StaleRegistry,
                    "the checkpoint's parent was checked at version {version}"
                );
                match self.checkpoints.add_signature(&context.registry, signed)? {
                    Some(counted) => Pending::Record(
                        Record::Checkpoint(counted),
                        Some((caller, Response::IsCounted(true).into())),
                    ),
                    None => {
                        caller.send_response(context, Ok(Response::IsCounted(false)));
                        return Ok(());
                    }
                }
            }
        };
        self.builder.push(caller.address.peer, pending)
    }

    /// Tells the callers of queued records that this term has ended.
    pub fn refuse_queued(&mut self, context: &mut Context) {
        self.builder.refuse_queued(context);
    }

    /// Whether a block is due. The control lane builds on committed state only, one block at a time.
    pub fn has_queued_records(&self, state_machine: &LaneStateMachine) -> bool {
        (self.builder.has_eligible_records() || is_recovery_due(state_machine, self.term))
            && (self.lane != LaneId::CONTROL || state_machine.tail().len() == 0)
    }

    /// Fills the empty `block` from the queue and applies it to `state_machine`; `None` if nothing is
    /// admissible, unless it `is_required`.
    pub fn build_block(
        &mut self,
        context: &mut Context,
        state_machine: &mut LaneStateMachine,
        block: Block,
        is_required: bool,
    ) -> Option<(Arc<HashedBlock>, Responses)> {
        let (block, responses) = self.builder.build_block(
            context,
            state_machine,
            block,
            is_required,
            |header, is_timely| {
                if is_timely {
                    self.grants.record_false_proposal(header.grant, header.scheduler);
                }
                self.grants.handle_refusal(self.clock.uptime(), header.grant, header.scheduler)
            },
        )?;
        self.clock.add_block(context.now, block.height());
        self.grants.service.record_block(&block);
        for record in &block.records {
            if let Record::Grant(grant) = record {
                self.grants.begin_grant(self.clock.uptime(), grant);
                self.has_new_status = true;
            } else if let Record::Proposal(proposal) = record {
                self.grants.record_admitted_proposal(proposal.header.scheduler);
            }
        }
        Some((block, responses))
    }

    /// Sends the feeds, receipts, grants and registry updates of newly certified `blocks`.
    pub fn announce_blocks(
        &mut self,
        context: &mut Context,
        state_machine: &LaneStateMachine,
        reader: &Reader,
        blocks: &[Arc<HashedBlock>],
    ) {
        let (block_count, total_latency) =
            self.clock.record_certified(context.now, reader.height());
        self.builder.credits.release_blocks(reader.height());
        context.count("storage_certified_blocks", block_count);
        context.count("storage_certification_microseconds", total_latency);
        self.subscriptions.record_certified(context.now, blocks);
        self.subscriptions.send_due_feeds(context, reader);
        let mut results = vec![send_receipts(context, reader, blocks)];
        for block in
            blocks.iter().filter(|block| block.height() > self.start_height && !self.is_suspended)
        {
            for (record_index, record) in (0..=u16::MAX).zip(&block.records) {
                if let Record::Grant(grant) = record {
                    results.push(self.handovers.send_grant(
                        context,
                        state_machine,
                        reader,
                        self.term,
                        (block, record_index),
                        grant,
                    ));
                }
            }
        }
        for error in results.into_iter().filter_map(Result::err) {
            tracing::warn!(lane = %self.lane, %error, "a certified record cannot be announced");
        }
        self.control.announce_registry(context, self.clock.uptime(), state_machine, reader);
    }

    pub fn run_timers(
        &mut self,
        context: &mut Context,
        state_machine: &LaneStateMachine,
        penalties: &mut Penalties,
        block_time: Timestamp,
    ) {
        self.block_time = block_time;
        self.builder.update_gathering(context.now);
        self.escalations.is_overloaded = self.builder.credits.is_overloaded();
        self.handovers.send_parts(context, state_machine);
        if context.registry.version() > self.announced_version {
            (self.announced_version, self.has_new_status) = (context.registry.version(), true);
            self.builder.announce_registry_version(context.now, self.announced_version);
        }
        if context.now < self.clock.get_next_tick() {
            return;
        }
        self.grants.service.record_own_delay(context.now - self.clock.get_next_tick());
        let elapsed = self.clock.advance_to(context.now);
        if self.lane == LaneId::CONTROL {
            for change in self.usage.find_changes(&context.registry, context.now) {
                _ = self
                    .builder
                    .push(Peer::Operator, Pending::Registry { change, blob: None, caller: None });
            }
            if self.builder.is_empty()
                && let Some(change) =
                    self.control.find_liveness_change(context, self.clock.uptime())
            {
                _ = self
                    .builder
                    .push(Peer::Operator, Pending::Registry { change, blob: None, caller: None });
            }
            return;
        }
        let lag = self.clock.get_lag(context.now);
        if let Some(credit) = self.builder.credits.update_credit(context, lag) {
            let schedulers = self.grants.list_live_schedulers(self.clock.uptime());
            context.broadcast(schedulers.collect(), Packet::Credit(credit));
        }
        // Schedulers wait for a lagging commit too. Their deadlines still pass, since a flood can cause a lag.
        let is_lagging = self.builder.credits.is_commit_lagging();
        let elapsed = if is_lagging { elapsed / 2 } else { elapsed };
        if is_lagging {
            self.grants.service.record_lagging_tick();
        }
        self.grants.loading_shards = self.handovers.list_shards(state_machine);
        for scheduler in self.escalations.find_unresponsive_schedulers(
            context,
            state_machine,
            block_time,
            self.clock.uptime(),
            elapsed,
        ) {
            context.count("storage_schedulers_replaced_by_escalation", 1);
            self.escalations.record_replacement(
                &state_machine.state,
                scheduler,
                &self.grants.loading_shards,
            );
            penalties.add_fault(context.now, scheduler);
            self.grants.revoke_grants(self.clock.uptime(), &state_machine.state, scheduler);
        }
        for scheduler in std::mem::take(&mut self.grants.false_schedulers) {
            tracing::warn!(lane = %self.lane, %scheduler, "excluding a scheduler for false proposals");
            penalties.add_fault(context.now, scheduler);
            self.grants.revoke_grants(self.clock.uptime(), &state_machine.state, scheduler);
        }
        penalties.announce_penalties(context, self.lane);
        let times = (self.clock.uptime(), self.builder.credits.inbound_delay());
        self.grants.send_offers(context, self.node_id, times, &state_machine.state, penalties);
    }

    /// Returns the nodes to which a changed status is due. A new leader's is due to every committee.
    pub fn take_status_listeners(&mut self, registry: &Registry) -> Vec<NodeId> {
        let is_new = !std::mem::replace(&mut self.is_announced, true);
        if !std::mem::take(&mut self.has_new_status) && !is_new {
            return Vec::new();
        }
        let shards = registry.parameters().get_shards(self.lane).filter(|_| is_new);
        let members = shards.flat_map(|shard| registry.get_committee(shard)).copied();
        let schedulers =
            self.grants.list_live_schedulers(self.clock.uptime()).chain(self.renewals.schedulers());
        Vec::from_iter(BTreeSet::from_iter(
            members.chain(self.subscriptions.units()).chain(schedulers),
        ))
    }

    fn refuse_proposal(&mut self, context: &mut Context, header: ProposalHeader, error: Error) {
        let ProposalHeader { scheduler, grant, sequence, .. } = header;
        context.count("storage_false_premises", 1);
        self.grants.handle_refusal(self.clock.uptime(), grant, scheduler);
        context.send(
            Address::for_node(scheduler, self.lane),
            Packet::Refused { grant, sequence, error },
        );
    }

    /// Accepts a new proposal, or repeats the receipt of a certified one.
    fn handle_proposal(
        &mut self,
        context: &mut Context,
        state_machine: &LaneStateMachine,
        reader: &Reader,
        premises: &PremiseChecker,
        proposal: Proposal,
    ) {
        let header = proposal.header;
        let active = state_machine.state.grants().get(&header.grant);
        if active.is_some_and(|active| active.grant.scheduler != header.scheduler) {
            // A refusal would let this scheduler end another's grant.
            return;
        }
        // A refusal would end a sequencer that its next heartbeat gets the successor for.
        if active.is_none() && self.renewals.schedulers().any(|node| node == header.scheduler) {
            return;
        }
        if active.is_some_and(|active| header.sequence < active.next_sequence)
            && !state_machine.is_proposal_in_tail(header.grant, header.sequence)
        {
            return repeat_receipt(context, state_machine, reader, &proposal);
        }
        self.grants.confirm_grant(self.clock.uptime(), header.grant);
        self.escalations.record_attesters(&proposal);
        // A proposal in the tail gets its receipt at certification.
        if active.is_some_and(|active| header.sequence < active.next_sequence) {
            return;
        }
        // The scheduler resends it.
        if active.is_some_and(|active| {
            !self.builder.credits.admit_proposal(context.now, active, &header)
        }) {
            return context.count("storage_early_proposals", 1);
        }
        let generation =
            context.registry.parameters().has_cuts().then_some(self.term.to_generation());
        let has_block = |id: &BlockId| premises.has_block(id);
        let check_distrusted = |attestation: &Evidence| {
            let signer = attestation.signer;
            ensure!(
                !self.distrusted_units.is_distrusted(context.now, signer)
                    || attestation.premise.is_none_or(|premise| has_block(&premise.block)),
                Inadmissible,
                "unit {signer} has attested a false premise, and the block of this one is unknown"
            );
            Ok(())
        };
        let checked = proposal.evidence.iter().try_for_each(check_distrusted);
        let checked = checked.and_then(|()| premises.check_ages(&proposal));
        match checked.and_then(|()| check_premises(&proposal, generation, has_block)) {
            // A scheduler that exceeds its window loses the proposal and resends it.
            Ok(()) => {
                _ = self.builder.push(
                    Peer::Node(header.scheduler),
                    Pending::Record(Record::Proposal(proposal), None),
                )
            }
            Err(error) => self.refuse_proposal(context, header, error),
        }
    }
}
