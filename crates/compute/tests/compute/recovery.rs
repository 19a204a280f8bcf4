use std::{cell::Cell, rc::Rc};

use veract_packets::{Packet, Request};
use veract_protocol::*;

use crate::harness::Harness;

#[test]
fn cascade_survives_a_restart_of_all_units_at_each_hop() {
    let mut harness = Harness::new();
    let (first, second) = (harness.spawn_process("owner", 0), harness.spawn_process("owner", 1));
    let count_slots =
        |harness: &Harness| harness.get_head_slot(first) + harness.get_head_slot(second);
    for hop in 0..10 {
        for is_send_lost in [false, true] {
            harness.send_command(first, &format!("relay 10 {second} {first}"));
            let initial_count = count_slots(&harness);
            harness.run_until(SECOND, |harness| count_slots(harness) >= initial_count + hop);
            harness.drop_deliveries(is_send_lost);
            harness.run_for(u64::from(is_send_lost) * 2 * SECOND);
            harness.drop_deliveries(false);
            harness.restart_all_units();
            harness.run_until(SECOND, |harness| count_slots(harness) == initial_count + 10);
        }
    }
    harness.check_exactly_once();
}

#[test]
fn restart_loads_only_processes_with_unfinished_work() {
    let mut harness = Harness::new();
    let processes: Vec<_> = (0..20).map(|_| harness.spawn_process("owner", 0)).collect();
    processes.iter().for_each(|process| harness.send_command(*process, "relay 2"));
    harness.run_for(SECOND);
    harness.drop_deliveries(true);
    harness.send_command(processes[7], "relay 1");
    harness.run_for(3 * SECOND);
    harness.drop_deliveries(false);
    harness.restart_all_units();
    harness.run_for(SECOND);
    harness.check_exactly_once();
    assert_eq!(harness.get_counter("compute_process_loads"), 3);
}

#[test]
fn delivery_that_a_recovery_has_lost_is_repeated_despite_the_cursors_of_its_source() {
    let mut harness = Harness::new();
    harness.backend.set_replication_factor(5);
    harness.restart_all_units();
    let (source, target) = (harness.spawn_process("owner", 0), harness.spawn_process("owner", 1));
    harness.drop_deliveries(true);
    harness.send_command(source, &format!("send {target} echo"));
    harness.run_for(SECOND);
    let backup = harness.backend.clone();
    harness.drop_deliveries(false);
    harness.run_until(10 * SECOND, |harness| harness.get_head_slot(target) == 2);
    harness.run_for(10 * SECOND);

    harness.backend.restore_other_lanes(backup, LaneId(0));
    assert_eq!(harness.get_head_slot(target), 1);
    harness.restart_all_units();
    harness.run_until(SECOND, |harness| harness.get_head_slot(target) == 2);
    harness.check_exactly_once();
}

#[test]
fn idle_network_logs_nothing() {
    let mut harness = Harness::new();
    let process = harness.spawn_process("owner", 0);
    harness.send_command(process, "relay 2; timer 1000000000 echo");
    harness.run_for(3 * SECOND);
    let get_activity = |harness: &Harness| {
        ["compute_cursor_records", "compute_polls", "compute_peer_reports"]
            .map(|name| harness.get_counter(name))
    };
    let expected = get_activity(&harness);
    harness.run_for(50 * SECOND);
    assert_eq!(get_activity(&harness), expected);
}

#[test]
fn timer_of_an_idle_process_fires_once_under_a_new_committee() {
    let mut harness = Harness::new();
    let process = harness.spawn_process("owner", 0);
    harness.send_command(process, "timer 8000000 echo");
    harness.run_for(3 * SECOND);
    let members = harness.list_members(process);
    members[..2].iter().for_each(|member| harness.replace_unit(*member));
    harness.stop_unit(members[2]);
    harness.backend.holder = veract_packets::Holder { scheduler: NodeId(1), epoch: 2 };
    harness.run_for(4 * SECOND);
    assert_eq!(
        harness.get_counter("compute_process_loads"),
        0,
        "a timer that is not due needs no load"
    );
    harness.run_until(SECOND + 20 * MILLISECOND, |harness| harness.get_head_slot(process) == 3);
    harness.run_for(5 * SECOND);
    assert_eq!(harness.get_head_slot(process), 3);
    assert_eq!(harness.get_peak_gauge("compute_pending_timers"), 0);
}

#[test]
fn new_member_completes_the_threshold_for_a_pending_message() {
    let mut harness = Harness::new();
    let process = harness.spawn_process("owner", 0);
    let members = harness.list_members(process);
    members[..2].iter().for_each(|member| harness.stop_unit(*member));
    harness.send_command(process, "relay 5");
    harness.run_for(4 * SECOND);
    assert_eq!(harness.get_head_slot(process), 2);
    harness.replace_unit(members[0]);
    harness.run_until(100 * MILLISECOND, |harness| harness.get_head_slot(process) == 7);
}

#[test]
fn both_peers_report_a_member_whose_cursor_stands_still() {
    let mut harness = Harness::new();
    let process = harness.spawn_process("owner", 0);
    let members = harness.list_members(process);
    let stalled = members[0];
    harness.is_lost = Box::new(move |unit, _, packet| {
        unit == stalled
            && matches!(packet, Packet::Request { request, .. } if matches!(**request, Request::AppendCursor(_)))
    });
    harness.run_for(45 * SECOND);
    let mut reporters = Vec::new();
    for (reporter, packet) in &harness.recorded {
        if let Packet::ReportPeer { shard, unit } = packet {
            assert_eq!((*shard, *unit), (process.shard(), stalled));
            reporters.push(*reporter);
        }
    }
    reporters.sort_unstable();
    reporters.dedup();
    assert_eq!(reporters, members[1..]);
}

/// A proof costs storage the hashing of a whole block, which starved recovery under load.
#[test]
fn active_process_is_loaded_without_a_proof_from_storage() {
    let mut harness = Harness::new();
    let process = harness.spawn_process("owner", 0);
    harness.send_command(process, "relay 2");
    harness.run_for(3 * SECOND);
    harness.restart_all_units();
    harness.is_lost = Box::new(
        |_, _, packet| matches!(packet, Packet::Request { request, .. } if matches!(**request, Request::ReadLog { .. })),
    );
    let expected_slot = harness.get_head_slot(process) + 3;
    harness.send_command(process, "relay 2");
    harness.run_until(3 * SECOND, |harness| harness.get_head_slot(process) == expected_slot);
    harness.check_exactly_once();
}

#[test]
fn short_logs_of_many_processes_are_read_with_few_requests() {
    let mut harness = Harness::new();
    let processes: Vec<_> = (0..200).map(|_| harness.spawn_process("owner", 0)).collect();
    harness.run_for(3 * SECOND);
    harness.restart_all_units();
    let request_count = Rc::new(Cell::new(0));
    let counter = request_count.clone();
    harness.is_lost = Box::new(move |_, _, packet| {
        if let Packet::Request { request, .. } = packet
            && matches!(**request, Request::ReadLog { .. } | Request::ReadEntries(_))
        {
            counter.update(|count| count + 1);
        }
        false
    });
    processes.iter().for_each(|process| harness.send_command(*process, "relay 1"));
    harness.run_until(SECOND, |harness| {
        processes.iter().all(|process| harness.get_head_slot(*process) == 3)
    });
    assert!(request_count.get() <= 60, "three units sent {} requests", request_count.get());
    harness.check_exactly_once();
}

#[test]
fn loads_move_from_lagging_replicas_without_asking_for_proofs() {
    // A unit's loads may all share one request, so each replica lags in one of the runs.
    assert!([0..3, 2..5].map(load_beside_lagging_replicas).iter().sum::<u64>() > 0);
}

/// Returns how often the units have found that one of the replicas at `indexes` lags.
fn load_beside_lagging_replicas(indexes: std::ops::Range<usize>) -> u64 {
    let mut harness = Harness::new();
    let processes: Vec<_> = (0..100).map(|_| harness.spawn_process("owner", 0)).collect();
    harness.run_for(3 * SECOND);
    harness.restart_all_units();
    harness.run_for(SECOND);
    harness.lagging_replicas = harness.registry().get_replicas(LaneId(0))[indexes].to_vec();
    harness.is_lost = Box::new(
        |_, _, packet| matches!(packet, Packet::Request { request, .. } if matches!(**request, Request::ReadLog { .. })),
    );
    processes.iter().for_each(|process| harness.send_command(*process, "relay 1"));
    harness.run_until(100 * MILLISECOND, |harness| {
        processes.iter().all(|process| harness.get_head_slot(*process) == 3)
    });
    harness.get_counter("compute_lagging_replicas")
}

#[test]
fn id_without_a_spawn_sends_its_failure_reply_although_the_feed_is_lost() {
    let mut harness = Harness::new();
    let source = harness.spawn_process("owner", 0);
    let target = ProcessId::new(ShardId(1), hash_object(b"never spawned"));
    harness.run_for(SECOND);
    harness.list_units().into_iter().for_each(|unit| harness.stop_unit(unit));
    harness.send_command(source, &format!("send {target}; request-reply"));
    let (_, mut slots) = harness.replay_log(source, 2);
    let (_, request) = slots.pop().unwrap().deliveries.remove(0);
    harness.backend.schedule_messages(vec![Message::Delivery(request)]);
    assert_eq!(harness.get_head_slot(target), 1);
    harness.lost_height =
        harness.backend.get_status(harness.registry().get_lane(ShardId(1))).height;
    harness.restart_all_units();
    harness.run_until(5 * SECOND, |harness| harness.get_head_slot(source) == 3);
    harness.check_exactly_once();
}

#[test]
fn outboxes_are_delivered_although_the_feed_since_the_last_cursor_is_lost() {
    let mut harness = Harness::new();
    let [source, target] = [0, 1].map(|shard| harness.spawn_process("owner", shard));
    harness.run_for(SECOND);
    harness.list_units().into_iter().for_each(|unit| harness.stop_unit(unit));
    harness.send_commands(source, &format!("send {target} echo"), 3);
    harness.lost_height = harness.backend.get_status(LaneId(0)).height;
    harness.restart_all_units();
    harness
        .run_until(5 * SECOND, |harness| harness.is_ready() && harness.get_head_slot(target) == 4);
    harness.check_exactly_once();
}

#[test]
fn recovery_of_many_shards_passes_over_the_buffered_feeds_once() {
    let parameters = Parameters { lane_count: 1, shard_count: 8_000, ..Parameters::default() };
    let mut harness = Harness::with_parameters(parameters, Default::default());
    let process = harness.spawn_process("owner", 0);
    harness.is_lost = Box::new(
        |_, _, packet| matches!(packet, Packet::Request { request, .. } if matches!(**request, Request::GetCursors { .. })),
    );
    harness.restart_all_units();
    for _ in 0..100 {
        harness.send_command(process, "echo");
        harness.run_for(2 * MILLISECOND);
    }
    harness.drop_deliveries(false);
    let started_at = std::time::Instant::now();
    harness.run_until(20 * SECOND, Harness::is_ready);
    // One pass for each shard takes minutes.
    assert!(started_at.elapsed().as_secs() < 30, "{:?}", started_at.elapsed());
    let unit = harness.list_members(process)[0];
    harness.check_state_root(unit, process, 101);
}
