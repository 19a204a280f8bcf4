//! The comparison of interface descriptions in a controlling process's upgrade.

use serde_json::json;
use veract_protocol::testing::build_version_5_flags;
use veract_protocol::{
    Action, Body, Controller, Entry, EntryFlags, HashedEntry, ReplyRequest, Status,
};

use super::{PEER, create_process, load_module, remove_version_5};
use crate::harness::OWNER;

/// The variants of `message` in the modules [`ORIGINAL`], [`SWAPPED`] and [`EXTENDED`].
pub const VARIANTS: [&[&str]; 3] =
    [&["Deposit", "Withdraw"], &["Withdraw", "Deposit"], &["Deposit", "Withdraw", "Close"]];
const UNDESCRIBED: usize = 4;
const ORIGINAL: usize = 5;
const SWAPPED: usize = 6;
const EXTENDED: usize = 7;

/// Returns an upgradable module with an empty state.
pub fn build_module(variants: &[&str]) -> Vec<u8> {
    let variants = Vec::from_iter(variants.iter().map(|variant| [*variant, "u8"]));
    let description = json!({ "message": { "enum": variants }, "version": 1 }).to_string();
    let text = format!(
        r#"(module
          (import "veract" "write_state" (func $write_state (param i32 i32)))
          (import "veract" "read_state_size" (func $read_state_size (param i32)))
          (memory (export "memory") 1)
          (func (export "veract_handle") (param $kind i32) (param i32)
            (if (i32.eq (local.get $kind) (i32.const 4))
              (then (call $write_state (i32.const 0) (i32.const 0))))
            (if (i32.eq (local.get $kind) (i32.const 5))
              (then (call $read_state_size (i32.const 0)))))
          (@custom "veract:interface" {description:?}))"#
    );
    wat::parse_str(text).unwrap()
}

#[test]
fn incompatible_upgrade_by_a_process_fails_except_in_an_older_log() {
    let mut process = create_process(ORIGINAL, Some(Controller::Process(PEER)));
    process.send_spawn(&[]);
    for (index, is_older_log, status, current_index) in [
        (SWAPPED, false, Status::NotUpgradable, ORIGINAL),
        (UNDESCRIBED, false, Status::NotUpgradable, ORIGINAL),
        (EXTENDED, false, Status::Success, EXTENDED),
        (ORIGINAL, false, Status::NotUpgradable, EXTENDED),
        (SWAPPED, true, Status::Success, SWAPPED),
    ] {
        let mut body = Body::new(Action::Upgrade(load_module(index)), "");
        body.set_reply_request(ReplyRequest { is_failure_only: false, attachment: "".into() });
        let entry = process.build_entry(process.build_delivery(PEER, body)).into_entry();
        let flags = match is_older_log {
            true => EntryFlags::SCALED_LIMITS,
            false => remove_version_5(build_version_5_flags(&entry.message, false, false)),
        };
        let applied = process.apply_entry(HashedEntry::new(Entry { flags, ..entry }));
        let reply = applied.deliveries[0].1.body.action();
        assert_eq!(reply, &Action::Reply { status, attachment: "".into() });
        assert_eq!(process.process.module(), Some(load_module(current_index)));
    }

    process.deliver_body(Body::new(Action::SetController(Some(Controller::Key(OWNER))), ""));
    let upgrade = process.build_message(Body::new(Action::Upgrade(load_module(ORIGINAL)), ""));
    let flags = remove_version_5(build_version_5_flags(&upgrade, false, false));
    let entry = Entry { flags, ..process.build_entry(upgrade).into_entry() };
    process.apply_entry(HashedEntry::new(entry));
    assert_eq!(process.process.module(), Some(load_module(ORIGINAL)));
    process.check_golden_log_v2("interfaces", 3);
}
