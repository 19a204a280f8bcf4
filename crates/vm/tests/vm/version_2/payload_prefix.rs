//! `read_payload_prefix`, with which a guest reads a reply that is larger than its free memory.

use veract_protocol::{Action, Body, Status};

use super::{assert_outcome, create_process};

/// A message starts with a pointer and a length, and outputs that prefix and one more byte. A reply
/// outputs its first seven bytes.
pub const MODULE_TEXT: &str = r#"(module
  (import "veract" "read_payload_prefix" (func $read_prefix (param i32 i32)))
  (import "veract" "write_output" (func $write_output (param i32 i32)))
  (memory (export "memory") 1)
  (func (export "veract_handle") (param $kind i32) (param i32)
    (br_if 0 (i32.eqz (local.get $kind)))
    (call $read_prefix (i32.const 0) (i32.const 8))
    (if (i32.eq (local.get $kind) (i32.const 6))
      (then (return (call $write_output (i32.const 0) (i32.const 7)))))
    (call $read_prefix (i32.load (i32.const 0)) (i32.load (i32.const 4)))
    (call $write_output (i32.load (i32.const 0)) (i32.add (i32.load (i32.const 4)) (i32.const 1)))))"#;

#[test]
fn guest_reads_exactly_the_requested_prefix() {
    let mut process = create_process(4, None);
    process.send_spawn(&[]);
    let build_payload = |pointer: u32, length: u32| {
        [pointer.to_le_bytes(), length.to_le_bytes(), *b"text"].concat()
    };
    let beyond_payload = (Status::LimitExceeded, b"read beyond the payload".to_vec());
    for (pointer, length, (status, output)) in [
        (100, 0, (Status::Success, vec![0])),
        (2_040, 10, (Status::Success, [&build_payload(2_040, 10)[..10], &[0]].concat())),
        (4_000, 12, (Status::Success, [build_payload(4_000, 12), vec![0]].concat())),
        (100, 13, beyond_payload.clone()),
        (u32::MAX, u32::MAX, beyond_payload),
        (65_530, 12, (Status::Trapped, Vec::new())),
        (65_537, 0, (Status::Trapped, Vec::new())),
    ] {
        let applied = process.send_payload(build_payload(pointer, length));
        assert_outcome(&applied.result.outcome, status, output);
    }
    let reply = Action::Reply { status: Status::Aborted, attachment: "ab".into() };
    let applied = process.deliver_body(Body::new(reply, "cause"));
    assert_outcome(&applied.result.outcome, Status::Success, b"\x01\x02\0\0\0ab");
    process.check_golden_log_v2("payload-prefix", 3);
}
