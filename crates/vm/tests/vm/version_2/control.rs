//! Upgrades, changes of controller and retirement.

mod admission;

use veract_protocol::{
    Action, Body, Controller, Entry, Hash, HashedEntry, ReplyRequest, Status, Upgrade,
};

use super::script::{EXPORT_ONLY, MIGRATE_ONLY, Operation::*, SCRATCH, Script};
use super::{PEER, assert_outcome, create_process, load_module, spawn_controlled};

/// Exports the 8 bytes at `SCRATCH`.
fn build_export() -> Script {
    Script::default()
        .add_call(WriteState, &[SCRATCH, 4])
        .repeat_call(2, 4)
        .restrict_kinds(EXPORT_ONLY)
}

/// Moves them to address 4.
fn build_migration() -> Script {
    build_export().add_call(ReadState, &[0, 4, 8]).restrict_kinds(MIGRATE_ONLY)
}

#[test]
fn upgrade_keeps_state_channels_and_timers_or_changes_nothing() {
    let mut process = spawn_controlled();
    let send = Script::with_data(PEER.0).add_call(Send, &[Script::DATA]);
    process.run_calls(&send);
    process.run_calls(&send.defer_until(2_000, SCRATCH));
    let (previous_module, timer) = (process.spawn.module, process.process.timer());
    let memory = process.run_calls(&Script::default().add_call(Output, &[0, 12])).outcome.output;
    let start_and_abort = |script: Script, mask| {
        script.add_call(StartTimer, &[0, 0, 0, 4, 1]).add_call(Abort, &[0, 1]).restrict_kinds(mask)
    };
    for (module_index, script, status, text) in [
        (
            1,
            Script::default(),
            Status::NotUpgradable,
            "export: the module does not export its state",
        ),
        (1, build_export(), Status::NotUpgradable, "migration: the module does not import a state"),
        (1, start_and_abort(build_migration(), EXPORT_ONLY), Status::Aborted, "export: \x01"),
        (1, start_and_abort(build_migration(), MIGRATE_ONLY), Status::Aborted, "migration: \x01"),
        (
            1,
            build_export().add_call(ReadState, &[1, 4, 8]).restrict_kinds(MIGRATE_ONLY),
            Status::LimitExceeded,
            "migration: read beyond the exported state",
        ),
        (
            1,
            build_export().add_call(WriteState, &[0, 65_536]).repeat_call(4, 0),
            Status::LimitExceeded,
            "export: exported state too large",
        ),
        (2, build_migration(), Status::LimitExceeded, "initial memory too large"),
    ] {
        assert_outcome(
            &process.send_action(Action::Upgrade(load_module(module_index)), &script).outcome,
            status,
            text,
        );
        assert_eq!(
            (process.process.module(), process.process.timer()),
            (Some(previous_module), timer)
        );
        assert_eq!(
            process.run_calls(&Script::default().add_call(Output, &[0, 12])).outcome.output,
            memory
        );
    }
    let missing =
        process.build_entry(process.build_message(Body::new(Action::Upgrade(Hash::ZERO), "")));
    let missing = HashedEntry::new(Entry {
        flags: veract_protocol::EntryFlags::MODULE_MISSING,
        ..missing.into_entry()
    });
    assert_eq!(process.apply_entry(missing).result.outcome.status, Status::ModuleMissing);

    // It needs more than the fuel of one message.
    let script = build_migration()
        .add_call(ReadStateSize, &[12])
        .repeat_call(100_000, 0)
        .restrict_kinds(MIGRATE_ONLY)
        .add_call(Output, &[0, 16]);
    let module = load_module(1);
    let result = process.send_action(Action::Upgrade(module), &script);
    assert_outcome(
        &result.outcome,
        Status::Success,
        veract_protocol::encode(&(1_u32, 2_000_u64, 8_u32)),
    );
    assert_eq!(
        process.process.upgrades(),
        [Upgrade { slot: result.slot, previous_module, module }]
    );
    assert_eq!((process.process.memory_bytes(), process.process.timer()), (2 << 16, timer));
    process.timestamp = 2_000;
    assert_eq!(process.send_payload("").deliveries[0].1.sequence, 2);
    process.check_golden_log_v2("upgrade", result.slot);
}

#[test]
fn only_the_current_controller_controls_a_process() {
    let mut process = spawn_controlled();
    assert!(!process.process.id().is_immutable());
    // The module of a refused upgrade is never loaded.
    let actions = [Action::Upgrade(Hash::ZERO), Action::SetController(None), Action::Retire];
    for action in actions.clone() {
        let outcome = process.deliver_body(Body::new(action, "")).result.outcome;
        assert_outcome(&outcome, Status::Unauthorized, "the sender is not the controller");
    }
    process.send_action(Action::SetController(Some(Controller::Process(PEER))), &Script::default());
    assert_eq!(
        process.send_action(Action::Retire, &Script::default()).outcome.status,
        Status::Unauthorized
    );
    for action in [Action::Upgrade(load_module(1)), Action::SetController(None)] {
        let outcome =
            process.deliver_body(Body::new(action, build_migration().encode())).result.outcome;
        assert_eq!(outcome.status, Status::Success);
    }
    for action in actions {
        let outcome = process.deliver_body(Body::new(action, "")).result.outcome;
        assert_outcome(&outcome, Status::Unauthorized, "the process is immutable");
    }
    process.check_golden_log_v2("controllers", 5);
}

#[test]
fn process_without_a_controller_is_immutable() {
    let mut process = create_process(0, None);
    assert!(process.process.id().is_immutable());
    process.send_spawn(&[]);
    let outcome = process.send_action(Action::Upgrade(load_module(1)), &build_migration()).outcome;
    assert_outcome(&outcome, Status::Unauthorized, "the process is immutable");
}

#[test]
fn retired_process_has_no_memory_or_timers_and_still_replies() {
    let mut process = spawn_controlled();
    process.run_calls(&Script::default().defer_until(2_000, SCRATCH).repeat_call(100, 1));
    assert_eq!(
        process.send_action(Action::Retire, &Script::default()).outcome.status,
        Status::Success
    );
    let state = &process.process;
    assert_eq!(
        (state.memory_bytes(), state.timer(), state.module(), state.export_objects(None).count()),
        (0, None, None, 1)
    );
    assert_eq!(process.run_query(b"").status, Status::Retired);
    assert_eq!(process.send_spawn(&[]).result.outcome.status, Status::Retired);
    let mut request = Body::from_payload("");
    request.set_reply_request(ReplyRequest { is_failure_only: true, attachment: "".into() });
    let reply = process.deliver_body(request).deliveries.remove(0).1.body;
    assert_eq!(*reply.action(), Action::Reply { status: Status::Retired, attachment: "".into() });
    process.check_golden_log_v2("retirement", 3);
}
