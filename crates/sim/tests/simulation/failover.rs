//! Scheduler failover, failback and escalation.

pub mod large_states;
mod results;
mod timeouts;

use std::collections::BTreeSet;

use veract_packets::Packet;
use veract_protocol::{
    Body, ClientMessage, MILLISECOND, MembershipChange, NodeRole, SECOND, testing::derive_key,
};
use veract_sim::{CutKind, Fault, Layout, Lie, World};
use veract_state_machine::Peer;

use crate::support::Simulation;

#[test]
fn paused_scheduler_with_a_lagging_replica_reuses_and_skips_no_slot() {
    let mut simulation = Simulation::new(1);
    let cut_leader = simulation.world.find_leader(veract_protocol::LaneId::CUTS);
    let replica = simulation.list_followers().into_iter().find(|node| Some(*node) != cut_leader);
    simulation.world.start_fault(Fault::SlowTasks(replica.unwrap(), SECOND));
    simulation.run_hot_load(200 * MILLISECOND);
    simulation.world.inject_fault(Fault::Pause(simulation.home), 600 * MILLISECOND);
    let longest_gap = simulation.run_hot_load(800 * MILLISECOND);
    assert!(longest_gap <= 500 * MILLISECOND, "longest gap is {longest_gap} us");
    assert!(simulation.world.get_count("storage_failover_offers") > 0);
    simulation.heal_and_verify();
    assert_eq!(simulation.world.oracle.get_last_slot(simulation.process), 3_001);
}

/// The new holder has ordered nothing, so the late proposal continues the log and only fencing stops it.
#[test]
fn proposal_that_arrives_after_a_failover_is_refused() {
    let mut simulation = Simulation::new(2);
    let (sources, targets) = ([Peer::Node(simulation.home)].into(), simulation.world.list_peers());
    let partition = simulation.world.start_fault(Fault::Partition {
        sources,
        targets,
        is_symmetric: false,
        kind: CutKind::Stall,
    });
    simulation.world.run_for(200 * MILLISECOND);
    simulation.send_command("");
    let (shard, home) = (simulation.process.shard(), simulation.home);
    simulation.world.wait_until("failover", SECOND, |world| {
        world.oracle.get_grant(shard).unwrap().scheduler != home
    });
    simulation.world.end_fault(partition);
    simulation.heal_and_verify();
    assert!(simulation.world.get_count("storage_proposals_refused") > 0);
}

#[test]
fn killed_scheduler_is_replaced_and_gets_its_shards_back() {
    let mut simulation = Simulation::new(3);
    let outage = simulation.world.start_fault(Fault::Kill(vec![simulation.home]));
    simulation.assign_command("", 500 * MILLISECOND);
    assert_ne!(simulation.get_holder(), simulation.home);
    simulation.world.end_fault(outage);
    simulation.run_hot_load(1_200 * MILLISECOND);
    assert_eq!(simulation.get_holder(), simulation.home);
    simulation.heal_and_verify();
}

#[test]
fn scheduler_that_is_cut_off_in_either_direction_is_replaced() {
    for is_outgoing in [true, false] {
        let mut simulation = Simulation::new(4);
        let (scheduler, others) =
            (BTreeSet::from([Peer::Node(simulation.home)]), simulation.world.list_peers());
        let (sources, targets) =
            if is_outgoing { (scheduler, others) } else { (others, scheduler) };
        simulation.world.start_fault(Fault::Partition {
            sources,
            targets,
            is_symmetric: false,
            kind: CutKind::Drop,
        });
        simulation.assign_command("relay 3", 3 * SECOND);
        // Attempts to fail back must not interrupt the substitute.
        for _ in 0..50 {
            simulation.world.run_for(200 * MILLISECOND);
            simulation.assign_command("", 100 * MILLISECOND);
        }
        assert_ne!(simulation.get_holder(), simulation.home);
        simulation.heal_and_verify();
    }
}

#[test]
fn scheduler_that_is_cut_off_only_from_compute_units_is_replaced() {
    let mut simulation = Simulation::new(5);
    let targets =
        simulation.world.list_nodes(NodeRole::Compute).into_iter().map(Peer::Node).collect();
    let sources = [Peer::Node(simulation.home)].into();
    simulation.world.start_fault(Fault::Partition {
        sources,
        targets,
        is_symmetric: true,
        kind: CutKind::Drop,
    });
    simulation.assign_command("relay 10", 100 * MILLISECOND);
    let process = simulation.process;
    simulation
        .world
        .wait_until("the cascade", 4 * SECOND, |world| world.oracle.get_last_slot(process) == 12);
    assert_ne!(simulation.get_holder(), simulation.home);
    simulation.heal_and_verify();
}

#[test]
fn earlier_crashes_do_not_lengthen_the_backoff_after_an_escalation() {
    let mut simulation = Simulation::new(10);
    let (shard, home) = (simulation.process.shard(), simulation.home);
    let has_failed_back = |world: &World| world.oracle.get_grant(shard).unwrap().scheduler == home;
    for _ in 0..4 {
        simulation.world.inject_fault(Fault::Kill(vec![home]), MILLISECOND);
        simulation.world.run_for(500 * MILLISECOND);
        simulation.world.wait_until("failback", 9 * SECOND, has_failed_back);
    }
    simulation.world.set_lie(home, Lie::IgnoreClients);
    simulation.assign_command("", 6 * SECOND);
    assert_ne!(simulation.get_holder(), home);
    simulation.world.wait_until("failback", 11 * SECOND, has_failed_back);
}

/// With one scheduler, the second lane has no home, so no heartbeat tells its leader of a return.
#[test]
fn lane_without_a_home_recovers_while_every_scheduler_is_in_backoff() {
    let mut simulation =
        Simulation::with_layout(11, Layout { scheduler_count: 2, ..Layout::default() });
    simulation.world.change_membership(MembershipChange::Remove(simulation.home));
    simulation.world.run_for(2 * SECOND);
    let scheduler = simulation.get_holder();
    let targets =
        simulation.world.list_nodes(NodeRole::Compute).into_iter().map(Peer::Node).collect();
    let sources = [Peer::Node(scheduler)].into();
    simulation.world.start_fault(Fault::Partition {
        sources,
        targets,
        is_symmetric: true,
        kind: CutKind::Drop,
    });
    simulation.send_command("relay 1");
    simulation.world.wait_until("escalation", 5 * SECOND, |world| {
        world.get_count("storage_schedulers_replaced_by_escalation") > 0
    });
    simulation.world.start_fault(Fault::Kill(vec![scheduler]));
    simulation.world.end_all_faults();
    simulation.assign_command("", 3 * SECOND);
    simulation.heal_and_verify();
}

#[test]
fn escalation_replaces_a_scheduler_that_ignores_a_client() {
    let mut simulation = Simulation::new(6);
    simulation.world.set_lie(simulation.home, Lie::IgnoreClients);
    simulation.assign_command("", 6 * SECOND);
    assert_eq!(simulation.world.get_count("storage_schedulers_replaced_by_escalation"), 1);
    simulation.world.run_for(5 * SECOND);
    assert_ne!(simulation.get_holder(), simulation.home, "the backoff lasts 10 s");
    simulation.heal_and_verify();
}

#[test]
fn escalation_of_messages_that_are_about_to_expire_causes_no_failover() {
    let mut simulation = Simulation::new(7);
    let (leader, key) = (simulation.get_leader(), derive_key("client"));
    let Simulation { world, process, lane, .. } = &mut simulation;
    let grant = world.oracle.get_grant(process.shard()).cloned();
    for nonce in 0..60 {
        let expires_at = world.get_time() + nonce * 100 * MILLISECOND;
        let message = ClientMessage::sign(
            world.oracle.registry().network_id(),
            &key,
            *process,
            nonce,
            expires_at,
            Body::from_payload(""),
        );
        world.oracle.add_client_message(message.compute_id());
        world.send_from_client(
            leader,
            *lane,
            Packet::Submit { messages: vec![message], watch: false },
        );
        world.run_for(100 * MILLISECOND);
    }
    world.run_for(12 * SECOND);
    assert!(world.get_count("storage_escalations_forwarded") > 0);
    assert_eq!(world.oracle.get_grant(process.shard()), grant.as_ref());
    simulation.heal_and_verify();
}

/// A client that cannot reach its scheduler escalates the same batch again and again.
#[test]
fn valid_message_is_escalated_behind_expired_ones() {
    let mut simulation = Simulation::new(1);
    let time = simulation.world.get_time();
    let valid = simulation.sign_with_expiry(0, time + 60 * SECOND);
    let expired = (1..=8).map(|nonce| simulation.sign_with_expiry(nonce, time - 10 * SECOND));
    let messages = Vec::from_iter(expired.chain([valid.clone()]));
    simulation.world.oracle.add_client_message(valid.compute_id());
    for _ in 0..10 {
        let packet = Packet::Submit { messages: messages.clone(), watch: false };
        simulation.world.send_from_client(simulation.get_leader(), simulation.lane, packet);
        simulation.world.run_for(SECOND);
    }
    assert!(simulation.world.oracle.find_slot(valid.compute_id()).is_some());
}

/// The oracle fails on any proposal whose grant is not certified.
#[test]
fn scheduler_signs_nothing_under_a_grant_that_never_commits() {
    let mut simulation = Simulation::new(8);
    let (leader, lane) = (simulation.get_leader(), simulation.lane);
    let voided_count = simulation.world.get_count("storage_voided_blocks");
    let targets = simulation.list_followers().into_iter().map(Peer::Node).collect();
    let sources = [Peer::Node(leader)].into();
    simulation.world.start_fault(Fault::Partition {
        sources,
        targets,
        is_symmetric: true,
        kind: CutKind::Drop,
    });
    simulation.world.start_fault(Fault::Kill(vec![simulation.home]));
    simulation.world.run_for(100 * MILLISECOND);
    let message = simulation.workload.sign_message(&simulation.world, simulation.process, "");
    let schedulers = simulation.world.list_nodes(NodeRole::Scheduler);
    for scheduler in &schedulers {
        simulation.world.send_from_client(
            *scheduler,
            lane,
            Packet::Submit { messages: vec![message.clone()], watch: false },
        );
    }
    simulation.world.submit_messages([message]);
    simulation.world.run_for(200 * MILLISECOND);
    let get_height = |name| simulation.world.get_gauge(leader, lane, name);
    assert!(get_height("replication_last_height") > get_height("replication_certified_height"));
    assert!(simulation.world.get_count("storage_failover_offers") > 0);
    assert_eq!(simulation.get_holder(), simulation.home);
    simulation.world.wait_until("assignment", 5 * SECOND, |world| world.client.is_idle());
    simulation.heal_and_verify();
    assert!(simulation.world.get_count("storage_voided_blocks") > voided_count);
}

#[test]
fn ten_minutes_without_faults_cause_no_failover() {
    let mut simulation = Simulation::new(9);
    let get_counts = |simulation: &Simulation| {
        [
            "storage_home_offers",
            "storage_failover_offers",
            "replication_elections",
            "storage_units_suspended",
        ]
        .map(|name| simulation.world.get_count(name))
    };
    let initial_counts = get_counts(&simulation);
    for _ in 0..120 {
        simulation.send_command("relay 2");
        simulation.world.run_for(5 * SECOND);
    }
    assert_eq!(get_counts(&simulation), initial_counts);
    simulation.heal_and_verify();
}
