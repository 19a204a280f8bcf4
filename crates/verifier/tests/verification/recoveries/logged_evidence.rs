//! Messages that were forged before a recovery, and that the log has kept.

use veract_protocol::*;
use veract_verifier::{ComputeStatement, FraudProof, Level, LoggedEvidence, Proof, ProofFile};

use super::EPOCH;
use crate::{
    assert_error,
    compute_fraud::{attest_value, refute_statement},
    corrections::list_refuted_slots,
    file_vectors::{Files, assert_same_verdicts, build_vectors},
    follower::{audit_forged_message, forge_payload},
    load_vectors,
    network::Network,
};

#[test]
fn message_that_was_forged_before_a_recovery_is_marked() {
    let (network, target) = audit_forged_message(|_| {});
    assert_eq!(list_refuted_slots(&network, target, Level::Full), [2]);
    let (network, target) =
        audit_forged_message(|network| _ = network.chain.record_recovery(EPOCH));
    assert_eq!(list_refuted_slots(&network, target, Level::Full), [2]);
}

/// Returns a network whose last slot has sent `delivery`, which is not scheduled yet.
fn build_network(replication_factor: Option<u16>) -> (Network, Delivery) {
    let mut network = Network::with_replication_factor(replication_factor);
    let [source, target] = [0, 1].map(|shard| network.spawn_process(shard));
    network.send_message(source, &[&target.0[..], b"pay 5"].concat());
    let delivery = network.outbox.pop_front().unwrap();
    (network, delivery)
}

/// Records a recovery, after which both lanes certify a block.
fn recover_network(network: &mut Network, delivery: &Delivery) {
    network.chain.record_recovery(EPOCH);
    for process in [delivery.source, delivery.target] {
        network.send_message(process, b"later");
    }
}

fn refute_message(network: &Network, message_id: MessageId) -> veract_verifier::Result<Vec<u8>> {
    network.with_verifier(|verifier| Ok(verifier.refute_message(message_id)?.file))
}

fn build_files() -> Files {
    let (mut network, delivery) = build_network(None);
    let [first, _, third] = network.get_committee(delivery.source);
    let forged = forge_payload(&delivery);
    let unlogged = [first, third].map(|unit| attest_value(&network, unit, forged.clone()));
    let forged_id = network.schedule_message(forged).message_id();
    recover_network(&mut network, &delivery);
    let file = refute_message(&network, forged_id).unwrap();
    let change_statement = |change: &dyn Fn(&mut ComputeStatement)| {
        let mut proof = ProofFile::decode(&file, network.registry().network_id()).unwrap().proof;
        let Proof::Fraud(fraud) = &mut proof else { unreachable!() };
        let FraudProof::FalseExecution { statement, .. } = &mut **fraud else { unreachable!() };
        change(statement);
        network.encode_proof(proof)
    };
    let accuse_third = |change_evidence: &dyn Fn(&mut LoggedEvidence)| {
        change_statement(&|statement| {
            let ComputeStatement::LoggedMessage(cosigned, logged) = statement else {
                unreachable!()
            };
            *cosigned = unlogged[1].clone();
            change_evidence(logged);
        })
    };
    let add_third = |logged: &mut LoggedEvidence| {
        let Attested { signer, signature, .. } = unlogged[1].attestations[0];
        logged.evidence.push(Attested { signer, signature, ..logged.evidence[0].clone() });
    };
    let remove_evidence = |statement: &mut ComputeStatement| {
        *statement = ComputeStatement::Message(unlogged[0].clone());
    };
    let files = [
        ("forged message that a recovery has kept", file.clone()),
        ("refused: attestation that the log lacks", accuse_third(&|_| {})),
        ("refused: evidence that the log lacks", accuse_third(&add_third)),
        ("refused: attestation without its evidence", change_statement(&remove_evidence)),
    ];
    files.map(|(name, file)| (name.to_owned(), file)).into()
}

#[test]
fn only_an_attestation_that_the_log_has_kept_convicts_after_a_recovery() {
    let (network, delivery) = build_network(None);
    let files = build_files();
    let veract_verifier::Verdict::FraudProof(verdict) = network.verify_file(&files[0].1).unwrap()
    else {
        panic!("expected a fraud proof")
    };
    assert_eq!(verdict.culprits, network.get_committee(delivery.source)[..2]);
    let causes = ["does not hold the attestation", "not that of the certified", "signature"];
    for ((_, file), cause) in files[1..].iter().zip(causes) {
        assert_error(network.verify_file(file), cause);
    }
    assert_same_verdicts(&load_vectors("proof-files-logged.json", || build_vectors(&files)));
}

#[test]
fn true_message_from_before_a_recovery_convicts_nobody() {
    let (mut network, delivery) = build_network(None);
    let message_id = network.schedule_message(Message::Delivery(delivery.clone())).message_id();
    recover_network(&mut network, &delivery);
    assert_error(refute_message(&network, message_id), "replay agrees");
}

/// Its lanes commit alone, so the target's lane may have kept a true message whose source slot is lost.
#[test]
fn logged_attestation_convicts_nobody_with_a_replication_factor() {
    let (mut network, delivery) = build_network(Some(3));
    let (forged, unit) = (forge_payload(&delivery), network.get_committee(delivery.source)[0]);
    let cosigned = attest_value(&network, unit, forged.clone());
    let entry = network.schedule_message(forged);
    recover_network(&mut network, &delivery);
    refute_message(&network, entry.message_id()).unwrap_err();
    let page = network.chain.read_log(delivery.target, entry.slot..=entry.slot);
    let (assignment, evidence) = (page.anchor.unwrap(), page.provenance[0].evidence.clone());
    let logged = LoggedEvidence { assignment, evidence };
    let statement = ComputeStatement::LoggedMessage(cosigned, logged.into());
    assert_error(refute_statement(&network, statement), "replication_factor");
}
