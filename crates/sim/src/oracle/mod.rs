//! The true history, rebuilt from certified blocks without the production admission rules.

mod commits;
mod false_messages;
mod feed_pages;
mod forgery;
mod origins;
mod packets;
mod premises;
mod process;
mod proposal_links;
mod refusals;
mod replays;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use veract_log_store::LaneLog;
use veract_protocol::{
    Attested, BlockId, CountedCheckpoint, Delivery, ExecutionResult, Grant, Hash, HashedBlock,
    HashedEntry, Height, LaneCertificate, LaneId, Message, MessageId, NodeId, ProcessId, Proposal,
    ProposalLink, Record, Registry, RegistryChange, ShardId, Slot, get_term_epoch,
    limits::MAX_TIMESTAMP_SKEW,
};
use veract_verifier::{Verifier, testing::MemorySource};
use veract_vm::Vm;

pub(crate) use self::refusals::CertifiedFacts;
use self::{false_messages::FalseMessages, forgery::Forgery, process::ProcessHistory};

#[derive(Default)]
struct LaneHistory {
    blocks: Vec<Arc<HashedBlock>>,
    /// The Merkle root after each block.
    roots: Vec<Hash>,
    certificate: Option<Arc<LaneCertificate>>,
}

pub struct Oracle {
    registry: Arc<Registry>,
    /// The last registry of each earlier history. No simulated recovery loses a certified block.
    earlier_registries: Vec<Arc<Registry>>,
    vm: Arc<Vm>,
    lanes: BTreeMap<LaneId, LaneHistory>,
    processes: BTreeMap<ProcessId, ProcessHistory>,
    grants: BTreeMap<Hash, Grant>,
    /// The last certified grant of each shard.
    shard_grants: BTreeMap<ShardId, Hash>,
    /// Every message that a client signed or that replay emitted.
    genuine_messages: BTreeSet<MessageId>,
    slots: BTreeMap<MessageId, Slot>,
    /// The emitted messages without a slot, by source, target shard and sequence.
    unscheduled: BTreeMap<(ProcessId, ShardId, u64), Delivery>,
    /// The log hash that production code signed, by grant, process and slot.
    signed_bindings: BTreeMap<(Hash, ProcessId, Slot), Hash>,
    /// The link to each proposal that production code signed, by grant and sequence.
    proposal_links: BTreeMap<(Hash, u64), ProposalLink>,
    /// The attestations whose premise is not certified.
    conditional_attestations: BTreeMap<BlockId, Vec<Attested<Message>>>,
    forgery: Option<Forgery>,
    false_messages: FalseMessages,
    /// The result batches that a test has injected in their signers' names.
    injected_results: Vec<Attested<ExecutionResult>>,
}

impl Oracle {
    pub(crate) fn new(registry: Arc<Registry>, vm: Arc<Vm>) -> Self {
        let (
            lanes,
            processes,
            grants,
            shard_grants,
            genuine_messages,
            slots,
            unscheduled,
            signed_bindings,
        ) = Default::default();
        Self {
            registry,
            earlier_registries: Vec::new(),
            vm,
            lanes,
            processes,
            grants,
            shard_grants,
            genuine_messages,
            slots,
            unscheduled,
            signed_bindings,
            proposal_links: BTreeMap::new(),
            conditional_attestations: BTreeMap::new(),
            forgery: None,
            false_messages: FalseMessages::default(),
            injected_results: Vec::new(),
        }
    }

    /// The latest certified registry.
    pub fn registry(&self) -> &Arc<Registry> {
        &self.registry
    }

    pub fn list_blocks(&self) -> impl DoubleEndedIterator<Item = &Arc<HashedBlock>> {
        self.lanes.values().flat_map(|lane| &lane.blocks)
    }

    /// Returns the certified blocks of `lane`.
    pub fn get_lane_blocks(&self, lane: LaneId) -> &[Arc<HashedBlock>] {
        self.lanes.get(&lane).map_or(&[], |history| &history.blocks)
    }

    pub fn list_processes(&self) -> Vec<ProcessId> {
        self.processes.keys().copied().collect()
    }

    pub fn count_slots(&self) -> u64 {
        self.slots.len() as u64
    }

    pub fn find_slot(&self, message_id: MessageId) -> Option<Slot> {
        self.slots.get(&message_id).copied()
    }

    pub fn get_last_slot(&self, process: ProcessId) -> Slot {
        self.processes.get(&process).map_or(0, |history| history.state.slot())
    }

    pub fn get_entry(&self, process: ProcessId, slot: Slot) -> Option<&HashedEntry> {
        Some(&self.processes.get(&process)?.get_slot(slot)?.entry)
    }

    /// Counts the certified grants that are not successors.
    pub fn count_requested_grants(&self) -> usize {
        self.grants.values().filter(|grant| grant.nonce & Grant::DERIVED_NONCE_BIT == 0).count()
    }

    /// Returns the last certified grant of `shard`.
    pub fn get_grant(&self, shard: ShardId) -> Option<&Grant> {
        self.grants.get(self.shard_grants.get(&shard)?)
    }

    /// Returns the output of a query on the latest state of `process`.
    pub fn query_process(&self, process: ProcessId, payload: &[u8]) -> Vec<u8> {
        let outcome = self.vm.query(&self.processes[&process].state, payload);
        outcome.expect("the host does not fail").output.into()
    }

    pub fn count_deferred_messages(&self, process: ProcessId) -> u64 {
        self.processes[&process].state.describe_code().deferred_count
    }

    /// Runs the production verifier over the certified blocks.
    pub fn run_verifier<T>(
        &self,
        run: impl FnOnce(&Verifier) -> veract_verifier::Result<T>,
    ) -> veract_verifier::Result<T> {
        let mut source = MemorySource::default();
        for (_, lane) in self.lanes.iter().filter(|(id, _)| **id != LaneId::CUTS) {
            lane.certificate
                .iter()
                .for_each(|certificate| source.add_lane(lane.blocks.clone(), certificate.clone()));
        }
        let mut verifier = Verifier::new(self.registry.genesis().clone(), &self.vm, &source)?;
        verifier.set_thread_count(1);
        run(&verifier)
    }

    /// Runs `verify` under each history, since a node may not have learned of a recovery yet.
    pub(crate) fn verify_in_any_history<T>(
        &self,
        verify: impl Fn(&Registry) -> veract_protocol::Result<T>,
    ) -> veract_protocol::Result<T> {
        verify(&self.registry).or_else(|error| {
            self.earlier_registries.iter().find_map(|registry| verify(registry).ok()).ok_or(error)
        })
    }

    /// Whether a lane has no certificate of the registry's history yet.
    pub(crate) fn is_recovering(&self) -> bool {
        let mut certificates = self.lanes.values().filter_map(|lane| lane.certificate.as_ref());
        certificates
            .any(|lane| get_term_epoch(lane.certificate.vote.term) < self.registry.recovery_epoch())
    }

    /// Records that a client signed this message.
    pub fn add_client_message(&mut self, message_id: MessageId) {
        self.genuine_messages.insert(message_id);
    }

    /// Records that a test injects `results`. Schedulers relay results unverified, so invalid ones
    /// may reach a client, which verifies them.
    pub fn add_injected_results(&mut self, results: &Attested<ExecutionResult>) {
        self.injected_results.push(results.clone());
    }

    pub(crate) fn describe_unscheduled_message(&self) -> Option<String> {
        let delivery = self.unscheduled.values().next().cloned().map(Message::Delivery);
        let find_timer = || {
            self.processes.values().find_map(|history| history.state.timer()).map(Message::Timer)
        };
        delivery.or_else(find_timer).map(|message| format!("P4: {message:?} has no slot"))
    }

    /// Requires that the reopened `log` of `node` holds the blocks up to its vote at `height`.
    pub(crate) fn check_durability(
        &self,
        node: NodeId,
        lane: LaneId,
        height: Height,
        log: &LaneLog,
    ) {
        let term = self.lanes[&lane].blocks[height as usize - 1].metadata.term;
        assert!(
            log.get_term(height) == Some(term),
            "P1: node {node} voted for block {height} of lane {lane} and lost it in a restart"
        );
    }

    fn add_block(&mut self, block: &HashedBlock) {
        for record in &block.records {
            match record {
                Record::Proposal(proposal) => {
                    self.check_scheduler_signature(proposal);
                    for entry in &proposal.entries {
                        let grant = self.shard_grants.get(&entry.process().shard());
                        assert!(
                            grant == Some(&proposal.header.grant),
                            "P1: certified under a replaced grant: {entry:?}"
                        );
                        self.add_entry(block, proposal, entry);
                    }
                }
                Record::Grant(grant) => {
                    let hash = grant.compute_hash();
                    self.shard_grants.extend(grant.shards.iter().map(|shard| (*shard, hash)));
                    self.grants.insert(hash, grant.clone());
                }
                Record::Checkpoint(counted) => self.add_checkpoint(counted),
                Record::Registry(record) => {
                    tracing::info!(?record.change, "certified a registry change");
                    if let RegistryChange::Recovery(_) | RegistryChange::Restore(_) = record.change
                    {
                        self.earlier_registries.push(self.registry.clone());
                    }
                    self.registry = self
                        .registry
                        .apply_record(record)
                        .expect("a certified record is valid")
                        .into();
                }
                Record::Cursor(_)
                | Record::Blob(_)
                | Record::Head(_)
                | Record::Generation(_)
                | Record::Validators(_)
                | Record::Archive(_) => {}
            }
        }
    }

    fn add_checkpoint(&mut self, counted: &CountedCheckpoint) {
        let checkpoint = counted.checkpoint;
        match self.forgery.as_mut().filter(|forgery| forgery.checkpoint == checkpoint) {
            Some(forgery) => forgery.counted = Some(counted.clone()),
            None => self
                .check_checkpoint(&checkpoint, counted.registry_version)
                .unwrap_or_else(|violation| panic!("{violation}; it counted")),
        }
        let history = self.processes.get_mut(&checkpoint.process).expect("its log hash is true");
        history.checkpoints.push(counted.clone());
    }

    fn add_entry(&mut self, block: &HashedBlock, proposal: &Proposal, entry: &HashedEntry) {
        let (message_id, process) = (entry.message_id(), entry.process());
        let is_genuine = self.genuine_messages.contains(&message_id);
        if !is_genuine {
            self.false_messages.add_entry(proposal, entry);
        }
        assert!(
            self.slots.insert(message_id, entry.slot).is_none(),
            "P4: scheduled twice: {entry:?}"
        );
        assert!(
            entry.timestamp.abs_diff(block.metadata.time) <= MAX_TIMESTAMP_SKEW
                && entry.timestamp >= entry.message.minimum_timestamp(),
            "P2: timestamp is invalid at block time {}: {entry:?}",
            block.metadata.time
        );
        if let Message::Delivery(Delivery { source, sequence, .. }) = entry.message
            && is_genuine
        {
            let position = (source, process.shard(), sequence);
            let mut earlier = self.unscheduled.range((source, process.shard(), 0)..position);
            let is_ordered = match entry.flags.is_correction() {
                true => self.false_messages.is_displaced(&position),
                false => earlier.all(|(other, _)| self.false_messages.is_displaced(other)),
            };
            assert!(is_ordered, "P4: out of channel order: {entry:?}");
            self.unscheduled.remove(&position);
        }
        let history = self
            .processes
            .entry(process)
            .or_insert_with(|| ProcessHistory::new(&self.registry, process));
        for (message_id, delivery) in history.append_entry(&self.vm, block.height(), entry) {
            self.genuine_messages.insert(message_id);
            self.unscheduled
                .insert((process, delivery.target.shard(), delivery.sequence), delivery);
        }
        self.genuine_messages
            .extend(history.state.timer().map(|timer| Message::Timer(timer).compute_id()));
    }
}
