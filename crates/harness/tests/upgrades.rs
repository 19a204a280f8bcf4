//! Upgrades from and to modules of an earlier SDK, which can lose values.

use veract_examples::COUNTER;
use veract_harness::{Harness, derive_public_key};
use veract_protocol::{Action, Controller, Hash, Outcome, ProcessId, Spawn, Status};

fn spawn_controlled(module: &[u8]) -> (Harness, ProcessId, Hash) {
    let (mut harness, owner) = (Harness::new().unwrap(), derive_public_key("owner"));
    let module = harness.load_module(module).unwrap();
    let spawn = Spawn { controller: Some(Controller::Key(owner)), ..Spawn::new(module, owner) };
    let process = harness.spawn_with_parameters(spawn, "").unwrap().process;
    (harness, process, module)
}

fn send_action(
    harness: &mut Harness,
    process: ProcessId,
    action: Action,
    payload: &[u8],
) -> Outcome {
    harness
        .send_action(derive_public_key("owner"), process, action, payload.to_vec())
        .unwrap()
        .outcome
}

#[test]
fn upgrade_to_a_module_of_an_earlier_sdk_fails_and_keeps_every_value() {
    for (module, payload, expected) in [
        (&include_bytes!("fixtures/skipped-field.wasm")[..], &[][..], &[2, 2][..]),
        (include_bytes!("fixtures/merged-keys.wasm"), &[100, 7], &[107]),
    ] {
        let (mut harness, process, module) = spawn_controlled(module);
        send_action(&mut harness, process, Action::Message, payload);
        let outcome = send_action(&mut harness, process, Action::Upgrade(module), b"");
        assert_eq!(send_action(&mut harness, process, Action::Message, b"").output, expected);
        assert_eq!(outcome.status, Status::NotUpgradable);
    }
}

#[test]
fn migration_that_accepts_an_unmarked_export_gets_its_state() {
    let mut unmarked = COUNTER.bytes.to_vec();
    let index = unmarked.windows(15).position(|bytes| bytes == b"veract_lossless").unwrap();
    unmarked[index] = b'_';
    let (mut harness, process, _) = spawn_controlled(&unmarked);
    send_action(&mut harness, process, Action::Message, b"");
    let upgrade = Action::Upgrade(harness.load_module(COUNTER.bytes).unwrap());
    assert_eq!(send_action(&mut harness, process, upgrade, b"").status, Status::Success);
    assert_eq!(send_action(&mut harness, process, Action::Message, b"").output, "2");
}
