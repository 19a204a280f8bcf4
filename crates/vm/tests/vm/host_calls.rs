//! The guest ABI and the rules of a slot.

use veract_protocol::{
    Entry, Hash, HashedEntry, Message, ProcessId, ProcessLimits, ShardId, Status, encode,
};

use crate::golden::check_golden_log;
use crate::harness::{OWNER, PARAMETERS, TEST_LIMITS, TestProcess};
use crate::script::Command::*;
use crate::script::*;

const OUTPUT_CONTEXT: Command = Output { address: 0, length: 80 };
const SEND_TO_SELF: Command = Send { address: 16, length: 8, count: 1 };

#[test]
fn process_exists_only_after_a_successful_init() {
    let mut process = TestProcess::new(&SCRIPT_MODULE, TEST_LIMITS, &[]);
    assert_eq!(process.run_script(&[]).status, Status::NotSpawned);
    assert_eq!(process.run_query(&[]).status, Status::NotSpawned);
    let entry = process.build_entry(process.build_spawn_message(&[])).into_entry();
    let applied = process.apply_entry(HashedEntry::new(Entry {
        flags: veract_protocol::EntryFlags::MODULE_MISSING,
        ..entry
    }));
    assert_eq!(applied.result.outcome.status, Status::ModuleMissing);
    assert_eq!(
        process.send_spawn(&encode_script(&[SEND_TO_SELF, Trap])).result.outcome.status,
        Status::Trapped
    );
    assert_eq!(process.process.module(), None);

    assert_eq!(process.send_spawn(&[]).result.outcome.status, Status::Success);
    assert_eq!(process.send_spawn(&[]).result.outcome.status, Status::AlreadySpawned);
    assert_eq!(
        (process.process.module(), process.process.owner()),
        (Some(process.spawn.module), Some(OWNER))
    );
    assert_eq!(process.run_script(&[OutputCounters]).output, encode(&(1u32, 1u32, 102u64)));
    check_golden_log("lifecycle", &SCRIPT_MODULE, &process, &encode_script(&[OUTPUT_CONTEXT]));
}

#[test]
fn spawn_fails_if_the_initial_memory_exceeds_the_process_limit() {
    let mut process =
        TestProcess::new(&SCRIPT_MODULE, ProcessLimits { memory_pages: 0, ..TEST_LIMITS }, &[]);
    assert_eq!(process.send_spawn(&[]).result.outcome.status, Status::LimitExceeded);
}

#[test]
fn sends_and_spawns_are_numbered_per_target_shard_and_admissible() {
    let mut process = TestProcess::spawn_script();
    let id = process.process.id();
    let remote = ProcessId::new(ShardId(1), Hash([5; 32]));
    let send_to_remote = Send { address: DATA_ADDRESS, length: 0, count: 2 };
    let spawn_in = |shard| Spawn { address: DATA_ADDRESS, shard, length: 3 };
    let output_child_id = Output { address: CHILD_ID_ADDRESS, length: 24 };

    let first =
        process.send_payload(encode_script_with_data(&[SEND_TO_SELF, send_to_remote], &remote.0));
    let aborted = process.run_script(&[SEND_TO_SELF, Abort { address: IMAGE_ADDRESS, length: 12 }]);
    assert_eq!((aborted.status, &aborted.output[..]), (Status::Aborted, IMAGE_TEXT));
    let second = process.send_payload(encode_script_with_data(
        &[spawn_in(1), spawn_in(-1), output_child_id],
        &[8; 35],
    ));
    assert_eq!(second.result.outcome.output, &second.deliveries[1].1.target.0[..]);

    let deliveries: Vec<_> = [first, second]
        .into_iter()
        .flat_map(|applied| applied.deliveries)
        .map(|item| item.1)
        .collect();
    let channels: Vec<_> =
        deliveries.iter().map(|delivery| (delivery.target.shard().0, delivery.sequence)).collect();
    assert_eq!(channels, [(3, 1), (1, 1), (1, 2), (1, 3), (3, 2)]);
    for delivery in &deliveries {
        Message::Delivery(delivery.clone()).validate(PARAMETERS.shard_count).unwrap();
    }

    let mut incoming = deliveries[0].clone();
    (incoming.source, incoming.body.payload) =
        (remote, encode_script(&[OUTPUT_CONTEXT, SEND_TO_SELF]).into());
    let applied = process.apply_message(Message::Delivery(incoming.clone()));
    assert_eq!(applied.result.outcome.output, encode(&(5u64, 1_004u64, id, 2u64, remote, 0u64)));
    assert_eq!(applied.deliveries[0].1.cascade, incoming.cascade);
    assert_eq!(
        process.run_script(&[OUTPUT_CONTEXT]).output,
        encode(&(6u64, 1_005u64, id, 1u64, OWNER))
    );

    for command in [
        spawn_in(20),
        spawn_in(-2),
        spawn_in(1 << 16),
        Send { address: IMAGE_ADDRESS, length: 0, count: 1 },
    ] {
        assert_eq!(process.run_script(&[command]).output, "target shard out of range");
    }
    check_golden_log(
        "messages",
        &SCRIPT_MODULE,
        &process,
        &encode_script(&[spawn_in(0), output_child_id]),
    );
}

#[test]
fn timer_fires_once_before_the_first_entry_that_reaches_it() {
    let mut process = TestProcess::spawn_script();
    let output_marker = Output { address: 9_000, length: 1 };
    process.send_payload(encode_timer_script(
        2_000,
        &[Store { address: 9_000, value: 1 }, SEND_TO_SELF],
    ));
    let timer = process.process.timer().unwrap();
    assert_eq!((timer.source_slot, timer.wake_time), (2, 2_000));
    process.timestamp = 1_999;
    assert_eq!(process.run_script(&[output_marker]).output, vec![0]);

    // The message sees the timer's effects, and its trap does not undo them.
    let applied =
        process.send_payload(encode_script(&[SEND_TO_SELF, Abort { address: 9_000, length: 1 }]));
    assert_eq!((&applied.result.outcome.output[..], applied.deliveries.len()), (&[1][..], 1));
    let [fired] = &applied.result.timers[..] else { panic!("expected one timer: {applied:?}") };
    assert_eq!(
        (fired.outcome.status, fired.wake_time, fired.message_count),
        (Status::Success, 2_000, 1)
    );
    assert_eq!(applied.total_fuel, applied.result.outcome.fuel_used + fired.outcome.fuel_used);
    let stale = process.apply_message(Message::Timer(timer));
    assert_eq!((stale.result.outcome.status, stale.total_fuel), (Status::Success, 0));
    assert_eq!(stale.result.timers, []);

    // A timer that traps is cleared, even though it set another.
    process.send_payload(encode_timer_script(1, &[SetTimer(1), Trap]));
    let applied = process.apply_message(Message::Timer(process.process.timer().unwrap()));
    assert_eq!((applied.result.outcome.status, process.process.timer()), (Status::Trapped, None));

    // A timer that sets a due timer fires once in each slot, and spawns continue its outbox indexes.
    process.send_payload(encode_timer_script(1, &[SetTimer(1), SEND_TO_SELF, OUTPUT_CONTEXT]));
    assert_eq!(
        process.apply_message(Message::Timer(process.process.timer().unwrap())).deliveries.len(),
        1
    );
    assert_eq!(process.process.timer().unwrap().source_slot, process.process.slot());
    let applied = process
        .send_payload(encode_script(&[Spawn { address: 0, shard: -1, length: 0 }, SetTimer(0)]));
    Message::Delivery(applied.deliveries[1].1.clone()).validate(PARAMETERS.shard_count).unwrap();
    assert_eq!(process.process.timer(), None);
    check_golden_log("timers", &SCRIPT_MODULE, &process, &encode_script(&[OutputCounters]));
}

#[test]
fn checkpoints_fall_by_slot_count_or_by_fuel() {
    let mut process = TestProcess::spawn_script();
    let checkpoint_slots: Vec<u64> = (2..=30)
        .filter(|slot| {
            let iteration_count = if (12..=13).contains(slot) { 0 } else { 1 };
            process.send_payload(encode_script(&[Spin(iteration_count)])).is_checkpoint_slot
        })
        .collect();
    assert_eq!(checkpoint_slots, [10, 13, 23]);
    assert_eq!(process.process.checkpoint_slot(), 23);
}
