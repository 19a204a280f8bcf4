//! A forwarder that fails or lies costs at most a short delay.

use std::collections::BTreeSet;

use veract_packets::{ForwardingStage, Packet};
use veract_protocol::{NodeId, SECOND};
use veract_sim::{CascadeLoad, Fault, Layout, Lie, World};
use veract_state_machine::Peer;

const MESSAGE_RATE: u64 = 1_000;

/// Returns the p99 before `start_fault` hits a forwarder of `stage`, and afterwards.
fn measure_fault(stage: ForwardingStage, start_fault: fn(&mut World, NodeId)) -> [u64; 2] {
    let mut layout = Layout { scheduler_count: 8, forwarding_slot_rate: 0, ..Layout::default() };
    (layout.parameters.lane_count, layout.parameters.shard_count) = (1, 8);
    let world = &mut World::new(1, layout);
    let mut load = CascadeLoad::spawn_processes(world);
    world.recorded_packets = Some(Vec::new());
    let normal_p99 = load.measure_p99(world, MESSAGE_RATE);
    let packets = world.recorded_packets.take().unwrap().into_iter();
    let forwarders = BTreeSet::from_iter(packets.filter_map(|packet| match packet {
        (_, to, Packet::Forward(other, _)) if other == stage => Some(to.peer),
        _ => None,
    }));
    assert_eq!(forwarders.len(), 3);
    for peer in forwarders.into_iter().take(1) {
        let Peer::Node(forwarder) = peer else { unreachable!() };
        start_fault(world, forwarder);
    }
    let p99 = load.measure_p99(world, MESSAGE_RATE);
    load.run_load(world, 0, 2 * SECOND);
    assert_eq!(load.count_unsettled(), 0);
    println!("{stage:?}, one forwarder: p99 {normal_p99} ms, then {p99} ms");
    [normal_p99, p99]
}

#[test]
fn forwarder_that_drops_or_alters_packets_causes_a_short_delay() {
    let faults: [fn(&mut World, NodeId); 2] = [
        |world, node| world.set_lie(node, Lie::DropForwarded),
        |world, node| world.set_lie(node, Lie::AlterForwarded),
    ];
    for stage in [ForwardingStage::Outbound, ForwardingStage::Inbound] {
        for start_fault in faults {
            let [normal_p99, p99] = measure_fault(stage, start_fault);
            assert!(p99 <= normal_p99 * 3 / 2);
        }
    }
}

#[test]
fn killed_forwarder_causes_a_short_delay() {
    let kill_node = |world: &mut World, node| _ = world.start_fault(Fault::Kill(vec![node]));
    assert!(measure_fault(ForwardingStage::Inbound, kill_node)[1] <= 500);
}
