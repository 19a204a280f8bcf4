//! Runs the scenarios of `sdk/javascript-guest/tests`.

use veract_harness::Scenario;

use crate::support::{build_file, get_sdk_directory};

fn run_scenario(name: &str) {
    let directory = get_sdk_directory().join("tests");
    let scenario = Scenario::parse(&std::fs::read(directory.join(name)).unwrap()).unwrap();
    let modules = scenario
        .modules
        .iter()
        .map(|(name, path)| (name.clone(), build_file(&format!("tests/{path}")).into()));
    let steps = scenario.run_steps(&modules.collect()).unwrap();
    let last = steps.last().unwrap();
    assert_eq!(last.failure, None, "step {}: {}", steps.len(), last.description);
}

#[test]
fn scripts_are_deterministic_and_errors_roll_back() {
    run_scenario("language.toml");
}

#[test]
fn messages_requests_timers_and_spawns_work() {
    run_scenario("messages.toml");
}

#[test]
fn upgrade_keeps_every_value_exactly() {
    run_scenario("upgrades.toml");
}

#[test]
fn upgrade_that_would_lose_a_value_or_an_await_fails() {
    run_scenario("refused-upgrades.toml");
}

#[test]
fn failure_that_arrives_before_its_await_is_kept() {
    run_scenario("unordered-replies.toml");
}

#[test]
fn failure_of_an_async_function_that_arrives_before_its_await_is_kept() {
    run_scenario("unordered-async-calls.toml");
}

#[test]
fn value_that_would_be_altered_is_refused() {
    run_scenario("invalid-values.toml");
}
