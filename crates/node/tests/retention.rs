//! Which checkpoints a holder keeps.

use std::collections::BTreeMap;

use veract_examples::COUNTER;
use veract_node::retention::{CheckpointListing, Roots, visit_needed_states};
use veract_protocol::testing::{TestNetwork, derive_key};
use veract_protocol::*;
use veract_vm::{Process, Vm};

type Objects = BTreeMap<Hash, Bytes>;

/// Returns the state root after each slot of a process that retires in slot 4, and their objects.
fn build_states() -> (Vec<Hash>, Objects) {
    build_states_with(Body::new(Action::Retire, ""))
}

fn build_states_with(fourth_body: Body) -> (Vec<Hash>, Objects) {
    let (mut network, key) = (TestNetwork::new(Parameters::default()), derive_key("owner"));
    let (vm, network_id) =
        (Vm::new(&Parameters::default()).unwrap(), network.registry.network_id());
    vm.load_module(COUNTER.bytes).unwrap();
    let controller = Some(Controller::Key(key.public_key()));
    let spawn =
        Spawn { controller, ..Spawn::new(network.upload_module(COUNTER.bytes), key.public_key()) };
    let id =
        spawn.derive_process_id(ShardId(0), Creator::Key { key: key.public_key(), nonce: 0 }, b"");
    let mut process = Process::new(network_id, Parameters::default().shard_count, id);
    let (mut objects, mut roots) = (BTreeMap::new(), Vec::new());
    let message = || Body::from_payload("");
    let bodies =
        [Body::from_spawn(spawn, ""), message(), message(), fourth_body, message(), message()];
    for (nonce, body) in (0..).zip(bodies) {
        let message = ClientMessage::sign(network_id, &key, id, nonce, network.time + 1, body);
        vm.apply(&mut process, &network.build_entry(message.into())).unwrap();
        objects.extend(process.export_objects(None));
        roots.push(process.get_state_root());
    }
    (roots, objects)
}

/// Returns the numbers, from 1 on, of the `roots` that a holder of all keeps. They are `interval` slots
/// apart, and the first `counted_count` are counted.
fn list_needed(
    roots: &[Hash],
    objects: &Objects,
    (interval, lost_slot): (Slot, Slot),
    counted_count: usize,
) -> Vec<usize> {
    let stored = Roots::from_iter((1..).map(|number| number * interval).zip(roots.iter().copied()));
    let counted = stored.iter().take(counted_count).copied().collect();
    let read_objects =
        |hashes: &[Hash]| Ok(hashes.iter().map(|hash| objects.get(hash).cloned()).collect());
    let (listing, mut kept) = (CheckpointListing { counted, lost_slot }, Vec::new());
    visit_needed_states(&stored, listing, read_objects, |root, _| {
        kept.extend(roots.iter().position(|other| *other == root).map(|index| index + 1));
        Ok(())
    })
    .unwrap();
    kept
}

fn list_kept(roots: &[Hash], objects: &Objects, interval: Slot, lost_slot: Slot) -> Vec<usize> {
    list_needed(roots, objects, (interval, lost_slot), roots.len())
}

#[test]
fn retired_state_supersedes_every_state_with_memory() {
    let (roots, objects) = build_states();
    let expected_slots: [&[usize]; _] = [&[1], &[2, 1], &[3, 2, 1], &[4], &[5, 4], &[6, 5]];
    for (count, expected) in (1..).zip(expected_slots) {
        // The slots are so far apart that a running process keeps every state.
        assert_eq!(list_kept(&roots[..count], &objects, 1 << 20, 0), expected);
    }
}

#[test]
fn first_complete_state_after_a_lost_slot_is_kept() {
    let (roots, mut objects) = build_states();
    // The slots are so close together that no older state is worth its size.
    assert_eq!(list_kept(&roots[..3], &objects, 2, 0), [3, 2]);
    assert_eq!(list_kept(&roots[..3], &objects, 2, 1), [3, 2, 1]);
    assert_eq!(list_kept(&roots[..4], &objects, 2, 2), [4, 1]);
    assert_eq!(list_kept(&roots[..4], &objects, 2, 3), [4, 1, 2]);
    assert_eq!(list_kept(&roots[..4], &objects, 2, 8), [4, 1, 2, 3]);
    objects.remove(&roots[0]);
    assert_eq!(list_kept(&roots[..4], &objects, 2, 1), [4, 1, 2]);
}

#[test]
fn partial_state_supersedes_no_other() {
    let (roots, mut objects) = build_states();
    objects.remove(&roots[2]);
    assert_eq!(list_kept(&roots[..3], &objects, 2, 0), [3, 2, 1]);
}

#[test]
fn uncounted_retirement_supersedes_nothing_and_is_kept() {
    let (roots, objects) = build_states();
    assert_eq!(list_needed(&roots, &objects, (2, 0), 3), [3, 2, 4, 5, 6]);
}

#[test]
fn revoked_checkpoint_is_not_listed() {
    let (mut network, process) =
        (TestNetwork::new(Parameters::default()), ProcessId::new(ShardId(0), Hash::ZERO));
    let page = [1, 2, 3].map(|slot| {
        let checkpoint = Checkpoint {
            process,
            slot,
            log_hash: Hash::ZERO,
            state_root: Hash::ZERO,
            parent: None,
        };
        CountedCheckpoint { checkpoint, registry_version: 0, signatures: Vec::new() }
    });
    let conviction = Conviction {
        proof: Hash::ZERO,
        culprits: vec![network.registry.get_committee(ShardId(0))[0]],
        revoked_checkpoint: Some((process, 2)),
        requires_records: true,
    };
    network.change_registry(RegistryChange::Conviction(conviction), None);
    let mut listing = CheckpointListing::default();
    listing.add_page(&network.registry, &page);
    assert_eq!(listing.counted, Roots::from([(1, Hash::ZERO)]));
}

#[test]
fn states_up_to_an_upgrade_from_a_lost_module_are_kept() {
    let module = hash_object(COUNTER.bytes);
    let (roots, objects) = build_states_with(Body::new(Action::Upgrade(module), ""));
    let counted = Roots::from_iter((1..).zip(roots.iter().copied()));
    let mut listing = CheckpointListing { counted, lost_slot: 0 };
    listing.add_lost_modules(&objects[&roots[5]], |_| false);
    assert_eq!(list_kept(&roots, &objects, 1, listing.lost_slot), [6, 5]);
    assert_eq!(listing.list_irreplaceable_roots().count(), 0);
    listing.add_lost_modules(&objects[&roots[5]], |lost| lost == module);
    assert_eq!(list_kept(&roots, &objects, 1, listing.lost_slot), [6, 5, 1, 2, 3, 4]);
    assert_eq!(Vec::from_iter(listing.list_irreplaceable_roots()), roots[..4]);
}
