//! Results reach a watching client through hand-overs and forwarders, without any request for them.

use std::collections::{BTreeMap, BTreeSet};

use veract_examples::chain;
use veract_packets::Packet;
use veract_protocol::{CascadeId, MILLISECOND, NodeId, SECOND, ShardId};
use veract_sim::{Fault, Layout};
use veract_state_machine::{Address, Peer};

use crate::support::Simulation;

/// The simulated clients do not use this connection.
const CLIENT: Peer = Peer::Client(9);
const HOP_COUNT: usize = 10;

fn start_simulation(layout: Layout) -> (Simulation, ShardId) {
    let mut simulation = Simulation::with_layout(1, layout);
    simulation.world.wait_until_settled();
    simulation.process = simulation.workload.chain[0].process;
    simulation.world.recorded_packets = Some(Vec::new());
    let shard = simulation.process.shard();
    (simulation, shard)
}

fn send_to_holder(simulation: &mut Simulation, packet: Packet) {
    let lane = simulation.world.oracle.registry().get_lane(simulation.process.shard());
    let holder = Address::for_node(simulation.get_holder(), lane);
    simulation.world.send_packet(Address { peer: CLIENT, lane }, holder, packet);
}

/// Starts and watches a cascade whose later hops are in other shards.
fn start_cascade(simulation: &mut Simulation) -> CascadeId {
    let Simulation { world, workload, process, .. } = simulation;
    let route = chain::encode_route(workload.chain[1..].iter().cycle().take(HOP_COUNT - 1));
    let message = workload.sign_message(world, *process, route);
    world.oracle.add_client_message(message.compute_id());
    let cascade = CascadeId::new(*process, message.compute_id());
    send_to_holder(simulation, Packet::Submit { messages: vec![message], watch: true });
    cascade
}

/// Counts the messages for which the client has got the results of two units.
fn count_attested_hops(simulation: &Simulation) -> usize {
    let mut signers = BTreeMap::<_, BTreeSet<NodeId>>::new();
    for (_, to, packet) in simulation.world.recorded_packets.iter().flatten() {
        if let (CLIENT, Packet::Results(results)) = (to.peer, packet) {
            results.verify(simulation.world.oracle.registry()).unwrap();
            for result in results.batch.values() {
                signers.entry(result.message_id).or_default().insert(results.signer);
            }
        }
    }
    signers.values().filter(|signers| signers.len() >= 2).count()
}

/// The units send the first results to the paused holder, and all of them before the client's watch.
#[test]
fn successor_relays_the_results_that_went_to_a_failed_holder() {
    let (mut simulation, shard) = start_simulation(Layout::default());
    let (holder, cascade) = (simulation.get_holder(), start_cascade(&mut simulation));
    while !simulation.world.recorded_packets.iter().flatten().any(|(from, _, packet)| {
        from.peer == Peer::Node(holder) && matches!(packet, Packet::Propose(_))
    }) {
        simulation.world.run_for(MILLISECOND / 10);
    }
    simulation.world.start_fault(Fault::Pause(holder));
    simulation.world.wait_until("failover", SECOND, |world| {
        world.oracle.get_grant(shard).unwrap().scheduler != holder
    });
    simulation.world.run_for(SECOND);
    assert_eq!(count_attested_hops(&simulation), 0);
    send_to_holder(&mut simulation, Packet::Watch(vec![cascade]));
    simulation.world.run_for(5 * MILLISECOND);
    assert_eq!(count_attested_hops(&simulation), HOP_COUNT);
    simulation.heal_and_verify();
}

/// The failover takes longer than results are otherwise kept for, because its leaders are lost too.
#[test]
fn successor_relays_the_results_that_went_to_a_holder_in_a_lost_region() {
    let mut layout =
        Layout { scheduler_count: 6, compute_count: 9, storage_count: 9, ..Layout::default() };
    (layout.parameters.lane_count, layout.parameters.shard_count) = (3, 6);
    let layout = layout.with_three_regions();
    let (mut simulation, shard) = start_simulation(layout.clone());
    let holder = simulation.get_holder();
    let cascade = start_cascade(&mut simulation);
    while count_attested_hops(&simulation) < HOP_COUNT {
        simulation.world.run_for(10 * MILLISECOND);
    }
    simulation.world.recorded_packets = Some(Vec::new());
    let nodes = layout.list_site_nodes(layout.get_site_index(holder));
    simulation.world.start_fault(simulation.world.build_isolation(&nodes));
    simulation.world.wait_until("failover", 3 * SECOND, |world| {
        world.oracle.get_grant(shard).unwrap().scheduler != holder
    });
    simulation.world.run_for(SECOND / 2);
    send_to_holder(&mut simulation, Packet::Watch(vec![cascade]));
    simulation.world.run_for(SECOND / 2);
    assert!(count_attested_hops(&simulation) >= HOP_COUNT / 2);
    simulation.heal_and_verify();
}

/// Starts 100 cascades per second for `duration`, and returns their number.
fn run_cascades(simulation: &mut Simulation, duration: u64) -> usize {
    let count = (duration / (10 * MILLISECOND)) as usize;
    for _ in 0..count {
        start_cascade(simulation);
        simulation.world.run_for(10 * MILLISECOND);
    }
    count
}

#[test]
fn results_of_a_hot_shard_reach_its_holder_through_forwarders() {
    let mut layout = Layout { scheduler_count: 8, compute_count: 24, ..Layout::default() };
    (layout.parameters.lane_count, layout.parameters.shard_count) = (1, 8);
    let (mut simulation, shard) = start_simulation(layout);
    let holder = Peer::Node(simulation.get_holder());
    let mut cascade_count = run_cascades(&mut simulation, 5 * SECOND / 2);
    let first_index = simulation.world.recorded_packets.iter().flatten().count();
    cascade_count += run_cascades(&mut simulation, SECOND / 2);
    let mut forwarders = BTreeMap::<_, BTreeSet<_>>::new();
    for (from, to, packet) in simulation.world.recorded_packets.iter().flatten().skip(first_index) {
        if let Packet::Results(results) = packet
            && from.peer == Peer::Node(results.signer)
        {
            for result in results.batch.values().filter(|result| result.process.shard() != shard) {
                assert_ne!(to.peer, holder);
                forwarders.entry(result.process).or_default().insert(to.peer);
            }
        }
    }
    assert_eq!(Vec::from_iter(forwarders.values().map(BTreeSet::len)), [3; 3]);

    // Two forwarders of one committee fail, so the third member's results do not suffice.
    for forwarder in forwarders.values().next().unwrap().iter().take(2) {
        let Peer::Node(forwarder) = *forwarder else { unreachable!() };
        simulation.world.start_fault(Fault::Pause(forwarder));
    }
    cascade_count += run_cascades(&mut simulation, SECOND / 2);
    simulation.world.run_for(SECOND);
    assert_eq!(count_attested_hops(&simulation), cascade_count * HOP_COUNT);
    simulation.heal_and_verify();
}
