//! Attestations without a premise that precede a peer's with one.

use super::*;

/// Returns the number of violations after such a pair, if the leader then has certified the premise's
/// block or not. The scheduler's own status is older than that block in both cases.
fn count_violations(is_certified: bool) -> usize {
    let mut harness = Harness::with_active_grant();
    let network = &harness.network;
    let premise = Premise::new(network.lanes[&LANE].last().unwrap().header());
    let status = LaneStatus {
        leader: Some(network.registry.get_replicas(LANE)[0]),
        height: premise.block.height - u64::from(!is_certified),
        certified_time: network.time,
        time: network.time,
        registry_version: network.registry.version(),
        holders: Vec::new(),
    };
    let message = Message::Delivery(Delivery {
        source: harness.process,
        source_slot: 1,
        outbox_index: 0,
        target: harness.process,
        sequence: 1,
        cascade: CascadeId([0; 16]),
        body: Body::from_payload(""),
    });
    let committee = network.registry.get_committee(SHARD);
    let [first, second] =
        [(committee[0], None), (committee[1], Some(premise))].map(|(unit, premise)| {
            let item = (message.compute_leaf(), message.clone(), None);
            let attested =
                Attested::sign_with_origins(&network.get_identity(unit), premise, [item]);
            (Peer::Node(unit), Packet::Deliver(attested))
        });
    harness.run_round([first]);
    assert!(harness.machine.get_status().gauges.contains(&("scheduler_waiting_deliveries", 1)));
    for packet in harness.run_round([second]) {
        if let Packet::Request { id, .. } = packet {
            let response = Box::new(Ok(Response::Status(status.clone())));
            harness.run_round([(harness.leader, Packet::Response { id, response })]);
        }
    }
    harness.machine.get_status().condition.violations.len()
}

/// A unit that executes a block after its certificate rightly attests without a premise. A slower
/// peer that executed the block before the certificate still names it.
#[test]
fn attestation_of_a_certified_block_omits_no_premise() {
    assert_eq!(count_violations(true), 0);
}

#[test]
fn attestation_of_a_block_that_is_still_uncertified_afterwards_omits_its_premise() {
    assert_eq!(count_violations(false), 1);
}
