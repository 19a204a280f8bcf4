//! Expected failures, for issues in `docs/known-issues.md` or the README.

#[macro_use]
#[path = "../../../cli/tests/known_issues/expect_failure.rs"]
mod expect_failure;

use veract_protocol::{Attestable, Attested, Hash, Parent, StateAnswer};
use veract_verifier::{ComputeStatement, Cosigned, Error, Promise, ReplayOptions};

use crate::audit::assert_violation;
use crate::compute_fraud::refute_statement;
use crate::network::Network;
use crate::starts::build_recordless_file;

/// Such a bundle has no record of its checkpoint, whose signers first joined before the revocation.
#[test]
fn bundle_of_an_earlier_release_that_former_substitutes_signed_stays_valid() {
    let verdict = Network::new().verify_file(&build_recordless_file(30, true));
    assert!(matches!(verdict, Ok(_) | Err(Error::Inconclusive(_))), "{verdict:?}");
    expect_failure!(assert!(verdict.is_ok(), "{verdict:?}"));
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
    expect_failure!(assert!(divergence.fraud_proof.is_some()));
}

#[test]
fn false_result_with_an_old_origin_is_refuted_and_its_proof_is_published() {
    const SLOT: u64 = 80;
    let (mut network, process) = Network::with_log(1);
    // Reading these payloads takes the fuel of over two checkpoint intervals.
    (1..SLOT).for_each(|_| _ = network.send_message(process, &[0; 30_000]));
    let ([byzantine_node, ..], mut value) =
        (network.get_committee(process), network.results[&(process, SLOT)].clone());
    value.outcome.fuel_used += 1;
    let item = (value.compute_leaf(), (), None);
    let attestation =
        Attested::sign_with_origins(&network.chain.get_identity(byzantine_node), None, [item]);
    let statement = ComputeStatement::Result(Cosigned { value, attestations: vec![attestation] });
    let refutation = refute_statement(&network, statement).unwrap();
    assert_eq!(refutation.verdict.culprits, [byzantine_node]);
    network.verify_file(&refutation.file).unwrap();
    let conviction = network.publish_proof(&refutation.file);
    expect_failure!(assert!(conviction.is_ok(), "{conviction:?}"));
}
