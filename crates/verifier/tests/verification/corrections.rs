//! Logs with messages that colluders have forged, and with their corrections.

use veract_protocol::*;
use veract_verifier::{Level, Promise, ReplayOptions};

use crate::{assert_error, audit::assert_violation, network::Network};

const FORGED_SLOT: Slot = 6;

/// Returns a network whose target has a true message in slot 5 and a forged one in slot 6, and the
/// message that the forged one has displaced.
pub fn build_network() -> (Network, ProcessId, Delivery) {
    let (mut network, source) = Network::with_log(12);
    let target = network.spawn_process(1);
    network.extend_log(target, 4);
    network.send_message(source, &target.0);
    network.deliver_all();
    network.send_message(source, &target.0);
    let displaced = network.outbox.pop_front().unwrap();
    let forged = Delivery { body: Body::from_payload("forged"), ..displaced.clone() };
    assert_eq!(network.schedule_message(Message::Delivery(forged)).slot, FORGED_SLOT);
    (network, target, displaced)
}

pub fn convict_attesters(network: &mut Network, source: ProcessId, count: usize) {
    let conviction = Conviction {
        proof: Hash::ZERO,
        culprits: network.get_committee(source)[..count].to_vec(),
        revoked_checkpoint: None,
        requires_records: true,
    };
    network.chain.change_registry(RegistryChange::Conviction(conviction), None);
}

pub fn schedule_correction(network: &mut Network, delivery: Delivery) {
    let entry = network.chain.append_correction(Message::Delivery(delivery));
    network.execute_entry(entry);
}

fn list_refuted_slots(network: &Network, process: ProcessId, level: Level) -> Vec<Slot> {
    let options = ReplayOptions { level, ..ReplayOptions::default() };
    let report = network.with_verifier(|verifier| verifier.verify_process(process, &options));
    report.unwrap().refuted.unwrap().refuted_slots
}

#[test]
fn only_the_forged_message_of_convicted_attesters_is_refuted() {
    for (convicted_count, expected) in [(1, vec![]), (2, vec![FORGED_SLOT])] {
        let (mut network, target, displaced) = build_network();
        schedule_correction(&mut network, displaced.clone());
        network.extend_log(target, 25);
        convict_attesters(&mut network, displaced.source, convicted_count);
        for level in [Level::Full, Level::Segment] {
            assert_eq!(list_refuted_slots(&network, target, level), expected);
        }
    }
}

#[test]
fn message_from_a_slot_or_a_process_that_does_not_exist_is_refuted() {
    let (mut network, target, displaced) = build_network();
    let unknown = ProcessId::new(displaced.source.shard(), hash_object(b"unknown"));
    let invented = [
        Delivery { source_slot: 1000, sequence: 3, ..displaced.clone() },
        Delivery { source_slot: 0, sequence: 4, ..displaced.clone() },
        Delivery { source: unknown, sequence: 1, ..displaced.clone() },
    ];
    for delivery in invented {
        network.schedule_message(Message::Delivery(delivery));
    }
    convict_attesters(&mut network, displaced.source, 2);
    assert_eq!(list_refuted_slots(&network, target, Level::Full), [6, 7, 8, 9]);
}

#[test]
fn audit_passes_once_the_forgers_are_convicted_and_the_correction_is_scheduled() {
    let (mut network, _, displaced) = build_network();
    assert!(network.run_audit().violation_count > 0);
    convict_attesters(&mut network, displaced.source, 2);
    assert_violation(&network.run_audit(), Promise::P4, "missing delivery");
    schedule_correction(&mut network, displaced);
    let report = network.run_audit();
    assert_eq!((report.violation_count, report.refuted_count), (0, 1), "{report:#?}");
}

#[test]
fn correction_of_a_scheduled_message_is_caught_at_any_distance() {
    for last_slot in [5, 47] {
        let (mut network, source) = Network::with_log(12);
        let target = network.spawn_process(1);
        network.send_message(source, &target.0);
        let delivery = network.outbox[0].clone();
        network.deliver_all();
        network.extend_log(target, last_slot);
        schedule_correction(&mut network, delivery);
        let options = ReplayOptions::default();
        let report = network.with_verifier(|verifier| verifier.verify_process(target, &options));
        assert_error(report, "repeats message");
        assert!(network.run_audit().violation_count > 0);
    }
}
