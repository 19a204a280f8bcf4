//! Colluders forge, invent and withhold messages. The oracle requires that each true message gets one
//! slot, and that exactly the false ones are marked.

use veract_examples::STRESS;
use veract_protocol::policy::PolicyAction;
use veract_protocol::{
    MILLISECOND, MembershipChange, Message, NodeId, NodeRole, ProcessId, SECOND, hash_object,
};
use veract_sim::{Fault, Layout, Lie, run_repair_scenario};

use crate::{displaced_spawns::derive_child, support::Simulation};

const REPAIR_TIMEOUT: u64 = 10 * SECOND;

/// Returns a simulation, the committee of its process, and a target in another lane.
pub fn start_simulation(seed: u64) -> (Simulation, Vec<NodeId>, ProcessId) {
    let simulation = Simulation::with_layout(
        seed,
        Layout { compute_count: 7, ..Layout::default() }.with_local_states(),
    );
    let (committee, target) = (simulation.get_committee(), simulation.find_remote_process());
    (simulation, committee, target)
}

pub fn set_lies(simulation: &mut Simulation, units: &[NodeId], lie: Lie) {
    units.iter().for_each(|unit| simulation.world.set_lie(*unit, lie));
}

/// Runs `command`, and leaves time for the cursors that cover it.
pub fn run_command(simulation: &mut Simulation, command: &str) {
    simulation.assign_command(command, 5 * SECOND);
    simulation.world.run_for(3 * SECOND);
}

pub fn wait_for_convictions(simulation: &mut Simulation, units: &[NodeId]) {
    simulation.world.wait_until("the convictions", REPAIR_TIMEOUT, |world| {
        units.iter().all(|unit| world.oracle.registry().is_convicted(*unit))
    });
}

pub fn convict_units(simulation: &mut Simulation, units: &[NodeId]) {
    units.iter().for_each(|unit| simulation.world.convict_on_purpose(*unit, simulation.process));
    wait_for_convictions(simulation, units);
}

pub fn wait_for_repair(simulation: &mut Simulation) {
    simulation.world.client.is_auditing = true;
    simulation.world.wait_until("the repair", REPAIR_TIMEOUT, |world| {
        world.oracle.count_unscheduled_deliveries() == 0
    });
}

fn get_last_message(simulation: &Simulation, process: ProcessId) -> Message {
    let oracle = &simulation.world.oracle;
    oracle.get_entry(process, oracle.get_last_slot(process)).unwrap().message.clone()
}

#[test]
fn altered_messages_are_corrected_once_and_marked() {
    for colluder_count in [2, 3] {
        let (mut simulation, committee, target) = start_simulation(1);
        run_command(&mut simulation, &format!("fanout 2 {target} echo"));
        set_lies(&mut simulation, &committee[..colluder_count], Lie::AlterMessages);
        run_command(&mut simulation, &format!("fanout 5 {target} echo"));
        assert_eq!(simulation.world.oracle.count_unscheduled_deliveries(), 5);
        wait_for_repair(&mut simulation);
        simulation.heal_and_verify();
        let oracle = &simulation.world.oracle;
        assert!(oracle.count_false_slots() >= 5);
        assert_eq!(oracle.count_corrections(), 5);
    }
}

#[test]
fn message_of_a_source_with_a_large_state_is_corrected() {
    let (mut simulation, committee, target) = start_simulation(12);
    (0..5).for_each(|_| run_command(&mut simulation, "grow 4096"));
    set_lies(&mut simulation, &committee[..2], Lie::AlterMessages);
    run_command(&mut simulation, &format!("send {target} echo"));
    wait_for_repair(&mut simulation);
    simulation.heal_and_verify();
    assert_eq!(simulation.world.oracle.count_corrections(), 1);
}

#[test]
fn corrections_need_only_the_indexes_of_the_validators() {
    let layout = Layout { compute_count: 7, storage_count: 7, ..Layout::default() };
    let mut simulation = Simulation::with_layout(13, layout.with_validators(3));
    let (committee, target) = (simulation.get_committee(), simulation.find_remote_process());
    simulation.world.run_for(10 * SECOND);
    set_lies(&mut simulation, &committee[..2], Lie::AlterMessages);
    run_command(&mut simulation, &format!("fanout 5 {target} echo"));
    wait_for_repair(&mut simulation);
    simulation.heal_and_verify();
    assert_eq!(simulation.world.oracle.count_corrections(), 5);
}

#[test]
fn messages_and_timers_that_a_whole_committee_has_hidden_arrive_without_a_replay_of_the_shard() {
    let (mut simulation, committee, target) = start_simulation(2);
    simulation.run_hot_load(SECOND);
    set_lies(&mut simulation, &committee, Lie::WithholdMessages);
    run_command(&mut simulation, &format!("fanout 5 {target} echo; timer 1000 send {target} echo"));
    let executed_count = simulation.world.get_count("compute_executed_slots");
    convict_units(&mut simulation, &committee);
    simulation.world.run_for(3 * SECOND);
    assert_eq!(simulation.world.oracle.count_unscheduled_deliveries(), 5);
    assert!(simulation.world.get_count("compute_executed_slots") < executed_count + 100);

    let last_slot = simulation.world.oracle.get_last_slot(target);
    simulation.world.client.is_auditing = true;
    simulation.world.wait_until("the repair", REPAIR_TIMEOUT, |world| {
        world.oracle.get_last_slot(target) == last_slot + 6
    });
    simulation.heal_and_verify();
    assert_eq!(simulation.world.oracle.count_corrections(), 0);
}

#[test]
fn unconvicted_member_delivers_withheld_messages_without_an_auditor() {
    let (mut simulation, committee, target) = start_simulation(3);
    set_lies(&mut simulation, &committee[..2], Lie::WithholdMessages);
    run_command(&mut simulation, &format!("fanout 5 {target} echo"));
    assert_eq!(simulation.world.oracle.count_unscheduled_deliveries(), 5);
    committee[..2]
        .iter()
        .for_each(|unit| simulation.world.convict_on_purpose(*unit, simulation.process));
    simulation.heal_and_verify();
}

#[test]
fn cursor_of_the_unconvicted_member_saves_a_replay_of_the_shard() {
    let (mut simulation, committee, target) = start_simulation(14);
    set_lies(&mut simulation, &committee[..2], Lie::OmitCursors);
    simulation.run_hot_load(SECOND);
    run_command(&mut simulation, &format!("send {target} echo"));
    let executed_count = simulation.world.get_count("compute_executed_slots");
    convict_units(&mut simulation, &committee[..2]);
    simulation.world.run_for(3 * SECOND);
    assert!(simulation.world.get_count("compute_executed_slots") < executed_count + 100);
}

#[test]
fn messages_that_an_idle_process_sends_after_invented_ones_arrive_as_corrections() {
    let (mut simulation, committee, target) = start_simulation(4);
    simulation.world.invent_messages(&committee[..2], (simulation.process, 1), target, 4);
    simulation.world.client.is_auditing = true;
    wait_for_convictions(&mut simulation, &committee[..2]);
    simulation
        .world
        .inject_fault(Fault::Kill(simulation.world.list_nodes(NodeRole::Compute)), SECOND);
    simulation.assign_command(&format!("fanout 6 {target} echo"), SECOND);
    wait_for_repair(&mut simulation);
    simulation.heal_and_verify();
    let oracle = &simulation.world.oracle;
    assert_eq!((oracle.count_false_slots(), oracle.count_corrections()), (4, 4));
}

#[test]
fn units_that_convict_themselves_get_no_true_message_repeated_or_marked() {
    let (mut simulation, committee, target) = start_simulation(5);
    run_command(&mut simulation, &format!("fanout 3 {target} echo"));
    let (process, last_slot) = (simulation.process, simulation.world.oracle.get_last_slot(target));
    simulation.world.submit_as_repairs(&committee, vec![get_last_message(&simulation, target)]);
    simulation.world.run_for(SECOND);
    for unit in &committee {
        simulation.world.convict_on_purpose(*unit, process);
        wait_for_convictions(&mut simulation, &[*unit]);
        simulation.world.request_repair([(process, 1), (process, 2)]);
    }
    simulation.heal_and_verify();
    assert_eq!(simulation.world.oracle.get_last_slot(target), last_slot);
    // A forwarded repetition would cost an honest scheduler its grant.
    assert_eq!(simulation.world.get_count("storage_forwarded_repairs"), 0);
}

#[test]
fn scheduler_gets_no_message_a_second_slot_by_marking_it_as_a_correction() {
    for lie in [Lie::RepeatAsCorrection, Lie::CorrectEarly] {
        let (mut simulation, _, target) = start_simulation(6);
        run_command(&mut simulation, &format!("send {target} echo"));
        let scheduler = simulation.world.oracle.get_grant(target.shard()).unwrap().scheduler;
        simulation.world.set_lie(scheduler, lie);
        (0..10).for_each(|_| run_command(&mut simulation, &format!("send {target} echo")));
        simulation.heal_and_verify();
        assert!(simulation.world.get_count("storage_proposals_refused") > 0);
        assert_eq!(simulation.world.oracle.count_corrections(), 0);
    }
}

#[test]
fn scheduler_that_ignores_corrections_is_replaced() {
    let (mut simulation, committee, target) = start_simulation(9);
    set_lies(&mut simulation, &committee[..2], Lie::AlterMessages);
    run_command(&mut simulation, &format!("send {target} echo"));
    let scheduler = simulation.world.oracle.get_grant(target.shard()).unwrap().scheduler;
    simulation.world.set_lie(scheduler, Lie::IgnoreDeliveries);
    wait_for_repair(&mut simulation);
    simulation.heal_and_verify();
}

#[test]
fn correction_that_a_rollback_has_voided_gets_one_slot() {
    let (mut simulation, committee, target) = start_simulation(10);
    set_lies(&mut simulation, &committee[..2], Lie::AlterMessages);
    run_command(&mut simulation, &format!("fanout 5 {target} echo"));
    convict_units(&mut simulation, &committee[..2]);
    let world = &mut simulation.world;
    world.run_for(3 * SECOND);
    world.request_repair([(simulation.process, 2)]);
    world.wait_until("the forwarding", SECOND, |world| {
        world.get_count("storage_forwarded_repairs") > 0
    });
    let lane = world.oracle.registry().get_lane(target.shard());
    let leader = world.find_leader(lane).unwrap();
    let loss = world.start_fault(Fault::ReplicationLoss(leader, lane));
    world.run_for(100 * MILLISECOND);
    world.inject_fault(Fault::PowerLoss(vec![leader]), 5 * SECOND);
    world.end_fault(loss);
    wait_for_repair(&mut simulation);
    assert!(simulation.world.get_count("scheduler_proposals_undone") > 0);
    simulation.heal_and_verify();
    assert_eq!(simulation.world.oracle.count_corrections(), 5);
}

#[test]
fn repaired_message_waits_for_the_repaired_spawn_whose_child_it_may_name() {
    let (mut simulation, committee, target) = start_simulation(11);
    set_lies(&mut simulation, &committee, Lie::WithholdMessages);
    let (module, shard) = (STRESS.hash(), simulation.process.shard());
    run_command(&mut simulation, &format!("spawn {module} {shard} echo; send {target} echo"));
    convict_units(&mut simulation, &committee);
    let (process, last_slot) = (simulation.process, simulation.world.oracle.get_last_slot(target));
    for remaining_count in [1, 0] {
        simulation.world.run_for(3 * SECOND);
        simulation.world.request_repair([(process, 2)]);
        simulation.world.run_for(SECOND);
        assert_eq!(simulation.world.oracle.count_unscheduled_deliveries(), remaining_count);
        assert_eq!(
            simulation.world.oracle.get_last_slot(target),
            last_slot + 1 - remaining_count as u64
        );
    }
    simulation.heal_and_verify();
}

#[test]
fn correction_for_a_child_follows_the_correction_of_its_spawn() {
    check_corrections_of_children(false);
}

#[test]
fn correction_for_a_child_follows_its_spawn_with_an_honest_member() {
    check_corrections_of_children(true);
}

fn check_corrections_of_children(has_honest_member: bool) {
    const CHILD_COUNT: usize = 6;
    let (mut simulation, committee, target) = start_simulation(15);
    let (process, shard) = (simulation.process, target.shard());
    simulation.world.invent_messages(&committee[..2], (process, 1), target, 2 * CHILD_COUNT as u64);
    simulation.world.run_for(SECOND);
    // An honest member corrects the spawns at once.
    if !has_honest_member {
        set_lies(&mut simulation, &committee, Lie::WithholdMessages);
    }
    let mut children = Vec::from_iter(
        (0..CHILD_COUNT as u16).map(|outbox_index| derive_child(&simulation, shard, outbox_index)),
    );
    let spawn = format!("spawn {} {shard} echo", STRESS.hash());
    run_command(&mut simulation, &[spawn.as_str(); CHILD_COUNT].join(";"));
    if !has_honest_member {
        children = simulation.world.oracle.list_unscheduled_targets();
    }
    let messages = Vec::from_iter(children.iter().rev().map(|child| format!("send {child} echo")));
    run_command(&mut simulation, &messages.join(";"));
    if !has_honest_member {
        convict_units(&mut simulation, &committee);
    }
    wait_for_repair(&mut simulation);
    simulation.heal_and_verify();
    let oracle = &simulation.world.oracle;
    assert_eq!(oracle.count_corrections(), 2 * CHILD_COUNT);
    for child in children {
        assert!(oracle.get_entry(child, 1).unwrap().message.spawn().is_some(), "{child}");
    }
}

#[test]
fn rule_against_spawns_holds_no_correction_beside_a_scheduled_spawn() {
    let (mut simulation, committee, target) = start_simulation(16);
    let (process, module) = (simulation.process, STRESS.hash());
    simulation.world.invent_messages(&committee[..2], (process, 1), target, 1);
    simulation.world.run_for(SECOND);
    run_command(&mut simulation, &format!("send {target} echo; spawn {module} inherit echo"));
    let world = &mut simulation.world;
    world.change_policy("administrator", PolicyAction::SetClosed(true));
    world.run_for(3 * SECOND);
    assert!(world.oracle.registry().policy().has_restrictions());
    assert_eq!(world.oracle.count_unscheduled_deliveries(), 1);
    wait_for_repair(&mut simulation);
    assert_eq!(simulation.world.oracle.count_corrections(), 1);
}

#[test]
fn rule_against_spawns_holds_no_correction_after_a_displaced_spawn() {
    check_rule_after_displaced_spawn(false);
}

#[test]
fn rule_against_spawns_holds_no_correction_after_a_spawn_that_an_honest_member_corrects() {
    check_rule_after_displaced_spawn(true);
}

/// The rule takes effect after both slots have run, so it would have held neither message.
fn check_rule_after_displaced_spawn(has_honest_member: bool) {
    let (mut simulation, committee, target) = start_simulation(16);
    let (process, shard) = (simulation.process, target.shard());
    simulation.world.invent_messages(&committee[..2], (process, 1), target, 2);
    simulation.world.run_for(SECOND);
    if !has_honest_member {
        set_lies(&mut simulation, &committee, Lie::WithholdMessages);
    }
    run_command(&mut simulation, &format!("spawn {} {shard} echo", STRESS.hash()));
    run_command(&mut simulation, &format!("send {target} echo"));
    if !has_honest_member {
        convict_units(&mut simulation, &committee);
    }
    simulation.world.change_policy("administrator", PolicyAction::SetClosed(true));
    simulation.world.run_for(3 * SECOND);
    let expected_count = if has_honest_member { 1 } else { 2 };
    assert_eq!(simulation.world.oracle.count_unscheduled_deliveries(), expected_count);
    simulation.world.client.is_auditing = true;
    simulation.world.run_for(20 * SECOND);
    let unscheduled_targets = simulation.world.oracle.list_unscheduled_targets();
    assert!(!unscheduled_targets.contains(&target));
    simulation.world.change_policy("administrator", PolicyAction::SetClosed(false));
    wait_for_repair(&mut simulation);
    assert_eq!(simulation.world.oracle.count_corrections(), 2);
}

#[test]
fn rule_against_spawns_holds_the_repair_of_a_withheld_spawn() {
    let (mut simulation, committee, _) = start_simulation(19);
    set_lies(&mut simulation, &committee, Lie::WithholdMessages);
    run_command(&mut simulation, &format!("spawn {} inherit echo", STRESS.hash()));
    convict_units(&mut simulation, &committee);
    simulation.world.change_policy("administrator", PolicyAction::SetClosed(true));
    simulation.world.run_for(3 * SECOND);
    assert_eq!(count_unrepaired_reports(&mut simulation, 2), 3);
    assert_eq!(simulation.world.oracle.count_unscheduled_deliveries(), 1);
    simulation.world.change_policy("administrator", PolicyAction::SetClosed(false));
    wait_for_repair(&mut simulation);
}

/// Returns a simulation in which slot 2 of its process has one scheduled and one displaced message.
fn start_with_displaced_message() -> (Simulation, ProcessId) {
    let (mut simulation, committee, target) = start_simulation(17);
    simulation.world.invent_messages(&committee[..2], (simulation.process, 1), target, 1);
    simulation.world.run_for(SECOND);
    run_command(&mut simulation, &format!("fanout 2 {target} echo"));
    assert_eq!(simulation.world.oracle.count_unscheduled_deliveries(), 1);
    (simulation, target)
}

/// Returns how many members report `slot` as unrepaired. All must answer.
fn count_unrepaired_reports(simulation: &mut Simulation, slot: u64) -> usize {
    simulation.world.client.unrepaired_slots.clear();
    simulation.world.request_repair([(simulation.process, slot)]);
    simulation.world.run_for(SECOND);
    let reports = &simulation.world.client.unrepaired_slots;
    assert_eq!(reports.len(), 3);
    reports.values().filter(|slots| !slots.is_empty()).count()
}

#[test]
fn false_lookups_of_one_storage_node_neither_stall_a_repair_nor_complete_it() {
    let run_case = |lie, index: usize| {
        let (mut simulation, _) = start_with_displaced_message();
        let node = simulation.world.list_nodes(NodeRole::Storage)[index];
        simulation.world.set_lie(node, lie);
        assert_eq!(count_unrepaired_reports(&mut simulation, 2), 3, "{lie:?} of {node}");
        assert_eq!(simulation.world.oracle.count_corrections(), 1, "{lie:?} of {node}");
        assert_eq!(count_unrepaired_reports(&mut simulation, 2), 0, "{lie:?} of {node}");
    };
    std::thread::scope(|scope| {
        for lie in [Lie::ClaimSlots, Lie::DenySlots, Lie::ClaimLeadership] {
            scope.spawn(move || (0..5).for_each(|index| run_case(lie, index)));
        }
    });
}

#[test]
fn slot_is_not_complete_without_a_proof_although_every_replica_claims_its_messages() {
    let (mut simulation, _) = start_with_displaced_message();
    let storage_nodes = simulation.world.list_nodes(NodeRole::Storage);
    set_lies(&mut simulation, &storage_nodes, Lie::ClaimSlots);
    assert_eq!(count_unrepaired_reports(&mut simulation, 2), 3);
    assert_eq!(simulation.world.oracle.count_corrections(), 1);
}

#[test]
fn one_request_proves_a_fan_out_to_many_targets_with_few_pages() {
    let (mut simulation, _, target) = start_simulation(23);
    let build_id = |index: u32| ProcessId::new(target.shard(), hash_object(&index.to_le_bytes()));
    let commands = (0..2_000).map(|index| format!("send {};", build_id(index)));
    run_command(&mut simulation, &String::from_iter(commands));
    assert_eq!(count_unrepaired_reports(&mut simulation, 2), 0);
    let page_count = simulation.world.get_count("compute_repair_proofs");
    assert!((3..3 * 200).contains(&page_count), "{page_count} pages");
}

#[test]
fn hidden_timer_is_repaired_although_replicas_claim_a_later_slot() {
    let (mut simulation, committee, _) = start_simulation(18);
    let process = simulation.process;
    set_lies(&mut simulation, &committee, Lie::WithholdMessages);
    run_command(&mut simulation, "timer 1000 echo");
    convict_units(&mut simulation, &committee);
    simulation.world.run_for(3 * SECOND);
    assert_eq!(simulation.world.oracle.get_last_slot(process), 2);
    let storage_nodes = simulation.world.list_nodes(NodeRole::Storage);
    set_lies(&mut simulation, &storage_nodes, Lie::InflateHeads);
    count_unrepaired_reports(&mut simulation, 2);
    assert_eq!(simulation.world.oracle.get_last_slot(process), 3);
}

/// Returns a simulation with an auditor, 10 s after `count` members have withheld a message, and those.
pub fn withhold_message(count: usize) -> (Simulation, Vec<NodeId>) {
    let (mut simulation, mut committee, target) = start_simulation(22);
    committee.truncate(count);
    set_lies(&mut simulation, &committee, Lie::WithholdMessages);
    simulation.world.client.is_auditing = true;
    simulation.assign_command(&format!("send {target} echo"), 5 * SECOND);
    simulation.world.run_for(REPAIR_TIMEOUT);
    (simulation, committee)
}

#[test]
fn message_that_is_withheld_under_true_results_arrives_once_its_colluders_are_drained() {
    for colluder_count in [2, 3] {
        let (mut simulation, colluders) = withhold_message(colluder_count);
        for unit in colluders {
            simulation.world.change_membership(MembershipChange::Drain(unit));
            simulation.world.run_for(SECOND);
        }
        wait_for_repair(&mut simulation);
        assert!(simulation.world.oracle.registry().convictions().is_empty());
    }
}

#[test]
fn random_collusion_under_failovers_and_rollbacks_is_repaired() {
    let reports = [0, 1, 2, 3].map(|seed| std::thread::spawn(move || run_repair_scenario(seed)));
    let counts = reports.map(|report| report.join().unwrap().counters["sim_corrections"]);
    assert!(counts.iter().sum::<u64>() > 0);
}
