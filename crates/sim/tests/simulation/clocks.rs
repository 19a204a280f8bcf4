//! Wall clocks that are wrong on every node.

use veract_machine::Peer;
use veract_protocol::{Body, ClientMessage, MILLISECOND, SECOND, testing::derive_key};
use veract_sim::{Fault, World};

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
