use veract_compute::ComputeOptions;
use veract_examples::STRESS;
use veract_packets::{Packet, Request};
use veract_protocol::{
    policy::{Meter, OwnerLimits, PolicyAction, Runaway, Scope, Usage},
    testing::derive_key,
    *,
};

use crate::harness::Harness;

fn get_owner() -> PublicKey {
    derive_key("owner").public_key()
}

impl Harness {
    fn count_slots(&self) -> usize {
        self.backend.logs.values().map(Vec::len).sum()
    }

    /// Returns the slots that are added in `duration`.
    fn count_new_slots(&mut self, duration: u64) -> usize {
        let initial_count = self.count_slots();
        self.run_for(duration);
        self.count_slots() - initial_count
    }

    fn set_limits(&mut self, limits: OwnerLimits) {
        self.change_policy("administrator", PolicyAction::SetLimits(get_owner(), limits));
    }

    /// Plays the control lane's leader: waits for a reading of `minimum` or more, and records it.
    fn record_usage(&mut self, minimum: u64) -> Usage {
        let find_reading = |harness: &Self| {
            harness.recorded.iter().find_map(|(_, packet)| match packet {
                Packet::ReportUsage(readings) => {
                    readings.iter().find(|reading| reading.value >= minimum).copied()
                }
                _ => None,
            })
        };
        self.run_until(20 * SECOND, |harness| find_reading(harness).is_some());
        let reading = find_reading(self).unwrap();
        let usage = match reading.meter {
            Meter::SentBytes(runaway) => Usage::Runaway(runaway),
            Meter::Processes => Usage::Processes { process_count: reading.value, shard_count: 1 },
            Meter::TimerExcess { .. } => panic!("{reading:?} is only for compute units"),
        };
        self.change_registry(RegistryChange::Usage(reading.owner, usage));
        usage
    }

    /// Spawns `count` processes of `owner` in shard 0, with `command` as their init payload.
    pub fn spawn_processes(&mut self, owner: &str, count: usize, command: &str) -> Vec<ProcessId> {
        let (key, network) = (derive_key(owner), &mut self.backend.network);
        let sign_spawn =
            |_| network.sign_spawn(&key, ShardId(0), STRESS.hash(), command.as_bytes());
        let messages: Vec<_> = (0..count).map(sign_spawn).map(Message::from).collect();
        let processes = messages.iter().map(Message::target).collect();
        messages.chunks(1_000).for_each(|chunk| self.backend.schedule_messages(chunk.to_vec()));
        self.run_for(3 * SECOND);
        processes
    }
}

#[test]
fn pause_holds_outboxes_and_timers_across_a_restart_and_loses_nothing() {
    for is_owner_scope in [false, true] {
        let mut harness = Harness::new();
        let [busy, sleeper] = [0, 1].map(|shard| harness.spawn_process("owner", shard));
        let neighbour = harness.spawn_process("neighbour", 0);
        let scopes = match is_owner_scope {
            true => vec![Scope::Owner(get_owner())],
            false => vec![Scope::Process(busy), Scope::Process(sleeper)],
        };
        harness.send_command(sleeper, "timer 1000000 relay 1");
        harness.drop_deliveries(true);
        harness.send_commands(busy, "multiply 6; spin 500000", 4);
        harness.run_for(100 * MILLISECOND);
        scopes.iter().for_each(|scope| harness.change_policy("owner", PolicyAction::Pause(*scope)));
        harness.drop_deliveries(false);
        assert_eq!(harness.count_new_slots(3 * SECOND), 0);
        assert_eq!(harness.get_peak_gauge("compute_unconfirmed_bytes"), 0);

        harness.send_command(neighbour, &format!("send {busy} send {neighbour} echo"));
        assert_eq!(harness.count_new_slots(2 * SECOND), 1, "a paused process still receives");
        harness.check_state_root(harness.list_members(busy)[0], busy, 6);
        harness.restart_all_units();
        assert_eq!(harness.count_new_slots(3 * SECOND), 0);
        assert!(harness.is_ready());

        scopes
            .iter()
            .for_each(|scope| harness.change_policy("owner", PolicyAction::Resume(*scope)));
        harness.run_for(2 * SECOND);
        let slots = [busy, sleeper, neighbour].map(|process| harness.get_head_slot(process));
        assert_eq!(slots, [2 + 4 * 127, 4, 3]);
        harness.check_exactly_once();
    }
}

#[test]
fn resume_fires_the_timer_that_a_pause_held() {
    let mut harness = Harness::new();
    let process = harness.spawn_process("owner", 0);
    harness.send_command(process, "timer 500000 echo");
    harness.run_for(100 * MILLISECOND);
    harness.change_policy("administrator", PolicyAction::Pause(Scope::Process(process)));
    assert_eq!(harness.count_new_slots(SECOND), 0);
    harness.change_policy("administrator", PolicyAction::Resume(Scope::Process(process)));
    assert_eq!(harness.count_new_slots(100 * MILLISECOND), 1);
}

#[test]
fn runaway_is_reported_and_throttled_without_loss_or_harm_to_other_cascades() {
    let mut harness = Harness::new();
    let [runaway, sibling] = [0, 0].map(|shard| harness.spawn_process("owner", shard));
    harness.set_limits(OwnerLimits { max_cascade_bytes: Some(256 << 10), ..Default::default() });
    harness.send_command(runaway, &format!("relay 1200{}", format!(" {runaway}").repeat(20)));
    assert!(matches!(harness.record_usage(256 << 10), Usage::Runaway(Runaway::Cascade(_))));
    harness.run_for(2 * SECOND);
    // One of four shards gets 64 KiB/s, and a message counts 1,245 bytes.
    assert!((100..=110).contains(&harness.count_new_slots(2 * SECOND)));
    harness.send_command(sibling, "relay 10");
    harness.run_until(11 * MILLISECOND, |harness| harness.get_head_slot(sibling) == 12);
    harness.restart_all_units();
    harness.run_for(2 * SECOND);
    assert!((100..=110).contains(&harness.count_new_slots(2 * SECOND)));
    harness.change_policy("owner", PolicyAction::Unthrottle(get_owner()));
    harness.run_until(5 * SECOND, |harness| harness.get_head_slot(runaway) == 1_202);
    harness.check_exactly_once();
}

#[test]
fn timers_of_an_owner_are_one_runaway_although_each_starts_a_cascade() {
    let mut harness = Harness::new();
    harness.set_limits(OwnerLimits { max_cascade_bytes: Some(256 << 10), ..Default::default() });
    let process = harness.spawn_process("owner", 0);
    harness.send_command(process, &"timer 1 ".repeat(4_000));
    assert_eq!(harness.record_usage(256 << 10), Usage::Runaway(Runaway::Timers));
    harness.run_for(2 * SECOND);
    assert!((450..=520).contains(&harness.count_new_slots(2 * SECOND)));
}

#[test]
fn byte_limit_paces_an_owner() {
    let mut harness = Harness::new();
    let [source, target] = [0, 1].map(|shard| harness.spawn_process("owner", shard));
    harness.set_limits(OwnerLimits { bytes_per_second: Some(100_000), ..Default::default() });
    harness.send_commands(source, &format!("send-bytes 99744 {target}"), 12);
    assert!((5..=8).contains(&harness.count_new_slots(5 * SECOND)));
    harness.set_limits(OwnerLimits::default());
    harness.run_until(100 * MILLISECOND, |harness| harness.get_head_slot(target) == 13);
}

#[test]
fn process_limit_holds_only_the_slots_that_spawn() {
    let mut harness = Harness::new();
    let [parent, sibling] = [0, 0].map(|shard| harness.spawn_process("owner", shard));
    harness.set_limits(OwnerLimits { max_processes: Some(2), ..Default::default() });
    harness.record_usage(2);
    harness.send_command(parent, &format!("send {sibling} relay 2"));
    harness.send_command(parent, &format!("spawn {} inherit", STRESS.hash()));
    assert_eq!(harness.count_new_slots(SECOND), 3);
    harness.set_limits(OwnerLimits::default());
    assert_eq!(harness.count_new_slots(SECOND), 1);
    harness.check_exactly_once();
}

#[test]
fn revocation_holds_the_slots_that_add_code_or_processes_until_a_new_admission() {
    let mut harness = Harness::new();
    let [sibling, parent, upgrader, delegator] =
        [0; 4].map(|shard| harness.spawn_process("owner", shard));
    for action in [PolicyAction::SetClosed(true), PolicyAction::SetAdmitted(get_owner(), false)] {
        harness.change_policy("administrator", action);
    }
    let (module, key) = (STRESS.hash(), derive_key("unlisted").public_key());
    harness.send_command(parent, &format!("send {sibling} relay 2"));
    harness.send_command(parent, &format!("spawn {module} inherit"));
    harness.send_command(upgrader, &format!("upgrade {sibling} {module}"));
    harness.send_command(delegator, &format!("set-controller {sibling} {key}"));
    assert_eq!(harness.count_new_slots(SECOND), 3);
    harness.restart_all_units();
    assert_eq!(harness.count_new_slots(2 * SECOND), 0);
    harness.change_policy("administrator", PolicyAction::SetAdmitted(get_owner(), true));
    assert_eq!(harness.count_new_slots(SECOND), 3);
    harness.check_exactly_once();
}

#[test]
fn load_does_not_wait_behind_those_of_another_owner() {
    // Cheap replays end with their prefetch, so only slow ones are still pending afterwards.
    load_beside_another_owner("");
    assert!(load_beside_another_owner("spin 100000") > 1_000);
}

/// Checks that a process loads at once behind 3,000 of another owner, which were spawned with `command`.
/// Returns the number of loads that are then pending.
fn load_beside_another_owner(command: &str) -> u64 {
    let mut harness = Harness::new();
    let children = harness.spawn_processes("owner", 3_000, command);
    let victim = harness.spawn_processes("victim", 1, "")[0];
    harness.restart_all_units();
    harness.run_for(SECOND);
    // Storage never answers for the children, so their loads keep every slot that they get.
    harness.is_lost = Box::new(move |_, _, packet| match packet {
        Packet::Request { request, .. } => match &**request {
            Request::ReadLog { process, .. } => *process != victim,
            Request::ReadEntries(ranges) => ranges.len() == 1 && ranges[0].process != victim,
            _ => false,
        },
        _ => false,
    });
    let key = derive_key("client");
    for chunk in children.chunks(1_000) {
        let sign_message =
            |child: &ProcessId| harness.backend.network.sign_message(&key, *child, b"").into();
        let messages = chunk.iter().map(sign_message).collect();
        harness.backend.schedule_messages(messages);
    }
    harness.run_for(5 * MILLISECOND);
    harness.send_command(victim, "relay 1");
    harness.run_until(20 * MILLISECOND, |harness| harness.get_head_slot(victim) == 3);
    harness.get_peak_gauge("compute_pending_loads")
}

#[test]
fn growth_of_one_owner_does_not_evict_the_states_of_another() {
    let options = ComputeOptions { memory_budget_bytes: 8 << 20, ..ComputeOptions::default() };
    let mut harness = Harness::with_settings(20_000, options);
    let victim = harness.spawn_processes("victim", 1, "grow 64")[0];
    harness.spawn_processes("owner", 40, "grow 256");
    assert!(harness.get_counter("compute_evictions") > 40);
    let load_count = harness.get_counter("compute_process_loads");
    harness.send_command(victim, "relay 1");
    harness.run_until(SECOND, |harness| harness.get_head_slot(victim) == 3);
    assert_eq!(harness.get_counter("compute_process_loads"), load_count);
}

#[test]
fn large_cascade_yields_only_while_other_owners_are_busy() {
    let mut harness = Harness::new();
    let [bulk, neighbour] = ["owner", "neighbour"].map(|owner| harness.spawn_process(owner, 0));
    harness.send_command(neighbour, "relay 4000");
    harness.run_for(SECOND);
    let route = format!(" {bulk}").repeat(1_300);
    harness.send_command(bulk, &format!("relay 300{route}"));
    harness.run_for(SECOND);
    // A message counts 64 kB.
    let first_slot = harness.get_head_slot(bulk);
    harness.run_for(SECOND);
    assert!((14..=19).contains(&(harness.get_head_slot(bulk) - first_slot)));
    harness.run_until(5 * SECOND, |harness| harness.get_head_slot(bulk) == 302);
    harness.check_exactly_once();
}
