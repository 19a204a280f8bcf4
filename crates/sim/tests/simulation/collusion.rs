//! Two colluders make a false checkpoint count, and are convicted.

use veract_protocol::{LaneId, MILLISECOND, SECOND};
use veract_sim::{CutKind, Fault, Layout, StateDamage};
use veract_state_machine::Peer;

use crate::support::Simulation;

fn send_checkpoint_interval(simulation: &mut Simulation) {
    (0..Layout::default().parameters.checkpoint_slots)
        .for_each(|_| _ = simulation.send_command(""));
    simulation.world.run_for(500 * MILLISECOND);
}

#[test]
fn deceived_unit_signs_no_descendant_of_a_checkpoint_that_is_revoked_during_its_upload() {
    Layout::default().list_variants().into_iter().for_each(check_revocation_during_upload);
}

fn check_revocation_during_upload(layout: Layout) {
    let mut simulation = Simulation::with_layout(4, layout);
    let (process, committee) = (simulation.process, simulation.get_committee());
    (0..2).for_each(|_| send_checkpoint_interval(&mut simulation));
    let forgery = Fault::ForgedCheckpoint(process, [committee[0], committee[1]]);
    let forgery = simulation.world.start_fault(forgery);
    simulation.world.run_for(3 * SECOND);
    simulation.world.damage_local_states(committee[2], StateDamage::Empty);
    simulation.world.inject_fault(Fault::Kill(vec![committee[2]]), MILLISECOND);
    simulation.assign_command("", SECOND);
    simulation.world.run_for(SECOND);
    assert_eq!(simulation.world.get_count("compute_checkpoint_restores"), 1);

    // The upload of the next checkpoint waits for this holder until after the revocation.
    let leaders = [simulation.lane, LaneId::CONTROL].map(|lane| simulation.world.find_leader(lane));
    let mut holders = simulation.world.oracle.registry().get_object_holders(process).into_iter();
    let holder = holders.find(|holder| !leaders.contains(&Some(*holder))).unwrap();
    simulation.world.start_fault(Fault::Pause(holder));
    send_checkpoint_interval(&mut simulation);
    simulation.world.end_fault(forgery);
    simulation.world.run_for(5 * SECOND);
    assert_eq!(simulation.world.get_count("compute_revoked_states"), 1);
    simulation.heal_and_verify();
}

#[test]
fn revoked_checkpoint_counts_again_although_the_lane_leader_learns_of_the_revocation_last() {
    Layout::default().list_variants().into_iter().for_each(check_late_revocation);
}

fn check_late_revocation(layout: Layout) {
    let mut simulation = Simulation::with_layout(2, layout);
    let (process, committee) = (simulation.process, simulation.get_committee());
    send_checkpoint_interval(&mut simulation);
    let leader = simulation.get_leader();
    let world = &mut simulation.world;
    world.inject_fault(Fault::ForgedCheckpoint(process, [committee[0], committee[1]]), 3 * SECOND);
    world.run_for(SECOND);
    // The replays after a restart make the true checkpoint count a second time.
    world.inject_fault(Fault::Kill(committee), MILLISECOND);
    simulation.assign_command("", SECOND);

    let world = &mut simulation.world;
    world.wait_until("the conviction", 5 * SECOND, |world| {
        !world.oracle.registry().convictions().is_empty()
    });
    let sources = [Peer::Node(world.find_leader(LaneId::CONTROL).unwrap())].into();
    let targets = [Peer::Node(leader)].into();
    world.start_fault(Fault::Partition {
        sources,
        targets,
        is_symmetric: false,
        kind: CutKind::Drop,
    });
    world.run_for(300 * MILLISECOND);
    assert!(world.get_registry_version(leader) < Some(world.oracle.registry().version()));
    simulation.heal_and_verify();
}
