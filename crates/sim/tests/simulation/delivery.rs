//! Outboxes, timers and reads while compute units and their targets fail.

use veract_examples::market::MESSAGES_PER_BID;
use veract_packets::Packet;
use veract_protocol::{MILLISECOND, NodeRole, Parameters, SECOND};
use veract_sim::{Conditions, Fault, Layout};

use crate::support::Simulation;

#[test]
fn bid_is_delivered_once_when_all_units_crash_before_or_after_each_hop() {
    Layout::default().list_variants().into_iter().for_each(check_crash_at_each_hop);
}

fn check_crash_at_each_hop(layout: Layout) {
    for has_sent in [false, true] {
        let mut simulation = Simulation::with_layout(1, layout.clone());
        let Simulation { world, workload, .. } = &mut simulation;
        world.wait_until_settled();
        world.start_fault(Fault::Network(Conditions {
            duplication: 0.3,
            max_delay: 100 * MILLISECOND,
            ..Conditions::default()
        }));
        let initial_count = world.oracle.count_slots();
        world.submit_messages([workload.sign_bid(world, 0, 0, 10)]);
        for hop in 1..=MESSAGES_PER_BID as u64 {
            world.wait_until("the next hop", 10 * SECOND, |world| {
                world.oracle.count_slots() >= initial_count + hop
            });
            let executed_count = world.get_count("compute_executed_slots");
            world.wait_until("execution", 10 * SECOND, |world| {
                !has_sent || world.get_count("compute_executed_slots") > executed_count
            });
            world.inject_fault(Fault::Kill(world.list_nodes(NodeRole::Compute)), MILLISECOND);
        }
        world.wait_until_settled();
        simulation.heal_and_verify();
        assert_eq!(simulation.world.oracle.count_slots(), initial_count + MESSAGES_PER_BID as u64);
    }
}

#[test]
fn outbox_is_delivered_unread_after_its_target_lane_was_down_for_minutes() {
    let default = Layout::default();
    let parameters = Parameters { replication_factor: Some(3), ..default.parameters };
    let mut simulation =
        Simulation::with_layout(2, Layout { storage_count: 7, parameters, ..default });
    let (target, registry) =
        (simulation.workload.stress[1], simulation.world.oracle.registry().clone());
    let mut nodes = registry.get_replicas(registry.get_lane(target.shard())).to_vec();
    nodes.extend(registry.get_home(target.shard()));
    let outage = simulation.world.start_fault(Fault::PowerLoss(nodes));
    simulation.assign_command(&format!("fanout 5 {target} echo"), SECOND);
    simulation.world.run_for(180 * SECOND);
    assert_eq!(simulation.world.oracle.get_last_slot(target), 1);
    simulation.world.end_fault(outage);
    simulation
        .world
        .wait_until("delivery", 10 * SECOND, |world| world.oracle.get_last_slot(target) == 6);
    simulation.heal_and_verify();
}

#[test]
fn timer_fires_once_while_its_scheduler_and_committee_are_replaced() {
    Layout::default().list_variants().into_iter().for_each(check_timer_during_replacement);
}

fn check_timer_during_replacement(layout: Layout) {
    let mut simulation = Simulation::with_layout(3, layout);
    simulation.assign_command("timer 4000000 echo", SECOND);
    simulation.world.run_for(3 * SECOND);
    let (process, committee) = (simulation.process, simulation.get_committee());
    simulation
        .world
        .start_fault(Fault::PowerLoss([committee.clone(), vec![simulation.home]].concat()));
    simulation
        .world
        .wait_until("the timer", 10 * SECOND, |world| world.oracle.get_last_slot(process) == 3);
    assert!(simulation.get_committee().iter().all(|unit| !committee.contains(unit)));
    simulation.heal_and_verify();
    let status = String::from_utf8(simulation.world.oracle.query_process(process, b"")).unwrap();
    assert!(status.contains(r#""timer_count":1,"#), "{status}");
    assert_eq!(simulation.world.oracle.get_last_slot(process), 3);
}

#[test]
fn latest_state_of_a_process_at_3000_slots_per_second_is_read_within_20_ms() {
    let mut simulation = Simulation::new(4);
    for _ in 0..10 {
        simulation.run_hot_load(80 * MILLISECOND);
        simulation.world.read_latest_state(simulation.process);
        assert_eq!(simulation.world.client.count_unanswered_reads(), 3);
        simulation.run_hot_load(20 * MILLISECOND);
        assert_eq!(simulation.world.client.count_unanswered_reads(), 0);
    }
    simulation.heal_and_verify();
}

#[test]
fn processes_that_flood_each_other_finish_within_a_small_memory_budget() {
    const DEPTH: u32 = 12;
    let compute_memory_bytes = 1 << 20;
    let mut simulation =
        Simulation::with_layout(5, Layout { compute_memory_bytes, ..Layout::default() });
    simulation.world.wait_until_settled();
    let final_count = simulation.world.oracle.count_slots() + (2 << DEPTH) - 1;
    simulation.send_command(&format!("multiply {DEPTH} {}", simulation.workload.stress[1]));
    let (unit, lane) = (simulation.get_committee()[0], simulation.lane);
    simulation.world.wait_until("the flood", 60 * SECOND, |world| {
        let gauges = ["compute_backlog_bytes", "compute_unconfirmed_bytes"];
        let queued_bytes: u64 =
            gauges.iter().map(|name| world.get_gauge(unit, lane, name).unwrap()).sum();
        assert!(queued_bytes <= compute_memory_bytes as u64 / 4, "{queued_bytes} bytes are queued");
        world.oracle.count_slots() == final_count
    });
    simulation.heal_and_verify();
}

#[test]
fn message_from_a_lost_block_reaches_no_log() {
    let mut simulation = Simulation::new(7);
    let target = simulation.find_remote_process();
    simulation.assign_command(&format!("send {target} echo first"), SECOND);
    simulation.world.wait_until_settled();

    let Simulation { world, workload, process, lane, home } = &mut simulation;
    let leader = world.find_leader(*lane).unwrap();
    world.start_fault(Fault::ReplicationLoss(leader, *lane));
    let message = workload.sign_message(world, *process, format!("send {target} echo lost"));
    world.send_from_client(*home, *lane, Packet::Submit { messages: vec![message], watch: false });
    world.run_for(50 * MILLISECOND);
    assert_eq!(world.oracle.count_uncertified_premises(), 1);
    // The scheduler would propose the message again.
    world.start_fault(Fault::Kill(vec![*home]));
    world.run_for(3 * SECOND);

    simulation.assign_command(&format!("send {target} echo second"), 5 * SECOND);
    simulation.heal_and_verify();
    let oracle = &simulation.world.oracle;
    assert_eq!(oracle.get_last_slot(target), 3);
    assert_eq!(oracle.get_entry(target, 3).unwrap().message.payload(), b"echo second");
}
