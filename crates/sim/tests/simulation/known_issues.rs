//! Expected failures, for known issues of the README.

#[macro_use]
#[path = "../../../cli/tests/known_issues/expect_failure.rs"]
mod expect_failure;

use veract_protocol::{LaneId, NodeRole, SECOND};
use veract_sim::{Fault, Layout};

use crate::support::Simulation;

#[test]
fn majority_with_intact_disks_continues_after_a_restart_beside_two_lost_nodes() {
    let mut simulation = Simulation::new(1);
    let storage_nodes = simulation.world.list_nodes(NodeRole::Storage);
    simulation.world.start_fault(Fault::Kill(storage_nodes[3..].to_vec()));
    assert!(simulation.is_assigned_within(10 * SECOND));
    simulation.world.inject_fault(Fault::Kill(vec![storage_nodes[0]]), SECOND);
    expect_failure!(assert!(simulation.is_assigned_within(45 * SECOND)));
}

/// A client takes the time for its expiry from the control lane, which is idle here.
#[test]
fn control_lane_keeps_the_time_of_data_lanes_with_their_own_logs() {
    const OFFSET: u64 = 2 * 3_600 * SECOND;
    let mut layout = Layout::default();
    layout.parameters.replication_factor = Some(3);
    let mut simulation = Simulation::with_layout(1, layout);
    let message =
        simulation.sign_with_expiry(0, simulation.world.get_time() + OFFSET + 100 * SECOND);
    let Simulation { world, lane, .. } = &mut simulation;
    let storage_nodes = world.list_nodes(NodeRole::Storage);
    for node in &storage_nodes {
        world.inject_fault(Fault::ClockJump(*node, OFFSET as i64), 40 * SECOND);
    }
    world.run_for(38 * SECOND);
    world.submit_messages([message]);
    world.wait_until("the assignment", 10 * SECOND, |world| world.client.is_idle());
    world.inject_fault(Fault::Kill(storage_nodes), 3 * SECOND);
    world.run_for(10 * SECOND);
    let get_time = |lane| world.oracle.get_lane_blocks(lane).last().unwrap().metadata.time;
    let skew = get_time(*lane).abs_diff(get_time(LaneId::CONTROL));
    expect_failure!(assert!(skew < 30 * SECOND));
}
