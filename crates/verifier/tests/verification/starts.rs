//! The states from which a proof's replay may start, and what a conviction does to them.

use veract_protocol::*;
use veract_verifier::{Error, *};
use veract_vm::{Process, restore_process};

use crate::{
    assert_error,
    bundle::{change_segment, export_bundle},
    file_vectors::{Files, assert_same_verdicts, build_vectors},
    load_vectors,
    network::Network,
};

/// The offset of `slot` in a root object. `log_hash`, `timestamp` and `checkpoint_slot` follow it.
const ROOT_SLOT_OFFSET: usize = 28;

fn encode_bundle(network: &Network, bundle: Bundle) -> Vec<u8> {
    network.encode_proof(Proof::Bundle(bundle.into()))
}

/// Records a conviction of version 1.
pub fn record_conviction(
    network: &mut Network,
    culprits: &[NodeId],
    revoked: Option<(ProcessId, Slot)>,
) {
    let conviction = Conviction {
        proof: Hash::ZERO,
        culprits: culprits.into(),
        revoked_checkpoint: revoked,
        requires_records: false,
    };
    network.chain.change_registry(RegistryChange::Conviction(conviction), None);
}

fn attest_state(network: &Network, answer: &StateAnswer, signers: &[NodeId]) -> BundleStart {
    let answers = signers.iter().map(|unit| network.sign_statement(*unit, answer.clone()));
    BundleStart::Attested {
        registry_version: network.registry().version(),
        answers: answers.collect(),
    }
}

/// Returns the bundle that replays the true log from `state` to `slot`.
pub fn build_bundle(network: &Network, state: &Process, start: BundleStart, slot: Slot) -> Bundle {
    let log = network.chain.read_log(state.id(), state.slot() + 1..=slot);
    let mut end = state.fork();
    for entry in &log.entries {
        network.vm.apply(&mut end, &HashedEntry::new(entry.clone())).unwrap();
    }
    let bundle =
        change_segment(&export_bundle(network, state.id(), slot, Level::Full), |segment| {
            segment.objects.extend(state.export_objects(None).map(|(_, bytes)| bytes));
            segment.log = log;
        });
    Bundle { start, state_root: end.get_state_root(), ..bundle }
}

/// Returns bundles from the state of slot 5, which claims to be at slot 0.
fn build_slot_zero_files() -> Files {
    let (network, process) = Network::with_log(5);
    let mut objects = Vec::from_iter(network.get_state(process, 5).export_objects(None));
    let mut root = objects.pop().unwrap().1.to_vec();
    let position = encode(&(0_u64, network.get_state(process, 0).log_hash(), 0_u64, 0_u64));
    root[ROOT_SLOT_OFFSET..][..position.len()].copy_from_slice(&position);
    let state_root = hash_object(&root);
    objects.push((state_root, root.into()));
    let get_object = |hash| Some(&objects.iter().find(|object| object.0 == hash)?.1);
    let state = restore_process(state_root, get_object).unwrap();
    let signers = &network.get_committee(process)[..2];
    let starts = [
        ("checkpoint", BundleStart::Checkpoint(network.sign_checkpoint(&state, signers))),
        ("attested start", attest_state(&network, &network.build_answer(&state), signers)),
    ];
    let build_file = |(kind, start)| {
        (
            format!("refused: {kind} at slot 0"),
            encode_bundle(&network, build_bundle(&network, &state, start, 3)),
        )
    };
    starts.map(build_file).into()
}

/// A log of 35 slots whose checkpoints from slot 20 on are false. The committee that has replaced
/// their signers has also signed them, as honest substitutes that restore a false state do.
struct RevocationCase {
    network: Network,
    process: ProcessId,
    culprits: Vec<NodeId>,
    /// From slot 20 on.
    false_states: Vec<Process>,
    /// The false checkpoint at slot 30, signed by honest units.
    descendant: CountedCheckpoint,
}

impl RevocationCase {
    fn new() -> Self {
        let (mut network, process) = Network::with_false_checkpoints(35, 20);
        let culprits = network.get_committee(process)[..2].to_vec();
        let suspension = RegistryChange::Liveness { suspended: culprits.clone(), resumed: vec![] };
        network.chain.change_registry(suspension, None);
        let false_states = network.build_false_history(process, 20);
        network.record_checkpoint(&false_states[10]);
        let descendant = network.checkpoints[&(process, 30)].clone();
        Self { network, process, culprits, false_states, descendant }
    }

    fn revoke_checkpoints(&mut self) {
        record_conviction(&mut self.network, &self.culprits, Some((self.process, 20)));
    }

    fn rebuild_checkpoints(&mut self) {
        for slot in [20, 30] {
            self.network.record_checkpoint(&self.network.get_state(self.process, slot).fork());
        }
    }

    /// Returns the descendant with the current registry version in place of its own.
    fn forge_descendant(&self) -> CountedCheckpoint {
        let registry_version = self.network.registry().version();
        CountedCheckpoint { registry_version, ..self.descendant.clone() }
    }

    fn build_false_bundle(&self, counted: CountedCheckpoint) -> Bundle {
        build_bundle(&self.network, &self.false_states[10], BundleStart::Checkpoint(counted), 35)
    }

    fn encode_record(&self) -> Bytes {
        let certified = self.network.build_source().prove_checkpoint(self.process, 30).unwrap();
        encode(&(*b"C\x01", certified)).into()
    }
}

fn build_revocation_files() -> Files {
    let mut case = RevocationCase::new();
    let (process, revoked_record) = (case.process, case.encode_record());
    let false_answer = case.network.build_answer(&case.false_states[12]);
    case.revoke_checkpoints();
    case.rebuild_checkpoints();
    let (network, rebuilt_record) = (&case.network, case.encode_record());
    let [first, second, outsider] = network.get_committee(process);
    let add_record = |bundle: &Bundle, record: &[u8]| {
        change_segment(bundle, |segment| segment.objects.push(record.to_vec().into()))
    };
    let forged = case.build_false_bundle(case.forge_descendant());
    let forged_record = {
        let proof = decode::<CertifiedCheckpoint>(&revoked_record[2..]).unwrap().proof;
        encode(&(*b"C\x01", CertifiedCheckpoint { counted: case.forge_descendant(), proof }))
    };
    let build_attested = |state: &Process, answer: &StateAnswer| {
        let start = attest_state(network, answer, &[first, second]);
        add_record(&build_bundle(network, state, start, 35), &rebuilt_record)
    };
    let true_state = network.get_state(process, 32);
    let bundles = [
        ("rebuilt checkpoint", export_bundle(network, process, 35, Level::Segment)),
        (
            "attested start after a rebuilt checkpoint",
            build_attested(true_state, &network.build_answer(true_state)),
        ),
        ("refused: revoked checkpoint", case.build_false_bundle(case.descendant.clone())),
        ("refused without a verdict: altered registry version", forged.clone()),
        ("refused without a verdict: record of another root", add_record(&forged, &rebuilt_record)),
        (
            "refused: altered registry version beside its record",
            add_record(&forged, &revoked_record),
        ),
        ("refused: altered record", add_record(&forged, &forged_record)),
        (
            "refused without a verdict: attested start after a revoked checkpoint",
            build_attested(&case.false_states[12], &false_answer),
        ),
    ];
    let mut files: Files =
        bundles.map(|(name, bundle)| (name.to_owned(), encode_bundle(network, bundle))).into();
    let result = network.results[&(process, 35)].clone();
    let build_statement = |result: ExecutionResult| {
        let identity = network.chain.get_identity(outsider);
        let attestation = Attested::sign_leaves(&identity, vec![()], &[result.compute_leaf()]);
        ComputeStatement::Result(Cosigned { value: result, attestations: vec![attestation] })
    };
    let accusation = FraudProof::FalseExecution {
        statement: build_statement(result.clone()),
        premises: Vec::new(),
        checkpoint: Some(case.forge_descendant()),
        segment: forged.segment,
    };
    let lie = build_statement(ExecutionResult {
        outcome: Outcome { fuel_used: 1, ..result.outcome.clone() },
        ..result
    });
    let refutation = network.with_verifier(|verifier| verifier.refute_statement(lie)).unwrap();
    assert_eq!(refutation.verdict.trusted_checkpoint, Some(30));
    files.extend([
        (
            "refused without a verdict: accusation from an altered registry version".to_owned(),
            network.encode_proof(Proof::Fraud(accusation.into())),
        ),
        ("false result, from a rebuilt checkpoint".to_owned(), refutation.file),
    ]);
    files
}

/// Returns a bundle without a record, as earlier releases wrote, and one that convicted units signed.
fn build_replacement_files() -> Files {
    let (mut network, process) = Network::with_false_checkpoints(25, 20);
    let culprits = network.get_committee(process)[..2].to_vec();
    let earlier = export_bundle(&network, process, 15, Level::Segment);
    record_conviction(&mut network, &culprits, Some((process, 20)));
    let state = network.get_state(process, 20);
    let rebuilt = network.sign_checkpoint(state, &network.get_committee(process)[..2]);
    let bundles = [
        (
            "rebuilt checkpoint with a new signer",
            build_bundle(&network, state, BundleStart::Checkpoint(rebuilt), 25),
        ),
        ("refused without a verdict: only convicted signers", earlier),
    ];
    bundles.map(|(name, bundle)| (name.to_owned(), encode_bundle(&network, bundle))).into()
}

/// Returns a bundle whose start descends from the checkpoint that `revoke_checkpoint` revokes. It has
/// the signatures of a deceived unit and of a dishonest replacement.
fn build_cosigned_forgery(
    revoke_checkpoint: impl FnOnce(&mut Network, CountedCheckpoint),
) -> (Network, Bundle) {
    let (mut network, process) = Network::with_false_checkpoints(35, 20);
    let members = network.get_committee(process);
    let state = &network.build_false_history(process, 20)[10];
    let counted = network.checkpoints[&(process, 20)].clone();
    revoke_checkpoint(&mut network, counted);
    let replacement =
        network.get_committee(process).into_iter().find(|unit| !members.contains(unit));
    let mut signers = [members[2], replacement.unwrap()];
    signers.sort();
    let start = BundleStart::Checkpoint(network.sign_checkpoint(state, &signers));
    let forged = build_bundle(&network, state, start, 35);
    (network, forged)
}

fn build_publication_files() -> Files {
    let (mut network, forged) = build_cosigned_forgery(|network, counted| {
        let statement = ComputeStatement::Checkpoint(counted);
        let refutation = network.with_verifier(|verifier| verifier.refute_statement(statement));
        network.publish_proof(&refutation.unwrap().file).unwrap();
    });
    let process = forged.process;
    network.record_checkpoint(&network.get_state(process, 20).fork());
    let bundles = [
        (
            "record after a published revocation",
            export_bundle(&network, process, 25, Level::Segment),
        ),
        ("refused without a verdict: revoked checkpoint with a new signer", forged),
    ];
    bundles.map(|(name, bundle)| (name.to_owned(), encode_bundle(&network, bundle))).into()
}

/// Returns an honest bundle without a record, from the checkpoint at `slot`, after a revocation of
/// version 1 at slot 20. Both replacements sign it, and `has_former_substitutes` makes them members earlier too.
pub fn build_recordless_file(slot: Slot, has_former_substitutes: bool) -> Vec<u8> {
    build_recordless_network(slot, has_former_substitutes).2
}

fn build_recordless_network(
    slot: Slot,
    has_former_substitutes: bool,
) -> (Network, ProcessId, Vec<u8>) {
    let (mut network, process) = Network::with_false_checkpoints(35, 20);
    let members = network.get_committee(process);
    let culprits = members[..2].to_vec();
    if has_former_substitutes {
        for (suspended, resumed) in [(culprits.clone(), vec![]), (vec![], culprits.clone())] {
            network.chain.change_registry(RegistryChange::Liveness { suspended, resumed }, None);
        }
    }
    record_conviction(&mut network, &culprits, Some((process, 20)));
    let mut signers = network.get_committee(process).to_vec();
    signers.retain(|unit| !members.contains(unit));
    let state = network.get_state(process, slot);
    let start = BundleStart::Checkpoint(network.sign_checkpoint(state, &signers));
    let file = encode_bundle(&network, build_bundle(&network, state, start, 35));
    (network, process, file)
}

#[test]
fn network_supplies_the_record_that_a_bundle_of_an_earlier_release_lacks() {
    let (mut network, process, file) = build_recordless_network(30, true);
    let add_records = |network: &Network| {
        network.with_verifier(|verifier| verifier.add_checkpoint_records(&file))
    };
    assert_error(network.verify_file(&file), "export it again");
    assert_error(add_records(&network), "is not rebuilt yet");
    network.record_checkpoint(&network.get_state(process, 30).fork());
    network.verify_file(&add_records(&network).unwrap()).unwrap();
}

fn build_earlier_revocation_files() -> Files {
    let (network, forged) = build_cosigned_forgery(|network, counted| {
        let culprits = Vec::from_iter(counted.signatures.iter().map(|(signer, _)| *signer));
        let revoked = (counted.checkpoint.process, counted.checkpoint.slot);
        record_conviction(network, &culprits, Some(revoked));
    });
    let files = [
        ("refused without a verdict: one new signer", encode_bundle(&network, forged)),
        ("threshold of new signers", build_recordless_file(30, false)),
        ("former substitutes with an unrevoked parent", build_recordless_file(20, true)),
    ];
    files.map(|(name, file)| (name.to_owned(), file)).into()
}

fn build_files() -> Files {
    [
        build_slot_zero_files(),
        build_revocation_files(),
        build_replacement_files(),
        build_publication_files(),
        build_earlier_revocation_files(),
    ]
    .concat()
}

#[test]
fn signed_start_at_slot_zero_is_refused() {
    let network = Network::new();
    for (_, file) in build_slot_zero_files() {
        assert_error(network.verify_file(&file), "a signed start has slot 0");
    }
}

#[test]
fn only_signed_data_shows_that_a_start_follows_a_revocation() {
    let network = Network::new();
    for (name, file) in [
        build_revocation_files(),
        build_replacement_files(),
        build_publication_files(),
        build_earlier_revocation_files(),
    ]
    .concat()
    {
        let expected = name.split_once(':').map_or("accepted", |(outcome, _)| outcome);
        let actual = match network.verify_file(&file) {
            Ok(_) => "accepted",
            Err(Error::Invalid(_)) => "refused",
            Err(_) => "refused without a verdict",
        };
        assert_eq!(actual, expected, "{name}");
    }
}

#[test]
fn committed_files_with_signed_starts_keep_their_verdicts() {
    assert_same_verdicts(&load_vectors(
        "proof-files-starts.json",
        || build_vectors(&build_files()),
    ));
}

#[test]
fn revocation_in_the_registry_of_the_reader_applies_to_an_earlier_file() {
    let mut case = RevocationCase::new();
    let export_file = |slot, level| {
        encode_bundle(&case.network, export_bundle(&case.network, case.process, slot, level))
    };
    let files = [(35, Level::Segment), (15, Level::Segment), (35, Level::Full)];
    let [revoked, convicted, full] = files.map(|(slot, level)| export_file(slot, level));
    case.revoke_checkpoints();
    let verify = |file: &[u8]| {
        assert!(case.network.verify_file(file).is_ok());
        verify_file_for_reader(case.network.registry(), &case.network.vm, file, DEFAULT_MAX_FUEL)
    };
    assert_error(verify(&revoked), "the checkpoint at slot 30 is revoked");
    assert!(matches!(verify(&convicted), Err(Error::Inconclusive(_))));
    assert!(verify(&full).is_ok());
}

#[test]
fn replay_names_the_signers_of_its_start_and_skips_convicted_ones() {
    let (mut network, process) = Network::with_log(15);
    let signers = network.get_committee(process)[..2].to_vec();
    let message_id = network.results[&(process, 15)].message_id;
    for expected in [signers.clone(), Vec::new()] {
        let options = ReplayOptions { level: Level::Segment, ..ReplayOptions::default() };
        network.with_verifier(|verifier| {
            assert_eq!(
                verifier.verify_process(process, &options).unwrap().trusted_signers,
                expected
            );
            let states = verifier.replay_cascade(message_id, Level::Segment).unwrap().1;
            assert_eq!(
                Vec::from_iter(states.into_iter().flat_map(|state| state.signers)),
                expected
            );
            verifier.export_bundle(process, None, Level::Segment).unwrap();
        });
        record_conviction(&mut network, &signers, None);
    }
}

#[test]
fn convicted_units_revoke_only_a_checkpoint_that_is_recorded() {
    let (mut network, process) = Network::with_false_checkpoints(25, 20);
    let culprits = network.get_committee(process)[..2].to_vec();
    let unrecorded = network.sign_checkpoint(&network.build_false_state(process, 5), &culprits);
    let mut with_false_log_hash = unrecorded.clone();
    with_false_log_hash.checkpoint.log_hash = Hash::ZERO;
    for (signer, signature) in &mut with_false_log_hash.signatures {
        *signature = network.sign_statement(*signer, with_false_log_hash.checkpoint).signature;
    }
    record_conviction(&mut network, &culprits, None);
    let mut publish_proof = |counted| {
        let statement = ComputeStatement::Checkpoint(counted);
        let refutation = network.with_verifier(|verifier| verifier.refute_statement(statement));
        network.publish_proof(&refutation.unwrap().file)
    };
    for counted in [unrecorded, with_false_log_hash] {
        assert_error(publish_proof(counted), "already convicted");
    }
    let recorded = Network::with_false_checkpoints(25, 20).0.checkpoints[&(process, 20)].clone();
    assert_eq!(publish_proof(recorded).unwrap().revoked_checkpoint, Some((process, 20)));
}

#[test]
fn false_checkpoint_is_revoked_after_honest_units_have_recorded_its_slot() {
    let (mut network, process) = Network::with_false_checkpoints(25, 20);
    let culprits = network.get_committee(process)[..2].to_vec();
    let statement = ComputeStatement::Checkpoint(network.checkpoints[&(process, 20)].clone());
    record_conviction(&mut network, &culprits, None);
    network.record_checkpoint(&network.get_state(process, 20).fork());
    let refutation = network.with_verifier(|verifier| verifier.refute_statement(statement));
    let file = refutation.unwrap().file;
    assert_eq!(network.publish_proof(&file).unwrap().revoked_checkpoint, Some((process, 20)));
    let options = ReplayOptions::default();
    let report = network.with_verifier(|verifier| verifier.verify_process(process, &options));
    assert!(report.unwrap().false_checkpoints.is_empty());
}
