use veract_packets::Packet;
use veract_protocol::*;
use veract_state_machine::{Peer, TaskKind};

use crate::harness::Harness;

/// Returns a network in which one delivery to the returned process has just been lost.
fn lose_one_delivery() -> (Harness, ProcessId) {
    let mut harness = Harness::new();
    let (source, target) = (harness.spawn_process("owner", 0), harness.spawn_process("owner", 1));
    harness.drop_deliveries(true);
    harness.send_command(source, &format!("send {target} echo"));
    harness.run_for(20 * MILLISECOND);
    harness.drop_deliveries(false);
    assert_eq!(harness.get_head_slot(target), 1);
    (harness, target)
}

#[test]
fn cascade_takes_one_step_per_hop_and_every_member_attests_its_results() {
    let mut harness = Harness::new();
    let processes = [0, 1, 2, 3].map(|shard| harness.spawn_process("owner", shard));
    let command =
        format!("relay 12 {} {} {} {}", processes[1], processes[2], processes[3], processes[0]);
    let count_slots = |harness: &Harness| {
        processes.iter().map(|process| harness.get_head_slot(*process)).sum::<u64>()
    };
    harness.send_command(processes[0], &command);
    harness.run_for(200 * MILLISECOND);
    harness.send_command(processes[0], &command);
    harness.run_until(13 * MILLISECOND, |harness| count_slots(harness) == 4 + 2 * 13);
    harness.run_for(SECOND);
    harness.check_exactly_once();
    assert_eq!(harness.get_counter("compute_delivery_retries"), 0);
    assert_eq!(harness.get_peak_gauge("compute_unconfirmed_bytes"), 0);

    let mut result_count = 0;
    for (_, packet) in &harness.recorded {
        let Packet::Results(results) = packet else { panic!("unexpected {packet:?}") };
        results.verify(harness.registry()).unwrap();
        for result in results.batch.values() {
            assert_eq!(
                *result,
                harness.replay_log(result.process, result.slot).1.pop().unwrap().result
            );
            result_count += 1;
        }
    }
    assert_eq!(result_count, 3 * count_slots(&harness));
}

#[test]
fn only_many_results_are_signed_on_a_worker_and_each_member_sends_all() {
    for (slot_count, has_task) in [(20, false), (400, true)] {
        let mut harness = Harness::new();
        let process = harness.spawn_process("owner", 0);
        harness.run_for(SECOND);
        (harness.recorded, harness.task_kinds) = Default::default();
        harness.send_commands(process, "echo", slot_count);
        harness.run_for(20 * MILLISECOND);
        assert_eq!(harness.task_kinds.contains(&TaskKind::Compute), has_task);
        let (_, applied) = harness.replay_log(process, harness.get_head_slot(process));
        for member in harness.list_members(process) {
            let mut sent = Vec::new();
            for (_, packet) in harness.recorded.iter().filter(|(unit, _)| *unit == member) {
                let Packet::Results(results) = packet else { panic!("unexpected {packet:?}") };
                results.verify(harness.registry()).unwrap();
                sent.extend(results.batch.values());
            }
            sent.sort_by_key(|result| result.slot);
            assert!(sent.into_iter().eq(applied[1..].iter().map(|applied| &applied.result)));
        }
    }
}

#[test]
fn lost_delivery_is_retried() {
    let (mut harness, target) = lose_one_delivery();
    harness.run_until(400 * MILLISECOND, |harness| harness.get_head_slot(target) == 2);
}

#[test]
fn new_holder_or_epoch_gets_pending_messages_within_one_poll() {
    for scheduler in [NodeId(0), NodeId(1)] {
        let (mut harness, target) = lose_one_delivery();
        harness.backend.holder = veract_packets::Holder { scheduler, epoch: 2 };
        harness.run_until(45 * MILLISECOND, |harness| harness.get_head_slot(target) == 2);
    }
}

#[test]
fn disconnection_from_the_holder_resends_at_once() {
    let (mut harness, target) = lose_one_delivery();
    harness.disconnect_peer(Peer::Node(NodeId(0)));
    harness.run_until(3 * MILLISECOND, |harness| harness.get_head_slot(target) == 2);
}

#[test]
fn members_escalate_the_first_message_that_a_scheduler_ignores() {
    let mut harness = Harness::new();
    let process = harness.spawn_process("owner", 0);
    harness.is_lost = Box::new(|_, to, _| to.peer == Peer::Node(NodeId(0)));
    harness.recorded.clear();
    harness.send_command(process, "fanout 5 self echo");
    harness.run_until(2 * SECOND, |harness| harness.recorded.len() >= 3);
    let first = Message::Delivery(harness.replay_log(process, 2).1[1].deliveries[0].1.clone());
    for (_, packet) in &harness.recorded {
        assert!(
            matches!(packet, Packet::Deliver(attested) if attested.batch.values().eq([&first]))
        );
    }
    assert_eq!(
        Vec::from_iter(harness.recorded.iter().map(|(unit, _)| *unit)),
        harness.list_members(process)
    );
}

/// A scheduler could otherwise keep the channels of its accomplices ahead of the one that it censors.
#[test]
fn channel_that_has_waited_longest_is_escalated() {
    let mut harness = Harness::new();
    let mut processes = [0; 2].map(|shard| harness.spawn_process("owner", shard));
    processes.sort_unstable();
    let [low, high] = processes;
    harness.is_lost = Box::new(|_, to, _| to.peer == Peer::Node(NodeId(0)));
    for source in [high, low] {
        harness.send_command(source, "send self echo");
        harness.run_for(100 * MILLISECOND);
    }
    harness.run_for(2 * SECOND);
    harness.recorded.clear();
    harness.run_for(SECOND);
    let is_oldest = |message: &Message| message.target() == high;
    assert!(harness.recorded.iter().any(|(_, packet)| {
        matches!(packet, Packet::Deliver(attested) if attested.batch.values().any(is_oldest))
    }));
}

#[test]
fn timer_that_has_waited_longest_is_escalated() {
    let mut harness = Harness::new();
    let mut processes = [0; 2].map(|shard| harness.spawn_process("owner", shard));
    processes.sort_unstable();
    let [low, high] = processes;
    harness.is_lost = Box::new(|_, to, _| to.peer == Peer::Node(NodeId(0)));
    harness.send_command(high, "timer 1000 echo");
    harness.send_command(low, "timer 100000 echo");
    harness.run_for(2 * SECOND);
    harness.recorded.clear();
    harness.run_for(5 * SECOND);
    assert!(harness.recorded.iter().any(|(_, packet)| {
        matches!(packet, Packet::Deliver(attested) if attested.batch.values().any(|timer| timer.target() == high))
    }));
}

#[test]
fn messages_are_delivered_after_a_long_outage_of_the_target_lane() {
    let mut harness = Harness::new();
    let (source, target) = (harness.spawn_process("owner", 0), harness.spawn_process("owner", 1));
    harness.is_lost = Box::new(|_, to, _| to.lane == LaneId(1));
    harness
        .send_command(source, &format!("fanout 3000 {target} echo; send-bytes 1048576 {target}"));
    harness.run_for(120 * SECOND);
    assert_eq!(harness.get_head_slot(target), 1);
    harness.drop_deliveries(false);
    harness.run_until(5 * SECOND, |harness| harness.get_head_slot(target) == 3_002);
    harness.check_exactly_once();
}

#[test]
fn lost_feed_packets_are_read_from_storage() {
    let mut harness = Harness::new();
    let process = harness.spawn_process("owner", 0);
    harness.is_feed_pushed = false;
    harness.send_command(process, "relay 3");
    harness.run_until(SECOND, |harness| harness.get_head_slot(process) == 5);
    harness.check_exactly_once();
}

#[test]
fn timer_fires_once_and_on_time_and_a_cleared_timer_never_does() {
    let mut harness = Harness::new();
    let (process, cleared) = (harness.spawn_process("owner", 0), harness.spawn_process("owner", 0));
    harness.send_command(cleared, "timer 500000 echo");
    harness.run_for(10 * MILLISECOND);
    harness.send_command(cleared, "clear-timer");
    harness.send_command(process, "timer 500000 echo");
    let elapsed = harness.run_until(SECOND, |harness| harness.get_head_slot(process) == 3);
    assert!((500..=503).contains(&(elapsed / MILLISECOND)), "fired after {elapsed} µs");
    harness.run_for(3 * SECOND);
    assert_eq!([process, cleared].map(|process| harness.get_head_slot(process)), [3, 3]);
    assert_eq!(harness.get_counter("compute_timers_sent"), 3);
}

#[test]
fn polls_leave_replicas_that_are_catching_up() {
    let mut harness = Harness::new();
    let process = harness.spawn_process("owner", 0);
    harness.lagging_replicas = harness.registry().get_replicas(LaneId(0))[..4].to_vec();
    harness.send_command(process, "relay 1000");
    harness.run_for(SECOND);
    assert!(harness.get_peak_gauge("compute_unconfirmed_bytes") < 100 * 300);
    assert_eq!(harness.get_counter("compute_escalations"), 0);
}
