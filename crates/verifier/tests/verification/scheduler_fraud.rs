//! Scheduler fraud proofs, and the honest executions that must not yield one.

use veract_protocol::*;
use veract_verifier::{FraudProof, Proof};

use crate::{assert_error, network::Network};

const LANE: LaneId = LaneId(0);

/// Returns a network, an uncertified proposal for slot 5, and another entry for that slot.
pub fn build_rival_entries() -> (Network, Proposal, Entry) {
    let (mut network, process) = Network::with_log(4);
    let [first, second] =
        [b"bid 1", b"bid 2"].map(|payload| network.sign_message(process, payload));
    let entry = network.chain.build_entry(first);
    let rival = Entry { message: second, ..Entry::clone(&entry) };
    let proposal = network.chain.build_proposal(vec![entry]);
    (network, proposal, rival)
}

/// Grants the lane to `scheduler`, and returns the header of its first proposal.
pub fn fail_over(network: &mut Network, scheduler: NodeId) -> ProposalHeader {
    let grant = network.chain.grant_lane(LANE, scheduler).grant.compute_hash();
    ProposalHeader {
        scheduler,
        grant,
        sequence: 0,
        registry_version: network.registry().version(),
        previous: None,
    }
}

/// Certifies `proposal` on a fork that the network then forgets.
pub fn certify_on_fork(network: &Network, proposal: Proposal) -> Assignment {
    network.chain.clone().append_proposal(proposal)
}

#[test]
fn two_signatures_under_one_grant_convict() {
    let (mut network, proposal, rival) = build_rival_entries();
    let (_, slice) = network.sign_proposal(proposal.header, rival);
    let assignment = network.chain.append_proposal(proposal);
    let refutation = network.with_verifier(|verifier| verifier.refute_slice(&slice)).unwrap();
    assert_eq!((refutation.verdict.fraud, refutation.verdict.slot), ("equivocation", 5));
    assert_eq!(network.publish_proof(&refutation.file).unwrap().culprits, [NodeId(0)]);

    let resent =
        FraudProof::Equivocation { first: assignment.slice.clone(), second: assignment.slice };
    assert_error(network.verify_fraud(resent), "no slot is bound differently");
}

#[test]
fn contradicting_an_assignment_before_the_grant_convicts() {
    let (mut network, proposal, rival) = build_rival_entries();
    network.chain.append_proposal(proposal);
    let header = fail_over(&mut network, NodeId(1));
    let (_, slice) = network.sign_proposal(header, rival);
    let refutation = network.with_verifier(|verifier| verifier.refute_slice(&slice)).unwrap();
    assert_eq!(refutation.verdict.fraud, "rebinding");
    assert_eq!(network.publish_proof(&refutation.file).unwrap().culprits, [NodeId(1)]);
}

#[test]
fn failover_and_restart_yield_no_proof() {
    for successor in [NodeId(1), NodeId(0)] {
        let (mut network, abandoned, rival) = build_rival_entries();
        let (_, slice) =
            network.sign_proposal(abandoned.header, Entry::clone(&abandoned.entries[0]));
        let header = fail_over(&mut network, successor);
        let (proposal, _) = network.sign_proposal(header, rival);
        let assignment = network.chain.append_proposal(proposal);
        let later_grant = network.chain.grant_lane(LANE, NodeId(0));

        assert_error(
            network.with_verifier(|verifier| verifier.refute_slice(&slice)),
            "does not precede the grant",
        );
        let equivocation =
            FraudProof::Equivocation { first: slice.clone(), second: assignment.slice.clone() };
        assert_error(network.verify_fraud(equivocation), "different schedulers or grants");
        let uncertified = Assignment { slice: slice.clone(), proof: assignment.proof.clone() };
        assert_error(
            network.verify_fraud(FraudProof::from_conflict(&assignment, &uncertified).unwrap()),
            "record is not in block",
        );
        assert_error(
            network.verify_fraud(FraudProof::Rebinding { assignment, grant: later_grant, slice }),
            "not signed under this grant",
        );
    }
}

#[test]
fn conflicting_assignments_name_the_common_voters() {
    for is_same_grant in [true, false] {
        let (mut network, proposal, rival) = build_rival_entries();
        let first = certify_on_fork(&network, proposal);
        let header =
            if is_same_grant { first.slice.header } else { fail_over(&mut network, NodeId(1)) };
        let second = certify_on_fork(&network, network.sign_proposal(header, rival).0);
        let verdict =
            network.verify_fraud(FraudProof::from_conflict(&first, &second).unwrap()).unwrap();
        assert_eq!(verdict.storage_signers, network.registry().get_replicas(LANE)[..3]);
        assert_eq!(verdict.culprits, Vec::from_iter(is_same_grant.then_some(NodeId(0))));
    }
}

#[test]
fn leaf_hidden_under_a_proposal_root_gets_no_assignment() {
    let (mut network, proposal, rival) = build_rival_entries();
    let entries = vec![proposal.entries[0].clone(), HashedEntry::new(rival)];
    let (signed, tree) = Proposal::sign(
        &network.chain.get_identity(NodeId(0)),
        proposal.header,
        entries,
        Vec::new(),
    );
    let [shown, hidden] =
        [0, 1].map(|index| signed.build_slice(&tree, signed.compute_evidence_hash(), &[index]));
    let submitted = Proposal { signature: signed.signature, ..proposal };
    assert_error(admission::verify_proposal(network.registry(), &submitted), "did not sign");

    // Even a storage tier that skipped that check certifies only the entries that it stores.
    let proof = network.chain.append_proposal(submitted).proof;
    let file = network
        .encode_proof(Proof::Assignment(Box::new(Assignment { slice: hidden.clone(), proof })));
    assert_error(network.verify_file(&file), "record is not in block");
    assert_eq!(
        network
            .verify_fraud(FraudProof::Equivocation { first: shown, second: hidden })
            .unwrap()
            .culprits,
        [NodeId(0)]
    );
}
