//! Expected failures, for known issues of the README.

#[macro_use]
#[path = "../../../cli/tests/known_issues/expect_failure.rs"]
mod expect_failure;

use veract_examples::STRESS;
use veract_protocol::*;

use crate::harness::Harness;
use crate::spawns;

#[test]
fn request_to_a_child_id_that_a_client_has_read_runs() {
    let mut harness = Harness::new();
    let [parent, sender] = [0, 2].map(|shard| harness.spawn_process("owner", shard));
    let child = spawns::derive_child_id(&harness, parent, 0, "");
    spawns::drop_spawns(&mut harness);
    harness.send_command(parent, &format!("spawn {} {}", STRESS.hash(), spawns::CHILD_SHARD.0));
    // The result of that slot has the id in its outbox.
    harness.run_for(SECOND);
    harness.send_command(sender, &format!("send {child}; request-reply"));
    harness.run_for(SECOND);
    harness.drop_deliveries(false);
    harness.run_for(3 * SECOND);
    expect_failure!(assert!(!spawns::list_statuses(&harness, child).contains(&Status::NotSpawned)));
}
