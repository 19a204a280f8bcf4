//! Restarts of compute units with intact and with damaged local states.

use veract_protocol::{MILLISECOND, NodeRole, SECOND};
use veract_sim::{Fault, Layout, StateDamage};

use crate::support::Simulation;

/// Runs until the committee has written a state after 40 further slots that each send a message.
fn write_state(simulation: &mut Simulation) {
    (0..40).for_each(|_| _ = simulation.send_command("send self echo"));
    simulation.world.run_for(3 * SECOND);
    simulation.send_command("");
    simulation.world.run_for(3 * SECOND);
}

fn restart_units(simulation: &mut Simulation) {
    let units = simulation.world.list_nodes(NodeRole::Compute);
    simulation.world.inject_fault(Fault::Kill(units), MILLISECOND);
    simulation.assign_command("send self echo", SECOND);
    simulation.world.run_for(SECOND);
}

#[test]
fn restarted_units_use_only_intact_local_states() {
    let mut simulation = Simulation::with_layout(1, Layout::default().with_local_states());
    write_state(&mut simulation);
    // The states of the idle processes are written too.
    simulation.world.run_for(30 * SECOND);
    restart_units(&mut simulation);
    assert!(simulation.world.get_count("compute_local_restores") >= 3);
    assert_eq!(simulation.world.get_count("compute_failed_local_reads"), 0);
    for damage in StateDamage::ALL {
        write_state(&mut simulation);
        let rejected_count = simulation.world.get_count("compute_failed_local_reads");
        for unit in simulation.get_committee().into_iter().take(2) {
            simulation.world.damage_local_states(unit, damage);
        }
        restart_units(&mut simulation);
        let is_rejected = simulation.world.get_count("compute_failed_local_reads") > rejected_count;
        if !matches!(damage, StateDamage::Empty | StateDamage::Rollback | StateDamage::Full) {
            assert!(is_rejected, "no record was rejected after {damage:?}");
        }
    }
    write_state(&mut simulation);
    assert!(simulation.world.get_count("compute_failed_local_writes") > 0);
    simulation.heal_and_verify();
}

#[test]
fn unit_that_misses_a_revocation_does_not_return_to_its_deceived_state() {
    let mut simulation = Simulation::with_layout(4, Layout::default().with_local_states());
    let (process, committee) = (simulation.process, simulation.get_committee());
    // A shorter log is replayed without a checkpoint.
    (0..4).for_each(|_| write_state(&mut simulation));
    let forgery = Fault::ForgedCheckpoint(process, [committee[0], committee[1]]);
    let forgery = simulation.world.start_fault(forgery);
    simulation.world.run_for(3 * SECOND);
    simulation.world.damage_local_states(committee[2], StateDamage::Empty);
    restart_units(&mut simulation);
    assert!(simulation.world.get_count("compute_checkpoint_restores") > 0);
    simulation.world.run_for(4 * SECOND);
    simulation.world.inject_fault(Fault::Kill(vec![committee[2]]), 500 * MILLISECOND);
    simulation.world.end_fault(forgery);
    simulation.world.run_for(5 * SECOND);
    write_state(&mut simulation);
    simulation.heal_and_verify();
}
