//! The stress example, and through it every call of the guest SDK.

use veract_examples::STRESS;
use veract_harness::{Execution, Harness, derive_public_key};
use veract_protocol::{Outcome, ProcessId, ShardId, Status};

use crate::support::{assert_aborted, create_harness};

fn spawn_pair() -> (Harness, [ProcessId; 2]) {
    let mut harness = create_harness(&[&STRESS]);
    let processes = [(); 2].map(|()| {
        harness.spawn_process(derive_public_key("owner"), STRESS.hash(), "").unwrap().process
    });
    (harness, processes)
}

fn run_commands(
    harness: &mut Harness,
    process: ProcessId,
    commands: &str,
) -> (Outcome, Vec<Execution>) {
    let result =
        harness.send_message(derive_public_key("owner"), process, commands.to_owned()).unwrap();
    (result.outcome, harness.deliver_all().unwrap())
}

#[test]
fn commands_send_the_documented_number_of_messages() {
    let (mut harness, [first, second]) = spawn_pair();
    let cases = [
        (format!("fanout 1000 {second} echo x"), [0, 1_000]),
        (format!("relay 1001 {second} {first}"), [500, 501]),
        (format!("multiply 3 {second}"), [4, 2 + 8]),
        (format!("send-bytes 1048576 {second}; send self spin 10"), [1, 1]),
        ("multiply 3; relay 5".to_owned(), [14 + 5, 0]),
    ];
    for (commands, expected_counts) in cases {
        let (_, executions) = run_commands(&mut harness, first, &commands);
        assert!(
            executions.iter().all(|execution| execution.result.outcome.status == Status::Success)
        );
        let count_at = |process| {
            executions.iter().filter(|execution| execution.result.process == process).count()
        };
        assert_eq!([first, second].map(count_at), expected_counts, "{commands}");
    }
}

#[test]
fn panic_reports_its_text_and_rolls_back() {
    let (mut harness, [process, _]) = spawn_pair();
    run_commands(&mut harness, process, "grow 2048");
    let status = harness.query_process(process, "").unwrap().output;
    assert!(String::from_utf8_lossy(&status).contains(r#""state_kib":2048"#));
    let (outcome, executions) =
        run_commands(&mut harness, process, "grow 100; dirty 9; send self; timer 0; trap no stock");
    assert_aborted(&outcome, "panicked at stress/src/lib.rs");
    assert_aborted(&outcome, "no stock");
    assert!(executions.is_empty());
    assert_ne!(run_commands(&mut harness, process, "recurse 100000000").0.status, Status::Success);
    assert_eq!(harness.query_process(process, "").unwrap().output, status);
}

#[test]
fn timer_fires_once_unless_cleared() {
    let (mut harness, [first, second]) = spawn_pair();
    run_commands(&mut harness, first, "timer 500 echo fired");
    run_commands(&mut harness, second, "timer 500 echo cleared; clear-timer");
    assert!(harness.advance_time(499).unwrap().is_empty());
    let outputs: Vec<_> = harness
        .advance_time(10_000)
        .unwrap()
        .into_iter()
        .map(|execution| execution.result.outcome.output)
        .collect();
    assert_eq!(outputs, ["fired"]);
}

#[test]
fn spawn_returns_the_id_of_a_child_in_the_chosen_shard() {
    let (mut harness, [_, parent]) = spawn_pair();
    for (argument, expected_shard) in [("inherit", parent.shard()), ("7", ShardId(7))] {
        let (outcome, executions) = run_commands(
            &mut harness,
            parent,
            &format!("spawn {} {argument} echo started", STRESS.hash()),
        );
        let child = &executions[0].result;
        assert_eq!(
            (outcome.output, child.process.shard()),
            (child.process.to_string().into(), expected_shard)
        );
        assert_eq!(child.outcome.output, "started");
    }
}

#[test]
fn process_upgrades_hands_on_and_retires_the_children_that_it_controls() {
    let (mut harness, key) = (create_harness(&[&STRESS]), derive_public_key("owner"));
    let (module, parent) =
        (STRESS.hash(), harness.spawn_process(key, STRESS.hash(), "").unwrap().process);
    // Returns the output of the last message of the cascade.
    let mut run_commands = |commands: String| {
        let result = harness.send_message(key, parent, commands).unwrap();
        let reply =
            harness.deliver_all().unwrap().pop().filter(|last| last.result.process == parent);
        String::from_utf8(reply.map_or(result, |reply| reply.result).outcome.output.to_vec())
            .unwrap()
    };
    let [first, second, third] =
        [(); 3].map(|()| run_commands(format!("spawn-controlled {module} grow 3")));
    for (command, expected) in [
        (format!("upgrade {first} {module} echo migrated"), "None migrated"),
        (
            format!("upgrade {first} {module} unknown"),
            "Some(Aborted) migration: unknown command unknown",
        ),
        (format!("set-controller {first} {key}"), "None "),
        (format!("retire {first}"), "Some(Unauthorized) the sender is not the controller"),
        (format!("set-controller {second} none"), "None "),
        (format!("retire {second}"), "Some(Unauthorized) the process is immutable"),
        (format!("set-controller {third} {parent}"), "None "),
        (format!("retire {third}"), "None "),
        (format!("send {third} echo"), "Some(Retired) "),
    ] {
        assert_eq!(run_commands(format!("{command}; request-reply")), expected, "{command}");
    }
}

#[test]
fn hundred_thousand_timers_fire_once_each_and_in_order() {
    let (mut harness, key) = (create_harness(&[&STRESS]), derive_public_key("owner"));
    harness.spawn_process(key, STRESS.hash(), "start-timers 100000 1000").unwrap();
    // The first half is overdue and fires in batches, and the second half fires one by one.
    harness.skip_time(51_000);
    let executions = harness.advance_time(1_000_000).unwrap();
    let timers = executions.iter().flat_map(|execution| &execution.result.timers);
    assert!(
        timers
            .map(|timer| timer.outcome.output.clone())
            .eq((0..100_000).map(|index| index.to_string()))
    );
}
