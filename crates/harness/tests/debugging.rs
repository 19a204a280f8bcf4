//! Traces and races in scenarios.

use std::collections::BTreeMap;

use veract_harness::{Harness, Race, RunOptions, Scenario, ScenarioReport, derive_public_key};
use veract_protocol::{Bytes, SECOND};

/// `a` asks `b` for a message that cancels the trap of its timer.
const REQUEST: &str = "send='a', data='timer 5000000 trap timed out; send ${b} send ${a} timer 9000000 echo answered'";

fn run_scenario(steps: &str, options: &RunOptions) -> ScenarioReport {
    let file = format!(
        "modules = {{}}\nsteps = [{{spawn='a', module='m'}}, {{spawn='b', module='m'}}, {steps}]"
    );
    let modules = BTreeMap::from([("m".to_owned(), Bytes::from(veract_examples::STRESS.bytes))]);
    Scenario::parse(file.as_bytes()).unwrap().run(&modules, options).unwrap()
}

#[test]
fn held_messages_wait_while_timers_fire() {
    let steps = format!(
        "{{{REQUEST}, hold=true}}, {{advance_ms=5000, hold=true, expect_trap='timed out'}},
        {{advance_ms=0}}, {{advance_ms=9000, expect_output='answered'}}"
    );
    let report = run_scenario(&steps, &RunOptions::default());
    assert_eq!(report.get_failure(), None);
    let delivery_counts: Vec<_> = report.steps.iter().map(|step| step.delivery_count).collect();
    assert_eq!(delivery_counts, [0, 0, 0, 1, 2, 1]);
}

#[test]
fn race_finds_a_timer_that_overtakes_a_reply_and_its_seed_reproduces_it() {
    let steps = format!("{{{REQUEST}}}");
    let run_race = |seed, race_count, max_delay_us| {
        let first_race = Race { seed, max_delay_us };
        run_scenario(&steps, &RunOptions { first_race, race_count, ..RunOptions::default() })
    };
    assert_eq!(run_race(0, 0, 60 * SECOND).get_failure(), None);
    let unreachable = run_race(0, 50, 4 * SECOND);
    assert_eq!((unreachable.get_failure(), unreachable.race), (None, None));

    let found = run_race(0, 50, 60 * SECOND);
    assert!(found.get_failure().unwrap().contains("timed out"));
    let failed_call = &found.steps[2].trace.calls[0];
    assert_eq!(failed_call.handler, "timer");
    let repeated = run_race(found.race.unwrap().seed, 1, 60 * SECOND);
    assert_eq!(repeated.steps[2].trace, found.steps[2].trace);
}

#[test]
fn fuel_by_function_is_kept_for_a_failed_step_or_on_request() {
    let steps = "{send='a', data='echo x'}, {send='a', data='trap y'}";
    let list_profiled = |is_profiled| {
        let report = run_scenario(steps, &RunOptions { is_profiled, ..RunOptions::default() });
        Vec::from_iter(report.steps.iter().map(|step| !step.trace.functions.is_empty()))
    };
    assert_eq!(list_profiled(false), [false, false, false, true]);
    assert_eq!(list_profiled(true), [true; 4]);
}

#[test]
fn deferral_is_no_trap() {
    let timers = "start-timers 1 0;".repeat(1_100);
    let steps = format!("{{send='a', data='{timers} send self echo bid'}}");
    assert_eq!(run_scenario(&steps, &RunOptions::default()).get_failure(), None);
}

#[test]
fn early_message_is_a_trap_even_if_its_step_spawns_the_target() {
    let spawn = "spawn ${module:m} inherit";
    let run_command = |command: &str| {
        run_scenario(&format!("{{send='a', data='{command}'}}"), &RunOptions::default())
    };
    let child = run_command(&format!("send self; {spawn}")).steps[2].output.trim().to_owned();
    for command in [format!("send {child}; {spawn}"), format!("send {child}")] {
        assert!(run_command(&command).get_failure().unwrap().contains("NotSpawned"));
    }
}

#[test]
fn periodic_timer_fires_once_in_each_period_of_a_step() {
    let (mut harness, key) = (Harness::new().unwrap(), derive_public_key("owner"));
    let module = harness.load_module(veract_examples::STRESS.bytes).unwrap();
    let process = harness.spawn_process(key, module, "").unwrap().process;
    harness.send_message(key, process, "timer 1000 ".repeat(10) + "echo").unwrap();
    let counts =
        [1_500, 500, 7_999, 1].map(|duration| harness.advance_time(duration).unwrap().len());
    assert_eq!(counts, [1, 1, 7, 1]);
}

#[test]
fn timers_one_microsecond_apart_do_not_extend_a_step() {
    let (mut harness, key) = (Harness::new().unwrap(), derive_public_key("owner"));
    let module = harness.load_module(veract_examples::STRESS.bytes).unwrap();
    let process = harness.spawn_process(key, module, "").unwrap().process;
    harness.send_message(key, process, "start-timers 3000 1000 ignore").unwrap();
    // Each step ends 1 µs after its last timer, which is the wake time of the next.
    let counts = [1_000, 999, 0].map(|duration| harness.advance_time(duration).unwrap().len());
    assert_eq!((counts, harness.time() - Harness::START_TIME), ([1, 1_000, 1], 2_002));
}

#[test]
fn chain_of_timers_for_the_current_time_runs_within_its_step() {
    let (mut harness, key) = (Harness::new().unwrap(), derive_public_key("owner"));
    let module = harness.load_module(veract_examples::STRESS.bytes).unwrap();
    let process = harness.spawn_process(key, module, "").unwrap().process;
    for (step_count, expected_count) in [(20, 20), (600, 500)] {
        harness.send_message(key, process, "timer 0 ".repeat(step_count) + "echo").unwrap();
        assert_eq!(harness.deliver_all().unwrap().len(), expected_count);
    }
}

#[test]
fn shuffled_message_follows_the_earlier_spawns_of_its_source() {
    let (mut harness, key) = (Harness::new().unwrap(), derive_public_key("owner"));
    let module = harness.load_module(veract_examples::STRESS.bytes).unwrap();
    let [parent, peer] = [(); 2].map(|()| harness.spawn_process(key, module, "").unwrap().process);
    for seed in 0..20 {
        harness.shuffle_deliveries(seed);
        harness.send_message(key, parent, format!("spawn {module} 5; send {peer}")).unwrap();
        assert!(harness.deliver_all().unwrap()[0].message.spawn().is_some());
    }
}
