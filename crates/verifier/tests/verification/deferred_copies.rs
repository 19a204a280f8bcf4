//! A deferred copy has the verdict of the message that it repeats.

use veract_protocol::{
    policy::{PolicyAction, Scope},
    *,
};
use veract_verifier::{Level, Proof, Refutations};

use crate::{
    bundle::{change_segment, export_bundle},
    corrections::{add_refutations, convict_attesters, list_refuted_slots},
    file_vectors::{Files, assert_same_verdicts, build_vectors},
    load_vectors,
    network::Network,
};

fn deliver_paused(network: &mut Network, delivery: Delivery) {
    let entry = network.chain.build_paused_entry(Message::Delivery(delivery));
    let proposal = network.chain.build_proposal(vec![entry.clone()]);
    network.chain.append_proposal(proposal);
    network.execute_entry(entry);
}

/// Returns a shard in which the first two members of the committee of `source` are no threshold.
fn find_honest_shard(network: &Network, source: ProcessId) -> u16 {
    let colluders = &network.get_committee(source)[..2];
    let has_other_committee = |shard: &u16| {
        let committee = network.registry().get_committee(ShardId(*shard));
        !colluders.iter().all(|unit| committee.contains(unit))
    };
    (1..20).find(has_other_committee).unwrap()
}

/// Returns a network whose target has deferred a true message in slot 2 and a forged one in slot 3, and
/// their copies again in slots 4 and 5. The messages run in slots 6 and 7.
fn build_network() -> (Network, ProcessId) {
    let (mut network, source) = Network::with_log(2);
    let target = network.spawn_process(find_honest_shard(&network, source));
    for _ in 0..2 {
        network.send_message(source, &target.0);
    }
    network.outbox[1].body = Body::from_payload("forged");
    network.chain.change_policy("client", PolicyAction::Pause(Scope::Process(target))).unwrap();
    for _ in 0..4 {
        let delivery = network.outbox.pop_front().unwrap();
        deliver_paused(&mut network, delivery);
    }
    network.chain.change_policy("client", PolicyAction::Resume(Scope::Process(target))).unwrap();
    network.deliver_all();
    let statuses = (5..=7).map(|slot| network.results[&(target, slot)].outcome.status);
    assert_eq!(Vec::from_iter(statuses), [Status::Deferred, Status::Success, Status::Success]);
    convict_attesters(&mut network, source, 2);
    (network, target)
}

#[test]
fn every_copy_of_a_forged_message_is_refuted_in_any_range_of_slots() {
    // The copies themselves are disputed once the target's committee is convicted too.
    for convicted_count in [0, 2] {
        let (mut network, target) = build_network();
        if convicted_count > 0 {
            convict_attesters(&mut network, target, convicted_count);
        }
        assert_eq!(list_refuted_slots(&network, target, Level::Full), [3, 5, 7]);
        for slot in 1..=7 {
            let found = network.with_verifier(|verifier| {
                verifier.find_refuted_messages(target, slot..=slot, Level::Segment).unwrap()
            });
            let marks =
                found.refuted_messages.iter().map(|found| (found.slot, found.original_slot));
            let expected = [(3, None), (5, Some(3)), (7, Some(3))];
            let expected = expected.into_iter().filter(|(other, _)| *other == slot);
            assert_eq!(Vec::from_iter(marks), Vec::from_iter(expected));
        }
    }
}

fn build_files() -> Files {
    let (network, target) = build_network();
    let proof = Proof::Bundle(export_bundle(&network, target, 7, Level::Full).into());
    let Proof::Bundle(bundle) = add_refutations(&network, proof) else { unreachable!() };
    let change_refutations = |change: &dyn Fn(&mut Refutations)| {
        let changed = change_segment(&bundle, |segment| {
            let object = segment.objects.last_mut().unwrap();
            let mut refutations = Refutations::from_object(object).unwrap();
            change(&mut refutations);
            *object = refutations.to_object();
        });
        Proof::Bundle(changed.into())
    };
    let true_copy = network.chain.read_log(target, 6..=6);
    let proofs = [
        ("copies of a refuted message", Proof::Bundle(bundle.clone())),
        ("copies of a disputed message", change_refutations(&|found| found.sources.clear())),
        (
            "refused: copy without its original",
            change_refutations(&|found| _ = found.pages.remove(0)),
        ),
        (
            "refused: copy of a true message",
            change_refutations(&|found| found.pages.insert(2, true_copy.clone())),
        ),
    ];
    proofs.map(|(name, proof)| (name.to_owned(), network.encode_proof(proof))).into()
}

#[test]
fn file_gives_copies_the_verdict_of_their_original() {
    let (network, _) = build_network();
    let list_slots = |(_, file): &(String, Vec<u8>)| {
        let refuted = network.verify_file(file).ok()?.replace_refuted(None)?;
        Some((refuted.refuted_slots, refuted.disputed_slots))
    };
    assert_eq!(
        Vec::from_iter(build_files().iter().map(list_slots)),
        [Some((vec![3, 5, 7], vec![])), Some((vec![], vec![3, 5, 7])), None, None]
    );
    assert_same_verdicts(&load_vectors(
        "proof-files-copies.json",
        || build_vectors(&build_files()),
    ));
}

#[test]
fn copy_of_a_message_that_was_kept_until_a_spawn_has_its_verdict() {
    let (mut network, source) = Network::with_log(2);
    let module = network.get_state(source, 1).module().unwrap();
    let shard = ShardId(find_honest_shard(&network, source));
    let spawn = network.chain.sign_spawn(&network.key, shard, module, b"");
    let target = spawn.target;
    let payloads = [("true", "true"), ("other", "forged"), ("twin", "twin"), ("last", "twin")];
    for (sent, scheduled) in payloads {
        network.send_message(source, &[&target.0[..], sent.as_bytes()].concat());
        let delivery = network.outbox.pop_front().unwrap();
        let body = Body::from_payload(scheduled);
        network.chain.append_messages(vec![Message::Delivery(Delivery { body, ..delivery })]);
    }
    network.chain.append_messages(vec![spawn.into()]);
    for (outbox_index, (_, payload)) in (0..).zip(payloads) {
        let (mut body, sequence) = (Body::from_payload(payload), u64::from(outbox_index) + 1);
        body.set_deferral(Deferral { sender: Controller::Process(source), sequence, timestamp: 0 });
        let (source, source_slot, cascade) = (target, 5, CascadeId([0; _]));
        let copy = Delivery { source, source_slot, outbox_index, target, sequence, cascade, body };
        network.chain.append_messages(vec![Message::Delivery(copy)]);
    }
    convict_attesters(&mut network, source, 2);
    for (first_slot, expected) in [(1, &[2, 4, 7][..]), (7, &[7])] {
        let found = network.with_verifier(|verifier| {
            verifier.find_refuted_messages(target, first_slot..=9, Level::Full).unwrap()
        });
        // The copies of a true and a forged message with the same content cannot be told apart.
        assert_eq!((&found.refuted_slots[..], &found.disputed_slots[..]), (expected, &[8, 9][..]));
        assert_eq!(found.refuted_messages.last().unwrap().original_slot, Some(2));
    }
}
