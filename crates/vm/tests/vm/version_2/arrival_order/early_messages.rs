//! Messages that reach a process before its spawn.

use veract_protocol::limits::MAX_PAYLOAD_BYTES;
use veract_vm::restore_process;

use super::*;

const PARENT: ProcessId = ProcessId([0; 24]);

impl Scheduler {
    fn with_unspawned_process() -> Self {
        Self::new(create_process(0, Some(Controller::Key(OWNER))))
    }

    fn deliver_spawn(&mut self, init: Script) {
        self.deliver_body(PARENT, Body::from_spawn(self.process.spawn.clone(), init.encode()));
    }

    fn deliver_payload(&mut self, sender_index: u8, length: usize) -> Status {
        self.deliver_body(ProcessId([sender_index; 24]), Body::from_payload(vec![0; length]));
        *self.statuses.last().unwrap()
    }

    fn restore_state(&mut self) {
        let state = &mut self.process.process;
        let objects = std::collections::BTreeMap::from_iter(state.export_objects(None));
        *state = restore_process(state.get_state_root(), |hash| objects.get(&hash)).unwrap();
    }
}

#[test]
fn messages_that_overtake_a_spawn_run_after_it_in_their_order() {
    let mut scheduler = Scheduler::with_unspawned_process();
    scheduler.send_from_process(PEER, build_event(1));
    // The second of these spans two pages.
    (0..2).for_each(|_| _ = scheduler.deliver_payload(1, 40_000));
    scheduler.send_from_process(PEER, build_event(2));
    scheduler.deliver_spawn(build_event(0));
    scheduler.send_from_process(PEER, build_event(3));
    assert_eq!(scheduler.run_until_idle(), [0, 1, 2, 3]);
    assert_eq!(scheduler.statuses[..4], [Status::NotSpawnedYet; 4]);
    scheduler.process.check_golden_log_v2("early-messages", 4);
}

#[test]
fn early_request_gets_its_failure_reply_and_does_not_run() {
    let mut scheduler = Scheduler::with_unspawned_process();
    let mut request = Body::from_payload(build_event(1).encode());
    request.set_reply_request(ReplyRequest { is_failure_only: true, attachment: "a".into() });
    scheduler.deliver_body(PEER, request);
    let reply = Action::Reply { status: Status::NotSpawned, attachment: "a".into() };
    assert_eq!(scheduler.sent_bodies, [Body::new(reply, "")]);
    scheduler.deliver_spawn(build_event(0));
    assert_eq!(scheduler.run_until_idle(), [0]);
}

#[test]
fn spawn_by_a_key_discards_early_messages() {
    let mut scheduler = Scheduler::with_unspawned_process();
    scheduler.send_from_process(PEER, build_event(1));
    scheduler.send_action(Action::Spawn(scheduler.process.spawn.clone()));
    scheduler.send_from_process(PEER, build_event(2));
    assert_eq!(scheduler.run_until_idle(), [2]);
    scheduler.process.check_golden_log_v2("early-messages-of-key", 1);
}

#[test]
fn no_message_is_kept_after_a_failed_spawn() {
    let mut scheduler = Scheduler::with_unspawned_process();
    let empty_bytes = scheduler.process.process.resident_bytes();
    scheduler.deliver_payload(1, 100);
    assert!(scheduler.process.process.resident_bytes() > empty_bytes + 100);
    scheduler.deliver_spawn(Script::default().add_call(Abort, &[0, 0]));
    assert_eq!(scheduler.deliver_payload(1, 100), Status::NotSpawned);
    assert_eq!(scheduler.process.process.resident_bytes(), empty_bytes);
    scheduler.process.check_golden_log_v2("early-messages-of-failed-spawn", 2);
}

#[test]
fn early_messages_are_bounded_and_one_sender_cannot_exclude_others() {
    for (length, share) in [(0, 1_024), (MAX_PAYLOAD_BYTES - 28, 2)] {
        let mut scheduler = Scheduler::with_unspawned_process();
        for sender_index in 0..4 {
            for _ in 0..share {
                assert_eq!(scheduler.deliver_payload(sender_index, length), Status::NotSpawnedYet);
            }
            scheduler.restore_state();
            assert_eq!(scheduler.deliver_payload(sender_index, 0), Status::NotSpawned);
        }
        assert_eq!(scheduler.deliver_payload(4, 0), Status::NotSpawned);
        scheduler.deliver_spawn(Script::default());
        assert_eq!(scheduler.outbox.len(), 4 * share);
    }
}

#[test]
fn version_6_fails_every_early_message_and_keeps_none() {
    let mut scheduler = Scheduler { version: 6, ..Scheduler::with_unspawned_process() };
    let mut request = Body::from_payload(build_event(2).encode());
    request.set_reply_request(ReplyRequest { is_failure_only: true, attachment: "a".into() });
    scheduler.send_from_process(PEER, build_event(1));
    scheduler.deliver_body(PEER, request);
    scheduler.deliver_spawn(Script::default().add_call(Abort, &[0, 0]));
    assert!(scheduler.process.process.has_failed_spawn());
    scheduler.deliver_spawn(build_event(0));
    assert_eq!(scheduler.run_until_idle(), [0]);
    use Status::*;
    assert_eq!(scheduler.statuses, [NotSpawned, NotSpawned, Aborted, Success]);
    let reply = Action::Reply { status: NotSpawned, attachment: "a".into() };
    assert_eq!(scheduler.sent_bodies, [Body::new(reply, "")]);
    scheduler.process.check_golden_log_v2("v6-early-messages", 3);
}

#[test]
fn version_6_runs_the_messages_that_version_5_has_kept() {
    let mut scheduler = Scheduler::with_unspawned_process();
    scheduler.send_from_process(PEER, build_event(1));
    scheduler.version = 6;
    scheduler.send_from_process(PEER, build_event(2));
    scheduler.deliver_spawn(build_event(0));
    scheduler.send_from_process(PEER, build_event(3));
    assert_eq!(scheduler.run_until_idle(), [0, 1, 3]);
    assert_eq!(scheduler.statuses[..2], [Status::NotSpawnedYet, Status::NotSpawned]);
    scheduler.process.check_golden_log_v2("v6-kept-messages", 2);
}
