//! The cost of a flood goes to the owner that causes it, and not to the one that answers.

use std::collections::BTreeMap;

use veract_packets::Packet;
use veract_protocol::{
    policy::{OwnerLimits, PolicyAction, find_usage},
    testing::derive_key,
    *,
};

use crate::harness::Harness;

const OWNERS: [&str; 2] = ["flooder", "target"];

impl Harness {
    /// Spawns one process for each of [`OWNERS`], and gives both owners `max_cascade_bytes`.
    pub fn spawn_pair(&mut self, shards: [u16; 2], max_cascade_bytes: u64) -> [ProcessId; 2] {
        let limits =
            OwnerLimits { max_cascade_bytes: Some(max_cascade_bytes), ..Default::default() };
        [0, 1].map(|index| {
            let action = PolicyAction::SetLimits(derive_key(OWNERS[index]).public_key(), limits);
            self.change_policy("administrator", action);
            self.spawn_process(OWNERS[index], shards[index])
        })
    }

    /// Runs for `duration`, and records usage as the control lane's leader does.
    pub fn run_with_metering(&mut self, duration: u64) {
        for _ in 0..duration / (50 * MILLISECOND) {
            self.run_for(50 * MILLISECOND);
            let mut latest = BTreeMap::new();
            for (unit, packet) in &self.recorded {
                let Packet::ReportUsage(readings) = packet else { continue };
                for reading in readings {
                    latest.insert((*unit, reading.owner, reading.meter, reading.shard), *reading);
                }
            }
            let readings = latest.into_iter().map(|(key, reading)| (key.0, reading));
            for (owner, usage) in find_usage(self.registry(), readings) {
                self.change_registry(RegistryChange::Usage(owner, usage));
            }
        }
    }

    pub fn list_throttled_owners(&self) -> Vec<&'static str> {
        let is_throttled = |owner: &&str| {
            let rules = self.registry().policy().find_owner(&derive_key(owner).public_key());
            rules.is_some_and(|rules| !rules.runaways.is_empty())
        };
        OWNERS.into_iter().filter(is_throttled).collect()
    }

    /// Checks that a message of another client passes through `process` within `timeout`.
    #[track_caller]
    fn check_pass_through(&mut self, process: ProcessId, timeout: u64) {
        let receiver = self.spawn_process("receiver", 3);
        self.send_command(process, &format!("send {receiver} echo"));
        self.run_until(timeout, |harness| harness.get_head_slot(receiver) == 2);
    }
}

#[test]
fn requester_pays_for_failure_replies() {
    let mut harness = Harness::new();
    let [flooder, target] = harness.spawn_pair([0, 1], 256 << 10);
    // The requests alone are below the limit, and with the replies they are above it.
    let request = format!("send {target} trap {}; request-reply;", "x".repeat(200));
    harness.send_command(flooder, &request.repeat(500));
    harness.run_with_metering(SECOND);
    assert_eq!(harness.list_throttled_owners(), ["flooder"]);
    harness.check_pass_through(target, 10 * MILLISECOND);
}

#[test]
fn answers_to_a_flood_do_not_count_even_after_its_throttle_is_lifted() {
    let mut harness = Harness::new();
    let [flooder, target] = harness.spawn_pair([0, 1], 64 << 10);
    // The target needs four messages of its own for each answer.
    let route = format!("{target} {target} {target} {target} {flooder}");
    harness.send_command(flooder, &format!("fanout 200 {target} relay 5 {route}"));
    harness.run_with_metering(SECOND);
    assert_eq!(harness.get_head_slot(target), 1 + 5 * 200);
    assert_eq!(harness.list_throttled_owners(), ["flooder"]);
    harness.check_pass_through(target, 10 * MILLISECOND);

    harness.run_for(4 * SECOND);
    harness.change_policy("flooder", PolicyAction::Unthrottle(derive_key("flooder").public_key()));
    harness.run_with_metering(4 * SECOND);
    assert_eq!(harness.list_throttled_owners(), [""; 0]);
}

#[test]
fn loop_that_a_fan_out_triggers_is_throttled_without_its_caller() {
    let mut harness = Harness::new();
    let [caller, target] = harness.spawn_pair([0, 1], 64 << 10);
    harness.send_command(caller, &format!("fanout 20 {target} relay 1000000"));
    harness.run_with_metering(SECOND);
    assert_eq!(harness.list_throttled_owners(), ["target"]);
}

#[test]
fn answers_to_timers_of_another_owner_do_not_count() {
    let mut harness = Harness::new();
    let [flooder, target] = harness.spawn_pair([0, 0], 64 << 10);
    harness.send_command(flooder, &format!("start-timers 1 1000 fanout 300 {target} relay 4"));
    harness.run_with_metering(SECOND);
    assert_eq!(harness.get_head_slot(target), 1 + 5 * 300);
    assert_eq!(harness.list_throttled_owners(), ["flooder"]);
}

#[test]
fn message_of_a_third_party_does_not_wait_behind_paced_answers() {
    let mut harness = Harness::new();
    let [flooder, target] = harness.spawn_pair([0, 0], 1 << 30);
    let neighbour = harness.spawn_process("neighbour", 0);
    harness.send_command(neighbour, "relay 4000");
    harness.run_for(SECOND);
    harness.send_command(flooder, &format!("fanout 200 {target} send-bytes 65536 {flooder}"));
    harness.run_for(500 * MILLISECOND);
    assert!(harness.get_head_slot(flooder) < 100, "the answers are bulk traffic");
    harness.check_pass_through(target, 200 * MILLISECOND);
}

#[test]
fn timer_pays_for_its_fan_out_in_another_lane() {
    let mut harness = Harness::new();
    let [ticker, _] = harness.spawn_pair([0, 0], 1 << 20);
    let broadcaster = harness.spawn_process("flooder", 1);
    // Each cascade counts 125 KiB, which is far below the limit.
    let build_command =
        |index| format!("start-timers 1 {index}00000 send {broadcaster} fanout 500 self;");
    harness.send_command(ticker, &String::from_iter((1..=50).map(build_command)));
    harness.run_with_metering(5 * SECOND);
    assert_eq!(harness.list_throttled_owners(), ["flooder"]);
    let cascade_count = harness.get_head_slot(broadcaster) / 501;
    assert!((9..=20).contains(&cascade_count), "{cascade_count} of 50 timers have fired");
}

#[test]
fn loop_pays_for_its_checkpoints_and_a_single_message_does_not() {
    for (command, count, expected) in
        [("dirty 100", 200, &[][..]), ("fanout 200 self dirty 100", 1, &["flooder"])]
    {
        let mut harness = Harness::with_settings(16, Default::default());
        let [process, _] = harness.spawn_pair([0, 0], 1 << 20);
        harness.send_command(process, "grow 2048");
        harness.send_commands(process, command, count);
        harness.run_with_metering(2 * SECOND);
        assert!(harness.get_counter("compute_checkpoint_bytes") > 3 << 21);
        assert_eq!(harness.list_throttled_owners(), expected);
    }
}

#[test]
fn spawn_counts_as_several_messages() {
    let mut harness = Harness::new();
    let [parent, _] = harness.spawn_pair([0, 0], 256 << 10);
    let command = format!("fanout 300 self spawn {} inherit", veract_examples::STRESS.hash());
    harness.send_command(parent, &command);
    harness.run_with_metering(SECOND);
    assert_eq!(harness.list_throttled_owners(), ["flooder"]);
}

#[test]
fn target_of_a_throttled_flood_is_not_throttled_after_a_restart() {
    let mut harness = Harness::new();
    let [flooder, target] = harness.spawn_pair([0, 1], 64 << 10);
    let route = format!("{target} {target} {target} {target} {flooder}");
    harness.send_command(flooder, &format!("fanout 16 {target} relay 1000000000 {route}"));
    harness.run_with_metering(SECOND);
    assert_eq!(harness.list_throttled_owners(), ["flooder"]);
    harness.restart_all_units();
    harness.recorded.clear();
    let initial_slot = harness.get_head_slot(target);
    harness.run_with_metering(10 * SECOND);
    assert_eq!(harness.list_throttled_owners(), ["flooder"]);
    let byte_count = (harness.get_head_slot(target) - initial_slot) * (256 + route.len() as u64);
    assert!(byte_count > 17 * (64 << 10), "the target has sent only {byte_count} bytes");
}

#[test]
fn owner_pays_for_the_copies_that_its_timers_repeat() {
    let mut harness = Harness::new();
    let [flooder, _] = harness.spawn_pair([0, 1], 64 << 10);
    // The message and its first copy are below the limit.
    let (timers, payload) = ("start-timers 1 0;".repeat(16_000), "x".repeat(30_000));
    harness.send_command(flooder, &format!("{timers} send self ignore {payload}"));
    harness.run_with_metering(SECOND);
    assert_eq!(harness.list_throttled_owners(), ["flooder"]);
}

/// A restart can lose the meter of the flood, and the answers to it would then count in full.
#[test]
fn meters_of_a_throttled_flood_decay() {
    let mut harness = Harness::new();
    let [flooder, target] = harness.spawn_pair([0, 1], 64 << 10);
    harness.send_command(flooder, &format!("fanout 400 {target} relay 2"));
    harness.run_with_metering(5 * SECOND);
    assert_eq!(harness.list_throttled_owners(), ["flooder"]);
    let mut read_totals_after = |duration| {
        harness.run_for(duration);
        harness.recorded.clear();
        harness.run_for(4 * SECOND);
        OWNERS.map(|owner| {
            let readings = harness.recorded.iter().flat_map(|(_, packet)| match packet {
                Packet::ReportUsage(readings) => &readings[..],
                _ => &[],
            });
            let readings =
                readings.filter(|reading| reading.owner == derive_key(owner).public_key());
            readings.map(|reading| reading.total).max().unwrap()
        })
    };
    let (initial_totals, totals) = (read_totals_after(0), read_totals_after(96 * SECOND));
    // Ten sweeps each leave 31/32.
    assert_eq!([0, 1].map(|index| 100 * totals[index] / initial_totals[index]), [72; 2]);
}

#[test]
fn timer_pays_for_small_cascades_in_another_lane() {
    let mut harness = Harness::new();
    let [ticker, _] = harness.spawn_pair([0, 0], 4 << 20);
    let sender = harness.spawn_process("flooder", 1);
    let build_command =
        |index| format!("start-timers 1 {} send {sender} send-bytes 8000 self;", index * 20_000);
    // The first round stays at a third of the limit.
    for (timer_count, expected) in [(150, &[][..]), (1_000, &["flooder"])] {
        harness.send_command(ticker, &String::from_iter((1..=timer_count).map(build_command)));
        harness.run_with_metering(21 * SECOND);
        assert_eq!(harness.list_throttled_owners(), expected);
    }
}

/// Returns a process whose timer has started an endless loop, for which its owner is throttled.
pub fn start_throttled_timer_loop() -> (Harness, ProcessId) {
    let mut harness = Harness::new();
    let [process, _] = harness.spawn_pair([0, 0], 256 << 10);
    harness.send_command(process, "start-timers 1 1000 fanout 4 self relay 1000000000");
    harness.run_with_metering(4 * SECOND);
    assert_eq!(harness.list_throttled_owners(), ["flooder"]);
    assert!(is_rate_throttled(&mut harness, process));
    (harness, process)
}

/// Whether `process` stays within its shard's part of a throttle, and its burst, for the next 2 s.
pub fn is_rate_throttled(harness: &mut Harness, process: ProcessId) -> bool {
    let initial_slot = harness.get_head_slot(process);
    harness.run_with_metering(2 * SECOND);
    let slot_count = harness.get_head_slot(process) - initial_slot;
    assert!(slot_count > 0, "process {process} has stopped");
    let shard_count = u64::from(harness.registry().parameters().shard_count);
    slot_count * 256 <= 3 * policy::THROTTLED_BYTES_PER_SECOND / shard_count
}

#[test]
fn cascade_of_a_throttled_timer_stays_throttled_after_a_long_wait() {
    let (mut harness, process) = start_throttled_timer_loop();
    harness.change_policy("flooder", PolicyAction::Pause(policy::Scope::Process(process)));
    harness.run_for(45 * SECOND);
    harness.change_policy("flooder", PolicyAction::Resume(policy::Scope::Process(process)));
    assert!(is_rate_throttled(&mut harness, process));
}

#[test]
fn loop_is_throttled_despite_a_restart_and_waiting_messages_of_a_second_sender() {
    let mut harness = Harness::new();
    let [process, _] = harness.spawn_pair([0, 0], 256 << 10);
    harness.send_command(process, "fanout 4 self relay 1000000000");
    harness.run_until(SECOND, |harness| harness.get_head_slot(process) > 100);
    harness.restart_all_units();
    harness.recorded.clear();
    for _ in 0..40 {
        harness.send_command(process, "echo");
        harness.run_with_metering(100 * MILLISECOND);
    }
    assert_eq!(harness.list_throttled_owners(), ["flooder"]);
    harness.send_commands(process, "echo", 10);
    assert!(is_rate_throttled(&mut harness, process));
    harness.restart_all_units();
    assert!(is_rate_throttled(&mut harness, process));
}
