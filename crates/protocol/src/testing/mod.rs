//! An in-memory network with known keys, for tests. It signs whatever it is given.

mod signatures;

use std::{collections::BTreeMap, ops::RangeInclusive, sync::Arc};

use crate::{
    GenerationNumber,
    admission::{ShardState, check_module},
    merkle::{NodeSource, Tree},
    *,
};

/// The initial time of a [`TestNetwork`].
pub const START_TIME: Timestamp = 1_800_000_000 * SECOND;

/// Returns a key that is fixed by `name`. Nodes use their own name; the administrator, `administrator`.
pub fn derive_key(name: &str) -> SecretKey {
    SecretKey::from_seed(hash_object(name.as_bytes()).0)
}

/// Returns a genesis whose nodes are named `scheduler-0`, `compute-0`, `storage-0` and so on.
pub fn build_genesis(
    parameters: Parameters,
    scheduler_count: usize,
    compute_count: usize,
    storage_count: usize,
) -> Genesis {
    let counts = [
        (NodeRole::Scheduler, scheduler_count),
        (NodeRole::Compute, compute_count),
        (NodeRole::Storage, storage_count),
    ];
    let nodes = counts
        .into_iter()
        .flat_map(|(role, count)| (0..count).map(move |index| build_descriptor(role, index)));
    let administrator = derive_key("administrator").public_key();
    Genesis::new(administrator, parameters, nodes.collect())
}

pub fn build_descriptor(role: NodeRole, index: usize) -> NodeDescriptor {
    let name = format!("{role}-{index}");
    let (address, http_url) = (format!("{name}.test:7400"), format!("http://{name}.test:7401"));
    NodeDescriptor { role, public_key: derive_key(&name).public_key(), name, address, http_url }
}

pub fn build_identity(registry: &Registry, node_id: NodeId) -> Identity {
    let secret_key = derive_key(&registry.nodes()[usize::from(node_id.0)].name);
    Identity::new(registry, node_id, secret_key)
}

/// Returns the flags that a scheduler gave `message` before version 6.
pub fn build_version_5_flags(
    message: &Message,
    is_module_missing: bool,
    is_paused: bool,
) -> EntryFlags {
    let is_upgrade = message.body().is_some_and(Body::is_upgrade);
    let is_checked = is_upgrade && message.source().is_some();
    let flags = [is_module_missing, is_paused, is_upgrade, is_checked, true, true];
    let bits = flags.into_iter().rfold(0, |bits, is_set| bits << 1 | u8::from(is_set));
    crate::decode(&[bits]).expect("an entry may have each of these flags")
}

/// Builds certified lanes without running nodes.
#[derive(Clone)]
pub struct TestNetwork {
    pub registry: Registry,
    /// The timestamp of new entries and blocks.
    pub time: Timestamp,
    /// The term of new blocks in data lanes.
    pub generation: GenerationNumber,
    /// Whether new entries have version 5, as in an earlier release.
    pub is_version_5: bool,
    pub lanes: BTreeMap<LaneId, Vec<Arc<HashedBlock>>>,
    heads: ShardState,
    /// The header of the next proposal in each lane.
    next_headers: BTreeMap<LaneId, ProposalHeader>,
    next_nonce: u64,
}

impl TestNetwork {
    /// Returns a network of 4 schedulers, 5 compute units and 5 storage nodes.
    pub fn new(parameters: Parameters) -> Self {
        Self::from_genesis(build_genesis(parameters, 4, 5, 5))
    }

    /// Returns the network of `genesis`, whose nodes have the keys that [`derive_key`] gives.
    pub fn from_genesis(genesis: Genesis) -> Self {
        let registry = Registry::new(genesis).expect("valid genesis");
        let heads = ShardState::new(registry.network_id());
        Self {
            registry,
            time: START_TIME,
            generation: GenerationNumber(1),
            is_version_5: false,
            lanes: BTreeMap::new(),
            heads,
            next_headers: BTreeMap::new(),
            next_nonce: 0,
        }
    }

    pub fn get_identity(&self, node_id: NodeId) -> Identity {
        build_identity(&self.registry, node_id)
    }

    pub fn sign_message(
        &mut self,
        key: &SecretKey,
        target: ProcessId,
        payload: &[u8],
    ) -> ClientMessage {
        self.sign_body(key, target, Body::from_payload(payload.to_vec()))
    }

    pub fn sign_spawn(
        &mut self,
        key: &SecretKey,
        shard: ShardId,
        module: Hash,
        payload: &[u8],
    ) -> ClientMessage {
        let spawn = Spawn::new(module, key.public_key());
        let creator = Creator::Key { key: key.public_key(), nonce: self.next_nonce };
        let target = spawn.derive_process_id(shard, creator, payload);
        self.sign_body(key, target, Body::from_spawn(spawn, payload.to_vec()))
    }

    fn sign_body(&mut self, key: &SecretKey, target: ProcessId, body: Body) -> ClientMessage {
        self.next_nonce += 1;
        let expires_at = self.time + limits::DEFAULT_TTL;
        ClientMessage::sign(
            self.registry.network_id(),
            key,
            target,
            self.next_nonce - 1,
            expires_at,
            body,
        )
    }

    /// Records `change`, and `blob` if there is one, in the control lane.
    pub fn change_registry(
        &mut self,
        change: RegistryChange,
        blob: Option<Bytes>,
    ) -> RegistryUpdate {
        let (base_version, record) = (self.registry.version(), self.registry.build_record(change));
        self.registry = self.registry.apply_record(&record).expect("valid change");
        let records = [Record::Registry(record.clone())].into_iter().chain(blob.map(Record::Blob));
        let proof = self.append_block(LaneId::CONTROL, records.collect());
        RegistryUpdate { base_version, records: vec![record], proof }
    }

    /// Applies `action` with the key named `signer`, unless the registry refuses it.
    pub fn change_policy(&mut self, signer: &str, action: policy::PolicyAction) -> Result<()> {
        let (key, registry) = (derive_key(signer), &self.registry);
        let sequence = registry.policy().get_next_sequence(&key.public_key());
        let command = policy::PolicyCommand::sign(registry.history_id(), &key, sequence, action);
        let change = RegistryChange::Policy(command);
        registry.apply_record(&registry.build_record(change.clone()))?;
        self.change_registry(change, None);
        Ok(())
    }

    /// Records a recovery. Each lane's next block starts a term of `epoch`, and a new grant.
    pub fn record_recovery(&mut self, epoch: RecoveryEpoch) -> RegistryUpdate {
        self.next_headers.clear();
        self.generation = get_first_term(epoch).next().to_generation();
        let recovery = Recovery { epoch, missing_modules: Vec::new() };
        self.change_registry(RegistryChange::Recovery(recovery), None)
    }

    pub fn upload_module(&mut self, module: &[u8]) -> Hash {
        let hash = hash_object(module);
        self.change_registry(RegistryChange::Module(hash), Some(module.to_vec().into()));
        hash
    }

    /// Grants every shard of `lane` to `scheduler`, which signs the following proposals.
    pub fn grant_lane(&mut self, lane: LaneId, scheduler: NodeId) -> CertifiedGrant {
        let shards = self.registry.parameters().get_shards(lane).collect();
        let grant = Grant { lane, epoch: self.get_height(lane) + 1, scheduler, nonce: 0, shards };
        self.next_headers.insert(lane, ProposalHeader::for_grant(&grant, 0));
        CertifiedGrant { proof: self.append_block(lane, vec![Record::Grant(grant.clone())]), grant }
    }

    /// Binds `message` to its target's next slot, without checking it.
    pub fn build_entry(&mut self, message: Message) -> HashedEntry {
        self.build_marked_entry(message, false, false)
    }

    /// Like [`Self::build_entry`], for a process that is paused.
    pub fn build_paused_entry(&mut self, message: Message) -> HashedEntry {
        self.build_marked_entry(message, false, true)
    }

    /// Schedules `message` as a correction, without checking it.
    pub fn append_correction(&mut self, message: Message) -> HashedEntry {
        let entry = self.build_marked_entry(message, true, false);
        let proposal = self.build_proposal(vec![entry.clone()]);
        self.append_proposal(proposal);
        entry
    }

    fn build_marked_entry(
        &mut self,
        message: Message,
        is_correction: bool,
        is_paused: bool,
    ) -> HashedEntry {
        let head = self.heads.get_head(message.target()).expect("every row is resident");
        let is_module_missing =
            check_module(&self.registry, self.registry.version(), &message).unwrap_or(false);
        let flags = match self.is_version_5 {
            true => build_version_5_flags(&message, is_module_missing, is_paused),
            false => {
                (self.registry.get_entry_flags(message.target().shard(), self.registry.version()))
                    .with_flag(EntryFlags::MODULE_MISSING, is_module_missing)
                    .with_flag(EntryFlags::PAUSED, is_paused)
                    .with_correction(is_correction)
                    .with_message_marks(&message)
            }
        };
        let entry = HashedEntry::new(Entry {
            previous: head.log_hash,
            slot: head.slot + 1,
            timestamp: self.time,
            flags,
            message,
        });
        self.heads.append_entry(&entry, head);
        entry
    }

    /// Attests and signs `entries`, which share a lane. The first call for a lane grants it.
    pub fn build_proposal(&mut self, entries: Vec<HashedEntry>) -> Proposal {
        let lane = self.registry.get_lane(entries[0].process().shard());
        if !self.next_headers.contains_key(&lane) {
            self.grant_lane(lane, NodeId(0));
        }
        let mut attested = BTreeMap::<NodeId, (Vec<u16>, Vec<Hash>)>::new();
        for (index, entry) in (0..).zip(&entries) {
            let Some(source) = entry.message.source() else { continue };
            for member in &self.registry.get_committee(source.shard())
                [..self.registry.get_threshold(source.shard())]
            {
                attested
                    .entry(*member)
                    .or_default()
                    .extend([(index, Hash::from(entry.message_id()))]);
            }
        }
        let evidence = attested.into_iter().map(|(member, (indexes, leaves))| {
            Attested::sign_leaves(&self.get_identity(member), indexes, &leaves)
        });
        let evidence = evidence.collect();
        let header = ProposalHeader {
            registry_version: self.registry.version(),
            ..self.next_headers[&lane]
        };
        let proposal =
            Proposal::sign(&self.get_identity(header.scheduler), header, entries, evidence).0;
        self.next_headers.insert(lane, header.derive_successor(&proposal.compute_record_hash()));
        proposal
    }

    /// Appends `proposal` in a block of its own and returns the assignment of all its entries.
    pub fn append_proposal(&mut self, proposal: Proposal) -> Assignment {
        let lane = self.registry.get_lane(proposal.entries[0].process().shard());
        let indexes: Vec<_> = (0..proposal.entries.len() as u16).collect();
        let slice = proposal.build_slice(
            &proposal.build_tree(),
            proposal.compute_evidence_hash(),
            &indexes,
        );
        Assignment { slice, proof: self.append_block(lane, vec![Record::Proposal(proposal)]) }
    }

    /// Schedules `messages`, whose targets share a lane, in one proposal.
    pub fn append_messages(&mut self, messages: Vec<Message>) -> Assignment {
        let entries = messages.into_iter().map(|message| self.build_entry(message)).collect();
        let proposal = self.build_proposal(entries);
        self.append_proposal(proposal)
    }

    pub fn get_height(&self, lane: LaneId) -> Height {
        self.lanes.get(&lane).map_or(0, |blocks| blocks.len() as Height)
    }

    /// Appends a block and returns the proof of its first record.
    pub fn append_block(&mut self, lane: LaneId, records: Vec<Record>) -> RecordProof {
        let height = self.get_height(lane) + 1;
        let membership = self.registry.get_replica_sets(lane).len() as u32 - 1;
        let metadata = BlockMetadata {
            lane,
            height,
            term: if lane.0 < self.registry.parameters().lane_count {
                self.generation.to_term()
            } else {
                get_first_term(self.registry.recovery_epoch()).next()
            },
            time: self.time,
            registry_version: 0,
            membership,
        };
        let block = Arc::new(HashedBlock::new(Block { metadata, records }));
        self.lanes.entry(lane).or_default().push(block.clone());
        block.prove_record(0, self.prove_blocks(lane, height..=height))
    }

    /// Appends a `block` that a storage node has built. Later proposals use its grant, if it has one.
    pub fn adopt_block(&mut self, block: Arc<HashedBlock>) {
        let lane = block.metadata.lane;
        if let (Some(Record::Grant(grant)), Some(header)) =
            (block.records.last(), self.next_headers.get_mut(&lane))
        {
            (header.grant, header.sequence) = (grant.compute_hash(), 0);
        }
        self.lanes.entry(lane).or_default().push(block);
    }

    /// Proves `heights` under a certificate, with the smallest quorum, for the lane's last block.
    pub fn prove_blocks(&self, lane: LaneId, heights: RangeInclusive<Height>) -> LaneProof {
        let indexes: Vec<_> = heights.map(|height| height - 1).collect();
        let Ok(path) = self.build_lane_tree(lane).prove_leaves(self.get_height(lane), &indexes);
        LaneProof { path, certificate: self.certify_lane(lane).into() }
    }

    /// Appends a cut of every data lane. Proofs use it until their lane gets another block.
    pub fn append_cut(&mut self) {
        let lanes = self.registry.parameters().lanes();
        let heads: Vec<_> = lanes.map(|lane| self.get_lane_head(lane)).collect();
        let leader =
            LeaderInstance { node: self.registry.get_replicas(LaneId::CUTS)[0], incarnation: 1 };
        let generation =
            Generation { number: GenerationNumber::MIN, leaders: vec![leader; heads.len()] };
        self.append_block(
            LaneId::CUTS,
            Cut { heads, generation, validators: Default::default() }.to_records(),
        );
    }

    fn build_lane_tree(&self, lane: LaneId) -> Tree {
        Tree::new(self.lanes.get(&lane).into_iter().flatten().map(|block| block.hash()).collect())
    }

    fn get_lane_head(&self, lane: LaneId) -> LaneHead {
        LaneHead { lane, height: self.get_height(lane), root: self.build_lane_tree(lane).root() }
    }

    fn certify_lane(&self, lane: LaneId) -> LaneCertificate {
        let head = self.get_lane_head(lane);
        let mut cuts = self.lanes.get(&LaneId::CUTS).into_iter().flatten();
        if let Some(cut) = cuts.rfind(|cut| cut.records.contains(&Record::Head(head))) {
            let LaneProof { path, certificate } =
                self.prove_blocks(LaneId::CUTS, cut.height()..=cut.height());
            let cut = Some(CutPath { head, location: cut.locate_record(lane.0), path });
            return LaneCertificate { certificate: certificate.certificate.clone(), cut };
        }
        let blocks = &self.lanes[&lane];
        let BlockMetadata { term, height, membership, .. } = blocks[blocks.len() - 1].metadata;
        let vote = Vote { lane, term, height, root: head.root, membership };
        let replicas = &self.registry.get_replica_sets(lane)[membership as usize];
        let signers = replicas[..=replicas.len() / 2].iter();
        let signatures =
            signers.map(|id| (*id, self.get_identity(*id).sign(vote.compute_digest()))).collect();
        Arc::new(Certificate { vote, signatures }).into()
    }

    /// Returns the entries of `process` in `slots`, with provenance.
    pub fn read_log(&self, process: ProcessId, slots: RangeInclusive<Slot>) -> LogPage {
        let lane = self.registry.get_lane(process.shard());
        let blocks = self.lanes.get(&lane).map_or(&[][..], Vec::as_slice);
        let mut page = LogPage::new(self.heads.get_head(process).map_or(0, |head| head.slot));
        blocks.iter().for_each(|block| page.append_block(block, process, &slots));
        page.anchor = page.entries.last().and_then(|last| {
            let block =
                blocks.iter().rfind(|block| block.entries().any(|entry| **entry == *last))?;
            block.prove_entry(
                |entry| **entry == *last,
                self.prove_blocks(lane, block.height()..=block.height()),
            )
        });
        page
    }
}
