//! Logs that a dishonest storage tier certifies, as `audit` and `verify` see them.

use std::sync::{Arc, Mutex};

use veract_protocol::*;
use veract_verifier::{
    AuditOptions, AuditReport, Level, Promise, ReplayOptions, testing::MemorySource,
};

use crate::{assert_error, network::Network};

const TARGET_LANE: LaneId = LaneId(1);

/// Returns a network in which a process of lane 0 has an undelivered message for one of lane 1.
fn build_network() -> (Network, ProcessId, Delivery) {
    let (mut network, source) = Network::with_log(12);
    let target = network.spawn_process(1);
    network.extend_log(target, 4);
    network.send_message(source, &target.0);
    let delivery = network.outbox[0].clone();
    (network, target, delivery)
}

#[track_caller]
pub fn assert_violation(report: &AuditReport, promise: Promise, cause: &str) {
    assert!(
        matches!(&report.violations[..], [only] if only.promise == promise && only.cause.contains(cause)),
        "{report:#?}"
    );
}

/// Asserts that `audit` and `verify` both refuse `source`, each with its cause.
#[track_caller]
fn assert_caught(
    network: &Network,
    source: &MemorySource,
    process: ProcessId,
    promise: Promise,
    causes: [&str; 2],
) {
    assert_violation(&network.audit_source(source), promise, causes[0]);
    assert_error(
        network.open_verifier(source).verify_process(process, &ReplayOptions::default()),
        causes[1],
    );
}

fn append_entries(network: &mut Network, entries: Vec<HashedEntry>) {
    let proposal = network.chain.build_proposal(entries);
    network.chain.append_proposal(proposal);
}

fn build_entry(network: &mut Network, process: ProcessId) -> HashedEntry {
    let message = network.sign_message(process, b"bid 5");
    network.chain.build_entry(message)
}

fn change_payload(entry: &HashedEntry) -> HashedEntry {
    let mut entry = Entry::clone(entry);
    let Message::Client(message) = &mut entry.message else { panic!("expected a client message") };
    message.body.payload = Bytes::from_static(b"bid 9").into();
    HashedEntry::new(entry)
}

#[test]
fn honest_network_has_no_violations_at_any_thread_count() {
    let (mut network, target, delivery) = build_network();
    for _ in 0..150 {
        network.send_message(target, &[delivery.source.0, target.0, target.0].concat());
    }
    network.chain.grant_lane(TARGET_LANE, NodeId(2));
    network.deliver_all();
    let source = network.build_source();
    let mut verifier = network.open_verifier(&source);
    for thread_count in [1, 8] {
        verifier.set_thread_count(thread_count);
        let outputs = Mutex::new(Vec::new());
        let report = verifier.audit(&AuditOptions::new(u64::MAX), &|state| {
            let expected = network.get_state(state.process(), state.slot());
            assert_eq!(state.get_state_root(), expected.get_state_root());
            outputs
                .lock()
                .unwrap()
                .push(state.query(b"")? == network.vm.query(expected, b"").unwrap());
            Ok(())
        });
        let report = report.unwrap();
        assert_eq!(report.violations, []);
        assert_eq!((report.process_count, report.slot_count, report.delivery_count), (2, 618, 451));
        assert_eq!(
            (report.in_flight_count, report.checkpoint_count),
            (0, network.checkpoints.len() as u64)
        );
        assert_eq!(outputs.into_inner().unwrap(), [true, true]);
    }
}

#[test]
fn payload_changed_after_certification_is_caught() {
    let (network, target, _) = build_network();
    let mut blocks = network.chain.lanes[&TARGET_LANE].clone();
    let mut block = Block::clone(&blocks[2]);
    let Record::Proposal(proposal) = &mut block.records[0] else { panic!("expected a proposal") };
    proposal.entries[0] = change_payload(&proposal.entries[0]);
    blocks[2] = Arc::new(HashedBlock::new(block));
    let mut source = network.build_source();
    source.add_lane(blocks, network.chain.prove_blocks(TARGET_LANE, 1..=1).certificate);
    assert_caught(
        &network,
        &source,
        target,
        Promise::P1,
        ["not under the certified root", "breaks before slot 3"],
    );
}

#[test]
fn payload_changed_by_the_scheduler_is_caught() {
    let (mut network, target, _) = build_network();
    let entry = change_payload(&build_entry(&mut network, target));
    append_entries(&mut network, vec![entry]);
    assert_caught(&network, &network.build_source(), target, Promise::P1, ["did not sign"; 2]);
}

#[test]
fn gap_is_caught() {
    let (mut network, target, _) = build_network();
    let [_, second] = [(); 2].map(|()| build_entry(&mut network, target));
    append_entries(&mut network, vec![second]);
    assert_caught(
        &network,
        &network.build_source(),
        target,
        Promise::P2,
        ["slot 6 after slot 4", "found slot 6, expected slot 5"],
    );
}

#[test]
fn reordering_is_caught() {
    let (mut network, target, _) = build_network();
    let [first, second] = [(); 2].map(|()| build_entry(&mut network, target).into_entry());
    let swapped = [Entry { slot: 5, ..second }, Entry { slot: 6, ..first }];
    append_entries(&mut network, swapped.map(HashedEntry::new).into());
    assert_caught(
        &network,
        &network.build_source(),
        target,
        Promise::P2,
        ["breaks before slot 5"; 2],
    );
}

#[test]
fn duplicate_delivery_is_caught_at_any_distance() {
    for last_slot in [5, 47] {
        let (mut network, target, delivery) = build_network();
        network.deliver_all();
        network.extend_log(target, last_slot);
        network.schedule_message(Message::Delivery(delivery));
        assert_caught(
            &network,
            &network.build_source(),
            target,
            Promise::P2,
            ["has sequence 1, expected 2", "repeated or out of order"],
        );
    }
}

#[test]
fn repeated_client_message_is_caught() {
    let (mut network, target, _) = build_network();
    let message = network.send_message(target, b"bid").into_entry().message;
    network.schedule_message(message);
    assert_violation(&network.run_audit(), Promise::P2, "already has slot 5");
}

#[test]
fn missing_delivery_is_caught_and_a_recent_one_is_in_flight() {
    let (network, _, delivery) = build_network();
    assert_violation(&network.run_audit(), Promise::P4, "missing delivery");
    network.with_verifier(|verifier| {
        let report = verifier.audit(&AuditOptions::new(network.chain.time), &|_| Ok(())).unwrap();
        assert_eq!((report.violation_count, report.in_flight_count), (0, 1));
        let sender = network.results[&(delivery.source, delivery.source_slot)].message_id;
        assert_eq!(
            verifier.verify_cascade(sender, Level::Full).unwrap().pending,
            [Message::Delivery(delivery).compute_id()]
        );
    });
}

#[test]
fn lanes_read_at_different_times_yield_no_violation() {
    for (lagging_lane, counts) in [(LaneId(0), (1, 0)), (TARGET_LANE, (0, 1))] {
        let (mut network, ..) = build_network();
        network.deliver_all();
        let mut source = network.build_source();
        source.reported_heights.insert(lagging_lane, network.chain.get_height(lagging_lane) - 1);
        let report = network.audit_source(&source);
        assert_eq!(
            (report.violations, (report.delivery_count, report.in_flight_count)),
            (vec![], counts)
        );
    }
}

#[test]
fn certificate_one_vote_short_is_caught() {
    let (network, target, _) = build_network();
    let mut certificate = network.chain.prove_blocks(TARGET_LANE, 1..=1).certificate;
    Arc::make_mut(&mut Arc::make_mut(&mut certificate).certificate).signatures.pop();
    let mut source = network.build_source();
    source.add_lane(network.chain.lanes[&TARGET_LANE].clone(), certificate);
    assert_caught(&network, &source, target, Promise::P1, ["2 votes are below the quorum of 3"; 2]);
}

#[test]
fn proposal_under_a_replaced_grant_is_caught() {
    let (mut network, target, _) = build_network();
    let entry = build_entry(&mut network, target);
    let proposal = network.chain.build_proposal(vec![entry]);
    network.chain.grant_lane(TARGET_LANE, NodeId(1));
    network.chain.append_proposal(proposal);
    assert_violation(&network.run_audit(), Promise::P1, "does not hold grant");
}

#[test]
fn delivery_that_was_never_sent_is_caught() {
    let (mut network, _, delivery) = build_network();
    network.deliver_all();
    let entry = network.schedule_message(Message::Delivery(Delivery {
        sequence: 2,
        outbox_index: 1,
        ..delivery
    }));
    assert_violation(&network.run_audit(), Promise::P4, "false delivery");
    assert_error(
        network.with_verifier(|verifier| verifier.verify_cascade(entry.message_id(), Level::Full)),
        "does not send it",
    );
}

#[test]
fn recent_delivery_from_a_lost_slot_is_caught() {
    let (mut network, _, delivery) = build_network();
    network.deliver_all();
    let source_slot = delivery.source_slot + 5;
    network.schedule_message(Message::Delivery(Delivery { sequence: 2, source_slot, ..delivery }));
    let mut source = network.build_source();
    source.confirms_heads = true;
    let options = AuditOptions::new(network.chain.time);
    let report = network.open_verifier(&source).audit(&options, &|_| Ok(())).unwrap();
    assert_violation(&report, Promise::P4, "false delivery");
}

#[test]
fn byzantine_nodes_of_two_committee_versions_do_not_form_a_threshold() {
    let (mut network, target, delivery) = build_network();
    let old_committee = network.get_committee(delivery.source);
    network.chain.change_registry(
        RegistryChange::Liveness { suspended: vec![old_committee[0]], resumed: vec![] },
        None,
    );
    let new_member = network
        .get_committee(delivery.source)
        .into_iter()
        .find(|id| !old_committee.contains(id))
        .unwrap();
    let entry = network
        .chain
        .build_entry(Message::Delivery(Delivery { body: Body::from_payload("false"), ..delivery }));
    let attest = |unit| {
        Attested::sign_leaves(
            &network.chain.get_identity(unit),
            vec![0],
            &[entry.message_id().into()],
        )
    };
    let evidence = vec![attest(old_committee[0]), attest(new_member)];
    let proposal = Proposal { evidence, ..network.chain.build_proposal(vec![entry]) };
    network.chain.append_proposal(proposal);
    assert_caught(
        &network,
        &network.build_source(),
        target,
        Promise::P1,
        ["outside its committees"; 2],
    );
}

#[test]
fn overdue_and_false_timers_are_caught() {
    let (mut network, process) = Network::with_log(3);
    let wake_time = network.chain.time + SECOND;
    let source_slot = network.send_message(process, &wake_time.to_le_bytes()).slot;
    assert_violation(&network.run_audit(), Promise::P4, "has not fired");
    network.chain.time = wake_time;
    network.schedule_message(Message::Timer(Timer { process, source_slot, wake_time }));
    assert_eq!(network.run_audit().violations, []);
    network.schedule_message(Message::Timer(Timer {
        process,
        source_slot: source_slot + 1,
        wake_time,
    }));
    assert_violation(&network.run_audit(), Promise::P4, "does not set this timer");
}

#[test]
fn false_checkpoint_and_false_answer_are_caught() {
    assert_violation(
        &Network::with_false_checkpoints(25, 15).0.run_audit(),
        Promise::P3,
        "checkpoint with state root",
    );

    let (network, process) = Network::with_log(15);
    let ([byzantine_node, honest, _], mut source) =
        (network.get_committee(process), network.build_source());
    for (unit, state) in [
        (byzantine_node, &network.build_false_state(process, 15)),
        (honest, network.get_state(process, 15)),
    ] {
        source
            .answers
            .insert((unit, process, 15), network.sign_statement(unit, network.build_answer(state)));
    }
    let report = network.audit_source(&source);
    assert_violation(&report, Promise::P3, &format!("compute unit {byzantine_node} signs"));
    assert_eq!(report.answer_count, 2);
}
