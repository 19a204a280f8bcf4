//! The administrator's limits, together with throttles and restarts.

use veract_examples::STRESS;
use veract_protocol::{
    policy::{OwnerLimits, PolicyAction, Runaway, Usage},
    testing::derive_key,
    *,
};

use crate::harness::Harness;

fn get_owner() -> PublicKey {
    derive_key("owner").public_key()
}

/// Gives the owner a limit of `process_count`, and records that it has that many processes.
fn reach_process_limit(harness: &mut Harness, process_count: u64) {
    let limits = OwnerLimits { max_processes: Some(process_count), ..Default::default() };
    harness.change_policy("administrator", PolicyAction::SetLimits(get_owner(), limits));
    let usage = Usage::Processes { process_count, shard_count: 1 };
    harness.change_registry(RegistryChange::Usage(get_owner(), usage));
}

#[test]
fn timer_fires_after_a_restart_at_the_process_limit_if_the_spawn_was_delivered() {
    let mut harness = Harness::new();
    let process = harness.spawn_process("owner", 0);
    harness.send_command(process, &format!("spawn {} inherit; timer 20000000 echo", STRESS.hash()));
    harness.run_for(10 * SECOND);
    assert_eq!((harness.backend.logs.len(), harness.get_head_slot(process)), (2, 2));
    reach_process_limit(&mut harness, 2);
    harness.restart_all_units();
    harness.run_for(20 * SECOND);
    assert_eq!(harness.get_head_slot(process), 3);
}

#[test]
fn held_slot_is_released_if_its_spawn_is_scheduled_long_after_the_restart() {
    let mut harness = Harness::new();
    let process = harness.spawn_process("owner", 0);
    harness.drop_deliveries(true);
    harness.send_command(process, &format!("spawn {} inherit; timer 20000000 echo", STRESS.hash()));
    harness.run_for(SECOND);
    reach_process_limit(&mut harness, 1);
    harness.restart_all_units();
    harness.run_for(20 * SECOND);
    // A stalled scheduler has kept the attestations from before the limit.
    let (_, spawn) = harness.replay_log(process, 2).1.pop().unwrap().deliveries.remove(0);
    harness.backend.schedule_messages(vec![Message::Delivery(spawn)]);
    harness.drop_deliveries(false);
    harness.run_until(30 * SECOND, |harness| harness.get_head_slot(process) == 3);
}

/// Only one member executes the spawns before the limit applies, so they are never confirmed.
#[test]
fn spawns_in_flight_at_the_process_limit_do_not_block_other_processes() {
    let mut harness = Harness::new();
    let [sibling, parents @ ..] = [0; 5].map(|shard| harness.spawn_process("owner", shard));
    let members = harness.list_members(sibling);
    members[1..].iter().for_each(|unit| harness.stop_unit(*unit));
    let command = format!("spawn {} inherit ignore {}", STRESS.hash(), "x".repeat(40_000));
    parents.iter().for_each(|parent| harness.send_commands(*parent, &command, 80));
    harness.run_for(SECOND);
    reach_process_limit(&mut harness, 5);
    harness.restart_unit(members[1]);
    harness.run_for(3 * SECOND);
    assert_eq!(harness.backend.logs.len(), 5);
    harness.send_command(sibling, "relay 1");
    harness.run_for(20 * SECOND);
    assert_eq!(harness.get_head_slot(sibling), 3);
}

#[test]
fn byte_limit_applies_to_a_throttled_runaway() {
    const BYTES_PER_SECOND: u64 = 10_000;
    let mut harness = Harness::new();
    let process = harness.spawn_process("owner", 0);
    let route = format!(" {process}").repeat(80);
    harness.send_command(process, &format!("relay 1000000000{route}"));
    let entry = &harness.backend.logs[&process][1];
    let runaway = Runaway::Cascade(entry.message.get_cascade(entry.message_id()));
    harness.change_registry(RegistryChange::Usage(get_owner(), Usage::Runaway(runaway)));
    harness.run_for(3 * SECOND);
    let limits = OwnerLimits { bytes_per_second: Some(BYTES_PER_SECOND), ..Default::default() };
    harness.change_policy("administrator", PolicyAction::SetLimits(get_owner(), limits));
    harness.run_for(5 * SECOND);
    let initial_slot = harness.get_head_slot(process);
    harness.run_for(10 * SECOND);
    let byte_count = (harness.get_head_slot(process) - initial_slot) * route.len() as u64;
    // A burst of one second and one more message are allowed.
    assert!(byte_count <= 12 * BYTES_PER_SECOND, "{byte_count} bytes in 10 s");
}

/// The commands with `spin` run on a worker, and the others on the lane's thread.
#[test]
fn byte_limit_applies_before_each_slot_of_a_backlog() {
    for prefix in ["", "spin 200000; "] {
        let mut harness = Harness::new();
        let [source, target] = [0, 1].map(|shard| harness.spawn_process("owner", shard));
        let limits = OwnerLimits { bytes_per_second: Some(4_000), ..Default::default() };
        harness.change_policy("administrator", PolicyAction::SetLimits(get_owner(), limits));
        harness.run_for(SECOND);
        harness.send_commands(source, &format!("{prefix}send-bytes 8000 {target}"), 40);
        harness.run_for(3 * SECOND);
        // The rate, a burst of one second and one more slot allow 24,000 bytes.
        let message_count = harness.get_head_slot(target) - 1;
        assert!((1..=3).contains(&message_count), "{message_count} messages with {prefix:?}");
    }
}

#[test]
fn byte_limit_applies_to_slots_that_run_concurrently_on_workers() {
    const PROCESS_COUNT: usize = 30;
    let mut harness = Harness::new();
    let target = harness.spawn_process("owner", 1);
    let sources = [(); PROCESS_COUNT].map(|()| harness.spawn_process("owner", 0));
    let limits = OwnerLimits { bytes_per_second: Some(4_000), ..Default::default() };
    harness.change_policy("administrator", PolicyAction::SetLimits(get_owner(), limits));
    harness.run_for(SECOND);
    for source in sources {
        harness.send_command(source, &format!("spin 200000; send-bytes 8000 {target}"));
    }
    harness.run_for(3 * SECOND);
    // Each member may pass another slot first.
    let message_count = harness.get_head_slot(target) - 1;
    assert!((1..=4).contains(&message_count), "{message_count} messages in 3 s");
    // The rate allows one message in 2.07 s, so no slot is paid for twice.
    harness.run_until(60 * SECOND, |harness| harness.get_head_slot(target) > PROCESS_COUNT as u64);
    harness.check_exactly_once();
}

#[test]
fn spawn_that_ran_ahead_of_the_process_limit_is_held() {
    let mut harness = Harness::new();
    let process = harness.spawn_process("owner", 0);
    harness.is_feed_pushed = false;
    harness.drop_deliveries(true);
    harness.send_command(process, &format!("spawn {} inherit", STRESS.hash()));
    harness.push_tentative_block(LaneId(0));
    harness.run_for(2 * MILLISECOND);
    reach_process_limit(&mut harness, 1);
    harness.run_for(2 * MILLISECOND);
    harness.resume_feeds();
    harness.drop_deliveries(false);
    harness.send_command(process, "echo");
    harness.run_for(3 * SECOND);
    check_spawn_is_held(&mut harness);
}

#[test]
fn spawn_in_a_slice_that_began_before_the_process_limit_is_held() {
    let mut harness = Harness::new();
    let process = harness.spawn_process("owner", 0);
    harness.send_command(process, "spin 100000");
    harness.send_command(process, &format!("spawn {} inherit", STRESS.hash()));
    harness.run_until(SECOND, |harness| harness.get_counter("compute_worker_slices") > 0);
    reach_process_limit(&mut harness, 1);
    harness.run_for(3 * SECOND);
    check_spawn_is_held(&mut harness);
}

/// Checks that the only process has no child until its owner's limit is lifted.
#[track_caller]
fn check_spawn_is_held(harness: &mut Harness) {
    assert_eq!(harness.backend.logs.len(), 1);
    harness.change_policy(
        "administrator",
        PolicyAction::SetLimits(get_owner(), OwnerLimits::default()),
    );
    harness.run_until(3 * SECOND, |harness| harness.backend.logs.len() == 2);
}
