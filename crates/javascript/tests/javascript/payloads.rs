//! Compares the engine's codec with that of `veract-interface`.

use serde_json::json;
use veract_harness::derive_public_key;
use veract_interface::{Interface, Role};
use veract_protocol::Status;

use crate::support::{build_text, spawn_module};

const ECHO: &str = r#"
import { schema as s } from "veract";
const Message = s.enum({
  Empty: s.unit,
  Integers: s.tuple(s.u8, s.i8, s.u16, s.i16, s.u32, s.i32, s.u64, s.i64, s.u128, s.i128),
  Others: s.struct({
    flag: s.bool, floats: s.tuple(s.f32, s.f64), text: s.string, character: s.char, bytes: s.bytes,
    id: s.fixedBytes(2), option: s.option(s.u8), list: s.list(s.u16), set: s.set(s.u8), map: s.map(s.string, s.u64),
  }),
});
export default class {
  static interface = { message: Message, output: Message };
  handleMessage(context, payload) {
    const message = Message.decode(payload);
    console.log(message.value);
    context.writeOutput(Message.encode(message));
  }
  handleQuery(context, payload) { Message.encode(eval(new TextDecoder().decode(payload))); }
}"#;

#[test]
fn codec_agrees_with_the_interface_description() {
    let module = build_text("echo.js", ECHO).unwrap();
    let interface = Interface::from_module(&module).unwrap().unwrap();
    let (mut harness, process) = spawn_module(&module);
    let [u128_max, i128_max, i128_min] =
        [u128::MAX.to_string(), i128::MAX.to_string(), i128::MIN.to_string()];
    let cases = [
        (json!("Empty"), "null".to_owned()),
        (
            json!({ "Integers": [255, 127, 65535, 32767, u32::MAX, i32::MAX, u64::MAX.to_string(), i64::MAX.to_string(), u128_max, i128_max] }),
            format!("[255, 127, 65535, 32767, {}, {}, {}n, {}n, {u128_max}n, {i128_max}n]", u32::MAX, i32::MAX, u64::MAX, i64::MAX),
        ),
        (
            json!({ "Integers": [0, -128, 128, -32768, 0, i32::MIN, 0, i64::MIN.to_string(), 1, i128_min] }),
            format!("[0, -128, 128, -32768, 0, {}, 0n, {}n, 1n, {i128_min}n]", i32::MIN, i64::MIN),
        ),
        (
            json!({ "Others": { "flag": true, "floats": [1.5, 0.1], "text": "é", "character": "😀", "bytes": "0aff", "id": "beef", "option": 3, "list": [300], "set": [1, 2], "map": [["a", 1]] } }),
            r#"{ flag: true, floats: [1.5, 0.1], text: "é", character: "😀", bytes: 0x0aff, id: "beef", option: 3, list: [300], set: [1, 2], map: Map { "a" => 1n } }"#.to_owned(),
        ),
    ];
    let sender = derive_public_key("sender");
    for (value, expected_line) in cases {
        let payload = interface.encode(Role::Message, &value).unwrap();
        let outcome = harness.send_message(sender, process, payload.clone()).unwrap().outcome;
        assert_eq!(outcome.output[..], payload[..], "{value}");
        assert_eq!(harness.take_trace().calls[0].log_lines, [expected_line]);
        // Both codecs accept the same damaged payloads. Only JSON cannot show an infinite float.
        let truncations = (0..payload.len()).map(|length| payload[..length].to_vec());
        let mutations = (0..payload.len()).map(|index| {
            let mut mutated = payload.clone();
            mutated[index] ^= 0x84;
            mutated
        });
        for damaged in truncations.chain(mutations).chain([[&payload[..], &[0]].concat()]) {
            let status =
                harness.send_message(sender, process, damaged.clone()).unwrap().outcome.status;
            let is_valid = interface.decode(Role::Message, &damaged).is_ok();
            assert_eq!(
                status,
                if is_valid { Status::Success } else { Status::Aborted },
                "{damaged:?}"
            );
        }
        harness.take_trace();
    }
    for (code, expected) in [
        (
            "[256, 0, 0, 0, 0, 0, 0, 0, 0, 0]",
            "value.Integers.0 must be an integer of type u8, found 256",
        ),
        ("[0, -129, 0, 0, 0, 0, 0, 0, 0, 0]", "value.Integers.1 must be an integer of type i8"),
        ("[0, 0, 0.5, 0, 0, 0, 0, 0, 0, 0]", "value.Integers.2 must be an integer of type u16"),
        ("[0, 0, 0, 0, 0, 0, 2 ** 53, 0, 0, 0]", "value.Integers.6 must be an integer of type u64"),
        (
            "[0, 0, 0, 0, 0, 0, 0, 0, 2n ** 128n, 0]",
            "value.Integers.8 must be an integer of type u128",
        ),
        ("[0]", "value.Integers must be an array of 10 items"),
    ] {
        let query = format!("({{ kind: 'Integers', value: {code} }})");
        let output = harness.query_process(process, query).unwrap().output;
        assert!(String::from_utf8_lossy(&output).contains(expected), "{output:?}");
    }
}
