//! Files that prove a whole cascade, and bundles of logs that strangers have inflated.

use veract_protocol::{HashedEntry, MessageId, ProcessId, Slot};
use veract_verifier::*;

use crate::{assert_error, network::Network};

type Alteration<'a> = &'a dyn Fn(&mut CascadeBundle);
type Position = (MessageId, ProcessId, Slot);

/// Returns a network, and the first entry of a cascade that visits three processes in five hops.
/// Two later client messages reach its first process before the cascade returns to it.
fn build_cascade(rival_payload: &[u8]) -> (Network, HashedEntry) {
    let mut network = Network::new();
    let processes = [0, 1, 2].map(|shard| network.spawn_process(shard));
    network.extend_log(processes[0], 12);
    let payload: Vec<u8> = [1, 2, 0, 1].iter().flat_map(|index| processes[*index].0).collect();
    let first = network.send_message(processes[0], &payload);
    network.send_message(processes[0], rival_payload);
    network.send_message(processes[0], rival_payload);
    network.deliver_all();
    (network, first)
}

fn list_positions(report: &CascadeReport) -> Vec<Position> {
    report
        .messages
        .iter()
        .map(|message| (message.message_id, message.process, message.slot))
        .collect()
}

fn verify_cascade_file(network: &Network, cascade: CascadeBundle) -> Result<CascadeVerdict> {
    match network.verify_file(&network.encode_proof(Proof::Cascade(cascade.into())))? {
        Verdict::Cascade(verdict) => Ok(verdict),
        verdict => panic!("expected a cascade, got {verdict:?}"),
    }
}

#[test]
fn file_reproduces_the_online_report_and_names_the_rivals() {
    let (network, first) = build_cascade(b"");
    for (level, trusted_slots) in [(Level::Segment, &[10][..]), (Level::Full, &[])] {
        let (report, cascade, evidence) = network.with_verifier(|verifier| {
            let report = verifier.verify_cascade(first.message_id(), level).unwrap();
            let (cascade, _) = verifier.export_cascade(&list_positions(&report), level).unwrap();
            (report, cascade, verifier.collect_evidence(first.process(), first.slot).unwrap())
        });
        let verdict = verify_cascade_file(&network, cascade).unwrap();
        assert_eq!((verdict.report.messages.len(), &verdict.report), (5, &report));
        assert!(verdict.trusted_states.iter().map(|state| &state.slot).eq(trusted_slots));
        assert!(evidence.rivals.iter().map(|rival| rival.slot).eq([10, 11, 12, 14, 15]));
        assert_eq!(
            (&verdict.evidence.entry, verdict.evidence.scheduler),
            (&first, evidence.scheduler)
        );
        assert!(
            evidence.rivals.ends_with(&verdict.evidence.rivals)
                && verdict.evidence.rivals.len() >= 4
        );
    }
}

#[test]
fn file_can_neither_omit_nor_add_a_message() {
    let (network, first) = build_cascade(b"");
    let (cascade, verdict) = network.with_verifier(|verifier| {
        let report = verifier.verify_cascade(first.message_id(), Level::Full).unwrap();
        verifier.export_cascade(&list_positions(&report), Level::Full).unwrap()
    });
    let rival_id = verdict.evidence.rivals[0].message_id();
    let alterations: [(Alteration, &str); 6] = [
        (&|cascade| _ = cascade.messages.pop(), "does not replay message"),
        (&|cascade| _ = cascade.bundles.pop(), "does not replay message"),
        (&|cascade| cascade.messages.push(rival_id), "lists 6 messages, and the cascade has 5"),
        (&|cascade| cascade.messages.swap(0, 1), "lists 5 messages, and the cascade has 4"),
        (&|cascade| cascade.messages.clear(), "has no message"),
        (&|cascade| cascade.bundles[1].segment.expanded_size = u64::MAX, "above the limit"),
    ];
    for (alter_cascade, cause) in alterations {
        let mut altered = cascade.clone();
        alter_cascade(&mut altered);
        assert_error(verify_cascade_file(&network, altered), cause);
    }
}

/// Runs `operation` with a small limit on logs, and with committees that answer for every slot.
fn with_small_limit<T>(network: &Network, operation: impl FnOnce(&Verifier) -> T) -> T {
    let mut source = network.build_source();
    for state in network.states.values().flatten() {
        for unit in network.get_committee(state.id()) {
            let answer = network.sign_statement(unit, network.build_answer(state));
            source.answers.insert((unit, state.id(), state.slot()), answer);
        }
    }
    let mut verifier = network.open_verifier(&source);
    verifier.set_export_limits(ExportLimits { max_log_bytes: 30_000, ..Default::default() });
    operation(&verifier)
}

#[test]
fn large_messages_of_a_stranger_are_left_out() {
    let (network, first) = build_cascade(&[0; 20_003]);
    let (report, (cascade, _)) = with_small_limit(&network, |verifier| {
        let report = verifier.verify_cascade(first.message_id(), Level::Segment).unwrap();
        assert_error(
            verifier.export_cascade(&list_positions(&report), Level::Full),
            "log segment size",
        );
        let export = verifier.export_cascade(&list_positions(&report), Level::Segment).unwrap();
        (report, export)
    });
    let verdict = verify_cascade_file(&network, cascade).unwrap();
    assert_eq!(verdict.report, report);
    assert!(verdict.trusted_states.iter().map(|state| state.slot).eq([12, 15]));
}

#[test]
fn attested_start_needs_the_threshold_of_its_committee() {
    let (network, first) = build_cascade(&[0; 20_003]);
    let process = first.process();
    let (bundle, verdict) = with_small_limit(&network, |verifier| {
        verifier.export_bundle(process, Some(16), Level::Segment).unwrap()
    });
    assert_eq!(verdict.trusted_state.unwrap().signers, network.get_committee(process));
    let BundleStart::Attested { registry_version, answers } = bundle.start.clone() else {
        panic!("expected an attested start, got {:?}", bundle.start)
    };
    let verify_with = |answers: &[&veract_protocol::Signed<veract_protocol::StateAnswer>]| {
        let start = BundleStart::Attested {
            registry_version,
            answers: answers.iter().copied().cloned().collect(),
        };
        network.verify_file(
            &network.encode_proof(Proof::Bundle(Bundle { start, ..bundle.clone() }.into())),
        )
    };
    verify_with(&[&answers[0], &answers[2]]).unwrap();
    assert_error(verify_with(&[]), "no signed state root");
    assert_error(verify_with(&[&answers[0]]), "needs 2 signers");
    assert_error(verify_with(&[&answers[0], &answers[0]]), "needs 2 signers");
    let other_state = network
        .sign_statement(answers[1].signer, network.build_answer(network.get_state(process, 14)));
    assert_error(verify_with(&[&answers[0], &other_state]), "disagree");
    let forged = veract_protocol::Signed { signature: answers[0].signature, ..answers[1].clone() };
    assert_error(verify_with(&[&answers[0], &forged]), "signature");
    let mut nodes = network.registry().nodes().iter();
    let outsider = nodes.find(|node| {
        node.role == veract_protocol::NodeRole::Compute
            && !network.get_committee(process).contains(&node.id)
    });
    let outside_answer = network.sign_statement(outsider.unwrap().id, answers[0].statement.clone());
    let mut pair = [&answers[0], &outside_answer];
    pair.sort_by_key(|answer| answer.signer);
    assert_error(verify_with(&pair), "not in the committee");
}
