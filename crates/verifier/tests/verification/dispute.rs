//! The search for the first wrong slot, and the watcher.

use veract_protocol::{Attested, ProcessId, Slot, Status};
use veract_verifier::{ReplayOptions, Watcher, testing::MemorySource};

use crate::network::Network;

#[test]
fn colluders_are_convicted_and_their_checkpoints_revoked() {
    let (mut network, process) = Network::with_false_checkpoints(95, 47);
    let colluders = network.get_committee(process)[..2].to_vec();
    // The proof must not depend on the stored objects of the parent.
    network.objects.remove(&network.get_state(process, 40).get_state_root());
    let options = ReplayOptions::default();
    let investigation = network
        .with_verifier(|verifier| verifier.investigate_state(process, &options, &[]))
        .unwrap();
    let [divergence] = &investigation.divergences[..] else {
        panic!("expected one divergence: {investigation:?}")
    };
    assert_eq!(divergence.first_wrong_slot, 50);
    assert_eq!(divergence.differences.last().unwrap(), "1 bytes of memory differ");

    let conviction = network.publish_proof(&divergence.fraud_proof.as_ref().unwrap().file).unwrap();
    assert_eq!(
        (conviction.culprits, conviction.revoked_checkpoint),
        (colluders, Some((process, 50)))
    );
    network.record_checkpoint(&network.get_state(process, 50).fork());
    let report =
        network.with_verifier(|verifier| verifier.verify_process(process, &options)).unwrap();
    assert_eq!((report.valid, report.checkpoint_count), (true, 5));
    assert_eq!(network.run_audit().violations, []);
}

#[test]
fn bisection_finds_the_first_wrong_slot_and_its_message() {
    for wrong_slot in [1, 2, 37, 40, 41, 83] {
        let (network, process) = Network::with_log(83);
        let ([.., unit], mut source) = (network.get_committee(process), network.build_source());
        let true_states = network.states[&process].iter().cloned();
        for state in true_states.chain(network.build_false_history(process, wrong_slot)) {
            source.answers.insert(
                (unit, process, state.slot()),
                network.sign_statement(unit, network.build_answer(&state)),
            );
        }
        let mut result = network.results[&(process, wrong_slot)].clone();
        result.outcome.status = Status::OutOfFuel;
        source.results.insert(
            (unit, process, wrong_slot),
            Attested::sign(&network.chain.get_identity(unit), vec![result.clone()]),
        );

        let investigation = network
            .open_verifier(&source)
            .investigate_state(process, &ReplayOptions::default(), &[])
            .unwrap();
        let [divergence] = &investigation.divergences[..] else {
            panic!("expected one divergence: {investigation:?}")
        };
        assert_eq!(
            (divergence.last_correct_slot, divergence.first_wrong_slot),
            (wrong_slot - 1, wrong_slot)
        );
        assert_eq!(divergence.message.message_id, result.message_id);
        assert!(
            divergence.differences[1].starts_with("signed status is OutOfFuel"),
            "{divergence:?}"
        );
        assert_eq!(divergence.fraud_proof.as_ref().unwrap().verdict.culprits, [unit]);
    }
}

#[test]
fn watcher_needs_one_proof_for_a_chain_of_false_checkpoints() {
    let (network, process) = Network::with_false_checkpoints(95, 47);
    let update = network
        .with_verifier(|verifier| Watcher::start(verifier, process)?.poll(verifier))
        .unwrap();
    assert_eq!(
        (update.fraud_proofs.len(), update.fraud_proofs[0].verdict.slot, update.warnings),
        (1, 50, vec![])
    );
}

#[test]
fn watcher_refutes_each_false_statement_once() {
    let (mut network, process) = Network::with_log(25);
    let mut watcher = network.with_verifier(|verifier| Watcher::start(verifier, process)).unwrap();
    network.records_checkpoints = false;
    network.extend_log(process, 36);
    let ([.., unit], mut source) = (network.get_committee(process), network.build_source());
    source.answers.insert(
        (unit, process, 36),
        network.sign_statement(unit, network.build_answer(&network.build_false_state(process, 36))),
    );
    let mut poll_watcher = |network: &Network, source| {
        let update = watcher.poll(&network.open_verifier(&source)).unwrap();
        assert_eq!(
            (update.state_root, update.warnings),
            (network.get_state(process, 36).get_state_root(), vec![])
        );
        update
            .fraud_proofs
            .iter()
            .map(|proof| (proof.verdict.slot, proof.verdict.revokes_checkpoint))
            .collect::<Vec<_>>()
    };
    assert_eq!(poll_watcher(&network, source), [(36, false)]);

    // The checkpoint arrives after the watcher has passed its slot.
    network.record_checkpoint(&network.build_false_state(process, 30));
    assert_eq!(poll_watcher(&network, network.build_source()), [(30, true)]);
    assert_eq!(poll_watcher(&network, network.build_source()), []);
}

const HIDDEN_SLOT: Slot = 12;

/// Returns a source whose committee signs true states. Its first two members hide one outbox.
fn build_hidden_outbox(network: &Network, process: ProcessId) -> MemorySource {
    let (mut source, committee) = (network.build_source(), network.get_committee(process));
    for unit in committee {
        for state in &network.states[&process][1..] {
            let (key, mut result) =
                ((unit, process, state.slot()), network.results[&(process, state.slot())].clone());
            if unit != committee[2] && state.slot() == HIDDEN_SLOT {
                result.outbox.clear();
            }
            source.answers.insert(key, network.sign_statement(unit, network.build_answer(state)));
            source
                .results
                .insert(key, Attested::sign(&network.chain.get_identity(unit), vec![result]));
        }
    }
    source
}

/// Returns a log whose slot [`HIDDEN_SLOT`] sends a message.
fn build_transfer_log(last_slot: Slot) -> (Network, ProcessId) {
    let (mut network, process) = Network::with_log(HIDDEN_SLOT - 1);
    network.send_message(process, &process.0);
    network.extend_log(process, last_slot);
    (network, process)
}

#[test]
fn units_that_hide_an_outbox_in_any_slot_do_not_agree() {
    for last_slot in [HIDDEN_SLOT, 35] {
        let (mut network, process) = build_transfer_log(last_slot);
        let (source, committee) =
            (build_hidden_outbox(&network, process), network.get_committee(process));
        let verifier = network.open_verifier(&source);
        let investigation =
            verifier.investigate_state(process, &ReplayOptions::default(), &[]).unwrap();
        drop(verifier);
        assert_eq!(
            (investigation.report.valid, investigation.agreeing_units),
            (false, vec![committee[2]])
        );
        assert_eq!(investigation.divergences.len(), 2);
        for (divergence, unit) in investigation.divergences.iter().zip(committee) {
            assert_eq!(divergence.first_wrong_slot, HIDDEN_SLOT);
            assert!(divergence.differences.concat().contains("outbox length"), "{divergence:?}");
            let file = &divergence.fraud_proof.as_ref().unwrap().file;
            assert_eq!(network.publish_proof(file).unwrap().culprits, [unit]);
        }
    }
}

#[test]
fn unit_that_withholds_a_result_is_unchecked() {
    let (network, process) = build_transfer_log(25);
    let (mut source, committee) =
        (build_hidden_outbox(&network, process), network.get_committee(process));
    source.results.retain(|(unit, _, slot), _| *unit == committee[2] || *slot != HIDDEN_SLOT);
    let investigate = |first_slot| {
        let options = ReplayOptions { first_slot, ..Default::default() };
        let found =
            network.open_verifier(&source).investigate_state(process, &options, &[]).unwrap();
        (found.agreeing_units, found.unchecked_units)
    };
    assert_eq!(investigate(None), (vec![committee[2]], committee[..2].to_vec()));
    assert_eq!(investigate(Some(HIDDEN_SLOT + 1)), (committee.to_vec(), vec![]));
}

#[test]
fn watcher_refutes_a_hidden_outbox_before_its_start_and_between_its_polls() {
    let (mut network, process) = Network::with_log(HIDDEN_SLOT - 1);
    let start_watcher = |network: &Network| {
        network.with_verifier(|verifier| Watcher::start(verifier, process)).unwrap()
    };
    let list_culprits = |network: &Network, watcher: &mut Watcher, source: &MemorySource| {
        let proofs = watcher.poll(&network.open_verifier(source)).unwrap().fraud_proofs;
        Vec::from_iter(proofs.into_iter().flat_map(|proof| proof.verdict.culprits))
    };
    let mut early_watcher = start_watcher(&network);
    assert_eq!(
        list_culprits(&network, &mut early_watcher, &build_hidden_outbox(&network, process)),
        []
    );
    network.send_message(process, &process.0);
    network.extend_log(process, 25);

    let source = build_hidden_outbox(&network, process);
    for watcher in &mut [early_watcher, start_watcher(&network)] {
        // Units that are down are asked again.
        assert_eq!(list_culprits(&network, watcher, &network.build_source()), []);
        assert_eq!(list_culprits(&network, watcher, &source), network.get_committee(process)[..2]);
        assert_eq!(list_culprits(&network, watcher, &source), []);
    }
}

#[test]
fn no_proof_of_a_watcher_trusts_the_culprit_of_an_earlier_one() {
    let (mut network, process) = Network::with_log(34);
    let slot = network.send_message(process, &process.0).slot;
    let [signer, _, other] = network.get_committee(process);
    let mut source = build_hidden_outbox(&network, process);
    let mut result = network.results[&(process, slot)].clone();
    result.outbox.clear();
    // Only the first of them has signed the checkpoints.
    for unit in [signer, other] {
        let attested = Attested::sign(&network.chain.get_identity(unit), vec![result.clone()]);
        source.results.insert((unit, process, slot), attested);
    }
    let verifier = network.open_verifier(&source);
    let proofs = Watcher::start(&verifier, process).unwrap().poll(&verifier).unwrap().fraud_proofs;
    drop(verifier);
    let convictions = proofs.iter().map(|proof| network.publish_proof(&proof.file).unwrap());
    let culprits = Vec::from_iter(convictions.flat_map(|conviction| conviction.culprits));
    assert_eq!(culprits, [other, signer]);
}

#[test]
fn audit_reports_a_false_result_beside_a_true_state() {
    let (network, process) = build_transfer_log(HIDDEN_SLOT);
    let report = network.audit_source(&build_hidden_outbox(&network, process));
    let causes = report.violations.iter().map(ToString::to_string);
    assert_eq!(causes.filter(|cause| cause.contains("signs a result that differs")).count(), 2);
}
