//! The current rules, and the states that the earlier ones leave to them.

use veract_protocol::ShardId;

use super::past_timers::build_loop;
use super::*;
use crate::version_2::{LOSSLESS_MODULE_INDEX, load_module};

/// Spawns the calls module with `controller`, in an entry of version 6.
fn spawn_scheduler(controller: Controller) -> Scheduler {
    let process = create_process(LOSSLESS_MODULE_INDEX, Some(controller));
    let mut scheduler = Scheduler { version: 6, ..Scheduler::new(process) };
    scheduler.schedule_message(scheduler.process.build_spawn_message(&[]));
    scheduler
}

fn spawn_owned() -> Scheduler {
    spawn_scheduler(Controller::Key(OWNER))
}

/// Returns a loop for time 1 whose every call ends a slot, and emits 100.
fn build_heavy_loop() -> Script {
    let script = build_event(100).repeat_call(1_024, 0);
    let length = script.encode().len() as u32;
    script.add_call(StartTimer, &[0, 1_024, length, SCRATCH, 1])
}

/// Returns a process whose endless loop has let a message through.
fn run_endless_loop() -> Scheduler {
    let mut scheduler = spawn_owned();
    scheduler.send_from_key(build_heavy_loop().defer_until(2_000, SCRATCH));
    scheduler.process.timestamp = 3_000;
    scheduler.send_from_key(build_event(1));
    scheduler.deliver_until_event(1);
    scheduler
}

/// Returns a chain of two steps for `wake_time`, which emits `event`.
fn build_short_chain(event: u32, wake_time: u32) -> Script {
    build_event(event).defer_until(wake_time, SCRATCH + 32).defer_until(wake_time, SCRATCH + 32)
}

#[test]
fn timer_is_due_after_its_wake_time_and_each_timer_entry_renews_the_wakeup() {
    let mut scheduler = spawn_owned();
    scheduler.send_from_key(build_event(100).defer_until(2_000, SCRATCH));
    let wakeup = scheduler.process.process.timer().unwrap();
    scheduler.process.timestamp = 2_000;
    scheduler.schedule_message(Message::Timer(wakeup));
    assert_eq!(scheduler.process.process.timer().unwrap().source_slot, 3);
    for (event, timestamp) in [(1, 2_000), (2, 2_001)] {
        scheduler.process.timestamp = timestamp;
        scheduler.send_from_key(build_event(event));
    }
    assert_eq!(scheduler.events, [1, 100, 2]);
    scheduler.process.check_golden_log_v2("v6-due-timers", 3);
}

#[test]
fn loop_for_a_past_time_delays_only_the_first_message() {
    let mut scheduler = run_endless_loop();
    assert_eq!(scheduler.fired_count, 256);
    assert_eq!(scheduler.process.process.timer().unwrap().wake_time, 3_000);
    // A slot that fires no timer does not forget the loop.
    for (event, timestamp, fired_count) in [(2, 3_000, 256), (3, 4_000, 257), (4, 5_000, 258)] {
        scheduler.process.timestamp = timestamp;
        scheduler.send_from_key(build_event(event));
        assert_eq!((scheduler.events.last(), scheduler.fired_count), (Some(&event), fired_count));
    }
    scheduler.process.check_golden_log_v2("v6-past-loop", 200);
}

#[test]
fn loop_that_sends_messages_for_a_past_time_lets_a_message_through_within_three_slots() {
    let mut scheduler = spawn_owned();
    let endless = Script::default()
        .add_call(Send, &[2 * SCRATCH, 0, 32 << 10])
        .add_call(StartTimer, &[0, 1_024, 72, SCRATCH, 1]);
    scheduler.send_from_key(endless.defer_until(2_000, SCRATCH));
    scheduler.process.timestamp = 3_000;
    scheduler.send_from_key(build_event(0));
    scheduler.deliver_until_event(0);
    // 32 calls fill a slot. For 255 slots, the loop looks like a chain for a deadline.
    assert_eq!(scheduler.sent_bodies.len(), 255 * 32 + 1);
    expect_failure!(assert!(scheduler.sent_bodies.len() <= 3 * 32));
}

#[test]
fn cancelled_loop_does_not_reorder_a_later_chain() {
    let mut scheduler = run_endless_loop();
    let data = build_event(2).defer_until(5_000, SCRATCH).encode();
    let length = data.len() as u32;
    scheduler.send_from_key(
        Script::with_data(data)
            .add_call(CancelTimer, &[SCRATCH, SCRATCH + 64])
            .add_call(StartTimer, &[0, Script::DATA, length, SCRATCH, 5_000]),
    );
    scheduler.process.timestamp = 6_000;
    scheduler.send_from_key(build_event(3));
    assert!(scheduler.events.ends_with(&[2, 3]));
}

#[test]
fn chains_beside_a_polling_loop_do_not_add_up_to_a_loop() {
    let mut scheduler = spawn_owned();
    // Each message leaves a timer for its own time, as a polling loop does.
    let build_poll = |time| build_event(time).add_call(StartTimer, &[0, 0, 0, SCRATCH, time]);
    for time in (2_000..32_000).step_by(100) {
        scheduler.process.timestamp = time.into();
        scheduler.send_from_key(build_poll(time));
        scheduler.process.timestamp = time.into();
        scheduler.send_from_key(build_short_chain(time + 10, time + 10));
        scheduler.process.timestamp = (time + 50).into();
        scheduler.send_from_key(build_poll(time + 50));
    }
    assert!(scheduler.events.len() == 900 && scheduler.events.is_sorted());
}

#[test]
fn chains_in_consecutive_slots_beside_a_polling_loop_do_not_add_up_to_a_loop() {
    let mut scheduler = spawn_owned();
    // Each slot runs a whole chain, as for a late timer with a fixed rate, and leaves a timer for its own time.
    for time in (2_000..32_000).step_by(100) {
        scheduler.process.timestamp = time.into();
        scheduler.send_from_key(
            build_short_chain(time + 10, time + 10).add_call(StartTimer, &[0, 0, 0, SCRATCH, time]),
        );
        assert_eq!(scheduler.events.len() as u32, (time - 2_000) / 100, "at time {time}");
        if time == 2_300 {
            scheduler.process.check_golden_log_v2("v6-consecutive-chains", 3);
        }
    }
}

#[test]
fn backlog_of_more_than_255_slots_is_no_loop() {
    let mut scheduler = spawn_owned();
    let heavy_timer = build_event(0).repeat_call(1_024, 0);
    scheduler.send_from_key(heavy_timer.defer_until(1_500, SCRATCH).repeat_call(300, 0));
    scheduler.send_from_key(build_short_chain(1, 2_000));
    scheduler.process.timestamp = 3_000;
    scheduler.send_from_key(build_event(2));
    let events = scheduler.run_until_idle();
    assert!(events.len() == 300 * 1_024 + 2 && events.is_sorted());
}

#[test]
fn more_loops_than_a_slot_fires_let_a_later_timer_fire() {
    let mut scheduler = spawn_owned();
    scheduler.send_from_key(build_loop(2_000).defer_until(2_000, SCRATCH).repeat_call(1_100, 0));
    scheduler.send_from_key(build_event(100).defer_until(2_500, SCRATCH));
    scheduler.process.timestamp = 3_000;
    // Two slots move the loops.
    for _ in 0..255 + 2 {
        assert!(scheduler.events.is_empty());
        scheduler.schedule_message(scheduler.find_due_wakeup().unwrap());
    }
    assert_eq!(scheduler.events, [100]);
}

#[test]
fn upgrade_in_a_pause_precedes_every_deferred_message_whoever_controls_the_process() {
    for controller in [Controller::Key(OWNER), Controller::Process(PEER)] {
        let mut scheduler = spawn_scheduler(controller);
        let send_body = |scheduler: &mut Scheduler, body| match controller {
            Controller::Key(_) => scheduler.schedule_message(scheduler.process.build_message(body)),
            Controller::Process(source) => scheduler.deliver_body(source, body),
        };
        let payload = build_event(0)
            .restrict_kinds(1 << 5)
            .add_call(WriteState, &[0, 1])
            .restrict_kinds(1 << 4)
            .add_call(ReadStateSize, &[SCRATCH])
            .restrict_kinds(1 << 5);
        let upgrade =
            Body::new(Action::Upgrade(load_module(LOSSLESS_MODULE_INDEX)), payload.encode());
        scheduler.is_paused = true;
        send_body(&mut scheduler, Body::from_payload(build_event(1).encode()));
        scheduler.send_from_process(ProcessId([0; 24]), build_event(2));
        send_body(&mut scheduler, upgrade.clone());
        // Its other operations follow its messages, and a later upgrade follows those.
        send_body(&mut scheduler, Body::new(Action::SetController(Some(controller)), ""));
        send_body(&mut scheduler, upgrade.clone());
        scheduler.deliver_body(ProcessId([0; 24]), upgrade);
        send_body(&mut scheduler, Body::new(Action::Retire, ""));
        scheduler.send_from_process(PEER, build_event(3));
        assert_eq!(scheduler.run_until_idle(), [0, 1, 2, 0]);
        assert_eq!(
            (scheduler.count_upgrades(), scheduler.statuses.last()),
            (2, Some(&Status::Retired))
        );
        if controller == Controller::Process(PEER) {
            scheduler.process.check_golden_log_v2("v6-paused-upgrade", 5);
        }
    }
}

#[test]
fn deferred_message_keeps_its_time_and_its_request_gets_the_whole_timeout() {
    let mut scheduler = Scheduler { version: 6, ..Scheduler::with_clock_guest() };
    (scheduler.is_paused, scheduler.process.timestamp) = (true, 2_000);
    scheduler.send_from_process(PEER, Script::default());
    (scheduler.is_paused, scheduler.process.timestamp) = (false, 3_000);
    scheduler.send_from_key(Script::default());
    assert_eq!(scheduler.run_until_idle(), [2_000, 3_000]);

    let mut scheduler = spawn_owned();
    (scheduler.is_paused, scheduler.process.timestamp) = (true, 2_000);
    scheduler.send_from_key(
        Script::with_data(PEER.0)
            .add_call(Send, &[Script::DATA, 0, 0])
            .add_call(StartTimer, &[0, 0, 0, SCRATCH, 2_500])
            .add_call(RequestReply, &[0, 0, 0]),
    );
    scheduler.process.timestamp = 9_000;
    scheduler.run_until_idle();
    assert_eq!(scheduler.process.process.timer().unwrap().wake_time, 9_500);
    scheduler.process.check_golden_log_v2("v6-postponed-timeout", 2);
}

#[test]
fn queue_fillers_and_timer_progress_of_version_5_continue_after_any_slot() {
    for switch_index in 0..12 {
        let mut scheduler = Scheduler::new(spawn_controlled());
        let heavy_timer = build_event(0).repeat_call(1_024, 0);
        scheduler.send_from_key(heavy_timer.defer_until(1_500, SCRATCH).repeat_call(9, 0));
        scheduler.send_from_key(build_short_chain(2, 3_500));
        for (event, timestamp) in [(1, 3_000), (3, 4_000)] {
            scheduler.process.timestamp = timestamp;
            scheduler.send_from_key(build_event(event));
        }
        for _ in 0..switch_index {
            scheduler.deliver_copy();
        }
        scheduler.version = 6;
        scheduler.send_from_key(build_event(4));
        let events = scheduler.run_until_idle();
        assert!(events.len() == 9 * 1_024 + 4 && events.is_sorted(), "switch at {switch_index}");
        if switch_index == 3 {
            scheduler.process.check_golden_log_v2("v6-legacy-backlog", 8);
        }
    }
}

#[test]
fn process_keeps_the_largest_shard_count_of_its_entries() {
    let (mut process, genesis_count) = (spawn_owned().process, PARAMETERS.shard_count);
    let spawn = process.spawn.clone();
    let creator = veract_protocol::Creator::Key { key: OWNER, nonce: 0 };
    let target = spawn.derive_process_id(ShardId(genesis_count), creator, &[]);
    let script = Script::with_data(target.0).add_call(Send, &[Script::DATA, 0, 0]);
    let statuses = [genesis_count, genesis_count + 1, genesis_count].map(|shard_count| {
        let entry = process.build_entry(process.build_message(Body::from_payload(script.encode())));
        let flags = EntryFlags::new(shard_count, false, false);
        process
            .apply_entry(HashedEntry::new(Entry { flags, ..entry.into_entry() }))
            .result
            .outcome
            .status
    });
    assert_eq!(statuses, [Status::LimitExceeded, Status::Success, Status::Success]);
    process.check_golden_log_v2("v6-shard-count", 3);
}

#[test]
fn mark_spreads_the_spawns_that_name_no_shard_over_the_shards_of_the_entry() {
    let mut process = spawn_owned().process;
    let (own_shard, shard_count) = (process.process.id().shard(), 3 * PARAMETERS.shard_count);
    let mut spawn_children = |shard: u32, is_marked| {
        let arguments = [Script::DATA, shard, 0, 0, Script::DATA + 32];
        let script = Script::with_data([0; 56]).add_call(Spawn, &arguments).repeat_call(16, 0);
        let entry = process.build_entry(process.build_message(Body::from_payload(script.encode())));
        let flags = EntryFlags::new(shard_count, false, false)
            .with_flag(EntryFlags::SPREAD_SPAWNS, is_marked);
        let applied = process.apply_entry(HashedEntry::new(Entry { flags, ..entry.into_entry() }));
        std::collections::BTreeSet::from_iter(
            applied.result.outbox.iter().map(|(child, _)| child.shard()),
        )
    };
    assert_eq!(spawn_children(u32::MAX, false), [own_shard].into());
    assert_eq!(spawn_children(1, true), [ShardId(1)].into());
    let shards = spawn_children(u32::MAX, true);
    let highest = shards.last().unwrap().0;
    assert!(
        shards.len() > 5 && (PARAMETERS.shard_count..shard_count).contains(&highest),
        "{shards:?}"
    );
    process.check_golden_log_v2("v6-spread-spawns", 3);
}
