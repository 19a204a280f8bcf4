//! The leader's forwarding of its compute units' results.

use veract_machine::Peer;
use veract_protocol::{wire::Packet, *};

use crate::harness::{Harness, LANE, build_network};

#[test]
fn results_of_a_committee_reach_the_scheduler_in_one_packet() {
    let (network, process) = build_network();
    let mut harness = Harness::new(&network, LANE);
    let message_id = MessageId([1; 32]);
    let result = ExecutionResult {
        process,
        slot: 1,
        log_hash: Hash([2; 32]),
        message_id,
        cascade: CascadeId::new(process, message_id),
        outcome: Outcome { status: Status::Success, fuel_used: 0, output: Default::default() },
        outbox: Default::default(),
    };
    let sign_result = |unit| Attested::sign(&network.get_identity(unit), vec![result.clone()]);
    let build_packet =
        |scheduler, unit| Packet::ForwardResults(vec![(scheduler, sign_result(unit))]);
    let (scheduler, units) = (NodeId(0), network.registry.get_committee(ShardId(0)));
    for invalid in [build_packet(scheduler, units[1]), build_packet(units[1], units[0])] {
        assert!(harness.send_packet(Peer::Node(units[0]), invalid).is_err());
    }
    for unit in units {
        harness.send_packet(Peer::Node(*unit), build_packet(scheduler, *unit)).unwrap();
        harness.flush_machine();
    }
    harness.run_for(10 * MILLISECOND);
    harness.sent_packets.retain(|packet| matches!(packet, Packet::ForwardedResults(_)));
    let expected: Vec<_> = units.iter().copied().map(sign_result).collect();
    assert!(
        matches!(&harness.sent_packets[..], [Packet::ForwardedResults(actual)] if *actual == expected)
    );
}
