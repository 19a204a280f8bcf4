//! Expected failures, for known issues of the README.

#[macro_use]
#[path = "../../../cli/tests/known_issues/expect_failure.rs"]
mod expect_failure;

use veract_verifier::Proof;

use crate::starts::{build_cosigned_forgery, record_conviction};

#[test]
fn dishonest_replacement_cannot_undo_a_revocation_of_an_earlier_release() {
    let (network, forged) = build_cosigned_forgery(|network, counted| {
        let culprits = Vec::from_iter(counted.signatures.iter().map(|(signer, _)| *signer));
        let revoked = (counted.checkpoint.process, counted.checkpoint.slot);
        record_conviction(network, &culprits, Some(revoked));
    });
    let verdict = network.verify_file(&network.encode_proof(Proof::Bundle(Box::new(forged))));
    expect_failure!(assert!(verdict.is_err()));
}
