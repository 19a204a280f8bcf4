//! The audit, the follower and `verify_cascade` agree on a timer that later ones have replaced.

use std::sync::Arc;

use veract_protocol::*;
use veract_verifier::{Level, Promise};

use crate::audit::assert_violation;
use crate::follower::{OPTIONS, WITHOUT_MEMORY, convict_suspects, open_follower, poll_after};
use crate::network::Network;

#[test]
fn replaced_timer_is_a_violation_exactly_if_its_slot_has_not_set_it() {
    // The larger count exceeds the timers that a process keeps.
    for (replacement_count, options) in [(1, OPTIONS), (1, WITHOUT_MEMORY), (300, OPTIONS)] {
        for is_forged in [false, true] {
            let (mut network, process) = Network::with_log(2);
            let wake_time = network.chain.time + 1_000_000 * SECOND;
            network.send_message(process, &network.chain.time.to_le_bytes());
            let mut timer = network.get_state(process, 3).timer().unwrap();
            for index in 0..replacement_count {
                network.send_message(process, &(wake_time + index).to_le_bytes());
            }
            let mut follower = open_follower(&network, &Arc::default(), options);
            poll_after(&mut network, &mut follower, 0);
            timer.wake_time -= u64::from(is_forged);
            let message_id = network.schedule_message(Message::Timer(timer)).message_id();

            let cascade =
                network.with_verifier(|verifier| verifier.verify_cascade(message_id, Level::Full));
            assert_eq!(cascade.is_err(), is_forged);
            match is_forged {
                true => assert_violation(&network.run_audit(), Promise::P4, "does not set"),
                false => assert_eq!(network.run_audit().violations, []),
            }
            poll_after(&mut network, &mut follower, 3);
            let is_kept = replacement_count == 1 && options.memory_budget > 0;
            assert_eq!(follower.suspects.count(), usize::from(is_forged || !is_kept));
            let source = network.build_source();
            let verdicts = convict_suspects(&mut network, &source, &mut follower);
            let culprits = verdicts.iter().flat_map(|verdict| &verdict.culprits);
            assert_eq!(culprits.count(), if is_forged { 2 } else { 0 });
        }
    }
}
