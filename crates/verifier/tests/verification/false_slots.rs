//! Statements about a slot that the log does not have.

use veract_protocol::*;
use veract_verifier::{ComputeStatement, Cosigned, DataSource, Error, FraudProof, Level, Proof};

use crate::{
    assert_error,
    compute_fraud::{SLOT, attest_value, build_network, refute_statement},
    file_vectors::{Files, assert_same_verdicts, build_vectors},
    load_vectors,
    network::Network,
    premises::LostBlock,
};

const FUTURE_SLOT: Slot = 1 << 40;

/// Returns the denials that the replicas sign when they are shown `statement` without premises.
fn deny_slot(
    network: &Network,
    process: ProcessId,
    slot: Slot,
    statement: &ComputeStatement,
) -> DenialQuorum {
    let evidence_hash = hash_object(&encode(&(statement, Vec::<BlockProof>::new())));
    let (claim, source) = (SlotClaim { process, slot, evidence_hash }, network.build_source());
    let denials = source
        .replicas
        .iter()
        .map(|replica| source.read_slot_denial(replica.node_id, claim).unwrap());
    DenialQuorum {
        membership: 0,
        signatures: denials.map(|denial| (denial.signer, denial.signature)).collect(),
    }
}

fn encode_accusation(
    network: &Network,
    denial: DenialQuorum,
    statement: &ComputeStatement,
    premises: &[BlockProof],
) -> Vec<u8> {
    let (statement, premises) = (statement.clone(), premises.to_vec());
    network.encode_proof(Proof::Fraud(Box::new(FraudProof::FalseSlot {
        denial,
        statement,
        premises,
    })))
}

fn build_statement_files() -> Files {
    let (network, process) = build_network();
    let [unit, ..] = network.get_committee(process);
    let attest_result = |slot| {
        let result = ExecutionResult { slot, ..network.results[&(process, SLOT)].clone() };
        ComputeStatement::Result(attest_value(&network, unit, result))
    };
    let sign_answer = |slot| {
        let answer = StateAnswer { slot, ..network.build_answer(network.get_state(process, SLOT)) };
        ComputeStatement::from(network.sign_statement(unit, answer))
    };
    let (shorter, _) = Network::with_log(SLOT - 1);
    let counted = ComputeStatement::Checkpoint(network.checkpoints[&(process, 30)].clone());
    let accuse_signer = |slot, denied: &_, accused: &_, signature_count| {
        let mut denial = deny_slot(&shorter, process, slot, denied);
        denial.signatures.truncate(signature_count);
        encode_accusation(&network, denial, accused, &[])
    };
    let (result, empty_answer) = (attest_result(FUTURE_SLOT), sign_answer(0));
    let (mut recovered, _) = Network::with_log(SLOT - 1);
    recovered.chain.record_recovery(1);
    let accuse_lost_result = |registry_source| {
        let lost = attest_result(SLOT);
        encode_accusation(registry_source, deny_slot(&recovered, process, SLOT, &lost), &lost, &[])
    };
    let files = [
        ("refused: slot that a recovery lost, old registry", accuse_lost_result(&network)),
        ("refused: slot that a recovery lost, new registry", accuse_lost_result(&recovered)),
        ("result of a future slot", accuse_signer(FUTURE_SLOT, &result, &result, 3)),
        ("answer about a future slot", refute_statement(&network, sign_answer(31)).unwrap().file),
        ("refused: one slot denial short", accuse_signer(FUTURE_SLOT, &result, &result, 2)),
        (
            "refused: denial of another slot",
            accuse_signer(31, &attest_result(SLOT), &attest_result(SLOT), 3),
        ),
        (
            "refused: slot denial that precedes the result",
            accuse_signer(SLOT, &result, &attest_result(SLOT), 3),
        ),
        (
            "refused: slot denial against the empty state",
            accuse_signer(0, &empty_answer, &empty_answer, 3),
        ),
        ("refused: slot denial against a checkpoint", accuse_signer(30, &counted, &counted, 3)),
    ];
    files.map(|(name, file)| (name.to_owned(), file)).into()
}

/// A unit attests a delivery before its block is certified, while the replicas may still deny its slot.
fn build_premise_files() -> Files {
    let case @ LostBlock { network, lost_header, .. } = &LostBlock::new();
    let delivery = Delivery { source_slot: SLOT + 1, ..build_network().0.outbox[0].clone() };
    let (process, value) = (delivery.source, Message::Delivery(delivery));
    let attest_delivery = |header| {
        let identity = network.chain.get_identity(network.get_committee(process)[0]);
        let premise =
            Some(Premise { block: BlockId::new(header), generation: GenerationNumber(0) });
        let attestation =
            Attested::sign_with_premise(&identity, premise, vec![()], &[value.compute_leaf()]);
        ComputeStatement::Message(Cosigned {
            value: value.clone(),
            attestations: vec![attestation],
        })
    };
    let accuse_signer = |statement: &_, premises: &[_]| {
        encode_accusation(
            network,
            deny_slot(network, process, SLOT + 1, statement),
            statement,
            premises,
        )
    };
    let proof = case.prove_block(lost_header.metadata.height);
    let (lost, certified) = (attest_delivery(lost_header), attest_delivery(&proof.header));
    let files = [
        (
            "future slot with a certified premise",
            refute_statement(network, certified.clone()).unwrap().file,
        ),
        ("refused: slot of a lost premise", accuse_signer(&lost, &[])),
        (
            "refused: slot denial that precedes the premise's certificate",
            accuse_signer(&certified, std::slice::from_ref(&proof)),
        ),
    ];
    files.map(|(name, file)| (name.to_owned(), file)).into()
}

#[test]
fn slot_denial_convicts_only_if_it_follows_the_statement_and_its_premises() {
    let vectors = build_vectors(&[build_statement_files(), build_premise_files()].concat());
    assert_same_verdicts(&load_vectors("proof-files-slots.json", || vectors));
}

#[test]
fn stored_delivery_from_an_absent_slot_convicts_its_signers() {
    for (source_slot, is_spawned) in [(FUTURE_SLOT, true), (0, true), (1, false)] {
        let (mut network, process) = build_network();
        let mut source = process;
        source.0[12] ^= u8::from(!is_spawned);
        let message =
            Message::Delivery(Delivery { source, source_slot, ..network.outbox[0].clone() });
        let (message_id, entry) = (message.compute_id(), network.chain.build_entry(message));
        let proposal = network.chain.build_proposal(vec![entry]);
        let signers = Vec::from_iter(proposal.evidence.iter().map(|attested| attested.signer));
        network.chain.append_proposal(proposal);

        let mut minority = network.build_source();
        minority.replicas.truncate(2);
        let verifier = network.open_verifier(&minority);
        assert!(matches!(verifier.refute_message(message_id), Err(Error::Source(_))));
        assert!(matches!(verifier.verify_cascade(message_id, Level::Full), Err(Error::Source(_))));

        let cascade =
            network.with_verifier(|verifier| verifier.verify_cascade(message_id, Level::Full));
        assert_error(cascade, "did not send it");
        let refutation =
            network.with_verifier(|verifier| verifier.refute_message(message_id)).unwrap();
        assert_eq!(refutation.verdict.fraud, "false_slot");
        assert_eq!(network.publish_proof(&refutation.file).unwrap().culprits, signers);
    }
}
