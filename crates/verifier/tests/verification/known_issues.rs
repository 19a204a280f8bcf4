//! Expected failures, for known issues of the README.

#[macro_use]
#[path = "../../../cli/tests/known_issues/expect_failure.rs"]
mod expect_failure;

use veract_protocol::RegistryChange;
use veract_verifier::{BundleStart, Error, Proof};

use crate::network::Network;
use crate::starts::{build_bundle, build_cosigned_forgery, record_conviction};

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

/// Such a bundle has no record of its checkpoint, whose signers first joined before the revocation.
#[test]
fn bundle_of_an_earlier_release_that_former_substitutes_signed_stays_valid() {
    let verify_bundle = |has_former_substitutes: bool| {
        let (mut network, process) = Network::with_false_checkpoints(25, 20);
        let culprits = network.get_committee(process)[..2].to_vec();
        if has_former_substitutes {
            for (suspended, resumed) in [(culprits.clone(), vec![]), (vec![], culprits.clone())] {
                network
                    .chain
                    .change_registry(RegistryChange::Liveness { suspended, resumed }, None);
            }
        }
        record_conviction(&mut network, &culprits, Some((process, 20)));
        let state = network.get_state(process, 20);
        let rebuilt = network.sign_checkpoint(state, &network.get_committee(process)[..2]);
        let bundle = build_bundle(&network, state, BundleStart::Checkpoint(rebuilt), 25);
        network.verify_file(&network.encode_proof(Proof::Bundle(Box::new(bundle))))
    };
    verify_bundle(false).unwrap();
    let verdict = verify_bundle(true);
    assert!(matches!(verdict, Ok(_) | Err(Error::Inconclusive(_))), "{verdict:?}");
    expect_failure!(assert!(verdict.is_ok(), "{verdict:?}"));
}
