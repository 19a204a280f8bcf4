use veract_protocol::{testing::derive_key, *};

use crate::harness::Harness;

#[test]
fn state_that_was_loaded_for_a_void_block_is_never_used() {
    let mut harness = Harness::new();
    let process = harness.spawn_process("owner", 0);
    harness.run_for(3 * SECOND);
    harness.restart_all_units();
    harness.run_for(SECOND);

    // Storage serves a history whose slots 2 and 3 are then lost, and the units see only slot 3.
    let kept = harness.backend.network.clone();
    harness.is_feed_pushed = false;
    harness.is_lost = Box::new(|_, _, packet| match packet {
        veract_packets::Packet::Request { request, .. } => !matches!(
            **request,
            veract_packets::Request::ReadEntries(_) | veract_packets::Request::GetBlob(_)
        ),
        _ => true,
    });
    for command in ["timer 1000 echo", "echo void"] {
        let network = &mut harness.backend.network;
        let message = network.sign_message(&derive_key("client"), process, command.as_bytes());
        network.append_messages(vec![message.into()]);
    }
    harness.push_tentative_block(LaneId(0));
    harness.run_for(20 * MILLISECOND);
    assert_eq!(harness.get_counter("compute_process_loads"), 3);
    assert_eq!(harness.get_counter("compute_timers_sent"), 0);

    harness.backend.network = kept;
    harness.resume_feeds();
    harness.drop_deliveries(false);
    harness.send_command(process, "grow 1");
    harness.send_command(process, "relay 1");
    harness.run_until(SECOND, |harness| harness.get_head_slot(process) == 4);
    harness.check_exactly_once();
    for slot in 2..=4 {
        harness.check_state_root(harness.list_members(process)[0], process, slot);
    }
}
