//! A scheduler relays results unverified. The oracle tells an injected batch from an altered one.

use std::collections::BTreeSet;

use veract_packets::Packet;
use veract_protocol::{CascadeId, MILLISECOND};
use veract_sim::{Layout, Workload, World};
use veract_state_machine::{Address, Peer};

/// Repeats the first result batch of a cascade with a changed slot, and lets the cascade settle. The
/// cascade spans several cuts, so that its client still watches it then.
fn inject_invalid_results(is_registered: bool) -> World {
    let mut world = World::new(0, Layout::default());
    world.recorded_packets = Some(Vec::new());
    let mut workload = Workload::spawn_processes(&mut world);
    let message = workload.sign_message(&world, workload.stress[0], "relay 200".to_owned());
    let initial_count = world.recorded_packets.iter().flatten().count();
    world.submit_messages(vec![message]);
    let (from, to, mut results) = (0..10_000)
        .find_map(|_| {
            world.run_for(MILLISECOND / 10);
            let mut packets = world.recorded_packets.iter().flatten().skip(initial_count);
            packets.find_map(|(from, to, packet)| match packet {
                Packet::Results(results) if from.peer == Peer::Node(results.signer) => {
                    Some((*from, *to, results.clone()))
                }
                _ => None,
            })
        })
        .expect("a unit sends results within a second");
    // The simulated client watches only some of its cascades, and only watched results are relayed.
    let client = Address { peer: Peer::Client(0), lane: to.lane };
    let cascades = results.batch.values().map(|result| result.cascade).collect();
    world.send_packet(client, to, Packet::Watch(cascades));
    world.run_for(MILLISECOND);
    results.batch.items[0].1.slot += 1;
    if is_registered {
        world.oracle.add_injected_results(&results);
    }
    world.send_packet(from, to, Packet::Results(results));
    world.wait_until_settled();
    world
}

#[test]
fn injected_invalid_results_are_relayed_and_the_cascade_settles() {
    let world = inject_invalid_results(true);
    let invalid_packets = world.recorded_packets.iter().flatten().filter(|(.., packet)| {
        matches!(packet, Packet::Results(results) if results.verify(world.oracle.registry()).is_err())
    });
    let invalid_packets = Vec::from_iter(invalid_packets);
    let [(_, scheduler, Packet::Results(results)), copies @ ..] = &invalid_packets[..] else {
        panic!("no injected packet")
    };
    // The simulated client may also watch the cascade on another of its connections.
    let is_injected = |id: CascadeId| results.batch.values().any(|result| result.cascade == id);
    let watches = world.recorded_packets.iter().flatten().filter(|(_, to, packet)| match packet {
        _ if to != scheduler => false,
        Packet::Watch(cascades) => cascades.iter().copied().any(is_injected),
        Packet::Submit { messages, watch: true } => (messages.iter())
            .any(|message| is_injected(CascadeId::new(message.target, message.compute_id()))),
        _ => false,
    });
    let watchers = BTreeSet::from_iter(watches.map(|(from, ..)| from.peer));
    let mut receivers = Vec::from_iter(copies.iter().map(|(_, to, _)| to.peer));
    receivers.sort();
    assert!(watchers.contains(&Peer::Client(0)));
    assert_eq!(receivers, Vec::from_iter(watchers), "expected one relayed copy for each watcher");
}

#[test]
#[should_panic(expected = "a relayed attestation is altered")]
fn invalid_results_of_unknown_origin_are_a_violation() {
    inject_invalid_results(false);
}
