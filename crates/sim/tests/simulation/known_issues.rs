//! Expected failures, for issues in `docs/known-issues.md` or the README.

#[macro_use]
#[path = "../../../cli/tests/known_issues/expect_failure.rs"]
mod expect_failure;

mod latency;

use veract_packets::{Request, Response};
use veract_protocol::{MILLISECOND, NodeRole, SECOND, ShardId};
use veract_sim::{CascadeLoad, Fault, Layout, World};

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

#[test]
fn flooding_client_delays_another_owner_by_less_than_a_second() {
    let [_, latency_ms, _] = crate::flow_control::overload::run_flood();
    expect_failure!(assert!(latency_ms < 1_000, "p99 is {latency_ms} ms"));
}

/// The state has 2.4 MB, which a new holder could load in 24 s. A waiting message is escalated.
#[test]
fn failover_of_a_large_shard_ends_on_links_of_100_kb_per_second() {
    let mut simulation = crate::failover::large_states::build_large_shard(12, 0, 100_000);
    assert!(simulation.is_assigned_within(SECOND));
    simulation.world.start_fault(Fault::Kill(vec![simulation.home]));
    // Each message expires after 60 s.
    let is_assigned = (0..4).any(|_| simulation.is_assigned_within(50 * SECOND));
    assert!(simulation.world.get_count("storage_schedulers_replaced_by_escalation") > 0);
    expect_failure!(assert!(is_assigned));
}

#[test]
fn message_that_two_members_withhold_under_true_results_arrives_within_10_s() {
    let (simulation, _) = crate::repair::withhold_message(2);
    expect_failure!(assert_eq!(simulation.world.oracle.count_unscheduled_deliveries(), 0));
}

/// The message precedes the auditor's request, and no cursor lists the spawn.
#[test]
fn successors_of_three_colluders_correct_a_displaced_spawn_before_a_later_message() {
    use crate::{displaced_spawns::plan_spawn, repair::*};

    let (mut simulation, committee, target) = start_simulation(15);
    simulation.world.invent_messages(&committee[..2], (simulation.process, 1), target, 1);
    simulation.world.run_for(SECOND);
    set_lies(&mut simulation, &committee, veract_sim::Lie::WithholdMessages);
    let (spawn, child) = plan_spawn(&simulation, target.shard());
    run_command(&mut simulation, &spawn);
    convict_units(&mut simulation, &committee);
    run_command(&mut simulation, &format!("send {child} echo"));
    wait_for_repair(&mut simulation);
    let oracle = &simulation.world.oracle;
    assert_eq!((oracle.count_corrections(), oracle.get_last_slot(child)), (1, 2));
    expect_failure!(assert!(oracle.get_entry(child, 1).unwrap().message.spawn().is_some()));
}

/// The longest round trip is 140 ms. The page's index, entries and anchor are fetched in turn.
#[test]
fn page_of_a_deleted_log_takes_at_most_two_round_trips_across_regions() {
    use crate::{archived_loads::create_processes_in, remote_archive_reads::*};

    let (mut simulation, processes) = create_processes_in(build_layout());
    let mut read_page = || {
        let process = processes[0];
        let request =
            Request::ReadLog { process, first_slot: 1, last_slot: 8, with_provenance: false };
        let (Response::Log(page), time) = time_request(&mut simulation, request) else {
            panic!("expected a log page")
        };
        assert_eq!(page.entries.len(), 8);
        time / MILLISECOND
    };
    let (uncached_ms, cached_ms) = (read_page(), read_page());
    assert!(cached_ms < 60, "the cached page has taken {cached_ms} ms");
    expect_failure!(assert!(uncached_ms <= 300, "the page has taken {uncached_ms} ms"));
}

/// Kills the home of the only shard under `message_rate`, while the other schedulers have slow cores.
/// Returns the number of takeovers in the next `duration`, without the planned moves from a slow scheduler.
fn count_forced_takeovers(message_rate: u64, duration: u64) -> u64 {
    let mut layout = Layout { compute_count: 3, ..Layout::create_busy_tier(3, 1, 60_000) };
    layout.parameters.shard_count = 1;
    let world = &mut World::new(1, layout);
    world.run_for(4 * SECOND);
    let mut load = CascadeLoad::spawn_processes(world);
    let home = world.oracle.registry().get_home(ShardId(0)).unwrap();
    for scheduler in world.list_nodes(NodeRole::Scheduler).into_iter().filter(|id| *id != home) {
        world.set_cpu_speed(scheduler, 0.004);
    }
    load.run_load(world, message_rate, SECOND);
    let first_count = world.oracle.count_requested_grants();
    world.start_fault(Fault::Kill(vec![home]));
    load.run_load(world, message_rate, duration);
    let escalation_count = world.get_count("storage_schedulers_replaced_by_escalation");
    println!(
        "{message_rate}/s: {} slots, {escalation_count} escalations",
        world.oracle.count_slots()
    );
    let grant_count = (world.oracle.count_requested_grants() - first_count) as u64;
    grant_count - world.get_count("storage_slow_scheduler_moves")
}

#[test]
fn forced_takeover_above_the_successors_capacity_does_not_repeat() {
    assert_eq!(count_forced_takeovers(30, 6 * SECOND), 1);
    // A repeat takes about 4 s, and the first can follow a planned move.
    let takeover_count = count_forced_takeovers(1_000, 20 * SECOND);
    assert!(takeover_count > 0);
    expect_failure!(assert_eq!(takeover_count, 1));
}
