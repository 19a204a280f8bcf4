//! Queues records and admits them to the next block.

use std::{collections::VecDeque, sync::Arc};

use veract_log_store::LaneLog;
use veract_packets::{Credit, Packet, Response};
use veract_protocol::{
    Block, Bytes, Error, Grant, HashedBlock, NodeId, NodeStatus, Proposal, ProposalHeader, Record,
    Registry, RegistryChange, RegistryVersion, Result, SECOND, ShardId,
    admission::{BlockUndo, LaneState, check_flags, is_unreadable_row},
    get_encoded_size,
    limits::{MAX_BATCH_ITEMS, MAX_PROPOSAL_BYTES, MAX_TIMESTAMP_SKEW, TARGET_BATCH_BYTES},
    policy::PolicyCommand,
    policy::RecordLimiter,
};
use veract_state_machine::{Address, FairQueue, Instant, Peer};

use super::{
    credits::Credits,
    recovery::{get_added_module, is_recovery_due, list_recovery_changes, list_surviving_uploads},
};
use crate::{
    Context,
    corrections::{build_index_error, check_corrections},
    state_machine::LaneStateMachine,
    step::Caller,
};

/// Time that schedulers have to adopt a registry version before the lane requires it.
const REGISTRY_NOTICE: u64 = 2 * SECOND;

/// How long a block waits for the proposals of busy schedulers. Of two that propose at every interval,
/// one follows the other within half of it.
const MAX_GATHER_TIME: u64 = Credit::FULL.proposal_interval * 7 / 12;
/// Of more schedulers, one is always late, and their proposals share blocks anyway.
const MAX_GATHERED_SCHEDULER_COUNT: usize = 2;

/// The responses that are due once a block is certified.
pub type Responses = Vec<(Caller, Response)>;

pub enum Pending {
    Record(Record, Option<(Caller, Box<Response>)>),
    /// Its epoch is the height of the block that takes it.
    Grant {
        scheduler: NodeId,
        nonce: u128,
        shards: Vec<ShardId>,
    },
    Registry {
        change: RegistryChange,
        blob: Option<Bytes>,
        caller: Option<Caller>,
    },
    Policy {
        command: PolicyCommand,
        confirmed_version: Option<RegistryVersion>,
        spawn_time: Option<veract_protocol::Timestamp>,
        caller: Caller,
    },
}

impl Pending {
    fn has_credit(&self, credits: &Credits) -> bool {
        match self {
            Self::Record(Record::Proposal(proposal), _) => {
                credits.has_capacity(proposal.header.grant)
            }
            _ => true,
        }
    }
}

pub struct BlockBuilder {
    pub credits: Credits,
    queue: FairQueue<Pending>,
    /// When the records in `queue` stop waiting for further proposals.
    gather_deadline: Option<Instant>,
    is_gathering: bool,
    /// Registry versions, each with the time from which blocks require it.
    announcements: VecDeque<(Instant, RegistryVersion)>,
    required_version: RegistryVersion,
    record_limiter: RecordLimiter,
}

impl Default for BlockBuilder {
    fn default() -> Self {
        Self {
            credits: Credits::default(),
            queue: FairQueue::new(2 * MAX_PROPOSAL_BYTES),
            gather_deadline: None,
            is_gathering: false,
            announcements: VecDeque::new(),
            required_version: 0,
            record_limiter: RecordLimiter::default(),
        }
    }
}

impl BlockBuilder {
    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    /// Decides whether the queued records wait for a busy scheduler's next proposal. A block costs
    /// dozens of packets and signatures, whatever its size (journal/decisions/proposal-gathering.md).
    pub fn update_gathering(&mut self, now: Instant) {
        let schedulers = self.credits.busy_schedulers();
        let is_missing =
            |scheduler: &NodeId| self.queue.get_head(&Peer::Node(*scheduler)).is_none();
        self.is_gathering = !self.queue.is_empty()
            && now < *self.gather_deadline.get_or_insert(now + MAX_GATHER_TIME)
            && schedulers.len() <= MAX_GATHERED_SCHEDULER_COUNT
            && schedulers.iter().any(is_missing);
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        self.gather_deadline.filter(|_| self.is_gathering)
    }

    /// Whether a queued record is within its sender's credit, and waits for no other.
    pub fn has_eligible_records(&self) -> bool {
        !self.is_gathering
            && self.queue.heads().any(|(_, pending)| pending.has_credit(&self.credits))
    }

    pub fn queued_bytes(&self) -> usize {
        self.queue.byte_count()
    }

    pub fn push(&mut self, peer: Peer, pending: Pending) -> Result<()> {
        let size = match &pending {
            Pending::Record(record, _) => get_encoded_size(record),
            Pending::Grant { shards, .. } => get_encoded_size(shards),
            Pending::Registry { change, blob, .. } => get_encoded_size(&(change, blob)),
            Pending::Policy { command, .. } => get_encoded_size(command),
        };
        self.queue.push(peer, size, pending)
    }

    pub fn announce_registry_version(&mut self, now: Instant, version: RegistryVersion) {
        self.update_required_version(now);
        self.announcements.push_back((now + REGISTRY_NOTICE, version));
    }

    pub fn refuse_queued(&mut self, context: &mut Context) {
        while let Some(pending) = self.queue.pop() {
            if let Pending::Record(_, Some((caller, _)))
            | Pending::Policy { caller, .. }
            | Pending::Registry { caller: Some(caller), .. } = pending
            {
                caller.send_response(context, Err(Error::NotLeader { leader: None }));
            }
        }
    }

    /// Moves admissible records to `block` and applies it to `state_machine`. Calls `handle_refusal` for
    /// each refused proposal, and with whether it was timely.
    pub fn build_block(
        &mut self,
        context: &mut Context,
        state_machine: &mut LaneStateMachine,
        mut block: Block,
        is_required: bool,
        mut handle_refusal: impl FnMut(ProposalHeader, bool),
    ) -> Option<(Arc<HashedBlock>, Responses)> {
        self.update_required_version(context.now);
        // A recovery has no notice, because earlier versions admit attestations of the lost log.
        block.metadata.registry_version = (self.required_version)
            .max(state_machine.state.metadata().registry_version)
            .max(context.registry.recovery_version());
        let recovery_changes = match is_recovery_due(state_machine, block.metadata.term) {
            true => list_recovery_changes(state_machine, &context.registry, block.metadata.term),
            false => Vec::new(),
        };
        let uploads = list_surviving_uploads(state_machine, &recovery_changes);
        let undo = state_machine
            .state
            .begin_block(block.metadata)
            .inspect_err(|error| context.halt(error))
            .ok()?;
        let registry = state_machine.registry_log.registry().clone();
        let mut draft = Draft {
            state: &mut state_machine.state,
            log: &state_machine.log,
            registry,
            record_limiter: &mut self.record_limiter,
            block,
            undo,
            responses: Vec::new(),
        };
        let initial_bytes = self.queue.byte_count();
        let is_recovery = !recovery_changes.is_empty();
        for change in recovery_changes {
            if let Err(error) = draft.add_recovery_change(change) {
                context.halt(format!("cannot record the recovery: {error}"));
                break;
            }
        }
        for upload in uploads.into_iter().take(MAX_BATCH_ITEMS - draft.block.records.len()) {
            if let Err(error) = draft.add_surviving_upload(upload) {
                tracing::warn!(%error, "a restored module is absent until its next upload");
            }
        }
        // A registry change takes up to two records.
        while !is_recovery
            && initial_bytes - self.queue.byte_count() < TARGET_BATCH_BYTES
            && draft.block.records.len() + 2 <= MAX_BATCH_ITEMS
            && let Some((_, pending)) =
                self.queue.pop_eligible(|_, pending| pending.has_credit(&self.credits))
        {
            draft.add_pending(context, pending, &mut handle_refusal);
        }
        self.gather_deadline.take_if(|_| self.queue.is_empty());
        let Draft { block, undo, responses, .. } = draft;
        if block.records.is_empty() && !is_required {
            state_machine.state.revert_block(&block, undo);
            // These answer changes that the committed registry already has.
            responses
                .into_iter()
                .for_each(|(caller, response)| caller.send_response(context, Ok(response)));
            return None;
        }
        let block = Arc::new(HashedBlock::new(block));
        self.credits.add_block(&block);
        state_machine.push_block(block.clone(), undo);
        Some((block, responses))
    }

    fn update_required_version(&mut self, now: Instant) {
        while let Some((_, version)) = self.announcements.pop_front_if(|(due, _)| *due <= now) {
            self.required_version = version;
        }
    }
}

/// A block under construction, whose records are applied to `state`.
struct Draft<'a> {
    state: &'a mut LaneState,
    /// It has the earlier blocks.
    log: &'a LaneLog,
    /// In the control lane, the registry after the records so far.
    registry: Arc<Registry>,
    record_limiter: &'a mut RecordLimiter,
    block: Block,
    undo: BlockUndo,
    responses: Responses,
}

impl Draft<'_> {
    fn add_pending(
        &mut self,
        context: &mut Context,
        pending: Pending,
        handle_refusal: &mut impl FnMut(ProposalHeader, bool),
    ) {
        let (lane, epoch) = (self.block.metadata.lane, self.block.metadata.height);
        match pending {
            Pending::Record(Record::Proposal(proposal), _) => {
                let (header, is_timely) =
                    (proposal.header, self.is_timely(&context.registry, &proposal));
                // A duplicate gets its receipt at certification, and the scheduler resends after a gap.
                if self
                    .state
                    .grants()
                    .get(&header.grant)
                    .is_none_or(|active| active.next_sequence == header.sequence)
                    && let Err(error) = self.add_proposal(&context.registry, proposal)
                {
                    // The proposal may be admissible, and its scheduler resends it.
                    if is_unreadable_row(&error) {
                        return tracing::warn!(%lane, %error, "a proposal cannot be checked");
                    }
                    context.count("storage_proposals_refused", 1);
                    handle_refusal(header, is_timely);
                    context.send(
                        Address::for_node(header.scheduler, lane),
                        Packet::Refused { grant: header.grant, sequence: header.sequence, error },
                    );
                }
            }
            Pending::Record(record, response) => {
                let result = self.add_record(record);
                if let Some((caller, response)) = response {
                    self.add_response(context, caller, result.map(|()| *response));
                }
            }
            Pending::Grant { scheduler, nonce, shards } => {
                if let Err(error) =
                    self.add_record(Record::Grant(Grant { lane, epoch, scheduler, nonce, shards }))
                {
                    tracing::error!(%lane, %error, "an offered grant is inadmissible");
                }
            }
            Pending::Policy { command, confirmed_version, spawn_time, caller } => {
                let policy = self.registry.policy();
                if !policy.has_command(&command)
                    && let Err(error) = policy.check_new_command(&command, confirmed_version)
                {
                    return caller.send_response(context, Err(error));
                }
                let age = spawn_time.map(|time| self.block.metadata.time.saturating_sub(time));
                let change = RegistryChange::Policy(command);
                let result = self.add_registry_change(context.now, change, None, age);
                let response = result.map(|()| Response::Registered(self.registry.version()));
                self.add_response(context, caller, response)
            }
            Pending::Registry { change, blob, caller } => {
                let result = self.add_registry_change(context.now, change, blob, None);
                if let Some(caller) = caller {
                    self.add_response(
                        context,
                        caller,
                        result.map(|()| Response::Registered(self.registry.version())),
                    );
                }
            }
        }
    }

    /// Whether the grant, registry version and timestamps of `proposal` are current. An honest one is then admissible.
    fn is_timely(&self, registry: &Registry, proposal: &Proposal) -> bool {
        is_from_holder(self.state, &proposal.header)
            && proposal.header.registry_version == registry.version()
            && proposal.header.registry_version >= self.block.metadata.registry_version
            && proposal.entries.iter().all(|entry| {
                entry.timestamp.abs_diff(self.block.metadata.time) <= MAX_TIMESTAMP_SKEW / 2
            })
    }

    fn add_proposal(&mut self, registry: &Registry, proposal: Proposal) -> Result<()> {
        check_flags(registry, &proposal, |process| {
            let shard = self.state.get_shard(process.shard());
            shard.map_or(Ok(None), |shard| shard.get_head(process).map(|head| head.owner))
        })?;
        let earlier = self.block.proposals().flat_map(|(_, earlier)| &earlier.entries);
        if !check_corrections(self.log, earlier.chain(&proposal.entries), proposal.entries.iter())?
        {
            return Err(build_index_error());
        }
        self.add_record(Record::Proposal(proposal))
    }

    fn add_record(&mut self, record: Record) -> Result<()> {
        self.state.admit_record(&record, &mut self.undo)?;
        self.block.records.push(record);
        Ok(())
    }

    fn add_response(&mut self, context: &mut Context, caller: Caller, response: Result<Response>) {
        caller.report_error(
            context,
            response.map(|response| self.responses.push((caller, response))),
        );
    }

    fn add_recovery_change(&mut self, change: RegistryChange) -> Result<()> {
        let record = self.registry.build_record(change);
        self.registry = Arc::new(self.registry.apply_record(&record)?);
        self.add_record(Record::Registry(record))
    }

    /// Records `upload` again, for the administrator if the policy no longer admits it.
    fn add_surviving_upload(&mut self, upload: RegistryChange) -> Result<()> {
        let module = get_added_module(&upload).expect("the change is an upload");
        self.add_recovery_change(upload).or_else(|_| {
            let administrator = self.registry.administrator();
            self.add_recovery_change(RegistryChange::OwnedModule(module, administrator))
        })
    }

    fn add_registry_change(
        &mut self,
        now: Instant,
        change: RegistryChange,
        blob: Option<Bytes>,
        process_age: Option<u64>,
    ) -> Result<()> {
        if is_recorded(&self.registry, &change) {
            return Ok(());
        }
        let record = self.registry.build_record(change);
        let registry = self.registry.apply_record(&record)?;
        self.record_limiter.admit_change(&self.registry, now, &record.change, process_age)?;
        self.registry = Arc::new(registry);
        blob.map(Record::Blob)
            .into_iter()
            .chain([Record::Registry(record)])
            .try_for_each(|record| self.add_record(record))
    }
}

pub fn is_from_holder(state: &LaneState, header: &ProposalHeader) -> bool {
    state
        .grants()
        .get(&header.grant)
        .is_some_and(|active| active.grant.scheduler == header.scheduler)
}

/// Whether `registry` already has the effect of `change`, so that repeating a request is harmless.
fn is_recorded(registry: &Registry, change: &RegistryChange) -> bool {
    let have_status = |ids: &[NodeId], status| {
        ids.iter().all(|id| registry.get_node(*id).is_ok_and(|node| node.status == status))
    };
    match change {
        RegistryChange::Membership(_)
        | RegistryChange::Recovery(_)
        | RegistryChange::Restore(_) => false,
        RegistryChange::Module(hash) | RegistryChange::OwnedModule(hash, _) => {
            registry.has_module(*hash)
        }
        RegistryChange::Policy(command) => registry.policy().has_command(command),
        RegistryChange::Usage(owner, usage) => registry.policy().has_usage(owner, *usage),
        RegistryChange::Liveness { suspended, resumed } => {
            have_status(suspended, NodeStatus::Suspended)
                && have_status(resumed, NodeStatus::Active)
        }
        RegistryChange::LostRevocations(change) => registry.has_lost_revocations(change),
        RegistryChange::Conviction(conviction) => registry.has_conviction(conviction),
    }
}
