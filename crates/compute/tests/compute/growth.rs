//! Guests that add much memory at once.

use veract_compute::ComputeOptions;
use veract_protocol::*;

use crate::harness::Harness;

#[test]
fn only_two_messages_of_a_lane_grow_at_a_time_and_states_stay_near_the_budget() {
    let options = ComputeOptions { memory_budget_bytes: 64 << 20, ..ComputeOptions::default() };
    let mut harness = Harness::with_settings(20_000, options);
    let processes = harness.spawn_processes("owner", 8, "");
    let neighbour = harness.spawn_process("neighbour", 0);
    processes.iter().for_each(|process| harness.send_command(*process, "grow 17000; send self"));
    harness.send_command(neighbour, "spin 1000000; send self");
    let count_grown = |harness: &Harness| {
        processes.iter().filter(|process| harness.get_head_slot(**process) == 3).count()
    };
    harness.run_until(SECOND, |harness| count_grown(harness) > 0);
    assert_eq!((count_grown(&harness), harness.get_head_slot(neighbour)), (2, 3));
    harness.run_until(SECOND, |harness| count_grown(harness) == processes.len());
    harness.run_for(100 * MILLISECOND);
    // Each state counts 36 MB, and a lane's share of the budget is 25 MB.
    assert!(harness.get_peak_gauge("compute_state_bytes") < 80 << 20);
    harness.check_exactly_once();
}
