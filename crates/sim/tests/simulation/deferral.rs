//! The queue of deferred messages under steady load.

use veract_protocol::{Body, SECOND};

use crate::support::Simulation;

#[test]
fn busy_process_stops_deferring_soon_after_a_burst_of_timers() {
    let mut simulation = Simulation::new(1);
    simulation.assign_command("start-timers 3000 0 ignore", SECOND);
    let mut count_copies = |duration| {
        let initial_slot = simulation.world.oracle.get_last_slot(simulation.process);
        for _ in 0..duration / 250 {
            simulation.send_command("");
            simulation.world.run_for(250);
        }
        let (oracle, process) = (&simulation.world.oracle, simulation.process);
        let entries = (initial_slot + 1..).map_while(|slot| oracle.get_entry(process, slot));
        entries.filter_map(|entry| entry.message.body().and_then(Body::deferral)).count()
    };
    assert!(count_copies(2 * SECOND) > 2_000);
    assert_eq!(count_copies(SECOND / 2), 0);
    simulation.heal_and_verify();
}
