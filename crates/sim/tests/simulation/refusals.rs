//! Refusals that rest on the reports of a majority.

use veract_protocol::{Error, MILLISECOND, Refusal, SECOND};
use veract_sim::{CutKind, Fault};
use veract_state_machine::Peer;

use crate::support::Simulation;

#[test]
fn deposed_leader_cannot_deny_a_stored_message() {
    let mut simulation = Simulation::new(1);
    let leader = Peer::Node(simulation.get_leader());
    let mut targets = simulation.world.list_peers();
    targets.retain(|peer| matches!(peer, Peer::Node(_)) && *peer != leader);
    let (sources, kind) = ([leader].into(), CutKind::Drop);
    simulation.world.start_fault(Fault::Partition { sources, targets, is_symmetric: true, kind });
    let message = simulation.workload.sign_message(&simulation.world, simulation.process, "");
    let world = &mut simulation.world;
    world.submit_messages([message.clone()]);
    world.wait_until("assignment", 10 * SECOND, |world| world.client.is_idle());
    // Clients still reach the old leader, whose report is the first of some of these probes.
    (0..40).for_each(|_| world.probe_message(&message));
    world.run_for(SECOND);
    assert_eq!(world.get_count("sim_proven_slots"), 1);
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
