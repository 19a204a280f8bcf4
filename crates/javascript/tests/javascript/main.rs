#[macro_use]
#[path = "../../../cli/tests/known_issues/expect_failure.rs"]
mod expect_failure;

mod building;
mod code_sharing;
mod large_states;
mod market;
mod outside_state;
mod payloads;
mod scenarios;
mod support;
