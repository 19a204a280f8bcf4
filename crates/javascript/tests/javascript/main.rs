#[macro_use]
#[path = "../../../cli/tests/known_issues/expect_failure.rs"]
mod expect_failure;

mod awaits;
mod building;
mod code_sharing;
mod collector;
mod first_engine;
mod known_issues;
mod large_states;
mod market;
mod new_versions;
mod outside_state;
mod payloads;
mod random_programs;
mod refactorings;
mod scenarios;
mod support;
