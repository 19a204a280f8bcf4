//! Wall clocks that are wrong.

use veract_protocol::{
    Body, ClientMessage, LaneId, MILLISECOND, NodeId, NodeRole, SECOND, testing::derive_key,
};
use veract_sim::{Fault, Layout, World};
use veract_state_machine::Peer;

use crate::support::Simulation;

const OFFSET: u64 = 2 * 3_600 * SECOND;

fn advance_all_clocks(world: &mut World, duration: u64) {
    for peer in world.list_peers() {
        if let Peer::Node(node) = peer {
            world.inject_fault(Fault::ClockJump(node, OFFSET as i64), duration);
        }
    }
}

#[test]
fn brief_jump_of_every_clock_expires_no_message() {
    let mut simulation = Simulation::new(1);
    advance_all_clocks(&mut simulation.world, 20 * SECOND);
    for slot in 2..27 {
        simulation.assign_command("", 100 * MILLISECOND);
        let entry = simulation.world.oracle.get_entry(simulation.process, slot).unwrap();
        assert!(entry.timestamp.abs_diff(simulation.world.get_time()) < 100 * MILLISECOND);
        simulation.world.run_for(SECOND);
    }
    simulation.heal_and_verify();
}

/// A client takes its expiry from the network's time, which is ahead of every clock.
#[test]
fn messages_and_timers_work_after_fast_clocks_are_corrected() {
    let mut simulation = Simulation::new(2);
    let Simulation { world, process, .. } = &mut simulation;
    advance_all_clocks(world, 40 * SECOND);
    for nonce in 0..50 {
        world.run_for(SECOND);
        if nonce < 35 {
            continue;
        }
        let message = ClientMessage::sign(
            world.oracle.registry().network_id(),
            &derive_key("client"),
            *process,
            nonce,
            world.get_time() + OFFSET + 60 * SECOND,
            Body::from_payload("timer 200000 echo"),
        );
        let slot = world.oracle.get_last_slot(*process);
        world.submit_messages([message]);
        world.wait_until("the timer", SECOND, |world| {
            world.oracle.get_last_slot(*process) == slot + 2
        });
    }
    let entry = world.oracle.get_entry(*process, world.oracle.get_last_slot(*process)).unwrap();
    let lead = entry.timestamp - world.get_time();
    assert!((OFFSET - 10 * SECOND..OFFSET - 5 * SECOND).contains(&lead), "the lead is {lead} us");
}

#[test]
fn two_fast_clocks_of_five_do_not_move_time_while_two_other_nodes_are_paused() {
    let mut simulation = Simulation::new(1);
    let world = &mut simulation.world;
    let leader = world.find_leader(LaneId::CUTS).unwrap();
    let mut followers: Vec<NodeId> = world.list_nodes(NodeRole::Storage);
    followers.retain(|node| *node != leader);
    for node in &followers[..2] {
        world.start_fault(Fault::ClockJump(*node, 55 * SECOND as i64));
    }
    world.run_for(SECOND);
    for node in &followers[2..] {
        world.inject_fault(Fault::Pause(*node), 2 * SECOND);
    }
    world.run_for(4 * SECOND);
    simulation.assign_command("", 10 * SECOND);
    let Simulation { world, process, .. } = &simulation;
    let entry = world.oracle.get_entry(*process, world.oracle.get_last_slot(*process)).unwrap();
    let skew = entry.timestamp.abs_diff(world.get_time());
    assert!(skew <= 2 * SECOND, "the timestamp is wrong by {skew} us");
}

#[test]
fn proven_expiry_outlasts_a_restart_with_corrected_clocks() {
    let mut simulation = Simulation::new(1);
    let Simulation { world, process, .. } = &mut simulation;
    world.run_for(60 * SECOND);
    let storage_nodes = world.list_nodes(NodeRole::Storage);
    for node in &storage_nodes {
        world.inject_fault(Fault::ClockJump(*node, 55 * SECOND as i64), 10 * SECOND);
    }
    let (network_id, key) = (world.oracle.registry().network_id(), derive_key("client"));
    let expires_at = world.get_time() + 45 * SECOND;
    let message =
        ClientMessage::sign(network_id, &key, *process, 0, expires_at, Body::from_payload(""));
    world.probe_message(&message);
    world.run_for(9 * SECOND);
    assert!(world.client.probes.refusals.contains_key(&message.compute_id()));
    world.inject_fault(Fault::Kill(storage_nodes), 2 * SECOND);
    world.run_for(10 * SECOND);
    world.submit_messages([message.clone()]);
    world.run_for(10 * SECOND);
    assert_eq!(world.oracle.find_slot(message.compute_id()), None);
}

/// A client takes the time for its expiry from the control lane, which is idle here.
#[test]
fn control_lane_keeps_the_time_of_the_data_lanes_in_a_restart_with_corrected_clocks() {
    restart_after_clock_jump(Layout::default());
}

/// With a factor of 1, the data lanes share no node.
#[test]
fn control_lane_keeps_that_time_under_a_replication_factor() {
    for replication_factor in [1, 3] {
        let mut layout = Layout::default();
        layout.parameters.replication_factor = Some(replication_factor);
        restart_after_clock_jump(layout);
    }
}

fn restart_after_clock_jump(layout: Layout) {
    let mut simulation = Simulation::with_layout(1, layout);
    let Simulation { world, process, .. } = &mut simulation;
    let (network_id, key) = (world.oracle.registry().network_id(), derive_key("client"));
    let assign_message = |world: &mut World, time: u64| {
        let (expires_at, body) = (time + 60 * SECOND, Body::from_payload(""));
        world.submit_messages([ClientMessage::sign(
            network_id, &key, *process, 0, expires_at, body,
        )]);
        world.wait_until("the assignment", 10 * SECOND, |world| world.client.is_idle());
    };
    advance_all_clocks(world, 40 * SECOND);
    world.run_for(38 * SECOND);
    assign_message(world, world.get_time() + OFFSET);
    world.inject_fault(Fault::Kill(world.list_nodes(NodeRole::Storage)), 3 * SECOND);
    world.run_for(10 * SECOND);
    let time = world.oracle.get_lane_blocks(LaneId::CONTROL).last().unwrap().metadata.time;
    assign_message(world, time);
}

/// A client takes the time for its expiry from the control lane, which is idle here.
#[test]
fn control_lane_keeps_the_time_of_data_lanes_with_their_own_logs() {
    const OFFSET: u64 = 2 * 3_600 * SECOND;
    let mut layout = Layout::default();
    layout.parameters.replication_factor = Some(3);
    let mut simulation = Simulation::with_layout(1, layout);
    let message =
        simulation.sign_with_expiry(0, simulation.world.get_time() + OFFSET + 100 * SECOND);
    let Simulation { world, lane, .. } = &mut simulation;
    let storage_nodes = world.list_nodes(NodeRole::Storage);
    for node in &storage_nodes {
        world.inject_fault(Fault::ClockJump(*node, OFFSET as i64), 40 * SECOND);
    }
    world.run_for(38 * SECOND);
    world.submit_messages([message]);
    world.wait_until("the assignment", 10 * SECOND, |world| world.client.is_idle());
    world.inject_fault(Fault::Kill(storage_nodes), 3 * SECOND);
    world.run_for(10 * SECOND);
    let get_time = |lane| world.oracle.get_lane_blocks(lane).last().unwrap().metadata.time;
    let skew = get_time(*lane).abs_diff(get_time(LaneId::CONTROL));
    assert!(skew < 30 * SECOND, "the skew is {skew} us");
}

#[test]
fn restarts_put_no_busy_lane_further_ahead_of_the_control_lane() {
    let mut layout = Layout::default();
    layout.parameters.replication_factor = Some(3);
    let mut simulation = Simulation::with_layout(1, layout);
    advance_all_clocks(&mut simulation.world, 40 * SECOND);
    simulation.world.run_for(41 * SECOND);
    let get_time =
        |world: &World, lane| world.oracle.get_lane_blocks(lane).last().unwrap().metadata.time;
    for nonce in 0..5 {
        simulation.world.run_for(15 * SECOND);
        let time = get_time(&simulation.world, LaneId::CONTROL);
        let message = simulation.sign_with_expiry(nonce, time + 100 * SECOND);
        let Simulation { world, lane, .. } = &mut simulation;
        world.submit_messages([message]);
        world.wait_until("the assignment", 10 * SECOND, |world| world.client.is_idle());
        world.inject_fault(Fault::Kill(world.list_nodes(NodeRole::Storage)), SECOND);
        world.run_for(3 * SECOND);
        let lead = get_time(world, *lane).saturating_sub(get_time(world, LaneId::CONTROL));
        assert!(lead < 2 * SECOND, "after restart {nonce} the lane leads by {lead} us");
    }
}
