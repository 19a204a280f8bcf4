//! Open bugs; see docs/known-issues.md.

use super::*;

/// A unit that executes a block after its certificate rightly attests without a premise. A slower
/// peer that executed the block before the certificate still names it.
#[test]
fn attestation_of_a_certified_block_omits_no_premise() {
    let mut harness = Harness::with_active_grant();
    let network = &harness.network;
    let premise = Premise::new(network.lanes[&LANE][0].header());
    let height = network.get_height(LANE);
    let status = LaneStatus {
        leader: Some(network.registry.get_replicas(LANE)[0]),
        height,
        certified_time: network.time,
        time: network.time,
        registry_version: network.registry.version(),
        holders: vec![Some(veract_packets::Holder { scheduler: SCHEDULER, epoch: height })],
    };
    assert!(premise.block.height <= status.height);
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
    harness.run_round([(harness.leader, Packet::Status(status)), first]);
    assert!(harness.machine.get_status().gauges.contains(&("scheduler_waiting_deliveries", 1)));
    harness.run_round([second]);
    let violations = harness.machine.get_status().condition.violations;
    expect_failure!(assert!(violations.is_empty(), "{violations:?}"));
}
