//! Files that hold the answer to a query.

use veract_protocol::*;
use veract_verifier::{DEFAULT_MAX_FUEL, Proof, Result, Verdict, verify_file_for_reader};

use crate::{assert_error, network::Network};

const QUERY: Bytes = Bytes::from_static(b"count");
const SLOT: Slot = 25;

fn export_answer(
    network: &Network,
    process: ProcessId,
    alter: impl Fn(&mut StateAnswer),
) -> Result<Vec<u8>> {
    let outcome = Outcome { status: Status::Success, fuel_used: 1, output: "24".into() };
    let value = StateValue::Query { query: hash_object(&QUERY), outcome };
    let mut answer =
        StateAnswer { value, ..network.build_answer(network.get_state(process, SLOT)) };
    alter(&mut answer);
    let sign_answer = |unit: &NodeId| network.sign_statement(*unit, answer.clone());
    let answers = network.get_committee(process)[..2].iter().map(sign_answer).collect();
    let answer = network.with_verifier(|verifier| verifier.export_answer(QUERY, answers))?;
    Ok(network.encode_proof(Proof::Answer(answer.into())))
}

#[test]
fn answer_must_be_about_the_certified_log() {
    let (network, process) = Network::with_log(SLOT);
    let verdict = network.verify_file(&export_answer(&network, process, |_| {}).unwrap()).unwrap();
    assert!(matches!(verdict, Verdict::Answer(answer) if answer.outcome.output == "24"));
    assert_error(
        export_answer(&network, process, |answer| answer.log_hash = Hash::ZERO),
        "another log",
    );
}

#[test]
fn later_conviction_discredits_an_answer() {
    for (revokes, culprit_count, cause) in [(true, 1, "is revoked"), (false, 2, "every signer")] {
        let (mut network, process) = Network::with_log(SLOT);
        let file = export_answer(&network, process, |_| {}).unwrap();
        let parent = network.get_parent(network.get_state(process, SLOT)).unwrap();
        let conviction = Conviction {
            proof: Hash::ZERO,
            culprits: network.get_committee(process)[..culprit_count].to_vec(),
            revoked_checkpoint: revokes.then_some((process, parent.slot)),
            requires_records: revokes,
        };
        network.chain.change_registry(RegistryChange::Conviction(conviction), None);
        assert_error(
            verify_file_for_reader(network.registry(), &network.vm, &file, DEFAULT_MAX_FUEL),
            cause,
        );
    }
}
