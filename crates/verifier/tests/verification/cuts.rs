//! Certificates that sign a cut, and premises that name a generation.

use std::sync::Arc;

use veract_protocol::*;
use veract_verifier::{FraudProof, Level, Proof, Verdict};

use crate::{
    assert_error,
    bundle::export_bundle,
    file_vectors::Files,
    network::Network,
    premises::LostBlock,
    scheduler_fraud::{build_rival_entries, fail_over},
};

/// Returns `assignment` under a new cut, which is neither the first nor the last certified one.
fn certify_by_cut(network: &mut Network, mut assignment: Assignment) -> Assignment {
    let BlockMetadata { lane, height, .. } = assignment.proof.header.metadata;
    network.chain.append_cut();
    network.chain.append_cut();
    network.chain.append_block(LaneId::CUTS, Vec::new());
    assignment.proof.lane_proof = network.chain.prove_blocks(lane, height..=height);
    assert!(assignment.proof.lane_proof.certificate.cut.is_some());
    assignment
}

/// Returns an assignment in lane 1 that a cut certifies together with a later block.
fn build_cut_assignment(network: &mut Network) -> Assignment {
    network.spawn_process(0);
    let process = network.spawn_process(1);
    let message = network.sign_message(process, b"bid");
    let assignment = network.chain.append_messages(vec![message]);
    network.chain.append_block(LaneId(1), Vec::new());
    certify_by_cut(network, assignment)
}

fn encode_assignment(network: &Network, assignment: Assignment) -> Vec<u8> {
    network.encode_proof(Proof::Assignment(Box::new(assignment)))
}

/// Returns the name, the expected error and the file of each alteration of a cut certificate.
fn list_altered_files(
    network: &Network,
    assignment: &Assignment,
) -> Vec<(&'static str, &'static str, Vec<u8>)> {
    let alter_file = |alter: &dyn Fn(&mut Certificate, &mut Option<CutPath>)| {
        let mut assignment = assignment.clone();
        let LaneCertificate { certificate, cut } =
            Arc::make_mut(&mut assignment.proof.lane_proof.certificate);
        alter(Arc::make_mut(certificate), cut);
        encode_assignment(network, assignment)
    };
    let alter_path =
        |alter: &dyn Fn(&mut CutPath)| alter_file(&|_, cut| alter(cut.as_mut().unwrap()));
    let other_lane = network.chain.prove_blocks(LaneId(0), 1..=1).certificate.cut.clone().unwrap();
    let last_cut = &network.chain.lanes[&LaneId::CUTS][1];
    let mut uncertified_cut = Block::clone(last_cut);
    uncertified_cut.metadata.term.0 += 1;
    let uncertified_location = HashedBlock::new(uncertified_cut).locate_record(1);
    vec![
        (
            "cut certificate one vote short",
            "below the quorum",
            alter_file(&|certificate, _| certificate.signatures.truncate(2)),
        ),
        (
            "votes for a cut in another term",
            "did not sign",
            alter_file(&|certificate, _| certificate.vote.term.0 += 1),
        ),
        ("votes for a cut without a cut path", "truncated", alter_file(&|_, cut| *cut = None)),
        (
            "head of another lane",
            "certificate is for lane 0",
            alter_path(&|cut| *cut = other_lane.clone()),
        ),
        (
            "head that is not in the cut",
            "record is not in block",
            alter_path(&|cut| cut.location = other_lane.location.clone()),
        ),
        (
            "cut that is not under the certified root",
            "not under the certified root of lane 65534",
            alter_path(&|cut| cut.location = uncertified_location.clone()),
        ),
        ("cut path with an extra hash", "proof", alter_path(&|cut| cut.path.push(Hash::ZERO))),
        ("block above the head of the cut", "outside the certified height", {
            let mut fork = network.chain.clone();
            let message =
                fork.sign_message(&network.key, assignment.slice.entries.items[0].1.process(), b"");
            let mut later = fork.append_messages(vec![message.into()]);
            later.proof.lane_proof.certificate = assignment.proof.lane_proof.certificate.clone();
            encode_assignment(network, later)
        }),
    ]
}

/// Returns a rebinding whose assignment has a version 1 certificate, and whose grant has a cut.
fn build_rebinding_file() -> Vec<u8> {
    let (mut network, proposal, rival) = build_rival_entries();
    let assignment = network.chain.append_proposal(proposal);
    let header = fail_over(&mut network, NodeId(1));
    let (_, slice) = network.sign_proposal(header, rival);
    network.chain.append_cut();
    let grant =
        veract_verifier::DataSource::get_grant(&network.build_source(), LaneId(0), header.grant);
    let proof = FraudProof::Rebinding { assignment, grant: grant.unwrap(), slice };
    network.encode_proof(Proof::Fraud(Box::new(proof)))
}

fn build_conflicting_cuts() -> (Network, FraudProof) {
    let [(mut network, proposal, rival), (mut fork, ..)] = [(); 2].map(|()| build_rival_entries());
    let forked = fork.chain.append_proposal(network.sign_proposal(proposal.header, rival).0);
    let assignment = network.chain.append_proposal(proposal);
    let (first, second) =
        (certify_by_cut(&mut network, assignment), certify_by_cut(&mut fork, forked));
    (network, FraudProof::from_conflict(&first, &second).unwrap())
}

fn build_generation_files() -> Files {
    let mut case = LostBlock::new();
    case.generation = GenerationNumber::MIN;
    case.network.chain.append_cut();
    let replacement = case.prove_block(case.lost_header.metadata.height);
    let proofs = [replacement.clone()];
    let encode_accusation = |premise| {
        let proof = case.build_accusation(&[premise], &proofs);
        case.network.encode_proof(Proof::Fraud(Box::new(proof)))
    };
    let valid = encode_accusation(&replacement.header);
    let replace_generation = |generation: GenerationNumber| {
        let premise = encode(&(BlockId::new(&replacement.header), case.generation));
        let start = valid.windows(premise.len()).position(|bytes| bytes == premise).unwrap();
        let end = start + premise.len();
        [&valid[..end - 8], &generation.0.to_le_bytes(), &valid[end..]].concat()
    };
    let files = [
        ("false delivery whose premise names a generation", valid.clone()),
        ("refused: premise that a rollback voided", encode_accusation(&case.lost_header)),
        (
            "refused: changed generation",
            replace_generation(GenerationNumber(case.generation.0 + 1)),
        ),
        ("refused: generation 0", replace_generation(GenerationNumber(0))),
    ];
    files.map(|(name, file)| (name.to_owned(), file)).into()
}

pub fn build_files() -> Files {
    let mut network = Network::new();
    let assignment = build_cut_assignment(&mut network);
    let process = assignment.entries().next().unwrap().process();
    let bundle = export_bundle(&network, process, 2, Level::Full);
    let (forked_network, conflict) = build_conflicting_cuts();
    let valid_files = [
        ("assignment under a cut", encode_assignment(&network, assignment.clone())),
        ("bundle under a cut", network.encode_proof(Proof::Bundle(Box::new(bundle)))),
        ("rebinding across certificate versions", build_rebinding_file()),
        ("conflicting cuts", forked_network.encode_proof(Proof::Fraud(Box::new(conflict)))),
    ];
    let altered_files = list_altered_files(&network, &assignment).into_iter();
    (valid_files.into_iter().map(|(name, file)| (name.to_owned(), file)))
        .chain(altered_files.map(|(name, _, file)| (format!("refused: {name}"), file)))
        .chain(build_generation_files())
        .collect()
}

/// Returns an assignment under a cut that the replicas of lane 0 signed, in a network without cuts.
pub fn build_partially_replicated_file() -> (Genesis, Vec<u8>) {
    let mut network = Network::with_replication_factor(Some(3));
    let process = network.spawn_process(0);
    let message = network.sign_message(process, b"bid");
    let mut assignment = network.chain.append_messages(vec![message]);
    let head = assignment.proof.lane_proof.certificate.head();
    let metadata =
        BlockMetadata { lane: LaneId::CUTS, height: 1, ..assignment.proof.header.metadata };
    let cut = HashedBlock::new(Block { metadata, records: vec![Record::Head(head)] });
    let vote =
        Vote { lane: LaneId::CUTS, term: Term(1), height: 1, root: cut.hash(), membership: 0 };
    let sign_vote =
        |id: &NodeId| (*id, network.chain.get_identity(*id).sign(vote.compute_digest()));
    let signatures = network.registry().get_replicas(LaneId(0)).iter().map(sign_vote).collect();
    assignment.proof.lane_proof.certificate = Arc::new(LaneCertificate {
        certificate: Arc::new(Certificate { vote, signatures }),
        cut: Some(CutPath { head, location: cut.locate_record(0), path: Vec::new() }),
    });
    (network.registry().genesis().clone(), encode_assignment(&network, assignment))
}

#[test]
fn cut_certifies_an_assignment_and_each_alteration_names_its_cause() {
    let mut network = Network::new();
    let assignment = build_cut_assignment(&mut network);
    let verdict = network.verify_file(&encode_assignment(&network, assignment.clone()));
    assert!(matches!(verdict, Ok(Verdict::Assignment { .. })), "{verdict:?}");
    for (_, cause, file) in list_altered_files(&network, &assignment) {
        assert_error(network.verify_file(&file), cause);
    }
}

#[test]
fn cut_certifies_nothing_under_a_replication_factor() {
    let (_, file) = build_partially_replicated_file();
    let verdict = Network::with_replication_factor(Some(3)).verify_file(&file);
    assert_error(verdict, "lane 65534 has no replica set 0");
}

#[test]
fn conflicting_cuts_name_their_common_voters() {
    let (network, proof) = build_conflicting_cuts();
    let verdict = network.verify_fraud(proof).unwrap();
    assert_eq!(verdict.storage_signers, network.registry().get_replicas(LaneId::CUTS)[..3]);
}

#[test]
fn audit_accepts_lanes_that_cuts_certify() {
    let mut network = Network::new();
    build_cut_assignment(&mut network);
    let violations = network.run_audit().violations;
    assert!(violations.is_empty(), "{violations:?}");
}
