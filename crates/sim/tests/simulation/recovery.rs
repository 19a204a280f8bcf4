//! Failover decisions under backlogs, slow leaders and leader changes.

use veract_packets::Packet;
use veract_protocol::{MILLISECOND, NodeRole, SECOND};
use veract_sim::{CutKind, Fault, Layout, Lie};
use veract_state_machine::Peer;

use crate::support::Simulation;

fn count_offers(simulation: &Simulation) -> u64 {
    let world = &simulation.world;
    world.get_count("storage_home_offers") + world.get_count("storage_failover_offers")
}

#[test]
fn exclusion_of_an_unresponsive_scheduler_outlasts_a_leader_change() {
    let mut simulation = Simulation::new(1);
    simulation.world.set_lie(simulation.home, Lie::IgnoreClients);
    simulation.assign_command("", 6 * SECOND);
    simulation.world.inject_fault(Fault::Kill(vec![simulation.get_leader()]), SECOND);
    // Leadership moves away, and returns to the restarted replica.
    for _ in 0..90 {
        simulation.world.run_for(100 * MILLISECOND);
        assert_ne!(simulation.get_holder(), simulation.home);
    }
    simulation.heal_and_verify();
}

#[test]
fn resumed_scheduler_gets_its_shards_back_after_a_second_of_heartbeats() {
    let mut simulation = Simulation::new(2);
    simulation.world.inject_fault(Fault::Pause(simulation.home), 5 * SECOND);
    simulation.world.run_for(5_900 * MILLISECOND);
    assert_ne!(simulation.get_holder(), simulation.home);
    simulation.world.run_for(300 * MILLISECOND);
    assert_eq!(simulation.get_holder(), simulation.home);
}

#[test]
fn substitute_is_replaced_after_its_first_invalid_proposal() {
    let mut simulation = Simulation::new(3);
    let ranking = simulation.world.oracle.registry().rank_schedulers(simulation.process.shard());
    simulation.world.set_lie(ranking[1], Lie::SkipSlot);
    simulation.world.start_fault(Fault::Kill(vec![simulation.home]));
    let longest_gap = simulation.run_hot_load(SECOND);
    assert!(longest_gap <= 500 * MILLISECOND, "longest gap is {longest_gap} us");
    assert_eq!(simulation.world.get_count("scheduler_grants_refused"), 1);
    assert_eq!(simulation.get_holder(), ranking[2]);
    simulation.heal_and_verify();
}

#[test]
fn deposed_leader_that_resumes_ends_no_grant() {
    let mut simulation = Simulation::new(4);
    let leader = simulation.get_leader();
    let grant_count = simulation.world.oracle.count_requested_grants();
    // The leader reads its schedulers' packets before it learns of the next term.
    simulation.world.start_fault(Fault::Partition {
        sources: [Peer::Node(leader)].into(),
        targets: simulation.list_followers().into_iter().map(Peer::Node).collect(),
        is_symmetric: true,
        kind: CutKind::Stall,
    });
    simulation.world.inject_fault(Fault::Pause(leader), 3 * SECOND);
    for _ in 0..40 {
        simulation.send_command("");
        simulation.world.run_for(100 * MILLISECOND);
    }
    assert!(simulation.world.get_count("storage_proposals_refused") > 0);
    // Each generation replaces the grants by their successors, which no scheduler has to request.
    assert_eq!(simulation.world.oracle.count_requested_grants(), grant_count);
    assert_eq!(simulation.get_holder(), simulation.home);
    simulation.heal_and_verify();
}

/// A block waits for its certificate for as long as the heartbeats are missing.
#[test]
fn leader_whose_inputs_are_late_replaces_no_scheduler() {
    let mut simulation = Simulation::new(5);
    let (leader, offer_count) = (simulation.get_leader(), count_offers(&simulation));
    for follower in simulation.list_followers() {
        simulation.world.inject_fault(Fault::Pause(follower), 360 * MILLISECOND);
    }
    simulation.send_command("");
    simulation.world.run_for(10 * MILLISECOND);
    let (sources, targets) = ([Peer::Node(simulation.home)].into(), [Peer::Node(leader)].into());
    let delay = Fault::Partition { sources, targets, is_symmetric: false, kind: CutKind::Stall };
    simulation.world.inject_fault(delay, 350 * MILLISECOND);
    simulation.world.run_for(2 * SECOND);
    assert_eq!((simulation.get_leader(), count_offers(&simulation)), (leader, offer_count));
    simulation.heal_and_verify();
}

#[test]
fn message_that_is_resent_during_a_failover_waits_for_its_page_of_ids() {
    let mut simulation = Simulation::new(6);
    let message = simulation.workload.sign_message(&simulation.world, simulation.process, "");
    simulation.world.submit_messages([message.clone()]);
    simulation.world.run_for(SECOND);
    simulation.run_hot_load(1_500 * MILLISECOND);
    let Simulation { world, process, lane, home, .. } = &mut simulation;
    let substitute = world.oracle.registry().rank_schedulers(process.shard())[1];
    world.start_fault(Fault::Kill(vec![*home]));
    for _ in 0..1_000 {
        let submission = Packet::Submit { messages: vec![message.clone()], watch: false };
        world.send_from_client(substitute, *lane, submission);
        world.run_for(MILLISECOND / 10);
    }
    assert_eq!(world.get_count("scheduler_message_pages"), 1);
    assert_eq!(world.get_count("scheduler_grants_refused"), 0);
    simulation.heal_and_verify();
    assert_eq!(simulation.world.oracle.get_last_slot(simulation.process), 4_502);
}

#[test]
fn scheduling_continues_while_every_unit_is_down() {
    Layout::default().list_variants().into_iter().for_each(check_scheduling_without_units);
}

fn check_scheduling_without_units(layout: Layout) {
    let mut simulation = Simulation::with_layout(7, layout);
    simulation.world.start_fault(Fault::Kill(simulation.world.list_nodes(NodeRole::Compute)));
    simulation.run_hot_load(2 * SECOND);
    assert!(simulation.run_hot_load(SECOND) <= 50 * MILLISECOND);
    simulation.world.wait_until("assignment", 100 * MILLISECOND, |world| world.client.is_idle());
}

#[test]
fn restarted_storage_node_adopts_the_registry_that_it_replays() {
    let mut simulation = Simulation::new(1);
    let world = &mut simulation.world;
    let storage_nodes = world.list_nodes(NodeRole::Storage);
    for node in storage_nodes.iter().chain(&storage_nodes) {
        let partition = world.start_fault(world.build_isolation(&[*node]));
        world.inject_fault(Fault::Kill(vec![*node]), 10 * MILLISECOND);
        world.run_for(100 * MILLISECOND);
        assert_eq!(world.get_registry_version(*node), Some(world.oracle.registry().version()));
        world.end_fault(partition);
        world.run_for(SECOND);
    }
}
