//! What a follower reports while it lags, and after an outage.

use std::sync::Arc;

use veract_protocol::SECOND;
use veract_verifier::Follower;

use crate::follower::{OPTIONS, open_follower, poll_after, run_probe};
use crate::network::Network;

/// Returns a network with an undelivered message or timer, and a follower that has replayed its slot.
fn follow_pending_output(is_timer: bool) -> (Network, Follower) {
    let (mut network, source) = Network::with_log(2);
    let target = network.spawn_process(1);
    match is_timer {
        true => network.send_message(source, &network.chain.time.to_le_bytes()),
        false => network.send_message(source, &target.0),
    };
    let mut follower = open_follower(&network, &Arc::default(), OPTIONS);
    poll_after(&mut network, &mut follower, 0);
    (network, follower)
}

fn count_missing(network: &Network, follower: &mut Follower) -> usize {
    run_probe(network, &network.build_source(), follower).missing.len()
}

#[test]
fn follower_that_lags_reports_what_storage_still_lacks() {
    for is_timer in [false, true] {
        let (mut network, mut follower) = follow_pending_output(is_timer);
        poll_after(&mut network, &mut follower, 35);
        network.chain.time += 60 * SECOND;
        assert_eq!(count_missing(&network, &mut follower), 1);
        network.deliver_all();
        for process in Vec::from_iter(network.states.keys().copied()) {
            network.send_message(process, b"later");
        }
        assert_eq!(count_missing(&network, &mut follower), 0);
    }
}

#[test]
fn outage_of_a_lane_does_not_count_for_the_delivery_timeout() {
    for is_timer in [false, true] {
        let (mut network, mut follower) = follow_pending_output(is_timer);
        let mut source = network.build_source();
        source.lacks_majority = true;
        assert!(follower.poll(&network.open_verifier(&source), network.chain.time).is_err());
        for (delay, expected_count) in [(60, 0), (20, 0), (15, 1)] {
            poll_after(&mut network, &mut follower, delay);
            assert_eq!(count_missing(&network, &mut follower), expected_count);
        }
    }
}
