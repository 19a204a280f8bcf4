//! `docs/spec/vectors/proof-files*.json`: files that every implementation accepts or refuses alike.

use std::sync::Arc;

use serde_json::{Value, json};
use veract_protocol::{
    BlockProof, Entry, Genesis, Hash, Message, NodeId, ProposalHeader, ProposalLink,
};
use veract_verifier::*;

use crate::{
    bundle::{change_segment, export_bundle},
    compute_fraud::{self, build_false_log_hash, build_statements, refute_statement},
    cuts, load_vectors,
    network::Network,
    premises::LostBlock,
    scheduler_fraud::{build_rival_entries, certify_on_fork, fail_over},
};

/// Each file with its name. The names of the files to refuse start with `refused`.
pub type Files = Vec<(String, Vec<u8>)>;

fn build_scheduler_files() -> Files {
    let (mut network, proposal, rival) = build_rival_entries();
    let (rival_proposal, equivocation) = network.sign_proposal(proposal.header, rival.clone());
    let forked = certify_on_fork(&network, rival_proposal);
    let assignment = network.chain.append_proposal(proposal);
    let header = fail_over(&mut network, NodeId(1));
    let (_, rebinding) = network.sign_proposal(header, rival);
    let mut short = assignment.clone();
    let certificate = Arc::make_mut(&mut short.proof.lane_proof.certificate);
    Arc::make_mut(&mut certificate.certificate).signatures.pop();
    let refute_slice =
        |slice| network.with_verifier(|verifier| verifier.refute_slice(slice)).unwrap().file;
    let encode_fraud = |proof| network.encode_proof(Proof::Fraud(Box::new(proof)));
    let grant = network
        .build_source()
        .get_grant(assignment.proof.header.metadata.lane, equivocation.header.grant)
        .unwrap();
    let files = [
        ("assignment", network.encode_proof(Proof::Assignment(Box::new(assignment.clone())))),
        (
            "refused: certificate one vote short",
            network.encode_proof(Proof::Assignment(Box::new(short))),
        ),
        ("equivocation", refute_slice(&equivocation)),
        ("rebinding", refute_slice(&rebinding)),
        (
            "conflicting assignments",
            encode_fraud(FraudProof::from_conflict(&assignment, &forked).unwrap()),
        ),
        (
            "refused: equivocation across grants",
            encode_fraud(FraudProof::Equivocation {
                first: assignment.slice.clone(),
                second: rebinding.clone(),
            }),
        ),
        (
            "refused: grant precedes the assignment",
            encode_fraud(FraudProof::Rebinding { assignment, grant, slice: equivocation.clone() }),
        ),
    ];
    files.map(|(name, file)| (name.to_owned(), file)).into()
}

/// Proposal headers of version 2. Each signature stands alone, whatever its link.
fn build_link_files() -> Files {
    let (mut network, proposal, rival) = build_rival_entries();
    let (header, entry) = (proposal.header, proposal.entries[0].clone().into_entry());
    assert!(header.previous.is_some());
    let assignment = network.chain.append_proposal(proposal);
    let other_link = Some(ProposalLink([7; 16]));
    let relink_assignment = |previous| {
        let mut assignment = assignment.clone();
        assignment.slice.header.previous = previous;
        network.encode_proof(Proof::Assignment(Box::new(assignment)))
    };
    let accuse_scheduler = |previous, entry: &Entry| {
        let (_, second) =
            network.sign_proposal(ProposalHeader { previous, ..header }, entry.clone());
        let proof = FraudProof::Equivocation { first: assignment.slice.clone(), second };
        network.encode_proof(Proof::Fraud(Box::new(proof)))
    };
    let (logged, process) = Network::with_log(3);
    let bundle = Proof::Bundle(Box::new(export_bundle(&logged, process, 3, Level::Full)));
    let files = [
        ("assignment with a link", relink_assignment(header.previous)),
        ("refused: altered link", relink_assignment(other_link)),
        ("refused: removed link", relink_assignment(None)),
        ("equivocation with equal links", accuse_scheduler(header.previous, &rival)),
        ("equivocation with different links", accuse_scheduler(other_link, &rival)),
        ("equivocation with and without a link", accuse_scheduler(None, &rival)),
        ("refused: one entry with different links", accuse_scheduler(other_link, &entry)),
        ("bundle of linked proposals", logged.encode_proof(bundle)),
    ];
    files.map(|(name, file)| (name.to_owned(), file)).into()
}

/// Entries of version 6, alone and after those of version 5.
fn build_version_6_files() -> Files {
    let mut network = Network::new();
    network.chain.is_version_5 = true;
    let process = network.spawn_process(0);
    network.extend_log(process, 4);
    network.chain.is_version_5 = false;
    network.extend_log(process, 12);
    let export_file = |network: &Network, slot, level| {
        network.encode_proof(Proof::Bundle(Box::new(export_bundle(network, process, slot, level))))
    };
    let message = network.sign_message(process, b"");
    let assignment =
        Proof::Assignment(Box::new(network.chain.clone().append_messages(vec![message])));
    let files = [
        ("assignment of version 6", network.encode_proof(assignment)),
        ("bundle with entries of versions 5 and 6", export_file(&network, 12, Level::Full)),
        ("bundle from a root of version 6", export_file(&network, 12, Level::Segment)),
    ];
    files.map(|(name, file)| (name.to_owned(), file)).into()
}

fn build_compute_files() -> Files {
    let (network, process) = compute_fraud::build_network();
    let [signer, second_signer, outsider] = network.get_committee(process);
    let kinds =
        ["result", "delivery", "timer", "query answer", "state root", "checkpoint of one signer"];
    let [(_, trusting), ..] = build_statements(&network, process, outsider, 1);
    let counted =
        network.sign_checkpoint(&network.build_false_state(process, 10), &[signer, second_signer]);
    let statements = kinds
        .into_iter()
        .zip(build_statements(&network, process, signer, 1).map(|(_, statement)| statement))
        .chain([
            ("result, from a trusted checkpoint", trusting),
            ("counted checkpoint", ComputeStatement::Checkpoint(counted)),
            ("log hash", build_false_log_hash(&network, process, signer)),
        ]);
    let mut files: Files = statements
        .map(|(kind, statement)| {
            (format!("false {kind}"), refute_statement(&network, statement).unwrap().file)
        })
        .collect();
    let [(_, statement), ..] = build_statements(&network, process, signer, 0);
    let Bundle { start, segment, .. } =
        export_bundle(&network, process, compute_fraud::SLOT, Level::Segment);
    let accusation = FraudProof::FalseExecution {
        statement,
        premises: Vec::new(),
        checkpoint: start.into_checkpoint(),
        segment,
    };
    files.push((
        "refused: true result".to_owned(),
        network.encode_proof(Proof::Fraud(Box::new(accusation))),
    ));
    files
}

fn build_premise_files() -> Files {
    let case = LostBlock::new();
    let lost = &case.lost_header;
    let replacement = case.prove_block(lost.metadata.height);
    let false_proof = BlockProof { header: lost.clone(), ..replacement.clone() };
    // These heights sort differently as decimal text.
    let proofs = [9, 10].map(|height| case.prove_block(height));
    let files = [
        (
            "false delivery with certified premises",
            case.build_accusation(&[&proofs[1].header, &proofs[0].header], &proofs),
        ),
        ("refused: unproven premise", case.build_accusation(&[lost], &[])),
        ("refused: replaced premise", case.build_accusation(&[lost], &[replacement])),
        ("refused: uncertified premise", case.build_accusation(&[lost], &[false_proof])),
    ];
    let encode_fraud = |proof| case.network.encode_proof(Proof::Fraud(Box::new(proof)));
    files.map(|(name, proof)| (name.to_owned(), encode_fraud(proof))).into()
}

fn build_bundle_files() -> Files {
    let (mut network, process) = Network::with_log(10);
    network.send_message(process, &process.0);
    network.deliver_all();
    network.send_message(process, b"!");
    let bundle = export_bundle(&network, process, 13, Level::Segment);
    let damage_signature = |segment: &mut Segment| match &mut segment.log.entries[0].message {
        Message::Client(message) => message.signature.0[0] ^= 1,
        message => panic!("expected a client message, got {message:?}"),
    };
    let bundles = [
        ("bundle from a checkpoint, ending in a trap", bundle.clone()),
        ("bundle from the empty state", export_bundle(&network, process, 12, Level::Full)),
        ("refused: wrong state root", Bundle { state_root: Hash::ZERO, ..bundle.clone() }),
        (
            "refused: changed timestamp",
            change_segment(&bundle, |segment| segment.log.entries[0].timestamp += 1),
        ),
        (
            "refused: reordered entries",
            change_segment(&bundle, |segment| segment.log.entries.swap(0, 1)),
        ),
        ("refused: invalid client signature", change_segment(&bundle, damage_signature)),
        (
            "refused: one attestation short",
            change_segment(&bundle, |segment| segment.log.provenance[1].evidence.truncate(1)),
        ),
        (
            "refused: missing state object",
            change_segment(&bundle, |segment| drop(segment.objects.remove(0))),
        ),
        ("refused: missing module", change_segment(&bundle, |segment| drop(segment.objects.pop()))),
        (
            "refused: expansion ratio",
            Bundle {
                segment: Compressed { expanded_size: 1 << 30, ..bundle.segment.clone() },
                ..bundle.clone()
            },
        ),
    ];
    let mut files: Files = bundles
        .map(|(name, bundle)| {
            (name.to_owned(), network.encode_proof(Proof::Bundle(Box::new(bundle))))
        })
        .into();
    let intact = files[0].1.clone();
    files.push(("refused: truncated".to_owned(), intact[..intact.len() - 1].to_vec()));
    files.push(("refused: trailing byte".to_owned(), [&intact[..], &[0]].concat()));
    files.push((
        "refused: other network".to_owned(),
        [&intact[..9], &[0; 32], &intact[41..]].concat(),
    ));
    files
}

fn build_vector(genesis: &Genesis, name: &str, file: &[u8]) -> Value {
    let verdict =
        verify_file(genesis, &Vm::new(&genesis.parameters).unwrap(), file, DEFAULT_MAX_FUEL);
    assert_eq!(verdict.is_err(), name.starts_with("refused"), "{name}: {verdict:?}");
    match verdict {
        Ok(verdict) => json!({ "name": name, "file": hex::encode(file), "verdict": verdict }),
        Err(error) => {
            json!({ "name": name, "file": hex::encode(file), "error": error.to_string() })
        }
    }
}

pub fn build_vectors(files: &Files) -> Value {
    let genesis = Network::new().registry().genesis().clone();
    let files: Vec<_> =
        files.iter().map(|(name, file)| build_vector(&genesis, name, file)).collect();
    json!({ "genesis": genesis, "files": files })
}

/// Compressors may differ, so the committed files are verified instead of compared with new ones.
pub fn assert_same_verdicts(vectors: &Value) {
    for vector in vectors["files"].as_array().unwrap() {
        let genesis = vector.get("genesis").unwrap_or(&vectors["genesis"]);
        let genesis = serde_json::from_value(genesis.clone()).unwrap();
        let file = hex::decode(vector["file"].as_str().unwrap()).unwrap();
        let actual = build_vector(&genesis, vector["name"].as_str().unwrap(), &file);
        for key in ["verdict", "error"] {
            assert_eq!(actual[key], vector[key], "{}", vector["name"]);
        }
    }
}

/// `UPDATE_VECTORS` leaves these files alone, because no later code can write them again.
#[test]
fn proof_files_of_earlier_releases_keep_their_verdicts() {
    for text in [
        include_str!("../../../../docs/spec/vectors/proof-files.json"),
        include_str!("../../../../docs/spec/vectors/proof-files-2.json"),
    ] {
        assert_same_verdicts(&serde_json::from_str(text).unwrap());
    }
}

#[test]
fn new_files_of_each_kind_are_accepted_or_refused_as_named() {
    let genesis = Network::new().registry().genesis().clone();
    let files = [
        build_scheduler_files(),
        build_bundle_files(),
        build_compute_files(),
        build_premise_files(),
        cuts::build_files(),
        crate::origins::build_files(),
        build_link_files(),
    ];
    for (name, file) in files.concat() {
        let vector = build_vector(&genesis, &name, &file);
        assert_eq!(vector["verdict"].is_null(), name.starts_with("refused"), "{name}");
    }
    let (genesis, file) = cuts::build_partially_replicated_file();
    build_vector(&genesis, "refused: cut with a replication factor", &file);
}

#[test]
fn committed_files_with_linked_proposals_keep_their_verdicts() {
    assert_same_verdicts(&load_vectors(
        "proof-files-3.json",
        || build_vectors(&build_link_files()),
    ));
}

#[test]
fn committed_files_against_invented_parents_keep_their_verdicts() {
    let vectors = build_vectors(&crate::origins::build_parent_files());
    assert_same_verdicts(&load_vectors("proof-files-parents.json", || vectors));
}

#[test]
fn committed_files_across_a_recovery_keep_their_verdicts() {
    let vectors = build_vectors(&crate::recoveries::build_files());
    assert_same_verdicts(&load_vectors("proof-files-recovery.json", || vectors));
}

#[test]
fn committed_files_with_entries_of_version_6_keep_their_verdicts() {
    assert_same_verdicts(&load_vectors("proof-files-4.json", || {
        build_vectors(&build_version_6_files())
    }));
}
