//! Compute fraud proofs, and the honest statements that must not yield one.

use veract_protocol::*;
use veract_verifier::{
    ComputeStatement, Cosigned, FraudProof, Level, Proof, ProofFile, Refutation, Verdict,
};

use crate::{
    assert_error,
    bundle::{change_segment, export_bundle},
    network::Network,
};

pub const SLOT: Slot = 24;

/// Returns a log whose slot [`SLOT`] sends a message and whose next slot sets a timer.
pub fn build_network() -> (Network, ProcessId) {
    add_relay_log(Network::new())
}

/// Adds a process whose log sends a message and sets a timer.
pub fn add_relay_log(mut network: Network) -> (Network, ProcessId) {
    let process = network.spawn_process(0);
    network.extend_log(process, SLOT - 1);
    network.send_message(process, &process.0);
    network.send_message(process, &(network.chain.time + SECOND).to_le_bytes());
    network.extend_log(process, 30);
    (network, process)
}

pub fn attest_value<T: Attestable + Clone>(
    network: &Network,
    unit: NodeId,
    value: T,
) -> Cosigned<T> {
    Cosigned::from_batch(&Attested::sign(&network.chain.get_identity(unit), vec![value; 3]), |_| {
        true
    })
    .unwrap()
}

/// Returns one statement of each kind by `unit`. All are true if `error` is 0, and otherwise false.
pub fn build_statements(
    network: &Network,
    process: ProcessId,
    unit: NodeId,
    error: u64,
) -> [(&'static str, ComputeStatement); 6] {
    let get_state = |slot| {
        if error == 0 {
            network.get_state(process, slot).fork()
        } else {
            network.build_false_state(process, slot)
        }
    };
    let mut result = network.results[&(process, SLOT)].clone();
    result.outbox.truncate(1 - error as usize);
    let delivery = Delivery { sequence: 1 + error, ..network.outbox[0].clone() };
    let mut timer = network.get_state(process, SLOT + 1).timer().unwrap();
    timer.wake_time += error;
    let mut outcome = network.vm.query(network.get_state(process, SLOT), b"count").unwrap();
    outcome.output.truncate(4 - error as usize);
    let answer = network.build_answer(&get_state(SLOT));
    let query_answer = StateAnswer {
        value: StateValue::Query { query: hash_object(b"count"), outcome },
        ..answer
    };
    [
        ("outbox length", ComputeStatement::Result(attest_value(network, unit, result))),
        (
            "message",
            ComputeStatement::Message(attest_value(network, unit, Message::Delivery(delivery))),
        ),
        ("timer", ComputeStatement::Message(attest_value(network, unit, Message::Timer(timer)))),
        (
            "output",
            ComputeStatement::State {
                answer: network.sign_statement(unit, query_answer),
                query: "count".into(),
            },
        ),
        ("state root", network.sign_statement(unit, answer).into()),
        (
            "state root",
            ComputeStatement::Checkpoint(network.sign_checkpoint(&get_state(30), &[unit])),
        ),
    ]
}

pub fn refute_statement(
    network: &Network,
    statement: ComputeStatement,
) -> veract_verifier::Result<Refutation> {
    network.with_verifier(|verifier| verifier.refute_statement(statement))
}

pub fn build_false_log_hash(
    network: &Network,
    process: ProcessId,
    unit: NodeId,
) -> ComputeStatement {
    let result =
        ExecutionResult { log_hash: Hash([9; 32]), ..network.results[&(process, SLOT)].clone() };
    ComputeStatement::Result(attest_value(network, unit, result))
}

#[test]
fn every_kind_of_false_statement_convicts_its_signer() {
    for index in 0..6 {
        let (mut network, process) = build_network();
        let [unit, ..] = network.get_committee(process);
        let (field, statement) = build_statements(&network, process, unit, 1)[index].clone();
        let Refutation { verdict, file } = refute_statement(&network, statement).unwrap();
        assert!(
            verdict.cause.starts_with(&format!("signed {field}"))
                && verdict.trusted_checkpoint.is_none(),
            "{verdict:?}"
        );
        assert_eq!(network.verify_file(&file).unwrap(), Verdict::FraudProof(verdict));
        let expected = Conviction {
            proof: hash_object(&file),
            culprits: vec![unit],
            revoked_checkpoint: None,
            requires_records: false,
        };
        assert_eq!(network.publish_proof(&file).unwrap(), expected);
        assert!(!network.get_committee(process).contains(&unit));
    }
}

#[test]
fn true_statements_yield_no_proof() {
    let (network, process) = build_network();
    for unit in network.get_committee(process) {
        for (_, statement) in build_statements(&network, process, unit, 0) {
            assert_error(refute_statement(&network, statement), "replay agrees with the statement");
        }
    }
}

#[test]
fn omitted_timer_convicts_only_in_a_result_that_lists_timers() {
    let (mut network, process) = Network::with_log(2);
    network.send_message(process, &1_u64.to_le_bytes());
    let slot = network.send_message(process, b"message").slot;
    let ([unit, ..], result) = (network.get_committee(process), &network.results[&(process, slot)]);
    let version_1 = ComputeStatement::ResultV1(attest_value(&network, unit, result.to_version_1()));
    assert_error(refute_statement(&network, version_1), "replay agrees with the statement");
    let omitted = ExecutionResult { timers: Vec::new(), ..result.clone() };
    let statement = ComputeStatement::Result(attest_value(&network, unit, omitted));
    let cause = refute_statement(&network, statement).unwrap().verdict.cause;
    assert_eq!(cause, "signed timer count is 0, and replay gives 1");
}

#[test]
fn log_hash_that_never_existed_convicts_without_replay() {
    let (mut network, process) = build_network();
    let [unit, ..] = network.get_committee(process);
    let refutation =
        refute_statement(&network, build_false_log_hash(&network, process, unit)).unwrap();
    assert_eq!(refutation.verdict.fraud, "false_log_hash");
    assert_eq!(network.publish_proof(&refutation.file).unwrap().culprits, [unit]);
}

#[test]
fn verdict_names_a_checkpoint_that_the_accused_did_not_sign() {
    let (network, process) = build_network();
    let [(_, statement), ..] =
        build_statements(&network, process, network.get_committee(process)[2], 1);
    assert_eq!(refute_statement(&network, statement).unwrap().verdict.trusted_checkpoint, Some(20));
}

#[test]
fn one_signer_cannot_pass_off_a_false_checkpoint() {
    let (network, process) = build_network();
    let [byzantine_node, honest, _] = network.get_committee(process);
    let false_state = network.build_false_state(process, 20);
    let mut bundle =
        change_segment(&export_bundle(&network, process, SLOT, Level::Segment), |segment| {
            segment.objects.extend(false_state.export_objects(None).map(|(_, bytes)| bytes));
        });
    let alone = network.sign_checkpoint(&false_state, &[byzantine_node]);
    let altered = CountedCheckpoint {
        checkpoint: alone.checkpoint,
        ..network.checkpoints[&(process, 20)].clone()
    };
    let repeated = network.sign_checkpoint(&false_state, &[byzantine_node, byzantine_node]);
    let statements = build_statements(&network, process, honest, 0);
    for (checkpoint, cause) in
        [(alone, "below the quorum"), (altered, "did not sign"), (repeated, "repeated")]
    {
        bundle.start = veract_verifier::BundleStart::Checkpoint(checkpoint);
        assert_error(
            network.verify_file(&network.encode_proof(Proof::Bundle(Box::new(bundle.clone())))),
            cause,
        );
        for ((_, statement), cause) in
            [(statements[0].clone(), cause), (statements[4].clone(), "only from its own parent")]
        {
            let (checkpoint, segment) =
                (bundle.start.clone().into_checkpoint(), bundle.segment.clone());
            assert_error(
                network.verify_fraud(FraudProof::FalseExecution {
                    statement,
                    premises: Vec::new(),
                    checkpoint,
                    segment,
                }),
                cause,
            );
        }
    }
}

#[test]
fn honest_answer_on_a_false_checkpoint_yields_no_proof() {
    let (network, process) = Network::with_false_checkpoints(25, 20);
    let restored = network.build_false_history(process, 20).pop().unwrap();
    let answer =
        network.sign_statement(network.get_committee(process)[2], network.build_answer(&restored));
    assert_error(refute_statement(&network, answer.into()), "replay agrees with the statement");
}

#[test]
fn conflict_after_a_false_checkpoint_accuses_its_signers() {
    let (network, process) = Network::with_false_checkpoints(35, 20);
    let [colluders @ .., honest] = network.get_committee(process);
    // A unit that restored the false state would report another output.
    let mut result = network.results[&(process, 35)].clone();
    result.outcome.output.clear();
    let result = attest_value(&network, honest, result);
    let verdict = refute_statement(&network, ComputeStatement::Result(result)).unwrap().verdict;
    assert_eq!((verdict.slot, verdict.culprits), (20, colluders.to_vec()));
}

#[test]
fn revoked_checkpoint_starts_no_proof() {
    let (mut network, process) = Network::with_false_checkpoints(35, 20);
    let bundle = export_bundle(&network, process, 35, Level::Segment);
    let statement = ComputeStatement::Result(attest_value(
        &network,
        network.get_committee(process)[0],
        network.results[&(process, 35)].clone(),
    ));
    let refutation = refute_statement(
        &network,
        ComputeStatement::Checkpoint(network.checkpoints[&(process, 20)].clone()),
    );
    network.publish_proof(&refutation.unwrap().file).unwrap();
    assert_error(
        network.verify_file(&network.encode_proof(Proof::Bundle(Box::new(bundle.clone())))),
        "is revoked",
    );
    let proof = FraudProof::FalseExecution {
        premises: Vec::new(),
        statement,
        checkpoint: bundle.start.into_checkpoint(),
        segment: bundle.segment,
    };
    assert_error(network.verify_fraud(proof), "is revoked");
}

#[test]
fn proof_is_published_although_the_registry_exceeds_a_blob() {
    let (mut network, process) = build_network();
    // A conviction that repeats its culprit is the largest record that needs no signature.
    let [unit, _, other_unit] = network.get_committee(process);
    let culprits = vec![other_unit; 1 << 19];
    for index in 0..4_096 + 25 {
        let change = match index {
            0..25 => RegistryChange::Conviction(Conviction {
                proof: Hash([0; 32]),
                culprits: culprits.clone(),
                revoked_checkpoint: None,
                requires_records: false,
            }),
            _ => RegistryChange::Module(Hash([0; 32])),
        };
        network.chain.change_registry(change, None);
    }
    let statement = build_false_log_hash(&network, process, unit);
    let file = refute_statement(&network, statement).unwrap().file;
    assert_error(network.publish_proof(&file), "fraud proof size");

    let (registry, network_id) = (network.registry(), network.registry().network_id());
    let records = ProofFile::decode(&file, network_id).unwrap().registry_update.unwrap().records;
    let blob = veract_verifier::abridge_proof(file.clone().into(), network_id).unwrap();
    let vm = veract_verifier::Vm::new(registry.parameters()).unwrap();
    let conviction = veract_verifier::verify_fraud_proof(registry, &records, &vm, &blob).unwrap();
    assert_eq!((conviction.proof, &conviction.culprits[..]), (hash_object(&blob), &[unit][..]));
    let verify_published = |records: Vec<_>| {
        veract_verifier::verify_published_proof(registry.genesis(), &records, &vm, &blob)
    };
    assert_eq!(verify_published([&records[..9], &records[3..]].concat()), Ok(conviction));
    assert_error(verify_published(records[..9].to_vec()), "omits the first");
    assert!(veract_verifier::restore_proof(&blob, network_id, &records).unwrap() == file);
}

#[test]
fn control_lane_refuses_what_would_not_verify_offline() {
    let (mut network, process) = build_network();
    let [(_, statement), ..] =
        build_statements(&network, process, network.get_committee(process)[0], 1);
    let file = ProofFile::decode(
        &refute_statement(&network, statement).unwrap().file,
        network.registry().network_id(),
    )
    .unwrap();
    assert_error(
        network.publish_proof(&ProofFile { registry_update: None, ..file.clone() }.encode()),
        "registry update does not support",
    );

    let mut forged = file;
    let Proof::Fraud(proof) = &mut forged.proof else { panic!("expected a fraud proof") };
    let FraudProof::FalseExecution { statement: ComputeStatement::Result(result), segment, .. } =
        &mut **proof
    else {
        panic!("expected a result")
    };
    result.value.outcome.fuel_used += 1;
    segment.expanded_size = u64::MAX;
    assert_error(network.publish_proof(&forged.encode()), "did not sign");
}
