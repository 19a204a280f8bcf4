//! Refusals that rest on the reports of a majority.

use veract_protocol::{Error, MILLISECOND, Refusal, SECOND};
use veract_sim::Fault;

use crate::support::Simulation;

#[test]
fn deposed_leader_cannot_deny_a_stored_message() {
    let mut simulation = Simulation::new(1);
    let pause = simulation.world.start_fault(Fault::Pause(simulation.get_leader()));
    let message = simulation.workload.sign_message(&simulation.world, simulation.process, "");
    let world = &mut simulation.world;
    world.submit_messages([message.clone()]);
    world.wait_until("assignment", 10 * SECOND, |world| world.client.is_idle());
    world.end_fault(pause);
    world.probe_message(&message);
    world.wait_until("a quorum", SECOND, |world| world.get_count("sim_proven_slots") == 1);
    simulation.heal_and_verify();
}

#[test]
fn lost_message_is_refused_as_expired_in_an_idle_lane() {
    let mut simulation = Simulation::new(2);
    let isolation = simulation.world.build_isolation(&[simulation.home]);
    simulation.world.inject_fault(isolation, 50 * MILLISECOND);
    let message_id = simulation.world.send_expiring_message(simulation.process).compute_id();
    simulation.world.wait_until("a refusal", 8 * SECOND, |world| {
        matches!(
            world.client.probes.refusals.get(&message_id),
            Some(Refusal::Permanent(Error::Expired { .. }))
        )
    });
    simulation.heal_and_verify();
}

/// The leader has admitted the message, and no other replica has it until long after its expiry.
#[test]
fn message_that_only_the_leader_has_is_not_both_refused_and_stored() {
    let mut simulation = Simulation::new(3);
    let loss = Fault::ReplicationLoss(simulation.get_leader(), simulation.lane);
    simulation.world.inject_fault(loss, 8 * SECOND);
    simulation.world.send_expiring_message(simulation.process);
    simulation.world.run_for(10 * SECOND);
    simulation.heal_and_verify();
    let verdict_counts =
        ["sim_proven_slots", "sim_proven_refusals"].map(|name| simulation.world.get_count(name));
    assert_eq!(verdict_counts.iter().sum::<u64>(), 1);
}
