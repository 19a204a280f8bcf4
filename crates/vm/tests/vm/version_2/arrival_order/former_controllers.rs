//! A pause admits the control operations of the keys that the admission state names.

use veract_protocol::{NetworkId, PublicKey, admission::ShardState};

use super::*;

#[test]
fn key_whose_transfer_was_overtaken_in_a_pause_is_no_longer_named() {
    let [former, successor] = [77, 78].map(|byte| PublicKey([byte; 32]));
    let transfer_to = |key| Action::SetController(Some(Controller::Key(key)));
    let mut scheduler = Scheduler::new(spawn_controlled());
    scheduler.is_paused = true;
    scheduler.send_from_process(PEER, Script::default());

    // Between two pauses, the transfer of `former` is deferred behind that message.
    scheduler.is_paused = false;
    let mut transfer = scheduler.process.build_message(Body::new(transfer_to(successor), ""));
    let Message::Client(message) = &mut transfer else { panic!("{transfer:?} is not a client's") };
    message.sender = former;
    scheduler.schedule_message(transfer);
    scheduler.is_paused = true;
    scheduler.send_action(transfer_to(former));
    assert_eq!(scheduler.statuses, [Status::Deferred, Status::Deferred, Status::Success]);
    scheduler.is_paused = false;
    scheduler.run_until_idle();
    assert_eq!(scheduler.process.process.controller(), Some(Controller::Key(successor)));

    let (id, mut state) = (scheduler.process.process.id(), ShardState::new(NetworkId([0; 32])));
    for entry in &scheduler.process.entries {
        state.append_entry(entry, state.get_head(id).unwrap());
    }
    assert!(
        state.is_named_controller(id, successor).unwrap()
            && !state.is_named_controller(id, OWNER).unwrap()
    );
    expect_failure!(assert!(!state.is_named_controller(id, former).unwrap()));
}
