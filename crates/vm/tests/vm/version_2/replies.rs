//! Reply requests.

use veract_protocol::{Action, Body, Message, ReplyRequest, Status, encode};

use super::script::{Operation::*, Script};
use super::{PEER, assert_outcome, create_process, spawn_controlled};
use crate::harness::{PARAMETERS, TestProcess};
use crate::script::{Command, IMAGE_ADDRESS, IMAGE_TEXT, encode_script};

/// Delivers `body` with a reply request, and returns the reply's sequence number, status and output.
fn send_request(
    process: &mut TestProcess,
    mut body: Body,
    is_failure_only: bool,
) -> Option<(u64, Status, Vec<u8>)> {
    body.set_reply_request(ReplyRequest { is_failure_only, attachment: "refund".into() });
    let mut deliveries = process.deliver_body(body).deliveries;
    let (_, reply) = deliveries.pop()?;
    let Action::Reply { status, attachment } = reply.body.action() else { panic!("{reply:?}") };
    assert_eq!((reply.target, &attachment[..], deliveries.len()), (PEER, &b"refund"[..], 0));
    Some((reply.sequence, *status, reply.body.payload.to_vec()))
}

#[test]
fn missing_and_version_1_processes_reply_on_one_channel() {
    let mut process = create_process(3, None);
    let build_body = |command| Body::from_payload(encode_script(&[command]));
    let output = build_body(Command::Output { address: IMAGE_ADDRESS, length: 12 });
    assert_eq!(
        send_request(&mut process, output.clone(), true),
        Some((1, Status::NotSpawned, vec![]))
    );
    let failing_spawn = Body::from_spawn(process.spawn.clone(), encode_script(&[Command::Trap]));
    assert_eq!(send_request(&mut process, failing_spawn, true), Some((2, Status::Trapped, vec![])));
    process.send_spawn(&[]);
    assert_eq!(send_request(&mut process, output.clone(), true), None);
    assert_eq!(
        send_request(&mut process, output, false),
        Some((3, Status::Success, IMAGE_TEXT.to_vec()))
    );
    assert_eq!(
        send_request(&mut process, build_body(Command::Spin(0)), true),
        Some((4, Status::OutOfFuel, vec![]))
    );
    process.check_golden_log_v2("failure-replies", 2);
}

#[test]
fn guest_requests_a_reply_once_per_message_and_receives_it() {
    let mut process = spawn_controlled();
    let control = encode(&Body::new(Action::Retire, ""));
    let build_script = || Script::with_data([&PEER.0[..], &control].concat());
    for (operation, arguments, has_controller) in [
        (Send, &[Script::DATA][..], false),
        (Spawn, &[0, 1, 0, 0, 64], false),
        (SpawnControlled, &[0, 1, 0, 0, 64], true),
        (Control, &[Script::DATA, Script::DATA + 24, control.len() as u32], false),
    ] {
        let script = build_script()
            .add_call(operation, arguments)
            .add_call(RequestReply, &[1, Script::DATA, 2]);
        let (_, delivery) = process.send_payload(script.encode()).deliveries.remove(0);
        let expected =
            ReplyRequest { is_failure_only: true, attachment: PEER.0[..2].to_vec().into() };
        assert_eq!(delivery.body.reply_request(), Some(&expected));
        assert_eq!(delivery.target.is_immutable(), !has_controller);
        Message::Delivery(delivery).validate(PARAMETERS.shard_count).unwrap();
        let twice = process.run_calls(&script.repeat_call(2, 0));
        assert_outcome(&twice.outcome, Status::LimitExceeded, "no message to request a reply to");
    }
    let reply = Action::Reply { status: Status::Aborted, attachment: "ab".into() };
    let applied = process.deliver_body(Body::new(reply, "cause"));
    assert_outcome(&applied.result.outcome, Status::Success, b"\x01\x02\0\0\0abcause");
    process.check_golden_log_v2("requests", 2);
}
