//! Runaways in which several owners send, and timers whose cascades a unit has not seen begin.

use veract_protocol::{testing::derive_key, *};

use crate::{
    attribution::{is_rate_throttled, start_throttled_timer_loop},
    harness::Harness,
};

/// Starts a loop of "flooder" with `request_count` requests in flight to a service of "target", which
/// answers each with 32,000 bytes. Returns the service, once an owner is throttled.
pub fn start_request_loop(request_count: usize) -> (Harness, ProcessId) {
    let mut harness = Harness::new();
    let [_, service] = harness.spawn_pair([0, 1], 1 << 20);
    // The guest keeps a payload that is a target and a request, and sends that after each other message.
    let module = wat::parse_str(
        r#"(module
        (import "veract" "read_payload" (func $read_payload (param i32)))
        (import "veract" "send" (func $send (param i32 i32 i32)))
        (memory (export "memory") 1)
        (func (export "veract_handle") (param $kind i32) (param $length i32)
            (br_if 0 (i32.eqz (local.get $length)))
            (if (i32.eq (local.get $length) (i32.const 2524))
                (then (call $read_payload (i32.const 0)))
                (else (call $send (i32.const 0) (i32.const 24) (i32.const 2500))))))"#,
    );
    let (module, key, backend) = (module.unwrap(), derive_key("flooder"), &mut harness.backend);
    backend.objects.insert(hash_object(&module), module.clone().into());
    backend.network.upload_module(&module);
    let spawn = backend.network.sign_spawn(&key, ShardId(0), hash_object(&module), b"");
    let request = format!("{:2500}", format!("send-bytes 32000 {}", spawn.target));
    let first_command = match request_count {
        1 => request.clone(),
        _ => format!("send-bytes 32000 {};", spawn.target).repeat(request_count),
    };
    let setup = backend.network.sign_message(
        &key,
        spawn.target,
        &[&service.0, request.as_bytes()].concat(),
    );
    backend.schedule_messages(vec![spawn.into(), setup.into()]);
    harness.send_command(service, &first_command);
    harness.run_with_metering(5 * SECOND);
    assert!(!harness.list_throttled_owners().is_empty());
    (harness, service)
}

#[test]
fn waiting_messages_do_not_lift_the_throttle_of_a_cascade_with_a_second_owner() {
    let (mut harness, service) = start_request_loop(12);
    assert_eq!(harness.list_throttled_owners(), ["target"]);
    let initial_slot = harness.get_head_slot(service);
    for _ in 0..200 {
        harness.send_command(service, "echo");
        harness.run_with_metering(50 * MILLISECOND);
    }
    let bytes_per_second = (harness.get_head_slot(service) - initial_slot - 200) * 32_000 / 10;
    assert!(bytes_per_second <= policy::THROTTLED_BYTES_PER_SECOND, "{bytes_per_second} bytes/s");

    // The loop has not stopped.
    let head_slot = harness.get_head_slot(service);
    harness.run_until(30 * SECOND, |harness| harness.get_head_slot(service) > head_slot);
}

#[test]
fn waiting_messages_do_not_lift_the_throttle_of_a_single_owner() {
    let mut harness = Harness::new();
    let [process, _] = harness.spawn_pair([0, 0], 256 << 10);
    harness.send_command(process, "fanout 12 self relay 1000000000");
    harness.run_with_metering(5 * SECOND);
    let initial_slot = harness.get_head_slot(process);
    for _ in 0..40 {
        (0..10).for_each(|_| {
            harness.send_command(process, "echo");
            harness.run_for(5 * MILLISECOND);
        });
    }
    let slot_count = harness.get_head_slot(process) - initial_slot - 400;
    assert!(slot_count * 256 <= policy::THROTTLED_BYTES_PER_SECOND * 3 / 4, "{slot_count} slots");
}

/// Starts 100 timers of "flooder", 100 ms apart, each of which makes a process of "target" in another
/// lane run `command`, `message_count` times. Returns that process.
pub fn start_remote_timers(harness: &mut Harness, message_count: u64, command: &str) -> ProcessId {
    let [ticker, sender] = harness.spawn_pair([0, 1], 1 << 20);
    let build_command =
        |index| format!("start-timers 1 {index}00000 fanout {message_count} {sender} {command};");
    harness.send_command(ticker, &String::from_iter((1..=100).map(build_command)));
    sender
}

#[test]
fn timers_that_send_through_a_second_owner_in_another_lane_are_recorded() {
    let mut harness = Harness::new();
    let [ticker, sender] = harness.spawn_pair([0, 1], 1 << 20);
    let build_command =
        |index| format!("start-timers 1 {index}00000 send {sender} send-bytes 200000 self;");
    harness.send_command(ticker, &String::from_iter((1..=30).map(build_command)));
    harness.run_with_metering(5 * SECOND);
    assert!(harness.get_head_slot(sender) > 10);
    assert_eq!(harness.list_throttled_owners(), ["target"]);
}

#[test]
fn answers_to_timers_in_another_lane_do_not_count() {
    let mut harness = Harness::new();
    let sender = start_remote_timers(&mut harness, 8, "send-bytes 3500 self");
    harness.run_with_metering(12 * SECOND);
    assert_eq!(harness.get_head_slot(sender), 1_601);
    assert_eq!(harness.list_throttled_owners(), [""; 0]);
}

#[test]
fn cascade_of_a_throttled_timer_stays_throttled_after_a_restart() {
    let (mut harness, process) = start_throttled_timer_loop();
    harness.restart_all_units();
    assert!(is_rate_throttled(&mut harness, process));
}

#[test]
fn cascades_of_clients_run_at_full_speed_beside_throttled_timers_after_a_restart() {
    let (mut harness, _) = start_throttled_timer_loop();
    let process = harness.spawn_process("flooder", 0);
    harness.send_command(process, "relay 50");
    harness.run_until(SECOND, |harness| harness.get_head_slot(process) > 5);
    harness.restart_all_units();
    harness.run_until(2 * SECOND, |harness| harness.get_head_slot(process) == 52);
    harness.send_command(process, "fanout 600 self relay 1");
    harness.run_until(500 * MILLISECOND, |harness| harness.get_head_slot(process) == 1_253);
}
