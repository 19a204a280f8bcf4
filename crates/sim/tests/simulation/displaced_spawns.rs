//! A false message takes the sequence number of a spawn, but not that of the message to its child.

use veract_examples::STRESS;
use veract_protocol::{Creator, MILLISECOND, ProcessId, SECOND, ShardId, Spawn};
use veract_sim::Lie;

use crate::repair::{convict_units, run_command, set_lies, start_simulation, wait_for_repair};
use crate::support::Simulation;

/// Returns a command that spawns a child in `shard`, and the child's id if that runs in the next slot.
pub fn plan_spawn(simulation: &Simulation, shard: ShardId) -> (String, ProcessId) {
    (format!("spawn {} {shard} echo", STRESS.hash()), derive_child(simulation, shard, 0))
}

/// Returns the child that the command of [`plan_spawn`] creates at `outbox_index` of the next slot.
pub fn derive_child(simulation: &Simulation, shard: ShardId, outbox_index: u16) -> ProcessId {
    let (process, oracle) = (simulation.process, &simulation.world.oracle);
    let parent = oracle.get_entry(process, 1).unwrap().message.spawn().unwrap();
    let creator =
        Creator::Process { process, slot: oracle.get_last_slot(process) + 1, outbox_index };
    Spawn { controller: None, ..*parent }.derive_process_id(shard, creator, b"echo")
}

/// Requires that the spawn of `child` is the only correction, in `spawn_slot`, and that one message follows.
fn check_order(simulation: &mut Simulation, child: ProcessId, spawn_slot: u64) {
    wait_for_repair(simulation);
    let oracle = &simulation.world.oracle;
    assert_eq!((oracle.count_corrections(), oracle.get_last_slot(child)), (1, spawn_slot + 1));
    assert!(oracle.get_entry(child, spawn_slot).unwrap().message.spawn().is_some());
    simulation.heal_and_verify();
}

#[test]
fn message_to_a_child_follows_the_correction_of_its_displaced_spawn() {
    for delay in [3 * SECOND, 100 * MILLISECOND] {
        let (mut simulation, committee, target) = start_simulation(15);
        simulation.world.invent_messages(&committee[..2], (simulation.process, 1), target, 1);
        simulation.world.run_for(SECOND);
        let (spawn, child) = plan_spawn(&simulation, target.shard());
        simulation.assign_command(&spawn, 5 * SECOND);
        simulation.world.run_for(delay);
        run_command(&mut simulation, &format!("send {child} echo"));
        check_order(&mut simulation, child, 1);
    }
}

#[test]
fn successors_of_colluders_send_no_message_in_the_slot_of_a_displaced_spawn_before_it() {
    for is_passed_on in [false, true] {
        let (mut simulation, committee, target) = start_simulation(20);
        simulation.world.invent_messages(&committee[..2], (simulation.process, 1), target, 1);
        simulation.world.run_for(SECOND);
        convict_units(&mut simulation, &committee[..2]);
        simulation.world.run_for(3 * SECOND);
        let (spawn, child) = plan_spawn(&simulation, target.shard());
        let relay = if is_passed_on { format!("send {target} ") } else { String::new() };
        run_command(&mut simulation, &format!("{spawn}; {relay}send {child} echo"));
        check_order(&mut simulation, child, 1);
    }
}

#[test]
fn successors_of_two_colluders_correct_their_altered_spawn_before_a_later_message() {
    let (mut simulation, committee, target) = start_simulation(21);
    set_lies(&mut simulation, &committee[..2], Lie::AlterMessages);
    let (spawn, child) = plan_spawn(&simulation, target.shard());
    run_command(&mut simulation, &spawn);
    convict_units(&mut simulation, &committee[..2]);
    run_command(&mut simulation, &format!("send {child} echo"));
    check_order(&mut simulation, child, 2);
}
