//! `veract debug`, and the traces and races of `veract test`.

use serde_json::json;

use crate::Fixture;

/// Logs its payload, and then runs out of memory if that has three bytes.
const GUEST: &str = r#"(module
    (import "veract" "read_payload" (func $read_payload (param i32)))
    (memory (export "memory") 1 2)
    (func $veract_log (param i32 i32))
    (func $allocate (drop (memory.grow (i32.const 5))) unreachable)
    (func $handle (export "veract_handle") (param i32 i32)
      (call $read_payload (i32.const 0))
      (call $veract_log (i32.const 0) (local.get 1))
      (if (i32.eq (local.get 1) (i32.const 3)) (then (call $allocate)))))"#;

#[test]
fn slot_is_replayed_with_its_log_backtrace_and_fuel() {
    let fixture = Fixture::start_with_checkpoint_slots(Some(2));
    fixture.write_file("guest.wasm", &wat::parse_str(GUEST).unwrap());
    let spawned = fixture.run_json(&["spawn", "guest.wasm", "--data", "init", "--wait"]);
    let process = spawned["process"].as_str().unwrap();
    let sent = ["second", "third", "\x1b[J", "last"]
        .map(|data| fixture.run_json(&["send", process, "--data", data]));

    for (arguments, slot, handler, line) in [
        (&[process][..], 5, "message", "last"),
        (&[process, "--slot", "1"], 1, "init", "init"),
        (&["--message", sent[1]["message_id"].as_str().unwrap()], 3, "message", "third"),
        (&[process, "--slot", "2", "--query", "--data", "question"], 2, "query", "question"),
    ] {
        let report = fixture.run_json(&[&["debug"], arguments].concat());
        let call = &report["calls"][0];
        assert_eq!(
            json!([report["slot"], report["status"], call["handler"], call["log_lines"]]),
            json!([slot, "success", handler, [line]])
        );
    }
    let text = fixture.run_text(&["debug", process, "--slot", "4"]);
    for expected in
        ["trapped", "log     \\u{1b}[J", "out of memory", "in allocate\n    in handle", "OWN FUEL"]
    {
        assert!(text.contains(expected), "{text}");
    }
    fixture.assert_failure(&["debug", process, "--slot", "9"], 2, "beyond the last slot");
    fixture.assert_failure(&["debug", process, "--data", "x"], 2, "needs --query");

    let scenario = "modules = {m = 'example:stress'}
        steps = [{spawn = 'a', module = 'm'}, {spawn = 'b', module = 'm'},
                 {send = 'a', data = 'timer 1000000 trap timed out; send ${b} echo'}]";
    fixture.write_file("scenario.toml", scenario.as_bytes());
    assert!(fixture.run_text(&["test", "--profile"]).contains("(host calls)"));
    fixture.assert_failure(&["test", "--race", "50"], 1, "repeat it with --race 1 --seed");
}
