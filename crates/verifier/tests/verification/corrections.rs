//! Logs with messages that colluders have forged, and with their corrections.

use veract_protocol::*;
use veract_verifier::{Bundle, Level, Promise, Proof, Refutations, ReplayOptions, Verdict};

use crate::{
    assert_error,
    audit::assert_violation,
    bundle::{change_segment, export_bundle},
    file_vectors::{Files, assert_same_verdicts, build_vectors},
    load_vectors,
    network::{CHECKPOINT_SLOTS, Network},
};

const FORGED_SLOT: Slot = 6;

/// Returns a network whose target has a true message in slot 5 and a forged one in slot 6, and the
/// message that the forged one has displaced.
fn build_network() -> (Network, ProcessId, Delivery) {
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

fn schedule_correction(network: &mut Network, delivery: Delivery) {
    let entry = network.chain.append_correction(Message::Delivery(delivery));
    network.execute_entry(entry);
}

pub fn list_refuted_slots(network: &Network, process: ProcessId, level: Level) -> Vec<Slot> {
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

/// Sends the last bytes of its memory, which only its spawn writes, to the process in its payload.
const SENDER_MODULE: &str = r#"(module
  (import "veract" "read_payload" (func $read_payload (param i32)))
  (import "veract" "send" (func $send (param i32 i32 i32)))
  (memory (export "memory") 1)
  (func (export "veract_handle") (param $kind i32) (param $length i32)
    (call $read_payload (i32.const 0))
    (if (i32.eqz (local.get $kind)) (then (i32.store8 (i32.const 65535) (i32.const 5))))
    (if (i32.eq (local.get $length) (i32.const 24))
      (then (call $send (i32.const 0) (i32.const 65532) (i32.const 4))))))"#;

/// Returns a network with a false checkpoint of an unconvicted signer, the target, and a true message
/// that the checkpoint does not yield. With `is_forged`, the one that it yields is in slot 2.
fn build_false_checkpoint(is_forged: bool) -> (Network, ProcessId, MessageId) {
    let mut network = Network::new();
    network.records_checkpoints = false;
    let (target, module) = (network.spawn_process(1), wat::parse_str(SENDER_MODULE).unwrap());
    network.vm.load_module(&module).unwrap();
    let module = network.chain.upload_module(&module);
    let spawn = network.chain.sign_spawn(&network.key, ShardId(0), module, b"");
    let source = network.schedule_message(spawn.into()).process();
    network.extend_log(source, CHECKPOINT_SLOTS);
    let entry = network.send_message(source, &target.0);
    let mut false_state = network.build_false_state(source, CHECKPOINT_SLOTS);
    let counted = network.sign_checkpoint(&false_state, &network.get_committee(source)[1..]);
    network.objects.extend(false_state.export_objects(None));
    let lane = network.registry().get_lane(source.shard());
    network.chain.append_block(lane, vec![Record::Checkpoint(counted)]);
    let (_, forged) = network.vm.apply(&mut false_state, &entry).unwrap().deliveries.remove(0);
    let displaced = network.outbox.pop_front().unwrap();
    assert_ne!(forged, displaced);
    let message_id = Message::Delivery(displaced.clone()).compute_id();
    if is_forged {
        network.schedule_message(Message::Delivery(forged));
        schedule_correction(&mut network, displaced);
    } else {
        network.schedule_message(Message::Delivery(displaced));
    }
    convict_attesters(&mut network, source, 2);
    (network, target, message_id)
}

#[test]
fn false_checkpoint_refutes_no_true_message_and_hides_no_forged_one() {
    let (network, target, _) = build_false_checkpoint(true);
    for level in [Level::Full, Level::Segment] {
        assert_eq!(list_refuted_slots(&network, target, level), [2]);
    }
    let find_refuted = |level| {
        network.with_verifier(|verifier| verifier.find_refuted_messages(target, 2..=2, level))
    };
    let (full, segment) =
        (find_refuted(Level::Full).unwrap(), find_refuted(Level::Segment).unwrap());
    assert_eq!((full.refuted_slots, full.disputed_slots), (vec![2], vec![]));
    assert_eq!((segment.refuted_slots, segment.disputed_slots), (vec![], vec![2]));
    assert_eq!(segment.trusted_source_states[0].slot, CHECKPOINT_SLOTS);
}

#[test]
fn false_checkpoint_fails_no_cascade_of_a_true_message() {
    let (network, _, message_id) = build_false_checkpoint(false);
    network.with_verifier(|verifier| {
        verifier.verify_senders(message_id, Level::Segment).unwrap();
        let report = verifier.verify_cascade(message_id, Level::Segment).unwrap();
        assert!(report.is_settled() && report.level == Level::Full);
    });
}

fn build_checkpoint_files() -> Files {
    let (network, target, message_id) = build_false_checkpoint(false);
    let page = network.chain.read_log(target, 2..=2);
    let Message::Delivery(delivery) = &page.entries[0].message else { unreachable!() };
    assert_eq!(page.entries[0].message.compute_id(), message_id);
    let source = export_bundle(&network, delivery.source, delivery.source_slot, Level::Segment);
    let object = Refutations { pages: vec![page], sources: vec![source] }.to_object();
    let bundle = export_bundle(&network, target, 2, Level::Full);
    let bundle = change_segment(&bundle, |segment| segment.objects.push(object.clone()));
    let name = "true message against a false checkpoint".to_owned();
    [(name, network.encode_proof(Proof::Bundle(bundle.into())))].into()
}

#[test]
fn file_only_disputes_a_message_whose_source_starts_at_a_checkpoint() {
    let (network, ..) = build_false_checkpoint(false);
    let mut verdict = network.verify_file(&build_checkpoint_files()[0].1).unwrap();
    let refuted = verdict.replace_refuted(None).unwrap();
    assert_eq!((refuted.refuted_slots, refuted.disputed_slots), (vec![], vec![2]));
    assert_same_verdicts(&load_vectors("proof-files-disputes.json", || {
        build_vectors(&build_checkpoint_files())
    }));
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

/// Returns the network of [`build_network`] after the repair, with an invented message in slot 7, a forged
/// timer in slot 8, and the correction in slot 9.
fn build_repaired_network() -> (Network, ProcessId, ProcessId) {
    let (mut network, target, displaced) = build_network();
    let invented = Delivery { source_slot: 1000, sequence: 3, ..displaced.clone() };
    network.schedule_message(Message::Delivery(invented));
    network.schedule_message(Message::Timer(Timer {
        process: target,
        source_slot: 3,
        wake_time: 1,
    }));
    schedule_correction(&mut network, displaced.clone());
    network.extend_log(target, 25);
    convict_attesters(&mut network, displaced.source, 2);
    convict_attesters(&mut network, target, 2);
    (network, target, displaced.source)
}

pub fn add_refutations(network: &Network, mut proof: Proof) -> Proof {
    let mut verdict = network.verify_file(&network.encode_proof(proof.clone())).unwrap();
    let subject = (&mut proof, &mut verdict);
    network.with_verifier(|verifier| verifier.add_refutations(subject, Level::Full, 100)).unwrap();
    assert_eq!(network.verify_file(&network.encode_proof(proof.clone())).unwrap(), verdict);
    proof
}

fn build_files() -> Files {
    let (network, target, source) = build_repaired_network();
    let export = |slot| Proof::Bundle(export_bundle(&network, target, slot, Level::Full).into());
    let Proof::Bundle(bundle) = add_refutations(&network, export(25)) else { unreachable!() };
    let change_refutations = |change: &dyn Fn(&mut Refutations)| {
        let changed = change_segment(&bundle, |segment| {
            let object = segment.objects.last_mut().unwrap();
            let mut refutations = Refutations::from_object(object).unwrap();
            change(&mut refutations);
            *object = refutations.to_object();
        });
        Proof::Bundle(changed.into())
    };
    let read_slot = |slot| network.chain.read_log(target, slot..=slot);
    let last = &network.results[&(target, 25)];
    let cascade = network.with_verifier(|verifier| {
        verifier.export_cascade(&[(last.message_id, target, 25)], Level::Full)
    });
    let proofs = [
        ("refuted messages", Proof::Bundle(bundle.clone())),
        (
            "refuted messages before a cascade",
            add_refutations(&network, Proof::Cascade(cascade.unwrap().0.into())),
        ),
        ("bundle before the refuted messages", add_refutations(&network, export(5))),
        (
            "replay that ends before the source slot",
            change_refutations(&|refutations| {
                refutations.sources = vec![export_bundle(&network, source, 13, Level::Full)]
            }),
        ),
        (
            "refused: true message as refuted",
            change_refutations(&|refutations| refutations.pages.insert(0, read_slot(5))),
        ),
        (
            "refused: correction as refuted",
            change_refutations(&|refutations| refutations.pages.push(read_slot(9))),
        ),
        (
            "refused: client message as refuted",
            change_refutations(&|refutations| refutations.pages.push(read_slot(10))),
        ),
        (
            "refused: repeated refutation",
            change_refutations(&|refutations| refutations.pages.push(read_slot(8))),
        ),
        (
            "refused: false source state",
            change_refutations(&|refutations| {
                let first = refutations.sources[0].clone();
                refutations.sources[0] = Bundle { state_root: Hash::ZERO, ..first }
            }),
        ),
    ];
    proofs.map(|(name, proof)| (name.to_owned(), network.encode_proof(proof))).into()
}

#[test]
fn file_proves_the_refuted_messages_whose_source_slots_exist() {
    let (network, ..) = build_repaired_network();
    let list_slots = |(name, file): &(String, Vec<u8>)| {
        let verdict: Option<Verdict> = network.verify_file(file).ok();
        assert_eq!(verdict.is_none(), name.starts_with("refused"), "{name}");
        let refuted = verdict?.replace_refuted(None).unwrap_or_default();
        Some((refuted.refuted_slots, refuted.disputed_slots))
    };
    assert_eq!(
        Vec::from_iter(build_files().iter().filter_map(list_slots)),
        [(vec![6, 8], vec![7]), (vec![6, 8], vec![7]), (vec![], vec![]), (vec![], vec![6, 7, 8])]
    );
}

#[test]
fn committed_files_with_refutations_keep_their_verdicts() {
    assert_same_verdicts(&load_vectors("proof-files-refutations.json", || {
        build_vectors(&build_files())
    }));
}

#[test]
fn search_whose_replay_passes_its_deadline_gives_no_verdict() {
    let (mut network, source) = Network::with_log(2);
    let target = network.spawn_process(1);
    network.send_message(source, &target.0);
    network.deliver_all();
    convict_attesters(&mut network, source, 2);
    let found = network.with_verifier(|verifier| {
        verifier.set_replay_deadline(std::time::Instant::now());
        verifier.find_refuted_messages(target, 1..=2, Level::Full)
    });
    crate::assert_error(found, "timed out");
}
