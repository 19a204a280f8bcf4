//! Expected failures, for known issues of the README.

#[macro_use]
#[path = "../../../cli/tests/known_issues/expect_failure.rs"]
mod expect_failure;

use veract_protocol::{MILLISECOND, NodeRole, SECOND};
use veract_sim::{Conditions, Fault, Layout};

use crate::support::Simulation;

/// A new holder loads one page of message ids per round trip, which outlasts an escalation's deadline.
#[test]
fn shard_with_many_unexpired_messages_takes_messages_after_a_failover() {
    const PAGE_COUNT: u64 = 24;
    const PAGE_ITEMS: u64 = 4_096;
    let layout = Layout { compute_count: 3, storage_count: 3, ..Layout::default() };
    let mut simulation = Simulation::with_layout(1, layout);
    let first_expiry = simulation.world.get_time() + 500 * SECOND;
    for page in 0..PAGE_COUNT {
        let sign_message = |index| {
            simulation.sign_with_expiry(page * PAGE_ITEMS + index, first_expiry + page * SECOND)
        };
        let messages = Vec::from_iter((0..PAGE_ITEMS).map(sign_message));
        simulation.world.submit_messages(messages);
        simulation.world.wait_until("the assignments", 10 * SECOND, |world| world.client.is_idle());
    }
    // The sum of three random delays gives a round trip of about 240 ms.
    let max_delay = 80 * MILLISECOND;
    for _ in 0..3 {
        let (loss, duplication, reordering) = Default::default();
        let conditions = Conditions { loss, duplication, reordering, delay: 1.0, max_delay };
        simulation.world.start_fault(Fault::Network(conditions));
    }
    assert!(simulation.is_assigned_within(5 * SECOND));
    simulation.world.start_fault(Fault::Kill(vec![simulation.get_holder()]));
    expect_failure!(assert!(simulation.is_assigned_within(30 * SECOND)));
}

#[test]
fn majority_with_intact_disks_continues_after_a_restart_beside_two_lost_nodes() {
    let mut simulation = Simulation::new(1);
    let storage_nodes = simulation.world.list_nodes(NodeRole::Storage);
    simulation.world.start_fault(Fault::Kill(storage_nodes[3..].to_vec()));
    assert!(simulation.is_assigned_within(10 * SECOND));
    simulation.world.inject_fault(Fault::Kill(vec![storage_nodes[0]]), SECOND);
    expect_failure!(assert!(simulation.is_assigned_within(45 * SECOND)));
}
