//! Evidence from both sides of a recovery, whose slots from [`LOST_SLOT`] on differ.

mod logged_evidence;

use veract_protocol::*;
use veract_verifier::{
    Bundle, ComputeStatement, FraudProof, Level, Proof, ReplayOptions, Vm, verify_unpublished_proof,
};

use crate::{
    assert_error,
    bundle::export_bundle,
    compute_fraud::{attest_value, build_false_log_hash, refute_statement},
    file_vectors::Files,
    network::Network,
};

const EPOCH: RecoveryEpoch = 1_800_000_000;
const LOST_SLOT: Slot = 14;
/// A checkpoint's slot.
const LAST_SLOT: Slot = 20;

/// Returns a log with a checkpoint and a delivery, which ends before [`LOST_SLOT`].
fn build_backup() -> (Network, ProcessId) {
    let (mut network, process) = Network::with_log(LOST_SLOT - 3);
    network.send_message(process, &process.0);
    network.deliver_all();
    (network, process)
}

/// Returns the abandoned network and the recovered one.
fn build_histories() -> ([Network; 2], ProcessId) {
    let ((mut abandoned, process), (mut recovered, _)) = (build_backup(), build_backup());
    abandoned.send_message(process, &process.0);
    recovered.chain.record_recovery(EPOCH);
    recovered.send_message(process, b"other");
    let mut networks = [abandoned, recovered];
    networks.iter_mut().for_each(|network| network.extend_log(process, LAST_SLOT));
    (networks, process)
}

fn read_assignment(network: &Network, process: ProcessId, slot: Slot) -> Assignment {
    network.chain.read_log(process, slot..=slot).anchor.unwrap()
}

/// Returns proofs that pair true statements about `accused` with the log of `other`.
fn build_accusations(accused: &Network, other: &Network, process: ProcessId) -> Vec<FraudProof> {
    let [unit, ..] = accused.get_committee(process);
    let answer = accused.build_answer(accused.get_state(process, LAST_SLOT));
    let result = accused.results[&(process, LAST_SLOT)].clone();
    let mut statements = vec![
        (LAST_SLOT, accused.sign_statement(unit, answer).into()),
        (LAST_SLOT, ComputeStatement::Result(attest_value(accused, unit, result))),
        (
            LAST_SLOT,
            ComputeStatement::Checkpoint(accused.checkpoints[&(process, LAST_SLOT)].clone()),
        ),
    ];
    statements.extend(accused.outbox.iter().cloned().map(Message::Delivery).map(|message| {
        (LOST_SLOT, ComputeStatement::Message(attest_value(accused, unit, message)))
    }));
    let [first, second] = [accused, other].map(|log| read_assignment(log, process, LOST_SLOT));
    let mut proofs = vec![FraudProof::ConflictingAssignments { first, second }];
    for (slot, statement) in statements {
        let Bundle { start, segment, .. } = export_bundle(other, process, slot, Level::Segment);
        let has_parent =
            matches!(statement, ComputeStatement::State { .. } | ComputeStatement::Checkpoint(_));
        proofs.push(FraudProof::FalseExecution {
            statement: statement.clone(),
            premises: Vec::new(),
            checkpoint: start.into_checkpoint().filter(|_| !has_parent),
            segment,
        });
        let assignment = read_assignment(other, process, slot);
        proofs.push(FraudProof::FalseLogHash { statement, assignment });
    }
    proofs
}

/// Returns a recovered network whose kept checkpoint at slot 10 is false, and its refutation.
fn refute_kept_checkpoint() -> (Network, Vec<u8>) {
    let (mut network, process) = Network::with_false_checkpoints(12, 7);
    network.chain.record_recovery(EPOCH);
    network.extend_log(process, 13);
    let statement = ComputeStatement::Checkpoint(network.checkpoints[&(process, 10)].clone());
    let file = refute_statement(&network, statement).unwrap().file;
    (network, file)
}

pub fn build_files() -> Files {
    let ([abandoned, recovered], process) = build_histories();
    let mut files = Files::new();
    for (name, accused, other) in [("old", &abandoned, &recovered), ("new", &recovered, &abandoned)]
    {
        for (index, proof) in build_accusations(accused, other, process).into_iter().enumerate() {
            for (registry, network) in [("old", &abandoned), ("new", &recovered)] {
                files.push((
                    format!(
                        "refused: accusation {index} of the {name} history, {registry} registry"
                    ),
                    network.encode_proof(Proof::Fraud(Box::new(proof.clone()))),
                ));
            }
        }
    }
    let lost = Proof::Assignment(Box::new(read_assignment(&abandoned, process, LOST_SLOT)));
    let export = |level| Proof::Bundle(Box::new(export_bundle(&recovered, process, 15, level)));
    files.extend(
        [
            ("lost assignment under its own registry", abandoned.encode_proof(lost.clone())),
            ("refused: lost assignment after the recovery", recovered.encode_proof(lost)),
            ("bundle across a recovery", recovered.encode_proof(export(Level::Full))),
            ("bundle from a kept checkpoint", recovered.encode_proof(export(Level::Segment))),
            ("false checkpoint that a recovery has kept", refute_kept_checkpoint().1),
        ]
        .map(|(name, file)| (name.to_owned(), file)),
    );
    files
}

#[test]
fn evidence_of_another_history_convicts_nobody() {
    let ([_, mut recovered], _) = build_histories();
    for (name, file) in build_files().iter().filter(|(name, _)| name.contains("accusation")) {
        assert!(recovered.verify_file(file).is_err(), "{name}");
        assert!(recovered.publish_proof(file).is_err(), "{name}");
    }
}

#[test]
fn refusal_of_a_proof_from_before_a_recovery_names_the_recovery() {
    // With three more modules, the abandoned registry has more versions than the recovered one.
    for module_count in [0, 3] {
        let ([mut abandoned, mut recovered], process) = build_histories();
        for index in 0..module_count {
            abandoned.chain.upload_module(&[index]);
        }
        abandoned.extend_log(process, crate::compute_fraud::SLOT);
        let [unit, ..] = abandoned.get_committee(process);
        let statement = build_false_log_hash(&abandoned, process, unit);
        let file = refute_statement(&abandoned, statement).unwrap().file;
        assert_eq!(abandoned.publish_proof(&file).unwrap().culprits, [unit]);

        let expected = format!("the file precedes the network's recovery of epoch {EPOCH}");
        assert_error(recovered.publish_proof(&file), &expected);
        let vm = Vm::new(recovered.registry().parameters()).unwrap();
        assert_error(verify_unpublished_proof(recovered.registry(), &vm, &file, 1), &expected);
    }
}

#[test]
fn byzantine_nodes_are_convicted_after_a_recovery() {
    let (mut network, file) = refute_kept_checkpoint();
    assert!(network.publish_proof(&file).unwrap().revoked_checkpoint.is_some());

    let ([_, mut recovered], process) = build_histories();
    recovered.extend_log(process, crate::compute_fraud::SLOT);
    let [unit, ..] = recovered.get_committee(process);
    let statement = build_false_log_hash(&recovered, process, unit);
    let file = refute_statement(&recovered, statement).unwrap().file;
    assert_eq!(recovered.publish_proof(&file).unwrap().culprits, [unit]);
}

#[test]
fn audit_accepts_the_records_of_both_histories() {
    let ([_, recovered], _) = build_histories();
    assert_eq!(recovered.run_audit().violations, []);
}

#[test]
fn attestation_of_a_lost_slot_admits_no_delivery() {
    let ([abandoned, recovered], process) = build_histories();
    let [unit, ..] = abandoned.get_committee(process);
    let message = Message::Delivery(abandoned.outbox[0].clone());
    let attested = Attested::sign(&abandoned.chain.get_identity(unit), vec![message]);
    assert_error(admission::verify_deliveries(recovered.registry(), &attested), "did not sign");
}

#[test]
fn verifier_does_not_combine_data_from_both_sides_of_a_recovery() {
    let (mut network, process) = Network::with_log(1);
    let other = network.spawn_process(1);
    network.chain.record_recovery(EPOCH);
    network.send_message(process, b"later");
    let mut source = network.build_source();
    source.has_stale_leader = true;
    let verifier = network.open_verifier(&source);
    let find_slot = |process, slot| {
        verifier.find_message(network.results[&(process, slot)].message_id, Some(process))
    };
    find_slot(other, 1).unwrap().unwrap();
    assert!(matches!(find_slot(process, 2), Err(veract_verifier::Error::Source(_))));
    find_slot(process, 2).unwrap().unwrap();
}

#[test]
fn listed_checkpoint_of_a_lost_slot_fails_no_verification() {
    let ([abandoned, mut recovered], process) = build_histories();
    let signers = &abandoned.get_committee(process)[..2];
    let lost = abandoned.sign_checkpoint(abandoned.get_state(process, LOST_SLOT), signers);
    recovered.chain.append_block(LaneId(0), vec![Record::Checkpoint(lost)]);
    for level in [Level::Full, Level::Segment] {
        let options = ReplayOptions { slot: Some(LOST_SLOT + 1), level, ..Default::default() };
        let report = recovered.with_verifier(|verifier| verifier.verify_process(process, &options));
        assert!(report.unwrap().valid);
    }
}
