//! Expected failures, for known issues of the README.

#[macro_use]
#[path = "../../../cli/tests/known_issues/expect_failure.rs"]
mod expect_failure;

use veract_protocol::{Hash, Parent, StateAnswer};
use veract_verifier::{Error, Promise, ReplayOptions};

use crate::audit::assert_violation;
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
    let ([liar, ..], mut source) = (network.get_committee(process), network.build_source());
    let answer = StateAnswer {
        parent: Some(Parent { slot: 10, state_root: Hash::ZERO }),
        ..network.build_answer(&network.build_false_state(process, 15))
    };
    source.answers.insert((liar, process, 15), network.sign_statement(liar, answer));
    assert_violation(&network.audit_source(&source), Promise::P3, &format!("unit {liar} signs"));
    let verifier = network.open_verifier(&source);
    let investigation =
        verifier.investigate_state(process, &ReplayOptions::default(), &[]).unwrap();
    let [divergence] = &investigation.divergences[..] else { panic!("{investigation:?}") };
    assert!(!investigation.report.valid && divergence.units == [liar]);
    expect_failure!(assert!(divergence.fraud_proof.is_some()));
}
