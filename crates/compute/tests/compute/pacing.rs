//! Bulk traffic yields to other owners before it builds a queue.

use veract_protocol::*;

use crate::harness::Harness;

/// Returns the slots that `command` takes in its process in each 100 ms, while another owner gets
/// `neighbour_count` messages in each.
fn count_slots_beside_neighbour(command: &str, neighbour_count: usize) -> Vec<u64> {
    let mut harness = Harness::new();
    let [bulk, neighbour] = ["owner", "neighbour"].map(|owner| harness.spawn_process(owner, 0));
    harness.send_commands(neighbour, "", neighbour_count);
    harness.run_for(10 * MILLISECOND);
    harness.send_command(bulk, command);
    let count_slots = |_| {
        let first_slot = harness.get_head_slot(bulk);
        harness.send_commands(neighbour, "", neighbour_count);
        harness.run_for(100 * MILLISECOND);
        harness.get_head_slot(bulk) - first_slot
    };
    (0..4).map(count_slots).collect()
}

#[test]
fn doubling_loop_is_paced_from_its_start_beside_a_quiet_and_a_busy_owner() {
    // A message counts 316 bytes, so the rates are 1,327 and 332 messages per 100 ms. One interval
    // can differ by a batch of about 30, which the next one makes up for.
    for (neighbour_count, expected) in [(1, 1_300..1_360), (500, 300..360)] {
        let counts = count_slots_beside_neighbour("multiply 60", neighbour_count);
        assert!(counts[0] < expected.end + 2_000, "{counts:?}");
        let mean = counts[1..].iter().sum::<u64>() / 3;
        assert!(expected.contains(&mean), "{counts:?}");
        assert!(counts[1..].iter().all(|count| count.abs_diff(mean) <= 40), "{counts:?}");
    }
}

#[test]
fn single_fan_out_is_not_paced() {
    let counts = count_slots_beside_neighbour("fanout 4000 self", 500);
    assert_eq!(counts, [4_000, 0, 0, 0]);
}
