//! Expected failures, for known issues of the README.

#[macro_use]
#[path = "../../cli/tests/known_issues/expect_failure.rs"]
mod expect_failure;

use veract_harness::{Harness, derive_public_key};
use veract_protocol::{Action, Controller, Spawn};

#[test]
fn upgrade_of_a_module_of_an_earlier_sdk_keeps_a_skipped_field_or_fails() {
    let (mut harness, owner) = (Harness::new().unwrap(), derive_public_key("owner"));
    let module = harness.load_module(include_bytes!("fixtures/skipped-field.wasm")).unwrap();
    let spawn = Spawn { controller: Some(Controller::Key(owner)), ..Spawn::new(module, owner) };
    let process = harness.spawn_with_parameters(spawn, "").unwrap().process;
    assert_eq!(*harness.send_message(owner, process, "").unwrap().outcome.output, [1, 1]);
    harness.send_action(owner, process, Action::Upgrade(module), "").unwrap();
    let counts = harness.send_message(owner, process, "").unwrap().outcome.output;
    assert_eq!(counts[0], 2);
    expect_failure!(assert_eq!(counts[1], 2));
}

#[test]
fn upgrade_to_a_module_of_an_earlier_sdk_keeps_every_map_entry_or_fails() {
    let (mut harness, owner) = (Harness::new().unwrap(), derive_public_key("owner"));
    let module = harness.load_module(include_bytes!("fixtures/merged-keys.wasm")).unwrap();
    let spawn = Spawn { controller: Some(Controller::Key(owner)), ..Spawn::new(module, owner) };
    let process = harness.spawn_with_parameters(spawn, "").unwrap().process;
    assert_eq!(*harness.send_message(owner, process, vec![100, 7]).unwrap().outcome.output, [107]);
    harness.send_action(owner, process, Action::Upgrade(module), "").unwrap();
    let total_balance = harness.send_message(owner, process, "").unwrap().outcome.output[0];
    expect_failure!(assert_eq!(total_balance, 107));
}
