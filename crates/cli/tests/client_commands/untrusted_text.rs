//! Text from users and modules stays text on a terminal, whether a description decodes it or not.

use serde_json::json;

use crate::Fixture;

/// A terminal would clear itself, reorder the line, and show a line that the command did not write.
const UNTRUSTED_TEXT: &str = "a\u{1b}[2J\u{9b}\u{202e}\u{200f}\r\nFORGED\"z";

/// Returns `example:stress` with a description, under which `echo` and `event` carry strings.
fn build_described_module() -> Vec<u8> {
    let value = json!({ "struct": [[UNTRUSTED_TEXT, "string"]] });
    let message = json!({ "tuple": [{ "fixed_bytes": 5 }, value] });
    let description =
        json!({ "version": 1, "message": message, "output": value, "events": { "tag": value } });
    let escaped =
        String::from_iter(description.to_string().bytes().map(|byte| format!("\\{byte:02x}")));
    let section = wat::parse_str(format!(r#"(module (@custom "veract:interface" "{escaped}"))"#));
    [veract_examples::STRESS.bytes, &section.unwrap()[8..]].concat()
}

/// Runs the command with and without `--json`, and returns all its text output.
#[track_caller]
fn check_command(fixture: &Fixture, arguments: &[&str]) -> String {
    let run_command = |flags: &[&str]| {
        let output = fixture.build_command(&[arguments, flags].concat()).output().unwrap();
        let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        let is_raw = text.contains(['\u{1b}', '\u{9b}', '\u{202e}', '\u{200f}', '\r']);
        let is_forged = text.lines().any(|line| line.trim_start().starts_with("FORGED"));
        assert!(!is_raw && !is_forged && text.contains("FORGED"), "{arguments:?}: {text:?}");
        text
    };
    run_command(&["--json"]);
    run_command(&[])
}

#[test]
fn untrusted_text_neither_controls_the_terminal_nor_forges_a_line() {
    let fixture = Fixture::start();
    fixture.write_file("module", &build_described_module());
    check_command(&fixture, &["interface", "module"]);
    let process = fixture.run_text(&["spawn", "module"]);
    let process = process.trim();
    // The first byte is the length of a postcard string.
    let string =
        format!("({UNTRUSTED_TEXT}{}", "_".repeat(usize::from(b'(') - UNTRUSTED_TEXT.len()));
    for payload in [
        format!("echo {string}"),
        format!("event tag {string}"),
        format!("trap {UNTRUSTED_TEXT}"),
        format!("send self trap {UNTRUSTED_TEXT}"),
    ] {
        check_command(&fixture, &["send", process, "--data", &payload, "--wait"]);
        check_command(&fixture, &["dry-run", process, "--data", &payload]);
        let receipt = fixture.run_json(&["send", process, "--data", &payload, "--wait"]);
        let message = receipt["message_id"].as_str().unwrap();
        check_command(&fixture, &["trace", message]);
        check_command(&fixture, &["verify", "--message", message]);
        check_command(&fixture, &["dispute", "export", "--message", message, "--out", "bundle"]);
        check_command(&fixture, &["verify", "--file", "bundle"]);
        check_command(&fixture, &["debug", process]);
    }
    assert!(check_command(&fixture, &["log", process]).contains(r#"["6563686f20",{"a"#));
    check_command(&fixture, &["results", process]);
    assert!(check_command(&fixture, &["results", process, "--decode"]).contains(r#"{"a\u001b"#));
    let unknown_field = json!(["6563686f20", { format!("{UNTRUSTED_TEXT}!"): "" }]).to_string();
    check_command(&fixture, &["send", process, "--data-json", &unknown_field]);
}
