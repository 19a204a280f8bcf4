//! Attestations that name the checkpoint from which they follow.

use veract_protocol::*;
use veract_verifier::{
    Compressed, ComputeStatement, Cosigned, FraudProof, Promise, Proof, ProofFile, ReplayOptions,
    Segment,
};
use veract_vm::Process;

use crate::{
    assert_error,
    audit::assert_violation,
    compute_fraud::{SLOT, build_network, refute_statement},
    file_vectors::Files,
    network::Network,
};

/// Returns the attestation of `value`, pruned from a batch whose other items have other origins.
fn attest_value<T: Attestable + Clone>(
    network: &Network,
    unit: NodeId,
    value: T,
    origin: Option<Parent>,
) -> Cosigned<T> {
    let other = Some(Parent { slot: 1, state_root: Hash::ZERO });
    let items = [origin, other, None].map(|origin| (value.compute_leaf(), value.clone(), origin));
    let batch = Attested::sign_with_origins(&network.chain.get_identity(unit), None, items);
    Cosigned::from_batch(&batch, |_| true).unwrap()
}

fn to_origin(state: &Process) -> Option<Parent> {
    (state.slot() > 0).then(|| Parent { slot: state.slot(), state_root: state.get_state_root() })
}

/// Accuses the signers of `statement` with a replay from `start` to `last_slot`.
fn build_accusation(
    network: &Network,
    statement: ComputeStatement,
    start: &Process,
    last_slot: Slot,
    checkpoint: Option<CountedCheckpoint>,
) -> FraudProof {
    let module = wat::parse_str(include_str!("relay.wat")).unwrap().into();
    let state_objects = start.export_objects(None).map(|(_, bytes)| bytes);
    let mut log = network.chain.read_log(start.id(), start.slot() + 1..=last_slot);
    log.provenance.clear();
    let segment =
        Compressed::new(&Segment { objects: state_objects.chain([module]).collect(), log })
            .unwrap();
    FraudProof::FalseExecution { statement, premises: Vec::new(), checkpoint, segment }
}

/// Returns a state at `slot` whose call counter, and so every later output, is one too high.
fn build_miscounted_state(network: &Network, process: ProcessId, slot: Slot) -> Process {
    let get_counter = |slot| network.results[&(process, slot)].outcome.output.to_vec();
    let state = network.get_state(process, slot);
    let mut objects: Vec<_> = state.export_objects(None).map(|(_, bytes)| bytes.to_vec()).collect();
    let (root, counter) = (objects.last_mut().unwrap(), get_counter(slot));
    let offset = root.windows(counter.len()).position(|bytes| bytes == counter).unwrap();
    root[offset] += 1;
    let state_root = hash_object(root);
    veract_vm::restore_process(state_root, |hash| {
        objects.iter().find(|bytes| hash_object(bytes) == hash)
    })
    .unwrap()
}

/// Two members have signed a false checkpoint at slot 20, and the third is honest.
struct Collusion {
    network: Network,
    process: ProcessId,
    false_state: Process,
    honest_unit: NodeId,
}

impl Collusion {
    fn new() -> Self {
        let (mut network, process) = Network::with_log(19);
        network.records_checkpoints = false;
        network.extend_log(process, 21);
        let false_state = build_miscounted_state(&network, process, 20);
        network.record_checkpoint(&false_state);
        Self { honest_unit: network.get_committee(process)[2], network, process, false_state }
    }

    /// Returns the result of slot 21 after `state`, which is at slot 20.
    fn execute_slot(&self, state: &Process) -> ExecutionResult {
        let entry = self.network.chain.read_log(self.process, 21..=21).entries.remove(0);
        self.network.vm.apply(&mut state.fork(), &HashedEntry::new(entry)).unwrap().result
    }

    /// Returns the honest unit's statement about slot 21, with or without its origin.
    fn attest_result(
        &self,
        origin: &Process,
        state: &Process,
        has_origins: bool,
    ) -> ComputeStatement {
        let (result, identity) =
            (self.execute_slot(state), self.network.chain.get_identity(self.honest_unit));
        ComputeStatement::Result(match has_origins {
            true => attest_value(&self.network, self.honest_unit, result, to_origin(origin)),
            false => {
                Cosigned::from_batch(&Attested::sign(&identity, vec![result]), |_| true).unwrap()
            }
        })
    }

    /// Returns the proofs that the colluders can build against the honest unit.
    fn list_accusations(&self, has_origins: bool) -> [(&'static str, FraudProof); 3] {
        let Self { network, process, false_state, .. } = self;
        let get_state = |slot| network.get_state(*process, slot);
        let get_checkpoint = |slot| Some(network.checkpoints[&(*process, slot)].clone());
        let true_result = self.attest_result(get_state(10), get_state(20), has_origins);
        let misled_result = self.attest_result(false_state, false_state, has_origins);
        [
            (
                "true result from a false checkpoint",
                build_accusation(network, true_result, false_state, 21, get_checkpoint(20)),
            ),
            (
                "result of a false origin from the empty state",
                build_accusation(network, misled_result.clone(), get_state(0), 21, None),
            ),
            (
                "result of a false origin from a true checkpoint",
                build_accusation(network, misled_result, get_state(10), 21, get_checkpoint(10)),
            ),
        ]
    }
}

/// Returns a result, a delivery and a timer by `unit`, which are true if `error` is 0.
fn build_statements(
    network: &Network,
    process: ProcessId,
    unit: NodeId,
    origin_slot: Slot,
    error: u64,
) -> [(&'static str, ComputeStatement); 3] {
    let origin = to_origin(network.get_state(process, origin_slot));
    let mut result = network.results[&(process, SLOT)].clone();
    result.outcome.fuel_used += error;
    let delivery = Delivery { sequence: 1 + error, ..network.outbox[0].clone() };
    let mut timer = network.get_state(process, SLOT + 1).timer().unwrap();
    timer.wake_time += error;
    let attest_message =
        |message| ComputeStatement::Message(attest_value(network, unit, message, origin));
    [
        ("result", ComputeStatement::Result(attest_value(network, unit, result, origin))),
        ("delivery", attest_message(Message::Delivery(delivery))),
        ("timer", attest_message(Message::Timer(timer))),
    ]
}

/// Returns a result by `unit` that names an origin which no lane has recorded.
fn attest_invented_origin(
    network: &Network,
    process: ProcessId,
    unit: NodeId,
    error: u64,
) -> ComputeStatement {
    let mut result = network.results[&(process, SLOT)].clone();
    result.outcome.fuel_used += error;
    let origin = Parent { slot: 20, state_root: Hash([7; 32]) };
    ComputeStatement::Result(attest_value(network, unit, result, Some(origin)))
}

fn build_denial_files() -> Files {
    let (network, process) = build_network();
    let [unit, ..] = network.get_committee(process);
    let valid = refute_statement(&network, attest_invented_origin(&network, process, unit, 1))
        .unwrap()
        .file;
    let alter_file = |alter: &dyn Fn(&mut DenialQuorum, &mut ComputeStatement)| {
        let mut proof = ProofFile::decode(&valid, network.registry().network_id()).unwrap().proof;
        let Proof::Fraud(fraud) = &mut proof else { panic!("expected a fraud proof") };
        let FraudProof::FalseOrigin { denial, statement, .. } = &mut **fraud else {
            panic!("expected a denial")
        };
        alter(denial, statement);
        network.encode_proof(proof)
    };
    let [(_, recorded), ..] = build_statements(&network, process, unit, 20, 1);
    let [(_, from_empty_state), ..] = build_statements(&network, process, unit, 0, 1);
    let later = attest_invented_origin(&network, process, unit, 2);
    let files = [
        ("false result with an invented origin", valid.clone()),
        ("refused: one denial short", alter_file(&|denial, _| denial.signatures.truncate(2))),
        (
            "refused: denial of another origin",
            alter_file(&|_, statement| *statement = recorded.clone()),
        ),
        (
            "refused: denial of the empty state",
            alter_file(&|_, statement| *statement = from_empty_state.clone()),
        ),
        (
            "refused: denial that precedes the attestation",
            alter_file(&|_, statement| *statement = later.clone()),
        ),
    ];
    files.map(|(name, file)| (name.to_owned(), file)).into()
}

/// Returns an answer by `unit` that names `parent`, with `root` or else the true one.
fn sign_answer(
    (network, process): (&Network, ProcessId),
    unit: NodeId,
    parent: Parent,
    root: Option<Hash>,
) -> ComputeStatement {
    let answer = network.build_answer(network.get_state(process, SLOT));
    let value = root.map_or(answer.value.clone(), StateValue::Root);
    network.sign_statement(unit, StateAnswer { parent: Some(parent), value, ..answer }).into()
}

const INVENTED_PARENT: Parent = Parent { slot: 20, state_root: Hash([7; 32]) };

fn get_recorded_parent(network: &Network, process: ProcessId, slot: Slot) -> Parent {
    Parent { slot, state_root: network.get_state(process, slot).get_state_root() }
}

pub fn build_parent_files() -> Files {
    let (network, process) = build_network();
    let [unit, ..] = network.get_committee(process);
    let sign_root =
        |parent, byte| sign_answer((&network, process), unit, parent, Some(Hash([byte; 32])));
    let valid = refute_statement(&network, sign_root(INVENTED_PARENT, 1)).unwrap().file;
    let replace_statement = |replacement| {
        let mut proof = ProofFile::decode(&valid, network.registry().network_id()).unwrap().proof;
        let Proof::Fraud(fraud) = &mut proof else { panic!("expected a fraud proof") };
        let FraudProof::FalseOrigin { statement, .. } = &mut **fraud else {
            panic!("expected a denial")
        };
        *statement = replacement;
        network.encode_proof(proof)
    };
    let [earlier, later] = [20, 30].map(|slot| get_recorded_parent(&network, process, slot));
    let files = [
        ("false answer with an invented parent", valid.clone()),
        (
            "false answer with a later parent",
            refute_statement(&network, sign_root(later, 1)).unwrap().file,
        ),
        ("refused: denial of another parent", replace_statement(sign_root(earlier, 1))),
        (
            "refused: denial that precedes the answer",
            replace_statement(sign_root(INVENTED_PARENT, 2)),
        ),
    ];
    files.map(|(name, file)| (name.to_owned(), file)).into()
}

pub fn build_files() -> Files {
    let (network, process) = build_network();
    let [unit, other_unit, _] = network.get_committee(process);
    let mut files = build_denial_files();
    for (origin_slot, description) in
        [(0, "the empty state"), (20, "an earlier origin"), (30, "a later origin")]
    {
        for (kind, statement) in build_statements(&network, process, unit, origin_slot, 1) {
            let file = refute_statement(&network, statement).unwrap().file;
            files.push((format!("false {kind} with {description}"), file));
        }
    }
    let [_, (_, ComputeStatement::Message(delivery)), _] =
        build_statements(&network, process, unit, 20, 1)
    else {
        panic!("the second statement is a message")
    };
    let accuse_altered = |alter: &dyn Fn(&mut Vec<Attested<()>>)| {
        let mut cosigned = delivery.clone();
        alter(&mut cosigned.attestations);
        build_accusation(
            &network,
            ComputeStatement::Message(cosigned),
            network.get_state(process, 20),
            SLOT,
            None,
        )
    };
    let origin = to_origin(network.get_state(process, 20)).unwrap();
    let other = attest_value(&network, other_unit, delivery.value.clone(), None).attestations;
    let [.., (_, true_timer)] = build_statements(&network, process, unit, 30, 0);
    let accusations = [
        (
            "true timer with a later origin",
            build_accusation(&network, true_timer, network.get_state(process, 30), 30, None),
        ),
        ("removed origins", accuse_altered(&|attestations| attestations[0].origins = None)),
        (
            "origin of no item",
            accuse_altered(&|attestations| {
                attestations[0].origins = Some(Origins(vec![(0, origin), (1, origin)]))
            }),
        ),
        (
            "repeated origin",
            accuse_altered(&|attestations| {
                attestations[0].origins = Some(Origins(vec![(0, origin); 2]))
            }),
        ),
        ("different origins", accuse_altered(&|attestations| attestations.extend(other.clone()))),
    ];
    let collusion = Collusion::new();
    let accusations = accusations.map(|accusation| (&network, accusation));
    let framings =
        collusion.list_accusations(true).map(|accusation| (&collusion.network, accusation));
    for (network, (name, proof)) in accusations.into_iter().chain(framings) {
        files.push((
            format!("refused: {name}"),
            network.encode_proof(Proof::Fraud(Box::new(proof))),
        ));
    }
    files
}

#[test]
fn colluders_convict_an_honest_unit_only_if_it_names_no_origin() {
    let collusion = Collusion::new();
    for (name, proof) in collusion.list_accusations(false) {
        let verdict = collusion.network.verify_fraud(proof).unwrap();
        assert_eq!(verdict.culprits, [collusion.honest_unit], "{name}");
    }
    let causes =
        ["only from its own parent", "do not lead from slot 20", "only from its own parent"];
    for ((_, proof), cause) in collusion.list_accusations(true).into_iter().zip(causes) {
        assert_error(collusion.network.verify_fraud(proof), cause);
    }
}

#[test]
fn result_of_a_false_origin_leads_to_the_signers_of_that_checkpoint() {
    let collusion @ Collusion { network, process, false_state, .. } = &Collusion::new();
    let statement = collusion.attest_result(false_state, false_state, true);
    let verdict = refute_statement(network, statement).unwrap().verdict;
    assert_eq!(
        (verdict.slot, verdict.culprits),
        (20, network.get_committee(*process)[..2].to_vec())
    );
}

#[test]
fn statement_with_an_origin_is_refuted_exactly_if_it_is_false() {
    let (network, process) = build_network();
    let [unit, ..] = network.get_committee(process);
    for origin_slot in [0, 20, 30] {
        for (_, statement) in build_statements(&network, process, unit, origin_slot, 0) {
            assert_error(refute_statement(&network, statement), "replay agrees with the statement");
        }
        for (kind, statement) in build_statements(&network, process, unit, origin_slot, 1) {
            let verdict = refute_statement(&network, statement).unwrap().verdict;
            assert_eq!(
                (verdict.culprits, verdict.trusted_checkpoint),
                (vec![unit], None),
                "{kind}"
            );
        }
    }
}

#[test]
fn members_with_different_origins_form_a_quorum_and_are_convicted_in_turn() {
    let (mut network, process) = build_network();
    let message = Message::Delivery(Delivery {
        body: Body::from_payload(b"false".to_vec()),
        ..network.outbox[0].clone()
    });
    let (message_id, entry) = (message.compute_id(), network.chain.build_entry(message));
    let [first, second, _] = network.get_committee(process);
    let evidence = [(first, 10), (second, 20)].map(|(unit, slot)| {
        let item = (message_id.into(), 0, to_origin(network.get_state(process, slot)));
        Attested::sign_with_origins(&network.chain.get_identity(unit), None, [item])
    });
    let proposal =
        Proposal { evidence: evidence.into(), ..network.chain.build_proposal(vec![entry]) };
    admission::verify_proposal(network.registry(), &proposal).unwrap();
    admission::check_premises(&proposal, None, |_| false).unwrap();
    network.chain.append_proposal(proposal);
    for unit in [first, second] {
        let file =
            network.with_verifier(|verifier| verifier.refute_message(message_id)).unwrap().file;
        assert_eq!(network.publish_proof(&file).unwrap().culprits, [unit]);
    }
}

#[test]
fn invented_origin_does_not_protect_a_false_statement() {
    let (mut network, process) = build_network();
    let [unit, ..] = network.get_committee(process);
    let true_statement = attest_invented_origin(&network, process, unit, 0);
    assert_error(refute_statement(&network, true_statement), "replay agrees with the statement");

    let statement = attest_invented_origin(&network, process, unit, 1);
    let mut source = network.build_source();
    source.replicas.truncate(2);
    assert_error(
        network.open_verifier(&source).refute_statement(statement.clone()),
        "the statement's parent",
    );
    let refutation = refute_statement(&network, statement).unwrap();
    assert_eq!(refutation.verdict.fraud, "false_origin");
    assert_eq!(network.publish_proof(&refutation.file).unwrap().culprits, [unit]);
}

#[test]
fn invented_or_later_parent_does_not_protect_a_false_answer() {
    for is_invented in [true, false] {
        let (mut network, process) = build_network();
        let [unit, ..] = network.get_committee(process);
        let parent =
            if is_invented { INVENTED_PARENT } else { get_recorded_parent(&network, process, 30) };
        let [true_answer, false_answer] = [None, Some(Hash::ZERO)]
            .map(|root| sign_answer((&network, process), unit, parent, root));
        assert_error(refute_statement(&network, true_answer), "replay agrees with the statement");
        let refutation = refute_statement(&network, false_answer).unwrap();
        assert_eq!(network.publish_proof(&refutation.file).unwrap().culprits, [unit]);
    }
}

/// The checkpoint is recorded, so no replica denies it.
#[test]
fn answer_that_follows_from_a_false_checkpoint_does_not_convict_its_signer() {
    let (network, process) = Network::with_false_checkpoints(45, 15);
    let state = &network.build_false_history(process, 15)[SLOT as usize - 15];
    let unit = network.get_committee(process)[2];
    let answer = network.sign_statement(unit, network.build_answer(state));
    assert_error(refute_statement(&network, answer.into()), "replay agrees with the statement");
}

#[test]
fn false_answer_with_an_invented_parent_is_reported_and_convicts() {
    let (network, process) = Network::with_log(15);
    let ([byzantine_node, ..], mut source) =
        (network.get_committee(process), network.build_source());
    let answer = StateAnswer {
        parent: Some(Parent { slot: 10, state_root: Hash::ZERO }),
        ..network.build_answer(&network.build_false_state(process, 15))
    };
    source
        .answers
        .insert((byzantine_node, process, 15), network.sign_statement(byzantine_node, answer));
    assert_violation(
        &network.audit_source(&source),
        Promise::P3,
        &format!("unit {byzantine_node} signs"),
    );
    let verifier = network.open_verifier(&source);
    let investigation =
        verifier.investigate_state(process, &ReplayOptions::default(), &[]).unwrap();
    let [divergence] = &investigation.divergences[..] else { panic!("{investigation:?}") };
    assert!(!investigation.report.valid && divergence.units == [byzantine_node]);
    assert!(divergence.fraud_proof.is_some());
}
