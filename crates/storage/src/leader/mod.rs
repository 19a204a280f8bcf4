//! The duties of a lane's leader. Their state lasts for one term, and none of it is needed for safety.

mod block_builder;
mod checkpoints;
mod clock;
mod control;
mod escalations;
mod grants;
mod handover;
mod premises;
mod receipts;
mod seats;
mod subscriptions;
mod usage;
mod watchers;

use std::sync::Arc;

use block_builder::{BlockBuilder, Pending, Responses};
use checkpoints::CheckpointCollector;
use clock::Clock;
use control::ControlLeader;
use escalations::Escalations;
pub use escalations::MAX_ESCALATIONS_PER_PEER;
use grants::GrantManager;
use handover::{send_grant, send_page};
use premises::PremiseGate;
use receipts::{repeat_receipt, send_receipt};
use subscriptions::Subscriptions;
use usage::UsageCollector;
use veract_machine::{Address, Instant, Peer};
use veract_protocol::{
    Block, Bytes, Checkpoint, Cursor, Error, HashedBlock, LaneId, NodeId, Proposal, ProposalHeader,
    Record, RegistryChange, RegistryVersion, Result, Signed, Timestamp, ensure,
    wire::{Packet, Response},
};
use watchers::Watchers;

use crate::{
    Context,
    input::{LaneNotice, LeaderInput},
    jobs::Caller,
    ledger::Ledger,
    penalties::Penalties,
    reader::Reader,
};

/// Something that a caller asks the leader to record.
pub enum Append {
    Cursor(Signed<Cursor>),
    /// With the registry version in which its parent was found to count.
    Checkpoint(Signed<Checkpoint>, RegistryVersion),
    /// A change, with the blob that it names.
    Registry(RegistryChange, Option<Bytes>),
}

pub struct Leader {
    lane: LaneId,
    term: u64,
    builder: BlockBuilder,
    grants: GrantManager,
    escalations: Escalations,
    subscriptions: Subscriptions,
    premises: PremiseGate,
    watchers: Watchers,
    checkpoints: CheckpointCollector,
    control: ControlLeader,
    usage: UsageCollector,
    clock: Clock,
    /// Whether the holders or the registry version changed since the last pushed status.
    has_new_status: bool,
    announced_version: RegistryVersion,
}

impl Leader {
    pub fn new(lane: LaneId, term: u64, now: Instant) -> Self {
        Self {
            lane,
            term,
            builder: BlockBuilder::default(),
            grants: GrantManager::default(),
            escalations: Escalations::default(),
            subscriptions: Subscriptions::default(),
            premises: PremiseGate::default(),
            watchers: Watchers::default(),
            checkpoints: CheckpointCollector::default(),
            control: ControlLeader::default(),
            usage: UsageCollector::default(),
            clock: Clock::new(now),
            has_new_status: false,
            announced_version: 0,
        }
    }

    pub fn term(&self) -> u64 {
        self.term
    }

    pub fn get_deadline(&self) -> Instant {
        self.subscriptions.get_deadline().unwrap_or(Instant::MAX).min(self.clock.get_next_tick())
    }

    pub fn queued_bytes(&self) -> usize {
        self.builder.queued_bytes()
    }

    pub fn handle_input(
        &mut self,
        context: &mut Context,
        ledger: &Ledger,
        reader: &Reader,
        from: Address,
        input: LeaderInput,
    ) {
        match input {
            LeaderInput::Heartbeat { node, registry_version, .. }
                if self.lane == LaneId::CONTROL =>
            {
                self.control.handle_heartbeat(self.clock.uptime(), node, registry_version);
            }
            LeaderInput::Heartbeat { node, epochs, .. } => {
                self.grants.handle_heartbeat(self.clock.uptime(), &ledger.state, node, &epochs)
            }
            LeaderInput::GrantRequest { scheduler, nonce, shards } => {
                if self.grants.accept_request(self.clock.uptime(), scheduler, &shards) {
                    // If the queue is full, the offer expires and is repeated.
                    _ = self.builder.push(from.peer, Pending::Grant { scheduler, nonce, shards });
                }
            }
            LeaderInput::RequestPage { grant, shard, end } => {
                send_page(context, ledger, from, grant, shard, end)
            }
            LeaderInput::Propose(proposal) => {
                self.handle_proposal(context, ledger, reader, proposal)
            }
            LeaderInput::Subscribe { unit, shards, after_height } => {
                self.subscriptions.renew_subscription(context, reader, unit, shards, after_height)
            }
            LeaderInput::WatchBlocks(heights) => {
                self.watchers.add_watch(context, reader, from, heights)
            }
            LeaderInput::EscalateMessages(messages) => {
                let (registry, now) = (&context.registry, self.clock.uptime());
                self.escalations.add_client_messages(
                    registry,
                    &ledger.state,
                    now,
                    from.peer,
                    messages,
                )
            }
            LeaderInput::EscalateDeliveries(attested, message_ids) => {
                self.escalations.add_deliveries(self.clock.uptime(), &attested, &message_ids)
            }
            LeaderInput::UnitReport(unit, report) => self.control.handle_unit_report(
                &context.registry,
                self.clock.uptime(),
                unit,
                report,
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

    pub fn handle_disconnect(&mut self, ledger: &Ledger, node: NodeId) {
        self.grants.handle_disconnect(self.clock.uptime(), &ledger.state, node);
        self.subscriptions.remove_subscription(node);
        self.premises.handle_disconnect(node);
    }

    pub fn handle_notice(
        &mut self,
        context: &mut Context,
        replica: NodeId,
        lane: LaneId,
        notice: LaneNotice,
    ) {
        self.premises.handle_notice(context, replica, lane, notice);
    }

    /// Queues the proposals whose premises are true, and refuses those with a false one.
    pub fn release_proposals(&mut self, context: &mut Context, ledger: &Ledger) {
        for decision in self.premises.take_decided(context, ledger) {
            match decision {
                // A scheduler that exceeds its window loses the proposal and resends it.
                Ok(proposal) => {
                    let scheduler = Peer::Node(proposal.header.scheduler);
                    _ = self
                        .builder
                        .push(scheduler, Pending::Record(Record::Proposal(proposal), None));
                }
                Err((header, error)) => self.refuse_proposal(context, header, error),
            }
        }
    }

    pub fn send_tentative_block(&mut self, context: &mut Context, block: &HashedBlock) {
        self.subscriptions.send_tentative_block(context, block);
    }

    pub fn send_due_feeds(&mut self, context: &mut Context, reader: &Reader) {
        self.subscriptions.send_due_feeds(context, reader);
    }

    pub fn queue_append(
        &mut self,
        context: &mut Context,
        caller: Caller,
        append: Append,
    ) -> Result<()> {
        let pending = match append {
            Append::Cursor(cursor) => {
                Pending::Record(Record::Cursor(cursor), Some((caller, Response::Done.into())))
            }
            Append::Registry(change, blob) => {
                Pending::Registry { change, blob, caller: Some(caller) }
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
    pub fn refuse_queued(self, context: &mut Context) {
        self.builder.refuse_queued(context);
    }

    /// Whether a block is due. The control lane builds on committed state only, one block at a time.
    pub fn has_queued_records(&self, ledger: &Ledger) -> bool {
        !self.builder.is_empty() && (self.lane != LaneId::CONTROL || ledger.tail().len() == 0)
    }

    /// Fills the empty `block` from the queue and applies it to `ledger`; `None` if nothing is admissible.
    pub fn build_block(
        &mut self,
        context: &mut Context,
        ledger: &mut Ledger,
        block: Block,
    ) -> Option<(Arc<HashedBlock>, Responses)> {
        let (block, responses) = self.builder.build_block(context, ledger, block, |header| {
            self.grants.handle_refusal(self.clock.uptime(), header.grant, header.scheduler)
        })?;
        self.clock.add_block(context.now, block.height());
        for record in &block.records {
            if let Record::Grant(grant) = record {
                self.grants.begin_grant(self.clock.uptime(), grant);
                self.has_new_status = true;
            }
        }
        Some((block, responses))
    }

    /// Sends the feeds, receipts, grants and registry updates of newly certified `blocks`.
    pub fn announce_blocks(
        &mut self,
        context: &mut Context,
        ledger: &Ledger,
        reader: &Reader,
        blocks: &[Arc<HashedBlock>],
    ) {
        self.watchers.send_hashes(context, reader);
        self.subscriptions.record_certified(context.now, blocks);
        self.subscriptions.send_due_feeds(context, reader);
        for block in blocks {
            for (record_index, record) in (0..=u16::MAX).zip(&block.records) {
                let result = match record {
                    Record::Proposal(proposal) => {
                        send_receipt(context, reader, block, record_index, proposal)
                    }
                    Record::Grant(grant) => {
                        send_grant(context, ledger, reader, self.term, block, record_index, grant)
                    }
                    _ => Ok(()),
                };
                if let Err(error) = result {
                    tracing::warn!(lane = %self.lane, %error, "a certified record cannot be announced");
                }
            }
        }
        self.control.announce_registry(context, self.clock.uptime(), ledger, reader);
    }

    pub fn run_timers(
        &mut self,
        context: &mut Context,
        ledger: &Ledger,
        penalties: &mut Penalties,
        block_time: Timestamp,
    ) {
        if context.registry.version() > self.announced_version {
            (self.announced_version, self.has_new_status) = (context.registry.version(), true);
            self.builder.announce_registry_version(context.now, self.announced_version);
        }
        if context.now < self.clock.get_next_tick() {
            return;
        }
        let elapsed = self.clock.advance_to(context.now, ledger.committed().height);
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
        for scheduler in self.escalations.find_negligent_schedulers(
            context,
            ledger,
            block_time,
            self.clock.uptime(),
            elapsed,
        ) {
            context.count("storage_schedulers_replaced_by_escalation", 1);
            penalties.add_fault(context.now, scheduler);
            self.grants.revoke_grants(self.clock.uptime(), &ledger.state, scheduler);
        }
        penalties.announce_penalties(context, self.lane);
        self.grants.send_offers(context, self.clock.uptime(), &ledger.state, penalties);
    }

    /// Returns the nodes to which a changed status is due.
    pub fn take_status_listeners(&mut self) -> Vec<NodeId> {
        match std::mem::take(&mut self.has_new_status) {
            true => self
                .subscriptions
                .units()
                .chain(self.grants.list_live_schedulers(self.clock.uptime()))
                .collect(),
            false => Vec::new(),
        }
    }

    fn refuse_proposal(&mut self, context: &mut Context, header: ProposalHeader, error: Error) {
        let ProposalHeader { scheduler, grant, sequence, .. } = header;
        self.grants.end_grant(grant);
        context.send(
            Address::for_node(scheduler, self.lane),
            Packet::Refused { grant, sequence, error },
        );
    }

    /// Accepts a new proposal, or repeats the receipt of a certified one.
    fn handle_proposal(
        &mut self,
        context: &mut Context,
        ledger: &Ledger,
        reader: &Reader,
        proposal: Proposal,
    ) {
        let header = proposal.header;
        let active = ledger.state.grants().get(&header.grant);
        if active.is_some_and(|active| active.grant.scheduler != header.scheduler) {
            // A refusal would let this scheduler end another's grant.
            return;
        }
        if active.is_some_and(|active| header.sequence < active.next_sequence)
            && !ledger.is_proposal_in_tail(header.grant, header.sequence)
        {
            return repeat_receipt(context, ledger, reader, &proposal);
        }
        self.grants.confirm_grant(self.clock.uptime(), header.grant);
        self.escalations.record_attesters(&proposal);
        // A proposal in the tail gets its receipt at certification.
        if active.is_none_or(|active| header.sequence >= active.next_sequence) {
            self.premises.hold_proposal(context.now, proposal);
        }
    }
}
