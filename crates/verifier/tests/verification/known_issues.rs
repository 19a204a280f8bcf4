//! Expected failures, for issues in `docs/known-issues.md` or the README.

#[macro_use]
#[path = "../../../cli/tests/known_issues/expect_failure.rs"]
mod expect_failure;

use veract_protocol::{Attestable, Attested, ProcessId};
use veract_verifier::{ComputeStatement, Cosigned, Error};

use crate::compute_fraud::refute_statement;
use crate::follower::{OPTIONS, forge_payload, open_follower, poll_after};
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

/// A round has 32 MiB of blocks, and this poll ends with the first.
#[test]
fn follower_that_catches_up_suspects_the_newest_forgery_in_its_first_poll() {
    let (mut network, source) = Network::with_log(1);
    let forge_message = |network: &mut Network| {
        network.send_message(source, &source.0);
        network.schedule_message(forge_payload(network.outbox.back().unwrap()));
    };
    forge_message(&mut network);
    for _ in 0..40 {
        let message = network.sign_message(ProcessId([0; 24]), &vec![0; 1 << 20]);
        network.schedule_message(message);
    }
    forge_message(&mut network);
    let mut follower = open_follower(&network, &Default::default(), OPTIONS);
    network.with_verifier(|verifier| follower.poll(verifier, network.chain.time)).unwrap();
    let first_count = follower.suspects.count();
    poll_after(&mut network, &mut follower, 0);
    assert_eq!(follower.suspects.count(), 2);
    expect_failure!(assert_eq!(first_count, 2));
}
