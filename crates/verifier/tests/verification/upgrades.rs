//! Verification across an upgrade.

use veract_examples::{COUNTER, PlannedSpawn, STRESS};
use veract_protocol::{testing::derive_key, *};
use veract_verifier::{
    ComputeStatement, DEFAULT_MAX_FUEL, Level, Proof, ReplayOptions, Verdict, Vm, verify_file,
};

use crate::{
    assert_error,
    bundle::{change_segment, export_bundle},
    compute_fraud::{attest_value, refute_statement},
    network::Network,
};

const UPGRADE_SLOT: Slot = 14;

/// Returns a counter with 25 slots. A stranger's upgrade precedes that of its controller.
fn build_network() -> (Network, ProcessId, Upgrade) {
    let mut network = Network::new();
    // An empty custom section gives the same code another hash.
    let [previous_module, module, foreign_module] =
        [COUNTER.bytes, &[COUNTER.bytes, &[0, 1, 0]].concat(), STRESS.bytes].map(|bytes| {
            network.vm.load_module(bytes).unwrap();
            network.chain.upload_module(bytes)
        });
    let (key, network_id) = (network.key.clone(), network.registry().network_id());
    let expires_at = network.chain.time + 60 * SECOND;
    let controller = Some(Controller::Key(key.public_key()));
    let spawn = Spawn { controller, ..Spawn::new(previous_module, key.public_key()) };
    let spawn = PlannedSpawn::with_parameters(spawn, ShardId(0), 0, Vec::new());
    let process =
        network.schedule_message(spawn.sign(network_id, &key, expires_at).into()).process();
    network.extend_log(process, UPGRADE_SLOT - 2);
    for (key, module) in [(derive_key("stranger"), foreign_module), (key, module)] {
        let body = Body::new(Action::Upgrade(module), "");
        network.schedule_message(
            ClientMessage::sign(network_id, &key, process, 0, expires_at, body).into(),
        );
    }
    network.extend_log(process, 25);
    (network, process, Upgrade { slot: UPGRADE_SLOT, previous_module, module })
}

/// Verifies `file` on a VM without cached modules.
fn verify_offline(network: &Network, file: &[u8]) -> veract_verifier::Result<Verdict> {
    let genesis = network.registry().genesis();
    verify_file(genesis, &Vm::new(&genesis.parameters).unwrap(), file, DEFAULT_MAX_FUEL)
}

#[test]
fn replays_and_bundles_show_the_upgrade_from_any_start() {
    let (network, process, upgrade) = build_network();
    for (level, slot) in [(Level::Full, 25), (Level::Segment, 15), (Level::Segment, 25)] {
        let options = ReplayOptions { level, slot: Some(slot), ..Default::default() };
        let report =
            network.with_verifier(|verifier| verifier.verify_process(process, &options)).unwrap();
        assert_eq!(
            (report.valid, report.level, &report.code.upgrades[..]),
            (true, level, &[upgrade][..])
        );
        let bundle = Proof::Bundle(export_bundle(&network, process, slot, level).into());
        let Ok(Verdict::Bundle(verdict)) = verify_offline(&network, &network.encode_proof(bundle))
        else {
            panic!("the bundle of slot {slot} is refused");
        };
        assert_eq!((verdict.code, verdict.output), (report.code, (slot - 3).to_string()));
    }
    assert_eq!(network.run_audit().violations.len(), 0);
}

#[test]
fn bundle_holds_the_modules_of_the_controller_and_no_others() {
    let (network, process, upgrade) = build_network();
    let bundle = change_segment(&export_bundle(&network, process, 15, Level::Full), |segment| {
        assert!(!segment.objects.iter().any(|object| object == STRESS.bytes));
        segment.objects.retain(|object| hash_object(object) != upgrade.module);
    });
    assert_error(
        network.verify_file(&network.encode_proof(Proof::Bundle(bundle.into()))),
        "is missing or altered",
    );
}

#[test]
fn false_result_at_or_after_an_upgrade_convicts_its_signer() {
    let (network, process, _) = build_network();
    let [unit, ..] = network.get_committee(process);
    for slot in [UPGRADE_SLOT, UPGRADE_SLOT + 1, 25] {
        let mut result = network.results[&(process, slot)].clone();
        let refute = |result| {
            refute_statement(
                &network,
                ComputeStatement::Result(attest_value(&network, unit, result)),
            )
        };
        assert_error(refute(result.clone()), "replay agrees with the statement");
        result.outcome.output = "1".into();
        let refutation = refute(result).unwrap();
        assert_eq!(refutation.verdict.culprits, [unit]);
        assert_eq!(
            verify_offline(&network, &refutation.file).unwrap(),
            Verdict::FraudProof(refutation.verdict)
        );
    }
}

#[test]
fn bundle_omits_the_modules_of_a_former_controller() {
    let (mut network, process, upgrade) = build_network();
    let (key, network_id) = (network.key.clone(), network.registry().network_id());
    let expires_at = network.chain.time + 60 * SECOND;
    for action in [Action::SetController(None), Action::Upgrade(STRESS.hash())] {
        let body = Body::new(action, "");
        network.schedule_message(
            ClientMessage::sign(network_id, &key, process, 1, expires_at, body).into(),
        );
    }
    let bundle = export_bundle(&network, process, 27, Level::Full);
    change_segment(&bundle, |segment| {
        let hashes = Vec::from_iter(segment.objects.iter().map(|object| hash_object(object)));
        assert!(hashes.contains(&upgrade.module) && !hashes.contains(&STRESS.hash()));
    });
    verify_offline(&network, &network.encode_proof(Proof::Bundle(bundle.into()))).unwrap();
}
