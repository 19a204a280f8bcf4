//! Honest data that a verifier cannot finish checking is not invalid.

use veract_protocol::{LaneId, policy::PolicyAction};
use veract_verifier::*;

use crate::{bundle::export_bundle, network::Network};

#[test]
fn exhausted_fuel_budget_is_no_verdict() {
    let (network, process) = Network::with_log(5);
    let (genesis, result) = (network.registry().genesis(), &network.results[&(process, 1)]);
    let positions = [(result.message_id, process, 1)];
    let export = network.with_verifier(|verifier| verifier.export_cascade(&positions, Level::Full));
    let bundle = export_bundle(&network, process, 5, Level::Full);
    for proof in [Proof::Bundle(bundle.into()), Proof::Cascade(export.unwrap().0.into())] {
        let verdict = verify_file(genesis, &network.vm, &network.encode_proof(proof), 1);
        assert!(matches!(verdict, Err(Error::Inconclusive(_))), "{verdict:?}");
    }
}

#[test]
fn registry_that_the_source_lacks_is_no_verdict() {
    let (mut network, process) = Network::with_log(2);
    let stale_blocks = network.chain.lanes[&LaneId::CONTROL].clone();
    let stale_certificate = network.chain.prove_blocks(LaneId::CONTROL, 1..=1).certificate;
    network.chain.change_policy("administrator", PolicyAction::SetClosed(true)).unwrap();
    network.extend_log(process, 3);
    let mut source = network.build_source();
    source.add_lane(stale_blocks, stale_certificate);
    let verifier = network.open_verifier(&source);
    let errors = [
        verifier.verify_process(process, &ReplayOptions::default()).unwrap_err(),
        verifier.export_bundle(process, None, Level::Full).unwrap_err(),
        verifier.audit(&AuditOptions::new(network.chain.time), &|_| Ok(())).unwrap_err(),
    ];
    for error in errors {
        assert!(matches!(&error, Error::Source(cause) if cause.is_retryable()), "{error:?}");
    }
}

#[test]
fn registry_that_a_deposed_leader_lacks_is_read_from_another_node() {
    let (network, process) = Network::with_log(3);
    let mut source = network.build_source();
    source.has_stale_leader = true;
    let report = network.open_verifier(&source).verify_process(process, &ReplayOptions::default());
    assert!(report.unwrap().valid);
    network.open_verifier(&source).export_bundle(process, None, Level::Full).unwrap();
}

#[test]
fn timer_that_an_isolated_replica_lacks_is_no_violation() {
    let (mut network, process) = Network::with_log(3);
    network.send_message(process, &(network.chain.time + 1).to_le_bytes());
    let mut source = network.build_source();
    source.is_isolated = true;
    let options = veract_verifier::AuditOptions::new(2 * network.chain.time);
    let report = network.open_verifier(&source).audit(&options, &|_| Ok(()));
    assert!(matches!(report, Err(Error::Source(_))), "{report:?}");
}
