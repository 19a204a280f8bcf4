//! A network in memory that executes `relay.wat` processes and records their checkpoints.

use std::collections::{BTreeMap, VecDeque};

use veract_protocol::{
    testing::{TestNetwork, derive_key},
    *,
};
use veract_verifier::{
    AuditOptions, AuditReport, DEFAULT_MAX_FUEL, DataSource, FraudProof, FraudVerdict, Proof,
    Verdict, Verifier, testing::MemorySource, verify_file,
};
use veract_vm::{Process, Vm};

pub const CHECKPOINT_SLOTS: u64 = 10;

pub struct Network {
    pub chain: TestNetwork,
    pub vm: Vm,
    pub key: SecretKey,
    module: Hash,
    /// The state of each process after every slot, from slot 0.
    pub states: BTreeMap<ProcessId, Vec<Process>>,
    pub results: BTreeMap<(ProcessId, Slot), ExecutionResult>,
    pub outbox: VecDeque<Delivery>,
    pub objects: BTreeMap<Hash, Bytes>,
    pub checkpoints: BTreeMap<(ProcessId, Slot), CountedCheckpoint>,
    pub records_checkpoints: bool,
}

impl Network {
    pub fn new() -> Self {
        Self::with_replication_factor(None)
    }

    pub fn with_replication_factor(replication_factor: Option<u16>) -> Self {
        let parameters = Parameters {
            replication_factor,
            lane_count: 4,
            shard_count: 20,
            checkpoint_slots: CHECKPOINT_SLOTS,
            checkpoint_fuel: 1_000_000,
            ..Parameters::default()
        };
        let (mut chain, vm) = (TestNetwork::new(parameters), Vm::new(&parameters).unwrap());
        let module = wat::parse_str(include_str!("relay.wat")).unwrap();
        vm.load_module(&module).unwrap();
        let (module, key) = (chain.upload_module(&module), derive_key("client"));
        let (states, results, outbox, objects, checkpoints) = Default::default();
        Self {
            chain,
            vm,
            key,
            module,
            states,
            results,
            outbox,
            objects,
            checkpoints,
            records_checkpoints: true,
        }
    }

    /// Returns a network with one process whose log has `slot_count` slots, some of which trap.
    pub fn with_log(slot_count: u64) -> (Self, ProcessId) {
        let mut network = Self::new();
        let process = network.spawn_process(0);
        network.extend_log(process, slot_count);
        (network, process)
    }

    pub fn registry(&self) -> &Registry {
        &self.chain.registry
    }

    pub fn get_committee(&self, process: ProcessId) -> [NodeId; 3] {
        self.registry().get_committee(process.shard()).try_into().unwrap()
    }

    pub fn get_state(&self, process: ProcessId, slot: Slot) -> &Process {
        &self.states[&process][slot as usize]
    }

    pub fn spawn_process(&mut self, shard: u16) -> ProcessId {
        let message = self.chain.sign_spawn(&self.key, ShardId(shard), self.module, b"");
        self.schedule_message(message.into()).process()
    }

    pub fn sign_message(&mut self, process: ProcessId, payload: &[u8]) -> Message {
        self.chain.sign_message(&self.key, process, payload).into()
    }

    pub fn send_message(&mut self, process: ProcessId, payload: &[u8]) -> HashedEntry {
        let message = self.sign_message(process, payload);
        self.schedule_message(message)
    }

    pub fn extend_log(&mut self, process: ProcessId, last_slot: Slot) {
        for slot in self.states[&process].len()..=last_slot as usize {
            self.send_message(process, &b"payload"[..slot % 7]);
        }
    }

    /// Certifies and executes `message`, and queues its outbox.
    pub fn schedule_message(&mut self, message: Message) -> HashedEntry {
        self.chain.time += MILLISECOND;
        let entry = self.chain.append_messages(vec![message]).entries().next().unwrap().clone();
        self.execute_entry(entry)
    }

    pub fn execute_entry(&mut self, entry: HashedEntry) -> HashedEntry {
        let empty_state = Process::new(
            self.registry().network_id(),
            self.registry().parameters().shard_count,
            entry.process(),
        );
        let states = self.states.entry(entry.process()).or_insert(vec![empty_state]);
        let mut state = states.last().unwrap().fork();
        let applied = self.vm.apply(&mut state, &entry).unwrap();
        states.push(state.fork());
        self.outbox.extend(applied.deliveries.into_iter().map(|(_, delivery)| delivery));
        self.results.insert((entry.process(), entry.slot), applied.result);
        if applied.is_checkpoint_slot && self.records_checkpoints {
            self.record_checkpoint(&state);
        }
        entry
    }

    pub fn deliver_all(&mut self) {
        while let Some(delivery) = self.outbox.pop_front() {
            self.schedule_message(Message::Delivery(delivery));
        }
    }

    /// Returns the last recorded checkpoint before the slot of `state`.
    pub fn get_parent(&self, state: &Process) -> Option<Parent> {
        let (_, counted) =
            self.checkpoints.range((state.id(), 0)..(state.id(), state.slot())).next_back()?;
        Some(Parent { slot: counted.checkpoint.slot, state_root: counted.checkpoint.state_root })
    }

    pub fn sign_checkpoint(&self, state: &Process, signers: &[NodeId]) -> CountedCheckpoint {
        let (process, slot, log_hash) = (state.id(), state.slot(), state.log_hash());
        let checkpoint = Checkpoint {
            process,
            slot,
            log_hash,
            state_root: state.get_state_root(),
            parent: self.get_parent(state),
        };
        let signatures = signers.iter().map(|id| {
            (*id, self.chain.get_identity(*id).sign_in_history(checkpoint.compute_digest()))
        });
        CountedCheckpoint {
            checkpoint,
            registry_version: self.registry().version(),
            signatures: signatures.collect(),
        }
    }

    /// Records `state`, true or not, under the signatures of the first two committee members.
    pub fn record_checkpoint(&mut self, state: &Process) {
        let counted = self.sign_checkpoint(state, &self.get_committee(state.id())[..2]);
        self.objects.extend(state.export_objects(None));
        self.chain.append_block(
            self.registry().get_lane(state.id().shard()),
            vec![Record::Checkpoint(counted.clone())],
        );
        self.checkpoints.insert((state.id(), state.slot()), counted);
    }

    /// Returns the true state at `slot` with its last stored byte of memory changed.
    pub fn build_false_state(&self, process: ProcessId, slot: Slot) -> Process {
        let mut objects: Vec<_> = self
            .get_state(process, slot)
            .export_objects(None)
            .map(|(_, bytes)| bytes.to_vec())
            .collect();
        // The last three objects are a leaf, its group and the root. A group ends with its last leaf's hash.
        let [.., leaf, group, root] = objects.as_mut_slice() else {
            panic!("the state has no memory")
        };
        let offset = root.windows(32).position(|window| window == hash_object(group).0).unwrap();
        *leaf.last_mut().unwrap() ^= 1;
        *group.last_chunk_mut().unwrap() = hash_object(leaf).0;
        root[offset..][..32].copy_from_slice(&hash_object(group).0);
        let state_root = hash_object(root);
        veract_vm::restore_process(state_root, |hash| {
            objects.iter().find(|bytes| hash_object(bytes) == hash)
        })
        .unwrap()
    }

    /// Returns the states, up to the last slot, of a unit whose memory is wrong from `slot` on.
    pub fn build_false_history(&self, process: ProcessId, slot: Slot) -> Vec<Process> {
        let mut states = vec![self.build_false_state(process, slot)];
        for entry in self.chain.read_log(process, slot + 1..=Slot::MAX).entries {
            let mut state = states.last().unwrap().fork();
            self.vm.apply(&mut state, &HashedEntry::new(entry)).unwrap();
            states.push(state);
        }
        states
    }

    /// Returns a log of `slot_count` slots whose checkpoints are false from `wrong_slot` on.
    pub fn with_false_checkpoints(slot_count: u64, wrong_slot: Slot) -> (Self, ProcessId) {
        let (mut network, process) = Self::with_log(wrong_slot - 1);
        network.records_checkpoints = false;
        network.extend_log(process, slot_count);
        for state in network.build_false_history(process, wrong_slot) {
            if state.slot() % CHECKPOINT_SLOTS == 0 {
                network.record_checkpoint(&state);
            }
        }
        (network, process)
    }

    pub fn build_answer(&self, state: &Process) -> StateAnswer {
        let (parent, value) = (self.get_parent(state), StateValue::Root(state.get_state_root()));
        StateAnswer {
            process: state.id(),
            slot: state.slot(),
            log_hash: state.log_hash(),
            parent,
            value,
        }
    }

    pub fn sign_statement<T: Statement>(&self, unit: NodeId, statement: T) -> Signed<T> {
        Signed::new(&self.chain.get_identity(unit), statement)
    }

    /// Signs `entry` under `header` without certifying it.
    pub fn sign_proposal(&self, header: ProposalHeader, entry: Entry) -> (Proposal, ProposalSlice) {
        let identity = self.chain.get_identity(header.scheduler);
        let (proposal, tree) =
            Proposal::sign(&identity, header, vec![HashedEntry::new(entry)], Vec::new());
        let slice = proposal.build_slice(&tree, proposal.compute_evidence_hash(), &[0]);
        (proposal, slice)
    }

    pub fn build_source(&self) -> MemorySource {
        let mut source = MemorySource::default();
        for (lane, blocks) in self.chain.lanes.iter().filter(|(lane, _)| **lane != LaneId::CUTS) {
            source.add_lane(blocks.clone(), self.chain.prove_blocks(*lane, 1..=1).certificate);
        }
        let replicas = self.registry().get_replicas(LaneId(0)).iter();
        source.replicas = replicas.map(|id| self.chain.get_identity(*id)).collect();
        source.objects = self.objects.clone();
        source
    }

    pub fn open_verifier<'a>(&'a self, source: &'a dyn DataSource) -> Verifier<'a> {
        let mut verifier =
            Verifier::new(self.registry().genesis().clone(), &self.vm, source).unwrap();
        verifier.set_thread_count(3);
        verifier
    }

    pub fn with_verifier<T>(&self, operation: impl FnOnce(&Verifier) -> T) -> T {
        operation(&self.open_verifier(&self.build_source()))
    }

    /// Audits the network an hour after its last block.
    pub fn run_audit(&self) -> AuditReport {
        self.audit_source(&self.build_source())
    }

    pub fn audit_source(&self, source: &dyn DataSource) -> AuditReport {
        self.open_verifier(source)
            .audit(&AuditOptions::new(self.chain.time + 3_600 * SECOND), &|_| Ok(()))
            .unwrap()
    }

    pub fn encode_proof(&self, proof: Proof) -> Vec<u8> {
        self.with_verifier(|verifier| verifier.encode_proof(proof)).unwrap()
    }

    pub fn verify_file(&self, file: &[u8]) -> veract_verifier::Result<Verdict> {
        verify_file(self.registry().genesis(), &self.vm, file, DEFAULT_MAX_FUEL)
    }

    pub fn verify_fraud(&self, proof: FraudProof) -> veract_verifier::Result<FraudVerdict> {
        match self.verify_file(&self.encode_proof(Proof::Fraud(Box::new(proof))))? {
            Verdict::FraudProof(verdict) => Ok(verdict),
            verdict => panic!("expected a fraud verdict, got {verdict:?}"),
        }
    }

    /// Checks `file` as the control lane does, with a fresh VM, and records the conviction.
    pub fn publish_proof(&mut self, file: &[u8]) -> Result<Conviction> {
        let vm = Vm::new(self.registry().parameters()).unwrap();
        let conviction = veract_verifier::verify_fraud_proof(self.registry(), [], &vm, file)?;
        self.chain.change_registry(
            RegistryChange::Conviction(conviction.clone()),
            Some(file.to_vec().into()),
        );
        Ok(conviction)
    }
}
